//! This client's sessions, one for each shard that it uses. Every request and reply passes through here.
//!
//! A session is opened when a call first needs its shard. It outlives links: after a failover the client resumes
//! it, replays its stream, and sends its queries again. Only the shard ends a session, and then all that was
//! unsaved in it is lost. So is what other streams held back behind that: their sessions save what they still can,
//! and say goodbye.

mod budget;
mod contents;
mod eras;
mod far_home;
mod greeting;
mod growth;
mod homes;
mod leader_search;
mod lease;
mod link;
mod loan;
mod marks;
mod numbers;
mod offers;
mod order;
mod pace;
mod queries;
mod quiet;
mod residences;
mod shard_session;
mod spaces;
mod table;
mod trickle;
mod txns;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use deputy_proto::probe::{self, Witness};
use deputy_proto::{
    Answer, Glimpse, Ino, Inquiry, Instant, Intent, LockCheck, PackId, Progress, Query, QueryId, Recall,
    Refusal, Reply, Request, Seq, ServerId, ShardId, Spaces,
};

use self::budget::Budget;
use self::eras::Eras;
use self::greeting::Greeting;
use self::homes::Homes;
use self::link::LinkState;
pub(crate) use self::loan::{Loan, PackHold};
use self::offers::Offers;
use self::pace::Pace;
pub(crate) use self::queries::{OpenQuery, Queries, Subject};
use self::residences::Residences;
pub(crate) use self::shard_session::Session;
use self::table::{Shards, Table};
use self::trickle::Trickles;
use crate::api::{Config, Event, FsError};
use crate::runtime::{OpResult, Runtime, Ticket, Wait};
use crate::stream::{IndexView, SLOW_UPLOAD, Stream, Upload};

const NEVER: Instant = Instant(u64::MAX);

pub(crate) struct Sessions {
    sessions: Table,
    /// Those after these are still being added.
    open_shards: u16,
    /// How many shards the first one last said that there are, and when.
    first_shards_count: (u16, Instant),
    config: Config,
    queries: Queries,
    index: IndexView,
    offers: Offers,
    repeats_offers_at: Option<Instant>,
    /// The batches that have claimed chunks, and when to tell the index next that they are uploading.
    reminders: BTreeMap<PackId, Instant>,
    /// The shards that are to hear that this client is waiting for them.
    due_marks: Vec<ShardId>,
    pace: Pace,
    residences: Residences,
    servers: Vec<ServerId>,
    homes: Option<Homes>,
    /// When each last said that it does not lead some shard.
    turned_away_at: BTreeMap<ServerId, Instant>,
    budget: Budget,
    greeting: Greeting,
    quiet_after: Duration,
    trickles: Trickles,
    /// When a request that a renewal could go with last left for each server, and the gap before it.
    departures: BTreeMap<ServerId, (Instant, Duration)>,
    /// How many dirty bytes all streams together may have, and how many while the object store is slow.
    max_dirty_bytes: usize,
    max_dirty_bytes_when_slow: usize,
    /// How many calls have added work to any stream.
    work_count: u64,
    /// For each open transaction, the shards whose open batches make it up. No shard is in two.
    open_txns: Vec<Vec<ShardId>>,
    /// The sessions that their shards have ended and that are still to be removed, with their final watermarks if known.
    ended: Vec<(ShardId, Option<Seq>)>,
    /// False only if no stream has a hold, a transaction, or an unsaved change to a remote file. That spares most calls a search.
    are_entangled: bool,
    edges: order::Edges,
    is_closing: bool,
    /// The inode numbers that it knows may be other files' now, so it opens no session again.
    is_disowned: bool,
    /// No shard will give this client another session.
    is_revoked: bool,
    /// The servers whose last word was that they have no format in common with this client.
    of_other_formats: Vec<ServerId>,
    eras: Eras,
    /// What a leader last said of all shards, and when.
    spaces: Option<(Spaces, Instant)>,
}

