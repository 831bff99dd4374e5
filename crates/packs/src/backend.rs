//! What the two kinds of store have in common: the names of objects, and the results of listing and reading them.
//!
//! ```text
//! <cluster>/deputy-store                  the marker
//! <cluster>/<shard>/<session>-<batch>     a private pack
//! <cluster>/<shard>/<session>-<batch>r    a remainder
//! <cluster>/<shard>/<session>-<batch>s    a resident pack that has been shelved
//! <cluster>/shared/<leader>-<number>      a shared pack; only servers write here
//! <cluster>/shared/0-<shard>              a shard's census of shared packs
//! <cluster>/marks/<random>-<n>            how far the shards have got, as one server knows it; n has the server and a count
//! <cluster>/marks/1-<n>                   a ticket, which a cold start deletes; n has its number and a random part
//! ```
//!
//! Cluster ids are random, so clusters that share a bucket never see each other's packs. The marker is
//! written once, when the cluster is made. A store without it is not ours: an unmounted disk, say, or a
//! mistyped bucket. Nothing counts as saved there, and nothing as missing.

use std::fmt::Display;

use bytes::Bytes;
use deputy_proto::{PackId, Seq, SessionId, ShardId};
use rustc_hash::FxHashMap;

pub(crate) const MARKER: &str = "deputy-store";

/// What the servers' marks have in place of a shard.
pub(crate) const MARKS: ShardId = ShardId(u16::MAX - 1);

pub(crate) const MARKER_TEXT: &str = "Packs of a Deputy file system. Without this file it waits.\n";

/// What one shard has in the store. Whatever is not named like a pack is left out.
#[derive(Default)]
pub struct Listing {
    /// Each with its size as stored.
    pub packs: Vec<(PackId, u64)>,
    pub temp_files: Vec<TempFile>,
}

impl Listing {
    pub(crate) fn is_empty(&self) -> bool {
        self.packs.is_empty() && self.temp_files.is_empty()
    }

    /// A pack that a rewrite is replacing may show only as a temporary file, and must not be taken for dead.
    pub(crate) fn sizes(&self) -> FxHashMap<PackId, u64> {
        self.temp_files.iter().map(|it| (it.pack, 0)).chain(self.packs.iter().copied()).collect()
    }
}

/// The temporary file of a write, `<pack>#<number>`. That write may or may not still be going on.
pub struct TempFile {
    pub(crate) pack: PackId,
    pub(crate) name: String,
}

/// Part of an object, and what tells that object from a rewritten one.
pub(crate) struct Slice {
    pub(crate) bytes: Bytes,
    pub(crate) object_bytes: u64,
    pub(crate) tag: Option<String>,
}

pub(crate) fn dir_name(shard: ShardId) -> String {
    match shard {
        PackId::SHARED => "shared".into(),
        MARKS => "marks".into(),
        _ => shard.to_string(),
    }
}

pub(crate) fn pack_name(pack: PackId) -> String {
    format!("{}-{}{}", pack.session, pack.whole().batch, pack.suffix())
}

pub(crate) fn pack_named(shard: ShardId, name: &str) -> Option<PackId> {
    let (session, batch) = name.split_once('-')?;
    let (session, batch) = (session.parse().ok()?, batch.trim_end_matches(['r', 's']).parse().ok()?);
    let pack = PackId { shard, session: SessionId(session), batch: Seq(batch) };
    [pack, pack.remainder(), pack.resident()].into_iter().find(|&pack| pack_name(pack) == name)
}

pub(crate) fn missing_marker(cluster: impl Display) -> String {
    format!("{cluster}/{MARKER} is missing: the store is not mounted, or is not this cluster's")
}
