//! Directories that all actors move into each other at once. A cycle would drop out of the tree, where
//! `fsck` finds it.

use super::actor::{Acting, Step, enter};
use super::calls::Open;
use super::cue::Cue;
use crate::record::{Kind, Name};

const ENOUGH: usize = 3;
/// A walk can meet a moving directory again and again.
const LONGEST_WALK: usize = 12;

impl Acting {
    pub(super) fn move_in_arena(&mut self, round: &Open) -> Step {
        let Some(arena) = enter(&mut self.calls, round, Name::Arena)? else { return Ok(()) };
        // Each directory that was found, with its parent's place in this list and its name there.
        let mut found = vec![(arena, 0, Name::Arena)];
        let mut next = 0;
        while next < found.len().min(LONGEST_WALK) {
            for name in self.calls.list(&found[next].0)?.unwrap_or_default() {
                let child = self.calls.open(&found[next].0, name, Kind::Directory)?;
                found.extend(child.map(|child| (child, next, name)));
            }
            next += 1;
        }
        if found.len() <= ENOUGH {
            let name = self.own_name();
            return self.calls.make(&found[0].0, name, Kind::Directory).map(drop);
        }
        let (moved, parent, name) = &found[self.rng.usize(1..found.len())];
        let (parent, target) = (&found[*parent].0, &found[self.rng.usize(..found.len())].0);
        if parent.ino != target.ino {
            self.cue(Cue::Renaming);
            self.calls.rename((parent, *name), (target, *name), (Kind::Directory, Some(moved.ino)), false)?;
        }
        Ok(())
    }
}
