//! Drives the [`KernelCache`], which keeps the kernel's caches from giving stale answers.

use deputy_client::Stat;
use deputy_kernel_cache::{KernelCache, NodeId, Reply};
use deputy_proto::Ino;

use super::{Filesystem, Origin};
use crate::host::{Host, Job};
use crate::reply::{Cacheable, Receipt};

impl<H: Host> Filesystem<H> {
    /// The kernel has taken a reply.
    pub async fn sent(&self, Receipt(sending): Receipt) {
        if sending.has_effects() {
            self.with(|cache| cache.sent(sending)).await;
        }
    }

    pub async fn run(&self, job: Job) {
        match job {
            Job::Settle(round) => self.settle(round).await,
            Job::BringSize(node, larger, _token) => self.bring_size_for_pages(node, larger).await,
            Job::DropPages(node) => self.drop_doubted(node).await,
            Job::Purge(purge) => self.purge(purge).await,
            Job::PurgeSealed(purge) => self.purge_sealed(purge).await,
            Job::Resize(resize) => self.resize(*resize).await,
            Job::LowerSize(ino, ticket) => self.lower_size(ino, ticket).await,
            Job::Witness(node, locker) => _ = self.host.pass_lock_in_turn(node, locker).await,
            Job::EndUnlink(ino) => self.end_unlink(ino).await,
            Job::GiveGate(ino) => _ = self.give_gate(ino).await,
            Job::EmptyKernel => self.empty_kernel().await,
            Job::EndAppend(ino) => self.end_append(ino).await,
            Job::EndDrop(ino, pages) => self.end_drop(ino, pages).await,
            Job::WatchRecipients => self.watch_recipients().await,
        }
    }

    /// Gives the cache one input, and does what it asks in return.
    pub(super) async fn with<T>(&self, input: impl FnOnce(&mut KernelCache) -> T) -> T {
        let (result, stale, needs_watcher) = {
            let mut cache = self.cache.lock();
            let result = input(&mut cache);
            let stale = Vec::from_iter(std::iter::from_fn(|| cache.poll_stale_attributes()));
            (result, stale, cache.needs_watcher())
        };
        for node in stale {
            self.host.invalidate_attributes(node).await;
        }
        if needs_watcher {
            self.host.start(Job::WatchRecipients);
        }
        result
    }

    /// Before a request is answered that has changed the attributes of `ino`, and whose reply does not carry them.
    pub(super) fn changed(&self, origin: Origin, ino: Ino) {
        self.cache.lock().changed(self.host.now(), origin.request, ino);
    }

    /// `say` tells the [`Reply`] what goes to the kernel.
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

    /// The same, if the kernel is to take `stat` from that reply: see `checks.rs` in `deputy_kernel_cache`.
    pub(super) async fn reply_behind_checks<T>(
        &self,
        origin: Origin,
        (node, stat): (NodeId, Stat),
        say: impl Fn(&mut Reply<'_>) -> T,
    ) -> Cacheable<T> {
        loop {
            let mut checkers = Vec::new();
            let say = |cache: &mut Reply<'_>| {
                checkers = cache.checkers(node, &cache.up_to_date(node, stat));
                checkers.is_empty().then(|| say(cache))
            };
            match self.try_reply(origin, say).await {
                Some(reply) => return reply,
                None => Box::pin(self.await_recipients(&checkers)).await,
            }
        }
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
}
