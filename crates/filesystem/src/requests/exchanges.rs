//! `RENAME_EXCHANGE`. The kernel swaps the two dentries that it has looked up, and marks neither as removed.

use deputy_client::{Stat, Victim, op};
use deputy_kernel_cache::{Dentry, Reply, Source};
use deputy_proto::Kind;

use super::{Filesystem, Origin};
use crate::errno::Result;
use crate::host::Host;
use crate::reply::Cacheable;

impl<H: Host> Filesystem<H> {
    pub async fn exchange(&self, origin: Origin, from: Dentry, to: Dentry) -> Result<Cacheable<()>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_exchange(origin, from, to)).await.map(Cacheable::untracked);
        }
        let (old, new, origin) = (self.place(&from), self.place(&to), origin.about(from.parent));
        let names = [from.clone(), to.clone()];
        let halves = self.with(|cache| cache.begin_exchange(origin.request, from, to)).await;
        for half in &halves {
            self.await_recipients(&self.inspect_cache(|cache| cache.movers_ahead_of(half))).await;
        }
        let call = || op::Rename { from: old.clone(), to: new.clone(), victim: Victim::Exchanged };
        let attempt = |origin| self.call(origin, call());
        let outcome = self.move_unless_mounted_in(origin, &names, attempt).await;
        self.changed(origin, new.dir);
        let moved = outcome.iter().flat_map(|it| [it.ino, it.replaced.unwrap_or(it.ino)]);
        for (half, ino) in Vec::from_iter(halves.iter().zip(moved)) {
            self.changed(origin, ino);
            self.clear_the_way(half, ino).await;
        }
        let halves =
            self.with(|cache| halves.map(|it| cache.end_rename(self.host.now(), it, outcome.is_ok()))).await;
        let say = |cache: &mut Reply<'_>| halves.into_iter().flatten().for_each(|half| cache.renamed(half));
        let reply = self.reply(origin, say).await;
        outcome.map(|_| reply)
    }

    /// For a target that a rename must not be shown. An exchange would fail if that were hidden, but any inode other than its
    /// source has the kernel send it. Returns the first of the `candidates` that will do, for a plain rename too unless it `is_sure`.
    pub(super) fn stand_in(
        &self,
        origin: Origin,
        (source, target): (&Source, &Dentry),
        candidates: [Stat; 2],
        is_sure: bool,
    ) -> Option<Stat> {
        let will_do = |it: &Stat| it.ino != source.stat.ino && (is_sure || it.attr.kind != Kind::Dir);
        let stat = Some(source.stat).filter(|it| it.attr.kind == Kind::Dir);
        let stat = stat.or_else(|| candidates.into_iter().find(will_do))?;
        if stat.attr.kind == Kind::Dir {
            self.cache.lock().want_decoy(origin.request, target);
        }
        Some(stat)
    }
}
