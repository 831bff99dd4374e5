//! The core's settings, and the time as it is passed in.

use std::time::Duration;

use deputy_proto::{Amount, Instant, ServerId, Timestamp};

/// With so few servers a home would spare hardly a packet, and cost each request a hop. See journal/decisions/rights/home-servers.md.
const MOST_SERVERS_WITHOUT_HOMES: usize = 5;

/// Both clocks, read together. `instant` must keep counting while the machine sleeps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub instant: Instant,
    pub wall: Timestamp,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// How many the cluster was founded with. It tells of any more.
    pub shards: u16,
    pub servers: Vec<ServerId>,
    /// Whether it reaches all leaders through one server, its home. Its connections must then have been made for that.
    pub has_home: bool,
    /// What operators see this client as.
    pub label: String,
    /// Differs from that of every other client, past or present, with the same label and certificate. The driver draws it.
    pub instance: u64,
    // Gains that an eviction loses no answered change. Off for its price: one job took 132 to 154 s against 4.3 to 4.8
    // (journal/measurements/figures-of-earlier-builds.md). A mount turns it on for `--sync`, and where it can't be sure to fail a syncfs. See
    // journal/bugs/kernel/syncfs-succeeds-after-a-kill.md.
    /// Answer no change until it is saved.
    pub synchronous: bool,
    // Gains right answers through a kernel's caches, and no speed. Off since a core with no kernel would wait for
    // purges in vain. Every mount turns it on. See journal/decisions/kernel/kernel-caches.md.
    /// Whether a kernel is in front of the core. If so, a removed inode is kept until it is forgotten, and open files are purged.
    pub has_kernel: bool,
    // Gains that no lock refuses anybody after its last `close`, and no speed. Off since somebody must then answer
    // `Event::CheckLock`. A real mount turns it on. See journal/bugs/rights/lock-refused-after-its-close.md.
    /// Whether a program's `close` can return before the core has heard of it.
    pub closes_late: bool,
    /// How long a batch stays open for more records when nobody is waiting for it. In a steady trickle,
    /// the batches that follow it stay open until the next renewal of the lease.
    pub linger: Duration,
    /// How long it stays open instead, from its first write. An object costs the store more than its bytes do, and the bytes
    /// of a file that is removed meanwhile are never sent.
    pub write_linger: Duration,
    /// A lease that has been of no use for this long is left to run out.
    pub quiet_after: Duration,
    /// `statfs` shows what other clients have saved at most this much later.
    pub space_lifetime: Duration,
    /// Takes the place of every quota's [margin](deputy_proto::Quota::margin). Only for tests, whose trees are small.
    pub quota_margin: Option<Box<Amount>>,
    /// A batch is sealed when it has this many records.
    pub batch_records: u32,
    /// A batch is sealed when it has this many bytes of contents, and the chunk that is being written is complete.
    pub batch_bytes: usize,
    /// A batch with fewer bytes of contents uploads them without asking whether the cluster has them.
    pub min_shared_bytes: usize,
    /// A batch that would upload no more than this takes the bytes to its shard instead.
    pub max_resident_bytes: u32,
    /// Unsaved records allowed for each shard, however little credit a crowded shard gives.
    pub min_backlog_records: u32,
    /// Unsaved bytes allowed for each shard, however small a window it gives, short of none. Only for benchmarks: if the
    /// servers fill up, they refuse what exceeds the window.
    pub min_window_bytes: u32,
    /// Unsaved bytes of contents allowed. Fewer are, while the object store is slow.
    pub max_backlog_bytes: usize,
    /// Inodes and entries to keep. Beyond that, the least recently used rights go back.
    pub cache_items: usize,
    /// A tree in which the client has made this many entries is worth moving to another shard.
    pub busy_entries: u32,
    /// Whether waiting calls are retried at renewals of a lease, so that a lost wake-up costs a second or two and no more.
    /// Tests turn it off to find those.
    pub retries_at_renewals: bool,
}

impl Config {
    pub fn new(shards: u16, servers: Vec<ServerId>, label: String) -> Config {
        Config {
            shards,
            has_home: servers.len() > MOST_SERVERS_WITHOUT_HOMES,
            servers,
            label,
            instance: 0,
            synchronous: false,
            has_kernel: false,
            closes_late: false,
            linger: Duration::from_millis(100),
            write_linger: Duration::from_secs(3),
            quiet_after: Duration::from_secs(3),
            space_lifetime: Duration::from_secs(1),
            quota_margin: None,
            batch_records: 1024,
            batch_bytes: 8 << 20,
            min_shared_bytes: 1024,
            max_resident_bytes: 32 << 10,
            min_backlog_records: 64,
            min_window_bytes: 0,
            max_backlog_bytes: 128 << 20,
            cache_items: 1_000_000,
            busy_entries: 64,
            retries_at_renewals: true,
        }
    }
}
