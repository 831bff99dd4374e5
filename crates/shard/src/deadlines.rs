//! Keeping a reader's whole wait within one recall timeout, however many holders fail in turn.
//!
//! Each waiting call has an account of the time that it has spent on unanswered recalls. The client
//! carries that on to the call's next question. What is left of the timeout is the time that its present
//! holders get. Writers have one too, since a kernel makes readers wait behind them.

use std::time::Duration;

use deputy_proto::probe::{self, Witness};
use deputy_proto::{Instant, RecallId, RecallKind, SessionId};

use crate::lease::lease_within;
use crate::output::{Notice, Notices};
use crate::recalls::Subject;
use crate::state::State;

impl State {
    /// How much longer a reader can wait that has `waited` so far. The first holder that fails gets as long as its
    /// lease, so it has stopped answering programs by the time it is fenced.
    pub(crate) fn patience_after(&self, waited: Duration) -> Duration {
        lease_within(self.promises.recall_timeout).saturating_sub(waited)
    }

    /// Opens a recall with a full timeout, and sends it.
    pub(crate) fn open_recall(
        &mut self,
        holder: SessionId,
        out: &mut Notices,
        subject: impl FnOnce(RecallId) -> Subject,
    ) -> RecallId {
        let id = self.recalls.open(holder, self.time, self.promises.last_until(self.time), subject);
        out.push(|| Notice::Reply(holder, self.recalls.message(holder, id)));
        id
    }

    /// Gives a holder that is waiting for the object store, which is down, a full timeout again.
    pub(crate) fn extend_recalls(&mut self, holder: SessionId) {
        probe::reached("extended a recall while the store was down");
        self.recalls.extend(holder, self.time, self.promises.last_until(self.time));
        let mut abandoned = Vec::new();
        for (id, subject) in self.recalls.to(holder) {
            let Subject::Right(recall) = subject else { continue };
            self.arbiter.forgive_waits(recall.ino);
            if recall.kind == RecallKind::Flush && !self.arbiter.awaits_mark(recall.ino, holder, id) {
                abandoned.push(id);
            }
        }
        // They would pile up, with readers that come and go through a long outage.
        abandoned.into_iter().for_each(|id| drop(self.recalls.close(holder, id)));
    }

    /// Fences `holder`, unless it has answered since the leader decided to.
    pub(crate) fn fence(&mut self, holder: SessionId, out: &mut Notices) {
        let Some(deadlines) = self.recalls.deadlines(holder).filter(|it| it.fence_at <= self.time) else {
            return;
        };
        let Some(session) = self.sessions.get_mut(holder).filter(|it| it.fenced_until.is_none()) else {
            return;
        };
        probe::reached("fenced a session");
        probe::witness(|| Witness::Fenced { shard: self.tree.shard(), session: holder });
        (session.fenced_until, session.asks) = (Some(deadlines.evict_at), 0);
        self.abandon_txns(holder);
        self.close_recalls_to(holder);
        self.arbiter.drop_waiters_of(holder);
        out.push(|| Notice::Fenced(holder));
    }

    pub(crate) fn close_recalls_to(&mut self, holder: SessionId) {
        for id in Vec::from_iter(self.recalls.to(holder).map(|(id, _)| id)) {
            if let Some(Subject::Right(recall)) = self.recalls.close(holder, id) {
                self.arbiter.note_failure(recall.ino);
            }
        }
    }

    /// The time past which no leader may let `session`'s lease run, if there is one.
    pub(crate) fn lease_limit(&self, session: SessionId) -> Option<Instant> {
        let fenced_until = self.sessions.get(session).and_then(|session| session.fenced_until);
        fenced_until.or_else(|| self.recalls.deadlines(session).map(|deadlines| deadlines.evict_at))
    }
}
