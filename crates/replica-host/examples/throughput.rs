//! What replication alone can carry: three hosts in one process, with real logs and syncs, and no network.
//!
//!     cargo run --release -p deputy-replica --example throughput -- DIR SHARDS CHANGES_PER_ENTRY PIPELINE SECONDS

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use deputy_proto::{Instant, ServerId, ShardId, decode, encode};
use deputy_replica::{Limits, Machine, PeerMessage};
use deputy_replica_host::{Handle, Host, Identity, Sink, format};

const CHANGE_BYTES: usize = 60;
const SERVERS: [ServerId; 3] = [ServerId(0), ServerId(1), ServerId(2)];

/// Keeps `pipeline` copies of an entry in flight, and puts out how long each took.
#[derive(Clone, Default)]
struct Pump {
    entry: Arc<Vec<u8>>,
    pipeline: usize,
    proposed_at: VecDeque<Instant>,
    latencies: Vec<Duration>,
}

impl Machine for Pump {
    type Config = Pump;
    type Snapshot = ();
    type Input = ();
    type Output = Duration;

    fn new(pump: Pump) -> Pump {
        pump
    }
    fn restore(pump: Pump, (): ()) -> Pump {
        pump
    }
    fn snapshot(&self) {}
    fn to_chunks((): &()) -> impl Iterator<Item = Vec<u8>> {
        std::iter::empty()
    }
    fn from_chunks(_: impl Iterator<Item = Vec<u8>>) -> Result<(), String> {
        Ok(())
    }
    fn lead(&mut self, _: Instant, _: u64) {}
    fn follow(&mut self, _: Option<ServerId>) {
        self.proposed_at.clear();
    }
    fn tick(&mut self, _: Instant) {}
    fn propose(&mut self, now: Instant) -> Option<Vec<u8>> {
        (self.proposed_at.len() < self.pipeline).then(|| {
            self.proposed_at.push_back(now);
            self.entry.to_vec()
        })
    }
    fn apply(&mut self, now: Instant, _: &[u8]) -> Result<(), Box<dyn Error>> {
        self.latencies.extend(self.proposed_at.pop_front().map(|then| now.since(then)));
        Ok(())
    }
    fn on_input(&mut self, _: Instant, (): ()) {}
    fn is_full(&self) -> bool {
        false
    }
    fn poll_output(&mut self) -> Option<Duration> {
        self.latencies.pop()
    }
}

static HANDLES: OnceLock<Vec<Vec<Handle<Pump>>>> = OnceLock::new();
static LATENCIES: Mutex<Vec<Duration>> = Mutex::new(Vec::new());

struct Wire(ServerId, ShardId);

impl Sink<Pump> for Wire {
    fn send(&mut self, to: ServerId, message: PeerMessage) {
        if let (Some(handles), Ok(message)) = (HANDLES.get(), decode(&encode(&message))) {
            handles[to.0 as usize][usize::from(self.1.0)].on_message(self.0, message);
        }
    }
    fn output(&mut self, latency: Duration) {
        LATENCIES.lock().unwrap().push(latency);
    }
    fn flush(&mut self) {}
    fn has_room(&mut self) {}
}

/// Half of each change is random, as names are, and half is like the one before, as attributes are.
fn entry(changes: usize) -> Vec<u8> {
    let mut entry = vec![7; changes * CHANGE_BYTES];
    let mut rng = fastrand::Rng::with_seed(0);
    entry.chunks_mut(CHANGE_BYTES).for_each(|change| rng.fill(&mut change[..CHANGE_BYTES / 2]));
    entry
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, dir, shards, changes, pipeline, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: throughput DIR SHARDS CHANGES_PER_ENTRY PIPELINE SECONDS".into());
    };
    let (changes, seconds): (usize, u64) = (changes.parse()?, seconds.parse()?);
    let pump = Pump { entry: Arc::new(entry(changes)), pipeline: pipeline.parse()?, ..Pump::default() };
    let root = tempfile::tempdir_in(Path::new(dir))?;
    let mut hosts = Vec::new();
    for server in SERVERS {
        let (dir, identity) =
            (root.path().join(server.to_string()), Identity { cluster: 0, server, shards: shards.parse()? });
        format(&dir, identity, &SERVERS, 3)?;
        let sink = |shard| Box::new(Wire(server, shard)) as Box<dyn Sink<Pump>>;
        hosts.push(Host::start(&dir, identity, SERVERS.to_vec(), Limits::default(), |_| pump.clone(), sink)?);
    }
    for host in &hosts {
        host.handles().iter().for_each(|handle| handle.with(|replica| replica.do_without_a_store()));
    }
    let handles = HANDLES.get_or_init(|| hosts.iter().map(|host| host.handles().to_vec()).collect());

    std::thread::sleep(Duration::from_secs(2));
    LATENCIES.lock().unwrap().clear();
    std::thread::sleep(Duration::from_secs(seconds));
    let mut latencies = LATENCIES.lock().unwrap().clone();
    latencies.sort();
    let at =
        |share: f64| latencies.get((latencies.len() as f64 * share) as usize).copied().unwrap_or_default();
    let elections: u64 = handles.iter().flatten().map(|handle| handle.status().counters.elections_won).sum();
    let rate = (latencies.len() * changes) as u64 / seconds;
    println!("{rate} changes/s, commit p50 {:.2?} p99 {:.2?}, {elections} elections", at(0.5), at(0.99));
    Ok(())
}
