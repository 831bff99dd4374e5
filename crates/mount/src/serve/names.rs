//! Looking names up, making them and moving them.

use std::time::Duration;

use deputy_client::{Call, Done, Found};
use deputy_proto::{Ino, Place};
use fuser::{Errno, Generation, RenameFlags, ReplyEmpty, ReplyEntry};

use super::translate::{NO_INODE, file_attr};
use super::{Mount, Origin, failure};
use crate::cache::now;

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
            Ok(Done::Found(Found { stat, ttl })) => self.cache.answer(origin.ticket, |answer| {
                let (attr_ttl, name_ttl) = (answer.reference(&stat), answer.name(place, ttl));
                reply.entry_with_ttls(&attr_ttl, &name_ttl, &file_attr(&stat), GENERATION);
            }),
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
        // Noted beforehand, since a purge that starts from here on waits for the rename's lock.
        self.cache.ledger().renaming(from.dir, &to, now());
        self.acknowledge(origin, Call::Rename { from, to, replace: flags.is_empty() }, reply);
    }

    pub(super) fn forget(&self, ino: Ino, lookups: u64) {
        let mut ledger = self.cache.ledger();
        if ledger.forget(ino, lookups) {
            self.driver.forget(ino);
        }
    }
}
