//! The way of a sealed batch's bytes to the object store, if they need to go there at all.
//!
//! After a [search](super::search), the pack is either uploaded whole, or [diverted](super::diversion). Either way its bytes are
//! kept until the batch is saved. Its shard may yet bounce it, or go back to before it had ended the session and collected its packs.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use deputy_proto::{
    Chunk, Format, Instant, PackId, Progress, Record, Request, Resident, Whereabouts, decode_records,
    encode_records, probe,
};

use super::diversion::{Diversion, Diverted};
use super::index_view::IndexView;
use super::lodging::Lodging;
use super::search::{Search, Spared, Step, chunks_of};
use crate::api::{Event, HashJob, PackBytes, WriteWait};
use crate::runtime::{Runtime, Wait};

pub(crate) struct Delivery {
    own: PackId,
    bytes: Arc<PackBytes>,
    stage: Stage,
    /// The last pack that the store has confirmed.
    stored: Option<PackId>,
    first_written_at: Instant,
    sealed_at: Instant,
    /// With the records to send in place of the batch's own.
    diverted: Option<(Diversion, Bytes)>,
}

enum Stage {
    Searching(Search),
    /// `chunks` are offered to the index afterwards.
    Uploading {
        pack: PackId,
        len: u32,
        since: Instant,
        chunks: Vec<Chunk>,
        /// It may have landed, and been collected, before the shard's era began.
        is_stale: bool,
    },
    Durable,
}

/// Bytes that a batch is waiting for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Upload {
    /// `None` during a search that has no advance under way.
    pub(crate) pack: Option<PackId>,
    pub(crate) bytes: u32,
    pub(crate) first_written_at: Instant,
    /// When the batch was sealed.
    pub(crate) began: Instant,
    /// The store is to blame only for the time since this.
    pub(crate) since: Instant,
    pub(crate) wait: WriteWait,
}

impl Upload {
    pub(crate) fn progress(self, now: Instant) -> Progress {
        Progress::Uploading { age: now.since(self.since), bytes: self.bytes }
    }
}

impl Delivery {
    /// Begins with a search if `records` write at least `min_shared_bytes` that might be found.
    pub(super) fn begin(
        rt: &mut Runtime,
        own: PackId,
        bytes: PackBytes,
        first_written_at: Instant,
        records: &[Record],
        (min_shared_bytes, lodging): (usize, &mut Lodging),
    ) -> Delivery {
        let (stage, bytes) = (Stage::Searching(Search::new(rt.now(), own, bytes.len())), Arc::new(bytes));
        let mut delivery = Delivery {
            own,
            bytes,
            stage,
            stored: None,
            first_written_at,
            sealed_at: rt.now(),
            diverted: None,
        };
        rt.counters_mut().sealed_bytes += delivery.len() as u64;
        // Bytes that will probably be found leave room for a write as soon as they are sought.
        rt.waiters_mut().wake(Wait::Ready);
        // Once prepared it can't change its form, and only its own pack could be put back in a new era.
        let may_share = !matches!(records.last(), Some(Record::Prepare { .. }));
        let chunks = if may_share { chunks_of(records) } else { Vec::new() };
        let sought: usize = chunks.iter().map(Range::len).sum();
        if sought >= min_shared_bytes.max(1) {
            rt.counters_mut().hashed_bytes += sought as u64;
            rt.emit(Event::Hash(HashJob { pack: own, bytes: delivery.bytes.clone(), chunks }));
        } else {
            delivery.dispatch(rt, || records.to_vec(), &[], lodging);
        }
        delivery
    }

    pub(super) fn upload(&self) -> Option<Upload> {
        let (pack, bytes, since) = match self.stage {
            Stage::Searching(ref search) => match search.oldest_advance() {
                Some(advance) => (Some(advance.pack), advance.bytes, advance.since),
                None => (None, self.bytes.len(), self.sealed_at),
            },
            Stage::Uploading { pack, len, since, .. } => (Some(pack), len, since),
            Stage::Durable => return None,
        };
        let wait = self.search().filter(|_| pack.is_none()).map_or(WriteWait::Upload, Search::wait);
        Some(Upload {
            pack,
            bytes,
            first_written_at: self.first_written_at,
            began: self.sealed_at,
            since,
            wait,
        })
    }

