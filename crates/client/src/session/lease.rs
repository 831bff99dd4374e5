//! The time for which a session's rights may be used, and when to renew it.
//!
//! A lease is counted from when the request was sent, so it ends here before it ends at the shard.

use std::time::Duration;

use deputy_proto::Instant;

const RENEWALS_PER_LEASE: u32 = 5;
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
/// While a recall is open, renewals report the client's progress this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A reply that takes this long marks the client as failing, until one comes sooner.
const LATE: Duration = Duration::from_millis(1800);

#[derive(Default)]
pub(super) struct Lease {
    expires_at: Instant,
    renewal_interval: Duration,
    /// Means nothing unless the link is attached.
    renew_at: Instant,
    /// When the latest renewal was sent, and when the latest one that got a reply was.
    last_sent: Instant,
    last_confirmed: Instant,
    /// Whether that reply was [`LATE`].
    is_late: bool,
    /// Nothing extends it any more.
    is_final: bool,
}

impl Lease {
    pub(super) fn expires_at(&self) -> Instant {
        self.expires_at
    }

    pub(super) fn renew_at(&self) -> Instant {
        self.renew_at
    }

    pub(super) fn is_late(&self) -> bool {
        self.is_late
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

    pub(super) fn on_welcome(&mut self, sent: Instant, length: Duration, now: Instant) {
        self.on_renewed(sent, length, now);
        self.renew_at = sent + self.renewal_interval;
    }

    pub(super) fn on_renewed(&mut self, sent: Instant, length: Duration, now: Instant) {
        let was_late = std::mem::replace(&mut self.is_late, now.since(sent) >= LATE);
        if was_late || self.is_late {
            // The shard extends no lease for a late client. One prompt reply clears that, and the next brings a lease.
            self.renew_at = now;
        }
        if !self.is_final {
            self.expires_at = self.expires_at.max(sent + length);
        }
        self.last_confirmed = self.last_confirmed.max(sent);
        self.renewal_interval = (length / RENEWALS_PER_LEASE).max(MIN_RENEWAL_INTERVAL);
    }

    pub(super) fn let_run_out(&mut self) {
        self.is_final = true;
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.expires_at = self.expires_at.min(now);
    }

    /// Returns whether a renewal is due, and if so schedules the one after it.
    pub(super) fn take_due_renewal(&mut self, now: Instant) -> bool {
        let is_due = self.renew_at <= now;
        if is_due {
            self.renew_at = now + self.renewal_interval;
        }
        is_due
    }

    /// Returns false while the last renewal has no reply: a client that hears no replies must not keep its
    /// session alive.
    pub(super) fn begin_renewal(&mut self, now: Instant) -> bool {
        let may_send = self.last_confirmed >= self.last_sent;
        if may_send {
            self.last_sent = now;
        }
        may_send
    }

    /// Makes the next renewal due now, if half its interval has passed.
    pub(super) fn renew_early(&mut self, now: Instant) {
        if self.renew_at.since(now) <= self.renewal_interval / 2 {
            self.renew_at = now;
        }
    }

    /// Brings the next renewal forward, for a wait that began `since` then. A wait longer than a whole lease is for
    /// an outage, and needs no such frequent reports.
    pub(super) fn renew_soon(&mut self, now: Instant, since: Instant) {
        if now.since(since) < RENEWALS_PER_LEASE * self.renewal_interval {
            self.renew_at = self.renew_at.min(now + PROGRESS_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    const LENGTH: Duration = Duration::from_secs(5);

    fn lease() -> Lease {
        let mut lease = Lease::default();
        lease.on_welcome(ms(0), LENGTH, ms(40));
        lease
    }

    #[test]
    fn it_runs_from_the_request_and_not_from_the_reply() {
        assert_eq!((lease().expires_at(), lease().renew_at()), (ms(5000), ms(1000)));
    }

    #[test]
    fn only_one_renewal_is_outstanding() {
        let mut lease = lease();
        assert!(lease.begin_renewal(ms(1000)) && !lease.begin_renewal(ms(2000)));
        lease.on_renewed(ms(1000), LENGTH, ms(2001));
        assert!(lease.begin_renewal(ms(2002)));
    }

    #[test]
    fn a_late_reply_is_reported_at_once() {
        let mut lease = lease();
        assert!(lease.take_due_renewal(ms(2900)));
        lease.on_renewed(ms(1000), LENGTH, ms(3000));
        assert!(lease.is_late() && lease.take_due_renewal(ms(3000)));
    }
}
