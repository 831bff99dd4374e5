//! How much the shards hold, and how much more they have room for.

use deputy_proto::{Answer, Ino, Query, ShardId, Space};

use crate::calls::CallState;
use crate::runtime::{OpError, OpResult, Runtime, Wait};
use crate::session::Sessions;

/// A greeting that is slow is repeated at one server after another. With hundreds under way from each mount, all are slow.
const MAX_GREETINGS: usize = 32;

/// Asks all shards at once, except those that have just said.
pub(super) fn stat_fs(call: &mut CallState, rt: &mut Runtime, sessions: &mut Sessions) -> OpResult<Space> {
    // Each reply has the call tried again, so a try must not search for each shard.
    let mut known: Vec<Option<OpResult<Space>>> = sessions.shards().map(|_| None).collect();
    for (query, shard) in sessions.queries().sent_by(call.ticket()) {
        known[usize::from(shard.0)] = Some(Err(Wait::Answer(query).into()));
    }
    for (about, answer) in call.answers() {
        if let Answer::Space(space) = answer {
            known[usize::from(about.origin().0)] = Some(Ok(*space));
        }
    }
    let (mut answers, mut greetings) = (Vec::new(), 0);
    for (shard, known) in sessions.open_shards().zip(known) {
        let answer = known.unwrap_or_else(|| ask(call, rt, sessions, shard));
        greetings += usize::from(matches!(answer, Err(OpError::WouldBlock(Wait::Attach(_)))));
        answers.push(answer);
        if greetings == MAX_GREETINGS {
            break;
        }
    }
    call.also_wake_on_each(answers.iter().filter_map(|answer| match *answer {
        Err(OpError::WouldBlock(wait)) => Some(wait),
        _ => None,
    }));
    let answers: Vec<Space> = answers.into_iter().collect::<OpResult<_>>()?;
    // Directories spread evenly, so the shard with least room is the first to run out.
    let least = answers.iter().map(|space| space.room_bytes).min().unwrap_or(0);
    let used = answers.iter().map(|space| space.used).sum();
    Ok(Space { used, room_bytes: least.saturating_mul(answers.len() as u64) })
}

fn ask(call: &mut CallState, rt: &mut Runtime, sessions: &mut Sessions, shard: ShardId) -> OpResult<Space> {
    if let Some(space) = sessions[shard].recent_space(rt.now()) {
        call.push_answer(Ino::first_of(shard), Answer::Space(space));
        return Ok(space);
    }
    sessions.ensure_attached(rt, shard)?;
    Err(sessions.query(rt, shard, call.ticket(), Query::Space).into())
}

#[cfg(test)]
mod tests {
    use deputy_proto::Request;

    use super::*;
    use crate::fixtures::{at, config};
    use crate::{Call, CallId, Caller, Client, Config, Event};

    #[test]
    fn statfs_greets_only_some_of_many_shards_at_a_time() {
        let mut client = Client::new(Config { shards: 256, ..config() });
        assert!(client.call(at(0), CallId(1), Caller::default(), Call::StatFs).is_none());
        let is_hello = |event: &Event| matches!(event, Event::Send { request: Request::Hello { .. }, .. });
        assert_eq!(std::iter::from_fn(|| client.poll_event()).filter(is_hello).count(), MAX_GREETINGS);
    }
}
