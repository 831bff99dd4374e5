//! One client's connection, which carries its sessions with all shards.
//!
//! Requests for a full shard are held here while reading goes on, so that the other shards still hear the
//! client renew its leases. Only when too much is held does reading stop, and TCP push back.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Instant;

use deputy_net::{Link, LinkError, Scratch, ToClient, ToServer, Traffic};
use deputy_proto::{
    CertificateName, EarlyGrant, MAX_REQUEST_BYTES, Principal, Refusal, Reply, Request, ShardId, decode,
};
use deputy_replica::ShardInput;
use deputy_shard::ConnId;

use super::feed::Feed;
use super::renewals::Renewals;
use crate::budget::Reservation;
use crate::formats::Registration;
use crate::shared::Shared;

/// A request, and the shard's number before it.
const MAX_FRAME_BYTES: usize = MAX_REQUEST_BYTES + 3;
/// Far more than the backlog that a crowded shard allows an honest client.
const MAX_HELD_BYTES: usize = 2 * MAX_REQUEST_BYTES;
/// Reads before other connections get their turn.
const READS_PER_TURN: usize = 4;
/// Seconds for which replies may wait with the client taking none of them.
const MAX_STALLED_TICKS: u8 = 15;
/// Seconds for which a refused client may read why. Closing at once could reset the connection first.
const LINGER_TICKS: u8 = 3;

pub(super) struct Connection {
    pub(super) id: ConnId,
    pub(super) who: Principal,
    pub(super) link: Link,
    /// It is on the worker's list of connections to read, or to flush.
    pub(super) listed_to_read: bool,
    pub(super) listed_to_flush: bool,
    shards: BTreeMap<ShardId, PerShard>,
    held_bytes: usize,
    renewals: Renewals,
    reservation: Reservation,
    registration: Registration,
    stalled_ticks: u8,
    /// Once refused: the ticks left before it is closed.
    lingering: Option<u8>,
}

/// What a connection has for one shard.
#[derive(Default)]
struct PerShard {
    /// Requests and their weights.
    held: VecDeque<(Request, usize)>,
    /// The shard has been given a request, and so must hear of the connection's end.
    is_known: bool,
}

impl Connection {
    pub(super) fn new(
        id: ConnId,
        who: Principal,
        link: Link,
        reservation: Reservation,
        registration: Registration,
    ) -> Connection {
        Connection {
            id,
            who,
            link,
            listed_to_read: false,
            listed_to_flush: false,
            shards: BTreeMap::new(),
            held_bytes: 0,
            renewals: Renewals::default(),
            reservation,
            registration,
            stalled_ticks: 0,
            lingering: None,
        }
    }

