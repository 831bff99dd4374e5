//! What can be done to a cluster. Servers' crashes and disks are in `servers`.

use std::time::Duration;

use deputy_proto::{Note, Reply, ServerId, ShardId};

use super::{World, trace};
use crate::network::{Cap, ClientId, Node};
use crate::time::{Time, millis};

impl World {
    /// Stops a process, as `SIGSTOP` does. Its clock goes on.
    pub fn pause(&mut self, node: impl Into<Node>) {
        let node = node.into();
        trace!(self, "FAULT pause {node:?}");
        self.paused.entry(node).or_default();
        if let Node::Client(client) = node {
            self.oracle.note_pause(client, Time::MAX);
        }
        self.note_troubles();
    }

    /// What waited for the node then reaches it in no particular order.
    pub fn resume(&mut self, node: impl Into<Node>) {
        let node = node.into();
        trace!(self, "FAULT resume {node:?}");
        if let (Node::Client(client), true) = (node, self.paused.contains_key(&node)) {
            self.oracle.note_pause(client, self.now());
        }
        for event in self.paused.remove(&node).unwrap_or_default() {
            let delay = self.about(millis(1));
            self.agenda.after(delay, event);
        }
    }

    /// Holds back all that `from` sends to `to`.
    pub fn cut(&mut self, from: impl Into<Node>, to: impl Into<Node>) {
        let pair = (from.into(), to.into());
        trace!(self, "FAULT cut {pair:?}");
        self.network.cuts.push(pair);
        self.note_troubles();
    }

    /// Undoes one such cut.
    pub fn mend(&mut self, from: impl Into<Node>, to: impl Into<Node>) {
        let pair = (from.into(), to.into());
        trace!(self, "FAULT mend {pair:?}");
        if let Some(index) = self.network.cuts.iter().position(|cut| *cut == pair) {
            self.network.cuts.remove(index);
        }
    }

    /// Cuts a node off from every server, both ways.
    pub fn isolate(&mut self, node: impl Into<Node> + Copy) {
        for server in self.settings.server_ids() {
            self.cut(node, server);
            self.cut(server, node);
        }
    }

    /// Undoes every cut that touches `node`.
    pub fn reconnect(&mut self, node: impl Into<Node>) {
        let node = node.into();
        trace!(self, "FAULT reconnect {node:?}");
        self.network.cuts.retain(|&(from, to)| from != node && to != node);
    }

    /// Breaks a node's connections, with what is in them. It can make new ones at once.
    pub fn reset_connections(&mut self, node: impl Into<Node>) {
        let node = node.into();
        trace!(self, "FAULT reset {node:?}");
        self.network.reset(self.now(), node);
        self.oracle.health.note_outage(self.now());
    }

    /// Adds `lag` to all that a node sends and receives. Zero ends it.
    pub fn set_lag(&mut self, node: impl Into<Node>, lag: Duration) {
        let node = node.into();
        trace!(self, "FAULT lag {node:?} {lag:?}");
        self.network.lags.retain(|&(lagging, _)| lagging != node);
        self.network.lags.extend((!lag.is_zero()).then_some((node, lag)));
        self.note_troubles();
    }

    /// Limits a node's link. `None` ends that.
    pub fn set_cap(&mut self, node: impl Into<Node>, cap: Option<Cap>) {
        let node = node.into();
        trace!(self, "FAULT {node:?} has {cap:?}");
        self.network.caps.set(node, cap);
    }

    /// From now on a client sends only so many bytes a second to the servers. That excuses no eviction.
    pub fn set_bandwidth(&mut self, client: ClientId, bytes_per_second: u32) {
        self.network.bandwidths.insert(client.into(), (bytes_per_second, self.now()));
    }

    /// From now on the packs of all clients share a link of so many bytes a second, to the store and to the servers alike.
    pub fn throttle_link(&mut self, bytes_per_second: u32) {
        self.overload_store(bytes_per_second);
        self.store.is_behind_a_link = true;
    }

    /// From now on a distant client's new connections take their round trips.
    pub fn require_handshakes(&mut self) {
        self.network.has_handshakes = true;
    }

