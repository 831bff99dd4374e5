//! The shared packs that are not retired: what is in them, and which of them should be.
//!
//! A pack that has been of little use for a grace period is *withdrawn*: nobody is sent to it any more. It is retired a
//! while later, when the batches of those who were sent to it have been applied. Nothing here bears on safety.
//! A batch that is later still bounces, and a pack is collected only if every shard has logged its retirement.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Chunk, ChunkHash, Instant, PackId, PackStamp, Retired, SoundRead, Stock, Whereabouts, set_bits,
};

use crate::chunk_table::ChunkTable;
use crate::config::Config;
use crate::soundness::{Rereads, Soundness};
use crate::standby::Lists;

/// Each takes about 100 bytes. Beyond this, nothing more is shared until some is retired.
const MAX_CHUNKS: usize = 1 << 22;
/// While clients are being sent to a pack, it is read through this often at most.
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);
/// Thousands of packs can go out of use together, and the thread must not be kept for long.
const WITHDRAWN_CHUNKS_PER_TICK: usize = 1 << 15;

pub(crate) struct Catalogue {
    config: Config,
    /// That of the event at hand. The ages of reads go by it, and all else by the `now` that is passed.
    pub(crate) real_time: Instant,
    packs: BTreeMap<PackId, Entry>,
    chunks: ChunkTable,
    /// Those that the latest stock has found of little use for too long, and that have yet to be withdrawn. The oldest is last.
    idle: Vec<PackId>,
    /// Packs of earlier leaders, whose lists have yet to be read.
    unread: Vec<PackId>,
    rereads: Rereads,
    /// Earlier leaders' reads of packs whose lists have yet to be read, each with the time from which its age is counted.
    inherited: BTreeMap<PackId, (Instant, SoundRead)>,
}

struct Entry {
    stage: Stage,
    /// When most of it was last seen to be in use, or had been asked for.
    useful_at: Instant,
    has_been_in_store: bool,
}

enum Stage {
    Unread,
    /// A job is under way.
    Expected,
    Open(List),
    Withdrawn {
        retire_at: Instant,
    },
}

/// Whether a copy may send clients to a pack.
pub(crate) enum Standing {
    Approved,
    /// It has not lately been read, as it now is.
    Doubtful,
    /// Its list has yet to be read.
    Unlisted,
    Gone,
}

struct List {
    /// Each with whether it has been asked for since the count began.
    chunks: Vec<(Chunk, bool)>,
    bytes: u64,
    asked_bytes: u64,
    scrubbed_at: Instant,
    has_been_used_since: bool,
    soundness: Soundness,
    /// Roll calls with a lower number than this may have missed it.
    written_at: u64,
}

impl List {
    /// Returns whether that makes half of the bytes. The count then begins again.
    fn note_asked(&mut self, at: usize) -> bool {
        let Some((chunk, was_asked)) = self.chunks.get_mut(at) else { return false };
        if !std::mem::replace(was_asked, true) {
            self.asked_bytes += u64::from(chunk.len);
        }
        let is_half = 2 * self.asked_bytes >= self.bytes;
        if is_half {
            self.asked_bytes = 0;
            self.chunks.iter_mut().for_each(|(_, was_asked)| *was_asked = false);
        }
        is_half
    }
}

impl Catalogue {
    pub(crate) fn new(config: Config) -> Catalogue {
        let (real_time, packs, chunks, idle, unread, rereads, inherited) = Default::default();
        Catalogue { config, real_time, packs, chunks, idle, unread, rereads, inherited }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.chunks.len() >= MAX_CHUNKS
    }

    pub(crate) fn has(&self, hash: &ChunkHash) -> bool {
        self.chunks.get(hash).is_some()
    }

    pub(crate) fn pack_of(&self, hash: &ChunkHash) -> Option<PackId> {
        self.chunks.get(hash).map(|(pack, _)| pack)
    }

