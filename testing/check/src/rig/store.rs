//! An object store that can hang: during a stall, every `open` in its directory waits for a permission that
//! nobody gives. Unlike a frozen file system, that lets a waiting node be killed, and ends with the checker.

use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::fcntl::AT_FDCWD;
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use rustix::mount::{UnmountFlags, mount_bind, unmount};

pub(crate) struct Store {
    dir: PathBuf,
    stall: Option<Fanotify>,
}

impl Store {
    pub(super) fn new(dir: &Path) -> anyhow::Result<Store> {
        // A stall covers a whole mount, so the store needs its own.
        mount_bind(dir, dir).with_context(|| format!("cannot bind {}", dir.display()))?;
        Ok(Store { dir: dir.to_owned(), stall: None })
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    pub(crate) fn stall(&mut self) -> anyhow::Result<()> {
        let group =
            Fanotify::init(InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_CLOEXEC, EventFFlags::O_RDONLY)
                .context("cannot stall the store without fanotify")?;
        let flags = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_MOUNT;
        group
            .mark(flags, MaskFlags::FAN_OPEN_PERM, AT_FDCWD, Some(&self.dir))
            .context("cannot stall the store")?;
        self.stall = Some(group);
        Ok(())
    }

    /// Closing the group allows everything that waits.
    pub(crate) fn resume(&mut self) {
        self.stall = None;
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let _ = unmount(&self.dir, UnmountFlags::DETACH);
    }
}
