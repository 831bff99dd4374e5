//! What `cluster.toml` says, and what makes it valid.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

use deputy_proto::{ClusterIdentity, MAX_SHARDS, ServerId};
use serde::{Deserialize, Serialize};

use crate::Address;

/// The version of the file's format.
pub const FORMAT: u32 = 1;

/// Drawn at random when a cluster is made, so that no disk or node can stray into another cluster.
pub type ClusterId = uuid::Uuid;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub version: u32,
    pub id: ClusterId,
    /// How many it was founded with. This never changes: the shards' logs say how many there are now.
    pub shards: u16,
    /// Copies of each shard.
    pub replicas: u16,
    /// The longest that a reader should wait for failed holders. Each may be silent for 0.44 of it.
    #[serde(with = "humantime_serde")]
    pub recall_timeout: Duration,
    /// How long a silent session lasts if nobody needs what it holds.
    #[serde(with = "humantime_serde")]
    pub reconnect_window: Duration,
    /// How long a shard serves on after its leader last read the object store. A cold start after a reboot outwaits it, as do some overrides.
    #[serde(with = "humantime_serde", default = "usual_store_lease")]
    pub store_lease: Duration,
    /// How long bytes that were written more than once are kept for the next writer, when no file has them.
    #[serde(with = "humantime_serde", default = "usual_shared_pack_grace")]
    pub shared_pack_grace: Duration,
    /// A client that has no more than this to save takes the bytes to the servers, and does not wait for the store.
    #[serde(default = "usual_small_write_bytes")]
    pub small_write_bytes: u32,
    /// Added to every round trip between a client and a server, to try a network out on one machine.
    #[serde(with = "humantime_serde", default, skip_serializing_if = "Duration::is_zero")]
    pub added_round_trip: Duration,
    /// The directory of certificates and keys.
    pub credentials: PathBuf,
    pub store: Store,
    #[serde(rename = "server")]
    pub servers: Vec<Server>,
    /// Where relative paths start.
    #[serde(skip)]
    pub base: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Server {
    pub id: ServerId,
    /// Where clients, operators and other servers reach it.
    pub address: Address,
    /// What it binds, if that is not `address`: behind a proxy or address translation.
    pub listen: Option<Address>,
    /// Where it serves Prometheus metrics, in plain HTTP.
    pub metrics: Option<Address>,
}

/// Where the contents of files are kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum Store {
    /// A directory that every node can reach.
    Directory { path: PathBuf },
    /// A bucket of any S3 service. See [`Cluster::store_keys_file`].
    S3 { endpoint: Option<String>, region: String, bucket: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("shards must be between 1 and {MAX_SHARDS}, not {0}")]
    Shards(u16),
    #[error("replicas must be between 1 and the number of servers ({servers}), not {replicas}")]
    Replicas { replicas: u16, servers: usize },
    #[error("two servers have the id {0}")]
    SameId(ServerId),
    #[error("the address {0} is used twice")]
    SameAddress(Address),
    #[error("recall_timeout must be between 1s and 1h")]
    RecallTimeout,
    #[error("reconnect_window must be between recall_timeout and 24h")]
    ReconnectWindow,
    #[error("store_lease must be between 5s and 1h")]
    StoreLease,
    #[error("the added round trip must be at most 1s")]
    RoundTrip,
}

/// A cold start after a reboot takes a tenth and 5 s more, and is to take under a minute.
fn usual_store_lease() -> Duration {
    Duration::from_secs(45)
}

fn usual_shared_pack_grace() -> Duration {
    Duration::from_secs(180)
}

fn usual_small_write_bytes() -> u32 {
    32 << 10
}

impl Cluster {
    /// A new cluster of one shard, with a fresh id and the default timeouts.
    pub fn new(base: PathBuf, servers: Vec<Server>) -> Cluster {
        Cluster {
            version: FORMAT,
            id: ClusterId::new_v4(),
            shards: 1,
            replicas: servers.len().min(3) as u16,
            recall_timeout: Duration::from_secs(5),
            reconnect_window: Duration::from_secs(3600),
            store_lease: usual_store_lease(),
            shared_pack_grace: usual_shared_pack_grace(),
            small_write_bytes: usual_small_write_bytes(),
            added_round_trip: Duration::ZERO,
            credentials: "credentials".into(),
            store: Store::Directory { path: "store".into() },
            servers,
            base,
        }
    }

    pub fn identity(&self) -> ClusterIdentity {
        ClusterIdentity { id: self.id.into_bytes(), shards: self.shards }
    }

    pub fn server(&self, id: ServerId) -> Option<&Server> {
        self.servers.iter().find(|server| server.id == id)
    }

    pub fn server_ids(&self) -> Vec<ServerId> {
        self.servers.iter().map(|server| server.id).collect()
    }

    /// [`Cluster::store`], with a path that can be opened.
    pub fn resolved_store(&self) -> Store {
        match &self.store {
            Store::Directory { path } => Store::Directory { path: self.base.join(path) },
            remote @ Store::S3 { .. } => remote.clone(),
        }
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        const SECOND: Duration = Duration::from_secs(1);
        if !(1..=MAX_SHARDS).contains(&self.shards) {
            return Err(Invalid::Shards(self.shards));
        }
        if !(1..=self.servers.len()).contains(&usize::from(self.replicas)) {
            return Err(Invalid::Replicas { replicas: self.replicas, servers: self.servers.len() });
        }
        if !(SECOND..=3600 * SECOND).contains(&self.recall_timeout) {
            return Err(Invalid::RecallTimeout);
        }
        if !(self.recall_timeout..=24 * 3600 * SECOND).contains(&self.reconnect_window) {
            return Err(Invalid::ReconnectWindow);
        }
        if !(5 * SECOND..=3600 * SECOND).contains(&self.store_lease) {
            return Err(Invalid::StoreLease);
        }
        if self.added_round_trip > SECOND {
            return Err(Invalid::RoundTrip);
        }
        let (mut ids, mut addresses) = (HashSet::new(), HashSet::new());
        for server in &self.servers {
            if !ids.insert(server.id) {
                return Err(Invalid::SameId(server.id));
            }
            if !addresses.insert(&server.address) {
                return Err(Invalid::SameAddress(server.address.clone()));
            }
        }
        Ok(())
    }
}

impl Server {
    pub fn new(id: ServerId, address: Address) -> Server {
        Server { id, address, listen: None, metrics: None }
    }

    pub fn listen_address(&self) -> &Address {
        self.listen.as_ref().unwrap_or(&self.address)
    }
}
