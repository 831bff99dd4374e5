//! The trunks that other homes, and this server's own, have made to it. Each of their mounts is a guest with a slot of its own.
//!
//! A trunk is always read. A guest's requests for a full shard are held like any connection's, so they hold up nobody else's.

use std::io;
use std::time::{Duration, Instant};

use deputy_home::{Guests, Passage, ReplyKind, ToHome, ToLeader};
use deputy_net::{Link, LinkError, StoreNews, ToClient};
use deputy_proto::{Principal, Refusal, RouteNews, ServerId, decode_next};
use deputy_replica_host::now;
use deputy_shard::ConnId;
use mio::Token;
use tracing::{debug, warn};

use super::connection::{Connection, MAX_FRAME_BYTES, Wire};
use super::gathering::{FULL_BYTES, Gathering};
use super::{ANY_SHARD, Worker};
use crate::budget::TrunkReservation;
use crate::mailboxes::{MAX_CONNECTIONS, conn_id};

/// The tokens of these trunks follow those of connections.
pub(super) const FIRST_TOKEN: usize = MAX_CONNECTIONS;
const MAX_HEADER_BYTES: usize = 64;
/// Reads before others get their turn.
const READS_PER_TURN: usize = 16;

pub(super) struct Trunk {
    pub(super) link: Link,
    reservation: TrunkReservation,
    pub(super) gathering: Gathering,
    home: ServerId,
    guests: Guests<usize>,
    beat_at: Instant,
    /// Its last turn ended before all had been read.
    is_behind: bool,
}

impl Worker {
    pub(super) fn take_trunk(&mut self, home: ServerId, mut link: Link) {
        link.hold_acks(true);
        let token = Token(FIRST_TOKEN + self.trunks.vacant_key());
        match link.register(self.poll.registry(), token) {
            Ok(()) => {
                self.trunks.insert(Trunk {
                    link,
                    reservation: self.shared.budget.reserve_for_trunk(),
                    gathering: Gathering::default(),
                    home,
                    guests: Guests::default(),
                    beat_at: Instant::now(),
                    is_behind: true,
                });
            }
            Err(error) => warn!(%error, "cannot take a home's trunk"),
        }
    }

    /// If any trunk has more to read: nothing is left of what came before this time.
    pub(super) fn trunks_read_until(&self) -> Option<Instant> {
        self.trunks.iter().filter(|(_, trunk)| trunk.is_behind).map(|(_, trunk)| trunk.beat_at).min()
    }

    pub(super) fn read_trunks(&mut self) {
        for key in 0..self.trunks.capacity() {
            if self.trunks.contains(key) {
                match self.read_trunk(key) {
                    Ok(has_more) => self.trunks[key].is_behind = has_more,
                    Err(error) => self.end_trunk(key, &error),
                }
            }
        }
    }

