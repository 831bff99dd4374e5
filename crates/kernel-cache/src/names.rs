//! The dentries that the kernel may still use without asking, positive and negative, by directory.
//!
//! The client core knows when each should time out, and may let its right go then with no purge. A name from a late reply
//! outlasts that. It is *stale* from when the right goes, and the kernel must be kept out of its directory until it has been
//! expired or has timed out after all. Both can take long: the thread has to run first.
//!
//! A name whose expiry waits for its directory's lock is *barred* in the same way, so that its right need not wait too.

use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Name};
use rustc_hash::FxHashMap;

use crate::recipients::{Recipient, Serial, TimedName};
use crate::request::SLACK;

#[derive(Default)]
pub(crate) struct Names {
    /// Each with when it should time out. A name may be listed more than once.
    cached: FxHashMap<Ino, Vec<(Name, Instant)>>,
    /// The new names of the renames in progress, one for each waiting thread.
    rename_targets: Vec<(Ino, Name)>,
    late: Vec<LateName>,
}

#[derive(Clone)]
struct LateName {
    name: TimedName,
    /// An invalidation of its directory that begins after this covers it.
    serial: Serial,
    filing: Filing,
    is_stale: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Filing {
    Awaited(Recipient),
    DoneBy(Instant),
}

impl LateName {
    fn may_be_live(&self, now: Instant) -> bool {
        match self.filing {
            Filing::Awaited(_) => true,
            Filing::DoneBy(then) => now < then + self.name.timeout + SLACK,
        }
    }
}

impl Names {
    pub(crate) fn add(&mut self, dir: Ino, name: Name, until: Instant) {
        let names = self.cached.entry(dir).or_default();
        // A create follows a lookup of the same name.
        names.pop_if(|(last, _)| *last == name);
        names.push((name, until));
    }

    /// The kernel will move the old name's timeout to the new one, perhaps after the right has gone back. An
    /// invalidation of the new name waits for the directory's lock, and so for the rename. The name stays listed
    /// however long that takes, since a late reply may renew the old name's timeout meanwhile.
    pub(crate) fn begin_rename(&mut self, dir: Ino, name: Name) {
        if Defence::ListRenamesInProgress.is_on() {
            self.rename_targets.push((dir, name));
        }
    }

    pub(crate) fn end_rename(&mut self, dir: Ino, name: &Name) {
        if let Some(index) = self.rename_targets.iter().position(|(of, target)| (*of, target) == (dir, name))
        {
            self.rename_targets.swap_remove(index);
        }
    }

    /// The names to invalidate in `dir`.
    pub(crate) fn take(&mut self, dir: Ino, now: Instant) -> Vec<Name> {
        let cached = self.cached.remove(&dir).unwrap_or_default().into_iter();
        let cached = cached.filter(|&(_, until)| until > now).map(|(name, _)| name);
        let targets = self.rename_targets.iter().filter(|(of, _)| *of == dir).map(|(_, name)| name);
        let late = self.late.iter().filter(|late| late.name.dir == dir).map(|late| &late.name.name);
        cached.chain(targets.chain(late).cloned()).collect()
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.cached.retain(|_, names| {
            names.retain(|&(_, until)| until > now);
            !names.is_empty()
        });
        self.late.retain(|late| late.may_be_live(now));
    }
}

/// Late names.
impl Names {
    pub(crate) fn add_late(&mut self, name: TimedName, serial: Serial, recipient: Recipient) {
        self.late.push(LateName { name, serial, filing: Filing::Awaited(recipient), is_stale: false });
    }

    /// For a name that is filed, and about to be expired. Its right may go first.
    pub(crate) fn add_barred(&mut self, now: Instant, name: TimedName, serial: Serial) {
        self.late.push(LateName { name, serial, filing: Filing::DoneBy(now), is_stale: false });
    }

    pub(crate) fn filed(&mut self, then: Instant, recipient: Recipient) {
        for late in self.late.iter_mut().filter(|late| late.filing == Filing::Awaited(recipient)) {
            late.filing = Filing::DoneBy(then);
        }
    }

    /// The threads that have yet to file a late name in `dir`.
    pub(crate) fn awaited(&self, dir: Ino) -> impl Iterator<Item = Recipient> {
        self.late.iter().filter_map(move |late| match late.filing {
            Filing::Awaited(recipient) if late.name.dir == dir => Some(recipient),
            _ => None,
        })
    }

    /// A rename may move the dentry at `from` to `to`, and with it whatever is late about it.
    pub(crate) fn carry_late(&mut self, from: (Ino, &Name), to: (Ino, &Name), serial: Serial) {
        let at_source = self.late.iter().filter(|late| (late.name.dir, &late.name.name) == from);
        let carried = at_source.map(|late| {
            let name = TimedName { dir: to.0, name: to.1.clone(), ..late.name };
            LateName { name, serial, ..*late }
        });
        self.late.extend(Vec::from_iter(carried));
    }

    /// A right on `dir` has gone.
    pub(crate) fn mark_stale(&mut self, dir: Ino) {
        self.late.iter_mut().filter(|late| late.name.dir == dir).for_each(|late| late.is_stale = true);
    }

    pub(crate) fn has_stale(&self, now: Instant, dir: Ino) -> bool {
        self.late.iter().any(|late| late.is_stale && late.name.dir == dir && late.may_be_live(now))
    }

    pub(crate) fn is_stale(&self, now: Instant, dir: Ino, name: &Name) -> bool {
        self.late.iter().any(|late| {
            late.is_stale && (late.name.dir, &late.name.name) == (dir, name) && late.may_be_live(now)
        })
    }

    /// An invalidation of `dir` has ended, which began at `serial`.
    pub(crate) fn expired(&mut self, dir: Ino, serial: Serial) {
        self.late.retain(|late| late.name.dir != dir || late.serial > serial);
    }
}
