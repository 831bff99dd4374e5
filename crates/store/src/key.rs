//! Keys: one for each try at writing a pack. No I/O happens here.
//!
//! **No key is written twice.** A store may let a second write replace the first, and then drop both because the second's
//! sender has hung up. So a pack is the set of its *tries*, and whatever writes it again adds one.
//!
//! A pack's bytes never change, so any try will do for reading. But one that the store has not confirmed may appear late, or
//! be seen and then vanish, and no listing tells which those are. Hence two rules:
//!
//! - A batch or a log entry names a pack only once the store has confirmed a try of it to that writer.
//! - A try of a live pack is deleted only by a writer with a confirmed try of its own that *outranks* it, and has all that
//!   files need of it; or by its own writer, if that has given it up unconfirmed.
//!
//! So the highest confirmed try with a live block is never deleted, whoever else is writing, deleting or crashing. None of
//! that rests on a log, so it holds after an override too.
//!
//! A shared pack is written with a *mirror*, a second try in another lane, so that no one object holds a new file's only bytes.

use std::fmt;
use std::hash::{BuildHasher, RandomState};

use deputy_proto::{PackId, ShardId};

use crate::backend::{SCRATCH, dir_name, pack_name, pack_named};

/// What follows a pack's name in that of the directory with its later tries.
pub(crate) const TRIES: &str = ".tries";
/// What stands between a mirror's own lane and its pack's name. Builds of format 10 take that for no pack, and leave it alone.
const MIRROR_OF: char = '_';
/// A mirror is so many lanes on. Whether a service deals its prefixes out in turn or in ranges, that is mostly on another node.
const MIRROR_DISTANCE: u8 = 5;

/// Tells the tries of one pack apart. The greater outranks the lesser.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TryId {
    generation: u32,
    nonce: u64,
}

impl TryId {
    /// Its key is the pack's own name, so a reader needs no listing. Most packs have no other.
    pub const FIRST: TryId = TryId { generation: 0, nonce: 0 };
    /// It needs no listing either, and every later try outranks it.
    pub const MIRROR: TryId = TryId { generation: 0, nonce: 1 };

    /// One that outranks this. No other writer may have that `nonce`.
    #[must_use]
    pub fn successor(self, nonce: u64) -> TryId {
        TryId { generation: self.generation.saturating_add(1), nonce }
    }

    fn named(name: &str) -> Option<TryId> {
        let (generation, nonce) = name.split_once('-')?;
        let (generation, nonce) = (generation.parse().ok()?, u64::from_str_radix(nonce, 16).ok()?);
        Some(TryId { generation, nonce }).filter(|id| generation > 0 && id.to_string() == name)
    }
}

/// Names sort by rank. So a listing in pages, which passes a try after it has been deleted, has yet to meet the one that outranks it.
impl fmt::Display for TryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}-{:016x}", self.generation, self.nonce)
    }
}

/// One object in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub pack: PackId,
    pub id: TryId,
}

impl Key {
    pub fn first(pack: PackId) -> Key {
        Key { pack, id: TryId::FIRST }
    }

    /// Only a shared pack in a lane has one.
    pub fn mirror(pack: PackId) -> Option<Key> {
        pack.lane().map(|_| Key { pack, id: TryId::MIRROR })
    }

    pub fn is_first(self) -> bool {
        self.id == TryId::FIRST
    }

    pub fn is_mirror(self) -> bool {
        self.id == TryId::MIRROR
    }

    /// Whether readers need a listing to find it.
    pub fn is_later(self) -> bool {
        self.id > TryId::MIRROR
    }

    /// Whether the writer of this try, once it is confirmed, may delete `other`.
    pub fn outranks(self, other: Key) -> bool {
        self.pack == other.pack && self.id > other.id
    }

    /// Its path below its shard's directory.
    pub fn name(self) -> String {
        match (self.id, self.pack.lane()) {
            (TryId::FIRST, _) => pack_name(self.pack),
            (TryId::MIRROR, Some(lane)) => {
                let prefix = PackId::LANE_PREFIXES[usize::from((lane + MIRROR_DISTANCE) % PackId::LANES)];
                format!("{prefix}{MIRROR_OF}{}", pack_name(self.pack))
            }
            _ => format!("{}/{}", tries_dir(self.pack), self.id),
        }
    }

