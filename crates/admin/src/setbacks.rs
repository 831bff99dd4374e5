//! Shards whose saved changes an override has given up. Each opens no session until it is told that the tree is repaired.

use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_proto::ShardId;

use crate::{Admin, AdminError, ClusterStatus, LeaderCall, ShardStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Each shard, and the era of its override.
pub(crate) type Setbacks = Vec<(ShardId, u64)>;

impl Admin {
    /// Those of the shards that have leaders. An audit that begins after this shows all that they have left.
    pub(crate) fn setbacks(&mut self, timeout: Duration) -> Result<Setbacks, AdminError> {
        self.setbacks_unless(timeout, |_| None)
    }

    /// The same, once every shard has a leader.
    pub(crate) fn all_setbacks(&mut self, timeout: Duration) -> Result<Setbacks, AdminError> {
        self.setbacks_unless(timeout, |statuses| {
            let leaderless =
                [ShardId(0)].into_iter().chain(statuses.shards()).find(|&it| statuses.leader(it).is_none());
            leaderless.map(AdminError::NoLeader)
        })
    }

    fn setbacks_unless(
        &mut self,
        timeout: Duration,
        obstacle: impl Fn(&ClusterStatus) -> Option<AdminError>,
    ) -> Result<Setbacks, AdminError> {
        let deadline = Instant::now() + timeout;
        loop {
            let statuses = self.cluster_status();
            let leaders = || statuses.shards().filter_map(|shard| Some((shard, statuses.leader(shard)?.1)));
            let unsettled =
                || leaders().find(|(_, leader)| !is_settled(leader)).map(|it| AdminError::Unsettled(it.0));
            match obstacle(&statuses).or_else(unsettled) {
                None => {
                    return Ok(leaders()
                        .filter_map(|(shard, it)| Some((shard, it.core?.unrepaired?)))
                        .collect());
                }
                Some(error) if Instant::now() >= deadline => return Err(error),
                Some(_) => sleep(POLL_INTERVAL),
            }
        }
    }

    /// Has those shards open sessions again.
    pub(crate) fn end_setbacks(&mut self, setbacks: &Setbacks, timeout: Duration) -> Result<(), AdminError> {
        let deadline = Instant::now() + timeout;
        for &(shard, era) in setbacks {
            while !self.call_leader::<bool>(shard, LeaderCall::Repaired { era })? {
                if Instant::now() >= deadline {
                    return Err(AdminError::Unsettled(shard));
                }
                sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }
}

/// A setback is in a leader's first entry. An audit passes over a batch that is in doubt, whose abort may leave a half.
fn is_settled(leader: &ShardStatus) -> bool {
    leader.core.is_some_and(|core| core.has_led && (core.unrepaired.is_none() || core.prepared == 0))
}
