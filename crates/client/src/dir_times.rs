//! A directory's times, which programs compare to learn whether its entries have changed.
//!
//! Two `stat`s with a change between them never show the same mtime, whatever the clients' clocks say:
//!
//! - While names in a directory are held for writing, its true times are not known without a word with every
//!   writer. Whoever does not hold all of it then shows the present, and never the same one twice.
//! - Each change is stamped later than the times that came with the right to make it.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Attr, Ino, Timestamp};

use crate::Client;
use crate::node::Node;

/// How long a directory counts as being changed before the shard is asked again. Asking is what brings its true
/// times back.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The least difference between two times. Python compares them as floats, which can't tell nanoseconds apart.
const STEP_NANOS: i64 = 1000;
const MAX_EXTRA_NANOS: u128 = 1_000_000;

impl Client {
    /// Somebody, perhaps this client, may be changing names in `dir`.
    pub(crate) fn note_changing(&mut self, dir: Ino) {
        if let Some(dir) = self.nodes.get_mut(&dir).and_then(|node| node.dir_mut()) {
            dir.changing_until = self.now.instant + RECHECK_INTERVAL;
        }
    }

    /// What to show of a directory that may be changing. To `find` and its like, one link means an unknown number.
    pub(crate) fn at_present(&mut self, attr: Attr) -> Attr {
        if attr.nlink == 0 || probe::planted(Bug::StaleDirTimes) {
            return attr;
        }
        self.present = self.now.wall.max(after(self.present));
        Attr { nlink: 1, mtime: self.present, ctime: self.present, ..attr }
    }

    /// The time for a change of entries in these held directories.
    pub(crate) fn stamp(&self, dirs: &[Ino]) -> Timestamp {
        dirs.iter().map(|dir| self.next_time(&self.nodes[dir])).fold(self.now.wall, Timestamp::max)
    }

    fn next_time(&self, dir: &Node) -> Timestamp {
        let earliest = after(dir.attr.ctime);
        if earliest <= self.now.wall {
            return self.now.wall;
        }
        // A faster clock stamped the last change. With a fixed step, a change that an eviction loses would have the
        // same time as the one that takes its place. This one varies, and is small enough for the clock to catch up.
        let pause = self.now.instant.since(dir.changed_at).as_nanos() / 2 % MAX_EXTRA_NANOS;
        Timestamp(earliest.0.saturating_add(pause as i64))
    }
}

/// The time of a directory with this client's unsaved changes, the last made at `own`. It is never the shard's time,
/// which stands for the directory without them, and will again if they are lost.
pub(crate) fn with_unsaved_changes(own: Timestamp, saved: Timestamp) -> Timestamp {
    own.max(Timestamp(saved.0.saturating_add(STEP_NANOS / 2)))
}

fn after(time: Timestamp) -> Timestamp {
    Timestamp(time.0.saturating_add(STEP_NANOS))
}
