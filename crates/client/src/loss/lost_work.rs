//! What was in the unsaved end of a stream.

use deputy_namespace::{Effect, effects};
use deputy_proto::{Change, Ino, Place, Record};
use rustc_hash::FxHashSet;

use crate::cache::{Cache, Node};
use crate::handles::Descriptor;
use crate::stream::{Unsaved, Within};

/// How many lost paths an eviction names.
const PATHS_NAMED: usize = 50;

#[derive(Default)]
pub(crate) struct LostWork {
    /// The names that were changed.
    places: Vec<Place>,
    /// The inodes that those names pointed to, before or after.
    named: Vec<Ino>,
    /// Those of them that were new.
    created: FxHashSet<Ino>,
    /// The inodes whose attributes or contents were changed.
    updated: Vec<Ino>,
    records: u64,
}

impl LostWork {
    pub(crate) fn new(unsaved: Unsaved) -> LostWork {
        let mut lost = LostWork::default();
        unsaved.records.iter().for_each(|record| lost.add_record(record));
        lost.updated.extend(unsaved.modified);
        lost.records = lost.records.max(lost.updated.len() as u64);
        lost
    }

    fn add_record(&mut self, record: &Record) {
        match record {
            Record::Create { place, target, .. } => {
                self.places.push(place.clone());
                self.named.push(target.ino);
                self.created.insert(target.ino);
            }
            Record::Update { ino, .. } => self.updated.push(*ino),
            Record::Part(Change::Relocate { .. }, _) => return,
            Record::Change(change) | Record::Part(change, _) => {
                effects(change).for_each(|effect| match effect {
                    Effect::Entry { place, .. } => self.places.push(place.clone()),
                    _ => self.named.push(effect.subject()),
                })
            }
            _ => return,
        }
        self.records += 1;
    }

    pub(crate) fn records(&self) -> u64 {
        self.records
    }

    /// Stores through a mapping of `ino`.
    pub(crate) fn stores(ino: Ino) -> LostWork {
        LostWork { updated: vec![ino], records: 1, ..LostWork::default() }
    }

    /// Tells which descriptors' `fsync` would have saved some of it. A change to an inode counts in each directory that names
    /// it, and so in all if those are not known. Call while the session's inodes are still cached.
    pub(crate) fn hits(&self, cache: &Cache) -> impl Fn(&Descriptor) -> bool + use<> {
        let named = FxHashSet::from_iter(self.named.iter().copied());
        let mut inodes = FxHashSet::from_iter(self.places.iter().map(|place| place.dir));
        let mut hits_all_dirs = false;
        for &ino in &self.updated {
            inodes.insert(ino);
            match cache.get(ino).map(Node::within) {
                Some(Some(Within::Dir(dir))) => _ = inodes.insert(dir),
                // If it had a name when it was changed, the removal of that is lost too.
                Some(None) => {}
                _ => hits_all_dirs = true,
            }
        }
        move |it| inodes.contains(&it.ino) || named.contains(&it.ino) || it.is_dir && hits_all_dirs
    }

    /// The first few of its paths and those of `unlocked`, to show to the user.
    pub(crate) fn paths(&self, cache: &Cache, unlocked: &FxHashSet<Ino>) -> Vec<String> {
        let (mut places, mut inodes) = (FxHashSet::default(), self.created.clone());
        let named = self.places.iter().filter(|place| places.insert((place.dir, &place.name)));
        let named = named.map(|place| format!("{}/{}", cache.path_of(place.dir), place.name));
        let others = self.updated.iter().chain(unlocked).filter(|&&ino| inodes.insert(ino));
        named.chain(others.map(|&ino| cache.path_of(ino))).take(PATHS_NAMED).collect()
    }
}
