//! Names in a directory, and ranges of them.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Deref;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// The longest name that an entry may have.
pub const MAX_NAME_BYTES: usize = 255;
/// A range's upper bound may be one byte longer than any name.
const MAX_BOUND_BYTES: usize = MAX_NAME_BYTES + 1;

/// Any short string of bytes, ordered bytewise. Not every one [names an entry](Name::is_entry).
#[derive(Default, PartialEq, Eq, Hash)]
pub struct Name(SmallVec<[u8; 32]>);

impl Name {
    /// `None` if `bytes` is longer than [`MAX_NAME_BYTES`].
    #[inline]
    pub fn new(bytes: &[u8]) -> Option<Name> {
        (bytes.len() <= MAX_NAME_BYTES).then(|| Name(SmallVec::from_slice(bytes)))
    }

    /// With `number` as a suffix, and cut short to leave room for that.
    pub fn with_number(&self, number: u64) -> Name {
        let suffix = format!(".{number}");
        let stem = &self[..self.len().min(MAX_NAME_BYTES - suffix.len())];
        Name([stem, suffix.as_bytes()].concat().into())
    }

    /// Whether POSIX lets a directory hold this name.
    pub fn is_entry(&self) -> bool {
        !matches!(&**self, b"" | b"." | b"..")
            && self.len() <= MAX_NAME_BYTES
            && !self.iter().any(|&byte| byte == b'/' || byte == 0)
    }
}

// Not derived: `SmallVec` would clone byte by byte, and names are cloned on every hot path.
impl Clone for Name {
    #[inline]
    fn clone(&self) -> Name {
        Name(SmallVec::from_slice(self))
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Name) -> Ordering {
        Head::of(self).cmp(&Head::of(other)).then_with(|| self[..].cmp(other))
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Name) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Deref for Name {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.escape_ascii().fmt(f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        if bytes.len() > MAX_BOUND_BYTES {
            return Err(D::Error::custom("name too long"));
        }
        Ok(Name(SmallVec::from_slice(bytes)))
    }
}

/// A name's first eight bytes, padded with zeros. Names whose heads differ are in the order of their
/// heads, so most comparisons take one instruction and no call.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Head(u64);

impl Head {
    #[inline]
    pub(crate) fn of(name: &[u8]) -> Head {
        let half = |bytes: &[u8; 4]| u64::from(u32::from_be_bytes(*bytes));
        Head(match (name.first_chunk(), name.first_chunk().zip(name.last_chunk())) {
            (Some(&word), _) => u64::from_be_bytes(word),
            (None, Some((first, last))) => half(first) << 32 | half(last) << (64 - 8 * name.len()),
            (None, None) => name.iter().rev().fold(0, |word, &byte| word >> 8 | u64::from(byte) << 56),
        })
    }

    /// The head of a name of `len` bytes that begins `word`, whatever follows it there. It takes no branch.
    pub(crate) fn within(word: [u8; 8], len: u8) -> Head {
        Head(u64::from_be_bytes(word) & !u64::MAX.unbounded_shr(8 * u32::from(len)))
    }
}

/// The names from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameRange {
    pub start: Name,
    pub end: Name,
}

impl NameRange {
    /// The range that holds `name` and nothing else.
    pub fn only(name: &Name) -> NameRange {
        let mut end = name.clone();
        end.0.push(0);
        NameRange { start: name.clone(), end }
    }

    /// The range of a name and those that extend it, as `x.tmp.123` extends `x`. It stops just short of all that
    /// [share that prefix](NameRange::sharing_prefix), and so can be told from those.
    pub fn stem(name: &Name) -> NameRange {
        let mut end = name.clone();
        end.0.push(u8::MAX);
        NameRange { start: name.clone(), end }
    }

    /// The range that holds every name.
    pub fn all() -> NameRange {
        NameRange::sharing_prefix(&Name::default(), 0)
    }

    /// The same, without the empty name that anchors are on. No entry has that.
    pub fn entries() -> NameRange {
        NameRange { start: NameRange::only(&Name::default()).end, ..NameRange::all() }
    }

    /// The range of all names that begin with the first `len` bytes of `name`.
    pub fn sharing_prefix(name: &Name, len: usize) -> NameRange {
        let prefix = &name[..len];
        let end = match prefix.iter().rposition(|&byte| byte != u8::MAX) {
            Some(last) => {
                let mut end = SmallVec::from_slice(&prefix[..=last]);
                end[last] += 1;
                end
            }
            None => SmallVec::from_elem(u8::MAX, MAX_BOUND_BYTES),
        };
        NameRange { start: Name(SmallVec::from_slice(prefix)), end: Name(end) }
    }

    /// Whether this is the range of [`only`](NameRange::only) one name.
    pub fn is_single(&self) -> bool {
        self.end.split_last() == Some((&0, &self.start))
    }

    /// Whether it was granted for the sake of one name: it is [`only`](NameRange::only) that, or its [`stem`](NameRange::stem).
    pub fn is_for_one_name(&self) -> bool {
        matches!(self.end.split_last(), Some((&(0 | u8::MAX), name)) if *name == *self.start)
    }

    /// Whether it is for a series of names that begin alike, as opposed to one name or all.
    pub fn is_prefix(&self) -> bool {
        !self.is_for_one_name() && self.start.first() > Some(&0)
    }

    pub fn contains(&self, name: &[u8]) -> bool {
        *self.start <= *name && *name < *self.end
    }

    pub fn overlaps(&self, other: &NameRange) -> bool {
        self.start < other.end && other.start < self.end
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn names() -> impl Strategy<Value = Name> {
        prop::collection::vec(prop::sample::select(vec![0, 1, b'a', 254, 255]), 0..4)
            .prop_map(|bytes| Name::new(&bytes).unwrap())
    }

    proptest! {
        #[test]
        fn names_are_ordered_bytewise(stem in 0..10usize, a in names(), b in names()) {
            let [a, b] = [a, b].map(|tail| [&vec![1; stem], &tail[..]].concat());
            prop_assert_eq!(Name::new(&a).cmp(&Name::new(&b)), a.cmp(&b));
        }

        #[test]
        fn ranges_hold_what_they_are_named_for(name in names(), other in names(), len in 0..4usize) {
            let len = len.min(name.len());
            let prefixed = NameRange::sharing_prefix(&name, len);
            prop_assert_eq!(prefixed.contains(&other), other.starts_with(&name[..len]));
            prop_assert_eq!(NameRange::only(&name).contains(&other), other == name);
            prop_assert!(NameRange::only(&name).is_single());
        }
    }
}
