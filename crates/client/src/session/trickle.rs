//! Which batches servers may be keeping for a moment.
//!
//! A *trickle* is a batch or handback that is its session's next request after a routine renewal, before that has been answered. A
//! steady stream sends its batches that way. The home and the leader may keep one for as long as the renewal, so that it shares a
//! packet and an entry with those of other mounts. A mark ends that wait (`client/awaited.rs`).

use std::time::Duration;

use deputy_proto::{Instant, Request, ShardId};

use super::Sessions;

/// No server keeps a trickle for nearly so long.
const KEPT_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Trickles {
    /// The shards whose latest request was a routine renewal, in order, and when that left.
    renewing: Vec<(ShardId, Instant)>,
    /// When each shard was last sent one that no mark has followed.
    unmarked: Vec<(ShardId, Instant)>,
    /// Another mount may be waiting for one. That goes for any that left later than its renewal, and so only looks like a trickle.
    is_any_urgent: bool,
}

impl Trickles {
    /// A leader has asked for something, and the answer may have to wait for a trickle.
    pub(super) fn hurry(&mut self) {
        self.is_any_urgent = !self.unmarked.is_empty();
    }
}

impl Sessions {
    /// Call with every request, as it leaves.
    pub(super) fn note_trickle(&mut self, now: Instant, shard: ShardId, request: &Request) {
        let is_answered = self[shard].lease.is_confirmed();
        let Trickles { renewing, unmarked, is_any_urgent } = &mut self.trickles;
        match (renewing.binary_search_by_key(&shard, |it| it.0), request) {
            (Ok(at), Request::RoutineRenew { .. }) => renewing[at].1 = now,
            (Err(at), Request::RoutineRenew { .. }) => renewing.insert(at, (shard, now)),
            // No leader sees those.
            (Err(_), _) | (_, Request::PingHome { .. } | Request::LookFor { .. } | Request::Leave) => {}
            (Ok(at), _) => {
                let (_, renewed_at) = renewing.remove(at);
                if !is_answered && matches!(request, Request::Batch(_) | Request::Handback(_)) {
                    unmarked.retain(|it| it.0 != shard);
                    unmarked.push((shard, now));
                    *is_any_urgent |= renewed_at != now;
                }
            }
        }
    }

    /// The shards that are to get a mark, since they may be keeping a trickle that `is_awaited`.
    pub(crate) fn take_trickling(&mut self, now: Instant, is_awaited: impl FnOnce() -> bool) -> Vec<ShardId> {
        let Trickles { unmarked, is_any_urgent, .. } = &mut self.trickles;
        if unmarked.is_empty() || !std::mem::take(is_any_urgent) && !is_awaited() {
            return Vec::new();
        }
        let recent = std::mem::take(unmarked).into_iter().filter(|&(_, at)| now.since(at) < KEPT_FOR);
        recent.map(|(shard, _)| shard).filter(|&shard| !self[shard].stream().is_drained()).collect()
    }
}
