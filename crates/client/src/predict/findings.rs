//! What the latest lookups that had to ask have found. A kernel looks a name up just before it opens, removes or replaces it,
//! so this tells what else such a call will need, and whether the next lookup in a directory is for an `open`.

use std::collections::VecDeque;

use deputy_proto::{Ino, Place};

const KEPT: usize = 8;

/// The latest first.
#[derive(Default)]
pub(crate) struct Findings(VecDeque<Finding>);

struct Finding {
    place: Place,
    ino: Ino,
    was_opened: bool,
}

impl Findings {
    pub(crate) fn on_found(&mut self, place: &Place, ino: Ino) {
        // A kernel that had another inode under the name asks twice.
        if self.0.front().is_none_or(|last| (&last.place, last.ino) != (place, ino)) {
            self.0.truncate(KEPT - 1);
            self.0.push_front(Finding { place: place.clone(), ino, was_opened: false });
        }
    }

    pub(crate) fn on_opened(&mut self, ino: Ino) {
        self.0.iter_mut().filter(|it| it.ino == ino).for_each(|it| it.was_opened = true);
    }

    pub(crate) fn at(&self, place: &Place) -> Option<Ino> {
        self.0.iter().find(|it| it.place == *place).map(|it| it.ino)
    }

    /// Whether the last one in `dir` was opened.
    pub(crate) fn expects_open_in(&self, dir: Ino) -> bool {
        self.0.iter().find(|it| it.place.dir == dir).is_some_and(|it| it.was_opened)
    }
}
