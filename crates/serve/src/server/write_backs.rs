//! Keeps changes and unlocks behind the write-backs that the kernel has sent before them.
//!
//! Before Linux 6.16 the kernel sends a copy of a page, and `munmap` does not wait for the answer. Whatever the program does next
//! may tell another mount that its stores are there.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use deputy_client::CallId;
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use futures_util::future::{Either, select};
use parking_lot::Mutex;

use super::hold::Holds;
use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// How often a request that waits sees whether its thread is being killed.
const WAIT_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct WriteBacks {
    /// The kernel numbers requests as it sends them.
    under_way: Mutex<BTreeSet<CallId>>,
    waiters: Holds,
}

impl WriteBacks {
    pub(super) fn end(&self, id: CallId) {
        if self.under_way.lock().remove(&id) {
            self.waiters.wake_all();
        }
    }

    fn has_any_before(&self, id: CallId) -> bool {
        self.under_way.lock().first().is_some_and(|&first| first < id)
    }
}

impl<H: Host> Server<H> {
    /// For a write-back that no program may be waiting for. Call before the next request is read.
    pub fn expect_write_back(&self, origin: Origin) {
        self.write_backs.under_way.lock().insert(origin.id);
    }

    /// Fails if its thread is being killed.
    pub async fn follow_write_backs(&self, origin: Origin) -> Result<()> {
        if !self.write_backs.has_any_before(origin.id) {
            return Ok(());
        }
        Box::pin(self.await_write_backs(origin, origin.id)).await
    }

    /// Before a change that the write-back of an earlier store would undo. A truncation holds write-backs up, and so can't use this.
    pub(super) async fn follow_stores(&self, origin: Origin, ino: Ino) -> Result<()> {
        if !self.inspect_cache(|cache| cache.may_hide_data(ino)) {
            return Ok(());
        }
        self.host.send_stores(NodeId::of(ino), origin.request.thread).await?;
        self.host.await_unread_requests().await;
        let Some(last) = self.write_backs.under_way.lock().last().copied() else { return Ok(()) };
        self.await_write_backs(origin, CallId(last.0 + 1)).await
    }

    async fn await_write_backs(&self, origin: Origin, before: CallId) -> Result<()> {
        loop {
            let progress = self.write_backs.waiters.next_progress();
            if !self.write_backs.has_any_before(before) {
                return Ok(());
            }
            if let Either::Right(_) = select(progress, pin!(self.host.sleep(WAIT_INTERVAL))).await
                && self.host.is_dying(origin.request.thread)
            {
                return Err(Errno::INTR);
            }
        }
    }
}
