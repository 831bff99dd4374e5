//! Where the versions of Linux differ in ways that bear on staleness.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Linux {
    V6_1,
    V7,
    /// With a mount that `syncfs` does not reach.
    V7WithoutSyncfs,
    /// With a connection that shows only a tree which its client has claimed.
    V7Claimed,
}

impl Linux {
    /// Names have endless timeouts then, and attributes may.
    pub(super) fn is_claimed(self) -> bool {
        self == Linux::V7Claimed
    }

    /// Whether the mount must spare the dentries that race a rename. The model drops them on both, and has no mounts to lose.
    pub(super) fn drops_names_at_once(self) -> bool {
        self == Linux::V6_1
    }

    pub(super) fn allows_stores(self) -> bool {
        matches!(self, Linux::V7 | Linux::V7Claimed)
    }

    /// It has `FUSE_AUTO_INVAL_DATA` then.
    pub(super) fn caches_reads(self) -> bool {
        self == Linux::V7WithoutSyncfs
    }

    /// Whether a reply that makes a file longer waits for the last page before it sets the size.
    pub(super) fn drops_last_page_before_growing(self) -> bool {
        self == Linux::V7
    }

    /// Whether a write with `FOPEN_DIRECT_IO` drops the pages that it covers, before and after.
    pub(super) fn drops_pages_at_direct_write(self) -> bool {
        self != Linux::V6_1
    }

    /// Whether `open` with `O_CREAT` looks for a dentry before it locks the directory.
    pub(super) fn opens_cached_names_without_lock(self) -> bool {
        self != Linux::V6_1
    }
}
