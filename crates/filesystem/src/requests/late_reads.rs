//! A direct read that this mount can't see, into a shared mapping of one of its files.
//!
//! Such a read takes hold of its pages, and fills them later, even if they have been dropped by then. But taking hold makes a page
//! dirty, so it is written back before any drop. The mount then takes hold of it too. A store would make it dirty again, so if its
//! bytes change and no write-back follows, a read has *landed* there. Those bytes are written to the file before anything can miss them.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Handle, Position, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use rangemap::RangeSet;

use super::files::ANYWHERE;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::held_pages::Change;
use crate::host::Host;

const WAIT_INTERVAL: Duration = Duration::from_millis(1);

impl<H: Host> Filesystem<H> {
    /// Before a write-back is answered, which keeps its pages in their file. Fails if its stores have overtaken a read. They may say
    /// that the read is there, so both are lost.
    pub(super) async fn hold_written_pages(
        &self,
        origin: Origin,
        (ino, handle): (Ino, Handle),
        offset: u64,
        data: &Bytes,
    ) -> Result<()> {
        let hold = (self.host.hold_pages(NodeId::of(ino), offset, data.len()).await, self.host.most_holds());
        let _ = self.await_saving(origin, ino).await;
        let has_given_up = {
            let mut held = self.held_pages.lock();
            let has_given_up = held.give_up_overtaken((ino, offset), data);
            held.written_back((ino, offset), data, self.host.page_bytes() as usize, hold);
            has_given_up
        };
        if has_given_up {
            tracing::error!(%ino, offset, len = data.len(), "a direct read into a mapping is lost, since stores have overtaken it");
            let _ = self.call_core(origin, op::LoseRead { handle }.into()).await;
            return Err(Errno::IO);
        }
        Ok(())
    }

    /// Before a call changes `range`. No read that has landed there may undo that.
    pub(super) async fn outdate_reads(&self, origin: Origin, ino: Ino, range: Range<u64>) {
        self.held_pages.lock().overwritten(ino, range);
        if self.saving_reads.lock().contains(&ino) {
            let _ = Box::pin(self.await_saving(origin, ino)).await;
        }
    }

    /// Before a sync or a `close`.
    pub async fn save_landed(&self, origin: Origin, ino: Ino) -> Result<()> {
        self.save_landed_in(origin, ino, ANYWHERE).await
    }

    pub(super) async fn save_all_landed(&self, origin: Origin) -> Result<()> {
        let files = self.held_pages.lock().files();
        for ino in files {
            self.save_landed(origin, ino).await?;
        }
        Ok(())
    }

    pub(super) async fn save_landed_in(&self, origin: Origin, ino: Ino, range: Range<u64>) -> Result<()> {
        let changes = self.held_pages.lock().changes(ino, &range)?;
        if changes.is_empty() {
            return Ok(());
        }
        Box::pin(async {
            // What stores have changed is then no longer unsaved.
            self.host.send_stores(NodeId::of(ino), origin.request.thread).await?;
            self.save_and_drop(origin, ino, &changes).await
        })
        .await
    }

    /// Before a fill reads. The file has no older `pages` any more, and the new ones are locked.
    pub(super) async fn save_landed_for_fill(
        &self,
        origin: Origin,
        ino: Ino,
        pages: Range<u64>,
    ) -> Result<()> {
        self.held_pages.lock().filled(ino, pages.clone());
        let changes = self.held_pages.lock().changes(ino, &pages)?;
        if !changes.is_empty() {
            Box::pin(self.save_changes(origin, ino, &changes, &mut RangeSet::new())).await?;
        }
        self.held_pages.lock().retire(ino, pages);
        Ok(())
    }

    /// Before `handle` is released. After the last that could store, no page is dirty.
    pub async fn save_landed_at_release(&self, origin: Origin, ino: Ino, handle: Handle) {
        if !self.files.is_last_storer(ino, handle) {
            return;
        }
        let changes = self.held_pages.lock().changes(ino, &ANYWHERE).unwrap_or_default();
        if !changes.is_empty() {
            // A refusal is a loss, which the next sync reports.
            let _ = Box::pin(self.save_and_drop(origin, ino, &changes)).await;
        }
        if self.files.is_last_storer(ino, handle) {
            self.held_pages.lock().forget(ino);
        }
    }

    async fn save_and_drop(&self, origin: Origin, ino: Ino, changes: &[Change]) -> Result<()> {
        let mut written = RangeSet::new();
        let outcome = self.save_changes(origin, ino, changes, &mut written).await;
        for pages in written {
            self.drop_bypassed(ino, pages).await;
        }
        outcome
    }

    /// Adds to `written` the pages that it may have changed. It waits for no page, since fills and write-backs wait for it.
    async fn save_changes(
        &self,
        origin: Origin,
        ino: Ino,
        changes: &[Change],
        written: &mut RangeSet<u64>,
    ) -> Result<()> {
        while !self.saving_reads.lock().insert(ino) {
            self.await_saving(origin, ino).await?;
        }
        let save = async {
            for change in changes {
                let unsaved = self.held_pages.lock().unsaved(change);
                let mut outcome = Ok(());
                for (offset, data) in unsaved {
                    written.insert(self.pages(offset - offset % self.host.page_bytes(), 1));
                    if outcome.is_ok() {
                        outcome = self.write_landed(origin, ino, offset, data).await;
                    }
                }
                if outcome == Err(Errno::INTR) {
                    return outcome;
                }
                // Any other failure is a loss, and is reported as one.
                self.held_pages.lock().saved(change);
                outcome.map_err(|_| Errno::IO)?;
            }
            Ok(())
        };
        let outcome = save.await;
        self.saving_reads.lock().remove(&ino);
        if !written.is_empty() {
            self.with(|cache| cache.changed_unseen(self.host.now(), ino)).await;
        }
        outcome
    }

    async fn write_landed(&self, origin: Origin, ino: Ino, offset: u64, mut data: Bytes) -> Result<()> {
        // Beyond the end the kernel puts zeros. If there is no size, the write fails too.
        let size = self.call(origin, op::GetAttr { ino }).await.map_or(u64::MAX, |it| it.attr.size);
        data.truncate(size.saturating_sub(offset).try_into().unwrap_or(usize::MAX));
        if data.is_empty() {
            return Ok(());
        }
        // As a write-back it is refused, and a loss, wherever a store would be.
        self.write_as_stores(origin, ino, Position::Mapped(offset), data.clone()).await?;
        // As a write it is left out when a page that lacks it is written back.
        self.write_as_stores(origin, ino, Position::At(offset), data).await
    }

    /// Fails if its thread is being killed.
    async fn await_saving(&self, origin: Origin, ino: Ino) -> Result<()> {
        while self.saving_reads.lock().contains(&ino) {
            if self.host.is_dying(origin.request.thread) {
                return Err(Errno::INTR);
            }
            self.host.sleep(WAIT_INTERVAL).await;
        }
        Ok(())
    }
}
