//! Dialling afresh while a connection's packets are being lost.
//!
//! TCP pauses for a second or more between its tries, so it can sleep through the end of a network cut, and a holder has
//! little more than two seconds. So a new connection is tried every half second, beside the old one. That is too seldom
//! for a cut that ends just within those two seconds, so meanwhile there are *quick* tries too, each in place of the last.
//!
//! Only lost packets set that off. The kernel of a slow or paused server acknowledges them, so its clients add no
//! handshakes to its load. And the old connection is kept unless a later one gets through first, so a long route costs nothing.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use super::budget::Budget;
use crate::retransmission::Delivery;

const INTERVAL: Duration = Duration::from_millis(500);
/// So each has two seconds.
const MAX_TRIES: usize = 4;
/// A try is seen to have got through when the next is due, so the end of a cut is known within twice this.
pub(super) const QUICK_INTERVAL: Duration = Duration::from_millis(50);
/// A cut that lasts longer has used up a holder's patience in any case.
const QUICK_UNTIL: Duration = Duration::from_millis(2200);

/// The time until the next try, beside a connection that has been losing packets for `lost_for`.
pub fn redial_interval(lost_for: Duration) -> Duration {
    if (INTERVAL..QUICK_UNTIL).contains(&lost_for) { QUICK_INTERVAL } else { INTERVAL }
}

/// A connection's wait for its next byte.
pub(super) struct Redial {
    /// The first send, or the latest poll that found nothing lost yet. Not every message is answered.
    well_at: Instant,
    next_try_at: Instant,
    /// What was wrong when they began, and the tries that are under way, oldest first, each with its start.
    trouble: Delivery,
    tries: VecDeque<(Instant, TcpStream)>,
    quick_try: Option<(Instant, TcpStream)>,
}

pub(super) enum Outcome {
    /// The old connection had not begun, and this socket can take its place.
    Connected(TcpStream),
    /// The server can be reached again, but not yet by the old connection.
    Overtaken,
}

impl Redial {
    /// Something has been sent at `now`.
    pub(super) fn new(now: Instant) -> Redial {
        let (tries, quick_try) = Default::default();
        Redial { well_at: now, next_try_at: now + INTERVAL, trouble: Delivery::Working, tries, quick_try }
    }

    pub(super) fn has_work(&self, now: Instant) -> bool {
        now >= self.next_try_at || !self.tries.is_empty() || self.is_hurried()
    }

    /// Whether it must be polled every [`QUICK_INTERVAL`].
    pub(super) fn is_hurried(&self) -> bool {
        self.quick_try.is_some()
    }

    /// Returns what to make of `delivery`. Lost packets are overlooked until the `budget` has room for one more doubt.
    pub(super) fn within(&self, budget: &mut Budget, now: Instant, delivery: Delivery) -> Delivery {
        let is_new_loss = delivery == Delivery::Retransmitting && self.trouble != delivery;
        if is_new_loss && !budget.spend(now) { Delivery::Working } else { delivery }
    }

    /// `delivery` is how the old connection to `address` is doing.
    pub(super) fn poll(&mut self, now: Instant, address: SocketAddr, delivery: Delivery) -> Option<Outcome> {
        // One that has lost packets stays suspect until it is heard from, since the server's end backs off too.
        if self.trouble != delivery && self.trouble != Delivery::Retransmitting {
            self.trouble = delivery;
            self.tries.clear();
        }
        if self.trouble == Delivery::Working {
            self.well_at = now;
        }
        // If the route is long, the old packets were only late, and starting afresh would take four round trips.
        if delivery == Delivery::Working {
            self.tries.retain(|&(began, _)| now < began + INTERVAL);
        }
        if let Some(index) = self.tries.iter().position(|(_, socket)| socket.peer_addr().is_ok()) {
            let (_, socket) = self.tries.drain(..).nth(index)?;
            let has_begun = self.trouble != Delivery::Connecting;
            return Some(if has_begun { Outcome::Overtaken } else { Outcome::Connected(socket) });
        }
        if self.quick_try.as_ref().is_some_and(|(_, socket)| socket.peer_addr().is_ok()) {
            return Some(Outcome::Overtaken);
        }
        if self.quick_try.as_ref().is_none_or(|&(began, _)| now >= began + QUICK_INTERVAL) {
            // A server that is too busy to accept connections gets no quick tries.
            let is_due =
                self.trouble == Delivery::Retransmitting && redial_interval(now - self.well_at) < INTERVAL;
            self.quick_try = is_due.then(|| Some((now, TcpStream::connect(address).ok()?))).flatten();
        }
        if now >= self.next_try_at {
            self.next_try_at = now + INTERVAL;
            if self.trouble != Delivery::Working {
                self.tries.drain(..self.tries.len().saturating_sub(MAX_TRIES - 1));
                self.tries.extend(TcpStream::connect(address).map(|socket| (now, socket)));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_slow_try_overtakes_only_a_connection_that_is_still_unacknowledged() {
        use Delivery::{Retransmitting, Working};
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, start) = (listener.local_addr().unwrap(), Instant::now());
        for (took_ms, old, overtakes) in
            [(1400, Working, false), (1400, Retransmitting, true), (100, Working, true)]
        {
            let mut redial = Redial::new(start);
            assert!(redial.poll(start + INTERVAL, address, Retransmitting).is_none());
            // A route that long outlasts each quick try.
            redial.quick_try.take().iter().for_each(|_| drop(listener.accept()));
            let _accepted = listener.accept().unwrap();
            let outcome = redial.poll(start + INTERVAL + Duration::from_millis(took_ms), address, old);
            assert_eq!(matches!(outcome, Some(Outcome::Overtaken)), overtakes, "after {took_ms} ms");
            // The poll may have begun another try.
            redial.tries.iter().chain(&redial.quick_try).for_each(|_| drop(listener.accept()));
        }
    }

    #[test]
    fn a_message_that_needed_no_answer_does_not_end_the_quick_tries_early() {
        let (start, nowhere) = (Instant::now(), "127.0.0.1:0".parse().unwrap());
        let (mut redial, cut) = (Redial::new(start), start + INTERVAL);
        redial.poll(cut, nowhere, Delivery::Working);
        redial.poll(cut + Duration::from_millis(1900), nowhere, Delivery::Retransmitting);
        assert!(redial.is_hurried());
    }

    #[test]
    fn the_end_of_a_cut_of_under_two_seconds_is_known_within_a_tenth_of_a_second() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        // Nothing can listen on port 0.
        let (there, nowhere) = (listener.local_addr().unwrap(), "127.0.0.1:0".parse().unwrap());
        for cut in (510..2000).step_by(70).map(Duration::from_millis) {
            let (start, mut after) = (Instant::now(), Duration::ZERO);
            let mut redial = Redial::new(start);
            loop {
                after += QUICK_INTERVAL * if redial.is_hurried() { 1 } else { 2 };
                let (now, address) = (start + after, if after < cut { nowhere } else { there });
                if redial.has_work(now) && redial.poll(now, address, Delivery::Retransmitting).is_some() {
                    break;
                }
                let tries = redial.tries.iter().chain(&redial.quick_try);
                tries.filter(|try_| try_.0 == now && address == there).for_each(|_| drop(listener.accept()));
            }
            assert!(after <= cut + Duration::from_millis(100), "{after:?} for a cut of {cut:?}");
        }
    }
}
