//! The event loop of one thread and its share of the clients. All TLS, decoding and encoding happens here.
//!
//! Requests go to each shard in the order they came, all together once a turn. Replies leave in one write a connection a turn.

mod connection;
mod feed;
mod renewals;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_net::{
    LinkError, Roster, RouteWatch, Scratch, Sighting, StoreNews, TickSchedule, ToClient, Traffic,
};
use deputy_proto::{Refusal, Reply, ShardId};
use deputy_replica::ShardInput;
use deputy_shard::ConnId;
use deputy_store::{Stage, TokenFinder};
use mio::{Events, Poll, Token};
use slab::Slab;
use tracing::{debug, warn};

use self::connection::Connection;
use self::feed::Feed;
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
    feeds: Vec<Feed>,
    finder: TokenFinder,
    /// Slots to attend to. A slot may have been vacated or taken again since, which does no harm.
    to_read: Vec<usize>,
    to_flush: Vec<usize>,
    /// The slots that have lately been sent a recall or an inquiry, or have carried bulk.
    watched: BTreeMap<usize, RouteWatch>,
    /// The connections that hold answers to renewals, by when those must leave.
    renewals_due: BTreeSet<(Instant, ConnId)>,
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
            let due = self.renewals_due.first().map_or(schedule.due(), |&(due, _)| due.min(schedule.due()));
            let timeout = match self.to_read.is_empty() && mailbox.may_sleep() {
                true => due.saturating_duration_since(Instant::now()),
                false => Duration::ZERO,
            };
            // It is not behind for having slept.
            let read_until = sweep.read_until + timeout;
            self.shared.waits.report(self.index, self.feeds.iter().map(|it| it.passed_on_until(read_until)));
            if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "epoll failed: {error}");
            }
            let (began, ready) = (Instant::now(), events.iter().count());
            for event in &events {
                let Token(slot) = event.token();
                if let Some(connection) = self.connections.get_mut(slot) {
                    connection.link.on_ready(event);
                    self.list_to_read(slot);
                }
            }
            mailbox.collect(&mut mail);
            while let Some(added) = self.shared.shards.get(self.feeds.len()) {
                self.feeds
                    .push(Feed::new(added.clone(), self.shared.damaged_packs[self.feeds.len()].clone()));
            }
            mail.drain(..).for_each(|mail| self.on_mail(mail));
            self.release_held();
            mem::take(&mut self.to_read).into_iter().for_each(|slot| self.read(slot));
            // Shards can start on their input while replies are being written.
            self.feeds.iter_mut().for_each(Feed::submit);

            let now = Instant::now();
            if schedule.due() <= now {
                self.report_slow_routes(now);
            }
            self.release_renewals(now);
            schedule.take(now, self.connections.capacity()).for_each(|slot| self.tick(slot));
            while let Some(slot) = self.to_flush.pop() {
                self.flush(slot);
            }
            self.feeds.iter_mut().for_each(Feed::submit);
            sweep.on_turn(began, (ready, self.connections.len()), ready == EVENTS_PER_TURN);
            self.shared.counters.client_traffic.add(mem::take(&mut self.traffic));
            if self.to_read.is_empty() && ready < EVENTS_PER_TURN && self.connections.len() >= CROWD {
                let beat = self.shared.shards.iter().map(|shard| shard.beat()).max().unwrap_or_default();
                std::thread::sleep((beat / TURNS_PER_BEAT).saturating_sub(began.elapsed()));
            }
        }
    }

    fn on_mail(&mut self, mail: Mail) {
        match mail {
            Mail::Client { mut link, who, reservation, registration, serial } => {
                link.allow_for_distance();
                let slot = self.connections.vacant_key();
                if let Err(error) = link.register(self.poll.registry(), Token(slot)) {
                    return warn!(%error, "cannot take a client's connection");
                }
                self.connections.insert(Connection::new(
                    conn_id(serial, slot, self.index),
                    who,
                    *link,
                    reservation,
                    registration,
                ));
                self.list_to_read(slot);
                self.announce(slot);
                let news = [
                    self.shared.marks.stamps().for_clients().map(StoreNews::Stamp),
                    (self.shared.store.endorsement_stage() != Stage::Open).then_some(StoreNews::Endorsed),
                    self.shared.store.is_doubted().then_some(StoreNews::Doubted),
                ];
                news.into_iter().flatten().for_each(|news| self.tell(slot, news));
            }
            Mail::Reply { conn, shard, reply } => match (self.find(conn), reply) {
                (Some(slot), Reply::Refused(refusal)) => self.refuse(slot, shard, refusal),
                (Some(slot), reply) => {
                    if matches!(reply, Reply::Recall(_) | Reply::Inquiry(_)) {
                        let now = Instant::now();
                        self.watched.entry(slot).or_insert(RouteWatch::new(now)).prolong(now);
                    }
                    self.send(slot, ToClient::Reply(shard, reply))
                }
                (None, _) => {}
            },
            Mail::Room(shard) => self.feeds[usize::from(shard.0)].is_owed_a_turn = true,
            Mail::Store(news) => (0..self.connections.capacity()).for_each(|slot| self.tell(slot, news)),
            Mail::Roster(roster) => {
                self.roster = roster;
                (0..self.connections.capacity()).for_each(|slot| self.announce(slot));
            }
        }
    }

    /// Tells the shards of holders whose recalls or answers may still be on their way.
    fn report_slow_routes(&mut self, now: Instant) {
        self.watched.retain(|&slot, watch| {
            let connection = &self.connections[slot];
            let sighting = watch.look(now, &connection.link);
            match sighting {
                Sighting::SlowButWorking => connection.report(ShardInput::SlowRoute, &mut self.feeds),
                Sighting::Receipt => connection.report(ShardInput::Receipt, &mut self.feeds),
                Sighting::Backlog => connection.report(ShardInput::Backlog, &mut self.feeds),
                Sighting::Nothing | Sighting::Clear => {}
            }
            sighting != Sighting::Clear
        });
    }

    fn find(&self, conn: ConnId) -> Option<usize> {
        let slot = slot_of(conn);
        self.connections.get(slot).is_some_and(|connection| connection.id == conn).then_some(slot)
    }

    fn announce(&mut self, slot: usize) {
        if self.roster.generation > 0 && self.connections.contains(slot) {
            self.send(slot, ToClient::Roster(self.roster.clone()));
        }
    }

    fn tell(&mut self, slot: usize, news: StoreNews) {
        if self.connections.contains(slot) {
            self.send(slot, ToClient::Store(news));
        }
    }

    fn send(&mut self, slot: usize, message: ToClient) {
        let connection = &mut self.connections[slot];
        if let Some(due) = connection.renewals_due() {
            self.renewals_due.remove(&(due, connection.id));
        }
        connection.send(message);
        self.renewals_due.extend(connection.renewals_due().map(|due| (due, connection.id)));
        self.list_to_flush(slot);
        self.charge(slot);
    }

    fn release_renewals(&mut self, now: Instant) {
        while let Some(&(_, conn)) = self.renewals_due.first().filter(|&&(due, _)| due <= now) {
            self.renewals_due.pop_first();
            if let Some(slot) = self.find(conn) {
                self.connections[slot].release_renewals();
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
        match connection.read(&mut self.feeds, &self.shared, &mut self.scratch, &look_for) {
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
        match self.connections.get_mut(slot).map(Connection::tick) {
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
        let flushed = connection.flush(&mut traffic);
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
            connection.link.drop_input();
            // If it is replies that take the room, the refusal would have to wait behind them.
            match connection.link.flush() {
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
        self.shared.counters.refused(connection.link.remote_address(), &refusal);
        connection.refuse(shard, refusal, &mut self.feeds);
        self.list_to_read(slot);
        self.list_to_flush(slot);
    }

    fn close(&mut self, slot: usize, reason: &LinkError) {
        let mut connection = self.connections.remove(slot);
        self.watched.remove(&slot);
        debug!(principal = %connection.who, %reason, "a client's connection has ended");
        self.traffic += connection.link.take_traffic();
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
