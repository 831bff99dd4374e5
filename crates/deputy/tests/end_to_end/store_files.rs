//! What a cluster has in its directory store.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use crate::harness::TestCluster;

/// Each try at a pack or a census, whole or half written, with its size.
pub(crate) fn objects(cluster: &TestCluster) -> BTreeMap<PathBuf, u64> {
    let root = cluster.layout.root().join("store").join(cluster.description().id.to_string());
    let mut files = deputy_local::files_below(&root).unwrap();
    files.retain(|file, _| file.parent() != Some(&root) && !file.starts_with(root.join("marks")));
    files
}

/// Where the first try is, or was, at the pack that `object` is a try at.
pub(crate) fn pack_of(object: &Path) -> PathBuf {
    let dir = object.parent().unwrap();
    if dir.extension().is_some_and(|it| it == "tries") { dir.with_extension("") } else { object.into() }
}
