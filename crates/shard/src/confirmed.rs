//! The shared packs that the store has confirmed to the server that wrote them, and that are not retired.
//!
//! Any other may be listed, and read, and then vanish. So no index sends anybody to it. A pack whose confirmation
//! missed the log only stays with the files that it has.

use std::collections::BTreeSet;

use deputy_proto::{PackId, Retired};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ConfirmedPacks {
    /// Leaders of format 6 logged none. All packs of those up to this one count.
    last_silent_leader: u64,
    packs: BTreeSet<PackId>,
}

impl ConfirmedPacks {
    pub(crate) fn contains(&self, pack: PackId) -> bool {
        u64::from(pack.session.0) <= self.last_silent_leader || self.packs.contains(&pack)
    }

    /// Those of format 6 are left out. They have no signature, so they take no new files anyway.
    pub(crate) fn logged(&self) -> impl Iterator<Item = PackId> {
        self.packs.iter().copied()
    }

    pub(crate) fn include_all_of(&mut self, last_silent_leader: u64) {
        self.last_silent_leader = last_silent_leader;
    }

    pub(crate) fn insert(&mut self, pack: PackId) {
        self.packs.insert(pack);
    }

    pub(crate) fn forget(&mut self, retired: &Retired) {
        self.packs.retain(|&pack| !retired.contains(pack));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_packs_of_format_6_count_with_no_entry_and_later_ones_until_they_are_retired() {
        let mut confirmed = ConfirmedPacks::default();
        confirmed.include_all_of(3);
        (0..2).for_each(|number| confirmed.insert(PackId::shared(4, number)));
        confirmed.forget(&Retired::all_before(PackId::shared(4, 1), []));
        let packs = [(3, 9), (4, 0), (4, 1), (4, 2)].map(|(leader, number)| PackId::shared(leader, number));
        assert_eq!(packs.map(|pack| confirmed.contains(pack)), [true, false, true, false]);
    }
}
