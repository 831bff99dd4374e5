//! What is known of each change: kept, lost, or in doubt.
//!
//! A change is kept if a sync said so (promises 1 and 4), if an answer can only be explained that way, or if a
//! later change that depends on it is kept (promise 2).

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::access::Key;
use super::history::{History, Op};
use super::story::{Promise, Violation};
use crate::record::{Actor, Call, Entry, Ino, MILLISECOND, Time, Worker};

/// A mount answers nothing between the end of its lease and its eviction, half a second later. So two calls
/// that took less than this together were made in one session.
const ONE_SESSION: i64 = 250 * MILLISECOND;

/// A call's place in its round.
pub(super) type OpId = usize;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fate {
    InDoubt,
    Kept(Proof),
    /// No order of the calls on this key works if the change was kept.
    Lost(Key),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Proof {
    Syncfs,
    /// That `fsync` succeeded, or that `close` did after the mount knew of every loss.
    Confirmed(OpId),
    /// No order of the calls on this key works if the change was lost.
    Seen(Key),
    /// That later change is kept.
    Precedes(OpId),
}

pub(super) struct Fates<'a> {
    ops: &'a [Op],
    fates: Vec<Fate>,
    /// For each change, the earlier ones that cannot be lost without it.
    rests_on: Vec<SmallVec<[u32; 4]>>,
    /// The changes whose fate has been learnt since this was last emptied.
    pub news: Vec<OpId>,
    /// A lost change, and a kept one that rests on it or is the same.
    contradictions: Vec<(OpId, Fate)>,
}

