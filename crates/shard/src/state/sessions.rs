//! The sessions of a shard, live and lately ended.
//!
//! A session is *live* until it ends, which is for good. No id is used twice.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Range, RangeInclusive};

use deputy_proto::{EarlyGrantId, Ino, MountKey, Principal, Seq, SessionId};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::numbers::Ranges;
use super::skip::Skip;
use crate::limits::Limits;
use crate::session_map::SessionMap;

/// Each era skips this many ids.
const SESSIONS_SKIPPED: u64 = 1 << 16;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Session {
    owner: Principal,
    label: String,
    saved: Seq,
    handed_back: Seq,
    last_early_grant: EarlyGrantId,
    numbers: Ranges,
    is_used: bool,
    changes: u64,
    last_dir: Ino,
    /// How often it has forfeited its read rights, and whether it has yet to acknowledge the last time.
    forfeits: (u64, bool),
    /// Whether the batch after `saved` has bounced. Until that is saved, gaps in the stream are not the client's fault.
    has_bounced: bool,
}

impl Session {
    pub(crate) fn label(&self) -> &str {
        &self.label
    }

    pub(crate) fn mount(&self) -> MountKey {
        MountKey(FxBuildHasher.hash_one((self.owner.0, &self.label)))
    }

    pub(crate) fn owner(&self) -> Principal {
        self.owner
    }

    pub(crate) fn is_owned_by(&self, who: Principal) -> bool {
        self.owner == who
    }

    /// The watermark: every batch up to here is applied, and none after.
    pub(crate) fn saved(&self) -> Seq {
        self.saved
    }

    /// The same for handbacks.
    pub(super) fn handed_back(&self) -> Seq {
        self.handed_back
    }

    /// The same for early grants.
    pub(crate) fn last_early_grant(&self) -> EarlyGrantId {
        self.last_early_grant
    }

    /// Returns false if it is a repeat.
    pub(super) fn log_early_grant(&mut self, id: EarlyGrantId) -> bool {
        let is_new = id > self.last_early_grant;
        self.last_early_grant = self.last_early_grant.max(id);
        is_new
    }

    /// Whether it has ever had a right, a lock or a number, or sent a batch.
    pub(super) fn is_used(&self) -> bool {
        self.is_used
    }

    /// How many namespace changes it has saved, and where the latest was.
    pub(crate) fn activity(&self) -> (u64, Ino) {
        (self.changes, self.last_dir)
    }

    /// The number of the forfeit that it has yet to acknowledge, if any.
    pub(crate) fn lapse(&self) -> Option<u64> {
        let (number, is_lapsed) = self.forfeits;
        is_lapsed.then_some(number)
    }

    pub(super) fn begin_lapse(&mut self) -> u64 {
        self.forfeits = (self.forfeits.0 + 1, true);
        self.forfeits.0
    }

    pub(super) fn end_lapse(&mut self) {
        self.forfeits.1 = false;
    }

    pub(super) fn numbers(&self) -> &Ranges {
        &self.numbers
    }

    pub(super) fn numbers_mut(&mut self) -> &mut Ranges {
        &mut self.numbers
    }

    pub(super) fn note_used(&mut self) {
        self.is_used = true;
    }

    pub(super) fn has_bounced(&self) -> bool {
        self.has_bounced
    }

    pub(super) fn bounce_batch(&mut self) {
        self.has_bounced = true;
    }

    pub(super) fn save_batch(&mut self, changes: u64, last_dir: Option<Ino>) {
        (self.saved, self.is_used, self.has_bounced) = (self.saved.next(), true, false);
        (self.changes, self.last_dir) = (self.changes + changes, last_dir.unwrap_or(self.last_dir));
    }

    /// Only for one that has just opened.
    pub(super) fn begin_after(&mut self, watermark: Seq) {
        self.saved = watermark;
    }

