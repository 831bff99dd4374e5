//! Where this client last saw each directory, whether or not it still holds a right on it.
//!
//! A loss must be traced to the directories above it, and named, at a time when no shard may be there to ask.

use deputy_proto::{Ino, Kind, Place, Target};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Client;
use crate::nodes::Nodes;

/// How many directories are remembered besides those that are cached or lead to one that is.
const SPARE_DIRS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Lineage {
    places: FxHashMap<Ino, Place>,
    /// Those in which another client has been seen changing names while this one held some.
    shared: FxHashSet<Ino>,
    /// How many places the last pruning left.
    kept: usize,
}

impl Lineage {
    pub(crate) fn note_shared(&mut self, dir: Ino) {
        if dir == Ino::ROOT || self.places.contains_key(&dir) {
            self.shared.insert(dir);
        }
    }

    pub(crate) fn is_shared(&self, dir: Ino) -> bool {
        self.shared.contains(&dir)
    }

    pub(crate) fn forget(&mut self, dir: Ino) {
        self.places.remove(&dir);
        self.shared.remove(&dir);
    }

    fn prune(&mut self, nodes: &Nodes) {
        let mut all = std::mem::take(&mut self.places);
        for mut dir in nodes.iter().filter(|(_, node)| node.is_dir()).map(|(&dir, _)| dir) {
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

impl Client {
    /// `target` has been found or put at `place`.
    pub(crate) fn note_place(&mut self, place: &Place, target: Target) {
        let lineage = &mut self.lineage;
        if target.kind == Kind::Dir && lineage.places.get(&target.ino) != Some(place) {
            if lineage.places.len() >= 2 * lineage.kept + SPARE_DIRS {
                lineage.prune(&self.nodes);
            }
            lineage.places.insert(target.ino, place.clone());
        }
    }

    pub(crate) fn parent_of(&self, ino: Ino) -> Option<Ino> {
        let cached = self.nodes.get(&ino).and_then(|node| node.parent);
        cached.or_else(|| Some(self.lineage.places.get(&ino)?.dir))
    }

    /// As much of an inode's path as is known. The root's is empty.
    pub(crate) fn path_of(&self, mut ino: Ino) -> String {
        let mut path = String::new();
        while ino != Ino::ROOT && path.len() < deputy_proto::MAX_LINK_BYTES {
            let Some(parent) = self.parent_of(ino) else { return format!("<inode {ino}>{path}") };
            let name = self.name_in(parent, ino).map_or_else(|| format!("<inode {ino}>"), printable);
            (path, ino) = (format!("/{name}{path}"), parent);
        }
        path
    }

    fn name_in(&self, dir: Ino, ino: Ino) -> Option<&[u8]> {
        let seen = self.lineage.places.get(&ino).filter(|place| place.dir == dir);
        seen.map(|place| &place.name[..]).or_else(|| {
            let entries = &self.nodes.get(&dir)?.dir()?.entries;
            entries.iter().find(|(_, target)| target.ino == ino).map(|(name, _)| name)
        })
    }
}

pub(crate) fn printable(name: &[u8]) -> String {
    name.escape_ascii().to_string()
}
