//! The cluster, as the latest reports show it.

use std::collections::BTreeMap;

use deputy_proto::{ServerId, ShardId};

use crate::Config;
use crate::report::{Report, ShardReport};

/// A report counts for so many.
const FRESH_ROUNDS: u32 = 3;

#[derive(Default)]
pub(crate) struct Heard {
    pub(crate) report: Option<Report>,
    pub(crate) silent_rounds: u32,
}

pub(crate) struct View<'a> {
    pub(crate) config: &'a Config,
    /// In order.
    pub(crate) shards: Vec<&'a ShardReport>,
    pub(crate) running: BTreeMap<ServerId, &'a Report>,
    /// The other servers, and for how many rounds.
    pub(crate) silent: BTreeMap<ServerId, u32>,
}

impl<'a> View<'a> {
    /// `None` unless every shard has a leader.
    pub(crate) fn of(config: &'a Config, servers: &'a BTreeMap<ServerId, Heard>) -> Option<View<'a>> {
        let (mut running, mut silent) = (BTreeMap::new(), BTreeMap::new());
        for (&server, heard) in servers {
            match heard.report.as_ref().filter(|_| heard.silent_rounds <= FRESH_ROUNDS) {
                Some(report) => _ = running.insert(server, report),
                None => _ = silent.insert(server, heard.silent_rounds),
            }
        }
        let mut claims = Vec::from_iter(running.values().flat_map(|report| &report.shards));
        claims.sort_by_key(|claim| claim.term);
        let latest = BTreeMap::from_iter(claims.into_iter().map(|claim| (claim.shard, claim)));
        let shards = (0..config.shards).map(|shard| latest.get(&ShardId(shard)).copied());
        Some(View { config, shards: shards.collect::<Option<_>>()?, running, silent })
    }

    pub(crate) fn shard(&self, shard: ShardId) -> &'a ShardReport {
        self.shards[usize::from(shard.0)]
    }

    /// Whether a running server has yet to join `shard`, or any has yet to leave it.
    pub(crate) fn is_moving(&self, ShardReport { members, .. }: &ShardReport) -> bool {
        let is_joining = |server| self.running.contains_key(server) && !members.voters.contains(server);
        members.placement.iter().any(is_joining)
            || !members.voters.iter().all(|it| members.placement.contains(it))
    }
}
