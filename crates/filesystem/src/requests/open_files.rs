//! All that the mount knows of its open files. Each has one [`OpenFile`], and a release is one removal from that.

pub(super) mod writes;

use std::sync::Weak;
use std::sync::atomic::{AtomicUsize, Ordering};

use deputy_client::Handle;
use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use rustc_hash::FxHashMap;

use self::writes::Writes;
use super::cached_reads::Readers;
use super::libraries::Late;
use super::openers::Hurry;
use super::vectors::{Rest, Tail};
use crate::busy_mutex::BusyMutex;

/// Requests about different files seldom share a lock.
const STRIPES: usize = 32;

#[derive(Default)]
pub(super) struct OpenFiles {
    stripes: [BusyMutex<FxHashMap<Ino, OpenFile>>; STRIPES],
    /// How many files have [`OpenFile::is_filled`] set.
    filled: AtomicUsize,
}

#[derive(Default)]
pub(super) struct OpenFile {
    descriptors: FxHashMap<Handle, Descriptor>,
    /// The descriptors that can be mapped for stores, oldest first.
    storers: Vec<Handle>,
    /// A page has been filled since the first of the `storers` was opened.
    is_filled: bool,
    /// How many descriptors have [`Descriptor::watches`] set.
    watchers: u32,
    /// How many descriptors go past the page cache.
    direct: u32,
    /// How many descriptors use the page cache.
    cached: u32,
    /// How many descriptors have [`Descriptor::readers`].
    followed: u32,
    /// The drops of pages that are under way. They keep this state though the last descriptor is closed.
    pub(super) drops: u32,
    /// The fills whose bytes may not have been sent to the kernel yet.
    pub(super) fills: Vec<Weak<()>>,
    /// The last write that was answered, and then the one that is being served.
    pub(super) tails: Vec<Tail>,
    pub(super) hurry: Hurry,
    /// Only a claimed tree uses this.
    pub(super) writes: Writes,
}

#[derive(Default)]
pub(super) struct Descriptor {
    pub(super) opener: Tid,
    /// Other mounts announce each new size for its sake.
    watches: bool,
    /// Absent until the `open` is about to be answered.
    route: Option<Route>,
    /// Present if a drop of pages must wait for the reads through it.
    pub(super) readers: Option<Readers>,
    /// It is open with `O_SYNC` or `O_DSYNC`.
    pub(super) is_syncing: bool,
    pub(super) has_shared_flock: bool,
    /// It reads a sealed file. Its `fcntl` locks are not kept, since no writer could meet them.
    pub(super) is_sealed: bool,
    pub(super) late: Option<Late>,
    pub(super) rest: Option<Rest>,
}

/// How a descriptor's reads and writes go.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Route {
    Direct,
    /// Through the page cache. If it `is_followed`, a drop of pages waits for its readers.
    Cached {
        is_followed: bool,
    },
}

impl OpenFiles {
    fn stripe(&self, ino: Ino) -> &BusyMutex<FxHashMap<Ino, OpenFile>> {
        &self.stripes[ino.0 as usize % STRIPES]
    }

    /// A file that is not open is shown as one without descriptors.
    pub(super) fn with<T>(&self, ino: Ino, act: impl FnOnce(&mut OpenFile) -> T) -> T {
        let mut files = self.stripe(ino).lock();
        let file = files.entry(ino).or_default();
        let was_filled = file.is_filled;
        let result = act(file);
        match (was_filled, file.is_filled) {
            (false, true) => _ = self.filled.fetch_add(1, Ordering::SeqCst),
            (true, false) => _ = self.filled.fetch_sub(1, Ordering::SeqCst),
            _ => {}
        }
        if file.descriptors.is_empty() && file.drops == 0 {
            files.remove(&ino);
        }
        result
    }

    /// Whether `ino` is open, and passes `test`.
    pub(super) fn is(&self, ino: Ino, test: impl FnOnce(&OpenFile) -> bool) -> bool {
        self.stripe(ino).lock().get(&ino).is_some_and(test)
    }

