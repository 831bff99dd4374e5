//! The object store, and the collector that works on it.
//!
//! It takes no key twice. A try whose writer has had no confirmation can be listed and read by servers, but it could vanish at
//! any moment, so no file's bytes count as being there.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use deputy_client::Piece;
use deputy_collector::Census;
use deputy_proto::{
    Checkup, Chunk, Extents, Health, PackId, PackStamp, RELAY_PART_BYTES, Record, RelayPart, Resident,
    SHARING_WINDOW, Seq, ServerId, SessionId, ShardId, probe, stable_hash,
};
use deputy_shard::Snapshot;
use deputy_store::format::BLOCK_BYTES;
use deputy_store::{BlockSet, Key, TryId, shared};

use crate::network::ClientId;
use crate::oracle::broken;
use crate::time::Time;

/// One try at a pack.
#[derive(Clone, Default)]
struct Object {
    bytes: Bytes,
    is_confirmed: bool,
    /// How often it has been replaced, as a listing would show.
    version: u64,
    /// For each byte, whether the collector has left it.
    kept: Vec<bool>,
}

impl Object {
    fn whole(bytes: Bytes) -> Object {
        Object { kept: vec![true; bytes.len()], bytes, is_confirmed: false, version: 0 }
    }

    fn stored_bytes(&self) -> u64 {
        self.kept.iter().filter(|&&is_kept| is_kept).count() as u64
    }

    fn merged(self, other: &Object) -> Object {
        if self.bytes.is_empty() {
            return other.clone();
        }
        let (mut bytes, mut kept) = (self.bytes.to_vec(), self.kept);
        bytes.resize(bytes.len().max(other.bytes.len()), 0);
        kept.resize(bytes.len(), false);
        for at in (0..other.kept.len()).filter(|&at| other.kept[at]) {
            (bytes[at], kept[at]) = (other.bytes[at], true);
        }
        Object { bytes: bytes.into(), kept, is_confirmed: false, version: 0 }
    }

    fn has(&self, offset: u32, len: u32) -> bool {
        self.kept.get(offset as usize..(offset + len) as usize).is_some_and(|kept| !kept.contains(&false))
    }
}

/// A try that a server has sent, and that has yet to land.
pub(crate) struct Write(Key, Object);

#[derive(Default)]
pub(crate) struct Store {
    objects: BTreeMap<Key, Object>,
    /// Every key that has ever been sent.
    sent: BTreeSet<Key>,
    /// The bytes of each try that a client has under way.
    uploads: BTreeMap<Key, Bytes>,
    untimed: Vec<Key>,
    /// The packs whose clients wait for any one of these tries.
    awaited: BTreeMap<PackId, Vec<Key>>,
    /// The eras in which each session has been welcomed.
    eras: BTreeMap<(ShardId, SessionId), BTreeSet<u64>>,
    /// The packs whose sessions have been welcomed since their last upload began, and have known more than one era.
    doubted: BTreeSet<PackId>,
    /// When a server has last copied each shared pack, or read it through and found it sound.
    pub checked_at: BTreeMap<PackId, Time>,
    pub censuses: BTreeMap<ShardId, Option<Census>>,
    forgeries: Seq,
    /// The packs that some batch has pointed into as it was sent. Any other remainder is uploaded only for the index.
    pointed_into: BTreeSet<PackId>,
    /// How long the next writes take, whoever makes them.
    pub script: VecDeque<Duration>,
    /// The bytes a second that it takes from clients, one upload after another, and when it will be done with those.
    pub throttle: Option<(u32, Time)>,
    /// The throttle is the clients' own link. So it holds up what they relay too, and nothing of a server's.
    pub is_behind_a_link: bool,
    /// What is added to each write of a shard's packs, whoever makes it.
    pub prefix_lags: BTreeMap<ShardId, Duration>,
    /// The servers whose marks it takes, and none of their packs.
    pub refused_servers: Vec<ServerId>,
    pub repeats: usize,
    /// By clients, without repeats.
    pub uploaded_bytes: usize,
    /// How often a server has read a shared pack through.
    pub checkups: usize,
    pub list_reads: usize,
    pub is_stalled: bool,
    pub has_long_tail: bool,
    /// Its throttle is so tight that a sync may take any time.
    pub is_overloaded: bool,
    /// The clients whose packs can't reach it, not even through a leader.
    pub cut_off: Vec<ClientId>,
    /// Those whose packs reach it only that way.
    pub unanswered: Vec<ClientId>,
    /// By their numbers, the parts that have been relayed: each as its pack, and where the next begins.
    relayed: Vec<(PackId, usize)>,
    /// The packs with a part that has yet to be answered.
    relaying: BTreeSet<PackId>,
}

