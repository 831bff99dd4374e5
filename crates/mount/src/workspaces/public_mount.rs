//! A job's claimed directory as the rest of the worker sees it: a mount of the job's, on that directory of the machine's mount.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::PathBuf;

use anyhow::Result;
use rustix::fs::{Advice, AtFlags, StatxFlags, fadvise, statx};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

use crate::kernel::{Inside, MountNamespace, is_dead_mount};

/// How many other mounts may lie on a public mount that is to be closed.
const MAX_LAYERS: usize = 16;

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

    /// It walks no path, and so waits for no daemon. Whoever uses the public mount keeps it, until its connection ends.
    pub(crate) fn close(&self) {
        let close = |inside: &Inside| {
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
        };
        if let Err(error) = self.namespace.visit(close) {
            tracing::warn!("cannot unmount a job's directory: {error:#}");
        }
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
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        Ok(inside.table()?.get(statx(&self.mount, "", how, StatxFlags::MNT_ID)?.stx_mnt_id).is_some())
    }
}
