//! Sockets for the [`Home`] core. One worker has it, with all the mounts whose home this server is, and a trunk to each leader's server.
//! That worker only copies bytes, and what its mounts send to one server in a turn leaves in one write.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use deputy_home::{Home, Message, Output, ToLeader, Urgency};
use deputy_net::{Link, LinkError, Location, Purpose, ToClient};
use deputy_proto::{MAX_REPLY_BYTES, ServerId, decode_next};
use deputy_replica_host::now;
use mio::Token;
use mio::event::Event;
use tracing::debug;

use super::Worker;
use super::gathering::{FULL_BYTES, Gathering, Pauses};
use crate::budget::TrunkReservation;
use crate::peers::PeerFrame;
use crate::shared::Shared;

/// A trunk's token is this and its server's id.
pub(super) const FIRST_TOKEN: usize = 1 << 32;
/// Reads before others get their turn.
const READS_PER_TURN: usize = 16;
const TICKS_PER_SECOND: u64 = 10;

pub(super) struct HomeShell {
    pub(super) core: Home,
    locations: BTreeMap<ServerId, Location>,
    trunks: BTreeMap<ServerId, Trunk>,
    ticks: u64,
}

struct Trunk {
    link: Link,
    reservation: TrunkReservation,
    is_admitted: bool,
    /// Whether what is queued is to leave in this turn.
    is_due: bool,
    gathering: Gathering,
    /// Its last turn ended before all had been read.
    is_behind: bool,
}

impl HomeShell {
    pub(super) fn new(shared: &Shared) -> HomeShell {
        let (locations, trunks) = Default::default();
        let mut shell = HomeShell { core: Home::new(shared.id, Vec::new()), locations, trunks, ticks: 0 };
        shell.follow_roster(shared);
        shell
    }

    pub(super) fn follow_roster(&mut self, shared: &Shared) {
        let addresses = shared.addresses();
        self.locations.retain(|server, location| addresses.get(server) == Some(&location.name));
        self.core.set_servers(addresses.keys().copied().collect());
        for (server, name) in addresses {
            self.locations.entry(server).or_insert_with(|| Location::new(name));
        }
    }

    pub(super) fn on_ready(&mut self, event: &Event) {
        if let Some(trunk) = self.trunks.get_mut(&ServerId((event.token().0 - FIRST_TOKEN) as u32)) {
            trunk.link.on_ready(event);
            trunk.is_due |= !trunk.is_admitted || trunk.link.is_blocked();
        }
    }

    pub(super) fn next_write(&self) -> Option<Instant> {
        self.trunks.values().filter_map(|trunk| trunk.gathering.due()).min()
    }

    pub(super) fn is_behind(&self) -> bool {
        self.core.has_output() || self.trunks.values().any(|trunk| trunk.is_behind)
    }

    /// Ends those for which `work` fails.
    fn with_trunks(
        &mut self,
        mut work: impl FnMut(&mut Home, ServerId, &mut Trunk) -> Result<(), LinkError>,
    ) {
        self.trunks.retain(|&server, trunk| {
            let Err(reason) = work(&mut self.core, server, trunk) else { return true };
            debug!(%server, %reason, "a trunk has ended");
            self.locations.get_mut(&server).into_iter().for_each(Location::refresh);
            self.core.on_trunk_lost(server);
            false
        });
    }
}

impl Worker {
    /// Takes in what the leaders' servers have sent.
    pub(super) fn read_as_home(&mut self) {
        let Some(home) = &mut self.home else { return };
        let read_at = now();
        home.core.release_renewals(read_at);
        home.with_trunks(|core, server, Trunk { link, is_admitted, is_behind, .. }| {
            *is_behind = false;
            for _ in 0..READS_PER_TURN {
                while let Some(mut body) = link.next_frame(MAX_REPLY_BYTES)? {
                    match std::mem::replace(is_admitted, true) {
                        true => core.on_frame(
                            read_at,
                            server,
                            decode_next(&mut body).map_err(io::Error::other)?,
                            body,
                        ),
                        false => deputy_net::GreetingReply::read(body)?,
                    }
                }
                if !link.fill(&mut self.scratch)? {
                    return Ok(());
                }
            }
            *is_behind = true;
            Ok(())
        });
        self.obey_home();
    }

