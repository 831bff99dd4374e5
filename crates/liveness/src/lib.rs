//! Who is alive: for how long each session may use its rights, when its time is up, and whether clients reach a leader.
//!
//! It touches no socket, file, thread or clock. A shard's leader shows [`Liveness`] each request and note, and does what comes
//! [out](Output). The core reads the shard through a [`ShardView`], and knows nothing of rights, the tree or Raft. A replica that
//! does not lead has only a [`Lookout`].
//!
//! | | |
//! |---|---|
//! | `timer` | The table of timers |
//! | `lease` | The promise to each session, and the clock that it is made by |
//! | `watchdog` | Who is evicted, and when |
//! | `holdups` | What a holder gains by reporting progress, or a wait for the store (`store_watch`) or another shard (`peer_watch`) |
//! | `attendance` | Who is expected to speak, and who is quiet |
//! | `earshot` | Whether any client can be heard |
//! | `reach` | Whether clients can reach this server, or another |
//!
//! The core's own methods are in `renewals` and `evictions`.

mod attendance;
mod config;
mod earshot;
mod evictions;
mod holdups;
mod lease;
mod lookout;
mod output;
mod peer_watch;
mod reach;
mod renewals;
mod store_watch;
mod timer;
mod view;
mod watchdog;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{
    Attendance, ConnId, Distance, Instant, Note, Principal, Progress, Request, ServerId, SessionId, ShardId,
};
use rustc_hash::FxHashMap;

use self::attendance::Roll;
pub use self::config::Config;
use self::earshot::Earshot;
use self::holdups::Holdups;
use self::lease::{Lease, LeaseClock};
pub use self::lookout::Lookout;
use self::lookout::seeker;
pub use self::output::{Output, Renewal, StoreTest};
use self::reach::Audience;
pub use self::reach::Reachability;
use self::renewals::UrgentRenewals;
use self::timer::{Clock, Timer, TimerTable};
pub use self::view::ShardView;

/// A client whose request queues for longer than this may take the leader for out of reach.
const PROMPT_QUEUE_WAIT: Duration = Duration::from_millis(150);
/// Clients whose requests queue for much longer than this would greet other servers, and then send everything again.
const LONG_WAIT: Duration = Duration::from_millis(500);
/// A worker that is this far behind has blocked. The lease clock stands still meanwhile, however few clients it has.
const BLOCKED_QUEUE_WAIT: Duration = Duration::from_secs(20);
/// After a stall this long, a distant client may give up on the leader before its next reply can arrive.
const LONG_STALL: Duration = Duration::from_secs(2);
/// Clients that are told of a new leader by the old one, or by its death, have come by then.
const FIRST_HERALD: Duration = Duration::from_millis(150);

/// It lasts for one leader's term. After each call that takes `&mut self`, call [`poll_output`](Liveness::poll_output) until it
/// returns `None`. A `now` that is passed in is the real time. One that comes out is the lease clock's.
pub struct Liveness {
    config: Config,
    timers: TimerTable,
    outputs: VecDeque<Output>,

    // What is true of this server and the mounts, as far as this shard has seen it.
    audience: Audience,
    earshot: Earshot,
    holdups: Holdups,

    // What is true of this shard's log and queues.
    clock: LeaseClock,
    /// One for each live session.
    leases: FxHashMap<SessionId, Lease>,
    roll: Roll,
    /// Those that are to be evicted when their leases end.
    doomed: BTreeSet<SessionId>,
    /// How long requests wait in the server before they get to the leader.
    queue_wait: Duration,
    urgent_renewals: UrgentRenewals,
}

impl Liveness {
    /// Takes over the sessions of earlier leaders, at the log's time, and what the `lookout` has seen of them.
    pub fn new(config: Config, now: Instant, lookout: &mut Lookout, shard: &impl ShardView) -> Liveness {
        let (start, mut timers) = (shard.time(), TimerTable::new(config));
        watchdog::inherit(&config, &mut timers, shard);
        let mut liveness = Liveness {
            config,
            audience: Audience::new(now, &config, &mut timers),
            earshot: Earshot::new(start, &config),
            holdups: Holdups::new(config),
            timers,
            outputs: VecDeque::new(),
            clock: LeaseClock::starting_at(start, now, config.longest_lap()),
            leases: FxHashMap::default(),
            roll: Roll::default(),
            doomed: BTreeSet::new(),
            queue_wait: Duration::ZERO,
            urgent_renewals: UrgentRenewals::default(),
        };
        for session in shard.sessions() {
            let deadline = shard.recall_timer(session).map(|timer| timer.deadline);
            liveness.add_lease(session, deadline.unwrap_or(shard.leases_end()));
            // No log says which were sentries.
            liveness.timers.start(Timer::Sentry(session), start);
        }
        liveness.timers.start(Timer::Herald(FIRST_HERALD), start);
        lookout.take_seekers().for_each(|holder| liveness.on_holder_back(holder, shard));
        liveness
    }

