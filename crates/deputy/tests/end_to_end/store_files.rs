//! What a cluster has in its directory store.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::TestCluster;

/// Each try at a pack or a census, whole or half written, with its size.
pub(crate) fn objects(cluster: &TestCluster) -> BTreeMap<PathBuf, u64> {
    let root = cluster.layout.root().join("store").join(cluster.description().id.to_string());
    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let dirs = entries(&root).filter(|dir| !dir.ends_with("marks"));
    let tries = |path: PathBuf| if path.is_dir() { entries(&path).collect() } else { vec![path] };
    let files = dirs.flat_map(|dir| entries(&dir)).flat_map(tries);
    files.filter_map(|file| Some((file.clone(), file.metadata().ok()?.len()))).collect()
}

/// Where the first try is, or was, at the pack that `object` is a try at.
pub(crate) fn pack_of(object: &Path) -> PathBuf {
    let dir = object.parent().unwrap();
    if dir.extension().is_some_and(|it| it == "tries") { dir.with_extension("") } else { object.into() }
}
