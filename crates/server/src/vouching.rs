//! Whether a disk that the store has not vetted is from the history that the other servers have.
//!
//! After a restore of disks and store, terms come again, and Raft would take a disk from the lost time for one of its own.
//! But that time began an era whose name no other disk has. So such a server *claims* its eras, and hears nobody until one that knows them vouches for it.
//!
//! If the servers ran on after the backup, only the restored ones' cold start sets the two times apart. Until then the peer also looks for the disk's stamp.

use std::thread;
use std::time::Duration;

use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Replica, Role, era_start};
use deputy_shard::Shard;

use crate::peers::{Claim, Claims, PeerFrame};
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(100);

/// Claims and answers claims, until the server stops.
pub(crate) fn run(shared: &Shared) {
    while !shared.is_stopping() {
        thread::sleep(INTERVAL);
        let heard = std::mem::take(&mut *shared.claims.lock().unwrap());
        let mut frames = Vec::new();
        if shared.marks.stamps().may_hear_peers() {
            let known = heard.into_iter().filter(|(peer, claims)| are_ours(shared, *peer, claims));
            frames.extend(known.map(|(peer, _)| (peer, PeerFrame::Vouch)));
        } else if let Some(claims) = own_claims(shared) {
            let peers = shared.membership.peer_addresses().into_keys();
            frames.extend(peers.map(|peer| (peer, PeerFrame::Claims(claims.clone()))));
        }
        shared.peers.send(&mut frames);
    }
}

/// Call before a server begins to hear peers without the store's word for its disk. A damaged replica has claimed less than it remembers.
pub(crate) fn forget_unproven_eras(shared: &Shared) {
    if !shared.marks.stamps().may_hear_peers() {
        shared.shards.iter().for_each(|shard| shard.with(Replica::forget_eras_beyond_its_log));
    }
}

/// `None` until every replica has replayed its log, and the disk's stamps are known.
fn own_claims(shared: &Shared) -> Option<Claims> {
    if shared.marks.stamps().is_unstamped() {
        return None;
    }
    let claim = |replica: &mut Replica<Shard>| {
        let (status, era) = (replica.status(), replica.machine().era());
        let claim = Claim { term: status.term, era, name: replica.machine().name_of_era(era) };
        let has_replayed = status.applied_index == status.commit_index || status.role == Role::Stopped;
        has_replayed.then_some((status.shard, claim, status.last_index > 0))
    };
    let shards = (0..shared.shards.len()).map(ShardId);
    let all: Vec<_> = shards.map(|shard| shared.on_replica(shard, claim).ok()?).collect::<Option<_>>()?;
    // A replica that holds nothing fits any history.
    let holds_any = all.iter().any(|&(.., holds)| holds);
    let held = all.into_iter().filter(|&(.., holds)| holds == holds_any);
    let shards = held.map(|(shard, claim, _)| (shard, claim)).collect();
    Some(Claims { shards, unchecked_stamps: shared.marks.stamps().unchecked() })
}

/// Whether this server holds some of those shards, and has been through what is claimed for each.
fn are_ours(shared: &Shared, peer: ServerId, claims: &Claims) -> bool {
    let is_stamp_found = || shared.marks.stamps().on_claimed(peer, &claims.unchecked_stamps);
    let finding = |(&shard, &Claim { term, era, name })| {
        let compare = move |replica: &mut Replica<Shard>| {
            let status = replica.status();
            let fits = replica.machine().name_of_era(era) == name && era_start(term) <= status.term;
            (status.last_index > 0).then_some((fits, status.role))
        };
        let Ok(compared) = shared.on_replica(shard, compare) else { return Some(false) };
        compared.map(|(fits, role)| fits && (role != Role::Recovering || is_stamp_found()))
    };
    claims.shards.iter().filter_map(finding).min() == Some(true)
}
