//! Connections that behave as TCP's do.
//!
//! Each direction delivers in order. A partition holds packets back without losing them. A connection
//! that breaks loses some suffix of what was on its way, and each end finds out in its own time, so an
//! old connection's packets can arrive after a new one's. A packet that a capped link drops holds up those behind it.

mod caps;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::ServerId;
use fastrand::Rng;

pub use self::caps::Cap;
use self::caps::{Caps, HANDSHAKE, RETRANSMISSION};
use crate::time::{Time, millis};

/// One life of one client. A client that crashes comes back under a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Client(ClientId),
    Server(ServerId),
}

impl From<ClientId> for Node {
    fn from(client: ClientId) -> Node {
        Node::Client(client)
    }
}

impl From<ServerId> for Node {
    fn from(server: ServerId) -> Node {
        Node::Server(server)
    }
}

/// One direction of a connection. The lowest bit is the direction, and is clear from the dialler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PipeId(pub usize);

impl PipeId {
    pub(crate) fn reverse(self) -> PipeId {
        PipeId(self.0 ^ 1)
    }

    pub(crate) fn is_from_dialler(self) -> bool {
        self.0 & 1 == 0
    }
}

#[derive(Debug, Hash)]
pub(crate) enum Packet {
    Frame(Vec<u8>),
    Closed,
}

/// What a connection is given within this time makes one packet.
const MOMENT: Duration = millis(1);

struct Pipe {
    from: Node,
    to: Node,
    /// Each with the time when it is due, and whether a capped link has dropped it.
    queue: VecDeque<(Time, Packet, bool)>,
    /// When its last packet left over capped links.
    written_at: Option<Time>,
    /// Whether a delivery is on the agenda.
    is_announced: bool,
    closed: bool,
    /// The receiver has died since, so nothing more is to be told to it.
    orphaned: bool,
    has_delivered: bool,
    /// Since when the dialler has been losing packets on it, unless it has heard anything since.
    lost_since: Option<Time>,
}

pub(crate) struct Network {
    rng: Rng,
    latency: Duration,
    pipes: Vec<Pipe>,
    /// The connection that each dialler believes it has.
    dialled: BTreeMap<(Node, Node), PipeId>,
    /// Pairs between which nothing passes, from the first to the second. Cuts may overlap.
    pub cuts: Vec<(Node, Node)>,
    /// Extra delay on everything that a node sends or receives.
    pub lags: Vec<(Node, Duration)>,
    lagged_until: BTreeMap<Node, Time>,
    /// What is added to each round trip of a client that is far away. Unlike a lag, it is steady.
    pub distances: BTreeMap<ClientId, Duration>,
    /// A distant client's new connection first takes a round trip for TCP, and one for TLS.
    pub has_handshakes: bool,
    pub caps: Caps,
    /// For each narrow link, the bytes that its node can send in a second, and when it will have sent all so far.
    pub bandwidths: BTreeMap<Node, (u32, Time)>,
    /// Pairs of servers between which the first's own connection loses everything. Those that the second makes work.
    pub firewalls: Vec<(ServerId, ServerId)>,
    /// Pipes that have become busy, and when their first packet is due.
    pub woken: Vec<(Time, PipeId)>,
}

impl Network {
    pub(crate) fn new(rng: Rng, latency: Duration) -> Network {
        let (pipes, dialled, cuts, lags, lagged_until, distances, caps, woken) = Default::default();
        let (has_handshakes, bandwidths, firewalls) = Default::default();
        Network {
            rng,
            latency,
            pipes,
            dialled,
            cuts,
            lags,
            lagged_until,
            distances,
            has_handshakes,
            caps,
            bandwidths,
            firewalls,
            woken,
        }
    }

    /// The sender and the receiver.
    pub(crate) fn ends(&self, pipe: PipeId) -> (Node, Node) {
        (self.pipes[pipe.0].from, self.pipes[pipe.0].to)
    }

