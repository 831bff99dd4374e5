//! Why a `write` waits.

/// A write waits while too many bytes are unsaved. This is what the oldest of those are waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteWait {
    /// This client's own threads.
    Hashing,
    /// The index's answer.
    Index,
    /// Bytes that another client is uploading, or that a server is copying to a shared pack or checking there.
    Sharing,
    /// This client's own upload.
    Upload,
    /// The shard: to save a batch, or to give a right, credit or a lease.
    Shard,
}

impl WriteWait {
    pub const ALL: [WriteWait; 5] =
        [WriteWait::Hashing, WriteWait::Index, WriteWait::Sharing, WriteWait::Upload, WriteWait::Shard];
}
