//! Limits on what a tree may hold.
//!
//! A quota is a hidden attribute of its *top* directory, whose number is its id. Each inode is *charged* to all the tops
//! above it, which a new inode learns from its directory. Each shard keeps an *account* of what is charged to each top there.

use std::iter::Sum;
use std::ops::{Add, Neg, Sub};

use serde::{Deserialize, Serialize};
use triomphe::Arc;

use crate::{Attr, Ino, Kind, Name, Xattrs};

/// The most accounts in one answer, and the most names that one query may ask for.
pub const MAX_ACCOUNTS: usize = 4096;
/// The most quotas that may lie one within the other.
pub const MAX_NESTED_QUOTAS: usize = 16;

/// Files of any kind, and the sum of the sizes of the regular ones. Or a change of those. No sum of sizes overflows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub files: i128,
    pub bytes: i128,
}

impl Amount {
    pub const NOTHING: Amount = Amount { files: 0, bytes: 0 };
    pub const FILE: Amount = Amount { files: 1, bytes: 0 };

    /// What an inode counts for in an account.
    pub fn of(attr: &Attr) -> Amount {
        if attr.nlink == 0 { Amount::NOTHING } else { Amount::taken_by(attr) }
    }

    /// The same, whether or not it has a name.
    pub fn taken_by(attr: &Attr) -> Amount {
        Amount { files: 1, bytes: if attr.kind == Kind::File { attr.size.into() } else { 0 } }
    }

    #[must_use]
    pub fn combine(self, other: Amount, each: impl Fn(i128, i128) -> i128) -> Amount {
        Amount { files: each(self.files, other.files), bytes: each(self.bytes, other.bytes) }
    }
}

impl Add for Amount {
    type Output = Amount;

    fn add(self, other: Amount) -> Amount {
        self.combine(other, i128::add)
    }
}

impl Sub for Amount {
    type Output = Amount;

    fn sub(self, other: Amount) -> Amount {
        self.combine(other, i128::sub)
    }
}

impl Neg for Amount {
    type Output = Amount;

    fn neg(self) -> Amount {
        Amount::NOTHING - self
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Amount>>(all: I) -> Amount {
        all.fold(Amount::NOTHING, Amount::add)
    }
}

/// `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub files: Option<u64>,
    pub bytes: Option<u64>,
}

impl Quota {
    const XATTR: &[u8] = b"deputy.quota";
    const COUNTING_XATTR: &[u8] = b"deputy.counting";
    /// Enough for a client to go on at full speed while a batch is saved.
    const MIN_MARGIN: Amount = Amount { files: 1 << 10, bytes: 16 << 20 };
    const MAX_MARGIN: Amount = Amount { files: 1 << 14, bytes: 256 << 20 };
    const MARGINS_PER_LIMIT: i128 = 8;

    /// The quota of the directory that has these.
    #[inline]
    pub fn of(xattrs: &Xattrs) -> Option<Quota> {
        postcard::from_bytes(xattrs.get(Quota::XATTR)?).ok()
    }

    /// What may be added to a tree that has `used` so much. It is negative past a limit, and vast without one.
    pub fn room(&self, used: Amount) -> Amount {
        let [files, bytes] = [self.files, self.bytes].map(|limit| limit.map_or(i128::MAX / 2, i128::from));
        Amount { files, bytes } - used
    }

    /// A client adds no more to the tree while it has added this much that the accounts have yet to show it.
    pub fn margin(&self) -> Amount {
        let limit = self.room(Amount::NOTHING);
        let share = limit.combine(Quota::MAX_MARGIN, |limit, most| match u64::try_from(limit) {
            Ok(_) => most.min(limit / Quota::MARGINS_PER_LIMIT),
            Err(_) => limit,
        });
        share.combine(Quota::MIN_MARGIN, i128::max)
    }
}

impl Xattrs {
    /// Whether inodes below may be charged to this directory, though it has no quota yet.
    pub fn is_counting(&self) -> bool {
        self.get(Quota::COUNTING_XATTR).is_some()
    }

    #[must_use]
    pub fn with_counting(self) -> Xattrs {
        self.with(Quota::COUNTING_XATTR, Some(true))
    }

    /// That ends any counting.
    #[must_use]
    pub fn with_quota(self, quota: Option<Quota>) -> Xattrs {
        // Padded, so that changing it takes no room, which full servers would refuse.
        let padding = |it: &Quota| vec![0u8; size_of::<Quota>() - crate::encode(it).len()];
        self.with(Quota::COUNTING_XATTR, None::<bool>).with(Quota::XATTR, quota.map(|it| (it, padding(&it))))
    }
}

/// The tops above an inode, outermost first. Clones share them, and having none takes no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Charge(Option<Arc<Vec<Ino>>>);

impl Charge {
    #[inline]
    pub fn tops(&self) -> &[Ino] {
        self.0.as_ref().map_or(&[], |tops| tops)
    }

    /// The tops that only one of the two has.
    #[inline]
    pub fn difference<'a>(&'a self, other: &'a Charge) -> impl Iterator<Item = &'a Ino> {
        let both = self.tops().iter().chain(other.tops());
        both.filter(|top| self.tops().contains(top) != other.tops().contains(top))
    }

    /// That of the entries of `dir`, which has this one and these `xattrs`.
    #[inline]
    #[must_use]
    pub fn below(&self, dir: Ino, xattrs: &Xattrs) -> Charge {
        match Quota::of(xattrs) {
            Some(_) if self.tops().len() < MAX_NESTED_QUOTAS => {
                Charge(Some(Arc::new([self.tops(), &[dir]].concat())))
            }
            _ => self.clone(),
        }
    }
}

/// What one shard knows of a quota, or all together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub top: Ino,
    pub used: Amount,
    /// Only the top's shard knows that.
    pub quota: Option<Quota>,
}

/// Where an inode is, as far as that is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// For a directory.
    pub parent: Option<Ino>,
    /// For a directory, that of its entries.
    pub charge: Charge,
    /// Of the children that were asked about.
    pub names: Vec<(Ino, Name)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_margin_is_an_eighth_of_the_limit_within_bounds() {
        let margin = |files, bytes| Quota { files: Some(files), bytes: Some(bytes) }.margin();
        assert_eq!(margin(0, 0), Amount { files: 1024, bytes: 16 << 20 });
        assert_eq!(margin(80_000, 1 << 30), Amount { files: 10_000, bytes: 128 << 20 });
        assert_eq!(margin(u64::MAX, u64::MAX), Amount { files: 16_384, bytes: 256 << 20 });
        assert!(Quota::default().margin().bytes > u64::MAX.into());
    }

    #[test]
    fn every_quota_takes_the_same_room() {
        let largest = Quota { files: Some(u64::MAX), bytes: Some(u64::MAX) };
        let [small, large] = [Quota::default(), largest].map(|it| Xattrs::default().with_quota(Some(it)));
        assert_eq!((small.bytes(), Quota::of(&large)), (large.bytes(), Some(largest)));
    }
}
