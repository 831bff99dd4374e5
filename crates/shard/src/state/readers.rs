//! Who may read each whole inode.
//!
//! Thousands of sessions read the same toolchain, and its files were made together, so their numbers lie side by side.
//! The table therefore goes by pages of 64 numbers, and a session that reads all that anybody reads in a page costs
//! four bytes there. See `journal/decisions/rights/many-readers.md`.

use deputy_namespace::CowMap;
use deputy_proto::{Ino, SessionId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const PAGE_SLOTS: u64 = u64::BITS as u64;

#[derive(Clone, Default)]
pub(super) struct Readers {
    /// None is empty.
    pages: CowMap<Page>,
}

/// A session is in at most one of the two lists. Both are sorted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Page {
    /// A bit for each inode that has a reader.
    read: u64,
    of_all: SmallVec<[SessionId; 4]>,
    of_some: Vec<Partial>,
}

/// A session that reads some of what is read in a page, but not all.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(C, packed(4))]
struct Partial {
    session: SessionId,
    read: u64,
}

fn bit(ino: Ino) -> u64 {
    1 << (ino.0 % PAGE_SLOTS)
}

impl Readers {
    pub(super) fn of(&self, ino: Ino) -> impl Iterator<Item = SessionId> {
        let page = self.pages.get(ino.0 / PAGE_SLOTS).filter(|page| page.read & bit(ino) != 0);
        page.into_iter().flat_map(move |page| {
            let of_some = page.of_some.iter().filter(move |it| it.read & bit(ino) != 0);
            page.of_all.iter().copied().chain(of_some.map(|it| it.session))
        })
    }

    pub(super) fn contains(&self, session: SessionId, ino: Ino) -> bool {
        self.pages.get(ino.0 / PAGE_SLOTS).is_some_and(|page| page.read_by(session) & bit(ino) != 0)
    }

    pub(super) fn add(&mut self, session: SessionId, ino: Ino) {
        let page = self.pages.get_or_default(ino.0 / PAGE_SLOTS);
        page.set(session, page.read_by(session) | bit(ino));
    }

    pub(super) fn remove(&mut self, session: SessionId, ino: Ino) {
        if self.contains(session, ino) {
            self.edit(ino, |page| page.set(session, page.read_by(session) & !bit(ino)));
        }
    }

    pub(super) fn remove_all(&mut self, ino: Ino) {
        if self.of(ino).next().is_some() {
            self.edit(ino, |page| page.rewrite(|_, read| read & !bit(ino)));
        }
    }

    /// One step of a slow sweep that drops the sessions which fail `keep`.
    pub(super) fn sweep(&mut self, turn: u64, keep: impl Fn(SessionId) -> bool) {
        self.pages.retain_some(turn, |page| {
            if !page.iter().all(|it| keep(it.session)) {
                page.rewrite(|session, read| if keep(session) { read } else { 0 });
            }
            page.read != 0
        });
    }

    /// For checkpoints.
    pub(super) fn pages(&self) -> impl Iterator<Item = (u64, &Page)> {
        self.pages.iter()
    }

    pub(super) fn restore(&mut self, number: u64, page: Page) {
        *self.pages.get_or_default(number) = page;
    }

    fn edit(&mut self, ino: Ino, edit: impl FnOnce(&mut Page)) {
        let page = self.pages.get_or_default(ino.0 / PAGE_SLOTS);
        edit(page);
        if page.read == 0 {
            self.pages.remove(ino.0 / PAGE_SLOTS);
        }
    }
}

impl Page {
    fn iter(&self) -> impl Iterator<Item = Partial> {
        let of_all = self.of_all.iter().map(|&session| Partial { session, read: self.read });
        of_all.chain(self.of_some.iter().copied())
    }

    fn find_partial(&self, session: SessionId) -> Result<usize, usize> {
        self.of_some.binary_search_by_key(&session, |it| it.session)
    }

    fn read_by(&self, session: SessionId) -> u64 {
        match self.find_partial(session) {
            Ok(index) => self.of_some[index].read,
            Err(_) if self.of_all.binary_search(&session).is_ok() => self.read,
            Err(_) => 0,
        }
    }

