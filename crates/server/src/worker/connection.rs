//! One client's connection, which carries its sessions with all shards.
//!
//! Requests for a full shard are held here while reading goes on, so that the other shards still hear the
//! client renew its leases. Only when too much is held does reading stop, and TCP push back.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use deputy_home::{Awaited, Home, Renewals};
use deputy_net::{Link, LinkError, Scratch, ToClient, ToServer, Traffic};
use deputy_proto::{
    AWAITED_FOR, Attendance, CertificateName, EarlyGrant, Instant, MAX_REQUEST_BYTES, Principal,
    ROUTINE_WAIT, Refusal, Reply, Request, RouteNews, ShardId, decode,
};
use deputy_replica::ShardInput;
use deputy_replica_host::now;
use deputy_shard::ConnId;

use super::feed::Feed;
use super::gathering::Gathering;
use super::stamps::Stamps;
use crate::budget::Reservation;
use crate::formats::{Formats, Registration};
use crate::revocations::Bar;
use crate::shared::Shared;

/// A request, and the shard's number before it.
pub(super) const MAX_FRAME_BYTES: usize = MAX_REQUEST_BYTES + 3;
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
    bar: Option<Bar>,
    wire: Wire,
    /// It is on the worker's list of connections to read, or to flush.
    pub(super) listed_to_read: bool,
    pub(super) listed_to_flush: bool,
    pub(super) gathering: Gathering,
    pub(super) stamps: Stamps,
    /// Its client has said that it is waiting, so until then no reply is kept to share a packet.
    pub(super) awaits_until: Instant,
    shards: BTreeMap<ShardId, PerShard>,
    held_bytes: usize,
    renewals: Renewals<ToClient>,
    reservation: Reservation,
    stalled_ticks: u8,
    /// Once refused: the ticks left before it is closed.
    lingering: Option<u8>,
}

