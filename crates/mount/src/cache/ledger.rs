//! What the kernel has been told, and for how long it may believe it.
//!
//! Inodes are listed until the kernel forgets them, names only until their timeouts have passed.

use std::time::Duration;

use deputy_client::{Handle, Stat};
use deputy_proto::{Ino, Instant, Kind, Name, Place};
use rustc_hash::FxHashMap;

use super::pages::{Dropper, Pages};
use super::purge::Queue;
use super::{FRONT_CACHE, SLACK};
use crate::task::Task;

#[derive(Default)]
pub(crate) struct Ledger {
    inodes: FxHashMap<Ino, Inode>,
    /// By directory: present and absent names, and until when each may be believed.
    names: FxHashMap<Ino, Vec<(Name, Instant)>>,
    /// Each thread's latest answer. It waits for each, so it has filed all earlier ones.
    handouts: FxHashMap<Task, Handout>,
    /// Directories that may hold a stale name until then.
    quarantined: FxHashMap<Ino, Instant>,
    /// Files whose attributes we have expired. The kernel may discard the answer to a call begun before then.
    unsettled: FxHashMap<Ino, Instant>,
    next_sweep: Instant,
    pub(super) queue: Queue,
}

#[derive(Default)]
struct Inode {
    /// References that the kernel has yet to give back.
    lookups: u64,
    attributes_until: Instant,
    pages: Pages,
    /// Open descriptors that can read or map the pages.
    readers: u32,
    /// One of those was open at an eviction, so each read must ask whether it has failed for good.
    in_doubt: bool,
    /// Where the kernel has it, if it is a directory.
    parent: Option<Ino>,
    has_heard_of_move: bool,
}

impl Inode {
    /// With no reader they do no harm, since the next `open` drops them.
    fn has_stale_pages(&self) -> bool {
        self.readers > 0 && !self.pages.are_good()
    }
}

/// The inodes of which an answer said something that may be cached.
#[derive(Clone, Copy, Default)]
pub(super) struct Handout {
    dir: Option<Ino>,
    ino: Option<Ino>,
    until: Instant,
}

impl Handout {
    pub(super) fn inodes(self) -> impl Iterator<Item = Ino> {
        self.dir.into_iter().chain(self.ino)
    }
}

/// What a purge of one inode has to do.
pub(super) struct Cached {
    /// Threads that may not have filed their answers yet.
    pub(super) recipients: Vec<Task>,
    pub(super) names: Vec<Name>,
    pub(super) attributes: bool,
    pub(super) pages: Option<Pages>,
}

