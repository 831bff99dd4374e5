//! One replica of one shard: the protocol, without I/O.
//!
//! Hand it inputs through the `on_*` methods and its machine. Then call [`Replica::work`] and drain
//! [`Replica::poll_action`] and the machine's outputs, for as long as `work` returns true. Do so again at
//! [`Replica::deadline`] at the latest. The same seed and inputs give the same outputs.

mod apply;
mod checkpointing;
mod election;
mod fetch;
mod inbound;
mod outbound;
mod recovery;
mod report;
mod serve;
mod start;
mod steering;
mod writes;

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::{Instant, ServerId};
use raft::{RawNode, StateRole};

pub use self::steering::PlaceError;
use crate::config::Config;
use crate::entry::{Entry, Position};
use crate::log::Log;
use crate::machine::Machine;
use crate::membership::Membership;
use crate::message::{Life, PeerMessage};
use crate::peers::Peer;
use crate::raft_message::server_id;
use crate::status::Counters;
use crate::storage::{Finished, Job, LogWrite, Outcome, Standing, Task};

/// Something for the replica's surroundings to do.
pub enum Action<M: Machine> {
    /// Send this to the replica of the same shard on another server, or drop it.
    Send {
        to: ServerId,
        message: PeerMessage,
    },
    Log(LogWrite),
    Job(Job<M>),
}

/// How far a replica takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// It only asks and answers probes: see [`crate::survey`].
    Surveying,
    /// It follows, but does not stand for election, and votes only for logs that reach `floor`.
    CatchingUp {
        floor: Position,
    },
    Current,
    /// It is no member, and only asks and answers probes.
    Spare,
    /// It has committed entries that contradict the leader's, and only answers probes.
    Diverged,
}

pub struct Replica<M: Machine> {
    config: Config,
    life: Life,
    rng: fastrand::Rng,
    phase: Phase,
    /// The operator has accepted the loss of whatever the replicas that answer don't hold.
    is_overridden: bool,
    node: RawNode<Log>,
    /// Kept up to date; the disk's copy follows.
    standing: Standing,
    peers: BTreeMap<ServerId, Peer>,

    machine: M,
    machine_config: M::Config,
    /// What the machine was last told.
    duty: apply::Duty,
    /// Committed entries that the next round applies.
    committed: Vec<Entry>,
    applied: Position,
    /// The membership as of `applied`, which is the one that Raft goes by.
    members: Membership,

    /// Timers count ticks, and a tick never makes up for lost time: our own stalls accuse nobody.
    ticks: u64,
    next_tick: Instant,
    election: election::Election,
    steering: steering::Steering,
    writes: writes::Writes,
    checkpoints: checkpointing::Checkpoints,
    fetch: Option<fetch::Fetch>,
    /// Jobs handed out and not yet finished.
    jobs: usize,
    actions: VecDeque<Action<M>>,
    counters: Counters,
}

impl<M: Machine> Replica<M> {
    pub fn machine(&self) -> &M {
        &self.machine
    }

    /// For requests and outputs. Leading, ticking, proposing and applying are the replica's business.
    pub fn machine_mut(&mut self) -> &mut M {
        &mut self.machine
    }

    /// The last entry that the machine has applied.
    pub fn applied(&self) -> Position {
        self.applied
    }

    /// Whether the machine serves as leader.
    pub fn is_leading(&self) -> bool {
        self.duty == apply::Duty::Lead { term: self.node.raft.term } && self.is_elected()
    }

    pub fn set_servers(&mut self, servers: Vec<ServerId>) {
        self.config.servers = servers;
    }

    /// When [`work`](Self::work) is next due if no input comes.
    pub fn deadline(&self) -> Instant {
        self.next_tick
    }

    pub fn poll_action(&mut self) -> Option<Action<M>> {
        self.actions.pop_front()
    }

    /// Does a bounded amount of work, and says whether more is waiting.
    ///
    /// Entries are applied in the round after the one that finds them committed, so that sending and
    /// writing new entries never waits for applying old ones.
    pub fn work(&mut self, now: Instant) -> bool {
        self.learn_members_from_log();
        self.assign_duty(now);
        self.apply_committed(now);
        if now >= self.next_tick {
            self.next_tick = now + self.config.limits.tick;
            self.tick(now);
        }
        self.assign_duty(now);
        self.propose(now);
        self.read_log_for_laggards();
        self.take_ready(now);
        !self.committed.is_empty() || self.node.has_ready()
    }

    pub fn on_finished(&mut self, finished: Finished<M>) {
        self.jobs -= 1;
        match finished.0 {
            Outcome::Saved { position, bytes } => self.on_saved(position, bytes),
            Outcome::Received { is_written } => self.on_received(is_written),
            Outcome::Installed(checkpoint) => self.on_installed(checkpoint),
            Outcome::Discarded => {}
            Outcome::Chunk { to, checkpoint, offset, bytes } => {
                self.on_chunk_read(to, checkpoint, offset, bytes)
            }
            Outcome::Entries { to, first, entries } => self.on_log_read(to, first, entries),
        }
    }

    fn tick(&mut self, now: Instant) {
        self.ticks += 1;
        self.machine.tick(now);
        self.tick_recovery(now);
        if self.takes_part() {
            self.tick_election();
            self.tick_offers();
            self.tick_steering(now);
            self.tick_checkpoints();
        }
        self.tell_of_stranded_clients();
        if self.is_leading() && self.machine.begin_confirmation(now) {
            self.node.read_index(self.ticks.to_le_bytes().into());
        }
        self.tick_fetch();
        self.tick_writes();
    }

    fn start_job(&mut self, task: Task<M>) {
        self.jobs += 1;
        self.actions.push_back(Action::Job(Job(task)));
    }

    fn takes_part(&self) -> bool {
        matches!(self.phase, Phase::CatchingUp { .. } | Phase::Current)
    }

    fn is_elected(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn log(&self) -> &Log {
        self.node.store()
    }

    /// The position of the entry at `index`, which must be in the log or be its base.
    fn position(&self, index: u64) -> Position {
        Position { term: self.node.raft.raft_log.term(index).expect("the index is in the log"), index }
    }

    fn last(&self) -> Position {
        self.position(self.node.raft.raft_log.last_index())
    }

    fn holds(&self, position: Position) -> bool {
        self.node.raft.raft_log.match_term(position.index, position.term)
    }

    fn commit_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// The other members, with what the leader knows of their logs.
    fn followers(&self) -> impl Iterator<Item = (ServerId, &raft::Progress)> {
        let all = self.node.raft.prs().iter().filter_map(|(id, progress)| Some((server_id(*id)?, progress)));
        all.filter(|(server, _)| self.is_elected() && *server != self.config.server)
    }

    fn has_heard(&self, server: ServerId, within_ticks: u64) -> bool {
        let heard_at = self.peers.get(&server).and_then(|peer| peer.heard_at);
        heard_at.is_some_and(|tick| self.ticks - tick <= within_ticks)
    }
}
