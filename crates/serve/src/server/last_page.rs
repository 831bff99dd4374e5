//! The page in which the kernel takes a file to end, when another mount has made the file longer.
//!
//! A fault fills that page with no getattr before it. The kernel would then write back only the part below its own size, and
//! zero the rest when a call raises that. So where there may be stores, the read waits until the kernel has the true size.
//! A round can't bring that, since it drops the pages first, and this one is locked.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use deputy_client::op;
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use futures_util::future::{Either, maybe_done, select};

use super::{Origin, Server};
use crate::errno::{Errno, Result};
use crate::host::Host;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// The kernel takes no size during a write that extends the file, and that may be waiting for this page. So after this many
/// tries the read fails, which lets the page go. The kernel then reads it again.
const TRIES: u32 = 100;
const LOOKS: u32 = 20;

impl<H: Host> Server<H> {
    /// For a read that is about to fill `bytes`.
    pub(super) async fn raise_size(&self, origin: Origin, ino: Ino, bytes: Range<u64>) -> Result<()> {
        let node = NodeId::of(ino);
        let stat = self.call(origin, op::GetAttr { ino }).await?;
        if !self.with(|cache| cache.may_lack_size(self.host.now(), origin.request, &stat)).await {
            return Ok(());
        }
        let end = bytes.end.min(stat.attr.size);
        let ends_within = async || match self.host.cached_size(node).await {
            Ok(size) => Ok((bytes.start..end).contains(&size) && size % self.host.page_bytes() != 0),
            Err(_) => Err(Errno::IO),
        };
        if !ends_within().await? {
            return Ok(());
        }
        self.host.let_readers_pass(node).await;
        for _ in 0..TRIES {
            // Once the kernel has taken a size, this `stat` goes on to wait for our page. That size may still be too small.
            let mut told = pin!(maybe_done(self.host.own_stat(node)));
            for _ in 0..LOOKS {
                let pause = pin!(self.host.sleep(LOOK_INTERVAL));
                let has_ended = matches!(select(told.as_mut(), pause).await, Either::Left(_));
                if !ends_within().await? {
                    self.fence_without_round(node).await;
                    return Ok(());
                } else if has_ended {
                    self.host.sleep(LOOK_INTERVAL).await;
                    break;
                }
            }
        }
        Err(Errno::IO)
    }
}
