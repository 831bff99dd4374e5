//! How far a call has got. Only the first stage is run again from the top.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Attr, Ino, Instant, QueryId, Seq, ShardId};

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
    /// The queries for names that it has withdrawn, and that may be granted all the same.
    pub(crate) withdrawn: Vec<QueryId>,
    /// Once those are answered, the directories whose shards have yet to say so, and the cache's count of `name_writings`
    /// when it had given their names back.
    pub(crate) dirs: Option<(Vec<Ino>, u64)>,
    pub(crate) began: Instant,
}

/// A call that waits for everything which was unsaved when it began.
pub(crate) struct Syncing {
    pub(crate) purpose: SyncPurpose,
    /// The batches that it has not seen saved yet.
    pub(crate) awaited: Vec<(ShardId, Seq)>,
    /// Whether it has met a loss. Accepting that meanwhile does not take the error away.
    pub(crate) has_lost: bool,
    /// The directory of an `fsync`, until other clients have saved their changes to it.
    pub(crate) unflushed: Option<Ino>,
    pub(crate) finishing: Option<Finishing>,
    pub(crate) announcement: Option<Announcement>,
}

/// What a kernel goes by without asking, for a call on a descriptor. It checks `fchmod` and the like by the owner that it has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Unasked {
    size: u64,
    uid: u32,
    gid: u32,
}

impl Unasked {
    pub(crate) fn of(&Attr { size, uid, gid, .. }: &Attr) -> Unasked {
        Unasked { size, uid, gid }
    }
}

/// The call has changed that for a file which other clients watch, in the batch `after`.
pub(crate) struct Announcement {
    pub(crate) ino: Ino,
    pub(crate) after: Seq,
    pub(crate) query: Option<QueryId>,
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
                let announcement = sync.announcement.iter_mut().filter(|it| it.ino.origin() == shard);
                announcement.for_each(|it| it.after = Seq(0));
            }
        }
    }
}
