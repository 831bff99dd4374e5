//! The inodes of 64 consecutive numbers, with no gaps and no keys.
//!
//! Most are [rows](crate::row), end to end in one buffer. Directories, symlinks and files of several extents are kept *whole*, so a
//! change of entries never makes its directory's inode grow. A checkpoint has a page as it is in memory, and so is never the larger.

use deputy_proto::packing::size_class;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::inode::{Inode, InodeRef, with_slack};
use crate::row::{Model, PADDING};

pub(crate) const SLOTS: usize = u64::BITS as usize;
/// The page itself, its place in the table, and the padding of its rows.
const PAGE_BYTES: u64 = 240;
/// A page that is being filled grows by at least so much, until its last slot is used.
const GROWTH_BYTES: usize = 320;
/// With less growth than this, another model would not repay the time that it takes to try one.
const MIN_GROWN_BYTES: usize = 128;

#[derive(Clone)]
pub struct Page {
    /// The length of each slot's row, or zero.
    lens: [u8; SLOTS],
    /// A bit for each slot whose inode is whole.
    is_whole: u64,
    /// With [`PADDING`] after them, unless there has never been one.
    rows: Vec<u8>,
    wholes: Vec<Inode>,
    model: Model,
    /// By how much rows have grown since another model was last tried.
    grown_bytes: usize,
}

impl Default for Page {
    fn default() -> Page {
        let (rows, wholes) = Default::default();
        Page { lens: [0; SLOTS], is_whole: 0, rows, wholes, model: Model::default(), grown_bytes: 0 }
    }
}

impl Page {
    #[inline]
    pub(crate) fn contains(&self, slot: usize) -> bool {
        self.lens[slot] != 0 || self.is_whole >> slot & 1 != 0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.is_whole == 0 && self.row_bytes() == 0
    }

