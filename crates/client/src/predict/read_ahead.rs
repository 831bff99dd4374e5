//! Asking for more rights than are needed, when a program seems to be walking a tree.
//!
//! Listing a directory and visiting its entries widen the read-ahead window, and each miss halves it. So it grows
//! quickly while what was fetched gets used, and what is fetched in vain is never more than a constant times what
//! was not. Removals have a window of their own, for rights to write.

use deputy_proto::{Ino, Intent, MAX_PREFETCH, Mode};

use crate::cache::{Cache, Dir};

/// Inodes fetched for each one in the window.
const FETCH_FACTOR: u32 = 4;
/// How far up a walker is expected to come back.
const MAX_CLIMB: usize = 32;

#[derive(Default)]
pub(crate) struct ReadAhead {
    read_window: u32,
    remove_window: u32,
    /// The inode last reached through a name, and the directory of that name.
    last_reached: (Ino, Ino),
    /// The directory last listed from a glimpse. It counts as listed if a right on it comes later.
    last_glimpsed: Ino,
    /// The directory last listed under a right.
    last_listed: Ino,
}

impl ReadAhead {
    pub(crate) fn on_listed(&mut self, dir: Ino, entries: usize) {
        self.last_listed = dir;
        self.on_visited(entries);
    }

    pub(crate) fn on_glimpsed(&mut self, dir: Ino, entries: usize) {
        self.last_glimpsed = dir;
        self.on_visited(entries);
    }

    pub(crate) fn on_found(&mut self, dir: Ino, ino: Ino) {
        self.on_reached(dir, ino);
        self.on_visited(1);
    }

    pub(crate) fn on_reached(&mut self, dir: Ino, ino: Ino) {
        self.last_reached = (ino, dir);
    }

    pub(crate) fn on_removed(&mut self) {
        self.remove_window = (self.remove_window + 1).min(MAX_PREFETCH);
    }

    fn on_visited(&mut self, entries: usize) {
        self.read_window = (self.read_window + entries.min(MAX_PREFETCH as usize) as u32).min(MAX_PREFETCH);
    }

    /// The `also` and `reach` for a query about `ino`. Only directories that were listed count as being walked.
    pub(crate) fn plan(&mut self, cache: &Cache, ino: Ino, intent: &Intent) -> (Vec<Ino>, u32) {
        let siblings = self.parent_of(cache, ino, intent).and_then(|parent| self.if_listed(cache, parent));
        let (mode, window) = match intent {
            Intent::Change { .. } if self.if_listed(cache, ino).is_some() => {
                (Mode::Write, &mut self.remove_window)
            }
            Intent::Whole(Mode::Write) if siblings.is_some() => (Mode::Write, &mut self.remove_window),
            Intent::Stat | Intent::List | Intent::Whole(Mode::Read)
                if siblings.is_some() && !cache.contains(ino) =>
            {
                (Mode::Read, &mut self.read_window)
            }
            _ => return (Vec::new(), 0),
        };
        let prefetch = (*window * FETCH_FACTOR).min(MAX_PREFETCH);
        *window /= 2;
        let all = siblings.into_iter().flat_map(|dir| dir.entries().iter()).map(|(_, target)| target.ino);
        let later = all.skip_while(|&sibling| prefetch > 0 && sibling != ino).skip(1).take(prefetch as usize);
        (
            later.filter(|&sibling| !cache.get(sibling).is_some_and(|node| node.holds(mode))).collect(),
            prefetch,
        )
    }

    fn if_listed<'a>(&self, cache: &'a Cache, ino: Ino) -> Option<&'a Dir> {
        cache.get(ino)?.dir().filter(|dir| dir.was_listed() || ino == self.last_glimpsed)
    }

    fn parent_of(&self, cache: &Cache, ino: Ino, intent: &Intent) -> Option<Ino> {
        let (reached, reached_from) = self.last_reached;
        let parent =
            cache.get(ino).and_then(|node| node.parent()).or((reached == ino).then_some(reached_from));
        let walked = || if *intent == Intent::List { self.walked_parent(cache, ino) } else { None };
        parent.or_else(walked).filter(|&parent| parent != ino)
    }

    /// A walker may go from a listing straight to a subdirectory, with no lookup. That subdirectory is
    /// then in the directory listed last, or in one above it.
    fn walked_parent(&self, cache: &Cache, ino: Ino) -> Option<Ino> {
        let above = |&dir: &Ino| cache.get(dir)?.parent().filter(|&parent| parent != dir);
        let has_entry = |&dir: &Ino| {
            let entries =
                cache.get(dir).and_then(|node| node.dir()).into_iter().flat_map(|dir| dir.entries().iter());
            entries.take(MAX_PREFETCH as usize).any(|(_, target)| target.ino == ino)
        };
        std::iter::successors(Some(self.last_listed), above).take(MAX_CLIMB).find(has_entry)
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::Span;

    use super::*;
    use crate::fixtures::*;

    #[test]
    fn only_a_listing_starts_it_and_each_miss_halves_it() {
        let mut rig = Rig::holding(dir_grant(Mode::Read, Span::Whole, &["a"]));
        let (cache, mut read_ahead) = (rig.writeback().cache, ReadAhead::default());
        read_ahead.on_found(DIR, FILE);
        assert_eq!(read_ahead.plan(cache, FILE, &Intent::Stat).1, 0);

        cache.node_mut(DIR).list().unwrap();
        read_ahead.on_listed(DIR, 7);
        assert_eq!([(); 3].map(|()| read_ahead.plan(cache, FILE, &Intent::Stat).1), [32, 16, 8]);
    }
}
