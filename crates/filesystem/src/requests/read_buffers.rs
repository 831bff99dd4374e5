//! A `read` whose buffer lies in a shared mapping of one of this mount's files.
//!
//! The kernel takes hold of the buffer's pages before it asks, and fills them later. If one is dropped meanwhile, as at any `mmap`
//! of its file, the bytes go to a page that is no longer the file's. So this mount writes those of its own reads to that file as well.
//!
//! It hears nothing of a read from elsewhere. But to take hold of a page makes it dirty, so it is written back before it is dropped.
//! That write-back waits for the read, and takes the page's bytes anew. For a read that it can't see or wait for, see `kept_pages.rs`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{CallId, Handle, Piece, Position, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::pieces::{join, total_length};
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{DirectRead, Host, KeptPage};

const LOOK_INTERVAL: Duration = Duration::from_micros(500);
/// Hundreds of write-backs can wait for one read, and each looks at `/proc`.
const LONGEST_INTERVAL: Duration = Duration::from_millis(50);

/// What is to be written back, and the pages that a read may yet fill.
pub(super) struct WriteBack {
    pub(super) data: Bytes,
    pub(super) pages: Vec<Arc<dyn KeptPage>>,
    pub(super) has_sign: bool,
}

/// The descriptors that can be mapped for stores.
#[derive(Default)]
pub(super) struct Storers(Mutex<State>);

#[derive(Default)]
struct State {
    open: FxHashMap<Ino, Vec<Handle>>,
    /// Those of their files of which a page has been filled.
    filled: FxHashSet<Ino>,
    /// What this mount's own reads have written through, while those pages are being dropped.
    written_through: BTreeMap<CallId, (Ino, Range<u64>)>,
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
    fn is_written_through(&self, ino: Ino, range: &Range<u64>) -> bool {
        let covers = |(file, all): &(Ino, Range<u64>)| {
            *file == ino && all.start <= range.start && range.end <= all.end
        };
        self.0.lock().written_through.values().any(covers)
    }

    pub(super) fn of(&self, ino: Ino) -> Vec<Handle> {
        self.0.lock().open.get(&ino).cloned().unwrap_or_default()
    }
}

impl<H: Host> Filesystem<H> {
    /// It fails if a read's bytes could be lost.
    pub(super) async fn after_direct_reads(&self, ino: Ino, offset: u64, data: Bytes) -> Result<WriteBack> {
        let range = offset..offset + data.len() as u64;
        let as_sent = |data| Ok(WriteBack { data, pages: Vec::new(), has_sign: false });
        if range.is_empty() || self.storers.is_written_through(ino, &range) {
            return as_sent(data);
        }
        let mut read = self.host.direct_read_into(ino, range.clone()).await;
        if read == DirectRead::NoSignButLease {
            return as_sent(data);
        }
        // An old kernel may drop them during the wait.
        let pages = self.host.keep_pages(NodeId::of(ino), range.clone()).await;
        let mut has_sign = read.is_sign();
        let may_fill = |read: DirectRead| read.is_sign() && read != DirectRead::Over;
        let (mut may_lose, mut was_filling, mut pause) = (may_fill(read), true, LOOK_INTERVAL);
        if pages.is_err() {
            // A reader that was awake may be asleep by now.
            read = self.host.direct_read_into(ino, range.clone()).await;
        }
        loop {
            let is_filling = self.purges.lock().is_filling(ino);
            may_lose |= may_fill(read);
            has_sign |= read.is_sign();
            // It waits for this write-back, before it takes hold of some page or after it has filled them.
            let awaits_this = read == DirectRead::AwaitsPage && !was_filling && !is_filling;
            if read < DirectRead::AwaitsPage || awaits_this {
                break;
            }
            self.host.sleep(pause).await;
            pause = LONGEST_INTERVAL.min(pause + pause / 4);
            was_filling = self.purges.lock().is_filling(ino);
            read = self.host.direct_read_into(ino, range.clone()).await;
        }
        let (data, pages) = match pages {
            Ok(pages) => match self.host.read_kept(pages.clone()).await {
                Ok(present) => (present.concat().into(), pages),
                Err(_) => (data, Vec::new()),
            },
            Err(_) => (data, Vec::new()),
        };
        if may_lose && pages.is_empty() { Err(Errno::IO) } else { Ok(WriteBack { data, pages, has_sign }) }
    }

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
<<<<<<< main
            let range = offset..offset + data.len() as u64;
            self.outdate_reads(origin, ino, range.clone()).await;
            let outcome = self.write_as_stores(origin, ino, Position::At(offset), data).await;
||||||| base
            let mut outcome = Ok(());
            // Any but the mapping's own may be closed meanwhile.
            for handle in self.storers.of(ino) {
                outcome = self
                    .call(origin, op::Write { handle, position: Position::At(offset), data: data.clone() })
                    .await;
                if outcome.is_ok() || self.storers.of(ino).contains(&handle) {
                    break;
                }
            }
=======
            let (written, mut outcome) = (offset..offset + data.len() as u64, Ok(()));
            self.overwrite_kept(ino, written.clone()).await;
            // Any but the mapping's own may be closed meanwhile.
            for handle in self.storers.of(ino) {
                outcome = self
                    .call(origin, op::Write { handle, position: Position::At(offset), data: data.clone() })
                    .await;
                if outcome.is_ok() || self.storers.of(ino).contains(&handle) {
                    break;
                }
            }
>>>>>>> shelf
            self.with(|cache| cache.changed_unseen(self.host.now(), ino)).await;
<<<<<<< main
            self.drop_bypassed(ino, range.clone()).await;
            // The reply has yet to land in the pages that were just dropped.
            self.outdate_reads(origin, ino, range).await;
||||||| base
            self.drop_bypassed(ino, offset..offset + data.len() as u64).await;
=======
            self.storers.0.lock().written_through.insert(origin.id, (ino, written.clone()));
            self.drop_bypassed(ino, written.clone()).await;
            self.storers.0.lock().written_through.remove(&origin.id);
            // Some have been kept anew, and the kernel is about to fill them.
            let _ = self.follow_write_backs_under_way(origin).await;
            self.overwrite_kept(ino, written).await;
>>>>>>> shelf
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
