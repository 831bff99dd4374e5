//! The mount's budget for looking elsewhere.
//!
//! A session whose leader is silent greets other servers, and tells them that it is stranded. If the network is merely
//! overloaded, every session of every mount does so, and their packets keep it overloaded. Many servers seldom fail together.
//! So while many keep answering late, the fault is taken to be no leader's: the mount's sessions take turns to look, and none is stranded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, ServerId, ShardId, probe};

use super::Sessions;

/// So many late servers may each be at fault.
const FEW_SERVERS: usize = 2;
/// A late server is a sign of congestion only if one of its late replies has come within this time. Otherwise it may have failed.
const FAILED_AFTER: Duration = Duration::from_secs(4);
/// For how long the network is taken to be congested, after more than those were late at once.
const CONGESTED_FOR: Duration = Duration::from_secs(3);
/// Between two looks of a congested mount.
const GAP: Duration = Duration::from_secs(1);
/// How soon a session asks again for its turn.
const RETRY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Budget {
    /// When each server last answered late.
    heard_at: BTreeMap<ServerId, Instant>,
    congested_until: Instant,
    next_look_at: Instant,
    /// The sessions that wait for a turn, each at most once.
    line: VecDeque<ShardId>,
}

impl Budget {
    pub(super) fn on_late_reply(&mut self, now: Instant, server: ServerId) {
        self.heard_at.insert(server, now);
    }

    fn has_lately_heard(&self, now: Instant, server: ServerId) -> bool {
        self.heard_at.get(&server).is_some_and(|&at| now.since(at) < FAILED_AFTER)
    }
}

impl Sessions {
    pub(super) fn is_congested(&mut self, now: Instant) -> bool {
        let late = self.sessions.iter_greeted().filter_map(|it| it.link.late_server(now));
        if BTreeSet::from_iter(late.filter(|&it| self.budget.has_lately_heard(now, it))).len() > FEW_SERVERS {
            self.budget.congested_until = now + CONGESTED_FOR;
        }
        now < self.budget.congested_until
    }

    /// Holds the link of `shard` back, if it is about to turn from a silent server to another and the budget is spent.
    pub(super) fn ration_looks(&mut self, now: Instant, shard: ShardId) {
        if !self[shard].link.would_look_elsewhere(now) || !self.is_congested(now) {
            return;
        }
        let Sessions { sessions, budget, .. } = self;
        budget.line.retain(|it| sessions[usize::from(it.0)].link.is_impatient(now));
        if !budget.line.contains(&shard) {
            budget.line.push_back(shard);
        }
        if now >= budget.next_look_at && budget.line.pop_front_if(|first| *first == shard).is_some() {
            budget.next_look_at = now + GAP;
        } else {
            probe::reached("put off a search, since many servers were late");
            self[shard].link.put_off_looking(now + RETRY);
        }
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Progress, Reply, Request};

    use super::*;
    use crate::api::{Config, Event};
    use crate::fixtures::at;
    use crate::runtime::Runtime;

    /// Each of twelve servers leads one shard, and the first so many are `silent` but for a late packet each second. Returns the shards of the hellos that
    /// those shards get in the twelve seconds after the first two, and how often the mount then said that it was stranded.
    fn search(silent: u16) -> (Vec<ShardId>, usize) {
        let config =
            Config { has_home: false, ..Config::new(12, (0..12).map(ServerId).collect(), "test".into()) };
        let (sessions, rt) = (&mut Sessions::new(&config), &mut Runtime::default());
        let (mut hellos, mut stranded) = (Vec::new(), 0);
        for now in (0..14_000).step_by(10) {
            rt.set_now(at(now));
            rt.on_timer();
            for shard in (0..silent).map(ShardId) {
                if now % 1000 == 0 {
                    sessions.on_reply(rt, ServerId(shard.0.into()), shard, Reply::Pong);
                }
                _ = sessions.ensure_attached(rt, shard);
                sessions.poll(rt, shard, Progress::Done);
            }
            while let Some(event) = rt.poll_event() {
                match event {
                    Event::Send { server, shard, request: Request::Hello { sent, .. } } => {
                        hellos.extend((now >= 2000).then_some(shard));
                        if server.0 >= silent.into() {
                            let leader = Some(ServerId(shard.0.into()));
                            sessions.on_reply(
                                rt,
                                server,
                                shard,
                                Reply::NotLeader { leader, hello: Some(sent) },
                            );
                        }
                    }
                    Event::Send { request: Request::Stranded, .. } => stranded += usize::from(now >= 2000),
                    _ => {}
                }
            }
        }
        (hellos, stranded)
    }

    #[test]
    fn two_silent_leaders_are_sought_at_full_speed() {
        let (hellos, stranded) = search(2);
        assert!(hellos.len() > 60 && stranded > 40, "{} hellos, and stranded {stranded} times", hellos.len());
    }

    #[test]
    fn while_many_servers_are_silent_the_sessions_take_turns_and_none_is_stranded() {
        let (hellos, stranded) = search(8);
        assert!(hellos.len() <= 24 && stranded == 0, "{hellos:?}, and stranded {stranded} times");
        assert_eq!(BTreeSet::from_iter(hellos).len(), 8);
    }
}
