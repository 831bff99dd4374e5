//! Inodes by number.
//!
//! A client uses its numbers in order, so inodes that are made together, and that die together, lie side by side in a [`Page`].
//! Nothing above this table knows in which form a page keeps an inode, so each rule of the tree is written once.

use deputy_proto::{Attr, Ino};
use triomphe::Arc;

use crate::inode::Contents;
use crate::page::{Page, SLOTS};
use crate::{CowMap, Dir, Inode, InodeRef};

#[derive(Clone, Default)]
pub(crate) struct Table {
    pages: CowMap<Arc<Page>>,
    /// The sums of [`Page::own_bytes`] and of [`Inode::outer_bytes`].
    page_bytes: u64,
    outer_bytes: u64,
}

#[inline]
fn locate(ino: Ino) -> (u64, usize) {
    (ino.0 / SLOTS as u64, ino.0 as usize % SLOTS)
}

pub(crate) fn inodes_in(number: u64, page: &Page) -> impl Iterator<Item = (Ino, InodeRef<'_>)> {
    page.iter().map(move |(slot, inode)| (Ino(number.wrapping_mul(SLOTS as u64) + slot as u64), inode))
}

impl Table {
    /// About the memory that it takes, with all entries and extents.
    pub(crate) fn bytes(&self) -> u64 {
        self.page_bytes + self.outer_bytes
    }

    pub(crate) fn page_bytes(&self) -> u64 {
        self.page_bytes
    }

    #[inline]
    pub(crate) fn contains(&self, ino: Ino) -> bool {
        let (number, slot) = locate(ino);
        self.pages.get(number).is_some_and(|page| page.contains(slot))
    }

    #[inline(always)]
    pub(crate) fn get(&self, ino: Ino) -> Option<InodeRef<'_>> {
        let (number, slot) = locate(ino);
        self.pages.get(number)?.get(slot)
    }

    /// `None` if the inode is not here.
    #[inline]
    pub(crate) fn edit<T>(&mut self, ino: Ino, edit: impl FnOnce(&mut Inode) -> T) -> Option<T> {
        let (number, slot) = locate(ino);
        let page = Arc::make_mut(self.pages.get_mut(number).filter(|page| page.contains(slot))?);
        let mut unpacked = page.get(slot).and_then(InodeRef::into_unpacked);
        let inode = unpacked.as_mut().or_else(|| page.whole_mut(slot))?;
        self.outer_bytes -= inode.outer_bytes();
        let outcome = edit(inode);
        self.outer_bytes += inode.outer_bytes();
        let (has_row, before) = (inode.has_row(), page.own_bytes());
        if let Some(inode) = unpacked.or_else(|| has_row.then(|| page.take(slot)).flatten()) {
            page.put(slot, inode);
            self.page_bytes = self.page_bytes + page.own_bytes() - before;
        }
        Some(outcome)
    }

    /// The same, and quicker, for a directory. `None` if no such is here.
    #[inline]
    pub(crate) fn edit_dir<T>(&mut self, ino: Ino, edit: impl FnOnce(&mut Attr, &mut Dir) -> T) -> Option<T> {
        let (number, slot) = locate(ino);
        let page = Arc::make_mut(self.pages.get_mut(number)?);
        let Inode { attr, contents: Contents::Dir(dir), .. } = page.whole_mut(slot)? else { return None };
        let dir = Arc::make_mut(dir);
        let (before, outcome) = (dir.memory_bytes(), edit(attr, dir));
        self.outer_bytes = self.outer_bytes + dir.memory_bytes() - before;
        Some(outcome)
    }

    /// Returns the inode that had this number, if any.
    #[inline]
    pub(crate) fn insert(&mut self, ino: Ino, inode: Inode) -> Option<Inode> {
        let (number, slot) = locate(ino);
        let page = Arc::make_mut(self.pages.get_or_default(number));
        let (before, outer_bytes) = (if page.is_empty() { 0 } else { page.own_bytes() }, inode.outer_bytes());
        let old = if page.contains(slot) { page.take(slot) } else { None };
        page.put(slot, inode);
        self.page_bytes = self.page_bytes + page.own_bytes() - before;
        self.outer_bytes = self.outer_bytes + outer_bytes - old.as_ref().map_or(0, Inode::outer_bytes);
        old
    }

    #[inline]
    pub(crate) fn remove(&mut self, ino: Ino) -> Option<Inode> {
        self.remove_with(ino, Page::take)
    }

    /// The same, without unpacking a row.
    #[inline]
    pub(crate) fn discard(&mut self, ino: Ino) {
        self.remove_with(ino, Page::clear);
    }

    #[inline]
    fn remove_with(
        &mut self,
        ino: Ino,
        take: impl FnOnce(&mut Page, usize) -> Option<Inode>,
    ) -> Option<Inode> {
        let (number, slot) = locate(ino);
        let page = Arc::make_mut(self.pages.get_mut(number).filter(|page| page.contains(slot))?);
        let (before, inode) = (page.own_bytes(), take(page, slot));
        self.page_bytes -= before;
        self.outer_bytes -= inode.as_ref().map_or(0, Inode::outer_bytes);
        match page.is_empty() {
            true => drop(self.pages.remove(number)),
            false => self.page_bytes += page.own_bytes(),
        }
        inode
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Ino, InodeRef<'_>)> {
        self.pages().flat_map(|(number, page)| inodes_in(number, page))
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = (u64, &Page)> {
        self.pages.iter().map(|(number, page)| (number, &**page))
    }

    /// Returns false, having changed nothing, if it has that page already or no page can have that number.
    pub(crate) fn restore(&mut self, number: u64, page: Page) -> bool {
        let is_new = self.pages.get(number).is_none() && number <= locate(Ino(u64::MAX)).0;
        if is_new {
            self.page_bytes += page.own_bytes();
            self.outer_bytes += page.iter().map(|(_, inode)| inode.outer_bytes()).sum::<u64>();
            *Arc::make_mut(self.pages.get_or_default(number)) = page;
        }
        is_new
    }
}
