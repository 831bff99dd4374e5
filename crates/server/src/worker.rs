//! The event loop of one thread and its share of the clients. All TLS, decoding and encoding happens here.
//!
//! A client is connected either directly, or as one of the `guests` on a trunk from its `home`.
//! Requests go to each shard in the order they came, all together once a turn. Replies leave in one write a connection a turn.

mod connection;
mod feed;
mod gathering;
mod guests;
mod home;
mod stamps;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_net::{
    Link, LinkError, Roster, RouteWatch, Scratch, Sighting, StoreNews, TickSchedule, ToClient, Traffic,
};
use deputy_proto::{Refusal, Reply, RouteNews, ShardId};
use deputy_shard::ConnId;
use deputy_store::{Stage, TokenFinder};
use mio::{Events, Poll, Token};
use slab::Slab;
use tracing::{debug, warn};

use self::connection::{Connection, Wire};
use self::feed::Feed;
use self::gathering::Crowd;
use self::home::HomeShell;
use crate::mailboxes::{Mail, conn_id, slot_of};
use crate::shared::Shared;
use crate::waits::Sweep;

const EVENTS_PER_TURN: usize = 512;
/// A worker with this many connections is not woken for each packet while a shard takes requests only on a beat.
const CROWD: usize = 16;
const TURNS_PER_BEAT: u32 = 4;
/// A turn that moves this much over a connection, about one packet, may be part of a backlog.
const PACKET_BYTES: u64 = 1400;
/// A reply that concerns no one shard goes out as this one's.
const ANY_SHARD: ShardId = ShardId(0);

pub(crate) struct Worker {
    index: usize,
    shared: Arc<Shared>,
    poll: Poll,
    connections: Slab<Connection>,
    /// Those that homes have made to this server.
    trunks: Slab<guests::Trunk>,
    /// One worker has it, and then all its connections are for that.
    home: Option<HomeShell>,
    feeds: Vec<Feed>,
    finder: TokenFinder,
    /// Slots to attend to. A slot may have been vacated or taken again since, which does no harm.
    to_read: Vec<usize>,
    to_flush: Vec<usize>,
    /// The slots that have lately been sent a recall or an inquiry, or have carried bulk.
    watched: BTreeMap<usize, RouteWatch>,
    /// The connections that hold answers to renewals, by when those must leave.
    renewals_due: BTreeSet<(deputy_proto::Instant, ConnId)>,
    /// The slots whose frames can wait, by when those must leave.
    writes_due: BTreeSet<(Instant, usize)>,
    /// When this turn began.
    began: Instant,
    crowd: Crowd,
    roster: Roster,
    scratch: Scratch,
    traffic: Traffic,
}

impl Worker {
    pub(crate) fn new(index: usize, poll: Poll, shared: Arc<Shared>) -> Worker {
        Worker {
            index,
            poll,
            connections: Slab::new(),
            trunks: Slab::new(),
            home: (index == shared.mailboxes.home()).then(|| HomeShell::new(&shared)),
            feeds: shared
                .shards
                .iter()
                .zip(&shared.damaged_packs)
                .map(|(shard, damaged)| Feed::new(shard.clone(), damaged.clone()))
                .collect(),
            finder: TokenFinder::new(shared.store.clone()),
            to_read: Vec::new(),
            to_flush: Vec::new(),
            watched: BTreeMap::new(),
            renewals_due: BTreeSet::new(),
            writes_due: BTreeSet::new(),
            began: Instant::now(),
            crowd: Crowd::new(Instant::now()),
            roster: shared.membership.roster(),
            scratch: Scratch::default(),
            traffic: Traffic::default(),
            shared,
        }
    }

    pub(crate) fn run(mut self) {
        let mailboxes = self.shared.mailboxes.clone();
        let mailbox = mailboxes.of(self.index);
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        let mut mail = Vec::new();
        let mut schedule = TickSchedule::new(Instant::now());
        let mut sweep = Sweep::new(Instant::now());
        while !self.shared.is_stopping() {
            let held = self.home.as_ref().and_then(|home| home.core.deadline());
            let held = held.into_iter().chain(self.renewals_due.first().map(|&(due, _)| due));
            let due = self.next_write().into_iter().fold(schedule.due(), Instant::min);
            let until_tick = due.saturating_duration_since(Instant::now());
            let timeout = match !self.has_more_to_do() && mailbox.may_sleep() {
                true => held.map(|due| due.since(deputy_replica_host::now())).fold(until_tick, Duration::min),
                false => Duration::ZERO,
            };
            // It is not behind for having slept.
            let read_until =
                self.trunks_read_until().into_iter().fold(sweep.read_until + timeout, Instant::min);
            self.shared.waits.report(self.index, self.feeds.iter().map(|it| it.passed_on_until(read_until)));
            if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "epoll failed: {error}");
            }
            let (began, ready) = (Instant::now(), events.iter().count());
            self.began = began;
            self.crowd.on_turn(began, || *mailboxes.round_trip.lock().unwrap());
            for event in &events {
                self.on_ready(event);
            }
            mailbox.collect(&mut mail);
            while let Some(added) = self.shared.shards.get(self.feeds.len()) {
                self.feeds
                    .push(Feed::new(added.clone(), self.shared.damaged_packs[self.feeds.len()].clone()));
            }
            mail.drain(..).for_each(|mail| self.on_mail(mail));
            self.release_held();
            mem::take(&mut self.to_read).into_iter().for_each(|slot| self.read(slot));
            self.read_trunks();
            self.read_as_home();
            // Shards can start on their input while replies are being written.
            self.feeds.iter_mut().for_each(Feed::submit);