    /// It is quicker than [`pack_of`](Catalogue::pack_of) for each.
    pub(crate) fn packs_of<'a>(&self, hashes: impl Iterator<Item = &'a ChunkHash>) -> Vec<Option<PackId>> {
        self.chunks.get_all(hashes).into_iter().map(|place| Some(place?.0)).collect()
    }

    /// Brings what [`find`](Catalogue::find) needs for these into the processor's cache, all side by side.
    pub(crate) fn preload(&self, hashes: &[ChunkHash]) {
        let chunk = |(pack, at): (PackId, u32)| match &self.packs.get(&pack)?.stage {
            Stage::Open(list) => list.chunks.get(at as usize),
            _ => None,
        };
        let chunks =
            Vec::from_iter(self.chunks.get_all(hashes.iter()).into_iter().flatten().filter_map(chunk));
        std::hint::black_box(chunks.iter().map(|(chunk, _)| chunk.len).max());
    }

    /// For the `question` with that number. If the chunk is shared, its place in its pack's list is added to `positions`.
    pub(crate) fn find(
        &mut self,
        now: Instant,
        question: u64,
        hash: &ChunkHash,
        positions: &mut Vec<u16>,
    ) -> Option<Whereabouts> {
        let (pack, at) = self.chunks.get(hash)?;
        let Some(Entry { stage: Stage::Open(list), useful_at, .. }) = self.packs.get_mut(&pack) else {
            return None;
        };
        let chunk = Some(list.chunks[at as usize].0).filter(|chunk| chunk.hash == *hash)?;
        if let Some(objection) =
            list.soundness.objection(self.real_time, question, |haste| self.rereads.queue(pack, haste))
        {
            return Some(objection);
        }
        list.has_been_used_since = true;
        positions.push(at as u16);
        if list.note_asked(at as usize) {
            *useful_at = now;
        }
        Some(Whereabouts::Shared { pack, offset: chunk.offset })
    }

    /// For the `question` with that number, by the same rule as `find`.
    pub(crate) fn standing(&mut self, question: u64, pack: PackId) -> Standing {
        let list = match self.packs.get_mut(&pack).map(|it| &mut it.stage) {
            // One that has been compacted, or was never confirmed, lists nothing.
            Some(Stage::Open(list)) if !list.chunks.is_empty() => list,
            Some(Stage::Open(_) | Stage::Withdrawn { .. }) | None => return Standing::Gone,
            Some(Stage::Unread | Stage::Expected) => return Standing::Unlisted,
        };
        if list
            .soundness
            .objection(self.real_time, question, |haste| self.rereads.queue(pack, haste))
            .is_some()
        {
            return Standing::Doubtful;
        }
        list.has_been_used_since = true;
        Standing::Approved
    }

    /// A copy has been asked for these `chunks` of `pack`, which are a bitmap over its list.
    pub(crate) fn on_used(&mut self, now: Instant, pack: PackId, chunks: &[u64]) {
        if let Some(Entry { stage: Stage::Open(list), useful_at, .. }) = self.packs.get_mut(&pack) {
            set_bits(chunks).filter(|&at| list.note_asked(at)).for_each(|_| *useful_at = now);
        }
    }

    /// Like `find`, but it does not count as use.
    pub(crate) fn locate(&self, hash: &ChunkHash) -> Option<(PackId, Chunk)> {
        let (pack, at) = self.chunks.get(hash)?;
        let Stage::Open(list) = &self.packs.get(&pack)?.stage else { return None };
        Some((pack, list.chunks[at as usize].0)).filter(|(_, chunk)| chunk.hash == *hash)
    }

    /// Empty unless clients are being sent to `pack`.
    pub(crate) fn list(&self, pack: PackId) -> Vec<Chunk> {
        self.packs.get(&pack).map(Entry::list).unwrap_or_default()
    }

    /// Withdraws a damaged pack, and has it retired with no delay: then batches that point into it bounce, and no later
    /// leader sends anybody there.
    pub(crate) fn condemn(&mut self, now: Instant, pack: PackId) {
        if let Some(entry) = self.packs.get_mut(&pack) {
            entry.withdraw(now, pack, &mut self.chunks);
        }
    }

    fn open(&mut self, pack: PackId) -> Option<&mut List> {
        if let Stage::Open(list) = &mut self.packs.get_mut(&pack)?.stage { Some(list) } else { None }
    }

    /// The roll call with this `number` has found `pack`. Returns whether its questions should wait for a read of that.
    pub(crate) fn on_present(&mut self, pack: PackId, number: u64, stamp: PackStamp) -> bool {
        let Some(Entry { stage: Stage::Open(list), .. }) = self.packs.get_mut(&pack) else { return false };
        list.soundness.on_present(number, stamp);
        list.soundness.objection(self.real_time, number - 1, |haste| self.rereads.queue(pack, haste))
            == Some(Whereabouts::Coming)
    }

    /// The store has just confirmed `pack`, whose copy `began` then. Roll calls from this `number` on will find it.
    /// The stamp was seen as if by a roll call with the number beside it.
    pub(crate) fn on_written(
        &mut self,
        pack: PackId,
        began: Instant,
        number: u64,
        (seen, stamp): (u64, PackStamp),
    ) {
        if let Some(list) = self.open(pack) {
            (list.written_at, list.soundness) = (number, Soundness::of_written(began, seen, stamp));
        }
    }

    /// The ages of these `reads` are counted back from `at`.
    pub(crate) fn inherit(&mut self, at: Instant, reads: &[SoundRead]) {
        for &read in reads {
            match self.open(read.pack) {
                Some(list) => list.soundness.inherit(at, read),
                None => {
                    let (_, kept) = self.inherited.entry(read.pack).or_insert((at, read));
                    *kept = std::cmp::min_by_key(*kept, read, |it| it.age);
                }
            }
        }
    }

    /// The latest of each pack, up to the age of the `oldest`.
    pub(crate) fn reads(&self, oldest: Duration) -> Vec<SoundRead> {
        let read = |(&pack, entry): (&PackId, &Entry)| match &entry.stage {
            Stage::Open(list) => list.soundness.last_read(self.real_time, pack).filter(|it| it.age <= oldest),
            _ => None,
        };
        self.packs.iter().filter_map(read).collect()
    }

    /// Whether clients are being sent to `pack`, and it was written before the roll call with this `number` began.
    pub(crate) fn should_be_in(&mut self, pack: PackId, number: u64) -> bool {
        self.open(pack).is_some_and(|list| list.written_at < number)
    }

    /// A pack that questions have asked to have read, if its turn has come.
    pub(crate) fn next_reread(&mut self) -> Option<PackId> {
        self.rereads.start(|pack| match &self.packs.get(&pack)?.stage {
            Stage::Open(list) if list.soundness.is_queued() => Some(list.bytes),
            _ => None,
        })
    }

    /// A checkup begins, which does for a scrub too.
    pub(crate) fn on_checking(&mut self, now: Instant, pack: PackId) {
        let real_time = self.real_time;
        if let Some(list) = self.open(pack) {
            (list.scrubbed_at, list.has_been_used_since) = (now, false);
            list.soundness.on_reading(real_time);
        }
    }

    /// Another server begins to read `pack`.
    pub(crate) fn on_errand(&mut self, now: Instant, pack: PackId) {
        self.rereads.on_errand(pack);
        self.on_checking(now, pack);
    }

    pub(crate) fn rereads_under_way(&self) -> usize {
        self.rereads.under_way_count()
    }

    pub(crate) fn queued_rereads(&self) -> usize {
        self.rereads.queued_count()
    }

    /// If clients are being sent to `pack`, returns how long its read took, and its size.
    pub(crate) fn on_checked(&mut self, pack: PackId, is_sound: bool) -> Option<(Duration, u64)> {
        self.rereads.on_checked(pack);
        if is_sound {
            for queued in self.rereads.on_progress(self.real_time) {
                self.open(queued).into_iter().for_each(|list| list.soundness.on_queue_moved());
            }
        }
        let (real_time, list) = (self.real_time, self.open(pack)?);
        Some((list.soundness.on_read(real_time, is_sound)?, list.bytes))
    }

    /// The pack in use that was read through longest ago, if that is due again, and its size.
    pub(crate) fn due_scrub(&self, now: Instant) -> Option<(PackId, u64)> {
        let due = self.packs.iter().filter_map(|(&pack, entry)| match &entry.stage {
            Stage::Open(list)
                if list.has_been_used_since && now.since(list.scrubbed_at) >= SCRUB_INTERVAL =>
            {
                Some((pack, list))
            }
            _ => None,
        });
        let (pack, list) = due.min_by_key(|(_, list)| list.scrubbed_at)?;
        Some((pack, list.bytes))
    }

    /// `pack` is being written.
    pub(crate) fn expect(&mut self, now: Instant, pack: PackId) {
        self.packs.insert(pack, Entry { stage: Stage::Expected, useful_at: now, has_been_in_store: false });
    }

    /// What earlier leaders have shared. The lists that are missing are to be read.
    pub(crate) fn add_all(&mut self, now: Instant, lists: Lists) {
        for (pack, list) in lists {
            self.expect(now, pack);
            self.unread.extend(list.is_none().then_some(pack));
            self.on_listed(now, pack, list);
            if probe::planted(Bug::TrustStandbysList) {
                self.on_written(pack, self.real_time, u64::MAX, (u64::MAX, PackStamp(0)));
            }
        }
    }

    /// Those of the packs that clients are being sent to.
    pub(crate) fn into_lists(self) -> Lists {
        let open = self.packs.into_iter().filter(|(_, entry)| matches!(entry.stage, Stage::Open(_)));
        open.map(|(pack, entry)| (pack, Some(entry.list()).filter(|list| !list.is_empty()))).collect()
    }

    pub(crate) fn pack_count(&self) -> usize {
        self.packs.len()
    }

    pub(crate) fn unread_count(&self) -> usize {
        self.unread.len()
    }

    pub(crate) fn next_unread(&mut self) -> Option<PackId> {
        let pack = self.unread.pop()?;
        self.packs.get_mut(&pack)?.stage = Stage::Expected;
        Some(pack)
    }

    pub(crate) fn on_listed(&mut self, now: Instant, pack: PackId, list: Option<Vec<Chunk>>) {
        let Some(entry) = self.packs.get_mut(&pack).filter(|it| matches!(it.stage, Stage::Expected)) else {
            return;
        };
        let Some(list) = list else {
            entry.stage = Stage::Unread;
            return;
        };
        for (at, chunk) in (0..).zip(&list) {
            self.chunks.add(&chunk.hash, (pack, at));
        }
        let bytes = crate::size(&list);
        let chunks = list.into_iter().map(|chunk| (chunk, false)).collect();
        let mut soundness = Soundness::default();
        self.inherited.remove(&pack).into_iter().for_each(|(at, read)| soundness.inherit(at, read));
        let list = List {
            chunks,
            bytes,
            asked_bytes: 0,
            scrubbed_at: now,
            has_been_used_since: false,
            soundness,
            written_at: 0,
        };
        (entry.stage, entry.useful_at) = (Stage::Open(list), now);
    }

    /// Returns the packs that the store has lost, with their lists.
    pub(crate) fn take_stock(
        &mut self,
        now: Instant,
        stock: &[Stock],
        retired: &Retired,
    ) -> Vec<(PackId, Vec<Chunk>)> {
        let mut lost = Vec::new();
        let stock: BTreeMap<_, _> = stock.iter().map(|it| (it.pack, it.is_mostly_dead)).collect();
        for &pack in stock.keys().filter(|&&pack| !retired.contains(pack)) {
            self.packs.entry(pack).or_insert(Entry {
                stage: Stage::Unread,
                useful_at: now,
                has_been_in_store: true,
            });
        }
        self.unread.clear();
        self.idle.clear();
        self.packs.retain(|&pack, entry| {
            let is_mostly_dead = stock.get(&pack).copied();
            if is_mostly_dead == Some(false) {
                entry.useful_at = now;
            }
            let is_lost = entry.has_been_in_store && is_mostly_dead.is_none();
            entry.has_been_in_store |= is_mostly_dead.is_some() && !matches!(entry.stage, Stage::Expected);
            if is_lost && !retired.contains(pack) {
                lost.push((pack, entry.list()));
            }
            let is_idle = now.since(entry.useful_at) >= self.config.grace;
            if is_lost || retired.contains(pack) || is_idle && !matches!(entry.stage, Stage::Open(_)) {
                entry.withdraw(now + self.config.grace / 3, pack, &mut self.chunks);
            } else if is_idle {
                self.idle.push(pack);
            }
            if matches!(entry.stage, Stage::Unread) && entry.has_been_in_store {
                self.unread.push(pack);
            }
            !retired.contains(pack)
        });
        self.idle.reverse();
        self.withdraw_some_idle(now);
        lost
    }

    /// Call at each tick. Until its turn a pack is as good as any, and may prove useful again.
    pub(crate) fn withdraw_some_idle(&mut self, now: Instant) {
        let (grace, before) = (self.config.grace, self.chunks.len());
        while before - self.chunks.len() < WITHDRAWN_CHUNKS_PER_TICK
            && let Some(pack) = self.idle.pop()
        {
            if let Some(entry) = self.packs.get_mut(&pack).filter(|it| now.since(it.useful_at) >= grace) {
                entry.withdraw(now + grace / 3, pack, &mut self.chunks);
            }
        }
    }

    /// If it is time to retire any pack, all the others.
    pub(crate) fn to_spare(&self, now: Instant) -> Option<impl Iterator<Item = PackId>> {
        let is_due =
            move |entry: &Entry| matches!(entry.stage, Stage::Withdrawn { retire_at } if retire_at <= now);
        let others = self.packs.iter().filter(move |(_, entry)| !is_due(entry)).map(|(&pack, _)| pack);
        self.packs.values().any(is_due).then_some(others)
    }
}