/// What is left of a reply for the rest of the client to act on.
pub(crate) enum Inbound {
    /// The session has been opened or resumed. It must be polled.
    Welcome,
    /// Its link or lease has changed. It must be polled.
    TimersChanged,
    Answer {
        query: OpenQuery,
        answer: Answer,
    },
    Recall(Recall),
    /// The oldest call that waits for this inode is so old.
    Urge(Ino, Duration),
    Remote(Ino, Vec<Ino>),
    Inquiry(Inquiry),
    Resize {
        ino: Ino,
        number: u64,
        saved: Box<Glimpse>,
    },
    CheckLock(LockCheck),
    LockTurn {
        ino: Ino,
        call: u64,
    },
    /// Others still wrote names in these directories when this client had given its own back.
    LeftToOthers(Vec<Ino>),
    /// The shard has taken the session's read rights, for this many times now.
    Forfeited(u64),
    /// The shard's leader has overtaken the uploads that are older than this.
    Overtaken(Duration),
    /// The shard has lost work that it had confirmed.
    GivenUp,
    /// The cluster has another history than this client knows, with the same ids. Every session has ended.
    Disowned,
}

impl Index<ShardId> for Sessions {
    type Output = Session;

    fn index(&self, shard: ShardId) -> &Session {
        &self.sessions[usize::from(shard.0)]
    }
}

impl IndexMut<ShardId> for Sessions {
    fn index_mut(&mut self, shard: ShardId) -> &mut Session {
        &mut self.sessions[usize::from(shard.0)]
    }
}

impl Sessions {
    pub(crate) fn new(config: &Config) -> Sessions {
        let greeting = Greeting::new(&config.label, config.instance);
        let homes = config.has_home.then(|| Homes::new(&config.servers, &greeting));
        let home = homes.as_ref().map(Homes::home);
        Sessions {
            sessions: (0..config.shards).map(|shard| Session::new(ShardId(shard), config, home)).collect(),
            homes,
            open_shards: config.shards,
            first_shards_count: (config.shards, Instant::default()),
            config: config.clone(),
            queries: Queries::default(),
            index: IndexView::new(config),
            offers: Offers::default(),
            repeats_offers_at: None,
            reminders: BTreeMap::new(),
            due_marks: Vec::new(),
            pace: Pace::new(config),
            residences: Residences::default(),
            servers: config.servers.clone(),
            turned_away_at: BTreeMap::new(),
            budget: Budget::default(),
            greeting,
            quiet_after: config.quiet_after,
            trickles: Trickles::default(),
            departures: BTreeMap::new(),
            max_dirty_bytes: config.max_backlog_bytes.max(1),
            max_dirty_bytes_when_slow: config.batch_bytes,
            work_count: 0,
            open_txns: Vec::new(),
            ended: Vec::new(),
            are_entangled: false,
            edges: order::Edges::default(),
            is_closing: false,
            is_disowned: false,
            is_revoked: false,
            of_other_formats: Vec::new(),
            eras: Eras::default(),
            spaces: None,
        }
    }

    pub(crate) fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + use<> {
        (0..self.sessions.len() as u16).map(ShardId)
    }

