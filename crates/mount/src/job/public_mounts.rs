//! Shows a job's directory to the worker, wherever the machine's mount has it. That is only for a job that hears everybody's `syncfs`.
//!
//! **A public mount allows no more than the view that it lies on, and covers no mount there.** The kernel's propagation heeds neither. So each
//! view gets a mount of its own while it is [secluded](Seclusion), and a view that is missed has none.
//!
//! The machine's mount is told of each [`PublicMount`], so that it can close that if the keeper dies.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::mount::{MountAttrFlags, MountFlags, MountPropagationFlags, MoveMountFlags, move_mount};

use super::graft::{clone, inode};
use super::namespace::lock_flags;
use crate::control::{self, Request};
use crate::kernel::{
    DeviceNumber, Inside, MountEntry, MountNamespace, MountTable, Propagation, Seclusion, mount_id,
    pid_namespace, set_attributes, set_propagation,
};
use crate::link;
use crate::workspaces::{Notice, PublicMount};

const MAX_PUBLIC_MOUNTS: usize = 64;
/// Of the further ones in namespaces that belong to one user.
const MAX_OF_ONE_USER: usize = 64;
/// A sandbox that is being set up changes its view a few times.
const ATTEMPTS: usize = 8;
/// A machine's mount that takes longer to answer closes the public mounts by itself.
const TIME_TO_CLOSE: Duration = Duration::from_secs(5);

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
    /// The peer groups of the views that have a [`PublicMount`].
    groups: BTreeSet<u64>,
}

impl PublicMounts {
    pub(super) fn new(top: OwnedFd, must_be_finished: bool) -> PublicMounts {
        PublicMounts { top, must_be_finished, state: Mutex::default() }
    }

    /// On the machine's mount with `device`: in that one's namespace, in the `callers`, and on every view that follows one of those.
    /// `path` leads from the root of the file system.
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
            state.watchers.push(Watcher { device, link, namespace, groups: BTreeSet::new() });
        }
        let watcher = state.watchers.iter_mut().find(|it| it.device == device).expect("it has been added");
        let Some(machines) = &watcher.namespace else { return Ok(()) };
        let dir = Directory { top: self.top.as_fd(), ino, device, path };
        for namespace in [machines].into_iter().chain(callers.is_roots()?.then_some(callers)) {
            let table = namespace.visit(Inside::table)?;
            for view in table.iter().filter(|it| it.device == device && it.root != path) {
                let announce = |mount: &OwnedFd| {
                    ensure!(state.open.len() < MAX_PUBLIC_MOUNTS, "it is shown in too many places");
                    Ok(link::send_with(&watcher.link, &Notice::Shown, &[mount.as_fd(), namespace.0.as_fd()])?)
                };
                let show = || {
                    let Some(place) = dir.place_on(view, &table, namespace)? else { return Ok(None) };
                    anyhow::Ok(dir.attach(&place, announce)?.map(|it| (it, place.seclusion.propagation)))
                };
                let name = || format!("cannot show the job's directory below {}", view.mountpoint.display());
                if let Some((mount, propagation)) = show().with_context(name)? {
                    state.open.push(PublicMount { mount, namespace: namespace.try_clone()? });
                    watcher.groups.extend(propagation.group);
                }
            }
        }
        dir.show_to_followers(watcher.groups.clone());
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
        PublicMount::close_all(&std::mem::take(&mut state.open), |it, top| seclude(it, top, TIME_TO_CLOSE));
        state.watchers.iter().for_each(|it| link::send(&it.link, &Notice::Finished));
    }
}

/// A job's directory that is to be shown.
struct Directory<'a> {
    /// On the job's own mount.
    top: BorrowedFd<'a>,
    ino: u64,
    /// That of the machine's mount.
    device: DeviceNumber,
    /// From the root of the file system.
    path: &'a Path,
}

/// That directory on one view, which is secluded.
struct Place<'a> {
    namespace: &'a MountNamespace,
    view: u64,
    dir: OwnedFd,
    seclusion: Seclusion,
}

