//! Pacing the hellos of a client that has long been looking for many leaders.
//!
//! After all servers have restarted, every client seeks every shard, and their hellos slow the very elections that they wait for.
//! So a client's *long* searches share one rate. Each that ends leaves more of it to the rest. No search pauses at a server that
//! seems dead, since that would spare nobody, nor in its first seconds, since a holder's time may be running.

use std::time::Duration;

use deputy_proto::{Instant, ShardId};

use super::Sessions;

/// Between two hellos of all long searches together.
const GAP: Duration = Duration::from_millis(20);
/// So many keep within that rate by their own backoff.
const FEW_SEARCHES: u32 = 10;
/// Between two of one search. A server forgets within a second that a client is stranded.
const MAX_PAUSE: Duration = Duration::from_millis(800);
/// For how long a server that has turned this client away is taken to run.
const RUNS_FOR: Duration = Duration::from_secs(2);

impl Sessions {
    /// Tells the link of `shard` how long to stay with the server that it is trying.
    pub(super) fn pace_search(&mut self, now: Instant, shard: ShardId) {
        let link = &self[shard].link;
        let has_answered =
            || self.turned_away_at.get(&link.server()).is_some_and(|&at| now.since(at) < RUNS_FOR);
        let searches = match link.has_long_searched(now) && (link.is_at_named_leader() || has_answered()) {
            true => self.sessions.iter_greeted().filter(|it| it.link.has_long_searched(now)).count() as u32,
            false => 0,
        };
        let pause = if searches > FEW_SEARCHES { (GAP * searches).min(MAX_PAUSE) } else { Duration::ZERO };
        self[shard].link.set_pause(pause);
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Progress, Reply, Request, ServerId};

    use super::*;
    use crate::api::{Config, Event};
    use crate::fixtures::at;
    use crate::runtime::Runtime;

    enum Server {
        Names(Option<ServerId>),
        Silent,
        Dead,
    }

    /// How many hellos each of so many `shards` gets in the first two seconds, and in eight later ones.
    fn hellos(shards: u16, behaviour: impl Fn(ServerId) -> Server) -> [u16; 2] {
        let config =
            Config { has_home: false, ..Config::new(shards, (0..24).map(ServerId).collect(), "test".into()) };
        let (sessions, rt, mut times) = (&mut Sessions::new(&config), &mut Runtime::default(), Vec::new());
        for now in (0..12_000).step_by(10) {
            rt.set_now(at(now));
            rt.on_timer();
            for shard in sessions.shards() {
                _ = sessions.ensure_attached(rt, shard);
                sessions.poll(rt, shard, Progress::Done);
            }
            while let Some(event) = rt.poll_event() {
                let Event::Send { server, shard, request: Request::Hello { sent, .. } } = event else {
                    continue;
                };
                times.push(now);
                match behaviour(server) {
                    Server::Names(leader) => {
                        sessions.on_reply(rt, server, shard, Reply::NotLeader { leader, hello: Some(sent) });
                    }
                    Server::Silent => {}
                    Server::Dead => _ = sessions.on_disconnect(rt, server, shard),
                }
            }
        }
        [0..2000, 4000..12_000]
            .map(|span| times.iter().filter(|it| span.contains(*it)).count() as u16 / shards)
    }

    #[test]
    fn many_long_searches_greet_servers_that_know_no_leader_a_quarter_as_often() {
        assert_eq!([1, 10, 56].map(|it| hellos(it, |_| Server::Names(None))), [[16, 40], [16, 40], [16, 10]]);
    }

    #[test]
    fn many_long_searches_ask_around_less_often_while_a_named_leader_is_slow() {
        let leader = ServerId(0);
        let behaviour = |server| if server == leader { Server::Silent } else { Server::Names(Some(leader)) };
        let [few, many] = [10, 56].map(|shards| hellos(shards, behaviour)[1]);
        assert!(2 * many < few, "{many} against {few}");
    }

    #[test]
    fn many_long_searches_pass_dead_and_hung_servers_as_quickly_as_one_does() {
        assert_eq!(hellos(56, |_| Server::Dead), hellos(1, |_| Server::Dead));
        assert_eq!(hellos(56, |_| Server::Silent), hellos(1, |_| Server::Silent));
    }
}
