//! The page in which a file ends, or the kernel takes it to, when another mount has changed its size.
//!
//! A fault fills that page with no getattr before it, and the kernel writes it back as far as its own size goes. If that is too
//! small, the rest is zeroed when a call raises it. If it is too large, zeros make the file grow again. So where there may be
//! stores, write-backs leave those zeros out.
//!
//! The read must not bring the true size instead. The kernel then cuts its pages to that, at any later time, and a write may
//! have come between.

use std::ops::Range;

use deputy_client::op;
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;

use super::{Origin, Server};
use crate::errno::Result;
use crate::host::Host;

impl<H: Host> Server<H> {
    /// For a read that is about to fill `bytes`. If it `is_short`, the file ends with them or before.
    pub(super) async fn check_end(
        &self,
        origin: Origin,
        ino: Ino,
        bytes: Range<u64>,
        is_short: bool,
    ) -> Result<()> {
        let stat = self.call(origin, op::GetAttr { ino }).await?;
        if !self.with(|cache| cache.may_lack_size(self.host.now(), origin.request, &stat)).await {
            return Ok(());
        }
        let page_bytes = self.host.page_bytes();
        // To ask the kernel keeps the page locked, and a write could then pass a cut that waits for it.
        let size = match self.inspect_cache(|cache| cache.surely_reaches(ino, bytes.end)) {
            true => u64::MAX,
            false => self.host.cached_size(NodeId::of(ino)).await?,
        };
        if bytes.contains(&size) && size % page_bytes != 0 || is_short && size > bytes.end {
            let start = bytes.end.min(size);
            self.shields.lock().leave_out_zeros(ino, start..(start + 1).next_multiple_of(page_bytes));
        }
        Ok(())
    }
}
