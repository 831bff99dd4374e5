//! Transactions: batches of several streams that apply all or none.
//!
//! A transaction is *open* while its batches are, and they are sealed together. From then on it is only holds:
//!
//! 1. Each participant's batch is sent, and its shard keeps it *prepared*.
//! 2. The coordinator's batch is held until they all are. Its being saved commits the transaction.
//! 3. Only then may later batches follow a participant's. Handbacks may once it is ready.
//!
//! Its calls have been answered, so nothing aborts it but the end of one of its sessions. That is a loss, and takes with
//! it all that follows in the other streams. Those sessions save what they still can, and say goodbye.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Instant, Record, Seq, ShardId, TxnId};

use super::Sessions;
use crate::runtime::{OpResult, Runtime, Wait};
use crate::stream::{Hold, HoldKind};

/// Opening and sealing them.
impl Sessions {
    /// Whether the open batch of `shard` is part of a transaction.
    #[inline]
    pub(crate) fn is_in_txn(&self, shard: ShardId) -> bool {
        self.open_txns.iter().any(|txn| txn.contains(&shard))
    }

    pub(crate) fn are_in_one_txn(&self, shards: &[ShardId]) -> bool {
        self.open_txns.iter().any(|txn| shards.iter().all(|shard| txn.contains(shard)))
    }

    /// Makes the open batches of these `shards` one transaction, with any that they are in already.
    pub(crate) fn join(&mut self, rt: &mut Runtime, shards: &[ShardId]) {
        if self.are_in_one_txn(shards) {
            return probe::reached("added a change to an open transaction");
        }
        let mut joined = Vec::new();
        for &shard in shards {
            if !joined.contains(&shard) {
                let others = self.take_txn(shard).into_iter().filter(|&it| it != shard);
                joined.extend([shard].into_iter().chain(others));
            }
        }
        self.open_txns.push(joined);
        rt.waiters_mut().wake(Wait::Ready);
        self.are_entangled = true;
    }

    /// The shards of the open transaction that `shard` is in, if any. It must be sealed or aborted next.
    pub(crate) fn take_txn(&mut self, shard: ShardId) -> Vec<ShardId> {
        self.open_txns.extract_if(.., |txn| txn.contains(&shard)).next().unwrap_or_default()
    }

    /// A shard of an open transaction that has no other ahead of it.
    #[inline]
    pub(crate) fn due_txn(&self) -> Option<ShardId> {
        let is_free = |&shard: &ShardId| self[shard].stream().holds().first_in_txn().is_none();
        self.open_txns.iter().find(|txn| txn.iter().all(is_free)).map(|txn| txn[0])
    }

    /// The modified inodes of these `shards` must have been written out.
    pub(crate) fn seal_txn(&mut self, rt: &mut Runtime, shards: &[ShardId], coordinator: ShardId) {
        probe::reached("began a transaction");
        let commit = self[coordinator].open_pack();
        let txn = TxnId { coordinator, session: commit.session, batch: commit.batch };
        let depth = shards.iter().map(|&shard| self[shard].stream().holds().depth()).max().unwrap_or(0) + 1;
        let since = rt.now();
        let hold = |kind, batch, awaited| Hold { kind, batch, awaited, since, depth };
        let participants = Vec::from_iter(shards.iter().copied().filter(|&it| it != coordinator));
        for &shard in &participants {
            let stream = self[shard].append(rt);
            let batch = stream.push(Record::Prepare { txn });
            stream.hold(hold(HoldKind::Prepares, batch, (coordinator, txn.batch)));
            if !probe::planted(Bug::CommitUnprepared) {
                self[coordinator].append(rt).hold(hold(HoldKind::Commits, txn.batch, (shard, batch)));
            }
        }
        self[coordinator].append(rt).push(Record::Commit { participants });
        shards.iter().for_each(|&shard| self[shard].flush(rt));
    }

    /// The `coordinator` has begun an era, so a history that is gone may have aborted what it has yet to commit.
    /// Each participant is greeted anew, and prepares again. In a new era of its own it first makes sure of its bytes.
    pub(super) fn prepare_again(&mut self, rt: &mut Runtime, coordinator: ShardId) {
        let saved = self[coordinator].stream().saved();
        let is_undecided =
            |it: &Hold| it.kind == HoldKind::Prepares && it.awaited.0 == coordinator && it.awaited.1 > saved;
        for shard in self.shards() {
            let Some(hold) = self[shard].stream().holds().of_txns().find(is_undecided) else { continue };
            probe::reached("prepared a transaction again in a new era");
            let (kind, batch, awaited) = (HoldKind::Commits, hold.awaited.1, (shard, hold.batch));
            self[coordinator].hold_again(Hold { kind, batch, awaited, ..hold });
            let server = self[shard].link.server();
            if self[shard].link.is_attached() && self.leave_server(rt, server, shard, Some(server)) {
                rt.set_timer(rt.now());
            }
        }
    }

