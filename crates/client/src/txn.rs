//! The state of two-phase commits in progress. `ops::txn` drives them.
//!
//! No other call may use a transaction's inodes until it ends. Sessions may end at any point in it, and this module
//! works out what is then known of its outcome.

use std::time::Duration;

use deputy_namespace::{Effect, effects};
use deputy_proto::{Change, Ino, MAX_PREPARED, Seq, ShardId, TxnId};

use crate::runtime::{Runtime, Wait};

#[derive(Default)]
pub(crate) struct Txns {
    /// Each belongs to one waiting call. No two share an inode.
    open: Vec<Txn>,
    /// The inodes of all of them.
    inodes: Vec<Ino>,
    last_number: u64,
}

pub(crate) struct Txn {
    id: TxnId,
    change: Change,
    /// The batch with each one's `Prepare`; `None` once that session has ended. The coordinator is not among them.
    participants: Vec<(ShardId, Option<Seq>)>,
    /// The participants that have been told to learn the outcome from the coordinator.
    in_doubt: Vec<ShardId>,
    phase: Phase,
    /// For how long it may hold up a recall.
    max_hold: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Preparing,
    /// The `Commit` is in this batch of the coordinator's stream.
    Committing(Seq),
    /// It has been aborted, or the coordinator's session has ended.
    Ended(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Committed,
    Aborted,
    /// The `Commit` may or may not have been saved. Only the shards can find out.
    Unknown,
}

impl Txns {
    pub(crate) fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// `prepares` says which batch of each participant has its `Prepare`.
    pub(crate) fn begin(
        &mut self,
        id: TxnId,
        change: Change,
        prepares: Vec<(ShardId, Seq)>,
        max_hold: Duration,
    ) {
        self.inodes.extend(effects(&change).map(|effect| effect.subject()));
        let participants = prepares.into_iter().map(|(shard, seq)| (shard, Some(seq))).collect();
        self.open.push(Txn {
            id,
            change,
            participants,
            in_doubt: Vec::new(),
            phase: Phase::Preparing,
            max_hold,
        });
    }

    pub(crate) fn end(&mut self, rt: &mut Runtime, id: TxnId) -> Txn {
        let txn = self.open.remove(self.open.iter().position(|txn| txn.id == id).expect("it has begun"));
        self.inodes.retain(|&ino| !txn.involves(ino));
        txn.inodes().for_each(|ino| rt.waiters_mut().wake_inode(ino));
        rt.waiters_mut().wake(Wait::TxnEnd);
        txn
    }

    pub(crate) fn get_mut(&mut self, id: TxnId) -> &mut Txn {
        self.open.iter_mut().find(|txn| txn.id == id).expect("it has begun")
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Txn> {
        self.open.iter()
    }

    pub(crate) fn inodes(&self) -> &[Ino] {
        &self.inodes
    }

    pub(crate) fn involves(&self, ino: Ino) -> bool {
        self.inodes.contains(&ino)
    }

    pub(crate) fn involving_mut(&mut self, ino: Ino) -> Option<&mut Txn> {
        self.open.iter_mut().find(|txn| txn.involves(ino))
    }

    /// Each has at least one inode, so this keeps within what a shard allows.
    pub(crate) fn has_room(&self) -> bool {
        self.inodes.len() < MAX_PREPARED
    }

    /// Whether a transaction does more to `dir` than change names in it.
    pub(crate) fn changes_whole(&self, dir: Ino) -> bool {
        let mut all = self.open.iter().flat_map(|txn| effects(&txn.change));
        all.any(|effect| effect.subject() == dir && !matches!(effect, Effect::Entry { .. }))
    }

    /// Returns how many are left with an unknown outcome.
    pub(crate) fn on_session_end(&mut self, shard: ShardId, saved: Option<Seq>) -> u64 {
        let mut unknown = 0;
        for txn in &mut self.open {
            txn.participants
                .iter_mut()
                .filter(|(of, _)| *of == shard)
                .for_each(|(_, prepare)| *prepare = None);
            if shard == txn.id.coordinator {
                txn.phase = Phase::Ended(match (txn.phase, saved) {
                    (Phase::Ended(outcome), _) => outcome,
                    (Phase::Committing(_), None) => {
                        unknown += 1;
                        Outcome::Unknown
                    }
                    (Phase::Committing(seq), Some(saved)) if seq <= saved => Outcome::Committed,
                    _ => Outcome::Aborted,
                });
            }
        }
        unknown
    }

    /// A participant in a transaction whose outcome this client will never learn. What it has cached from that shard
    /// may be wrong either way.
    pub(crate) fn participant_with_unknown_outcome(&self) -> Option<ShardId> {
        let unknown = self.open.iter().filter(|txn| txn.phase == Phase::Ended(Outcome::Unknown));
        unknown.flat_map(Txn::live_participants).next()
    }
}

impl Txn {
    pub(crate) fn id(&self) -> TxnId {
        self.id
    }

