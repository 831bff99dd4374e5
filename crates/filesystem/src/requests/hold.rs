//! Holding a getattr until the kernel is right, and putting it right: see `settle.rs` in `deputy_kernel_cache`.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_client::{Stat, op};
use deputy_kernel_cache::{Fence, Hold, NodeId, Reply, Settle, Ticket, Tid};
use deputy_proto::Ino;
use futures_channel::oneshot;
use futures_util::future::{Either, maybe_done, select};
use parking_lot::Mutex;

use super::attributes::attr_reply;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};
use crate::reply::{AttrReply, Cacheable};

/// How often a held request sees whether its thread is being killed.
pub(super) const HOLD_INTERVAL: Duration = Duration::from_millis(10);
/// Between one `stat` that the kernel has discarded and the next.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
const FAILURE_INTERVAL: Duration = Duration::from_secs(1);
/// The round may be waiting for somebody who waits for the lock.
const SETATTR_PATIENCE: Duration = Duration::from_millis(250);
/// A fence is taken to be behind another's lock once it has been found waiting for one this many times in a row.
const FENCE_LOOKS: u32 = 3;

/// Wakes the held requests. Each has a thread waiting in the kernel, which bounds their number.
#[derive(Default)]
pub(super) struct Holds(Mutex<Vec<oneshot::Sender<()>>>);

impl Holds {
    pub(super) fn next_progress(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut waiting = self.0.lock();
        waiting.retain(|sender| !sender.is_canceled());
        waiting.push(sender);
        receiver
    }

    pub(super) fn wake_all(&self) {
        let waiting = std::mem::take(&mut *self.0.lock());
        waiting.into_iter().for_each(|sender| _ = sender.send(()));
    }
}

impl<H: Host> Filesystem<H> {
    /// Fails if `thread` is being killed.
    pub(super) async fn hold(&self, thread: Tid, ticket: Ticket) -> Result<()> {
        self.hold_unless(ticket, || self.host.is_dying(thread)).await
    }

    pub(super) async fn hold_unless(&self, ticket: Ticket, is_dying: impl Fn() -> bool) -> Result<()> {
        loop {
            let progress = self.holds.next_progress();
            match self.with(|cache| cache.poll_hold(ticket)).await {
                Hold::Over => return Ok(()),
                Hold::Lasts => {}
                Hold::Needs(round) => self.host.start(Job::Settle(round)),
            }
            if let Either::Right(_) = select(progress, pin!(self.host.sleep(HOLD_INTERVAL))).await
                && is_dying()
            {
                return Err(Errno::INTR);
            }
        }
    }

    pub(super) async fn settle(&self, round: Settle) {
        let node = round.node;
        if round.drops_pages {
            self.host.drop_pages(node, 0..u64::MAX).await;
            self.let_readers_pass(self.ino(node)).await;
        }
        self.await_recipients(&round.overwriters).await;
        if round.sets_essentials && !self.stat_is_taken(node).await {
            let stats = pin!(async {
                self.host.sleep(RETRY_INTERVAL).await;
                while !self.stat_is_taken(node).await {
                    self.host.sleep(RETRY_INTERVAL).await;
                }
            });
            if let Either::Left((Err(_), stats)) = select(pin!(self.own_setattr(node)), stats).await {
                stats.await;
            }
        }
        // Whoever has the inode's lock may be waiting for this round.
        let locker = Arc::default();
        let mut fenced = pin!(maybe_done(self.fence(round.fence, Arc::clone(&locker))));
        select(fenced.as_mut(), pin!(self.until_locked_out(&locker))).await;
        self.cache.lock().settled(round);
        self.holds.wake_all();
        fenced.await;
    }

    /// It waits for the servers in a `stat`, and not under the inode's lock: no signal ends a wait for that.
    pub(super) async fn own_setattr(&self, node: NodeId) -> Result<()> {
        loop {
            match self.host.own_setattr(node).await {
                Err(Errno::AGAIN) => _ = self.host.own_stat(node).await?,
                outcome => return outcome,
            }
        }
    }

