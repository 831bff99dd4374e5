//! Copies and reads of shared packs that the index has the leaders of other shards make, so that no one server carries all their bytes.
//!
//! Such an *errand* is addressed to one leader, which takes each number once. So no key is written twice, whatever becomes of the note.
//! If it fails, or takes much longer than others lately have, the index's own server does the work, and a copy gets a new name.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use deputy_proto::{Instant, PackId, ShardId};

/// A leader gets errands for so long after it has asked the index.
const PRESENT_FOR: Duration = Duration::from_secs(2);
/// It gets none for so long after one has failed.
const SHUNNED_FOR: Duration = Duration::from_secs(10);
/// An errand may take so many times as long as the slowest of the latest jobs, within limits.
const PATIENCE_FACTOR: u32 = 3;
const LATEST_JOBS: usize = 16;
const MIN_PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(30);

/// All its times are by the real clock.
#[derive(Default)]
pub(crate) struct Errands {
    helpers: BTreeMap<ShardId, Helper>,
    last_helper: ShardId,
    under_way: BTreeMap<u64, Errand>,
    /// Of jobs that have succeeded, on any server.
    times: VecDeque<Duration>,
}

#[derive(Default)]
struct Helper {
    leader: u64,
    asked_at: Instant,
    shunned_until: Instant,
}

pub(crate) struct Errand {
    /// The shared pack that it writes or reads.
    pub(crate) pack: PackId,
    pub(crate) is_copy: bool,
    shard: ShardId,
    began: Instant,
}

impl Errands {
    /// The `leader`th leader of `shard` has asked the index.
    pub(crate) fn on_asked(&mut self, now: Instant, shard: ShardId, leader: u64) {
        let helper = self.helpers.entry(shard).or_default();
        (helper.leader, helper.asked_at) = (leader, now);
    }

    /// Returns the shard whose turn it is, and the number of its leader.
    pub(crate) fn start(
        &mut self,
        now: Instant,
        number: u64,
        pack: PackId,
        is_copy: bool,
    ) -> Option<(ShardId, u64)> {
        let later = self.helpers.range((Excluded(self.last_helper), Unbounded));
        let (&shard, helper) = later
            .chain(self.helpers.range(..=self.last_helper))
            .find(|(_, it)| now.since(it.asked_at) < PRESENT_FOR && it.shunned_until <= now)?;
        self.last_helper = shard;
        self.under_way.insert(number, Errand { pack, is_copy, shard, began: now });
        Some((shard, helper.leader))
    }

    pub(crate) fn len(&self) -> usize {
        self.under_way.len()
    }

    /// `None` if it has been given up. Call [`overdue`](Errands::overdue) first.
    pub(crate) fn end(&mut self, now: Instant, number: u64, has_succeeded: bool) -> Option<Errand> {
        let errand = self.under_way.remove(&number)?;
        if !has_succeeded {
            self.helpers.entry(errand.shard).or_default().shunned_until = now + SHUNNED_FOR;
        }
        Some(errand)
    }

    pub(crate) fn note_time(&mut self, time: Duration) {
        self.times.truncate(LATEST_JOBS - 1);
        self.times.push_front(time);
    }

    /// Gives up the oldest, if it has taken too long.
    pub(crate) fn overdue(&mut self, now: Instant) -> Option<Errand> {
        let (&number, oldest) = self.under_way.first_key_value()?;
        let slowest = self.times.iter().max().copied().unwrap_or_default();
        let is_late =
            now.since(oldest.began) >= (PATIENCE_FACTOR * slowest).clamp(MIN_PATIENCE, MAX_PATIENCE);
        is_late.then(|| self.end(now, number, false))?
    }
}
