//! A job's claimed directory as the rest of the worker sees it: a mount of the job's, on that directory of the machine's mount.

use std::os::fd::{AsFd, OwnedFd};

use anyhow::Result;
use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::kernel::{Inside, MountNamespace};

/// How many other mounts may lie on a public mount that is to be closed.
const MAX_LAYERS: usize = 16;

pub(crate) struct PublicMount {
    pub(crate) mount: OwnedFd,
    pub(crate) namespace: MountNamespace,
}

impl PublicMount {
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

    fn is_in(&self, inside: &Inside) -> Result<bool> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        Ok(inside.table()?.get(statx(&self.mount, "", how, StatxFlags::MNT_ID)?.stx_mnt_id).is_some())
    }
}
