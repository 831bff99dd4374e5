//! A `read` whose buffer lies in a shared mapping of one of this mount's files.
//!
//! The kernel takes hold of the buffer's pages before it asks, and fills them later. If one is dropped meanwhile, as at any `mmap`
//! of its file, the bytes go to a page that is no longer the file's. So they are written to that file as well.

use std::ops::Range;

use bytes::Bytes;
use deputy_client::{Piece, Position, op};
use deputy_proto::Ino;

use super::pieces::{join, total_length};
use super::{Filesystem, Origin};
use crate::errno::Result;
use crate::host::Host;

impl<H: Host> Filesystem<H> {
    /// Before a direct read from `offset` is answered with `pieces`.
    pub(super) async fn write_through(&self, origin: Origin, offset: u64, pieces: &[Piece]) -> Result<()> {
        let len = total_length(pieces);
        if len == 0 || !self.files.may_have_stores() {
            return Ok(());
        }
        Box::pin(self.write_to_buffers(origin, offset..offset + len, pieces)).await
    }

    async fn write_to_buffers(&self, origin: Origin, read: Range<u64>, pieces: &[Piece]) -> Result<()> {
        let buffers = self.host.mapped_buffers(origin.request.thread, read).await?;
        let data = if buffers.is_empty() { Bytes::new() } else { join(pieces.to_vec()) };
        // It stands for stores, which the mapping allows.
        let origin = Origin { is_exempt: true, ..origin };
        for buffer in buffers {
            let (ino, offset) = (buffer.ino, buffer.offset);
            let size = self.call(origin, op::GetAttr { ino }).await?.attr.size;
            let data = data.slice(buffer.bytes);
            let data = data.slice(..size.saturating_sub(offset).min(data.len() as u64) as usize);
            let range = offset..offset + data.len() as u64;
            self.outdate_reads(origin, ino, range.clone()).await;
            let outcome = self.write_as_stores(origin, ino, Position::At(offset), data).await;
            self.with(|cache| cache.changed_unseen(self.host.now(), ino)).await;
            self.drop_bypassed(ino, range.clone()).await;
            // The reply has yet to land in the pages that were just dropped.
            self.outdate_reads(origin, ino, range).await;
            outcome?;
        }
        Ok(())
    }

    /// Through a descriptor that can be mapped for stores, whoever the caller is.
    pub(super) async fn write_as_stores(
        &self,
        origin: Origin,
        ino: Ino,
        position: Position,
        data: Bytes,
    ) -> Result<()> {
        let (origin, mut outcome) = (Origin { is_exempt: true, ..origin }, Ok(()));
        // Any but the mapping's own may be closed meanwhile.
        for handle in self.files.storers(ino) {
            outcome = self.call(origin, op::Write { handle, position, data: data.clone() }).await;
            if outcome.is_ok() || self.files.storers(ino).contains(&handle) {
                break;
            }
        }
        outcome
    }
}
