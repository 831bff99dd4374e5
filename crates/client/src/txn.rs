//! A change that spans shards: two-phase commit, through this client's own streams.
//!
//! Each step is a record behind everything that came before it on its shard, so the change cannot commit
//! without all that it depends on. The inodes involved are neither used nor given up until it is decided.

use std::hash::{DefaultHasher, Hasher};

use deputy_namespace::effects;
use deputy_proto::probe;
use deputy_proto::{Change, Ino, MAX_PREPARED, Record, Seq, ShardId, Span, TxnId};
use smallvec::SmallVec;

use crate::op::{Context, Stage, Step, Stop};
use crate::{Client, Done, FsError};

pub(crate) struct Txn {
    id: TxnId,
    change: Change,
    /// Where each one's `Prepare` is; `None` once that session has ended.
    participants: Vec<(ShardId, Option<Seq>)>,
    phase: Phase,
    /// How the call ends if this commits. `None` if it has yet to do its own work.
    done: Option<Done>,
    /// The batch in which the call has already done that work, as `mkdir` has before it relocates.
    work: Option<(ShardId, Seq)>,
    has_lost_work: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Preparing,
    /// The decision to commit is in this batch of the coordinator's stream.
    Deciding(Seq),
    /// The coordinator's session has ended: after saving a commit, before, or nobody knows.
    Orphaned(Option<bool>),
}

impl Txn {
    pub(crate) fn on_session_end(&mut self, shard: ShardId, saved: Option<Seq>) {
        let work = self.work.take_if(|(of, _)| *of == shard);
        self.has_lost_work |= work.is_some_and(|(_, seq)| saved < Some(seq));
        self.participants.iter_mut().filter(|(of, _)| *of == shard).for_each(|(_, prepare)| *prepare = None);
        self.phase = match self.phase {
            Phase::Preparing if shard == self.id.coordinator => Phase::Orphaned(Some(false)),
            Phase::Deciding(seq) if shard == self.id.coordinator => {
                Phase::Orphaned(saved.map(|saved| seq <= saved))
            }
            phase => phase,
        };
    }

    fn live_participants(&self) -> impl Iterator<Item = ShardId> {
        self.participants.iter().filter(|(_, prepare)| prepare.is_some()).map(|&(shard, _)| shard)
    }
}

impl Client {
    /// The shards that hold the inodes of `change`, without repeats.
    pub(crate) fn shards_of(&self, change: &Change) -> SmallVec<[ShardId; 4]> {
        let mut shards = SmallVec::new();
        for home in effects(change).map(|effect| self.home_of(effect.subject())) {
            if !shards.contains(&home) {
                shards.push(home);
            }
        }
        shards
    }

    /// Waits while one more transaction might be more than a shard allows. Each has at least one inode.
    pub(crate) fn need_room_for_txn(&self) -> Step<()> {
        if self.in_txn.len() < MAX_PREPARED { Ok(()) } else { Err(Stop::Waiting) }
    }

    pub(crate) fn spread_home(&self, dir: Ino) -> ShardId {
        // A client's numbers come at regular intervals, so this takes a hash that mixes well.
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(dir.0);
        ShardId((hasher.finish() % u64::from(self.config.shards)) as u16)
    }

    /// Moves an empty directory that is held whole to the shard that its number hashes to, unless it is there
    /// or that shard is full. Then the call ends with `done`, or runs again.
    pub(crate) fn spread(&mut self, cx: &mut Context, dir: Ino, done: Option<Done>) -> Step<()> {
        let home = self.spread_home(dir);
        if dir == Ino::ROOT || home == dir.origin() || self.home_of(dir) != dir.origin() {
            return Ok(());
        }
        self.need_link(home)?;
        if !self.has_space(home)? {
            return Ok(());
        }
        self.need_room_for_txn()?;
        self.top_up_numbers(home);
        self.write_out(dir);
        let node = self.node_mut(dir);
        let change = Change::Relocate { dir, home, parent: node.parent.unwrap_or(dir), attr: node.attr };
        // The new home decides, so the directory is there before its origin sends anybody after it.
        Err(self.begin_txn(cx, change, &[home, dir.origin()], done))
    }

