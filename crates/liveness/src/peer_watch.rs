//! Whether another shard is serving, as this server sees it.
//!
//! A holder that can't answer until another shard has saved its work is not to blame if that shard is down for
//! everybody. So while a holder says that it waits for one, the leader pings that shard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, Note, ShardId};

use crate::output::Output;
use crate::timer::{Timer, TimerTable};

pub(crate) struct PeerWatch {
    own: ShardId,
    pub(crate) shards: u16,
    /// For each that has been pinged, how long it last said that requests queue there.
    waits: BTreeMap<ShardId, Duration>,
}

impl PeerWatch {
    pub(crate) fn new(own: ShardId, shards: u16) -> PeerWatch {
        PeerWatch { own, shards, waits: BTreeMap::new() }
    }

    /// Pings `shard` if it is another that exists, and a ping is due.
    pub(crate) fn ping(
        &mut self,
        now: Instant,
        shard: ShardId,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) {
        if shard == self.own || shard.0 >= self.shards || timers.is_running(Timer::PingPause(shard), now) {
            return;
        }
        if !timers.is_running(Timer::PingMemory(shard), now) {
            self.waits.insert(shard, Duration::ZERO);
            timers.stop(Timer::PingAnswer(shard));
            timers.start(Timer::Steadying(shard), now);
        }
        // It runs from the first ping since the last answer.
        if timers.end(Timer::PingAnswer(shard)).is_none() {
            timers.start(Timer::PingAnswer(shard), now);
        }
        timers.start(Timer::PingPause(shard), now);
        timers.start(Timer::PingMemory(shard), now);
        out.push_back(Output::Note { to: shard, note: Note::Ping });
    }

    pub(crate) fn on_serving(
        &mut self,
        now: Instant,
        shard: ShardId,
        wait: Duration,
        timers: &mut TimerTable,
    ) {
        let Some(known) = self.waits.get_mut(&shard) else { return };
        *known = wait;
        if is_silent(now, shard, timers) {
            timers.start(Timer::Steadying(shard), now);
        }
        timers.stop(Timer::PingAnswer(shard));
    }

    pub(crate) fn wait_at(&self, shard: ShardId) -> Duration {
        self.waits.get(&shard).copied().unwrap_or_default()
    }
}

/// Call [`ping`](PeerWatch::ping) first. `None` if it is too soon to say. A shard that can't be pinged excuses nothing.
pub(crate) fn is_serving(now: Instant, shard: ShardId, timers: &TimerTable) -> Option<bool> {
    if is_silent(now, shard, timers) {
        return Some(false);
    }
    (!timers.is_running(Timer::Steadying(shard), now)).then_some(true)
}

fn is_silent(now: Instant, shard: ShardId, timers: &TimerTable) -> bool {
    timers.end(Timer::PingAnswer(shard)).is_some_and(|end| end <= now)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    #[test]
    fn a_shard_is_down_while_it_is_silent_and_serving_once_it_has_answered_for_a_while() {
        let (mut watch, peer, out) = (PeerWatch::new(ShardId(0), 2), ShardId(1), &mut VecDeque::new());
        let timers = &mut TimerTable::new(Config::FOR_TESTS);
        let mut seen = Vec::from_iter((0..20).map(|step| {
            let now = Instant(0) + step * timers.span(Timer::PingPause(peer));
            watch.ping(now, peer, timers, out);
            if step >= 5 {
                watch.on_serving(now, peer, Duration::ZERO, timers);
            }
            (step, is_serving(now, peer, timers))
        }));
        seen.dedup_by_key(|&mut (_, is_serving)| is_serving);
        assert_eq!(seen, [(0, None), (3, Some(false)), (5, None), (13, Some(true))]);
    }

    #[test]
    fn only_another_shard_that_exists_is_an_excuse() {
        let (mut watch, out) = (PeerWatch::new(ShardId(0), 2), &mut VecDeque::new());
        let timers = &mut TimerTable::new(Config::FOR_TESTS);
        for shard in [ShardId(0), ShardId(2)] {
            watch.ping(Instant(0), shard, timers, out);
            let later = Instant(0) + timers.span(Timer::PingAnswer(shard));
            assert_eq!((is_serving(later, shard, timers), out.len()), (Some(true), 0));
        }
    }
}
