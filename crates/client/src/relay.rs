//! Sending an upload through a server, when it is late or refused while somebody waits.
//!
//! The client's own try goes on meanwhile, and whichever the store confirms first counts. Nothing here relies on an answer: offers are
//! repeated, and a server that is silent or declines is passed over for the next.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{
    Instant, PackId, RELAY_PART_BYTES, RelayAnswer, RelayId, RelayOffer, RelayPart, Request, ServerId,
    ShardId, probe,
};

use crate::api::Event;
use crate::runtime::Runtime;
use crate::session::Sessions;

/// When an upload is late if another client waits for it. Its third try and each further one get twice as long, up to [`LATE`].
const URGENTLY_LATE: Duration = Duration::from_millis(250);
/// The same if only this client does. It is well above what pacing aims at.
const LATE: Duration = Duration::from_secs(2);
/// The pause between two offers is a sixteenth of the upload's age, within these.
const MIN_PAUSE: Duration = Duration::from_millis(40);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// A server that has not answered after this long, and a few round trips for connecting, is passed over.
const SILENT_SERVER: Duration = Duration::from_millis(600);
/// The most that is offered or relayed at a time.
const MAX_PACKS: usize = 16;
const MAX_BYTES: usize = 32 << 20;
const IDLE_CONNECTIONS_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Relay {
    /// All that are under way.
    uploads: BTreeMap<PackId, Upload>,
    last_id: RelayId,
    /// How many servers have been passed over, counting from each shard's leader.
    turn: usize,
    /// When the connections were last used, if there are any.
    used_at: Option<Instant>,
}

#[derive(Default)]
struct Upload {
    parts: Vec<Bytes>,
    bytes: u32,
    began: Instant,
    is_refused: bool,
    /// The tries that servers have been sent, and when the latest try began, of those and the client's own.
    sent: Vec<RelayId>,
    tried_at: Instant,
    offer: Option<Offer>,
    next_offer_at: Instant,
}

#[derive(Clone, Copy)]
struct Offer {
    id: RelayId,
    server: ServerId,
    turn: usize,
    unanswered_since: Option<Instant>,
}

impl Upload {
    fn has_no_live_try(&self) -> bool {
        self.is_refused && self.sent.is_empty()
    }

    fn late_at(&self, is_urgent: bool) -> Instant {
        match (self.has_no_live_try(), is_urgent) {
            (true, _) => self.tried_at,
            (false, true) => {
                self.tried_at + LATE.min(URGENTLY_LATE * (1 << self.sent.len().saturating_sub(1).min(8)))
            }
            (false, false) => self.tried_at + LATE,
        }
    }
}

impl Relay {
    pub(crate) fn is_idle(&self) -> bool {
        self.uploads.is_empty() && self.used_at.is_none()
    }

    pub(crate) fn on_upload(&mut self, now: Instant, pack: PackId, parts: &[Bytes]) {
        let bytes = parts.iter().map(|part| part.len() as u32).sum();
        let upload = Upload { parts: parts.to_vec(), bytes, began: now, tried_at: now, ..Upload::default() };
        self.uploads.insert(pack, upload);
    }

    pub(crate) fn on_refused(&mut self, pack: PackId) {
        self.uploads.entry(pack).and_modify(|upload| upload.is_refused = true);
    }

    /// No try that was relayed counts after this, even if the pack has to be uploaded again.
    pub(crate) fn on_uploaded(&mut self, pack: PackId) {
        self.uploads.remove(&pack);
    }

