//! Sleeping calls, indexed by what wakes them.
//!
//! A call sleeps on the thing that blocked it, and on the inodes and names that it had looked at by then: if one
//! of those changes, a retry may take another path. A needless wake-up only costs a retry. A missed one can hang
//! the call, and [`Client::audit_waits`](crate::Client::audit_waits) looks for those.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{Ino, Instant, Name, NameRange, Place, Seq, ShardId};

use super::wait::Wait;

/// Numbers calls in order of arrival. Unlike a caller's own id, it is never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

impl Ticket {
    pub(crate) const FIRST: Ticket = Ticket(0);
    pub(crate) const LAST: Ticket = Ticket(u64::MAX);

    pub(crate) fn next(self) -> Ticket {
        Ticket(self.0 + 1)
    }

    pub(crate) fn numbered(number: u64) -> Ticket {
        Ticket(number)
    }

    pub(crate) fn number(self) -> u64 {
        self.0
    }
}

/// A call stays in the indexes until it is removed, even once it has been woken.
#[derive(Default)]
pub(crate) struct WaitQueue {
    /// Each call's keys in the two indexes.
    calls: BTreeMap<Ticket, (Vec<Wait>, Vec<Place>)>,
    by_wait: BTreeSet<(Wait, Ticket)>,
    by_name: BTreeSet<(Ino, Name, Ticket)>,
    woken: BTreeSet<Ticket>,
}

impl WaitQueue {
    /// Puts a call to sleep until any of `waits` happens, or any of `names` changes or is granted or released.
    pub(crate) fn insert(&mut self, ticket: Ticket, waits: Vec<Wait>, names: Vec<Place>) {
        self.by_wait.extend(waits.iter().map(|&wait| (wait, ticket)));
        self.by_name.extend(names.iter().map(|place| (place.dir, place.name.clone(), ticket)));
        self.calls.insert(ticket, (waits, names));
    }

    /// Returns what the call was waiting for.
    pub(crate) fn remove(&mut self, ticket: Ticket) -> Vec<Wait> {
        let (waits, names) = self.calls.remove(&ticket).unwrap_or_default();
        for &wait in &waits {
            self.by_wait.remove(&(wait, ticket));
        }
        for Place { dir, name } in names {
            self.by_name.remove(&(dir, name, ticket));
        }
        self.woken.remove(&ticket);
        waits
    }

    pub(crate) fn oldest_woken(&self) -> Option<Ticket> {
        self.woken.first().copied()
    }

    /// Whether any call depends on `ino`, or on a name in it.
    pub(crate) fn has_waiter_on(&self, ino: Ino) -> bool {
        let wait = Wait::Inode(ino);
        waiting_for(&self.by_wait, wait, wait).chain(waiting_in(&self.by_name, ino, None)).next().is_some()
    }

    pub(crate) fn has_waiter_on_names(&self, dir: Ino, range: &NameRange) -> bool {
        waiting_in(&self.by_name, dir, Some(range)).next().is_some()
    }

    #[inline]
    pub(crate) fn wake(&mut self, wait: Wait) {
        if !self.calls.is_empty() {
            self.woken.extend(waiting_for(&self.by_wait, wait, wait));
        }
    }

    /// For what only one call can use.
    pub(crate) fn wake_oldest(&mut self, wait: Wait) {
        self.woken.extend(waiting_for(&self.by_wait, wait, wait).next());
    }

    pub(crate) fn wake_call(&mut self, ticket: Ticket) {
        self.woken.extend(self.calls.contains_key(&ticket).then_some(ticket));
    }

    /// For events that are rare and change much, such as the end of a session.
    pub(crate) fn wake_all(&mut self) {
        self.woken.extend(self.calls.keys());
    }

    pub(crate) fn wake_saved(&mut self, shard: ShardId, through: Seq) {
        self.woken.extend(waiting_for(
            &self.by_wait,
            Wait::Saved(shard, Seq(0)),
            Wait::Saved(shard, through),
        ));
    }

    /// Returns the next time for which a call is waiting.
    pub(crate) fn wake_due(&mut self, now: Instant) -> Option<Instant> {
        self.woken.extend(waiting_for(&self.by_wait, Wait::Time(Instant(0)), Wait::Time(now)));
        match self.by_wait.range((Wait::Time(now), Ticket::LAST)..).next() {
            Some(&(Wait::Time(next), _)) => Some(next),
            _ => None,
        }
    }

