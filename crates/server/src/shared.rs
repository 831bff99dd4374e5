//! What all of a server's threads can reach.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use deputy_admin::Declined;
use deputy_collector::{DamagedPacks, Noticeboard};
use deputy_history::Twins;
use deputy_history::vouching::Claims;
use deputy_net::{Credentials, Roster};
use deputy_proto::{ServerId, ShardId};
use deputy_replica::Replica;
use deputy_replica_host::Handle;
use deputy_shard::Shard;
use deputy_store::Store;

use crate::budget::Budget;
use crate::capacity::Capacity;
use crate::counters::Counters;
use crate::formats::Formats;
use crate::history::Marks;
use crate::index_thread::IndexHandle;
use crate::mailboxes::Mailboxes;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::replicas::Replicas;
use crate::revocations::Revocations;
use crate::thread_limit::ThreadLimit;
use crate::waits::Waits;

/// How long an operator's call waits for a shard's thread.
const SHARD_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Shared {
    pub(crate) id: ServerId,
    /// Where it reaches its own listener.
    pub(crate) own_address: SocketAddr,
    pub(crate) started: Instant,
    pub(crate) credentials: Credentials,
    /// It is read at each use, so that it can be replaced while the server runs.
    pub(crate) client_credentials: PathBuf,
    /// A replica of every shard. One that is no member holds no data, and sends clients on to the leader.
    pub(crate) shards: Replicas,
    pub(crate) index: Arc<IndexHandle>,
    /// How many the cluster began with.
    pub(crate) first_shards: u16,
    /// Other servers know of so many.
    pub(crate) heard_of_shards: AtomicU16,
    pub(crate) store: Store,
    pub(crate) revocations: Arc<Revocations>,
    pub(crate) noticeboard: Arc<Noticeboard>,
    /// For each shard that there may be.
    pub(crate) damaged_packs: Vec<Arc<DamagedPacks>>,
    pub(crate) marks: Arc<Marks>,
    pub(crate) twins: Arc<Twins>,
    /// Those of other servers, until they are answered.
    pub(crate) claims: Mutex<BTreeMap<ServerId, Claims>>,
    pub(crate) mailboxes: Arc<Mailboxes>,
    pub(crate) waits: Arc<Waits>,
    pub(crate) budget: Arc<Budget>,
    pub(crate) capacity: Capacity,
    /// Other servers' reports, on their way to the balancer.
    pub(crate) loads: mpsc::SyncSender<(ServerId, deputy_balance::Report)>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) thread_limit: ThreadLimit,
    pub(crate) membership: Membership,
    pub(crate) counters: Arc<Counters>,
    pub(crate) formats: Arc<Formats>,
    pub(crate) stopping: AtomicBool,
}

impl Shared {
    pub(crate) fn shard(&self, id: ShardId) -> Option<&Handle<Shard>> {
        self.shards.get(usize::from(id.0))
    }

    /// Has replicas of the first so many started.
    pub(crate) fn hear_of_shards(&self, count: u16) {
        self.heard_of_shards.fetch_max(count, Relaxed);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    /// Where to dial every server, this one included. The roster's own addresses may be former ones, or, in the trial
    /// of a backup, those of the live cluster.
    pub(crate) fn addresses(&self) -> deputy_net::Addresses {
        let mut addresses = self.membership.peer_addresses();
        addresses.insert(self.id, self.own_address.to_string());
        addresses
    }

    /// Takes up `roster` if it is news, and passes it on to replicas, servers and clients.
    pub(crate) fn adopt(&self, roster: Roster) {
        self.membership.adopt(roster, |roster| {
            self.peers.connect(&self.membership.peer_addresses(), roster);
            for shard in self.shards.iter() {
                let servers = roster.addresses.keys().copied().collect();
                shard.with(move |replica| replica.set_servers(servers));
            }
            self.mailboxes.announce(roster);
        });
    }

    /// Tells the other servers of the roster that it has.
    pub(crate) fn spread_roster(&self) {
        self.membership.with_roster(|roster| self.peers.announce(roster));
    }

    pub(crate) fn on_leader<T: Send + 'static>(
        &self,
        shard: ShardId,
        act: impl FnOnce(&mut Replica<Shard>) -> Result<T, Declined> + Send + 'static,
    ) -> Result<T, Declined> {
        self.on_replica(
            shard,
            |replica| if replica.is_leading() { act(replica) } else { Err(Declined::NotLeader) },
        )?
    }

    pub(crate) fn on_replica<T: Send + 'static>(
        &self,
        shard: ShardId,
        act: impl FnOnce(&mut Replica<Shard>) -> T + Send + 'static,
    ) -> Result<T, Declined> {
        let (answer, answered) = mpsc::channel();
        let handle = self.shard(shard).ok_or(Declined::NoSuchShard(shard))?;
        handle.with(move |replica| drop(answer.send(act(replica))));
        answered
            .recv_timeout(SHARD_PATIENCE)
            .map_err(|_| Declined::Busy(format!("shard {shard} is busy or loading")))
    }
}
