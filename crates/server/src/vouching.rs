//! The thread that claims this disk's eras, and vouches for other servers' disks.

use std::thread;

use deputy_history::vouching::{self, Say, View};
use deputy_replica::Replica;

use crate::peers::PeerFrame;
use crate::shared::Shared;

/// Runs until the server stops.
pub(crate) fn run(shared: &Shared) {
    while !shared.is_stopping() {
        thread::sleep(vouching::INTERVAL);
        let heard = std::mem::take(&mut *shared.claims.lock().unwrap());
        let view = |shard, era| shared.on_replica(shard, move |replica| View::of(replica, era)).ok();
        let mut frames = Vec::new();
        for say in vouching::exchange(shared.marks.stamps(), heard, shared.shards.len(), view) {
            match say {
                Say::Vouch(peer) => frames.push((peer, PeerFrame::Vouch)),
                Say::Claims(claims) => {
                    let peers = shared.membership.peer_addresses().into_keys();
                    frames.extend(peers.map(|peer| (peer, PeerFrame::Claims(claims.clone()))));
                }
            }
        }
        shared.peers.send(&mut frames);
    }
}

/// Call before a server begins to hear peers without the store's word for its disk.
pub(crate) fn forget_unproven_eras(shared: &Shared) {
    if vouching::has_unproven_eras(shared.marks.stamps()) {
        shared.shards.iter().for_each(|shard| shard.with(Replica::forget_eras_beyond_its_log));
    }
}
