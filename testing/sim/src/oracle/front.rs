//! A cache in front of one client, like the kernel's, which keeps everything for as long as it may.
//!
//! Nothing needs to read it: whatever it holds could be read at any moment, so it must be true at all.

use std::collections::BTreeMap;

use bytes::Bytes;
use deputy_client::{Call, PurgeId};
use deputy_proto::{Attr, Ino, Place, Target};

use super::broken;
use super::history::Change;
use super::tree::Tree;
use crate::time::Time;

#[derive(Debug, PartialEq)]
pub(crate) enum Fact {
    Entry(Place, Option<Target>),
    Attr(Ino, Attr),
}

impl Fact {
    pub(crate) fn holds(&self, tree: &Tree) -> bool {
        match self {
            Fact::Entry(place, target) => tree.entry(place) == *target,
            Fact::Attr(ino, attr) => tree.get(*ino).is_some_and(|node| node.has(attr)),
        }
    }

    fn has_times_of(&self, dirs: &[Ino]) -> bool {
        matches!(self, Fact::Attr(ino, _) if dirs.contains(ino))
    }
}

#[derive(Debug)]
struct Item {
    fact: Fact,
    expires: Time,
    purges: Vec<PurgeId>,
}

#[derive(Default)]
pub(crate) struct Front {
    items: Vec<Item>,
    /// The contents of files, and the version that vouches for them.
    pages: BTreeMap<Ino, (u64, Bytes)>,
}

impl Front {
    pub(crate) fn keep(&mut self, fact: Fact, expires: Time) {
        self.items.retain(|item| item.fact != fact);
        self.items.push(Item { fact, expires, purges: Vec::new() });
    }

    /// A purge removes only what was there when it was asked for.
    pub(crate) fn begin_purge(&mut self, id: PurgeId, ino: Ino) {
        for item in &mut self.items {
            let (Fact::Entry(Place { dir: about, .. }, _) | Fact::Attr(about, _)) = item.fact;
            item.purges.extend((about == ino).then_some(id));
        }
    }

    pub(crate) fn end_purge(&mut self, id: PurgeId) {
        self.items.retain(|item| !item.purges.contains(&id));
    }

    pub(crate) fn forget(&mut self, ino: Ino) {
        self.pages.remove(&ino);
        self.items.retain(|item| match &item.fact {
            Fact::Entry(place, target) => place.dir != ino && target.is_none_or(|target| target.ino != ino),
            Fact::Attr(about, _) => *about != ino,
        });
    }

    /// This client has changed the tree, through the cache.
    pub(crate) fn follow(&mut self, before: &Tree, after: &Tree, change: &Change) {
        if let Call::Rename { from, to, .. } = &change.op.call {
            // The kernel moves a name with the time that it has left.
            for item in &mut self.items {
                if let Fact::Entry(place, Some(_)) = &mut item.fact
                    && place == from
                {
                    (*place, item.purges) = (to.clone(), Vec::new());
                }
            }
        }
        self.items.retain(|item| item.fact.holds(after) && !item.fact.has_times_of(&change.print.dirs));
        if let Some(ino) = change.print.subject
            && let Some((version, data)) = self.pages.remove(&ino)
            && let (Some(old), Some(new)) = (before.get(ino), after.get(ino))
            && old.data == data
        {
            self.pages.insert(ino, (version, new.data.clone()));
        }
    }

    /// The tree has changed behind the cache's back, and with it the entries of `dirs`.
    pub(crate) fn check(&mut self, now: Time, tree: &Tree, dirs: &[Ino]) {
        self.items.retain(|item| item.expires > now);
        if let Some(stale) = self.items.iter().find(|it| !it.fact.holds(tree) || it.fact.has_times_of(dirs)) {
            broken!(Fresh, "a front cache may still answer {stale:?}");
        }
    }

    /// A file was said to be at `version`, by a call during which it had each of `contents`.
    pub(crate) fn check_version(&mut self, ino: Ino, version: u64, contents: &[&Bytes]) {
        match self.pages.get(&ino) {
            Some((old, data)) if *old == version && !contents.contains(&data) => {
                broken!(Fresh, "the contents of {ino} have changed elsewhere, but its version has not");
            }
            Some((old, _)) if *old == version => {}
            _ if contents.iter().all(|data| *data == contents[0]) => {
                self.pages.insert(ino, (version, contents[0].clone()));
            }
            _ => drop(self.pages.remove(&ino)),
        }
    }
}
