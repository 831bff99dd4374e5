//! Taking a timeout back before attributes change: see `deadline.rs` in `deputy_kernel_cache`.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deputy_client::Stat;
use deputy_kernel_cache::{NodeId, Reply};
use deputy_proto::Ino;
use futures_util::future::{Either, select};

use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::reply::Cacheable;

/// Another thread's reply may have the kernel discard a `stat`. A starved thread's truncation has it discard all.
const MAX_STATS: u32 = 32;
/// How often a reply sees whether an exposed inode's deadline has passed.
const WAIT_INTERVAL: Duration = Duration::from_millis(5);

impl<H: Host> Server<H> {
    /// Before a request is answered that has changed the attributes of `ino`, and whose reply does not carry them.
    pub(super) async fn changed(&self, origin: Origin, ino: Ino) {
        for node in self.with(|cache| cache.changed(self.host.now(), origin.request, ino)).await {
            Box::pin(self.withdraw(node)).await;
        }
    }

    /// Refuses a change that may have kept the kernel from filing replies, and does so until this one is filed.
    pub(super) async fn refuse_change<T>(
        &self,
        origin: Origin,
        node: NodeId,
        errno: Errno,
    ) -> Cacheable<Result<T>> {
        self.reply(origin, |cache| cache.disturb(node)).await.map(|()| Err(errno))
    }

    /// Before a right goes. A reply that is on its way and can't be discarded is waited for, but only until the deadline.
    pub(super) async fn hand_over(&self, node: NodeId) {
        self.withdraw(node).await;
        while self.with(|cache| cache.would_file_while_exposed(self.host.now(), node)).await {
            self.host.sleep(WAIT_INTERVAL).await;
        }
    }

    /// Afterwards the node has no timeout, or is exposed. It takes no longer than the timeout had left.
    pub(super) async fn withdraw(&self, node: NodeId) {
        let Some(deadline) = self.with(|cache| cache.begin_withdrawal(self.host.now(), node)).await else {
            return;
        };
        let (stats, expiry) = (self.stat_until_taken(node), self.host.sleep(deadline.since(self.host.now())));
        let is_withdrawn = matches!(select(pin!(stats), pin!(expiry)).await, Either::Left((true, _)));
        self.with(|cache| cache.end_withdrawal(self.host.now(), node, is_withdrawn)).await;
    }

    async fn stat_until_taken(&self, node: NodeId) -> bool {
        for _ in 0..MAX_STATS {
            if self.is_leaving.load(Ordering::SeqCst) {
                break;
            }
            match self.host.own_stat(node).await {
                Ok(cached) if !cached.is_own => {}
                Ok(_) | Err(Errno::STALE) => return true,
                Err(_) => break,
            }
        }
        false
    }

    /// [`reply`](Self::reply), for one that says `stat` and that the kernel is to file whatever has happened.
    pub(super) async fn reply_firmly<T>(
        &self,
        origin: Origin,
        node: NodeId,
        stat: &Stat,
        say: impl Fn(&mut Reply<'_>) -> T,
    ) -> Cacheable<T> {
        loop {
            let say = |cache: &mut Reply<'_>| (!cache.must_wait(node, stat)).then(|| say(cache));
            if let Some(reply) = self.try_reply(origin, say).await {
                return reply;
            }
            Box::pin(self.host.sleep(WAIT_INTERVAL)).await;
        }
    }
}
