//! Looking names up, making them and moving them.

use std::time::Duration;

use deputy_client::{Found, LookupResult, Operation, op};
use deputy_kernel_cache::{Dentry, NodeId, Reply, Request};
use deputy_proto::Place;
use fuser::{Errno, Generation, RenameFlags, ReplyEmpty, ReplyEntry};

use super::translate::errno;
use super::{Mount, Origin};
use crate::cache::now;
use crate::kernel::{NO_INODE, file_attr};

/// Inode numbers are never reused.
pub(super) const GENERATION: Generation = Generation(0);

impl Mount {
    pub(super) fn lookup(&'static self, origin: Origin, dentry: Dentry, reply: ReplyEntry) {
        self.call(origin.about(dentry.parent), op::Lookup { place: self.place(&dentry) }, move |outcome| {
            let mut again = None;
            self.cache.reply(origin.request, |cache| match outcome {
                Ok(_) if cache.must_look_again(dentry.parent) => again = Some((dentry, reply)),
                Ok(LookupResult::Found(found)) => self.found(cache, origin, dentry, &found, reply),
                Ok(LookupResult::Absent { ttl }) => {
                    reply.entry_with_ttls(
                        &Duration::ZERO,
                        &cache.negative_entry(dentry, ttl),
                        &NO_INODE,
                        GENERATION,
                    );
                }
                Err(errno) => reply.error(errno),
            });
            if let Some((dentry, reply)) = again {
                self.lookup(
                    Origin { request: Request { began: now(), ..origin.request }, ..origin },
                    dentry,
                    reply,
                );
            }
        });
    }

    /// For a call that puts something at `dentry`.
    pub(super) fn make<O: Operation<Output = Found>>(
        &'static self,
        origin: Origin,
        dentry: Dentry,
        call: impl FnOnce(Place) -> O,
        reply: ReplyEntry,
    ) {
        self.call(origin.about(dentry.parent), call(self.place(&dentry)), move |outcome| {
            let found = or_refuse!(outcome, reply);
            self.cache.reply(origin.request, |cache| self.found(cache, origin, dentry, &found, reply));
        });
    }

    fn found(&self, cache: &mut Reply<'_>, origin: Origin, dentry: Dentry, found: &Found, reply: ReplyEntry) {
        let (stat, entry) = (&found.stat, cache.entry(dentry, found));
        if !entry.node.is_alias() {
            return reply.entry_with_ttls(
                &entry.attr_timeout,
                &entry.entry_timeout,
                &file_attr(stat),
                GENERATION,
            );
        }
        self.device.wait().reply(origin.id, entry, stat, reply);
    }

    pub(super) fn rmdir(&'static self, origin: Origin, dentry: Dentry, reply: ReplyEmpty) {
        let rmdir = self.cache.with(|cache| cache.begin_rmdir(&dentry));
        self.call(origin.about(dentry.parent), op::Rmdir { place: self.place(&dentry) }, move |outcome| {
            if let Err(errno) = outcome {
                return reply.error(errno);
            }
            self.cache.with(|cache| cache.rmdir_succeeded(now(), rmdir));
            reply.ok();
        });
    }

    pub(super) fn rename(
        &'static self,
        origin: Origin,
        from: Dentry,
        to: Dentry,
        flags: RenameFlags,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let call = op::Rename { from: self.place(&from), to: self.place(&to), replace: flags.is_empty() };
        let origin = origin.about(from.parent);
        let rename = match self.cache.with(|cache| cache.begin_rename(now(), origin.request, from, to)) {
            Ok(rename) => rename,
            Err(error) => return reply.error(errno(error, false)),
        };
        self.call(origin, call, move |outcome| {
            match self.cache.with(|cache| cache.end_rename(now(), rename, outcome.is_ok())) {
                Some(rename) => self.cache.reply(origin.request, |cache| {
                    cache.renamed(rename);
                    reply.ok();
                }),
                None => reply.error(outcome.expect_err("a rename that worked is returned")),
            }
        });
    }

    pub(super) fn forget(&self, node: NodeId, lookups: u64) {
        self.cache
            .with(|cache| cache.forget(node, lookups).into_iter().for_each(|ino| self.driver.forget(ino)));
    }
}
