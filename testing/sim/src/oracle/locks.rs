//! Advisory locks: who surely holds one, and who might.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_client::Handle;
use deputy_proto::{Ino, Lock, LockFamily, LockOwner, MAX_LOCKS, Mode, ShardId};

use super::broken;
use crate::network::ClientId;
use crate::time::{Time, secs};

/// A lock that an interrupted call had asked for may be granted on its way out, and must then be given back.
const RELEASE_TIME: Duration = secs(1);

/// One bit for each of the first bytes of a file. The last bit stands for all the rest.
fn bytes(first: u64, last: u64) -> u16 {
    (first.min(15)..=last.min(15)).map(|byte| 1 << byte).sum()
}

/// Bytes that are locked in some mode, and those of them that are locked for writing.
#[derive(Clone, Copy, Debug, Default)]
struct Extent {
    any: u16,
    exclusive: u16,
}

impl Extent {
    fn add(&mut self, lock: &Lock) {
        let range = bytes(lock.first, lock.last);
        self.any |= range;
        self.exclusive =
            if lock.mode == Mode::Write { self.exclusive | range } else { self.exclusive & !range };
    }

    fn remove(&mut self, range: u16) {
        (self.any, self.exclusive) = (self.any & !range, self.exclusive & !range);
    }

    fn excludes(self, lock: &Lock) -> bool {
        bytes(lock.first, lock.last) & if lock.mode == Mode::Write { self.any } else { self.exclusive } != 0
    }
}

/// What a client surely held on one file while it did something.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Guard {
    pub ino: Ino,
    family: LockFamily,
    held: Extent,
}

impl Guard {
    pub(crate) fn excludes(&self, ino: Ino, lock: &Lock) -> bool {
        (self.ino, self.family) == (ino, lock.owner.family) && self.held.excludes(lock)
    }
}

#[derive(Debug)]
struct Holder {
    client: ClientId,
    ino: Ino,
    owner: LockOwner,
    /// What it surely holds. A call that would give some of that up counts from when it begins.
    held: Extent,
    /// What its program has been given, and has not given up.
    given: Extent,
    /// What it has held at any time since the last patrol.
    lately: Extent,
    /// The descriptor through which each byte was last given to it, and those through which it has asked.
    through: [Option<Handle>; 16],
    handles: BTreeSet<Handle>,
    /// How often it has locked or unlocked since it last had nothing.
    calls: usize,
    /// Asked for at some time.
    wanted: u16,
    /// When it last unlocked everything, if it has asked for nothing since. That moves on while the news is held up.
    left: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Locks(Vec<Holder>);

impl Locks {
    fn holder(&mut self, client: ClientId, ino: Ino, owner: LockOwner) -> &mut Holder {
        match self.0.iter().position(|it| (it.client, it.ino, it.owner) == (client, ino, owner)) {
            Some(index) => &mut self.0[index],
            None => self.0.push_mut(Holder {
                client,
                ino,
                owner,
                held: Extent::default(),
                given: Extent::default(),
                lately: Extent::default(),
                through: [None; 16],
                handles: BTreeSet::new(),
                calls: 0,
                wanted: 0,
                left: None,
            }),
        }
    }

    fn rivals(&self, client: ClientId, ino: Ino, owner: LockOwner) -> impl Iterator<Item = &Holder> {
        let contends = move |it: &&Holder| it.ino == ino && it.owner.family == owner.family;
        self.0.iter().filter(contends).filter(move |it| (it.client, it.owner) != (client, owner))
    }

    pub(crate) fn ask(&mut self, client: ClientId, (ino, handle): (Ino, Handle), lock: &Lock) {
        let (holder, range) = (self.holder(client, ino, lock.owner), bytes(lock.first, lock.last));
        holder.wanted |= range;
        holder.left = None;
        holder.handles.insert(handle);
        holder.calls += 1;
    }

    pub(crate) fn take(&mut self, client: ClientId, (ino, handle): (Ino, Handle), lock: &Lock) {
        if let Some(rival) = self.rivals(client, ino, lock.owner).find(|it| it.held.excludes(lock)) {
            broken!(Locks, "{client:?} was given {lock:?} in spite of {rival:?}");
        }
        let holder = self.holder(client, ino, lock.owner);
        holder.held.add(lock);
        holder.given.add(lock);
        holder.through[lock.first.min(15) as usize..=lock.last.min(15) as usize].fill(Some(handle));
        holder.lately.any |= holder.given.any;
        holder.lately.exclusive |= holder.given.exclusive;
    }

    pub(crate) fn unlock(
        &mut self,
        now: Time,
        client: ClientId,
        ino: Ino,
        owner: LockOwner,
        range: (u64, u64),
    ) {
        let holder = self.holder(client, ino, owner);
        holder.calls = if range == (0, u64::MAX) { 0 } else { holder.calls + 1 };
        holder.held.remove(bytes(range.0, range.1));
        holder.given.remove(bytes(range.0, range.1));
        holder.left = holder.left.or((range == (0, u64::MAX)).then_some(now));
    }

