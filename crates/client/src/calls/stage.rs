//! How far a call has got. Only the first stage is run again from the top.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Seq, ShardId, TxnId};

use crate::api::{Done, Handle};

#[derive(Default)]
pub(crate) enum Stage {
    /// It has had no effect.
    #[default]
    Acquiring,
    InTxn(Box<InTxn>),
    Syncing(Box<Syncing>),
}

/// A call that waits for the outcome of its transaction.
pub(crate) struct InTxn {
    pub(crate) id: TxnId,
    /// What the call returns on a commit. `None` if the transaction only prepares the way for it.
    pub(crate) result: Option<Done>,
    /// The batch in which it has done its own work already, as `mkdir` has before it relocates the directory.
    pub(crate) work: Option<(ShardId, Seq)>,
    pub(crate) has_lost_work: bool,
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
            Stage::InTxn(txn) => {
                let work = txn.work.take_if(|(of, _)| *of == shard);
                txn.has_lost_work |= work.is_some_and(|(_, seq)| saved < seq);
            }
            Stage::Syncing(sync) => {
                for (_, seq) in sync.awaited.extract_if(.., |&mut (of, _)| of == shard) {
                    sync.has_lost |= saved < seq && !probe::planted(Bug::SwallowError);
                }
            }
        }
    }
}
