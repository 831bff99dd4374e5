//! Reading and setting attributes.

use deputy_client::{Handle, SetAttr, Stat, op};
use deputy_kernel_cache::{NodeId, Reply};
use deputy_proto::{Account, Amount, Kind, Quota, Space};

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::reply::{AttrReply, Cacheable};

/// What a typical file adds to the servers' tree.
const TREE_BYTES_PER_FILE: u64 = 50;
/// For servers that have not yet said how much room they have.
const MAX_FREE_INODES: u64 = 1 << 36;
/// An object store has no size that it could tell us. What is shown as free is this much for each free inode.
const BLOCKS_PER_FREE_INODE: u64 = (1 << 20) / StatFs::BLOCK_BYTES as u64;

#[derive(Clone, Copy, Debug)]
pub struct SetAttrRequest {
    pub node: NodeId,
    pub handle: Option<Handle>,
    pub set: SetAttr,
    pub drops_privileges: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct StatFs {
    pub blocks: u64,
    pub free_blocks: u64,
    pub inodes: u64,
    pub free_inodes: u64,
}

impl StatFs {
    pub const BLOCK_BYTES: u32 = 4096;

    /// Shows the limit on files that leaves least room, if there is any, and likewise that on bytes.
    fn within(self, accounts: &[Account]) -> StatFs {
        let tightest = |pick: fn(Quota, Amount) -> (Option<u64>, i128)| {
            let each = accounts.iter().map(|it| pick(it.quota.unwrap_or_default(), it.used));
            let left = |limit: u64, used: i128| (i128::from(limit) - used).clamp(0, limit.into()) as u64;
            each.filter_map(|(limit, used)| Some((left(limit?, used), limit?))).min()
        };
        let (mut shown, block) = (self, u64::from(StatFs::BLOCK_BYTES));
        if let Some((left, limit)) = tightest(|quota, used| (quota.files, used.files)) {
            (shown.inodes, shown.free_inodes) = (limit, left);
        }
        if let Some((left, limit)) = tightest(|quota, used| (quota.bytes, used.bytes)) {
            shown.blocks = limit.div_ceil(block);
            shown.free_blocks = shown.blocks - (limit - left).div_ceil(block);
        }
        if self.free_inodes == 0 { StatFs { free_blocks: 0, free_inodes: 0, ..shown } } else { shown }
    }
}

pub(super) fn attr_reply(stat: &Stat) -> AttrReply {
    AttrReply { ino: stat.ino, attr: stat.attr, holes: stat.holes, birth: stat.birth, kept_until: None }
}

impl<H: Host> Filesystem<H> {
    /// The kernel gives a handle only when it asks for its own sake, before a read or a seek.
    pub async fn getattr(
        &self,
        mut origin: Origin,
        node: NodeId,
        handle: Option<Handle>,
    ) -> Result<Cacheable<AttrReply>> {
        if self.is_claimed() {
            return Box::pin(self.claimed_getattr(origin, self.ino(node), handle))
                .await
                .map(Cacheable::untracked);
        }
        if self.host.is_own(origin.request.thread) {
            return Box::pin(self.answer_own(origin, node, false)).await;
        }
        let mut stat = match (self.stat(origin, node).await, handle) {
            // A descriptor whose file was lost says so.
            (Err(Errno::STALE), Some(handle)) => {
                self.call(origin, op::Flush { handle }).await?;
                Box::pin(self.stat(origin, node)).await?
            }
            (stat, _) => stat?,
        };
        let has_looked = stat.attr.kind == Kind::Dir && self.follow_claim(origin, node).await?;
        if self.learn_times(origin, node, &stat).await?
            || self.look_ahead(origin, node, &stat).await?
            || has_looked
        {
            origin.request.began = self.host.now();
            stat = Box::pin(self.stat(origin, node)).await?;
        }
        let mut keepable = None;
        if stat.may_be_sealed || stat.attr.kind == Kind::Dir && self.seals.top_over_names(node).is_some() {
            (stat, keepable) = Box::pin(self.stat_if_sealed(origin, node, stat)).await?;
        }
        self.keep_if_fifo(origin, &stat).await;
        self.await_extension(origin.request.thread, &stat).await?;
        if let Some(handle) = handle {
            self.begin_cached_read((stat.ino, handle), origin.request.thread);
            // The read may be served from cached pages, so this is the last chance to fail it.
            self.call(origin, op::Flush { handle }).await?;
        }
        let Cacheable { reply, receipt } =
            self.reply_when_open(origin, node, |cache| cache.getattr(node, &stat)).await?;
        let Some(ticket) = reply else {
            self.await_end_of_call(origin, &stat).await;
            let kept_until = keepable.and_then(|it| self.keep_sealed(node, &stat, it));
            return Ok(Cacheable { reply: AttrReply { kept_until, ..attr_reply(&stat) }, receipt });
        };
        let held = Box::pin(async {
            self.hold(origin.request.thread, ticket).await?;
            self.await_raisers(origin.request.thread, &stat).await
        });
        let held = held.await;
        held.inspect_err(|_| self.cache.lock().hold_failed(node, origin.request.thread))?;
        let reply = self.reply_when_open(origin, node, |cache| cache.after_hold(ticket, &stat)).await?;
        self.await_end_of_call(origin, &stat).await;
        Ok(reply.map(|()| attr_reply(&stat)))
    }

