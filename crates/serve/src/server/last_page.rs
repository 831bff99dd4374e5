//! The page in which a file ends, or the kernel takes it to, when another mount has changed its size.
//!
//! A fault fills that page with no getattr before it, and the kernel writes it back as far as its own size goes. If that is too
//! small, stores are left out, and the rest is zeroed when a call raises it. If it is too large, the file grows again.
//! So where there may be stores, the read waits until the kernel has the true size.
//! A round can't bring that, since it drops the pages first, and this one is locked.
//!
//! Nor does the kernel take a size during a write that extends the file, and that may be waiting for this page. So beside a
//! descriptor that has been written through, the read does not wait. Write-backs then leave out the zeros past the end.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use deputy_client::op;
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, Instant};
use parking_lot::Mutex;

use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::{Host, Job};

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// After so many, the read goes on as it does beside a writer.
const TRIES: u32 = 20;
const LOOKS: u32 = 20;
/// A `stat` may be waiting for a page that the change itself has locked.
const PATIENCE_WITH_STAT: Duration = Duration::from_secs(1);

/// The `stat`s that bring a size, and when each began. One has ended once its pointer is dead.
#[derive(Default)]
pub(super) struct SizeStats(Mutex<Vec<(Ino, Instant, Weak<()>)>>);

impl<H: Host> Server<H> {
    /// For a read that is about to fill `bytes`. If it `is_short`, the file ends with them or before.
    pub(super) async fn bring_size(
        &self,
        origin: Origin,
        ino: Ino,
        bytes: Range<u64>,
        is_short: bool,
    ) -> Result<()> {
        let node = NodeId::of(ino);
        let stat = self.call(origin, op::GetAttr { ino }).await?;
        if !self.with(|cache| cache.may_lack_size(self.host.now(), origin.request, &stat)).await {
            return Ok(());
        }
        let is_wrong = async || -> Result<bool> {
            let size = self.host.cached_size(node).await.map_err(|_| Errno::IO)?;
            let true_size = async || self.call(origin, op::GetAttr { ino }).await.map(|it| it.attr.size);
            Ok(if bytes.contains(&size) {
                size % self.host.page_bytes() != 0 && size < true_size().await?
            } else {
                is_short && size > bytes.end && size > true_size().await?
            })
        };
        if !is_wrong().await? {
            return Ok(());
        }
        let has_writer = || self.shields.lock().has_writer(ino);
        if !has_writer() {
            self.host.let_readers_pass(node).await;
        }
        for _ in (0..TRIES).take_while(|_| !has_writer()) {
            // Once the kernel has taken a size, this `stat` goes on to wait for our page. That size may be an old one too.
            let stat = self.start_stat(ino);
            for _ in 0..LOOKS {
                self.host.sleep(LOOK_INTERVAL).await;
                let has_ended = stat.strong_count() == 0;
                if !is_wrong().await? {
                    self.fence_without_round(node).await;
                    return Ok(());
                } else if has_ended || has_writer() {
                    break;
                }
            }
        }
        let start = bytes.end.min(self.host.cached_size(node).await.map_err(|_| Errno::IO)?);
        self.shields.lock().leave_out_zeros(ino, start..(start + 1).next_multiple_of(self.host.page_bytes()));
        // The next getattr has the page read again. A round that began now would race the writer, and zero its bytes.
        self.with(|cache| cache.doubt_all(ino)).await;
        Ok(())
    }

    fn start_stat(&self, ino: Ino) -> Weak<()> {
        let token = Arc::new(());
        let stat = Arc::downgrade(&token);
        {
            let mut stats = self.size_stats.0.lock();
            stats.retain(|(_, _, stat)| stat.strong_count() > 0);
            stats.push((ino, self.host.now(), stat.clone()));
        }
        self.host.start(Job::Stat(NodeId::of(ino), token));
        stat
    }

    /// Before a change that may make the file longer. Such a `stat` goes on to cut the pages to its size, with any stores beyond.
    pub(super) async fn await_size_stats(&self, ino: Ino) {
        let is_cutting = |&(other, began, ref stat): &(Ino, Instant, Weak<()>)| {
            other == ino && stat.strong_count() > 0 && self.host.now().since(began) < PATIENCE_WITH_STAT
        };
        let began = self.host.now();
        while self.size_stats.0.lock().iter().filter(|it| it.1 <= began).any(is_cutting) {
            self.host.sleep(LOOK_INTERVAL).await;
        }
    }
}
