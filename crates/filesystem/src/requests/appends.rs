//! Deciding where a write lands. Its request does not say whether it appends, and has an offset by the size that the kernel had.
//!
//! That size is old only if another mount has changed it at about that moment, or the file is open here only to append.

use std::ops::Range;

use deputy_client::{Position, Stat, op};
use deputy_kernel_cache::{Hold, KernelCache, Tid};
use deputy_proto::MAX_CHUNK_BYTES;

use super::files::{ANYWHERE, WriteRequest};
use super::vectors::{MAX_WHOLE_APPEND, refuse_later_part};
use super::{Filesystem, Origin};
use crate::errno::{Errno, NOT_AT_END, Result};
use crate::host::{AppendFlag, Host, Job};

impl<H: Host> Filesystem<H> {
    /// `pwritev2` can turn appending on or off for one write, and the request doesn't show that. Its offset is then the size
    /// that the kernel last knew, or the caller's own. At the true end of the file it makes no difference.
    /// Returns whether it has appended.
    pub(super) async fn land(
        &self,
        origin: Origin,
        write: &WriteRequest,
        bypassed: &mut Range<u64>,
    ) -> Result<bool> {
        let &WriteRequest { handle, offset, ref data, flags, .. } = write;
        let origin = origin.dropping_privileges(write.drops_privileges);
        let put = |position| self.call(origin, op::Write { handle, position, data: data.clone() });
        let mut appends = flags.has(libc::O_APPEND);
        let is_whole = appends || self.may_append_across_chunks(origin.request.thread, write).await;
        match put(Position::IfEnd { offset, is_whole }).await {
            Err(NOT_AT_END) => {
                let flag = self.append_flag(origin, write).await;
                appends = flag == AppendFlag::Set || appends && flag != AppendFlag::Waived;
                if appends {
                    *bypassed = ANYWHERE;
                }
                if flag == AppendFlag::Unreadable || flag == AppendFlag::Hidden && !appends {
                    Box::pin(self.land_unless_old_end(origin, write)).await?;
                } else if appends && Box::pin(self.continues_append(origin, write.ino)).await {
                    put(Position::Next).await.map_err(|errno| refuse_later_part(write.ino, errno))?;
                } else {
                    put(if appends { Position::End } else { Position::At(offset) }).await?;
                }
            }
            outcome => outcome?,
        }
        Ok(appends)
    }

    /// The client core may end a batch within a write, where a chunk ends. Only there is it worth reading the call's own flags.
    pub(super) async fn may_append_across_chunks(&self, thread: Tid, write: &WriteRequest) -> bool {
        let len = write.data.len() as u64;
        write.data.len() <= MAX_WHOLE_APPEND
            && (write.offset + 1).next_multiple_of(MAX_CHUNK_BYTES.into()) < write.offset + len
            && !matches!(
                Box::pin(self.host.append_flag(thread)).await,
                AppendFlag::Absent | AppendFlag::Waived
            )
    }

    async fn append_flag(&self, origin: Origin, write: &WriteRequest) -> AppendFlag {
        let thread = origin.request.thread;
        let flag = self.host.append_flag(thread).await;
        if !matches!(flag, AppendFlag::Hidden | AppendFlag::Unreadable) {
            return flag;
        }
        match self.inspect_cache(|cache| cache.may_have_ended_at(write.ino, thread, write.offset)) {
            Some(_) if flag == AppendFlag::Hidden => Box::pin(self.host.submitted_flag(thread)).await,
            Some(_) => flag,
            None => AppendFlag::Waived,
        }
    }

    /// For a write that may be an append or not. If another mount, or a failed call, has moved the end from where it begins, the two would land apart.
    /// Not even a hole is safe, since whoever has made that may go on to fill it.
    async fn land_unless_old_end(&self, origin: Origin, write: &WriteRequest) -> Result<()> {
        let &WriteRequest { ino, handle, offset, ref data, .. } = write;
        let put = |position| self.call(origin, op::Write { handle, position, data: data.clone() });
        if let Some(version) =
            self.inspect_cache(|cache| cache.may_have_ended_at(ino, origin.request.thread, offset))
        {
            match put(Position::OnlyEnd(offset)).await {
                Err(NOT_AT_END) => {}
                outcome => return outcome,
            }
            let stat = self.call(origin, op::GetAttr { ino }).await?;
            let is_news = !self.inspect_cache(|cache| cache.ends_elsewhere(ino, offset));
            if stat.version != version || is_news || write.flags.has(libc::O_APPEND) {
                return Err(self.refuse_old_end(origin, &stat).await);
            }
        }
        put(Position::At(offset)).await
    }

    /// For a change that may rest on an old size. It does not wait until the kernel has the new, which may take our answer.
    pub(super) async fn refuse_old_end(&self, origin: Origin, stat: &Stat) -> Errno {
        let refuse = |cache: &mut KernelCache| {
            cache.refuse_old_end(self.host.now(), origin.request, stat).map(|ticket| cache.poll_hold(ticket))
        };
        if let Some(Hold::Needs(round)) = self.with(refuse).await {
            self.host.start(Job::Settle(round));
        }
        Errno::STALE
    }
}
