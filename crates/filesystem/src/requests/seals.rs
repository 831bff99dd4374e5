//! Letting the kernel keep what it is told of sealed trees, on an ordinary connection.
//!
//! Attributes get a timeout while the client core holds the tree's top, and are invalidated before that right goes. They get
//! it only from a getattr, whose reply an invalidation overtakes, and only if the kernel has those values already. It ends with
//! the lease, since a daemon that is stopped invalidates nothing.
//!
//! Names get an endless one, but for the top's own, and are never taken back. The kernel asks for a directory's attributes before it uses a
//! name there, and those are refused for good once the tree is doomed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deputy_client::{Purge, SealedStat, Stat, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, Instant, Kind};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Filesystem, Origin};
use crate::busy_mutex::BusyMutex;
use crate::errno::{Errno, Result};
use crate::host::Host;

/// So many are invalidated in one step.
const NODES_AT_A_TIME: usize = 1024;

#[derive(Default)]
pub(super) struct Seals {
    /// Spares most mounts the lock.
    is_used: AtomicBool,
    table: BusyMutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Only those of which the kernel has the final attributes, until it forgets them.
    nodes: FxHashMap<NodeId, Node>,
    /// For each top.
    kept: FxHashMap<Ino, Kept>,
    /// Rises as a purge of anything begins, and as a [`Bar`] ends.
    purges: u64,
    /// Each top once for every [`Bar`].
    barred: Vec<Ino>,
}

#[derive(Default)]
struct Kept {
    /// Those whose attributes may have a timeout.
    nodes: FxHashSet<NodeId>,
    /// The latest end of one.
    until: Instant,
}

#[derive(Clone, Copy)]
struct Node {
    top: Ino,
    /// It is a directory in which the kernel may keep names.
    has_names: bool,
}

impl Seals {
    fn look<T: Default>(&self, look: impl FnOnce(&mut Table) -> T) -> T {
        if self.is_used.load(Ordering::SeqCst) { look(&mut self.table.lock()) } else { T::default() }
    }

    /// The top of its tree, if `dir` is one in which the kernel may keep names.
    pub(super) fn top_over_names(&self, dir: NodeId) -> Option<Ino> {
        self.look(|table| table.nodes.get(&dir).filter(|it| it.has_names).map(|it| it.top))
    }

    /// Whether the kernel goes by final attributes of `node`.
    pub(super) fn is_kept(&self, node: NodeId) -> bool {
        self.kept_until(node).is_some()
    }

    /// If so, until when it need not ask for those.
    pub(super) fn kept_until(&self, node: NodeId) -> Option<Instant> {
        self.look(|table| {
            let top = table.nodes.get(&node).map(|it| it.top).filter(|top| !table.barred.contains(top))?;
            table.kept.get(&top).filter(|kept| kept.nodes.contains(&node)).map(|kept| kept.until)
        })
    }

    /// The kernel first hears of `node` from a lookup in the sealed tree of `top`.
    pub(super) fn found(&self, node: NodeId, top: Ino) {
        self.table.lock().nodes.entry(node).or_insert(Node { top, has_names: false });
    }

    pub(super) fn forget(&self, node: NodeId) {
        self.look(|table| {
            let kept = table.nodes.remove(&node).and_then(|it| table.kept.get_mut(&it.top));
            kept.into_iter().for_each(|kept| _ = kept.nodes.remove(&node));
        })
    }

    fn bar(&self, top: Ino) -> Bar<'_> {
        self.is_used.store(true, Ordering::SeqCst);
        self.table.lock().barred.push(top);
        Bar(self, top)
    }

    /// No answer that is older than this gets a timeout.
    pub(super) fn begin_purge(&self) {
        self.look(|table| table.purges += 1)
    }

    /// Whether the kernel may keep anything under `top`.
    pub(super) fn keeps_any_of(&self, top: Ino) -> bool {
        self.look(|table| table.kept.contains_key(&top))
    }
}

