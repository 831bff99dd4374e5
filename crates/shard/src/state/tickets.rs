//! Who may be given early grants in a crowded directory without writing a name there.
//!
//! A *ticket* is in nobody's way while one leader lasts, since that leader knows its own grants. It tells the next whom to ask: each
//! holder is then *unheard* in that directory, and stands in the way of every free name and of the whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deputy_namespace::CowMap;
use deputy_proto::{Ino, Instant, SessionId};

/// For one session.
const MAX_TICKETS: usize = 256;

/// Directories, and when each one's ticket expires.
pub(super) type Held = BTreeMap<Ino, Instant>;
pub(super) type Unheard = Arc<BTreeSet<(Ino, SessionId)>>;

#[derive(Clone, Default)]
pub(crate) struct Tickets {
    /// By live session. One that has expired stays until that session gets another.
    held: CowMap<Held>,
    /// Their sessions are live too.
    pub(super) unheard: Unheard,
}

impl Tickets {
    pub(crate) fn expiry(&self, session: SessionId, dir: Ino) -> Option<Instant> {
        self.held.get(session.0.into())?.get(&dir).copied()
    }

    pub(crate) fn has_any(&self, session: SessionId, now: Instant) -> bool {
        self.held.get(session.0.into()).is_some_and(|held| held.values().any(|&expiry| now < expiry))
    }

    pub(super) fn unheard_in(&self, dir: Ino) -> impl Iterator<Item = SessionId> {
        let from_first = self.unheard.range((dir, SessionId(0))..);
        from_first.take_while(move |it| it.0 == dir).map(|it| it.1)
    }

    pub(super) fn is_unheard(&self, session: SessionId, dir: Ino) -> bool {
        self.unheard.contains(&(dir, session))
    }

    pub(super) fn give(&mut self, now: Instant, session: SessionId, dir: Ino, expiry: Instant) {
        let held = self.held.get_or_default(session.0.into());
        held.retain(|_, expiry| now < *expiry);
        if held.len() < MAX_TICKETS || held.contains_key(&dir) {
            // A new leader may give shorter ones, and has already gone by this.
            held.entry(dir).and_modify(|it| *it = expiry.max(*it)).or_insert(expiry);
        }
    }

    /// Those that are valid at `time`.
    pub(super) fn valid(&self, time: Instant) -> impl Iterator<Item = (Ino, SessionId)> {
        self.all().flat_map(move |(session, held)| {
            held.iter().filter(move |&(_, &expiry)| time < expiry).map(move |(&dir, _)| (dir, session))
        })
    }

    pub(super) fn on_heard(&mut self, session: SessionId, dir: Ino) {
        if self.is_unheard(session, dir) {
            Arc::make_mut(&mut self.unheard).remove(&(dir, session));
        }
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        self.held.remove(session.0.into());
        if self.unheard.iter().any(|it| it.1 == session) {
            Arc::make_mut(&mut self.unheard).retain(|it| it.1 != session);
        }
    }

    /// In an order that differs between replicas.
    pub(super) fn all(&self) -> impl Iterator<Item = (SessionId, &Held)> {
        self.held.iter().map(|(session, held)| (SessionId(session as u32), held))
    }

    pub(super) fn restore(&mut self, session: SessionId, held: Held) {
        *self.held.get_or_default(session.0.into()) = held;
    }
}
