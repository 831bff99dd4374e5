//! Looking names up, making them and moving them.

use std::thread;
use std::time::Duration;

use deputy_client::{Call, Done};
use deputy_proto::{Ino, Kind, Place};
use fuser::{Errno, Generation, RenameFlags, ReplyEmpty, ReplyEntry};

use super::translate::{NO_INODE, file_attr};
use super::{Mount, Origin, failure};
use crate::cache::now;

/// Inode numbers are never reused.
pub(super) const GENERATION: Generation = Generation(0);
/// The kernel asks twice, so a lookup outwaits a call that waits for a dead mount's eviction.
const MOVE_PATIENCE: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_micros(500);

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
                if found.stat.attr.kind == Kind::Dir { self.when_movable(ino, parent, send) } else { send() }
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

    /// The kernel keeps a directory in one place. To follow another mount's move of it, it tries for the
    /// mount's rename lock and the old parent's lock, and gives `ESTALE` if either is taken. So unless it
    /// can forget the old place, the news waits for the calls that hold those locks.
    fn when_movable(&'static self, dir: Ino, parent: Ino, send: impl FnOnce() + Send + 'static) {
        let former_parent = move || self.cache.ledger().former_parent(dir, parent);
        if former_parent().is_none() {
            return send();
        }
        self.defer(move || {
            self.cache.prune(dir);
            let deadline = now() + MOVE_PATIENCE;
            // Twice in a row, since a rename makes several calls and is not seen between them.
            let mut clear_looks = 0;
            while let Some(former) = former_parent().filter(|_| clear_looks < 2 && now() < deadline) {
                let calls: Vec<_> = self.calls.lock().values().copied().collect();
                let is_held =
                    calls.iter().any(|call| call.dir == Some(former) || call.ticket.task.is_renaming());
                clear_looks = if is_held { 0 } else { clear_looks + 1 };
                thread::sleep(POLL_INTERVAL);
            }
            if clear_looks == 2 {
                self.cache.ledger().telling_of_move(dir, parent);
            }
            send();
        });
    }

    pub(super) fn forget(&self, ino: Ino, lookups: u64) {
        let mut ledger = self.cache.ledger();
        if ledger.forget(ino, lookups) {
            self.driver.forget(ino);
        }
    }
}
