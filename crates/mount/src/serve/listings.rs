//! Open directories. Each reads from one snapshot, taken at its first `readdir` or after a rewind.
//!
//! An offset is a position in that snapshot, so no name is skipped or repeated, whatever changes meanwhile.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use deputy_client::{Handle, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Entries, Ino, Kind, Name, Target};
use fuser::{FileHandle, FopenFlags, INodeNo, ReplyDirectory, ReplyOpen};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Mount, Origin};
use crate::kernel::file_type;

/// `.` and `..` come first.
const DOTS: u64 = 2;

#[derive(Default)]
pub(super) struct Listings(Mutex<FxHashMap<Handle, Listing>>);

struct Listing {
    dir: Ino,
    parent: Ino,
    entries: Entries,
    /// The entry at which the latest reply began, and its index. The kernel may not have used the
    /// whole reply, so the next request starts anywhere from there on.
    bookmark: (Name, usize),
}

impl Listing {
    fn fill(&mut self, offset: u64, reply: &mut ReplyDirectory) {
        let index = usize::try_from(offset.saturating_sub(DOTS)).unwrap_or(usize::MAX);
        if index < self.bookmark.1 {
            self.bookmark = Default::default();
        }
        let mut entries = self.entries.iter_from(&self.bookmark.0).skip(index - self.bookmark.1).peekable();
        if let Some(name) = entries.peek().and_then(|(name, _)| Name::new(name)) {
            self.bookmark = (name, index);
        }
        let dots = [(&b"."[..], self.dir), (b"..", self.parent)];
        let dots = dots.into_iter().map(|(name, ino)| (name, Target { ino, kind: Kind::Dir }));
        let mut next = offset;
        for (name, target) in dots.skip(offset.min(DOTS) as usize).chain(entries) {
            next += 1;
            if reply.add(INodeNo(target.ino.0), next, file_type(target.kind), OsStr::from_bytes(name)) {
                break;
            }
        }
    }
}

impl Mount {
    pub(super) fn opendir(&'static self, origin: Origin, dir: NodeId, reply: ReplyOpen) {
        self.call(origin.about(dir), op::OpenDir { dir: self.cache.ino(dir) }, |outcome| match outcome {
            Ok(handle) => reply.opened(FileHandle(handle.0), FopenFlags::empty()),
            Err(errno) => reply.error(errno),
        });
    }

    pub(super) fn readdir(
        &'static self,
        origin: Origin,
        dir: Ino,
        handle: Handle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let mut listings = self.listings.0.lock();
        if let Some(listing) = listings.get_mut(&handle).filter(|_| offset > 0) {
            listing.fill(offset, &mut reply);
            drop(listings);
            return reply.ok();
        }
        drop(listings);
        self.call(origin, op::List { dir }, move |outcome| {
            let deputy_client::Listing { parent, entries } = or_refuse!(outcome, reply);
            let mut listing = Listing { dir, parent, entries, bookmark: Default::default() };
            listing.fill(offset, &mut reply);
            self.listings.0.lock().insert(handle, listing);
            reply.ok();
        });
    }

    pub(super) fn closedir(&self, handle: Handle) {
        self.listings.0.lock().remove(&handle);
        self.driver.close(handle);
    }
}
