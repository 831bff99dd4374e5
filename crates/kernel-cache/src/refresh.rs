//! Bringing the kernel's size and pages of a file up to date, after another mount has changed it.
//!
//! The reply to a getattr can't be relied on for that. The kernel discards it if the inode has been written, invalidated or
//! described since the request was made, or while a truncate or an extending write is under way. A read then goes on with
//! the old size and the old pages, and during a truncate even `stat` shows the old size.
//!
//! So the kernel is put right by other means *before* the reply, and then it does not matter what becomes of that:
//!
//! 1. If its size may be too large, or its mode or owner out of date, the mount itself stats the file until it sees that
//!    the kernel has taken the answer. No notification can set those, and those below make the kernel discard replies.
//! 2. Stale pages are invalidated.
//! 3. The size is raised, with `FUSE_NOTIFY_STORE`. This comes last, since the old last page ends in zeros.
//!
//! The first step needs a descriptor, so it is only for reads and seeks. A `stat` that would need it waits for the truncate instead.

use deputy_client::Stat;
use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant};

use crate::cache::KernelCache;
use crate::pages::Pages;
use crate::request::{KERNEL_TTL, Request};
use crate::size::{Size, Truncate};

/// What must happen before a getattr is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BeforeGetattr {
    Nothing,
    /// Wait until the file [is not being truncated](KernelCache::truncate_of), and ask the client core again.
    AwaitTruncate,
    /// Take the steps above, the first only if `must_stat`. Then reply with no timeout, and without a [`Reply`](crate::Reply).
    Refresh {
        must_stat: bool,
    },
}

/// The second step, in progress.
#[must_use]
pub struct Refresh {
    ino: Ino,
    size: u64,
    pages: Option<Pages>,
}

impl Refresh {
    pub fn must_drop_pages(&self) -> bool {
        self.pages.is_some()
    }
}

/// The third step, in progress.
#[must_use]
pub struct Raise {
    ino: Ino,
    pub size: u64,
    began: Instant,
}

impl KernelCache {
    /// `stat` is the client core's answer to a getattr, which the kernel may have sent `for_read`.
    pub fn before_getattr(
        &mut self,
        now: Instant,
        request: Request,
        stat: &Stat,
        for_read: bool,
    ) -> BeforeGetattr {
        let Some(size) = self.inodes.size(stat.ino).filter(|_| Defence::RefreshBeforeGetattr.is_on()) else {
            return BeforeGetattr::Nothing;
        };
        let truncate = self.truncate_of(stat.ino);
        if size.has_overtaken(stat.attr.size, request.began)
            || matches!(truncate, Some(Truncate::Answered(thread, _)) if thread != request.thread)
        {
            return BeforeGetattr::AwaitTruncate;
        }
        let Some((size, has_access)) = self.inodes.observe(now, stat) else { return BeforeGetattr::Nothing };
        let is_wrong = size.may_be_too_small() || size.may_be_too_large();
        let must_stat = size.may_be_too_large() || !has_access;
        if is_wrong && must_stat && truncate == Some(Truncate::Unanswered) {
            BeforeGetattr::AwaitTruncate
        } else if is_wrong && !must_stat || for_read && (is_wrong || self.inodes.has_stale_pages(stat.ino)) {
            BeforeGetattr::Refresh { must_stat }
        } else {
            BeforeGetattr::Nothing
        }
    }

    /// The mount's own `stat` has shown that the kernel has the right mode and owner, and `size`. Returns whether that will do.
    pub fn kernel_has(&mut self, ino: Ino, size: u64) -> bool {
        self.inodes.kernel_has(ino, size)
    }

    pub fn begin_refresh(&mut self, stat: &Stat) -> Refresh {
        Refresh { ino: stat.ino, size: stat.attr.size, pages: self.inodes.begin_refresh(stat.ino) }
    }

    /// The size is raised even if it seems right: that may rest on a write or truncate whose thread has yet to run.
    pub fn pages_dropped(&mut self, now: Instant, Refresh { ino, size, pages }: Refresh) -> Raise {
        self.inodes.end_refresh(ino, pages);
        let size = self.inodes.size_mut(ino).map_or(0, |known| known.begin_raise(size));
        Raise { ino, size, began: now }
    }

    pub fn end_raise(&mut self, Raise { ino, size, began }: Raise, has_succeeded: bool) {
        if let Some(known) = self.inodes.size_mut(ino) {
            known.end_raise(if has_succeeded { size } else { 0 }, began);
        }
    }

    /// A truncate that was answered meanwhile could be undone.
    pub fn is_being_raised(&self, ino: Ino) -> bool {
        self.inodes.size(ino).is_some_and(Size::is_being_raised)
    }

    /// It ends with [`Reply::setattr`](crate::Reply::setattr), or else with [`truncate_failed`](Self::truncate_failed).
    pub fn begin_truncate(&mut self, ino: Ino) {
        self.truncates.insert(ino, Truncate::Unanswered);
    }

    pub fn truncate_failed(&mut self, ino: Ino) {
        self.truncates.remove(&ino);
    }

    pub fn truncate_of(&self, ino: Ino) -> Option<Truncate> {
        self.truncates.get(&ino).copied()
    }

    /// The thread of `truncate` has run since it was answered.
    pub fn truncate_finished(&mut self, ino: Ino, truncate: Truncate) {
        if self.truncate_of(ino) == Some(truncate) {
            self.truncates.remove(&ino);
        }
    }

    /// A write or an allocation is about to succeed, and the kernel believes that it ends at `end`.
    pub fn written(&mut self, ino: Ino, end: u64) {
        self.inodes.written(ino, end);
    }

    /// A read into the page cache is about to get less than it asked for.
    pub fn read_short(&mut self, ino: Ino, end: u64) {
        self.inodes.size_mut(ino).into_iter().for_each(|size| size.read_short(end));
    }

    pub(crate) fn sweep_truncates(&mut self, now: Instant) {
        self.truncates
            .retain(|_, it| !matches!(*it, Truncate::Answered(_, at) if now.since(at) > KERNEL_TTL));
    }
}
