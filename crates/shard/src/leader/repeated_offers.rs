//! How many of the offers that clients repeat go on to the index.
//!
//! A client repeats its offers whenever they may have been lost, which is after each election and each change of its home. For a few
//! clients that spares a later job an upload. A crowd's would be several times all other offers for a minute or two, just when the index
//! is slowest, and would push what is being uploaded now out of its memory. See journal/decisions/contents/recovering-under-a-farm.md.

use std::time::Duration;

use deputy_proto::{Chunk, Instant, MAX_RESIDENT_BYTES, PackId, probe};

use crate::state::State;

/// For all shards together. That is all that 64 clients repeat.
const PER_SECOND: u16 = 128;

#[derive(Default)]
pub(super) struct RepeatedOffers {
    second_ends_at: Instant,
    passed: u16,
}

impl RepeatedOffers {
    /// Whether to pass on an offer, which may be a first one.
    pub(super) fn admit(&mut self, now: Instant, pack: PackId, chunks: &[Chunk], state: &State) -> bool {
        if !is_repeat(pack, chunks, state) {
            return true;
        }
        if self.second_ends_at <= now {
            *self = RepeatedOffers { second_ends_at: now + Duration::from_secs(1), passed: 0 };
        }
        if self.passed >= PER_SECOND.div_ceil(state.shards()) {
            probe::reached("dropped an offer that one of a crowd had repeated");
            return false;
        }
        self.passed += 1;
        true
    }
}

/// A batch's bytes are first offered before it is saved, unless they are so few that it could be saved without the store.
fn is_repeat(pack: PackId, chunks: &[Chunk], state: &State) -> bool {
    state.sessions().live_or_ended(pack.session).is_some_and(|it| pack.whole().batch <= it.saved())
        && chunks.iter().map(|chunk| u64::from(chunk.len)).sum::<u64>() > MAX_RESIDENT_BYTES.into()
}
