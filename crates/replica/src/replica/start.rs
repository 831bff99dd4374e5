//! Making a replica from whatever its disk gave.

use std::collections::{BTreeMap, VecDeque};

use deputy_proto::{Instant, probe};
use raft::eraftpb::{ConfState, HardState};
use raft::{RaftState, RawNode};

use super::checkpointing::Checkpoints;
use super::election::{HEARTBEAT_TICKS, LOYALTY_TICKS};
use super::writes::Writes;
use super::{Phase, Replica, apply::Duty};
use crate::config::Config;
use crate::entry::{Entry, Position};
use crate::log::Log;
use crate::machine::Machine;
use crate::membership::Membership;
use crate::message::Life;
use crate::raft_message::raft_id;
use crate::storage::{Standing, Stored};

/// Appends that a follower may have unacknowledged.
pub(super) const MAX_INFLIGHT: usize = 64;
/// One round applies this many appends' worth of entries at most, so that replay starves no timer.
const APPENDS_PER_ROUND: u64 = 2;

impl<M: Machine> Replica<M> {
    pub fn start(now: Instant, config: Config, machine_config: M::Config, stored: Stored<M>) -> Replica<M> {
        let Stored { mut standing, checkpoint, entries } = stored;
        let (base, members, bytes, mut machine) = match checkpoint {
            Some(found) => {
                let machine = M::restore(machine_config.clone(), found.snapshot);
                (found.header.position, found.header.members, found.bytes, machine)
            }
            None => (Position::default(), Membership::default(), 0, M::new(machine_config.clone())),
        };
        machine.follow(None);

        let entries = continuation(base, entries);
        let last = entries.last().map_or(base, |entry| entry.position);
        standing.term = standing.term.max(last.term).max(1);
        standing.commit = standing.commit.max(base);
        standing.is_intact &= last.index > 0;
        if members.version > standing.members.version {
            standing.members = members.clone();
        }

        let mut rng = fastrand::Rng::with_seed(config.seed);
        let mut replica = Replica {
            life: Life(rng.u64(..)),
            phase: Phase::Surveying,
            is_overridden: false,
            writes: Writes::new(standing.clone(), entries.is_empty()),
            node: new_node(&config, &standing, base, &members, entries),
            standing,
            peers: BTreeMap::new(),
            machine,
            machine_config,
            duty: Duty::Follow(None),
            committed: Vec::new(),
            applied: base,
            members,
            ticks: 0,
            next_tick: now,
            election: Default::default(),
            steering: Default::default(),
            checkpoints: Checkpoints::new(base, bytes, &mut rng),
            fetch: None,
            jobs: 0,
            actions: VecDeque::new(),
            counters: Default::default(),
            config,
            rng,
        };
        replica.learn_members_from_log();
        replica.probe_around();
        replica
    }
}

/// Those of `entries` that continue a checkpoint at `base`. A log with a gap or another history is of no use.
fn continuation(base: Position, mut entries: Vec<Entry>) -> Vec<Entry> {
    let covered = entries.partition_point(|entry| entry.position.index <= base.index);
    let fits = match covered.checked_sub(1) {
        Some(last_covered) => entries[last_covered].position == base,
        None => entries.first().is_none_or(|first| first.position.index == base.index + 1),
    };
    if !fits {
        probe::reached("replica: the log does not continue the checkpoint");
        return Vec::new();
    }
    entries.split_off(covered)
}

pub(super) fn new_node(
    config: &Config,
    standing: &Standing,
    base: Position,
    members: &Membership,
    entries: Vec<Entry>,
) -> RawNode<Log> {
    let holds_commit = entries.iter().any(|entry| entry.position == standing.commit);
    let hard_state = HardState {
        term: standing.term,
        vote: standing.vote.map_or(raft::INVALID_ID, raft_id),
        commit: if holds_commit { standing.commit.index } else { base.index },
        ..HardState::default()
    };
    let ids = |servers: &[_]| servers.iter().copied().map(raft_id).collect::<Vec<_>>();
    let conf_state = ConfState::from((ids(&members.voters), ids(&members.learners)));
    let raft_config = raft::Config {
        id: raft_id(config.server),
        election_tick: LOYALTY_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        applied: base.index,
        max_size_per_msg: config.limits.append_bytes,
        max_committed_size_per_ready: config.limits.append_bytes * APPENDS_PER_ROUND,
        max_inflight_msgs: MAX_INFLIGHT,
        check_quorum: true,
        pre_vote: true,
        // Followers answer no client, so they can wait for the next append or heartbeat to hear of a commit.
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let log = Log::new(RaftState::new(hard_state, conf_state), base, entries);
    RawNode::new(&raft_config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("a valid configuration")
}
