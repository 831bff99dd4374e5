//! Files that are open in a session which may hold no right on them, and in what modes.
//!
//! Clients enforce the modes among themselves. The shard only passes them on, with each grant.

use std::collections::BTreeMap;

use deputy_proto::{Ino, OpenMode, SessionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Pins(BTreeMap<(Ino, SessionId), OpenMode>);

impl Pins {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn on(&self, ino: Ino) -> impl Iterator<Item = (SessionId, OpenMode)> {
        let pins = self.0.range((ino, SessionId(0))..=(ino, SessionId(u32::MAX)));
        pins.map(|(&(_, holder), &mode)| (holder, mode))
    }

    /// How the sessions other than `asker` have `ino` open.
    pub(crate) fn elsewhere(&self, ino: Ino, asker: SessionId) -> OpenMode {
        let others = self.on(ino).filter(|&(holder, _)| holder != asker);
        others.fold(OpenMode::READ, |all, (_, mode)| all.union(mode))
    }

    /// Whether `session` has pinned `ino` in at least `mode`.
    pub(crate) fn covers(&self, ino: Ino, session: SessionId, mode: OpenMode) -> bool {
        self.0.get(&(ino, session)).is_some_and(|&pinned| pinned.union(mode) == pinned)
    }

    pub(crate) fn set(&mut self, ino: Ino, session: SessionId, mode: OpenMode) {
        self.0.insert((ino, session), mode);
    }

    pub(crate) fn remove(&mut self, ino: Ino, session: SessionId) {
        self.0.remove(&(ino, session));
    }

    pub(crate) fn drop_session(&mut self, session: SessionId) {
        self.0.retain(|&(_, holder), _| holder != session);
    }
}