    /// The first of `shards` coordinates.
    pub(crate) fn begin_txn(
        &mut self,
        cx: &mut Context,
        change: Change,
        shards: &[ShardId],
        done: Option<Done>,
    ) -> Stop {
        probe::reached("began a transaction");
        let (&coordinator, others) = shards.split_first().expect("a change has inodes");
        let session = self.session(coordinator).id.expect("rights and links come with a session");
        let id = TxnId { coordinator, session, number: self.fresh_number() };
        for effect in effects(&change) {
            // Attributes from before the change must not reach the shard after it.
            self.write_out(effect.subject());
            self.in_txn.push(effect.subject());
        }
        if let Change::Rename { from, to, .. } = &change {
            // Now as well as at the end: a purge of the source that ends meanwhile may have missed the name.
            self.carry_exposure(from, to);
        }
        let prepare =
            |&shard| (shard, Some(self.push(shard, Record::Prepare { txn: id, change: change.clone() }).0));
        let participants = others.iter().map(prepare).collect();
        shards.iter().for_each(|&shard| self.freeze(shard));
        self.counters.blocking_round_trips += 2;
        let done = done.map(Done::uncached);
        let work = match change {
            Change::Relocate { dir, .. } if done.is_some() => Some((dir.origin(), self.nodes[&dir].born)),
            _ => None,
        };
        let txn = Txn { id, change, participants, phase: Phase::Preparing, done, work, has_lost_work: false };
        cx.stage = Stage::InTxn(Box::new(txn));
        Stop::Waiting
    }

    /// Returns the call's result, or `None` if the call is to run again.
    pub(crate) fn resume_txn(&mut self, cx: &mut Context, mut txn: Box<Txn>) -> Step<Option<Done>> {
        let Some(fate) = self.fate_of(cx, &mut txn) else {
            cx.stage = Stage::InTxn(txn);
            return Err(Stop::Waiting);
        };
        for effect in effects(&txn.change) {
            let index = self.in_txn.iter().position(|&ino| ino == effect.subject());
            self.in_txn.swap_remove(index.expect("added when it began"));
        }
        let Some(committed) = fate else {
            probe::reached("lost track of a transaction");
            // The participants will learn the fate by themselves, and these caches cannot.
            txn.live_participants().for_each(|shard| self.start_over(shard, None));
            return Err(FsError::Lost.into());
        };
        self.conclude(&txn, committed);
        if txn.has_lost_work {
            probe::reached("lost a directory while relocating it");
            return Err(FsError::Lost.into());
        }
        let is_relocation = matches!(txn.change, Change::Relocate { .. });
        if committed && !is_relocation {
            self.counters.changes += 1;
            self.counters.saved_changes += 1;
        }
        Ok(txn.done.filter(|_| committed || is_relocation))
    }

    /// `None` while it is undecided; `Some(None)` if it is decided and nobody can say how.
    fn fate_of(&mut self, cx: &Context, txn: &mut Txn) -> Option<Option<bool>> {
        let coordinator = txn.id.coordinator;
        txn.work.map_or(Ok(()), |(shard, seq)| self.need_saved(shard, seq)).ok()?;
        match txn.phase {
            Phase::Orphaned(fate) => Some(fate),
            Phase::Deciding(seq) => self.need_saved(coordinator, seq).ok().map(|()| Some(true)),
            Phase::Preparing => {
                // Even an abort waits: a participant must not hear it, confirm it, and prepare afterwards.
                let is_settled = |&(shard, prepare): &(ShardId, Option<Seq>)| {
                    prepare.is_none_or(|seq| seq <= self.session(shard).stream.saved)
                };
                if !txn.participants.iter().all(is_settled) || self.need_lease(coordinator).is_err() {
                    return None;
                }
                let commits = txn.live_participants().count() == txn.participants.len();
                let participants = txn.participants.iter().map(|&(shard, _)| shard).collect();
                let change = commits.then(|| txn.change.clone());
                let (seq, _) =
                    self.push(coordinator, Record::Decide { number: txn.id.number, change, participants });
                if commits && !matches!(txn.change, Change::Relocate { .. }) {
                    self.witness(coordinator, cx.id, None);
                }
                self.freeze(coordinator);
                txn.phase = Phase::Deciding(seq);
                (!commits).then_some(Some(false))
            }
        }
    }

    /// Tells the participants, and brings the cache up to date wherever its session has lasted.
    fn conclude(&mut self, txn: &Txn, committed: bool) {
        for shard in txn.live_participants() {
            let (seq, _) = self.push(shard, Record::Finish { txn: txn.id, committed });
            if committed {
                self.mirror(&txn.change, shard, seq, None);
            }
        }
        if !committed {
            return probe::reached("aborted a transaction");
        }
        let decided = if let Phase::Deciding(seq) = txn.phase { Some(seq) } else { None };
        if let Change::Relocate { dir, home, .. } = txn.change {
            self.note_home(dir, home);
            if txn.live_participants().count() > 0 {
                self.note_release(dir.origin(), dir, &Span::Whole);
            }
            match (decided, self.nodes.get_mut(&dir).filter(|node| node.home == dir.origin())) {
                (Some(seq), Some(node)) => (node.home, node.born, node.dirty) = (home, Seq(0), seq),
                (None, Some(_)) => self.discard(dir),
                (_, None) => {}
            }
        } else if let Some(seq) = decided {
            self.mirror(&txn.change, txn.id.coordinator, seq, None);
        }
        self.follow_up(&txn.change).into_iter().for_each(|ino| self.note_unlinked(ino));
    }
}
