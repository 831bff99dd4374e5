//! A few dozen neighbouring entries of a directory, in one allocation that is copied on write.
//!
//! ```text
//! 0:u8  count:u8  size:u16  entry...  slot:u16...  base:u64  spare room
//! entry = name  target
//! ```
//!
//! The entries are in order of name and take `size` bytes. Each has a `slot`, for bisecting, which says where it ends and how wide
//! its target is. A directory's inodes were mostly made together, so a target is a kind and a short distance from `base`.
//! A leaf is seldom in the processor's cache, and with this layout it costs one memory stall.

use std::hint::black_box;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use triomphe::{Arc, UniqueArc};

use crate::name::Head;
use crate::packing::{size_class, unzigzag, width, zigzag};
use crate::{Ino, Kind, MAX_NAME_BYTES, Target};

/// A leaf should split when its entries, with [`ENTRY_WEIGHT`] for each, take more than this. One with very uneven names may be larger.
const FULL_BYTES: usize = 1024;
const ENTRY_WEIGHT: usize = 8;
const MAX_BYTES: usize = 4 * FULL_BYTES;
const MAX_COUNT: usize = 200;
const HEADER_BYTES: usize = 4;
const BASE_BYTES: usize = 8;
/// An allocation begins with a count of references.
const REFERENCE_BYTES: usize = size_of::<usize>();
const CACHE_LINE_BYTES: usize = 64;
const KIND_BITS: u32 = 3;
/// A slot has an offset in these bits, and an index of [`WIDTHS`] above them.
const OFFSET_BITS: u32 = 13;
/// The last is for a target that is written in full.
const WIDTHS: [u8; 8] = [1, 2, 3, 4, 5, 6, 7, FULL_WIDTH as u8];
const FULL_WIDTH: usize = 9;

type Slot = [u8; 2];
type List<'a> = SmallVec<[(&'a [u8], Target); 64]>;

#[derive(Clone)]
pub(crate) struct Leaf(Arc<[u8]>);

impl Leaf {
    /// With room for one more entry of a usual size, if it `may_grow`.
    pub(crate) fn of(entries: &[(&[u8], Target)], may_grow: bool) -> Leaf {
        let base = entries[entries.len() / 2].1.ino;
        let size: usize =
            entries.iter().map(|&(name, target)| name.len() + encode_target(target, base).1).sum();
        let used = HEADER_BYTES + size + entries.len() * size_of::<Slot>() + BASE_BYTES;
        let mut buffer = allocate(used + if may_grow { 16 } else { 0 });
        set_header(&mut buffer, entries.len(), size);
        let (bytes, rest) = buffer[HEADER_BYTES..used].split_at_mut(size);
        let ((slots, last), mut end) = (rest.split_last_chunk_mut().expect("there is room"), 0);
        for (&(name, target), slot) in entries.iter().zip(slots.as_chunks_mut().0) {
            let (target, width) = encode_target(target, base);
            bytes[end..][..name.len()].copy_from_slice(name);
            bytes[end + name.len()..][..width].copy_from_slice(&target[..width]);
            end += name.len() + width;
            *slot = to_slot(end, width);
        }
        *last = base.0.to_le_bytes();
        Leaf(buffer.shareable())
    }

    /// With room for `spare` more bytes.
    fn copy(used: &[u8], spare: usize) -> Leaf {
        let mut buffer = allocate(used.len() + spare);
        buffer[..used.len()].copy_from_slice(used);
        Leaf(buffer.shareable())
    }

    /// `None` unless these are whole entries, and at least one.
    fn parse(bytes: &[u8]) -> Option<Leaf> {
        let (&[0, count, low, high], rest) = bytes.split_first_chunk()? else {
            return Leaf::parse_old(bytes);
        };
        let (entries, rest) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        let (slots, base) = rest.split_at_checked(usize::from(count) * size_of::<Slot>())?;
        let mut start = 0;
        for &slot in slots.as_chunks().0 {
            let entry = entries.get(start..end_of(slot))?;
            let name_len = entry.len().checked_sub(width_of(slot)).filter(|&len| len <= MAX_NAME_BYTES)?;
            Kind::ALL.get(kind_index(entry[name_len]))?;
            start = end_of(slot);
        }
        let is_whole = start == entries.len() && base.len() == BASE_BYTES;
        (is_whole && start <= MAX_BYTES && (1..=MAX_COUNT).contains(&count.into()))
            .then(|| Leaf::copy(bytes, 0))
    }

    /// Before format 10 a leaf was only its entries, each as `length:u8 name inode:u64 kind:u8`.
    fn parse_old(mut bytes: &[u8]) -> Option<Leaf> {
        let (mut entries, is_small) = (List::new(), bytes.len() <= MAX_BYTES);
        while let Some((&len, rest)) = bytes.split_first() {
            let (name, rest) = rest.split_at_checked(len.into())?;
            let (&[ino @ .., kind], rest) = rest.split_first_chunk::<9>()?;
            entries.push((
                name,
                Target { ino: Ino(u64::from_le_bytes(ino)), kind: *Kind::ALL.get(usize::from(kind))? },
            ));
            bytes = rest;
        }
        (is_small && entries.len() <= MAX_COUNT).then(|| Leaf::of(&entries, false))
    }

