//! How much the shards hold, and how much more they have room for.

use deputy_proto::{Answer, Ino, Query, ShardId, Space, Spaces};

use crate::calls::CallState;
use crate::runtime::{OpError, OpResult, Runtime, Wait};
use crate::session::Sessions;

/// A greeting that is slow is repeated at one server after another. With hundreds under way from each mount, all are slow.
const MAX_GREETINGS: usize = 32;

/// So many shards are each asked. They answer at once, where the servers' figures are up to half a second old.
const FEW_SHARDS: usize = 8;

/// Asks all shards at once, except those that have just said, and those of many that the servers have heard from.
pub(super) fn stat_fs(call: &mut CallState, rt: &mut Runtime, sessions: &mut Sessions) -> OpResult<Space> {
    let heard = if sessions.open_shards().len() > FEW_SHARDS {
        hearsay(call, rt, sessions)?
    } else {
        Spaces::default()
    };
    let heard_of = |shard: ShardId| {
        heard.get(usize::from(shard.0))?.filter(|_| !sessions.has_just_changed_space(rt.now(), shard))
    };
    // Each reply has the call tried again, so a try must not search for each shard.
    let mut known: Vec<Option<OpResult<Space>>> =
        sessions.shards().map(|shard| heard_of(shard).map(Ok)).collect();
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

/// What some leader's server has heard of all shards.
fn hearsay(call: &mut CallState, rt: &mut Runtime, sessions: &mut Sessions) -> OpResult<Spaces> {
    let own = call
        .answers()
        .iter()
        .find_map(|(_, it)| if let Answer::Spaces(spaces) = it { Some(spaces.clone()) } else { None });
    if let Some(spaces) = own {
        return Ok(spaces);
    }
    if let Some((query, _)) = sessions.queries().sent_by(call.ticket()).next() {
        return Err(Wait::Answer(query).into());
    }
    let shard = sessions.any_in_touch(rt.now());
    if let Some(spaces) = sessions.recent_spaces(rt.now()) {
        call.push_answer(Ino::first_of(shard), Answer::Spaces(spaces.clone()));
        return Ok(spaces);
    }
    sessions.ensure_attached(rt, shard)?;
    Err(sessions.query(rt, shard, call.ticket(), Query::Spaces).into())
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
    use std::time::Duration;

    use deputy_proto::{QueryId, Reply, Request, Seq, ServerId, SessionId};

    use super::*;
    use crate::fixtures::{at, config, ms};
    use crate::{Call, CallId, Caller, Client, Config, Event};

    #[test]
    fn statfs_greets_one_of_many_shards_and_then_only_some_at_a_time_of_those_that_it_has_not_heard_of() {
        let mut client = Client::new(Config { shards: 256, ..config() });
        let hellos = |client: &mut Client| {
            let is_hello =
                |event: &Event| matches!(event, Event::Send { request: Request::Hello { .. }, .. });
            std::iter::from_fn(|| client.poll_event()).filter(is_hello).count()
        };
        assert!(client.call(at(0), CallId(1), Caller::default(), Call::StatFs).is_none());
        assert_eq!(hellos(&mut client), 1);
        let (saved, lease, answer) = (Seq(0), Duration::from_secs(5), Answer::Spaces(Spaces::default()));
        for reply in [
            Reply::Welcome { sent: ms(0), session: SessionId(1), saved, lease, term: 1, era: 0 },
            Reply::Answer { id: QueryId(1), saved, at: Default::default(), parts: 0, answer },
        ] {
            client.on_reply(at(0), ServerId(0), ShardId(0), reply);
        }
        assert_eq!(hellos(&mut client), MAX_GREETINGS);
    }
}
