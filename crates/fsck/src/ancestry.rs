//! Following parents upwards, visiting each directory once however many walks pass through it.

use deputy_proto::Ino;
use rustc_hash::FxHashMap;

pub(crate) struct Ancestry<P> {
    parent_of: P,
    /// `None` while a walk is passing through, and for good if that leads into a cycle.
    tops: FxHashMap<Ino, Option<Ino>>,
    /// One directory of each cycle met so far.
    pub(crate) cycles: Vec<Ino>,
}

impl<P: Fn(Ino) -> Option<Ino>> Ancestry<P> {
    pub(crate) fn new(parent_of: P) -> Ancestry<P> {
        Ancestry { parent_of, tops: FxHashMap::default(), cycles: Vec::new() }
    }

    /// The first directory from `dir` upwards that has no parent, unless there is a cycle on the way.
    pub(crate) fn top(&mut self, mut dir: Ino) -> Option<Ino> {
        let mut path = Vec::new();
        let top = loop {
            if let Some(&known) = self.tops.get(&dir) {
                if known.is_none() && path.contains(&dir) {
                    self.cycles.push(dir);
                }
                break known;
            }
            let Some(parent) = (self.parent_of)(dir) else { break Some(dir) };
            self.tops.insert(dir, None);
            path.push(std::mem::replace(&mut dir, parent));
        };
        self.tops.extend(path.into_iter().map(|dir| (dir, top)));
        top
    }
}
