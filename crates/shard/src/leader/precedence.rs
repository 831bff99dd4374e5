//! Near calls that have waited long go before writers that are far away.
//!
//! Each grant to a far writer costs whoever comes next that writer's round trip. A system call is several queries, so it would
//! pay that again between any two of them. Letting it finish first costs the far writer a fraction of one round trip.

use std::time::Duration;

use deputy_proto::{Ino, Instant, Intent};
use rustc_hash::FxHashMap;

use super::answers::named_child;
use super::queues::Waiter;
use super::recalls::STALLED;
use crate::state::State;

/// The time in which the next query of the same system call is expected.
const ANTICIPATION: Duration = Duration::from_millis(150);
/// How much later than it came a far writer takes its place in a queue. That bounds what it gives up.
pub(super) const HANDICAP: Duration = Duration::from_secs(4);

/// Until when each inode is kept for near calls.
#[derive(Default)]
pub(super) struct Precedence(FxHashMap<Ino, Instant>);

impl Precedence {
    /// Whether `waiter`, in the queue for `ino`, may go on.
    pub(super) fn admits(&mut self, state: &State, now: Instant, ino: Ino, waiter: &mut Waiter) -> bool {
        let is_kept = self.0.contains_key(&ino);
        if !waiter.is_far && (is_kept || now.since(waiter.rank) >= STALLED) {
            let next = named_child(state, ino, &waiter.intent).map(|child| child.ino);
            self.0.extend([ino].into_iter().chain(next).map(|ino| (ino, now + ANTICIPATION)));
        }
        if !waiter.is_far || !is_kept {
            return true;
        }
        // A lookup is not held back, but it gets no right to write in passing.
        if let Intent::Lookup { creating, .. } = &mut waiter.intent {
            *creating = None;
        }
        waiter.rank <= now
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, until| now < *until);
    }
}