    /// An unlock that has waited also ends what its owner was given meanwhile.
    pub(crate) fn finish_unlock(&mut self, client: ClientId, ino: Ino, owner: LockOwner, range: (u64, u64)) {
        for holder in self.0.iter_mut().filter(|it| (it.client, it.ino, it.owner) == (client, ino, owner)) {
            holder.held.remove(bytes(range.0, range.1));
            holder.given.remove(bytes(range.0, range.1));
        }
    }

    /// Whether someone may stand in the way of a call for `lock` that `began` then.
    pub(crate) fn may_conflict(&self, client: ClientId, ino: Ino, lock: &Lock, began: Time) -> bool {
        let range = bytes(lock.first, lock.last);
        self.rivals(client, ino, lock.owner)
            .any(|it| it.wanted & range != 0 && it.left.is_none_or(|at| at + RELEASE_TIME >= began))
    }

    /// Whether a program has held something in the way of `lock` since the last patrol, on a client that `is_up`.
    /// One that only waits for a lock is in nobody's way.
    pub(crate) fn is_in_use(
        &self,
        (client, ino, lock): (ClientId, Ino, &Lock),
        is_up: impl Fn(ClientId) -> bool,
    ) -> bool {
        self.rivals(client, ino, lock.owner).any(|it| it.lately.excludes(lock) && is_up(it.client))
    }

    /// Whether `client` has made enough calls to have all the pieces of locks that it may. Each adds two at most.
    pub(crate) fn may_be_at_limit(&self, client: ClientId) -> bool {
        4 * self.0.iter().filter(|it| it.client == client).map(|it| it.calls).sum::<usize>() >= MAX_LOCKS
    }

    /// To be called at each patrol. A client that `is_gone` has left all its locks.
    pub(crate) fn date_releases(
        &mut self,
        now: Time,
        is_held_up: impl Fn(ClientId) -> bool,
        is_gone: impl Fn(ClientId) -> bool,
    ) {
        for holder in &mut self.0 {
            let is_under_way = match holder.left {
                Some(at) => now <= at + RELEASE_TIME && is_held_up(holder.client),
                None => is_gone(holder.client),
            };
            holder.left = holder.left.max(is_under_way.then_some(now));
        }
    }

    pub(crate) fn end_patrol(&mut self) {
        self.0.iter_mut().for_each(|holder| holder.lately = holder.given);
    }

    /// All that `client` surely holds.
    pub(crate) fn guards(&self, client: ClientId) -> Vec<Guard> {
        let holders = self.0.iter().filter(|it| it.client == client && it.held.any != 0);
        holders.map(|it| Guard { ino: it.ino, family: it.owner.family, held: it.held }).collect()
    }

    /// A descriptor takes with it what was last locked through it. Returns whether anybody had asked through it.
    pub(crate) fn close(&mut self, now: Time, client: ClientId, handle: Handle) -> bool {
        let mut was_used = false;
        for holder in self.0.iter_mut().filter(|it| it.client == client) {
            if holder.handles.remove(&handle) {
                let gone =
                    (0..16).filter(|&byte| holder.through[byte] == Some(handle)).map(|byte| 1 << byte).sum();
                holder.held.remove(gone);
                holder.given.remove(gone);
                holder.left = holder.left.or(holder.handles.is_empty().then_some(now));
                holder.calls *= usize::from(!holder.handles.is_empty());
                was_used = true;
            }
        }
        was_used
    }

    /// Ends the locks of a session. Returns the files on which it surely had any.
    pub(crate) fn end(&mut self, client: ClientId, shard: ShardId) -> Vec<Ino> {
        let mut files = Vec::new();
        for holder in self.0.iter_mut().filter(|it| it.client == client && it.ino.origin() == shard) {
            files.extend((holder.held.any != 0).then_some(holder.ino));
            (holder.held, holder.given) = Default::default();
        }
        files
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lock_that_was_given_and_conflicts_stops_a_waiters_clock() {
        let owner = LockOwner { family: LockFamily::Flock, token: 0 };
        let [read, write] =
            [Mode::Read, Mode::Write].map(|mode| Lock { owner, mode, first: 0, last: u64::MAX, pid: 1 });
        let (mut locks, rival) = (Locks::default(), ClientId(1));
        let stops =
            |locks: &Locks| [read, write].map(|lock| locks.is_in_use((ClientId(0), Ino(2), &lock), |_| true));
        locks.ask(rival, (Ino(2), Handle(1)), &read);
        assert_eq!(stops(&locks), [false, false]);
        locks.take(rival, (Ino(2), Handle(1)), &read);
        locks.close(Time::ZERO, rival, Handle(1));
        assert_eq!(stops(&locks), [false, true]);
        locks.end_patrol();
        assert_eq!(stops(&locks), [false, false]);
    }
}
