//! Peers are trusted to be honest. Still, nonsense from one must not bring down another.

use deputy_proto::{ServerId, decode};
use deputy_replica::MemoryDisk;

use crate::cluster::{Cluster, ids};

#[test]
fn no_mangled_message_makes_a_replica_panic() {
    let seeds: u64 = std::env::var("DEPUTY_REPLICA_SEEDS").map_or(100, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut cluster = Cluster::seeded(4, seed);
        cluster.save(400);
        cluster.recording = Some(Vec::new());
        cluster.start_with(2, MemoryDisk::blank());
        cluster.leader().map(|leader| cluster.replica(leader).place(ids(&[1, 2, 3])));
        cluster.is_loaded = true;
        let honest_ms = cluster.rng.u64(..3000);
        cluster.run_ms(honest_ms + 100);
        cluster.servers.iter_mut().for_each(|server| server.given_up_after = Some(u64::MAX));
        for _ in 0..1000 {
            let recording = cluster.recording.as_ref().unwrap();
            let age = cluster.rng.usize(..recording.len().min(200));
            let (from, to, mut bytes) = recording[recording.len() - 1 - age].clone();
            let at = cluster.rng.usize(..bytes.len());
            bytes[at] =
                if cluster.rng.bool() { cluster.rng.u8(..10) } else { bytes[at] ^ cluster.rng.u8(..) };
            if let Ok(message) = decode(&bytes) {
                cluster.replica(to).on_message(ServerId(from as u32), message);
            }
            cluster.run_ms(5);
        }
    }
}
