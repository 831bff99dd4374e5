//! Moving a directory to another shard, to spread the load.

use std::time::Duration;

use deputy_proto::{
    Answer, Ino, Instant, Intent, Kind, MAX_RELOCATED_ENTRIES, Mode, ShardId, probe, stable_hash,
};

use super::attempt::Attempt;
use crate::runtime::{OpError, OpResult, Wait};
use crate::session::Sessions;
use crate::stream::{ENTRY_BYTES, SLOW_UPLOAD};

/// A move that the balancer has ordered is given up after this.
const REQUEST_LIFE: Duration = Duration::from_secs(4);
/// So many shards are tried for a tree. If all are busy, the first gets it.
const MAX_CHOICES: usize = 4;
/// Half of what a shard lets follow a full window.
const SMALL_RECORD_BYTES: usize = 64 << 10;

/// `dir` is about to get an entry of this `kind`. Moves it first if that seems worth while, and returns the top of its tree.
#[inline]
pub(super) fn spread(at: &mut Attempt<'_>, dir: Ino, kind: Kind) -> OpResult<Option<Ino>> {
    let node = &at.wb.cache[dir];
    let Some(held) = node.dir().filter(|_| node.holds(Mode::Write)) else { return Ok(None) };
    let (mut top, entries, home) = (held.top(), held.entries().len(), node.home());
    let is_anothers = entries == 0 && node.is_unchanged();
    if is_anothers || entries == 0 && top == Some(dir) {
        at.spreading.begin_tree(dir, node.parent().unwrap_or(dir), at.wb.rt.now());
        let home = hashed_home(at.wb.sessions, dir, is_anothers, at.now());
        at.wb.sessions[home].foresee_use(at.wb.rt.now());
        top = Some(dir);
        at.wb.cache.set_top(dir, top);
    }
    // A directory moves only once, and only from the shard on which its tree began.
    if let Some(top) = top.filter(|top| [dir.origin(), top.origin()] == [home; 2])
        && (at.call.retries().relocates_until.is_some() || at.spreading.is_due(top, entries, kind))
        && !try_to_relocate(at, dir, hashed_home(at.wb.sessions, top, is_anothers, at.now()))?
    {
        at.spreading.put_off(top);
    }
    Ok(top)
}

/// The balancer finds the shard of `dir` too busy. This client has no other work.
pub(super) fn on_request(at: &mut Attempt<'_>, dir: Ino, home: ShardId) -> OpResult<()> {
    at.spreading.begin_request(dir);
    let outcome = take_and_relocate(at, dir, home);
    if !matches!(outcome, Err(OpError::WouldBlock(_))) {
        at.spreading.end_request(dir);
    }
    outcome
}

fn take_and_relocate(at: &mut Attempt<'_>, dir: Ino, home: ShardId) -> OpResult<()> {
    if at.wb.cache.home_of(dir) != dir.origin() {
        return at.ensure_inode_saved(dir);
    }
    if !at.wb.sessions.exists(at.wb.rt, home.max(dir.origin()))? {
        return Ok(());
    }
    let (deadline, sessions) = (at.call.began() + REQUEST_LIFE, &at.wb.sessions);
    let is_able = !at.losses.any() && !sessions.is_any_doomed() && !sessions.is_closing();
    let is_called_off = at.call.answers_about(dir).any(|it| matches!(it, Answer::CalledOff | Answer::Gone));
    if !is_able || is_called_off || at.now() >= deadline {
        return Ok(());
    }
    at.call.also_wake_on(Wait::Time(deadline));
    at.call.also_wake_on(Wait::Inode(dir));
    at.call.also_wake_on(Wait::Ready);
    if !ensure_welcome(at, home)? {
        return Ok(());
    }
    at.call.note_needed(dir);
    if !at.wb.cache.get(dir).is_some_and(|node| node.holds(Mode::Write)) {
        return Err(at.query(dir, Intent::Move));
    }
    let node = at.ensure_held(dir, Mode::Write)?;
    if node.is_dir() && node.attr().nlink > 0 && try_to_relocate(at, dir, home)? {
        probe::reached("relocated a directory at the balancer's order");
        return at.ensure_inode_saved(dir);
    }
    Ok(())
}

/// Whether `home` has room, once this client can write there.
fn ensure_welcome(at: &mut Attempt<'_>, home: ShardId) -> OpResult<bool> {
    at.wb.sessions.ensure_attached(at.wb.rt, home)?;
    if !at.wb.has_space(home)? {
        return Ok(false);
    }
    at.wb.sessions.ensure_number(at.wb.rt, home)?;
    let now = at.now();
    at.wb.sessions[home].ensure_lease(now)?;
    Ok(true)
}