impl Ledger {
    /// `age` is how long ago the core may have answered, or `None` if nothing is to be cached.
    pub(super) fn answer(&mut self, task: Task, now: Instant, age: Option<Duration>) -> Answer<'_> {
        if now >= self.next_sweep {
            self.sweep(now);
        }
        Answer { ledger: self, task, now, age, handout: Handout::default(), queued_work: false }
    }

    /// Returns whether that was the kernel's last reference.
    pub(crate) fn forget(&mut self, ino: Ino, lookups: u64) -> bool {
        let Some(inode) = self.inodes.get_mut(&ino) else { return false };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        inode.lookups == 0 && self.inodes.remove(&ino).is_some()
    }

    /// Where the kernel may still have a directory that has been found in `parent`, if that is elsewhere.
    pub(crate) fn former_parent(&self, dir: Ino, parent: Ino) -> Option<Ino> {
        self.inodes.get(&dir)?.parent.filter(|&former| former != parent)
    }

    /// The kernel is being told of the move with nothing seen in its way. If it fails all the same, it
    /// asks once more, and that answer needs the same care.
    pub(crate) fn telling_of_move(&mut self, dir: Ino, parent: Ino) {
        if let Some(inode) = self.inodes.get_mut(&dir) {
            inode.has_heard_of_move ^= true;
            if !inode.has_heard_of_move {
                inode.parent = Some(parent);
            }
        }
    }

    /// A request has come through `handle`, so its `open` has finished.
    pub(crate) fn heard_from(&mut self, ino: Ino, handle: Handle) {
        if let Some(inode) = self.inodes.get_mut(&ino) {
            inode.pages.dropped_by(Dropper::Open(handle));
        }
    }

    /// Undoes [`Answer::reader`].
    pub(crate) fn reader_closed(&mut self, ino: Ino, handle: Handle) {
        if let Some(inode) = self.inodes.get_mut(&ino) {
            inode.pages.dropped_by(Dropper::Open(handle));
            inode.readers = inode.readers.saturating_sub(1);
            inode.in_doubt &= inode.readers > 0;
        }
    }

    /// What the kernel had cached ran out with the lease. Only open files need minding.
    pub(crate) fn evicted(&mut self) {
        self.inodes.values_mut().for_each(|inode| inode.in_doubt = inode.readers > 0);
    }

    /// The threads that have lately been told of names or attributes.
    pub(crate) fn recent_tasks(&self) -> Vec<Task> {
        self.handouts.keys().copied().collect()
    }

    pub(crate) fn inodes(&self) -> usize {
        self.inodes.len()
    }

    pub(super) fn quarantine(&mut self, handout: Handout, until: Instant) {
        self.quarantined.extend(handout.dir.map(|dir| (dir, until)));
    }

    /// Hands over the duty to expire what the kernel has of `ino`.
    pub(super) fn take(&mut self, ino: Ino, now: Instant) -> Cached {
        let concerns = |handout: &Handout| handout.inodes().any(|other| other == ino);
        let recipients: Vec<Task> =
            self.handouts.iter().filter(|(_, handout)| concerns(handout)).map(|(&task, _)| task).collect();
        let names = self.names.remove(&ino).unwrap_or_default().into_iter();
        let names = names.filter(|&(_, until)| until > now).map(|(name, _)| name).collect();
        let mut cached = Cached { recipients, names, attributes: false, pages: None };
        let Some(inode) = self.inodes.get_mut(&ino) else { return cached };
        // Attributes that the kernel does not trust are left alone, since their size may be out of date.
        cached.attributes = std::mem::take(&mut inode.attributes_until) > now;
        let must_drop = matches!(inode.pages, Pages::Dropping { by: Dropper::Purge, .. });
        cached.pages = (must_drop || cached.attributes && inode.readers > 0).then_some(inode.pages);
        let is_dir = inode.parent.is_some() || ino == Ino::ROOT;
        if (cached.attributes || must_drop) && !is_dir {
            self.unsettled.insert(ino, Instant(u64::MAX));
        }
        cached
    }

    /// Ends the work that [`take`](Self::take) began.
    pub(super) fn expired(&mut self, ino: Ino, cached: &Cached, now: Instant) {
        if let Some(until) = self.unsettled.get_mut(&ino) {
            *until = (*until).min(now + SLACK);
        }
        if let Some(inode) = self.inodes.get_mut(&ino).filter(|inode| Some(inode.pages) == cached.pages) {
            inode.pages.dropped_by(Dropper::Purge);
        }
    }

    fn sweep(&mut self, now: Instant) {
        self.next_sweep = now + FRONT_CACHE;
        self.names.retain(|_, names| {
            names.retain(|&(_, until)| until > now);
            !names.is_empty()
        });
        self.handouts.retain(|_, handout| handout.until > now);
        self.quarantined.retain(|_, until| *until > now);
        self.unsettled.retain(|_, until| now.since(*until) < FRONT_CACHE);
    }
}

/// One reply in the making. Each method notes what the reply will say, and most return its timeout.
pub(crate) struct Answer<'a> {
    ledger: &'a mut Ledger,
    task: Task,
    now: Instant,
    age: Option<Duration>,
    handout: Handout,
    queued_work: bool,
}

