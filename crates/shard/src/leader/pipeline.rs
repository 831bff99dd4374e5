//! The entries that have been proposed and not yet applied, and the renewals that wait for them.
//!
//! An entry that commits proves that this replica still led when it was proposed. So renewals are not written to the
//! log: each waits for the next entry to be proposed, and is answered when that is applied.
//! Heartbeats prove as much. A routine renewal takes whichever leaves next, and so costs the servers no message of its own.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::time::Duration;

use deputy_liveness::Renewal;
use deputy_proto::{Instant, SessionId};

/// Behind this many entries, commands wait, and so gather into fewer entries.
const MAX_IN_FLIGHT: usize = 4;
/// An *extra* entry is proposed between two beats, only for what the arbiter has decided. So many may be in flight beside the others.
const MAX_EXTRAS: usize = 4;
/// A shard whose oldest proposal has waited this long is not serving.
const STALL: Duration = Duration::from_millis(300);

/// Only a session's latest matters.
pub(super) type Renewals = BTreeMap<SessionId, Renewal>;

#[derive(Default)]
pub(super) struct Pipeline {
    unproposed: Renewals,
    /// Whether one of those is not routine.
    is_hurried: bool,
    /// Whether heartbeats are about to leave in any case.
    is_beating: bool,
    /// When each was proposed, by the real clock.
    in_flight: VecDeque<(Instant, Renewals)>,
    /// The extra ones among those, each by how many entries came before it.
    extras: VecDeque<u64>,
    /// Renewals that wait for a round of heartbeats instead.
    confirming: Option<Renewals>,
    applied: u64,
}

impl Pipeline {
    /// How many of this leader's entries have been applied.
    pub(super) fn applied(&self) -> u64 {
        self.applied
    }

    pub(super) fn proposed(&self) -> u64 {
        self.applied + self.in_flight.len() as u64
    }

    pub(super) fn has_room(&self) -> bool {
        self.in_flight.len() - self.extras.len() < MAX_IN_FLIGHT
    }

    /// Makes the next proposal an extra one. False if there is no room for that.
    pub(super) fn admit_extra(&mut self) -> bool {
        let has_room = self.extras.len() < MAX_EXTRAS;
        self.extras.extend(has_room.then_some(self.proposed()));
        has_room
    }

    pub(super) fn needs_entry(&self) -> bool {
        self.is_hurried && !self.unproposed.is_empty()
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        self.in_flight.front().is_some_and(|&(proposed, _)| now.since(proposed) > STALL)
    }

    pub(super) fn add_renewal(&mut self, session: SessionId, renewal: Renewal) {
        self.is_hurried = self.needs_entry() || !renewal.is_routine;
        self.unproposed.insert(session, renewal);
    }

    pub(super) fn has_unproposed(&self, session: SessionId) -> bool {
        self.unproposed.contains_key(&session)
    }

    pub(super) fn on_heartbeat(&mut self) {
        self.is_beating = true;
    }

    pub(super) fn on_proposed(&mut self, now: Instant) {
        self.in_flight.push_back((now, take(&mut self.unproposed)));
    }

    /// Returns the renewals that may be answered now.
    pub(super) fn on_applied(&mut self) -> Renewals {
        self.extras.pop_front_if(|before| *before == self.applied);
        self.applied += 1;
        self.in_flight.pop_front().map(|(_, renewals)| renewals).unwrap_or_default()
    }

    /// A lease that waited for slow disks would be over when it arrived. So it waits for heartbeats, which prove as
    /// much as an entry does. Returns whether to send them.
    pub(super) fn begin_confirmation(&mut self, now: Instant) -> bool {
        let can_ride = take(&mut self.is_beating) && !self.unproposed.is_empty();
        let is_due = self.confirming.is_none() && (can_ride || self.is_stalled(now));
        if is_due {
            let is_stalled = self.is_stalled(now);
            let proposed = self.in_flight.iter_mut().filter(|_| is_stalled).map(|(_, renewals)| renewals);
            self.confirming = Some(proposed.chain([&mut self.unproposed]).flat_map(take).collect());
        }
        is_due
    }

    pub(super) fn on_confirmed(&mut self) -> Renewals {
        self.confirming.take().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{ConnId, Distance};

    use super::*;

    #[test]
    fn a_renewal_is_answered_only_after_something_that_began_later_has_been_confirmed() {
        let renewal =
            || Renewal { conn: ConnId(0), sent: Instant(0), distance: Distance::Near, is_routine: false };
        let (mut pipeline, later) = (Pipeline::default(), Instant(0) + 2 * STALL);
        pipeline.on_proposed(Instant(0));
        pipeline.add_renewal(SessionId(1), renewal());
        assert!(pipeline.begin_confirmation(later) && !pipeline.begin_confirmation(later));
        pipeline.add_renewal(SessionId(2), renewal());
        assert!(pipeline.on_confirmed().into_keys().eq([SessionId(1)]));
        pipeline.on_proposed(later);
        assert!(pipeline.on_applied().is_empty());
        assert!(pipeline.on_applied().into_keys().eq([SessionId(2)]));
    }
}