    pub(crate) fn change(&self) -> &Change {
        &self.change
    }

    pub(crate) fn phase(&self) -> Phase {
        self.phase
    }

    pub(crate) fn max_hold(&self) -> Duration {
        self.max_hold
    }

    pub(crate) fn inodes(&self) -> impl Iterator<Item = Ino> {
        effects(&self.change).map(|effect| effect.subject())
    }

    fn involves(&self, ino: Ino) -> bool {
        self.inodes().any(|subject| subject == ino)
    }

    /// The participants whose sessions have lasted.
    pub(crate) fn live_participants(&self) -> impl Iterator<Item = ShardId> {
        self.participants.iter().filter(|(_, prepare)| prepare.is_some()).map(|&(shard, _)| shard)
    }

    /// The batch with each participant's `Prepare`. `None` if a session has ended, so that it cannot commit.
    pub(crate) fn prepares(&self) -> Option<Vec<(ShardId, Seq)>> {
        self.participants.iter().map(|&(shard, prepare)| Some((shard, prepare?))).collect()
    }

    /// The steps that it is waiting to see saved.
    pub(crate) fn pending_steps(&self) -> Vec<(ShardId, Seq)> {
        match self.phase {
            Phase::Preparing => self.prepares().unwrap_or_default(),
            Phase::Committing(seq) => vec![(self.id.coordinator, seq)],
            Phase::Ended(_) => Vec::new(),
        }
    }

    /// Aborts it, and takes back each `Prepare` that `withdraw` can. No `Commit` may be left in a stream.
    pub(crate) fn abort(&mut self, mut withdraw: impl FnMut(ShardId, Seq) -> bool) {
        self.phase = Phase::Ended(Outcome::Aborted);
        self.participants.retain(|&(shard, prepare)| !prepare.is_some_and(|seq| withdraw(shard, seq)));
    }

    pub(crate) fn note_committing(&mut self, seq: Seq) {
        debug_assert_eq!(self.phase, Phase::Preparing);
        self.phase = Phase::Committing(seq);
    }

    /// Returns whether `shard` is a participant that has yet to be told to ask the coordinator.
    pub(crate) fn put_in_doubt(&mut self, shard: ShardId) -> bool {
        let is_new = shard != self.id.coordinator && !self.in_doubt.contains(&shard);
        self.in_doubt.extend(is_new.then_some(shard));
        is_new
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{SessionId, Timestamp};

    use super::*;
    use crate::fixtures::*;

    const ID: TxnId = TxnId { coordinator: SHARD, session: SessionId(1), number: 1 };
    const PARTICIPANT: ShardId = ShardId(1);

    fn prepared() -> Txns {
        let mut txns = Txns::default();
        let change = Change::Link { place: place(DIR, "a"), target: file(FILE), time: Timestamp(0) };
        txns.begin(ID, change, vec![(PARTICIPANT, Seq(1))], Duration::ZERO);
        txns
    }

    #[test]
    fn the_coordinators_final_watermark_decides() {
        let cases =
            [(Some(Seq(5)), Outcome::Committed), (Some(Seq(4)), Outcome::Aborted), (None, Outcome::Unknown)];
        for (saved, outcome) in cases {
            let mut txns = prepared();
            txns.get_mut(ID).note_committing(Seq(5));
            txns.on_session_end(SHARD, saved);
            txns.on_session_end(SHARD, Some(Seq(9)));
            assert_eq!(txns.get_mut(ID).phase(), Phase::Ended(outcome), "a later session changes nothing");
            assert_eq!(txns.participant_with_unknown_outcome(), saved.is_none().then_some(PARTICIPANT));
        }
    }

    #[test]
    fn it_cannot_commit_once_a_participants_session_has_ended() {
        let mut txns = prepared();
        txns.on_session_end(PARTICIPANT, Some(Seq(1)));
        assert_eq!(txns.get_mut(ID).prepares(), None);
    }

    #[test]
    fn its_inodes_are_locked_until_it_ends() {
        let mut txns = prepared();
        assert!(txns.involves(DIR) && txns.involves(FILE) && !txns.changes_whole(DIR));
        txns.end(&mut Runtime::default(), ID);
        assert!(txns.inodes().is_empty());
    }
}
