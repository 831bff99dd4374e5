//! Where this client last saw each directory, whether or not it still holds a right on it.
//!
//! A loss must be traced to the directories above it, and named, at a time when no shard may be there to ask.

use deputy_proto::{Ino, Place};
use rustc_hash::{FxHashMap, FxHashSet};

/// How many directories are remembered besides those that are cached or lead to one that is.
const SPARE_DIRS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Ancestry {
    places: FxHashMap<Ino, Place>,
    /// Those of them, or the root, in which another client was seen changing names while this one held some.
    shared: FxHashSet<Ino>,
    /// How many places the last pruning left.
    kept: usize,
}

impl Ancestry {
    pub(super) fn place_of(&self, dir: Ino) -> Option<&Place> {
        self.places.get(&dir)
    }

    pub(super) fn insert(&mut self, dir: Ino, place: &Place, cached_dirs: impl Iterator<Item = Ino>) {
        if self.places.get(&dir) != Some(place) {
            if self.places.len() >= 2 * self.kept + SPARE_DIRS {
                self.prune(cached_dirs);
            }
            self.places.insert(dir, place.clone());
        }
    }

    pub(super) fn remove(&mut self, dir: Ino) {
        self.places.remove(&dir);
        self.shared.remove(&dir);
    }

    pub(super) fn note_shared(&mut self, dir: Ino) {
        if dir == Ino::ROOT || self.places.contains_key(&dir) {
            self.shared.insert(dir);
        }
    }

    pub(crate) fn is_shared(&self, dir: Ino) -> bool {
        self.shared.contains(&dir)
    }

    /// Keeps only these directories and their ancestors.
    fn prune(&mut self, cached_dirs: impl Iterator<Item = Ino>) {
        let mut all = std::mem::take(&mut self.places);
        for mut dir in cached_dirs {
            while let Some(place) = all.remove(&dir) {
                let above = place.dir;
                self.places.insert(dir, place);
                dir = above;
            }
        }
        self.shared.retain(|dir| !all.contains_key(dir));
        self.kept = self.places.len();
    }
}
