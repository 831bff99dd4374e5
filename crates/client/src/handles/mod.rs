//! Open files and directories, and what the shard has been told of them: pins and advisory locks.

mod custody;
mod held_locks;
mod lock_line;
mod mapped;
mod suspended;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Attr, Extents, Ino, Instant, LockOwner, OpenMode, ShardId};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

pub(crate) use self::custody::Custodies;
pub(crate) use self::held_locks::HeldLocks;
pub(crate) use self::lock_line::{LockLine, Unlock};
pub(crate) use self::mapped::MappedFile;
use self::suspended::Suspended;
use self::watches::Watches;
use crate::api::{FsError, Handle, WriterId};
use crate::stream::Area;

#[derive(Default)]
pub(crate) struct Handles {
    descriptors: FxHashMap<Handle, Descriptor>,
    /// Has an entry for exactly those files that have a descriptor. Directories have none.
    files: FxHashMap<Ino, OpenFile>,
    /// Those of `files` whose rights must be regained: a forfeit has suspended their modes, or their session has ended.
    /// So must those of removed directories that may be in use.
    suspended: BTreeMap<Ino, Suspended>,
    next_suspended: Option<Ino>,
    /// Those that have kept their pages meanwhile, and have come back with other bytes.
    outdated: Vec<Ino>,
    watches: Watches,
    last: u64,
    /// How many of `descriptors` allow stores through a mapping.
    storing: usize,
    /// The same by their openers, and by the areas of their files.
    storing_by: BTreeSet<(Option<WriterId>, Area, Handle)>,
    /// These three may outlive their descriptors.
    custodies: Custodies,
    held_locks: HeldLocks,
    lock_line: LockLine,
}

#[derive(Clone, Copy)]
pub(crate) struct Descriptor {
    pub(crate) ino: Ino,
    pub(crate) is_dir: bool,
    pub(crate) opener: u32,
    /// Whether it allows stores through a mapping.
    pub(crate) may_store: bool,
    /// If so, whose those are, and where.
    stores: (Option<WriterId>, Area),
    /// Whether it allows mappings that only read.
    only_loads: bool,
    /// Another client had reserved the file when it was opened, and is not known to have let go.
    pub(crate) is_barred: bool,
    /// Whether it was opened to run a program. Its mode says so only while that keeps writers out.
    runs: bool,
    /// A loss has [hit it](Handles::mark_lost), or its mode was violated. That is final.
    pub(crate) has_lost: bool,
}

/// What the descriptors of one file share.
#[derive(Default)]
struct OpenFile {
    modes: SmallVec<[(Handle, OpenMode); 1]>,
    /// What the shard has been told. With a pin, it keeps the file for this session even if that holds no right on it.
    pin: Option<OpenMode>,
    /// Present once a descriptor has allowed stores through a mapping.
    mapped: Option<Box<MappedFile>>,
    /// The users other than root who have had a page filled through a descriptor that allows stores, whoever has opened that.
    mappers: BTreeSet<u32>,
    /// A write-back waits, as for the right to write. Another client's write would make its page stale.
    stores_wait: bool,
    /// If it is being run, its extents and size when this client last held it.
    program: Option<Box<(Extents, u64)>>,
    last_write_end: u64,
    /// It was made without a name, and may be given its first.
    is_linkable: bool,
    /// Everyone who may hold a lock on it, with each descriptor that they have taken one through.
    lockers: BTreeSet<(LockOwner, Handle)>,
    /// The client's work count when the first of them did.
    work_before_locks: u64,
}

/// What the shard must hear after a file's descriptor is closed.
#[derive(Debug, PartialEq)]
pub(crate) enum Closed {
    /// Others remain. If they allow less than the pin says, this is the new pin.
    Shared {
        new_pin: Option<OpenMode>,
    },
    Last {
        was_pinned: bool,
    },
}

impl Descriptor {
    fn new(ino: Ino) -> Descriptor {
        let (is_dir, opener, may_store, stores, only_loads, is_barred, runs, has_lost) = Default::default();
        Descriptor { ino, is_dir, opener, may_store, stores, only_loads, is_barred, runs, has_lost }
    }
}

