//! What is on its way to change a shard's table of locks, in the one order in which it may get there.
//!
//! A call takes effect here, when it returns. The shard's table always has at least what programs hold: an *ask* can only
//! add to it, and only an *unlock* takes away. An ask waits for the file's earlier unlocks. An unlock waits for the work that was done
//! under its lock, for the file's earlier unlocks, and for its owner's earlier asks for those bytes. Nothing waits for what came
//! later, so nothing starves.

use std::collections::BTreeMap;

use deputy_proto::{Ino, Lock, LockOwner, Mode, QueryId, Record, Seq, ShardId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::api::{SaveSides, WriterId};
use crate::runtime::Ticket;

/// With this many unlocks waiting, calls that lock or unlock block.
const MAX_WAITING: usize = 1024;
const MAX_WRITERS_OF_A_FILE: usize = 256;

pub(crate) struct Unlock {
    pub(crate) ino: Ino,
    /// Unlocks, downgrades, or the end of custody. None takes away anything that a program holds.
    pub(crate) records: Vec<Record>,
    /// The last batch with work under the lock, in each stream where that is unsaved.
    pub(crate) after: Vec<(ShardId, Seq)>,
    /// How many pieces of locks the shard may count until it gets this, though no program holds them.
    pub(crate) frees: usize,
    /// The number of the [`SaveSides`](crate::SaveSides) that it waits for, if work under the lock may be across a job's edge.
    pub(crate) sides: Option<u64>,
}

/// One query of a call, from when it gets in line until the call has seen the answer.
pub(crate) struct Ask {
    place: u64,
    /// `None` if it only tests.
    pub(crate) takes: Option<Lock>,
    /// The handback that has the last of the earlier unlocks, once they have all been sent.
    pub(crate) follows: Option<Seq>,
    pub(crate) query: Option<QueryId>,
    /// Its query may not wait at the shard.
    pub(crate) polls: bool,
    is_withdrawn: bool,
}

#[derive(Default)]
pub(crate) struct LockLine {
    /// With their places, in that order.
    unlocks: Vec<(u64, Unlock)>,
    asks: BTreeMap<(Ino, Ticket), Ask>,
    last_place: u64,
    /// Those who have locked each file since this client last had no lock on it, and no custody. `None` stands for too many.
    writers: FxHashMap<Ino, Option<Vec<WriterId>>>,
}

impl LockLine {
    pub(crate) fn push(&mut self, unlock: Unlock) {
        self.last_place += 1;
        self.unlocks.push((self.last_place, unlock));
    }

    pub(crate) fn note_writer(&mut self, ino: Ino, writer: WriterId) {
        let writers = self.writers.entry(ino).or_insert(Some(Vec::new()));
        writers.iter_mut().filter(|it| !it.contains(&writer)).for_each(|it| it.push(writer));
        writers.take_if(|it| it.len() > MAX_WRITERS_OF_A_FILE);
    }

    /// What the next unlock of `ino` must wait for, unless no writer is known to have locked that.
    pub(crate) fn sides_of(&self, ino: Ino) -> Option<SaveSides> {
        Some(SaveSides { number: self.last_place + 1, writers: self.writers.get(&ino)?.clone() })
    }

    pub(crate) fn forget_writers(&mut self, ino: Ino) {
        self.writers.remove(&ino);
    }

    pub(crate) fn on_sides_saved(&mut self, number: u64) {
        self.unlocks.iter_mut().for_each(|(_, unlock)| _ = unlock.sides.take_if(|it| *it == number));
    }

    /// For what an ask that has ended may have added. Many asks may cover the same thousands of gaps, so this leaves out what is
    /// in line already. If work was done under any of it, its own unlock is ahead of this one.
    pub(crate) fn give_back(&mut self, ino: Ino, mut records: Vec<Record>) {
        let waiting = self.unlocks().filter(|unlock| unlock.ino == ino).flat_map(|unlock| &unlock.records);
        let waiting = FxHashSet::from_iter(waiting.filter_map(cut));
        records.retain(|record| cut(record).is_none_or(|it| !waiting.contains(&it)));
        self.push(Unlock { ino, records, after: Vec::new(), frees: 0, sides: None });
    }

    pub(crate) fn is_full(&self) -> bool {
        self.unlocks.len() >= MAX_WAITING
    }

    fn unlocks(&self) -> impl Iterator<Item = &Unlock> {
        self.unlocks.iter().map(|(_, unlock)| unlock)
    }

    pub(super) fn files(&self) -> impl Iterator<Item = Ino> {
        self.unlocks().map(|unlock| unlock.ino).chain(self.asks.keys().map(|&(ino, _)| ino))
    }

    pub(crate) fn pieces_to_free(&self, shard: ShardId) -> usize {
        self.unlocks().filter(|unlock| unlock.ino.origin() == shard).map(|unlock| unlock.frees).sum()
    }

    pub(crate) fn has_unlocks(&self) -> bool {
        !self.unlocks.is_empty()
    }

    pub(crate) fn has_unlock_on(&self, ino: Ino) -> bool {
        self.unlocks().any(|unlock| unlock.ino == ino)
    }

    pub(crate) fn begin_ask(&mut self, key: (Ino, Ticket), takes: Option<Lock>) {
        self.last_place += 1;
        self.asks.insert(
            key,
            Ask {
                place: self.last_place,
                takes,
                follows: None,
                query: None,
                polls: false,
                is_withdrawn: false,
            },
        );
    }

    pub(crate) fn ask(&mut self, key: (Ino, Ticket)) -> Option<&mut Ask> {
        self.asks.get_mut(&key)
    }

    /// Unless an unlock is still ahead of it.
    pub(crate) fn ask_in_front(&mut self, key: (Ino, Ticket)) -> Option<&mut Ask> {
        let first = self.unlocks.iter().find(|(_, unlock)| unlock.ino == key.0);
        self.asks.get_mut(&key).filter(|ask| first.is_none_or(|&(place, _)| ask.place < place))
    }

    pub(crate) fn end_ask(&mut self, key: (Ino, Ticket)) -> Option<Ask> {
        self.asks.remove(&key)
    }

    pub(crate) fn askers(&self, ino: Ino) -> impl Iterator<Item = Ticket> {
        self.asks.range((ino, Ticket::FIRST)..=(ino, Ticket::LAST)).map(|(&(_, ticket), _)| ticket)
    }

    /// A program has been given `lock`, so the unlocks that are behind its ask must leave that.
    pub(crate) fn spare(&mut self, ino: Ino, lock: Lock) {
        for (_, unlock) in self.unlocks.iter_mut().filter(|(_, unlock)| unlock.ino == ino) {
            unlock.records = unlock.records.drain(..).flat_map(|record| sparing(record, lock)).collect();
        }
    }

    /// Takes out the unlocks that may go, given whether `may_follow(their own shard, batch)`. Also returns the queries that
    /// have begun to hold one up, which the shard should not keep waiting.
    pub(crate) fn take_due(
        &mut self,
        may_follow: impl Fn(ShardId, (ShardId, Seq)) -> bool,
    ) -> (Vec<Unlock>, Vec<(Ino, QueryId)>) {
        let (mut held_up, mut in_the_way) = (FxHashSet::default(), Vec::new());
        let is_due = |(place, Unlock { ino, records, after, sides, .. }): &mut (u64, Unlock)| {
            if held_up.contains(ino)
                || sides.is_some()
                || !after.iter().all(|&batch| may_follow(ino.origin(), batch))
            {
                held_up.insert(*ino);
                return false;
            }
            for (_, ask) in self.asks.range_mut((*ino, Ticket::FIRST)..=(*ino, Ticket::LAST)) {
                let is_undone = |lock| records.iter().any(|record| lessened(record, lock).is_some());
                if ask.place < *place && ask.takes.is_some_and(is_undone) {
                    held_up.insert(*ino);
                    if let Some(query) = ask.query.filter(|_| !ask.is_withdrawn) {
                        ask.is_withdrawn = true;
                        in_the_way.push((*ino, query));
                    }
                }
            }
            !held_up.contains(ino)
        };
        (self.unlocks.extract_if(.., is_due).map(|(_, unlock)| unlock).collect(), in_the_way)
    }

    /// That session's locks are gone, and whatever it had not saved is lost.
    pub(super) fn on_session_end(&mut self, shard: ShardId) {
        self.asks.retain(|(ino, _), _| ino.origin() != shard);
        self.writers.retain(|ino, _| ino.origin() != shard);
        self.unlocks.retain(|(_, unlock)| unlock.ino.origin() != shard);
        self.unlocks.iter_mut().for_each(|(_, unlock)| unlock.after.retain(|&(of, _)| of != shard));
    }
}

/// Whose bytes `record` is for, the first and last of them, and whether it leaves a read lock there.
fn cut(record: &Record) -> Option<(LockOwner, u64, u64, bool)> {
    match *record {
        Record::Unlock { owner, first, last, .. } => Some((owner, first, last, false)),
        Record::Lock { lock: Lock { owner, mode: Mode::Read, first, last, .. }, .. } => {
            Some((owner, first, last, true))
        }
        _ => None,
    }
}

/// The first and last byte of `record`, if it would leave less than `lock` of any.
fn lessened(record: &Record, lock: Lock) -> Option<(u64, u64)> {
    let (owner, first, last, _) =
        cut(record).filter(|&(.., leaves_read)| !leaves_read || lock.mode == Mode::Write)?;
    (owner == lock.owner && first.max(lock.first) <= last.min(lock.last)).then_some((first, last))
}

/// What does the same as `record`, but leaves `lock`.
fn sparing(record: Record, lock: Lock) -> Vec<Record> {
    let Some((first, last)) = lessened(&record, lock) else { return vec![record] };
    let on = |first, last| match record {
        Record::Unlock { ino, owner, .. } => Record::Unlock { ino, owner, first, last },
        Record::Lock { ino, lock } => Record::Lock { ino, lock: Lock { first, last, ..lock } },
        _ => unreachable!("nothing else lessens a lock"),
    };
    let before = (first < lock.first).then(|| on(first, lock.first - 1));
    let after = (lock.last < last).then(|| on(lock.last + 1, last));
    // The shard may still have a write lock there.
    let within = match (&record, lock.mode) {
        (&Record::Unlock { ino, .. }, Mode::Read) => {
            let lock = Lock { first: first.max(lock.first), last: last.min(lock.last), ..lock };
            Some(Record::Lock { ino, lock })
        }
        _ => None,
    };
    [before, within, after].into_iter().flatten().collect()
}
