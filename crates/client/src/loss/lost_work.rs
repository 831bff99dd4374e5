//! What was in the unsaved end of a stream.

use deputy_namespace::{Effect, effects};
use deputy_proto::{Change, Ino, Place, Record};
use rustc_hash::FxHashSet;

use crate::cache::Cache;
use crate::stream::Unsaved;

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

    pub(crate) fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.named.iter().chain(&self.updated).copied()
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
