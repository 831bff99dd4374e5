//! Changing a file that may be mapped, and writing its pages back: see [`Shields`](crate::shields::Shields).

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Handle, Position, op};
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::Ino;
use deputy_proto::probe::Defence;
use futures_util::future::select;

use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};
use crate::shields::{Landing, Shields, Suspects, Work};

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A drop is stuck once it has been found asleep this many times in a row, with nothing of ours to wait for.
const LOOKS: u32 = 10;
/// The same for pages that a write is not known ever to hold locked. A kernel that joined pages into larger units might.
const MANY_LOOKS: u32 = 60_000;

impl<H: Host> Server<H> {
    /// Makes a change from `offset` on, with no write-back of those bytes beside it. The kernel has put `copied` in its pages already.
    pub(super) async fn shield<T>(
        &self,
        origin: Origin,
        ino: Ino,
        offset: u64,
        copied: Option<Range<u64>>,
        change: impl Future<Output = Result<(T, Landing)>>,
    ) -> (Result<T>, Option<Suspects>) {
        // Should the wait be cut short, the change is made or fails like any other.
        let _ = self.follow_write_backs(origin).await;
        let range = offset..u64::MAX;
        self.shields.lock().begin_change(ino, origin.id, range.clone());
        self.when(|shields| (!shields.is_under_way(ino, Work::WriteBack, &range)).then_some(())).await;
        let (outcome, landing) = match change.await {
            Ok((made, landing)) => (Ok(made), Some(landing)),
            // Only a signal that ends its caller interrupts a change.
            Err(Errno::INTR) => (Err(Errno::INTR), copied.map(Landing::Unconfirmed)),
            Err(errno) => (Err(errno), copied.map(Landing::Failed)),
        };
        let suspects = landing.and_then(|landing| self.shields.lock().landed(ino, landing));
        self.end_work(origin, ino);
        (outcome, suspects)
    }

    /// Returns when the change may. The cache must have noted it, so that a later `open` drops the pages by itself.
    pub(super) async fn drop_suspects(&self, suspects: Suspects, data: Bytes) {
        if !self.shields.lock().may_be_mapped(suspects.ino) {
            self.shields.lock().forget(&suspects);
            // It does early what these two do at the next getattr, and so would hide the lack of either.
            let is_defended = Defence::SettlePages.is_on() && Defence::DistrustWrittenPages.is_on();
            // The change has bypassed them. Linux 6.1 leaves them as they are, and later ones may read them again too soon.
            if !suspects.may_be_locked
                && is_defended
                && self.inspect_cache(|cache| cache.may_show_pages(suspects.ino))
            {
                self.host.drop_pages(NodeId::of(suspects.ino), suspects.range, Arc::default()).await;
            }
            return;
        }
        let dropped = self.when(|shields| (!shields.stands(&suspects)).then_some(()));
        if !suspects.may_be_locked {
            self.host.start(Job::DropPages(suspects.clone(), Arc::default()));
            return dropped.await;
        }
        let run_times = Vec::from_iter(suspects.readers.iter().map(|&it| (it, self.host.run_time(it))));
        // Only a write's last page can be locked, if it fills a part of that. A slow drop of the others must not pass for it.
        let (start, page_bytes) = (suspects.range.start, self.host.page_bytes());
        let end = start + data.len() as u64;
        let last = start.max(end.saturating_sub(1) / page_bytes * page_bytes);
        if start < last {
            let dropper = Arc::default();
            let dropped = self.host.drop_pages(NodeId::of(suspects.ino), start..last, Arc::clone(&dropper));
            select(pin!(dropped), pin!(self.until_stuck(&suspects, &dropper, &[], MANY_LOOKS))).await;
        }
        let (rest, dropper) =
            (Suspects { range: last..suspects.range.end, ..suspects.clone() }, Arc::default());
        self.host.start(Job::DropPages(rest, Arc::clone(&dropper)));
        let needed = if end - last < page_bytes { LOOKS } else { MANY_LOOKS };
        select(pin!(dropped), pin!(self.until_stuck(&suspects, &dropper, &run_times, needed))).await;
        self.shields.lock().outlast(&suspects, data);
    }