impl Entry {
    fn list(&self) -> Vec<Chunk> {
        let Stage::Open(list) = &self.stage else { return Vec::new() };
        list.chunks.iter().map(|&(chunk, _)| chunk).collect()
    }

    fn withdraw(&mut self, retire_at: Instant, pack: PackId, chunks: &mut ChunkTable) {
        match std::mem::replace(&mut self.stage, Stage::Withdrawn { retire_at }) {
            Stage::Withdrawn { retire_at: before } => {
                self.stage = Stage::Withdrawn { retire_at: retire_at.min(before) }
            }
            Stage::Unread | Stage::Expected => {}
            Stage::Open(list) => {
                probe::reached("withdrew a shared pack");
                list.chunks.iter().for_each(|(chunk, _)| chunks.remove(&chunk.hash, pack));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(180);

    fn hash(number: u32) -> ChunkHash {
        ChunkHash::of([&number.to_le_bytes()[..]])
    }

    /// Each pack has 1,024 chunks, and none has been read.
    fn with_eighty_packs() -> (Catalogue, Vec<PackId>) {
        let (mut catalogue, start) =
            (Catalogue::new(Config { grace: GRACE, patience: GRACE }), Instant::default());
        let packs = Vec::from_iter((0..80).map(|number| PackId::shared(1, number)));
        for (first, &pack) in (0u32..).step_by(1024).zip(&packs) {
            let chunk = |n: u32| Chunk { hash: hash(n), offset: n, len: 1 };
            catalogue.expect(start, pack);
            catalogue.on_listed(start, pack, Some((first..first + 1024).map(chunk).collect()));
        }
        (catalogue, packs)
    }

    #[test]
    fn writers_wait_for_a_pack_while_the_reads_before_it_get_on_and_for_five_seconds_more() {
        let (mut catalogue, packs) = with_eighty_packs();
        packs.iter().for_each(|&pack| _ = catalogue.on_present(pack, 2, PackStamp(1)));
        let gives_up_at = (1..60).find(|&second| {
            let now = Instant::default() + Duration::from_secs(second);
            catalogue.real_time = now;
            if let Some(pack) = catalogue.next_reread() {
                catalogue.on_checking(now, pack);
                catalogue.on_checked(pack, second <= 20);
            }
            catalogue.find(now, 1, &hash(79 * 1024), &mut Vec::new()) != Some(Whereabouts::Coming)
        });
        assert_eq!(gives_up_at, Some(25));
    }

    #[test]
    fn packs_that_go_out_of_use_together_are_withdrawn_over_several_ticks() {
        let ((mut catalogue, packs), later) = (with_eighty_packs(), Instant::default() + GRACE);
        let stock = Vec::from_iter(packs.iter().map(|&pack| Stock { pack, is_mostly_dead: true }));
        catalogue.take_stock(later, &stock, &Retired::default());
        let left = [(); 3].map(|()| {
            let left = catalogue.chunks.len() / 1024;
            catalogue.withdraw_some_idle(later);
            left
        });
        assert_eq!(left, [48, 16, 0]);
    }
}
