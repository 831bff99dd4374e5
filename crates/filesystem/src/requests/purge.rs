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
use futures_util::future::{Either, select, select_all};

use super::hold::Holds;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};

/// How often a request that waits sees whether its thread is being killed.
const WAIT_INTERVAL: Duration = Duration::from_millis(10);
/// How long a drop waits for a request that has pages locked. It is well within what the client core waits for the drop.
const PATIENCE: Duration = Duration::from_millis(100);
/// After this long a drop is begun again around the requests that have got in its way. Each may leave a thread waiting, so this doubles.
const FIRST_LOOK: Duration = Duration::from_micros(200);
/// A large file's pages are dropped a stretch at a time. The client core goes on waiting while those are being finished.
const STRETCH_BYTES: u64 = 4 << 20;
const MAX_STRETCHES: u64 = 1024;
/// Each drop of a file's clean pages may meet a new store or read, and leave a thread waiting.
const MAX_CLEAN_DROPS: u32 = 8;

/// All the pages of a file of that size. The last come first, so that a program which reads ahead is met only once.
fn stretches(size: u64) -> impl Iterator<Item = Range<u64>> {
    let len = (size / MAX_STRETCHES + 1).next_multiple_of(STRETCH_BYTES);
    let last = size.saturating_sub(1) / len;
    (0..=last).rev().map(move |n| n * len..if n == last { u64::MAX } else { (n + 1) * len })
}

impl<H: Host> Filesystem<H> {
    /// For [`Event::Purge`](deputy_client::Event::Purge).
    pub fn begin_purge(&self, purge: Purge) {
        self.seals.begin_purge();
        if self.seals.keeps_any_of(purge.ino) {
            return self.host.start(Job::PurgeSealed(purge));
        }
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
        let passes = purges.passes(purge);
        purges.try_finish(purge, passes);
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

    /// It goes on to its end even if the client core stops waiting.
    pub(super) async fn purge(&self, purge: Purge) {
        let all = pin!(self.drop_all_pages(purge));
        if !self.files.has_storers(purge.ino) {
            all.await;
        } else if let Either::Right((_, all)) = select(all, pin!(self.drop_clean_pages(purge.ino))).await {
            all.await;
        }
    }

    /// Without a lease no store can be written back, and a drop stops at each. So the kernel is made to show where they all are,
    /// by sending them, and the pages between them are dropped. It begins only once a write-back has been seen to wait.
    async fn drop_clean_pages(&self, ino: Ino) {
        let (node, oldest) = (NodeId::of(ino), || self.purges.lock().oldest_write_back(ino));
        let mut seen = None;
        while seen.is_none() || seen != oldest() {
            seen = oldest();
            self.host.sleep(PATIENCE).await;
        }
        let drop_idle = || async {
            self.host.start_write_backs(node).await;
            self.host.await_unread_requests().await;
            let idle = self.purges.lock().idle_pages(ino);
            for pages in idle {
                self.host.drop_pages(node, pages).await;
            }
        };
        for n in 0..MAX_CLEAN_DROPS {
            if let Either::Left(_) =
                select(pin!(drop_idle()), pin!(self.host.sleep(PATIENCE * (1 << n)))).await
            {
                return;
            }
        }
    }

    async fn drop_all_pages(&self, purge: Purge) {
        let mut reported = u64::MAX;
        loop {
            let passes = self.purges.lock().passes(purge);
            for stretch in stretches(self.inspect_cache(|cache| cache.size(purge.ino))) {
                self.drop_around_requests(purge, &stretch).await;
                if (1..reported).contains(&stretch.start) {
                    reported = stretch.start;
                    self.host.purged(Purge { has_more: true, ..purge });
                }
            }
            self.let_readers_pass(purge.ino).await;
            // After another mount's change, their sizes would be old ones.
            self.await_cutters(purge.ino, Tid(0), u64::MAX).await;
            if self.purges.lock().try_finish(purge, passes) {
                return self.host.purged(purge);
            }
        }
    }

    /// Any of its drops that ends will do, since no page is filled meanwhile.
    async fn drop_around_requests(&self, purge: Purge, stretch: &Range<u64>) {
        let drop_all = |free: Vec<Range<u64>>| async move {
            for pages in free {
                self.host.drop_pages(NodeId::of(purge.ino), pages).await;
            }
        };
        let mut planned = self.purges.lock().plan(purge, stretch).unwrap_or_else(|| vec![stretch.clone()]);
        let (mut drops, mut pause) = (vec![Box::pin(drop_all(planned.clone()))], FIRST_LOOK);
        while matches!(select(select_all(&mut drops), pin!(self.host.sleep(pause))).await, Either::Right(_)) {
            pause = PATIENCE.min(2 * pause);
            if pause == PATIENCE {
                self.purges.lock().overtake(purge);
            }
            let Some(free) = self.purges.lock().plan(purge, stretch) else {
                select_all(drops).await;
                return;
            };
            if free != planned {
                probe::reached("mount: a purge went around a request");
                drops.push(Box::pin(drop_all(free.clone())));
                planned = free;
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
        if self.purges.lock().enter_read(ino, (origin.id, origin.request.thread), pages) {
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

    /// Waits until the file has no purge, or a cut seems to be waiting for these pages. Fails if it is refused, its thread is being killed, or the mount is leaving.
    async fn wait_out(&self, origin: Origin, ino: Ino) -> Result<()> {
        let mut is_urgent = false;
        loop {
            let progress = self.waiters_for_purge(ino).next_progress();
            if self.purges.lock().try_pass(ino, origin.id, is_urgent) {
                return Ok(());
            } else if self.purges.lock().is_refused(ino, origin.id) {
                return Err(Errno::AGAIN);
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
