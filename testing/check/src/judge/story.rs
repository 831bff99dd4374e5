//! A violation, told as the few calls that show it.

use std::fmt;

use super::op::Op;
use crate::record::{Actor, Fault, Harm, SECOND, Time};

const MOST_CALLS: usize = 24;
const MOST_FAULTS: usize = 12;

/// From outside, a change that is missing looks the same whether it was lost or is hidden by a stale cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Promise {
    SavedLoudOrFresh,
    Prefix,
    FreshOrLoud,
    ReadOnly,
    FreshTimes,
    FreshSizes,
    Unique,
    Atomic,
    Locks,
    Contents,
    NothingFails,
    BoundedWait,
    /// The same, where it is a known miss: see [`turns`](super::turns).
    ThreeInTurn,
    /// The same, where far mounts explain it. That is known too, but its length is not, so it stays a violation.
    BesideDistance,
    SavedStaysReadable,
    Progress,
    Undecided,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Promise::SavedLoudOrFresh => {
                "Saved, Loud or Fresh (a change is missing after its sync succeeded)"
            }
            Promise::Prefix => "Prefix",
            Promise::FreshOrLoud => "Fresh or Loud (a change is missing that no sync reported lost)",
            Promise::ReadOnly => "Loud (after a loss, a mount is read-only)",
            Promise::FreshTimes => "Directories' times",
            Promise::FreshSizes => "An open file's size reaches the kernel before its change returns",
            Promise::Unique => "Unique",
            Promise::Atomic => "Atomic calls",
            Promise::Locks => "Locks",
            Promise::Contents => "Contents",
            Promise::NothingFails => "Nothing fails without a reason",
            Promise::BoundedWait => "Readers wait at most the recall timeout",
            Promise::ThreeInTurn => "Promise 3's limit, by three holders in turn (an open miss)",
            Promise::BesideDistance => "Promise 3's limit, by round trips to a far mount (a known issue)",
            Promise::SavedStaysReadable => "What is saved stays readable without the store",
            Promise::Progress => "Progress",
            Promise::Undecided => "Undecided",
        })
    }
}

#[derive(Debug)]
pub(super) struct Violation {
    pub promise: Promise,
    claim: String,
    lines: Vec<Line>,
}

#[derive(Debug)]
struct Line {
    start: Time,
    end: Time,
    actor: Actor,
    text: String,
    remarks: Vec<String>,
}

impl Violation {
    pub(super) fn new(promise: Promise, claim: impl Into<String>) -> Violation {
        Violation { promise, claim: claim.into(), lines: Vec::new() }
    }

    pub(super) fn about(promise: Promise, claim: impl Into<String>, op: &Op) -> Violation {
        let mut violation = Violation::new(promise, claim);
        violation.tell(op, "");
        violation
    }

    pub(super) fn tell(&mut self, op: &Op, remark: impl Into<String>) {
        let (start, end, actor, text, remark) = (op.start, op.end, op.actor, op.to_string(), remark.into());
        let index = self.lines.binary_search_by_key(&(start, actor), |line| (line.start, line.actor));
        if let Err(index) = index {
            self.lines.insert(index, Line { start, end, actor, text, remarks: Vec::new() });
        }
        let remarks = &mut self.lines[index.unwrap_or_else(|index| index)].remarks;
        if !remark.is_empty() && !remarks.contains(&remark) {
            remarks.push(remark);
        }
    }

    pub(super) fn time(&self) -> Time {
        self.lines.last().map_or(Time(0), |line| line.start)
    }

    /// Who made its last call, and when.
    pub(super) fn caller(&self) -> Option<(Actor, Time)> {
        self.lines.last().map(|line| (line.actor, line.start))
    }

    pub(super) fn length(&self) -> usize {
        self.lines.len()
    }

    /// Writes the story with the faults of its time woven in.
    pub(super) fn write(&self, faults: &[Fault], f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "VIOLATION of {}: {}", self.promise, self.claim)?;
        let lines = &self.lines[self.lines.len().saturating_sub(MOST_CALLS)..];
        let mut story: Vec<(Time, String)> = Vec::new();
        for Line { start, text, remarks, .. } in lines {
            let remarks =
                if remarks.is_empty() { String::new() } else { format!("   <- {}", remarks.join("; ")) };
            story.push((*start, format!("{text}{remarks}")));
        }
        let from = lines.first().map_or(Time(0), |line| line.start) - 5 * SECOND;
        let to = lines.iter().map(|line| line.end).max().unwrap_or_default();
        let near = faults
            .iter()
            .filter(|fault| fault.harm != Harm::Nothing && fault.start() <= to && from <= fault.end());
        story.extend(near.take(MOST_FAULTS).map(|fault| (fault.start(), fault.to_string())));
        story.sort();
        story.iter().try_for_each(|(time, text)| writeln!(f, "    {time} {text}"))
    }
}
