//! Writes in a claimed tree. Each reaches the client core before it returns.
//!
//! The page cache cuts a write at a page that it has not read, and wherever the caller's memory faults. Nobody may see a part of an
//! append, so the first takes the rest with it, from that memory. A direct write comes whole, and the pages are dropped behind it.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{CallId, Handle, Operation, Position, Stat, op};
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::{Attr, Ino};

use crate::errno::{Errno, Result};
use crate::host::{Host, Job, Pieces};
use crate::requests::open_files::writes::{Rest, Writes};
use crate::requests::vectors::MAX_WHOLE_APPEND;
use crate::requests::{Filesystem, Origin, WriteRequest};

const LOOK_INTERVAL: Duration = Duration::from_micros(200);
/// A `stat` beside a call of more parts than this shows the times of a later part.
const MAX_PARTS: usize = 4;

impl<H: Host> Filesystem<H> {
    /// Returns how many of the bytes it has written.
    pub(in crate::requests) async fn claimed_write(
        &self,
        origin: Origin,
        write: WriteRequest,
    ) -> Result<usize> {
        let (ino, sent) = (write.ino, write.offset..write.offset + write.data.len() as u64);
        let is_direct = !self.files.is(ino, |file| file.is_cached(write.handle));
        let outcome = self.write_part(origin, write, is_direct).await;
        if !is_direct {
            self.drop_after_write(ino, sent.clone(), sent.start + outcome.unwrap_or(0) as u64).await;
        }
        outcome
    }

    async fn write_part(&self, origin: Origin, mut write: WriteRequest, is_direct: bool) -> Result<usize> {
        let all = write.data.len();
        let (ino, thread) = (write.ino, origin.request.thread);
        let sent = write.offset..write.offset + write.data.len() as u64;
        let write_backs = self.with_writes(ino, |file| {
            match &mut file.rest {
                Some(rest)
                    if (rest.thread, rest.range.start) == (thread, sent.start)
                        && sent.end <= rest.range.end =>
                {
                    rest.range.start = sent.end;
                    file.rest.take_if(|rest| rest.range.is_empty());
                    return Ok(None);
                }
                Some(Rest { is_uncounted: true, range, .. }) if sent.end > range.start => {
                    return Err(Errno::STALE);
                }
                rest => _ = rest.take_if(|rest| !rest.is_uncounted),
            }
            Ok(Some(file.ended_write_backs()))
        })?;
        // These bytes have gone with the append's first part.
        let Some(write_backs) = write_backs else { return Ok(all) };
        let has_flag = write.flags.has(libc::O_APPEND);
        // A direct write is cut only after many pieces. Nothing but its call shows that, or `RWF_APPEND`.
        let may_be_part =
            || !is_direct || all >= self.host.pages_of_a_request() && !self.host.has_few_pieces(thread);
        let mut is_whole = has_flag || self.may_append_across_chunks(thread, &write).await;
        let before = self.call(origin, op::GetAttr { ino }).await?;
        let origin = self.for_change_of(origin, &before);
        // `RWF_NOAPPEND` may have put it elsewhere.
        let is_at_end = before.attr.size == sent.start;
        if is_at_end
            && may_be_part()
            && let Some(whole) = Box::pin(self.whole_append(thread, &write, is_direct)).await?
        {
            (write.data, is_whole) = (whole, true);
        }
        // The client core keeps an append in one batch.
        let position = if is_at_end && is_whole { Position::End } else { Position::At(sent.start) };
        let extends = sent.end > before.attr.size;
        if extends {
            self.note_extension(before, write_backs);
        }
        let mut outcome = match is_direct {
            true => self.write_past_pages(origin, &write, position, before.attr.size).await,
            false => self.put(origin, &write, position).await,
        };
        if outcome.is_err() {
            self.with_writes(ino, |file| file.before_writes.clear());
        }
        // The pages have lost what was there, which may be stores through a mapping. So the part within the file stands.
        if !is_direct && outcome == Err(Errno::DQUOT) && sent.start < before.attr.size {
            write.data.truncate((before.attr.size - sent.start) as usize);
            outcome = Box::pin(self.put(origin, &write, position)).await;
        }
        outcome?;
        let rest = sent.end..sent.start + write.data.len() as u64;
        if !rest.is_empty() {
            Box::pin(self.expect_rest(thread, ino, rest, is_direct)).await;
        }
        Ok(all.min(write.data.len()))
    }