    /// Fails with `EAGAIN` if the client core has no answer soon.
    async fn stat_under_lock(&self, origin: Origin, ino: Ino) -> Result<Stat> {
        let stat = self.with_patience(origin, SETATTR_PATIENCE, self.call(origin, op::GetAttr { ino })).await;
        stat.map_err(|errno| if errno == Errno::INTR { Errno::AGAIN } else { errno })
    }

    async fn fence(&self, fence: Option<Fence>, locker: Arc<OnceLock<Tid>>) {
        if let Some(fence) = fence
            && self.host.pass_lock(fence.node, locker).await.is_ok()
        {
            self.cache.lock().passed(fence);
        }
    }

    async fn until_locked_out(&self, locker: &OnceLock<Tid>) {
        let mut looks = 0;
        while looks < FENCE_LOOKS {
            self.host.sleep(RETRY_INTERVAL).await;
            looks =
                if locker.get().is_some_and(|&it| self.host.lock_wait(it).is_some()) { looks + 1 } else { 0 };
        }
    }

    /// Before the kernel is told that `victim` has lost one of several names: see `links.rs` in `deputy_kernel_cache`.
    pub(super) async fn recount(&self, origin: Origin, victim: Ino) {
        let node = NodeId::of(victim);
        let is_needed = self.with(|cache| cache.begin_recount(node)).await;
        self.changed(origin, victim);
        while is_needed && self.host.own_stat(node).await.is_ok_and(|cached| cached.links < 2) {
            self.host.sleep(RETRY_INTERVAL).await;
        }
        self.cache.lock().end_recount(node);
    }

    /// Also true if the inode or the connection has gone. Any other failure costs time, and not a wrong answer.
    async fn stat_is_taken(&self, node: NodeId) -> bool {
        match self.host.own_stat(node).await {
            Ok(cached) => self.inspect_cache(|cache| cache.has_taken(node, cached.essentials)),
            Err(Errno::STALE | Errno::NOTCONN | Errno::CONNABORTED) => true,
            Err(error) => {
                tracing::error!(ino = %self.ino(node), %error, "cannot bring the kernel up to date; trying again");
                self.host.sleep(FAILURE_INTERVAL).await;
                false
            }
        }
    }

    /// A setattr that brings a larger size goes on to zero the last page, whose fill would have to be refused. But it has the inode's
    /// lock, and so keeps away the writes that have each `stat` discarded. Returns whether that was enough.
    async fn settle_under_lock(&self, ino: Ino) -> bool {
        if !self.inspect_cache(|cache| cache.has_read_pages(ino)) {
            return false;
        }
        let Some(ticket) = self.inspect_cache(|cache| cache.hold_for_size(ino)) else { return true };
        let (settled, patience) =
            (pin!(self.hold_unless(ticket, || false)), pin!(self.host.sleep(SETATTR_PATIENCE)));
        matches!(select(settled, patience).await, Either::Left(_))
    }

    /// For the getattr or setattr that the daemon has had the kernel send.
    pub(super) async fn answer_own(
        &self,
        origin: Origin,
        node: NodeId,
        is_setattr: bool,
    ) -> Result<Cacheable<AttrReply>> {
        if is_setattr && Box::pin(self.settle_under_lock(self.ino(node))).await {
            return Err(Errno::ALREADY);
        }
        let known = if is_setattr { self.size_for_setattr(node, None).await } else { None };
        let stat = match self.inspect_cache(|cache| cache.settling_to(node)) {
            Some(stat) => stat,
            None if is_setattr => Box::pin(self.stat_under_lock(origin, self.ino(node))).await?,
            None => self.call(origin, op::GetAttr { ino: self.ino(node) }).await?,
        };
        // The size may be newer than the round's drop, and a purge may have given up on them.
        Box::pin(self.let_readers_pass(stat.ino)).await;
        if !is_setattr {
            self.before_new_size(stat.ino).await;
        }
        let say = |cache: &mut Reply<'_>| {
            let stat = cache.own(node, stat, is_setattr);
            is_setattr.then(|| cache.may_zero(known));
            stat
        };
        let reply = self.reply_behind_checks(origin, (node, stat), say).await;
        if self.would_feign_end(&reply.reply).await {
            self.host.invalidate_attributes(node).await;
        }
        Ok(reply.map(|stat| attr_reply(&stat)))
    }
}
