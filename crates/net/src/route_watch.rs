//! Noticing that a route is slow but works, so that a message and its answer may still be on their way.
//!
//! TCP can keep a message in the sender's own socket for a whole round trip: when its window is full, or when the round trip has
//! suddenly grown, and it takes the first late packet for lost. So an exchange may take three round trips.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use crate::Link;
use crate::retransmission::{Delivery, LONGEST_PAUSE_FOR_CLIENTS, TcpInfo};

/// TCP's timeout is at least 0.2 s above the round trip. With less than this, three round trips fit in a holder's patience.
const LONG_TIMEOUT: Duration = Duration::from_millis(800);

/// Follows a link after an urgent message. Each look is a system call, so other links are not watched.
pub struct RouteWatch {
    /// By then TCP has had an acknowledgement of the latest such message, or has begun to retransmit.
    until: Instant,
    is_retransmitting: bool,
    /// The bytes acknowledged and received, at the first look or the latest report.
    counts: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    Nothing,
    /// What was being retransmitted has been acknowledged, or bytes have passed both ways over a long route.
    SlowButWorking,
    /// There is no need to look again.
    Clear,
}

impl RouteWatch {
    pub fn new(now: Instant) -> RouteWatch {
        RouteWatch { until: now + LONGEST_PAUSE_FOR_CLIENTS, is_retransmitting: false, counts: None }
    }

    /// Another urgent message has been sent.
    pub fn prolong(&mut self, now: Instant) {
        self.until = now + LONGEST_PAUSE_FOR_CLIENTS;
    }

    /// Call about ten times a second.
    pub fn look(&mut self, now: Instant, link: &Link) -> Sighting {
        self.note(now, TcpInfo::of(link.as_fd()))
    }

    fn note(&mut self, now: Instant, tcp: TcpInfo) -> Sighting {
        let is_retransmitting = tcp.delivery == Delivery::Retransmitting;
        let has_resumed =
            std::mem::replace(&mut self.is_retransmitting, is_retransmitting) && !is_retransmitting;
        if has_resumed {
            // The message may have been behind the late packet, and be leaving only now.
            self.prolong(now);
        }
        // The kernel of a paused process acknowledges but sends no bytes, and a deaf one sends but acknowledges none.
        let counts = (tcp.bytes_acked, tcp.bytes_received);
        let (acked, received) = *self.counts.get_or_insert(counts);
        let is_talking = tcp.bytes_acked > acked && tcp.bytes_received > received;
        if is_talking {
            self.counts = Some(counts);
        }
        if has_resumed || is_talking && tcp.timeout >= LONG_TIMEOUT {
            Sighting::SlowButWorking
        } else if now >= self.until && !is_retransmitting {
            Sighting::Clear
        } else {
            Sighting::Nothing
        }
    }
}

#[cfg(test)]
mod tests {
    use Delivery::{Retransmitting, Working};
    use Sighting::{Clear, Nothing, SlowButWorking};

    use super::*;

    /// The looks are a second apart. Each has the bytes acknowledged and received.
    fn seen<const N: usize>(timeout_ms: u64, looks: [(Delivery, u64, u64); N]) -> [Sighting; N] {
        let (mut now, timeout) = (Instant::now(), Duration::from_millis(timeout_ms));
        let mut watch = RouteWatch::new(now);
        looks.map(|(delivery, bytes_acked, bytes_received)| {
            let sighting = watch.note(now, TcpInfo { delivery, timeout, bytes_acked, bytes_received });
            now += Duration::from_secs(1);
            sighting
        })
    }

    #[test]
    fn only_the_end_of_retransmissions_is_reported_however_long_they_last() {
        let looks = [Working, Retransmitting, Retransmitting, Working, Working, Working].map(|it| (it, 0, 0));
        assert_eq!(seen(200, looks), [Nothing, Nothing, Nothing, SlowButWorking, Nothing, Clear]);
    }

    #[test]
    fn the_watch_begins_again_when_retransmissions_end() {
        let looks =
            [(Working, 0, 0), (Retransmitting, 0, 0), (Working, 1, 0), (Working, 1, 0), (Working, 2, 1)];
        assert_eq!(seen(1700, looks)[2..], [SlowButWorking, Nothing, SlowButWorking]);
    }

    #[test]
    fn a_route_is_reported_only_if_it_is_long_and_bytes_pass_both_ways() {
        let after =
            |timeout_ms, acked, received| seen(timeout_ms, [(Working, 5, 5), (Working, acked, received)])[1];
        assert_eq!(after(1700, 6, 6), SlowButWorking);
        assert_eq!([after(200, 6, 6), after(1700, 6, 5), after(1700, 5, 6)], [Nothing; 3]);
    }
}
