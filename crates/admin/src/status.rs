//! What servers say about themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_history::Twin;
use deputy_net::{Roster, Traffic};
use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Role, Waiting, place_more};
use deputy_shard::AuditId;
use serde::{Deserialize, Serialize};

use crate::AdminError;

/// Totals count from the start of the process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    pub id: ServerId,
    pub version: String,
    pub uptime: Duration,
    /// User and system time of all threads.
    pub cpu: Duration,
    pub resident_bytes: u64,
    /// `None` in the server's first moment.
    pub room: Option<Room>,
    /// Clients' connections, and the bytes of requests and replies that wait in them.
    pub connections: u64,
    pub buffered_bytes: u64,
    /// With so many connections it admits no more.
    pub max_connections: u64,
    /// Connections that this server ended, or never admitted, because of what came on them.
    pub refusals: u64,
    /// The latest client or server that it has refused lately, for describing another cluster or for want of room.
    pub refused_node: Option<String>,
    pub client_traffic: Traffic,
    pub peer_traffic: Traffic,
    pub store_requests: u64,
    /// Messages that could not be sent because another server was away or far behind.
    pub dropped_peer_messages: u64,
    /// Why it has been unable to read the object store, or to write to it, for a while.
    pub store_failure: Option<String>,
    /// Its store lacks what it, or most of the other servers, have written.
    pub has_store_gone_back: bool,
    pub twin: Option<Twin>,
    pub roster: Roster,
    /// Indexed by shard.
    pub shards: Vec<ShardStatus>,
}

/// By how much the trees of a server's shards may grow before creates and writes fail.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    /// About the memory that they take now.
    pub tree_bytes: u64,
    pub memory: Resource,
    pub disk: Resource,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Resource {
    /// How much of it the server may use in all.
    pub limit_bytes: u64,
    /// What that leaves for [`Room::tree_bytes`] to grow by.
    pub room_bytes: u64,
}

impl Room {
    pub fn bytes(&self) -> u64 {
        self.memory.room_bytes.min(self.disk.room_bytes)
    }

    /// Whether its trees have taken nine tenths of what they may.
    pub fn is_nearly_full(&self) -> bool {
        self.bytes() <= self.tree_bytes / 9
    }

    pub fn is_full(&self) -> bool {
        self.bytes() == 0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub replica: deputy_replica::Status,
    /// `None` if the shard's thread did not answer in time, as while it loads a checkpoint.
    pub core: Option<deputy_shard::Status>,
    pub obstacles: Vec<deputy_shard::Obstacle>,
    /// How many packs its leader has found to lack bytes that files need.
    pub damaged_packs: u64,
    /// It takes no requests for now, and they wait in their connections.
    pub full: bool,
    /// Of its whole state at the latest marks in the log, newest first.
    pub digests: Vec<(AuditId, u64)>,
}

/// What every server said at about one moment.
#[derive(Debug)]
pub struct ClusterStatus {
    pub servers: BTreeMap<ServerId, Result<ServerStatus, AdminError>>,
}

impl ClusterStatus {
    /// The servers that answered.
    pub fn answers(&self) -> impl Iterator<Item = &ServerStatus> {
        self.servers.values().flatten()
    }

    /// All that any server knows of, and the first in any case.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + use<> {
        (0..self.answers().map(|server| server.shards.len() as u16).fold(1, u16::max)).map(ShardId)
    }

    /// Of those that claim to lead `shard`, the one elected last.
    pub fn leader(&self, shard: ShardId) -> Option<(ServerId, &ShardStatus)> {
        self.answers()
            .filter_map(|server| Some((server.id, server.shards.get(usize::from(shard.0))?)))
            .filter(|(_, shard)| shard.replica.role == Role::Leader)
            .max_by_key(|(_, shard)| shard.replica.term)
    }

    /// Of the first `total` shards. One of which no server knows goes to those that have most `room`.
    pub(crate) fn placements(
        &self,
        total: u16,
        room: &BTreeMap<ServerId, u64>,
        replicas: usize,
    ) -> Vec<Vec<ServerId>> {
        let mut placements = Vec::new();
        for shard in 0..usize::from(total) {
            let views =
                self.answers().filter_map(|server| Some(&server.shards.get(shard)?.replica.membership));
            match views.filter(|view| view.is_known()).max_by_key(|view| view.rank()) {
                Some(members) => placements.push(members.placement.clone()),
                None => placements.extend(place_more(&placements, room, replicas, 1)),
            }
        }
        placements
    }

    /// Whether `server` can't join `shard`, since it keeps a copy that an override has passed over.
    pub(crate) fn stands_aside(&self, shard: ShardId, server: ServerId) -> bool {
        let status =
            self.answers().find(|it| it.id == server).and_then(|it| it.shards.get(usize::from(shard.0)));
        status.map(|it| &it.replica).is_some_and(|it| {
            // Without an override, a spare that has entries is about to discard them.
            it.role == Role::Spare && it.last_index > 0 && it.known.overrides > 0
                || it.waiting == Some(Waiting::Diverged)
        })
    }

    /// Of each server that answers.
    pub(crate) fn room(&self) -> BTreeMap<ServerId, u64> {
        self.answers().map(|server| (server.id, server.room.map_or(0, |room| room.bytes()))).collect()
    }

    /// The pairs of servers whose replicas of `shard` differed when they were last compared.
    pub fn differences(&self, shard: ShardId) -> Vec<[ServerId; 2]> {
        let replicas = self.answers().filter_map(|it| Some((it.id, it.shards.get(usize::from(shard.0))?)));
        let members = Vec::from_iter(replicas.filter(|(_, it)| it.replica.role != Role::Spare));
        let differ = |one: &ShardStatus, other: &ShardStatus| {
            let others = |id| other.digests.iter().find(|it| it.0 == id).map(|it| it.1);
            one.digests.iter().find_map(|&(id, digest)| Some(others(id)? != digest)) == Some(true)
        };
        let pairs = members.iter().flat_map(|one| members.iter().map(move |other| (one, other)));
        pairs.filter(|(a, b)| a.0 < b.0 && differ(a.1, b.1)).map(|(a, b)| [a.0, b.0]).collect()
    }

    /// The newest roster, if membership has ever changed.
    pub fn roster(&self) -> Option<&Roster> {
        self.answers().map(|server| &server.roster).max().filter(|roster| roster.generation > 0)
    }
}
