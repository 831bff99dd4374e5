//! The hidden attribute that has the cluster remove a tree, and the name that a tree has while it is being removed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Change, Ino, Kind, Name, Place, Timestamp, Xattrs};

/// Has the cluster remove a job's tree. It is a hidden attribute of the top, and outlasts the claim.
///
/// The time is counted in *laps*, each by one server's clock. A change of leaders loses only the lap that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// Where the job has made the tree.
    pub place: Place,
    pub keep: Duration,
    /// When the current lap ends. The first begins once the job has ended, or been evicted.
    pub due: Option<Timestamp>,
    /// Tells the clock that has set that from all others, since clocks need not agree.
    /// Once the removal has begun, it is the salt of the tree's [name](Expiry::aside).
    pub clock: [u8; 8],
    /// Whether the removal has begun.
    pub has_struck: bool,
    /// How many seconds of `keep` the earlier laps have counted. It is stored in the padding.
    #[serde(skip)]
    pub spent_secs: u32,
    /// Who has set it, and so may cancel it besides root. It is stored after the padding, where older ones end.
    #[serde(skip)]
    pub user: u32,
    /// The user whose job root has set it for. It is stored last, if there is one.
    #[serde(skip)]
    pub on_behalf_of: Option<u32>,
}

impl Expiry {
    const XATTR: &[u8] = b"deputy.expiry";
    /// Each lap costs a change of the top.
    const LAPS: u32 = 8;
    const SHORTEST_LAP_SECS: u64 = 5;
    const LONGEST_LAP_SECS: u64 = 3600;

    /// One whose time has yet to begin.
    pub fn new(place: Place, keep: Duration, user: u32) -> Expiry {
        let (due, clock) = (None, [0; 8]);
        Expiry { place, keep, due, clock, has_struck: false, spent_secs: 0, user, on_behalf_of: None }
    }

    pub fn of(xattrs: &Xattrs) -> Option<Expiry> {
        let (expiry, rest) = postcard::take_from_bytes::<Expiry>(xattrs.get(Expiry::XATTR)?).ok()?;
        let Ok(((padding, user), rest)) = postcard::take_from_bytes::<(&[u8], u32)>(rest) else {
            return Some(expiry);
        };
        let spent_secs = padding.first_chunk().copied().map_or(0, u32::from_le_bytes);
        Some(Expiry { spent_secs, user, on_behalf_of: postcard::from_bytes(rest).ok(), ..expiry })
    }

    /// Unless this is root, only that user's directories are emptied.
    pub fn remover(&self) -> u32 {
        self.on_behalf_of.unwrap_or(self.user)
    }

    /// Whether a directory that belongs to `owner` may be emptied. Root has named the top itself.
    pub fn may_empty(&self, owner: u32, is_top: bool) -> bool {
        [0, owner].contains(&self.remover()) || is_top && self.user == 0
    }

    fn unspent(&self) -> Duration {
        self.keep.saturating_sub(Duration::from_secs(self.spent_secs.into()))
    }

    /// None of its time has been counted.
    #[must_use]
    pub fn restarted(self) -> Expiry {
        Expiry { due: None, spent_secs: 0, ..self }
    }

    /// The length of the current lap.
    pub fn lap(&self) -> Duration {
        let secs = (self.keep / Self::LAPS).as_secs().clamp(Self::SHORTEST_LAP_SECS, Self::LONGEST_LAP_SECS);
        self.unspent().min(Duration::from_secs(secs))
    }

    /// How much of the time is left when the current lap ends.
    pub fn left_after_lap(&self) -> Duration {
        self.unspent() - self.lap()
    }

    /// Where the tree of `top` in `dir` is while it is being removed. Its name has a `salt` only if the plain one was taken.
    pub fn aside(dir: Ino, top: Ino, salt: Option<[u8; 8]>) -> Place {
        let salt = salt.map(|it| format!("-{:016x}", u64::from_le_bytes(it))).unwrap_or_default();
        Place {
            dir,
            name: Name::new(format!(".deputy-expired-{top}{salt}").as_bytes()).expect("it is short"),
        }
    }
}

impl Xattrs {
    #[must_use]
    pub fn with_expiry(self, expiry: Option<&Expiry>) -> Xattrs {
        let stored = expiry.map(|it| {
            // Padded, so that counting the time takes no room, which full servers would refuse. That leaves five bytes at least.
            let mut padding = it.spent_secs.to_le_bytes().to_vec();
            padding.resize(size_of_val(&it.due) - crate::encode(&it.due).len(), 0);
            let mut bytes = crate::encode(&(it, padding, it.user));
            bytes.extend(it.on_behalf_of.iter().flat_map(crate::encode));
            bytes.into()
        });
        self.with_bytes(Expiry::XATTR, stored)
    }
}

impl Change {
    /// Whether it gives a tree the name that it is removed under. A full shard takes that, since it would otherwise stay full.
    pub fn sets_aside(&self) -> bool {
        let Change::Rename { from, to, target, .. } = self else { return false };
        let salted = Expiry::aside(from.dir, target.ino, Some([0; 8]));
        let plain = Expiry::aside(from.dir, target.ino, None);
        target.kind == Kind::Dir
            && to.dir == from.dir
            && to.name.starts_with(&plain.name)
            && to.name.len() <= salted.name.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept_for(secs: u64) -> Expiry {
        Expiry::new(Place { dir: Ino::ROOT, name: Name::new(b"job").unwrap() }, Duration::from_secs(secs), 0)
    }

    #[test]
    fn counting_the_time_takes_no_room_and_keeps_the_users() {
        for on_behalf_of in [None, Some(1000)] {
            let new = Expiry { on_behalf_of, ..kept_for(60) };
            let late = Expiry { due: Some(Timestamp(i64::MAX)), spent_secs: u32::MAX, ..new.clone() };
            let [first, last] = [&new, &late].map(|it| Xattrs::default().with_expiry(Some(it)));
            assert_eq!(first.bytes(), last.bytes());
            assert_eq!([Expiry::of(&first), Expiry::of(&last)], [Some(new), Some(late)]);
        }
    }

    #[test]
    fn a_lap_is_an_eighth_of_the_time_within_bounds() {
        let laps = [0, 3, 20, 800, 30 * 86_400].map(|secs| kept_for(secs).lap().as_secs());
        assert_eq!(laps, [0, 3, 5, 100, 3600]);
    }
}
