//! `syncfs`, where it arrives as a flush of the mount's disk.

use std::io;
use std::sync::mpsc::{self, SyncSender};

use deputy_client::CallId;
use deputy_kernel_cache::Tid;
use futures_util::FutureExt;
use rustix::io::Errno;

use super::host::Mount;
use super::leaving::Departure;
use super::tasks::run;
use crate::kernel::Saver;

/// The kernel's requests have even numbers.
const OWN_CALL: CallId = CallId(3);

pub(crate) struct Flushes {
    pub(crate) server: &'static Mount,
    pub(crate) departure: &'static Departure,
    /// Ends the mount.
    pub(crate) stop: SyncSender<io::Result<()>>,
}

impl Flushes {
    /// `syncfs` has begun to write mapped pages back, but the flush can overtake them. Only `fsync` waits for them.
    fn await_mapped_pages(&self) -> io::Result<()> {
        let host = self.server.host();
        host.mappable_files.nodes().into_iter().try_for_each(|node| {
            match host.own_calls().await_pages(node, 0) {
                // It has been closed since, and the kernel has forgotten it.
                Err(error) if error.raw_os_error() == Some(libc::ESTALE) => Ok(()),
                result => result,
            }
        })
    }

    fn syncfs(&self) -> Result<(), Errno> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let origin = self.server.origin(OWN_CALL, [0, 0], Tid(0));
        run(self.server.syncfs(origin).map(move |outcome| _ = sender.send(outcome)));
        receiver.recv().expect("every call is answered")
    }
}

impl Saver for Flushes {
    fn save(&mut self) -> Option<Result<(), Errno>> {
        let pages = self.await_mapped_pages();
        match self.syncfs() {
            // A mount that is leaving refuses calls, though it may yet save everything.
            Err(_) if self.departure.has_begun() => None,
            Err(errno) => Some(Err(errno)),
            Ok(()) => Some(pages.map_err(|error| {
                tracing::warn!(%error, "syncfs fails, since it cannot wait for the files that may be mapped");
                Errno::IO
            })),
        }
    }

    fn keeper_died(self) {
        let _ = self.stop.try_send(Err(io::Error::other("the keeper died, so syncfs would not arrive")));
    }
}
