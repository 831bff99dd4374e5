//! What is known of each change: kept, lost, or in doubt.
//!
//! A change is kept if a sync by any process on its mount said so (promises 1 and 4), if an answer can only be explained that way, or if a
//! later change that depends on it is kept (promise 2).

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::access::Key;
use super::births::Births;
use super::history::History;
use super::op::{Op, OpId};
use super::prefix;
use super::story::{Promise, Violation};
use crate::record::{Actor, Call, Ino, Time, Worker};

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
    history: &'a History,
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
    pub(super) fn new(history: &'a History, ops: &'a [Op]) -> Fates<'a> {
        let births = Births::new(ops);
        let rests_on = prefix::dependencies(history, ops, &births);
        let fates = vec![Fate::InDoubt; ops.len()];
        let mut fates = Fates { history, ops, fates, rests_on, news: Vec::new(), contradictions: Vec::new() };
        // A loss lasts until it is accepted, whatever becomes of the mount. Past the horizon, another process may have
        // done that and not have recorded it yet.
        let speaks_for = |change: &Op, until: Time| {
            until < history.horizon && !history.mount(change).may_have_accepted(change.start, until)
        };
        fates.apply_syncs(&births, speaks_for);
        for (id, op) in ops.iter().enumerate() {
            if op.error.is_none() && fates.syncfs_after(id).is_some_and(|syncfs| speaks_for(op, syncfs.end)) {
                fates.learn(id, Fate::Kept(Proof::Syncfs));
            }
        }
        fates.news.clear();
        fates
    }

    pub(super) fn syncfs_after(&self, id: OpId) -> Option<&'a Op> {
        self.history.mount(&self.ops[id]).syncfs_after(self.ops[id].end)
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
    fn apply_syncs(&mut self, births: &Births, speaks_for: impl Fn(&Op, Time) -> bool) {
        let ops = self.ops;
        // Each change waits under every inode whose `fsync` saves it, with the time up to which that holds.
        let mut unsynced: FxHashMap<(Worker, Ino), Vec<(OpId, Time)>> = FxHashMap::default();
        let mut unclosed: FxHashMap<(Actor, u32), Vec<OpId>> = FxHashMap::default();
        for (id, op) in ops.iter().enumerate().filter(|(_, op)| op.error.is_none()) {
            let confirmed = Fate::Kept(Proof::Confirmed(id));
            match op.call {
                Call::Fsync { ino } => {
                    let waiting = unsynced.entry((op.actor.worker, ino)).or_default();
                    for (change, until) in waiting.extract_if(.., |(change, _)| ops[*change].end < op.start) {
                        if speaks_for(&ops[change], op.end) && op.end < until {
                            self.learn(change, confirmed);
                        }
                    }
                }
                Call::Close { descriptor, .. } => {
                    for write in unclosed.remove(&(op.actor, descriptor)).unwrap_or_default() {
                        if ops[write]
                            .settled
                            .is_some_and(|settled| settled < op.start && !speaks_for(&ops[write], settled))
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
                    unsynced.entry((op.actor.worker, ino)).or_default().push((id, Time::NEVER));
                }
                // A file's directory is the one that it was made in, for as long as it keeps that name.
                if op.call.directories().next().is_none()
                    && let Some(birth) = op.call.subject().and_then(|file| births.get(file))
                {
                    unsynced
                        .entry((op.actor.worker, birth.at.dir))
                        .or_default()
                        .push((id, birth.named_until));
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
        let mut tell_sync = |sync: &Op| {
            let has_failed =
                self.history.mount(op).may_have_reported(op.start, sync.end) && sync.call.is_sync();
            violation.tell(sync, if has_failed { "a call had failed, but no loss was accepted" } else { "" });
        };
        match (fate, self.syncfs_after(id)) {
            (Fate::Kept(Proof::Syncfs), Some(syncfs)) => tell_sync(syncfs),
            (Fate::Kept(Proof::Confirmed(sync)), _) => tell_sync(&self.ops[sync]),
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
