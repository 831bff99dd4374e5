//! Keeps changes, unlocks and syncs behind the write-backs that the kernel has sent before them.
//!
//! Before Linux 6.16 the kernel sends a copy of a page, and `munmap` does not wait for the answer. Whatever the program does next
//! may tell another mount that its stores are there.
//!
//! The kernel also has a limit on the requests that nobody waits for. It *holds* the rest, in order, and any other request passes those.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use deputy_client::{CallId, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use futures_util::future::{Either, select};
use parking_lot::Mutex;

use super::hold::Holds;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;

/// How often a request that waits sees whether its thread is being killed.
const WAIT_INTERVAL: Duration = Duration::from_millis(10);
/// The kernel is taken to hold none beside fewer unanswered ones. This leaves most of its limit to read-ahead and releases.
const CROWD: u64 = 128;

#[derive(Default)]
pub(super) struct WriteBacks {
    state: Mutex<State>,
    waiters: Holds,
}

#[derive(Default)]
struct State {
    /// The kernel numbers requests as it sends them.
    under_way: BTreeSet<CallId>,
    begun: u64,
    pages_begun: u64,
    /// How many had ended at the latest time when the kernel is known to have held none.
    ended_at_lull: u64,
    /// The last that may have been held until then. Requests with lower numbers may have passed it.
    last_held: Option<CallId>,
}

impl State {
    fn ended(&self) -> u64 {
        self.begun - self.under_way.len() as u64
    }

    fn may_have_held(&self) -> bool {
        self.begun - self.ended_at_lull >= CROWD
    }

    fn has_any_up_to(&self, id: CallId) -> bool {
        self.under_way.first().is_some_and(|&first| first <= id || Some(first) <= self.last_held)
    }
}

impl WriteBacks {
    pub(super) fn end(&self, id: CallId) {
        if self.state.lock().under_way.remove(&id) {
            self.waiters.wake_all();
        }
    }

    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        work(&mut self.state.lock())
    }
}

impl<H: Host> Filesystem<H> {
    /// For a write-back that no program may be waiting for. Call before the next request is read.
    pub fn expect_write_back(&self, origin: Origin, len: u32) {
        let mut state = self.write_backs.state.lock();
        state.under_way.insert(origin.id);
        state.begun += 1;
        state.pages_begun += u64::from(len).div_ceil(self.host.page_bytes());
    }

    /// Fails if its thread is being killed.
    pub async fn follow_write_backs(&self, origin: Origin) -> Result<()> {
        match self.write_backs.with(|it| (it.may_have_held(), it.has_any_up_to(origin.id))) {
            (true, _) => Box::pin(self.follow_sent_stores(origin)).await,
            (_, true) => Box::pin(self.await_write_backs(origin, origin.id)).await,
            _ => Ok(()),
        }
    }

    /// Whether the kernel may have stores through a mapping that it has not written back.
    pub fn may_hide_data(&self, ino: Ino) -> bool {
        match self.is_claimed() {
            true => self.files.has_storers(ino),
            false => self.inspect_cache(|cache| cache.may_hide_data(ino)),
        }
    }

    /// Before a change that the write-back of an earlier store would undo. A truncation holds write-backs up, and so can't use this.
    pub(super) async fn follow_stores(&self, origin: Origin, ino: Ino) -> Result<()> {
        if !self.may_hide_data(ino) {
            return Ok(());
        }
        self.host.send_stores(NodeId::of(ino), origin.request.thread).await?;
        self.follow_sent_stores(origin).await
    }

    /// Before an `fsync` of `dir`. To find its files can take a listing from the servers, so it goes for all that take no harm by that.
    pub(super) async fn follow_stores_in(&self, origin: Origin, dir: Ino) -> Result<()> {
        let thread = origin.request.thread;
        let Some(mut unsent) = self.host.send_stores_without_drops(thread).await? else {
            // A file's last release may still be saving what has landed in it.
            return self.save_all_landed(origin).await;
        };
        if !unsent.is_empty()
            && let Ok(listing) = self.call(origin, op::List { dir }).await
        {
            unsent = listing.entries.iter().filter_map(|(_, it)| unsent.take(&NodeId::of(it.ino))).collect();
        }
        for node in unsent {
            self.host.send_stores(node, thread).await?;
        }
        self.save_all_landed(origin).await?;
        self.follow_sent_stores(origin).await
    }

    /// Waits for every write-back that the kernel has begun so far, also if it holds that. Fails if its thread is being killed.
    async fn follow_sent_stores(&self, origin: Origin) -> Result<()> {
        // Another program may keep the kernel's queue full for good.
        let mut enough_pages = None;
        loop {
            let ended = self.write_backs.with(|it| it.ended());
            self.host.await_unread_requests().await;
            let (is_lull, last, pages) = self.write_backs.with(|it| {
                let (is_lull, last) = (it.begun - ended < CROWD, it.under_way.last().copied());
                if is_lull {
                    (it.ended_at_lull, it.last_held) = (it.ended_at_lull.max(ended), last);
                }
                (is_lull, last, it.pages_begun)
            });
            let count = || self.host.most_copied_pages().map_or(u64::MAX, |copied| pages + copied);
            let has_all = is_lull || pages >= *enough_pages.get_or_insert_with(count);
            self.await_write_backs(origin, last.unwrap_or(origin.id)).await?;
            if has_all {
                return Ok(());
            }
        }
    }

    async fn await_write_backs(&self, origin: Origin, last: CallId) -> Result<()> {
        loop {
            let progress = self.write_backs.waiters.next_progress();
            if !self.write_backs.with(|it| it.has_any_up_to(last)) {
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
