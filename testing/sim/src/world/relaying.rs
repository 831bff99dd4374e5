//! Servers write packs for clients. The network has no limit on bytes, so a client's one connection stands for both of its own.

use deputy_packs::relay::{Action, Relay};
use deputy_proto::{Instant, ServerId, ShardId, encode};

use super::{RelayStep as Step, ReplicaEvent, World, trace};
use crate::network::PipeId;
use crate::time::millis;

impl World {
    /// Gives the relay of `server`, which must be up, some input.
    pub(super) fn with_relay(&mut self, server: ServerId, input: impl FnOnce(&mut Relay, Instant)) {
        let time = self.now();
        let (relay, now) = self.server(server).relay(time);
        input(relay, now);
        for action in Vec::from_iter(std::iter::from_fn(|| relay.poll())) {
            match action {
                Action::Reply { conn, shard, reply } => {
                    self.send(PipeId(conn.0 as usize).reverse(), encode(&(shard, reply)))
                }
                Action::Test(test) => {
                    let (ends, gives_up) = (time + self.store_delay(), test.limit.map(|limit| time + limit));
                    let due = gives_up.map_or(ends, |at| at.min(ends));
                    self.plan(server, ShardId(0), due, ReplicaEvent::Relay(Step::Tested { test, gives_up }));
                }
                Action::Write { ticket, pack, parts } => {
                    trace!(self, "{server:?} relays {pack}");
                    let (write, due) = (self.store.relay(pack, &parts), time + self.store_delay());
                    self.plan(server, ShardId(0), due, ReplicaEvent::Relay(Step::Written { ticket, write }));
                }
            }
        }
    }

    pub(super) fn on_relay_step(&mut self, server: ServerId, step: Step) {
        let is_stalled = self.store.is_stalled;
        let is_given_up = matches!(step, Step::Tested { gives_up: Some(at), .. } if at <= self.now());
        let is_stuck = matches!(step, Step::Written { ticket: (conn, _), .. }
            if self.store.stuck.iter().any(|&it| self.network.ends(PipeId(conn.0 as usize)).0 == it.into()));
        // A store that is down may hang or refuse.
        if is_stuck || is_stalled && !is_given_up && self.rng.u8(..4) > 0 {
            return self.plan(server, ShardId(0), self.now() + millis(400), ReplicaEvent::Relay(step));
        }
        match step {
            Step::Tested { test, .. } => {
                self.with_relay(server, |relay, now| relay.on_tested(now, test, !is_stalled && !is_given_up))
            }
            Step::Written { ticket, write } => {
                self.store.land(write, !is_stalled);
                self.with_relay(server, |relay, now| relay.on_written(now, ticket, !is_stalled));
            }
        }
    }
}
