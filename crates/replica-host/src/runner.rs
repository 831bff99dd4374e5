//! A shard's thread: moves inputs into its replica, and outputs out.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use deputy_proto::{Instant, ServerId};
use deputy_replica::{Action, Config, Machine, PeerMessage, Replica, Status, Stored, Transfer, Waiting};
use parking_lot::Mutex;

use crate::clock::now;
use crate::disk::Copier;
use crate::inbox::{Closure, Delivery, Event, Inbox};
use crate::sink::Sink;
use crate::workers::Workers;

/// Closures beyond this many are dropped while the disk loads.
const MAX_DEFERRED_CLOSURES: usize = 1024;
/// A leader logs a round that takes so many ticks. It sends no heartbeat meanwhile, and after twice as long it is replaced.
const LONG_ROUND_TICKS: u32 = 8;

pub(crate) struct Runner<M: Machine> {
    inbox: Arc<Inbox<M>>,
    workers: Workers<M>,
    /// Shards take turns, so that no two count on the same room.
    copier: Arc<Mutex<Copier>>,
    sink: Box<dyn Sink<M>>,
}

impl<M: Machine> Runner<M> {
    pub(crate) fn new(
        inbox: Arc<Inbox<M>>,
        workers: Workers<M>,
        copier: Arc<Mutex<Copier>>,
        sink: Box<dyn Sink<M>>,
    ) -> Runner<M> {
        Runner { inbox, workers, copier, sink }
    }

    pub(crate) fn run(mut self, config: Config, machine_config: M::Config) {
        let Some((stored, closures)) = self.await_disk(M::new(machine_config.clone()), config.limits.tick)
        else {
            return;
        };
        let (shard, long_round) = (config.shard, LONG_ROUND_TICKS * config.limits.tick);
        let mut replica = Replica::start(now(), config, machine_config, stored);
        closures.into_iter().for_each(|closure| closure(&mut replica));
        let mut published = (Instant::default(), false);
        let (mut began, mut for_inputs) = (now(), Duration::ZERO);
        loop {
            let has_more = replica.work(now());
            self.dispatch(&mut replica);
            self.sink.attend(replica.machine_mut());
            let (took, has_led) = (now().since(began), published.1);
            if has_led && took >= long_round {
                tracing::info!(%shard, ?took, ?for_inputs, "a leader's thread has been too busy to send heartbeats");
            }
            if let Some(Transfer { to, reason }) = replica.take_transfer() {
                tracing::info!(%shard, to = to.0, reason, "transferring leadership");
            }
            if published != (replica.deadline(), replica.is_leading()) {
                published = (replica.deadline(), replica.is_leading());
                let status = replica.status();
                self.workers.scrub_if_due(status.checkpoint_bytes);
                self.publish(status);
                self.inbox.set_beat(replica.machine().beat());
            }
            let deadline = if has_more { Instant::default() } else { replica.deadline() };
            let deadline = std::time::Instant::now() + deadline.since(now());
            let Some(delivery) = self.inbox.take(!replica.machine().is_full(), deadline) else { return };
            began = now();
            self.deliver(&mut replica, delivery);
            for_inputs = now().since(began);
        }
    }

    /// Meanwhile an empty machine turns clients away, so that they hold up no connection.
    fn await_disk(&mut self, mut stand_in: M, patience: Duration) -> Option<(Stored<M>, Vec<Closure<M>>)> {
        let (mut stored, mut closures) = (None, Vec::new());
        while stored.is_none() {
            let Delivery { events, requests, has_made_room, .. } =
                self.inbox.take(true, std::time::Instant::now() + patience)?;
            for event in events {
                match event {
                    Event::Loaded(loaded) => stored = Some(*loaded),
                    Event::Closure(closure) if closures.len() < MAX_DEFERRED_CLOSURES => {
                        closures.push(closure)
                    }
                    _ => {}
                }
            }
            self.feed(&mut stand_in, requests, has_made_room);
            self.drain(&mut stand_in);
        }
        Some((stored?, closures))
    }