impl Store {
    pub(crate) fn note_welcome(&mut self, shard: ShardId, session: SessionId, era: u64) {
        self.relaying.retain(|it| (it.shard, it.session) != (shard, session));
        let eras = self.eras.entry((shard, session)).or_default();
        eras.insert(era);
        if eras.len() > 1 {
            self.doubted.extend(
                self.objects
                    .keys()
                    .chain(self.uploads.keys())
                    .map(|key| key.pack)
                    .filter(|it| (it.shard, it.session) == (shard, session)),
            );
        }
    }

    /// The lowest in rank comes first.
    fn tries(&self, pack: PackId) -> impl Iterator<Item = (Key, &Object)> {
        let tries = self.objects.range(Key::first(pack)..).take_while(move |(key, _)| key.pack == pack);
        tries.map(|(&key, object)| (key, object))
    }

    /// Takes a key for a try at `pack`. A later one outranks the `known` tries, and has a rank by chance beside others.
    fn send(&mut self, pack: PackId, is_first: bool, known: &[Key]) -> Key {
        let highest = known.iter().map(|key| key.id).max().unwrap_or_default();
        let later = || highest.successor(stable_hash(&self.sent.len().to_le_bytes()));
        let key = Key { pack, id: if is_first { TryId::FIRST } else { later() } };
        if !self.sent.insert(key) {
            broken!(Unique, "{key} was written twice");
        }
        key
    }

    /// Only a new era lets a client write a pack once more, with the same bytes.
    pub(crate) fn begin_upload(&mut self, id: PackId, parts: &[Bytes], was_stored: bool) {
        let (bytes, is_doubted) = (Bytes::from(parts.concat()), self.doubted.remove(&id));
        if self.tries(id).any(|(_, old)| !is_doubted || old.bytes != bytes) {
            broken!(Unique, "{id:?} was uploaded twice");
        }
        let key = self.send(id, !was_stored, &[]);
        self.uploaded_bytes += bytes.len();
        self.awaited.insert(id, vec![key]);
        self.uploads.insert(key, bytes);
        self.untimed.push(key);
    }

    /// The try at `pack` that began first, of those that have yet to be given a time to end.
    pub(crate) fn next_to_time(&mut self, pack: PackId) -> Key {
        self.untimed.remove(self.untimed.iter().position(|key| key.pack == pack).expect("one has begun"))
    }

    /// How much longer than usual the upload that has just begun takes.
    pub(crate) fn queueing(&mut self, now: Time, key: Key) -> Duration {
        self.queueing_of(now, self.uploads[&key].len() as u32)
    }

    /// The same for any write of so many `bytes`.
    pub(crate) fn queueing_of(&mut self, now: Time, bytes: u32) -> Duration {
        let Some((rate, free_at)) = &mut self.throttle else { return Duration::ZERO };
        *free_at = now.max(*free_at) + Duration::from_secs(bytes.into()) / *rate;
        *free_at - now
    }

    pub(crate) fn repeat_upload(&mut self, id: PackId) {
        self.repeats += 1;
        let key = self.send(id, false, &[]);
        let tries = self.awaited.get_mut(&id).expect("only an upload that is under way is repeated");
        tries.push(key);
        self.uploads.insert(key, self.uploads[&tries[0]].clone());
        self.untimed.push(key);
    }

    /// The part of `pack` from `offset`, unless it is stored already or another part is under way.
    pub(crate) fn part_to_relay(&mut self, pack: PackId, offset: usize) -> Option<RelayPart> {
        let all = &self.uploads[&self.awaited.get(&pack)?[0]];
        let (number, end) = (self.relayed.len() as u64, all.len().min(offset + RELAY_PART_BYTES));
        let contents = Resident { pack, offset: offset as u32, bytes: all.slice(offset..end) };
        self.relayed.push((pack, end));
        self.relaying.insert(pack).then_some(RelayPart { number, pack_bytes: all.len() as u32, contents })
    }

