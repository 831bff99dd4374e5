//! Noticing that a route is slow but works, so that a message and its answer may still be on their way.
//!
//! TCP can keep a message in the sender's own socket for a whole round trip: when its window is full, or when the round trip has
//! suddenly grown, and it takes the first late packet for lost. So an exchange may take three round trips.
//! Behind a *backlog*, such as a large grant or a busy client's batches, it takes as many as the window needs to carry that.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use crate::Link;
use crate::retransmission::{Delivery, LONGEST_PAUSE_FOR_CLIENTS, TcpInfo};

/// TCP's timeout is at least 0.2 s above the round trip. With less than this, three round trips fit in a holder's patience.
const LONG_TIMEOUT: Duration = Duration::from_millis(800);
/// Three round trips of the farthest client that can work.
const LONGEST_EXCHANGE: Duration = Duration::from_millis(5400);
/// More than a client's renewals and acknowledgements come to in a round trip, and less than TCP's first window.
const BULK_BYTES: u64 = 8 << 10;

/// Follows a link after an urgent message, or while a long route carries bulk. Each look is a system call, so other links are not watched.
pub struct RouteWatch {
    /// By then TCP has had an acknowledgement of the latest such message, or has begun to retransmit.
    until: Instant,
    /// When the latest urgent message was sent.
    urged_at: Option<Instant>,
    /// The bytes acknowledged at the last look.
    acked: Option<u64>,
    /// The same, if the socket was retransmitting then.
    retransmitting_at: Option<u64>,
    /// The bytes acknowledged and received, at the first look or the latest report.
    counts: Option<(u64, u64)>,
    /// The bytes acknowledged at the last look, if the socket was holding others back then.
    held_back_at: Option<u64>,
    /// Since when the bytes received are being counted towards [`BULK_BYTES`], and from what number.
    bulk_from: Option<(Instant, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    Nothing,
    /// What was being retransmitted has been acknowledged, or bytes have passed both ways over a long route.
    SlowButWorking,
    /// The peer's machine has acknowledged bytes over a long route, though its process may be paused.
    Receipt,
    /// A long route has more to carry than its window takes, in either direction, and has carried some of that.
    Backlog,
    /// There is no need to look again.
    Clear,
}

impl RouteWatch {
    /// Unless it is prolonged, it ends at the first look that finds the route short.
    pub fn new(now: Instant) -> RouteWatch {
        RouteWatch {
            until: now,
            urged_at: None,
            acked: None,
            retransmitting_at: None,
            counts: None,
            held_back_at: None,
            bulk_from: None,
        }
    }

    /// An urgent message has been sent.
    pub fn prolong(&mut self, now: Instant) {
        self.urged_at = Some(now);
        self.keep_watching(now);
    }

    fn keep_watching(&mut self, now: Instant) {
        self.until = now + LONGEST_PAUSE_FOR_CLIENTS;
    }

    /// Call about ten times a second.
    pub fn look(&mut self, now: Instant, link: &Link) -> Sighting {
        self.note(now, TcpInfo::of(link.as_fd()))
    }

    fn note(&mut self, now: Instant, tcp: TcpInfo) -> Sighting {
        let is_retransmitting = tcp.delivery == Delivery::Retransmitting;
        // An acknowledgement need not raise the timeout. The next packet is then overdue already, and no look falls between the two.
        let retransmitting_at = is_retransmitting.then_some(tcp.bytes_acked);
        let has_resumed = std::mem::replace(&mut self.retransmitting_at, retransmitting_at)
            .is_some_and(|at| !is_retransmitting || tcp.bytes_acked > at);
        if has_resumed {
            // The message may have been behind the late packet, and be leaving only now.
            self.keep_watching(now);
        }
        // The kernel of a paused process acknowledges but sends no bytes, and a deaf one sends but acknowledges none.
        let counts = (tcp.bytes_acked, tcp.bytes_received);
        let (acked, received) = *self.counts.get_or_insert(counts);
        let is_talking = tcp.bytes_acked > acked && tcp.bytes_received > received;
        if is_talking {
            self.counts = Some(counts);
        }
        let has_receipt = self.acked.replace(tcp.bytes_acked).is_some_and(|at| tcp.bytes_acked > at);
        let is_long = tcp.timeout >= LONG_TIMEOUT;
        let is_first_look = self.bulk_from.is_none();
        let has_backlog = self.has_backlog_moved(now, tcp) && is_long;
        // Bytes come in bursts, a round trip apart, and the answer may be in the third.
        let awaits_answer = self.urged_at.is_some_and(|at| now < at + LONGEST_EXCHANGE);
        if has_backlog || is_long && (is_first_look || is_talking && awaits_answer) {
            self.keep_watching(now);
        }
        if has_backlog {
            Sighting::Backlog
        } else if has_resumed || is_talking && is_long {
            Sighting::SlowButWorking
        } else if has_receipt && is_long {
            Sighting::Receipt
        } else if now >= self.until && !is_retransmitting {
            Sighting::Clear
        } else {
            Sighting::Nothing
        }
    }