    /// Drops what `from` sends on its own connection to `to`, as a firewall does. Connections the other way still work.
    pub fn firewall(&mut self, from: ServerId, to: ServerId) {
        trace!(self, "FAULT firewall from {from:?} to {to:?}");
        self.network.firewalls.push((from, to));
        self.note_troubles();
    }

    /// How many packets the busier direction of a node's link has been offered, while any node had a cap.
    pub fn packets(&self, node: impl Into<Node>) -> u64 {
        self.network.caps.offered(node.into())
    }

    /// Adds `round_trip` between a client and the servers. That excuses no eviction. Zero ends it.
    pub fn set_distance(&mut self, client: ClientId, round_trip: Duration) {
        trace!(self, "FAULT {client:?} is {round_trip:?} away");
        self.network.distances.remove(&client);
        self.network.distances.extend((!round_trip.is_zero()).then_some((client, round_trip)));
        self.note_troubles();
    }

    /// Makes 2% of the store's calls take 6 s. That excuses no eviction, and no reader's wait.
    pub fn set_store_tail(&mut self, is_long: bool) {
        trace!(self, "FAULT long tail of the store: {is_long}");
        self.store.has_long_tail = is_long;
        self.note_troubles();
    }

    /// Drops all that shards tell each other about transactions.
    pub fn set_notes_lost(&mut self, are_lost: bool) {
        trace!(self, "FAULT notes lost: {are_lost}");
        self.loses_notes = are_lost.then(|| Box::new(|_: &Note| true) as _);
        self.note_troubles();
    }

    pub fn lose_notes(&mut self, is_lost: impl Fn(&Note) -> bool + 'static) {
        trace!(self, "FAULT some notes lost");
        self.loses_notes = Some(Box::new(is_lost));
        self.note_troubles();
    }

    /// Its transactions commit, but their participants don't hear of that.
    pub fn lose_decisions_for(&mut self, client: ClientId) {
        let sessions = self.oracle.sessions_of(client);
        self.lose_notes(move |note| {
            matches!(note, Note::Decided { txn, .. } if sessions.get(&txn.coordinator) == Some(&txn.session))
        });
    }

    pub fn set_store_stalled(&mut self, is_stalled: bool) {
        trace!(self, "FAULT store stalled: {is_stalled}");
        self.store.is_stalled = is_stalled;
        self.note_troubles();
    }

    /// Adds `lag` to each write of a pack of `shard`, whoever makes it. That excuses no eviction.
    pub fn set_prefix_lag(&mut self, shard: ShardId, lag: Duration) {
        trace!(self, "FAULT the prefix of {shard:?} lags by {lag:?}");
        self.store.prefix_lags.insert(shard, lag);
        self.note_troubles();
    }

    /// Has the store refuse the packs that `server` writes, and go on taking its marks.
    pub fn refuse_packs_of(&mut self, server: ServerId) {
        trace!(self, "FAULT the store refuses the packs of {server:?}");
        self.store.refused_servers.push(server);
        self.note_troubles();
    }

    /// Sets how long each of the next writes to the store, or roll calls, takes, whoever makes it.
    pub fn script_store(&mut self, times: impl IntoIterator<Item = Duration>) {
        self.store.script = times.into_iter().collect();
    }

    /// Stalls the uploads of one client alone, but for those that a leader relays. That is no excuse for an eviction.
    pub fn set_unanswered_by_store(&mut self, client: ClientId, is_unanswered: bool) {
        self.store.unanswered.retain(|&other| other != client);
        self.store.unanswered.extend(is_unanswered.then_some(client));
    }

    /// Stalls the uploads of one client alone, as on a link that carries no large message.
    pub fn set_cut_from_store(&mut self, client: ClientId, is_cut: bool) {
        trace!(self, "FAULT {client:?} cut from the store: {is_cut}");
        self.store.cut_off.retain(|&other| other != client);
        self.store.cut_off.extend(is_cut.then_some(client));
        self.note_troubles();
    }

