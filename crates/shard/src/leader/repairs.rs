//! Repairs that wait for clients to give their inodes back. No right on those is granted meanwhile.

use std::collections::BTreeMap;

use deputy_proto::Ino;

use crate::entry::Repair;
use crate::state::State;

#[derive(Default)]
pub(super) struct Repairs {
    waiting: BTreeMap<Ino, Vec<Repair>>,
}

impl Repairs {
    pub(super) fn push(&mut self, repair: Repair) {
        self.waiting.entry(repair.subject()).or_default().push(repair);
    }

    pub(super) fn concern(&self, ino: Ino) -> bool {
        self.waiting.contains_key(&ino)
    }

    pub(super) fn inodes(&self) -> Vec<Ino> {
        self.waiting.keys().copied().collect()
    }

    /// They must go to the log ahead of any later grant.
    pub(super) fn take_ready(&mut self, state: &State) -> Vec<Repair> {
        let ready = self.waiting.extract_if(.., |&ino, _| state.users_of(ino).is_empty());
        ready.flat_map(|(_, repairs)| repairs).collect()
    }
}
