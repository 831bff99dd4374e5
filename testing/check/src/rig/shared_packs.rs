//! What has become of the shared packs, as seen in the store. It shows whether a run has put them to the test.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;
use std::{fmt, fs};

/// Each shard's census has a name that begins so.
const CENSUS_PREFIX: &[u8] = b"0-";

#[derive(Default)]
pub(crate) struct SharedPacks(BTreeMap<OsString, Sizes>);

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
            let name = object.file_name();
            let bytes = name.as_encoded_bytes();
            if !bytes.starts_with(CENSUS_PREFIX)
                && !bytes.contains(&b'#')
                && let Ok(size) = object.metadata().map(|metadata| metadata.len())
            {
                self.0.entry(name).or_insert(Sizes { first: size, latest: None }).latest = Some(size);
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