    /// Returns the pack if that is now stored and was awaited, or else any next part.
    pub(crate) fn on_relayed(&mut self, number: u64, is_taken: bool) -> Result<PackId, Option<RelayPart>> {
        let (pack, end) = self.relayed[number as usize];
        self.relaying.remove(&pack);
        let tries = self.awaited.get(&pack).filter(|_| is_taken).ok_or(None)?;
        if end < self.uploads[&tries[0]].len() {
            return Err(self.part_to_relay(pack, end));
        }
        self.awaited.remove(&pack);
        Ok(pack)
    }

    /// Returns whether this try was the first to end. The client has hung up on any other.
    pub(crate) fn end_upload(&mut self, key: Key) -> bool {
        let is_awaited = self.awaited.get(&key.pack).is_some_and(|tries| tries.contains(&key));
        if is_awaited {
            self.awaited.remove(&key.pack);
        } else if self.tries(key.pack).next().is_none() {
            probe::reached("sim: a late write brought a collected pack back");
        }
        let bytes = self.uploads.remove(&key).expect("it began");
        self.land(Write(key, Object::whole(bytes)), is_awaited);
        is_awaited
    }

    pub(crate) fn land(&mut self, Write(key, object): Write, is_confirmed: bool) {
        self.objects.insert(key, Object { is_confirmed, ..object });
    }

    pub(crate) fn is_uploading(&self, id: PackId) -> bool {
        self.awaited.contains_key(&id) && !self.tries(id).any(|(_, it)| it.is_confirmed)
    }

    pub(crate) fn note_sent(&mut self, batch: &deputy_proto::Batch) {
        let records = batch.decode().expect("batches decode");
        self.pointed_into.extend(records.iter().flat_map(Record::packs_pointed_into));
    }

    /// Whether the batch whose own pack is `own` has bytes that are not durable yet.
    pub(crate) fn is_awaited_by(&self, own: PackId) -> bool {
        self.is_uploading(own)
            || own.siblings().any(|it| self.is_uploading(it) && self.pointed_into.contains(&it))
    }

    /// Each with its size.
    pub(crate) fn listing(&self, is_wanted: impl Fn(PackId) -> bool) -> Vec<(Key, u64)> {
        let wanted = self.objects.iter().filter(|(key, _)| is_wanted(key.pack));
        wanted.map(|(&key, object)| (key, object.stored_bytes())).collect()
    }

    /// Those of which it has any try.
    pub(crate) fn packs(&self) -> BTreeSet<PackId> {
        self.objects.keys().map(|key| key.pack).collect()
    }

    /// From whichever try has them.
    fn read(&self, id: PackId, offset: u32, len: u32, counts: impl Fn(&Object) -> bool) -> Option<Bytes> {
        let (_, object) = self.tries(id).find(|(_, it)| counts(it) && it.has(offset, len))?;
        Some(object.bytes.slice(offset as usize..(offset + len) as usize))
    }

    fn read_confirmed(&self, id: PackId, offset: u32, len: u32) -> Option<Bytes> {
        self.read(id, offset, len, |it| it.is_confirmed)
    }

    fn read_any(&self, id: PackId, offset: u32, len: u32) -> Option<Bytes> {
        self.read(id, offset, len, |_| true)
    }

    /// The bytes that `pieces` stand for. A right covers a read, so they must be there as it returns.
    pub(crate) fn fetch(&self, client: ClientId, pieces: &[Piece]) -> Bytes {
        let mut data = Vec::new();
        for piece in pieces {
            match *piece {
                Piece::Bytes(ref bytes) => data.extend_from_slice(bytes),
                Piece::Zeros(len) => data.resize(data.len() + len as usize, 0),
                Piece::Packed { pack, offset, len } => {
                    let Some(bytes) = self.read_confirmed(pack, offset, len) else {
                        broken!(Saved, "{client:?} was sent to read {piece:?}, which is not in the store");
                    };
                    data.extend_from_slice(&bytes);
                }
            }
        }
        data.into()
    }

