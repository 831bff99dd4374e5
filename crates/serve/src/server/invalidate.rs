//! Drives the [`KernelCache`], which keeps the kernel's caches from giving stale answers.

use std::sync::atomic::Ordering;
use std::time::Duration;

use deputy_client::PurgeId;
use deputy_kernel_cache::{Invalidation, KERNEL_TTL, KernelCache, NodeId, Notification, Reply, Tid};
use deputy_proto::Ino;

use super::{Origin, Server};
use crate::errno::Result;
use crate::host::{Host, Job};
use crate::reply::{Cacheable, Receipt};

/// With this many invalidations blocked at once, further handovers wait for the kernel's timeouts.
const MAX_INVALIDATORS: usize = 64;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(1);

impl<H: Host> Server<H> {
    /// The client core's [`Purge`](deputy_client::Event::Purge).
    pub fn purge(&self, id: PurgeId, ino: Ino) {
        self.cache.lock().purge(self.host.now(), id, ino);
        self.host.start(Job::Invalidate);
    }

    /// The client core's [`Evicted`](deputy_client::Event::Evicted).
    pub fn evicted(&self) {
        self.cache.lock().evicted();
    }

    /// The kernel has taken a reply.
    pub async fn sent(&self, Receipt(sending): Receipt) {
        self.with(|cache| cache.sent(self.host.now(), sending)).await;
    }

    pub async fn run(&self, job: Job) {
        let Job::Invalidate = job;
        while let Some(mut invalidation) = self.next_invalidation() {
            if let Err(error) = self.invalidate(&mut invalidation).await {
                tracing::debug!(ino = %invalidation.ino, %error, "cannot invalidate; waiting for the timeouts instead");
                self.host.sleep(KERNEL_TTL).await;
            }
            invalidation.purges.iter().for_each(|&id| self.host.on_purged(id));
            self.cache.lock().invalidated(self.host.now(), invalidation);
            self.invalidators.fetch_sub(1, Ordering::Relaxed);
        }
    }

    /// Gives the cache one input, and does what it asks in return.
    pub(super) async fn with<T>(&self, input: impl FnOnce(&mut KernelCache) -> T) -> T {
        let (result, stale, has_invalidation) = {
            let mut cache = self.cache.lock();
            let result = input(&mut cache);
            (
                result,
                Vec::from_iter(std::iter::from_fn(|| cache.poll_stale_attributes())),
                cache.has_invalidation(),
            )
        };
        for node in stale {
            self.invalidate_attributes(node).await;
        }
        if has_invalidation {
            self.host.start(Job::Invalidate);
        }
        result
    }

    /// `say` gets its timeouts from the [`Reply`].
    pub(super) async fn reply<T>(
        &self,
        origin: Origin,
        say: impl FnOnce(&mut Reply<'_>) -> T,
    ) -> Cacheable<T> {
        self.with(|cache| {
            let mut reply = cache.reply(self.host.now(), origin.request);
            Cacheable { reply: say(&mut reply), receipt: Receipt(reply.finish()) }
        })
        .await
    }

    /// The same, if `say` may find that there is nothing to send yet.
    pub(super) async fn try_reply<T>(
        &self,
        origin: Origin,
        say: impl FnOnce(&mut Reply<'_>) -> Option<T>,
    ) -> Option<Cacheable<T>> {
        self.with(|cache| {
            let mut reply = cache.reply(self.host.now(), origin.request);
            Some(Cacheable { reply: say(&mut reply)?, receipt: Receipt(reply.finish()) })
        })
        .await
    }

    pub(super) async fn wait_while(&self, is_so: impl Fn(&KernelCache) -> bool) {
        while self.inspect_cache(&is_so) {
            self.host.sleep(POLL_INTERVAL).await;
        }
    }

    /// Never waits.
    pub(super) async fn invalidate_attributes(&self, node: NodeId) {
        // It fails only once the connection has ended, and its caches with it.
        let _ = self.host.notify(Notification::Attributes(node)).await;
    }

    /// Waits until each thread has been sent the latest reply that was made for it, and has acted on it.
    pub(super) async fn await_recipients(&self, threads: Vec<Tid>) {
        for &thread in &threads {
            let Some(unsent) = self.inspect_cache(|cache| cache.unsent_reply(thread)) else { continue };
            self.wait_while(|cache| cache.unsent_reply(thread) == Some(unsent)).await;
        }
        self.host.await_recipients(threads).await;
    }

    fn next_invalidation(&self) -> Option<Invalidation> {
        let (invalidation, has_more) = {
            let mut cache = self.cache.lock();
            if self.invalidators.load(Ordering::Relaxed) >= MAX_INVALIDATORS {
                return None;
            }
            let invalidation = cache.next_invalidation(self.host.now())?;
            self.invalidators.fetch_add(1, Ordering::Relaxed);
            (invalidation, cache.has_invalidation())
        };
        // This one may block, so another task must take the next.
        if has_more {
            self.host.start(Job::Invalidate);
        }
        Some(invalidation)
    }

    async fn invalidate(&self, invalidation: &mut Invalidation) -> Result<()> {
        self.await_recipients(invalidation.recipients.clone()).await;
        let notifications = Vec::from_iter(invalidation.notifications());
        for notification in notifications {
            self.host.notify(notification).await?;
        }
        Ok(())
    }
}
