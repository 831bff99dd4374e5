//! Reading and setting attributes, and taking setuid and setgid bits off a file that changes.

use std::thread;
use std::time::Duration;

use deputy_client::{Handle, SetAttr, Stat, op};
use deputy_kernel_cache::{BeforeGetattr, NodeId};
use deputy_proto::{Ino, Kind, Space};
use fuser::{Errno, ReplyAttr, ReplyStatfs};

use super::{Mount, Origin};
use crate::cache::now;
use crate::kernel::{file_attr, set_time};
use crate::task::Task;

const SETUID: u16 = 0o4000;
const SETGID: u16 = 0o2000;
const GROUP_EXECUTE: u16 = 0o010;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

const STATFS_BLOCK_BYTES: u32 = 4096;
/// What a typical file adds to the servers' tree.
const TREE_BYTES_PER_FILE: u64 = 135;
/// For servers that have not yet said how much room they have.
const MAX_FREE_INODES: u64 = 1 << 36;
/// An object store has no size that it could tell us. What is shown as free is this much for each free inode.
const BLOCKS_PER_FREE_INODE: u64 = (1 << 20) / STATFS_BLOCK_BYTES as u64;

impl Mount {
    /// The kernel gives a handle only when it asks for its own sake, before a read or a seek.
    pub(super) fn getattr(
        &'static self,
        origin: Origin,
        node: NodeId,
        handle: Option<Handle>,
        reply: ReplyAttr,
    ) {
        self.call(origin.about(node), op::GetAttr { ino: self.cache.ino(node) }, move |outcome| {
            let stat = or_refuse!(outcome, reply);
            let Some(handle) = handle else { return self.prepare_getattr(origin, node, None, stat, reply) };
            // The read may be served from cached pages, so this is the last chance to fail it.
            self.cache.with(|cache| cache.handle_used(stat.ino, handle));
            self.call(origin, op::Flush { handle }, move |outcome| match outcome {
                Err(errno) => reply.error(errno),
                Ok(_) => self.prepare_getattr(origin, node, Some(handle), stat, reply),
            });
        });
    }

    /// Makes sure that no harm is done if the kernel discards the reply.
    fn prepare_getattr(
        &'static self,
        mut origin: Origin,
        node: NodeId,
        handle: Option<Handle>,
        stat: Stat,
        reply: ReplyAttr,
    ) {
        let (request, waiter) = (origin.request, Task::from(origin.request.thread));
        match self.cache.with(|cache| cache.before_getattr(now(), request, &stat, handle.is_some())) {
            BeforeGetattr::Nothing => self.answer_getattr(origin, node, handle, stat, reply),
            BeforeGetattr::AwaitTruncate => self.defer(move || {
                if !self.await_truncate(stat.ino, waiter) {
                    return reply.error(Errno::EINTR);
                }
                origin.request.began = now();
                self.getattr(origin, node, handle, reply);
            }),
            BeforeGetattr::Refresh { must_stat } => self.defer(move || {
                if self.refresh(&stat, waiter, must_stat) {
                    return reply.attr(&Duration::ZERO, &file_attr(&stat));
                }
                self.answer_getattr(origin, node, handle, stat, reply);
            }),
        }
    }

    fn answer_getattr(
        &'static self,
        origin: Origin,
        node: NodeId,
        handle: Option<Handle>,
        stat: Stat,
        reply: ReplyAttr,
    ) {
        let mut attr = file_attr(&stat);
        self.cache.reply(origin.request, |cache| {
            if handle.is_some() {
                let before_read = cache.getattr_before_read(&stat);
                if before_read.must_alter_mtime {
                    attr.mtime += Duration::from_nanos(origin.id.0);
                }
                return reply.attr(&before_read.attr_timeout, &attr);
            }
            if let Some(timeout) = cache.getattr(node, &stat) {
                return reply.attr(&timeout, &attr);
            }
            self.defer(move || {
                while self.cache.with(|cache| cache.has_stale_names(now(), node)) {
                    thread::sleep(POLL_INTERVAL);
                }
                self.getattr(origin, node, None, reply);
            });
        });
    }

