//! Added shards of which no copy is left, as when all disks have been restored from before they were added.
//!
//! Such a shard must not be founded again, since its ids have been used. An override goes on with an empty copy instead.

use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Refusal, Waiting};

use crate::{Admin, Call, ClusterStatus};

impl ClusterStatus {
    /// Whether no server that answers has a copy of `shard`, or knows who has.
    pub(crate) fn has_no_trace_of(&self, shard: ShardId) -> bool {
        let mut replicas = self.answers().filter_map(|server| server.shards.get(usize::from(shard.0)));
        replicas.all(|it| it.replica.waiting == Some(Waiting::Unformed))
    }

    /// Any silent server may have a copy.
    pub(crate) fn check_silence(&self, stopped: &[ServerId]) -> Result<(), Refusal> {
        let silent = self.servers.iter().filter(|(id, answer)| answer.is_err() && !stopped.contains(id));
        let unnamed = Vec::from_iter(silent.map(|(&id, _)| id));
        if unnamed.is_empty() { Ok(()) } else { Err(Refusal::NotNamed(unnamed)) }
    }
}

impl Admin {
    pub(crate) fn make_empty_copy(&mut self, shard: ShardId, replicas: usize) -> anyhow::Result<()> {
        let statuses = self.cluster_status();
        let placement =
            statuses.placements(shard.0 + 1, &statuses.room(), replicas).pop().unwrap_or_default();
        let &server = placement.first().ok_or(Refusal::NoCopy)?;
        Ok(self.call(server, &Call::MakeEmptyCopy(shard, placement))?)
    }
}