impl OpenFile {
    /// Of all its descriptors together.
    fn mode(&self) -> OpenMode {
        self.modes.iter().fold(OpenMode::READ, |all, &(_, mode)| all.union(mode))
    }

    /// Stores that wait keep others out as if they had reserved the file already, unless its mode `elsewhere` forbids that.
    fn mode_to_pin(&self, elsewhere: OpenMode) -> OpenMode {
        let (mode, reserved) = (self.mode(), OpenMode::MAP_WRITE);
        let keeps_out = self.stores_wait && mode.writes && !reserved.is_text_busy(elsewhere);
        if keeps_out { mode.union(reserved) } else { mode }
    }

    /// Returns `mode` if the shard has yet to hear of it.
    fn set_pin(&mut self, mode: OpenMode) -> Option<OpenMode> {
        (self.pin.replace(mode) != Some(mode)).then_some(mode)
    }
}

impl Handles {
    pub(crate) fn open_file(&mut self, ino: Ino, mode: OpenMode) -> Handle {
        let (may_store, runs) = (mode.reserves(), mode.executes);
        let only_loads = !mode.writes && !runs;
        let handle = self.add(Descriptor { may_store, only_loads, runs, ..Descriptor::new(ino) });
        let file = self.files.entry(ino).or_default();
        // Nothing is reserved until a page is filled.
        let maps = mode.maps.filter(|_| may_store && file.mode().reserves());
        file.modes.push((handle, OpenMode { maps, ..mode }));
        if may_store {
            self.storing += 1;
            file.mapped.get_or_insert_default();
        }
        handle
    }

    pub(crate) fn open_dir(&mut self, ino: Ino) -> Handle {
        self.add(Descriptor { is_dir: true, ..Descriptor::new(ino) })
    }

