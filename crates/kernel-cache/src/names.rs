//! The dentries that the kernel may still use without asking, positive and negative, by directory.

use deputy_proto::probe::Defence;
use deputy_proto::{Ino, Instant, Name};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Names {
    /// Each with when it times out. A name may be listed more than once.
    cached: FxHashMap<Ino, Vec<(Name, Instant)>>,
    /// The new names of the renames in progress, one for each waiting thread.
    rename_targets: Vec<(Ino, Name)>,
    /// Directories that may have a stale dentry until then, because a reply was late.
    stale_until: FxHashMap<Ino, Instant>,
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
    /// however long that takes, since another thread may renew the old name's timeout meanwhile.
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
        let targets = self.rename_targets.iter().filter(|(of, _)| *of == dir);
        cached.chain(targets.map(|(_, name)| name.clone())).collect()
    }

    pub(crate) fn mark_stale(&mut self, dir: Ino, until: Instant) {
        self.stale_until.insert(dir, until);
    }

    pub(crate) fn may_be_stale(&self, dir: Ino, now: Instant) -> bool {
        self.stale_until.get(&dir).is_some_and(|&until| until > now)
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.cached.retain(|_, names| {
            names.retain(|&(_, until)| until > now);
            !names.is_empty()
        });
        self.stale_until.retain(|_, until| *until > now);
    }
}