    /// A disk cache will give these `bytes` in place of the store's. Those may have been collected already.
    pub(crate) fn check_kept(&self, client: ClientId, pack: PackId, offset: u32, bytes: &[u8]) {
        if self.read_confirmed(pack, offset, bytes.len() as u32).is_some_and(|stored| stored != bytes) {
            broken!(Fresh, "{client:?} keeps other bytes than {pack} has at {offset}");
        }
    }

    /// A file's contents, as a shard has them.
    pub(crate) fn contents(&self, shard: &Snapshot, extents: &Extents, size: u64) -> Vec<u8> {
        let mut data = vec![0; size as usize];
        for extent in extents.iter() {
            let place = shard.place_in_store(extent.source());
            let bytes = self.read_confirmed(place.pack, place.offset, place.len);
            let Some(bytes) = bytes.filter(|_| extent.end() <= size) else {
                broken!(Saved, "{extent:?} is outside its pack, or its file of {size} bytes");
            };
            data[extent.offset as usize..extent.end() as usize].copy_from_slice(&bytes);
        }
        data
    }

    pub(crate) fn copy(&mut self, from: &[(PackId, Vec<Chunk>)], to: PackId) -> Option<(Write, Vec<Chunk>)> {
        let offered = from.iter().flat_map(|(pack, chunks)| chunks.iter().map(move |chunk| (*pack, chunk)));
        let read = |(pack, it): (PackId, &Chunk)| Some((it.hash, self.read_any(pack, it.offset, it.len)?));
        let (parts, list) = shared::compose_from(offered.filter_map(read))?;
        probe::reached("sim: pack shared");
        Some((Write(self.send(to, true, &[]), Object::whole(parts.concat().into())), list))
    }

    /// It has only the blocks that `parts` fill.
    pub(crate) fn shelve(&mut self, id: PackId, is_first: bool, parts: &[Resident]) -> Write {
        let (mut bytes, mut kept) = (Vec::new(), Vec::new());
        for part in parts {
            bytes.resize(part.offset as usize, 0);
            kept.resize(bytes.len(), false);
            bytes.extend_from_slice(&part.bytes);
            kept.resize(bytes.len(), true);
        }
        kept.chunks_mut(BLOCK_BYTES as usize)
            .filter(|block| block.contains(&false))
            .for_each(|it| it.fill(false));
        Write(
            self.send(id, is_first, &[]),
            Object { kept, bytes: bytes.into(), is_confirmed: false, version: 0 },
        )
    }

    /// Changes a pack's last byte.
    pub(crate) fn damage(&mut self, id: PackId) {
        let (key, _) = self.tries(id).next().expect("it is in the store");
        let pack = self.objects.get_mut(&key).expect("just seen");
        let (last, rest) = pack.bytes.split_last().expect("no pack is empty");
        pack.bytes = [rest, &[!last]].concat().into();
    }

    /// Has listings show a pack as another object.
    pub(crate) fn touch(&mut self, id: PackId) {
        self.objects.get_mut(&Key::first(id)).expect("it is in the store").version += 1;
    }

    pub(crate) fn stamp(&self, id: PackId) -> Option<PackStamp> {
        self.objects.get(&Key::first(id)).map(|object| PackStamp(object.version))
    }

    /// What `deputy_collector::Sharer::check` does.
    pub(crate) fn check(&mut self, Checkup { pack, list, spares, .. }: Checkup) -> Health {
        self.checkups += 1;
        let list = if list.is_empty() { self.list(pack).unwrap_or_default() } else { list };
        let own = |chunk: &Chunk| self.read_any(pack, chunk.offset, chunk.len);
        let spare = |chunk: &Chunk| match spares.iter().find(|(_, it)| it.hash == chunk.hash) {
            Some((source, it)) => self.read_any(*source, it.offset, it.len),
            None => own(chunk),
        };
        let is_whole = self.keys(pack) == [Key::first(pack)] && shared::recompose(&list, own).is_some();
        if self.is_stalled {
            Health::Unknown
        } else if self.merged(pack).kept.contains(&false) || is_whole {
            Health::Sound
        } else if let Some(bytes) = shared::recompose(&list, spare).map(|parts| Bytes::from(parts.concat())) {
            let old = self.keys(pack);
            let key = self.send(pack, false, &old);
            self.land(Write(key, Object::whole(bytes)), true);
            self.delete(&old);
            Health::Sound
        } else {
            Health::Damaged(list)
        }
    }

