//! Advisory locks: who surely holds one, and who might.

use deputy_proto::{Ino, Lock, LockFamily, LockOwner, Mode, ShardId};

use super::broken;
use crate::network::ClientId;
use crate::time::Time;

/// One bit for each of the first bytes of a file. The last bit stands for all the rest.
fn bytes(first: u64, last: u64) -> u16 {
    (first.min(15)..=last.min(15)).map(|byte| 1 << byte).sum()
}

#[derive(Debug)]
struct Holder {
    client: ClientId,
    ino: Ino,
    owner: LockOwner,
    /// Surely held in some mode, and surely held for writing.
    held: u16,
    exclusive: u16,
    /// Asked for at some time.
    wanted: u16,
    /// Asked for and not unlocked since, and when it last unlocked any of that.
    claimed: u16,
    let_go: Time,
    /// When it last unlocked everything, if it has asked for nothing since.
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
                held: 0,
                exclusive: 0,
                wanted: 0,
                claimed: 0,
                let_go: Time::ZERO,
                left: None,
            }),
        }
    }

    fn rivals(&self, client: ClientId, ino: Ino, owner: LockOwner) -> impl Iterator<Item = &Holder> {
        let contends = move |it: &&Holder| it.ino == ino && it.owner.family == owner.family;
        self.0.iter().filter(contends).filter(move |it| (it.client, it.owner) != (client, owner))
    }

    pub(crate) fn ask(&mut self, client: ClientId, ino: Ino, lock: &Lock) {
        let (holder, range) = (self.holder(client, ino, lock.owner), bytes(lock.first, lock.last));
        holder.wanted |= range;
        holder.claimed |= range;
        holder.left = None;
        if lock.mode == Mode::Read {
            holder.exclusive &= !range;
        }
    }

    pub(crate) fn take(&mut self, client: ClientId, ino: Ino, lock: &Lock) {
        let range = bytes(lock.first, lock.last);
        let in_the_way =
            |it: &&Holder| range & if lock.mode == Mode::Write { it.held } else { it.exclusive } != 0;
        if let Some(rival) = self.rivals(client, ino, lock.owner).find(in_the_way) {
            broken!(Locks, "{client:?} was given {lock:?} in spite of {rival:?}");
        }
        let holder = self.holder(client, ino, lock.owner);
        holder.held |= range;
        holder.exclusive |= if lock.mode == Mode::Write { range } else { 0 };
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
        holder.held &= !bytes(range.0, range.1);
        holder.exclusive &= holder.held;
        if holder.claimed & bytes(range.0, range.1) != 0 {
            (holder.claimed, holder.let_go) = (holder.claimed & !bytes(range.0, range.1), now);
        }
        holder.left = holder.left.or((range == (0, u64::MAX)).then_some(now));
    }

    /// Whether someone who had not let go by `since` may stand in the way of `lock`.
    pub(crate) fn may_conflict(&self, client: ClientId, ino: Ino, lock: &Lock, since: Time) -> bool {
        let range = bytes(lock.first, lock.last);
        self.rivals(client, ino, lock.owner)
            .any(|it| it.wanted & range != 0 && it.left.is_none_or(|at| at >= since))
    }

    /// Whether a program may have held something in the way of `lock` at or after `since`, on a client that `is_up`.
    pub(crate) fn is_in_use(
        &self,
        (client, ino, lock): (ClientId, Ino, &Lock),
        since: Time,
        is_up: impl Fn(ClientId) -> bool,
    ) -> bool {
        let range = bytes(lock.first, lock.last);
        let is_in_way = |it: &Holder| it.claimed & range != 0 || it.wanted & range != 0 && it.let_go >= since;
        self.rivals(client, ino, lock.owner).any(|it| is_in_way(it) && is_up(it.client))
    }

    /// The locks with which `client` surely has whole files to itself.
    pub(crate) fn exclusive(&self, client: ClientId) -> Vec<(Ino, LockFamily)> {
        let holders = self.0.iter().filter(|it| (it.client, it.exclusive) == (client, u16::MAX));
        holders.map(|holder| (holder.ino, holder.owner.family)).collect()
    }

    /// `client` has closed its last descriptor of `ino`.
    pub(crate) fn close(&mut self, now: Time, client: ClientId, ino: Ino) {
        let holders = self.0.iter().filter(|it| (it.client, it.ino) == (client, ino));
        for owner in Vec::from_iter(holders.map(|it| it.owner)) {
            self.unlock(now, client, ino, owner, (0, u64::MAX));
        }
    }

    /// Ends the locks of a session. Returns the files on which it surely had any.
    pub(crate) fn end(&mut self, client: ClientId, shard: ShardId) -> Vec<Ino> {
        let mut files = Vec::new();
        for holder in self.0.iter_mut().filter(|it| it.client == client && it.ino.origin() == shard) {
            files.extend((holder.held != 0).then_some(holder.ino));
            (holder.held, holder.exclusive) = (0, 0);
        }
        files
    }
}
