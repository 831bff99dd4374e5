//! One worker has a machine's caches to itself. It shows what the others would fetch if they shared none.

use anyhow::Context;
use deputy_packs::{DEFAULT_CACHE_BYTES, DiskCacheSettings, Packs};
use deputy_store::Store;
use tempfile::TempDir;

/// As a mount has by default.
const DISK_BYTES: u64 = 20 << 30;

pub(super) struct Separate {
    pub(super) packs: Packs,
    _disk: TempDir,
}

impl Separate {
    pub(super) fn new(store: Store) -> anyhow::Result<Separate> {
        let disk = TempDir::with_prefix("deputy-cache.").context("cannot make a disk cache")?;
        let settings = DiskCacheSettings::new(disk.path().join("cache"), DISK_BYTES);
        Ok(Separate {
            packs: Packs::with_disk_cache(store, DEFAULT_CACHE_BYTES, Some(settings)),
            _disk: disk,
        })
    }
}

impl Drop for Separate {
    /// A later write would make the directory again.
    fn drop(&mut self) {
        self.packs.flush_disk_cache(std::time::Duration::from_secs(60));
    }
}