    /// True if it stopped only to give others a turn.
    fn read_trunk(&mut self, key: usize) -> Result<bool, LinkError> {
        for _ in 0..READS_PER_TURN {
            while self.take_frame(key)? {}
            if !self.trunks[key].link.fill(&mut self.scratch)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// False if no frame is whole.
    fn take_frame(&mut self, key: usize) -> Result<bool, LinkError> {
        let Trunk { link, guests, beat_at, gathering, .. } = &mut self.trunks[key];
        let Some(mut body) = link.next_frame(MAX_HEADER_BYTES + MAX_FRAME_BYTES)? else { return Ok(false) };
        let header = decode_next(&mut body).map_err(io::Error::other)?;
        let late = guests.on_frame(header == ToLeader::Beat);
        match header {
            ToLeader::Request { mount } => {
                let Some(slot) = guests.get(mount) else { return Ok(true) };
                let taken = self.connections[slot].take_as_guest(body, &mut self.feeds);
                taken.unwrap_or_else(|refusal| self.refuse(slot, ANY_SHARD, refusal));
                self.charge(slot);
            }
            ToLeader::Open { mount, who, format } => self.open_guest((key, mount), who, format),
            ToLeader::Route { mount, news } => guests
                .get(mount)
                .into_iter()
                .for_each(|slot| self.connections[slot].report(news, &mut self.feeds)),
            ToLeader::Close { mount } => {
                guests.remove(mount).into_iter().for_each(|slot| self.close(slot, &LinkError::Closed))
            }
            ToLeader::Beat => {
                *beat_at = Instant::now();
                link.send(&ToHome::Beat);
                gathering.hurry(self.began);
            }
        }
        late.into_iter().for_each(|slot| self.connections[slot].report(RouteNews::Slow, &mut self.feeds));
        Ok(true)
    }

    fn open_guest(&mut self, (trunk, mount): (usize, ConnId), who: Principal, format: u16) {
        if let Some(former) = self.trunks[trunk].guests.remove(mount) {
            self.close(former, &LinkError::Closed);
        }
        let slot = self.connections.vacant_key();
        if slot >= MAX_CONNECTIONS {
            return self.trunks[trunk].link.send(&ToHome::Closed { mount });
        }
        let id = conn_id(self.shared.mailboxes.next_serial(), slot, self.index);
        let wire = Wire::Guest { trunk, mount, format };
        self.connections.insert(Connection::new(
            id,
            who,
            wire,
            self.shared.budget.reserve_for_guest(),
            &self.shared,
        ));
        self.trunks[trunk].guests.insert(mount, slot);
        match self.shared.formats.check(format) {
            Ok(()) => self.store_news().for_each(|news| self.send(slot, ToClient::Store(news))),
            Err(refusal) => self.refuse(slot, ANY_SHARD, refusal),
        }
    }

    /// Later stamps are left to its home, or a mount would get each from every server.
    pub(super) fn is_for_guests(news: StoreNews) -> bool {
        !matches!(news, StoreNews::Stamp(_) | StoreNews::Echoed(..))
    }

    pub(super) fn send_to_guest(&mut self, slot: usize, (trunk, mount): (usize, ConnId), message: ToClient) {
        let kind = match &message {
            ToClient::Reply(shard, reply) => match Passage::of(*shard, reply) {
                Passage::Send(kind) if now() < self.connections[slot].awaits_until => kind.awaited(),
                Passage::Send(kind) => kind,
                Passage::Answer(request) => {
                    return self.connections[slot].pass_on(*shard, request, 0, &mut self.feeds);
                }
            },
            _ => ReplyKind::Other,
        };
        if !matches!(kind, ReplyKind::Renewed { .. }) {
            self.crowd.on_work(self.connections[slot].id);
        }
        let Trunk { link, gathering, .. } = &mut self.trunks[trunk];
        let pause = match kind {
            _ if link.queued_bytes() >= FULL_BYTES => Duration::ZERO,
            ReplyKind::Recall(_) => Duration::ZERO,
            _ if kind.can_wait() => self.crowd.pauses().trunk,
            _ => self.crowd.pauses().answer,
        };
        gathering.on_queued(self.began, pause);
        link.send(&(ToHome::Reply { mount, kind }, message));
    }

    /// Its slot is freed at its next tick.
    pub(super) fn dismiss_guest(&mut self, (trunk, mount): (usize, ConnId), refusal: ToClient) {
        let Trunk { link, guests, .. } = &mut self.trunks[trunk];
        guests.remove(mount);
        link.send(&(ToHome::Reply { mount, kind: ReplyKind::Other }, refusal));
        link.send(&ToHome::Closed { mount });
    }

    /// `due` are the keys whose links are to be ticked.
    pub(super) fn tick_trunks(&mut self, due: impl Iterator<Item = usize>) {
        for (_, trunk) in &mut self.trunks {
            let late = trunk.guests.tick();
            late.into_iter().for_each(|slot| self.connections[slot].report(RouteNews::Slow, &mut self.feeds));
        }
        for key in due {
            let Some(Trunk { link, home, .. }) = self.trunks.get_mut(key) else { continue };
            let is_member = *home == self.shared.id || self.shared.membership.is_peer(*home);
            if let Err(error) = if is_member { link.tick() } else { Err(Refusal::Forbidden.into()) } {
                self.end_trunk(key, &error);
            }
        }
    }

    pub(super) fn flush_trunks(&mut self) {
        for key in 0..self.trunks.capacity() {
            let Some(Trunk { link, reservation, gathering, .. }) = self.trunks.get_mut(key) else { continue };
            if !gathering.may_write(self.began) && !link.is_blocked() {
                continue;
            }
            let flushed = link.flush();
            reservation.charge(link.queued_bytes());
            self.shared.counters.peer_traffic.add(link.take_traffic());
            match flushed {
                Ok(_) if reservation.is_overdrawn() => self.end_trunk(key, &LinkError::Silent),
                Ok(_) => {}
                Err(error) => self.end_trunk(key, &error),
            }
        }
    }

    fn end_trunk(&mut self, key: usize, reason: &LinkError) {
        let Trunk { home, guests, .. } = self.trunks.remove(key);
        debug!(%home, %reason, "a home's trunk has ended");
        guests.all().into_iter().for_each(|slot| self.close(slot, reason));
    }
}
