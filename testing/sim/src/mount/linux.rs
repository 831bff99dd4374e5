//! Where the versions of Linux differ in ways that bear on staleness.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Linux {
    V6_1,
    V7,
}

impl Linux {
    /// Whether the mount must spare the dentries that race a rename. The model drops them on both, and has no mounts to lose.
    pub(super) fn drops_names_at_once(self) -> bool {
        self == Linux::V6_1
    }

    /// Whether a write with `FOPEN_DIRECT_IO` drops the pages that it covers, before and after.
    pub(super) fn drops_pages_at_direct_write(self) -> bool {
        self == Linux::V7
    }

    /// Whether `open` with `O_CREAT` looks for a dentry before it locks the directory.
    pub(super) fn opens_cached_names_without_lock(self) -> bool {
        self == Linux::V7
    }
}