    /// Those with which it has ever had a session, or asked for one. Timers concern no others.
    pub(crate) fn greeted_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.sessions.greeted()
    }

    pub(crate) fn has_shard(&self, shard: ShardId) -> bool {
        usize::from(shard.0) < self.sessions.len()
    }

    pub(crate) fn note_repeat(&mut self, query: QueryId) {
        self.queries.note_repeat(query);
    }

    pub(crate) fn queries(&self) -> &Queries {
        &self.queries
    }

    pub(crate) fn residences(&mut self) -> &mut Residences {
        &mut self.residences
    }

    pub(crate) fn set_servers(&mut self, servers: Vec<ServerId>) {
        self.homes.iter_mut().for_each(|homes| homes.set_servers(&servers, &self.greeting));
        self.servers = servers;
    }

    pub(crate) fn is_any_open(&self) -> bool {
        self.sessions.iter_greeted().any(|session| session.id().is_some())
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.is_closing
    }

    pub(crate) fn is_disowned(&self) -> bool {
        self.is_disowned
    }

    pub(crate) fn work_count(&self) -> u64 {
        self.work_count
    }

    pub(crate) fn count_work(&mut self) -> u64 {
        self.work_count += 1;
        self.work_count
    }

    /// Of all streams.
    pub(crate) fn oldest_upload(&self) -> Option<Upload> {
        self.streams().filter_map(Stream::oldest_upload).min_by_key(|upload| upload.began)
    }

    pub(crate) fn has_unsaved_work(&self) -> bool {
        self.streams().any(Stream::has_unsaved_work)
    }

    pub(crate) fn unsaved_records(&self) -> usize {
        self.streams().map(Stream::unsaved_records).sum()
    }

    pub(crate) fn dirty_bytes(&self) -> usize {
        self.sessions.dirty_bytes()
    }

    /// Those that have something to seal.
    pub(crate) fn unflushed(&self) -> Shards {
        self.sessions.unflushed()
    }

    /// Whether more bytes are unsaved than may be kept, or than the object store would take in a moment.
    pub(crate) fn has_too_many_dirty_bytes(&self, now: Instant, shard: ShardId) -> bool {
        // What only waits for one shard must hold up no write to another.
        let (dirty, stream) = (self.dirty_bytes(), self[shard].stream());
        let uploaded = stream.buffered_bytes() - stream.dirty_bytes();
        let is_slow =
            || self.streams().filter_map(Stream::oldest_upload).any(|it| now.since(it.began) > SLOW_UPLOAD);
        dirty + uploaded >= self.max_dirty_bytes
            || self.holds_without_spared(now, dirty, 0, |bytes| bytes > self.max_dirty_bytes_when_slow)
                && is_slow()
    }

    /// Whether the sealed batches are all that the object store would take in a second.
    pub(crate) fn is_ahead_of_store(&self, now: Instant) -> bool {
        let (sealed, affordable) = (self.sessions.sealed_bytes(), self.pace.taken_in_a_second(now));
        self.holds_without_spared(now, sealed, affordable, |bytes| self.pace.is_full(now, bytes))
    }

    /// Bytes that have been found, or probably will be, add nothing to the store's load. But a reader or a restart of all servers may yet
    /// need them uploaded. So only `affordable` many are left out of `bytes`, or else up to two batches that wait for the index and not the store.
    fn holds_without_spared(
        &self,
        now: Instant,
        bytes: usize,
        affordable: usize,
        is_too_many: impl Fn(usize) -> bool,
    ) -> bool {
        let spared = || {
            let expects_most = self.index.expects_to_find_most(now);
            let spared = self.streams().flat_map(|it| it.spared(expects_most));
            let (settled, sought) = spared.fold((0, 0), |sum, it| (sum.0 + it.settled, sum.1 + it.sought));
            let is_uploading = self.streams().flat_map(Stream::uploads).any(|it| it.pack.is_some());
            let waiting = if is_uploading { sought } else { settled + sought };
            waiting.min(2 * self.max_dirty_bytes_when_slow).max(affordable.min(settled + sought))
        };
        is_too_many(bytes) && is_too_many(bytes - spared())
    }

    fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.sessions.iter_greeted().map(Session::stream)
    }

    /// Blocks until requests can be sent to `shard`. Opens a session if there is none.
    pub(crate) fn ensure_attached(&mut self, rt: &mut Runtime, shard: ShardId) -> OpResult<()> {
        let session = &mut self.sessions[usize::from(shard.0)];
        match session.link.state() {
            LinkState::Attached { .. } => return Ok(()),
            _ if self.is_revoked && session.id().is_none() => return Err(FsError::Revoked.into()),
            _ if 2 * self.of_other_formats.len() > self.servers.len() && session.id().is_none() => {
                return Err(FsError::WrongVersion.into());
            }
            LinkState::Idle if !self.is_closing && !self.is_disowned && session.id().is_none() => {
                rt.counters_mut().blocking_round_trips += 1;
                session.send_hello(rt, &self.greeting);
                self.sessions.on_greeting(shard);
            }
            _ => {}
        }
        Err(Wait::Attach(shard).into())
    }

    /// Sends a query for a call, and returns what that call must wait for. The link must be attached.
    pub(crate) fn query(&mut self, rt: &mut Runtime, shard: ShardId, owner: Ticket, query: Query) -> Wait {
        rt.counters_mut().blocking_round_trips += 1;
        self.send_query(rt, shard, Some(owner), query)
    }

    /// Whether a query that no call waits for can be sent now, and would crowd out none.
    pub(crate) fn may_query_ahead(&self, shard: ShardId) -> bool {
        self[shard].link.is_attached() && !self.is_closing && self.queries.is_half_empty()
    }

    /// Sends a query that no call waits for yet.
    pub(crate) fn query_ahead(&mut self, rt: &mut Runtime, shard: ShardId, query: Query) {
        self.send_query(rt, shard, None, query);
    }

    fn send_query(&mut self, rt: &mut Runtime, shard: ShardId, owner: Option<Ticket>, query: Query) -> Wait {
        rt.counters_mut().queries += 1;
        let id = self.queries.open(shard, owner, &query);
        self[shard].send(rt, Request::Query { id, query });
        Wait::Answer(id)
    }

    /// Asks for a right on a file that no call is waiting for, unless that would be a repeat or crowd out calls.
    pub(crate) fn query_in_background(&mut self, rt: &mut Runtime, home: ShardId, ino: Ino, intent: Intent) {
        if self.may_query_ahead(home) && self.queries.find_right(ino, &intent).is_none() {
            let (also, prefetch, call_age) = Default::default();
            let query = Query::Right { ino, intent, also, prefetch, call_age };
            self.send_query(rt, home, None, query);
        }
    }

    /// For a request that is owed no reply, and that may be lost.
    pub(crate) fn tell_if_attached(&self, rt: &mut Runtime, shard: ShardId, request: Request) {
        if self[shard].link.is_attached() {
            self[shard].tell(rt, request);
        }
    }

    /// Has the shard answer a query for a lock on `ino` now, if it is keeping that waiting.
    pub(crate) fn withdraw_lock_query(&mut self, rt: &mut Runtime, ino: Ino, query: QueryId) {
        if self.queries.is_open(query) {
            self[ino.origin()].tell(rt, Request::Withdraw { ino, query });
        }
    }

    /// The same, and the answer is ignored.
    pub(crate) fn cancel_lock_query(&mut self, rt: &mut Runtime, ino: Ino, query: QueryId) {
        self.withdraw_lock_query(rt, ino, query);
        self.queries.on_answer(rt, query);
    }

    /// Asks for more inode numbers if they are running low.
    pub(crate) fn refill_numbers(&mut self, rt: &mut Runtime, shard: ShardId) {
        let session = &self[shard];
        if session.numbers.is_low()
            && session.link.is_attached()
            && self.queries.find_numbers(shard).is_none()
        {
            let ranges = self[shard].numbers.begin_refill(rt.now());
            self.send_query(rt, shard, None, Query::Numbers { ranges });
        }
    }

    /// Blocks until there is a number for a new inode on `shard`, and returns it without taking it.
    pub(crate) fn ensure_number(&mut self, rt: &mut Runtime, shard: ShardId) -> OpResult<Ino> {
        self.refill_numbers(rt, shard);
        let refill = || self.queries.find_numbers(shard).map_or(Wait::Attach(shard), Wait::Answer).into();
        self[shard].numbers.peek().ok_or_else(refill)
    }

    pub(crate) fn on_reply(
        &mut self,
        rt: &mut Runtime,
        server: ServerId,
        shard: ShardId,
        reply: Reply,
    ) -> Option<Inbound> {
        let reply = match self.hear_home(rt, (server, shard), reply)? {
            Reply::Welcome { sent, era, .. }
                if shard == ShardId(0)
                    && self[shard].link.awaits_welcome(server, sent)
                    && self.has_lost_shards(sent, era) =>
            {
                Reply::Refused(Refusal::OtherHistory)
            }
            reply => reply,
        };
        let session = &mut self.sessions[usize::from(shard.0)];
        if session.link.late_server(rt.now()) == Some(server) {
            self.budget.on_late_reply(rt.now(), server);
        }
        if !matches!(reply, Reply::Refused(_)) {
            self.of_other_formats.retain(|&it| it != server);
        }
        // The leader owes no reply to the requests that are sent from here, so they bypass `Session::send`.
        match reply {
            Reply::Welcome { sent, term, .. } if session.link.is_superseded(server, sent, term) => {
                probe::reached("ignored the welcome of a deposed leader");
                session.link.forget_hello(server);
            }
            Reply::Welcome { sent, session: id, saved, lease, term, era }
                if session.link.awaits_welcome(server, sent) && session.id().is_none_or(|own| own == id) =>
            {
                self.queries.cancel(rt, shard);
                self.residences.on_welcome(shard);
                self.eras.on_welcome(rt, shard, era, !self[Ino::ROOT.origin()].link.is_attached());
                self.eras.on_lease(rt, shard, sent);
                let session = &mut self.sessions[usize::from(shard.0)];
                session.on_welcome(rt, (server, term), (id, saved), sent, lease);
                self.greeting.on_lease(rt.now(), session.lease_expires_at(), session.link.distance());
                session.on_saved(rt, saved);
                if self.is_closing || session.has_left() {
                    session.send_goodbye(rt)
                } else {
                    if session.enter_era(rt, era) {
                        self.prepare_again(rt, shard);
                    }
                    self[shard].replay(rt);
                    // The shard may have logged it, and its call may be gone. The end of a later loan ends that one too.
                    if self.queries.take_lost_loan(shard) {
                        self.query_ahead(rt, shard, Query::Loan);
                    }
                }
                self.end_holds(rt, shard);
                self.resume_searches(rt, shard);
                return Some(Inbound::Welcome);
            }
            Reply::Ended { session: id, saved }
                if session.id() == Some(id) && self.ended.iter().all(|it| it.0 != shard) =>
            {
                if !self.is_closing {
                    // This lets the shard forget the session, and reuse its unused numbers.
                    session.send_goodbye(rt);
                }
                session.link.detach();
                if let Some(kept) = saved.filter(|kept| (Seq(1)..session.stream().saved()).contains(kept)) {
                    // Another override may give that up too.
                    session.seen.work = Some((id, kept));
                }
                session.on_saved(rt, saved.unwrap_or_default());
                self.queries.cancel(rt, shard);
                self.end_holds(rt, shard);
                self.ended.push((shard, saved));
            }
            Reply::NotLeader { leader, hello } => {
                if let Some(sent) = hello {
                    session.link.on_turned_away(server, sent);
                }
                self.turned_away_at.insert(server, rt.now());
                self.greeting.on_redirected(rt.now(), session.link.distance());
                if session.link.on_not_leader(server, leader, rt.now()) && !self.is_congested(rt.now()) {
                    rt.emit(Event::Send { server, shard, request: Request::Stranded });
                }
                let session = &self[shard];
                let leaving =
                    if session.link.is_passed_on(server, leader) { session.link.server() } else { server };
                self.leave_server(rt, leaving, shard, leader);
                // A restore may have taken an added shard away, and only the first can tell.
                if leader.is_none() && shard.0 >= self.config.shards {
                    _ = self.ensure_attached(rt, ShardId(0));
                }
                return Some(Inbound::TimersChanged);
            }
            Reply::GivenUp { session: id } => {
                let work = session.seen.work.take_if(|(of, _)| *of == id);
                let promise = session.seen.prepared.take_if(|(of, _)| *of == id);
                return (work.is_some() || promise.is_some()).then_some(Inbound::GivenUp);
            }
            Reply::Refused(refusal @ Refusal::OtherHistory) if !self.is_disowned => {
                rt.emit(Event::Refused { server, refusal });
                self.end_all_for_good(rt);
                return Some(Inbound::Disowned);
            }
            Reply::Refused(refusal @ Refusal::Revoked) => {
                rt.waiters_mut().wake(Wait::Attach(shard));
                if !std::mem::replace(&mut self.is_revoked, true) {
                    rt.emit(Event::Refused { server, refusal });
                }
            }
            Reply::Refused(Refusal::NotYours(id)) if session.id() == Some(id) => self.give_up_id(rt, shard),
            // That server has been away, and has yet to hear of it. The connection's end sends this client to the next.
            Reply::Refused(Refusal::NoSuchShard(added)) if added.0 >= self.config.shards => {}
            Reply::Refused(Refusal::Version { .. }) if self.of_other_formats.contains(&server) => {}
            Reply::Refused(refusal @ Refusal::Version { .. }) => {
                self.of_other_formats.push(server);
                self.shards().for_each(|shard| rt.waiters_mut().wake(Wait::Attach(shard)));
                rt.emit(Event::Refused { server, refusal });
            }
            Reply::Refused(refusal) => rt.emit(Event::Refused { server, refusal }),
            Reply::Found { pack, whereabouts } => self.on_found(rt, pack, whereabouts),
            Reply::NewIndex => self.offer_again(rt, shard),
            Reply::Busy => session.busy_until = rt.now() + deputy_proto::BUSY_SHARD_TIME,
            Reply::Shards(count) => self.on_shards(rt, shard, count),
            Reply::Delayed => session.link.on_delayed(server, rt.now()),
            Reply::Try { server } => rt.emit(Event::Send { server, shard, request: Request::Ping }),
            Reply::Pong if session.link.is_attached() => {
                rt.emit(Event::Send {
                    server: session.link.server(),
                    shard,
                    request: Request::Reached { server },
                });
            }
            _ if session.link.is_attached() && session.link.is_using(server) => {
                let inbound = self.on_leader_reply(rt, shard, reply);
                self.end_holds(rt, shard);
                return inbound;
            }
            // Left over from an earlier link.
            _ => {}
        }
        None
    }

    /// Ends a session of a history that was given up, whose id another client has got since.
    fn give_up_id(&mut self, rt: &mut Runtime, shard: ShardId) {
        if self.ended.iter().all(|it| it.0 != shard) {
            self[shard].link.detach();
            self.queries.cancel(rt, shard);
            self.end_holds(rt, shard);
            self.ended.push((shard, None));
        }
    }

    fn on_leader_reply(&mut self, rt: &mut Runtime, shard: ShardId, reply: Reply) -> Option<Inbound> {
        let session = &mut self.sessions[usize::from(shard.0)];
        match is_unprompted(&reply) {
            true => session.link.on_unprompted(rt.now()),
            false => session.link.on_reply(),
        }
        if asks_for_something(&reply) {
            self.trickles.hurry();
            session.lease.wake(rt.now());
            rt.set_timer(session.lease.renew_at());
        }
        match reply {
            Reply::Elected { shard, term } => self.on_elected(rt, shard, term),
            Reply::Renewed { sent, lease } => {
                session.on_renewed(rt, sent, lease);
                self.greeting.on_lease(rt.now(), session.lease_expires_at(), session.link.distance());
                self.eras.on_lease(rt, shard, sent);
                return Some(Inbound::TimersChanged);
            }
            Reply::Bookmark(read) => session.send(rt, Request::Bookmark(read)),
            #[cfg(feature = "next-format")]
            Reply::Next { .. } => {}
            Reply::Hail => {
                session.lease.renew_now(rt.now());
                return Some(Inbound::TimersChanged);
            }
            Reply::Saved { through, credit, window, is_overfull } => {
                session.set_crowded(false);
                session.on_limits(rt, credit, window, is_overfull);
                session.on_saved(rt, through);
            }
            Reply::Crowded => session.set_crowded(true),
            Reply::Bounced { batch } => {
                session.on_bounced(rt, batch);
                return Some(Inbound::TimersChanged);
            }
            Reply::Prepared { batch, at } => {
                session.seen.prepared = session.id().map(|id| (id, at));
                self.on_prepared(rt, (shard, batch));
            }
            Reply::HandedBack { through, left_to_others } => {
                session.on_handbacks_saved(rt, through);
                return Some(Inbound::LeftToOthers(left_to_others));
            }
            Reply::Part { query, part } => session.tell(rt, self.queries.on_part(query, &part)?),
            Reply::Answer { id, saved, at, parts, answer } => {
                session.seen.answered = session.seen.answered.max(at);
                session.on_saved(rt, saved);
                match (self.queries.on_answer(rt, id)?, answer) {
                    (_, Answer::Numbers(range)) => session.numbers.add(range),
                    (mut query, answer) => {
                        return Some(Inbound::Answer { answer: query.complete(answer, parts), query });
                    }
                }
            }
            Reply::Overtaken { older_than } => return Some(Inbound::Overtaken(older_than)),
            // A client that is closing ignores these, since its goodbye releases everything.
            Reply::Recall(recall) if !self.is_closing => return Some(Inbound::Recall(*recall)),
            Reply::Remote { dir, inodes } => return Some(Inbound::Remote(dir, inodes)),
            Reply::Urge { ino, call_age } => return Some(Inbound::Urge(ino, call_age)),
            Reply::Resize { ino, number, saved } if ino.origin() == shard => {
                return Some(Inbound::Resize { ino, number, saved });
            }
            Reply::LockTurn { ino, call } => return Some(Inbound::LockTurn { ino, call }),
            Reply::CheckLock(check) => return Some(Inbound::CheckLock(check)),
            Reply::Forfeited { number } if !self.is_closing => return Some(Inbound::Forfeited(number)),
            Reply::Inquiry(inquiry) if !self.is_closing => return Some(Inbound::Inquiry(inquiry)),
            _ => {}
        }
        None
    }

    /// Returns whether the session with `shard` was using that connection. If so it must be polled.
    pub(crate) fn on_disconnect(&mut self, rt: &mut Runtime, server: ServerId, shard: ShardId) -> bool {
        self.turned_away_at.remove(&server);
        let link = &mut self[shard].link;
        let hint = link.on_disconnect(server, rt.now()).then_some(server);
        let leaving = if hint.is_some() { link.server() } else { server };
        self.leave_server(rt, leaving, shard, hint)
    }

    fn leave_server(
        &mut self,
        rt: &mut Runtime,
        server: ServerId,
        shard: ShardId,
        hint: Option<ServerId>,
    ) -> bool {
        self.pace_search(rt.now(), shard);
        let link = &mut self.sessions[usize::from(shard.0)].link;
        let is_in_use = link.is_using(server);
        if is_in_use {
            link.fail_over(rt.now(), hint, to_search(&self.servers, &self.homes));
            self.queries.cancel(rt, shard);
        }
        is_in_use
    }

    /// The leases from one server are renewed together, in one packet: when one is due, so are those that are half due.
    pub(crate) fn align_renewals(&mut self, now: Instant) {
        let mut aligned = Vec::new();
        for shard in self.greeted_shards() {
            let Session { link, lease, .. } = &self[shard];
            let server = link.server();
            if lease.is_due(now) && link.is_attached() && !aligned.contains(&server) {
                aligned.push(server);
                for other in self.greeted_shards() {
                    if self[other].link.is_using(server) && self[other].lease.is_half_due(now) {
                        self[other].lease.renew_early(now);
                    }
                }
            }
        }
    }

    /// How long before the requests that leave `now` the last one left for `server`, other than renewals and pings.
    pub(crate) fn gap_before(&self, now: Instant, server: ServerId) -> Duration {
        self.departures
            .get(&server)
            .map_or(Duration::MAX, |&(at, gap)| if at == now { gap } else { now.since(at) })
    }

    /// A request is leaving for `shard`. Returns the sessions whose renewals are now due, to share its packet.
    pub(crate) fn on_leaving(&mut self, now: Instant, shard: ShardId, request: &Request) -> Vec<ShardId> {
        self.note_trickle(now, shard, request);
        if matches!(
            request,
            Request::Renew { .. }
                | Request::RoutineRenew { .. }
                | Request::Ping
                | Request::PingHome { .. }
                | Request::Leave
                | Request::Attend(_)
                | Request::Goodbye { .. }
        ) {
            return Vec::new();
        }
        self[shard].lease.wake(now);
        let server = self[shard].link.server();
        let gap = self.gap_before(now, server);
        self.departures.insert(server, (now, gap));
        let session = &self[shard];
        if !session.may_renew_early(now)
            || !session.lease.is_nearly_due(now, gap)
            || !session.lease.is_confirmed()
        {
            return Vec::new();
        }
        let due = Vec::from_iter(
            self.greeted_shards()
                .filter(|&it| self[it].link.is_using(server) && self[it].may_renew_early(now)),
        );
        due.iter().for_each(|&it| self[it].lease.renew_early(now));
        due
    }

    /// Does what is due on one session, and sets the timer for what is next. A renewal reports `progress`.
    /// Returns whether it is time to flush the stream.
    pub(crate) fn poll(&mut self, rt: &mut Runtime, shard: ShardId, progress: Progress) -> bool {
        self.pace_search(rt.now(), shard);
        self.ration_looks(rt.now(), shard);
        let link = &mut self[shard].link;
        link.allow_for(rt.starvation());
        if link.times_out_at().is_some_and(|at| at <= rt.now()) {
            probe::reached("gave up on a silent server");
            let (hint, server) = (link.on_timeout(), link.server());
            self.leave_server(rt, server, shard, hint);
        }
        self.advance_searches(rt, shard);
        let session = &mut self.sessions[usize::from(shard.0)];
        if let Some((server, sent)) = session.link.scout(rt.now(), to_search(&self.servers, &self.homes)) {
            probe::reached("looked for another leader");
            rt.emit(Event::Send { server, shard, request: session.hello(&self.greeting, sent) });
        }
        session.poll(rt, &self.greeting, progress)
    }

    /// The session has just been polled with no recall open, and the timer is set as it has asked. Unless it is searching
    /// for a leader or has a batch to send, only that timer or a change to it can give it more to do.
    pub(crate) fn let_rest(&mut self, rt: &Runtime, shard: ShardId) {
        let session = &self[shard];
        let is_searching = !matches!(session.link.state(), LinkState::Attached { .. } | LinkState::Idle);
        if !is_searching && session.stream().has_sent_all() && self.may_any_rest(rt) {
            self.sessions.let_rest(shard, rt.deadline().unwrap_or(NEVER));
        }
    }

    /// Whether a poll would only set the timer again, which this does instead.
    pub(crate) fn goes_on_resting(&self, rt: &mut Runtime, shard: ShardId) -> bool {
        let until = self.sessions.rests_until(shard).filter(|&it| rt.now() < it && self.may_any_rest(rt));
        until.filter(|&it| it != NEVER).into_iter().for_each(|it| rt.set_timer(it));
        until.is_some()
    }

    /// Each poll also sees to the offers that are repeated, and tells the link of starvation.
    fn may_any_rest(&self, rt: &Runtime) -> bool {
        self.repeats_offers_at.is_none() && rt.starvation().is_zero()
    }

    fn end_all_for_good(&mut self, rt: &mut Runtime) {
        self.is_disowned = true;
        for shard in self.shards() {
            if self[shard].link.is_attached() {
                self[shard].send_goodbye(rt);
            }
            self[shard].link.detach();
            if self[shard].id().is_some() && self.ended.iter().all(|it| it.0 != shard) {
                self.ended.push((shard, None));
            }
        }
    }

    /// A session that has ended, and can be removed since it is known by now what that loses.
    pub(crate) fn take_ended(&mut self) -> Option<(ShardId, Option<Seq>)> {
        let index = self
            .ended
            .iter()
            .position(|&(shard, _)| self.is_closing || self.is_disowned || !self.awaits_commit(shard))?;
        Some(self.ended.remove(index))
    }

    /// Forgets a session that has ended, and returns what is left of its stream.
    pub(crate) fn remove(&mut self, rt: &mut Runtime, shard: ShardId) -> Stream {
        probe::witness(|| Witness::Left { shard });
        let committed = self[shard].stream().committed();
        self[shard].confirm(rt, committed);
        self.end_holds(rt, shard);
        self.abort_txns_of(rt, shard);
        self.sessions.iter_mut().for_each(|session| session.on_lost_elsewhere(rt, shard));
        self.queries.cancel(rt, shard);
        let session = &mut self.sessions[usize::from(shard.0)];
        let stream = session.reset();
        // Only a greeting tells it if the shard gives up what it has confirmed.
        if (session.seen.work.is_some() || session.seen.prepared.is_some() || session.has_older_work)
            && !self.is_closing
            && !self.is_disowned
        {
            session.send_hello(rt, &self.greeting);
        }
        stream
    }

    /// Says goodbye to every shard: now where the link is attached, and elsewhere once it is.
    pub(crate) fn close(&mut self, rt: &mut Runtime) {
        self.is_closing = true;
        for session in self.sessions.iter_mut().filter(|session| session.link.is_attached()) {
            session.send_goodbye(rt);
        }
    }
}

/// A client that has a home searches no server for a leader.
fn to_search<'a>(servers: &'a [ServerId], homes: &Option<Homes>) -> &'a [ServerId] {
    if homes.is_some() { &[] } else { servers }
}

/// Whether a leader may go on saying this though it hears nothing from the client.
fn is_unprompted(reply: &Reply) -> bool {
    asks_for_something(reply) || matches!(reply, Reply::Elected { .. })
}

fn asks_for_something(reply: &Reply) -> bool {
    use Reply::*;
    matches!(
        reply,
        Recall(_)
            | Urge { .. }
            | Remote { .. }
            | Inquiry(_)
            | CheckLock(_)
            | LockTurn { .. }
            | Overtaken { .. }
            | Hail
            | Resize { .. }
    )
}

#[cfg(test)]
mod tests;
