//! A user's view of the machine's mount may have mounts on it that the keeper's lacks. The keeper must not work beneath those.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use rustix::fs::CWD;

use super::graft::{find, inode};
use crate::kernel::{MountNamespace, MountTable, mount_id};

/// A directory on a view that has mounts on it, which a rename may bring into that directory.
pub(super) struct Sight {
    pub(super) namespace: MountNamespace,
    pub(super) dir: OwnedFd,
}

impl Sight {
    /// `None` if `table`, which is that of `namespace`, has no mount on the view of `dir`.
    pub(super) fn of(
        dir: BorrowedFd<'_>,
        namespace: &MountNamespace,
        table: &MountTable,
    ) -> Result<Option<Sight>> {
        if table.children(mount_id(dir)?).all(|it| table.is_public(it)) {
            return Ok(None);
        }
        Ok(Some(Sight { namespace: namespace.try_clone()?, dir: dir.try_clone_to_owned()? }))
    }

    pub(super) fn try_clone(&self) -> io::Result<Sight> {
        Ok(Sight { namespace: self.namespace.try_clone()?, dir: self.dir.try_clone()? })
    }

    pub(super) fn mountpoints(&self) -> Result<BTreeSet<PathBuf>> {
        self.namespace.mountpoints_in(self.dir.as_fd())
    }
}

/// A job's directory in a sandbox.
pub(super) struct Sandbox {
    pub(super) sight: Sight,
    /// From the root of the file system.
    pub(super) path: PathBuf,
    /// The namespace of the machine's mount, and the directory's path there. The job's own mounts are copies of that one's.
    pub(super) machines: (MountNamespace, PathBuf),
}

impl Sandbox {
    /// Until the directory is claimed, a rename can still bring a mount into it.
    pub(super) fn ensure_nothing_is_uncovered(&self) -> Result<()> {
        let (own, (namespace, path)) = (self.sight.mountpoints()?, &self.machines);
        if own.is_empty() {
            return Ok(());
        }
        let dir = namespace.visit(|_| Ok(find(CWD, path)?))?;
        ensure!(inode(dir.as_fd())? == inode(self.sight.dir.as_fd())?, "it has been moved meanwhile");
        match own.difference(&Sight { namespace: namespace.try_clone()?, dir }.mountpoints()?).next() {
            Some(hidden) => {
                bail!("a job would uncover what is beneath the mount on {}", self.path.join(hidden).display())
            }
            None => Ok(()),
        }
    }
}
