//! How long a busy shard lets input gather between rounds.
//!
//! Each round costs two entries, with their syncs, packets and wake-ups, however little is in them. So a shard that serves a crowd
//! takes its input on a *beat*. That is a small part of the time which its clients let pass between requests anyway, so
//! those that wait for each reply lose little. A shard with few active clients has no beat.

use std::time::Duration;

use deputy_proto::{Instant, Request};
use rustc_hash::FxHashSet;

use crate::output::ConnId;

/// The beat goes by what came in the last such time.
const WINDOW: Duration = Duration::from_millis(250);
/// For each request of an average client.
const BEATS_PER_REQUEST: u32 = 12;
/// While a crowd renews its leases, this part of a crowd is enough. A large farm spreads its work thinly over many shards.
const PART_AT_WORK: usize = 8;
const LONGEST_BEAT: Duration = Duration::from_micros(1 << 14);
/// A follower only passes notes on, to a leader that has nearly always got them already. But while a link is down, each change
/// across shards waits for the beat. So there is none unless it gathers eight notes.
const MANY_RELAYS: u32 = 256;
const RELAY_BEAT: Duration = Duration::from_micros(1 << 13);

#[derive(Default)]
pub(crate) struct Pacer {
    since: Instant,
    senders: FxHashSet<ConnId>,
    requests: u32,
    renewals: usize,
    relays: u32,
    beat: Duration,
}

impl Pacer {
    /// Zero, or a power of two of microseconds, so that the beats of a server's shards fall together.
    pub(crate) fn beat(&self) -> Duration {
        self.beat
    }

    pub(crate) fn on_request(&mut self, conn: ConnId, request: &Request) {
        // Idle clients are no crowd.
        if matches!(
            request,
            Request::Batch(_) | Request::Handback(_) | Request::Query { .. } | Request::Find { .. }
        ) {
            self.senders.insert(conn);
            self.requests = self.requests.saturating_add(1);
        }
        self.renewals += usize::from(matches!(request, Request::Renew { .. } | Request::RoutineRenew { .. }));
    }

    pub(crate) fn on_relay(&mut self) {
        self.relays = self.relays.saturating_add(1);
    }

    /// So many clients make a `crowd`.
    pub(crate) fn tick(&mut self, now: Instant, crowd: usize) {
        let elapsed = now.since(self.since);
        if elapsed < WINDOW {
            return;
        }
        let crowd = if std::mem::take(&mut self.renewals) >= crowd { crowd / PART_AT_WORK } else { crowd };
        let beat = match self.senders.len() {
            senders @ 1.. if senders >= crowd => elapsed * senders as u32 / self.requests / BEATS_PER_REQUEST,
            0 if self.relays >= MANY_RELAYS => RELAY_BEAT,
            _ => Duration::ZERO,
        };
        let bits = beat.min(LONGEST_BEAT).as_micros().checked_ilog2();
        self.beat = bits.map_or(Duration::ZERO, |bits| Duration::from_micros(1 << bits));
        (self.since, self.requests, self.relays) = (now, 0, 0);
        self.senders.clear();
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Query, QueryId};

    use super::*;
    use crate::config::Policy;

    /// The beat, in microseconds, after a window in which each of so many `clients` sent `request` so many `times`.
    fn beat_after(pacer: &mut Pacer, clients: u64, request: &Request, times: u64) -> u128 {
        (0..clients * times).for_each(|nth| pacer.on_request(ConnId(nth % clients), request));
        pacer.tick(pacer.since + WINDOW, Policy::default().crowd);
        pacer.beat().as_micros()
    }

    #[test]
    fn only_a_crowd_at_work_has_a_beat_which_is_shorter_if_its_clients_come_back_sooner() {
        let (pacer, work) = (&mut Pacer::default(), &Request::Query { id: QueryId(0), query: Query::Space });
        assert_eq!(beat_after(pacer, 50, work, 1), 0);
        assert_eq!(beat_after(pacer, 4000, &Request::Ping, 1), 0);
        assert_eq!(beat_after(pacer, 100, work, 1), 16_384);
        assert_eq!(beat_after(pacer, 4000, work, 2), 8192);
        assert_eq!(beat_after(pacer, 500, work, 50), 256);
        assert_eq!(beat_after(pacer, 1, work, 100), 0);
    }

    #[test]
    fn a_few_at_work_have_a_beat_while_a_crowd_renews_its_leases() {
        let (pacer, work) = (&mut Pacer::default(), &Request::Query { id: QueryId(0), query: Query::Space });
        for (renewing, working, beat) in [(100, 10, 16_384), (100, 2, 0), (50, 10, 0)] {
            (0..renewing)
                .for_each(|it| pacer.on_request(ConnId(it), &Request::RoutineRenew { sent: Instant(0) }));
            assert_eq!(beat_after(pacer, working, work, 1), beat);
        }
    }

    #[test]
    fn a_follower_passes_the_notes_of_a_few_clients_on_at_once() {
        for (notes, beat) in [(200, Duration::ZERO), (2000, RELAY_BEAT)] {
            let mut pacer = Pacer::default();
            (0..notes).for_each(|_| pacer.on_relay());
            pacer.tick(pacer.since + WINDOW, Policy::default().crowd);
            assert_eq!(pacer.beat(), beat);
        }
    }
}