    pub(super) fn setattr(
        &'static self,
        origin: Origin,
        node: NodeId,
        handle: Option<Handle>,
        changes: fuser::SetAttr,
        drop_privileges: bool,
        reply: ReplyAttr,
    ) {
        let (origin, ino) = (origin.about(node), self.cache.ino(node));
        let set = SetAttr {
            perm: changes.mode.map(|mode| mode.bits()),
            uid: changes.uid,
            gid: changes.gid,
            size: changes.size,
            atime: changes.atime.map(set_time),
            mtime: changes.mtime.map(set_time),
        };
        // This is how `chown(-1, -1)` arrives, and the kernel's own wish to drop privileges.
        let is_empty = changes == fuser::SetAttr::default();
        let is_truncate = set.size.is_some();
        if is_truncate {
            self.cache.with(|cache| cache.begin_truncate(ino));
        }
        let fail = move |reply: ReplyAttr, errno| {
            if is_truncate {
                self.cache.with(|cache| cache.truncate_failed(ino));
            }
            reply.error(errno);
        };
        self.unprivileged_perm(origin, ino, drop_privileges || is_empty, move |perm| {
            let set = match perm {
                Ok(perm) => SetAttr { perm: set.perm.or(perm), ..set },
                Err(errno) => return fail(reply, errno),
            };
            self.call(origin, op::SetAttr { ino, handle, set }, move |outcome| match outcome {
                Ok(stat) => self.answer_setattr(origin, node, stat, is_truncate, reply),
                Err(errno) => fail(reply, errno),
            });
        });
    }

    fn answer_setattr(
        &'static self,
        origin: Origin,
        node: NodeId,
        stat: Stat,
        is_truncate: bool,
        reply: ReplyAttr,
    ) {
        self.cache.reply(origin.request, |cache| {
            if let Some(timeout) = cache.setattr(node, &stat, is_truncate) {
                return reply.attr(&timeout, &file_attr(&stat));
            }
            self.defer(move || {
                while self.cache.with(|cache| cache.is_being_raised(stat.ino)) {
                    thread::sleep(POLL_INTERVAL);
                }
                self.answer_setattr(origin, node, stat, is_truncate, reply);
            });
        });
    }

    /// If `wanted`, takes the file's privileges away. Either way, goes on with `then`.
    pub(super) fn drop_privileges(
        &'static self,
        origin: Origin,
        ino: Ino,
        wanted: bool,
        then: impl FnOnce(Result<(), Errno>) + Send + 'static,
    ) {
        self.unprivileged_perm(origin, ino, wanted, move |perm| {
            let Ok(perm @ Some(_)) = perm else { return then(perm.map(drop)) };
            let set = SetAttr { perm, ..SetAttr::default() };
            self.call(origin, op::SetAttr { ino, handle: None, set }, move |outcome| {
                // The reply that follows carries no attributes, and the kernel would keep the old mode.
                self.cache.invalidate_attributes(NodeId::of(ino));
                then(outcome.map(drop));
            });
        });
    }

    /// Finds the file's permissions without its privileges, if that is `wanted` and it has any.
    fn unprivileged_perm(
        &'static self,
        origin: Origin,
        ino: Ino,
        wanted: bool,
        then: impl FnOnce(Result<Option<u16>, Errno>) + Send + 'static,
    ) {
        if !wanted {
            return then(Ok(None));
        }
        self.call(origin, op::GetAttr { ino }, move |outcome| {
            let attr = match outcome {
                Ok(stat) => stat.attr,
                Err(errno) => return then(Err(errno)),
            };
            // Without the group's execute bit, Linux leaves setgid to those who could set it again.
            let keeps_setgid = attr.perm & (SETGID | GROUP_EXECUTE) == SETGID
                && (origin.gid == attr.gid
                    || Task::from(origin.request.thread).may_keep_setgid(origin.uid, attr.gid));
            let privileges = if keeps_setgid { SETUID } else { SETUID | SETGID };
            then(Ok(
                (attr.kind != Kind::Dir && attr.perm & privileges != 0).then_some(attr.perm & !privileges)
            ));
        });
    }

    pub(super) fn statfs(&'static self, origin: Origin, reply: ReplyStatfs) {
        self.call(origin, op::StatFs {}, |outcome| {
            let Space { used, room_bytes } = or_refuse!(outcome, reply);
            let free_inodes = room_bytes.div_ceil(TREE_BYTES_PER_FILE).min(MAX_FREE_INODES);
            let free_blocks = free_inodes * BLOCKS_PER_FREE_INODE;
            let used_blocks = used.bytes.saturating_add(used.tree_bytes).div_ceil(STATFS_BLOCK_BYTES.into());
            let (blocks, inodes) = (used_blocks + free_blocks, used.inodes.saturating_add(free_inodes));
            let (block, name) = (STATFS_BLOCK_BYTES, deputy_proto::MAX_NAME_BYTES as u32);
            reply.statfs(blocks, free_blocks, free_blocks, inodes, free_inodes, block, name, block);
        });
    }
}
