//! The core by itself, around a shard that is never slow. The shard's tests and the simulator have the rest.

use std::time::Duration;

use deputy_liveness::{Config, Liveness, Lookout, Output, Reachability, ShardView};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Attendance, ConnId, Distance, EvictionReason, Instant, MountKey, Note, Principal, Progress, RecallTimer,
    Request, ServerId, SessionId, ShardId,
};

const CONFIG: Config = Config {
    shard: ShardId(0),
    shards: 2,
    recall_timeout: Duration::from_secs(5),
    reconnect_window: Duration::from_secs(20),
};
const TICK: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);
const HOLDER: SessionId = SessionId(1);
const WAITER: SessionId = SessionId(2);

/// Each session has the connection and the mount of its own number.
#[derive(Default)]
struct FakeShard {
    /// To `HOLDER`.
    recall: Option<RecallTimer>,
}

impl ShardView for FakeShard {
    fn time(&self) -> Instant {
        Instant(0)
    }
    fn leases_end(&self) -> Instant {
        Instant(0) + CONFIG.patience()
    }
    fn sessions(&self) -> impl Iterator<Item = SessionId> {
        [HOLDER, WAITER].into_iter()
    }
    fn session_on(&self, conn: ConnId) -> Option<SessionId> {
        Some(SessionId(conn.0 as u32))
    }
    fn is_connected(&self, _: SessionId) -> bool {
        true
    }
    fn term(&self) -> u64 {
        1
    }
    fn is_owned_by(&self, _: SessionId, _: Principal) -> bool {
        true
    }
    fn mount_of(&self, session: SessionId) -> Option<MountKey> {
        Some(MountKey(session.0.into()))
    }
    fn is_lapsed(&self, _: SessionId) -> bool {
        false
    }
    fn is_dispensable(&self, _: SessionId) -> bool {
        false
    }
    fn holders(&self) -> impl Iterator<Item = SessionId> {
        self.recall.map(|_| HOLDER).into_iter()
    }
    fn recall_timer(&self, holder: SessionId) -> Option<RecallTimer> {
        self.recall.filter(|_| holder == HOLDER)
    }
    fn first_asked(&self, holder: SessionId) -> Option<Instant> {
        self.recall_timer(holder).map(|timer| timer.since)
    }
    fn was_given_up(&self, _: SessionId) -> bool {
        false
    }
    fn may_forfeit(&self, _: SessionId) -> bool {
        false
    }
    fn is_stalled(&self, _: Instant) -> bool {
        false
    }
    fn is_full(&self) -> bool {
        false
    }
    fn proposal_wait(&self, _: Instant) -> Duration {
        Duration::ZERO
    }
    fn has_backlog(&self, _: SessionId) -> bool {
        false
    }
}

struct Rig {
    liveness: Liveness,
    shard: FakeShard,
    now: Instant,
    evictions: Vec<(SessionId, EvictionReason, Instant)>,
    hails: usize,
    notes: Vec<Note>,
}

impl Rig {
    /// Both sessions have been renewing for long enough to have found this leader.
    fn new() -> Rig {
        let shard = FakeShard::default();
        let liveness = Liveness::new(CONFIG, Instant(0), &mut Lookout::new(CONFIG), &shard);
        let mut rig =
            Rig { liveness, shard, now: Instant(0), evictions: Vec::new(), hails: 0, notes: Vec::new() };
        rig.run(10 * SECOND, &[HOLDER, WAITER]);
        rig
    }

    /// Those that are `renewing` do so before each tick.
    fn run(&mut self, span: Duration, renewing: &[SessionId]) {
        let end = self.now + span;
        while self.now < end {
            self.now += TICK;
            self.liveness.advance_clock(self.now, &self.shard);
            let renew = Request::Renew { sent: self.now, progress: Progress::Done, distance: Distance::Near };
            for session in renewing {
                self.liveness.on_request(
                    self.now,
                    (ConnId(session.0.into()), Principal(0)),
                    &renew,
                    &self.shard,
                );
                self.obey();
            }
            self.liveness.tick(self.now, &self.shard);
            self.obey();
        }
    }

    fn obey(&mut self) {
        while let Some(output) = self.liveness.poll_output() {
            match output {
                Output::Prove { session, renewal } => {
                    assert!(self.liveness.renew(session, renewal, true, &self.shard))
                }
                Output::Evict { session, reason } => self.evictions.push((session, reason, self.now)),
                Output::Hail => self.hails += 1,
                Output::Note { note, .. } => self.notes.push(note),
                _ => {}
            }
        }
    }
}

