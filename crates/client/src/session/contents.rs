//! Seeing the bytes of sealed batches to the object store, with the help of the index.
//!
//! Requests for the index go to the leader of the batch's own shard, and none is owed an answer.

use std::time::Duration;

use deputy_proto::{Instant, PackId, Request, Seq, ShardId, Whereabouts};

use super::Sessions;
use crate::api::{Event, Hashed, Piece, WriteWait};
use crate::runtime::{Runtime, Wait};
use crate::stream::{Stream, Upload};

/// How often the index hears that a batch is still uploading the chunks that it has claimed.
const REMINDER_INTERVAL: Duration = Duration::from_millis(500);
/// Between two offers that are repeated.
const OFFER_INTERVAL: Duration = Duration::from_millis(500);

impl Sessions {
    pub(crate) fn on_hashed(&mut self, rt: &mut Runtime, Hashed { pack, chunks }: Hashed) {
        if let Some(stream) = self.sessions[usize::from(pack.shard.0)].stream_of(pack) {
            stream.on_hashed(pack.batch, chunks);
            rt.waiters_mut().wake(Wait::Ready);
            self.advance_searches(rt, pack.shard);
        }
    }

    pub(super) fn on_found(&mut self, rt: &mut Runtime, pack: PackId, whereabouts: Vec<Whereabouts>) {
        if !whereabouts.contains(&Whereabouts::Unread) {
            self.index.on_useful_answer();
        }
        let session = self.sessions.get_mut(usize::from(pack.shard.0));
        if let Some(stream) = session.and_then(|session| session.stream_of(pack)) {
            if stream.on_found(rt.now(), pack.batch, whereabouts, &mut self.index) {
                self.reminders.entry(pack).or_insert(rt.now() + REMINDER_INTERVAL);
            }
            rt.waiters_mut().wake(Wait::Ready);
            self.advance_searches(rt, pack.shard);
        }
    }

    pub(crate) fn on_uploaded(&mut self, rt: &mut Runtime, pack: PackId) {
        let upload = self[pack.shard].stream().uploads().find(|upload| upload.pack == Some(pack));
        if let Some(Upload { since, bytes, .. }) = upload {
            self.index.on_uploaded(rt.now().since(since));
            self.pace.on_uploaded(rt.now(), since, bytes);
            self.resize_batches();
        }
        if let Some(offer) = self[pack.shard].on_uploaded(rt, pack) {
            self.offer(rt, pack.shard, offer);
        }
    }

    /// What the oldest unsaved bytes are waiting for.
    pub(crate) fn backlog_wait(&self) -> WriteWait {
        let oldest = self.streams().filter_map(Stream::oldest_upload).min_by_key(|upload| upload.began);
        oldest.map_or(WriteWait::Shard, |upload| upload.wait)
    }

    fn resize_batches(&mut self) {
        let bytes = self.pace.batch_bytes();
        self.sessions
            .filter_mut(|it| it.stream().batch_bytes() != bytes)
            .for_each(|it| it.set_batch_bytes(bytes));
    }

    fn repeat_offers(&mut self, rt: &mut Runtime) {
        if self.repeats_offers_at.take_if(|at| *at <= rt.now()).is_some()
            && let Some((shard, offer)) = self.offers.next_to_repeat()
        {
            self.repeats_offers_at = Some(rt.now() + OFFER_INTERVAL);
            self.send_if_attached(rt, shard, offer);
        }
    }

    /// A call of this client waits for the batches of `shard` up to `seq`. If those are held, it may wait for any.
    pub(crate) fn hurry(&mut self, rt: &mut Runtime, shard: ShardId, seq: Seq) {
        if self[shard].stream().holds().awaited_by(seq).next().is_some() {
            self.sessions.iter_mut().for_each(|session| session.hurry(rt, Seq(u64::MAX), None));
        } else {
            self[shard].hurry(rt, seq, None);
        }
    }

    /// Another client, or a reader of this one, has been waiting `since` then for the `batch` of one shard, or else for any.
    pub(crate) fn hurry_for_reader(
        &mut self,
        rt: &mut Runtime,
        batch: Option<(ShardId, Seq)>,
        since: Instant,
    ) {
        match batch.filter(|&(shard, _)| self[shard].stream().holds().first().is_none()) {
            Some((shard, seq)) => self[shard].hurry(rt, seq, Some(since)),
            None => {
                self.sessions.iter_mut().for_each(|session| session.hurry(rt, Seq(u64::MAX), Some(since)))
            }
        }
    }

    /// The session with `shard` has been welcomed, so whatever it had sent for the index may be lost.
    pub(super) fn resume_searches(&mut self, rt: &mut Runtime, shard: ShardId) {
        self[shard].ask_index_again(rt);
        self.offer_again(rt, shard);
    }

    pub(super) fn offer_again(&mut self, rt: &mut Runtime, shard: ShardId) {
        if self.offers.doubt(shard) {
            rt.set_timer(*self.repeats_offers_at.get_or_insert(rt.now() + OFFER_INTERVAL));
        }
    }

    pub(super) fn advance_searches(&mut self, rt: &mut Runtime, shard: ShardId) {
        let found_before = rt.counters().found_bytes;
        let (questions, offers) = self.sessions[usize::from(shard.0)].advance_searches(rt, &mut self.index);
        if !questions.is_empty() {
            // A question may end a silence of the index that was long ago.
            rt.waiters_mut().wake(Wait::Ready);
        }
        questions.into_iter().for_each(|question| self.send_if_attached(rt, shard, question));
        offers.into_iter().for_each(|offer| self.offer(rt, shard, offer));
        if self[shard].take_search_marks() {
            self.mark(shard);
        }
        self.remind_index(rt, shard);
        self.repeat_offers(rt);
        self.repeats_offers_at.into_iter().for_each(|at| rt.set_timer(at));
        if let found @ 1.. = rt.counters().found_bytes - found_before {
            self.pace.on_spared(found as usize);
            self.resize_batches();
            rt.waiters_mut().wake(Wait::Ready);
        }
    }

    fn remind_index(&mut self, rt: &mut Runtime, shard: ShardId) {
        let mut reminders = std::mem::take(&mut self.reminders);
        reminders.retain(|&pack, due| {
            if pack.shard != shard {
                return true;
            }
            let Some(upload) = self[shard].stream_of(pack).and_then(|it| it.upload_of(pack.batch)) else {
                return false;
            };
            if *due <= rt.now() {
                *due = rt.now() + REMINDER_INTERVAL;
                if upload.pack.is_some() {
                    self.send_if_attached(rt, shard, Request::StillUploading { pack, bytes: upload.bytes });
                }
            }
            rt.set_timer(*due);
            true
        });
        self.reminders = reminders;
    }

    fn offer(&mut self, rt: &mut Runtime, shard: ShardId, offer: Request) {
        self.offers.push(shard, offer.clone());
        self.send_if_attached(rt, shard, offer);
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
