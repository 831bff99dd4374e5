//! When each inode was made. Reading leaves an atime alone, so that is nearly always the birth time too. Only the others are stored.

use deputy_proto::{Birth, Ino, Timestamp};
use serde::{Deserialize, Serialize};

use super::{InvalidChange, Namespace};
use crate::Inode;
use crate::inode::with_slack;
use crate::stamps::locate;
use crate::undo::Undo;

/// The exceptions among 64 consecutive numbers, with a bit for each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BirthPage {
    unknown: u64,
    stored: u64,
    /// One for each bit of `stored`, in order.
    times: Vec<Timestamp>,
}

impl BirthPage {
    /// About the memory that it takes.
    fn bytes(&self) -> u64 {
        if self.unknown | self.stored == 0 { 0 } else { 64 + with_slack(size_of_val(&self.times[..])) }
    }

    fn index(&self, bit: u64) -> usize {
        (self.stored & (bit - 1)).count_ones() as usize
    }

    fn get(&self, bit: u64) -> Option<Birth> {
        let stored = (self.stored & bit != 0).then(|| Birth::at(self.times[self.index(bit)]));
        stored.or((self.unknown & bit != 0).then_some(Birth::UNKNOWN))
    }

    fn set(&mut self, bit: u64, birth: Option<Birth>) {
        if self.stored & bit != 0 {
            self.times.remove(self.index(bit));
        }
        (self.unknown, self.stored) = (self.unknown & !bit, self.stored & !bit);
        match birth.map(Birth::time) {
            Some(Some(time)) => {
                self.stored |= bit;
                self.times.insert(self.index(bit), time);
            }
            Some(None) => self.unknown |= bit,
            None => {}
        }
    }
}

impl Namespace {
    pub fn birth(&self, ino: Ino, inode: &Inode) -> Birth {
        self.stored_birth(ino).unwrap_or(Birth::at(inode.attr.atime))
    }

    pub fn set_birth(&mut self, ino: Ino, birth: Birth) -> Result<(), InvalidChange> {
        self.get(ino).ok_or(InvalidChange::Missing(ino))?;
        self.put_birth(ino, Some(birth));
        Ok(())
    }

    /// For the inodes of a format that kept no birth times. Nothing rolls this back.
    pub fn forget_births(&mut self) {
        self.inodes.clone().iter().for_each(|(ino, _)| self.store_birth(ino, Some(Birth::UNKNOWN)));
    }

    pub fn birth_pages(&self) -> impl Iterator<Item = (u64, &BirthPage)> {
        self.births.iter()
    }

    pub fn restore_births(&mut self, number: u64, page: BirthPage) {
        self.birth_bytes += page.bytes();
        *self.births.get_or_default(number) = page;
    }

    /// `ino` has just been given another atime than the `old` one.
    pub(super) fn keep_birth(&mut self, ino: Ino, old: Timestamp) {
        self.put_birth(ino, self.stored_birth(ino).or(Some(Birth::at(old))));
    }

    #[inline]
    pub(super) fn put_birth(&mut self, ino: Ino, new: Option<Birth>) {
        let old = self.stored_birth(ino);
        if old != new {
            self.undo.push(|| Undo::Birth(ino, old));
            self.store_birth(ino, new);
        }
    }

    pub(super) fn store_birth(&mut self, ino: Ino, birth: Option<Birth>) {
        let (number, bit) = locate(ino);
        let page = self.births.get_or_default(number);
        let before = page.bytes();
        page.set(bit, birth);
        self.birth_bytes = self.birth_bytes + page.bytes() - before;
        if page.unknown | page.stored == 0 {
            self.births.remove(number);
        }
    }

    #[inline]
    fn stored_birth(&self, ino: Ino) -> Option<Birth> {
        let (number, bit) = locate(ino);
        self.births.get(number)?.get(bit)
    }
}
