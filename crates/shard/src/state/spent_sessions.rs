//! The ids of sessions that must never open.
//!
//! A coordinator presumes the abort of a transaction whose session is not live. That is final only if the session never will be,
//! and a client that lies can name one that is yet to open. So the abort spends that id. Each costs the liar a session of its own.

use deputy_proto::{Format, Principal, SessionId};

use super::State;

impl State {
    /// Call before telling anybody that a transaction of `id`, which is not live, has aborted.
    pub(super) fn spend_session(&mut self, id: SessionId) {
        if self.vets_batches() && self.sessions.is_yet_to_open(id) {
            self.spent_sessions.insert(id);
        }
    }

    /// `None` at a limit.
    pub(super) fn open_session(&mut self, owner: Principal, label: &str) -> Option<SessionId> {
        loop {
            let id = self.sessions.open(owner, label.into(), &self.limits)?;
            if self.spent_sessions.extract_if(..=id, |_| true).last() != Some(id) {
                if self.format() >= Format::V7 {
                    self.sessions.get_mut(id)?.begin_after(self.history.first_watermark());
                }
                return Some(id);
            }
            self.sessions.end(id, &self.limits);
            self.sessions.forget(id);
        }
    }
}
