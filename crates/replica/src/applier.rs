//! The state machine's side: telling it who leads, taking its proposals, and applying what is committed.
//!
//! The machine is told to lead only when it has applied the whole log, and has refused nothing alone.
//! Entries are applied in order, and none is skipped.

use deputy_proto::{Instant, ServerId};

use crate::checkpoint::Header;
use crate::entry::{Entry, Payload, Position};
use crate::era::{Cut, Mark, era, era_start, overrides};
use crate::machine::Machine;
use crate::membership::Membership;
use crate::panics::contain;
use crate::raft_adapter::Raft;

/// Only the latest are kept, since every report carries them.
const MAX_CUTS: usize = 256;

pub(crate) struct Applier<M: Machine> {
    machine: M,
    config: M::Config,
    /// What the machine was last told.
    role: MachineRole,
    /// The committed entries that follow `applied`. The next round applies them.
    committed: Vec<Entry>,
    applied: Position,
    /// The membership as of `applied`, which is the one that Raft goes by.
    members: Membership,
    cuts: Vec<Cut>,
    /// The entry after `applied` could not or must not be applied, so no later one may be.
    has_failed: bool,
    has_panicked: bool,
    /// The machine's unchecked refusal, once another replica has shown the same.
    seconded: Option<u64>,
    /// A checkpoint with such a refusal in it, which waits for the entry that checks it.
    unchecked: Option<(Header, M::Snapshot)>,
    /// The last entry that a machine proposed, or else that of the checkpoint.
    served: Position,
}

/// A committed entry that the machine could not apply.
pub(crate) struct ApplyError {
    pub index: u64,
    pub why: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MachineRole {
    Leader { term: u64 },
    Follower { leader: Option<ServerId> },
}

impl<M: Machine> Applier<M> {
    /// Starts from a checkpoint or, without one, from before the first entry.
    pub(crate) fn new(
        config: M::Config,
        checkpoint: Option<(Header, M::Snapshot)>,
        leader: Option<ServerId>,
    ) -> Applier<M> {
        let (mut machine, applied, members, cuts) = match checkpoint {
            Some((header, snapshot)) => {
                (M::restore(config.clone(), snapshot), header.position, header.members, header.cuts)
            }
            None => (M::new(config.clone()), Position::default(), Membership::default(), Vec::new()),
        };
        machine.follow(leader);
        Applier {
            machine,
            config,
            role: MachineRole::Follower { leader },
            committed: Vec::new(),
            applied,
            members,
            cuts,
            has_failed: false,
            has_panicked: false,
            seconded: None,
            unchecked: None,
            served: applied,
        }
    }

    pub(crate) fn start_over(&mut self, checkpoint: Option<(Header, M::Snapshot)>, leader: Option<ServerId>) {
        *self = Applier::new(self.config.clone(), checkpoint, leader);
    }

    pub(crate) fn machine(&self) -> &M {
        &self.machine
    }

    pub(crate) fn machine_mut(&mut self) -> &mut M {
        &mut self.machine
    }

    pub(crate) fn applied(&self) -> Position {
        self.applied
    }

    pub(crate) fn members(&self) -> &Membership {
        &self.members
    }

    pub(crate) fn cuts(&self) -> &[Cut] {
        &self.cuts
    }

    /// A checkpoint to save, if one is wanted and may be saved. It would not show that a refusal in it is unchecked. So it
    /// is kept back until then, and not taken anew, since a client can have something refused in every entry.
    pub(crate) fn poll_checkpoint(&mut self, is_wanted: bool) -> Option<(Header, M::Snapshot)> {
        let kept = self.unchecked.take();
        // Nor would it show that the shard has yet to serve after an override.
        if !is_wanted || self.has_failed || !self.has_served_since_override(self.applied.term) {
            return None;
        }
        if self.machine.unchecked_refusal().is_none() {
            return Some(self.checkpoint());
        }
        self.unchecked = kept.or_else(|| Some(self.checkpoint()));
        self.unchecked.take_if(|(_, snapshot)| self.machine.has_checked(snapshot))
    }

    pub(crate) fn checkpoint(&self) -> (Header, M::Snapshot) {
        let header =
            Header { position: self.applied, members: self.members.clone(), cuts: self.cuts.clone() };
        (header, self.machine.snapshot())
    }

    pub(crate) fn is_leading(&self, raft: &Raft) -> bool {
        self.role == MachineRole::Leader { term: raft.term() } && raft.is_leader()
    }

    /// Whether a machine has led since the last override before `term`, if there was one.
    pub(crate) fn has_served_since_override(&self, term: u64) -> bool {
        overrides(self.served.term) >= overrides(term)
    }

    /// The last entry that a machine proposed, if only an override that has not come to serve follows it in the log.
    pub(crate) fn end_before_unfinished_override(&self, raft: &Raft) -> Option<Position> {
        let is_proposal = |entry: &Entry| matches!(&entry.payload, Payload::Data(data) if !data.is_empty());
        let is_unfinished = !self.has_served_since_override(self.applied.term)
            && !raft.log().cached_from(self.applied.index + 1)?.any(is_proposal);
        is_unfinished.then_some(self.served)
    }

    /// Whether an override in `mark` has given up entries, and no machine has led since.
    pub(crate) fn is_set_back(&self, mark: Mark) -> bool {
        mark.setback > overrides(self.served.term)
    }

    /// Whether an override in `mark` may have passed over a majority, and no machine has led since.
    pub(crate) fn may_have_a_rival(&self, mark: Mark) -> bool {
        mark.unfenced > overrides(self.served.term)
    }