    async fn until_stuck(
        &self,
        Suspects { ino, range, .. }: &Suspects,
        dropper: &OnceLock<Tid>,
        readers: &[(Tid, Option<Duration>)],
        needed: u32,
    ) {
        let is_ours = |work| self.shields.lock().is_under_way(*ino, work, range);
        // It may have to run before the page that it has read is unlocked.
        let is_starved = |&(reader, run_time): &(Tid, Option<Duration>)| {
            self.host.is_awake(reader) && self.host.run_time(reader) == run_time
        };
        let mut looks = 0;
        while looks < needed {
            self.host.sleep(LOOK_INTERVAL).await;
            let may_go_on =
                dropper.get().is_none_or(|&it| self.host.is_awake(it) || self.host.awaits_write_back(it))
                    || is_ours(Work::Read)
                    || is_ours(Work::WriteBack)
                    || readers.iter().any(is_starved);
            looks = if may_go_on { 0 } else { looks + 1 };
        }
    }

    pub(super) async fn drop_pages(&self, suspects: Suspects, dropper: Arc<OnceLock<Tid>>) {
        self.host.drop_pages(NodeId::of(suspects.ino), suspects.range.clone(), dropper).await;
        self.shields.lock().dropped(&suspects);
        self.shield_waiters.wake_all();
    }

    /// A write that is killed before its request is read leaves its pages marked for reading again, one by one, stores or not.
    /// A read that fails leaves its page as it is, and a fault then tries once more.
    pub(super) async fn spare_stores(&self, origin: Origin, ino: Ino, range: Range<u64>) -> Result<()> {
        if range.end - range.start > self.host.page_bytes() || !self.shields.lock().may_be_mapped(ino) {
            return Ok(());
        }
        self.shields.lock().await_read(ino, origin.id, range.clone());
        if !Box::pin(self.host.reads_over_stores(NodeId::of(ino), range.start)).await {
            return Ok(());
        }
        tracing::warn!(%ino, offset = range.start, "refusing to read a page over its stores");
        self.end_work(origin, ino);
        Err(Errno::IO)
    }

    pub(super) async fn write_back(
        &self,
        origin: Origin,
        ino: Ino,
        handle: Handle,
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let range = offset..offset + data.len() as u64;
        let begin = |shields: &mut Shields| {
            let is_clear = !shields.is_under_way(ino, Work::Change, &range);
            is_clear.then(|| shields.begin_write_back(ino, origin.id, offset, &data))
        };
        let outcome = match self.when(begin).await {
            Some(parts) => self.write_parts(origin, handle, offset, &data, parts).await,
            None => self.call(origin, op::LoseStores { handle }).await,
        };
        self.end_work(origin, ino);
        outcome
    }

    async fn write_parts(
        &self,
        origin: Origin,
        handle: Handle,
        offset: u64,
        data: &Bytes,
        parts: Vec<Range<u64>>,
    ) -> Result<()> {
        for part in parts {
            let data = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
            self.call(origin, op::Write { handle, position: Position::Mapped(part.start), data }).await?;
        }
        Ok(())
    }

    pub(super) fn end_work(&self, origin: Origin, ino: Ino) {
        self.shields.lock().end(ino, origin.id);
        self.shield_waiters.wake_all();
    }

    async fn when<T>(&self, try_now: impl Fn(&mut Shields) -> Option<T>) -> T {
        loop {
            let progress = {
                let mut shields = self.shields.lock();
                match try_now(&mut shields) {
                    Some(result) => return result,
                    None => self.shield_waiters.next_progress(),
                }
            };
            let _ = progress.await;
        }
    }
}
