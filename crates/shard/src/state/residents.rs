//! The [resident](deputy_proto::Resident) packs of a shard.
//!
//! A pack grows by a *part* for each batch until it closes. After that its live part only shrinks, so any leader may
//! write it to the object store at any time, and a late write does no harm. A part knows which files were pointed
//! at it. No others ever will be, so finding that it is dead takes no walk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::probe;
use deputy_proto::{
    Extent, FULL_RESIDENT_PACK, Ino, Instant, MAX_RESIDENT_BYTES, PackId, PackRange, Residence, Resident, Seq,
};
use serde::{Deserialize, Serialize};

/// About the memory that each takes, beyond its bytes.
const PACK_BYTES: usize = 256;
const PART_BYTES: usize = 160;

/// Serialising it leaves out the packs, which a snapshot writes one by one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Residents {
    #[serde(skip)]
    packs: BTreeMap<PackId, Arc<Pack>>,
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
    offset: u32,
    bytes: Bytes,
    pub(super) batch: Seq,
    pub(super) users: Arc<Vec<(Ino, Extent)>>,
}

impl Part {
    pub(super) fn new(resident: &Resident, batch: Seq, users: Vec<(Ino, Extent)>) -> Part {
        Part { offset: resident.offset, bytes: resident.bytes.clone(), batch, users: users.into() }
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
}

impl Residents {
    pub(crate) fn len(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn has(&self, pack: PackId) -> bool {
        self.packs.contains_key(&pack)
    }

    /// Each with the time at which it closes and the memory that it takes, the earliest first.
    pub(crate) fn by_closing(&self) -> impl Iterator<Item = (PackId, Instant, usize)> {
        self.by_closing.iter().map(|&(at, id)| (id, at, self.packs[&id].memory_bytes()))
    }

    pub(crate) fn read(&self, PackRange { pack, offset, len }: PackRange) -> Residence {
        let Some(Pack { parts, .. }) = self.packs.get(&pack).map(Arc::as_ref) else {
            return Residence::Shelved;
        };
        let (mut bytes, len) = (Vec::new(), len as usize);
        for part in &parts[parts.partition_point(|it| it.end() <= offset)..] {
            let Some(skipped) = (offset + bytes.len() as u32).checked_sub(part.offset) else { break };
            let rest = &part.bytes[skipped as usize..];
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
            if bytes.len() == len {
                return Residence::Here(bytes.into());
            }
        }
        Residence::Dropped
    }

    /// The same, for a reader that may go on to other files: from the start of the first part, and as far beyond the end as
    /// one batch may bring. Returns the range that was read.
    pub(crate) fn read_around(&self, range: PackRange) -> (PackRange, Residence) {
        let parts = self.packs.get(&range.pack).map_or(&[][..], |pack| &pack.parts);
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

    /// A pack's contents up to its last live part, with zeros in place of the dead ones.
    pub(super) fn contents(&self, pack: PackId, is_live: impl Fn(&Part) -> bool) -> Bytes {
        let mut contents = Vec::new();
        for part in self.packs[&pack].parts.iter().filter(|it| is_live(it)) {
            contents.resize(part.offset as usize, 0);
            contents.extend_from_slice(&part.bytes);
        }
        contents.into()
    }

    pub(super) fn begin(&mut self, now: Instant, pack: PackId, open_for: Duration) {
        self.insert(pack, Arc::new(Pack { closes_at: now + open_for, len: 0, parts: Vec::new() }));
    }

    /// Returns false unless the pack is open, and ends where `part` begins.
    pub(super) fn append(&mut self, now: Instant, id: PackId, part: Part) -> bool {
        let Some(pack) = self.packs.get_mut(&id).filter(|it| now < it.closes_at && it.len == part.offset)
        else {
            return false;
        };
        let pack = Arc::make_mut(pack);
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
        self.packs.insert(id, pack);
    }

    pub(super) fn remove(&mut self, id: PackId) {
        if let Some(pack) = self.packs.remove(&id) {
            self.memory_bytes -= pack.memory_bytes();
            self.by_closing.remove(&(pack.closes_at, id));
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (PackId, &Arc<Pack>)> {
        self.packs.iter().map(|(&id, pack)| (id, pack))
    }

    /// Goes on from the last call, and drops the dead among about `count` more parts.
    pub(super) fn sweep(&mut self, now: Instant, count: usize, is_live: impl Fn(PackId, &Part) -> bool) {
        let mut seen = 0;
        while seen < count {
            let next = self.packs.range((self.swept.map_or(Unbounded, Excluded), Unbounded)).next();
            self.swept = next.map(|(&id, _)| id);
            let Some((&id, pack)) = next else { return };
            seen += 1 + pack.parts.len();
            if !pack.parts.iter().all(|part| is_live(id, part)) {
                probe::reached("dropped resident bytes that no file has");
                let parts = pack.parts.iter().filter(|it| is_live(id, it)).cloned().collect();
                self.insert(id, Arc::new(Pack { parts, ..**pack }));
            }
            if self.packs[&id].parts.is_empty() && self.packs[&id].closes_at <= now {
                self.remove(id);
            }
        }
    }
}
