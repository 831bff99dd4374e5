//! Which of its reads the index tells a copy of.
//!
//! A copy asks every few seconds, since the next leader must repeat each read that no copy has heard of, and writers wait for
//! some of those. So most answers have only the latest.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, ShardId};

/// An answer may be lost, so a copy is told of all this often.
const ALL_INTERVAL: Duration = Duration::from_secs(25);
/// A read that took longer may be told of only then.
const USUAL_READ: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct ToldReads(BTreeMap<ShardId, Told>);

struct Told {
    leader: u64,
    all_at: Instant,
    last_at: Instant,
}

impl ToldReads {
    /// The `leader`th leader of `shard` asks. Returns the age of the oldest read that it is to be told of.
    pub(crate) fn on_asked(&mut self, now: Instant, shard: ShardId, leader: u64) -> Duration {
        match self.0.get_mut(&shard).filter(|it| it.leader == leader && now.since(it.all_at) < ALL_INTERVAL) {
            Some(told) => now.since(std::mem::replace(&mut told.last_at, now)) + USUAL_READ,
            None => {
                self.0.insert(shard, Told { leader, all_at: now, last_at: now });
                Duration::MAX
            }
        }
    }
}
