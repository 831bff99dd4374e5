//! Filling pages and writing them back. Mappings use the page cache, and `read` and `write` go past it.
//!
//! A page that is filled or written back through an `O_RDWR` descriptor *reserves* the file: the client core then keeps other
//! mounts from changing it. This mount's own changes drop the pages that they have passed, before they return.
//!
//! The kernel crops a page to the size that it has. And a thread that files another size *cuts* the pages to that, stores and
//! all, with no lock and at any later time. So a page is filled only once the kernel has the true size, and no such cut is to come.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Handle, Piece, Position, op};
use deputy_kernel_cache::{NodeId, Recipient, Tid};
use deputy_proto::probe::{self, Defence};
use deputy_proto::{Ino, Instant};

use super::cached_reads::Unsent;
use super::pieces::total_length;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};

const LOOK_INTERVAL: Duration = Duration::from_micros(200);
const LONGEST_INTERVAL: Duration = Duration::from_millis(5);
/// Whoever has been asleep for so long may be waiting for the request that waits for it.
const PATIENCE: Duration = Duration::from_millis(50);
/// The same, for a request that holds no page.
const PATIENCE_WITH_CUTS: Duration = Duration::from_secs(1);
/// The kernel discards every size during a change of its own, which may be waiting for the page too. So many take a second or more.
const MAX_STATS: u32 = 200;
/// A `stat` that takes longer may have brought an older size, and be waiting for the page. Each such one keeps a thread.
const STAT_PATIENCE: Duration = Duration::from_millis(50);
/// Short fills of other files have a drop made again too, and must not hold a write up for long.
const MAX_DROPS: u32 = 16;

impl<H: Host> Filesystem<H> {
    /// A read into the page cache. `reserves` says that its descriptor is open for writing.
    pub async fn fill(
        &self,
        origin: Origin,
        ino: Ino,
        call: op::Read,
        reserves: bool,
    ) -> Result<(Vec<Piece>, Unsent)> {
        let op::Read { handle, offset, len, .. } = call;
        self.files.begin_fill(ino);
        if self.is_claimed() {
            return Box::pin(self.claimed_fill(origin, ino, call)).await;
        }
        self.with(|cache| cache.begin_read(ino)).await;
        let (pages, reserves) = (self.pages(offset, len.into()), reserves && self.host.allows_stores());
        let read = || async {
            self.await_copy(origin, ino).await?;
            self.save_landed_for_fill(origin, ino, self.pages(offset, len.into())).await?;
            let handle = self.reader_for(origin, ino, handle, offset).await?;
            let pieces = self.read_for_pages(origin, ino, op::Read { handle, ..call }).await?;
            Ok((pieces, self.note_fill(ino)))
        };
        let (pieces, unsent) = self.between_purges(origin, (ino, pages), reserves, read).await?;
        let got = total_length(&pieces);
        if got < len.into() {
            self.with(|cache| cache.read_short(ino, offset + got)).await;
        }
        Ok((pieces, unsent))
    }

    /// A truncation of this mount's own gives the kernel its size only when it is answered, and keeps any other away till then. It may be
    /// waiting for a purge. So a read that needs a new size waits for that answer without bytes, which lets a purge overtake it.
    async fn read_for_pages(&self, origin: Origin, ino: Ino, call: op::Read) -> Result<Vec<Piece>> {
        let (pages, mut pause) = (self.pages(call.offset, call.len.into()), LOOK_INTERVAL);
        loop {
            let pieces = self.call(origin, call.clone()).await?;
            let filled = call.offset + total_length(&pieces);
            if filled >= pages.end || !self.would_show_zeros(ino, filled).await? {
                self.purges.lock().note_bytes(ino, origin.id, true);
                match self.await_size(origin, ino, &call, filled).await {
                    Err(Errno::INPROGRESS) => self.purges.lock().note_bytes(ino, origin.id, false),
                    outcome => return outcome.map(|()| pieces),
                }
            }
            if self.host.is_dying(origin.request.thread) {
                return Err(Errno::INTR);
            }
            self.host.sleep(pause).await;
            pause = LONGEST_INTERVAL.min(2 * pause);
        }
    }