            let now = Instant::now();
            if schedule.due() <= now {
                self.report_slow_routes(now);
                self.tick_trunks(schedule.clone().take(now, self.trunks.capacity()));
                self.tick_home();
            }
            self.release_renewals(deputy_replica_host::now());
            schedule.take(now, self.connections.capacity()).for_each(|slot| self.tick(slot));
            self.flush_as_home();
            while let Some(&(_, slot)) = self.writes_due.first().filter(|&&(due, _)| due <= began) {
                self.writes_due.pop_first();
                self.flush(slot);
            }
            while let Some(slot) = self.to_flush.pop() {
                self.flush(slot);
            }
            self.flush_trunks();
            self.feeds.iter_mut().for_each(Feed::submit);
            sweep.on_turn(began, (ready, self.connections.len()), ready == EVENTS_PER_TURN);
            self.shared.counters.client_traffic.add(mem::take(&mut self.traffic));
            if !self.has_more_to_do() && ready < EVENTS_PER_TURN {
                std::thread::sleep(self.pause_between_turns().saturating_sub(began.elapsed()));
            }
        }
    }

    fn pause_between_turns(&self) -> Duration {
        let pause = self.crowd.pauses().turn;
        if !pause.is_zero() || self.connections.len() < CROWD {
            return pause;
        }
        self.shared.shards.iter().map(|shard| shard.beat()).max().unwrap_or_default() / TURNS_PER_BEAT
    }

    fn next_write(&self) -> Option<Instant> {
        let to_homes = self.trunks.iter().filter_map(|(_, trunk)| trunk.gathering.due());
        let to_leaders = self.home.as_ref().and_then(HomeShell::next_write);
        to_homes.chain(to_leaders).chain(self.writes_due.first().map(|&(due, _)| due)).min()
    }

    fn has_more_to_do(&self) -> bool {
        !self.to_read.is_empty()
            || self.trunks_read_until().is_some()
            || self.home.as_ref().is_some_and(HomeShell::is_behind)
    }

    fn on_ready(&mut self, event: &mio::event::Event) {
        match event.token().0 {
            usize::MAX => {}
            home::FIRST_TOKEN.. => self.home.iter_mut().for_each(|home| home.on_ready(event)),
            token @ guests::FIRST_TOKEN.. => self
                .trunks
                .get_mut(token - guests::FIRST_TOKEN)
                .into_iter()
                .for_each(|it| it.link.on_ready(event)),
            slot => {
                if let Some(link) = self.connections.get_mut(slot).and_then(Connection::link) {
                    link.on_ready(event);
                    self.list_to_read(slot);
                }
            }
        }
    }

    fn store_news(&self) -> impl Iterator<Item = StoreNews> + use<> {
        let news = [
            self.shared.marks.stamps().for_clients().map(|it| self.shared.mailboxes.news_of(it)),
            (self.shared.store.endorsement_stage() != Stage::Open).then_some(StoreNews::Endorsed),
            self.shared.store.is_doubted().then_some(StoreNews::Doubted),
        ];
        news.into_iter().flatten()
    }

    fn on_mail(&mut self, mail: Mail) {
        match mail {
            Mail::Client { mut link, who, reservation, registration, serial } => {
                link.allow_for_distance();
                link.hold_acks(self.home.is_some());
                let slot = self.connections.vacant_key();
                if let Err(error) = link.register(self.poll.registry(), Token(slot)) {
                    return warn!(%error, "cannot take a client's connection");
                }
                let id = conn_id(serial, slot, self.index);
                self.home.iter_mut().for_each(|home| home.core.on_connect(id, who, registration.format()));
                self.connections.insert(Connection::new(
                    id,
                    who,
                    Wire::Socket { link, registration },
                    reservation,
                    &self.shared,
                ));
                self.list_to_read(slot);
                self.announce(slot);
                self.store_news().for_each(|news| self.tell(slot, news));
            }
            Mail::Trunk(home, link) => self.take_trunk(home, *link),
            Mail::Lead(shard, lead) => self.home.iter_mut().for_each(|home| home.core.set_lead(shard, lead)),
            Mail::Bulletin(from, it) => {
                self.home.iter_mut().for_each(|home| home.core.on_bulletin(from, &it))
            }
            Mail::Reply { conn, shard, reply } => match (self.find(conn), reply) {
                (Some(slot), Reply::Refused(refusal)) => self.refuse(slot, shard, refusal),
                (Some(slot), reply) => {
                    if matches!(reply, Reply::Recall(_) | Reply::Inquiry(_)) {
                        self.watch_urgently(slot);
                    }
                    self.send(slot, ToClient::Reply(shard, reply))
                }
                (None, _) => {}
            },
            Mail::Room(shard) => self.feeds[usize::from(shard.0)].is_owed_a_turn = true,
            Mail::Store(news) => {
                for slot in 0..self.connections.capacity() {
                    if self.connections.get_mut(slot).is_some_and(|it| !it.stamps.keep(news)) {
                        self.tell(slot, news);
                    }
                }
            }
            Mail::Roster(roster) => {
                self.roster = roster;
                self.home.iter_mut().for_each(|home| home.follow_roster(&self.shared));
                (0..self.connections.capacity()).for_each(|slot| self.announce(slot));
            }
        }
    }

    /// A guest's route is watched by its home.
    fn watch_urgently(&mut self, slot: usize) {
        if self.connections[slot].as_guest().is_none() {
            let now = Instant::now();
            self.watched.entry(slot).or_insert(RouteWatch::new(now)).prolong(now);
        }
    }

    /// Tells the shards of holders whose recalls or answers may still be on their way.
    fn report_slow_routes(&mut self, now: Instant) {
        self.watched.retain(|&slot, watch| {
            let connection = &mut self.connections[slot];
            let news = match connection.link().map_or(Sighting::Clear, |link| watch.look(now, link)) {
                Sighting::SlowButWorking => RouteNews::Slow,
                Sighting::Receipt => RouteNews::Receipt,
                Sighting::Backlog => RouteNews::Backlog,
                Sighting::Nothing => return true,
                Sighting::Clear => return false,
            };
            match &mut self.home {
                Some(home) => home.core.on_route_news(connection.id, news),
                None => connection.report(news, &mut self.feeds),
            }
            true
        });
    }

    fn find(&self, conn: ConnId) -> Option<usize> {
        let slot = slot_of(conn);
        self.connections.get(slot).is_some_and(|connection| connection.id == conn).then_some(slot)
    }

    fn announce(&mut self, slot: usize) {
        if self.roster.generation > 0 && self.connections.get(slot).is_some_and(|it| it.as_guest().is_none())
        {
            self.send(slot, ToClient::Roster(self.roster.clone()));
        }
    }

    fn tell(&mut self, slot: usize, news: StoreNews) {
        if self.connections.get(slot).is_some_and(|it| it.as_guest().is_none() || Worker::is_for_guests(news))
        {
            self.send(slot, ToClient::Store(news));
        }
    }

    fn send(&mut self, slot: usize, message: ToClient) {
        let connection = &mut self.connections[slot];
        match connection.as_guest() {
            Some(_) if connection.is_refused() => return,
            Some(guest) => return self.send_to_guest(slot, guest, message),
            None => {}
        }
        if let Some(due) = connection.renewals_due() {
            self.renewals_due.remove(&(due, connection.id));
        }
        connection.send(message);
        connection.gathering.hurry(self.began);
        self.renewals_due.extend(connection.renewals_due().map(|due| (due, connection.id)));
        self.list_to_flush(slot);
        self.charge(slot);
    }

    fn release_renewals(&mut self, now: deputy_proto::Instant) {
        while let Some(&(_, conn)) = self.renewals_due.first().filter(|&&(due, _)| due <= now) {
            self.renewals_due.pop_first();
            if let Some(slot) = self.find(conn) {
                self.connections[slot].release_renewals();
                self.connections[slot].gathering.hurry(self.began);
                self.list_to_flush(slot);
            }
        }
    }

    fn release_held(&mut self) {
        for index in 0..self.feeds.len() {
            while self.feeds[index].has_room()
                && let Some((conn, _)) = self.feeds[index].waiting.pop_front()
            {
                let slot = slot_of(conn);
                self.connections[slot].release(ShardId(index as u16), &mut self.feeds[index]);
                self.list_to_read(slot);
            }
        }
    }

    fn read(&mut self, slot: usize) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        connection.listed_to_read = false;
        let (conn, worker) = (connection.id, self.index);
        let look_for = |token| {
            let mailboxes = self.shared.mailboxes.clone();
            self.finder.look_for(token, move |verdict| {
                let reply = Reply::LookedFor { token, verdict };
                mailboxes.of(worker).post([Mail::Reply { conn, shard: ANY_SHARD, reply }]);
            })
        };
        let home = self.home.as_mut().map(|home| &mut home.core);
        match connection.read((&mut self.feeds, home), &self.shared, &mut self.scratch, &look_for) {
            Ok(true) => self.list_to_read(slot),
            Ok(false) => {}
            Err(LinkError::Refused(refusal)) => self.refuse(slot, ANY_SHARD, refusal),
            Err(error) => return self.close(slot, &error),
        }
        // The socket may have become writable, and flushing nothing costs no system call.
        self.list_to_flush(slot);
        self.charge(slot);
    }

    fn tick(&mut self, slot: usize) {
        match self.connections.get_mut(slot).map(|it| it.tick(&self.shared.formats)) {
            Some(Ok(())) => self.list_to_flush(slot),
            Some(Err(LinkError::Refused(refusal))) => self.refuse(slot, ANY_SHARD, refusal),
            Some(Err(error)) => self.close(slot, &error),
            None => {}
        }
    }

    fn flush(&mut self, slot: usize) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        connection.listed_to_flush = false;
        let mut traffic = Traffic::default();
        let flushed = connection.flush(self.began, &mut traffic);
        self.writes_due.extend(connection.gathering.due().map(|due| (due, slot)));
        if traffic.sent_bytes.max(traffic.received_bytes) >= PACKET_BYTES {
            self.watched.entry(slot).or_insert_with(|| RouteWatch::new(Instant::now()));
        }
        self.traffic += traffic;
        match flushed {
            Ok(()) => self.charge(slot),
            Err(error) => self.close(slot, &error),
        }
    }

    /// Charges `slot` for what it holds now. If that overdraws the budget, ends the greediest connection.
    fn charge(&mut self, slot: usize) {
        self.connections[slot].charge();
        let Some(share) = self.shared.budget.overdrawn_share() else { return };
        let greediest = self.connections.iter().map(|(slot, each)| (each.charged_bytes(), slot)).max();
        if let Some((bytes, slot)) = greediest.filter(|&(bytes, _)| bytes > share) {
            let refusal = Refusal::Limit(format!("buffers are full, and this connection has {bytes} bytes"));
            self.refuse(slot, ANY_SHARD, refusal);
            let connection = &mut self.connections[slot];
            connection.link().into_iter().for_each(Link::drop_input);
            // If it is replies that take the room, the refusal would have to wait behind them.
            match connection.link().map_or(Ok(true), Link::flush) {
                Ok(true) => connection.charge(),
                _ => self.close(slot, &LinkError::Silent),
            }
        }
    }

    fn refuse(&mut self, slot: usize, shard: ShardId, refusal: Refusal) {
        let connection = &mut self.connections[slot];
        if connection.is_refused() {
            return;
        }
        self.shared.counters.refused(connection.link().and_then(|link| link.remote_address()), &refusal);
        let refusal = Reply::Refused(refusal);
        connection.gathering.hurry(self.began);
        connection.refuse(ToClient::Reply(shard, refusal.clone()), &mut self.feeds);
        self.home.iter_mut().for_each(|home| home.core.on_disconnect(connection.id));
        if let Some(guest) = connection.as_guest() {
            self.dismiss_guest(guest, ToClient::Reply(shard, refusal));
        }
        self.list_to_read(slot);
        self.list_to_flush(slot);
    }

    fn close(&mut self, slot: usize, reason: &LinkError) {
        let mut connection = self.connections.remove(slot);
        self.watched.remove(&slot);
        debug!(principal = %connection.who, %reason, "a client's connection has ended");
        self.traffic += connection.link().map(Link::take_traffic).unwrap_or_default();
        self.home.iter_mut().for_each(|home| home.core.on_disconnect(connection.id));
        connection.leave_shards(&mut self.feeds);
    }

    fn list_to_read(&mut self, slot: usize) {
        if !mem::replace(&mut self.connections[slot].listed_to_read, true) {
            self.to_read.push(slot);
        }
    }

    fn list_to_flush(&mut self, slot: usize) {
        if !mem::replace(&mut self.connections[slot].listed_to_flush, true) {
            self.to_flush.push(slot);
        }
    }
}
