//! Whether a disk that the store has not vetted is from the history that the other servers have.
//!
//! After a restore of disks and store, terms come again, and Raft would take a disk from the lost time for one of its own.
//! But that time began an era whose name no other disk has. So such a server *claims* its eras, and hears nobody until one that knows them vouches for it.
//!
//! If the servers ran on after the backup, only the restored ones' cold start sets the two times apart. Until then the peer also looks for the disk's stamp.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::probe::{Guard, lacks};
use deputy_proto::{ServerId, ShardId, Stamp};
use deputy_replica::{Machine, Replica, Role, Status, era_start};
use deputy_shard::Shard;
use serde::{Deserialize, Serialize};

use crate::stamps::Stamps;

/// Between two [exchanges](exchange).
pub const INTERVAL: Duration = Duration::from_millis(100);

/// A machine that names the eras that it enters.
pub trait Eras: Machine {
    fn era(&self) -> u64;
    fn name_of_era(&self, era: u64) -> u64;
}

impl Eras for Shard {
    fn era(&self) -> u64 {
        self.era()
    }

    fn name_of_era(&self, era: u64) -> u64 {
        self.name_of_era(era)
    }
}

/// What a server says of its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claims {
    shards: BTreeMap<ShardId, Claim>,
    /// The disk's, unless the server has been able to look for them.
    unchecked_stamps: Vec<Stamp>,
}

/// How far one replica's history has got.
#[derive(Clone, Debug, Copy, Serialize, Deserialize)]
struct Claim {
    term: u64,
    era: u64,
    name: u64,
}

/// What one replica knows of an era.
pub struct View {
    status: Status,
    era: u64,
    name: u64,
}

impl View {
    /// Of `era`, or else of the replica's latest.
    pub fn of<M: Eras>(replica: &Replica<M>, era: Option<u64>) -> View {
        let era = era.unwrap_or_else(|| replica.machine().era());
        View { status: replica.status(), era, name: replica.machine().name_of_era(era) }
    }
}

/// What a server is to send.
pub enum Say {
    /// To every peer.
    Claims(Claims),
    Vouch(ServerId),
}

/// Claims the disk's eras, or answers the claims that have been `heard` since the last exchange.
///
/// `view` must give [`View::of`] one of the server's `shards`, or `None` if that replica does not answer.
pub fn exchange(
    stamps: &Stamps,
    heard: BTreeMap<ServerId, Claims>,
    shards: u16,
    view: impl Fn(ShardId, Option<u64>) -> Option<View>,
) -> Vec<Say> {
    if stamps.may_hear_peers() {
        let known = heard.into_iter().filter(|(peer, claims)| are_ours(stamps, *peer, claims, &view));
        known.map(|(peer, _)| Say::Vouch(peer)).collect()
    } else {
        own_claims(stamps, shards, view).map(Say::Claims).into_iter().collect()
    }
}

/// Whether every replica must [forget its unproven eras](Replica::forget_eras_beyond_its_log), before its server takes a vouch or accepts the store.
///
/// A damaged replica has claimed less than it remembers.
pub fn has_unproven_eras(stamps: &Stamps) -> bool {
    !stamps.may_hear_peers()
}

/// `None` until every replica has replayed its log, and the disk's stamps are known.
fn own_claims(
    stamps: &Stamps,
    shards: u16,
    view: impl Fn(ShardId, Option<u64>) -> Option<View>,
) -> Option<Claims> {
    if stamps.is_unstamped() {
        return None;
    }
    let claim = |shard| {
        let View { status, era, name } = view(shard, None)?;
        let has_replayed = status.applied_index == status.commit_index || status.role == Role::Stopped;
        has_replayed.then_some((shard, Claim { term: status.term, era, name }, status.last_index > 0))
    };
    let all: Vec<_> = (0..shards).map(ShardId).map(claim).collect::<Option<_>>()?;
    // A replica that holds nothing fits any history.
    let holds_any = all.iter().any(|&(.., holds)| holds);
    let held = all.into_iter().filter(|&(.., holds)| holds == holds_any);
    let shards = held.map(|(shard, claim, _)| (shard, claim)).collect();
    Some(Claims { shards, unchecked_stamps: stamps.unchecked() })
}

/// Whether this server holds some of those shards, and has been through what is claimed for each.
fn are_ours(
    stamps: &Stamps,
    peer: ServerId,
    claims: &Claims,
    view: impl Fn(ShardId, Option<u64>) -> Option<View>,
) -> bool {
    let is_stamp_found = || stamps.on_claimed(peer, &claims.unchecked_stamps) || lacks(Guard::ClaimedStamps);
    let finding = |(&shard, &Claim { term, era, name })| {
        let Some(ours) = view(shard, Some(era)) else { return Some(false) };
        // A first era has no name until its first leader's entry has been applied.
        let fits =
            (ours.name == name || name == 0) && era_start(term) <= ours.status.term || lacks(Guard::EraNames);
        (ours.status.last_index > 0)
            .then(|| fits && (ours.status.role != Role::Recovering || is_stamp_found()))
    };
    claims.shards.iter().filter_map(finding).min() == Some(true)
}