    pub(super) fn tick_home(&mut self) {
        self.home.iter_mut().for_each(|home| home.core.tick(now()));
        self.obey_home();
        let Some(home) = &mut self.home else { return };
        *self.shared.mailboxes.spaces.lock().unwrap() = home.core.spaces();
        *self.shared.mailboxes.slow_servers.lock().unwrap() = home.core.slow_servers();
        *self.shared.mailboxes.round_trip.lock().unwrap() = home.core.round_trip();
        home.ticks += 1;
        let has_second_passed = home.ticks.is_multiple_of(TICKS_PER_SECOND);
        home.with_trunks(|_, _, trunk| {
            trunk.is_due = true;
            if has_second_passed { trunk.link.tick() } else { Ok(()) }
        });
    }

    pub(super) fn flush_as_home(&mut self) {
        self.obey_home();
        let Some(home) = &mut self.home else { return };
        home.with_trunks(|core, server, Trunk { link, reservation, is_due, gathering, .. }| {
            if std::mem::take(is_due) {
                gathering.hurry(self.began);
            }
            let is_due = gathering.take_due(self.began);
            if is_due {
                link.flush()?;
                self.shared.counters.peer_traffic.add(link.take_traffic());
            }
            reservation.charge(link.queued_bytes());
            if is_due {
                core.set_clogged(server, reservation.is_clogged());
            }
            if reservation.is_overdrawn() { Err(LinkError::Silent) } else { Ok(()) }
        });
        self.obey_home();
    }

    pub(super) fn obey_home(&mut self) {
        while let Some(output) = self.home.as_mut().and_then(|home| home.core.poll_output()) {
            match output {
                Output::ToMount { mount, message } => match (self.find(mount), message) {
                    (Some(slot), Message::Forwarded { frame, can_wait }) => {
                        let pauses = if can_wait { self.crowd.pauses() } else { Pauses::default() };
                        self.connections[slot].gathering.on_lingering(
                            self.began,
                            pauses.mount,
                            pauses.linger,
                        );
                        self.connections[slot].forward(&frame);
                        self.list_to_flush(slot);
                        self.charge(slot);
                    }
                    (Some(slot), Message::Own(shard, reply)) => {
                        self.send(slot, ToClient::Reply(shard, *reply))
                    }
                    (None, _) => {}
                },
                Output::Watch(mount) => {
                    self.find(mount).into_iter().for_each(|slot| self.watch_urgently(slot))
                }
                Output::ToLeader { server, header, body, urgency } => {
                    if let (ToLeader::Request { mount }, Urgency::Now | Urgency::Soon) = (header, urgency) {
                        self.crowd.on_work(mount);
                    }
                    if let Some(trunk) = self.home.as_mut().and_then(|home| home.trunks.get_mut(&server)) {
                        trunk.link.send_with_body(&header, &body);
                        let pauses = self.crowd.pauses();
                        match urgency {
                            Urgency::NextTick => {}
                            _ if trunk.link.queued_bytes() >= FULL_BYTES => trunk.is_due = true,
                            Urgency::Soon => trunk.gathering.on_queued(self.began, pauses.trunk),
                            Urgency::Now => trunk.gathering.on_queued(self.began, pauses.query),
                        }
                    }
                }
                Output::Dial(server) => self.dial(server),
                Output::Bulletin(bulletin) => {
                    let frame = |peer| (peer, PeerFrame::Bulletin(bulletin.clone()));
                    self.shared.peers.send(&mut self.shared.peers.ids().into_iter().map(frame).collect());
                }
            }
        }
    }

    fn dial(&mut self, server: ServerId) {
        let Some(home) = &mut self.home else { return };
        let address = home.locations.get(&server).and_then(Location::address).ok_or(LinkError::Silent);
        let link = address.and_then(|address| {
            let mut link = Link::dial(&self.shared.credentials, server, address, Purpose::Trunk)?;
            link.register(self.poll.registry(), Token(FIRST_TOKEN + server.0 as usize))?;
            Ok(link)
        });
        match link {
            Ok(link) => drop(home.trunks.insert(
                server,
                Trunk {
                    link,
                    reservation: self.shared.budget.reserve_for_trunk(),
                    is_admitted: false,
                    is_due: false,
                    gathering: Gathering::default(),
                    is_behind: false,
                },
            )),
            Err(reason) => {
                debug!(%server, %reason, "cannot make a trunk");
                home.core.on_trunk_lost(server);
            }
        }
    }
}
