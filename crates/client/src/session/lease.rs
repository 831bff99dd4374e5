//! The time for which a session's rights may be used, and when to renew it.
//!
//! A lease is counted from when the request was sent, so it ends here before it ends at the shard.

use std::cell::Cell;
use std::time::Duration;

use deputy_proto::{Instant, ROUTINE_WAIT};

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
/// While a recall is open, renewals report the client's progress this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// It does so for this many ordinary intervals. A longer wait is for an outage. The shard must have stopped counting on
/// such reports by then, which takes two patiences and a second (`liveness/src/holdups.rs`).
const INTERVALS_OF_PROGRESS: u32 = 7;

#[derive(Default)]
pub(super) struct Lease {
    expires_at: Instant,
    renewal_interval: Duration,
    /// Means nothing unless the link is attached.
    renew_at: Instant,
    /// When the latest renewal was sent, and when the latest one that got a reply was.
    last_sent: Instant,
    last_confirmed: Instant,
    /// When the latest was sent that the leader may keep waiting.
    last_routine: Option<Instant>,
    /// Nothing extends it any more.
    is_final: bool,
    /// Somebody waits for the next renewal.
    is_hurried: bool,
    duty: Duty,
    /// A call only reads a lease, and that is its use.
    used_at: Cell<Instant>,
}

/// See `quiet`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Duty {
    #[default]
    Renewing,
    Sentry,
    Quiet {
        since: Instant,
    },
}

impl Lease {
    #[inline]
    pub(super) fn note_use(&self, now: Instant) {
        self.used_at.set(now);
    }

    pub(super) fn used_at(&self) -> Instant {
        self.used_at.get()
    }

    pub(super) fn duty(&self) -> Duty {
        self.duty
    }

    pub(super) fn set_duty(&mut self, duty: Duty) {
        self.duty = duty;
    }

    pub(super) fn is_quiet(&self) -> bool {
        matches!(self.duty, Duty::Quiet { .. })
    }

    pub(super) fn is_needed_again(&self) -> bool {
        matches!(self.duty, Duty::Quiet { since } if self.used_at() >= since)
    }

    /// Counts as a use. If it was quiet, a renewal is due at once.
    pub(super) fn wake(&mut self, now: Instant) {
        self.note_use(now);
        if self.is_quiet() {
            self.duty = Duty::Renewing;
            self.renew_now(now);
        }
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.renew_at <= now && !self.is_quiet()
    }

    /// Whether half the time to the next renewal has passed.
    pub(super) fn is_half_due(&self, now: Instant) -> bool {
        self.is_due(now + self.renewal_interval / 2)
    }

    /// Whether a request that leaves now should take the renewal along, if the one before it left a `gap` earlier. A busy client
    /// will soon send another, so it renews hardly more often than an idle one.
    pub(super) fn is_nearly_due(&self, now: Instant, gap: Duration) -> bool {
        self.is_due(now + gap.saturating_mul(2).clamp(self.renewal_interval / 8, self.renewal_interval / 2))
    }

    /// Whether a renewal that is sent now can wait a moment for its answer.
    pub(super) fn is_routine(&self, now: Instant) -> bool {
        !self.is_hurried && self.is_confirmed() && self.expires_at.since(now) >= 8 * ROUTINE_WAIT
    }

    pub(super) fn expires_at(&self) -> Instant {
        self.expires_at
    }

    pub(super) fn renew_at(&self) -> Instant {
        self.renew_at
    }

    pub(super) fn was_requested_since(&self, time: Instant) -> bool {
        self.last_sent >= time
    }

    pub(super) fn confirmed_at(&self) -> Instant {
        self.last_confirmed
    }

    pub(super) fn was_confirmed_since(&self, time: Instant) -> bool {
        self.last_confirmed >= time
    }

    pub(super) fn on_welcome(&mut self, sent: Instant, length: Duration) {
        self.on_renewed(sent, length);
        (self.renew_at, self.duty) = (sent + self.renewal_interval, Duty::Renewing);
        self.note_use(sent);
    }

    pub(super) fn on_renewed(&mut self, sent: Instant, length: Duration) {
        if !self.is_final {
            self.expires_at = self.expires_at.max(sent + length);
        }
        self.last_confirmed = self.last_confirmed.max(sent);
        // A little over half of a lease is left for its renewal to be answered.
        self.renewal_interval = (length * 5 / 11).max(MIN_RENEWAL_INTERVAL);
        self.renew_at = self.renew_at.min(self.last_sent.max(sent) + self.renewal_interval);
    }

    pub(super) fn renew_now(&mut self, now: Instant) {
        (self.renew_at, self.is_hurried) = (now, true);
    }

    pub(super) fn let_run_out(&mut self) {
        self.is_final = true;
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.expires_at = self.expires_at.min(now);
    }

    /// Returns whether a renewal is due, and if so schedules the one after it.
    pub(super) fn take_due_renewal(&mut self, now: Instant) -> bool {
        let is_due = self.is_due(now);
        if is_due {
            self.renew_at = now + self.renewal_interval;
        }
        is_due
    }

    pub(super) fn on_requested(&mut self, now: Instant, is_routine: bool) {
        (self.last_sent, self.is_hurried) = (now, false);
        self.last_routine = is_routine.then_some(now).or(self.last_routine);
    }

    pub(super) fn was_routine(&self, sent: Instant) -> bool {
        self.last_routine == Some(sent)
    }

    /// Whether the latest renewal has been answered.
    pub(super) fn is_confirmed(&self) -> bool {
        self.last_confirmed >= self.last_sent
    }

    pub(super) fn unanswered_since(&self) -> Option<Instant> {
        (!self.is_confirmed()).then_some(self.last_sent)
    }

    /// Whether enough time has passed to send a renewal beside the last.
    pub(super) fn may_overlap(&self, now: Instant) -> bool {
        now.since(self.last_sent) >= PROGRESS_INTERVAL
    }

    /// Makes the next renewal due now, if half its interval has passed.
    pub(super) fn renew_early(&mut self, now: Instant) {
        if self.is_half_due(now) {
            self.renew_at = now;
        }
    }

    /// Brings the next renewal forward, for a wait that began `since` then.
    pub(super) fn renew_soon(&mut self, now: Instant, since: Instant) {
        if now.since(since) < INTERVALS_OF_PROGRESS * self.renewal_interval {
            self.renew_at = self.renew_at.min(now + PROGRESS_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    const LENGTH: Duration = Duration::from_millis(2200);

    fn lease() -> Lease {
        let mut lease = Lease::default();
        lease.on_welcome(ms(0), LENGTH);
        lease
    }

    #[test]
    fn it_runs_from_the_request_and_not_from_the_reply() {
        assert_eq!((lease().expires_at(), lease().renew_at()), (ms(2200), ms(1000)));
    }

    #[test]
    fn a_shorter_lease_is_renewed_sooner() {
        let mut lease = lease();
        assert!(lease.take_due_renewal(ms(1000)));
        lease.on_requested(ms(1000), false);
        lease.on_renewed(ms(1000), LENGTH / 2);
        assert_eq!((lease.expires_at(), lease.renew_at()), (ms(2200), ms(1500)));
    }
}
