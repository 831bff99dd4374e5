//! The bulk of a large answer, which goes ahead of it in parts.
//!
//! The client starts a copy for its query, empty, and each part edits that. The answer then leaves its own bulk out. So the
//! parts promise nothing, and any other message may pass between them: all that counts is where the answer comes.

use serde::{Deserialize, Serialize};

use crate::{Body, Entries, Extents, Name};

/// About the most that a reply carries of entries or extents.
pub const PART_BYTES: usize = 1 << 20;
/// Comparing an item counts for this fraction of sending it, so that a part with few changes is bounded work too.
const COMPARISONS_PER_ITEM: usize = 8;

/// A directory's entries or a file's extents. Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bulk {
    pub(crate) entries: Entries,
    extents: Extents,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    removed: Bulk,
    added: Bulk,
}

/// The parts that turn one bulk into another. All removals come before the first addition.
#[derive(Default)]
pub struct Parts {
    from: Bulk,
    to: Bulk,
    removals: Cursor,
    additions: Cursor,
}

/// Where a pass through a bulk goes on, unless it has ended.
#[derive(Default)]
struct Cursor {
    name: Option<Name>,
    offset: Option<u64>,
}

impl Cursor {
    fn start() -> Cursor {
        Cursor { name: Some(Name::default()), offset: Some(0) }
    }

    fn has_ended(&self) -> bool {
        self.name.is_none() && self.offset.is_none()
    }
}

impl Part {
    pub fn is_empty(&self) -> bool {
        self.wire_bytes() == 0
    }

    pub fn wire_bytes(&self) -> usize {
        self.removed.wire_bytes() + self.added.wire_bytes()
    }
}

impl Bulk {
    pub fn of(mut body: Body) -> Bulk {
        let mut bulk = Bulk::default();
        bulk.swap_with_body(&mut body);
        bulk
    }

    pub fn wire_bytes(&self) -> usize {
        self.entries.wire_bytes() + self.extents.wire_bytes()
    }

    pub fn apply(&mut self, Part { removed, added }: &Part) {
        removed.entries.iter().for_each(|(name, _)| _ = self.entries.remove(name));
        removed.extents.iter().for_each(|extent| self.extents.clear(extent.offset..extent.end()));
        self.entries.extend(added.entries.iter());
        added.extents.iter().for_each(|extent| self.extents.insert(extent));
    }

    pub(crate) fn swap_with_body(&mut self, body: &mut Body) {
        match body {
            Body::Dir { entries, .. } => std::mem::swap(&mut self.entries, entries),
            Body::File(extents) => std::mem::swap(&mut self.extents, extents),
            Body::Symlink(_) | Body::Special => {}
        }
    }

    /// What `other` lacks of it, from `cursor` on, and for as long as there is `room`.
    fn missing_from(&self, other: &Bulk, cursor: &mut Cursor, room: &mut usize) -> Bulk {
        let mut spend = |bytes: usize, is_missing: bool| {
            let has_room = *room > 0;
            *room = room.saturating_sub(if is_missing { bytes } else { bytes / COMPARISONS_PER_ITEM });
            has_room
        };
        let mut missing = Bulk::default();
        if let Some(start) = cursor.name.take() {
            for (name, target) in self.entries.unshared_from(&other.entries, &start) {
                let is_missing = other.entries.get(name) != Some(target);
                if !spend(Entries::wire_bytes_of(name), is_missing) {
                    cursor.name = Some(Name::new(name).expect("it is an entry's"));
                    break;
                }
                missing.entries.extend(is_missing.then_some((name, target)));
            }
        }
        if let Some(start) = cursor.offset.take() {
            for extent in self.extents.unshared_from(&other.extents, start) {
                let is_missing =
                    other.extents.overlapping(extent.offset..extent.end()).next() != Some(extent);
                if !spend(Extents::EXTENT_BYTES, is_missing) {
                    cursor.offset = Some(extent.offset);
                    break;
                }
                if is_missing {
                    missing.extents.insert(extent);
                }
            }
        }
        missing
    }
}

impl Parts {
    /// Goes on to `next`, from where the parts so far have led. They must be [done](Self::are_done).
    pub fn aim_at(&mut self, next: Bulk) {
        assert!(self.are_done());
        self.from = std::mem::replace(&mut self.to, next);
        (self.removals, self.additions) = (Cursor::start(), Cursor::start());
    }

    pub fn are_done(&self) -> bool {
        self.removals.has_ended() && self.additions.has_ended()
    }

    /// It takes about so many `bytes` at most, give or take one item.
    pub fn next_part(&mut self, bytes: usize) -> Part {
        let room = &mut bytes.max(1);
        let removed = self.from.missing_from(&self.to, &mut self.removals, room);
        let added = self.to.missing_from(&self.from, &mut self.additions, room);
        Part { removed, added }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Extent, Ino, Kind, PackId, Seq, SessionId, ShardId, Target, decode, encode};

    fn edit(bulk: &mut Bulk, (key, len, version): (u64, u32, u64)) {
        let name = format!("{key:0250}");
        let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(version) };
        if version == 0 {
            bulk.entries.remove(name.as_bytes());
            bulk.extents.clear(key..key + u64::from(len));
        } else {
            bulk.entries.insert(name.as_bytes(), Target { ino: Ino(version), kind: Kind::File });
            bulk.extents.put(Extent { offset: key, len, pack, pack_offset: key as u32 });
        }
    }

    /// Returns how many parts it took.
    fn follow(copy: &mut Bulk, parts: &mut Parts, original: &Bulk, bytes: usize) -> usize {
        parts.aim_at(original.clone());
        let sent = std::iter::from_fn(|| (!parts.are_done()).then(|| encode(&parts.next_part(bytes))));
        sent.inspect(|part| assert!(part.len() < bytes + 300))
            .inspect(|part| copy.apply(&decode(part).unwrap()))
            .count()
    }

    #[test]
    fn a_few_changes_to_a_large_bulk_take_one_part() {
        let (mut original, mut copy, mut parts) = Default::default();
        (0..5000).for_each(|key| edit(&mut original, (2 * key, 1, 1)));
        assert!(follow(&mut copy, &mut parts, &original, 10_000) > 100);
        [(0, 1, 0), (4001, 1, 2), (9000, 3, 3)].into_iter().for_each(|it| edit(&mut original, it));
        assert_eq!(follow(&mut copy, &mut parts, &original, 10_000), 1);
        assert!(copy == original);
    }

    proptest! {
        #[test]
        fn a_copy_follows_any_changes_in_parts_of_any_size(
            rounds in prop::collection::vec(prop::collection::vec((0..900u64, 1..9u32, 0..3u64), 0..500), 1..4),
            bytes in 0..3000usize,
        ) {
            let (mut original, mut copy, mut parts) = Default::default();
            for edits in rounds {
                edits.into_iter().for_each(|it| edit(&mut original, it));
                follow(&mut copy, &mut parts, &original, bytes);
                prop_assert!(copy == original && copy.extents.bytes() == original.extents.bytes());
            }
        }
    }
}
