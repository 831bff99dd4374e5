//! Seeing the bytes of sealed batches to the object store, with the help of the index.
//!
//! The index is one shard's leader, so its messages take the link to that shard. None is owed an answer.

use std::time::Duration;

use deputy_proto::{INDEX_SHARD, Instant, PackId, Request, Seq, ShardId, Whereabouts};

use super::Sessions;
use super::link::LinkState;
use crate::api::{Event, Hashed, Piece};
use crate::runtime::{Runtime, Wait};
use crate::stream::{Reach, Upload};

/// How long another client's recall, or a listing, may be kept waiting for hashes and for the index.
const MAX_SEARCH_FOR_READER: Duration = Duration::from_millis(250);

impl Sessions {
    pub(crate) fn on_hashed(&mut self, rt: &mut Runtime, Hashed { pack, chunks }: Hashed) {
        let index = &mut self.sessions[usize::from(INDEX_SHARD.0)];
        if index.link.state() == LinkState::Idle && !self.is_closing {
            // Too late for this batch, but not for those that follow.
            index.send_hello(rt, &self.greeting);
        }
        if let Some(stream) = self[pack.shard].stream_of(pack) {
            stream.on_hashed(pack.batch, chunks);
            self.advance_searches(rt, pack.shard);
        }
    }

    pub(super) fn on_found(&mut self, rt: &mut Runtime, pack: PackId, whereabouts: Vec<Whereabouts>) {
        let session = self.sessions.get_mut(usize::from(pack.shard.0));
        if let Some(stream) = session.and_then(|session| session.stream_of(pack)) {
            stream.on_found(rt.now(), pack.batch, whereabouts);
            self.advance_searches(rt, pack.shard);
        }
    }

    pub(crate) fn on_uploaded(&mut self, rt: &mut Runtime, pack: PackId) {
        let upload = self[pack.shard].stream().uploads().find(|upload| upload.pack == Some(pack));
        if let Some(Upload { since, bytes, .. }) = upload {
            self.pace.on_uploaded(rt.now(), since, bytes);
            self.resize_batches();
        }
        if let Some(offer) = self[pack.shard].on_uploaded(rt, pack) {
            self.tell_index(rt, offer);
        }
    }

    fn resize_batches(&mut self) {
        self.sessions.iter_mut().for_each(|session| session.set_batch_bytes(self.pace.batch_bytes()));
    }

    pub(super) fn repeat_an_offer(&mut self, rt: &mut Runtime) {
        if let Some(offer) = self.offers.next_to_repeat() {
            self.send_to_index(rt, offer);
        }
    }

    /// A call of this client waits for the batches of `shard` up to `seq`.
    pub(crate) fn hurry(&mut self, rt: &mut Runtime, shard: ShardId, seq: Seq) {
        self[shard].hurry(rt, seq, None);
    }

    /// Another client, or a reader of this one, has been waiting `since` then, for bytes that may be in any stream.
    pub(crate) fn hurry_for_reader(&mut self, rt: &mut Runtime, since: Instant) {
        let deadline = Some(since + MAX_SEARCH_FOR_READER);
        self.sessions.iter_mut().for_each(|session| session.hurry(rt, Seq(u64::MAX), deadline));
    }

    /// The index's leader has welcomed this client anew, so no question that is open will be answered.
    pub(super) fn on_new_index(&mut self, rt: &mut Runtime) {
        self.offers.on_new_leader();
        self.sessions.iter_mut().for_each(|session| session.on_new_index(rt));
    }

    pub(super) fn advance_searches(&mut self, rt: &mut Runtime, shard: ShardId) {
        let index = match &self[INDEX_SHARD].link {
            link if link.is_answering() => Reach::Answering,
            link if link.is_attached() => Reach::Overdue,
            link => link.seeks_leader_since().map_or(Reach::Lost, |since| Reach::Seeking { since }),
        };
        let found_before = rt.counters().found_bytes;
        for request in self[shard].advance_searches(rt, index) {
            self.tell_index(rt, request);
        }
        if let found @ 1.. = rt.counters().found_bytes - found_before {
            self.pace.on_spared(found as usize);
            self.resize_batches();
            rt.waiters_mut().wake(Wait::Ready);
        }
    }

    fn tell_index(&mut self, rt: &mut Runtime, request: Request) {
        if matches!(request, Request::Offer { .. }) {
            self.offers.push(request.clone());
        }
        self.send_to_index(rt, request);
    }

    fn send_to_index(&self, rt: &mut Runtime, request: Request) {
        self.send_if_attached(rt, INDEX_SHARD, request);
    }

    pub(crate) fn send_if_attached(&self, rt: &mut Runtime, shard: ShardId, request: Request) {
        let link = &self[shard].link;
        if link.is_attached() {
            rt.emit(Event::Send { server: link.server(), shard, request });
        }
    }

    /// Files on any shard may be in a shared pack. Each leader passes that on to the index.
    pub(crate) fn report_damage(&self, rt: &mut Runtime, pack: PackId) {
        for shard in self.shards().filter(|&shard| pack.is_shared() || pack.shard == shard) {
            self.send_if_attached(rt, shard, Request::Damaged { pack });
        }
    }

    pub(crate) fn report_store_trouble(&self, rt: &mut Runtime, why: Option<&str>) {
        let why = why.map(|it| &it[..it.floor_char_boundary(deputy_proto::MAX_TROUBLE_BYTES)]);
        for shard in self.shards() {
            self.send_if_attached(rt, shard, Request::StoreTrouble(why.map(str::to_owned)));
        }
    }

    /// Fills in the pieces whose packs are here, and may never be anywhere else.
    pub(crate) fn with_unsaved_bytes(&self, shard: ShardId, pieces: Vec<Piece>) -> Vec<Piece> {
        let (session, mut filled) = (&self[shard], Vec::with_capacity(pieces.len()));
        for piece in pieces {
            if let Piece::Packed { pack, offset, len } = piece
                && (pack.shard, Some(pack.session)) == (shard, session.id())
                && let Some(slices) = session.stream().read(pack.batch, offset..offset + len)
            {
                filled.extend(slices.map(Piece::Bytes));
            } else {
                filled.push(piece);
            }
        }
        filled
    }
}
