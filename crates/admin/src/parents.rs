//! Leaving each directory with one name, in its parent, after an override has given up one shard's part of its move.
//!
//! A directory is *rooted* if parents lead from it to the root, each with a name for the one below. No such way is ever cut,
//! and a directory gets only a parent that is rooted. So this can take several rounds, and leaves no cycle within reach.

use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_fsck::{Entry, Violation};
use deputy_proto::{Ino, Kind, ShardId};
use deputy_shard::Repair;

use crate::{Admin, AdminError, Declined, LeaderCall};

/// Clients give the directories back meanwhile.
const PAUSE: Duration = Duration::from_millis(300);

impl Admin {
    /// Returns the violations that it has mended, and those whose directories clients still hold after `timeout`.
    pub fn mend_parents(
        &mut self,
        timeout: Duration,
    ) -> Result<(Vec<Violation>, Vec<Violation>), AdminError> {
        let (deadline, mut tried) = (Instant::now() + timeout, Vec::<(Violation, ShardId, Repair)>::new());
        loop {
            let violations = self.audit(false, timeout)?.violations;
            let is_open = |tried: &[(Violation, _, _)]| tried.iter().any(|it| violations.contains(&it.0));
            // A repair that is under way changes what is rooted, so no other is chosen meanwhile. A directory
            // that has a name on its own shard does not count another, and keeps the first if it can.
            for is_dangling in [false, true] {
                for violation in if is_open(&tried) { &[][..] } else { &violations } {
                    if let (Violation::WrongParent { entry, .. }, false)
                    | (Violation::Dangling(entry), true) = (violation, is_dangling)
                    {
                        tried.extend(
                            self.repair_for(entry)?.map(|(shard, it)| (violation.clone(), shard, it)),
                        );
                    }
                }
            }
            for &(_, shard, repair) in tried.iter().filter(|it| violations.contains(&it.0)) {
                self.call_leader::<()>(shard, LeaderCall::Repair(repair))?;
            }
            if !is_open(&tried) || Instant::now() >= deadline {
                return Ok(tried.into_iter().map(|it| it.0).partition(|it| !violations.contains(it)));
            }
            sleep(PAUSE);
        }
    }

    fn repair_for(
        &mut self,
        &Entry { dir, ino, kind, .. }: &Entry,
    ) -> Result<Option<(ShardId, Repair)>, AdminError> {
        let found = if kind == Kind::Dir { unless_absent(self.parent_of(ino))? } else { None };
        let Some((home, stale)) = found.filter(|(_, parent)| *parent != dir) else { return Ok(None) };
        Ok(match self.is_rooted(ino)? {
            true => Some((self.parent_of(dir)?.0, Repair::Disown { dir, child: ino })),
            false => self.is_rooted(dir)?.then_some((home, Repair::Parent { dir: ino, stale, parent: dir })),
        })
    }

    fn is_rooted(&mut self, dir: Ino) -> Result<bool, AdminError> {
        Ok(unless_absent(self.path_of(dir.origin(), dir))?.is_some())
    }
}

fn unless_absent<T>(answer: Result<T, AdminError>) -> Result<Option<T>, AdminError> {
    match answer {
        Err(AdminError::NoSuchPath(_) | AdminError::Declined { reason: Declined::NoSuchInode(_), .. }) => {
            Ok(None)
        }
        answer => answer.map(Some),
    }
}
