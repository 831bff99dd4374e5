//! Changes that span shards. Each is made in the cache and answered at once, like any other. It goes into the open batch
//! of each of its shards, and so makes those batches one transaction.
//!
//! A transaction is sealed as soon as none is under way ahead of it. So a lone change is saved without delay, and in a
//! run of them, all that come during one commit share the next.

use deputy_namespace::portion;
use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{Birth, Change, Ino, Name, Portion, Record, ShardId};

use super::Writeback;
use crate::api::CallId;
use crate::runtime::{OpResult, Wait};

/// The longest chain that a transaction may join the end of. Each link costs a recall two round trips.
const MAX_DEPTH: u32 = 2;

impl Writeback<'_> {
    /// Blocks until a change on all of these `shards` would keep no recall waiting for long.
    pub(crate) fn ensure_can_join(&mut self, shards: &[ShardId]) -> OpResult<()> {
        let is_backed_up = |&shard: &ShardId| {
            let (session, holds) = (&self.sessions[shard], self.stream(shard).holds());
            holds.doomed().is_some() || holds.depth() >= if session.is_near() { MAX_DEPTH } else { 1 }
        };
        if !self.sessions.are_in_one_txn(shards) && shards.iter().any(is_backed_up) {
            probe::reached("waited for a chain of transactions");
            shards.iter().for_each(|&shard| self.sessions[shard].press_oldest_search(self.rt));
            return Err(Wait::Ready.into());
        }
        Ok(())
    }

    /// For a change whose inodes live on these `shards`.
    pub(crate) fn change_across(&mut self, call: CallId, shards: &[ShardId], change: Change) {
        self.join(shards);
        for &other in &shards[1..] {
            let pack = |shard: ShardId| self.sessions[shard].open_pack();
            probe::witness(|| Witness::Spans { call: call.0, batch: pack(shards[0]), other: pack(other) });
        }
        for &shard in shards {
            let portion = portion(&change, |effect| self.cache.home_of(effect.subject()) == shard);
            let stream = self.append(shard);
            let (seq, slot) = (stream.open_seq(), stream.open_batch().next_slot());
            self.cache.apply(self.rt, &change, shard, seq, Some(slot));
            self.append(shard).push(Record::Part(change.clone(), portion));
        }
        self.note_moved(&change);
        for (_, target) in change.named() {
            self.cache.node_mut(target.ino).mark_remote();
        }
        self.note_work(call, shards[0], None, true);
        let work_count = self.sessions.work_count();
        shards[1..].iter().for_each(|&shard| self.append(shard).note_work(work_count, false));
    }

    /// Moves a directory in a transaction of its own. It must be held for writing, and so must all that it names but what is marked as remote.
    /// Neither shard may be in another.
    pub(crate) fn relocate(&mut self, dir: Ino, home: ShardId) {
        probe::reached("relocated a directory");
        let (origin, node) = (dir.origin(), &self.cache[dir]);
        let name = |name| Name::new(name).expect("it is an entry's");
        let entries =
            node.dir().into_iter().flat_map(|it| it.entries().iter()).map(|(it, target)| (name(it), target));
        let change = Change::Relocate {
            dir,
            home,
            parent: node.parent().unwrap_or(dir),
            attr: *node.attr(),
            xattrs: node.xattrs().clone(),
            entries: entries.collect(),
        };
        self.join(&[origin, home]);
        let pack = |shard: ShardId| self.sessions[shard].open_pack();
        probe::witness(|| Witness::Relocates { dir, from: pack(origin), to: pack(home) });
        let seq = self.append(origin).push(Record::Part(change.clone(), Portion::ALL));
        for ino in change.left_behind().filter(|_| !probe::planted(Bug::ForgetFilesLeftBehind)) {
            probe::reached("left an inode behind a relocated directory");
            let Some(node) = self.cache.get_mut(ino) else { continue };
            node.mark_remote();
            if node.home() == origin && node.holds(deputy_proto::Mode::Write) {
                // Whoever gets it next must hear that it is remote.
                node.note_dependent(seq);
            }
        }
        self.append(origin).note_departure(dir);
        let seq = self.append(home).push(Record::Part(change, Portion::ALL));
        self.cache.relocate(dir, home, seq);
        let birth = self.cache[dir].birth();
        if birth != Birth::at(self.cache[dir].attr().atime) {
            self.append(home).push(Record::Birth { ino: dir, birth });
        }
        self.cache[dir].volume().into_iter().for_each(|volume| self.stamp(vec![dir], volume));
        self.count_relocated(dir);
        self.cache.note_home(self.rt, dir, home);
        // The directory leaves before it arrives, so it is never on two shards.
        self.seal_txn(origin, Some(origin));
    }

    fn join(&mut self, shards: &[ShardId]) {
        for &shard in shards {
            if !self.sessions.is_in_txn(shard) {
                // What is in the batch so far need not share the transaction's fate.
                self.flush(shard);
            }
        }
        self.sessions.join(self.rt, shards);
    }

    #[inline]
    pub(crate) fn seal_due_txns(&mut self) {
        while let Some(shard) = self.sessions.due_txn() {
            self.seal_txn(shard, None);
        }
    }

    /// Seals the transaction that the open batch of `shard` is in. Unless a `coordinator` is given, it is the shard with the
    /// largest batch, which then need not be kept prepared.
    pub(super) fn seal_txn(&mut self, shard: ShardId, coordinator: Option<ShardId>) {
        let shards = self.sessions.take_txn(shard);
        shards.iter().for_each(|&shard| self.write_out_all(shard));
        let largest = || shards.iter().copied().rev().max_by_key(|&it| self.stream(it).open_bytes());
        let coordinator = coordinator.or_else(largest).expect("a transaction has shards");
        self.sessions.seal_txn(self.rt, &shards, coordinator);
    }
}
