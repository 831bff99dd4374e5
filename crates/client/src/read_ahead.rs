//! Asking for more than is needed, when a program seems to be walking a tree.
//!
//! Listing a directory and visiting its entries build up an appetite, and each miss spends half of it. So
//! the reach grows quickly while what was fetched gets used, and what is fetched in vain is never more than
//! a constant times what was not. Removals have an appetite of their own, for rights to write.

use deputy_proto::{Ino, Intent, MAX_REACH, Mode};

use crate::Client;

/// Inodes fetched for each one lately visited.
const EAGERNESS: u32 = 4;
/// How far up a walker is expected to come back.
const MAX_CLIMB: usize = 32;

#[derive(Default)]
pub(crate) struct ReadAhead {
    reading: u32,
    removing: u32,
    /// The inode last reached through a name, and the directory of that name.
    latest: (Ino, Ino),
    /// The directory last listed without a right. It counts as listed if the right comes later.
    glimpsed: Ino,
    /// The directory last listed under a right.
    listed: Ino,
}

impl ReadAhead {
    pub(crate) fn on_listed(&mut self, dir: Ino, entries: usize) {
        self.listed = dir;
        self.on_visited(entries);
    }

    fn on_visited(&mut self, entries: usize) {
        self.reading = self.reading.saturating_add(entries.min(MAX_REACH as usize) as u32).min(MAX_REACH);
    }

    pub(crate) fn on_glimpsed(&mut self, dir: Ino, entries: usize) {
        self.glimpsed = dir;
        self.on_visited(entries);
    }

    pub(crate) fn on_found(&mut self, dir: Ino, ino: Ino) {
        self.on_visited(1);
        self.on_target(dir, ino);
    }

    pub(crate) fn on_target(&mut self, dir: Ino, ino: Ino) {
        self.latest = (ino, dir);
    }

    pub(crate) fn on_removed(&mut self, succeeded: bool) {
        self.removing = (self.removing + u32::from(succeeded)).min(MAX_REACH);
    }
}

impl Client {
    /// A walker may go from a listing straight to a subdirectory, with no lookup. That subdirectory is
    /// then in the directory listed last, or in one above it.
    fn walked_parent(&self, ino: Ino) -> Option<Ino> {
        let above = |dir: &Ino| self.nodes.get(dir)?.parent.filter(|parent| parent != dir);
        let has_entry = |dir: &Ino| {
            let dir = self.nodes.get(dir).and_then(|node| node.dir());
            dir.is_some_and(|dir| {
                dir.entries.iter().take(MAX_REACH as usize).any(|(_, target)| target.ino == ino)
            })
        };
        std::iter::successors(Some(self.read_ahead.listed), above).take(MAX_CLIMB).find(has_entry)
    }

    /// The `also` and `reach` for a question about `ino`. Only directories that were listed count as walked.
    pub(crate) fn plan_read_ahead(&mut self, ino: Ino, intent: &Intent) -> (Vec<Ino>, u32) {
        let glimpsed = self.read_ahead.glimpsed;
        let listed = |ino: Ino| self.nodes.get(&ino)?.dir().filter(|dir| dir.was_listed || ino == glimpsed);
        let (latest, latest_dir) = self.read_ahead.latest;
        let parent =
            self.nodes.get(&ino).and_then(|node| node.parent).or((latest == ino).then_some(latest_dir));
        let parent = parent.or_else(|| if *intent == Intent::List { self.walked_parent(ino) } else { None });
        let siblings = parent.filter(|&parent| parent != ino).and_then(listed);
        let (mode, appetite) = match intent {
            Intent::Change { .. } if listed(ino).is_some() => (Mode::Write, &mut self.read_ahead.removing),
            Intent::Whole(Mode::Write) if siblings.is_some() => (Mode::Write, &mut self.read_ahead.removing),
            Intent::Stat | Intent::List | Intent::Whole(Mode::Read)
                if siblings.is_some() && !self.nodes.contains_key(&ino) =>
            {
                (Mode::Read, &mut self.read_ahead.reading)
            }
            _ => return (Vec::new(), 0),
        };
        let reach = (*appetite * EAGERNESS).min(MAX_REACH);
        *appetite /= 2;
        let later = siblings.into_iter().flat_map(|dir| dir.entries.iter()).map(|(_, target)| target.ino);
        let later = later.skip_while(|&sibling| reach > 0 && sibling != ino).skip(1).take(reach as usize);
        (
            later.filter(|sibling| !self.nodes.get(sibling).is_some_and(|node| node.holds(mode))).collect(),
            reach,
        )
    }
}
