//! What may differ from one server to the next. The rest is in `cluster.toml`.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use deputy_proto::ServerId;
use deputy_replica::Limits;

#[derive(Clone, Debug)]
pub struct Settings {
    pub id: ServerId,
    /// Its log and checkpoints. If this is missing or empty, it gets them from the other servers.
    pub data: PathBuf,
    /// Threads for clients' connections. Half as many again do handshakes.
    pub io_threads: usize,
    /// Clients' connections. The limit on open files may allow fewer.
    pub max_connections: usize,
    /// Bytes of requests and replies that may wait in clients' connections, in all. By default, a part of its memory.
    pub max_buffered_bytes: Option<usize>,
    /// The memory and the disk that it may use. By default, its share of what the machine has.
    pub memory_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    /// Makes the program's allocator give its free pages back to the kernel.
    pub release_free_memory: fn(),
    pub limits: Limits,
    /// About how often the replicas of a small shard are compared.
    pub compare_interval: Duration,
    /// How long a stop waits for the store to take the last marks.
    pub stop_patience: Duration,
    /// A store that lacks marks which it has had for longer is an old copy, even if it lacks nothing else.
    pub store_unsynced_for: Duration,
    /// While it runs the balancer: for how long another server may be silent before its replicas are replaced.
    pub replace_after: Duration,
    /// And how many queries a second make a shard busy.
    pub busy_queries: u64,
}

impl Settings {
    pub fn new(id: ServerId, data: PathBuf) -> Settings {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Settings {
            id,
            data,
            io_threads: (cores / 4).clamp(1, 4),
            max_connections: 65_536,
            max_buffered_bytes: None,
            memory_bytes: None,
            disk_bytes: None,
            release_free_memory: || (),
            limits: Limits::default(),
            busy_queries: deputy_balance::Config::BUSY_QUERIES,
            replace_after: deputy_balance::Config::REPLACE_AFTER,
            compare_interval: Duration::from_secs(600),
            store_unsynced_for: deputy_history::stamps::UNSYNCED_FOR,
            stop_patience: Duration::from_secs(3),
        }
    }

    /// Trees may take most of the memory, of which there is so much on the `machine` unless a limit is set.
    pub(crate) fn buffer_bytes(&self, machine: u64) -> usize {
        let share = (self.memory_bytes.unwrap_or(machine) / 4).min(2 << 30);
        self.max_buffered_bytes.unwrap_or(share as usize)
    }
}
