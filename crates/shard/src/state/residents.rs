//! The [resident](deputy_proto::Resident) packs of a shard.
//!
//! A pack grows by a *part* for each batch until it closes. After that its live part only shrinks, so any leader may
//! write it to the object store at any time, and a late try does no harm. A part knows which files were pointed
//! at it. No others ever will be, so finding that it is dead takes no walk.
//!
//! An override can bring a dead part back to life, so nothing but its own bytes may ever be stored in its place. Those
//! that share a block with a live part, or with the end of an open pack, stay as *filler*. All others become holes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::probe;
use deputy_proto::{
    BLOCK_BYTES, Extent, FULL_RESIDENT_PACK, Ino, Instant, MAX_RESIDENT_BYTES, PackId, PackRange, Residence,
    Resident, Seq, SessionId,
};
use serde::{Deserialize, Serialize};

use super::swept::{Need, Swept, least};

/// About the memory that each takes, beyond its bytes.
const PACK_BYTES: usize = 256;
const PART_BYTES: usize = 160;

/// Serialising it leaves out the packs, which a snapshot writes one by one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Residents {
    #[serde(skip)]
    packs: BTreeMap<PackId, Swept<Pack>>,
    #[serde(skip)]
    by_closing: BTreeSet<(Instant, PackId)>,
    #[serde(skip)]
    memory_bytes: usize,
    /// The last pack that was searched for dead parts.
    swept: Option<PackId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pack {
    closes_at: Instant,
    len: u32,
    /// In order. The gaps are those that have been dropped.
    parts: Vec<Part>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(super) offset: u32,
    pub(super) bytes: Bytes,
    is_filler: bool,
    pub(super) batch: Seq,
    pub(super) users: Users,
}

/// The files that were pointed at a part.
pub(super) type Users = Arc<Vec<(Ino, Extent)>>;

pub(super) fn add_stand_ins(users: &mut Users, stand_ins: &BTreeMap<Ino, Ino>) {
    for (ino, _) in Arc::make_mut(users) {
        *ino = *stand_ins.get(ino).unwrap_or(ino);
    }
}

impl Part {
    pub(super) fn new(resident: &Resident, batch: Seq, users: Vec<(Ino, Extent)>) -> Part {
        let (offset, bytes) = (resident.offset, resident.bytes.clone());
        Part { offset, bytes, is_filler: false, batch, users: users.into() }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        PART_BYTES + self.bytes.len() + size_of_val(&self.users[..])
    }

    fn end(&self) -> u32 {
        self.offset + self.bytes.len() as u32
    }
}

impl Pack {
    fn memory_bytes(&self) -> usize {
        PACK_BYTES + self.parts.iter().map(Part::memory_bytes).sum::<usize>()
    }

    fn read(&self, offset: u32, len: u32) -> Option<Bytes> {
        let (mut bytes, len) = (Vec::new(), len as usize);
        for part in &self.parts[self.parts.partition_point(|it| it.end() <= offset)..] {
            let rest = &part.bytes[(offset + bytes.len() as u32).checked_sub(part.offset)? as usize..];
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
            if bytes.len() == len {
                return Some(bytes.into());
            }
        }
        None
    }

    /// The live parts, with filler between them.
    fn needed_parts(&self, is_open: bool, is_live: impl Fn(&Part) -> bool) -> Vec<Part> {
        let (mut parts, mut end) = (Vec::new(), 0);
        for part in self.parts.iter().filter(|it| !it.is_filler && is_live(it)) {
            parts.extend(self.filler(end..part.offset).chain([part.clone()]));
            end = part.end();
        }
        if is_open {
            parts.extend(self.filler(end..self.len));
        }
        parts
    }

    /// All of `gap` but its whole blocks.
    fn filler(&self, gap: Range<u32>) -> impl Iterator<Item = Part> {
        let hole = gap.start.next_multiple_of(BLOCK_BYTES)..gap.end / BLOCK_BYTES * BLOCK_BYTES;
        let hole = if hole.is_empty() { gap.end..gap.end } else { hole };
        [gap.start..hole.start, hole.end..gap.end].into_iter().filter(|it| !it.is_empty()).filter_map(|it| {
            let bytes = self.read(it.start, it.end - it.start)?;
            Some(Part { offset: it.start, bytes, is_filler: true, batch: Seq(0), users: Arc::default() })
        })
    }
}

