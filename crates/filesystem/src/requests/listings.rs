//! Open directories. Each reads from one snapshot, taken at its first `readdir` or after a rewind.
//!
//! An offset is a position in that snapshot, so no name is skipped or repeated, whatever changes meanwhile.
//! The snapshots of one directory share what they have in common, so that many descriptors cost little more than one.

use std::collections::BTreeMap;

use deputy_client::{Handle, Stat, op};
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::{Entries, Ino, Kind, Name, Target};
use rustc_hash::FxHashMap;

use super::{Filesystem, Origin};
use crate::busy_mutex::BusyMutex;
use crate::errno::{Errno, Result};
use crate::host::Host;

/// `.` and `..` come first.
const DOTS: u64 = 2;
/// What the snapshots of a user other than root may take, beside its largest.
const MAX_BYTES_OF_USER: usize = 1 << 30;

#[derive(Default)]
pub(super) struct Listings(BusyMutex<Open>);

#[derive(Default)]
struct Open {
    /// Each with its number among all that have been taken.
    by_handle: FxHashMap<Handle, (u64, Listing)>,
    by_dir: BTreeMap<(Ino, u64), Handle>,
    taken: u64,
    /// The costs of each user's snapshots. None is zero.
    costs: FxHashMap<u32, usize>,
    /// The directory that each thread has just opened, until that asks for any attributes.
    unseen: FxHashMap<Tid, (NodeId, Handle)>,
}

impl Open {
    /// With its number.
    fn latest(&self, dir: Ino, except: Handle) -> Option<(u64, Entries)> {
        let (&(_, number), handle) =
            self.by_dir.range((dir, 0)..=(dir, u64::MAX)).rfind(|(_, it)| **it != except)?;
        Some((number, self.by_handle[handle].1.entries.clone()))
    }

    fn remove(&mut self, handle: Handle) {
        let Some((number, Listing { dir, user, cost, .. })) = self.by_handle.remove(&handle) else { return };
        self.by_dir.remove(&(dir, number));
        self.charge(user, |sum| sum - cost);
        // The next one may share any of it.
        let next = self.by_dir.range((dir, number)..=(dir, u64::MAX)).next();
        if let Some((_, heir)) = next.and_then(|(_, handle)| self.by_handle.get_mut(handle)) {
            let (user, more) = (heir.user, cost.min(heir.entries.wire_bytes() - heir.cost));
            heir.cost += more;
            self.charge(user, |sum| sum + more);
        }
    }

    fn charge(&mut self, user: u32, change: impl FnOnce(usize) -> usize) {
        let sum = change(self.costs.remove(&user).unwrap_or(0));
        self.costs.extend((sum > 0).then_some((user, sum)));
    }

    fn has_room_for(&self, new: &Listing, max_bytes: usize) -> bool {
        let sum = self.costs.get(&new.user).unwrap_or(&0) + new.cost;
        let own = self.by_handle.values().filter(|(_, it)| it.user == new.user).map(|(_, it)| it.cost);
        new.user == 0 || sum <= max_bytes || sum - own.fold(new.cost, usize::max) <= max_bytes
    }
}

impl Listings {
    fn keep(&self, handle: Handle, mut listing: Listing, max_bytes: usize) -> Result<()> {
        // Comparing takes a while, so it is done without the lock.
        let latest = self.0.lock().latest(listing.dir, handle);
        let beyond = latest.map(|(number, latest)| {
            listing.entries.share_with(&latest);
            (number, listing.entries.bytes_beyond(&latest))
        });
        let open = &mut *self.0.lock();
        open.remove(handle);
        if let Some((number, cost)) = beyond
            && open.by_dir.contains_key(&(listing.dir, number))
        {
            listing.cost = cost;
        }
        if !open.has_room_for(&listing, max_bytes) {
            return Err(Errno::NOMEM);
        }
        open.charge(listing.user, |sum| sum + listing.cost);
        open.taken += 1;
        open.by_dir.insert((listing.dir, open.taken), handle);
        open.by_handle.insert(handle, (open.taken, listing));
        Ok(())
    }
}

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
    user: u32,
    /// At least the bytes that it does not share with an earlier snapshot.
    cost: usize,
}

impl Listing {
    fn new(dir: Ino, parent: Ino, entries: Entries, user: u32) -> Listing {
        Listing { dir, parent, cost: entries.wire_bytes(), entries, bookmark: Default::default(), user }
    }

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

impl<H: Host> Filesystem<H> {
    pub async fn opendir(&self, origin: Origin, dir: NodeId) -> Result<Handle> {
        let handle = self.call(origin.about(dir), op::OpenDir { dir: self.ino(dir) }).await?;
        self.listings.0.lock().unseen.insert(origin.request.thread, (dir, handle));
        Ok(handle)
    }