    pub(crate) fn named(shard: ShardId, name: &str) -> Option<Key> {
        if let Some((_, original)) = name.split_once(MIRROR_OF) {
            return Key::mirror(pack_named(shard, original)?).filter(|key| key.name() == name);
        }
        let Some((dir, id)) = name.split_once('/') else { return pack_named(shard, name).map(Key::first) };
        Some(Key { pack: pack_named(shard, dir.strip_suffix(TRIES)?)?, id: TryId::named(id)? })
    }
}

/// Its path in the store.
impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", dir_name(self.pack.shard), self.name())
    }
}

pub(crate) fn tries_dir(pack: PackId) -> String {
    pack_name(pack) + TRIES
}

/// A key that has never been sent. Nothing is written without one, and a write uses it up, however that ends.
pub struct NewKey(Key);

impl NewKey {
    /// Only for whoever has given `pack` its name, and only once.
    pub fn first(pack: PackId) -> NewKey {
        NewKey(Key::first(pack))
    }

    /// Likewise.
    pub fn mirror(pack: PackId) -> Option<NewKey> {
        Key::mirror(pack).map(NewKey)
    }

    /// One that outranks the first try, and those in `known`.
    pub fn later(pack: PackId, known: &[Key]) -> NewKey {
        let highest = known.iter().map(|key| key.id).max().unwrap_or_default();
        NewKey(Key { pack, id: highest.successor(nonce()) })
    }

    /// That of a [token](crate::tokens), which is a nonce.
    pub fn token(token: u64) -> NewKey {
        NewKey::with_nonce(SCRATCH, token)
    }

    pub(crate) fn with_nonce(pack: PackId, nonce: u64) -> NewKey {
        NewKey(Key { pack, id: TryId::FIRST.successor(nonce) })
    }

    pub fn key(&self) -> Key {
        self.0
    }
}

pub(crate) fn nonce() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Seq, SessionId};

    use super::*;

    const PACK: PackId = PackId { shard: ShardId(1), session: SessionId(2), batch: Seq(3) };

    #[test]
    fn a_first_try_has_the_packs_own_name_and_later_names_sort_by_rank() {
        let mut keys = vec![Key::first(PACK.remainder())];
        (0..12).for_each(|_| keys.push(NewKey::later(PACK.remainder(), &keys).key()));
        assert_eq!(keys[0].to_string(), "1/2-3r");
        assert!(keys.is_sorted_by(|low, high| high.outranks(*low) && high.name() > low.name()));
        assert!(keys.iter().all(|&key| Key::named(PACK.shard, &key.name()) == Some(key)));
    }

    #[test]
    fn a_mirror_is_in_another_lane_under_a_name_that_is_no_packs() {
        for lane in 0..PackId::LANES {
            let mirror = Key::mirror(PackId::in_lane(2, 1000, lane)).unwrap();
            assert!(crate::backend::lane_of(PackId::SHARED, &mirror.name()).is_some_and(|it| it != lane));
            assert_eq!(Key::named(PackId::SHARED, &mirror.name()), Some(mirror));
            assert_eq!(pack_named(PackId::SHARED, &mirror.name()), None);
            assert!(NewKey::later(mirror.pack, &[]).key().outranks(mirror));
        }
        assert_eq!((Key::mirror(PACK), Key::named(PackId::SHARED, "b_a2-1000")), (None, None));
    }

    #[test]
    fn what_is_not_named_exactly_like_a_try_is_none() {
        let id = "0000000001-00000000000000ab";
        assert!(Key::named(PACK.shard, &format!("2-3.tries/{id}")).is_some());
        let others = [format!("2-3/{id}"), format!("2-3.tries/{id}#1"), format!("2-3.tries/x/{id}")];
        let short =
            ["2-3.tries", "2-3.tries/1-ab", "2-3.tries/0000000000-0000000000000000"].map(String::from);
        others.into_iter().chain(short).for_each(|it| assert_eq!(Key::named(PACK.shard, &it), None, "{it}"));
    }
}
