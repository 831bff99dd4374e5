//! Reading and setting attributes, and taking setuid and setgid bits off a file that changes.

use std::time::Duration;

use deputy_client::{Caller, Handle, SetAttr, Stat, op};
use deputy_kernel_cache::{BeforeGetattr, NodeId, Reply};
use deputy_proto::{Ino, Kind, Space};

use super::{Origin, Server};
use crate::errno::Result;
use crate::host::Host;
use crate::reply::{AttrReply, Cacheable};

const SETUID: u16 = 0o4000;
const SETGID: u16 = 0o2000;
const GROUP_EXECUTE: u16 = 0o010;

/// What a typical file adds to the servers' tree.
const TREE_BYTES_PER_FILE: u64 = 135;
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
}

pub(super) fn attr_reply(stat: &Stat, timeout: Duration) -> AttrReply {
    AttrReply { ino: stat.ino, attr: stat.attr, timeout }
}

impl<H: Host> Server<H> {
    /// The kernel gives a handle only when it asks for its own sake, before a read or a seek.
    pub async fn getattr(
        &self,
        mut origin: Origin,
        node: NodeId,
        handle: Option<Handle>,
    ) -> Result<Cacheable<AttrReply>> {
        let (ino, thread) = (self.ino(node), origin.request.thread);
        loop {
            let stat = self.call(origin.about(node), op::GetAttr { ino }).await?;
            if let Some(handle) = handle {
                // The read may be served from cached pages, so this is the last chance to fail it.
                self.with(|cache| cache.handle_used(ino, handle)).await;
                self.call(origin, op::Flush { handle }).await?;
            }
            // Makes sure that no harm is done if the kernel discards the reply.
            let (request, for_read) = (origin.request, handle.is_some());
            match self.with(|cache| cache.before_getattr(self.host.now(), request, &stat, for_read)).await {
                BeforeGetattr::AwaitTruncate => {
                    self.await_truncate(ino, thread).await?;
                    origin.request.began = self.host.now();
                    continue;
                }
                BeforeGetattr::Refresh { must_stat }
                    if Box::pin(self.refresh(&stat, thread, must_stat)).await =>
                {
                    return Ok(self.reply(origin, |_| attr_reply(&stat, Duration::ZERO)).await);
                }
                BeforeGetattr::Refresh { .. } | BeforeGetattr::Nothing => {}
            }
            let say = |cache: &mut Reply<'_>| {
                if !for_read {
                    return Some(attr_reply(&stat, cache.getattr(node, &stat)?));
                }
                let before_read = cache.getattr_before_read(&stat);
                let mut reply = attr_reply(&stat, before_read.attr_timeout);
                if before_read.must_alter_mtime {
                    reply.attr.mtime.0 = reply.attr.mtime.0.wrapping_add_unsigned(origin.id.0);
                }
                Some(reply)
            };
            if let Some(reply) = self.try_reply(origin, say).await {
                return Ok(reply);
            }
            self.wait_while(|cache| cache.has_stale_names(self.host.now(), node)).await;
        }
    }

    pub async fn setattr(&self, origin: Origin, request: SetAttrRequest) -> Result<Cacheable<AttrReply>> {
        let SetAttrRequest { node, handle, set, drops_privileges } = request;
        let (origin, ino, is_truncate) = (origin.about(node), self.ino(node), set.size.is_some());
        if is_truncate {
            self.with(|cache| cache.begin_truncate(ino)).await;
        }
        let outcome = async {
            let perm = if drops_privileges { self.unprivileged_perm(origin, ino).await? } else { None };
            self.call(origin, op::SetAttr { ino, handle, set: SetAttr { perm: set.perm.or(perm), ..set } })
                .await
        }
        .await;
        if is_truncate && outcome.is_err() {
            self.with(|cache| cache.truncate_failed(ino)).await;
        }
        let stat = outcome?;
        loop {
            let say =
                |cache: &mut Reply<'_>| Some(attr_reply(&stat, cache.setattr(node, &stat, is_truncate)?));
            if let Some(reply) = self.try_reply(origin, say).await {
                return Ok(reply);
            }
            self.wait_while(|cache| cache.is_being_raised(ino)).await;
        }
    }

    pub async fn statfs(&self, origin: Origin) -> Result<StatFs> {
        let Space { used, room_bytes } = self.call(origin, op::StatFs {}).await?;
        let free_inodes = room_bytes.div_ceil(TREE_BYTES_PER_FILE).min(MAX_FREE_INODES);
        let free_blocks = free_inodes * BLOCKS_PER_FREE_INODE;
        let used_blocks = used.bytes.saturating_add(used.tree_bytes).div_ceil(StatFs::BLOCK_BYTES.into());
        let (blocks, inodes) = (used_blocks + free_blocks, used.inodes.saturating_add(free_inodes));
        Ok(StatFs { blocks, free_blocks, inodes, free_inodes })
    }

    pub(super) async fn drop_privileges(&self, origin: Origin, ino: Ino) -> Result<()> {
        let perm @ Some(_) = self.unprivileged_perm(origin, ino).await? else { return Ok(()) };
        let set = SetAttr { perm, ..SetAttr::default() };
        let outcome = self.call(origin, op::SetAttr { ino, handle: None, set }).await;
        // The reply that follows carries no attributes, and the kernel would keep the old mode.
        self.invalidate_attributes(NodeId::of(ino)).await;
        outcome.map(drop)
    }

    /// The file's permissions without its privileges, if it has any.
    async fn unprivileged_perm(&self, origin: Origin, ino: Ino) -> Result<Option<u16>> {
        let (Caller { uid, gid }, attr) = (origin.caller, self.call(origin, op::GetAttr { ino }).await?.attr);
        // Without the group's execute bit, Linux leaves setgid to those who could set it again.
        let keeps_setgid = attr.perm & (SETGID | GROUP_EXECUTE) == SETGID
            && (gid == attr.gid || self.host.may_keep_setgid(origin.request.thread, uid, attr.gid));
        let privileges = if keeps_setgid { SETUID } else { SETUID | SETGID };
        Ok((attr.kind != Kind::Dir && attr.perm & privileges != 0).then_some(attr.perm & !privileges))
    }
}