#[test]
fn a_silent_holder_is_evicted_only_once_another_client_has_been_heard_after_its_patience() {
    let mut rig = Rig::new();
    rig.shard.recall = Some(RecallTimer::starting(rig.now, CONFIG.patience()));
    rig.run(CONFIG.patience() - TICK, &[WAITER]);
    assert_eq!(rig.hails, 0);
    rig.run(TICK, &[]);
    assert_eq!((rig.hails, rig.evictions.len()), (1, 0));
    rig.run(TICK, &[WAITER]);
    assert_eq!(rig.evictions, [(HOLDER, EvictionReason::Unresponsive, rig.now)]);
}

#[test]
fn a_session_that_came_back_after_its_lease_gets_one_whole_reconnect_window_again() {
    let mut rig = Rig::new();
    rig.run(CONFIG.reconnect_window - SECOND, &[WAITER]);
    rig.run(TICK, &[HOLDER, WAITER]);
    let due = rig.now + CONFIG.reconnect_window;
    rig.run(2 * CONFIG.reconnect_window, &[WAITER]);
    assert_eq!(rig.evictions, [(HOLDER, EvictionReason::Silent, due)]);
}

#[test]
fn a_mount_that_another_shard_has_given_up_counts_as_such_until_it_renews_or_a_recall_timeout_has_passed() {
    let mut rig = Rig::new();
    rig.run(SECOND, &[]);
    for mount in [MountKey(1), MountKey(2)] {
        assert!(rig.liveness.on_note(rig.now, ShardId(1), Note::GaveUp { mount }, &rig.shard));
    }
    let given_up = |rig: &Rig| [HOLDER, WAITER].map(|it| rig.liveness.is_given_up(it, &rig.shard));
    assert_eq!(given_up(&rig), [true, true]);
    rig.run(CONFIG.recall_timeout - TICK, &[WAITER]);
    assert_eq!(given_up(&rig), [true, false]);
    rig.run(TICK, &[WAITER]);
    assert_eq!(given_up(&rig), [false, false]);
}

#[test]
fn clients_get_their_whole_time_to_reach_a_successor_again_only_after_three_seconds_without_a_poll() {
    for (pause, expected) in
        [(3 * SECOND - TICK, Reachability::Unreachable), (3 * SECOND, Reachability::Unknown)]
    {
        let mut rig = Rig::new();
        let mut poll_after = |span| {
            rig.run(span, &[HOLDER, WAITER]);
            rig.liveness.reachability(rig.now, ServerId(1))
        };
        assert_eq!([TICK, SECOND].map(&mut poll_after), [Reachability::Unknown; 2]);
        assert_eq!(poll_after(pause), expected);
    }
}

#[test]
fn a_crowd_is_asked_to_reach_a_successor_although_a_few_are_always_going_quiet() {
    for (quiet_per_tick, expected) in [(2, Reachability::Reachable), (20, Reachability::Unknown)] {
        let (mut rig, crowd) = (Rig::new(), Vec::from_iter((1..=200).map(SessionId)));
        crowd[2..].iter().for_each(|&it| _ = rig.liveness.on_greeted(ConnId(it.0.into()), it, &rig.shard));
        let mut poll = |tick: usize| {
            rig.run(TICK, &crowd);
            let reached = crowd.iter().map(|it| (it, Request::Reached { server: ServerId(1) }));
            let quiet = crowd.iter().skip(tick * quiet_per_tick).take(quiet_per_tick);
            for (session, request) in reached.chain(quiet.map(|it| (it, Request::Attend(Attendance::Quiet))))
            {
                rig.liveness.on_request(
                    rig.now,
                    (ConnId(session.0.into()), Principal(0)),
                    &request,
                    &rig.shard,
                );
            }
            rig.liveness.reachability(rig.now, ServerId(1))
        };
        assert_eq!(Vec::from_iter((0..10).map(&mut poll)).pop(), Some(expected));
    }
}

/// A quiet session can hold a right whose grant it never got.
#[test]
fn a_quiet_holder_whose_sentry_has_long_been_silent_gets_no_patience() {
    for (bug, evictions) in [(None, 1), (Some(Bug::HideSilentSentry), 0)] {
        probe::plant(bug);
        let [mut there, mut here] = [Attendance::Sentry, Attendance::Quiet].map(|attendance| {
            let (mut rig, from) = (Rig::new(), (ConnId(HOLDER.0.into()), Principal(0)));
            rig.liveness.on_request(rig.now, from, &Request::Attend(attendance), &rig.shard);
            rig.run(2 * SECOND, &[WAITER]);
            rig
        });
        for note in there.notes.drain(..) {
            here.liveness.on_note(here.now, ShardId(1), note, &here.shard);
        }
        here.run(10 * SECOND, &[WAITER]);
        here.shard.recall = Some(RecallTimer::starting(here.now, CONFIG.patience()));
        here.run(2 * TICK, &[WAITER]);
        assert_eq!(here.evictions.len(), evictions);
    }
}