impl Residents {
    pub(crate) fn len(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn count(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn has(&self, pack: PackId) -> bool {
        self.packs.contains_key(&pack)
    }

    pub(crate) fn has_any_of(&self, session: SessionId) -> bool {
        let Some(&PackId { shard, .. }) = self.packs.keys().next() else { return false };
        let pack = |batch| PackId { shard, session, batch: Seq(batch) };
        self.packs.range(pack(0)..=pack(u64::MAX)).next().is_some()
    }

    /// The bytes of `batch` that were meant for some files have gone to others.
    pub(super) fn add_stand_ins(&mut self, batch: PackId, stand_ins: &BTreeMap<Ino, Ino>) {
        for (_, pack) in self.packs.iter_mut().filter(|(id, _)| id.session == batch.session) {
            for part in pack.edit().parts.iter_mut().filter(|part| part.batch == batch.batch) {
                add_stand_ins(&mut part.users, stand_ins);
            }
        }
    }

    /// Each with the time at which it closes and the memory that it takes, the earliest first.
    pub(crate) fn by_closing(&self) -> impl Iterator<Item = (PackId, Instant, usize)> {
        self.by_closing.iter().map(|&(at, id)| (id, at, self.packs[&id].get().memory_bytes()))
    }

    pub(crate) fn read(&self, PackRange { pack, offset, len }: PackRange) -> Residence {
        let Some(pack) = self.pack(pack) else { return Residence::Shelved };
        pack.read(offset, len).map_or(Residence::Dropped, Residence::Here)
    }

    /// The same, for a reader that may go on to other files: from the start of the first part, and as far beyond the end as
    /// one batch may bring. Returns the range that was read.
    pub(crate) fn read_around(&self, range: PackRange) -> (PackRange, Residence) {
        let parts = self.pack(range.pack).map_or(&[][..], |pack| &pack.parts);
        let parts = &parts[parts.partition_point(|it| it.end() <= range.offset)..];
        let limit = range.offset.saturating_add(range.len).saturating_add(MAX_RESIDENT_BYTES);
        let run = parts.chunk_by(|part, next| part.end() == next.offset).next().unwrap_or_default();
        let wider = run.first().zip(run.last()).map(|(first, last)| PackRange {
            offset: first.offset,
            len: last.end().min(limit).saturating_sub(first.offset),
            ..range
        });
        let range = wider.filter(|it| it.locate(range).is_some()).unwrap_or(range);
        (range, self.read(range))
    }

    /// The live parts of a closed pack, and their filler.
    pub(super) fn contents(&self, pack: PackId, is_live: impl Fn(&Part) -> bool) -> Vec<Resident> {
        let parts = self.packs[&pack].get().needed_parts(false, is_live);
        parts.into_iter().map(|Part { offset, bytes, .. }| Resident { pack, offset, bytes }).collect()
    }

    /// Those that are not filler, in order.
    pub(super) fn parts(&self, pack: PackId) -> impl Iterator<Item = &Part> {
        self.pack(pack).into_iter().flat_map(|pack| &pack.parts).filter(|part| !part.is_filler)
    }

    pub(super) fn begin(&mut self, now: Instant, pack: PackId, open_for: Duration) {
        self.insert(pack, Arc::new(Pack { closes_at: now + open_for, len: 0, parts: Vec::new() }));
    }

    /// Returns false unless the pack is open, and ends where `part` begins.
    pub(super) fn append(&mut self, now: Instant, id: PackId, part: Part) -> bool {
        let fits = |pack: &Pack| now < pack.closes_at && pack.len == part.offset;
        let Some(pack) = self.packs.get_mut(&id).filter(|it| fits(it.get())).map(Swept::edit) else {
            return false;
        };
        pack.len = part.end();
        self.memory_bytes += part.memory_bytes();
        pack.parts.push(part);
        if pack.len >= FULL_RESIDENT_PACK {
            self.by_closing.remove(&(std::mem::replace(&mut pack.closes_at, now), id));
            self.by_closing.insert((now, id));
        }
        true
    }

    pub(super) fn insert(&mut self, id: PackId, pack: Arc<Pack>) {
        self.remove(id);
        self.memory_bytes += pack.memory_bytes();
        self.by_closing.insert((pack.closes_at, id));
        self.packs.insert(id, Swept::new(pack));
    }

    pub(super) fn remove(&mut self, id: PackId) {
        if let Some(pack) = self.packs.remove(&id) {
            self.memory_bytes -= pack.get().memory_bytes();
            self.by_closing.remove(&(pack.get().closes_at, id));
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (PackId, &Arc<Pack>)> {
        self.packs.iter().map(|(&id, pack)| (id, pack.get()))
    }

    fn pack(&self, id: PackId) -> Option<&Pack> {
        self.packs.get(&id).map(|pack| &**pack.get())
    }

    /// A file has lost bytes of `pack`.
    pub(super) fn on_thinned(&mut self, pack: PackId) {
        self.packs.get_mut(&pack).into_iter().for_each(Swept::doubt);
    }

    /// Goes on from the last call, and drops the dead among about `count` more parts.
    pub(super) fn sweep(&mut self, now: Instant, count: usize, need: impl Fn(PackId, &Part) -> Need) {
        let mut later = self.packs.range_mut((self.swept.map_or(Unbounded, Excluded), Unbounded));
        let (mut seen, mut shrunk, mut dead) = (0, Vec::new(), Vec::new());
        while seen < count {
            let next = later.next();
            self.swept = next.as_ref().map(|&(&id, _)| id);
            let Some((&id, pack)) = next else { break };
            let (count, least_need) = pack.examine(|pack| {
                let needs = pack.parts.iter().filter(|part| !part.is_filler).map(|part| need(id, part));
                // One with only filler stays no longer than it is open.
                (pack.parts.len(), least(needs).unwrap_or(Need::Awaited))
            });
            seen += 1 + count;
            if least_need == Need::Used {
                continue;
            }
            let pack = pack.get();
            let is_open = now < pack.closes_at;
            let mut parts = &pack.parts;
            if least_need == Need::Dead {
                probe::reached("dropped resident bytes that no file has");
                let needed = pack.needed_parts(is_open, |it| need(id, it) != Need::Dead);
                parts = &shrunk.push_mut((id, Pack { parts: needed, ..**pack })).1.parts;
            }
            if !is_open && parts.iter().all(|part| part.is_filler) {
                dead.push(id);
            }
        }
        shrunk.into_iter().for_each(|(id, pack)| self.insert(id, Arc::new(pack)));
        dead.into_iter().for_each(|id| self.remove(id));
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::ShardId;

    use super::*;

    const PACK: PackId = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) };

    /// Parts of any length are added and die in any order, with sweeps in between.
    #[test]
    fn each_block_with_a_live_part_is_shelved_with_its_own_bytes_and_no_other_is_kept() {
        for seed in 0..300 {
            let (mut rng, mut residents, now) =
                (fastrand::Rng::with_seed(seed), Residents::default(), Instant(0));
            residents.begin(now, PACK, Duration::from_secs(1));
            let (mut written, mut live) = (Vec::new(), BTreeMap::new());
            for batch in (1..30).map(Seq) {
                let len = [rng.usize(1..100), rng.usize(1..10_000), 4096, 4096 - written.len() % 4096]
                    [rng.usize(..4)];
                let bytes = Bytes::from_iter((0..len).map(|_| rng.u8(1..)));
                let resident = Resident { pack: PACK, offset: written.len() as u32, bytes };
                assert!(residents.append(now, PACK, Part::new(&resident, batch, Vec::new())));
                live.insert(batch, written.len()..written.len() + len);
                written.extend(resident.bytes);
                live.retain(|_, _| rng.u8(..6) > 0);
                residents.on_thinned(PACK);
                let need = |part: &Part| if live.contains_key(&part.batch) { Need::Used } else { Need::Dead };
                let (before, count) = (residents.memory_bytes(), rng.usize(..2) * 1000);
                residents.sweep(now, count, |_, part| need(part));
                assert!(residents.memory_bytes() <= before);
            }

            let (mut shelved, end) = (Vec::new(), live.values().last().map_or(0, |it| it.end));
            for part in residents.contents(PACK, |part| live.contains_key(&part.batch)) {
                shelved.resize(part.offset as usize, 0);
                shelved.extend(part.bytes);
            }
            let mut expected = vec![0; end];
            for part in live.values() {
                let blocks = part.start / 4096 * 4096..part.end.next_multiple_of(4096).min(end);
                expected[blocks.clone()].copy_from_slice(&written[blocks]);
            }
            assert!(shelved == expected, "seed {seed}");

            residents.on_thinned(PACK);
            (0..2).for_each(|_| residents.sweep(now, 1000, |_, _| Need::Dead));
            assert!(residents.memory_bytes() < PACK_BYTES + PART_BYTES + 4096);
            (0..2).for_each(|_| residents.sweep(now + Duration::from_secs(1), 1000, |_, _| Need::Dead));
            assert_eq!(residents.memory_bytes(), 0);
        }
    }
}
