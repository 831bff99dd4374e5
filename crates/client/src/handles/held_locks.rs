//! The advisory locks that programs believe they hold, and so would lose with a session.
//!
//! A lock that is let go after its lease has lapsed may have been gone by then, while its program relied on it. So
//! it stays at stake until the lease is renewed.

use std::ops::RangeInclusive;

use deputy_proto::{Ino, Instant, LockOwner, ShardId};
use rangemap::RangeInclusiveSet;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(crate) struct HeldLocks {
    /// No set is empty.
    bytes: FxHashMap<(Ino, LockOwner), RangeInclusiveSet<u64>>,
    /// When a lock on each file was let go past the lease. No lock is granted then, which bounds this.
    let_go_late: FxHashMap<Ino, Instant>,
}

impl HeldLocks {
    pub(crate) fn take(&mut self, ino: Ino, owner: LockOwner, bytes: RangeInclusive<u64>) {
        if !bytes.is_empty() {
            self.bytes.entry((ino, owner)).or_default().insert(bytes);
        }
    }

    pub(crate) fn overlap(&self, ino: Ino, owner: LockOwner, bytes: &RangeInclusive<u64>) -> bool {
        self.bytes.get(&(ino, owner)).is_some_and(|held| !bytes.is_empty() && held.overlaps(bytes))
    }

    /// `lease_end` is that of the file's shard.
    pub(crate) fn let_go(
        &mut self,
        (ino, owner): (Ino, LockOwner),
        bytes: RangeInclusive<u64>,
        now: Instant,
        lease_end: Instant,
    ) {
        let held = self.bytes.get_mut(&(ino, owner));
        let Some(held) = held.filter(|held| !bytes.is_empty() && held.overlaps(&bytes)) else { return };
        held.remove(bytes);
        if held.is_empty() {
            self.bytes.remove(&(ino, owner));
        }
        self.let_go_late.retain(|other, at| other.origin() != ino.origin() || *at >= lease_end);
        self.let_go_late.extend((now >= lease_end).then_some((ino, now)));
    }

    /// The files that would lose a lock if every session ended now. Some may come twice.
    pub(crate) fn at_stake(&self, lease_end: impl Fn(ShardId) -> Instant) -> impl Iterator<Item = Ino> {
        let in_doubt = self.let_go_late.iter().filter(move |&(ino, &at)| at >= lease_end(ino.origin()));
        self.bytes.keys().map(|&(ino, _)| ino).chain(in_doubt.map(|(&ino, _)| ino))
    }

    /// Returns the files that have lost a lock.
    pub(crate) fn on_session_end(&mut self, shard: ShardId, lease_end: Instant) -> FxHashSet<Ino> {
        let lost = self.at_stake(|_| lease_end).filter(|ino| ino.origin() == shard).collect();
        self.bytes.retain(|(ino, _), _| ino.origin() != shard);
        self.let_go_late.retain(|ino, _| ino.origin() != shard);
        lost
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::LockFamily;

    use super::*;
    use crate::fixtures::*;

    const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, token: 1 };

    /// Whether a lock on bytes 10 to 19 is lost, if `bytes` were let go at `now` under a lease until 100 ms.
    fn is_lost(bytes: RangeInclusive<u64>, now: Instant, last_lease_end: Instant) -> bool {
        let mut locks = HeldLocks::default();
        locks.take(FILE, OWNER, 10..=19);
        locks.let_go((FILE, OWNER), bytes, now, ms(100));
        locks.on_session_end(SHARD, last_lease_end).contains(&FILE)
    }

    #[test]
    fn a_lock_is_lost_unless_all_of_it_was_let_go_under_a_lease() {
        assert!(!is_lost(10..=19, ms(99), ms(100)));
        assert!(is_lost(10..=18, ms(99), ms(100)));
        assert!(is_lost(10..=19, ms(100), ms(100)));
        assert!(!is_lost(10..=19, ms(100), ms(200)), "the lease was renewed afterwards");
    }
}
