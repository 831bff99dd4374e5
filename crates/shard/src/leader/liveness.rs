//! Shows the shard to the core that knows who is alive, and does what that decides.

use std::collections::VecDeque;
use std::time::Duration;

use deputy_liveness::{Liveness, ShardView, StoreTest};
use deputy_proto::{ConnId, Instant, MountKey, Principal, RecallTimer, Reply, SessionId};

use super::Leader;
use super::clients::Clients;
use super::intake::Intake;
use super::pipeline::Pipeline;
use super::recalls::Recalls;
use crate::entry::Command;
use crate::output::Output;
use crate::state::State;

pub(crate) struct View<'a> {
    pub(super) state: &'a State,
    pub(super) recalls: &'a Recalls,
    pub(super) clients: &'a Clients,
    pub(super) intake: &'a Intake,
    pub(super) pipeline: &'a Pipeline,
}

impl Leader {
    pub(crate) fn with_liveness<T>(
        &mut self,
        state: &State,
        out: &mut VecDeque<Output>,
        work: impl FnOnce(&mut Liveness, &View<'_>) -> T,
    ) -> T {
        let Leader { liveness, arbiter, clients, intake, pipeline, .. } = self;
        let result = work(liveness, &View { state, recalls: arbiter.recalls(), clients, intake, pipeline });
        self.obey_liveness(state, out);
        result
    }

    pub(super) fn obey_liveness(&mut self, state: &State, out: &mut VecDeque<Output>) {
        use deputy_liveness::Output as Order;
        while let Some(order) = self.liveness.poll_output() {
            match order {
                Order::Reply { conn, reply } => out.push_back(Output::Reply { conn, reply }),
                Order::Say { session, reply } => self.clients.send(session, reply, out),
                Order::Hail => self.hail(out),
                Order::Note { to, note } => out.push_back(Output::Note { to, note }),
                Order::TestStore(test) => out.push_back(Output::TestStore(test)),
                Order::Prove { session, renewal } => self.pipeline.add_renewal(session, renewal),
                Order::Extend { session, timer } => {
                    let abandoned = self.arbiter.abandoned_flushes(session);
                    self.intake.push(Command::Extend { session, timer, abandoned });
                }
                Order::Overdue { session } => {
                    if self.arbiter.name_grants().withhold_from(state, session) {
                        self.intake.push(Command::Away { session });
                    }
                }
                Order::Forfeit { session } => self.intake.push(Command::Forfeit { session }),
                Order::Evict { session, reason } => self.intake.push(Command::Evict { session, reason }),
            }
        }
    }

    fn hail(&mut self, out: &mut VecDeque<Output>) {
        let waiting = self.arbiter.waiting_sessions().into_iter().chain(self.lock_queues.sessions());
        waiting.chain(self.lock_asker).for_each(|it| self.clients.send(it, Reply::Hail, out));
    }

    /// Takes the real time, and returns the lease clock's.
    pub(super) fn advance_clock(
        &mut self,
        now: Instant,
        state: &State,
        out: &mut VecDeque<Output>,
    ) -> Instant {
        self.with_liveness(state, out, |liveness, shard| liveness.advance_clock(now, shard));
        self.intake.set_time(now);
        self.liveness.now()
    }

    pub(crate) fn on_store_tested(
        &mut self,
        now: Instant,
        (test, has_passed): (StoreTest, bool),
        state: &State,
        out: &mut VecDeque<Output>,
    ) {
        self.advance_clock(now, state, out);
        self.with_liveness(state, out, |liveness, _| liveness.on_store_tested(now, test, has_passed));
        if has_passed {
            self.relays.on_test_passed(self.liveness.now(), now.since(test.began), out);
        }
    }

    pub(super) fn credit_relays(&mut self, state: &State, out: &mut VecDeque<Output>) {
        for (holder, wait) in self.relays.under_way(self.liveness.now()) {
            self.with_liveness(state, out, |liveness, shard| liveness.on_relaying(holder, wait, shard));
        }
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId, state: &State, out: &mut VecDeque<Output>) {
        self.with_liveness(state, out, |liveness, shard| liveness.on_disconnect(conn, shard));
        self.clients.disconnect(conn);
        self.tell_copy(out, |copy, _| copy.on_disconnect(conn));
    }
}

impl ShardView for View<'_> {
    fn time(&self) -> Instant {
        self.state.time()
    }

    fn leases_end(&self) -> Instant {
        self.state.leases_end(self.state.time())
    }

    fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.state.sessions().iter().map(|(session, _)| session)
    }

    fn session_on(&self, conn: ConnId) -> Option<SessionId> {
        self.clients.session_on(conn)
    }

    fn is_connected(&self, session: SessionId) -> bool {
        self.clients.is_connected(session)
    }

    fn term(&self) -> u64 {
        self.state.recalls().leader_number()
    }

    fn is_owned_by(&self, session: SessionId, who: Principal) -> bool {
        self.state.sessions().get(session).is_some_and(|it| it.is_owned_by(who))
    }

    fn mount_of(&self, session: SessionId) -> Option<MountKey> {
        self.state.sessions().get(session).map(|it| it.mount())
    }

    fn is_lapsed(&self, session: SessionId) -> bool {
        self.state.sessions().is_lapsed(session)
    }

    fn is_dispensable(&self, session: SessionId) -> bool {
        self.state.sessions().is_dispensable(session, self.state.limits())
    }

    fn holders(&self) -> impl Iterator<Item = SessionId> {
        self.recalls.holders().into_iter()
    }

    fn recall_timer(&self, holder: SessionId) -> Option<RecallTimer> {
        self.recalls.timer(holder)
    }

    fn first_asked(&self, holder: SessionId) -> Option<Instant> {
        self.recalls.first_asked(holder)
    }

    fn was_given_up(&self, holder: SessionId) -> bool {
        self.state.recalls().to(holder).any(|(_, it)| it.is_given_up)
    }

    fn may_forfeit(&self, holder: SessionId) -> bool {
        self.recalls.to(holder).any(|(_, subject)| self.state.is_settled_by_forfeit(holder, subject))
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.pipeline.is_stalled(now)
    }

    fn is_full(&self) -> bool {
        self.intake.is_full()
    }

    fn proposal_wait(&self, now: Instant) -> Duration {
        self.intake.wait(now)
    }

    fn has_backlog(&self, session: SessionId) -> bool {
        self.intake.has_bulk_from(session)
    }
}
