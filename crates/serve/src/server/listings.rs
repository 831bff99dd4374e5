//! Open directories. Each reads from one snapshot, taken at its first `readdir` or after a rewind.
//!
//! An offset is a position in that snapshot, so no name is skipped or repeated, whatever changes meanwhile.

use deputy_client::{Found, Handle, LookupResult, op};
use deputy_kernel_cache::{Dentry, NodeId, Reply};
use deputy_proto::{Entries, Ino, Kind, Name, Place, Target};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::names::describe;
use super::{Origin, Server};
use crate::errno::Result;
use crate::host::Host;
use crate::reply::{Cacheable, ListedEntry};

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

    /// The same, with the answers to the lookups that are likely to follow, where those cost no question.
    /// `fits` says whether the reply has room for one more entry with that name.
    pub async fn readdirplus(
        &self,
        origin: Origin,
        dir: NodeId,
        handle: Handle,
        offset: u64,
        mut fits: impl FnMut(&[u8]) -> bool,
    ) -> Result<Cacheable<Vec<ListedEntry>>> {
        let mut entries = Vec::new();
        let add = |DirEntry { name, target, next }: DirEntry<'_>| {
            let name = Name::new(name).filter(|name| fits(name));
            name.map(|name| entries.push(ListedEntry { name, target, next, entry: None })).is_some()
        };
        self.readdir(origin, dir, handle, offset, add).await?;
        let mut answers = Vec::with_capacity(entries.len());
        if self.host.holds(self.ino(dir)) {
            for entry in &entries {
                answers.push(self.look_up_if_held(origin, self.ino(dir), entry).await);
            }
        }
        let say = |cache: &mut Reply<'_>| {
            for (listed, found) in entries.iter_mut().zip(answers) {
                let dentry = Dentry { parent: dir, name: listed.name.clone() };
                listed.entry = found.and_then(|found| Some(describe(cache.listed(dentry, &found)?, &found)));
            }
            entries
        };
        Ok(self.reply(origin, say).await)
    }

    /// The snapshot may be old, so the name is looked up anew.
    async fn look_up_if_held(&self, origin: Origin, dir: Ino, entry: &ListedEntry) -> Option<Found> {
        if entry.target.kind == Kind::Dir || !self.host.holds(entry.target.ino) {
            return None;
        }
        match self.call(origin, op::Lookup { place: Place { dir, name: entry.name.clone() } }).await {
            Ok(LookupResult::Found(found)) if found.stat.ino == entry.target.ino => Some(found),
            _ => None,
        }
    }

    pub fn releasedir(&self, handle: Handle) {
        self.listings.0.lock().remove(&handle);
        self.host.close(handle);
    }
}
