//! What the two kinds of store have in common: the names of objects, and the result of reading one.
//!
//! ```text
//! <cluster>/deputy-store                  the marker
//! <cluster>/token-<random>                in a directory, a mount's token; in a bucket that is a try at a scratch pack
//! <cluster>/<shard>/<session>-<batch>     a private pack
//! <cluster>/<shard>/<session>-<batch>r    a remainder
//! <cluster>/<shard>/<session>-<batch>a<n> an advance
//! <cluster>/<shard>/<session>-<batch>s    a resident pack that has been shelved
//! <cluster>/<shard>/0-<n>r                a bundle of such packs
//! <cluster>/<shard>/0-<n>.tries/<rank>    a test of the store, or an echo of a stamp
//! <cluster>/shared/<l><leader>-<number>   a shared pack, whose lane is the letter l from format 10 on; only servers write here
//! <any of those>.tries/<rank>             a later try at writing it
//! <cluster>/shared/<m>_<l><leader>-<n>    the mirror of that shared pack, in the lane m
//! <cluster>/shared/0-<shard>              a shard's census of shared packs
//! <cluster>/shared/0-<n>                  the endorsement of a shared pack from before format 8, or the roll of those
//! <cluster>/marks/<random>-<n>            how far the shards have got, as one server knows it; n has the server and a count
//! <cluster>/marks/0<random>-<n>           the same, if it is routine: only positions in the logs have changed since the last
//! <cluster>/marks/z<n>                    in a bucket, an empty object at which a listing of the marks stops
//! <cluster>/marks/0-<n>                   a sign that a server has marks; n has the server and a random part
//! <cluster>/marks/1-<n>                   a ticket, which a cold start deletes; n has its number and a random part
//! <cluster>/marks/<site>-<n>r             a beacon, which says where a server runs; n has the server and a random part
//! ```
//!
//! Cluster ids are random, so clusters that share a bucket never see each other's packs. The marker is
//! written once, when the cluster is made. A store without it is not ours: an unmounted disk, say, or a
//! mistyped bucket. Nothing counts as saved there, and nothing as missing.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{PackId, PackStamp, Seq, SessionId, ShardId, encode, stable_hash};

pub(crate) const MARKER: &str = "deputy-store";

/// What the servers' marks have in place of a shard.
pub(crate) const MARKS: ShardId = ShardId(u16::MAX - 1);

/// The names of signs and of routine marks sort before this, and those of all else beside them after it.
pub(crate) const LASTING_MARKS_AFTER: &str = "1";

pub(crate) const MARKER_TEXT: &str = "Packs of a Deputy file system. Without this file it waits.\n";

/// It bounds how many deletions of failed tries can be under way.
pub(crate) const DISCARD_PATIENCE: Duration = Duration::from_secs(5);

/// How long a store may take to list what it has confirmed, and how often it is asked meanwhile.
pub const MAX_LISTING_LAG: Duration = Duration::from_secs(20);
pub const LISTING_INTERVAL: Duration = Duration::from_millis(250);

/// Its tries are what any node writes to test the store. No session has the number 0, so the collector deletes those that are left.
pub(crate) const SCRATCH: PackId = PackId { shard: ShardId(0), session: SessionId(0), batch: Seq(1 << 32) };

/// It lists the packs that have an [endorsement](crate::endorsements). Their names follow its own.
pub const ROLL: PackId =
    PackId { shard: PackId::SHARED, session: SessionId(0), batch: Seq(1 << 61) }.signed();
/// No leader has written more shared packs than these can count.
const NUMBER_BITS: u32 = 29;

/// `None` unless `pack` is a shared one from before format 8.
pub fn endorsement_of(pack: PackId) -> Option<PackId> {
    let (leader, number) = (u64::from(pack.session.0), pack.batch.0);
    (pack.is_shared() && leader > 0 && number >> NUMBER_BITS == 0)
        .then_some(PackId { batch: Seq(ROLL.batch.0 | leader << NUMBER_BITS | number), ..ROLL })
}

/// Whether files need this object: it has their bytes, or is an endorsement.
pub(crate) fn is_needed_by_files(pack: PackId) -> bool {
    pack.shard != MARKS && (pack.session.0 != 0 || pack >= ROLL || pack.is_bundle())
}

/// A read of so many `bytes` has failed as it would if the object were damaged.
#[derive(Debug, thiserror::Error)]
#[error("{error}")]
pub(crate) struct MaybeDamage {
    bytes: u64,
    error: io::Error,
}

impl MaybeDamage {
    pub(crate) fn error(bytes: u64, error: io::Error) -> io::Error {
        io::Error::other(MaybeDamage { bytes, error })
    }

    pub(crate) fn bytes_of(error: &io::Error) -> Option<u64> {
        Some(error.get_ref()?.downcast_ref::<MaybeDamage>()?.bytes)
    }
}

/// A working service has turned a write down, for want of room or of the right.
#[derive(Debug, thiserror::Error)]
#[error("it is full, or this node's keys may not write objects (s3:PutObject): {0}")]
pub(crate) struct Declined(pub io::Error);

/// Where a write went: what a directory's path led to. A bucket's address is taken to have only one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Location {
    pub(crate) device: u64,
    pub(crate) inode: u64,
}

/// Part of an object.
pub struct Slice {
    pub bytes: Bytes,
    pub object_bytes: u64,
}

pub(crate) fn dir_name(shard: ShardId) -> String {
    match shard {
        PackId::SHARED => "shared".into(),
        MARKS => "marks".into(),
        _ => shard.to_string(),
    }
}

pub(crate) fn pack_name(pack: PackId) -> String {
    // Routine marks go by the ids of resident packs.
    if pack.shard == MARKS && pack.is_resident() {
        return format!("0{}-{}", pack.session, pack.whole().batch);
    }
    pack.name()
}

pub(crate) fn pack_named(shard: ShardId, name: &str) -> Option<PackId> {
    let lane = lane_of(shard, name);
    let (session, batch) = name[usize::from(lane.is_some())..].split_once('-')?;
    let (session, batch) = (session.parse().ok()?, batch.split(['a', 'r', 's']).next()?.parse().ok()?);
    let pack = match lane {
        Some(lane) => PackId::in_lane(session, batch % (u64::MAX / u64::from(PackId::LANES)), lane),
        None => PackId { shard, session: SessionId(session), batch: Seq(batch) },
    };
    [pack].into_iter().chain(pack.siblings()).find(|&pack| pack_name(pack) == name)
}

/// That of the object with this `name` in a shard's directory.
pub(crate) fn lane_of(shard: ShardId, name: &str) -> Option<u8> {
    let lane = PackId::LANE_PREFIXES.iter().position(|it| shard == PackId::SHARED && name.starts_with(it))?;
    Some(lane as u8)
}

pub(crate) fn missing_marker(cluster: impl Display) -> String {
    format!("{cluster}/{MARKER} is missing: the store is not mounted, or is not this cluster's")
}

/// What the name of a shared pack has in common with those of its group and lane.
pub(crate) fn group_name(pack: PackId) -> String {
    match (pack.prefix(), pack.group()) {
        (lane, (session, 0)) => format!("{lane}{session}-"),
        (lane, (session, group)) => format!("{lane}{session}-{group}"),
    }
}

pub fn stamp(attributes: &impl serde::Serialize) -> PackStamp {
    PackStamp(stable_hash(&encode(attributes)))
}