    /// Returns `None` if `handle` has been released.
    pub(super) fn descriptor<T>(
        &self,
        (ino, handle): (Ino, Handle),
        act: impl FnOnce(&mut Descriptor) -> T,
    ) -> Option<T> {
        self.stripe(ino).lock().get_mut(&ino)?.descriptors.get_mut(&handle).map(act)
    }

    pub(super) fn opened(&self, (ino, handle): (Ino, Handle), opener: Tid) {
        self.with(ino, |file| file.descriptors.insert(handle, Descriptor { opener, ..Default::default() }));
    }

    pub(super) fn released(&self, (ino, handle): (Ino, Handle)) -> Option<Descriptor> {
        self.with(ino, |file| file.release(handle))
    }

    /// Whether a descriptor of `ino` can be mapped for stores.
    pub(super) fn has_storers(&self, ino: Ino) -> bool {
        self.is(ino, |file| !file.storers.is_empty())
    }

    pub(super) fn is_last_storer(&self, ino: Ino, handle: Handle) -> bool {
        self.is(ino, |file| file.storers == [handle])
    }

    pub(super) fn storers(&self, ino: Ino) -> Vec<Handle> {
        self.with(ino, |file| file.storers.clone())
    }

    /// A page of `ino` is about to be filled.
    pub(super) fn begin_fill(&self, ino: Ino) {
        self.with(ino, |file| file.is_filled = !file.storers.is_empty());
    }

    /// Whether any file may have a page that is mapped for stores.
    pub(super) fn may_have_stores(&self) -> bool {
        self.filled.load(Ordering::SeqCst) > 0
    }

    /// Whether other mounts announce each new size of `ino`.
    pub(super) fn is_watched(&self, ino: Ino) -> bool {
        self.is(ino, |file| file.watchers > 0)
    }
}

impl OpenFile {
    pub(super) fn descriptors(&self) -> impl Iterator<Item = (Handle, &Descriptor)> {
        self.descriptors.iter().map(|(&handle, descriptor)| (handle, descriptor))
    }

    fn opening(&mut self, handle: Handle) -> &mut Descriptor {
        self.descriptors.get_mut(&handle).expect("the kernel releases no descriptor before it has it")
    }

    /// This and the next two are called at most once for a descriptor, before its `open` is answered.
    pub(super) fn watch(&mut self, handle: Handle) {
        self.opening(handle).watches = true;
        self.watchers += 1;
    }

    pub(super) fn allow_stores(&mut self, handle: Handle) {
        self.storers.push(handle);
    }

    pub(super) fn route(&mut self, handle: Handle, route: Route) {
        self.opening(handle).route = Some(route);
        *self.count_of(route) += 1;
        if route == (Route::Cached { is_followed: true }) {
            self.opening(handle).readers = Some(Readers::default());
            self.followed += 1;
        }
    }

    fn count_of(&mut self, route: Route) -> &mut u32 {
        if route == Route::Direct { &mut self.direct } else { &mut self.cached }
    }

    fn release(&mut self, handle: Handle) -> Option<Descriptor> {
        let descriptor = self.descriptors.remove(&handle)?;
        self.storers.retain(|&it| it != handle);
        self.is_filled &= !self.storers.is_empty();
        self.watchers -= u32::from(descriptor.watches);
        descriptor.route.into_iter().for_each(|route| *self.count_of(route) -= 1);
        self.followed -= u32::from(descriptor.readers.is_some());
        self.fills.retain(|_| self.followed > 0);
        self.tails.retain(|it| it.handle != handle);
        Some(descriptor)
    }

    pub(super) fn is_cached(&self, handle: Handle) -> bool {
        self.descriptors.get(&handle).is_some_and(|it| matches!(it.route, Some(Route::Cached { .. })))
    }

    pub(super) fn has_direct(&self) -> bool {
        self.direct > 0
    }

    /// Whether a descriptor or a drop may be using the file's pages.
    pub(super) fn uses_pages(&self) -> bool {
        self.cached + self.drops > 0
    }

    pub(super) fn has_followed_readers(&self) -> bool {
        self.followed > 0
    }
}