    /// The kernel puts zeros into the rest of a short read's pages, and shows them up to the size that it has, or that a write gives it.
    async fn would_show_zeros(&self, ino: Ino, filled: u64) -> Result<bool> {
        self.short_fills.fetch_add(1, Ordering::SeqCst);
        let mut raisers = self.inspect_cache(|cache| cache.raisers(ino, filled));
        self.keep_unfiled(&mut raisers).await;
        Ok(raisers.into_iter().any(|it| !self.are_stuck(&[it]))
            || self.is_being_truncated(ino) && self.host.cached_size(NodeId::of(ino)).await? > filled)
    }

    /// Just before the reply is made to an append that the kernel takes to end beyond the file. Short fills wait from then on, but not
    /// yet, since the drop waits for them.
    pub(super) async fn drop_short_pages(&self, ino: Ino) {
        for _ in 0..MAX_DROPS {
            let (fills, size) =
                (self.short_fills.load(Ordering::SeqCst), self.inspect_cache(|it| it.size(ino)));
            self.host.drop_pages(NodeId::of(ino), size..u64::MAX).await;
            if self.short_fills.load(Ordering::SeqCst) == fills {
                return;
            }
        }
    }

    /// A thread that sleeps after the answer to its setattr has given the kernel that size.
    fn is_being_truncated(&self, ino: Ino) -> bool {
        self.sizes.is_truncating(ino)
            || self.inspect_cache(|cache| cache.resizers(ino)).into_iter().any(|it| !self.are_stuck(&[it]))
    }

    /// The kernel discards a copy's pages only if it succeeds, so no bytes from before one may be filled in. A later copy finds
    /// that the file may have pages, and is left to the kernel.
    async fn await_copy(&self, origin: Origin, ino: Ino) -> Result<()> {
        while self.copy_targets.lock().contains(&ino) {
            if self.host.is_dying(origin.request.thread) {
                return Err(Errno::INTR);
            }
            self.host.sleep(LONGEST_INTERVAL).await;
        }
        Ok(())
    }

    /// For a read that has got bytes up to `filled`. `EIO` unlocks its pages for whoever they hold up. The kernel asks several times before a
    /// `SIGBUS`. `EINPROGRESS` says that it must be made again, because of a change by this mount.
    async fn await_size(&self, origin: Origin, ino: Ino, read: &op::Read, filled: u64) -> Result<()> {
        let pages = self.pages(read.offset, read.len.into());
        let (node, thread, end) = (NodeId::of(ino), origin.request.thread, pages.end);
        let (mut stuck, mut pause) = (Duration::ZERO, LOOK_INTERVAL);
        let (mut stats, mut last_stat) = (0, None::<(Arc<()>, u64, Instant)>);
        let mut has_invalidated = false;
        while stuck < PATIENCE && stats <= MAX_STATS {
            let stat = self.call(origin, op::GetAttr { ino }).await?;
            // With that size the kernel would show zeros in place of a write that has come since.
            if filled < stat.attr.size.min(read.offset.saturating_add(read.len.into())) {
                return Err(Errno::INPROGRESS);
            }
            let may_lack =
                self.with(|cache| cache.may_lack_size(self.host.now(), origin.request, &stat)).await;
            if may_lack && !std::mem::replace(&mut has_invalidated, true) {
                // A reply that is on its way could bring a size that the file no longer has.
                self.host.invalidate_attributes(node).await;
            }
            let known = match may_lack && Defence::AwaitSizeForPages.is_on() {
                true => self.host.cached_size(node).await?,
                false => stat.attr.size,
            };
            // One that is too small must cover the bytes, which a setattr would zero, and any stores, which it would crop.
            let is_wrong = known > stat.attr.size
                || known < stat.attr.size && (known < filled || self.files.has_storers(ino));
            let lacks_size = is_wrong && end > known.min(stat.attr.size);
            if lacks_size && self.sizes.is_truncating(ino) {
                return Err(Errno::INPROGRESS);
            }
            let mut cutters = self.inspect_cache(|cache| cache.cutters(ino, thread, stat.attr.size.min(end)));
            // One that waits to discard these pages harms only stores.
            cutters.retain(|&it| {
                self.files.has_storers(ino)
                    || !self.inspect_cache(|cache| cache.only_discards(it, pages.start))
                    || !self.are_stuck(&[it])
            });
            if !self.keep_cutters(&mut cutters).await && !lacks_size {
                return Ok(());
            }
            // One that is dropping pages has made its cut, or will drop the last page before it does.
            let is_dropping =
                |it: &Recipient| self.are_stuck(&[*it]) && self.host.is_dropping_pages(it.thread);
            if !lacks_size && !self.files.has_storers(ino) && cutters.iter().all(is_dropping) {
                self.doubt_pages(node, 0..u64::MAX);
                return Ok(());
            }
            let is_on_its_way = last_stat.as_ref().is_some_and(|(token, size, began)| {
                Arc::strong_count(token) > 1
                    && *size == stat.attr.size
                    && self.host.now().since(*began) < STAT_PATIENCE
            });
            if lacks_size && !is_on_its_way {
                let (token, ..) = last_stat.insert((Arc::new(()), stat.attr.size, self.host.now()));
                let larger = NonZeroU64::new(stat.attr.size).filter(|size| size.get() > known);
                self.host.start(Job::BringSize(node, larger, Arc::clone(token)));
                stats += 1;
            }
            stuck = if self.are_stuck(&cutters) { stuck + pause } else { Duration::ZERO };
            self.host.sleep(pause).await;
            pause = LONGEST_INTERVAL.min(2 * pause);
        }
        probe::reached("mount: a page was refused for want of the size");
        tracing::warn!(%ino, stats, "refusing a page for now, since the kernel has yet to take the file's size");
        Err(Errno::IO)
    }

