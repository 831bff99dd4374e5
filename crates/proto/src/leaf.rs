//! A few dozen neighbouring entries of a directory, in one allocation that is copied on write.
//!
//! ```text
//! count:u16  size:u16  entry...  start:u16...  spare room
//! entry = length:u8  name  inode:u64  kind:u8
//! ```
//!
//! The entries are in order of name and take `size` bytes. Each has a `start` among them, for bisecting.
//! A leaf is seldom in the processor's cache, and with this layout it costs one memory stall.

use std::hint::black_box;
use std::iter::repeat_n;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use triomphe::{Arc, UniqueArc};

use crate::name::Head;
use crate::{Ino, Kind, Target};

/// A leaf should split when its entries take more than this. One with very uneven names may be larger.
const FULL_BYTES: usize = 1024;
const MAX_BYTES: usize = 4 * FULL_BYTES;
const HEADER_BYTES: usize = 4;
/// What an entry takes beside its name.
const OVERHEAD: usize = 1 + 8 + 1;
/// Allocations are multiples of this. Doubling would waste a quarter of the memory that names take.
const GROWTH_BYTES: usize = 128;
const CACHE_LINE_BYTES: usize = 64;

type Start = [u8; 2];

#[derive(Clone)]
pub(crate) struct Leaf(Arc<[u8]>);

impl Leaf {
    pub(crate) fn empty() -> Leaf {
        Leaf::build(&[], &[], 0)
    }

    /// With room for `spare` more bytes.
    fn build(entries: &[u8], starts: &[Start], spare: usize) -> Leaf {
        let (size, used) = (entries.len(), HEADER_BYTES + entries.len() + size_of_val(starts));
        // The allocation begins with a count of references.
        let allocated = (size_of::<usize>() + used + spare).next_multiple_of(GROWTH_BYTES);
        let mut buffer: UniqueArc<[u8]> = repeat_n(0, allocated - size_of::<usize>()).collect();
        set_header(&mut buffer, starts.len(), size);
        buffer[HEADER_BYTES..][..size].copy_from_slice(entries);
        buffer[HEADER_BYTES + size..used].copy_from_slice(starts.as_flattened());
        Leaf(buffer.shareable())
    }

    /// `None` unless these are whole entries, and at least one.
    fn parse(entries: &[u8]) -> Option<Leaf> {
        if entries.is_empty() || entries.len() > MAX_BYTES {
            return None;
        }
        let mut starts = SmallVec::<[Start; 64]>::new();
        let mut at = 0;
        while let Some(&len) = entries.get(at) {
            starts.push(to_start(at));
            at += OVERHEAD + usize::from(len);
            Kind::ALL.get(usize::from(*entries.get(at - 1)?))?;
        }
        Some(Leaf::build(entries, &starts, 0))
    }

    #[inline]
    fn parts(&self) -> (&[u8], &[Start]) {
        let (&[count @ .., low, high], rest) =
            self.0.split_first_chunk::<HEADER_BYTES>().expect("it is there");
        let (entries, rest) = rest.split_at(offset([low, high]));
        (entries, &rest.as_chunks().0[..offset(count)])
    }

    /// The buffer, shared with nobody and with room for `spare` more bytes.
    fn edit(&mut self, spare: usize) -> &mut [u8] {
        let (entries, starts) = self.parts();
        let needed = HEADER_BYTES + entries.len() + size_of_val(starts) + spare;
        let is_mostly_empty = self.0.len() > (2 * GROWTH_BYTES).max(8 * needed);
        if needed > self.0.len() || is_mostly_empty || !self.0.is_unique() {
            *self = Leaf::build(entries, starts, spare);
        }
        Arc::get_mut(&mut self.0).expect("it is unique")
    }

    pub(crate) fn len(&self) -> usize {
        self.parts().1.len()
    }

    pub(crate) fn name_bytes(&self) -> usize {
        let (entries, starts) = self.parts();
        entries.len() - starts.len() * OVERHEAD
    }

