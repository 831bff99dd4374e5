//! Files that are open in a session which may hold no right on them, and in what modes.
//!
//! Clients enforce the modes among themselves. The shard only passes them on, with each grant.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use deputy_proto::{Ino, OpenMode, SessionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Pins {
    modes: BTreeMap<(Ino, SessionId), OpenMode>,
    /// Files whose rights were taken from a lapsed session, and which it may have open.
    presumed: BTreeSet<(Ino, SessionId)>,
}

impl Pins {
    pub(crate) fn len(&self) -> usize {
        self.modes.len() + self.presumed.len()
    }

    /// Whether `ino` must outlive its last name.
    pub(crate) fn keep(&self, ino: Ino) -> bool {
        self.on(ino).next().is_some() || self.presumed.range(all_on(ino)).next().is_some()
    }

    pub(crate) fn mode(&self, ino: Ino, session: SessionId) -> OpenMode {
        self.modes.get(&(ino, session)).copied().unwrap_or_default()
    }

    pub(crate) fn on(&self, ino: Ino) -> impl Iterator<Item = (SessionId, OpenMode)> {
        self.modes.range(all_on(ino)).map(|(&(_, holder), &mode)| (holder, mode))
    }

    /// How the sessions other than `asker` have `ino` open.
    pub(crate) fn elsewhere(&self, ino: Ino, asker: SessionId) -> OpenMode {
        let others = self.on(ino).filter(|&(holder, _)| holder != asker);
        others.fold(OpenMode::READ, |all, (_, mode)| all.union(mode))
    }

    /// Whether `session` has pinned `ino` in at least `mode`.
    pub(crate) fn covers(&self, ino: Ino, session: SessionId, mode: OpenMode) -> bool {
        self.modes.get(&(ino, session)).is_some_and(|&pinned| pinned.union(mode) == pinned)
    }

    pub(crate) fn set(&mut self, ino: Ino, session: SessionId, mode: OpenMode) {
        self.modes.insert((ino, session), mode);
    }

    pub(crate) fn remove(&mut self, ino: Ino, session: SessionId) {
        self.modes.remove(&(ino, session));
    }

    /// From now on only those of the session's pins that are for writing exclude anybody.
    pub(crate) fn forfeit_modes(&mut self, session: SessionId) {
        let own = self.modes.iter_mut().filter(|((_, holder), mode)| *holder == session && !mode.writes);
        own.for_each(|(_, mode)| *mode = OpenMode::READ);
    }

    pub(crate) fn presume(&mut self, ino: Ino, session: SessionId) {
        self.presumed.insert((ino, session));
    }

    pub(crate) fn drop_presumed(&mut self, session: SessionId) {
        self.presumed.retain(|&(_, holder)| holder != session);
    }

    pub(crate) fn drop_session(&mut self, session: SessionId) {
        self.modes.retain(|&(_, holder), _| holder != session);
        self.drop_presumed(session);
    }
}

fn all_on(ino: Ino) -> RangeInclusive<(Ino, SessionId)> {
    (ino, SessionId(0))..=(ino, SessionId(u32::MAX))
}