    fn deliver(&mut self, replica: &mut Replica<M>, delivery: Delivery<M>) {
        let now = now();
        replica.machine_mut().set_queue_wait(self.sink.wait_ahead() + delivery.queue_wait);
        delivery.is_between_beats.into_iter().for_each(|it| replica.machine_mut().set_between_beats(it));
        for event in delivery.events {
            match event {
                Event::Input(input) => replica.machine_mut().on_input(now, input),
                Event::Message(from, message) => self.on_message(replica, from, message),
                Event::PeerLost(server) => replica.on_peer_lost(server),
                Event::PeerCongested(server) => replica.on_peer_congested(server),
                Event::Closure(closure) => closure(replica),
                Event::Logged(id) => replica.on_logged(id),
                Event::Finished(finished) => replica.on_finished(*finished),
                Event::Loaded(_) => unreachable!("a disk is loaded once"),
            }
        }
        self.feed(replica.machine_mut(), delivery.requests, delivery.has_made_room);
    }

    fn on_message(&self, replica: &mut Replica<M>, from: ServerId, message: PeerMessage) {
        let before = replica.tail_passed_over_by();
        replica.on_message(from, message);
        if replica.tail_passed_over_by() != before {
            let status @ Status { shard, .. } = replica.status();
            match self.copier.lock().copy(&status, replica.image()) {
                Ok(copy) => {
                    tracing::warn!(%shard, copy = %copy.display(), "an override has passed over the end of the log")
                }
                Err(error) => {
                    tracing::error!(%shard, %error, "cannot copy what an override has passed over; a restart tries again");
                    replica.on_copying_aside_failed();
                }
            }
        }
    }

    fn feed(&mut self, machine: &mut M, requests: Vec<Vec<M::Input>>, has_made_room: bool) {
        let now = now();
        requests.into_iter().flatten().for_each(|input| machine.on_input(now, input));
        if has_made_room {
            self.sink.has_room();
        }
    }

    fn dispatch(&mut self, replica: &mut Replica<M>) {
        // A few clients that wait for each commit gain by whichever follower is quicker that time. A crowd gains by fewer packets.
        let has_crowd = !self.inbox.beat().is_zero();
        self.inbox.set_logged_can_wait(replica.can_logged_wait());
        while let Some(action) = replica.poll_action() {
            match action {
                Action::Send { to, message } if has_crowd && replica.can_wait(to, &message) => {
                    self.sink.send_at_leisure(to, message)
                }
                Action::Send { to, message } => self.sink.send(to, message),
                Action::Log(write) => self.workers.write(write),
                Action::Job(job) => self.workers.run(job),
            }
        }
        self.drain(replica.machine_mut());
    }

    fn drain(&mut self, machine: &mut M) {
        while let Some(output) = machine.poll_output() {
            self.sink.output(output);
        }
        self.sink.flush();
    }

    fn publish(&self, new: Status) {
        let old = std::mem::replace(&mut *self.inbox.status.lock(), new.clone());
        let Status { shard, role, term, leader, membership, .. } = &new;
        if (old.role, old.leader) != (*role, *leader) {
            tracing::info!(%shard, %role, term, leader = leader.map(|leader| leader.0), "role changed");
        }
        if let Some(waiting) = &new.waiting
            && old.waiting.as_ref().map(discriminant) != Some(discriminant(waiting))
        {
            match waiting {
                Waiting::Stopped { .. } | Waiting::Differs | Waiting::Diverged => {
                    tracing::error!(%shard, "{waiting}")
                }
                _ => tracing::info!(%shard, "waiting: {waiting}"),
            }
        }
        if old.membership != *membership {
            let numbers = |servers: &[ServerId]| servers.iter().map(|id| id.0).collect::<Vec<_>>();
            let (voters, learners) = (numbers(&membership.voters), numbers(&membership.learners));
            tracing::info!(%shard, ?voters, ?learners, placement = ?numbers(&membership.placement), "members");
        }
        if old.checkpoint_index < new.checkpoint_index {
            tracing::info!(%shard, index = new.checkpoint_index, bytes = new.checkpoint_bytes, "checkpoint");
        }
    }
}
