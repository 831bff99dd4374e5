//! Where the live parts of small resident packs are, once many have gone to the store as one object, a *bundle*.
//!
//! No extent changes. Files go on pointing into their resident packs, and the shard tells each reader the place in the bundle.
//! To the collector a bundle is a private pack, whose live bytes are those of the parts that are listed here. Those only shrink.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use deputy_proto::{Extent, Ino, PackId, PackRange, Residence, Seq, probe};
use serde::{Deserialize, Serialize};

use super::residents::{Users, add_stand_ins};
use super::swept::{Need, Swept, least};

/// About the memory that each takes.
const PACK_BYTES: usize = 160;
const PART_BYTES: usize = 160;

/// A snapshot writes the head, and then the packs one by one.
#[derive(Clone, Default)]
pub(crate) struct Bundles {
    pub(super) head: Head,
    packs: BTreeMap<PackId, Swept<BundledPack>>,
    memory_bytes: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Head {
    /// No bundle up to this one takes any more parts.
    pub(super) closed: Option<PackId>,
    /// The last pack that was searched for dead parts.
    swept: Option<PackId>,
    /// What the tree was like then, and how many packs have not been searched since it last changed.
    version: (u64, u64),
    unswept: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct BundledPack {
    pub(super) bundle: PackId,
    /// In order. Those that adjoin in the pack do in the bundle too.
    pub(super) parts: Vec<BundledPart>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct BundledPart {
    pub(super) offset: u32,
    pub(super) len: u32,
    pub(super) bundle_offset: u32,
    pub(super) batch: Seq,
    pub(super) users: Users,
}

impl BundledPart {
    /// Takes in `next` if it continues this part, in the pack and in their only file. The batches of both must be past applying.
    /// So a log costs a part for each extent, and not for each sync.
    pub(super) fn absorb(&mut self, next: &BundledPart) -> bool {
        let (&[(ino, first)], &[(next_ino, second)]) = (&self.users[..], &next.users[..]) else {
            return false;
        };
        let follows = (ino, self.offset + self.len, first.end(), first.pack_offset + first.len)
            == (next_ino, next.offset, second.offset, second.pack_offset);
        if follows {
            self.len += next.len;
            self.users = Arc::new(vec![(ino, Extent { len: first.len + second.len, ..first })]);
        }
        follows
    }
}

impl BundledPack {
    fn memory_bytes(&self) -> usize {
        PACK_BYTES + self.parts.iter().map(|it| PART_BYTES + size_of_val(&it.users[..])).sum::<usize>()
    }

    /// Each part, as if a file began with it.
    pub(super) fn extents(&self) -> impl Iterator<Item = Extent> {
        self.parts.iter().map(|it| Extent {
            offset: 0,
            len: it.len,
            pack: self.bundle,
            pack_offset: it.bundle_offset,
        })
    }

    fn locate(&self, PackRange { offset, len, .. }: PackRange) -> Option<PackRange> {
        let parts = &self.parts[self.parts.partition_point(|it| it.offset + it.len <= offset)..];
        let run = parts.chunk_by(|part, next| part.offset + part.len == next.offset).next()?;
        let (skipped, last) = (offset.checked_sub(run[0].offset)?, run.last()?);
        let range = PackRange { pack: self.bundle, offset: run[0].bundle_offset + skipped, len };
        (offset.checked_add(len)? <= last.offset + last.len).then_some(range)
    }
}

impl Bundles {
    /// One that knows only which bundles are `closed`.
    pub(super) fn closed_through(closed: Option<PackId>) -> Bundles {
        Bundles { head: Head { closed, ..Head::default() }, ..Bundles::default() }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(super) fn has(&self, pack: PackId) -> bool {
        self.packs.contains_key(&pack)
    }

    /// `None` unless its pack is in a bundle.
    pub(super) fn read(&self, range: PackRange) -> Option<Residence> {
        Some(self.packs.get(&range.pack)?.get().locate(range).map_or(Residence::Dropped, Residence::Bundled))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (PackId, &Arc<BundledPack>)> {
        self.packs.iter().map(|(&id, pack)| (id, pack.get()))
    }

    pub(super) fn insert(&mut self, id: PackId, pack: Arc<BundledPack>) {
        self.memory_bytes -= self.packs.remove(&id).map_or(0, |it| it.get().memory_bytes());
        if !pack.parts.is_empty() {
            self.memory_bytes += pack.memory_bytes();
            self.packs.insert(id, Swept::new(pack));
        }
    }

    /// The bytes of `batch` that were meant for some files have gone to others.
    pub(super) fn add_stand_ins(&mut self, batch: PackId, stand_ins: &BTreeMap<Ino, Ino>) {
        for (_, pack) in self.packs.iter_mut().filter(|(id, _)| id.session == batch.session) {
            for part in pack.edit().parts.iter_mut().filter(|part| part.batch == batch.batch) {
                add_stand_ins(&mut part.users, stand_ins);
            }
        }
    }

    /// Whether each part has been found live in this `version` of the tree.
    pub(super) fn is_swept(&self, version: (u64, u64)) -> bool {
        self.packs.is_empty() || (self.head.version, self.head.unswept) == (version, 0)
    }

    /// A file has lost bytes of `pack`.
    pub(super) fn on_thinned(&mut self, pack: PackId) {
        self.packs.get_mut(&pack).into_iter().for_each(Swept::doubt);
    }

    /// Some may have died while their bundle was written.
    pub(super) fn sweep_again(&mut self) {
        self.head.unswept = self.packs.len();
    }

    /// Goes on from the last call, and drops the dead among about `count` more parts. Returns their places.
    pub(super) fn sweep(
        &mut self,
        version: (u64, u64),
        count: usize,
        need: impl Fn(PackId, &Users) -> Need,
    ) -> Vec<Extent> {
        if !self.packs.is_empty() && std::mem::replace(&mut self.head.version, version) != version {
            self.sweep_again();
        }
        let (mut seen, mut dropped) = (0, Vec::new());
        let after = |swept: Option<PackId>| (swept.map_or(Unbounded, Excluded), Unbounded);
        let mut later = self.packs.range_mut(after(self.head.swept));
        while seen < count && self.head.unswept > 0 {
            let mut next = later.next();
            if next.is_none() {
                later = self.packs.range_mut(after(None));
                next = later.next();
            }
            let Some((&id, pack)) = next else { break };
            (self.head.swept, self.head.unswept) = (Some(id), self.head.unswept - 1);
            let need = |part: &BundledPart| need(PackId { batch: part.batch, ..id }, &part.users);
            let (parts, least_need) =
                pack.examine(|it| (it.parts.len(), least(it.parts.iter().map(need)).unwrap_or(Need::Used)));
            seen += 1 + parts;
            if least_need == Need::Dead {
                let (pack, is_live) = (pack.get(), |part: &BundledPart| need(part) != Need::Dead);
                probe::reached("dropped bundled bytes that no file has");
                let (live, dead) = pack.parts.iter().cloned().partition(is_live);
                let [live, dead] = [live, dead].map(|parts| BundledPack { bundle: pack.bundle, parts });
                dropped.extend(dead.extents());
                self.insert(id, Arc::new(live));
                later = self.packs.range_mut(after(Some(id)));
            }
        }
        dropped
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{SessionId, ShardId};

    use super::*;

    #[test]
    fn a_range_is_found_only_if_adjoining_parts_have_all_of_it() {
        let (bundle, pack) = (
            PackId::bundle(ShardId(0), 1, 0),
            PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) },
        );
        let part = |(offset, len, bundle_offset)| BundledPart {
            offset,
            len,
            bundle_offset,
            batch: Seq(1),
            users: Users::default(),
        };
        let bundled =
            BundledPack { bundle, parts: [(10, 10, 100), (20, 5, 110), (30, 5, 115)].map(part).into() };
        let ranges = [(10, 15), (22, 3), (31, 4), (9, 2), (20, 6), (25, 6), (35, 1), (30, u32::MAX)];
        assert_eq!(
            ranges.map(|(offset, len)| Some(bundled.locate(PackRange { pack, offset, len })?.offset)),
            [Some(100), Some(112), Some(116), None, None, None, None, None]
        );
    }
}
