//! What is known of the size that the kernel has for a file.
//!
//! The kernel may discard any reply with attributes, and does not tell us. So those replies only widen the bounds.

use deputy_proto::Instant;

use crate::request::Tid;

/// A truncate that the kernel may not have finished. It allows one at a time for each file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Truncate {
    Unanswered,
    /// Until this thread has run, the kernel may have a size that another mount has since changed.
    Answered(Tid, Instant),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Size {
    at_least: u64,
    at_most: u64,
    /// What the client core said last, and the end of the furthest write since.
    latest: u64,
    written_to: u64,
    /// When the client core last gave a smaller size than before.
    shrank_at: Option<Instant>,
    raises: u32,
}

impl Size {
    /// The reply that gives the kernel an inode is never discarded.
    pub(crate) fn new(size: u64) -> Size {
        Size { at_least: size, at_most: size, latest: size, written_to: 0, shrank_at: None, raises: 0 }
    }

    pub(crate) fn may_be_too_small(self) -> bool {
        self.at_least < self.latest
    }

    pub(crate) fn may_be_too_large(self) -> bool {
        self.at_most > self.latest
    }

    pub(crate) fn is_exact(self) -> bool {
        self.at_least == self.at_most
    }

    /// Whether `size`, which the client core gave after `asked`, may be from before a truncate that we know of.
    pub(crate) fn has_overtaken(self, size: u64, asked: Instant) -> bool {
        size > self.latest && self.shrank_at >= Some(asked)
    }

    /// A reply that the kernel may take or leave.
    pub(crate) fn offered(&mut self, now: Instant, size: u64) {
        if size < self.latest.max(self.written_to) {
            self.shrank_at = Some(now);
        }
        self.widen(size);
        (self.latest, self.written_to) = (size, 0);
    }

    /// The same, for a reply that is older than one already seen, and so says nothing of the file's size now.
    pub(crate) fn widen(&mut self, size: u64) {
        (self.at_least, self.at_most) = (self.at_least.min(size), self.at_most.max(size));
    }

    /// The latest offer was the reply to a truncate, which the kernel always takes.
    pub(crate) fn truncated(&mut self) {
        (self.at_least, self.at_most) = (self.latest, self.latest);
    }

    pub(crate) fn written(&mut self, end: u64) {
        (self.at_least, self.at_most) = (self.at_least.max(end), self.at_most.max(end));
        self.written_to = self.written_to.max(end);
    }

    /// The kernel takes the end of a short read for the end of the file, unless it discards that too.
    pub(crate) fn read_short(&mut self, end: u64) {
        self.at_least = self.at_least.min(end);
    }

    /// Returns the size to raise the kernel's to: `size`, unless the file has shrunk since.
    pub(crate) fn begin_raise(&mut self, size: u64) -> u64 {
        self.raises += 1;
        size.min(self.latest)
    }

    pub(crate) fn end_raise(&mut self, size: u64, began: Instant) {
        self.raises = self.raises.saturating_sub(1);
        self.at_most = self.at_most.max(size);
        if self.shrank_at < Some(began) {
            self.at_least = self.at_least.max(size);
        }
    }

    pub(crate) fn is_being_raised(self) -> bool {
        self.raises > 0
    }

    /// The kernel has been seen to have `size`. Returns whether that is not too large.
    pub(crate) fn seen(&mut self, size: u64) -> bool {
        if size <= self.latest {
            self.at_most = self.latest.max(self.written_to);
        }
        size <= self.latest
    }
}
