//! Bringing back the true times of a shared directory whose writers have finished. `cache/times.rs` has the rules.
//!
//! Both ways wait for others, and neither is worth an outage. When its time is up a call goes on, and `stat` shows the present.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Answer, Ino, Intent, Mode};

use super::attempt::Attempt;
use crate::calls::{Finishing, SyncPurpose, Syncing};
use crate::runtime::{OpError, OpResult, Wait};

/// Enough for a silent client to stop taking a directory to be changing, and for some long round trips.
const PATIENCE: Duration = Duration::from_secs(2);

/// See [`LearnTimes`](crate::op::LearnTimes).
pub(super) fn learn(at: &mut Attempt<'_>, dir: Ino) -> OpResult<()> {
    let gives_up_at = at.call.began() + PATIENCE;
    if at.now() >= gives_up_at {
        return Ok(());
    }
    at.call.also_wake_on(Wait::Time(gives_up_at));
    if let Some(node) = at.cached(dir)?.filter(|node| node.holds(Mode::Read)) {
        let (home, awaited) = (node.home(), node.mtime_awaits());
        return at.wb.ensure_saved(home, awaited);
    }
    if at.call.glimpse(dir).is_some() { Ok(()) } else { Err(at.query(dir, Intent::ExactStat)) }
}

/// For a sync that has saved all earlier work: gives back the names in its directories, and has their shards tell others.
pub(super) fn ensure_finished(at: &mut Attempt<'_>, sync: &mut Syncing) -> OpResult<()> {
    let now = at.now();
    let Finishing { dirs, began, name_writings } = sync.finishing.get_or_insert_with(|| Finishing {
        dirs: finish_dirs(at, &sync.purpose),
        began: now,
        name_writings: at.wb.cache.name_writings(),
    });
    dirs.retain(|&dir| {
        let is_answered = at.call.answers_about(dir).any(|it| matches!(it, Answer::Finished | Answer::Gone));
        if is_answered {
            probe::reached("finished a directory at a sync");
            at.wb.cache.note_finished(dir, *name_writings);
        }
        !is_answered && now < *began + PATIENCE
    });
    at.call.clear_answers();
    for &dir in &*dirs {
        if let Ok(wait) | Err(OpError::WouldBlock(wait)) = at.query_aside(dir, Intent::Finish) {
            at.call.also_wake_on(wait);
        }
    }
    if dirs.is_empty() { Ok(()) } else { Err(Wait::Time(*began + PATIENCE).into()) }
}

/// Returns those that their shards are to hear of. A shard that gives no lease would give no answer either.
fn finish_dirs(at: &mut Attempt<'_>, purpose: &SyncPurpose) -> Vec<Ino> {
    let only = match *purpose {
        SyncPurpose::Fsync(handle) => at.wb.handles.inode(handle).ok(),
        _ => None,
    };
    let mut dirs = at.wb.cache.note_synced(only, at.call.began());
    dirs.retain(|&dir| {
        !probe::planted(Bug::SyncKeepsNames)
            && stop_writing(at, dir)
            && at.wb.sessions[at.wb.cache.home_of(dir)].ensure_lease(at.now()).is_ok()
    });
    dirs
}

/// Returns false if later calls have changed `dir`.
fn stop_writing(at: &mut Attempt<'_>, dir: Ino) -> bool {
    let wb = &mut at.wb;
    if let Some(node) = wb.cache.get(dir).filter(|node| !node.holds(Mode::Write)) {
        let saved = wb.stream(node.home()).saved();
        if node.name_rights().iter().any(|right| right.last_batch() > saved) {
            return false;
        }
        if node.whole().is_none() || wb.cache.has_ignored_names(dir) {
            // That covers any grant that it has ignored.
            wb.release(dir);
        } else {
            wb.release_names(dir, |_, right| right.mode() == Mode::Write);
        }
    }
    at.prefixes.note_finished(dir);
    true
}
