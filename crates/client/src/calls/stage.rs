//! How far a call has got. Only the first stage is run again from the top.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, Instant, Seq, ShardId};

use crate::api::{Done, Handle};

#[derive(Default)]
pub(crate) enum Stage {
    /// It has had no effect.
    #[default]
    Acquiring,
    Syncing(Box<Syncing>),
}

/// A sync that has saved its work, and waits until all clients show the true times of the directories that it has finished.
pub(crate) struct Finishing {
    /// Those whose shards have yet to say so.
    pub(crate) dirs: Vec<Ino>,
    pub(crate) began: Instant,
}

/// A call that waits for everything which was unsaved when it began.
pub(crate) struct Syncing {
    pub(crate) purpose: SyncPurpose,
    /// The batches that it has not seen saved yet.
    pub(crate) awaited: Vec<(ShardId, Seq)>,
    /// Whether it has met a loss. Accepting that meanwhile does not take the error away.
    pub(crate) has_lost: bool,
    pub(crate) finishing: Option<Finishing>,
}

pub(crate) enum SyncPurpose {
    Fsync(Handle),
    SyncAll,
    /// To return the result of a change only once that is saved.
    Return(Done),
}

impl Stage {
    /// The session's batches after `saved` are lost, and their numbers will be used again.
    pub(super) fn on_session_end(&mut self, shard: ShardId, saved: Seq) {
        match self {
            Stage::Acquiring => {}
            Stage::Syncing(sync) => {
                for (_, seq) in sync.awaited.extract_if(.., |&mut (of, _)| of == shard) {
                    sync.has_lost |= saved < seq && !probe::planted(Bug::SwallowError);
                }
            }
        }
    }
}