    /// The pipe on which `from` sends to `to`, connecting first if need be.
    pub(crate) fn dial(&mut self, from: Node, to: Node) -> PipeId {
        let pipe = self.dialled.get(&(from, to)).copied().unwrap_or_else(|| self.connect(from, to));
        *self.dialled.entry((from, to)).or_insert(pipe)
    }

    pub(crate) fn has_dialled(&self, from: Node, to: Node) -> bool {
        self.dialled.contains_key(&(from, to))
    }

    /// Makes a connection beside any that there is, and returns its pipe from the dialler.
    pub(crate) fn connect(&mut self, from: Node, to: Node) -> PipeId {
        let pipe = |from, to| Pipe {
            from,
            to,
            queue: VecDeque::new(),
            written_at: None,
            is_announced: false,
            closed: false,
            orphaned: false,
            has_delivered: false,
            lost_since: None,
        };
        self.pipes.extend([pipe(from, to), pipe(to, from)]);
        PipeId(self.pipes.len() - 2)
    }

    pub(crate) fn send(&mut self, now: Time, id: PipeId, packet: Packet) {
        let pipe = &mut self.pipes[id.0];
        if pipe.closed {
            return;
        }
        let lags = self.lags.iter().filter(|(node, _)| [pipe.from, pipe.to].contains(node));
        let mean = self.latency + lags.map(|(_, lag)| *lag).sum::<Duration>();
        let distance = match pipe.from.min(pipe.to) {
            Node::Client(client) => self.distances.get(&client).copied().unwrap_or_default(),
            Node::Server(_) => Duration::ZERO,
        };
        let is_first = id.is_from_dialler() && !pipe.has_delivered && pipe.queue.is_empty();
        let mut sent = if self.has_handshakes && is_first { now + 2 * distance } else { now };
        if let (Some((rate, free_at)), Packet::Frame(frame)) = (self.bandwidths.get_mut(&pipe.from), &packet)
        {
            sent = sent.max(*free_at) + Duration::from_secs(frame.len() as u64) / *rate;
            *free_at = sent;
        }
        let due = sent + mean * self.rng.u32(8..24) / 16 + distance / 2;
        // A slow server makes its clients late, but a slow client is no outage.
        let is_late = |node: &Node| {
            self.lags.iter().any(|(lagging, _)| lagging == node)
                || matches!(node, Node::Client(_)) && mean > self.latency
        };
        for node in [pipe.from, pipe.to].into_iter().filter(is_late) {
            let until = self.lagged_until.entry(node).or_default();
            *until = due.max(*until);
        }
        if !std::mem::replace(&mut pipe.is_announced, true) {
            self.woken.push((due, id));
        }
        pipe.closed = matches!(packet, Packet::Closed);
        let mut is_dropped = false;
        if !self.caps.is_empty() && pipe.written_at.is_none_or(|at| now >= at + MOMENT) {
            let is_new = pipe.written_at.replace(now).is_none() && !pipe.has_delivered;
            let packets = if is_new { HANDSHAKE } else { 1 };
            is_dropped = !(0..packets).all(|_| self.caps.carry(&mut self.rng, now, (pipe.from, pipe.to)));
        }
        pipe.queue.push_back((due, packet, is_dropped));
    }

    /// If the packet that is due on `id` was dropped, it is sent again, and this returns how long that takes.
    /// It then carries all else that was dropped.
    pub(crate) fn retransmit(&mut self, now: Time, id: PipeId) -> Option<Duration> {
        let pipe = &mut self.pipes[id.0];
        pipe.queue.front().filter(|(.., is_dropped)| *is_dropped)?;
        if self.caps.carry(&mut self.rng, now, (pipe.from, pipe.to)) {
            pipe.queue.iter_mut().for_each(|(.., is_dropped)| *is_dropped = false);
        }
        Some(RETRANSMISSION * self.rng.u32(16..20) / 16)
    }