    /// The index is sending a writer there.
    pub(crate) fn require_lately_checked(&self, now: Time, pack: PackId) {
        if self.checked_at.get(&pack).is_none_or(|&at| now - at > SHARING_WINDOW) {
            broken!(
                Saved,
                "the index has shared {pack}, which no server has read in the last {SHARING_WINDOW:?}"
            );
        }
    }

    /// A private pack of bytes that no file has, and its length. No session has its number, so it is soon collected.
    pub(crate) fn write_forgery(&mut self) -> (PackId, u32) {
        self.forgeries = self.forgeries.next();
        let id = PackId { shard: ShardId(0), session: SessionId(0), batch: self.forgeries };
        let bytes = Bytes::from("forged".repeat(1000));
        let len = bytes.len();
        self.land(Write(Key::first(id), Object::whole(bytes)), true);
        (id, len as u32)
    }

    pub(crate) fn list(&self, id: PackId) -> Option<Vec<Chunk>> {
        let pack = self.merged(id);
        shared::list(&pack.bytes[..pack.kept.iter().take_while(|&&is_kept| is_kept).count()])
    }

    pub(crate) fn census(&self, shard: ShardId) -> Option<Census> {
        self.censuses.get(&shard).cloned().flatten()
    }

    fn keys(&self, id: PackId) -> Vec<Key> {
        self.tries(id).map(|(key, _)| key).collect()
    }

    fn merged(&self, id: PackId) -> Object {
        self.tries(id).fold(Object::default(), |all, (_, it)| all.merged(it))
    }

    /// What `deputy_collector::rewrite` sends, if that would free anything, and the tries that it then replaces.
    pub(crate) fn rewrite(&mut self, id: PackId, live: &BlockSet) -> Option<(Write, Vec<Key>)> {
        let (old, mut object) = (self.keys(id), self.merged(id));
        let mut frees = old.len() > 1;
        for (_, block) in
            (0..).zip(object.kept.chunks_mut(BLOCK_BYTES as usize)).filter(|it| !live.contains(it.0))
        {
            frees |= block.contains(&true);
            block.fill(false);
        }
        let key = frees.then(|| self.send(id, false, &old))?;
        Some((Write(key, object), Vec::from_iter(old.into_iter().filter(|&it| key.outranks(it)))))
    }

    pub(crate) fn delete(&mut self, keys: &[Key]) {
        for key in keys {
            if self.objects.remove(key).is_some() && self.tries(key.pack).next().is_none() {
                probe::reached(if key.pack.is_shared() {
                    "sim: shared pack collected"
                } else {
                    "sim: pack collected"
                });
            }
        }
    }

    /// Drops every byte of a private pack that `snapshot` shows to be dead. It may be old, or a follower's.
    pub(crate) fn collect(&mut self, shard: ShardId, snapshot: &Snapshot) {
        let held = BTreeSet::from_iter(snapshot.holds().keys().map(|&(pack, _)| pack));
        let settled = |id: &PackId| id.shard == shard && !snapshot.may_yet_claim(*id) && !held.contains(id);
        let mut live: BTreeMap<_, _> =
            self.packs().into_iter().filter(settled).map(|id| (id, Vec::new())).collect();
        for extent in snapshot.extents() {
            let range = extent.pack_offset as usize..(extent.pack_offset + extent.len) as usize;
            live.entry(extent.pack).and_modify(|ranges| ranges.push(range));
        }
        for (id, ranges) in live {
            let keys = self.keys(id);
            if ranges.is_empty() {
                self.delete(&keys);
                continue;
            }
            let len = self.tries(id).map(|(_, it)| it.bytes.len()).max().unwrap_or(0);
            if ranges.iter().any(|range| range.end > len) {
                broken!(Saved, "a file points beyond the end of {id}");
            }
            let mut is_live = vec![false; len];
            ranges.into_iter().for_each(|range| is_live[range].fill(true));
            for key in keys {
                let kept = &mut self.objects.get_mut(&key).expect("just listed").kept;
                kept.iter_mut().zip(&is_live).for_each(|(is_kept, is_live)| *is_kept &= is_live);
            }
        }
    }
}
