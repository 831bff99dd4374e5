//! All records of a run, sorted into rounds, with each call's relation to its actor's syncs.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::record::{Actor, Call, EXTENSION, Event, MILLISECOND, Record, Time, Worker};

#[derive(Clone, Debug)]
pub(super) struct Op {
    pub actor: Actor,
    event: Event,
    /// How many losses had been reported to the actor. A sync speaks only for the calls of its own era.
    pub era: u32,
    /// The actor's next `syncfs` that succeeded. By its end, the call is either saved or known to be lost.
    pub settled: Option<Settled>,
    /// When the actor's last successful `syncfs` began.
    pub last_settled: Time,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Settled {
    pub start: Time,
    pub end: Time,
    pub era: u32,
}

impl Deref for Op {
    type Target = Event;
    fn deref(&self) -> &Event {
        &self.event
    }
}

impl Op {
    /// The `syncfs` that settled this call.
    pub(super) fn settling_syncfs(&self) -> Option<Op> {
        let Settled { start, end, .. } = self.settled?;
        Some(Op { event: Event { round: self.round, start, end, call: Call::Syncfs, error: None }, ..*self })
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let took = (self.end - self.start) as f64 / MILLISECOND as f64;
        write!(f, "{took:>9.3} ms  {:<16} {}", self.actor.to_string(), self.call)?;
        self.error.map_or(Ok(()), |errno| write!(f, " FAILED: {}", io::Error::from(errno)))
    }
}

pub(crate) struct History {
    /// Each round's calls, by their start.
    pub(super) rounds: BTreeMap<u32, Vec<Op>>,
    /// The calls that made an inode in rounds that are not judged this time.
    pub(super) earlier_births: Vec<Op>,
    /// The most by which two mounts' clocks differ.
    pub(super) uncertainty: i64,
    /// Every call that began before this is in the records.
    pub(super) horizon: Time,
    pub(super) unfinished: Vec<Actor>,
    /// When each mount reported a loss, or was found dead.
    reports: FxHashMap<Worker, Vec<(Time, Time)>>,
}

impl History {
    /// Reads every record in or below `paths`, and keeps the rounds from `first_round` on.
    pub(crate) fn read(paths: &[PathBuf], uncertainty: i64, first_round: u32) -> anyhow::Result<History> {
        let mut files = Vec::new();
        for path in paths {
            find_records(path, &mut files).with_context(|| format!("cannot read {}", path.display()))?;
        }
        ensure!(!files.is_empty(), "found no file named *.{EXTENSION}");
        let parts = files.par_iter().map(|file| Ok(Part::new(Record::read(file)?, first_round)));
        let parts: Vec<Part> = parts.collect::<anyhow::Result<_>>()?;
        let mut seen = FxHashMap::default();
        for (part, file) in parts.iter().zip(&files) {
            let other = seen.insert(part.actor, file).unwrap_or(file);
            ensure!(other == file, "{} and {} are records of one process", other.display(), file.display());
        }
        Ok(History::join(parts, uncertainty))
    }

    pub(super) fn join(parts: Vec<Part>, uncertainty: i64) -> History {
        let mut history = History {
            rounds: BTreeMap::new(),
            earlier_births: Vec::new(),
            uncertainty,
            horizon: Time::NEVER,
            unfinished: Vec::new(),
            reports: FxHashMap::default(),
        };
        for part in parts {
            if let Some(end) = part.cut_short_at {
                history.horizon = history.horizon.min(end - uncertainty);
                history.unfinished.push(part.actor);
            }
            history.reports.entry(part.actor.worker).or_default().extend(part.reports);
            history.earlier_births.extend(part.earlier_births);
            for op in part.ops {
                history.rounds.entry(op.round).or_default().push(op);
            }
        }
        history.rounds.par_iter_mut().for_each(|(_, ops)| ops.sort_by_key(|op| op.start));
        history
    }

    /// Leaves what happened later unjudged, for want of the faults of that time.
    pub(crate) fn until(self, time: Time) -> History {
        History { horizon: self.horizon.min(time), ..self }
    }

    pub(crate) fn show(&self, text: &str, out: &mut impl io::Write) -> io::Result<()> {
        let mut ops: Vec<&Op> = self.rounds.values().flatten().collect();
        ops.sort_by_key(|op| op.start);
        let mut lines =
            ops.into_iter().map(|op| format!("{} {op}", op.start)).filter(|line| line.contains(text));
        lines.try_for_each(|line| writeln!(out, "{line}"))
    }

    /// The calls, in any round, that were under way between the two times. It is slow.
    pub(super) fn during(&self, from: Time, to: Time) -> impl Iterator<Item = &Op> {
        let begun = self.rounds.values().flat_map(move |ops| ops.iter().take_while(move |op| op.start <= to));
        begun.filter(move |op| from <= op.end)
    }

    /// Whether the mount may have reported a loss between the two times.
    pub(super) fn has_reported(&self, worker: Worker, from: Time, to: Time) -> bool {
        self.reports[&worker].iter().any(|&(start, end)| start <= to && from <= end)
    }
}

/// One actor's share of a history.
pub(super) struct Part {
    actor: Actor,
    ops: Vec<Op>,
    earlier_births: Vec<Op>,
    reports: Vec<(Time, Time)>,
    cut_short_at: Option<Time>,
}

impl Part {
    pub(super) fn new(record: Record, first_round: u32) -> Part {
        let Record { actor, events, is_finished } = record;
        let cut_short_at = (!is_finished).then(|| events.last().map_or(Time(0), |event| event.end));
        let mut part = Part { actor, ops: vec![], earlier_births: vec![], reports: vec![], cut_short_at };
        let (mut unsettled, mut last_settled) = (0, Time(0));
        for event in events {
            let era = part.reports.len() as u32;
            let op = Op { actor, event, era, settled: None, last_settled };
            if op.found_mount_dead() || op.call.is_sync() && op.error.is_some() {
                part.reports.push((op.start, op.end));
            } else if op.call == Call::Syncfs {
                for earlier in &mut part.ops[unsettled..] {
                    earlier.settled = Some(Settled { start: op.start, end: op.end, era });
                }
                (unsettled, last_settled) = (part.ops.len(), op.start);
            }
            if op.round >= first_round {
                part.ops.push(op);
            } else if op.call.birth().is_some() {
                part.earlier_births.push(op);
            }
        }
        part
    }
}

fn find_records(path: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    if fs::metadata(path)?.is_dir() {
        for entry in fs::read_dir(path)? {
            find_records(&entry?.path(), files)?;
        }
    } else if path.extension().is_some_and(|extension| extension == EXTENSION) {
        files.push(path.to_owned());
    }
    Ok(())
}
