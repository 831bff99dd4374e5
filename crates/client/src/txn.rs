//! A change that spans shards: two-phase commit, through this client's own streams.
//!
//! Each step is a record behind everything that came before it on its shard, so the change cannot commit
//! without all that it depends on. The inodes involved are not used until it is decided.
//!
//! One shard's outage must not keep others from what lies on another, so a recall is held up only briefly. Before
//! the commit, the transaction is then aborted, and its call starts over. After it, the rights go back all the
//! same, and their shard learns the fate from the coordinator.

use deputy_namespace::{Effect, effects};
use deputy_proto::probe;
use deputy_proto::{Change, Ino, MAX_PREPARED, RecallKind, Record, Seq, ShardId, Span, TxnId, stable_hash};
use smallvec::SmallVec;

use crate::recall::Handover;
use crate::waiting::{Context, Op, Stage, Step, Stop};
use crate::{Client, Done, FsError};

pub(crate) struct Txn {
    id: TxnId,
    change: Change,
    /// Where each one's `Prepare` is; `None` once that session has ended.
    participants: Vec<(ShardId, Option<Seq>)>,
    /// The participants that have been told to ask the coordinator.
    doubters: Vec<ShardId>,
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

    fn involves(&self, ino: Ino) -> bool {
        effects(&self.change).any(|effect| effect.subject() == ino)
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

    /// Waits until a transaction on these `inodes` of these `shards` would tie them up only for a moment.
    pub(crate) fn need_start_of_txn(
        &mut self,
        cx: &mut Context,
        shards: &[ShardId],
        inodes: &[Ino],
    ) -> Step<()> {
        let flushed_at = *cx.flushed_at.get_or_insert_with(|| {
            shards.iter().for_each(|&shard| self.freeze(shard));
            self.now.instant
        });
        let is_uploading = |&shard: &ShardId| {
            self.session(shard).stream.oldest_upload().is_some_and(|(_, began)| began <= flushed_at)
        };
        let caused_abort = |it: &Handover| {
            it.since <= cx.aborts.1 && inodes.contains(&it.recall.ino) && it.recall.kind > RecallKind::Flush
        };
        // Each has at least one inode, so this keeps within what a shard allows.
        let is_too_many = self.in_txn.len() >= MAX_PREPARED;
        if is_too_many || shards.iter().any(is_uploading) || self.handovers.iter().any(caused_abort) {
            return Err(Stop::Waiting);
        }
        Ok(())
    }

    /// Whether the transaction that has the recalled inode lets the handover go on.
    pub(crate) fn txn_gives_way(&mut self, handover: &Handover) -> bool {
        let (now, shard, recall) = (self.now.instant, handover.shard, &handover.recall);
        let mut txns = self.waiting.iter_mut().filter_map(Op::txn_mut);
        let Some((txn, hold)) = txns.find(|(txn, _)| txn.involves(recall.ino)) else { return false };
        match txn.phase {
            // Nothing has happened yet, so there is nothing to mark.
            Phase::Preparing if recall.kind == RecallKind::Flush => return true,
            Phase::Deciding(_) if now >= handover.since + hold => {}
            // It is about to end, or will have been aborted by then.
            _ => {
                self.wake_at(handover.since + hold);
                return false;
            }
        }
        if shard != txn.id.coordinator && !txn.doubters.contains(&shard) {
            probe::reached("left a transaction in doubt for a recall");
            txn.doubters.push(shard);
            let doubt = Record::Doubt { txn: txn.id };
            self.hand_back(shard, doubt);
        }
        true
    }

    /// Whether a transaction does more to `dir` than change names in it.
    pub(crate) fn txn_changes_whole(&mut self, dir: Ino) -> bool {
        let changes_whole =
            |effect: Effect<'_>| effect.subject() == dir && !matches!(effect, Effect::Entry { .. });
        self.waiting
            .iter_mut()
            .filter_map(Op::txn_mut)
            .any(|(txn, _)| effects(&txn.change).any(changes_whole))
    }

    /// Whether the commit of a transaction that `coordinator` has asked about is waiting for an upload.
    pub(crate) fn is_commit_held_up(&mut self, coordinator: ShardId, number: u64) -> bool {
        let ready = self.session(coordinator).stream.ready_through();
        self.waiting.iter_mut().filter_map(Op::txn_mut).any(|(txn, _)| {
            txn.id.number == number && matches!(txn.phase, Phase::Deciding(seq) if seq > ready)
        })
    }

    /// Whether somebody has waited for `txn` for as long as they should.
    fn is_in_way(&self, cx: &Context, txn: &Txn) -> bool {
        let is_overdue = |it: &Handover| {
            it.recall.kind > RecallKind::Flush
                && txn.involves(it.recall.ino)
                && self.now.instant >= it.since + cx.txn_hold()
        };
        self.handovers.iter().any(is_overdue)
            || self.inquiries.iter().any(|(_, it, _)| it.txn == Some(txn.id.number))
    }

    /// Adds a step of `change` to the open batch, which then relies on the rights for it.
    fn push_step(&mut self, shard: ShardId, change: &Change, step: Record) -> Seq {
        let (seq, _) = self.push(shard, step);
        for effect in effects(change) {
            let Some(node) = self.nodes.get_mut(&effect.subject()).filter(|node| node.home == shard) else {
                continue;
            };
            (node.dirty, node.slot) = (seq, None);
            if let Effect::Entry { place, .. } = effect {
                node.rely_on_name(&place.name, seq);
            }
        }
        seq
    }

    pub(crate) fn spread_home(&self, dir: Ino) -> ShardId {
        // A client's numbers come at regular intervals, so this takes a hash that mixes well.
        ShardId((stable_hash(&dir.0.to_le_bytes()) % u64::from(self.config.shards)) as u16)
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
        if done.is_none() {
            self.need_start_of_txn(cx, &[home, dir.origin()], &[dir])?;
        }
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
        let prepare = |&shard| {
            (shard, Some(self.push_step(shard, &change, Record::Prepare { txn: id, change: change.clone() })))
        };
        let participants = others.iter().map(prepare).collect();
        shards.iter().for_each(|&shard| self.freeze(shard));
        self.counters.blocking_round_trips += 2;
        let done = done.map(Done::uncached);
        let work = match change {
            Change::Relocate { dir, .. } if done.is_some() => Some((dir.origin(), self.nodes[&dir].born)),
            _ => None,
        };
        let txn = Txn {
            id,
            change,
            participants,
            doubters: Vec::new(),
            phase: Phase::Preparing,
            done,
            work,
            has_lost_work: false,
        };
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
        // So that no later write can join the batch, and keep it and these rights waiting for the object store.
        txn.live_participants().for_each(|shard| self.freeze(shard));
        cx.flushed_at = None;
        if txn.has_lost_work {
            probe::reached("lost a directory while relocating it");
            return Err(FsError::Lost.into());
        }
        let is_relocation = matches!(txn.change, Change::Relocate { .. });
        if committed && !is_relocation {
            self.counters.changes += 1;
            self.counters.saved_changes += 1;
        }
        match (txn.done, txn.work) {
            // The directory that it made may have been lost meanwhile, without this client having heard.
            (Some(done), Some((shard, _))) if !committed && self.need_lease(shard).is_err() => {
                self.save_then(cx, done).map(Some)
            }
            (done, _) => Ok(done.filter(|_| committed || is_relocation)),
        }
    }

    /// `None` while it is undecided; `Some(None)` if it is decided and nobody can say how.
    fn fate_of(&mut self, cx: &mut Context, txn: &mut Txn) -> Option<Option<bool>> {
        let coordinator = txn.id.coordinator;
        match txn.phase {
            Phase::Orphaned(fate) => Some(fate),
            Phase::Deciding(seq) => self.need_saved(coordinator, seq).ok().map(|()| Some(true)),
            Phase::Preparing if txn.live_participants().count() < txn.participants.len() => Some(Some(false)),
            Phase::Preparing => {
                let is_prepared = |&(shard, prepare): &(ShardId, Option<Seq>)| {
                    prepare <= Some(self.session(shard).stream.saved)
                };
                let can_commit =
                    txn.participants.iter().all(is_prepared) && self.need_lease(coordinator).is_ok();
                if !can_commit {
                    let is_in_way = self.is_in_way(cx, txn);
                    if is_in_way {
                        probe::reached("aborted a transaction for a recall");
                        cx.aborts = (cx.aborts.0.saturating_add(1), self.now.instant);
                    }
                    return is_in_way.then_some(Some(false));
                }
                let participants = txn.participants.iter().map(|&(shard, _)| shard).collect();
                let commit =
                    Record::Commit { number: txn.id.number, change: txn.change.clone(), participants };
                txn.phase = Phase::Deciding(self.push_step(coordinator, &txn.change, commit));
                if !matches!(txn.change, Change::Relocate { .. }) {
                    self.witness(coordinator, cx.id, None, true);
                }
                self.freeze(coordinator);
                None
            }
        }
    }

    /// Tells the participants, and brings the cache up to date wherever its session has lasted.
    fn conclude(&mut self, txn: &Txn, committed: bool) {
        for shard in txn.live_participants() {
            let seq = self.push_step(shard, &txn.change, Record::Finish { txn: txn.id, committed });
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
