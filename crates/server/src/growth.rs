//! The thread that starts replicas of added shards, and has their first members found them. It also starts collectors.
//!
//! A server runs as many as its disk, the store's marks or any other server knows of. That is always safe: a replica that
//! has not been founded holds nothing. Which shards serve is decided in their logs (`shard/src/leader/growth.rs`).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use deputy_proto::{MAX_SHARDS, ServerId, ShardId};
use deputy_replica::Role;
use tracing::info;

use crate::collection::Collectors;
use crate::peers::PeerFrame;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(250);

/// Runs until the server stops. `start` must add a replica of the shard to `shared`.
pub(crate) fn run(shared: &Arc<Shared>, founding_shards: u16, mut start: impl FnMut(ShardId)) {
    let mut collectors = Collectors::default();
    while !shared.is_stopping() {
        thread::sleep(INTERVAL);
        collectors.start_as_needed(shared);
        if shared.shards[0].role() == Role::Leader {
            call_founders(shared);
        }
        // A disk that has missed a restore may have shards that this history lacks.
        if shared.shards.len() > founding_shards && shared.marks.stamps().may_hear_peers() {
            let (peers, count) = (shared.peers.ids().into_iter(), shared.shards.len());
            shared.peers.send(&mut peers.map(|peer| (peer, PeerFrame::Shards(count))).collect());
        }
        let marked = shared.marks.marked_shards();
        let wanted = shared.heard_of_shards.load(Relaxed).max(marked).min(MAX_SHARDS);
        for shard in (shared.shards.len()..wanted).map(ShardId) {
            info!(%shard, "starting a replica of an added shard");
            start(shard);
        }
        for replica in
            shared.shards.iter().filter(|it| marked > founding_shards && it.role() != Role::Loading)
        {
            replica.with_at_leisure(move |replica| replica.machine_mut().set_marked_shards(marked));
        }
    }
}

fn call_founders(shared: &Shared) {
    let founders = shared.on_leader(ShardId(0), |first| Ok(first.machine().founders().to_vec()));
    if let Some(founders) = founders.ok().filter(|founders| !founders.is_empty()) {
        let peers = shared.membership.peer_addresses().into_keys();
        shared.peers.send(&mut peers.map(|peer| (peer, PeerFrame::Founders(founders.clone()))).collect());
        found(shared, founders);
        shared.marks.read_soon();
    }
}

/// A shard that has no replica here yet gets one, and is founded at the next call.
pub(crate) fn found(shared: &Shared, founders: Vec<(ShardId, Vec<ServerId>)>) {
    // That the store has no mark of a shard shows nothing if it is an old copy, or if a twin may be founding it too.
    let is_store_trusted = !shared.marks.stamps().has_gone_back() && shared.twins.twin().is_none();
    for (shard, placement) in founders {
        match shared.shard(shard) {
            None => shared.hear_of_shards(shard.0.saturating_add(1)),
            Some(replica) if is_store_trusted && placement.contains(&shared.id) => {
                replica.with(|replica| replica.found(placement))
            }
            Some(_) => {}
        }
    }
}
