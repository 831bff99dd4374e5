//! `copy_file_range`. The daemon copies by itself where it can, since the kernel's way may go through the source's pages.
//! The copy shares the bytes that are in the object store.

use deputy_client::{Handle, Position, Shared, op};
use deputy_kernel_cache::Write;
use deputy_proto::{Ino, MAX_CHUNK_BYTES};

use super::pieces::join;
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::reply::{Cacheable, Receipt};

/// Copies as much of `read` as can be shared, and returns how much that is. `None` if the first bytes have to be moved.
pub(super) async fn share<F: Future<Output = Result<Shared>>>(
    read: &op::Read,
    (to, to_offset): (Handle, u64),
    call: impl Fn(op::Share) -> F,
) -> Result<Option<u64>> {
    let mut len = read.len.into();
    loop {
        match call(op::Share { from: read.handle, offset: read.offset, to, to_offset, len }).await? {
            Shared::Copied(len) => return Ok(Some(len)),
            Shared::AtMost(0) => return Ok(None),
            Shared::AtMost(fewer) => len = fewer,
        }
    }
}

impl<H: Host> Filesystem<H> {
    /// Returns how much it has copied. `EOPNOTSUPP` leaves the copy to the kernel, which unlike after `ENOSYS` asks again the next time.
    pub async fn copy(
        &self,
        origin: Origin,
        (source, read): (Ino, op::Read),
        (ino, handle, offset): (Ino, Handle, u64),
    ) -> Cacheable<Result<u32>> {
        if self.is_claimed() {
            return Cacheable::untracked(
                self.claimed_copy(origin, (source, read), (ino, handle, offset)).await,
            );
        }
        let _unstable = self.sizes.unstable(origin, ino);
        let prepared = async {
            self.save_landed_in(origin, source, read.offset..read.offset.saturating_add(read.len.into()))
                .await?;
            self.prepare_copy(origin, source, read.handle, ino).await
        };
        if let Err(errno) = prepared.await {
            return Cacheable { reply: Err(errno), receipt: Receipt::default() };
        }
        if self.may_meet_faults(ino) {
            return Cacheable { reply: Err(Errno::OPNOTSUPP), receipt: Receipt::default() };
        }
        if self.inspect_cache(|cache| cache.has_only_idle_pages(ino)) {
            self.drop_bypassed(ino, 0..u64::MAX).await;
            self.cache.lock().dropped_idle_pages(ino);
        }
        // Copies to one file take turns under its lock.
        self.copy_targets.lock().insert(ino);
        let outcome = self.copy_past_pages(origin, read, (ino, handle, offset)).await;
        self.changed(origin, ino);
        if let Err(errno) = outcome {
            self.settle_after_failure(ino, errno).await;
        }
        let reply = match outcome {
            Ok(len @ 1..) => {
                let write = Write { offset, len: len.into(), appends: false };
                self.reply(origin, |cache| cache.copied(ino, write)).await.map(|()| outcome)
            }
            _ => Cacheable { reply: outcome, receipt: Receipt::default() },
        };
        self.settle_after_write(ino);
        self.copy_targets.lock().remove(&ino);
        reply
    }

    /// The kernel discards the target's pages in that range afterwards, with any stores. Beyond the last page there can be none.
    async fn claimed_copy(
        &self,
        origin: Origin,
        (source, read): (Ino, op::Read),
        (ino, handle, offset): (Ino, Handle, u64),
    ) -> Result<u32> {
        let size = self.call(origin, op::GetAttr { ino }).await?.attr.size;
        if offset < size || !offset.is_multiple_of(self.host.page_bytes()) || self.is_syncing(ino, handle) {
            return Err(Errno::OPNOTSUPP);
        }
        self.save_landed_in(origin, source, read.offset..read.offset.saturating_add(read.len.into())).await?;
        let call = |call| self.claimed_extension(self.as_unflagged_write(origin), ino, call);
        share(&read, (handle, offset), call).await?.map(|len| len as u32).ok_or(Errno::OPNOTSUPP)
    }

    fn is_syncing(&self, ino: Ino, handle: Handle) -> bool {
        self.files.descriptor((ino, handle), |it| it.is_syncing) == Some(true)
    }

    /// A fault during the daemon's copy may have to be refused. But the kernel's copy goes through the source's pages, which
    /// reserves it, and can give zeros beside a truncation. A target that has never been mapped is not worth that.
    fn may_meet_faults(&self, target: Ino) -> bool {
        self.inspect_cache(|cache| cache.can_be_mapped(target) && cache.has_read_pages(target))
    }

    async fn copy_past_pages(
        &self,
        origin: Origin,
        read: op::Read,
        (ino, handle, offset): (Ino, Handle, u64),
    ) -> Result<u32> {
        // The kernel would discard the target's pages afterwards, with any stores. Nor does it sync the target.
        if self.inspect_cache(|cache| cache.may_have_pages(ino)) || self.is_syncing(ino, handle) {
            return Err(Errno::OPNOTSUPP);
        }
        let as_write = self.as_unflagged_write(origin);
        if let Some(len) = share(&read, (handle, offset), |call| self.call(as_write, call)).await? {
            return Ok(len as u32);
        }
        let data = join(self.call(origin, op::Read { len: read.len.min(MAX_CHUNK_BYTES), ..read }).await?);
        let len = data.len() as u32;
        self.call(as_write, op::Write { handle, position: Position::At(offset), data }).await?;
        Ok(len)
    }

    /// The kernel ends a copy at the size that it has, and does not ask for that.
    async fn prepare_copy(&self, origin: Origin, ino: Ino, handle: Handle, target: Ino) -> Result<()> {
        let stat = self.call(origin, op::GetAttr { ino }).await?;
        self.call(origin, op::Flush { handle }).await?;
        let Some(ticket) = self.with(|cache| cache.begin_copy(self.host.now(), origin.request, &stat)).await
        else {
            return Ok(());
        };
        // The kernel may take no size for a copy's target until it has our answer, and that copy may wait for this one.
        self.copies.lock().insert(origin.id, target);
        let is_target = self.copies.lock().values().any(|&other| other == ino);
        let outcome = if is_target { Ok(()) } else { self.hold(origin.request.thread, ticket).await };
        self.copies.lock().remove(&origin.id);
        outcome
    }
}
