//! Where a sync's time goes.

use super::write_wait::WriteWait;

/// What a sync is waiting for. Its streams go through these side by side, and the time counts for the earliest stage that any is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncStage {
    /// This client's own threads.
    Hashing,
    /// The index's answer.
    Index,
    /// Bytes that another client is uploading, or that a server is copying to a shared pack or checking there.
    Sharing,
    /// This client's own upload.
    Upload,
    /// A batch has yet to be sent, since it follows another shard's or is part of a transaction.
    Held,
    /// The shards, to save what has been sent.
    Saving,
    /// All is saved. It is giving names back, or waiting for other writers of a directory.
    Finishing,
}

impl SyncStage {
    pub const ALL: [SyncStage; 7] = [
        SyncStage::Hashing,
        SyncStage::Index,
        SyncStage::Sharing,
        SyncStage::Upload,
        SyncStage::Held,
        SyncStage::Saving,
        SyncStage::Finishing,
    ];
}

impl From<WriteWait> for SyncStage {
    fn from(wait: WriteWait) -> SyncStage {
        match wait {
            WriteWait::Hashing => SyncStage::Hashing,
            WriteWait::Index => SyncStage::Index,
            WriteWait::Sharing => SyncStage::Sharing,
            WriteWait::Upload => SyncStage::Upload,
            WriteWait::Shard => SyncStage::Saving,
        }
    }
}