    pub(super) fn on_prepared(&mut self, rt: &mut Runtime, batch: (ShardId, Seq)) {
        self.sessions.entangled().into_iter().for_each(|shard| self[shard].on_prepared_elsewhere(rt, batch));
    }
}

/// What the cache may show. Another shard can lose a transaction while the lease with this one is still good.
impl Sessions {
    /// Whether `batch` of `shard` is part of, or follows, a transaction whose fate is not in that shard's hands alone.
    #[inline]
    pub(crate) fn rests_on_txn(&self, shard: ShardId, batch: Seq) -> bool {
        self.are_entangled
            && self.first_in_txn(shard).is_some_and(|first| first <= batch)
            && !probe::planted(Bug::ShowAbortedChanges)
    }

    pub(crate) fn has_any_aborted(&self) -> bool {
        self.are_entangled
            && self.sessions.entangled().into_iter().any(|shard| self[shard].stream().holds().has_aborted())
    }

    pub(crate) fn first_in_txn(&self, shard: ShardId) -> Option<Seq> {
        let stream = self[shard].stream();
        stream.holds().first_in_txn().or(self.is_in_txn(shard).then(|| stream.open_seq()))
    }

    /// Blocks while any transaction may have been lost, or has been and is still in the cache.
    pub(crate) fn ensure_txns_stand(&self, now: Instant) -> OpResult<()> {
        let mut shards = self.sessions.entangled();
        shards.extend(self.open_txns.iter().flatten().copied());
        shards.sort_unstable();
        for shard in shards.into_iter().filter(|&shard| self.first_in_txn(shard).is_some()) {
            if self[shard].stream().holds().has_aborted() {
                return Err(Wait::Ready.into());
            }
            self.ensure_partners_stand(now, shard)?;
        }
        Ok(())
    }

    /// Blocks while a transaction of `shard` may have been lost without this client's knowing.
    pub(crate) fn ensure_partners_stand(&self, now: Instant, shard: ShardId) -> OpResult<()> {
        let partners = self[shard].stream().holds().of_txns().map(|hold| hold.awaited.0);
        partners.chain([shard]).try_for_each(|shard| self[shard].ensure_lease(now))
    }
}

/// Losing them.
impl Sessions {
    /// Whether `shard` has a prepared batch whose commit is on its way. That batch is neither saved nor lost yet, even
    /// if the session has ended.
    pub(super) fn awaits_commit(&self, shard: ShardId) -> bool {
        let is_on_its_way = |(coordinator, batch)| self[coordinator].stream().was_ever_sent(batch);
        self[shard].stream().holds().commits_awaited().any(is_on_its_way)
    }

    /// A participant's session has ended, and it asks about the transaction that `batch` of `coordinator` would commit.
    /// Returns whether that has been aborted.
    pub(crate) fn abort_unless_sent(&mut self, rt: &mut Runtime, coordinator: ShardId, batch: Seq) -> bool {
        let is_unsent = !self[coordinator].stream().was_ever_sent(batch);
        if is_unsent {
            self.abort(rt, coordinator, batch);
        }
        is_unsent
    }

    /// Aborts the undecided transactions of a session that has ended.
    pub(super) fn abort_txns_of(&mut self, rt: &mut Runtime, shard: ShardId) {
        for other in self.take_txn(shard) {
            self.abort(rt, other, self[other].stream().open_seq());
        }
        for (coordinator, batch) in Vec::from_iter(self[shard].stream().holds().commits_awaited()) {
            self.abort_unless_sent(rt, coordinator, batch);
        }
        self.abort_partners(rt, (shard, Seq(0)));
    }

    fn abort(&mut self, rt: &mut Runtime, shard: ShardId, batch: Seq) {
        if self[shard].abort_from(rt, batch) {
            probe::reached("aborted a transaction");
            self.are_entangled = true;
            rt.waiters_mut().wake(Wait::Ready);
            self.abort_partners(rt, (shard, batch));
        }
    }

    /// The batches of `shard` from `first` on are lost, and so is every transaction that has one of them.
    fn abort_partners(&mut self, rt: &mut Runtime, (shard, first): (ShardId, Seq)) {
        for other in self.shards() {
            let is_lost = |hold: &Hold| hold.awaited.0 == shard && hold.awaited.1 >= first;
            let lost = self[other].stream().holds().of_txns().find(is_lost);
            lost.into_iter().for_each(|hold| self.abort(rt, other, hold.batch));
        }
    }
}
