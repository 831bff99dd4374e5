//! Which directories are worth moving to another shard.
//!
//! A job's *tree* begins with its *top*: a directory that is empty when this client first writes in it, and that
//! another client made or that is in a shared parent. Moving the top then is cheapest, so that is the rule.
//!
//! But a move is wasted on a directory that is handed on or removed a moment later, and siblings tend to be alike. So after
//! such a one, the next in that parent stays where it is. If its tree proves busy, the parts that are still growing move then.

use std::time::Duration;

use deputy_proto::{Ino, Instant, Kind, probe};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::api::Config;

/// A tree is short-lived if it is wanted by others or removed within this time, before it is busy.
const SHORT_LIFE: Duration = Duration::from_secs(10);
/// With more trees or parents than this, all are forgotten.
const MAX_KNOWN: usize = 1024;
/// How many short-lived trees count in one parent. More than one can be under way at a time.
const MAX_SHORT_LIVED: u32 = 16;

pub(crate) struct Spreading {
    busy_entries: u32,
    /// By their tops.
    trees: FxHashMap<Ino, Tree>,
    /// For some parents, how many of the next tops stay where they are. None is zero.
    short_lived: FxHashMap<Ino, u32>,
    /// The shared directories that this client is to move, each with the inodes in it that are marked as remote.
    requested: FxHashMap<Ino, FxHashSet<Ino>>,
}

struct Tree {
    /// `None` once it has counted as short-lived.
    parent: Option<Ino>,
    began: Instant,
    /// How many entries this client has made in it, and how many it takes before a directory moves.
    entries: u32,
    moves_at: u32,
}

impl Spreading {
    pub(crate) fn new(config: &Config) -> Spreading {
        Spreading {
            busy_entries: config.busy_entries,
            trees: FxHashMap::default(),
            short_lived: FxHashMap::default(),
            requested: FxHashMap::default(),
        }
    }

    pub(crate) fn begin_request(&mut self, dir: Ino) {
        self.requested.entry(dir).or_default();
    }

    pub(crate) fn end_request(&mut self, dir: Ino) {
        self.requested.remove(&dir);
    }

    pub(crate) fn note_remote(&mut self, dir: Ino, inodes: Vec<Ino>) {
        self.requested.entry(dir).and_modify(|remote| remote.extend(inodes));
    }

    pub(crate) fn is_remote(&self, dir: Ino, ino: Ino) -> bool {
        self.requested.get(&dir).is_some_and(|remote| remote.contains(&ino))
    }

    /// `top` is about to get its first entry. It does nothing if that is no news.
    pub(crate) fn begin_tree(&mut self, top: Ino, parent: Ino, now: Instant) {
        if self.trees.contains_key(&top) {
            return;
        }
        if self.trees.len() >= MAX_KNOWN {
            self.trees.clear();
        }
        let short_lived = self.short_lived.remove(&parent);
        self.short_lived.extend(short_lived.filter(|&count| count > 1).map(|count| (parent, count - 1)));
        let moves_at = short_lived.map_or(0, |_| self.busy_entries);
        self.trees.insert(top, Tree { parent: Some(parent), began: now, entries: 0, moves_at });
    }

    /// Whether a directory of the tree, with this many `entries`, should move before it gets one of this `kind`. A new
    /// subdirectory may grow to any size. Files alone must first show that they are many.
    #[inline]
    pub(crate) fn is_due(&self, top: Ino, entries: usize, kind: Kind) -> bool {
        self.trees.get(&top).is_some_and(|tree| {
            let is_growing = kind == Kind::Dir || entries >= self.busy_entries as usize;
            tree.entries >= tree.moves_at
                && (tree.entries == 0 || tree.entries >= self.busy_entries && is_growing)
        })
    }

    /// A directory that was due could not move. Trying costs a flush, so the next try waits until the tree has doubled.
    pub(crate) fn put_off(&mut self, top: Ino) {
        self.trees.entry(top).and_modify(|tree| tree.moves_at = tree.entries.saturating_mul(2).max(1));
    }

    #[inline]
    pub(crate) fn note_entry(&mut self, top: Ino) {
        if let Some(tree) = self.trees.get_mut(&top) {
            tree.entries = tree.entries.saturating_add(1);
        }
    }

    /// Another client wants `dir`, or this one has removed it.
    pub(crate) fn note_end(&mut self, dir: Ino, now: Instant) {
        let is_young =
            |tree: &&mut Tree| tree.entries < self.busy_entries && now.since(tree.began) < SHORT_LIFE;
        let Some(parent) = self.trees.get_mut(&dir).filter(is_young).and_then(|tree| tree.parent.take())
        else {
            return;
        };
        probe::reached("saw a short-lived tree");
        if self.short_lived.len() >= MAX_KNOWN {
            self.short_lived.clear();
        }
        let count = self.short_lived.entry(parent).or_default();
        *count = MAX_SHORT_LIVED.min(*count + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    fn moves_at_once(spreading: &mut Spreading, top: u64, parent: Ino) -> bool {
        spreading.begin_tree(Ino(top), parent, ms(0));
        let is_due = spreading.is_due(Ino(top), 0, Kind::File);
        spreading.note_entry(Ino(top));
        is_due
    }

    #[test]
    fn each_short_lived_tree_keeps_one_later_sibling_in_place() {
        let spreading = &mut Spreading::new(&config());
        assert!(moves_at_once(spreading, 10, DIR));
        (0..2).for_each(|_| spreading.note_end(Ino(10), ms(5)));
        assert!(moves_at_once(spreading, 11, Ino::ROOT));
        assert_eq!([12, 13].map(|top| moves_at_once(spreading, top, DIR)), [false, true]);

        (0..300).for_each(|_| spreading.note_entry(Ino(13)));
        spreading.note_end(Ino(13), ms(5));
        assert!(moves_at_once(spreading, 14, DIR), "the last one was busy");
    }
}
