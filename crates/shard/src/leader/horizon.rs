//! The time by which all leases should end.
//!
//! A call may wait for one dead holder's lease to end, and then meet a second. The two waits must fit in one timeout.
//! So while a recall is open, leases end when it is due, or soon after they are asked for. The call's next holder may be
//! on any shard, so a shard tells the others of a recall that is stalled. One that is acknowledged at once shortens nothing.
//!
//! That would be lost on a new leader, which must assume the longest leases. So meanwhile each entry logs a *limit*,
//! which no lease has passed or will.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, ShardId};

/// How long another shard's report of a stall counts. It is repeated more often than this, and the call
/// needs a moment to get here.
const BELIEVED_FOR: Duration = Duration::from_millis(600);

/// How far ahead a limit is at least. It leaves room for a short lease, and for the wait until the next entry.
const LEAST_LIMIT: Duration = Duration::from_millis(700);

pub(super) struct Horizon {
    /// When this shard's first recall is due, as of the last tick.
    own: Option<Instant>,
    /// One of this shard's own is only listed if it is stalled.
    stalls: BTreeMap<ShardId, Stall>,
    /// The end of the longest lease that may have been given.
    longest: Instant,
    /// Of the last entry that was applied, and of each that is in flight. Any of them may be the last in the log.
    limits: VecDeque<Option<Instant>>,
}

struct Stall {
    due: Instant,
    heard_at: Instant,
}

impl Horizon {
    /// Takes over at `now` from leaders whose leases end by `longest`. They may have logged that as their `limit`.
    pub(super) fn inherit(shard: ShardId, now: Instant, longest: Instant, limit: Option<Instant>) -> Horizon {
        let stalls = limit.map(|due| (shard, Stall { due, heard_at: now })).into_iter().collect();
        Horizon { own: None, stalls, longest, limits: [limit].into() }
    }

    /// When leases should end if they can.
    pub(super) fn get(&self) -> Option<Instant> {
        self.stalls.values().map(|stall| stall.due).chain(self.own).min()
    }

    /// When they must.
    pub(super) fn limit(&self) -> Option<Instant> {
        self.limits.iter().flatten().min().copied()
    }

    /// Whether entries must keep coming, to move the limit on or to lift it.
    pub(super) fn needs_entries(&self) -> bool {
        !self.stalls.is_empty() || self.limit().is_some()
    }

    pub(super) fn stalled_shards(&self) -> impl Iterator<Item = ShardId> {
        self.stalls.keys().copied()
    }

    pub(super) fn on_stall(&mut self, shard: ShardId, now: Instant, within: Duration) {
        self.stalls.insert(shard, Stall { due: now + within, heard_at: now });
    }

    pub(super) fn on_promised(&mut self, until: Instant) {
        self.longest = self.longest.max(until);
    }

    /// Returns the limit for an entry that is being proposed.
    pub(super) fn on_proposed(&mut self, now: Instant) -> Option<Instant> {
        let due = self.stalls.values().map(|stall| stall.due).min();
        let limit = due.map(|due| due.max(self.longest).max(now + LEAST_LIMIT));
        self.limits.push_back(limit);
        limit
    }

    pub(super) fn on_applied(&mut self) {
        self.limits.pop_front();
    }

    pub(super) fn tick(&mut self, now: Instant, own: Option<Instant>) {
        self.own = own;
        self.stalls.retain(|_, stall| now.since(stall.heard_at) < BELIEVED_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant(0) + Duration::from_secs(seconds)
    }

    fn stalled_for_two_seconds() -> Horizon {
        let mut horizon = Horizon::inherit(ShardId(0), at(0), at(0), None);
        horizon.on_stall(ShardId(1), at(0), Duration::from_secs(2));
        horizon
    }

    #[test]
    fn another_shards_stall_counts_only_while_it_is_repeated() {
        let mut horizon = stalled_for_two_seconds();
        horizon.tick(at(0), Some(at(3)));
        assert_eq!(horizon.get(), Some(at(2)));
        horizon.tick(at(1), Some(at(3)));
        assert_eq!(horizon.get(), Some(at(3)));
    }

    #[test]
    fn a_limit_covers_earlier_leases_and_binds_from_its_proposal_until_the_next_entry_is_applied() {
        let mut horizon = stalled_for_two_seconds();
        horizon.on_promised(at(4));
        assert_eq!([horizon.on_proposed(at(0)), horizon.limit()], [Some(at(4)); 2]);
        horizon.on_applied();
        horizon.tick(at(1), None);
        assert_eq!([horizon.on_proposed(at(1)), horizon.limit()], [None, Some(at(4))]);
        horizon.on_applied();
        assert!(horizon.limit().is_none() && !horizon.needs_entries());
    }
}
