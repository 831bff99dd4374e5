//! Telling the shard what programs have done with their locks, by way of the [line](crate::handles::LockLine).

use std::ops::RangeInclusive;

use deputy_proto::probe;
use deputy_proto::{Ino, Lock, LockCheck, LockOwner, Record, Request, Seq, ShardId};

use super::Writeback;
use crate::api::{Event, Handle};
use crate::handles::{Descriptor, Unlock};
use crate::runtime::{OpResult, Ticket, Wait};

impl Writeback<'_> {
    /// Gives `lock` to its program. The shard, or this client's custody, has at least that.
    pub(crate) fn take_lock(&mut self, (ino, handle): (Ino, Handle), lock: Lock, user: u32) {
        let work_before = self.handles.note_lock(ino, lock.owner, handle, self.sessions.work_count());
        let is_downgrade = self.handles.held_locks().would_downgrade(ino, lock);
        let frees = self.handles.held_locks_mut().take(ino, handle, lock, user);
        self.handles.lock_line().spare(ino, lock);
        if is_downgrade && !self.handles.custodies().contains(ino) {
            let (records, after) = (vec![Record::Lock { ino, lock }], self.flush_work_since(work_before));
            self.push_unlock(ino, records, after, frees);
        }
        self.rt.waiters_mut().wake_inode(ino);
    }

    /// It follows the batches `after`, and what those who have locked the file have done across the edge of a job.
    pub(super) fn push_unlock(
        &mut self,
        ino: Ino,
        records: Vec<Record>,
        after: Vec<(ShardId, Seq)>,
        frees: usize,
    ) {
        let sides = self.handles.lock_line().sides_of(ino);
        self.handles.lock_line().push(Unlock {
            ino,
            records,
            after,
            frees,
            sides: sides.as_ref().map(|it| it.number),
        });
        sides.into_iter().for_each(|sides| self.rt.emit(Event::SaveSides(Box::new(sides))));
    }

    /// Call once all unlocks that a change of its locks has brought about are in line.
    pub(super) fn forget_lockers_if_free(&mut self, ino: Ino) {
        if !self.handles.may_hold_locks(ino) && !self.handles.custodies().contains(ino) {
            self.handles.lock_line().forget_writers(ino);
        }
    }

    /// Ends a call's ask, if it has one, without its answer. Gives back whatever the shard may have added for it.
    pub(crate) fn drop_ask(&mut self, (ino, ticket): (Ino, Ticket)) {
        let Some(ask) = self.handles.lock_line().end_ask((ino, ticket)) else { return };
        if let Some(query) = ask.query {
            self.sessions.cancel_lock_query(self.rt, ino, query);
            if let Some(lock) = ask.takes.filter(|_| !self.handles.custodies().contains(ino)) {
                probe::reached("unlocked what an interrupted call had asked for");
                let held = self.handles.held_locks();
                let unheld = held
                    .gaps(ino, lock.owner, lock.bytes())
                    .into_iter()
                    .map(|it| unlocking(ino, lock.owner, it));
                let weaker = held.within(ino, lock).filter(|held| held.mode < lock.mode);
                let records = Vec::from_iter(unheld.chain(weaker.map(|lock| Record::Lock { ino, lock })));
                self.handles.lock_line().give_back(ino, records);
            }
        }
        self.send_due_unlocks();
    }

    /// Ends the locks that go with a descriptor.
    pub(crate) fn end_locks_of(&mut self, handle: Handle) {
        let Ok(Descriptor { ino, .. }) = self.handles.get(handle) else { return };
        let Some(work_before) = self.handles.work_before_locks(ino) else { return };
        let are_valid = self.sessions[ino.origin()].ensure_lease(self.rt.now()).is_ok();
        for (owner, bytes) in self.handles.take_locks_of(handle, are_valid) {
            self.let_go(ino, owner, bytes, work_before);
        }
        self.forget_lockers_if_free(ino);
        self.send_due_unlocks();
    }

    /// An unlock must follow whatever was done under the lock, which is all work since the count was `work_before`.
    pub(crate) fn unlock(
        &mut self,
        ino: Ino,
        owner: LockOwner,
        bytes: RangeInclusive<u64>,
        work_before: u64,
    ) {
        self.let_go(ino, owner, bytes, work_before);
        self.forget_lockers_if_free(ino);
        self.send_due_unlocks();
    }

    fn let_go(&mut self, ino: Ino, owner: LockOwner, bytes: RangeInclusive<u64>, work_before: u64) {
        let Some(bytes) = self.handles.held_locks().span_in(ino, owner, &bytes) else { return };
        let (now, lease_end) = (self.rt.now(), self.sessions[ino.origin()].lease_expires_at());
        let frees = self.handles.held_locks_mut().let_go((ino, owner), bytes.clone(), now, lease_end);
        self.rt.waiters_mut().wake_inode(ino);
        match self.handles.custodies().with_table(now, ino, |table| table.unlock((), owner, bytes.clone())) {
            Some(()) if self.handles.custodies().has_room() => {}
            Some(()) => self.give_up_custody(&[ino]),
            None => {
                let (records, after) =
                    (vec![unlocking(ino, owner, bytes)], self.flush_work_since(work_before));
                self.push_unlock(ino, records, after, frees);
            }
        }
    }

    /// Tells the shard if a program holds a lock that is in another's way.
    pub(crate) fn check_lock(&mut self, shard: ShardId, check: LockCheck) {
        let LockCheck { asker, ino, wanted, .. } = check;
        let is_ours = self.sessions[shard].id() == Some(asker);
        let others = self.handles.lockers(ino).filter(|&owner| !is_ours || owner != wanted.owner);
        let in_the_way = others
            .flat_map(|owner| self.handles.held_locks().overlapping(ino, Lock { owner, ..wanted }))
            .find(|held| held.excludes(&wanted));
        if let Some(held) = in_the_way {
            self.sessions.tell_if_attached(self.rt, shard, Request::LockStands { check, held });
        }
    }

    /// Blocks while a lock that a program has relied on may have ended without this client's knowing.
    #[inline]
    pub(crate) fn ensure_no_lock_lost(&self) -> OpResult<()> {
        let mut shards = self.handles.held_locks().at_stake(|shard| self.sessions[shard].lease_expires_at());
        shards.try_for_each(|shard| self.sessions[shard].ensure_lease(self.rt.now()))
    }

    /// Sets the unsaved work since `work_before` on its way, and returns the batches that it ends in.
    pub(crate) fn flush_work_since(&mut self, work_before: u64) -> Vec<(ShardId, Seq)> {
        let last = |shard| Some((shard, self.stream(shard).unsaved_since(work_before)?));
        let batches: Vec<(ShardId, Seq)> = self.sessions.shards().filter_map(last).collect();
        batches.iter().for_each(|&(shard, seq)| self.ensure_sealed(shard, seq));
        batches
    }

    /// Sends the unlocks that can't overtake anything any more. On its own shard, an unlock goes behind the batch.
    pub(crate) fn send_due_unlocks(&mut self) {
        let (due, in_the_way) = self.handles.lock_line().take_due(|own, (shard, seq)| {
            let stream = self.sessions[shard].stream();
            if shard == own { stream.is_ready(seq) } else { seq <= stream.saved() }
        });
        for (ino, query) in in_the_way {
            self.sessions.withdraw_lock_query(self.rt, ino, query);
        }
        let mut shards = Vec::new();
        for Unlock { ino, records, .. } in due {
            records.into_iter().for_each(|record| self.append(ino.origin()).hand_back(record));
            shards.push(ino.origin());
            self.rt.waiters_mut().wake(Wait::Unlock);
        }
        shards.into_iter().for_each(|shard| self.flush_handback(shard));
    }
}

fn unlocking(ino: Ino, owner: LockOwner, bytes: RangeInclusive<u64>) -> Record {
    Record::Unlock { ino, owner, first: *bytes.start(), last: *bytes.end() }
}