    /// Makes the offers that are due. Other clients wait for the streams of the `urgent` shards.
    pub(crate) fn poll(
        &mut self,
        rt: &mut Runtime,
        sessions: &Sessions,
        urgent: &[ShardId],
        has_waiters: bool,
    ) {
        let now = rt.now();
        let is_lost = |pack: &PackId, _: &mut Upload| sessions[pack.shard].id() != Some(pack.session);
        for (pack, _) in self.uploads.extract_if(.., is_lost) {
            rt.emit(Event::CancelUpload { pack });
        }
        // Nothing waits for a gift whose batch is saved.
        let is_needed = |pack: &PackId| pack.whole().batch > sessions[pack.shard].stream().saved();
        let mut late = Vec::new();
        for (&pack, upload) in self.uploads.iter_mut().filter(|(pack, _)| is_needed(pack)) {
            let is_urgent = urgent.contains(&pack.shard);
            match upload.late_at(is_urgent) {
                at if at > now && upload.sent.is_empty() => rt.set_timer(at),
                _ => late.push((pack, upload, is_urgent)),
            }
        }
        late.sort_by_key(|(_, upload, is_urgent)| (!is_urgent, upload.began));
        let mut bytes = 0;
        for (pack, upload, is_urgent) in late.into_iter().take(MAX_PACKS) {
            if now >= upload.next_offer_at.max(upload.late_at(is_urgent)) {
                upload.next_offer_at = now + (now.since(upload.began) / 16).clamp(MIN_PAUSE, MAX_PAUSE);
                if is_urgent || has_waiters {
                    let patience = SILENT_SERVER + 4 * sessions[pack.shard].round_trip();
                    let is_silent =
                        |it: &mut Offer| it.unanswered_since.is_some_and(|at| now >= at + patience);
                    if let Some(offer) = upload.offer.take_if(is_silent) {
                        self.turn = self.turn.max(offer.turn + 1);
                    }
                    let (turn, server) = (self.turn, sessions.server_after_leader(pack.shard, self.turn));
                    upload.offer.take_if(|it| it.server != server);
                    let age = (!upload.has_no_live_try()).then(|| now.since(upload.tried_at));
                    let offer = upload.offer.get_or_insert_with(|| {
                        self.last_id.0 += 1;
                        Offer { id: self.last_id, server, turn, unanswered_since: None }
                    });
                    offer.unanswered_since.get_or_insert(now);
                    let offer = RelayOffer {
                        id: offer.id,
                        pack,
                        bytes: upload.bytes,
                        age,
                        is_urgent,
                        is_first: upload.sent.is_empty(),
                    };
                    rt.emit(Event::Relay { server, shard: pack.shard, request: Request::RelayOffer(offer) });
                    self.used_at = Some(now);
                }
            }
            rt.set_timer(upload.next_offer_at.max(upload.late_at(is_urgent)));
            bytes += upload.bytes as usize;
            if bytes >= MAX_BYTES {
                break;
            }
        }
        let is_idle = |at: &mut Instant| {
            now.since(*at) >= IDLE_CONNECTIONS_FOR && self.uploads.values().all(|it| it.sent.is_empty())
        };
        if self.used_at.take_if(is_idle).is_some() {
            self.turn = 0;
            self.uploads.values_mut().for_each(|upload| upload.offer = None);
            rt.emit(Event::EndRelaying);
        }
    }

    /// Returns the pack that is durable now, if any.
    pub(crate) fn on_answer(
        &mut self,
        rt: &mut Runtime,
        (server, shard): (ServerId, ShardId),
        id: RelayId,
        answer: RelayAnswer,
    ) -> Option<PackId> {
        let part =
            |bytes| Event::Relay { server, shard, request: Request::RelayPart(RelayPart { id, bytes }) };
        let offered = self.uploads.values_mut().find(|it| it.offer.is_some_and(|offer| offer.id == id));
        match (answer, offered) {
            (RelayAnswer::Send, Some(upload)) => {
                probe::reached("relayed an upload");
                (upload.offer, upload.tried_at) = (None, rt.now());
                upload.sent.push(id);
                rt.counters_mut().relayed_bytes += u64::from(upload.bytes);
                in_parts(&upload.parts).into_iter().for_each(|bytes| rt.emit(part(bytes)));
            }
            (RelayAnswer::Send, None) => rt.emit(part(Bytes::new())),
            (RelayAnswer::NotYet, Some(upload)) => upload.offer.as_mut()?.unanswered_since = None,
            (RelayAnswer::Declined, Some(upload)) => self.turn = self.turn.max(upload.offer.take()?.turn + 1),
            (RelayAnswer::NotYet | RelayAnswer::Declined, None) => {}
            (RelayAnswer::Stored, _) => {
                let (&pack, _) = self.uploads.iter().find(|(_, it)| it.sent.contains(&id))?;
                rt.emit(Event::CancelUpload { pack });
                return Some(pack);
            }
        }
        None
    }
}

/// Cuts `pieces` into a relay's parts. Only a part that spans several is copied.
fn in_parts(pieces: &[Bytes]) -> Vec<Bytes> {
    let (mut parts, mut partial) = (Vec::new(), Vec::new());
    for mut piece in pieces.iter().cloned() {
        while !piece.is_empty() {
            let next = piece.split_to(piece.len().min(RELAY_PART_BYTES - partial.len()));
            if next.len() == RELAY_PART_BYTES {
                parts.push(next);
                continue;
            }
            partial.extend_from_slice(&next);
            if partial.len() == RELAY_PART_BYTES {
                parts.push(std::mem::take(&mut partial).into());
            }
        }
    }
    parts.extend((!partial.is_empty()).then(|| partial.into()));
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_size_make_full_parts_with_the_same_bytes() {
        let sizes = [1, 0, RELAY_PART_BYTES - 1, 2 * RELAY_PART_BYTES + 5, RELAY_PART_BYTES, 2];
        let pieces = Vec::from_iter((0..).zip(sizes).map(|(fill, size)| Bytes::from(vec![fill; size])));
        let parts = in_parts(&pieces);
        assert_eq!(Vec::from_iter(parts.iter().map(|it| it.len() % RELAY_PART_BYTES)), [0, 0, 0, 0, 7]);
        assert_eq!(parts.concat(), pieces.concat());
    }
}