    pub fn crash_client(&mut self, client: ClientId) {
        trace!(self, "FAULT crash {client:?}");
        self.bury_client(client);
        self.crashed.push(client);
        self.resume(client);
        self.note_troubles();
    }

    /// Makes a client overlook some kinds of reply, as no network would. `None` ends it.
    pub fn drop_replies(&mut self, client: ClientId, which: Option<fn(&Reply) -> bool>) {
        self.machine(client).deafness = which;
        self.note_troubles();
    }

    /// Has a client's timers fire late, as those of one that is busy with its sockets do. Zero ends it.
    pub fn set_timer_lag(&mut self, client: ClientId, lag: Duration) {
        self.machine(client).timer_lag = lag;
    }

    /// Sets a client's time of day to something else.
    pub fn jump_clock(&mut self, client: ClientId) {
        if let Some(machine) = &mut self.clients[client.0] {
            machine.clock.set_wall(&mut self.rng);
        }
    }

    /// Ends every fault, and restarts the servers that are down.
    pub fn heal(&mut self) {
        trace!(self, "FAULT heal");
        self.note_troubles();
        self.network.cuts.clear();
        self.network.lags.clear();
        self.network.caps.lift_all();
        self.network.distances.clear();
        self.network.bandwidths.clear();
        self.network.firewalls.clear();
        self.store.cut_off.clear();
        self.store.prefix_lags.clear();
        self.store.refused_servers.clear();
        self.store.throttle.take_if(|_| std::mem::take(&mut self.store.is_overloaded));
        (self.store.is_stalled, self.store.has_long_tail, self.loses_notes) = (false, false, None);
        self.clients.iter_mut().flatten().for_each(|machine| machine.deafness = None);
        self.clients.iter_mut().flatten().for_each(|machine| machine.timer_lag = Duration::ZERO);
        for node in Vec::from_iter(self.paused.keys().copied()) {
            self.resume(node);
        }
        for server in self.settings.server_ids() {
            self.set_disk_lag(server, Duration::ZERO);
            self.restart(server);
        }
    }

    pub fn servers(&self) -> Vec<ServerId> {
        self.settings.server_ids()
    }

    /// Whether a live client runs, and can reach any server.
    pub(super) fn is_up(&self, client: ClientId) -> bool {
        let reaches = |server: ServerId| !self.network.cuts.contains(&(client.into(), server.into()));
        !self.paused.contains_key(&client.into()) && self.servers().into_iter().any(reaches)
    }

    /// Tells the oracle what is wrong just now.
    pub(super) fn note_troubles(&mut self) {
        let now = self.now();
        for (&client, &round_trip) in &self.network.distances {
            self.oracle.health.note_distant(now, client, round_trip);
        }
        let cut_off = self.network.cuts.iter().map(|&(from, to)| from.min(to));
        let lagging = self.network.lagging(now).chain(self.network.caps.losing(now));
        let dead = self.crashed.iter().copied().filter(|&client| self.oracle.has_session(client));
        let is_deaf =
            |client: &ClientId| self.clients[client.0].as_ref().is_some_and(|it| it.deafness.is_some());
        let failed = self.clients().into_iter().filter(is_deaf).chain(dead);
        let failed = failed.chain(self.store.cut_off.iter().copied()).map(Node::from);
        let troubled = self.paused.keys().copied().chain(cut_off).chain(lagging).chain(failed);
        for node in Vec::from_iter(troubled) {
            match node {
                Node::Client(client) => self.oracle.health.note_unwell(now, client),
                Node::Server(_) => self.oracle.health.note_outage(now),
            }
        }
        if self.store.has_long_tail || self.store.is_overloaded || !self.store.prefix_lags.is_empty() {
            self.oracle.health.note_slow_store(now);
        }
        if self.store.is_stalled || !self.store.refused_servers.is_empty() {
            self.oracle.health.note_store_outage(now);
        }
        let loses_frames = self.loses_notes.is_some() || !self.network.firewalls.is_empty();
        if loses_frames || self.servers.iter().any(|server| !server.is_well()) {
            self.oracle.health.note_outage(now);
        }
    }
}
