//! What servers have heard of every shard's space. With many shards, `statfs` goes by that, and needs no session with each.

use std::time::Duration;

use deputy_proto::{Instant, ShardId, Spaces};

use super::Sessions;

/// By then the servers have long heard of a change.
const SPREADS_WITHIN: Duration = Duration::from_secs(3);

impl Sessions {
    pub(crate) fn on_spaces(&mut self, now: Instant, spaces: Spaces) {
        self.spaces = Some((spaces, now));
    }

    /// The figures had taken up to the other half of their lifetime to reach the leader.
    pub(crate) fn recent_spaces(&self, now: Instant) -> Option<Spaces> {
        let recent = self.spaces.as_ref().filter(|(_, at)| now.since(*at) < self.config.space_lifetime / 2);
        recent.map(|(spaces, _)| spaces.clone())
    }

    /// If so, only the shard itself can say what its space is.
    pub(crate) fn has_just_changed_space(&self, now: Instant, shard: ShardId) -> bool {
        self[shard].space_changed_at().is_some_and(|at| now.since(at) < SPREADS_WITHIN)
    }

    /// A shard whose leader answers this client, or else the first.
    pub(crate) fn any_in_touch(&self, now: Instant) -> ShardId {
        let in_touch = self.shards().filter(|&shard| self[shard].is_in_touch(now));
        in_touch.max_by_key(|shard| self.greeting.liking_for(shard.0.into())).unwrap_or_default()
    }
}
