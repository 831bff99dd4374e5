//! Open directories. Each reads from one snapshot, taken at its first `readdir` or after a rewind.
//!
//! An offset is a position in that snapshot, so no name is skipped or repeated, whatever changes meanwhile.

use deputy_client::{Handle, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Entries, Ino, Kind, Name, Target};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Origin, Server};
use crate::errno::Result;
use crate::host::Host;

/// `.` and `..` come first.
const DOTS: u64 = 2;

#[derive(Default)]
pub(super) struct Listings(Mutex<FxHashMap<Handle, Listing>>);

#[derive(Clone, Copy, Debug)]
pub struct DirEntry<'a> {
    pub name: &'a [u8],
    pub target: Target,
    /// The offset of the entry after it.
    pub next: u64,
}

struct Listing {
    dir: Ino,
    parent: Ino,
    entries: Entries,
    /// The entry at which the latest reply began, and its index. The kernel may not have used the
    /// whole reply, so the next request starts anywhere from there on.
    bookmark: (Name, usize),
}

impl Listing {
    fn fill(&mut self, offset: u64, mut add: impl FnMut(DirEntry<'_>) -> bool) {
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
        for ((name, target), next) in dots.skip(offset.min(DOTS) as usize).chain(entries).zip(offset + 1..) {
            if !add(DirEntry { name, target, next }) {
                break;
            }
        }
    }
}

impl<H: Host> Server<H> {
    pub async fn opendir(&self, origin: Origin, dir: NodeId) -> Result<Handle> {
        self.call(origin.about(dir), op::OpenDir { dir: self.ino(dir) }).await
    }

    /// `add` puts an entry into the reply, and says whether it fitted.
    pub async fn readdir(
        &self,
        origin: Origin,
        dir: NodeId,
        handle: Handle,
        offset: u64,
        add: impl FnMut(DirEntry<'_>) -> bool,
    ) -> Result<()> {
        if let Some(listing) = self.listings.0.lock().get_mut(&handle).filter(|_| offset > 0) {
            listing.fill(offset, add);
            return Ok(());
        }
        let dir = self.ino(dir);
        let deputy_client::Listing { parent, entries } = self.call(origin, op::List { dir }).await?;
        let mut listing = Listing { dir, parent, entries, bookmark: Default::default() };
        listing.fill(offset, add);
        self.listings.0.lock().insert(handle, listing);
        Ok(())
    }

    pub fn releasedir(&self, handle: Handle) {
        self.listings.0.lock().remove(&handle);
        self.host.close(handle);
    }
}
