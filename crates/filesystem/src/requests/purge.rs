//! Dropping an open file's pages before its right goes: see [`Purges`](crate::purges::Purges).

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deputy_client::Purge;
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::probe::{self, Defence};
use deputy_proto::{Ino, Instant};
use futures_util::future::{Either, maybe_done, select};

use super::hold::Holds;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};

/// How often a request that waits sees whether its thread is being killed.
const WAIT_INTERVAL: Duration = Duration::from_millis(10);
/// How long a drop waits for a request that has pages locked.
const PATIENCE: Duration = Duration::from_millis(100);
/// The same for threads that have no page locked, and for the reads that wait for those. The next round waits for them again.
const PATIENCE_WITH_THREADS: Duration = Duration::from_millis(800);
/// Hundreds of threads can fill the kernel's queue with reads that can't be refused. After so long those pass, and the purge begins again.
const PATIENCE_WITH_FULL_QUEUE: Duration = Duration::from_secs(2);
/// Each leaves a thread or two waiting in the kernel. So after this many, they are made slowly.
const QUICK_DETOURS: u64 = 256;
const CROWD: usize = 64;
const DETOUR_INTERVAL: Duration = Duration::from_secs(1);

impl<H: Host> Filesystem<H> {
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

    /// That wakes all the held reads too. Beside a crowd of those, the purge finds out at its next look.
    fn tell_of_obstacle(&self, ino: Ino) {
        if !self.purges.lock().has_more_requests_than(ino, CROWD) {
            self.waiters_for_purge(ino).wake_all();
        }
    }

    pub(super) async fn purge(&self, purge: Purge) {
        let mut dropped = pin!(maybe_done(self.drop_around_requests(purge)));
        if purge.is_only_run {
            self.doubted_libraries.fetch_add(1, Ordering::SeqCst);
            select(dropped.as_mut(), pin!(self.host.sleep(PATIENCE_WITH_THREADS))).await;
            self.doubted_libraries.fetch_sub(1, Ordering::SeqCst);
        }
        dropped.await;
    }

    /// A `read` of a library sends no request. So a mount that was stopped shows no sign of life until those pages have gone.
    pub(super) async fn await_libraries(&self) {
        while self.doubted_libraries.load(Ordering::SeqCst) > 0 {
            self.host.sleep(WAIT_INTERVAL).await;
        }
    }

    async fn drop_around_requests(&self, purge: Purge) {
        let (node, patient_until) = (NodeId::of(purge.ino), self.host.now() + PATIENCE_WITH_THREADS);
        if purge.is_only_run
            && !self.cached_reads.has_unclosed(purge.ino)
            && !self.host.may_have_descriptor(purge.ino).await
        {
            return self.finish_purge_now(purge);
        }
        for detours in 0_u64.. {
            if detours > QUICK_DETOURS {
                self.host.sleep(DETOUR_INTERVAL).await;
            }
            let (obstacles, free) = self.purges.lock().plan(purge);
            let dropped = async {
                for pages in free {
                    self.host.drop_pages(node, pages.clone()).await;
                    self.purges.lock().note_dropped(purge, obstacles, pages);
                }
                let passed = async {
                    self.let_readers_pass(purge.ino).await;
                    // After another mount's change, their sizes would be old ones.
                    self.await_cutters(purge.ino, Tid(0), u64::MAX).await;
                };
                select(pin!(passed), pin!(self.host.sleep(patient_until.since(self.host.now())))).await;
            };
            if let Either::Left(_) =
                select(pin!(dropped), pin!(self.next_obstacle(purge, obstacles, patient_until))).await
                && self.purges.lock().try_finish(purge, obstacles)
            {
                return self.host.purged(purge);
            }
            probe::reached("mount: a purge went around a request");
        }
    }

    async fn next_obstacle(&self, purge: Purge, obstacles: u64, patient_until: Instant) {
        loop {
            let progress = self.waiters_for_purge(purge.ino).next_progress();
            let now = self.purges.lock().obstacles(purge);
            match now {
                None => return std::future::pending().await,
                Some(now) if now != obstacles => return,
                Some(_) => {}
            }
            if let Either::Right(_) = select(progress, pin!(self.host.sleep(PATIENCE))).await {
                self.purges.lock().overtake(purge, self.host.now() >= patient_until);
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
        if self.purges.lock().enter_read(ino, origin.id, origin.request.thread, pages) {
            self.tell_of_obstacle(ino);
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

    /// Waits until the file has no purge, or a cut seems to be waiting for these pages. Fails if its thread is being killed,
    /// the mount is leaving, or it is read-ahead that is refused.
    async fn wait_out(&self, origin: Origin, ino: Ino) -> Result<()> {
        let (mut is_urgent, began) = (false, self.host.now());
        loop {
            let progress = self.waiters_for_purge(ino).next_progress();
            if self.purges.lock().try_pass(ino, origin.id, is_urgent) {
                if is_urgent {
                    self.tell_of_obstacle(ino);
                }
                return Ok(());
            }
            let held = self.host.now().since(began);
            if self.purges.lock().try_refuse(ino, origin.id, held >= PATIENCE) {
                return Err(Errno::INTR);
            }
            if let Either::Right(_) = select(progress, pin!(self.host.sleep(WAIT_INTERVAL))).await {
                if self.host.is_dying(origin.request.thread) {
                    return Err(Errno::INTR);
                } else if self.is_leaving.load(Ordering::SeqCst) {
                    return Err(Errno::NOTCONN);
                }
                is_urgent = self.has_stuck_cutter(ino, origin.request.thread)
                    || held >= PATIENCE_WITH_FULL_QUEUE && self.purges.lock().may_fill_queue();
            }
        }
    }
}
