//! A `read` whose buffer lies in a shared mapping of one of this mount's files.
//!
//! The kernel takes hold of the buffer's pages before it asks, and fills them later. If one is dropped meanwhile, as at any `mmap`
//! of its file, the bytes go to a page that is no longer the file's. So they are written to that file as well.

use std::ops::Range;

use bytes::Bytes;
use deputy_client::{Handle, Piece, Position, op};
use deputy_proto::Ino;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::pieces::{join, total_length};
use super::{Filesystem, Origin};
use crate::errno::Result;
use crate::host::Host;

/// The descriptors that can be mapped for stores.
#[derive(Default)]
pub(super) struct Storers(Mutex<State>);

#[derive(Default)]
struct State {
    open: FxHashMap<Ino, Vec<Handle>>,
    /// Those of their files of which a page has been filled.
    filled: FxHashSet<Ino>,
}

impl Storers {
    pub(super) fn opened(&self, ino: Ino, handle: Handle) {
        self.0.lock().open.entry(ino).or_default().push(handle);
    }

    pub(super) fn released(&self, ino: Ino, handle: Handle) {
        let state = &mut *self.0.lock();
        let Some(handles) = state.open.get_mut(&ino) else { return };
        handles.retain(|&it| it != handle);
        if handles.is_empty() {
            state.open.remove(&ino);
            state.filled.remove(&ino);
        }
    }

    pub(super) fn fill(&self, ino: Ino) {
        let state = &mut *self.0.lock();
        state.filled.extend(state.open.contains_key(&ino).then_some(ino));
    }

    pub(super) fn has(&self, ino: Ino) -> bool {
        self.0.lock().open.contains_key(&ino)
    }

    pub(super) fn is_last(&self, ino: Ino, handle: Handle) -> bool {
        self.0.lock().open.get(&ino).is_some_and(|it| *it == [handle])
    }

    fn of(&self, ino: Ino) -> Vec<Handle> {
        self.0.lock().open.get(&ino).cloned().unwrap_or_default()
    }
}

impl<H: Host> Filesystem<H> {
    /// Before a direct read from `offset` is answered with `pieces`.
    pub(super) async fn write_through(&self, origin: Origin, offset: u64, pieces: &[Piece]) -> Result<()> {
        let len = total_length(pieces);
        if len == 0 || self.storers.0.lock().filled.is_empty() {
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
        for handle in self.storers.of(ino) {
            outcome = self.call(origin, op::Write { handle, position, data: data.clone() }).await;
            if outcome.is_ok() || self.storers.of(ino).contains(&handle) {
                break;
            }
        }
        outcome
    }
}