    /// A `stat` would not do for a `larger` size: newer kernels first wait for the last page, which a fill may have locked.
    pub(super) async fn bring_size_for_pages(&self, node: NodeId, larger: Option<NonZeroU64>) {
        if let Some(size) = larger {
            let ino = self.ino(node);
            self.let_readers_pass(ino).await;
            self.before_raising_size(ino, size.get()).await;
            // Behind a truncation it would show zeros.
            if !self.sizes.is_truncating(ino) && self.inspect_cache(|cache| cache.size(ino)) >= size.get() {
                self.raise_size(node, size).await;
            }
        }
        let _ = self.host.own_stat(node).await;
    }

    /// Before the answer to a setattr. Returns the size that the kernel has, if it may have pages, or get some. That is raised to `least` first,
    /// or the caller would wait to zero the last page, whose fill would have to be refused.
    pub(super) async fn size_for_setattr(&self, node: NodeId, least: Option<u64>) -> Option<u64> {
        let ino = self.ino(node);
        self.has_lock(node);
        let has_pages = self.inspect_cache(|cache| cache.may_have_pages(ino));
        if !has_pages && !self.inspect_cache(|cache| cache.has_read_pages(ino) && cache.is_unsettled(ino)) {
            return None;
        }
        let known = self.host.cached_size(node).await.ok()?;
        let Some(size) = least.filter(|&it| has_pages && it > known).and_then(NonZeroU64::new) else {
            return Some(known);
        };
        self.raise_size(node, size).await;
        // That has waited for the last page, and the answer may bring a later size than its reader's.
        self.let_readers_pass(ino).await;
        self.host.cached_size(node).await.ok()
    }

    async fn raise_size(&self, node: NodeId, size: NonZeroU64) {
        self.cache.lock().doubt_size(node, size.get());
        self.host.raise_size(node, size).await;
        // It may have come after a truncation.
        self.cache.lock().doubt_size(node, size.get());
    }

    /// Before a change that may make the file reach `end`. A later fill would wait too, but might be in the cutter's way.
    /// Returns what the change adds to the file, where the pages may have stores that must not show.
    pub(super) async fn await_cuts(&self, origin: Origin, ino: Ino, end: u64) -> Range<u64> {
        let (size, has_pages) = self.inspect_cache(|cache| (cache.size(ino), cache.has_read_pages(ino)));
        // A round may have dropped them all, just before their next fault.
        if has_pages && end > size {
            Box::pin(self.await_cutters(ino, origin.request.thread, end)).await;
        }
        size..end
    }

    /// For the threads other than `thread` that may cut the pages to less than `size`. One may be waiting for the caller.
    pub(super) async fn await_cutters(&self, ino: Ino, thread: Tid, size: u64) {
        let mut cutters = self.inspect_cache(|cache| cache.cutters(ino, thread, size));
        let (mut stuck, mut pause) = (Duration::ZERO, LOOK_INTERVAL);
        while stuck < PATIENCE_WITH_CUTS && self.keep_cutters(&mut cutters).await {
            stuck += if self.are_stuck(&cutters) { pause } else { Duration::ZERO };
            self.host.sleep(pause).await;
            pause = LONGEST_INTERVAL.min(2 * pause);
        }
    }