    async fn stat(&self, origin: Origin, node: NodeId) -> Result<Stat> {
        match self.call(origin.about(node), op::GetAttr { ino: self.ino(node) }).await {
            Err(Errno::STALE) => self.answer_for_gone(origin, node),
            outcome => outcome,
        }
    }

    pub async fn setattr(&self, origin: Origin, request: SetAttrRequest) -> Result<Cacheable<AttrReply>> {
        let SetAttrRequest { node, handle, set, drops_privileges } = request;
        if self.host.is_own(origin.request.thread) {
            return match self.is_claimed() {
                true => {
                    Box::pin(self.claimed_own_setattr(origin, self.ino(node))).await.map(Cacheable::untracked)
                }
                false => Box::pin(self.answer_own(origin, node, true)).await,
            };
        }
        // The kernel's notice of a write need not drop them: the write does if it must, unless it comes through an overlay.
        let is_notice = set == SetAttr::default() && self.host.is_writing(origin.request.thread).await;
        let drops_privileges = drops_privileges && !is_notice;
        let (origin, ino) = (origin.about(node).dropping_privileges(drops_privileges), self.ino(node));
        if set.mtime.is_some() && set.size.is_none() {
            Box::pin(self.follow_stores(origin, ino)).await?;
        }
        if self.is_claimed() {
            return Box::pin(self.claimed_setattr(origin, ino, handle, set)).await.map(Cacheable::untracked);
        }
        let _truncating = set.size.map(|_| self.sizes.truncating(origin, ino));
        let before = match set.size.is_some() && self.inspect_cache(|cache| cache.may_hide_data(ino)) {
            true => Some(Box::pin(self.call(origin, op::GetAttr { ino })).await?),
            false => None,
        };
        let stat = if Box::pin(self.may_undo_write(origin, request)).await {
            let stat = self.call(origin, op::GetAttr { ino }).await?;
            if set.size != Some(stat.attr.size) {
                return Err(self.refuse_old_end(origin, &stat).await);
            }
            stat
        } else {
            self.await_cuts(origin, ino, set.size.unwrap_or(0)).await;
            if let Some(size) = set.size {
                self.outdate_reads(origin, ino, size..u64::MAX).await;
            }
            // One that fails may have taken effect all the same.
            let stat = self.call(origin, op::SetAttr { ino, handle, set }).await;
            if let Err(errno) = stat {
                self.changed(origin, ino);
                if set.size.is_some() && self.inspect_cache(|cache| cache.may_have_pages(ino)) {
                    self.doubt_pages(node, 0..u64::MAX);
                }
                self.settle_after_failure(ino, errno).await;
            }
            stat?
        };
        Box::pin(self.let_readers_pass(ino)).await;
        let known = Box::pin(self.size_for_setattr(node, set.size.is_none().then_some(stat.attr.size))).await;
        let say = |cache: &mut Reply<'_>| {
            let stat = cache.up_to_date(node, stat);
            cache.setattr(node, &stat);
            // From the true old end on, the file has only zeros too. A fill that waited for that would be in its way, and be refused.
            if !before.is_some_and(|it| it.version == stat.version && known == Some(it.attr.size)) {
                cache.may_zero(known);
            }
            attr_reply(&stat)
        };
        Ok(self.reply_behind_checks(origin, (node, stat), say).await)
    }

    /// After a direct write beyond the end has failed, the kernel cuts the file to the size that it has, and ignores the outcome.
    /// That would take what other mounts have added. The request is the same as `ftruncate`'s.
    async fn may_undo_write(&self, origin: Origin, request: SetAttrRequest) -> bool {
        let (Some(_), Some(size)) = (request.handle, request.set.size) else { return false };
        let ino = self.ino(request.node);
        self.inspect_cache(|cache| cache.may_have_ended_at(ino, origin.request.thread, size)).is_some()
            && !self.host.is_truncating(origin.request.thread).await
    }

    pub async fn statfs(&self, origin: Origin, node: NodeId) -> Result<StatFs> {
        let accounts = self.call(origin, op::QuotasOver { ino: self.ino(node) }).await?;
        let Space { used, room_bytes } = self.call(origin, op::StatFs {}).await?;
        let free_inodes = room_bytes.div_ceil(TREE_BYTES_PER_FILE).min(MAX_FREE_INODES);
        let free_blocks = free_inodes * BLOCKS_PER_FREE_INODE;
        let used_blocks = used.bytes.saturating_add(used.tree_bytes).div_ceil(StatFs::BLOCK_BYTES.into());
        let (blocks, inodes) = (used_blocks + free_blocks, used.inodes.saturating_add(free_inodes));
        Ok(StatFs { blocks, free_blocks, inodes, free_inodes }.within(&accounts))
    }
}