    pub fn set_shards(&mut self, shards: u16) {
        self.config.shards = shards;
        self.holdups.set_shards(shards);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Call with every request, before the shard acts on it.
    pub fn on_request(
        &mut self,
        now: Instant,
        (conn, who): (ConnId, Principal),
        request: &Request,
        shard: &impl ShardView,
    ) {
        self.audience.on_request(now, conn, request, &mut self.timers);
        if let Request::Hello { label, .. } = request {
            self.earshot.on_label(conn, label);
        }
        match *request {
            Request::Hello { resume: None, in_touch_for, .. } if self.earshot.is_witness(conn) => {
                self.earshot.on_newcomer(self.clock.now(), in_touch_for)
            }
            Request::Hello { resume: Some(session), .. }
                if shard.session_on(conn).is_none() && shard.is_owned_by(session, who) =>
            {
                let holder = seeker(request);
                self.leases
                    .get_mut(&session)
                    .into_iter()
                    .for_each(|it| it.set_out_of_touch(holder.is_none()));
                holder.into_iter().for_each(|holder| self.on_holder_back(holder, shard))
            }
            Request::Renew { sent, progress, distance } => {
                self.on_renewal(now, Renewal { conn, sent, distance, is_routine: false }, progress, shard)
            }
            Request::RoutineRenew { sent } => {
                let renewal = Renewal { conn, sent, distance: Distance::Near, is_routine: true };
                self.on_renewal(now, renewal, Progress::Done, shard)
            }
            Request::Attend(Attendance::Astray) if !self.earshot.is_witness(conn) => {}
            Request::Attend(attendance) => {
                shard.session_on(conn).into_iter().for_each(|it| self.on_attendance(it, attendance, shard))
            }
            _ => {}
        }
    }

    /// Call with every note. Returns whether it holds nothing more for the shard.
    pub fn on_note(&mut self, now: Instant, from: ShardId, note: Note, shard: &impl ShardView) -> bool {
        let time = self.clock.now();
        match note {
            Note::InDoubt { txn, hears_clients, has_evicted } => {
                // The call that waits for this shard is on that one, so its client may never be heard here.
                if hears_clients {
                    self.earshot.on_newcomer(time, Duration::ZERO);
                }
                if let Some(mount) = shard.mount_of(txn.session).filter(|_| has_evicted) {
                    self.on_given_up_elsewhere(mount);
                }
                return false;
            }
            Note::GaveUp { mount } => self.on_given_up_elsewhere(mount),
            Note::Silent { mount } => self.on_silent_elsewhere(mount),
            Note::Elected { term } => self.on_elected_elsewhere(from, term),
            Note::Ping if shard.is_stalled(now) => {}
            Note::Ping => {
                let note = Note::Serving { wait: self.wait(now, shard) };
                self.outputs.push_back(Output::Note { to: from, note });
            }
            Note::Serving { wait } => self.holdups.on_peer_serving(time, from, wait, &mut self.timers),
            _ => return false,
        }
        true
    }

    /// Call every 50 ms or so, after [`advance_clock`](Liveness::advance_clock).
    pub fn tick(&mut self, now: Instant, shard: &impl ShardView) {
        self.audience.tick(now, self.is_prompt(now, shard), &mut self.timers);
        while let Some(timer) = self.timers.pop_expired(Clock::Real, now) {
            self.audience.on_expired(timer);
        }
        let (mut abandoned, mut silent_sentries) = (Vec::new(), Vec::new());
        while let Some(timer) = self.timers.pop_expired(Clock::Lease, self.clock.now()) {
            match timer {
                Timer::Due(session) => self.on_overdue(session, shard),
                Timer::Sentry(session) => silent_sentries.push(session),
                Timer::Abandoned(session) => {
                    abandoned.push(session);
                    self.await_abandonment(session);
                }
                Timer::Herald(pause) => self.announce_election(pause, shard),
                _ => {}
            }
        }
        self.holdups.tick(self.clock.read_at(), &mut self.outputs);
        self.take_attendance(&silent_sentries, shard);
        if self.earshot.is_lull(self.clock.now()) {
            self.extend_through_lull(shard);
        }
        self.extend_through_storm(shard);
        self.judge(shard.holders().chain(self.doomed.clone()).chain(abandoned), shard);
    }

    /// Whether any client has been heard lately.
    pub fn hears_clients(&self) -> bool {
        self.earshot.hears_any(self.clock.now())
    }

    /// Whether this server's own writes to the store fail or hang. It tries only while a holder waits for an upload.
    pub fn is_store_down(&self) -> bool {
        self.holdups.is_store_down(self.clock.read_at())
    }
}

/// The lease clock, and the delays that hold it back.
impl Liveness {
    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// The server's own time when the clock was last advanced. Unlike [`now`](Self::now), it goes on through stalls and pauses.
    pub fn real_time(&self) -> Instant {
        self.clock.read_at()
    }