impl Answer<'_> {
    /// `ttl` is the core's.
    pub(crate) fn name(&mut self, place: Place, ttl: Duration) -> Duration {
        let ttl = self.shorten(ttl);
        if !ttl.is_zero() {
            self.believed(place);
        }
        ttl
    }

    /// The kernel will believe this name for a while, even if the reply has no say in that.
    pub(crate) fn believed(&mut self, place: Place) {
        self.handout.dir = Some(place.dir);
        let names = self.ledger.names.entry(place.dir).or_default();
        // A create follows a lookup of the same name.
        names.pop_if(|(last, _)| *last == place.name);
        names.push((place.name, self.now + FRONT_CACHE));
    }

    /// Attributes that come with a name in `dir`, and so give the kernel a reference.
    pub(crate) fn reference(&mut self, dir: Ino, stat: &Stat) -> Duration {
        let inode = self.ledger.inodes.entry(stat.ino).or_default();
        inode.lookups += 1;
        if stat.attr.kind == Kind::Dir {
            inode.parent.get_or_insert(dir);
        }
        self.attributes(stat)
    }

    pub(crate) fn attributes(&mut self, stat: &Stat) -> Duration {
        let is_withheld = self.quarantine(stat.ino).is_some() || self.is_unsettled(stat.ino);
        let ttl = if is_withheld { Duration::ZERO } else { self.shorten(stat.ttl) };
        let inode = self.ledger.inodes.entry(stat.ino).or_default();
        inode.pages.observe(stat.version);
        if ttl.is_zero() {
            return ttl;
        }
        self.handout.ino = Some(stat.ino);
        // A read uses cached pages unasked for as long as it has attributes.
        if inode.in_doubt || inode.has_stale_pages() {
            if inode.pages == Pages::Stale {
                inode.pages = Pages::Dropping { version: stat.version, by: Dropper::Purge };
                self.ledger.queue.push(stat.ino, None);
                self.queued_work = true;
            }
            return Duration::ZERO;
        }
        // A file's must not seem trusted under some later right, when its size may have changed.
        let lifetime = if stat.attr.kind == Kind::File { ttl + SLACK } else { FRONT_CACHE };
        inode.attributes_until = inode.attributes_until.max(self.now + lifetime);
        ttl
    }

    /// A descriptor that can read. Returns whether the kernel may keep the pages that it has.
    pub(crate) fn reader(&mut self, stat: &Stat, handle: Handle) -> bool {
        let inode = self.ledger.inodes.entry(stat.ino).or_default();
        inode.readers += 1;
        inode.pages.open(stat.version, handle)
    }

    /// Whether the kernel may have begun this call before we last expired the attributes of `ino`.
    pub(crate) fn is_unsettled(&self, ino: Ino) -> bool {
        let age = self.age.unwrap_or_default();
        self.ledger.unsettled.get(&ino).is_some_and(|&until| until > self.now || self.now.since(until) < age)
    }

    pub(crate) fn has_stale_pages(&self, ino: Ino) -> bool {
        self.ledger.inodes.get(&ino).is_some_and(Inode::has_stale_pages)
    }

    /// How much longer the kernel must be kept from using the names in `dir`.
    pub(crate) fn quarantine(&self, dir: Ino) -> Option<Duration> {
        self.ledger
            .quarantined
            .get(&dir)
            .filter(|&&until| until > self.now)
            .map(|until| until.since(self.now))
    }

    /// Also returns whether there is now work for a purge.
    pub(super) fn finish(mut self) -> (Handout, bool) {
        self.handout.until = self.now + FRONT_CACHE;
        self.ledger.handouts.insert(self.task, self.handout);
        (self.handout, self.queued_work)
    }

    fn shorten(&self, ttl: Duration) -> Duration {
        self.age.map_or(Duration::ZERO, |age| ttl.min(FRONT_CACHE).saturating_sub(age + SLACK))
    }
}
