//! Holders that have been asked for something, and are looking for the leader.
//!
//! A far one's hello may reach a server just before that leads, and its next only when that has gone again.
//! It shows that the holder is alive as well as if it had come a moment later.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, Principal, Request, SessionId};

use crate::state::State;

const REMEMBERED_FOR: Duration = Duration::from_secs(1);

/// Those that a follower has just turned away, and when.
#[derive(Default)]
pub(crate) struct Seekers(BTreeMap<SessionId, Instant>);

impl Seekers {
    pub(crate) fn note(&mut self, now: Instant, who: Principal, request: &Request, state: &State) {
        let holder = seeker(who, request, state).filter(|&it| state.recalls().to(it).next().is_some());
        self.0.extend(holder.map(|holder| (holder, now)));
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, at| now.since(*at) < REMEMBERED_FOR);
    }

    pub(crate) fn take(&mut self) -> impl Iterator<Item = SessionId> {
        std::mem::take(&mut self.0).into_keys()
    }
}

/// The session that `request` would resume, if that is the sender's own, and the sender hears the servers.
pub(super) fn seeker(who: Principal, request: &Request, state: &State) -> Option<SessionId> {
    let &Request::Hello { resume: Some(session), in_touch_for, .. } = request else { return None };
    let is_own = state.sessions().get(session).is_some_and(|it| it.is_owned_by(who));
    (is_own && !in_touch_for.is_zero()).then_some(session)
}
