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
    /// A checkpoint has these row by row.
    #[serde(skip)]
    watches: Watches,
}

/// The pins whose sessions [watch](deputy_proto::Record::Watch) their files, in both orders.
#[derive(Clone, Default)]
struct Watches {
    by_file: BTreeSet<(Ino, SessionId)>,
    by_session: BTreeSet<(SessionId, Ino)>,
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
        self.set_watch(ino, session, false);
    }

    /// It takes a pin to begin one.
    pub(crate) fn set_watch(&mut self, ino: Ino, session: SessionId, is_watching: bool) {
        let Watches { by_file, by_session } = &mut self.watches;
        if is_watching && self.modes.contains_key(&(ino, session)) {
            by_file.insert((ino, session));
            by_session.insert((session, ino));
        } else {
            by_file.remove(&(ino, session));
            by_session.remove(&(session, ino));
        }
    }

    pub(crate) fn watches(&self) -> impl Iterator<Item = (Ino, SessionId)> {
        self.watches.by_file.iter().copied()
    }

    pub(crate) fn is_watching(&self, ino: Ino, session: SessionId) -> bool {
        self.watches.by_file.contains(&(ino, session))
    }

    /// The sessions other than `asker` that watch `ino`.
    pub(crate) fn other_watchers(&self, ino: Ino, asker: SessionId) -> impl Iterator<Item = SessionId> {
        self.watches.by_file.range(all_on(ino)).map(|&(_, it)| it).filter(move |&it| it != asker)
    }

    pub(crate) fn watched_by(&self, session: SessionId) -> impl Iterator<Item = Ino> {
        self.watches.by_session.range((session, Ino(0))..=(session, Ino(u64::MAX))).map(|&(_, ino)| ino)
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
        for ino in Vec::from_iter(self.watched_by(session)) {
            self.set_watch(ino, session, false);
        }
        self.modes.retain(|&(_, holder), _| holder != session);
        self.drop_presumed(session);
    }
}

fn all_on(ino: Ino) -> RangeInclusive<(Ino, SessionId)> {
    (ino, SessionId(0))..=(ino, SessionId(u32::MAX))
}
