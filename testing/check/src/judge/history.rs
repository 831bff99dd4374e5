//! All records of a run, sorted into rounds, with each call's relation to its actor's syncs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::mount::Mount;
use super::op::Op;
use crate::record::{Actor, Call, EXTENSION, Record, Shards, Time, Worker};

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
    /// Every shard that an inode was made on.
    pub(super) shards: Shards,
    mounts: FxHashMap<Worker, Mount>,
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
            shards: Shards::default(),
            mounts: FxHashMap::default(),
        };
        for part in parts {
            if let Some(end) = part.cut_short_at {
                history.horizon = history.horizon.min(end - uncertainty);
                history.unfinished.push(part.actor);
            }
            history.mounts.entry(part.actor.worker).or_default().merge(part.mount);
            history.earlier_births.extend(part.earlier_births);
            for op in part.ops {
                history.shards = op.call.birth().map_or(history.shards, |(ino, _)| history.shards.with(ino));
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

    /// The mount that the call was made on.
    pub(super) fn mount(&self, op: &Op) -> &Mount {
        &self.mounts[&op.actor.worker]
    }

    pub(super) fn mounts(&self) -> impl Iterator<Item = (Worker, &Mount)> {
        self.mounts.iter().map(|(worker, mount)| (*worker, mount))
    }
}

/// One actor's share of a history.
pub(super) struct Part {
    actor: Actor,
    ops: Vec<Op>,
    earlier_births: Vec<Op>,
    mount: Mount,
    cut_short_at: Option<Time>,
}

impl Part {
    pub(super) fn new(record: Record, first_round: u32) -> Part {
        let Record { actor, events, is_finished } = record;
        let cut_short_at = (!is_finished).then(|| events.last().map_or(Time(0), |event| event.end));
        let mut part =
            Part { actor, ops: vec![], earlier_births: vec![], mount: Mount::default(), cut_short_at };
        let (mut unsettled, mut last_settled) = (0, Time(0));
        for event in events {
            let op = Op::new(actor, event, last_settled);
            part.mount.note(&op);
            if op.call == Call::Syncfs && op.error.is_none() {
                part.ops[unsettled..].iter_mut().for_each(|earlier| earlier.settled = Some(op.end));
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