    /// Its size and its slots.
    #[inline]
    fn parts(&self) -> (usize, &[Slot]) {
        let (&[_, count, low, high], rest) = self.0.split_first_chunk::<HEADER_BYTES>().expect("it is there");
        let size = usize::from(u16::from_le_bytes([low, high]));
        (size, &rest[size..].as_chunks().0[..count.into()])
    }

    #[inline]
    pub(crate) fn used_bytes(&self) -> usize {
        let (size, slots) = self.parts();
        HEADER_BYTES + size + size_of_val(slots) + BASE_BYTES
    }

    #[inline]
    fn base(&self) -> Ino {
        Ino(u64::from_le_bytes(self.word_at(self.used_bytes() - BASE_BYTES)))
    }

    /// The base comes last, so that a word can be read from anywhere before it.
    #[inline]
    fn word_at(&self, at: usize) -> [u8; 8] {
        *self.0[at..].first_chunk().expect("the base follows")
    }

    /// The buffer, shared with nobody and with room for `spare` more bytes.
    #[inline]
    fn edit(&mut self, spare: usize) -> &mut [u8] {
        let used = self.used_bytes();
        let is_half_empty = self.0.len() > 2 * (used + spare) + CACHE_LINE_BYTES;
        if used + spare > self.0.len() || is_half_empty || !self.0.is_unique() {
            *self = Leaf::copy(&self.0[..used], spare);
        }
        Arc::get_mut(&mut self.0).expect("it is unique")
    }

    pub(crate) fn len(&self) -> usize {
        self.0[1].into()
    }

    pub(crate) fn name_bytes(&self) -> usize {
        let (size, slots) = self.parts();
        size - slots.iter().map(|&slot| width_of(slot)).sum::<usize>()
    }

    pub(crate) fn shares_memory_with(&self, other: &Leaf) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.parts().0 + ENTRY_WEIGHT * self.len() > FULL_BYTES
    }

    #[inline]
    pub(crate) fn first_name(&self) -> &[u8] {
        self.name(self.parts().1, 0)
    }

    #[inline]
    pub(crate) fn first_head(&self) -> Head {
        self.head(self.parts().1, 0)
    }

    #[inline]
    fn name(&self, slots: &[Slot], index: usize) -> &[u8] {
        let (start, len) = name_at(slots, index);
        &self.0[start..start + len]
    }

    #[inline]
    fn head(&self, slots: &[Slot], index: usize) -> Head {
        let (start, len) = name_at(slots, index);
        Head::within(self.word_at(start), len as u8)
    }

    #[inline]
    pub(crate) fn entry(&self, index: usize) -> (&[u8], Target) {
        let slots = self.parts().1;
        let ((start, len), width) = (name_at(slots, index), width_of(slots[index]));
        let at = start + len;
        let ino = match width {
            FULL_WIDTH => u64::from_le_bytes(self.word_at(at + 1)),
            _ => {
                let word = u64::from_le_bytes(self.word_at(at)) & !(u64::MAX << (8 * width));
                self.base().0.wrapping_add(unzigzag(word >> KIND_BITS))
            }
        };
        (&self.0[start..at], Target { ino: Ino(ino), kind: Kind::ALL[kind_index(self.0[at])] })
    }

    fn entries(&self) -> impl Iterator<Item = (&[u8], Target)> {
        (0..self.len()).map(|index| self.entry(index))
    }

    /// The index of `name`, or else where it would go.
    pub(crate) fn search(&self, name: &[u8]) -> Result<usize, usize> {
        // This fetches all the lines at once, where bisecting alone would wait for one after another.
        black_box(self.0.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte));
        let (slots, head) = (self.parts().1, Head::of(name));
        let order =
            |index| self.head(slots, index).cmp(&head).then_with(|| self.name(slots, index).cmp(name));
        let (mut low, mut left) = (0, slots.len());
        while left > 1 {
            let middle = low + left / 2;
            low = std::hint::select_unpredictable(order(middle).is_gt(), low, middle);
            left -= left / 2;
        }
        let order = order(low);
        if order.is_eq() { Ok(low) } else { Err(low + usize::from(order.is_lt())) }
    }

    /// The same, and quicker if it would go last, as each name of an archive does.
    #[inline]
    pub(crate) fn search_from_end(&self, name: &[u8]) -> Result<usize, usize> {
        let slots = self.parts().1;
        if self.head(slots, slots.len() - 1) < Head::of(name) { Err(slots.len()) } else { self.search(name) }
    }

    pub(crate) fn insert(&mut self, index: usize, name: &[u8], target: Target) {
        assert!(name.len() <= MAX_NAME_BYTES);
        let ((target, width), (size, slots), used) =
            (encode_target(target, self.base()), self.parts(), self.used_bytes());
        let (count, at, added) = (slots.len(), start_of(slots, index), name.len() + width);
        let buffer = self.edit(added + size_of::<Slot>());
        set_header(buffer, count + 1, size + added);
        let (entry_at, slot_at) = (HEADER_BYTES + at, HEADER_BYTES + size + index * size_of::<Slot>());
        buffer.copy_within(slot_at..used, slot_at + added + size_of::<Slot>());
        buffer.copy_within(entry_at..slot_at, entry_at + added);
        buffer[entry_at..][..name.len()].copy_from_slice(name);
        buffer[entry_at + name.len()..][..width].copy_from_slice(&target[..width]);

        let slots = &mut buffer[slot_at + added..].as_chunks_mut().0[..=count - index];
        slots[0] = to_slot(at + added, width);
        shift(&mut slots[1..], added as i16);
    }

    pub(crate) fn remove(&mut self, index: usize) {
        let ((size, slots), used) = (self.parts(), self.used_bytes());
        let (count, at) = (slots.len(), start_of(slots, index));
        let removed = end_of(slots[index]) - at;
        let buffer = self.edit(0);
        set_header(buffer, count - 1, size - removed);
        let (entry_at, slot_at) = (HEADER_BYTES + at, HEADER_BYTES + size + index * size_of::<Slot>());
        buffer.copy_within(entry_at + removed..slot_at, entry_at);
        buffer.copy_within(slot_at + size_of::<Slot>()..used, slot_at - removed);
        shift(&mut buffer[slot_at - removed..].as_chunks_mut().0[..count - 1 - index], -(removed as i16));
    }

    /// Takes out the entries from `index` on.
    pub(crate) fn split_off(&mut self, index: usize) -> Leaf {
        let entries = List::from_iter(self.entries());
        let [lower, upper] = [Leaf::of(&entries[..index], false), Leaf::of(&entries[index..], true)];
        drop(entries);
        *self = lower;
        upper
    }
}

