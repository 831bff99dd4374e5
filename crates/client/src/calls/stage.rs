//! How far a call has got. Only the first stage is run again from the top.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Seq, ShardId};

use crate::api::{Done, Handle};

#[derive(Default)]
pub(crate) enum Stage {
    /// It has had no effect.
    #[default]
    Acquiring,
    Syncing(Box<Syncing>),
}

/// A call that waits for everything which was unsaved when it began.
pub(crate) struct Syncing {
    pub(crate) purpose: SyncPurpose,
    /// The batches that it has not seen saved yet.
    pub(crate) awaited: Vec<(ShardId, Seq)>,
    /// Whether it has met a loss. Accepting that meanwhile does not take the error away.
    pub(crate) has_lost: bool,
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