    pub(crate) fn is_reserved(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| file.mode().reserves())
    }

    /// Its pages can take stores from now on, and until no descriptor is left that allows those. Takes the right to write.
    pub(crate) fn reserve(&mut self, ino: Ino) {
        let modes = self.files.get_mut(&ino).into_iter().flat_map(|file| &mut file.modes);
        modes.filter(|(it, _)| self.descriptors[it].may_store).for_each(|(_, it)| *it = OpenMode::MAP_WRITE);
    }

    pub(crate) fn set_stores_wait(&mut self, handle: Handle, stores_wait: bool) {
        let file = self
            .descriptors
            .get(&handle)
            .filter(|it| it.may_store)
            .and_then(|it| self.files.get_mut(&it.ino));
        file.into_iter().for_each(|file| file.stores_wait = stores_wait);
    }

    pub(crate) fn set_barred(&mut self, handle: Handle, is_barred: bool) {
        self.descriptors.entry(handle).and_modify(|it| it.is_barred = is_barred);
    }

    pub(crate) fn set_opener(&mut self, handle: Handle, uid: u32) {
        self.descriptors.entry(handle).and_modify(|it| it.opener = uid);
    }

    /// For a descriptor that allows stores.
    pub(crate) fn note_storer(&mut self, handle: Handle, writer: Option<WriterId>, area: Area) {
        self.descriptors.entry(handle).and_modify(|it| it.stores = (writer, area));
        self.storing_by.insert((writer, area, handle));
    }

    /// Those whose stores a page of `ino` may have.
    pub(crate) fn writers_of_stores(&self, ino: Ino) -> impl Iterator<Item = Option<WriterId>> {
        self.descriptors_of(ino).filter(|it| it.may_store).map(|it| it.stores.0)
    }

    /// Whether the kernel may have stores by `writer` in an area other than `spared`. An unknown writer may be any.
    pub(crate) fn may_have_stores_by(&self, writer: Option<WriterId>, spared: Option<Area>) -> bool {
        let counts = |&(_, area, _): &(_, Area, _)| Some(area) != spared;
        let has_any = |writer| {
            let own = (writer, None, Handle(0))..=(writer, Some(Ino(u64::MAX)), Handle(u64::MAX));
            let mut own = self.storing_by.range(own);
            own.next().into_iter().chain(own.next_back()).any(counts)
        };
        if writer.is_some() { has_any(writer) || has_any(None) } else { self.storing_by.iter().any(counts) }
    }

    /// Root is left out, since a mount makes faults of its own when it reads a caller's memory.
    pub(crate) fn note_mapper(&mut self, ino: Ino, uid: u32) {
        self.files.entry(ino).and_modify(|file| file.mappers.extend((uid != 0).then_some(uid)));
    }

    fn descriptors_of(&self, ino: Ino) -> impl Iterator<Item = &Descriptor> {
        self.files.get(&ino).into_iter().flat_map(|file| &file.modes).map(|(it, _)| &self.descriptors[it])
    }

    /// The users whose stores a page of `ino` may have.
    pub(crate) fn storers(&self, ino: Ino) -> impl Iterator<Item = u32> {
        let mappers = self.files.get(&ino).into_iter().flat_map(|file| &file.mappers).copied();
        self.descriptors_of(ino).filter(|it| it.may_store).map(|it| it.opener).chain(mappers)
    }

    /// Those, and all who may have seen such stores. `None` if root may have stored, whose programs can go on as any user.
    /// Root is left out where it only reads, or any user could stop it, and at its next store everybody.
    pub(crate) fn users(&self, ino: Ino) -> Option<BTreeSet<u32>> {
        let openers = self.descriptors_of(ino).map(|it| it.opener).filter(|&uid| uid != 0);
        self.storers(ino).all(|uid| uid != 0).then(|| self.storers(ino).chain(openers).collect())
    }

    fn add(&mut self, descriptor: Descriptor) -> Handle {
        self.last += 1;
        self.descriptors.insert(Handle(self.last), descriptor);
        Handle(self.last)
    }

    /// Returns `None` unless it was a file's.
    #[inline]
    pub(crate) fn close(&mut self, handle: Handle) -> Option<(Ino, Closed)> {
        let Descriptor { ino, may_store, stores, .. } =
            self.descriptors.remove(&handle).filter(|it| !it.is_dir)?;
        if may_store {
            self.storing -= 1;
            self.storing_by.remove(&(stores.0, stores.1, handle));
        }
        let file = self.files.get_mut(&ino).expect("every open file has an entry");
        file.modes.retain(|(open, _)| *open != handle);
        if !file.modes.is_empty() {
            file.stores_wait &= file.modes.iter().any(|(it, _)| self.descriptors[it].may_store);
            let left = file.mode_to_pin(OpenMode::READ);
            let new_pin = file.pin.and_then(|pin| file.set_pin(pin.intersection(left)));
            return Some((ino, Closed::Shared { new_pin }));
        }
        self.suspended.remove(&ino);
        Some((ino, Closed::Last { was_pinned: self.files.remove(&ino)?.pin.is_some() }))
    }

    pub(crate) fn get(&self, handle: Handle) -> Result<Descriptor, FsError> {
        self.descriptors.get(&handle).copied().ok_or(FsError::BadHandle)
    }

    /// The inode behind a descriptor that may still be used.
    pub(crate) fn inode(&self, handle: Handle) -> Result<Ino, FsError> {
        let descriptor = self.get(handle)?;
        if descriptor.has_lost { Err(FsError::Lost) } else { Ok(descriptor.ino) }
    }

    /// Directories never count as open.
    pub(crate) fn is_open(&self, ino: Ino) -> bool {
        self.files.contains_key(&ino)
    }

    /// Whether its pages must go with its right even under a lease. Nobody changes a running program or a reserved file, but a
    /// reader's pages may outlast those.
    pub(crate) fn needs_right_for_pages(&self, ino: Ino) -> bool {
        match self.files.get(&ino).filter(|file| file.mode().reserves()) {
            Some(file) => file.modes.iter().any(|(it, _)| self.descriptors[it].only_loads),
            None => {
                self.descriptors_of(ino).any(|it| !it.runs) || self.unprotected_programs(ino).next().is_some()
            }
        }
    }

    /// The descriptors that run it and keep no writer out, as from an eviction until its right is back.
    fn unprotected_programs(&self, ino: Ino) -> impl Iterator<Item = Handle> {
        let modes = self.files.get(&ino).into_iter().flat_map(|file| &file.modes);
        modes.filter(|(it, mode)| self.descriptors[it].runs && !mode.executes).map(|&(it, _)| it)
    }

    /// Whether any of its descriptors runs it, or allows stores through a mapping.
    pub(crate) fn may_keep_writers_out(&self, ino: Ino) -> bool {
        self.descriptors_of(ino).any(|it| it.runs || it.may_store)
    }

    pub(crate) fn open_files(&self) -> impl Iterator<Item = Ino> {
        self.files.keys().copied()
    }

    /// Whether a file of `shard` is open, or has locks that this client holds, decides on or has yet to give back.
    pub(crate) fn has_any_on(&self, shard: ShardId) -> bool {
        let mut files = self.open_files().chain(self.custodies.files()).chain(self.lock_line.files());
        self.held_locks.pieces(shard) > 0 || files.any(|ino| ino.origin() == shard)
    }

    pub(crate) fn is_open_for_writing(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| file.mode().writes)
    }

    pub(crate) fn mapped(&mut self, ino: Ino) -> Option<&mut MappedFile> {
        self.files.get_mut(&ino)?.mapped.as_deref_mut()
    }

    /// This client no longer holds `ino`, which had these `extents` and this `size`.
    pub(crate) fn on_released(&mut self, ino: Ino, extents: Extents, size: u64) {
        let Some(file) = self.files.get_mut(&ino) else { return };
        let is_run =
            file.modes.iter().any(|(it, _)| self.descriptors[it].runs) || self.suspended.contains_key(&ino);
        file.program = is_run.then(|| Box::new((extents.clone(), size)));
        file.mapped.iter_mut().for_each(|mapped| mapped.on_released(extents.clone(), size));
    }

    /// The copies of those extents that are kept for comparison.
    pub(crate) fn released_extents_mut(&mut self, ino: Ino) -> impl Iterator<Item = &mut Extents> {
        self.files.get_mut(&ino).into_iter().flat_map(|file| {
            let mapped = file.mapped.as_deref_mut().and_then(MappedFile::last_held_mut);
            file.program.as_deref_mut().map(|(extents, _)| extents).into_iter().chain(mapped)
        })
    }

    /// It holds `ino` again, which others have open in the mode `elsewhere`. Returns whether that fails a descriptor.
    pub(crate) fn on_regained(
        &mut self,
        ino: Ino,
        extents: &Extents,
        &Attr { size, nlink, .. }: &Attr,
        elsewhere: OpenMode,
    ) -> bool {
        let Some(file) = self.files.get_mut(&ino) else { return false };
        file.mapped.iter_mut().for_each(|mapped| mapped.on_regained(extents, size));
        let program = file.program.take();
        let suspended = self.suspended.remove(&ino).unwrap_or_default();
        let is_rewritten = program.is_some_and(|was| was.1 != size || !was.0.iter().eq(extents.iter()));
        let mut violated = suspended.resume(&mut file.modes, is_rewritten, elsewhere);
        if is_rewritten {
            violated.extend(self.unprotected_programs(ino));
            self.outdated.extend((nlink == 0 || !violated.is_empty()).then_some(ino));
        } else if !OpenMode::EXECUTE.conflicts_with(elsewhere) {
            self.protect_programs(ino);
        }
        violated
            .iter()
            .for_each(|handle| self.descriptors.get_mut(handle).expect("it has a mode").has_lost = true);
        !violated.is_empty()
    }

    /// Those that have come through an eviction unharmed keep writers out again, and so can keep their pages at a recall.
    fn protect_programs(&mut self, ino: Ino) {
        let modes = self.files.get_mut(&ino).into_iter().flat_map(|file| &mut file.modes);
        let unharmed = modes.filter(|(it, _)| self.descriptors[it].runs && !self.descriptors[it].has_lost);
        unharmed.for_each(|(_, mode)| *mode = OpenMode::EXECUTE);
    }

    pub(crate) fn take_outdated(&mut self) -> Vec<Ino> {
        std::mem::take(&mut self.outdated)
    }

    /// A forfeit has left only the modes that write. Suspends the others, unless the file `is_written` by this client
    /// alone. Returns the pins to make again.
    pub(crate) fn suspend_modes(
        &mut self,
        shard: ShardId,
        is_written: impl Fn(Ino) -> bool,
    ) -> Vec<(Ino, OpenMode)> {
        let mut pins = Vec::new();
        for (&ino, file) in self.files.iter_mut().filter(|(ino, _)| ino.origin() == shard) {
            if !is_written(ino) {
                self.suspended.extend(Suspended::take(&mut file.modes).map(|suspended| (ino, suspended)));
            }
            let writing = file.modes.iter().map(|&(_, mode)| mode).filter(|mode| mode.writes);
            file.pin = file.pin.map(|pin| pin.intersection(writing.fold(OpenMode::READ, OpenMode::union)));
            pins.extend(file.pin.map(|pin| (ino, pin)));
        }
        pins
    }

    /// After a forfeit, all watched files must be regained too. Even one whose watch the shard has may have gone to a writer before that arrived.
    pub(crate) fn suspend_watches(&mut self, shard: ShardId, is_written: impl Fn(Ino) -> bool) {
        for ino in self.watches.on(shard).filter(|&ino| !is_written(ino)) {
            self.suspended.entry(ino).or_default();
        }
    }

    /// Whether it is watched, and a new size may not have been announced.
    pub(crate) fn may_have_missed_size(&self, ino: Ino) -> bool {
        self.suspended.contains_key(&ino) && self.watches.has(ino)
    }

    /// Where this client's last write to an open file ended.
    pub(crate) fn last_write_end(&mut self, ino: Ino) -> &mut u64 {
        &mut self.files.get_mut(&ino).expect("the file is open").last_write_end
    }

    pub(crate) fn is_linkable(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| file.is_linkable)
    }

    pub(crate) fn set_linkable(&mut self, ino: Ino, is_linkable: bool) {
        self.files.get_mut(&ino).into_iter().for_each(|file| file.is_linkable = is_linkable);
    }

    pub(crate) fn watches(&mut self) -> &mut Watches {
        &mut self.watches
    }

    pub(crate) fn start_regaining(&mut self, dir: Ino) {
        self.suspended.entry(dir).or_default();
    }

    /// For an inode that its shard has freed, or whose right is back and that has no modes.
    pub(crate) fn stop_regaining(&mut self, ino: Ino) {
        self.suspended.remove(&ino);
    }

    pub(crate) fn suspended_files(&self) -> usize {
        self.suspended.len()
    }

    /// Up to `count` of the files whose rights must be regained. Each call goes on where the last one stopped.
    pub(crate) fn next_suspended(&mut self, count: usize) -> Vec<Ino> {
        let Some(from) = self.next_suspended.take().or(self.suspended.keys().next().copied()) else {
            return Vec::new();
        };
        let mut round = self.suspended.range(from..).chain(self.suspended.range(..from)).map(|(&ino, _)| ino);
        let files = round.by_ref().take(count).collect();
        self.next_suspended = round.next();
        files
    }

    /// Whether the kernel may have stores through a mapping that it has not written back.
    pub(crate) fn may_have_stores(&self) -> bool {
        self.storing > 0
    }

    /// Pins `ino` in the mode in which it is open. Returns that mode, if the shard has yet to hear of it.
    pub(crate) fn pin(&mut self, ino: Ino, elsewhere: OpenMode) -> Option<OpenMode> {
        let file = self.files.get_mut(&ino)?;
        file.set_pin(file.mode_to_pin(elsewhere))
    }

    pub(crate) fn may_hold_locks(&self, ino: Ino) -> bool {
        self.work_before_locks(ino).is_some()
    }

    /// The client's work count from before the first lock that it may still hold on `ino`.
    pub(crate) fn work_before_locks(&self, ino: Ino) -> Option<u64> {
        self.files.get(&ino).filter(|file| !file.lockers.is_empty()).map(|file| file.work_before_locks)
    }

    pub(crate) fn held_locks(&self) -> &HeldLocks {
        &self.held_locks
    }

    pub(crate) fn held_locks_mut(&mut self) -> &mut HeldLocks {
        &mut self.held_locks
    }

    pub(crate) fn custodies(&mut self) -> &mut Custodies {
        &mut self.custodies
    }

    pub(crate) fn lock_line(&mut self) -> &mut LockLine {
        &mut self.lock_line
    }

    /// Everyone who may hold a lock on `ino`.
    pub(crate) fn lockers(&self, ino: Ino) -> impl Iterator<Item = LockOwner> {
        let lockers = self.files.get(&ino).into_iter().flat_map(|file| &file.lockers);
        let mut last = None;
        lockers.map(|&(owner, _)| owner).filter(move |&owner| last.replace(owner) != Some(owner))
    }

    /// Notes that `owner` has been given a lock through a descriptor of an open file. Returns the client's work count from
    /// before the file's first lock.
    pub(crate) fn note_lock(&mut self, ino: Ino, owner: LockOwner, handle: Handle, work_count: u64) -> u64 {
        let file = self.files.get_mut(&ino).expect("the file is open");
        if file.lockers.is_empty() {
            file.work_before_locks = work_count;
        }
        file.lockers.insert((owner, handle));
        file.work_before_locks
    }

    /// If `owner` may hold a lock on `ino`, returns the client's work count from before the file's first lock.
    /// With `releases_all`, it holds none from now on.
    pub(crate) fn note_unlock(&mut self, ino: Ino, owner: LockOwner, releases_all: bool) -> Option<u64> {
        let file = self.files.get_mut(&ino)?;
        file.lockers.range(through_any(owner)).next()?;
        if releases_all {
            file.lockers.extract_if(through_any(owner), |_| true).for_each(drop);
        }
        Some(file.work_before_locks)
    }

    /// The locks that end with `handle`: those last taken through it, and all of an owner that has used no other open
    /// descriptor. Unless they `are_valid` they may have been lost, which the other descriptors must hear of.
    ///
    /// The name of an owner is not enough. The kernel may give it to a new open file before it releases the old one.
    pub(crate) fn take_locks_of(
        &mut self,
        handle: Handle,
        are_valid: bool,
    ) -> Vec<(LockOwner, RangeInclusive<u64>)> {
        let Some(&Descriptor { ino, .. }) = self.descriptors.get(&handle) else { return Vec::new() };
        let Some(file) = self.files.get_mut(&ino) else { return Vec::new() };
        let mut ended = Vec::new();
        for &(owner, _) in file.lockers.iter().filter(|(_, through)| *through == handle) {
            let mut used = file.lockers.range(through_any(owner));
            if used.any(|(_, other)| *other != handle && self.descriptors.contains_key(other))
                && !probe::planted(Bug::UnlockNamesake)
            {
                ended.extend(
                    self.held_locks.taken_through(ino, owner, handle).into_iter().map(|it| (owner, it)),
                );
            } else {
                ended.push((owner, 0..=u64::MAX));
            }
        }
        if are_valid {
            file.lockers.retain(|(_, through)| *through != handle && self.descriptors.contains_key(through));
        }
        ended
    }

    /// The session's pins and locks are gone, and others may since have opened its files in any mode.
    /// Returns the files that lost a lock.
    pub(crate) fn on_session_end(&mut self, shard: ShardId, lease_end: Instant) -> FxHashSet<Ino> {
        self.custodies.on_session_end(shard);
        self.lock_line.on_session_end(shard);
        self.watches.on_session_end(shard);
        for (&ino, file) in self.files.iter_mut().filter(|(ino, _)| ino.origin() == shard) {
            self.suspended.insert(ino, Suspended::default());
            file.pin = None;
            file.modes.iter_mut().for_each(|(_, mode)| *mode = OpenMode::READ);
            file.lockers.clear();
        }
        self.held_locks.on_session_end(shard, lease_end)
    }

    /// Fails all further use of these descriptors. A directory's is used only to sync it.
    pub(crate) fn mark_lost(&mut self, is_lost: impl Fn(&Descriptor) -> bool) {
        for descriptor in self.descriptors.values_mut() {
            descriptor.has_lost |= is_lost(descriptor);
        }
    }
}

