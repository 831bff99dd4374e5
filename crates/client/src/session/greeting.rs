//! What a client says of itself when it greets a shard.

use std::time::Duration;

use deputy_proto::{
    Distance, Instant, MAX_LABEL_BYTES, Opening, Request, Seen, SessionId, cut_label, encode, stable_hash,
};

/// A client that is looking for a leader hears some server more often than this, if its network works.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// The same for one that is far away, where each broken connection costs a round trip.
const LONGEST_FAR_GAP: Duration = Duration::from_secs(3);

pub(super) struct Greeting {
    label: String,
    /// A hash of the label and the instance.
    identity: u64,
    /// The latest stretch of time in which it always had some lease, or had just heard a server.
    in_touch: (Instant, Instant),
}

impl Greeting {
    pub(super) fn new(label: &str, instance: u64) -> Greeting {
        let label = if label.len() <= MAX_LABEL_BYTES { label.to_owned() } else { cut_label(label) };
        Greeting { identity: stable_hash(&encode(&(&label, instance))), label, in_touch: Default::default() }
    }

    /// An order of shards or servers that differs from client to client.
    pub(super) fn liking_for(&self, id: u32) -> u64 {
        stable_hash(&encode(&(self.identity, id)))
    }

    pub(super) fn on_redirected(&mut self, now: Instant, distance: Distance) {
        self.on_lease(now, now, distance);
    }

    pub(super) fn on_lease(&mut self, now: Instant, expires_at: Instant, distance: Distance) {
        let gap = if distance == Distance::Far { LONGEST_FAR_GAP } else { LONGEST_GAP };
        let (since, until) = self.in_touch;
        self.in_touch = (if now < until { since } else { now }, until.max(expires_at).max(now + gap));
    }

    /// With no session to `resume`, it opens the one that follows the `last`.
    pub(super) fn hello(
        &self,
        sent: Instant,
        resume: Option<SessionId>,
        last: Option<SessionId>,
        seen: Seen,
    ) -> Request {
        let (since, until) = self.in_touch;
        let in_touch_for = if sent < until { sent.since(since) } else { Duration::ZERO };
        let opening = resume.is_none().then(|| Opening(stable_hash(&encode(&(self.identity, last)))));
        Request::Hello { sent, resume, opening, label: self.label.clone(), in_touch_for, seen }
    }
}