    fn has_backlog_moved(&mut self, now: Instant, tcp: TcpInfo) -> bool {
        let held_back_at = (tcp.bytes_unsent > 0).then_some(tcp.bytes_acked);
        let has_sent =
            std::mem::replace(&mut self.held_back_at, held_back_at).is_some_and(|at| tcp.bytes_acked > at);
        let (since, received) = *self.bulk_from.get_or_insert((now, tcp.bytes_received));
        let has_received = tcp.bytes_received >= received + BULK_BYTES;
        if has_received || now >= since + LONGEST_PAUSE_FOR_CLIENTS {
            self.bulk_from = Some((now, tcp.bytes_received));
        }
        has_sent || has_received
    }
}

#[cfg(test)]
mod tests {
    use Delivery::{Retransmitting, Working};
    use Sighting::{Backlog, Clear, Nothing, Receipt, SlowButWorking};

    use super::*;

    /// The looks are a second apart. Each has the bytes acknowledged and received.
    fn seen<const N: usize>(timeout_ms: u64, looks: [(Delivery, u64, u64); N]) -> [Sighting; N] {
        seen_with_unsent(timeout_ms, looks.map(|(delivery, acked, received)| (delivery, acked, received, 0)))
    }

    fn seen_with_unsent<const N: usize>(
        timeout_ms: u64,
        looks: [(Delivery, u64, u64, u32); N],
    ) -> [Sighting; N] {
        let (mut now, timeout) = (Instant::now(), Duration::from_millis(timeout_ms));
        let mut watch = RouteWatch::new(now);
        watch.prolong(now);
        looks.map(|(delivery, bytes_acked, bytes_received, bytes_unsent)| {
            let sighting =
                watch.note(now, TcpInfo { delivery, timeout, bytes_acked, bytes_received, bytes_unsent });
            now += Duration::from_secs(1);
            sighting
        })
    }

    #[test]
    fn only_the_end_of_retransmissions_is_reported_however_long_they_last() {
        let looks = [Working, Retransmitting, Retransmitting, Working, Working, Working].map(|it| (it, 0, 0));
        assert_eq!(seen(200, looks), [Nothing, Nothing, Nothing, SlowButWorking, Nothing, Clear]);
    }

    /// As seen beside a mount that had just become 1.4 s away. The timeout stayed as it was for over two seconds.
    #[test]
    fn a_late_acknowledgement_is_reported_though_the_next_packet_is_retransmitted_at_once() {
        let looks = [(93514, 37014, 0), (93514, 37114, 41), (93561, 37114, 0), (93561, 37313, 101)];
        let looks = looks.map(|(acked, received, unsent)| (Retransmitting, acked, received, unsent));
        assert_eq!(seen_with_unsent(224, looks), [Nothing, Nothing, SlowButWorking, Nothing]);
    }

    #[test]
    fn the_watch_begins_again_when_retransmissions_end() {
        let looks =
            [(Working, 0, 0), (Retransmitting, 0, 0), (Working, 1, 0), (Working, 1, 0), (Working, 2, 1)];
        assert_eq!(seen(1700, looks)[2..], [SlowButWorking, Nothing, SlowButWorking]);
    }

    #[test]
    fn a_long_route_is_watched_for_as_long_as_it_carries_a_large_reply() {
        let looks = [(0, 9), (1, 8), (1, 8), (3, 6), (7, 2), (9, 0), (9, 0), (9, 0)];
        let looks = looks.map(|(acked, unsent)| (Working, acked, 0, unsent));
        assert_eq!(
            seen_with_unsent(1700, looks),
            [Nothing, Backlog, Nothing, Backlog, Backlog, Backlog, Nothing, Clear]
        );
        assert!(!seen_with_unsent(200, looks).contains(&Backlog));
    }

    #[test]
    fn a_long_route_that_talks_is_watched_for_three_round_trips_after_an_urgent_message() {
        let seen = seen(1700, [0, 1, 1, 2, 2, 3, 4, 4].map(|bursts| (Working, bursts, bursts)));
        assert_eq!(seen[..6], [Nothing, SlowButWorking, Nothing, SlowButWorking, Nothing, SlowButWorking]);
        assert_eq!(seen[7], Clear);
    }

    #[test]
    fn a_socket_that_sends_nothing_of_what_it_holds_has_no_backlog() {
        assert_eq!(seen_with_unsent(1700, [(Working, 1, 0, 9); 3]), [Nothing, Nothing, Clear]);
    }

    #[test]
    fn a_clients_batches_are_a_backlog_and_its_renewals_are_not() {
        let at = |rate: u64| seen(1700, [0, 1, 2, 3, 4].map(|second| (Working, 0, second * rate)));
        assert_eq!(at(10_000), [Nothing, Backlog, Backlog, Backlog, Backlog]);
        assert!(!at(3000).contains(&Backlog));
    }

    #[test]
    fn a_long_route_works_if_bytes_pass_both_ways_and_gives_a_receipt_if_ours_arrive() {
        let after =
            |timeout_ms, acked, received| seen(timeout_ms, [(Working, 5, 5), (Working, acked, received)])[1];
        assert_eq!(after(1700, 6, 6), SlowButWorking);
        assert_eq!([after(200, 6, 6), after(200, 6, 5), after(1700, 5, 6)], [Nothing; 3]);
        assert_eq!(after(1700, 6, 5), Receipt);
    }
}
