//! Dropping an open file's pages before its right goes: see [`Purges`](crate::purges::Purges).

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deputy_client::Purge;
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::Ino;
use deputy_proto::probe::{self, Defence};
use futures_util::future::{Either, select};

use super::hold::Holds;
use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};

/// How often a request that waits sees whether its thread is being killed.
const WAIT_INTERVAL: Duration = Duration::from_millis(10);
/// How long a drop waits for a request that has pages locked. It is well within what the client core waits for the drop.
const PATIENCE: Duration = Duration::from_millis(100);
/// Each leaves a thread or two waiting in the kernel. After so many the right goes, and the last drop ends when it can.
const MAX_DETOURS: u32 = 256;

impl<H: Host> Server<H> {
    /// For [`Event::Purge`](deputy_client::Event::Purge).
    pub fn begin_purge(&self, purge: Purge) {
        self.purge_waiters.lock().insert(purge.ino, Arc::default());
        self.purges.lock().begin(purge);
        self.cache.lock().set_reserved(purge.ino, false);
        let has_pages = self.inspect_cache(|cache| cache.may_have_pages(purge.ino));
        if has_pages && Defence::PurgePages.is_on() {
            self.host.start(Job::Purge(purge));
        } else {
            self.finish_purge_now(purge);
        }
    }

    fn finish_purge_now(&self, purge: Purge) {
        let mut purges = self.purges.lock();
        let (obstacles, _) = purges.plan(purge);
        purges.try_finish(purge, obstacles);
        drop(purges);
        self.host.purged(purge);
    }

    /// For [`Event::PurgeOver`](deputy_client::Event::PurgeOver).
    pub fn end_purge(&self, ino: Ino) {
        self.purges.lock().end(ino);
        let waiters = self.purge_waiters.lock().remove(&ino);
        waiters.iter().for_each(|it| it.wake_all());
    }

    fn waiters_for_purge(&self, ino: Ino) -> Arc<Holds> {
        self.purge_waiters.lock().get(&ino).cloned().unwrap_or_default()
    }

    pub(super) async fn purge(&self, purge: Purge) {
        let node = NodeId::of(purge.ino);
        for _ in 0..MAX_DETOURS {
            let (obstacles, free) = self.purges.lock().plan(purge);
            let dropped = async {
                for pages in free {
                    self.host.drop_pages(node, pages).await;
                }
                self.let_readers_pass(purge.ino).await;
                // After another mount's change, their sizes would be old ones.
                self.await_cutters(purge.ino, Tid(0), u64::MAX).await;
            };
            if let Either::Left(_) = select(pin!(dropped), pin!(self.next_obstacle(purge, obstacles))).await
                && self.purges.lock().try_finish(purge, obstacles)
            {
                return self.host.purged(purge);
            }
            probe::reached("mount: a purge went around a request");
        }
        self.finish_purge_now(purge);
        self.host.drop_pages(node, 0..u64::MAX).await;
    }

    async fn next_obstacle(&self, purge: Purge, obstacles: u64) {
        loop {
            let progress = self.waiters_for_purge(purge.ino).next_progress();
            let now = self.purges.lock().obstacles(purge);
            match now {
                None => return std::future::pending().await,
                Some(now) if now != obstacles => return,
                Some(_) => {}
            }
            if let Either::Right(_) = select(progress, pin!(self.host.sleep(PATIENCE))).await {
                self.purges.lock().overtake(purge);
            }
        }
    }

    /// The pages that hold `len` bytes from `offset`, where one begins.
    pub(super) fn pages(&self, offset: u64, len: u64) -> Range<u64> {
        offset
            ..offset.saturating_add(len).checked_next_multiple_of(self.host.page_bytes()).unwrap_or(u64::MAX)
    }

    /// Returns what `read` gives, made under a right whose purge will find those `pages` filled. If it `reserves`, that is noted.
    pub(super) async fn between_purges<T, F: Future<Output = Result<T>>>(
        &self,
        origin: Origin,
        (ino, pages): (Ino, Range<u64>),
        reserves: bool,
        read: impl Fn() -> F,
    ) -> Result<T> {
        if self.purges.lock().enter_read(ino, origin.id, pages) {
            self.waiters_for_purge(ino).wake_all();
        }
        let outcome = async {
            loop {
                self.wait_out(origin, ino).await?;
                let got = read().await?;
                let mut purges = self.purges.lock();
                if purges.try_answer(ino, origin.id) {
                    // A purge may be for the end of the session, and so of the reservation.
                    if reserves && !purges.is_purged(ino) {
                        self.cache.lock().set_reserved(ino, true);
                    }
                    return Ok(got);
                }
                probe::reached("mount: a page was read again after a purge");
            }
        };
        outcome.await.inspect_err(|_| self.purges.lock().leave(ino, origin.id))
    }

    /// Waits until the file has no purge, or a cut seems to be waiting for these pages. Fails if its thread is being killed, or the mount is leaving.
    async fn wait_out(&self, origin: Origin, ino: Ino) -> Result<()> {
        let mut is_urgent = false;
        loop {
            let progress = self.waiters_for_purge(ino).next_progress();
            if self.purges.lock().try_pass(ino, origin.id, is_urgent) {
                if is_urgent {
                    self.waiters_for_purge(ino).wake_all();
                }
                return Ok(());
            }
            if let Either::Right(_) = select(progress, pin!(self.host.sleep(WAIT_INTERVAL))).await {
                if self.host.is_dying(origin.request.thread) {
                    return Err(Errno::INTR);
                } else if self.is_leaving.load(Ordering::SeqCst) {
                    return Err(Errno::NOTCONN);
                }
                is_urgent = self.has_stuck_cutter(ino, origin.request.thread);
            }
        }
    }
}
