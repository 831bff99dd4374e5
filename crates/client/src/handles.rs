//! Open files and directories.

use deputy_proto::{Ino, LockOwner, Mode, OpenMode, Record};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::mapped::Mapped;
use crate::{Client, FsError, Handle, Now};

#[derive(Default)]
pub(crate) struct Handles {
    descriptors: FxHashMap<Handle, Descriptor>,
    /// What the descriptors of each file share.
    pub(crate) files: FxHashMap<Ino, OpenFile>,
    last: u64,
}

pub(crate) struct Descriptor {
    pub(crate) ino: Ino,
    pub(crate) is_dir: bool,
    /// The directory in which a file was last seen, for when the cache no longer knows.
    pub(crate) last_dir: Option<Ino>,
    /// It is a file's, and was open when the file lost changes or locks. That is final.
    pub(crate) has_lost: bool,
}

#[derive(Default)]
pub(crate) struct OpenFile {
    modes: SmallVec<[(Handle, OpenMode); 1]>,
    /// What the shard has been told. With a pin, it keeps the file for this session even if that holds no right on it.
    pin: Option<OpenMode>,
    /// Present once a descriptor has allowed stores through a mapping.
    mapped: Option<Box<Mapped>>,
    /// Everyone who may hold a lock on it, and whether they are known to.
    pub(crate) lockers: Vec<(LockOwner, bool)>,
    /// How much work the client had done when the first of them asked.
    pub(crate) work_before_locks: u64,
}

impl OpenFile {
    /// Of all its descriptors together.
    pub(crate) fn mode(&self) -> OpenMode {
        self.modes.iter().fold(OpenMode::READ, |all, &(_, mode)| all.union(mode))
    }

    /// The pin has gone, and others may since have opened the file in any mode.
    pub(crate) fn on_session_end(&mut self) {
        self.pin = None;
        self.modes.iter_mut().for_each(|(_, mode)| *mode = OpenMode::READ);
    }
}

impl Handles {
    pub(crate) fn open_file(&mut self, ino: Ino, last_dir: Option<Ino>, mode: OpenMode) -> Handle {
        let handle = self.add(Descriptor { ino, is_dir: false, last_dir, has_lost: false });
        let file = self.files.entry(ino).or_default();
        file.modes.push((handle, mode));
        if mode.maps == Some(Mode::Write) {
            file.mapped.get_or_insert_default();
        }
        handle
    }

    pub(crate) fn mapped(&mut self, ino: Ino) -> Option<&mut Mapped> {
        self.files.get_mut(&ino)?.mapped.as_deref_mut()
    }

    pub(crate) fn open_dir(&mut self, ino: Ino) -> Handle {
        self.add(Descriptor { ino, is_dir: true, last_dir: None, has_lost: false })
    }

    fn add(&mut self, descriptor: Descriptor) -> Handle {
        self.last += 1;
        self.descriptors.insert(Handle(self.last), descriptor);
        Handle(self.last)
    }

    /// The inode behind a descriptor that may still be used.
    pub(crate) fn inode(&self, handle: Handle) -> Result<Ino, FsError> {
        match self.descriptors.get(&handle) {
            None => Err(FsError::BadHandle),
            Some(Descriptor { has_lost: true, .. }) => Err(FsError::Lost),
            Some(descriptor) => Ok(descriptor.ino),
        }
    }

    pub(crate) fn get_mut(&mut self, handle: Handle) -> Result<&mut Descriptor, FsError> {
        self.descriptors.get_mut(&handle).ok_or(FsError::BadHandle)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Descriptor> {
        self.descriptors.values_mut()
    }

    pub(crate) fn is_open(&self, ino: Ino) -> bool {
        self.files.contains_key(&ino)
    }
}

impl Client {
    /// Tells the shard how a held file is open, if it is. Call before giving up the right that kept others out.
    pub(crate) fn pin(&mut self, ino: Ino) {
        self.handles.files.get(&ino).map(OpenFile::mode).into_iter().for_each(|mode| self.set_pin(ino, mode));
    }

    fn set_pin(&mut self, ino: Ino, mode: OpenMode) {
        if self.handles.files.get_mut(&ino).is_some_and(|file| file.pin.replace(mode) != Some(mode)) {
            self.hand_back(ino.origin(), Record::Pin { ino, mode });
        }
    }

    pub fn close(&mut self, now: Now, handle: Handle) {
        self.now = now;
        let Some(Descriptor { ino, is_dir: false, .. }) = self.handles.descriptors.remove(&handle) else {
            return;
        };
        let file = self.handles.files.get_mut(&ino).expect("every open file has an entry");
        file.modes.retain(|(open, _)| *open != handle);
        if !file.modes.is_empty() {
            let narrower = file.pin.map(|pin| pin.intersection(file.mode()));
            narrower.into_iter().for_each(|mode| self.set_pin(ino, mode));
            return self.freeze_if_full(ino.origin());
        }
        let OpenFile { pin, lockers, work_before_locks, .. } =
            self.handles.files.remove(&ino).expect("just seen");
        lockers
            .into_iter()
            .for_each(|(owner, _)| self.record_unlock(ino, owner, (0, u64::MAX), work_before_locks));
        if pin.is_some() {
            self.hand_back(ino.origin(), Record::Unpin { ino });
            self.freeze_if_full(ino.origin());
        }
        if self.config.front_cache.is_none() {
            self.drop_orphan(ino);
        }
    }
}