    pub(super) fn has_stuck_cutter(&self, ino: Ino, thread: Tid) -> bool {
        let cutters = self.inspect_cache(|cache| cache.cutters(ino, thread, u64::MAX));
        cutters.into_iter().any(|it| self.are_stuck(&[it]) && self.host.may_be_cutting(it.thread))
    }

    fn are_stuck(&self, cutters: &[Recipient]) -> bool {
        let is_stuck = |&it: &Recipient| {
            self.inspect_cache(|cache| cache.can_check(it)) && !self.host.is_awake(it.thread)
        };
        !cutters.is_empty() && cutters.iter().all(is_stuck)
    }

    /// Returns whether any is left. One that waits for a page may have gone on to a fault.
    async fn keep_cutters(&self, cutters: &mut Vec<Recipient>) -> bool {
        self.keep_unfiled(cutters).await;
        cutters.retain(|&it| {
            !self.inspect_cache(|cache| cache.can_check(it)) || self.host.may_be_cutting(it.thread)
        });
        !cutters.is_empty() && Defence::AwaitCuts.is_on()
    }

    pub(super) async fn write_back(
        &self,
        origin: Origin,
        ino: Ino,
        handle: Handle,
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let len = data.len() as u64;
        self.purges.lock().enter_write_back(ino, origin.id, self.pages(offset, len));
        let held = self.hold_written_pages(origin, (ino, handle), offset, &data).await;
        let write = async {
            held?;
            match self.is_claimed() {
                true => self.claimed_write_back(origin, (ino, handle), offset, data).await,
                false => {
                    self.call(origin, op::Write { handle, position: Position::Mapped(offset), data }).await
                }
            }
        };
        let outcome = self.hurrying_for_the_dying(origin, ino, write).await;
        self.purges.lock().leave(ino, origin.id);
        if let Err(errno) = outcome {
            // The program may never call msync.
            tracing::error!(%ino, offset, len, %errno, "stores through a mapping are lost");
            self.held_pages.lock().overwritten(ino, offset..offset + len);
            // The kernel takes these pages for clean from now on, and a drop has left them.
            self.doubt_pages(NodeId::of(ino), self.pages(offset, len));
        }
        self.with(|cache| cache.changed_unseen(self.host.now(), ino)).await;
        self.write_backs.end(origin.id);
        // `msync` passes this on, and it is a loss.
        outcome.map_err(|errno| if errno == Errno::TXTBSY { Errno::IO } else { errno })
    }

    /// Starts to drop `pages`, which the caller's request may have locked. No `stat` or `open` gets by until they have gone.
    pub(super) fn doubt_pages(&self, node: NodeId, pages: Range<u64>) {
        self.cache.lock().doubt_pages(node);
        if self.purges.lock().doubted.add(node, pages) {
            self.host.start(Job::DropPages(node));
        }
    }

    pub(super) async fn drop_doubted(&self, node: NodeId) {
        let next = || self.purges.lock().doubted.take(node);
        while let Some(doubted) = next() {
            self.await_cutters(self.ino(node), Tid(0), u64::MAX).await;
            for pages in doubted {
                self.drop_beside_writes(node, pages).await;
            }
        }
    }

    /// Before a change is answered. It holds no page's lock, so this can't wait for it.
    pub(super) async fn drop_bypassed(&self, ino: Ino, range: Range<u64>) {
        let has_pages = self.is_claimed() || self.inspect_cache(|cache| cache.may_have_pages(ino));
        if !range.is_empty() && has_pages && Defence::DropBypassedPages.is_on() {
            self.drop_beside_writes(NodeId::of(ino), range).await;
            Box::pin(self.let_readers_pass(ino)).await;
        }
    }
}

/// The least range that has both.
pub(super) fn hull(first: Range<u64>, second: Range<u64>) -> Range<u64> {
    match (first.is_empty(), second.is_empty()) {
        (true, _) => second,
        (_, true) => first,
        _ => first.start.min(second.start)..first.end.max(second.end),
    }
}
