//! Noticing that the entries of a shared directory are handed to this client, one after another.
//!
//! A worker fills each empty directory that a scheduler makes for it, and the scheduler then reads and removes it. Each
//! would ask for the name, the directory and its files in turn, first to read and then to write. So a client that has just
//! filled or removed the last entry that it found says that it is *taking* the next, and gets all that at once.
//! Both can happen to an inode only once, so clients can't go on taking the same one from each other.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Ino, Instant, Place};

const KEPT: usize = 4;
/// A client that waits longer than this may be watching somebody else's work.
const PROMPT: Duration = Duration::from_secs(1);

/// For each of a few directories, the last entry for which a lookup had to ask. The latest first.
#[derive(Default)]
pub(crate) struct Handovers(VecDeque<Sighting>);

struct Sighting {
    place: Place,
    ino: Ino,
    at: Instant,
    was_taken: bool,
}

impl Handovers {
    pub(crate) fn on_found(&mut self, place: &Place, ino: Ino, now: Instant) {
        if self.0.iter().all(|it| it.ino != ino) {
            self.0.retain(|it| it.place.dir != place.dir);
            self.0.truncate(KEPT - 1);
            self.0.push_front(Sighting { place: place.clone(), ino, at: now, was_taken: false });
        }
    }

    /// This client has removed `ino`, or made the first entry in it.
    #[inline]
    pub(crate) fn on_taken(&mut self, ino: Ino, now: Instant) {
        if let Some(sighting) = self.0.iter_mut().find(|it| it.ino == ino) {
            sighting.was_taken |= now.since(sighting.at) <= PROMPT;
        }
    }

    pub(crate) fn is_expected(&self, place: &Place) -> bool {
        self.0.iter().any(|it| it.was_taken && it.place.dir == place.dir && it.place.name != place.name)
    }
}
