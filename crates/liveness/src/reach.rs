//! Whether clients can reach the leader. Raft only notices whether servers can.
//!
//! A client that gets no answer from the leader says `Hello` to another server. If that one names the same leader, the client
//! tells it that it is *stranded*. The leader counts the clients that it serves, and if they are fewer it transfers
//! leadership. Before a transfer for any lesser reason, it has its clients ping the successor. One such reason is
//! that the successor would serve more clients: the stranded ones may be a minority, and yet be the only ones with work to do.
//!
//! A transfer that the placement merely prefers is in no hurry, so for a while it waits for every client. A far one needs three round
//! trips to a server that has just started, and would otherwise spend its patience on them.
//!
//! Clients that wait for their turn at a handshake say that they are stranded too, and no thread here has seen them all.
//! What shows is the *crowd* of those ahead of them, which keeps coming in. No transfer is made until that has stopped,
//! or has gone on for too long to be a queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{ConnId, Instant, Reply, Request, ServerId};
use rustc_hash::FxHashMap;

use crate::config::Config;
use crate::output::Output;
use crate::timer::{Timer, TimerTable};

/// A longer gap between two ticks was this server's own stall.
const MAX_TICK_GAP: Duration = Duration::from_millis(500);
/// Clients look for another leader after a second's silence, however long their leases are.
const LONGEST_UNTOLD: Duration = Duration::from_millis(1200);
/// A server is reachable if at most one client in this many fails to reach it in time.
const CLIENTS_PER_FAILURE: usize = 10;
/// With fewer new connections than this in the settling time, handshakes keep nobody waiting.
const CROWD: usize = 64;
/// A crowd explains at most so many stranded clients for each of its own.
const STRANDED_PER_ARRIVAL: usize = 10;

/// Whether a leader's clients can reach another server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reachability {
    Reachable,
    /// They have been asked, and may yet answer.
    Unknown,
    Unreachable,
}

/// The clients that reach a leader.
pub(crate) struct Audience {
    /// A client that is being served speaks at least this often, to renew its lease.
    max_silence: Duration,
    /// One that has not renewed for this long has missed its turn.
    overdue_after: Duration,
    /// When each open connection last showed that it works both ways.
    heard_at: FxHashMap<ConnId, Instant>,
    /// The time in the latest hello on each.
    hellos: BTreeMap<ConnId, Instant>,
    /// When each of the latest connections was first heard.
    arrivals: VecDeque<Instant>,
    ticked_at: Instant,
    /// For each server that they are being asked to try, those that have reached it.
    polls: BTreeMap<ServerId, BTreeSet<ConnId>>,
}

impl Audience {
    pub(crate) fn new(now: Instant, config: &Config, timers: &mut TimerTable) -> Audience {
        for timer in [Timer::Settling, Timer::Crowd, Timer::KeepAlivePause] {
            timers.start(timer, now);
        }
        Audience {
            max_silence: config.longest_renewal_gap(),
            overdue_after: config.overdue_after().min(LONGEST_UNTOLD),
            heard_at: FxHashMap::default(),
            hellos: BTreeMap::new(),
            arrivals: VecDeque::new(),
            ticked_at: now,
            polls: BTreeMap::new(),
        }
    }

    pub(crate) fn on_request(
        &mut self,
        now: Instant,
        conn: ConnId,
        request: &Request,
        timers: &mut TimerTable,
    ) {
        let heard_at = self.heard_at.entry(conn).or_insert_with(|| {
            self.arrivals.push_back(now);
            now
        });
        // A client that can send but not receive goes on sending, but not renewals.
        if matches!(request, Request::Renew { .. } | Request::RoutineRenew { .. }) {
            *heard_at = now;
        }
        if let Request::Hello { sent, .. } = *request {
            self.hellos.insert(conn, sent);
        }
        if let Request::Reached { server } = *request
            && let Some(reached) = self.polls.get_mut(&server)
        {
            reached.insert(conn);
            timers.start(Timer::Reached(server, conn), now);
        }
    }

    /// Every connection that has sent this leader anything, and the time in its latest hello.
    pub(crate) fn connections(&self) -> impl Iterator<Item = (ConnId, Option<Instant>)> {
        self.in_order().map(|conn| (conn, self.hellos.get(&conn).copied()))
    }

    fn in_order(&self) -> impl Iterator<Item = ConnId> + use<> {
        BTreeSet::from_iter(self.heard_at.keys().copied()).into_iter()
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        self.heard_at.remove(&conn);
        self.hellos.remove(&conn);
    }

    pub(crate) fn tick(&mut self, now: Instant, is_prompt: bool, timers: &mut TimerTable) {
        if now.since(std::mem::replace(&mut self.ticked_at, now)) > MAX_TICK_GAP || !is_prompt {
            timers.start(Timer::Settling, now);
        }
        while self.arrivals.pop_front_if(|at| now.since(*at) >= timers.span(Timer::Settling)).is_some() {}
        if !self.has_crowd() {
            timers.start(Timer::Crowd, now);
        }
    }