impl<'a> Fates<'a> {
    pub(super) fn new(history: &History, ops: &'a [Op]) -> Fates<'a> {
        let births = births(ops);
        let rests_on = dependencies(history, ops, &births);
        let fates = vec![Fate::InDoubt; ops.len()];
        let mut fates = Fates { ops, fates, rests_on, news: Vec::new(), contradictions: Vec::new() };
        fates.apply_syncs(&births);
        for (id, op) in ops.iter().enumerate() {
            if op.error.is_none() && op.settled.is_some_and(|syncfs| syncfs.era == op.era) {
                fates.learn(id, Fate::Kept(Proof::Syncfs));
            }
        }
        fates.news.clear();
        fates
    }

    pub(super) fn of(&self, id: OpId) -> Fate {
        self.fates[id]
    }

    pub(super) fn is_kept(&self, id: OpId) -> bool {
        matches!(self.fates[id], Fate::Kept(_))
    }

    pub(super) fn learn(&mut self, id: OpId, fate: Fate) {
        let mut queue: SmallVec<[_; 8]> = smallvec::smallvec![(id, fate)];
        while let Some((id, fate)) = queue.pop() {
            match (self.fates[id], fate) {
                (Fate::InDoubt, _) => {
                    self.fates[id] = fate;
                    self.news.push(id);
                    if matches!(fate, Fate::Kept(_)) {
                        let because = Fate::Kept(Proof::Precedes(id));
                        queue.extend(self.rests_on[id].iter().map(|&earlier| (earlier as OpId, because)));
                    }
                }
                (Fate::Kept(Proof::Precedes(_)), Fate::Kept(Proof::Syncfs | Proof::Confirmed(_))) => {
                    self.fates[id] = fate;
                }
                (Fate::Kept(_), Fate::Lost(_)) | (Fate::Lost(_), Fate::Kept(_)) => {
                    self.news.retain(|&other| other != id);
                    self.contradictions.push((id, fate));
                }
                _ => {}
            }
        }
    }

    /// Finds the changes that each successful `fsync` or `close` speaks for.
    fn apply_syncs(&mut self, births: &FxHashMap<Ino, (OpId, Entry)>) {
        let ops = self.ops;
        let mut vacated = FxHashMap::default();
        for op in ops {
            match op.call {
                Call::Unlink { at } => _ = vacated.entry(at).or_insert(op.start),
                Call::Rename { from, to, .. } => {
                    [from, to].into_iter().for_each(|at| _ = vacated.entry(at).or_insert(op.start));
                }
                _ => {}
            }
        }
        // Each change waits under every inode whose `fsync` saves it, with the time up to which that holds.
        let mut unsynced: FxHashMap<(Actor, Ino), Vec<(OpId, Time)>> = FxHashMap::default();
        let mut unclosed: FxHashMap<(Actor, u32), Vec<OpId>> = FxHashMap::default();
        for (id, op) in ops.iter().enumerate().filter(|(_, op)| op.error.is_none()) {
            let confirmed = Fate::Kept(Proof::Confirmed(id));
            match op.call {
                Call::Fsync { ino } => {
                    for (change, until) in unsynced.remove(&(op.actor, ino)).unwrap_or_default() {
                        if ops[change].era == op.era && op.end < until {
                            self.learn(change, confirmed);
                        }
                    }
                }
                Call::Close { descriptor, .. } => {
                    for write in unclosed.remove(&(op.actor, descriptor)).unwrap_or_default() {
                        if ops[write]
                            .settled
                            .is_some_and(|syncfs| syncfs.era != ops[write].era && syncfs.end < op.start)
                        {
                            self.learn(write, confirmed);
                        }
                    }
                }
                Call::Write { descriptor, .. } => {
                    unclosed.entry((op.actor, descriptor)).or_default().push(id)
                }
                _ => {}
            }
            if op.call.is_change() {
                for ino in op.call.directories().chain(op.call.subject()) {
                    unsynced.entry((op.actor, ino)).or_default().push((id, Time::NEVER));
                }
                // A file's directory is the one that it was made in, for as long as it keeps that name.
                if op.call.directories().next().is_none()
                    && let Some((_, at)) = op.call.subject().and_then(|file| births.get(&file))
                {
                    let until = vacated.get(at).copied().unwrap_or(Time::NEVER);
                    unsynced.entry((op.actor, at.dir)).or_default().push((id, until));
                }
            }
        }
    }

    /// Tells why the change is thought to be kept or lost.
    pub(super) fn explain(&self, mut id: OpId, mut fate: Fate, violation: &mut Violation) {
        let first = id;
        while let Fate::Kept(Proof::Precedes(later)) = fate {
            (id, fate) = (later, self.fates[later]);
        }
        let op = &self.ops[id];
        if id != first {
            violation.tell(op, format!("cannot be kept without the call at {}", self.ops[first].start));
        }
        match (fate, op.settling_syncfs()) {
            (Fate::Kept(Proof::Syncfs), Some(syncfs)) => violation.tell(&syncfs, ""),
            (Fate::Kept(Proof::Confirmed(sync)), _) => violation.tell(&self.ops[sync], ""),
            (Fate::Kept(Proof::Seen(key)), _) => {
                violation.tell(op, format!("later answers on {key} need it"))
            }
            (Fate::Lost(key), _) => violation.tell(op, format!("later answers on {key} show it lost")),
            _ => {}
        }
    }

    /// Each violation comes with the keys whose answers prove it.
    pub(super) fn contradictions(&self) -> impl Iterator<Item = (Violation, Vec<(OpId, Key)>)> {
        self.contradictions.iter().map(|&(id, fate)| {
            let has_successor =
                [fate, self.fates[id]].iter().any(|f| matches!(f, Fate::Kept(Proof::Precedes(_))));
            let mut violation = if has_successor {
                Violation::new(
                    Promise::Prefix,
                    "a change was lost, yet a later one that depends on it was kept",
                )
            } else {
                Violation::new(Promise::Atomic, "one change was kept in part and lost in part")
            };
            let mut keys = Vec::new();
            for mut fate in [fate, self.fates[id]] {
                self.explain(id, fate, &mut violation);
                let mut id = id;
                while let Fate::Kept(Proof::Precedes(later)) = fate {
                    (id, fate) = (later, self.fates[later]);
                }
                if let Fate::Kept(Proof::Seen(key)) | Fate::Lost(key) = fate {
                    keys.push((id, key));
                }
            }
            (violation, keys)
        })
    }
}

fn births(ops: &[Op]) -> FxHashMap<Ino, (OpId, Entry)> {
    let birth = |(id, op): (OpId, &Op)| match op.call {
        Call::Create { at, ino: Some(ino), .. } => Some((ino, (id, at))),
        _ => None,
    };
    ops.iter().enumerate().filter_map(birth).collect()
}

fn dependencies(
    history: &History,
    ops: &[Op],
    births: &FxHashMap<Ino, (OpId, Entry)>,
) -> Vec<SmallVec<[u32; 4]>> {
    let mut rests_on = vec![SmallVec::new(); ops.len()];
    let mut in_directory: FxHashMap<(Worker, Ino), Vec<OpId>> = FxHashMap::default();
    let mut on_file: FxHashMap<(Actor, Ino), OpId> = FxHashMap::default();
    let is_change = |op: &Op| op.call.is_change() && op.error.is_none() && op.end < history.horizon;
    for (id, op) in ops.iter().enumerate().filter(|(_, op)| is_change(op)) {
        let mut add = |earlier: OpId| rests_on[id].push(earlier as u32);
        for ino in op.call.directories().chain(op.call.subject()) {
            births.get(&ino).filter(|(birth, _)| *birth != id).inspect(|(birth, _)| add(*birth));
        }
        // A directory that lost changes takes no more from that mount until the loss has been reported.
        for dir in op.call.directories() {
            let earlier = in_directory.entry((op.actor.worker, dir)).or_default();
            for &before in earlier.iter().rev().filter(|&&before| ops[before].end < op.start).take(2) {
                if !history.has_reported(op.actor.worker, ops[before].start, op.end) {
                    add(before);
                }
            }
            earlier.push(id);
        }
        // A file lives on its first directory's shard, and a session loses a suffix.
        let Some(file) = op.call.subject() else { continue };
        let (is_on_file, is_on_its_shard) = match op.call {
            Call::Rename { from, .. } => (false, births.get(&file).is_some_and(|(_, at)| *at == from)),
            Call::Create { .. } | Call::Link { .. } => (false, false),
            _ => (true, true),
        };
        if let Some(&before) = on_file.get(&(op.actor, file))
            && is_on_its_shard
            && op.end - ops[before].start < ONE_SESSION
        {
            add(before);
        }
        if is_on_file {
            on_file.insert((op.actor, file), id);
        }
    }
    rests_on
}
