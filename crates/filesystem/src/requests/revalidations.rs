//! Lookups of a dentry that is still good, which an old kernel would drop at any answer but its node: see `departures.rs` in
//! `deputy_kernel_cache`.

use std::time::Duration;

use deputy_client::{Departure, LookupResult, Stat, op};
use deputy_kernel_cache::{Admission, Dentry, NodeId, OldName, Rename, Reply};
use deputy_proto::{Ino, Instant};

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::reply::Cacheable;

pub(super) const LOOK_INTERVAL: Duration = Duration::from_micros(500);

impl<H: Host> Filesystem<H> {
    /// Before a rename is answered: sees to it that no lookup is on its way when the kernel moves a directory's dentry.
    pub(super) async fn clear_the_way(&self, rename: &Rename, moved: Ino) {
        if let Some(searchers) = self.with(|cache| cache.shut(rename, moved)).await {
            self.await_recipients(&searchers).await;
            self.host.await_unread_requests().await;
        }
    }

    /// For a getattr, which may let its caller search `node`. Makes the reply with `say` once no rename is in the way.
    pub(super) async fn reply_when_open<T>(
        &self,
        origin: Origin,
        node: NodeId,
        say: impl Fn(&mut Reply<'_>) -> T,
    ) -> Result<Cacheable<T>> {
        loop {
            if self.host.drops_names_at_once() {
                Box::pin(self.await_opening(origin, node)).await?;
            }
            if let Some(reply) =
                self.try_reply(origin, |cache| (!cache.is_shut(node)).then(|| say(cache))).await
            {
                return Ok(reply);
            }
        }
    }

    /// Whoever comes in will find the old name. So that must still have the directory, as far as other mounts can know.
    async fn await_opening(&self, origin: Origin, node: NodeId) -> Result<()> {
        loop {
            match self.inspect_cache(|cache| cache.admission(node)) {
                Admission::Open => return Ok(()),
                Admission::Unknown { rename, from } => {
                    let departed = op::Departed { rename, place: self.place(&from) };
                    if self.call(origin.about(node), departed).await? != Departure::Unknown {
                        return Ok(());
                    }
                }
                Admission::Shut(renamers) if !renamers.is_empty() => {
                    self.await_recipients(&renamers).await;
                    continue;
                }
                Admission::Shut(_) => {}
            }
            self.host.sleep(LOOK_INTERVAL).await;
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

    /// What to give a lookup that was `read` then, if it is about a directory that this mount's rename has taken from there.
    pub(super) async fn departed(
        &self,
        origin: Origin,
        dentry: &Dentry,
        read: Instant,
        is_absent: bool,
    ) -> Result<Option<(NodeId, Stat)>> {
        let (node, ino) = loop {
            match self.inspect_cache(|cache| cache.old_name(dentry, read)) {
                OldName::No => match self.inspect_cache(|cache| cache.lately_departed(dentry)) {
                    Some(dir) if is_absent && self.host.is_revalidating(origin.request.thread).await => {
                        break dir;
                    }
                    _ => return Ok(None),
                },
                OldName::Of(node, ino) => break (node, ino),
                OldName::Exchanging => self.host.sleep(LOOK_INTERVAL).await,
                OldName::Unknown { rename, node, ino } => {
                    match self.call(origin, op::Departed { rename, place: self.place(dentry) }).await? {
                        Departure::Unseen(moved) if moved == ino => break (node, ino),
                        // Another mount may have put another directory there while the rename waited.
                        Departure::NotYet | Departure::Unseen(_) => return Ok(None),
                        Departure::Unknown => self.host.sleep(LOOK_INTERVAL).await,
                    }
                }
            }
        };
        match self.call(origin, op::GetAttr { ino }).await {
            Err(Errno::STALE | Errno::NOENT) => Ok(None),
            stat => Ok(Some((node, stat?))),
        }
    }
}
