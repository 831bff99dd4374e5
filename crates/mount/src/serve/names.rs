//! Looking names up, making them and moving them.

use std::time::Duration;

use deputy_client::{Call, Done};
use deputy_proto::{Ino, Kind, Place};
use fuser::{Errno, Generation, RenameFlags, ReplyEmpty, ReplyEntry};

use super::translate::{NO_INODE, file_attr};
use super::{Mount, Origin, failure};

/// Inode numbers are never reused.
pub(super) const GENERATION: Generation = Generation(0);

impl Mount {
    /// For a call that ends by saying what is at `place`.
    pub(super) fn entry(
        &'static self,
        origin: Origin,
        place: Place,
        call: impl FnOnce(Place) -> Call,
        reply: ReplyEntry,
    ) {
        self.call(origin, call(place.clone()), move |outcome| match outcome {
            Ok(Done::Found(found)) => {
                let (ino, parent) = (found.stat.ino, place.dir);
                let send = move || {
                    self.cache.answer(origin.ticket, |answer| {
                        let attr_ttl = answer.reference(parent, &found.stat);
                        let name_ttl = answer.name(place, found.ttl);
                        reply.entry_with_ttls(&attr_ttl, &name_ttl, &file_attr(&found.stat), GENERATION);
                    });
                };
                if found.stat.attr.kind == Kind::Dir {
                    self.when_movable(origin.ticket.task, ino, parent, send)
                } else {
                    send()
                }
            }
            Ok(Done::Absent { ttl }) => self.cache.answer(origin.ticket, |answer| {
                reply.entry_with_ttls(&Duration::ZERO, &answer.name(place, ttl), &NO_INODE, GENERATION);
            }),
            other => reply.error(failure(other)),
        });
    }

    pub(super) fn rename(
        &'static self,
        origin: Origin,
        from: Place,
        to: Place,
        flags: RenameFlags,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let _renaming = self.cache.renaming.lock();
        let call = Call::Rename { from, to: to.clone(), replace: flags.is_empty() };
        self.call(origin, call, move |outcome| match outcome {
            // The kernel moves the old name's timeout to the new one.
            Ok(_) => self.cache.answer(origin.ticket, |answer| {
                answer.believed(to);
                reply.ok();
            }),
            Err(errno) => reply.error(errno),
        });
    }

    pub(super) fn forget(&self, ino: Ino, lookups: u64) {
        let mut ledger = self.cache.ledger();
        if ledger.forget(ino, lookups) {
            self.driver.forget(ino);
        }
    }
}
