//! Where the versions of Linux differ in ways that bear on staleness.

use super::inode::Fields;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Linux {
    V6_1,
    V7,
}

impl Linux {
    /// Whether the reply to a setattr gets no timeout if the inode's version has moved since the request.
    pub(super) fn distrusts_overtaken_setattr(self) -> bool {
        self == Linux::V7
    }

    /// Whether an inode that a lookup makes starts invalid, if any inode has been reclaimed since the request.
    pub(super) fn distrusts_lookup_over_reclaim(self) -> bool {
        self == Linux::V7
    }

    /// Whether filing a reply clears the invalid bits before it replaces the deadline.
    pub(super) fn validates_before_deadline(self) -> bool {
        self == Linux::V7
    }

    /// Whether a write with `FOPEN_DIRECT_IO` drops the pages that it covers, before and after.
    pub(super) fn drops_pages_at_direct_write(self) -> bool {
        self == Linux::V7
    }

    /// Whether `open` with `O_CREAT` looks for a dentry before it locks the directory.
    pub(super) fn opens_cached_names_without_lock(self) -> bool {
        self == Linux::V7
    }

    pub(super) fn invalidated_by_new_entries(self) -> Fields {
        if self == Linux::V7 { Fields::Size } else { Fields::All }
    }
}
