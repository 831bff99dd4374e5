//! An inquiry that has not been answered: a shard's test of a client whose lock or transaction somebody waits for.
//!
//! A lock can't move before what was written under it is saved. So it is not enough that its holder is alive: it
//! answers only once it has shown that it can save. Meanwhile it says what it is waiting for, and the shard gives it
//! more time only if that is down for everybody.

use deputy_proto::{Inquiry, Instant, Progress, ShardId};

use crate::session::Sessions;

pub(super) struct OpenInquiry {
    pub(super) shard: ShardId,
    pub(super) inquiry: Inquiry,
    pub(super) since: Instant,
}

impl OpenInquiry {
    /// What the answer may have to wait for. One about a transaction waits only if the commit is behind that.
    pub(super) fn holdup(&self, sessions: &Sessions, now: Instant) -> Option<Progress> {
        if self.inquiry.txn.is_some() {
            return sessions.holdup(self.shard, self.since, now);
        }
        if let Some(upload) = sessions.oldest_upload().filter(|upload| upload.began <= self.since) {
            return Some(upload.progress(now));
        }
        let is_silent = |&shard: &ShardId| {
            let session = &sessions[shard];
            shard != self.shard
                && session.stream().unsaved_since(0).is_some()
                && !session.was_confirmed_since(self.since)
        };
        sessions
            .shards()
            .find(is_silent)
            .map(|shard| Progress::AwaitingShard { shard, age: now.since(self.since) })
    }
}
