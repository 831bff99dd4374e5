//! Dropping pages that may differ from the file. Nothing else would, since a claim's kernel keeps them for as long as that lasts.
//!
//! A cached write fills its pages before it is sent, and the kernel may keep those if it fails, or is killed before the daemon has read it.
//! And a page that is dropped during such a write can be filled again without its bytes. So a write that may have met a drop makes another.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_client::Handle;
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use futures_util::future::select;
use rangemap::RangeSet;

use crate::errno::{Errno, Result};
use crate::host::{Host, Job};
use crate::requests::files::ANYWHERE;
use crate::requests::{Filesystem, Origin, PATIENCE_OF_DYING};

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that can't be looked at for a second or more is taken to wait for the page.
const MAX_FAILED_LOOKS: u32 = 1000;

impl<H: Host> Filesystem<H> {
    /// For a `close`, which is all that the daemon hears of a process that was killed in a write. Any thread's `exit` kills
    /// the others, and leaves no signal to be seen.
    pub(in crate::requests) async fn doubt_if_killed(&self, origin: Origin, ino: Ino, handle: Handle) {
        let is_cached = self.files.is(ino, |file| file.is_cached(handle));
        if is_cached && self.host.is_ending(origin.request.thread) {
            self.doubt_pages(NodeId::of(ino), ANYWHERE);
            // The drop may be waiting for the servers.
            let deadline = self.host.now() + PATIENCE_OF_DYING;
            let _ = Box::pin(self.await_doubted(ino, || self.host.now() > deadline)).await;
        }
    }

    pub(super) async fn await_doubted(&self, ino: Ino, gives_up: impl Fn() -> bool) -> Result<()> {
        while self.purges.lock().doubted.has(NodeId::of(ino)) {
            if gives_up() {
                return Err(Errno::INTR);
            }
            self.host.sleep(LOOK_INTERVAL).await;
        }
        Ok(())
    }

    /// For a caller that may lack the inode's lock, on either kind of connection.
    pub(in crate::requests) async fn drop_beside_writes(&self, node: NodeId, range: Range<u64>) {
        if !self.is_claimed() {
            return self.host.drop_pages(node, range).await;
        }
        let (ino, start) = (self.ino(node), range.start - range.start % self.host.page_bytes());
        let pages = self.pages(start, range.end - start);
        self.files.with(ino, |file| {
            // It may be closed and opened again meanwhile.
            file.drops += 1;
            file.writes.dropping.push(pages.clone());
        });
        self.host.drop_pages(node, range).await;
        self.host.start(Job::EndDrop(ino, pages));
    }

    /// A write has the inode's lock from before it fills its pages until it has been answered.
    pub(in crate::requests) async fn end_drop(&self, ino: Ino, pages: Range<u64>) {
        let _ = self.host.pass_lock(NodeId::of(ino), Default::default()).await;
        self.files.with(ino, |file| {
            let dropping = &mut file.writes.dropping;
            dropping.swap_remove(dropping.iter().position(|it| *it == pages).expect("it has begun"));
            file.drops -= 1;
        });
    }

    /// Call before any cached write is answered. Of the bytes that it has `sent`, the file has those up to `written_to`.
    pub(super) async fn drop_after_write(&self, ino: Ino, sent: Range<u64>, written_to: u64) {
        let (node, page) = (NodeId::of(ino), self.host.page_bytes());
        let [first, first_refused, last] =
            [sent.start, written_to, sent.end.max(sent.start + 1) - 1].map(|it| it / page * page);
        let doubtful = self.with_writes(ino, |file| {
            let late = file.dropped_late.range(first..=last).map(|&at| at..at + page);
            let dropping = file.dropping.iter().map(|it| it.start.max(first)..it.end.min(last + page));
            let refused = (written_to < sent.end).then_some(first_refused..last + page);
            let doubtful =
                RangeSet::from_iter(late.chain(dropping).chain(refused).filter(|it| !it.is_empty()));
            file.dropped_late.extend(doubtful.contains(&last).then_some(last));
            doubtful
        });
        for pages in doubtful {
            if pages.start < last {
                Box::pin(self.host.drop_pages(node, pages.start..pages.end.min(last))).await;
            }
            if pages.end > last {
                Box::pin(self.drop_unless_locked(node, last)).await;
            }
        }
    }

    /// A write keeps its last page locked until it is answered, if that has not been read. The drop then follows the answer.
    async fn drop_unless_locked(&self, node: NodeId, offset: u64) {
        let dropper = Arc::new(OnceLock::new());
        let is_locked = async {
            let mut failed_looks = 0;
            while failed_looks < MAX_FAILED_LOOKS && dropper.get().is_none_or(|&it| self.host.is_awake(it)) {
                failed_looks += u32::from(dropper.get().is_some_and(|&it| self.host.run_time(it).is_err()));
                self.host.sleep(LOOK_INTERVAL).await;
            }
        };
        select(pin!(self.host.drop_page(node, offset, Arc::clone(&dropper))), pin!(is_locked)).await;
    }
}
