//! Shows a job's directory to the worker, wherever the machine's mount has it. That is only for a job that hears everybody's `syncfs`.
//!
//! The machine's mount is told of each [`PublicMount`], so that it can close that if the keeper dies.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::CWD;
use rustix::mount::{MountAttrFlags, MountFlags, MoveMountFlags, move_mount};

use super::graft::{clone, find, inode};
use crate::control::{self, Request};
use crate::kernel::{DeviceNumber, Inside, MountNamespace, MountTable, pid_namespace};
use crate::link;
use crate::workspaces::{Notice, PublicMount};

const MAX_PUBLIC_MOUNTS: usize = 64;

pub(super) struct PublicMounts {
    /// The job's directory, on its own mount.
    top: OwnedFd,
    must_be_finished: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: Vec<PublicMount>,
    watchers: Vec<Watcher>,
    is_closed: bool,
}

/// A machine's mount. There is another after its restart.
struct Watcher {
    device: DeviceNumber,
    link: UnixStream,
    /// Unless it has callers whom the job's mount could not see.
    namespace: Option<MountNamespace>,
}

impl PublicMounts {
    pub(super) fn new(top: OwnedFd, must_be_finished: bool) -> PublicMounts {
        PublicMounts { top, must_be_finished, state: Mutex::default() }
    }

    /// On the machine's mount with `device`, both in that one's namespace and in the `callers`. `path` leads from the root of the file system.
    pub(super) fn show(&self, device: DeviceNumber, path: &Path, callers: &MountNamespace) -> Result<()> {
        let (ino, state) = (inode(self.top.as_fd())?, &mut *self.state.lock());
        ensure!(!state.is_closed, "the job is being finished");
        // A mount that has restarted may have its earlier device. It sends nothing more, so its link is readable only at the end.
        let has_ended = |it: &Watcher| {
            poll(&mut [PollFd::new(&it.link, PollFlags::IN)], Some(&Default::default())) == Ok(1)
        };
        state.watchers.retain(|it| it.device != device || !has_ended(it));
        state.open.retain(PublicMount::is_open);
        if state.watchers.iter().all(|it| it.device != device) {
            let request = Request::WatchJob { dir: ino, must_be_finished: self.must_be_finished };
            let link = control::open_link(device, &request)?;
            link.set_read_timeout(Some(control::PATIENCE))?;
            let (pids, mut passed): (u64, _) =
                link::receive_with(&link).context("the machine's mount does not answer")?;
            let namespace = passed.pop().map(MountNamespace).filter(|_| pid_namespace().ok() == Some(pids));
            state.watchers.push(Watcher { device, link, namespace });
        }
        let watcher = state.watchers.iter().find(|it| it.device == device).expect("it has been added");
        let Some(machines) = &watcher.namespace else { return Ok(()) };
        for namespace in [machines].into_iter().chain(callers.is_roots()?.then_some(callers)) {
            // One public mount may propagate to the other places.
            let mut tried = Vec::new();
            while let Some((place, flags)) =
                namespace.visit(|it| Ok(next_place(&it.table()?, device, path, &tried)))?
            {
                ensure!(
                    state.open.len() < MAX_PUBLIC_MOUNTS,
                    "the job's directory is shown in too many places"
                );
                let public =
                    PublicMount { mount: clone(self.top.as_fd(), false)?, namespace: namespace.try_clone()? };
                restrict(public.mount.as_fd(), flags)?;
                link::send_with(&watcher.link, &Notice::Shown, &[public.mount.as_fd(), namespace.0.as_fd()])?;
                let attach = |_: &Inside| {
                    // Somebody may have moved it, or a directory above a bind mount.
                    let Ok(dir) = find(CWD, &place) else { return Ok(false) };
                    let is_right =
                        DeviceNumber::of_file(dir.as_fd())? == device && inode(dir.as_fd())? == ino;
                    let how =
                        MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
                    Ok(is_right.then(|| move_mount(&public.mount, "", &dir, "", how)).transpose()?.is_some())
                };
                if namespace.visit(attach).with_context(|| format!("cannot mount on {}", place.display()))? {
                    state.open.push(public);
                }
                tried.push(place);
            }
        }
        Ok(())
    }

    /// Those of the machine's mounts that it has been shown on.
    pub(super) fn namespaces(&self) -> Vec<MountNamespace> {
        let state = self.state.lock();
        state.watchers.iter().filter_map(|it| it.namespace.as_ref()?.try_clone().ok()).collect()
    }

    pub(super) fn close(&self) {
        let state = &mut *self.state.lock();
        state.is_closed = true;
        state.open.drain(..).for_each(|public| public.close());
        state.watchers.iter().for_each(|it| link::send(&it.link, &Notice::Finished));
    }
}

/// A public mount hides no mount, so it is neither at the top of one nor above one.
fn next_place(
    table: &MountTable,
    device: DeviceNumber,
    path: &Path,
    tried: &[PathBuf],
) -> Option<(PathBuf, MountFlags)> {
    table.iter().filter(|it| it.device == device).find_map(|mount| {
        let place = mount.mountpoint.join(path.strip_prefix(&mount.root).ok()?);
        let is_free = !tried.contains(&place) && table.iter().all(|it| !it.mountpoint.starts_with(&place));
        (is_free && table.walk(&place)?.id == mount.id).then_some((place, mount.flags))
    })
}

/// Has a mount that is not attached yet forbid just what `flags` do.
#[allow(unsafe_code)]
fn restrict(mount: BorrowedFd<'_>, flags: MountFlags) -> Result<()> {
    let mut attributes = libc::mount_attr { attr_set: 0, attr_clr: 0, propagation: 0, userns_fd: 0 };
    for (flag, attribute) in [
        (MountFlags::RDONLY, MountAttrFlags::MOUNT_ATTR_RDONLY),
        (MountFlags::NOSUID, MountAttrFlags::MOUNT_ATTR_NOSUID),
        (MountFlags::NODEV, MountAttrFlags::MOUNT_ATTR_NODEV),
        (MountFlags::NOEXEC, MountAttrFlags::MOUNT_ATTR_NOEXEC),
        (MountFlags::NOSYMFOLLOW, MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW),
    ] {
        *if flags.contains(flag) { &mut attributes.attr_set } else { &mut attributes.attr_clr } |=
            u64::from(attribute.bits());
    }
    let (path, how, size) = (c"".as_ptr(), libc::AT_EMPTY_PATH, size_of_val(&attributes));
    // SAFETY: the call reads a string, and as many bytes as `attributes` has.
    let result = unsafe {
        libc::syscall(libc::SYS_mount_setattr, mount.as_raw_fd(), path, how, &raw const attributes, size)
    };
    Ok(nix::Error::result(result).map(drop)?)
}
