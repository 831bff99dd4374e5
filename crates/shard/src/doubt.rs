//! Batches that this replica has refused, and that the leader may have confirmed.
//!
//! Only a later entry says what the leader made of an earlier one (`state/verdicts.rs`), so nothing checks the last few
//! that a leader wrote. A replica of the same build needs no check, and one that has accepted every batch in them has
//! dropped none. Any other is *in doubt* until a later entry has passed. It must not lead meanwhile, or its own
//! verdicts would become the ones that the others are checked against.

use deputy_proto::{Seq, SessionId};

use crate::entry::{Basis, Build, Command, Entry};
use crate::state::State;

/// It is no part of the replicated state.
#[derive(Default)]
pub(crate) struct Doubt {
    /// How many entries must have been checked for the doubt to end.
    until: Option<u64>,
}

/// What to look at again once an entry has been applied.
pub(crate) struct Claims {
    basis: Basis,
    /// Empty unless another build wrote the entry.
    batches: Vec<(SessionId, Seq)>,
}

impl Claims {
    pub(crate) fn of(entry: &Entry, state: &State, own: Build) -> Claims {
        let commands = if state.leaders_build() == own { &[] } else { &entry.commands[..] };
        let batches = commands.iter().filter_map(|command| match command {
            Command::Batch { session, batch } => Some((*session, batch.seq)),
            _ => None,
        });
        Claims { basis: entry.basis, batches: batches.collect() }
    }
}

impl Doubt {
    pub(crate) fn is_open(&self) -> bool {
        self.until.is_some()
    }

    pub(crate) fn after_entry(&mut self, Claims { basis, batches }: Claims, state: &State) {
        self.until.take_if(|until| *until <= basis.entries);
        let is_saved = |&(id, seq): &(SessionId, Seq)| {
            state.sessions().live_or_ended(id).is_some_and(|session| session.saved() >= seq)
        };
        if !batches.iter().all(is_saved) {
            self.until = Some(state.basis().entries);
        }
    }
}