fn allocate(bytes: usize) -> UniqueArc<[u8]> {
    // To copy them is several times as quick as to collect them.
    static ZEROS: [u8; 2 * MAX_BYTES] = [0; 2 * MAX_BYTES];
    let zeros = &ZEROS[..size_class(REFERENCE_BYTES + bytes) - REFERENCE_BYTES];
    Arc::try_unique(Arc::from(zeros)).expect("it is new")
}

fn set_header(buffer: &mut [u8], count: usize, size: usize) {
    let [low, high] = (size as u16).to_le_bytes();
    buffer[..HEADER_BYTES].copy_from_slice(&[0, u8::try_from(count).expect("leaves split"), low, high]);
}

/// The bytes, and how many of them count. The kind is in the low bits of the first.
#[inline]
fn encode_target(Target { ino, kind }: Target, base: Ino) -> ([u8; 16], usize) {
    match zigzag(ino.0.wrapping_sub(base.0)) {
        distance if distance >> (56 - KIND_BITS) == 0 => {
            let word = distance << KIND_BITS | kind as u64;
            (u128::from(word).to_le_bytes(), width(word).max(1))
        }
        _ => ((u128::from(ino.0) << 8 | kind as u128).to_le_bytes(), FULL_WIDTH),
    }
}

#[inline]
fn kind_index(first_byte: u8) -> usize {
    usize::from(first_byte) & ((1 << KIND_BITS) - 1)
}

#[inline]
fn to_slot(end: usize, width: usize) -> Slot {
    (((width - 1).min(WIDTHS.len() - 1) << OFFSET_BITS | end) as u16).to_le_bytes()
}

#[inline]
fn end_of(slot: Slot) -> usize {
    usize::from(u16::from_le_bytes(slot)) & ((1 << OFFSET_BITS) - 1)
}

#[inline]
fn width_of(slot: Slot) -> usize {
    WIDTHS[usize::from(u16::from_le_bytes(slot) >> OFFSET_BITS)].into()
}

#[inline]
fn start_of(slots: &[Slot], index: usize) -> usize {
    slots.get(index.wrapping_sub(1)).map_or(0, |&slot| end_of(slot))
}

/// Where a name is in the buffer, and its length.
#[inline]
fn name_at(slots: &[Slot], index: usize) -> (usize, usize) {
    let start = start_of(slots, index);
    (HEADER_BYTES + start, end_of(slots[index]) - width_of(slots[index]) - start)
}

/// The entries of these slots have moved by so many `bytes`.
fn shift(slots: &mut [Slot], bytes: i16) {
    slots
        .iter_mut()
        .for_each(|slot| *slot = u16::from_le_bytes(*slot).wrapping_add_signed(bytes).to_le_bytes());
}

impl PartialEq for Leaf {
    fn eq(&self, other: &Leaf) -> bool {
        self.shares_memory_with(other)
            || self.0[..self.used_bytes()] == other.0[..other.used_bytes()]
            || self.len() == other.len() && self.entries().eq(other.entries())
    }
}

impl Serialize for Leaf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0[..self.used_bytes()])
    }
}

impl<'de> Deserialize<'de> for Leaf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Leaf, D::Error> {
        Leaf::parse(<&[u8]>::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("malformed entries"))
    }
}
