//! A name as a key of a large ordered map.

use deputy_proto::Name;
use serde::{Deserialize, Serialize};

const HEAD_BYTES: usize = 15;

/// Ordered as its name is. It takes half the room, and most comparisons take one instruction: a shard searches the names of a
/// busy directory about ten times for each file.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Name", into = "Name")]
pub(crate) struct Bound {
    /// The first bytes, padded with zeros, and then how many there are.
    head: [u64; 2],
    /// All of the name, if that is longer.
    long: Option<Box<Name>>,
}

impl Bound {
    #[inline]
    pub(crate) fn first_word(&self) -> u64 {
        self.head[0]
    }
}

impl From<&Name> for Bound {
    #[inline]
    fn from(name: &Name) -> Bound {
        let (mut bytes, len) = ([0; HEAD_BYTES + 1], name.len().min(HEAD_BYTES));
        bytes[..len].copy_from_slice(&name[..len]);
        bytes[HEAD_BYTES] = len as u8;
        let head = u128::from_be_bytes(bytes);
        Bound {
            head: [(head >> 64) as u64, head as u64],
            long: (name.len() > len).then(|| Box::new(name.clone())),
        }
    }
}

impl From<Name> for Bound {
    fn from(name: Name) -> Bound {
        Bound::from(&name)
    }
}

impl From<&Bound> for Name {
    fn from(Bound { head: [high, low], long }: &Bound) -> Name {
        let bytes = (u128::from(*high) << 64 | u128::from(*low)).to_be_bytes();
        let short = || Name::new(&bytes[..bytes[HEAD_BYTES].into()]).expect("it is short");
        long.as_deref().cloned().unwrap_or_else(short)
    }
}

impl From<Bound> for Name {
    fn from(bound: Bound) -> Name {
        Name::from(&bound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_keep_their_names_and_their_order() {
        let tails: [&[u8]; 6] = [b"", b"\0", b"\0\0", b"\0a", b"a", b"\xff"];
        let names =
            (0..18).flat_map(|len| tails.map(|tail| Name::new(&[&vec![b'a'; len], tail].concat()).unwrap()));
        let names = Vec::from_iter(names);
        for a in &names {
            assert_eq!(Name::from(Bound::from(a)), *a);
            assert!(names.iter().all(|b| Bound::from(a).cmp(&Bound::from(b)) == a.cmp(b)));
        }
    }
}
