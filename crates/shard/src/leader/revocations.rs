//! Ending the sessions of revoked certificates. As with an operator's eviction, each lasts until its lease has run out.

use deputy_proto::{Principal, Request};

use super::Leader;
use crate::entry::Command;
use crate::state::State;

impl Leader {
    /// Returns whether that has taken full effect.
    pub(crate) fn revoke(&mut self, who: Principal, state: &State) -> bool {
        if !state.revoked().contains(&who) {
            self.intake.push(Command::Revoke(who));
        }
        state.has_shut_out(who)
    }

    /// Looks at the sessions only once after each revocation.
    pub(super) fn evict_revoked(&mut self, state: &State) {
        if std::mem::replace(&mut self.revocations_seen, state.revoked().len()) < state.revoked().len() {
            let revoked = state.sessions().iter().filter(|(_, it)| state.revoked().contains(&it.owner()));
            revoked.for_each(|(id, _)| _ = self.liveness.evict(id));
        }
    }
}

/// With no session left, a revoked client may only find out what it has lost.
pub(super) fn is_shut_out(who: Principal, request: &Request, state: &State) -> bool {
    state.has_shut_out(who)
        && !matches!(*request, Request::Hello { resume: Some(session), .. } | Request::Goodbye { session, .. }
            if !state.sessions().is_live(session))
}