    #[inline(always)]
    pub(crate) fn get(&self, slot: usize) -> Option<InodeRef<'_>> {
        match self.whole_index(slot) {
            Ok(index) => Some(InodeRef::Whole(&self.wholes[index])),
            Err(_) => (self.lens[slot] != 0).then(|| InodeRef::Row(self.row_at(self.offset(slot)))),
        }
    }

    #[inline]
    pub(crate) fn whole_mut(&mut self, slot: usize) -> Option<&mut Inode> {
        self.whole_index(slot).ok().map(|index| &mut self.wholes[index])
    }

    /// Each with its slot.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (usize, InodeRef<'_>)> {
        let (mut at, mut wholes) = (0, self.wholes.iter());
        (0..SLOTS).filter(|&slot| self.contains(slot)).map(move |slot| {
            let len = usize::from(self.lens[slot]);
            at += len;
            match len {
                0 => (slot, InodeRef::Whole(wholes.next().expect("there is one for each bit"))),
                _ => (slot, InodeRef::Row(self.row_at(at - len))),
            }
        })
    }

    /// About the memory that it takes, but for what its whole inodes point to.
    #[inline]
    pub(crate) fn own_bytes(&self) -> u64 {
        PAGE_BYTES + with_slack(self.row_bytes() + size_of_val(&self.wholes[..]))
    }

    /// The slot must be empty or have a row, which is replaced.
    #[inline]
    pub(crate) fn put(&mut self, slot: usize, inode: Inode) {
        let old_len = usize::from(self.lens[slot]);
        if !inode.has_row() {
            if old_len != 0 {
                self.set_row(slot, &[]);
            }
            let index = self.whole_index(slot).expect_err("the slot has no whole inode");
            let bytes = size_class(size_of_val(&self.wholes[..]) + size_of::<Inode>());
            self.wholes.reserve_exact(bytes / size_of::<Inode>() - self.wholes.len());
            self.wholes.insert(index, inode);
            self.is_whole |= 1 << slot;
            return;
        }
        if self.row_bytes() == old_len {
            self.model = Model::of(&inode);
        }
        let row = self.model.encode(&inode);
        self.set_row(slot, row.bytes());
        if old_len != 0 {
            self.grown_bytes += row.bytes().len().saturating_sub(old_len);
            if self.grown_bytes > (self.row_bytes() / 4).max(MIN_GROWN_BYTES) {
                self.try_model(Model::of(&inode));
            }
        }
    }

    #[inline]
    pub(crate) fn take(&mut self, slot: usize) -> Option<Inode> {
        let unpacked = self.get(slot)?.into_unpacked();
        self.clear(slot).or(unpacked)
    }

    /// Empties a slot. Returns its inode if that was whole.
    #[inline]
    pub(crate) fn clear(&mut self, slot: usize) -> Option<Inode> {
        let Ok(index) = self.whole_index(slot) else {
            self.set_row(slot, &[]);
            return None;
        };
        self.is_whole &= !(1 << slot);
        let inode = self.wholes.remove(index);
        if self.wholes.capacity() > 2 * self.wholes.len() {
            self.wholes.shrink_to_fit();
        }
        Some(inode)
    }

    /// Where the slot's inode is in `wholes`, or where it would go.
    #[inline]
    fn whole_index(&self, slot: usize) -> Result<usize, usize> {
        let index = || (self.is_whole & ((1 << slot) - 1)).count_ones() as usize;
        if self.is_whole >> slot & 1 == 0 { Err(index()) } else { Ok(index()) }
    }

    #[inline]
    fn row_bytes(&self) -> usize {
        self.rows.len().saturating_sub(PADDING)
    }

    /// The sum of the lengths before `slot`. With a mask, and no loop that depends on the slot, it takes a few vector instructions.
    #[inline]
    fn offset(&self, slot: usize) -> usize {
        const MASKS: [[u8; SLOTS]; 2] = [[u8::MAX; SLOTS], [0; SLOTS]];
        let mask: &[u8; SLOTS] =
            MASKS.as_flattened()[SLOTS - slot..].first_chunk().expect("slots are under 64");
        self.lens.iter().zip(mask).map(|(len, mask)| u16::from(len & mask)).fold(0, u16::wrapping_add).into()
    }

    #[inline(always)]
    fn row_at(&self, offset: usize) -> Inode {
        self.model.decode(&self.rows[offset..]).expect("rows are checked when they are loaded").0
    }

    #[inline]
    fn set_row(&mut self, slot: usize, row: &[u8]) {
        let (at, old_len) = (self.offset(slot), usize::from(self.lens[slot]));
        if row.len() != old_len {
            let old_total = self.row_bytes() + PADDING;
            let total = old_total + row.len() - old_len;
            let is_filling = old_len == 0 && slot + 1 < SLOTS && at + PADDING == old_total && at > 0;
            if total > self.rows.capacity() {
                let wanted = size_class(total + if is_filling { GROWTH_BYTES.min(2 * total) } else { 0 });
                self.rows.reserve_exact(wanted - self.rows.len());
            }
            self.rows.resize(total.max(old_total), 0);
            // The padding may have any bytes, so the last row has nothing to move.
            if at + old_len + PADDING < old_total {
                self.rows.copy_within(at + old_len..old_total - PADDING, at + row.len());
            }
            self.rows.truncate(total);
            if self.rows.capacity() > 2 * total + 64 && !is_filling || old_len == 0 && slot + 1 == SLOTS {
                self.fit_rows();
            }
            self.lens[slot] = row.len() as u8;
        }
        if !row.is_empty() {
            self.rows[at..at + row.len()].copy_from_slice(row);
        }
    }

    /// `shrink_to` would leave the rows where they are, and free nothing.
    fn fit_rows(&mut self) {
        if size_class(self.rows.len()) < self.rows.capacity() {
            let mut rows = Vec::with_capacity(size_class(self.rows.len()));
            rows.extend_from_slice(&self.rows);
            self.rows = rows;
        }
    }

    /// After a `chown -R` or a `touch` of all, the rows resemble each other more than their old model.
    #[cold]
    fn try_model(&mut self, mut model: Model) {
        let (mut rows, mut lens) = (Vec::with_capacity(self.rows.capacity()), [0; SLOTS]);
        for (slot, inode) in self.iter().filter(|&(slot, _)| self.lens[slot] != 0) {
            let row = model.encode(&inode);
            rows.extend_from_slice(row.bytes());
            lens[slot] = row.bytes().len() as u8;
        }
        if rows.len() < self.row_bytes() {
            rows.extend([0; PADDING]);
            (self.rows, self.lens, self.model) = (rows, lens, model);
            self.fit_rows();
        }
        self.grown_bytes = 0;
    }
}

/// A page in a checkpoint. The lengths of its rows follow from their headers.
#[derive(Serialize, Deserialize)]
struct Stored<'a, Wholes> {
    is_row: u64,
    is_whole: u64,
    model: Model,
    #[serde(serialize_with = "as_bytes")]
    rows: &'a [u8],
    wholes: Wholes,
}

fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Serialize for Page {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_row = self.lens.iter().rev().fold(0, |bits, &len| bits << 1 | u64::from(len != 0));
        let Page { is_whole, model, ref wholes, .. } = *self;
        Stored { is_row, is_whole, model, rows: &self.rows[..self.row_bytes()], wholes }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Page {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Page, D::Error> {
        let Stored { is_row, is_whole, model, rows, wholes } =
            Stored::<Vec<Inode>>::deserialize(deserializer)?;
        let rows = [rows, &[0; PADDING]].concat();
        let (mut page, mut at) = (Page { is_whole, model, rows, wholes, ..Page::default() }, 0);
        let malformed = || D::Error::custom("a malformed page of inodes");
        for slot in (0..SLOTS).filter(|slot| is_row >> slot & 1 != 0) {
            let (_, len) = page.rows.get(at..).and_then(|rest| model.decode(rest)).ok_or_else(malformed)?;
            (page.lens[slot], at) = (len as u8, at + len);
        }
        let has_its_wholes = is_whole.count_ones() as usize == page.wholes.len() && is_row & is_whole == 0;
        (has_its_wholes && at == page.row_bytes() && !page.is_empty()).then_some(page).ok_or_else(malformed)
    }
}
