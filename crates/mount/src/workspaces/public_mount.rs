//! A job's claimed directory as the rest of the worker sees it: a mount of the job's, on that directory of the machine's mount.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

use crate::kernel::{
    Inside, MountEntry, MountNamespace, MountTable, Seclusion, Tag, is_dead_mount, mount_id,
};

/// How many other mounts may lie on a public mount that is to be closed.
const MAX_LAYERS: usize = 16;

/// Secludes the mount that has this top, in this namespace.
type Seclude = fn(&MountNamespace, BorrowedFd<'_>) -> Result<Seclusion>;

pub(crate) struct PublicMount {
    pub(crate) mount: OwnedFd,
    pub(crate) namespace: MountNamespace,
}

impl PublicMount {
    pub(super) fn try_clone(&self) -> std::io::Result<PublicMount> {
        Ok(PublicMount { mount: self.mount.try_clone()?, namespace: self.namespace.try_clone()? })
    }

    pub(crate) fn is_open(&self) -> bool {
        self.namespace.visit(|inside| self.is_in(inside)).unwrap_or(true)
    }

    /// Unmounts a job's `public_mounts`, and those on the views that follow theirs. Whoever uses one keeps it, until its connection ends.
    ///
    /// An unmount that propagated would take whatever another view has mounted in that place.
    pub(crate) fn close_all(public_mounts: &[PublicMount], seclude: Seclude) {
        let mut followed = None;
        for public in public_mounts {
            match public.close(seclude) {
                Ok(entry) => followed = followed.or(entry),
                Err(error) => tracing::warn!("cannot unmount a job's directory: {error:#}"),
            }
        }
        let Some(model) = followed else { return };
        for namespace in MountNamespace::all() {
            let Ok(table) = namespace.visit(Inside::table) else { continue };
            let is_copy = |it: &&MountEntry| {
                (it.device, Tag::of(it), &it.root) == (model.device, Tag::of(&model), &model.root)
                    && table.is_public(it)
                    && table.iter().all(|other| other.parent != it.id)
            };
            for copy in table.iter().filter(is_copy) {
                let close = || {
                    let mount = namespace.open_top(copy)?;
                    let _seclusion = seclude_parent(copy, &table, &namespace, seclude)?;
                    namespace.visit(|inside| inside.detach(mount.as_fd()))
                };
                // One that stays gives `ENOTCONN`.
                let _ = close();
            }
        }
    }

    /// Returns its entry if its view is shared.
    fn close(&self, seclude: Seclude) -> Result<Option<MountEntry>> {
        let table = self.namespace.visit(Inside::table)?;
        let Some(entry) = table.get(mount_id(self.mount.as_fd())?) else { return Ok(None) };
        let seclusion = seclude_parent(entry, &table, &self.namespace, seclude)?;
        self.namespace.visit(|inside| {
            for _ in 0..MAX_LAYERS {
                if !self.is_in(inside)? {
                    break;
                }
                // Another process may be closing it too.
                inside.detach(self.mount.as_fd()).or_else(|error| match self.is_in(inside)? {
                    true => Err(error),
                    false => Ok(()),
                })?;
            }
            Ok(())
        })?;
        Ok(seclusion.and_then(|it| it.propagation.group).map(|_| entry.clone()))
    }

    /// If the job's daemon has been killed, the kernel would go on answering from its cache, whatever others do once the claim has been forced.
    /// This leaves only the top's attributes, and what is open. It waits for a daemon that lives.
    pub(super) fn empty_if_dead(&self) {
        let path = PathBuf::from(format!("/proc/self/fd/{}", self.mount.as_raw_fd()));
        if is_dead_mount(&path) {
            // A remount drops every name that is not in use.
            let remounted =
                fspick(&self.mount, "", FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC)
                    .and_then(fsconfig_reconfigure);
            remounted
                .unwrap_or_else(|error| tracing::warn!(%error, "a dead job's directory may show old names"));
            // If it can't be opened, it can't be listed either.
            let _ = File::open(path).map(|top| fadvise(top, 0, None, Advice::DontNeed));
        }
    }

    fn is_in(&self, inside: &Inside) -> Result<bool> {
        Ok(inside.table()?.get(mount_id(self.mount.as_fd())?).is_some())
    }
}

/// `None` if the view beneath `mount` is covered, and is not shared anyway.
fn seclude_parent(
    mount: &MountEntry,
    table: &MountTable,
    namespace: &MountNamespace,
    seclude: Seclude,
) -> Result<Option<Seclusion>> {
    let view = table.get(mount.parent).context("it lies on nothing")?;
    match namespace.open_top(view) {
        Err(_) if view.propagation.group.is_none() => Ok(None),
        top => seclude(namespace, top?.as_fd()).map(Some),
    }
}
