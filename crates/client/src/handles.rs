//! Open files and directories.

use deputy_proto::{Ino, LockOwner, Record};
use rustc_hash::FxHashMap;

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
    descriptors: u32,
    /// Whether the shard keeps the file for this session even if it holds no right on it.
    pub(crate) is_pinned: bool,
    /// Everyone who may hold a lock on it, and whether they are known to.
    pub(crate) lockers: Vec<(LockOwner, bool)>,
}

impl Handles {
    pub(crate) fn open_file(&mut self, ino: Ino, last_dir: Option<Ino>) -> Handle {
        self.files.entry(ino).or_default().descriptors += 1;
        self.add(Descriptor { ino, is_dir: false, last_dir, has_lost: false })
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
    pub fn close(&mut self, now: Now, handle: Handle) {
        self.now = now;
        let Some(Descriptor { ino, is_dir: false, .. }) = self.handles.descriptors.remove(&handle) else {
            return;
        };
        let file = self.handles.files.get_mut(&ino).expect("every open file has an entry");
        file.descriptors -= 1;
        if file.descriptors > 0 {
            return;
        }
        let OpenFile { is_pinned, lockers, .. } = self.handles.files.remove(&ino).expect("just seen");
        lockers.into_iter().for_each(|(owner, _)| self.record_unlock(ino, owner, 0, u64::MAX));
        if is_pinned {
            self.push(ino.origin(), Record::Unpin { ino });
            self.freeze_if_full(ino.origin());
        }
        if self.config.front_cache.is_none() {
            self.drop_orphan(ino);
        }
    }
}