    pub(crate) fn has_crowd(&self) -> bool {
        self.arrivals.len() >= CROWD
    }

    pub(crate) fn on_expired(&mut self, timer: Timer) {
        match timer {
            Timer::PollMemory(server) => drop(self.polls.remove(&server)),
            Timer::Reached(server, conn) => drop(self.polls.get_mut(&server).map(|it| it.remove(&conn))),
            _ => {}
        }
    }

    fn served(&self, now: Instant) -> impl Iterator<Item = ConnId> {
        self.heard_at.iter().filter(move |(_, at)| now.since(**at) < self.max_silence).map(|(conn, _)| *conn)
    }

    pub(crate) fn is_outnumbered_by(&self, now: Instant, stranded: usize, timers: &mut TimerTable) -> bool {
        if stranded > 0 && !is_reachable(stranded, stranded + self.served(now).count()) {
            if !timers.is_running(Timer::DelayMemory, now) {
                timers.start(Timer::Delay, now);
            }
            timers.start(Timer::DelayMemory, now);
        }
        self.is_settled(now, stranded, timers) && self.served(now).take(stranded).count() < stranded
    }

    /// Whether neither a delay here nor a crowd explains that so many are `stranded`.
    fn is_settled(&self, now: Instant, stranded: usize, timers: &TimerTable) -> bool {
        let is_crowded = self.arrivals.len() >= CROWD.max(stranded / STRANDED_PER_ARRIVAL)
            && timers.is_running(Timer::Crowd, now);
        let has_lasted = timers.is_running(Timer::DelayMemory, now) && !timers.is_running(Timer::Delay, now);
        (has_lasted || !timers.is_running(Timer::Settling, now)) && !is_crowded
    }

    /// Whether fewer clients fail to reach `successor` than are `stranded` there. That is worth a transfer only if
    /// this server would not count as reachable, or leadership would come straight back.
    pub(crate) fn is_outdone_by(
        &mut self,
        now: Instant,
        successor: ServerId,
        stranded: usize,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) -> bool {
        self.is_settled(now, stranded, timers)
            && !is_reachable(stranded, stranded + self.served(now).count())
            && self.ping(now, successor, timers, out).0 < stranded
    }

    /// Has the clients ping `successor`, for as long as this keeps being called.
    pub(crate) fn reach(
        &mut self,
        now: Instant,
        successor: ServerId,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) -> Reachability {
        let (failures, clients) = self.ping(now, successor, timers, out);
        if failures == 0 {
            timers.start(Timer::Poll(successor), now);
            Reachability::Reachable
        } else if timers.is_running(Timer::Poll(successor), now) {
            Reachability::Unknown
        } else if is_reachable(failures, clients) {
            Reachability::Reachable
        } else {
            Reachability::Unreachable
        }
    }

    /// Returns how many clients have yet to reach `successor`, and how many there are.
    fn ping(
        &mut self,
        now: Instant,
        successor: ServerId,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) -> (usize, usize) {
        let served: Vec<_> = self.served(now).collect();
        let reached = self.polls.entry(successor).or_insert_with(|| {
            timers.start(Timer::Poll(successor), now);
            BTreeSet::new()
        });
        if !timers.is_running(Timer::PollPause(successor), now) {
            timers.start(Timer::PollPause(successor), now);
            timers.start(Timer::PollMemory(successor), now);
            out.extend(
                served.iter().map(|&conn| Output::Reply { conn, reply: Reply::Try { server: successor } }),
            );
        }
        (served.iter().filter(|conn| !reached.contains(conn)).count(), served.len())
    }

    /// Tells clients that this is still the leader, so that they wait for its slow log or long queue instead of starting over.
    /// One whose renewals keep coming through, and that `gets_answer` to each, needs no more. Those are most of a large crowd.
    pub(crate) fn keep_alive(
        &mut self,
        now: Instant,
        gets_answer: impl Fn(ConnId) -> bool,
        timers: &mut TimerTable,
        out: &mut VecDeque<Output>,
    ) {
        if !timers.is_running(Timer::KeepAlivePause, now) {
            timers.start(Timer::KeepAlivePause, now);
            let is_silent =
                |conn: &ConnId| now.since(self.heard_at[conn]) >= self.overdue_after || !gets_answer(*conn);
            out.extend(
                self.in_order().filter(is_silent).map(|conn| Output::Reply { conn, reply: Reply::Delayed }),
            );
        }
    }
}

fn is_reachable(failures: usize, clients: usize) -> bool {
    failures * CLIENTS_PER_FAILURE <= clients
}
