//! Shards that have been added since the cluster was founded. Any shard tells of them before it names one.

use deputy_proto::{Instant, MAX_SHARDS, ShardCount, ShardId};

use super::homes::Homes;
use super::{Session, Sessions};
use crate::runtime::{OpResult, Runtime};

impl Sessions {
    pub(super) fn on_shards(&mut self, rt: &mut Runtime, from: ShardId, count: ShardCount) {
        if from == ShardId(0) {
            self.first_shards_count = (count.known, rt.now());
        }
        let new = (self.sessions.len() as u16..count.known.min(MAX_SHARDS)).map(ShardId);
        if new.len() > 0 || count.open > self.open_shards {
            rt.waiters_mut().wake_all();
        }
        let home = self.homes.as_ref().map(Homes::home);
        self.sessions.extend(new.map(|shard| Session::new(shard, &self.config, home)));
        self.open_shards = count.open.clamp(self.open_shards, self.sessions.len() as u16);
    }

    /// Whether the first shard, which welcomes a hello that was `sent` then, has started again without shards that this client
    /// knows. It tells its count before each welcome, unless none has been added. Only a restore takes shards away, and
    /// whatever is added after that issues their numbers again.
    pub(super) fn has_lost_shards(&self, sent: Instant, era: u64) -> bool {
        let (count, told_at) = self.first_shards_count;
        let count = if told_at >= sent { count } else { 0 };
        self.eras.has_first_shard_left(era)
            && usize::from(count.max(self.config.shards)) < self.sessions.len()
    }

    /// An inode's number may have come from another client. So this says no only under a lease from the first shard.
    pub(crate) fn exists(&mut self, rt: &mut Runtime, shard: ShardId) -> OpResult<bool> {
        if !self.has_shard(shard) {
            self.ensure_attached(rt, ShardId(0))?;
            self[ShardId(0)].ensure_lease(rt.now())?;
        }
        Ok(self.has_shard(shard))
    }

    /// Those that are known to serve. This client goes to any other only for what is there already.
    pub(crate) fn open_shards(&self) -> impl ExactSizeIterator<Item = ShardId> + use<> {
        (0..self.open_shards).map(ShardId)
    }
}