fn through_any(owner: LockOwner) -> RangeInclusive<(LockOwner, Handle)> {
    (owner, Handle(0))..=(owner, Handle(u64::MAX))
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Lock, LockFamily, Mode};

    use super::*;
    use crate::fixtures::*;

    const OWNER: LockOwner = LockOwner { family: LockFamily::Flock, token: 1 };

    #[test]
    fn a_pin_shrinks_with_each_close_and_the_last_one_ends_all_locks() {
        let mut handles = Handles::default();
        let [reader, writer] = [OpenMode::READ, OpenMode::WRITE].map(|mode| handles.open_file(FILE, mode));
        assert_eq!(
            [handles.pin(FILE, OpenMode::READ), handles.pin(FILE, OpenMode::READ)],
            [Some(OpenMode::WRITE), None]
        );
        handles.note_lock(FILE, OWNER, reader, 7);

        assert_eq!(handles.close(writer), Some((FILE, Closed::Shared { new_pin: Some(OpenMode::READ) })));
        assert_eq!(handles.work_before_locks(FILE), Some(7));
        assert_eq!(handles.take_locks_of(reader, true), [(OWNER, 0..=u64::MAX)]);
        assert_eq!(handles.close(reader), Some((FILE, Closed::Last { was_pinned: true })));
        assert!(!handles.is_open(FILE));
    }

    #[test]
    fn a_reservation_begins_with_a_page_and_ends_with_the_last_descriptor_that_can_store() {
        let mut handles = Handles::default();
        let first = handles.open_file(FILE, OpenMode::MAP_WRITE);
        assert_eq!(
            (handles.pin(FILE, OpenMode::READ), handles.needs_right_for_pages(FILE)),
            (Some(OpenMode::WRITE), true)
        );
        handles.reserve(FILE);
        assert_eq!(
            (handles.pin(FILE, OpenMode::READ), handles.needs_right_for_pages(FILE)),
            (Some(OpenMode::MAP_WRITE), false)
        );
        let [second, _] = [OpenMode::MAP_WRITE, OpenMode::MAP_READ].map(|it| handles.open_file(FILE, it));
        assert!(handles.needs_right_for_pages(FILE));
        assert_eq!(handles.close(first), Some((FILE, Closed::Shared { new_pin: None })));
        assert_eq!(handles.close(second), Some((FILE, Closed::Shared { new_pin: Some(OpenMode::READ) })));
    }

    #[test]
    fn an_eviction_loses_only_the_locks_that_were_granted() {
        for is_granted in [false, true] {
            let mut handles = Handles::default();
            let handle = handles.open_file(FILE, OpenMode::READ);
            handles.note_lock(FILE, OWNER, handle, 0);
            if is_granted {
                let lock = Lock { owner: OWNER, mode: Mode::Write, first: 0, last: u64::MAX, pid: 1 };
                handles.held_locks_mut().take(FILE, handle, lock, 0);
            }
            assert_eq!(handles.on_session_end(SHARD, ms(0)).contains(&FILE), is_granted);
            assert!(!handles.may_hold_locks(FILE));
        }
    }

    #[test]
    fn a_loss_fails_the_descriptors_that_were_open_and_no_later_one() {
        let mut handles = Handles::default();
        let old = handles.open_file(FILE, OpenMode::READ);
        handles.mark_lost(|_| true);
        let new = handles.open_file(FILE, OpenMode::READ);
        assert_eq!([handles.inode(old), handles.inode(new)], [Err(FsError::Lost), Ok(FILE)]);
    }
}