    /// A call is about to make a file longer. `write_backs` had ended when it asked for the attributes from `before`.
    fn note_extension(&self, before: Stat, write_backs: u64) {
        self.with_writes(before.ino, |file| {
            file.before_writes.drain(..file.before_writes.len().saturating_sub(MAX_PARTS - 1));
            file.before_writes
                .push_back((before.attr.size, Some(before).filter(|_| file.write_backs == write_backs)));
        });
    }

    /// For a copy or an allocation. As with a write, the kernel takes the new size only when it has the answer.
    pub(in crate::requests) async fn claimed_extension<O: Operation>(
        &self,
        origin: Origin,
        ino: Ino,
        change: O,
    ) -> Result<O::Output> {
        let write_backs = self.with_writes(ino, |file| file.ended_write_backs());
        let before = self.call(origin, op::GetAttr { ino }).await?;
        self.note_extension(before, write_backs);
        let outcome = self.call(self.for_change_of(origin, &before), change).await;
        let after = self.call(origin, op::GetAttr { ino }).await;
        if outcome.is_err() || !after.is_ok_and(|it| it.attr.size > before.attr.size) {
            self.with_writes(ino, |file| _ = file.before_writes.pop_back());
        }
        outcome
    }

    async fn put(&self, origin: Origin, write: &WriteRequest, position: Position) -> Result<()> {
        self.outdate_reads(origin, write.ino, write.offset..write.offset + write.data.len() as u64).await;
        let call = op::Write { handle: write.handle, position, data: write.data.clone() };
        self.call(origin.dropping_privileges(write.drops_privileges), call).await
    }

    pub(super) fn with_writes<T>(&self, ino: Ino, act: impl FnOnce(&mut Writes) -> T) -> T {
        self.files.with(ino, |file| act(&mut file.writes))
    }

    /// The kernel raises its size only after a call's last part. The page cache may cut an append anywhere, so one whose length can't
    /// be read is refused.
    async fn whole_append(
        &self,
        thread: Tid,
        write: &WriteRequest,
        is_direct: bool,
    ) -> Result<Option<Bytes>> {
        let WriteRequest { ino, offset, ref data, flags, .. } = *write;
        let is_first = || self.host.cached_progress(NodeId::of(ino)).map(|it| it.size == offset);
        match self.host.longer_append(thread, offset, data.clone(), flags.has(libc::O_APPEND)).await {
            Pieces::Joined(whole) if whole.starts_with(data) && is_first()? => Ok(Some(whole)),
            Pieces::Unreadable if !is_direct && data.len() < MAX_WHOLE_APPEND && is_first()? => {
                tracing::warn!(%ino, "refusing an append through the page cache, since its length can't be read");
                Err(Errno::BUSY)
            }
            _ => Ok(None),
        }
    }

    /// The rest never comes if `thread` is killed, so the kernel is given its size now. Not so if the cut is within a page, which
    /// readers may see with zeros from there on.
    async fn expect_rest(&self, thread: Tid, ino: Ino, range: Range<u64>, is_direct: bool) {
        let size = NonZeroU64::new(range.end)
            .filter(|_| is_direct || range.start.is_multiple_of(self.host.page_bytes()));
        self.with_writes(ino, |file| file.rest = Some(Rest { thread, range, is_uncounted: size.is_none() }));
        match size {
            Some(size) => self.host.raise_size(NodeId::of(ino), size).await,
            None => self.host.start(Job::EndAppend(ino)),
        }
    }

    /// Puts the kernel right if the append that has the inode's lock ends without its rest.
    pub(in crate::requests) async fn end_append(&self, ino: Ino) {
        let missing = || self.with_writes(ino, |file| Some(file.rest.as_ref()?.range.clone()));
        let (node, Some(expected)) = (NodeId::of(ino), missing()) else { return };
        // Its descriptor may be closed before the lock is ours.
        self.files.with(ino, |file| file.drops += 1);
        let _ = self.host.pass_lock(node, Default::default()).await;
        while let Some(range) = missing().filter(|it| it.end == expected.end) {
            self.host.drop_pages(node, range.start..u64::MAX).await;
            self.with_writes(ino, |file| file.before_writes.clear());
            // Unlike a raise, a reply is discarded if it comes after a truncation.
            let is_short = self.host.own_stat(node).await.is_ok_and(|it| it.essentials.size < range.end);
            // A write that goes by the short size is refused, but has filled its pages by then.
            let _ = self.host.pass_lock(node, Default::default()).await;
            if !is_short {
                self.host.drop_pages(node, range.start..u64::MAX).await;
                self.with_writes(ino, |file| _ = file.rest.take_if(|it| it.range == range));
            }
        }
        self.files.with(ino, |file| file.drops -= 1);
    }

