//! Moving a directory to another shard, to spread the load.

use deputy_proto::{Ino, Instant, Kind, Mode, ShardId, probe, stable_hash};

use super::attempt::Attempt;
use crate::runtime::{OpResult, Wait};
use crate::session::Sessions;
use crate::stream::{ENTRY_BYTES, SLOW_UPLOAD};

/// The most entries that a directory takes with it. They go in one record.
const MAX_ENTRIES: usize = 2048;
/// Half of what a shard lets follow a full window.
const SMALL_RECORD_BYTES: usize = 64 << 10;

/// `dir` is about to get an entry of this `kind`. Moves it first if that seems worth while, and returns the top of its tree.
#[inline]
pub(super) fn spread(at: &mut Attempt<'_>, dir: Ino, kind: Kind) -> OpResult<Option<Ino>> {
    let node = &at.wb.cache[dir];
    let Some(held) = node.dir().filter(|_| node.holds(Mode::Write)) else { return Ok(None) };
    let (mut top, entries, home) = (held.top(), held.entries().len(), node.home());
    if entries == 0 && (top == Some(dir) || node.is_unchanged()) {
        at.spreading.begin_tree(dir, node.parent().unwrap_or(dir), at.wb.rt.now());
        top = Some(dir);
        at.wb.cache.set_top(dir, top);
    }
    // A directory moves only once, and only from the shard on which its tree began.
    if let Some(top) = top.filter(|top| [dir.origin(), top.origin()] == [home; 2])
        && (at.call.retries().relocates_until.is_some() || at.spreading.is_due(top, entries, kind))
        && !try_to_relocate(at, dir, hashed_home(at.wb.sessions, top))?
    {
        at.spreading.put_off(top);
    }
    Ok(top)
}

fn hashed_home(sessions: &Sessions, top: Ino) -> ShardId {
    // A client's numbers come at regular intervals, so this takes a hash that mixes well.
    ShardId((stable_hash(&top.0.to_le_bytes()) % sessions.shards().len() as u64) as u16)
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
    at.wb.sessions.ensure_attached(at.wb.rt, home)?;
    if !at.wb.has_space(home)? {
        return Ok(false);
    }
    at.wb.sessions.ensure_number(at.wb.rt, home)?;
    at.wb.sessions[home].ensure_lease(now)?;
    ensure_way_is_clear(at, shards)?;
    let is_doomed = |&shard: &ShardId| at.wb.stream(shard).holds().doomed().is_some();
    let can_move =
        !shards.iter().any(is_doomed) && can_leave_entries_behind(at, dir) && fits_windows(at, dir, shards);
    if can_move {
        at.wb.relocate(dir, home);
    }
    Ok(can_move)
}

/// The inodes in a directory stay where they are, and become remote. Any other client that held one would not hear of that.
fn can_leave_entries_behind(at: &Attempt<'_>, dir: Ino) -> bool {
    let cache = &*at.wb.cache;
    let Some(entries) = cache[dir].dir().map(|it| it.entries()).filter(|it| it.len() <= MAX_ENTRIES) else {
        return false;
    };
    entries.iter().all(|(_, target)| cache.get(target.ino).is_some_and(|node| node.holds(Mode::Write)))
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