    /// The nodes that lag, or have a packet on the way that is late because they or their server did.
    pub(crate) fn lagging(&self, now: Time) -> impl Iterator<Item = Node> {
        let lingering = self.lagged_until.iter().filter(move |(_, until)| now < **until);
        self.lags.iter().map(|&(node, _)| node).chain(lingering.map(|(node, _)| *node))
    }

    pub(crate) fn is_cut(&self, pipe: PipeId) -> bool {
        self.cuts.contains(&self.ends(pipe))
    }

    /// A client has a packet under way on `id`. Returns whether that is the first to go unacknowledged for a cut.
    pub(crate) fn begins_to_lose(&mut self, now: Time, id: PipeId) -> bool {
        let is_lost = self.is_cut_either_way(id) && self.pipes[id.reverse().0].has_delivered;
        let lost_since = &mut self.pipes[id.0].lost_since;
        is_lost && lost_since.is_none() && lost_since.replace(now).is_none()
    }

    pub(crate) fn is_cut_either_way(&self, pipe: PipeId) -> bool {
        self.is_cut(pipe) || self.is_cut(pipe.reverse())
    }

    /// Whether the connection that `from` makes to `to` gets its packets through. A real server takes a moment to notice that it does not.
    pub(crate) fn is_sound(&self, from: ServerId, to: ServerId) -> bool {
        let is_cut = |from: ServerId, to: ServerId| self.cuts.contains(&(from.into(), to.into()));
        !self.firewalls.contains(&(from, to)) && !is_cut(from, to) && !is_cut(to, from)
    }

    /// Whether the dialler still uses `id`, and has heard nothing since it began to lose packets at that time.
    pub(crate) fn is_unheard(&self, id: PipeId, since: Time) -> bool {
        self.pipes[id.0].lost_since == Some(since) && self.dialled.get(&self.ends(id)) == Some(&id)
    }

    /// The dialler gives `id` up for a new connection, and with it all that it has not got through.
    pub(crate) fn abandon(&mut self, now: Time, id: PipeId) {
        self.dialled.remove(&self.ends(id));
        self.pipes[id.0].queue.retain(|(_, packet, _)| matches!(packet, Packet::Closed));
        self.close(now, id);
    }

    /// Takes the packet that `woken` announced.
    pub(crate) fn receive(&mut self, id: PipeId) -> Option<Packet> {
        let pipe = &mut self.pipes[id.0];
        let (_, packet, _) = pipe.queue.pop_front()?;
        pipe.is_announced = !pipe.queue.is_empty();
        self.woken.extend(pipe.queue.front().map(|(due, ..)| (*due, id)));
        let ends = (pipe.to, pipe.from);
        if matches!(packet, Packet::Closed) && self.dialled.get(&ends) == Some(&id.reverse()) {
            self.dialled.remove(&ends);
        }
        pipe.has_delivered = true;
        let packet = (!pipe.orphaned).then_some(packet);
        self.pipes[id.reverse().0].lost_since = None;
        packet
    }

    /// Closes a connection from the sending end of `id`, after what has been sent.
    pub(crate) fn close(&mut self, now: Time, id: PipeId) {
        self.pipes[id.reverse().0].orphaned = true;
        self.send(now, id, Packet::Closed);
    }

    /// Breaks every connection of `node`.
    pub(crate) fn reset(&mut self, now: Time, node: Node) {
        for id in (0..self.pipes.len()).map(PipeId) {
            let pipe = &mut self.pipes[id.0];
            if !pipe.closed && [pipe.from, pipe.to].contains(&node) {
                pipe.queue.truncate(self.rng.usize(..=pipe.queue.len()));
                self.send(now, id, Packet::Closed);
            }
        }
    }

    /// Breaks the connections of a process that has died.
    pub(crate) fn bury(&mut self, now: Time, node: Node) {
        self.reset(now, node);
        self.pipes.iter_mut().filter(|pipe| pipe.to == node).for_each(|pipe| pipe.orphaned = true);
        self.dialled.retain(|&(from, _), _| from != node);
    }
}
