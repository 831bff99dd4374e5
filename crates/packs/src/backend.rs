//! What the two kinds of store have in common: the names of objects, and the results of listing and reading them.
//!
//! ```text
//! <cluster>/deputy-store                  the marker
//! <cluster>/<shard>/<session>-<batch>     a pack
//! ```
//!
//! Cluster ids are random, so clusters that share a bucket never see each other's packs. The marker is
//! written once, when the cluster is made. A store without it is not ours: an unmounted disk, say, or a
//! mistyped bucket. Nothing counts as saved there, and nothing as missing.

use std::fmt::Display;

use bytes::Bytes;
use deputy_proto::{PackId, Seq, SessionId, ShardId};

pub(crate) const MARKER: &str = "deputy-store";

pub(crate) const MARKER_TEXT: &str = "Packs of a Deputy file system. Without this file it waits.\n";

/// What one shard has in the store. Whatever is not named like a pack is left out.
#[derive(Default)]
pub(crate) struct Listing {
    /// Each with its size as stored.
    pub(crate) packs: Vec<(PackId, u64)>,
    pub(crate) temp_files: Vec<TempFile>,
}

/// The temporary file of a write, `<pack>#<number>`. That write may or may not still be going on.
pub(crate) struct TempFile {
    pub(crate) pack: PackId,
    pub(crate) name: String,
}

/// Part of an object, and what tells that object from a rewritten one.
pub(crate) struct Slice {
    pub(crate) bytes: Bytes,
    pub(crate) object_bytes: u64,
    pub(crate) tag: Option<String>,
}

pub(crate) fn pack_name(pack: PackId) -> String {
    format!("{}-{}", pack.session, pack.batch)
}

pub(crate) fn pack_named(shard: ShardId, name: &str) -> Option<PackId> {
    let (session, batch) = name.split_once('-')?;
    let pack = PackId { shard, session: SessionId(session.parse().ok()?), batch: Seq(batch.parse().ok()?) };
    (pack_name(pack) == name).then_some(pack)
}

pub(crate) fn missing_marker(cluster: impl Display) -> String {
    format!("{cluster}/{MARKER} is missing: the store is not mounted, or is not this cluster's")
}