/// A directory that another client made may be one that all use. It avoids the index's shard, which is busy too, if there are plenty.
/// A shard that says that it is busy is passed over, and the hash is hashed again.
fn hashed_home(sessions: &Sessions, top: Ino, is_anothers: bool, now: Instant) -> ShardId {
    let shards = sessions.open_shards().len() as u16;
    let first = u16::from(is_anothers && shards >= 24);
    // A client's numbers come at regular intervals, so this takes a hash that mixes well.
    let hash = |number: &u64| stable_hash(&number.to_le_bytes());
    let shard_of = |hash: u64| ShardId(first + (hash % u64::from(shards - first)) as u16);
    let mut choices =
        std::iter::successors(Some(hash(&top.0)), |it| Some(hash(it))).take(MAX_CHOICES).map(shard_of);
    choices.find(|&shard| !sessions[shard].is_busy(now)).unwrap_or(shard_of(hash(&top.0)))
}

/// No program has asked for a move, so a call waits for one only briefly.
fn try_to_relocate(at: &mut Attempt<'_>, dir: Ino, home: ShardId) -> OpResult<bool> {
    let (now, shards) = (at.now(), [dir.origin(), home]);
    let decided = at.call.retries().relocates_until;
    let deadline = match decided {
        // Its top, and so its home, may have changed since the call decided.
        _ if dir == Ino::ROOT || home == dir.origin() => return Ok(false),
        Some(deadline) => deadline,
        None if !can_leave_entries_behind(at, dir) => {
            return Ok(false);
        }
        None => slow_from(at, shards).unwrap_or(now + SLOW_UPLOAD),
    };
    at.call.retries().relocates_until = Some(deadline);
    if now >= deadline {
        probe::reached("left a directory where it was, since moving it took too long");
        return Ok(false);
    }
    at.call.also_wake_on(Wait::Time(deadline));
    at.call.also_wake_on(Wait::Inode(dir));
    // It keeps the directory meanwhile. Once other writers have names in it, a move must stop them all.
    at.call.note_missing(dir);
    at.call.note_lacking_an_answer();
    if !ensure_welcome(at, home)? {
        return Ok(false);
    }
    ensure_way_is_clear(at, shards)?;
    let is_doomed = |&shard: &ShardId| at.wb.stream(shard).holds().doomed().is_some();
    let can_move =
        !shards.iter().any(is_doomed) && can_leave_entries_behind(at, dir) && fits_windows(at, dir, shards);
    if can_move {
        at.wb.relocate(dir, home);
    }
    Ok(can_move)
}

/// The inodes in a directory stay where they are, and become remote. Any other client that wrote one would not hear of that, unless the shard has seen to it.
fn can_leave_entries_behind(at: &Attempt<'_>, dir: Ino) -> bool {
    let cache = &*at.wb.cache;
    let Some(entries) =
        cache[dir].dir().map(|it| it.entries()).filter(|it| it.len() <= MAX_RELOCATED_ENTRIES)
    else {
        return false;
    };
    let is_held = |ino| cache.get(ino).is_some_and(|node| node.holds(Mode::Write));
    entries.iter().all(|(_, target)| is_held(target.ino) || at.spreading.is_remote(dir, target.ino))
}

/// A shard that has filled up meanwhile takes what its window allowed, and only a small record more.
fn fits_windows(at: &Attempt<'_>, dir: Ino, shards: [ShardId; 2]) -> bool {
    let entries = at.wb.cache[dir].dir().into_iter().flat_map(|it| it.entries().iter());
    let bytes: usize = entries.map(|(name, _)| name.len() + ENTRY_BYTES).sum();
    shards.iter().all(|&shard| bytes <= at.wb.stream(shard).window_left() + SMALL_RECORD_BYTES)
}

/// Nobody can use a directory in mid-move, and no program has asked for that. So the move must not queue behind an
/// upload, which may last for an outage of the store. Blocks until both streams have nothing that waits, and keeps later
/// changes out meanwhile.
fn ensure_way_is_clear(at: &mut Attempt<'_>, shards: [ShardId; 2]) -> OpResult<()> {
    shards.iter().for_each(|&shard| at.wb.ensure_sealed(shard, at.wb.stream(shard).open_seq()));
    if slow_from(at, shards).is_some() {
        at.call.note_clearing_the_way();
        return Err(Wait::Ready.into());
    }
    Ok(())
}

/// When what either stream is waiting for, if anything, will count as slow.
fn slow_from(at: &Attempt<'_>, shards: [ShardId; 2]) -> Option<Instant> {
    shards.iter().filter_map(|&shard| Some(at.wb.stream(shard).obstacle()?.slow_from())).min()
}
