//! What has become of the shared packs, as seen in the store. It shows whether a run has put them to the test.
//!
//! Some are made to look replaced, with their bytes as they were, so that the servers must verify them again under faults.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

/// Each shard's census has a name that begins so.
const CENSUS_PREFIX: &str = "0-";

/// Every so many packs, one is made to look replaced.
const REPLACED: usize = 3;

#[derive(Default)]
pub(crate) struct SharedPacks(BTreeMap<String, Sizes>);

struct Sizes {
    first: u64,
    latest: Option<u64>,
}

impl SharedPacks {
    /// `store` must not be stalled or away.
    pub(super) fn look(&mut self, store: &Path) {
        let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
        self.0.values_mut().for_each(|sizes| sizes.latest = None);
        for object in entries(store).flat_map(|cluster| entries(&cluster.path().join("shared"))) {
            let name = object.file_name().to_string_lossy().into_owned();
            if !self.0.contains_key(&name) && self.0.len().is_multiple_of(REPLACED) {
                // That changes its ctime. It may just have been deleted.
                _ = object.metadata().and_then(|it| fs::set_permissions(object.path(), it.permissions()));
            }
            let (pack, tries) = match name.strip_suffix(".tries") {
                Some(pack) => (pack, entries(&object.path()).collect()),
                None => (&name[..], vec![object]),
            };
            let whole = tries.iter().filter(|it| !it.file_name().as_encoded_bytes().contains(&b'#'));
            for size in whole
                .flat_map(|it| it.metadata())
                .map(|it| it.len())
                .filter(|_| !pack.starts_with(CENSUS_PREFIX))
            {
                let sizes = self.0.entry(pack.into()).or_insert(Sizes { first: size, latest: None });
                sizes.latest = sizes.latest.max(Some(size));
            }
        }
    }
}

impl fmt::Display for SharedPacks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let count = |is: fn(&&Sizes) -> bool| self.0.values().filter(is).count();
        let compacted = count(|sizes| sizes.latest.is_some_and(|latest| latest < sizes.first));
        let deleted = count(|sizes| sizes.latest.is_none());
        write!(
            f,
            "Saw {} shared packs, of which {compacted} were compacted and {deleted} deleted.",
            self.0.len()
        )
    }
}
