//! Which life of each peer is the present one.
//!
//! A peer that restarts may have forgotten what it acknowledged. So nothing that it sent in an earlier life
//! may be believed once it has asked where things stand, and nothing meant for that life may reach the new one.
//! Lives have no order, and a message may be arbitrarily late. A life therefore counts as present only after it
//! has answered a challenge that was first issued after any doubt arose.

use crate::message::{Life, Report};

#[derive(Default)]
pub(crate) struct Peer {
    /// `None` until the peer has answered, and again while in doubt.
    life: Option<Life>,
    challenge: u64,
    /// The tick at which the present challenge was last sent.
    probed_at: Option<u64>,
    /// Its latest answer. It dates from our present life, though perhaps not from the peer's.
    pub report: Option<Report>,
    /// The tick at which it last took part in Raft.
    pub heard_at: Option<u64>,
    /// The tick at which any message last came from it.
    pub seen_at: u64,
    /// How many clients it last said were stranded, and at which tick.
    pub stranded: (usize, u64),
    /// Entries are being read back from the disk for it.
    pub is_reading: bool,
}

impl Peer {
    pub(crate) fn life(&self) -> Option<Life> {
        self.life
    }

    /// Notes that a life other than the known one has spoken.
    pub(crate) fn doubt(&mut self) {
        if self.life.take().is_some() {
            self.challenge += 1;
            self.probed_at = None;
            self.heard_at = None;
        }
    }

    /// The challenge to send, once a tick at most.
    pub(crate) fn probe(&mut self, tick: u64) -> Option<u64> {
        (self.probed_at.replace(tick) != Some(tick)).then_some(self.challenge)
    }

    /// Takes an answer, unless it is late or repeated.
    pub(crate) fn accept(&mut self, life: Life, challenge: u64, report: Report) -> bool {
        let is_fresh = challenge == self.challenge;
        if is_fresh {
            self.challenge += 1;
            self.life = Some(life);
            self.report = Some(report);
        }
        is_fresh
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_life_cannot_come_back_through_late_answers() {
        let (old, new) = (Life(1), Life(2));
        let mut peer = Peer::default();
        let first = peer.probe(0).unwrap();
        assert!(peer.accept(old, first, Report::default()));
        let second = peer.probe(1).unwrap();

        peer.doubt();
        let third = peer.probe(1).unwrap();
        assert!(!peer.accept(old, second, Report::default()));
        assert_eq!(peer.life(), None);
        assert!(peer.accept(new, third, Report::default()));
        assert!(!peer.accept(old, first, Report::default()));
        assert_eq!(peer.life(), Some(new));
    }
}
