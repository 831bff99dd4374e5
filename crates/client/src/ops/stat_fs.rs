//! How much the shards hold, and how much more they have room for.

use deputy_proto::{Answer, Ino, Query, ShardId, Space};

use crate::calls::CallState;
use crate::runtime::{OpError, OpResult, Runtime, Wait};
use crate::session::Sessions;

/// Asks all shards at once, except those that have just said.
pub(super) fn stat_fs(call: &mut CallState, rt: &mut Runtime, sessions: &mut Sessions) -> OpResult<Space> {
    let answers: Vec<OpResult<Space>> =
        sessions.shards().map(|shard| space_of(call, rt, sessions, shard)).collect();
    for answer in &answers {
        if let Err(OpError::WouldBlock(wait)) = *answer {
            call.also_wake_on(wait);
        }
    }
    let answers: Vec<Space> = answers.into_iter().collect::<OpResult<_>>()?;
    // Directories spread evenly, so the shard with least room is the first to run out.
    let least = answers.iter().map(|space| space.room_bytes).min().unwrap_or(0);
    let used = answers.iter().map(|space| space.used).sum();
    Ok(Space { used, room_bytes: least.saturating_mul(answers.len() as u64) })
}

fn space_of(
    call: &mut CallState,
    rt: &mut Runtime,
    sessions: &mut Sessions,
    shard: ShardId,
) -> OpResult<Space> {
    if let Some(Answer::Space(space)) = call.answers_about(Ino::first_of(shard)).last() {
        return Ok(*space);
    }
    if let Some((open, _)) = sessions.queries().sent_by(call.ticket()).find(|&(_, to)| to == shard) {
        return Err(Wait::Answer(open).into());
    }
    if let Some(space) = sessions[shard].recent_space(rt.now()) {
        call.push_answer(Ino::first_of(shard), Answer::Space(space));
        return Ok(space);
    }
    sessions.ensure_attached(rt, shard)?;
    Err(sessions.query(rt, shard, call.ticket(), Query::Space).into())
}
