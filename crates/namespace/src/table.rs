//! Inodes by number.
//!
//! A client uses its numbers in order, so inodes that are made together, and that die together, lie side
//! by side. A page holds those of 64 consecutive numbers with no gaps and no keys: a file costs its
//! inode and little else, even when it is the last survivor of its page.

use std::collections::VecDeque;

use deputy_proto::Ino;
use triomphe::Arc;

use crate::{CowMap, Inode};

const PAGE_SLOTS: u64 = u64::BITS as u64;

#[derive(Clone, Default)]
pub(crate) struct Table {
    pages: CowMap<Arc<Page>>,
}

#[derive(Clone, Default)]
struct Page {
    /// A bit for each number that is in use.
    present: u64,
    /// One for each bit, in order. `rm` tends to take them from the front.
    inodes: VecDeque<Inode>,
}

impl Page {
    /// Where `ino` is in `inodes`, or where it would go.
    fn find(&self, ino: Ino) -> Result<usize, usize> {
        let index = (self.present & (bit(ino) - 1)).count_ones() as usize;
        if self.present & bit(ino) == 0 { Err(index) } else { Ok(index) }
    }
}

fn bit(ino: Ino) -> u64 {
    1 << (ino.0 % PAGE_SLOTS)
}

impl Table {
    pub(crate) fn get(&self, ino: Ino) -> Option<&Inode> {
        let page = self.pages.get(ino.0 / PAGE_SLOTS)?;
        Some(&page.inodes[page.find(ino).ok()?])
    }

    pub(crate) fn get_mut(&mut self, ino: Ino) -> Option<&mut Inode> {
        let page = self.pages.get_mut(ino.0 / PAGE_SLOTS)?;
        let index = page.find(ino).ok()?;
        Some(&mut Arc::make_mut(page).inodes[index])
    }

    /// Returns the inode that had this number, if any.
    pub(crate) fn insert(&mut self, ino: Ino, inode: Inode) -> Option<Inode> {
        let page = Arc::make_mut(self.pages.get_or_default(ino.0 / PAGE_SLOTS));
        match page.find(ino) {
            Ok(index) => Some(std::mem::replace(&mut page.inodes[index], inode)),
            Err(index) => {
                let len = page.inodes.len();
                if len == page.inodes.capacity() {
                    page.inodes.reserve_exact((len + 4).min(16).min(PAGE_SLOTS as usize - len));
                }
                page.present |= bit(ino);
                page.inodes.insert(index, inode);
                None
            }
        }
    }

    pub(crate) fn remove(&mut self, ino: Ino) -> Option<Inode> {
        let page = self.pages.get_mut(ino.0 / PAGE_SLOTS)?;
        let index = page.find(ino).ok()?;
        let page = Arc::make_mut(page);
        page.present &= !bit(ino);
        let inode = page.inodes.remove(index)?;
        if page.inodes.is_empty() {
            self.pages.remove(ino.0 / PAGE_SLOTS);
        } else if page.inodes.capacity() > 4 * page.inodes.len() {
            page.inodes.shrink_to_fit();
        }
        Some(inode)
    }

    /// The inodes of each page.
    pub(crate) fn pages(&self) -> impl Iterator<Item = impl Iterator<Item = (Ino, &Inode)>> {
        self.pages.iter().map(|(number, page)| {
            let mut left = page.present;
            page.inodes.iter().map(move |inode| {
                let ino = Ino(number * PAGE_SLOTS + u64::from(left.trailing_zeros()));
                left &= !bit(ino);
                (ino, inode)
            })
        })
    }
}
