//! A value for each of some inodes: its volume, or its charge. Inodes with consecutive numbers tend to share theirs, so it takes about a bit each.

use deputy_proto::{Ino, Volume};

use crate::CowMap;

const PAGE_SLOTS: u64 = u64::BITS as u64;

/// The values among 64 consecutive numbers, in order, each with a bit for every inode that has it.
pub type StampPage<T = Volume> = Vec<(T, u64)>;

#[derive(Clone)]
pub(crate) struct Stamps<T = Volume>(pub(crate) CowMap<StampPage<T>>);

impl<T> Default for Stamps<T> {
    fn default() -> Self {
        Stamps(CowMap::default())
    }
}

pub(crate) fn locate(ino: Ino) -> (u64, u64) {
    (ino.0 / PAGE_SLOTS, 1 << (ino.0 % PAGE_SLOTS))
}

/// The inodes that these `bits` of a page stand for.
pub(crate) fn inodes_of(number: u64, bits: u64) -> impl Iterator<Item = Ino> {
    (0..PAGE_SLOTS).filter(move |slot| bits >> slot & 1 != 0).map(move |slot| Ino(number * PAGE_SLOTS + slot))
}

impl<T: Clone + Ord> Stamps<T> {
    #[inline]
    pub(crate) fn get(&self, ino: Ino) -> Option<&T> {
        let (number, bit) = locate(ino);
        self.0.get(number)?.iter().find(|(_, bits)| bits & bit != 0).map(|(value, _)| value)
    }

    pub(crate) fn set(&mut self, ino: Ino, value: Option<T>) {
        let (number, bit) = locate(ino);
        let page = self.0.get_or_default(number);
        page.iter_mut().for_each(|(_, bits)| *bits &= !bit);
        if let Some(value) = value {
            match page.binary_search_by(|(it, _)| it.cmp(&value)) {
                Ok(index) => page[index].1 |= bit,
                Err(index) => page.insert(index, (value, bit)),
            }
        }
        page.retain(|&(_, bits)| bits != 0);
        if page.is_empty() {
            self.0.remove(number);
        }
    }
}
