//! The log in memory: every entry's term and size, and the payloads of the recent ones.
//!
//! An entry is here from the moment that it is handed to the disk. Its payload may go once it is applied.

use std::collections::VecDeque;

use crate::entry::{Entry, Payload, Position};
use crate::membership::Membership;

struct Slot {
    term: u64,
    /// The size of all entries up to and including this one, from an arbitrary origin.
    end: u64,
}

pub(crate) struct Log {
    /// The entry before the first.
    base: Position,
    base_end: u64,
    slots: VecDeque<Slot>,
    /// The last entries, whole. Every entry that is not yet applied is among them.
    cached: VecDeque<Entry>,
    /// The memberships among the entries, by index.
    memberships: Vec<(u64, Membership)>,
}

impl Log {
    pub(crate) fn new(base: Position, entries: Vec<Entry>) -> Log {
        let mut log = Log {
            base,
            base_end: 0,
            slots: VecDeque::new(),
            cached: VecDeque::new(),
            memberships: Vec::new(),
        };
        log.append(entries);
        log
    }

    pub(crate) fn base(&self) -> Position {
        self.base
    }

    pub(crate) fn last(&self) -> u64 {
        self.base.index + self.slots.len() as u64
    }

    pub(crate) fn first_cached(&self) -> u64 {
        self.last() + 1 - self.cached.len() as u64
    }

    /// The entries from `first` on, if they are in memory.
    pub(crate) fn cached_from(&self, first: u64) -> Option<impl Iterator<Item = &Entry>> {
        Some(self.cached.range(first.checked_sub(self.first_cached())? as usize..))
    }

    /// The term of an entry, or of the base.
    pub(crate) fn term(&self, index: u64) -> Option<u64> {
        if index == self.base.index { Some(self.base.term) } else { self.slot(index).map(|slot| slot.term) }
    }

    fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    fn end(&self, index: u64) -> u64 {
        self.slot(index.min(self.last())).map_or(self.base_end, |slot| slot.end)
    }

    pub(crate) fn bytes_between(&self, after: u64, last: u64) -> u64 {
        self.end(last).saturating_sub(self.end(after))
    }

    pub(crate) fn bytes_after(&self, index: u64) -> u64 {
        self.bytes_between(index, self.last())
    }

    /// The last of the entries from `first` on that fit in `bytes`, or `first` if none does.
    pub(crate) fn last_within(&self, first: u64, bytes: u64) -> u64 {
        let end = self.end(first - 1).saturating_add(bytes);
        first.max(self.base.index + self.slots.partition_point(|slot| slot.end <= end) as u64)
    }

    pub(crate) fn memberships(&self) -> impl Iterator<Item = &Membership> {
        self.memberships.iter().map(|(_, members)| members)
    }

    /// The last membership among the entries up to `index`.
    pub(crate) fn membership_at(&self, index: u64) -> Option<&Membership> {
        self.memberships.iter().rfind(|(at, _)| *at <= index).map(|(_, members)| members)
    }

    /// Replaces whatever the log has from the first of `entries` on.
    pub(crate) fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return };
        self.cached.truncate((first - self.first_cached()) as usize);
        self.slots.truncate((first - self.base.index - 1) as usize);
        self.memberships.retain(|(index, _)| *index < first);
        for entry in entries {
            assert_eq!(entry.position.index, self.last() + 1, "the log has no holes");
            if let Payload::Members(members) = &entry.payload {
                self.memberships.push((entry.position.index, (**members).clone()));
            }
            self.slots
                .push_back(Slot { term: entry.position.term, end: self.end(self.last()) + entry.bytes() });
            self.cached.push_back(entry);
        }
    }

    /// Lets go of the payloads of applied entries, all but the last `keep_bytes`.
    pub(crate) fn evict(&mut self, applied: u64, keep_bytes: u64) {
        while self.bytes_between(self.first_cached() - 1, applied) > keep_bytes {
            self.cached.pop_front();
        }
    }

    /// Forgets the entries up to and including `base`.
    pub(crate) fn trim(&mut self, base: Position) {
        self.evict(base.index, 0);
        self.base_end = self.end(base.index);
        self.slots.drain(..(base.index - self.base.index) as usize);
        self.memberships.retain(|(index, _)| *index > base.index);
        self.base = base;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{BASE, entry, members};

    #[test]
    fn new_entries_replace_the_tail_and_its_memberships() {
        let change = Entry { payload: Payload::Members(members().into()), ..entry(1, 3) };
        let mut log = Log::new(BASE, vec![entry(1, 2), change, entry(1, 4)]);
        assert_eq!((log.membership_at(2), log.membership_at(4)), (None, Some(&members())));
        log.append(vec![entry(2, 3)]);
        assert_eq!((log.last(), log.term(3), log.membership_at(3)), (3, Some(2), None));
    }

    #[test]
    fn evicted_entries_keep_their_terms_and_sizes_until_they_are_trimmed() {
        let (mut log, size) =
            (Log::new(BASE, (2..=5).map(|index| entry(1, index)).collect()), entry(1, 2).bytes());
        log.evict(4, size);
        assert_eq!((log.first_cached(), log.term(2), log.bytes_after(0)), (4, Some(1), 4 * size));
        log.trim(entry(1, 3).position);
        assert_eq!((log.term(2), log.term(3), log.bytes_after(0)), (None, Some(1), 2 * size));
    }
}
