//! Who may be given early grants in a crowded directory without writing a name there.
//!
//! A *ticket* is in nobody's way while one leader lasts, since that leader knows its own grants. It tells the next whom to ask: each
//! holder is then *unheard* in that directory, and stands in the way of every free name and of the whole. It has nothing to give
//! back that would end this. So the leader asks it for an acknowledgement as soon as it attaches, and sets no deadline.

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
    unheard: Unheard,
    /// The same, the other way round.
    unheard_by_session: Arc<BTreeSet<(SessionId, Ino)>>,
}

impl Tickets {
    pub(crate) fn expiry(&self, session: SessionId, dir: Ino) -> Option<Instant> {
        self.held.get(session.0.into())?.get(&dir).copied()
    }

    pub(crate) fn has_any(&self, session: SessionId, now: Instant) -> bool {
        self.held.get(session.0.into()).is_some_and(|held| held.values().any(|&expiry| now < expiry))
    }

    pub(super) fn unheard(&self) -> &Unheard {
        &self.unheard
    }

    pub(super) fn set_unheard(&mut self, unheard: Unheard) {
        self.unheard_by_session = Arc::new(unheard.iter().map(|&(dir, session)| (session, dir)).collect());
        self.unheard = unheard;
    }

    /// One of the directories in which `session` is unheard.
    pub(crate) fn unheard_dir_of(&self, session: SessionId) -> Option<Ino> {
        self.unheard_by_session.range((session, Ino(0))..).next().filter(|it| it.0 == session).map(|it| it.1)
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

    /// A client restates all of its early grants at once.
    pub(super) fn on_heard(&mut self, session: SessionId) {
        while let Some(dir) = self.unheard_dir_of(session) {
            Arc::make_mut(&mut self.unheard).remove(&(dir, session));
            Arc::make_mut(&mut self.unheard_by_session).remove(&(session, dir));
        }
    }

    pub(super) fn drop_session(&mut self, session: SessionId) {
        self.held.remove(session.0.into());
        self.on_heard(session);
    }

    /// In an order that differs between replicas.
    pub(super) fn all(&self) -> impl Iterator<Item = (SessionId, &Held)> {
        self.held.iter().map(|(session, held)| (SessionId(session as u32), held))
    }

    pub(super) fn restore(&mut self, session: SessionId, held: Held) {
        *self.held.get_or_default(session.0.into()) = held;
    }
}