    /// Wakes the calls that depend on `ino`, or on any name in it.
    #[inline]
    pub(crate) fn wake_inode(&mut self, ino: Ino) {
        if !self.calls.is_empty() {
            self.wake_within(ino, None);
        }
    }

    /// Wakes the calls that depend on `dir` as a whole, or on one of these names.
    pub(crate) fn wake_names(&mut self, dir: Ino, range: &NameRange) {
        if !self.calls.is_empty() {
            self.wake_within(dir, Some(range));
        }
    }

    #[inline]
    pub(crate) fn wake_name(&mut self, place: &Place) {
        if !self.calls.is_empty() {
            self.wake_within(place.dir, Some(&NameRange::only(&place.name)));
        }
    }

    fn wake_within(&mut self, dir: Ino, range: Option<&NameRange>) {
        self.wake(Wait::Inode(dir));
        self.woken.extend(waiting_in(&self.by_name, dir, range));
    }
}

fn waiting_for(index: &BTreeSet<(Wait, Ticket)>, first: Wait, last: Wait) -> impl Iterator<Item = Ticket> {
    index.range((first, Ticket::FIRST)..=(last, Ticket::LAST)).map(|&(_, ticket)| ticket)
}

/// Without a range, for all names.
fn waiting_in(
    index: &BTreeSet<(Ino, Name, Ticket)>,
    dir: Ino,
    range: Option<&NameRange>,
) -> impl Iterator<Item = Ticket> {
    let start = range.map(|range| range.start.clone()).unwrap_or_default();
    index
        .range((dir, start, Ticket::FIRST)..)
        .take_while(move |(of, name, _)| *of == dir && range.is_none_or(|range| range.contains(name)))
        .map(|&(.., ticket)| ticket)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    fn queue(calls: &[(&[Wait], &[Place])]) -> WaitQueue {
        let mut queue = WaitQueue::default();
        (0..)
            .zip(calls)
            .for_each(|(n, (waits, names))| queue.insert(Ticket(n), waits.to_vec(), names.to_vec()));
        queue
    }

    fn take_woken(queue: &mut WaitQueue) -> Vec<u64> {
        let next = || queue.oldest_woken().inspect(|&ticket| drop(queue.remove(ticket)));
        std::iter::from_fn(next).map(|ticket| ticket.0).collect()
    }

    #[test]
    fn a_confirmation_wakes_only_those_whose_batch_it_covers() {
        let saved = |shard, seq| [Wait::Saved(ShardId(shard), Seq(seq))];
        let mut queue =
            queue(&[(&saved(0, 3), &[]), (&saved(0, 1), &[]), (&saved(1, 1), &[]), (&saved(0, 4), &[])]);
        queue.wake_saved(SHARD, Seq(3));
        assert_eq!(take_woken(&mut queue), [0, 1]);
    }

    #[test]
    fn names_wake_their_own_waiters_and_those_on_the_whole_directory() {
        let [a, b, other] = [place(DIR, "a1"), place(DIR, "b1"), place(Ino::ROOT, "a1")];
        let mut queue = queue(&[(&[], &[a]), (&[], &[b]), (&[], &[other]), (&[Wait::Inode(DIR)], &[])]);
        queue.wake_names(DIR, &prefix("a"));
        assert_eq!(take_woken(&mut queue), [0, 3]);
        queue.wake_inode(DIR);
        assert_eq!(take_woken(&mut queue), [1]);
        assert!(!queue.has_waiter_on(DIR) && queue.has_waiter_on(Ino::ROOT));
    }

    #[test]
    fn a_removed_call_leaves_nothing_behind() {
        let mut queue = queue(&[(&[Wait::Ready, Wait::Unlock], &[place(DIR, "a")])]);
        queue.wake(Wait::Ready);
        assert_eq!(take_woken(&mut queue), [0]);
        assert!(queue.calls.is_empty() && queue.by_wait.is_empty() && queue.by_name.is_empty());
    }

    #[test]
    fn the_timer_wakes_what_is_due_and_names_the_next() {
        let until = |millis| [Wait::Time(ms(millis))];
        let mut queue = queue(&[(&until(9), &[]), (&until(5), &[]), (&until(7), &[])]);
        assert_eq!(queue.wake_due(ms(5)), Some(ms(7)));
        assert_eq!(take_woken(&mut queue), [1]);
    }
}