impl Directory<'_> {
    /// On each view to which a mount would propagate from the peer `groups`.
    fn show_to_followers(&self, mut groups: BTreeSet<u64>) {
        let (mut awaited, mut owners) = (groups.clone(), Vec::new());
        while !awaited.is_disjoint(&groups) {
            awaited.clear();
            for namespace in MountNamespace::all() {
                let (Ok(table), Ok(owner)) = (namespace.visit(Inside::table), namespace.owner()) else {
                    continue;
                };
                for view in table.iter().filter(|it| it.device == self.device) {
                    let has_room =
                        owner.is_root() || owners.iter().filter(|&&it| it == owner).count() < MAX_OF_ONE_USER;
                    let place = has_room.then(|| self.place_on(view, &table, &namespace).ok()?).flatten();
                    let Propagation { group, master } =
                        place.as_ref().map_or(view.propagation, |it| it.seclusion.propagation);
                    if ![group, master].iter().flatten().any(|it| groups.contains(it)) {
                        awaited.extend(master.into_iter().chain(group));
                        continue;
                    }
                    groups.extend(group);
                    // A view whose top is covered can't be secluded again, for the unmounting.
                    if let Some(place) = place.filter(|_| view.root != self.path || group.is_none()) {
                        owners.push(owner);
                        // The view's users then get `EBUSY`, as on another machine.
                        let _ = self.attach(&place, |_| Ok(()));
                    }
                }
            }
        }
    }

    /// `None` if `view` does not show the directory, or has a mount on or in it.
    fn place_on<'a>(
        &self,
        view: &MountEntry,
        table: &MountTable,
        namespace: &'a MountNamespace,
    ) -> Result<Option<Place<'a>>> {
        let Ok(below) = self.path.strip_prefix(&view.root) else { return Ok(None) };
        if !self.seems_free(view, table) {
            return Ok(None);
        }
        let Ok(top) = namespace.open_top(view) else { return Ok(None) };
        let how = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        let found =
            openat2(&top, Path::new(".").join(below), OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), how);
        // Somebody may have moved it, or a directory above a bind mount.
        let Some(dir) = found.ok().filter(|it| inode(it.as_fd()) == Ok(self.ino)) else { return Ok(None) };
        if DeviceNumber::of_file(dir.as_fd())? != self.device {
            return Ok(None);
        }
        let seclusion = seclude(namespace, top.as_fd(), control::PATIENCE)?;
        Ok(Some(Place { namespace, view: view.id, dir, seclusion }))
    }

    /// Whether `view` shows the directory, and has no mount on or in that. It goes by paths, so a rename can mislead it.
    fn seems_free(&self, view: &MountEntry, table: &MountTable) -> bool {
        let place = |below| PathBuf::from_iter(view.mountpoint.iter().chain(Path::new(below)));
        let Ok(place) = self.path.strip_prefix(&view.root).map(place) else { return false };
        table.children(view.id).all(|it| !it.mountpoint.starts_with(&place))
            && table.walk(&place).is_some_and(|it| it.id == view.id)
    }

    /// Returns the new mount, which it has first had `announce`d, unless the place has been taken meanwhile.
    fn attach(
        &self,
        place: &Place<'_>,
        announce: impl Fn(&OwnedFd) -> Result<()>,
    ) -> Result<Option<OwnedFd>> {
        let flags_if_free = |inside: &Inside, own| {
            let (table, within) = (inside.table()?, inside.table_within(place.dir.as_fd())?);
            let is_bare = within.children(place.view).all(|it| Some(it.id) == own);
            anyhow::Ok(table.get(place.view).filter(|_| is_bare).map(|it| it.flags))
        };
        for _ in 0..ATTEMPTS {
            let Some(flags) = place.namespace.visit(|it| flags_if_free(it, None))? else { return Ok(None) };
            let mut mount = clone(self.top, false)?;
            restrict(&mount, flags)?;
            if !place.namespace.is_roots()? {
                mount = lock_flags(&mount)?;
            }
            announce(&mount)?;
            let attach = |inside: &Inside| {
                let how = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
                move_mount(&mount, "", &place.dir, "", how)?;
                let own = Some(mount_id(mount.as_fd())?);
                if !flags_if_free(inside, own).is_ok_and(|it| it == Some(flags)) {
                    return inside.detach(mount.as_fd()).map(|()| false);
                }
                if place.seclusion.propagation.group.is_some() {
                    set_propagation(&mount, MountPropagationFlags::SHARED)?;
                }
                Ok(true)
            };
            if place.namespace.visit(attach)? {
                return Ok(Some(mount));
            }
        }
        bail!("the mounts there keep changing")
    }
}

/// The daemon behind `top` does that for all its jobs, and ends it even if this process is killed.
fn seclude(namespace: &MountNamespace, top: BorrowedFd<'_>, patience: Duration) -> Result<Seclusion> {
    let Ok(mut link) = control::open_link(DeviceNumber::of_file(top)?, &Request::Seclude) else {
        return Seclusion::begin(namespace, top);
    };
    link.set_read_timeout(Some(patience))?;
    match link::receive_with::<()>(&link) {
        // It is of an older version.
        Err(error) if error.kind() == io::ErrorKind::InvalidData => return Seclusion::begin(namespace, top),
        greeting => greeting.context("the machine's mount does not answer")?,
    };
    link::send_with(&link, &(), &[namespace.0.as_fd(), top])?;
    let (answer, _): (Result<_, String>, _) = link::receive_with(&link)?;
    let end = move || _ = link.shutdown(Shutdown::Write).and_then(|()| link.read(&mut [0]));
    Ok(Seclusion::until(answer.map_err(|refusal| anyhow!(refusal))?, end))
}

/// Has a mount that is not attached yet forbid just what `flags` do.
fn restrict(mount: &OwnedFd, flags: MountFlags) -> Result<()> {
    let propagation = MountPropagationFlags::PRIVATE.bits().into();
    let mut attributes = libc::mount_attr { attr_set: 0, attr_clr: 0, propagation, userns_fd: 0 };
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
    set_attributes(mount, attributes)
}
