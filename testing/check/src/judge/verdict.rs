//! What the judge found, and how much it had to go on.

use std::collections::BTreeMap;
use std::fmt;

use rustix::io::Errno;

use super::fate::{Fate, Proof};
use super::history::History;
use super::op::Op;
use super::story::{Promise, Violation};
use crate::record::{Actor, Call, Fault, SECOND, Time};

const STORIES_PER_PROMISE: usize = 3;

pub(crate) struct Verdict {
    pub(super) violations: Vec<Violation>,
    /// The calls that waited out three holders in turn. They are not among the violations.
    pub(super) open_misses: Vec<Violation>,
    pub(super) tally: Tally,
    faults: Option<Vec<Fault>>,
    unfinished: Vec<Actor>,
    horizon: Time,
}

/// The error of a check that found nothing else wrong.
#[derive(Debug, thiserror::Error)]
#[error("{0} calls waited out three holders in turn, which is a known miss against promise 3")]
pub struct OpenMisses(usize);

#[derive(Default)]
pub(super) struct Tally {
    counts: [u64; Tally::LABELS.len()],
    /// The longest wait of a reader that no fault excuses, if over a second.
    pub longest_read: i64,
}

impl Tally {
    const LABELS: [&str; 11] = [
        "calls",
        "listings",
        "changes",
        "confirmed by a sync",
        "unconfirmed but shown kept",
        "shown lost",
        "left in doubt",
        "EIO",
        "losses accepted",
        "probes that reached every shard",
        "calls on a dead mount",
    ];

    pub(super) fn count(&mut self, history: &History, op: &Op, fate: Fate) {
        let is_change = op.call.is_change() && op.error.is_none();
        let applies = [
            true,
            matches!(op.call, Call::List { .. }),
            is_change,
            is_change && matches!(fate, Fate::Kept(Proof::Syncfs | Proof::Confirmed(_))),
            is_change && matches!(fate, Fate::Kept(Proof::Seen(_) | Proof::Precedes(_))),
            is_change && matches!(fate, Fate::Lost(_)),
            is_change && fate == Fate::InDoubt,
            op.error == Some(Errno::IO),
            op.call == Call::AcceptLoss,
            matches!(op.call, Call::Probe { shards, .. } if shards.covers(history.shards)),
            op.found_mount_dead(),
        ];
        self.counts.iter_mut().zip(applies).for_each(|(count, applies)| *count += u64::from(applies));
    }

    pub(super) fn add(&mut self, other: &Tally) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.longest_read = self.longest_read.max(other.longest_read);
    }
}

impl Verdict {
    pub(super) fn new(history: &History, faults: Option<&[Fault]>) -> Verdict {
        let (unfinished, horizon) = (history.unfinished.clone(), history.horizon);
        let faults = faults.map(<[Fault]>::to_vec);
        let (violations, open_misses, tally) = Default::default();
        Verdict { violations, open_misses, tally, faults, unfinished, horizon }
    }

    pub(super) fn set_open_misses_apart(&mut self) {
        self.open_misses = self.violations.extract_if(.., |it| it.promise == Promise::ThreeInTurn).collect();
        // One `stat` by name is recorded as two calls.
        self.open_misses.dedup_by_key(|miss| miss.caller());
    }

    pub(crate) fn ensure_no_open_miss(&self) -> Result<(), OpenMisses> {
        if self.open_misses.is_empty() { Ok(()) } else { Err(OpenMisses(self.open_misses.len())) }
    }

    pub(crate) fn violations(&self) -> usize {
        self.violations.len()
    }

    pub(crate) fn calls(&self) -> u64 {
        self.tally.counts[0]
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.unfinished.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut by_promise: BTreeMap<_, Vec<&Violation>> = BTreeMap::new();
        for violation in &self.violations {
            by_promise.entry(violation.promise).or_default().push(violation);
        }
        // The first is nearest to the cause, and the shortest are the easiest to read.
        for violations in by_promise.values_mut() {
            violations[1..].sort_by_key(|violation| violation.length());
            for violation in violations.iter().take(STORIES_PER_PROMISE) {
                violation.write(self.faults.as_deref().unwrap_or_default(), f)?;
                writeln!(f)?;
            }
        }
        for miss in &self.open_misses {
            miss.write(self.faults.as_deref().unwrap_or_default(), f)?;
            writeln!(f)?;
        }
        for (label, count) in Tally::LABELS.iter().zip(self.tally.counts) {
            writeln!(f, "{count:>12} {label}")?;
        }
        if let Some(faults) = &self.faults {
            writeln!(f, "{:>12} faults", faults.len())?;
            let seconds = self.tally.longest_read as f64 / SECOND as f64;
            writeln!(
                f,
                "{seconds:>10.1} s the longest that a reader waited for other mounts (0 if under 1 s)"
            )?;
            writeln!(
                f,
                "{:>12} open misses: reads that waited out three holders in turn",
                self.open_misses.len()
            )?;
        } else {
            writeln!(f, "Without a log of faults, waits and the reasons for errors were not judged.")?;
        }
        if let Some(actor) = self.unfinished.first() {
            let (count, horizon) = (self.unfinished.len(), self.horizon);
            writeln!(f, "{count} records are unfinished, such as {actor}'s: judged up to {horizon} only.")?;
        }
        for (promise, violations) in &by_promise {
            writeln!(f, "{:>12} violations of {promise}", violations.len())?;
        }
        write!(f, "{:>12} violations", self.violations.len())
    }
}
