//! A job's claimed directory as the rest of the worker sees it: a mount of the job's, on that directory of the machine's mount.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

use crate::kernel::{
    DeviceNumber, Inside, MountEntry, MountNamespace, MountTable, Seclusion, Tag, is_dead_mount, mount_id,
};

/// How many other mounts may lie on a public mount that is to be closed.
const MAX_LAYERS: usize = 16;
/// Another job may have the view secluded just when an unmount is to propagate from it.
const ATTEMPTS: usize = 20;
const PAUSE: Duration = Duration::from_millis(5);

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
    /// An unmount that propagates takes whatever another view has mounted in that place, so it does that only if none has anything else.
    pub(crate) fn close_all(public_mounts: &[PublicMount], seclude: Seclude) {
        let mut followed = None;
        for public in public_mounts {
            // The rest takes all that this leaves, but for locked copies.
            followed = followed.or(public.close_everywhere(seclude).unwrap_or_default());
            match public.close(seclude) {
                Ok(entry) => followed = followed.or(entry),
                Err(error) => tracing::warn!("cannot unmount a job's directory: {error:#}"),
            }
        }
        let Some(model) = followed else { return };
        for namespace in MountNamespace::all() {
            let Ok(table) = namespace.visit(Inside::table) else { continue };
            for copy in table.iter().filter(|it| is_copy(it, &model, &table) && is_bare(it, &table)) {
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

    /// Has an unmount propagate, and returns its entry, if its view is shared and that would take only the job's mounts.
    ///
    /// Nothing else takes the copy in a user's sandbox that has started during the job, since the kernel has locked that.
    fn close_everywhere(&self, seclude: Seclude) -> Result<Option<MountEntry>> {
        let table = self.namespace.visit(Inside::table)?;
        let entry = table.get(mount_id(self.mount.as_fd())?).context("it has been unmounted")?;
        let (device, place) = place_of(entry, &table).context("it lies on nothing")?;
        let may_follow = |it: &MountEntry| it.propagation.group.or(it.propagation.master).is_some();
        let is_shared = table.get(entry.parent).is_some_and(may_follow)
            && seclude_parent(entry, &table, &self.namespace, seclude)?
                .is_some_and(|it| it.propagation.group.is_some());
        let has_other_mount = |table: &MountTable| {
            table.iter().any(|it| {
                table.get(it.parent).is_some_and(|view| view.device == device && may_follow(view))
                    && place_of(it, table).is_some_and(|(_, its)| its == place)
                    && !is_copy(it, entry, table)
            })
        };
        let is_in_the_way =
            |it: MountNamespace| it.visit(Inside::table).ok().is_none_or(|it| has_other_mount(&it));
        if !is_shared || !is_bare(entry, &table) || MountNamespace::all().any(is_in_the_way) {
            return Ok(None);
        }
        for _ in 0..ATTEMPTS {
            // It starts from a copy, so that the original shows whether it has propagated.
            let scratch = self.namespace.copy()?;
            let table = scratch.visit(Inside::table)?;
            let copy = table.walk(&entry.mountpoint).filter(|it| is_copy(it, entry, &table));
            let top = scratch.open_top(copy.context("it has been moved or covered")?)?;
            scratch.visit(|inside| inside.detach(top.as_fd()))?;
            if !self.is_open() {
                break;
            }
            thread::sleep(PAUSE);
        }
        Ok(Some(entry.clone()))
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

/// Whether `mount` is a public mount of the same job as `model`.
fn is_copy(mount: &MountEntry, model: &MountEntry, table: &MountTable) -> bool {
    (mount.device, Tag::of(mount), &mount.root) == (model.device, Tag::of(model), &model.root)
        && table.is_public(mount)
}

fn is_bare(mount: &MountEntry, table: &MountTable) -> bool {
    table.iter().all(|other| other.parent != mount.id)
}

/// The file system that `mount` lies on, and the path from its root.
fn place_of(mount: &MountEntry, table: &MountTable) -> Option<(DeviceNumber, PathBuf)> {
    let view = table.get(mount.parent).filter(|it| it.id != mount.id)?;
    Some((view.device, view.root.join(mount.mountpoint.strip_prefix(&view.mountpoint).ok()?)))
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