    /// Passes on or holds what has arrived. True if it stopped only to give others a turn.
    pub(super) fn read(
        &mut self,
        feeds: &mut [Feed],
        shared: &Shared,
        scratch: &mut Scratch,
        look_for: &impl Fn(u64),
    ) -> Result<bool, LinkError> {
        for _ in 0..READS_PER_TURN {
            let progress = match self.lingering {
                Some(_) => self.link.discard(scratch)?,
                None => self.route_frames(feeds, shared, look_for)? && self.link.fill(scratch)?,
            };
            if !progress {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// False if too much is held to go on. Releasing any of it makes the worker read again.
    fn route_frames(
        &mut self,
        feeds: &mut [Feed],
        shared: &Shared,
        look_for: &impl Fn(u64),
    ) -> Result<bool, Refusal> {
        while self.held_bytes == 0 || (self.held_bytes < MAX_HELD_BYTES && !shared.budget.is_tight()) {
            let Some(frame) = self.link.next_frame(MAX_FRAME_BYTES)? else { return Ok(true) };
            let ToServer { shard, request } =
                decode(frame).map_err(|error| Refusal::Malformed(error.to_string()))?;
            if let Request::LookFor { token } = request {
                if shared.revocations.is_cleared(self.who) {
                    look_for(token);
                }
                continue;
            }
            if let Request::Hello { label, .. } = &request {
                self.registration.set_label(CertificateName::split_label(label, self.who).0);
            }
            let bytes = weight(&request, frame.len());
            let feed = feeds.get_mut(usize::from(shard.0)).ok_or(Refusal::NoSuchShard(shard))?;
            self.renewals.on_request(Instant::now(), shard, &request);
            let PerShard { held, is_known } = self.shards.entry(shard).or_default();
            // If anything is held, this connection is waiting at the feed, so the feed is not open.
            if feed.is_open() {
                *is_known = true;
                feed.push(ShardInput::Request { conn: self.id, who: self.who, request }, bytes);
            } else {
                if held.is_empty() {
                    feed.queue_up(self.id);
                }
                held.push_back((request, bytes));
                self.held_bytes += bytes;
            }
        }
        Ok(false)
    }

    /// Takes its turn at `shard`: passes on what is held while there is room, and queues up again if
    /// any is left.
    pub(super) fn release(&mut self, shard: ShardId, feed: &mut Feed) {
        let Some(PerShard { held, is_known }) = self.shards.get_mut(&shard) else { return };
        *is_known = true;
        while let Some((request, bytes)) = held.pop_front() {
            self.held_bytes -= bytes;
            feed.push(ShardInput::Request { conn: self.id, who: self.who, request }, bytes);
            if !held.is_empty() && !feed.has_room() {
                return feed.queue_up(self.id);
            }
        }
        held.shrink_to_fit();
    }

    pub(super) fn send(&mut self, message: ToClient) {
        if self.lingering.is_none() {
            self.renewals.pass(message).for_each(|message| self.link.send(&message));
        }
    }

    pub(super) fn renewals_due(&self) -> Option<Instant> {
        self.renewals.due()
    }

    pub(super) fn release_renewals(&mut self) {
        self.renewals.release().for_each(|message| self.link.send(&message));
    }

    pub(super) fn is_refused(&self) -> bool {
        self.lingering.is_some()
    }

    /// Sends `refusal` as the last word. Nothing more reaches a shard.
    pub(super) fn refuse(&mut self, shard: ShardId, refusal: Refusal, feeds: &mut [Feed]) {
        self.send(ToClient::Reply(shard, Reply::Refused(refusal)));
        self.lingering = Some(LINGER_TICKS);
        self.leave_shards(feeds);
    }

    /// Drops what is held, and tells each shard that it used. The client will send those requests again.
    pub(super) fn leave_shards(&mut self, feeds: &mut [Feed]) {
        self.held_bytes = 0;
        for (shard, PerShard { held, is_known }) in std::mem::take(&mut self.shards) {
            let feed = &mut feeds[usize::from(shard.0)];
            if !held.is_empty() {
                feed.waiting.retain(|&(conn, _)| conn != self.id);
            }
            if is_known {
                feed.push(ShardInput::Disconnect(self.id), size_of::<ShardInput>());
            }
        }
    }

    /// Tells each shard that it uses of its route.
    pub(super) fn report(&self, news: fn(ConnId) -> ShardInput, feeds: &mut [Feed]) {
        for (shard, _) in self.shards.iter().filter(|(_, it)| it.is_known) {
            feeds[usize::from(shard.0)].push(news(self.id), size_of::<ShardInput>());
        }
    }

    pub(super) fn flush(&mut self, total: &mut Traffic) -> Result<(), LinkError> {
        let drained = self.link.flush()?;
        let traffic = self.link.take_traffic();
        if drained || traffic.sent_bytes > 0 {
            self.stalled_ticks = 0;
        }
        *total += traffic;
        if drained && self.is_refused() {
            self.link.finish_writing()?;
        }
        Ok(())
    }

    /// Once a second.
    pub(super) fn tick(&mut self) -> Result<(), LinkError> {
        if let Some(ticks) = &mut self.lingering {
            *ticks = ticks.checked_sub(1).ok_or(LinkError::Silent)?;
            return Ok(());
        }
        self.registration.check()?;
        self.stalled_ticks += 1;
        if self.stalled_ticks > MAX_STALLED_TICKS {
            return Err(io::Error::other("the client is not reading its replies").into());
        }
        self.link.tick()
    }

    /// Brings its part of the budget up to date.
    pub(super) fn charge(&mut self) {
        self.reservation.charge(self.held_bytes + self.link.unread_bytes() + self.link.queued_bytes());
    }

    pub(super) fn charged_bytes(&self) -> usize {
        self.reservation.bytes()
    }
}

/// At least the memory that `request` takes, now that it has been decoded from so many bytes.
fn weight(request: &Request, encoded_bytes: usize) -> usize {
    let growth = match request {
        Request::Hello { .. }
        | Request::Renew { .. }
        | Request::RoutineRenew { .. }
        | Request::Attend(_)
        | Request::Batch(_)
        | Request::BatchToVet(_)
        | Request::Handback(_) => 1,
        Request::Stranded | Request::Ping | Request::Reached { .. } | Request::Damaged { .. } => 1,
        Request::LockStands { .. } | Request::Withdraw { .. } | Request::NextPart { .. } => 1,
        Request::SentBefore(_) | Request::Bookmark(_) | Request::Resized { .. } => 1,
        Request::StoreTrouble(_) | Request::Relay(_) | Request::LookFor { .. } => 1,
        Request::Find { .. } | Request::Offer { .. } | Request::StillUploading { .. } => 2,
        // Lists of inode numbers, each of which may have been one byte.
        Request::Query { .. } | Request::Goodbye { .. } => size_of::<u64>(),
        // Each may have been four bytes.
        Request::Restate(_) => size_of::<EarlyGrant>() / 4,
    };
    size_of::<ShardInput>() + growth * encoded_bytes
}