    pub async fn fsyncdir(&self, origin: Origin, dir: NodeId, handle: Handle) -> Result<()> {
        Box::pin(self.follow_stores_in(origin, self.ino(dir))).await?;
        // There the kernel opens directories by itself, so they have no handles.
        if self.is_claimed() {
            return self.call(origin, op::SyncAll {}).await;
        }
        self.call(origin, op::Fsync { handle }).await
    }

    /// For a getattr of `node` that has found `stat`. One that follows an `opendir` is nearly always an `fstat`, which `tar` and
    /// its like compare with later ones. So that is worth a question to each writer. Returns whether it has asked them.
    pub(super) async fn learn_times(&self, origin: Origin, node: NodeId, stat: &Stat) -> Result<bool> {
        if stat.attr.kind != Kind::Dir {
            return Ok(false);
        }
        let opened = self.listings.0.lock().unseen.remove(&origin.request.thread);
        let is_due = stat.may_be_changing() && opened.is_some_and(|(dir, _)| dir == node);
        if is_due {
            Box::pin(self.call(origin.about(node), op::LearnTimes { dir: stat.ino })).await?;
        }
        Ok(is_due)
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
        if self.is_claimed() {
            return Box::pin(self.claimed_readdir(origin, self.ino(dir), offset, add)).await;
        }
        if let Some((_, listing)) = self.listings.0.lock().by_handle.get_mut(&handle).filter(|_| offset > 0) {
            listing.fill(offset, add);
            return Ok(());
        }
        let dir = self.ino(dir);
        let deputy_client::Listing { parent, entries, .. } = self.call(origin, op::List { dir }).await?;
        let mut listing = Listing::new(dir, parent, entries, origin.uid);
        listing.fill(offset, add);
        self.listings.keep(handle, listing, MAX_BYTES_OF_USER)
    }

    pub fn releasedir(&self, handle: Handle) {
        let mut open = self.listings.0.lock();
        open.remove(handle);
        open.unseen.retain(|_, (_, unseen)| *unseen != handle);
        drop(open);
        self.host.close(handle);
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{decode, encode};
    use rustc_hash::FxHashSet;

    use super::*;

    #[test]
    fn a_user_whose_snapshots_take_too_much_gets_no_more_until_it_closes_some_and_others_do() {
        let (dir, listings) = (Ino(2), Listings::default());
        // Each takes a thousand bytes.
        let keep = |handle: u64, version: u64, user| {
            let mut entries = Entries::default();
            for number in 0..10 {
                entries.insert(
                    format!("{number}{version:087}").as_bytes(),
                    Target { ino: Ino(3), kind: Kind::File },
                );
            }
            listings.keep(Handle(handle), Listing::new(dir, dir, entries, user), 3000)
        };
        for version in 0..4 {
            // The one that stays has cost nothing at first.
            assert_eq!([keep(99, version, 1), keep(version, version, 1)], [Ok(()); 2]);
            listings.0.lock().remove(Handle(99));
        }
        assert_eq!([keep(4, 4, 1), keep(5, 5, 2)], [Err(Errno::NOMEM), Ok(())]);
        (10..20).for_each(|handle| keep(handle, handle, 0).unwrap());
        listings.0.lock().remove(Handle(0));
        assert_eq!(keep(4, 4, 1), Ok(()));
        (0..20).for_each(|handle| listings.0.lock().remove(Handle(handle)));
        assert!(listings.0.lock().costs.is_empty());
    }

    #[test]
    fn many_descriptors_on_a_changing_directory_cost_little_more_than_one() {
        const NAMES: u64 = 3000;
        let (dir, target) = (Ino(2), Target { ino: Ino(3), kind: Kind::File });
        let (listings, mut entries) = (Listings::default(), Entries::default());
        (0..NAMES).for_each(|number| entries.insert(format!("{number:0250}").as_bytes(), target));
        for number in 0..100 {
            entries.insert(format!("{:0250}+", number * 29).as_bytes(), target);
            // Each glimpse is decoded afresh.
            let entries = decode(&encode(&entries)).unwrap();
            listings.keep(Handle(number), Listing::new(dir, dir, entries, 1), 1 << 20).unwrap();
            if number % 2 == 1 {
                listings.0.lock().remove(Handle(number));
            }
        }
        let open = listings.0.lock();
        let mut copies = FxHashSet::default();
        for (handle, (_, listing)) in &open.by_handle {
            assert_eq!(listing.entries.iter().count() as u64, NAMES + handle.0 + 1);
            copies.extend(listing.entries.iter().map(|(name, _)| name.as_ptr()));
        }
        assert!((copies.len() as u64) < NAMES * 3 / 2, "{} copies of names", copies.len());
        assert_eq!(open.by_dir.len(), 50);
    }
}