    pub fn advance_clock(&mut self, now: Instant, shard: &impl ShardView) {
        // Full queues only make for a long wait, and no stall. One client can keep them full for good.
        let stall = self.clock.advance(now, !shard.is_stalled(now), self.wait(now, shard));
        // Clients have to find a leader that has long been stalled as they would a new one.
        if stall >= LONG_STALL {
            self.timers.start(Timer::AllRegrouping, self.clock.now());
        }
    }

    /// Requests are reaching the leader this long after they reached its server.
    pub fn set_queue_wait(&mut self, wait: Duration) {
        self.queue_wait = wait;
    }

    /// Whether a client that gets its answers late, or not at all, has only its own route to blame.
    pub fn is_prompt(&self, now: Instant, shard: &impl ShardView) -> bool {
        !shard.is_stalled(now) && !shard.is_full() && self.queue_wait <= PROMPT_QUEUE_WAIT
    }

    /// How long a request takes from reaching the server to being proposed.
    fn wait(&self, now: Instant, shard: &impl ShardView) -> Duration {
        self.queue_wait + shard.proposal_wait(now)
    }
}

/// Whether clients reach this server: see `reach`.
impl Liveness {
    /// An entry has shown that this replica still leads.
    pub fn on_applied(&mut self, now: Instant, shard: &impl ShardView) {
        if self.wait(now, shard) >= LONG_WAIT {
            // A client that hears nothing stops renewing, which a holder with a recall can't afford.
            let gets_answer =
                |conn| shard.session_on(conn).is_some_and(|it| shard.recall_timer(it).is_none());
            self.audience.keep_alive(now, gets_answer, &mut self.timers, &mut self.outputs);
        }
    }

    /// Heartbeats have shown the same, while the log is slow.
    pub fn on_confirmed(&mut self, now: Instant) {
        self.audience.keep_alive(now, |_| false, &mut self.timers, &mut self.outputs);
    }

    /// Every connection that has sent this leader anything, and the time in its latest hello.
    pub fn connections(&self) -> impl Iterator<Item = (ConnId, Option<Instant>)> {
        self.audience.connections()
    }

    /// Whether leadership should move because so many clients are `stranded`.
    pub fn is_out_of_reach(&mut self, now: Instant, stranded: usize) -> bool {
        stranded > 0
            && (self.queue_wait >= BLOCKED_QUEUE_WAIT
                || self.call_roll(now) && self.audience.is_outnumbered_by(now, stranded, &mut self.timers))
    }

    /// Whether `successor`, where so many clients are `stranded`, would serve more of them than this server does.
    /// It finds out while this keeps being called.
    ///
    /// A far holder's complaints arrive after its hello, and a handover for their sake would make it search again.
    pub fn is_outdone_by(&mut self, now: Instant, successor: ServerId, stranded: usize) -> bool {
        !self.timers.is_running(Timer::Arriving, self.clock.now())
            && self.call_roll(now)
            && self.audience.is_outdone_by(now, successor, stranded, &mut self.timers, &mut self.outputs)
    }

    /// Whether the clients could follow the leadership to `successor`. It finds out while this keeps being called.
    pub fn reachability(&mut self, now: Instant, successor: ServerId) -> Reachability {
        if !self.call_roll(now) {
            return Reachability::Unknown;
        }
        self.audience.reach(now, successor, &mut self.timers, &mut self.outputs)
    }
}
