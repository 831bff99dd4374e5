//! Until when the kernel may use an inode's attributes without asking.
//!
//! A change or an invalidation only sets bits that say "invalid". The old deadline stays, and as the kernel files the next
//! reply it clears those bits before it stores anything else. `stat` takes no lock, so for a moment it believes the old attributes.
//! Hence **attributes must not change while their deadline runs**, whichever mount changes them. Only filing a reply ends it.
//!
//! So before a change is answered, or a right goes, the timeout is *withdrawn*: the mount stats the inode itself, and answers
//! with no timeout. Where that fails or would not pay, the inode is *exposed* for the rest of its deadline, and no reply is
//! filed. Those that can be discarded are, which `stat` does not notice, and the others wait.

use std::time::Duration;

use deputy_proto::Instant;

use crate::request::{KERNEL_TTL, SLACK};

/// The longest timeout for a file that is open for writing. During a write that extends it through the page cache, the kernel
/// discards the mount's own `stat`. So such a timeout is waited out instead.
pub(crate) const BRIEF: Duration = Duration::from_millis(10);
/// The kernel counts in ticks of up to 10 ms. It rounds a timeout up, and heeds it for one more.
const ROUNDING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Deadline {
    /// The kernel's is no later.
    at: Instant,
    /// Some timeout behind it was not [`BRIEF`].
    is_long: bool,
    is_exposed: bool,
    /// How many withdrawals are under way.
    withdrawals: u16,
}

impl Deadline {
    pub(crate) fn at(&self) -> Instant {
        self.at
    }

    pub(crate) fn runs(&self, now: Instant) -> bool {
        self.at > now
    }

    pub(crate) fn is_exposed(&self, now: Instant) -> bool {
        self.is_exposed && self.runs(now)
    }

    /// Returns whether it is worth trying.
    pub(crate) fn begin_withdrawal(&mut self, now: Instant) -> bool {
        let is_worth_it = self.runs(now) && self.is_long && !self.is_exposed;
        self.withdrawals += u16::from(is_worth_it);
        is_worth_it
    }

    pub(crate) fn end_withdrawal(&mut self) {
        self.withdrawals = self.withdrawals.saturating_sub(1);
    }

    pub(crate) fn can_be_extended(&self, now: Instant) -> bool {
        self.withdrawals == 0 && !self.is_exposed(now)
    }

    /// A reply gives `timeout`.
    pub(crate) fn extend(&mut self, now: Instant, timeout: Duration) {
        self.is_long = timeout > BRIEF || self.is_long && self.runs(now);
        (self.at, self.is_exposed) = (self.at.max(now + timeout + SLACK), false);
    }

    /// A late reply may have been filed just now.
    pub(crate) fn extend_late(&mut self, now: Instant) {
        self.at = self.at.max(now + if self.is_long { KERNEL_TTL } else { BRIEF + SLACK });
    }

    /// Returns whether it runs. If so the inode must be invalidated, against the replies that are on their way.
    pub(crate) fn expose(&mut self, now: Instant) -> bool {
        self.is_exposed = true;
        self.runs(now)
    }

    /// An invalidation that began while it was exposed has ended, so no timeout can start any more.
    pub(crate) fn cut_short(&mut self, now: Instant) {
        if self.is_exposed && !self.is_long {
            self.at = self.at.min(now + BRIEF + ROUNDING);
        }
    }

    /// The kernel has filed a reply with no timeout, and every earlier one will be discarded.
    pub(crate) fn end(&mut self) {
        self.at = Instant::default();
    }
}
