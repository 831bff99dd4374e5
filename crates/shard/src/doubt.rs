//! Batches that this replica has refused, and that the leader may have confirmed.
//!
//! Only a later entry says what the leader made of an earlier one (`state/verdicts.rs`), so nothing checks the last few
//! that a leader wrote. A replica that has accepted every batch in them has dropped none.
//! Any other, if of another build, is *in doubt* until a later entry has passed. It must not lead meanwhile, or its own
//! verdicts would become the ones that the others are checked against.
//!
//! One of the leader's own build differs only by a fault, and a client can cause a refusal at will. So it may lead
//! as soon as another replica, of any build, has refused the same.
//!
//! So may one whose leader wrote an older format. That build can't open the disk again to end the doubt, and it has told
//! nobody of a batch that no later entry checks (`outbox.rs`).

use deputy_proto::{Format, Seq, SessionId};

use crate::entry::{Basis, Build, Command, Entry};
use crate::state::State;

/// It is no part of the replicated state.
#[derive(Default)]
pub(crate) struct Doubt {
    /// How many entries must have been checked for the doubt to end.
    until: Option<u64>,
    /// The verdicts up to its latest refusal, until those have been checked.
    refusal: Option<Basis>,
    /// How many entries have been checked.
    checked: u64,
}

/// What to look at again once an entry has been applied.
pub(crate) struct Claims {
    basis: Basis,
    is_own_build: bool,
    batches: Vec<(SessionId, Seq)>,
}

impl Claims {
    pub(crate) fn of(entry: &Entry, state: &State, own: Build, is_leading: bool) -> Claims {
        let commands = if is_leading { &[] } else { &entry.commands[..] };
        let batches = commands.iter().filter_map(Command::batch).map(|(session, batch)| (session, batch.seq));
        Claims { basis: entry.basis, is_own_build: state.leaders_build() == own, batches: batches.collect() }
    }
}

impl Doubt {
    pub(crate) fn is_open(&self) -> bool {
        self.until.is_some()
    }

    pub(crate) fn unchecked_refusal(&self) -> Option<u64> {
        self.refusal.map(|verdicts| verdicts.digest)
    }

    pub(crate) fn has_checked(&self, verdicts: Basis) -> bool {
        verdicts.entries <= self.checked
    }

    pub(crate) fn after_entry(&mut self, Claims { basis, is_own_build, batches }: Claims, state: &State) {
        self.checked = basis.entries;
        self.refusal.take_if(|verdicts| verdicts.entries <= basis.entries);
        self.until.take_if(|until| *until <= basis.entries);
        let is_saved = |&(id, seq): &(SessionId, Seq)| {
            state.sessions().live_or_ended(id).is_some_and(|session| session.saved() >= seq)
        };
        let mut unsaved = batches.iter().filter(|batch| !is_saved(batch));
        if unsaved.clone().any(|&(id, seq)| !state.is_prepared(id, seq)) {
            self.refusal = Some(state.basis());
        }
        if !is_own_build && state.format() == Format::NEWEST && unsaved.next().is_some() {
            self.until = Some(state.basis().entries);
        }
    }
}
