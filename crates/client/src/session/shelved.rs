//! The resident packs that are known to be in the object store by now, so that reading them needs no query.

use deputy_proto::PackId;
use rustc_hash::FxHashSet;

/// Then all are forgotten, which costs a query each.
const MAX_PACKS: usize = 4096;

#[derive(Default)]
pub(crate) struct Shelved(FxHashSet<PackId>);

impl Shelved {
    pub(crate) fn contains(&self, pack: &PackId) -> bool {
        self.0.contains(pack)
    }

    pub(crate) fn insert(&mut self, pack: PackId) {
        if self.0.len() == MAX_PACKS {
            self.0.clear();
        }
        self.0.insert(pack);
    }
}
