//! A job's mount namespace, and the ways into it.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::listener;
use super::user::User;
use crate::kernel::{choose_transport, has_own_mount_namespace};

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
#[allow(unsafe_code)]
pub(super) fn copy_for(user: &User) -> Result<[OwnedFd; 2]> {
    let (mut founder, its_user) = (Command::new("/bin/sh"), user.clone());
    founder.args(["-c", "read -r _"]).env_clear().stdin(Stdio::piped()).stderr(Stdio::null());
    // Its real user stays root, so that nobody else can trace it.
    let found = move || {
        its_user.assume_effectively()?;
        // SAFETY: the table of descriptors is left alone.
        Ok(unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?)
    };
    // SAFETY: it makes only system calls, and neither allocates nor locks.
    let mut founder = unsafe { founder.pre_exec(found) }.spawn().context("cannot make a user namespace")?;
    let path = |name: &str| format!("/proc/{}/{name}", founder.id());
    let open = || {
        // First, since a shell may give up once it sees that its real and effective users differ.
        let namespaces = [File::open(path("ns/user"))?.into(), File::open(path("ns/mnt"))?.into()];
        fs::write(path("setgroups"), "deny")?;
        fs::write(path("uid_map"), format!("{0} {0} 1", user.uid().as_raw()))?;
        fs::write(path("gid_map"), format!("{0} {0} 1", user.gid().as_raw()))?;
        io::Result::Ok(namespaces)
    };
    let namespaces = open();
    founder.wait()?;
    namespaces.context("cannot set up a user namespace")
}

/// For a process with one thread.
pub(super) fn enter(namespaces: &[OwnedFd]) -> io::Result<()> {
    Ok(namespaces.iter().try_for_each(|it| move_into_link_name_space(it.as_fd(), None))?)
}