    fn set(&mut self, session: SessionId, read: u64) {
        if self.of_some.is_empty() && self.of_all.iter().all(|&only| only == session) {
            (self.read, self.of_all) = (read, SmallVec::from_elem(session, usize::from(read != 0)));
            return;
        }
        let (is_partial, lost) = (read != 0 && read != self.read, self.read_by(session) & !read);
        match (self.find_partial(session), is_partial) {
            (Ok(index), true) => self.of_some[index].read = read,
            (Ok(index), false) => drop(self.of_some.remove(index)),
            (Err(index), true) => self.of_some.insert(index, Partial { session, read }),
            (Err(_), false) => {}
        }
        match (self.of_all.binary_search(&session), read == self.read) {
            (Ok(index), false) => drop(self.of_all.remove(index)),
            (Err(index), true) => self.of_all.insert(index, session),
            _ => {}
        }
        let has_first_reader = read & !self.read != 0;
        let has_lost_last_reader = lost != 0 && !self.iter().any(|it| it.read & lost == lost);
        if has_first_reader || has_lost_last_reader {
            self.rewrite(|_, read| read);
        } else if self.of_some.capacity() > 4 * self.of_some.len() {
            self.of_some.shrink_to_fit();
        }
    }

    /// Changes what each session reads, and sorts them into the two lists afresh.
    fn rewrite(&mut self, change: impl Fn(SessionId, u64) -> u64) {
        let mut all =
            Vec::from_iter(self.iter().map(|it| Partial { read: change(it.session, it.read), ..it }));
        all.sort_by_key(|it| it.session);
        self.read = all.iter().fold(0, |read, it| read | it.read);
        all.retain(|it| it.read != 0);
        self.of_all = all.extract_if(.., |it| it.read == self.read).map(|it| it.session).collect();
        all.shrink_to_fit();
        self.of_some = all;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn heap_bytes(readers: &Readers) -> usize {
        let of_page = |page: &Page| {
            size_of::<Page>()
                + page.of_all.capacity() * size_of::<SessionId>()
                + page.of_some.capacity() * size_of::<Partial>()
        };
        readers.pages().map(|(_, page)| of_page(page)).sum()
    }

    proptest! {
        #[test]
        fn agrees_with_a_set_of_pairs(steps in prop::collection::vec((0..12u8, 1..5u32, 61..67u64), 0..200)) {
            let (mut readers, mut model) = (Readers::default(), BTreeSet::new());
            for (action, session, ino) in steps {
                let (session, ino) = (SessionId(session), Ino(ino));
                match action {
                    0 => {
                        readers.remove_all(ino);
                        model.retain(|&(of, _)| of != ino);
                    }
                    1 => {
                        (0..1024).for_each(|turn| readers.sweep(turn, |it| it != session));
                        model.retain(|&(_, reader)| reader != session);
                    }
                    2..5 => {
                        readers.remove(session, ino);
                        model.remove(&(ino, session));
                    }
                    _ => {
                        readers.add(session, ino);
                        model.insert((ino, session));
                    }
                }
                let mut all = Vec::from_iter((61..67).map(Ino).flat_map(|ino| readers.of(ino).map(move |it| (ino, it))));
                all.sort();
                prop_assert!(all.iter().eq(&model));
                prop_assert_eq!(readers.contains(session, ino), model.contains(&(ino, session)));
                let pages = BTreeSet::from_iter(model.iter().map(|(ino, _)| ino.0 / PAGE_SLOTS));
                prop_assert_eq!(readers.pages().count(), pages.len());
            }
        }
    }

    /// All warm up at once, each in its own order. 50,000 files are 25 times as many.
    #[test]
    fn four_thousand_readers_of_two_thousand_files_take_a_little_over_four_bytes_a_page() {
        let mut readers = Readers::default();
        for step in 0..2000 {
            for session in 1..=4000 {
                readers.add(SessionId(session), Ino(1000 + (u64::from(session) * 31 + step * 7) % 2000));
            }
        }
        assert_eq!(readers.of(Ino(2999)).count(), 4000);
        assert!(heap_bytes(&readers) * 25 < 15_000_000, "{}", heap_bytes(&readers));
    }
}
