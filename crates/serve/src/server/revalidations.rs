//! Lookups of a dentry that is still good, which an old kernel would drop at any answer but its node.

use std::pin::pin;
use std::time::Duration;

use deputy_client::{LookupResult, Stat, op};
use deputy_kernel_cache::{Dentry, NodeId, Rename, Tid};
use futures_util::future::select;

use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::Host;

const LOOK_INTERVAL: Duration = Duration::from_micros(500);
/// A thread that is awake may be at other work, so a rename waits for it only this long.
const PATIENCE_WITH_SEARCHERS: Duration = Duration::from_millis(50);

impl<H: Host> Server<H> {
    /// Before a rename is answered: sees to it that no lookup is on its way when the kernel gives a directory a longer name.
    pub(super) async fn clear_the_way(&self, rename: &Rename) {
        let searchers = self.with(|cache| cache.shut(self.host.now(), rename)).await;
        if !searchers.is_empty() {
            select(pin!(self.await_rest(&searchers)), pin!(self.host.sleep(PATIENCE_WITH_SEARCHERS))).await;
        }
    }

    /// It takes two looks in a row, since a thread also sleeps for the reply that lets it in.
    async fn await_rest(&self, threads: &[Tid]) {
        let mut quiet_looks = 0;
        while quiet_looks < 2 {
            self.host.sleep(LOOK_INTERVAL).await;
            quiet_looks += 1;
            for &thread in threads {
                if self.host.is_awake(thread) || self.host.is_revalidating(thread).await {
                    quiet_looks = 0;
                }
            }
        }
    }

    /// For a getattr, which may let its caller search `node`.
    pub(super) async fn await_opening(&self, node: NodeId) {
        while let Some(renamers) = self.inspect_cache(|cache| cache.shut_by(node)) {
            if renamers.is_empty() {
                self.host.sleep(LOOK_INTERVAL).await;
            }
            self.await_recipients(&renamers).await;
        }
    }

    /// For a caller that has lost the right to search since the kernel checked that. On a local disk it would get as far.
    /// It reaches only what the kernel has already: any other answer leads to a second lookup, which is refused.
    pub(super) async fn revalidate_unchecked(&self, origin: Origin, dentry: &Dentry) -> Result<LookupResult> {
        let origin = Origin { is_exempt: true, ..origin.about(dentry.parent) };
        let result = self.call(origin, op::Lookup { place: self.place(dentry) }).await?;
        let is_known = matches!(&result, LookupResult::Found(found)
            if self.inspect_cache(|cache| cache.has_dir_at(found.stat.ino, dentry)));
        if is_known || self.host.is_revalidating(origin.request.thread).await {
            Ok(result)
        } else {
            Err(Errno::ACCESS)
        }
    }

    /// What to give a lookup that has found no such name, if it is about a directory that this mount's rename has taken from
    /// there: see `departures.rs` in `deputy_kernel_cache`. That would be stale if another mount had used the name since.
    pub(super) async fn departed(&self, origin: Origin, dentry: &Dentry) -> Result<Option<(NodeId, Stat)>> {
        let Some(departure) = self.inspect_cache(|cache| cache.departure(dentry)) else { return Ok(None) };
        let ino = departure.ino;
        if self.call(origin, op::Departed { place: self.place(&departure.from) }).await? != Some(ino)
            || departure.is_answered && !self.host.is_revalidating(origin.request.thread).await
        {
            return Ok(None);
        }
        match self.call(origin, op::GetAttr { ino }).await {
            Err(Errno::STALE | Errno::NOENT) => Ok(None),
            stat => Ok(Some((departure.node, stat?))),
        }
    }
}
