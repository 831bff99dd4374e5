//! Bringing back the true times of a shared directory whose writers have finished. `cache/times.rs` has the rules.
//!
//! Both ways wait for others, and neither is worth an outage. When its time is up a call goes on, and `stat` shows the present.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Answer, Ino, Intent, Mode, QueryId, Request, Seq, ShardId};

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

/// Gives a sync's names on `shard` back right behind the batches that are ready. Where others go on writing, that is all it has to do.
pub(super) fn finish_ahead(at: &mut Attempt<'_>, purpose: &SyncPurpose, (shard, awaited): (ShardId, Seq)) {
    if matches!(purpose, SyncPurpose::Return(_)) {
        return;
    }
    let mut dirs = at.wb.cache.unfinished(subject_of(at, purpose));
    let ready = at.wb.stream(shard).ready_through().min(awaited);
    dirs.retain(|&dir| at.wb.cache.home_of(dir) == shard && stop_writing_after(at, dir, ready));
    if !dirs.is_empty() {
        at.wb.flush_handback(shard);
    }
}

/// For a sync that has saved all earlier work: gives back the names in its directories, and has their shards tell others.
pub(super) fn ensure_finished(at: &mut Attempt<'_>, sync: &mut Syncing) -> OpResult<()> {
    let now = at.now();
    let Finishing { withdrawn, dirs, began } = sync.finishing.get_or_insert_with(|| Finishing {
        withdrawn: withdraw_leftovers(at, &sync.purpose),
        dirs: None,
        began: now,
    });
    withdrawn.retain(|&query| at.wb.sessions.queries().is_open(query) && now < *began + PATIENCE);
    if let Some(&query) = withdrawn.first() {
        at.call.also_wake_on(Wait::Answer(query));
        return Err(Wait::Time(*began + PATIENCE).into());
    }
    let (dirs, name_writings) =
        dirs.get_or_insert_with(|| (finish_dirs(at, &sync.purpose), at.wb.cache.name_writings()));
    dirs.retain(|&dir| {
        let is_answered = at.call.answers_about(dir).any(|it| matches!(it, Answer::Finished | Answer::Gone));
        // A lookup that was under way may have brought a name since.
        let has_late_grant =
            at.wb.cache.get(dir).is_some_and(|node| node.writes_names()) && at.other_calls.is_empty();
        let is_answered = is_answered && !(has_late_grant && stop_writing(at, dir));
        if is_answered {
            probe::reached("finished a directory at a sync");
            at.wb.cache.note_finished(dir, *name_writings);
            at.wb.rt.waiters_mut().wake(Wait::Confirmation(at.wb.cache.home_of(dir)));
        }
        !is_answered && at.wb.cache.is_unfinished(dir) && now < *began + PATIENCE
    });
    at.call.clear_answers();
    for &dir in &*dirs {
        // That is woken whenever `dir` ceases to be unfinished.
        at.call.also_wake_on(Wait::Confirmation(at.wb.cache.home_of(dir)));
        if let Ok(wait) | Err(OpError::WouldBlock(wait)) = at.query_aside(dir, Intent::Finish) {
            at.call.also_wake_on(wait);
        }
    }
    if dirs.is_empty() { Ok(()) } else { Err(Wait::Time(*began + PATIENCE).into()) }
}

/// A call that has ended may have left a query for a name behind. Its grant would make this client a writer again.
fn withdraw_leftovers(at: &mut Attempt<'_>, purpose: &SyncPurpose) -> Vec<QueryId> {
    let (only, sessions, mut withdrawn) = (subject_of(at, purpose), &*at.wb.sessions, Vec::new());
    for (id, dir, query) in sessions.queries().for_names_to_write() {
        if only.is_none_or(|it| it == dir)
            && query.owner.is_none_or(|owner| !at.other_calls.contains(owner))
            && sessions[query.shard].seems_to_serve(at.wb.rt.now())
        {
            probe::reached("withdrew a query for a name at a sync");
            sessions.tell_if_attached(at.wb.rt, query.shard, Request::Withdraw { ino: dir, query: id });
            withdrawn.push(id);
        }
    }
    withdrawn
}

/// Returns those that their shards are to hear of. A shard that gives no lease would give no answer either.
fn finish_dirs(at: &mut Attempt<'_>, purpose: &SyncPurpose) -> Vec<Ino> {
    let only = subject_of(at, purpose);
    at.wb.cache.note_synced(only, at.call.began());
    let mut dirs = at.wb.cache.unfinished(only);
    // Their names have gone back by themselves, but a lookup would take one again.
    at.prefixes
        .note_all_finished(at.call.began(), |dir| only.is_none_or(|it| it == dir) && !dirs.contains(&dir));
    dirs.retain(|&dir| {
        stop_writing(at, dir) && at.wb.sessions[at.wb.cache.home_of(dir)].seems_to_serve(at.now())
    });
    dirs
}

/// `None` for a sync of everything.
fn subject_of(at: &Attempt<'_>, purpose: &SyncPurpose) -> Option<Ino> {
    if let SyncPurpose::Fsync(handle) = *purpose { at.wb.handles.inode(handle).ok() } else { None }
}

/// Returns false if later calls have changed `dir`.
fn stop_writing(at: &mut Attempt<'_>, dir: Ino) -> bool {
    stop_writing_after(at, dir, at.wb.stream(at.wb.cache.home_of(dir)).saved())
}

/// Returns false if a batch after `last_batch` has changed `dir`.
fn stop_writing_after(at: &mut Attempt<'_>, dir: Ino, last_batch: Seq) -> bool {
    if probe::planted(Bug::SyncKeepsNames) {
        return false;
    }
    let wb = &mut at.wb;
    if let Some(node) = wb.cache.get(dir).filter(|node| !node.holds(Mode::Write)) {
        if node.name_rights().iter().any(|right| right.last_batch() > last_batch) {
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
