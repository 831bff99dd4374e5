//! Now and then each shard's leader puts a mark in its log, and every replica takes a digest of its whole state there.
//! Replicas compare the latest, and one that differs stops. That finds what the log's own digests leave out, such as names, extents and damaged memory.

use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use deputy_replica::{Replica, Role};
use deputy_shard::{AuditId, Mark, Shard};

use crate::shared::Shared;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A replica that has differed, and has been started again, is judged this soon.
const URGENT_INTERVAL: Duration = Duration::from_secs(5);
/// The time between two marks grows by a hundred times what a digest takes, which is up to 0.3 µs for each inode.
const PAUSE_PER_INODE: Duration = Duration::from_micros(30);

/// Runs until the server stops. It takes one digest at a time.
pub(crate) fn run(shared: &Shared, interval: Duration) {
    let random = || RandomState::new().hash_one(());
    // Shards that were all due at once would keep their snapshots while they queued.
    let next_turn = || (Instant::now(), 0.5 + random() as f64 / u64::MAX as f64);
    let mut turns = Vec::new();
    while !shared.is_stopping() {
        thread::sleep(POLL_INTERVAL);
        turns.resize_with(shared.shards.len().into(), next_turn);
        for (handle, turn) in shared.shards.iter().zip(&mut turns).take_while(|_| !shared.is_stopping()) {
            if handle.status().role == Role::Spare {
                continue;
            }
            let (waited, id, (sender, taken)) =
                (turn.0.elapsed().div_f64(turn.1), AuditId(random()), mpsc::channel());
            handle.with(move |replica: &mut Replica<Shard>| {
                let interval =
                    if replica.is_comparison_urgent() { interval.min(URGENT_INTERVAL) } else { interval };
                let core = replica.machine_mut();
                let inodes = u32::try_from(core.namespace().usage().inodes).unwrap_or(u32::MAX);
                let comparison = core.take_comparison();
                let is_due = comparison.is_none() && waited >= interval + PAUSE_PER_INODE * inodes;
                if is_due {
                    core.mark(id, Mark::Compare);
                }
                drop(sender.send((is_due, comparison)));
            });
            let Ok((was_due, comparison)) = taken.recv_timeout(POLL_INTERVAL) else { continue };
            if was_due || comparison.is_some() {
                *turn = next_turn();
            }
            if let Some((id, snapshot)) = comparison {
                let digest = snapshot.digest();
                handle.with(move |replica| replica.on_digest(id.0, digest));
            }
        }
    }
}