    pub(super) fn save_handback(&mut self) {
        self.handed_back = self.handed_back.next();
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Tombstone {
    /// Lower for a session that ended sooner.
    order: u64,
    session: Session,
    /// It was evicted for leaving a recall unanswered.
    was_given_up: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sessions {
    /// Boxed, so that the map itself stays in the processor's cache.
    live: SessionMap<Box<Session>>,
    /// Kept so that a client which comes back learns exactly what it lost.
    tombstones: BTreeMap<SessionId, Tombstone>,
    /// The tombstones by their `order`.
    endings: BTreeMap<u64, SessionId>,
    /// How many of `live` each certificate has. None has zero.
    opened_by: BTreeMap<Principal, usize>,
    newest: SessionId,
}

impl Sessions {
    /// `None` at a limit.
    pub(super) fn open(&mut self, owner: Principal, label: String, limits: &Limits) -> Option<SessionId> {
        let opened = self.opened_by.get(&owner).copied().unwrap_or(0);
        if self.live.len() >= limits.sessions || opened >= limits.sessions_per_certificate {
            return None;
        }
        self.newest = SessionId(self.newest.0.checked_add(1)?);
        self.opened_by.insert(owner, opened + 1);
        let (saved, handed_back, numbers, is_used, changes, forfeits, has_bounced) = Default::default();
        let last_dir = Ino::ROOT;
        let session = Session {
            owner,
            label,
            saved,
            handed_back,
            last_early_grant: EarlyGrantId::default(),
            numbers,
            is_used,
            changes,
            last_dir,
            forfeits,
            has_bounced,
        };
        self.live.get_or_insert_with(self.newest, || Box::new(session));
        Some(self.newest)
    }

    pub(super) fn era_reached(&self) -> u64 {
        u64::from(self.newest.0) / SESSIONS_SKIPPED
    }

    /// Returns the ids that it skips.
    pub(super) fn skip(&mut self, skip: Skip) -> RangeInclusive<SessionId> {
        let first = SessionId(self.newest.0.saturating_add(1));
        let newest = skip.of(SESSIONS_SKIPPED).saturating_add(self.newest.0.into());
        self.newest = SessionId(newest.try_into().unwrap_or(u32::MAX));
        first..=self.newest
    }

    /// Turns a live session into a tombstone. Returns whether there was one.
    pub(super) fn end(&mut self, id: SessionId, limits: &Limits) -> bool {
        let Some(session) = self.live.remove(&id) else { return false };
        match self.opened_by.get_mut(&session.owner) {
            Some(opened) if *opened > 1 => *opened -= 1,
            _ => drop(self.opened_by.remove(&session.owner)),
        }
        while self.tombstones.len() >= limits.tombstones
            && let Some((_, oldest)) = self.endings.pop_first()
        {
            self.tombstones.remove(&oldest);
        }
        let order = self.endings.last_key_value().map_or(0, |(last, _)| last + 1);
        self.endings.insert(order, id);
        self.tombstones.insert(id, Tombstone { order, session: *session, was_given_up: false });
        true
    }

    /// The session has just ended, for leaving a recall unanswered.
    pub(super) fn note_given_up(&mut self, id: SessionId) {
        self.tombstones.get_mut(&id).into_iter().for_each(|it| it.was_given_up = true);
    }

    pub(crate) fn was_given_up(&self, id: SessionId) -> bool {
        self.tombstones.get(&id).is_some_and(|it| it.was_given_up)
    }

    /// Drops a tombstone.
    pub(super) fn forget(&mut self, id: SessionId) -> Option<Session> {
        let Tombstone { order, session, .. } = self.tombstones.remove(&id)?;
        self.endings.remove(&order);
        Some(session)
    }

    /// Whether it was never used, as when its `Hello` timed out, or sessions are half way to a limit.
    pub(crate) fn is_dispensable(&self, id: SessionId, limits: &Limits) -> bool {
        self.get(id).is_some_and(|session| {
            !session.is_used
                || self.live.len() > limits.sessions / 2
                || self.opened_by[&session.owner] > limits.sessions_per_certificate / 2
        })
    }

    pub(crate) fn is_at_a_limit(&self, limits: &Limits) -> bool {
        self.live.len() >= limits.sessions
            || self.opened_by.values().any(|&opened| opened >= limits.sessions_per_certificate)
    }

    pub(crate) fn has_any_of(&self, owner: Principal) -> bool {
        self.opened_by.contains_key(&owner)
    }

    pub(crate) fn is_live(&self, id: SessionId) -> bool {
        self.live.get(&id).is_some()
    }

    pub(crate) fn is_lapsed(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(|session| session.lapse().is_some())
    }

    /// Whether its read rights count: it is live, and not lapsed.
    pub(super) fn may_read(&self, id: SessionId) -> bool {
        self.get(id).is_some_and(|session| session.lapse().is_none())
    }

    /// Whether `id` was opened and is over. Once true, this stays true.
    pub(super) fn has_ended(&self, id: SessionId) -> bool {
        id <= self.newest && !self.is_live(id)
    }

    pub(super) fn is_yet_to_open(&self, id: SessionId) -> bool {
        id > self.newest
    }

    /// Changes whenever a session ends, so that tables which drop dead holders lazily know when to look.
    pub(super) fn ended_count(&self) -> u32 {
        self.newest.0.wrapping_sub(self.live.len() as u32)
    }

    pub(crate) fn get(&self, id: SessionId) -> Option<&Session> {
        self.live.get(&id).map(Box::as_ref)
    }

    pub(super) fn get_mut(&mut self, id: SessionId) -> Option<&mut Session> {
        self.live.get_mut(&id).map(Box::as_mut)
    }

    pub(crate) fn live_or_ended(&self, id: SessionId) -> Option<&Session> {
        self.get(id).or_else(|| Some(&self.tombstones.get(&id)?.session))
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (SessionId, &Session)> {
        self.live.iter().map(|(&id, session)| (id, &**session))
    }

    /// The live session that has been granted `ino`, and has not used it.
    pub(crate) fn yet_to_spend(&self, ino: Ino) -> Option<SessionId> {
        let has_it = |session: &Session| session.numbers.to_vec().iter().any(|range| range.contains(&ino));
        self.iter().find(|(_, session)| has_it(session)).map(|(id, _)| id)
    }

    /// The inode numbers that live sessions have been granted and have not used.
    pub(super) fn unspent_numbers(&self) -> impl Iterator<Item = Range<Ino>> {
        self.live.iter().flat_map(|(_, session)| session.numbers.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tombstone_that_is_dropped_is_of_the_session_that_ended_first() {
        let (mut sessions, limits) = (Sessions::default(), Limits { tombstones: 8, ..Limits::default() });
        let veteran = sessions.open(Principal(0), String::new(), &limits).unwrap();
        let come_and_go = |sessions: &mut Sessions| {
            let id = sessions.open(Principal(0), String::new(), &limits).unwrap();
            sessions.end(id, &limits);
            id
        };
        let passers_by: Vec<_> = (0..limits.tombstones).map(|_| come_and_go(&mut sessions)).collect();
        sessions.forget(passers_by[1]);
        sessions.end(veteran, &limits);
        come_and_go(&mut sessions);
        come_and_go(&mut sessions);
        let is_remembered = |id| sessions.live_or_ended(id).is_some();
        assert!(is_remembered(veteran));
        assert_eq!([0, 2, 3].map(|nth| is_remembered(passers_by[nth])), [false, false, true]);
    }

    #[test]
    fn one_certificate_cannot_take_every_session() {
        let (mut sessions, limits) =
            (Sessions::default(), Limits { sessions_per_certificate: 1, ..Limits::default() });
        let mut open = |who| sessions.open(Principal(who), String::new(), &limits);
        assert_eq!([open(1), open(1), open(2)], [Some(SessionId(1)), None, Some(SessionId(2))]);
        assert!(sessions.is_at_a_limit(&limits));
        [1, 2].into_iter().for_each(|id| _ = sessions.end(SessionId(id), &limits));
        assert!(!sessions.is_at_a_limit(&limits));
        assert_eq!(sessions.open(Principal(1), String::new(), &limits), Some(SessionId(3)));
    }
}
