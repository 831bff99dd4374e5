//! Moving a directory to another shard, to spread the load.

use deputy_proto::{Ino, ShardId, stable_hash};

use super::attempt::Attempt;
use crate::runtime::{OpResult, Wait};
use crate::session::Sessions;
use crate::stream::SLOW_UPLOAD;

/// Where a directory goes if it is relocated.
fn hashed_home(sessions: &Sessions, dir: Ino) -> ShardId {
    // A client's numbers come at regular intervals, so this takes a hash that mixes well.
    ShardId((stable_hash(&dir.0.to_le_bytes()) % sessions.shards().len() as u64) as u16)
}

/// Moves an empty directory that is held whole to its hashed home, unless it is there or that shard is full.
pub(super) fn relocate(at: &mut Attempt<'_>, dir: Ino) -> OpResult<()> {
    let (origin, home) = (dir.origin(), hashed_home(at.wb.sessions, dir));
    if dir == Ino::ROOT || home == origin || at.wb.cache.home_of(dir) != origin {
        return Ok(());
    }
    at.call.also_wake_on(Wait::Inode(dir));
    at.wb.sessions.ensure_attached(at.wb.rt, home)?;
    if !at.wb.has_space(home)? {
        return Ok(());
    }
    at.wb.sessions.ensure_number(at.wb.rt, home)?;
    at.wb.sessions[home].ensure_lease(at.now())?;
    if ensure_way_is_clear(at, [origin, home])? {
        at.wb.relocate(dir, home);
    }
    Ok(())
}

/// Nobody can use a directory in mid-move, and no program has asked for that. So the move must not queue behind an
/// upload, which may last for an outage of the store. Blocks until both streams have nothing that waits, and keeps later
/// changes out meanwhile. Returns false if something is slow.
fn ensure_way_is_clear(at: &mut Attempt<'_>, shards: [ShardId; 2]) -> OpResult<bool> {
    let now = at.now();
    let slow_from = |at: &Attempt<'_>| {
        shards.iter().filter_map(|&it| Some(at.wb.stream(it).obstacle()?.slow_from())).min()
    };
    let first_deadline = slow_from(at).unwrap_or(now + SLOW_UPLOAD);
    let deadline = *at.call.retries().relocates_until.get_or_insert(first_deadline);
    if now < deadline {
        shards.iter().for_each(|&shard| at.wb.ensure_sealed(shard, at.wb.stream(shard).open_seq()));
        if slow_from(at).is_some() {
            at.call.note_clearing_the_way();
            at.call.also_wake_on(Wait::Time(deadline));
            return Err(Wait::Ready.into());
        }
    }
    let is_clear = |&shard: &ShardId| at.wb.stream(shard).is_clear() && !at.wb.sessions.is_in_txn(shard);
    Ok(shards.iter().all(is_clear))
}
