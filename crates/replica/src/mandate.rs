//! A leader confirms changes only under a *mandate*: it has lately ruled out that an override has passed it over.
//!
//! Most of the cluster's servers show that, by reports that no override has fenced them. Failing that, the store must show it.
//! An overridden shard gives notice for longer than a mandate and a lease last. So two histories never serve at once,
//! unless fewer than half of the servers took part in the override.
//! This goes by the clock and not by ticks, since a replica that is frozen must lose its mandate too.

use std::time::Duration;

use deputy_proto::Instant;

/// How long a mandate lasts, from the moment at which its evidence was asked for.
pub const MANDATE: Duration = Duration::from_millis(12_500);
const RENEWAL_AGE: Duration = Duration::from_secs(4);
/// The servers have had their turn by then.
const STORE_AGE: Duration = Duration::from_secs(5);
const ASKING_INTERVAL: Duration = Duration::from_millis(250);

/// How many others it takes, beside the leader, in a cluster of so many `servers`.
pub(crate) fn witnesses(servers: usize) -> usize {
    servers / 2
}

pub(crate) struct Mandate {
    now: Instant,
    /// No override had taken effect by then.
    since: Option<Instant>,
    /// Readings follow one another, so the next began after this.
    read_at: Option<Instant>,
    asks_at: Instant,
    /// How often it has asked since the mandate was last renewed.
    tries: u32,
}

impl Mandate {
    pub(crate) fn new(now: Instant) -> Mandate {
        Mandate { now, since: None, read_at: None, asks_at: now, tries: 0 }
    }

    pub(crate) fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    /// The store has shown no later override.
    pub(crate) fn on_reading(&mut self) {
        self.since = self.since.max(self.read_at.replace(self.now));
    }

    /// Each of the other servers that have reported was `unfenced` at some time. It takes so many `witnesses`.
    pub(crate) fn on_reports(&mut self, mut unfenced: Vec<Instant>, witnesses: usize) {
        unfenced.push(self.now);
        unfenced.sort_unstable();
        self.since = self.since.max(unfenced.into_iter().nth_back(witnesses));
        self.tries = if self.is_due() { self.tries } else { 0 };
    }

    pub(crate) fn take_turn_to_ask(&mut self) -> bool {
        let is_time = self.now >= self.asks_at;
        if is_time {
            (self.asks_at, self.tries) = (self.now + ASKING_INTERVAL, self.tries.saturating_add(1));
        }
        is_time
    }

    pub(crate) fn is_due(&self) -> bool {
        self.is_older_than(RENEWAL_AGE)
    }

    /// Whether it takes more than the round trip that any new leader may need.
    pub(crate) fn is_overdue(&self) -> bool {
        self.tries > 1
    }

    pub(crate) fn needs_the_store(&self) -> bool {
        self.is_older_than(STORE_AGE)
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.is_older_than(MANDATE)
    }

    fn is_older_than(&self, age: Duration) -> bool {
        self.since.is_none_or(|since| self.now.since(since) >= age)
    }
}
