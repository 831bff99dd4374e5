//! A job's mount namespace, and the ways into it.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::{Context, Result};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, fork};
use rustix::fs::CWD;
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::graft::{attach, clone, find, path_of};
use super::listener;
use super::user::User;
use crate::control::SOCKETS;
use crate::kernel::{MountNamespace, choose_transport, has_own_mount_namespace};

/// Has `syncfs` reach the mounts that this process makes from now on, as in a job. Call on the main thread.
pub fn prepare_for_mounts() -> io::Result<()> {
    if choose_transport(has_own_mount_namespace()).deafness.is_none() {
        return Ok(());
    }
    enter_new().and_then(|()| listener::start())
}

/// The machine's mounts propagate in, and none goes out.
#[allow(unsafe_code)]
pub(super) fn enter_new() -> io::Result<()> {
    // SAFETY: the table of descriptors stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    Ok(mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}

/// A user namespace that has only `user`, and a copy of this mount namespace that belongs to it. The user can enter those without root.
/// The kernel locks the mounts of such a copy together, with their flags.
///
/// A child makes them. The user has every capability over that child, and could trace it once it had run a program. So it runs none.
#[allow(unsafe_code)]
pub(super) fn copy_for(user: &User) -> Result<[OwnedFd; 2]> {
    let (link, its_end) = UnixStream::pair()?;
    // SAFETY: the child makes only system calls, and neither allocates nor locks.
    let ForkResult::Parent { child } = unsafe { fork() }? else {
        let _ = found(user, &its_end);
        // SAFETY: likewise.
        unsafe { libc::_exit(0) }
    };
    drop(its_end);
    let set_up = |mut link: UnixStream| {
        // First, since the user can kill it afterwards, and another process may get its id.
        let process = File::open(format!("/proc/{child}"))?;
        let (path, mut errno) = (|name: &str| path_of(process.as_fd()).join(name), [0; 4]);
        link.write_all(&[0])?;
        link.read_exact(&mut errno)?;
        if let errno @ 1.. = i32::from_ne_bytes(errno) {
            return Err(io::Error::from_raw_os_error(errno));
        }
        fs::write(path("setgroups"), "deny")?;
        fs::write(path("uid_map"), format!("{0} {0} 1", user.uid().as_raw()))?;
        fs::write(path("gid_map"), format!("{0} {0} 1", user.gid().as_raw()))?;
        Ok([File::open(path("ns/user"))?.into(), File::open(path("ns/mnt"))?.into()])
    };
    let namespaces = set_up(link);
    // The supervisor reaps every child, and may have come first.
    let _ = waitpid(child, None);
    namespaces.context("cannot make a user namespace")
}

/// A clone of the detached `mount`, whose flags nobody can lift. The kernel locks them as it copies mounts for another user namespace.
pub(super) fn lock_flags(mount: &OwnedFd) -> Result<OwnedFd> {
    let place = Path::new(SOCKETS);
    let [_, copy] = MountNamespace::own()?.visit(|_| {
        enter_new()?;
        attach(mount.as_fd(), place)?;
        copy_for(&User::root())
    })?;
    MountNamespace(copy).visit(|_| clone(find(CWD, place)?.as_fd(), false))
}

/// The child of [`copy_for`]. It begins at the first byte on `link`, answers with an error number, and stays until `link` ends.
#[allow(unsafe_code)]
fn found(user: &User, mut link: &UnixStream) -> io::Result<()> {
    // SAFETY: this process uses no other descriptor from here on. The user could stop it, and so keep those open.
    unsafe { close_fds::close_open_fds(0, &[link.as_raw_fd()]) };
    link.read_exact(&mut [0])?;
    // SAFETY: the table of descriptors is left alone.
    let unshare = || Ok(unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?);
    let failure = user.assume().and_then(|()| unshare()).err();
    link.write_all(&failure.map_or(0, |it| it.raw_os_error().unwrap_or(libc::EIO)).to_ne_bytes())?;
    link.read_exact(&mut [0])
}

/// For a process with one thread.
pub(super) fn enter(namespaces: &[OwnedFd]) -> io::Result<()> {
    Ok(namespaces.iter().try_for_each(|it| move_into_link_name_space(it.as_fd(), None))?)
}