    /// Whether it may be the only replica to have refused something. A sole voter has nobody to give way to.
    pub(crate) fn refuses_alone(&self) -> bool {
        self.members.voters.len() > 1
            && self.machine.unchecked_refusal().is_some_and(|it| Some(it) != self.seconded)
    }

    pub(crate) fn on_peers_refusal(&mut self, refusal: Option<u64>) {
        self.seconded = refusal.filter(|_| refusal == self.machine.unchecked_refusal()).or(self.seconded);
    }

    /// Tells the machine of a change of leader.
    pub(crate) fn follow(&mut self, leader: Option<ServerId>) {
        if self.role != (MachineRole::Follower { leader }) {
            self.role = MachineRole::Follower { leader };
            self.machine.follow(leader);
        }
    }

    /// The same, but it may come to lead. Returns whether it has just begun to.
    pub(crate) fn update_role(&mut self, now: Instant, leader: Option<ServerId>, raft: &Raft) -> bool {
        if self.is_leading(raft) {
            return false;
        }
        self.follow(leader);
        let may_lead = raft.is_leader() && self.applied == raft.last() && !self.refuses_alone();
        if may_lead {
            self.role = MachineRole::Leader { term: raft.term() };
            self.machine.lead(now, era(raft.term()));
        }
        may_lead
    }

    pub(crate) fn propose(&mut self, now: Instant, raft: &mut Raft) {
        // During a transfer of leadership, proposals wait in the machine, so that none is lost if the transfer fails.
        if self.is_leading(raft) && !raft.is_transferring_leadership() {
            while let Some(entry) = self.machine.propose(now) {
                raft.propose(entry);
            }
        }
    }

    pub(crate) fn on_committed(&mut self, entries: Vec<Entry>) {
        if !self.has_failed {
            self.committed.extend(entries);
        }
    }

    /// Nothing more is applied or saved.
    pub(crate) fn halt(&mut self) {
        self.has_failed = true;
        self.committed.clear();
    }

    /// The same, and an empty machine takes this one's place.
    pub(crate) fn drop_machine(&mut self) {
        self.halt();
        (self.machine, self.unchecked) = (M::new(self.config.clone()), None);
        self.role = MachineRole::Follower { leader: None };
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub(crate) fn has_panicked(&self) -> bool {
        self.has_panicked
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Up to `cached_bytes` of the applied entries stay in memory.
    pub(crate) fn apply(
        &mut self,
        now: Instant,
        raft: &mut Raft,
        cached_bytes: u64,
    ) -> Result<(), ApplyError> {
        if !self.has_work() {
            return Ok(());
        }
        for Entry { position, payload } in std::mem::take(&mut self.committed) {
            match payload {
                Payload::Data(data) if data.is_empty() => {}
                Payload::Data(data) => {
                    if let Err(why) = self.apply_data(now, &data) {
                        self.has_failed = true;
                        return Err(ApplyError { index: position.index, why });
                    }
                    self.served = position;
                }
                Payload::Members(members) => {
                    raft.apply_members(&members);
                    self.members = *members;
                }
            }
            if era_start(position.term) > self.applied.term {
                self.cuts.push(Cut { kept: self.applied, era: era_start(position.term) });
                self.cuts.drain(..self.cuts.len().saturating_sub(MAX_CUTS));
            }
            self.applied = position;
        }
        raft.on_applied(self.applied.index, cached_bytes);
        Ok(())
    }

    fn apply_data(&mut self, now: Instant, data: &[u8]) -> Result<(), String> {
        let outcome = contain(|| self.machine.apply(now, data)).inspect_err(|_| {
            // It may be half changed, so nobody must see it again.
            self.drop_machine();
            self.has_panicked = true;
        });
        outcome?.map_err(|error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{BASE, Parts, applier, entry, raft_with_entries};

    #[test]
    fn a_new_leaders_machine_leads_only_once_it_has_applied_the_whole_log() {
        let (Parts { mut raft, .. }, mut applier, now) = (Parts::of_leader(), applier(), Instant(0));
        assert!(!applier.update_role(now, raft.leader(), &raft));
        applier.on_committed(raft.ready().unwrap().committed);
        assert!(applier.apply(now, &mut raft, 0).is_ok());
        assert!(applier.update_role(now, raft.leader(), &raft));
        assert!(applier.is_leading(&raft));

        raft.step_down();
        assert!(!applier.is_leading(&raft));
    }

    #[test]
    fn a_panic_in_the_machine_stops_only_its_replica() {
        let (mut raft, mut applier) = (raft_with_entries(1), applier());
        applier.machine_mut().numbers.push(7);
        // A ledger panics at an entry that is too short.
        applier.on_committed(vec![Entry { payload: Payload::Data(vec![0].into()), ..entry(1, 2) }]);
        let outcome = applier.apply(Instant(0), &mut raft, 0);
        assert!(matches!(outcome, Err(ApplyError { index: 2, why }) if why.contains("`None` value")));
        assert!(applier.machine().numbers.is_empty() && !crate::is_panic_contained());
        assert!(applier.poll_checkpoint(true).is_none(), "the empty machine would replace the saved one");
    }

    #[test]
    fn nothing_is_applied_after_an_entry_that_failed() {
        let (mut raft, mut applier, now) = (raft_with_entries(3), applier(), Instant(0));
        applier.machine_mut().is_broken = true;
        applier.on_committed(vec![entry(1, 2), entry(1, 3)]);
        assert!(matches!(applier.apply(now, &mut raft, 0), Err(ApplyError { index: 2, .. })));
        applier.on_committed(vec![entry(1, 4)]);
        assert!(applier.apply(now, &mut raft, 0).is_ok());
        assert_eq!((applier.applied(), applier.machine().numbers.len()), (BASE, 0));
    }
}