    /// A page may have stores beyond the `old_size`, which must not show.
    async fn write_past_pages(
        &self,
        origin: Origin,
        write: &WriteRequest,
        position: Position,
        old_size: u64,
    ) -> Result<()> {
        let (ino, range) = (write.ino, write.offset.min(old_size)..write.offset + write.data.len() as u64);
        self.follow_write_backs(origin).await?;
        let begin = |file: &mut Writes| {
            file.bypassed = Some(range.clone());
            file.whole_write_backs == 0
        };
        while !self.with_writes(ino, begin) {
            self.host.sleep(LOOK_INTERVAL).await;
        }
        let outcome = self.put(origin, write, position).await;
        if let Some(range) = self.pages_to_drop(ino, range) {
            Box::pin(self.drop_behind(origin, ino, range)).await;
        }
        // The kernel sends no fsync after a direct write. O_SYNC includes this bit.
        if outcome.is_ok() && write.flags.has(libc::O_DSYNC) {
            let origin = Origin { has_taken_effect: true, ..origin };
            return match Box::pin(self.call(origin, op::Fsync { handle: write.handle })).await {
                // Its caller is being killed, and only the kernel hears this.
                Err(Errno::INTR) => Ok(()),
                outcome => outcome,
            };
        }
        outcome
    }

    /// All, if nobody uses them, so that later writes need no drop. That is safe only under the inode's lock: a page that is dropped
    /// during a cached write can be filled again without its bytes.
    fn pages_to_drop(&self, ino: Ino, written: Range<u64>) -> Option<Range<u64>> {
        self.files.with(ino, |file| {
            if file.uses_pages() {
                return Some(written);
            }
            let mut nodes = self.claimed.nodes.lock();
            let has_pages = nodes.get(ino).is_some_and(|node| std::mem::take(&mut node.may_have_pages));
            file.writes.bypassed.take_if(|_| !has_pages);
            has_pages.then_some(0..u64::MAX)
        })
    }

    async fn drop_behind(&self, origin: Origin, ino: Ino, range: Range<u64>) {
        self.host.drop_pages(NodeId::of(ino), range).await;
        if self.may_hide_data(ino) {
            // An old kernel drops a page while its copy is being written back.
            self.host.await_unread_requests().await;
            let _ = self.follow_write_backs(Origin { id: CallId(u64::MAX), ..origin }).await;
        }
        self.with_writes(ino, |file| file.bypassed = None);
        self.let_readers_pass(ino).await;
    }

    /// Its pages may be older than a direct write that is under way, whose bytes it then leaves out.
    pub(in crate::requests) async fn claimed_write_back(
        &self,
        origin: Origin,
        (ino, handle): (Ino, Handle),
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let put =
            |offset, data| self.call(origin, op::Write { handle, position: Position::Mapped(offset), data });
        let bypassed = self.with_writes(ino, |file| {
            file.write_backs += 1;
            file.before_writes.iter_mut().for_each(|(_, stat)| *stat = None);
            file.whole_write_backs += u32::from(file.bypassed.is_none());
            file.bypassed.clone()
        });
        let Some(bypassed) = bypassed else {
            let outcome = put(offset, data).await;
            self.with_writes(ino, |file| file.whole_write_backs -= 1);
            return outcome;
        };
        let [start, end] =
            [bypassed.start, bypassed.end].map(|at| at.saturating_sub(offset).min(data.len() as u64));
        put(offset, data.slice(..start as usize)).await?;
        put(offset + end, data.slice(end as usize..)).await
    }

    /// What to show instead of `stat`, if that is ahead of the kernel's size. Nothing could be read or stored there yet. And the
    /// kernel must not file it, since that thread would cut the pages to that size, at any later time.
    pub(super) async fn before_unfinished_write(&self, stat: &Stat) -> Option<Stat> {
        loop {
            let size = self.host.cached_progress(NodeId::of(stat.ino)).ok()?.size;
            let (_, earlier) = self.with_writes(stat.ino, |file| {
                file.before_writes.retain(|&(from, _)| from >= size);
                file.before_writes.front().copied().filter(|_| stat.attr.size > size)
            })?;
            match earlier {
                Some(earlier) => return Some(Stat { attr: Attr { size, ..earlier.attr }, ..earlier }),
                None => self.host.sleep(LOOK_INTERVAL).await,
            }
        }
    }
}
