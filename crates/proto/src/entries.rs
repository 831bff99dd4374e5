//! A directory's entries: sorted, packed, and cheap to snapshot.
//!
//! Entries lie end to end in leaves of about a kilobyte, at twelve bytes each beside the name. Leaves
//! are shared between clones and copied on write, so a listing or a checkpoint of a large directory
//! costs a pointer for every few dozen entries, and the leaves go on the wire as they are.

use std::fmt;
use std::hint::black_box;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use triomphe::Arc;

use crate::name::Head;
use crate::{Ino, Kind, Name, NameRange, Target};

/// A leaf splits when it grows past this.
const LEAF_BYTES: usize = 1024;
/// An entry is its name's length, the name, the inode number and the kind.
const OVERHEAD: usize = 1 + 8 + 1;
const CACHE_LINE_BYTES: usize = 64;

/// A sorted map from names to what they point to.
#[derive(Clone, Default)]
pub struct Entries {
    /// In order of name. None is empty.
    branches: SmallVec<[Branch; 1]>,
    len: usize,
}

/// A leaf, and the head of its first name. With that at hand, a search visits no leaves but the last few.
#[derive(Clone, Default)]
struct Branch {
    head: Head,
    leaf: Arc<Leaf>,
}

impl Branch {
    fn new(leaf: Leaf) -> Branch {
        Branch { head: leaf.head_at(0), leaf: Arc::new(leaf) }
    }
}

impl Entries {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, name: &[u8]) -> Option<Target> {
        let leaf = &self.branches.get(self.leaf_for(name))?.leaf;
        leaf.search(name).ok().map(|slot| leaf.entry(slot).1)
    }

    /// Adds an entry, or replaces the one of that name.
    pub fn insert(&mut self, name: &[u8], target: Target) {
        if self.branches.is_empty() {
            self.branches.push(Branch::default());
        }
        let index = self.leaf_for(name);
        let is_last_leaf = index + 1 == self.branches.len();
        let Branch { head, leaf } = &mut self.branches[index];
        let leaf = Arc::make_mut(leaf);
        let slot = leaf.search(name).inspect(|&slot| leaf.remove(slot)).unwrap_or_else(|slot| {
            self.len += 1;
            slot
        });
        leaf.insert(slot, name, target);
        *head = leaf.head_at(0);
        if leaf.bytes.len() > LEAF_BYTES {
            // Archives list names in order. Splitting at the end leaves their leaves full.
            let appended = is_last_leaf && slot + 1 == leaf.len();
            let upper = leaf.split_off(if appended { slot } else { leaf.len() / 2 });
            self.branches.insert(index + 1, Branch::new(upper));
        }
    }

    pub fn remove(&mut self, name: &[u8]) -> Option<Target> {
        let index = self.leaf_for(name);
        let Branch { head, leaf } = self.branches.get_mut(index)?;
        let slot = leaf.search(name).ok()?;
        let target = leaf.entry(slot).1;
        if leaf.len() == 1 {
            self.branches.remove(index);
        } else {
            Arc::make_mut(leaf).remove(slot);
            *head = leaf.head_at(0);
        }
        self.len -= 1;
        Some(target)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Target)> {
        self.iter_from(b"")
    }

    /// The entries whose names are `start` or later, in order.
    pub fn iter_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = (&'a [u8], Target)> + use<'a> {
        let branches = &self.branches[self.leaf_for(start)..];
        let skip = branches.first().map_or(0, |first| first.leaf.search(start).unwrap_or_else(|slot| slot));
        branches
            .iter()
            .flat_map(|Branch { leaf, .. }| (0..leaf.len()).map(|slot| leaf.entry(slot)))
            .skip(skip)
    }

    pub fn within<'a>(&'a self, range: &'a NameRange) -> impl Iterator<Item = (&'a [u8], Target)> {
        self.iter_from(&range.start).take_while(|(name, _)| **name < *range.end)
    }

    pub fn remove_within(&mut self, range: &NameRange) {
        let doomed: Vec<Name> = self.within(range).filter_map(|(name, _)| Name::new(name)).collect();
        for name in doomed {
            self.remove(&name);
        }
    }

    fn leaf_for(&self, name: &[u8]) -> usize {
        let head = Head::of(name);
        let begins_by_name = |branch: &Branch| {
            if branch.head == head { branch.leaf.name_at(0) <= name } else { branch.head < head }
        };
        self.branches.get(1..).map_or(0, |rest| rest.partition_point(begins_by_name))
    }
}

impl<'a> FromIterator<(&'a [u8], Target)> for Entries {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], Target)>>(iter: I) -> Entries {
        let mut entries = Entries::default();
        iter.into_iter().for_each(|(name, target)| entries.insert(name, target));
        entries
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Entries) -> bool {
        self.iter().eq(other.iter())
    }
}

impl fmt::Debug for Entries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(name, target)| (Name::new(name), target))).finish()
    }
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.branches.iter().map(|branch| &branch.leaf))
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
        let leaves = Vec::<Leaf>::deserialize(deserializer)?;
        let names = leaves.iter().flat_map(|leaf| leaf.starts.iter().map(|&at| leaf.name_at(at)));
        if !names.is_sorted_by(|a, b| a < b) {
            return Err(D::Error::custom("entries out of order"));
        }
        Ok(Entries {
            len: leaves.iter().map(Leaf::len).sum(),
            branches: leaves.into_iter().map(Branch::new).collect(),
        })
    }
}

