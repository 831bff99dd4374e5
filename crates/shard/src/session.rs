//! The sessions of a shard, live and lately ended.

use std::collections::BTreeMap;

use deputy_proto::{Ino, Instant, Principal, Seq, SessionId};
use serde::{Deserialize, Serialize};

use crate::numbers::Ranges;

/// The most live sessions that a shard takes.
const MAX_SESSIONS: usize = 1 << 17;
/// The most that one certificate may open, so that no client can shut out the rest.
const MAX_SESSIONS_EACH: u32 = 1 << 14;
/// Evicted sessions remembered. A client that returns after more must assume that it lost everything.
const MAX_TOMBSTONES: usize = 1 << 14;
/// More sessions than are opened in any end of a log that an override gives up.
const SESSIONS_SKIPPED: u64 = 1 << 22;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Session {
    pub(crate) owner: Principal,
    pub(crate) label: String,
    /// The watermark: every batch up to here is applied, and none after.
    pub(crate) saved: Seq,
    /// The same for handbacks.
    pub(crate) handed_back: Seq,
    /// Once set, nothing more of it is applied, and its rights hold up only writers. No lease of it runs past this.
    pub(crate) fenced_until: Option<Instant>,
    /// When it was last asked whether it is alive.
    pub(crate) inquired_at: Option<Instant>,
    pub(crate) ranges: Ranges,
    /// Until it has, its client holds no right, lock or number here.
    pub(crate) has_asked: bool,
    /// Questions waiting in the arbiter.
    pub(crate) asks: usize,
    /// Rights held on names.
    pub(crate) parts: usize,
    pub(crate) locks: usize,
    pub(crate) changes: u64,
    pub(crate) last_dir: Ino,
}

#[derive(Clone, Serialize, Deserialize)]
struct Tombstone {
    /// Lower for a session that ended sooner.
    order: u64,
    session: Session,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sessions {
    /// Boxed, so that the map itself stays in the processor's cache.
    live: BTreeMap<SessionId, Box<Session>>,
    /// Kept so that a client which comes back learns exactly what it lost.
    tombstones: BTreeMap<SessionId, Tombstone>,
    /// The tombstones by their `order`.
    burials: BTreeMap<u64, SessionId>,
    opened_by: BTreeMap<Principal, u32>,
    newest: SessionId,
}

impl Sessions {
    /// `None` at the limit.
    pub(crate) fn open(&mut self, owner: Principal, label: String) -> Option<SessionId> {
        let opened = self.opened_by.get(&owner).copied().unwrap_or(0);
        if self.live.len() >= MAX_SESSIONS || opened >= MAX_SESSIONS_EACH {
            return None;
        }
        self.newest = SessionId(self.newest.0.checked_add(1)?);
        self.opened_by.insert(owner, opened + 1);
        let session = Session {
            owner,
            label,
            saved: Seq(0),
            handed_back: Seq(0),
            fenced_until: None,
            inquired_at: None,
            ranges: Ranges::default(),
            has_asked: false,
            asks: 0,
            parts: 0,
            locks: 0,
            changes: 0,
            last_dir: Ino::ROOT,
        };
        self.live.insert(self.newest, Box::new(session));
        Some(self.newest)
    }

    pub(crate) fn skip_eras(&mut self, eras: u64) {
        let newest = eras.saturating_mul(SESSIONS_SKIPPED).saturating_add(self.newest.0.into());
        self.newest = SessionId(newest.try_into().unwrap_or(u32::MAX));
    }

    /// Turns a live session into a tombstone.
    pub(crate) fn end(&mut self, id: SessionId) -> Option<&Session> {
        let session = self.live.remove(&id)?;
        match self.opened_by.get_mut(&session.owner) {
            Some(opened) if *opened > 1 => *opened -= 1,
            _ => drop(self.opened_by.remove(&session.owner)),
        }
        if self.tombstones.len() >= MAX_TOMBSTONES
            && let Some((_, oldest)) = self.burials.pop_first()
        {
            self.tombstones.remove(&oldest);
        }
        let order = self.burials.last_key_value().map_or(0, |(last, _)| last + 1);
        self.burials.insert(order, id);
        Some(&self.tombstones.entry(id).or_insert(Tombstone { order, session: *session }).session)
    }

    pub(crate) fn forget(&mut self, id: SessionId) -> Option<Session> {
        let Tombstone { order, session } = self.tombstones.remove(&id)?;
        self.burials.remove(&order);
        Some(session)
    }

    /// Whether it was never used, as when a greeting timed out, or sessions are half way to a limit.
    pub(crate) fn is_dispensable(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(|session| {
            !session.has_asked
                || self.live.len() > MAX_SESSIONS / 2
                || self.opened_by.get(&session.owner).is_some_and(|&opened| opened > MAX_SESSIONS_EACH / 2)
        })
    }

    pub(crate) fn is_live(&self, id: SessionId) -> bool {
        self.live.contains_key(&id)
    }

    pub(crate) fn is_fenced(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(|session| session.fenced_until.is_some())
    }

    /// A live session that has not been fenced.
    pub(crate) fn active(&self, id: SessionId) -> Option<&Session> {
        self.get(id).filter(|session| session.fenced_until.is_none())
    }

    /// Whether `id` was opened and is over. Once true, this stays true.
    pub(crate) fn has_ended(&self, id: SessionId) -> bool {
        id <= self.newest && !self.is_live(id)
    }

    /// Changes whenever a session ends, so that tables which drop dead holders lazily know when to look.
    pub(crate) fn ended_count(&self) -> u32 {
        self.newest.0.wrapping_sub(self.live.len() as u32)
    }

    pub(crate) fn get(&self, id: SessionId) -> Option<&Session> {
        self.live.get(&id).map(Box::as_ref)
    }

    pub(crate) fn get_mut(&mut self, id: SessionId) -> Option<&mut Session> {
        self.live.get_mut(&id).map(Box::as_mut)
    }

    pub(crate) fn live_or_ended(&self, id: SessionId) -> Option<&Session> {
        self.get(id).or_else(|| Some(&self.tombstones.get(&id)?.session))
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (SessionId, &Session)> {
        self.live.iter().map(|(&id, session)| (id, &**session))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tombstone_that_is_dropped_is_of_the_session_that_ended_first() {
        let mut sessions = Sessions::default();
        let veteran = sessions.open(Principal(0), String::new()).unwrap();
        let come_and_go = |sessions: &mut Sessions| {
            let id = sessions.open(Principal(0), String::new()).unwrap();
            sessions.end(id);
            id
        };
        let passers_by: Vec<_> = (0..MAX_TOMBSTONES).map(|_| come_and_go(&mut sessions)).collect();
        sessions.forget(passers_by[1]);
        sessions.end(veteran);
        come_and_go(&mut sessions);
        come_and_go(&mut sessions);
        let is_remembered = |id| sessions.live_or_ended(id).is_some();
        assert!(is_remembered(veteran));
        assert_eq!([0, 2, 3].map(|nth| is_remembered(passers_by[nth])), [false, false, true]);
    }
}
