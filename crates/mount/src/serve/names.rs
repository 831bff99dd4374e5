//! Looking names up, making them and moving them.

use std::time::Duration;

use deputy_client::{Call, Done, Found};
use deputy_proto::Place;
use fuser::{Errno, Generation, INodeNo, RenameFlags, ReplyEmpty, ReplyEntry};

use super::translate::{BLOCK_BYTES, NO_INODE, file_attr};
use super::{Mount, Origin, failure};
use crate::cache::{Answer, Progress, Spot, now, own_node};
use crate::kernel::SpareEntry;

/// Inode numbers are never reused.
pub(super) const GENERATION: Generation = Generation(0);

impl Mount {
    pub(super) fn lookup(&'static self, origin: Origin, spot: Spot, reply: ReplyEntry) {
        self.call(origin.about(spot.dir), Call::Lookup { place: self.place(&spot) }, move |outcome| {
            let mut again = None;
            self.cache.answer(origin.ticket, |answer| match outcome {
                // The kernel checks a cached name without a lock. An answer from before a rename would have
                // us note the directory in the place that it has left.
                Ok(_) if answer.is_overtaken(spot.dir) => again = Some((spot, reply)),
                Ok(Done::Found(found)) => self.found(answer, origin, spot, &found, reply),
                Ok(Done::Absent { ttl }) => {
                    reply.entry_with_ttls(&Duration::ZERO, &answer.absence(spot, ttl), &NO_INODE, GENERATION);
                }
                other => reply.error(failure(other)),
            });
            if let Some((spot, reply)) = again {
                self.lookup(Origin { ticket: self.cache.ticket(origin.ticket.task), ..origin }, spot, reply);
            }
        });
    }

    /// For a call that puts something at `spot`.
    pub(super) fn make(
        &'static self,
        origin: Origin,
        spot: Spot,
        call: impl FnOnce(Place) -> Call,
        reply: ReplyEntry,
    ) {
        self.call(origin.about(spot.dir), call(self.place(&spot)), move |outcome| {
            let Ok(Done::Found(found)) = outcome else { return reply.error(failure(outcome)) };
            self.cache.answer(origin.ticket, |answer| self.found(answer, origin, spot, &found, reply));
        });
    }

    fn found(&self, answer: &mut Answer<'_>, origin: Origin, spot: Spot, found: &Found, reply: ReplyEntry) {
        let stat = &found.stat;
        let (node, attr_ttl) = answer.reference(&spot, stat);
        let name_ttl = answer.name(spot, found.ttl);
        if node == own_node(stat.ino) {
            return reply.entry_with_ttls(&attr_ttl, &name_ttl, &file_attr(stat), GENERATION);
        }
        let entry = SpareEntry { node, stat, block_bytes: BLOCK_BYTES, attr_ttl, name_ttl };
        self.device.wait().reply(origin.id, &entry, reply);
    }

    pub(super) fn rmdir(&'static self, origin: Origin, spot: Spot, reply: ReplyEmpty) {
        let removed = self.cache.ledger().slot(&spot).nodes;
        self.call(origin.about(spot.dir), Call::Rmdir { place: self.place(&spot) }, move |outcome| {
            if let Err(errno) = outcome {
                return reply.error(errno);
            }
            let mut ledger = self.cache.ledger();
            for node in removed {
                self.cache.changed(&mut ledger, node);
                ledger.removed(node);
            }
            drop(ledger);
            reply.ok();
        });
    }

    pub(super) fn rename(
        &'static self,
        origin: Origin,
        from: Spot,
        to: Spot,
        flags: RenameFlags,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }

        let places = (self.place(&from), self.place(&to));
        let ledger = self.cache.ledger();
        let (source, target) = (ledger.slot(&from), ledger.rename_target(origin.ticket.task, &to));
        drop(ledger);
        // The kernel may have found one directory twice. After a success it would take the target for removed.
        let refusal = target.and_then(|target| match source.latest {
            // With its lookups done again, it sees that there is nothing to do.
            _ if places.0 == places.1 => Some((Errno::ESTALE, Progress::Stale)),
            Some(moved) if moved != self.cache.ino(target) => None,
            // The source has been seen gone since it was looked up.
            _ => Some((Errno::ENOENT, Progress::Arrived)),
        });
        if let Some((errno, progress)) = refusal {
            self.cache.call_ended(origin.ticket, None, progress, false);
            return reply.error(errno);
        }
        self.cache.ledger().rename_begun(&from, &to, now());
        let call = Call::Rename { from: places.0, to: places.1, replace: flags.is_empty() };
        self.call(origin.about(from.dir), call, move |outcome| {
            let mut ledger = self.cache.ledger();
            for &node in source.nodes.iter().chain(&target).chain([&to.dir]) {
                self.cache.changed(&mut ledger, node);
            }
            if let Err(errno) = outcome {
                ledger.rename_ended(&from, &to);
                return reply.error(errno);
            }
            target.into_iter().for_each(|node| ledger.removed(node));
            drop(ledger);
            self.cache.answer(origin.ticket, |answer| {
                answer.renamed(&source, &from, to);
                reply.ok();
            });
        });
    }

    pub(super) fn forget(&self, node: INodeNo, lookups: u64) {
        let mut ledger = self.cache.ledger();
        if let Some(ino) = ledger.forget(node, lookups) {
            self.driver.forget(ino);
        }
    }
}