#[derive(Clone, Default)]
struct Leaf {
    bytes: Vec<u8>,
    /// Where each entry begins in `bytes`, for binary search.
    starts: SmallVec<[u16; 20]>,
}

impl Leaf {
    fn parse(bytes: &[u8]) -> Option<Leaf> {
        if bytes.is_empty() || bytes.len() > 4 * LEAF_BYTES {
            return None;
        }
        let mut starts = SmallVec::new();
        let mut at = 0;
        while let Some(&len) = bytes.get(at) {
            starts.push(at as u16);
            at += OVERHEAD + usize::from(len);
            Kind::ALL.get(usize::from(*bytes.get(at - 1)?))?;
        }
        Some(Leaf { bytes: bytes.to_vec(), starts })
    }

    fn len(&self) -> usize {
        self.starts.len()
    }

    fn name_at(&self, at: u16) -> &[u8] {
        let at = usize::from(at);
        &self.bytes[at + 1..][..usize::from(self.bytes[at])]
    }

    fn entry(&self, slot: usize) -> (&[u8], Target) {
        let name = self.name_at(self.starts[slot]);
        let rest = &self.bytes[usize::from(self.starts[slot]) + 1 + name.len()..];
        let (ino, kind) = rest.split_first_chunk().expect("entries are whole");
        (name, Target { ino: Ino(u64::from_le_bytes(*ino)), kind: Kind::ALL[usize::from(kind[0])] })
    }

    fn head_at(&self, at: u16) -> Head {
        let [len, word @ ..] = *self.bytes[usize::from(at)..].first_chunk::<9>().expect("entries are whole");
        Head::within(word, len)
    }

    fn search(&self, name: &[u8]) -> Result<usize, usize> {
        // A leaf is seldom in the cache. This fetches all its lines at once, where bisecting alone would
        // wait for one after another.
        black_box(self.bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte));
        let head = Head::of(name);
        self.starts
            .binary_search_by(|&at| self.head_at(at).cmp(&head).then_with(|| self.name_at(at).cmp(name)))
    }

    fn insert(&mut self, slot: usize, name: &[u8], target: Target) {
        let (size, end) = (OVERHEAD + name.len(), self.bytes.len());
        let at = self.starts.get(slot).map_or(end, |&at| usize::from(at));
        if end + size > self.bytes.capacity() {
            // Doubling would waste a quarter of the memory that names take.
            self.bytes.reserve_exact(size.max(128));
        }
        self.bytes.resize(end + size, 0);
        self.bytes.copy_within(at..end, at + size);
        let entry = &mut self.bytes[at..at + size];
        entry[0] = u8::try_from(name.len()).expect("names fit in 255 bytes");
        entry[1..=name.len()].copy_from_slice(name);
        entry[1 + name.len()..size - 1].copy_from_slice(&target.ino.0.to_le_bytes());
        entry[size - 1] = target.kind as u8;
        self.starts[slot..].iter_mut().for_each(|start| *start += size as u16);
        self.starts.insert(slot, at as u16);
    }

    fn remove(&mut self, slot: usize) {
        let at = usize::from(self.starts.remove(slot));
        let size = OVERHEAD + usize::from(self.bytes[at]);
        self.bytes.drain(at..at + size);
        self.starts[slot..].iter_mut().for_each(|start| *start -= size as u16);
        if self.bytes.capacity() > 256.max(8 * self.bytes.len()) {
            self.bytes.shrink_to_fit();
        }
    }

    fn split_off(&mut self, slot: usize) -> Leaf {
        let at = self.starts[slot];
        let starts = self.starts.drain(slot..).map(|start| start - at).collect();
        let bytes = self.bytes.split_off(usize::from(at));
        self.bytes.shrink_to_fit();
        Leaf { bytes, starts }
    }
}

impl Serialize for Leaf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Leaf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Leaf, D::Error> {
        Leaf::parse(<&[u8]>::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("malformed entries"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode};

    proptest! {
        #[test]
        fn agrees_with_a_btree(
            edits in prop::collection::vec((0..200u8, 0..3u8), 0..600),
            from in 0..200u8,
            stem in 0..10usize,
        ) {
            let mut entries = Entries::default();
            let mut model = BTreeMap::new();
            for (ino, (key, action)) in (0..).zip(edits) {
                // With a long enough stem all heads are alike.
                let mut name = vec![key; 1 + usize::from(key) * 37 % 255];
                name.iter_mut().take(stem).for_each(|byte| *byte = key % 2);
                if action == 0 {
                    prop_assert_eq!(entries.remove(&name), model.remove(&name));
                } else {
                    let target = Target { ino: Ino(ino), kind: Kind::ALL[ino as usize % 7] };
                    let snapshot = entries.clone();
                    entries.insert(&name, target);
                    prop_assert_eq!(snapshot.get(&name), model.insert(name, target));
                }
            }
            let entries: Entries = decode(&encode(&entries)).unwrap();
            prop_assert_eq!(entries.len(), model.len());
            let expected = model.range(vec![from]..).map(|(name, target)| (&name[..], *target));
            prop_assert!(entries.iter_from(&[from]).eq(expected));
        }
    }
}