pub(super) enum Wire {
    Socket {
        link: Box<Link>,
        registration: Registration,
    },
    /// The client is connected to its home, which calls it `mount`. `format` is the number of its newest.
    Guest {
        trunk: usize,
        mount: ConnId,
        format: u16,
    },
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
        wire: Wire,
        reservation: Reservation,
        shared: &Shared,
    ) -> Connection {
        Connection {
            id,
            who,
            bar: shared.revocations.bar_for(who),
            wire,
            listed_to_read: false,
            listed_to_flush: false,
            gathering: Gathering::default(),
            stamps: Stamps::default(),
            awaits_until: Instant::default(),
            shards: BTreeMap::new(),
            held_bytes: 0,
            renewals: Renewals::default(),
            reservation,
            stalled_ticks: 0,
            lingering: None,
        }
    }

    pub(super) fn link(&mut self) -> Option<&mut Link> {
        if let Wire::Socket { link, .. } = &mut self.wire { Some(link) } else { None }
    }

    /// The trunk's key and the home's id for the mount.
    pub(super) fn as_guest(&self) -> Option<(usize, ConnId)> {
        if let Wire::Guest { trunk, mount, .. } = self.wire { Some((trunk, mount)) } else { None }
    }

    /// Passes on or holds what has arrived. On the home's worker, all goes to the `home`. True if it stopped only to give others a turn.
    pub(super) fn read(
        &mut self,
        (feeds, mut home): (&mut [Feed], Option<&mut Home>),
        shared: &Shared,
        scratch: &mut Scratch,
        look_for: &impl Fn(u64),
    ) -> Result<bool, LinkError> {
        let (id, is_refused, mut has_read) = (self.id, self.is_refused(), false);
        for _ in 0..READS_PER_TURN {
            let may_fill = is_refused || self.route_frames((feeds, home.as_deref_mut()), shared, look_for)?;
            let Some(link) = self.link().filter(|_| may_fill) else { return Ok(false) };
            if !if is_refused { link.discard(scratch)? } else { link.fill(scratch)? } {
                if let Some(home) = home.filter(|_| has_read && link.unread_bytes() > 0) {
                    home.on_receiving(now(), id);
                }
                return Ok(false);
            }
            has_read = true;
        }
        Ok(true)
    }

    /// False if too much is held to go on. Releasing any of it makes the worker read again.
    fn route_frames(
        &mut self,
        (feeds, mut home): (&mut [Feed], Option<&mut Home>),
        shared: &Shared,
        look_for: &impl Fn(u64),
    ) -> Result<bool, LinkError> {
        while self.held_bytes == 0 || (self.held_bytes < MAX_HELD_BYTES && !shared.budget.is_tight()) {
            let Wire::Socket { link, registration } = &mut self.wire else { break };
            let Some(frame) = link.next_frame(MAX_FRAME_BYTES)? else { return Ok(true) };
            let (shard, request) = match &mut home {
                Some(home) => (None, home.on_request(now(), self.id, frame)?),
                None => read_frame(frame).map(|(shard, request)| (Some(shard), Some(request)))?,
            };
            self.stamps.on_request(request.as_ref());
            if let Some(shard) = shard.filter(|&it| check_shard(it, feeds).is_err()) {
                // A restore may have taken it away. Only the first shard can tell the client so, and that needs this connection.
                match request {
                    Some(Request::Hello { sent, .. }) => self
                        .send(ToClient::Reply(shard, Reply::NotLeader { leader: None, hello: Some(sent) })),
                    Some(Request::Stranded | Request::Ping) => {}
                    _ => check_shard(shard, feeds)?,
                }
                continue;
            }
            if let Some(Request::Hello { label, .. }) = &request {
                registration.set_label(CertificateName::split_label(label, self.who).0);
            }
            let bytes = frame.len();
            match (shard, request) {
                (_, Some(Request::Leave)) => return Err(LinkError::Closed),
                (_, Some(Request::LookFor { token })) if shared.revocations.is_cleared(self.who) => {
                    look_for(token)
                }
                (_, Some(Request::LookFor { .. })) => {}
                (Some(shard), Some(request)) => {
                    if let Request::RoutineRenew { sent } = request {
                        self.renewals.on_request(now(), ROUTINE_WAIT, (shard, sent));
                    }
                    self.pass_on(shard, request, bytes, feeds);
                }
                _ => {}
            }
        }
        Ok(false)
    }

    /// A trunk can't push back on one guest, so one that has too much held is refused.
    pub(super) fn take_as_guest(&mut self, frame: &[u8], feeds: &mut [Feed]) -> Result<(), Refusal> {
        if self.held_bytes >= MAX_HELD_BYTES {
            return Err(Refusal::Limit("too much is waiting for full shards".into()));
        }
        let (shard, request) = read_frame(frame)?;
        check_shard(shard, feeds).map(|()| self.pass_on(shard, request, frame.len(), feeds))
    }

    /// Gives `request` to its shard, which this server must have, or holds it.
    pub(super) fn pass_on(
        &mut self,
        shard: ShardId,
        request: Request,
        encoded_bytes: usize,
        feeds: &mut [Feed],
    ) {
        if self.bar.as_ref().is_some_and(|it| it.keeps_from(shard)) && !matches!(request, Request::Ping) {
            if let Request::Hello { sent, .. } = request {
                self.send(ToClient::Reply(shard, Reply::NotLeader { leader: None, hello: Some(sent) }));
            }
            return;
        }
        if request == Request::Attend(Attendance::Waiting) {
            self.awaits_until = now() + AWAITED_FOR;
        }
        let (feed, bytes) = (&mut feeds[usize::from(shard.0)], weight(&request, encoded_bytes));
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
        if let (Wire::Socket { link, .. }, None) = (&mut self.wire, self.lingering) {
            let renewal = match message {
                ToClient::Reply(shard, Reply::Renewed { sent, .. }) => Some(Awaited::Lease(shard, sent)),
                _ => None,
            };
            for message in self.renewals.pass(message, renewal) {
                self.stamps.tell(link);
                link.send(&message);
            }
        }
    }

    /// Sends a frame that a leader's server has encoded.
    pub(super) fn forward(&mut self, frame: &[u8]) {
        if let (Wire::Socket { link, .. }, None) = (&mut self.wire, self.lingering) {
            self.stamps.tell(link);
            link.send_with_body(&(), frame);
        }
    }

    pub(super) fn renewals_due(&self) -> Option<Instant> {
        self.renewals.due()
    }

    pub(super) fn release_renewals(&mut self) {
        if let Wire::Socket { link, .. } = &mut self.wire {
            self.stamps.tell(link);
            self.renewals.release().for_each(|message| link.send(&message));
        }
    }

    pub(super) fn is_refused(&self) -> bool {
        self.lingering.is_some()
    }

    /// Sends `refusal` as the last word. Nothing more reaches a shard.
    pub(super) fn refuse(&mut self, refusal: ToClient, feeds: &mut [Feed]) {
        self.send(refusal);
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
    pub(super) fn report(&self, news: RouteNews, feeds: &mut [Feed]) {
        for (shard, _) in self.shards.iter().filter(|(_, it)| it.is_known) {
            feeds[usize::from(shard.0)].push(ShardInput::for_route(news)(self.id), size_of::<ShardInput>());
        }
    }

    pub(super) fn flush(&mut self, now: std::time::Instant, total: &mut Traffic) -> Result<(), LinkError> {
        let may_write = self.gathering.may_write(now);
        let Wire::Socket { link, .. } = &mut self.wire else { return Ok(()) };
        let drained = (may_write || link.is_blocked()) && link.flush()?;
        let traffic = link.take_traffic();
        if drained || traffic.sent_bytes > 0 {
            self.stalled_ticks = 0;
        }
        *total += traffic;
        if drained && self.lingering.is_some() {
            link.finish_writing()?;
        }
        Ok(())
    }

    /// Once a second.
    pub(super) fn tick(&mut self, formats: &Formats) -> Result<(), LinkError> {
        if let Some(ticks) = &mut self.lingering {
            *ticks = ticks.checked_sub(1).ok_or(LinkError::Silent)?;
            return Ok(());
        }
        // The server may have followed its replicas to a format that the client lacks.
        let (link, format) = match &mut self.wire {
            Wire::Socket { link, registration } => (link, registration.format()),
            Wire::Guest { format, .. } => return Ok(formats.check(*format)?),
        };
        formats.check(format)?;
        self.stalled_ticks += 1;
        if self.stalled_ticks > MAX_STALLED_TICKS {
            return Err(io::Error::other("the client is not reading its replies").into());
        }
        link.tick()
    }

    /// Brings its part of the budget up to date.
    pub(super) fn charge(&mut self) {
        let buffered = self.link().map_or(0, |link| link.unread_bytes() + link.queued_bytes());
        self.reservation.charge(self.held_bytes + buffered);
    }

    pub(super) fn charged_bytes(&self) -> usize {
        self.reservation.bytes()
    }
}

fn read_frame(frame: &[u8]) -> Result<(ShardId, Request), Refusal> {
    let ToServer { shard, request } = decode(frame).map_err(|error| Refusal::Malformed(error.to_string()))?;
    Ok((shard, request))
}

fn check_shard(shard: ShardId, feeds: &[Feed]) -> Result<(), Refusal> {
    feeds.get(usize::from(shard.0)).map(drop).ok_or(Refusal::NoSuchShard(shard))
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
        Request::Stranded
        | Request::Leave
        | Request::Ping
        | Request::PingHome { .. }
        | Request::Reached { .. }
        | Request::Damaged { .. } => 1,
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
