//! Getting a large directory's entries, or a large file's extents, to a client ahead of its answer.
//!
//! That goes in *rounds*. Each brings the client's copy up to one snapshot, a part at a time, as the client asks for them.
//! The first has nearly everything, and nobody waits for it: the client holds no right yet, so none can be recalled from it.
//! When its right is free, a second has what was changed meanwhile. Writers behind it in the queue wait a moment for that, and longer
//! only if they have outrun it again and again.
//! The answer follows the last changes directly, and so means just what it would if it had the bulk in it.
//!
//! Recalls and renewals wait behind one part. So parts grow only while a larger one takes hardly longer to arrive.

use std::time::Duration;

use deputy_proto::probe;
use deputy_proto::{Answer, Bulk, Instant, PART_BYTES, Part, Parts};

/// After this many, writers wait for a whole round. Then only the client's own changes can call for another.
const MODEST_ROUNDS: u32 = 3;
/// After this many, whatever is left goes with the answer.
const MAX_ROUNDS: u32 = 5;
/// By how much a part may be slower than the quickest, and for how long writers wait for a modest round.
const LITTLE_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Transfer {
    parts: Parts,
    /// The size of the next part, and of the first.
    bytes: usize,
    least_bytes: usize,
    quickest: Duration,
    /// Those that took more than one part.
    rounds: u32,
    /// How many parts have been sent, and how many of those have arrived.
    sent: u32,
    arrived: u32,
    /// Made, and still to be sent.
    ready: Vec<Part>,
    /// When the round began, and when the last part was made.
    began_at: Instant,
    active_at: Instant,
    /// This round is to be the last before a grant.
    is_reserved: bool,
    /// The answer, if it is settled already and this round leads to it.
    glimpse: Option<Answer>,
}

impl Transfer {
    pub(super) fn new(bytes: usize) -> Box<Transfer> {
        Box::new(Transfer { bytes, least_bytes: bytes, quickest: Duration::MAX, ..Transfer::default() })
    }

    pub(super) fn is_under_way(&self) -> bool {
        !self.parts.are_done()
    }

    /// Begins a round, for a client that is to get a right.
    pub(super) fn catch_up(&mut self, now: Instant, bulk: Bulk) {
        if self.rounds < MAX_ROUNDS {
            (self.is_reserved, self.began_at) = (self.rounds > 0, now);
            self.parts.aim_at(bulk);
            self.make_part(now);
            self.rounds += u32::from(self.is_under_way());
        }
    }

    /// Returns whether that is news.
    pub(super) fn on_arrived(&mut self, parts: u32) -> bool {
        parts == self.sent && std::mem::replace(&mut self.arrived, parts) < parts
    }

    /// Makes the next part, if the last has arrived. Returns the answer if that was waiting only for this round.
    pub(super) fn advance(&mut self, now: Instant) -> Option<Answer> {
        if self.is_under_way() && self.arrived == self.sent {
            let took = now.since(self.active_at);
            self.quickest = self.quickest.min(took);
            let bytes = if took - self.quickest <= LITTLE_DELAY { self.bytes * 2 } else { self.bytes / 2 };
            self.bytes = bytes.min(PART_BYTES).max(self.least_bytes);
            self.make_part(now);
        }
        self.glimpse.take_if(|_| self.parts.are_done())
    }

    /// Not if the client has been silent for the `limit`.
    pub(super) fn keeps_writers_out(&self, now: Instant, limit: Duration) -> bool {
        let insists = self.rounds > MODEST_ROUNDS && now.since(self.active_at) < limit;
        self.is_reserved && self.is_under_way() && (insists || now.since(self.began_at) < LITTLE_DELAY)
    }

    /// Moves the bulk of `answer` into parts. A grant leaves at once, ahead of any recall. A glimpse can wait for a round.
    pub(super) fn conclude(&mut self, now: Instant, mut answer: Answer) -> Option<Answer> {
        let (whole, mut bulk) =
            (matches!(answer, Answer::Glimpse(_)).then(|| answer.clone()), Bulk::default());
        answer.swap_bulk(&mut bulk);
        self.parts.aim_at(bulk);
        self.make_part(now);
        if let Some(Answer::Glimpse(mut glimpse)) = whole.filter(|_| self.is_under_way()) {
            probe::reached("kept a glimpse while its parts were sent");
            // The client would take that for the present.
            glimpse.is_changing = false;
            (self.glimpse, self.is_reserved) = (Some(Answer::Glimpse(glimpse)), false);
            return None;
        }
        while self.is_under_way() {
            probe::reached("sent several parts at once, ahead of a grant");
            self.make_part(now);
        }
        Some(answer)
    }

    pub(super) fn sent(&self) -> u32 {
        self.sent
    }

    pub(super) fn take_ready(&mut self) -> Vec<Part> {
        std::mem::take(&mut self.ready)
    }

    fn make_part(&mut self, now: Instant) {
        let part = self.parts.next_part(self.bytes);
        if !part.is_empty() || self.is_under_way() {
            probe::reached("sent a part of an answer");
            self.ready.push(part);
            (self.sent, self.active_at) = (self.sent + 1, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Body, Ino, Kind, Target, encode};

    use super::*;

    /// The size of the largest part, over a link with that round trip and so many bytes a second.
    fn largest_part(round_trip: Duration, rate: u32) -> usize {
        let names = Vec::from_iter((0..20_000).map(|number| format!("{number:0250}")));
        let entries =
            names.iter().map(|name| (name.as_bytes(), Target { ino: Ino(2), kind: Kind::File })).collect();
        let (mut transfer, mut now, mut largest) = (Transfer::new(10_000), Instant::default(), 0);
        transfer.catch_up(now, Bulk::of(Body::Dir { parent: Ino::ROOT, entries }));
        while transfer.is_under_way() {
            let bytes = encode(&transfer.take_ready()).len();
            largest = largest.max(bytes);
            now += round_trip + Duration::from_secs(bytes as u64) / rate;
            assert!(transfer.on_arrived(transfer.sent()));
            transfer.advance(now);
        }
        largest
    }

    #[test]
    fn parts_grow_on_a_long_route_but_not_on_a_narrow_one() {
        assert!((PART_BYTES / 2..PART_BYTES + 1000).contains(&largest_part(Duration::from_secs(1), 1 << 30)));
        assert!(largest_part(Duration::ZERO, 100_000) < 50_000);
    }
}