    pub(crate) fn shares_memory_with(&self, other: &Leaf) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.parts().0.len() > FULL_BYTES
    }

    pub(crate) fn first_name(&self) -> &[u8] {
        name_of(&self.0[HEADER_BYTES..])
    }

    pub(crate) fn first_head(&self) -> Head {
        head_of(&self.0[HEADER_BYTES..])
    }

    pub(crate) fn entry(&self, slot: usize) -> (&[u8], Target) {
        let (entries, starts) = self.parts();
        let entry = &entries[offset(starts[slot])..];
        let name = name_of(entry);
        let &[ino @ .., kind] = entry[1 + name.len()..].first_chunk::<9>().expect("entries are whole");
        (name, Target { ino: Ino(u64::from_le_bytes(ino)), kind: Kind::ALL[usize::from(kind)] })
    }

    /// The slot of `name`, or else where it would go.
    pub(crate) fn search(&self, name: &[u8]) -> Result<usize, usize> {
        // This fetches all the lines at once, where bisecting alone would wait for one after another.
        black_box(self.0.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte));
        let ((entries, starts), head) = (self.parts(), Head::of(name));
        starts.binary_search_by(|&start| {
            let entry = &entries[offset(start)..];
            head_of(entry).cmp(&head).then_with(|| name_of(entry).cmp(name))
        })
    }

    /// The same, and quicker if it would go last, as each name of an archive does.
    pub(crate) fn search_from_end(&self, name: &[u8]) -> Result<usize, usize> {
        let (entries, starts) = self.parts();
        match starts.last() {
            Some(&last) if head_of(&entries[offset(last)..]) >= Head::of(name) => self.search(name),
            _ => Err(starts.len()),
        }
    }

    pub(crate) fn insert(&mut self, slot: usize, name: &[u8], target: Target) {
        let (entries, starts) = self.parts();
        let (count, size, added) = (starts.len(), entries.len(), OVERHEAD + name.len());
        let at = starts.get(slot).map_or(size, |&start| offset(start));
        let buffer = self.edit(added + size_of::<Start>());
        set_header(buffer, count + 1, size + added);
        let body = &mut buffer[HEADER_BYTES..];
        body.copy_within(at..size + count * size_of::<Start>(), at + added);

        let entry = &mut body[at..at + added];
        entry[0] = u8::try_from(name.len()).expect("names fit in 255 bytes");
        entry[1..=name.len()].copy_from_slice(name);
        entry[1 + name.len()..added - 1].copy_from_slice(&target.ino.0.to_le_bytes());
        entry[added - 1] = target.kind as u8;

        let starts = &mut body[size + added..].as_chunks_mut().0[slot..=count];
        starts.copy_within(..count - slot, 1);
        starts[0] = to_start(at);
        starts[1..].iter_mut().for_each(|start| *start = to_start(offset(*start) + added));
    }

    pub(crate) fn remove(&mut self, slot: usize) {
        let (entries, starts) = self.parts();
        let (count, size, at) = (starts.len(), entries.len(), offset(starts[slot]));
        let removed = OVERHEAD + usize::from(entries[at]);
        let buffer = self.edit(0);
        set_header(buffer, count - 1, size - removed);
        let body = &mut buffer[HEADER_BYTES..];
        body.copy_within(at + removed..size + count * size_of::<Start>(), at);

        let starts = &mut body[size - removed..].as_chunks_mut().0[slot..count];
        starts[1..].iter_mut().for_each(|start| *start = to_start(offset(*start) - removed));
        starts.copy_within(1.., 0);
    }

    /// Takes out the entries from `slot` on.
    pub(crate) fn split_off(&mut self, slot: usize) -> Leaf {
        let (entries, starts) = self.parts();
        let (lower, upper) = entries.split_at(offset(starts[slot]));
        let rebased = starts[slot..].iter().map(|&start| to_start(offset(start) - lower.len()));
        let upper = Leaf::build(upper, &rebased.collect::<SmallVec<[Start; 64]>>(), 0);
        *self = Leaf::build(lower, &starts[..slot], 0);
        upper
    }
}

fn set_header(buffer: &mut [u8], count: usize, size: usize) {
    buffer[..HEADER_BYTES].copy_from_slice([to_start(count), to_start(size)].as_flattened());
}

#[inline]
fn offset(start: Start) -> usize {
    u16::from_le_bytes(start).into()
}

#[inline]
fn to_start(offset: usize) -> Start {
    (offset as u16).to_le_bytes()
}

#[inline]
fn name_of(entry: &[u8]) -> &[u8] {
    &entry[1..][..usize::from(entry[0])]
}

#[inline]
fn head_of(entry: &[u8]) -> Head {
    let &[len, word @ ..] = entry.first_chunk::<9>().expect("entries are whole");
    Head::within(word, len)
}

impl PartialEq for Leaf {
    fn eq(&self, other: &Leaf) -> bool {
        self.shares_memory_with(other) || self.parts().0 == other.parts().0
    }
}

impl Serialize for Leaf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.parts().0)
    }
}

impl<'de> Deserialize<'de> for Leaf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Leaf, D::Error> {
        Leaf::parse(<&[u8]>::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("malformed entries"))
    }
}
