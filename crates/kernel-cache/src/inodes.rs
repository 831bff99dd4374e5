//! The inodes that the kernel has, until it forgets them, and what it trusts of their attributes and pages.

use std::time::Duration;

use deputy_client::{Handle, Stat};
use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Kind};
use rustc_hash::FxHashMap;

use crate::pages::{DroppedBy, Pages};
use crate::request::{KERNEL_TTL, SLACK};
use crate::size::Size;

#[derive(Default)]
pub(crate) struct Inodes {
    all: FxHashMap<Ino, Inode>,
    /// Inodes that have been invalidated. The kernel may discard the reply to a request that began before then.
    discards_until: FxHashMap<Ino, Instant>,
}

#[derive(Default)]
struct Inode {
    /// FUSE's lookup count, summed over its nodes.
    lookups: u64,
    attributes_until: Instant,
    pages: Pages,
    /// Only for a regular file.
    file: Option<File>,
    /// Open descriptors that can read or map the pages.
    readers: u32,
    /// The file has been read through a descriptor, and written, while it had readers.
    read_and_written: (bool, bool),
    /// One of the readers was open at an eviction, so each read must ask whether it has failed for good.
    was_open_at_eviction: bool,
}

/// What the client core last said of a file, and how much of that the kernel is sure to have.
struct File {
    version: u64,
    size: Size,
    /// Its mode, user and group.
    access: (u16, u32, u32),
    has_access: bool,
}

impl Inode {
    fn observe(&mut self, now: Instant, Stat { attr, version, .. }: &Stat) {
        self.pages.observe(*version);
        if attr.kind == Kind::File {
            let access = (attr.perm, attr.uid, attr.gid);
            let new = || File { version: *version, size: Size::new(attr.size), access, has_access: true };
            let file = self.file.get_or_insert_with(new);
            file.has_access &= file.access == access;
            if *version < file.version {
                return file.size.widen(attr.size);
            }
            file.size.offered(now, attr.size);
            (file.version, file.access) = (*version, access);
        }
    }

    /// With no reader they do no harm, since the next `open` drops them.
    fn has_stale_pages(&self) -> bool {
        self.readers > 0 && !self.pages.are_good()
    }
}

/// What an invalidation must drop of one inode.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ToDrop {
    pub(crate) attributes: bool,
    /// With the state that they were in when it began.
    pub(crate) pages: Option<Pages>,
}

/// Whether attributes may be given a timeout. While the kernel trusts them, it reads cached pages without asking.
pub(crate) enum Caching {
    Allowed,
    Refused,
    /// Refused until an invalidation has dropped the pages, and there is none yet.
    NeedsInvalidation,
}

impl Inodes {
    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn looked_up(&mut self, ino: Ino) {
        self.all.entry(ino).or_default().lookups += 1;
    }

    /// Returns whether those were the kernel's last references.
    pub(crate) fn forget(&mut self, ino: Ino, lookups: u64) -> bool {
        let Some(inode) = self.all.get_mut(&ino) else { return false };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        inode.lookups == 0 && self.all.remove(&ino).is_some()
    }

    /// `stat` is about to be sent, with `timeout` if the result allows.
    pub(crate) fn describe(&mut self, now: Instant, stat: &Stat, timeout: Duration) -> Caching {
        let inode = self.all.entry(stat.ino).or_default();
        inode.observe(now, stat);
        if timeout.is_zero() {
            return Caching::Refused;
        }
        if inode.was_open_at_eviction || inode.has_stale_pages() && Defence::NoTimeoutOverStalePages.is_on() {
            if inode.pages != Pages::Stale {
                return Caching::Refused;
            }
            inode.pages = Pages::Dropping { version: stat.version, by: DroppedBy::Invalidation };
            return Caching::NeedsInvalidation;
        }
        // They must not seem trusted under some later right, when they may have changed.
        inode.attributes_until = inode.attributes_until.max(now + timeout + SLACK);
        Caching::Allowed
    }

    fn file_mut(&mut self, ino: Ino) -> Option<&mut File> {
        self.all.get_mut(&ino)?.file.as_mut()
    }

    pub(crate) fn size(&self, ino: Ino) -> Option<Size> {
        Some(self.all.get(&ino)?.file.as_ref()?.size)
    }

    pub(crate) fn size_mut(&mut self, ino: Ino) -> Option<&mut Size> {
        Some(&mut self.file_mut(ino)?.size)
    }

    /// `stat` may be sent. For a file, returns the kernel's size and whether it is sure to have the right mode and owner.
    pub(crate) fn observe(&mut self, now: Instant, stat: &Stat) -> Option<(Size, bool)> {
        self.all.get_mut(&stat.ino)?.observe(now, stat);
        self.file_mut(stat.ino).map(|file| (file.size, file.has_access))
    }

    /// Whether the kernel had the file's true size before this mount's call that ended with `stat`.
    pub(crate) fn has_true_size(&self, stat: &Stat) -> bool {
        let file = self.all.get(&stat.ino).and_then(|inode| inode.file.as_ref());
        file.is_some_and(|file| file.version == stat.version && file.size.is_exact())
    }

