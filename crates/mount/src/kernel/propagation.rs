//! Mounting and unmounting in one place alone.
//!
//! The kernel repeats both on every peer and slave of a shared mount, whatever those forbid or hide, and no flag turns that off. So such a
//! mount is *secluded* meanwhile: it is a slave of its own peer group, which a detached clone keeps for it.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::mount::{MountPropagationFlags, MoveMountFlags, OpenTreeFlags, move_mount, open_tree};

use super::mount_table::{Propagation, mount_id};
use super::namespaces::MountNamespace;

/// The mounts that this process has secluded, by their ids.
static SECLUDED: Mutex<BTreeMap<u64, Secluded>> = Mutex::new(BTreeMap::new());

struct Secluded {
    holders: usize,
    propagation: Propagation,
    peer: OwnedFd,
    top: OwnedFd,
    namespace: MountNamespace,
}

/// No mount or unmount propagates from a mount until this is dropped.
pub(crate) struct Seclusion {
    /// As it is at other times.
    pub(crate) propagation: Propagation,
    end: Option<Box<dyn FnOnce() + Send + Sync>>,
}

impl Seclusion {
    /// Secludes the mount that has `top` as its top. Only one process may do that to a mount, since another would take it for a slave.
    pub(crate) fn begin(namespace: &MountNamespace, top: BorrowedFd<'_>) -> Result<Seclusion> {
        let (id, all) = (mount_id(top)?, &mut *SECLUDED.lock());
        let propagation = match all.get_mut(&id) {
            Some(secluded) => {
                secluded.holders += 1;
                secluded.propagation
            }
            None => {
                let table = namespace.visit(|inside| inside.table())?;
                let propagation = table.get(id).context("it has been unmounted")?.propagation;
                if propagation.group.is_none() {
                    return Ok(Seclusion { propagation, end: None });
                }
                all.insert(
                    id,
                    Secluded::new(namespace.try_clone()?, top.try_clone_to_owned()?, propagation)?,
                );
                propagation
            }
        };
        Ok(Seclusion::until(propagation, move || release(id)))
    }

    /// One that `end` ends.
    pub(crate) fn until(propagation: Propagation, end: impl FnOnce() + Send + Sync + 'static) -> Seclusion {
        Seclusion { propagation, end: Some(Box::new(end)) }
    }
}

impl Drop for Seclusion {
    fn drop(&mut self) {
        self.end.take().into_iter().for_each(|end| end());
    }
}

fn release(id: u64) {
    let mut all = SECLUDED.lock();
    let secluded = all.get_mut(&id).expect("it has a holder");
    secluded.holders -= 1;
    if secluded.holders == 0 {
        if let Err(error) = secluded.rejoin() {
            tracing::warn!("a mount is no longer shared, unless it has been unmounted: {error:#}");
        }
        // Closing a mount can wait for the kernel.
        let _closed_after_the_lock = all.remove(&id);
        drop(all);
    }
}

impl Secluded {
    fn new(namespace: MountNamespace, top: OwnedFd, propagation: Propagation) -> Result<Secluded> {
        let peer = namespace.visit(|_| {
            let how = OpenTreeFlags::OPEN_TREE_CLONE
                | OpenTreeFlags::OPEN_TREE_CLOEXEC
                | OpenTreeFlags::AT_EMPTY_PATH;
            let peer = open_tree(&top, "", how)?;
            set_propagation(&top, MountPropagationFlags::DOWNSTREAM).map(|()| peer)
        })?;
        Ok(Secluded { holders: 1, propagation, peer, top, namespace })
    }

    fn rejoin(&self) -> Result<()> {
        self.namespace.visit(|_| {
            // Only a private mount can join a group.
            set_propagation(&self.top, MountPropagationFlags::PRIVATE)?;
            let how = MoveMountFlags::MOVE_MOUNT_SET_GROUP
                | MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH
                | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
            Ok(move_mount(&self.peer, "", &self.top, "", how)?)
        })
    }
}

pub(crate) fn set_propagation(mount: &OwnedFd, kind: MountPropagationFlags) -> Result<()> {
    let propagation = kind.bits().into();
    set_attributes(mount, libc::mount_attr { attr_set: 0, attr_clr: 0, propagation, userns_fd: 0 })
}

/// `mount` must be detached, or in this thread's namespace.
#[allow(unsafe_code)]
pub(crate) fn set_attributes(mount: &OwnedFd, attributes: libc::mount_attr) -> Result<()> {
    let (path, how, size) = (c"".as_ptr(), libc::AT_EMPTY_PATH, size_of_val(&attributes));
    // SAFETY: the call reads a string, and as many bytes as `attributes` has.
    let result = unsafe {
        libc::syscall(libc::SYS_mount_setattr, mount.as_raw_fd(), path, how, &raw const attributes, size)
    };
    Ok(nix::Error::result(result).map(drop)?)
}
