//! Which hello opened each live session. A client repeats a hello whose welcome is slow, to this leader or the next.

use std::collections::BTreeMap;

use deputy_proto::{Opening, Principal, SessionId};

#[derive(Clone, Default)]
pub(super) struct Openings {
    sessions: BTreeMap<(Principal, Opening), SessionId>,
    by_session: BTreeMap<SessionId, (Principal, Opening)>,
}

impl Openings {
    pub(super) fn get(&self, key: (Principal, Opening)) -> Option<SessionId> {
        self.sessions.get(&key).copied()
    }

    pub(super) fn insert(&mut self, key: (Principal, Opening), session: SessionId) {
        self.sessions.insert(key, session);
        self.by_session.insert(session, key);
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        self.by_session.remove(&session).and_then(|key| self.sessions.remove(&key));
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = ((Principal, Opening), SessionId)> {
        self.sessions.iter().map(|(&key, &session)| (key, session))
    }
}
