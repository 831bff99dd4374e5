//! Batches that this replica has refused, and that the leader may have taken.
//!
//! Only a later entry says what the leader made of an earlier one (`state/verdicts.rs`), so nothing checks the last few
//! that a leader wrote. Nobody has been told of those (`outbox.rs`). But a replica that alone has refused one must not lead, or its own
//! verdicts would become the ones that the others are checked against. It may as soon as another has refused the same.

use deputy_proto::{Seq, SessionId};

use crate::entry::{Basis, Command, Entry};
use crate::state::State;

/// It is no part of the replicated state.
#[derive(Default)]
pub(crate) struct Doubt {
    /// The verdicts up to its latest refusal, until those have been checked.
    refusal: Option<Basis>,
    /// How many entries have been checked.
    checked: u64,
}

/// What to look at again once an entry has been applied.
pub(crate) struct Claims {
    basis: Basis,
    batches: Vec<(SessionId, Seq)>,
}

impl Claims {
    pub(crate) fn of(entry: &Entry, is_leading: bool) -> Claims {
        let commands = if is_leading { &[] } else { &entry.commands[..] };
        let batches = commands.iter().filter_map(Command::batch).map(|(session, batch)| (session, batch.seq));
        Claims { basis: entry.basis, batches: batches.collect() }
    }
}

impl Doubt {
    pub(crate) fn unchecked_refusal(&self) -> Option<u64> {
        self.refusal.map(|verdicts| verdicts.digest)
    }

    pub(crate) fn has_checked(&self, verdicts: Basis) -> bool {
        verdicts.entries <= self.checked
    }

    pub(crate) fn after_entry(&mut self, Claims { basis, batches }: Claims, state: &State) {
        self.checked = basis.entries;
        self.refusal.take_if(|verdicts| verdicts.entries <= basis.entries);
        let is_saved = |&(id, seq): &(SessionId, Seq)| {
            state.sessions().live_or_ended(id).is_some_and(|session| session.saved() >= seq)
        };
        let mut unsaved = batches.iter().filter(|batch| !is_saved(batch));
        if unsaved.any(|&(id, seq)| !state.is_prepared(id, seq)) {
            self.refusal = Some(state.basis());
        }
    }
}