    pub(crate) fn attributes_set(&mut self, ino: Ino, is_truncate: bool) {
        if let Some(file) = self.file_mut(ino) {
            file.has_access = true;
            if is_truncate {
                file.size.truncated();
            }
        }
    }

    pub(crate) fn kernel_has(&mut self, ino: Ino, size: u64) -> bool {
        self.file_mut(ino).is_none_or(|file| {
            file.has_access = true;
            file.size.seen(size)
        })
    }

    /// If the pages are to be dropped, returns the state that they are in meanwhile.
    pub(crate) fn begin_refresh(&mut self, ino: Ino) -> Option<Pages> {
        let inode = self.all.get_mut(&ino).filter(|inode| inode.has_stale_pages())?;
        inode.pages = Pages::Dropping { version: inode.file.as_ref()?.version, by: DroppedBy::Refresh };
        Some(inode.pages)
    }

    pub(crate) fn end_refresh(&mut self, ino: Ino, pages: Option<Pages>) {
        if let Some(inode) = self.all.get_mut(&ino).filter(|inode| Some(inode.pages) == pages) {
            inode.pages.dropped_by(DroppedBy::Refresh);
        }
    }

    /// Whether the kernel may have sent a request, which reached us at `began`, before we last invalidated `ino`.
    pub(crate) fn may_discard(&self, ino: Ino, began: Instant) -> bool {
        self.discards_until.get(&ino).is_some_and(|&until| until > began)
            && Defence::NoTimeoutAfterInvalidation.is_on()
    }

    /// The timeout in a reply has begun later than was noted.
    pub(crate) fn replied_late(&mut self, now: Instant, ino: Ino) {
        self.all.get_mut(&ino).into_iter().for_each(|inode| inode.attributes_until = now + KERNEL_TTL);
    }

    pub(crate) fn has_stale_pages(&self, ino: Ino) -> bool {
        self.all.get(&ino).is_some_and(Inode::has_stale_pages)
    }

    /// Returns whether the kernel may keep the pages that it has.
    pub(crate) fn open_reader(&mut self, stat: &Stat, handle: Handle) -> bool {
        let inode = self.all.entry(stat.ino).or_default();
        inode.readers += 1;
        inode.pages.open(stat.version, handle)
    }

    pub(crate) fn read_through(&mut self, ino: Ino, handle: Handle) {
        if let Some(inode) = self.all.get_mut(&ino) {
            inode.pages.dropped_by(DroppedBy::Open(handle));
            inode.read_and_written.0 = true;
        }
    }

    pub(crate) fn written(&mut self, ino: Ino, end: u64) {
        if let Some(inode) = self.all.get_mut(&ino) {
            inode.file.iter_mut().for_each(|file| file.size.written(end));
            inode.read_and_written.1 |= inode.readers > 0;
        }
    }

    /// A page that is dropped and read again while a write is on its way lacks that write. The kernel mends this when it
    /// next sees a new mtime, unless it is the reply to a setattr that brings it.
    pub(crate) fn distrust_written_pages(&mut self, ino: Ino) {
        if let Some(inode) = self.all.get_mut(&ino).filter(|inode| inode.read_and_written == (true, true)) {
            (inode.pages, inode.read_and_written) = (Pages::Stale, (false, false));
        }
    }

    pub(crate) fn close_reader(&mut self, ino: Ino, handle: Handle) {
        if let Some(inode) = self.all.get_mut(&ino) {
            inode.pages.dropped_by(DroppedBy::Open(handle));
            inode.readers = inode.readers.saturating_sub(1);
            inode.was_open_at_eviction &= inode.readers > 0;
        }
    }

    pub(crate) fn spoil_pages(&mut self, ino: Ino) {
        if let Some(inode) = self.all.get_mut(&ino).filter(|inode| inode.pages != Pages::None) {
            inode.pages = Pages::Stale;
        }
    }

    pub(crate) fn evicted(&mut self) {
        self.all.values_mut().for_each(|inode| inode.was_open_at_eviction = inode.readers > 0);
    }

    pub(crate) fn begin_invalidation(&mut self, now: Instant, ino: Ino) -> ToDrop {
        let Some(inode) = self.all.get_mut(&ino) else { return ToDrop::default() };
        // Attributes that the kernel does not trust are left alone, since they may be out of date.
        let attributes =
            std::mem::take(&mut inode.attributes_until) > now || !Defence::SpareUntrustedAttributes.is_on();
        let must_drop = matches!(inode.pages, Pages::Dropping { by: DroppedBy::Invalidation, .. });
        if attributes || must_drop {
            self.discards_until.insert(ino, Instant(u64::MAX));
        }
        ToDrop { attributes, pages: (must_drop || attributes && inode.readers > 0).then_some(inode.pages) }
    }

    pub(crate) fn end_invalidation(&mut self, now: Instant, ino: Ino, to_drop: ToDrop) {
        if let Some(until) = self.discards_until.get_mut(&ino) {
            *until = (*until).min(now + SLACK);
        }
        if let Some(inode) = self.all.get_mut(&ino).filter(|inode| Some(inode.pages) == to_drop.pages) {
            inode.pages.dropped_by(DroppedBy::Invalidation);
        }
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.discards_until.retain(|_, until| now.since(*until) < KERNEL_TTL);
    }
}
