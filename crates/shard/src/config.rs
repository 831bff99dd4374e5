//! A shard's settings. Replicas must agree on `id` and `shards`. The rest is for when it leads.

use std::time::Duration;

use deputy_proto::{Format, PART_BYTES, ShardId, Timestamp};

use crate::limits::Limits;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub id: ShardId,
    /// How many the cluster was founded with. The state says how many it has now.
    pub shards: u16,
    /// The longest that a reader should wait for holders.
    pub recall_timeout: Duration,
    /// How long a silent session lasts if nobody needs what it holds.
    pub reconnect_window: Duration,
    pub policy: Policy,
}

impl Config {
    pub(crate) fn liveness(&self) -> deputy_liveness::Config {
        let Config { id, shards, recall_timeout, reconnect_window, .. } = *self;
        deputy_liveness::Config { shard: id, shards, recall_timeout, reconnect_window }
    }

    pub(crate) fn patience(&self) -> Duration {
        self.liveness().patience()
    }
}

/// How a leader chooses. Any values are safe, and each replica and each build may have its own.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// For how long a directory is granted a name at a time, after one client has taken it from another.
    pub contention_period: Duration,
    /// A client that wants one name is sent at most this many entries with it.
    pub max_entries_unasked: usize,
    /// Entries or extents that take more than this go ahead of their answer, in parts. The first has this size.
    pub part_bytes: usize,
    /// With this much of its answers unread, a session gets only small ones.
    pub unread_bytes: usize,
    /// With more readers than this, a writer gets only a name, since the readers will be back for the rest.
    pub few_readers: usize,
    /// The most that the recalls for one query suggest between them, of what the waiter might want next.
    pub max_suggestions: usize,
    /// Entries of directories that are read ahead, beyond those that the query asks for.
    pub spare_entries: usize,
    /// The most that a query may jump the queue by, so that a client which lies starves nobody.
    pub max_call_age: Duration,
    /// The most ranges of inode numbers that one query gets.
    pub max_number_ranges: u32,
    /// For how long a shared pack may be of little use before it is withdrawn. It is retired a third of that later.
    pub shared_pack_grace: Duration,
    /// When this server started. The cluster's first leader dates the root directory by it.
    pub started: Timestamp,
    /// That of this server's disk. A leader brings its shard up to it, and no further unless it is told to.
    pub format: Format,
    /// A resident pack is shelved this long after it closed, or sooner while they all take more memory than that.
    pub shelve_after: Duration,
    pub shelve_above_bytes: usize,
    /// While it has so many, the small ones are shelved together, in bundles.
    pub bundle_from_packs: usize,
    /// While they take more than this, clients are told to upload their small writes, so that none need bounce.
    pub crowded_above_bytes: usize,
    /// With this many clients at work, it takes their requests on a [beat](crate::Shard::beat).
    pub crowd: usize,
    /// Where so many others write, a client that is granted a name gets a ticket for early grants, which lasts this long.
    pub writers_for_tickets: usize,
    pub ticket_lifetime: Duration,
    /// What it writes to the log when it takes over.
    pub limits: Limits,
}

impl Default for Policy {
    fn default() -> Policy {
        Policy {
            contention_period: Duration::from_secs(1),
            max_entries_unasked: 1 << 16,
            part_bytes: PART_BYTES / 4,
            unread_bytes: 2 * PART_BYTES,
            few_readers: 2,
            max_suggestions: 1 << 18,
            spare_entries: 4096,
            max_call_age: Duration::from_secs(4),
            max_number_ranges: 256,
            shared_pack_grace: Duration::from_secs(180),
            started: Timestamp::default(),
            format: Format::NEWEST,
            shelve_after: Duration::from_secs(300),
            shelve_above_bytes: 64 << 20,
            bundle_from_packs: 64,
            crowded_above_bytes: 96 << 20,
            crowd: 64,
            writers_for_tickets: 8,
            ticket_lifetime: Duration::from_secs(60),
            limits: Limits::default(),
        }
    }
}