    pub(super) fn len(&self) -> usize {
        self.bytes.len() as usize
    }

    /// Whether the batch's own pack is durable, so that only a new era could need these bytes.
    pub(super) fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Durable) && self.diverted.is_none()
    }

    pub(super) fn pack(&self) -> &PackBytes {
        &self.bytes
    }

    pub(super) fn diverted_records(&self) -> Option<&Bytes> {
        self.diverted.as_ref().map(|(_, records)| records)
    }

    pub(super) fn into_diversion(self) -> Option<Diverted> {
        self.diverted.map(|(diversion, _)| (diversion, self.bytes))
    }

    pub(super) fn spared(&self, expects_most: bool) -> Spared {
        let settled = self.diverted.as_ref().map_or(0, |(diversion, _)| diversion.shared_bytes());
        self.search().map_or(Spared { settled, sought: 0 }, |search| search.spared(expects_most))
    }

    pub(super) fn search(&self) -> Option<&Search> {
        if let Stage::Searching(search) = &self.stage { Some(search) } else { None }
    }

    pub(super) fn search_mut(&mut self) -> Option<&mut Search> {
        if let Stage::Searching(search) = &mut self.stage { Some(search) } else { None }
    }

    /// Does what is due in the search, and adds its `questions` for the index. Returns any offer. `records` are the batch's.
    pub(super) fn advance(
        &mut self,
        rt: &mut Runtime,
        records: &Bytes,
        (index, questions): (&mut IndexView, &mut Vec<Request>),
        lodging: &mut Lodging,
    ) -> Option<Request> {
        loop {
            match self.search_mut()?.step(rt.now(), index) {
                Step::Wait { until } => {
                    rt.set_timer(until?);
                    return None;
                }
                Step::Ask(hashes) => questions.push(Request::Find { pack: self.own, hashes }),
                Step::Upload(pack, ranges) => {
                    let parts = ranges.into_iter().flat_map(|range| self.bytes.slices(range)).collect();
                    rt.emit(Event::Upload { pack, parts, was_stored: false });
                }
                Step::Finish => break,
            }
        }
        rt.waiters_mut().wake(Wait::Ready);
        let Stage::Searching(search) = std::mem::replace(&mut self.stage, Stage::Durable) else {
            return None;
        };
        self.dispatch(
            rt,
            || decode_records(records, Format::NEWEST).expect("this client encoded it"),
            search.chunks(),
            lodging,
        )
    }

    /// Sets the bytes that are in none of the shared `chunks` on their way. Returns what to tell the index.
    fn dispatch(
        &mut self,
        rt: &mut Runtime,
        records: impl FnOnce() -> Vec<Record>,
        chunks: &[(Chunk, Whereabouts)],
        lodging: &mut Lodging,
    ) -> Option<Request> {
        let missing = chunks.iter().filter(|(_, known)| !matches!(known, Whereabouts::Shared { .. }));
        let found = chunks.iter().filter(|(_, known)| matches!(known, Whereabouts::Shared { .. }));
        let found: u32 = found.map(|(chunk, _)| chunk.len).sum();
        let is_wanted = missing.clone().any(|(_, known)| *known == Whereabouts::Wanted);
        let place = lodging.place(rt.now(), self.own, self.bytes.len() - found);
        let missing = missing.map(|&(chunk, _)| chunk);
        if found == 0 && place.is_none() {
            self.upload_whole(rt, missing.collect());
            return None;
        }
        let is_shared = |known| matches!(known, Whereabouts::Shared { pack, .. } if pack.is_shared());
        let found: u32 = chunks.iter().filter(|it| is_shared(it.1)).map(|(chunk, _)| chunk.len).sum();
        if found > 0 {
            probe::reached("pointed into a shared pack");
        }
        rt.counters_mut().found_bytes += u64::from(found);

        let (pack, offset) = place.unwrap_or((self.own.remainder(), 0));
        let mut diversion = Diversion::new(self.own, self.bytes.len(), chunks, (pack, offset));
        let parts = Vec::from_iter(diversion.remainder().flat_map(|range| self.bytes.slices(range)));
        let chunks =
            Vec::from_iter(missing.map(|chunk| Chunk { offset: diversion.offset_of(chunk.offset), ..chunk }));
        let (mut records, mut offer) = (records(), None);
        records.iter_mut().for_each(|record| diversion.rewrite(record));
        self.stage = Stage::Durable;
        if place.is_some() {
            probe::reached("sent resident bytes");
            rt.counters_mut().resident_bytes += parts.iter().map(|part| part.len() as u64).sum::<u64>();
            records.insert(0, Record::Resident(Resident { pack, offset, bytes: parts.concat().into() }));
            if is_wanted && lodging.has_room_for_gift() {
                let (gift, from_start) =
                    (self.own.remainder(), |it: Chunk| Chunk { offset: it.offset - offset, ..it });
                lodging.add_gift(gift, chunks.into_iter().map(from_start).collect());
                rt.emit(Event::Upload { pack: gift, parts, was_stored: false });
            } else {
                offer = (!chunks.is_empty()).then_some(Request::Offer { pack, chunks });
            }
        } else if !parts.is_empty() {
            self.start_upload(rt, pack, parts, chunks);
        }
        self.diverted = Some((diversion, encode_records(&records)));
        offer
    }

    pub(super) fn has_resident_bytes(&self) -> bool {
        self.diverted.as_ref().is_some_and(|(diversion, _)| diversion.has_resident_bytes())
    }

    pub(super) fn has_shared_bytes(&self) -> bool {
        self.diverted.as_ref().is_some_and(|(diversion, _)| diversion.has_shared_bytes())
    }

    /// Also takes back a diversion.
    pub(super) fn upload_whole(&mut self, rt: &mut Runtime, chunks: Vec<Chunk>) {
        self.diverted = None;
        self.start_upload(rt, self.own, self.bytes.slices(0..self.bytes.len()).collect(), chunks);
    }

    /// Whether it rests on anything that is in the store, or may have been found there.
    pub(super) fn rests_on_store(&self) -> bool {
        self.diverted.as_ref().is_none_or(|(diversion, _)| diversion.has_stored_bytes())
    }

    /// Trusts nothing that the store had, and needs no shared pack afterwards.
    pub(super) fn deliver_again(&mut self, rt: &mut Runtime) {
        match (&mut self.stage, &self.diverted) {
            (Stage::Uploading { is_stale, .. }, None) => *is_stale = true,
            _ => self.upload_whole(rt, Vec::new()),
        }
    }

    fn start_upload(&mut self, rt: &mut Runtime, pack: PackId, parts: Vec<Bytes>, chunks: Vec<Chunk>) {
        let (len, was_stored) = (parts.iter().map(|part| part.len() as u32).sum(), self.stored == Some(pack));
        self.stage = Stage::Uploading { pack, len, since: rt.now(), chunks, is_stale: false };
        rt.emit(Event::Upload { pack, parts, was_stored });
    }

    /// Returns what to tell the index.
    pub(super) fn on_uploaded(&mut self, rt: &mut Runtime, uploaded: PackId) -> Option<Request> {
        if let Some(search) = self.search_mut() {
            rt.set_timer(rt.now());
            return Some(Request::Offer { pack: uploaded, chunks: search.on_uploaded(uploaded)? });
        }
        let Stage::Uploading { pack, chunks, is_stale, .. } = &mut self.stage else { return None };
        let chunks = (*pack == uploaded).then(|| std::mem::take(chunks))?;
        self.stored = Some(uploaded);
        if *is_stale {
            self.upload_whole(rt, chunks);
            return None;
        }
        self.stage = Stage::Durable;
        (!chunks.is_empty()).then_some(Request::Offer { pack: uploaded, chunks })
    }
}