/// Nothing under that top gets a timeout while this lasts, or by an answer from then.
struct Bar<'a>(&'a Seals, Ino);

impl Drop for Bar<'_> {
    fn drop(&mut self) {
        let table = &mut *self.0.table.lock();
        table.barred.iter().position(|&top| top == self.1).map(|at| table.barred.swap_remove(at));
        table.purges += 1;
    }
}

/// An answer that may get a timeout, unless a purge has begun since it was asked for.
#[derive(Clone, Copy)]
pub(super) struct Keepable {
    top: Ino,
    purges: u64,
    until: Instant,
}

impl<H: Host> Filesystem<H> {
    /// For a getattr that has found `stat`. Returns what to say instead.
    pub(super) async fn stat_if_sealed(
        &self,
        origin: Origin,
        node: NodeId,
        stat: Stat,
    ) -> Result<(Stat, Option<Keepable>)> {
        self.seals.is_used.store(true, Ordering::SeqCst);
        let purges = self.seals.table.lock().purges;
        let Some(sealed) = self.call(origin, op::StatSealed { ino: stat.ino }).await? else {
            return self.seals.top_over_names(node).map_or(Ok((stat, None)), |_| Err(Errno::STALE));
        };
        let SealedStat { stat, top, kept_until } = *sealed;
        // The kernel starts a timeout before it has stored the values, so a `stat` could see that with those from before the seal.
        if kept_until.is_some() && !self.seals.table.lock().nodes.contains_key(&node) {
            match self.host.own_stat(node).await {
                Ok(cached) if cached.essentials == (&stat.attr).into() && cached.links == stat.attr.nlink => {
                    self.seals.found(node, top)
                }
                _ => return Ok((stat, None)),
            }
        }
        Ok((stat, kept_until.map(|until| Keepable { top, purges, until })))
    }

    /// Returns the end of the timeout, if the reply to that getattr gets one.
    pub(super) fn keep_sealed(
        &self,
        node: NodeId,
        stat: &Stat,
        Keepable { top, purges, until }: Keepable,
    ) -> Option<Instant> {
        let table = &mut *self.seals.table.lock();
        let may_keep = table.purges == purges && !table.barred.contains(&top);
        table.nodes.get_mut(&node).filter(|_| may_keep)?.has_names = stat.attr.kind == Kind::Dir;
        let kept = table.kept.entry(top).or_default();
        kept.nodes.insert(node);
        kept.until = kept.until.max(until);
        Some(until)
    }

    pub(super) async fn purge_sealed(&self, purge: Purge) {
        self.drop_sealed(purge.ino, || self.host.purged(Purge { has_more: true, ..purge })).await;
        self.host.purged(purge);
    }

    /// Does `work`, which may doom the tree of `top`, while the kernel keeps none of that. No recall tells a mount of its own change.
    pub(super) async fn without_keeping<T>(&self, top: Ino, work: impl Future<Output = T>) -> T {
        let _bar = self.seals.bar(top);
        self.drop_sealed(top, || ()).await;
        work.await
    }

    /// The nodes leave the table only once they are invalidated, so that two of these at once both end after the last.
    async fn drop_sealed(&self, top: Ino, on_progress: impl Fn()) {
        let _bar = self.seals.bar(top);
        let nodes = self.seals.table.lock().kept.get(&top).map(|it| Vec::from_iter(it.nodes.iter().copied()));
        let Some(nodes) = nodes else { return };
        for some in nodes.chunks(NODES_AT_A_TIME) {
            // Whoever has begun this may have other work.
            self.host.sleep(Duration::from_micros(1)).await;
            for &node in some {
                self.host.invalidate_attributes(node).await;
            }
            on_progress();
        }
        // The reply to a lookup of the top has its timeout, and may bring the inode back if the kernel had just dropped that.
        let finders = self.inspect_cache(|cache| cache.finders_of(NodeId::of(top)));
        self.await_recipients(&finders).await;
        self.host.invalidate_attributes(NodeId::of(top)).await;
        self.seals.table.lock().kept.remove(&top);
    }
}
