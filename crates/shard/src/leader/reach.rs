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

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Instant, Reply, Request, ServerId};

use crate::config::Config;
use crate::output::{ConnId, Output};

/// A stranded client says so more often than this.
const STRANDED_FOR: Duration = Duration::from_secs(1);
/// A slow leader strands clients too. It waits this long after being slow, by when those no longer count.
const SETTLING_TIME: Duration = Duration::from_millis(1400);
/// A longer gap between two ticks was this server's own stall.
const MAX_TICK_GAP: Duration = Duration::from_millis(500);
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// How long clients have to reach a successor, and how long it counts that one has.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A server is reachable if at most one client in this many fails to reach it in time.
const CLIENTS_PER_FAILURE: usize = 10;
/// With fewer new connections than this in the settling time, handshakes keep nobody waiting.
const CROWD: usize = 64;
/// A crowd explains at most so many stranded clients for each of its own.
const STRANDED_PER_ARRIVAL: usize = 10;
/// And for at most so long. So clients that come and go hide no failure for good.
const LONGEST_CROWD: Duration = Duration::from_secs(20);
/// Well within the time after which a client gives up on a silent leader.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

/// Whether a leader's clients can reach another server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reachability {
    Reachable,
    /// They have been asked, and may yet answer.
    Unknown,
    Unreachable,
}

/// The clients that have told a follower that the present leader does not answer them, and when each last did.
#[derive(Default)]
pub(crate) struct Stranded(BTreeMap<ConnId, Instant>);

impl Stranded {
    pub(crate) fn note(&mut self, now: Instant, conn: ConnId) {
        self.0.insert(conn, now);
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, said_at| now.since(*said_at) < STRANDED_FOR);
    }

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }
}

/// The clients that reach a leader.
pub(crate) struct Audience {
    /// A client that is being served speaks at least this often, to renew its lease.
    max_silence: Duration,
    /// When each open connection last showed that it works both ways.
    heard_at: BTreeMap<ConnId, Instant>,
    /// The time in the latest hello on each.
    hellos: BTreeMap<ConnId, Instant>,
    /// When each of the latest connections was first heard.
    arrivals: VecDeque<Instant>,
    /// When they were last too few for a crowd.
    uncrowded_at: Instant,
    /// Since when the shard has answered without delay.
    prompt_since: Instant,
    ticked_at: Instant,
    kept_alive_at: Instant,
    pings: BTreeMap<ServerId, Pings>,
}

/// A poll of whether clients reach one server.
struct Pings {
    began_at: Instant,
    asked_at: Option<Instant>,
    reached_at: BTreeMap<ConnId, Instant>,
}

impl Audience {
    pub(crate) fn new(now: Instant, config: &Config) -> Audience {
        Audience {
            max_silence: config.longest_renewal_gap(),
            heard_at: BTreeMap::new(),
            hellos: BTreeMap::new(),
            arrivals: VecDeque::new(),
            uncrowded_at: now,
            prompt_since: now,
            ticked_at: now,
            kept_alive_at: now,
            pings: BTreeMap::new(),
        }
    }

    pub(crate) fn on_request(&mut self, now: Instant, conn: ConnId, request: &Request) {
        let heard_at = self.heard_at.entry(conn).or_insert_with(|| {
            self.arrivals.push_back(now);
            now
        });
        // A client that can send but not receive goes on sending, but not renewals.
        if matches!(request, Request::Renew { .. }) {
            *heard_at = now;
        }
        if let Request::Hello { sent, .. } = *request {
            self.hellos.insert(conn, sent);
        }
        if let Request::Reached { server } = request
            && let Some(pings) = self.pings.get_mut(server)
        {
            pings.reached_at.insert(conn, now);
        }
    }

    /// Every connection that has sent this leader anything, and the time in its latest hello.
    pub(crate) fn connections(&self) -> impl Iterator<Item = (ConnId, Option<Instant>)> {
        self.heard_at.keys().map(|conn| (*conn, self.hellos.get(conn).copied()))
    }

    pub(crate) fn on_disconnect(&mut self, conn: ConnId) {
        self.heard_at.remove(&conn);
        self.hellos.remove(&conn);
    }

    pub(crate) fn tick(&mut self, now: Instant, is_prompt: bool) {
        if now.since(std::mem::replace(&mut self.ticked_at, now)) > MAX_TICK_GAP || !is_prompt {
            self.prompt_since = now;
        }
        while self.arrivals.pop_front_if(|at| now.since(*at) >= SETTLING_TIME).is_some() {}
        if self.arrivals.len() < CROWD {
            self.uncrowded_at = now;
        }
        self.pings.retain(|_, pings| {
            pings.reached_at.retain(|_, at| now.since(*at) < PING_TIMEOUT);
            pings.asked_at.is_some_and(|at| now.since(at) < PING_TIMEOUT)
        });
    }

    fn served(&self, now: Instant) -> impl Iterator<Item = ConnId> {
        self.heard_at.iter().filter(move |(_, at)| now.since(**at) < self.max_silence).map(|(conn, _)| *conn)
    }

    pub(crate) fn is_outnumbered_by(&self, now: Instant, stranded: usize) -> bool {
        self.is_settled(now, stranded) && self.served(now).take(stranded).count() < stranded
    }

    /// Whether neither a delay here nor a crowd explains that so many are `stranded`.
    fn is_settled(&self, now: Instant, stranded: usize) -> bool {
        let is_crowded = self.arrivals.len() >= CROWD.max(stranded / STRANDED_PER_ARRIVAL)
            && now.since(self.uncrowded_at) < LONGEST_CROWD;
        now.since(self.prompt_since) >= SETTLING_TIME && !is_crowded
    }

    /// Whether fewer clients fail to reach `successor` than are `stranded` there. That is worth a transfer only if
    /// this server would not count as reachable, or leadership would come straight back.
    pub(crate) fn is_outdone_by(
        &mut self,
        now: Instant,
        successor: ServerId,
        stranded: usize,
        out: &mut VecDeque<Output>,
    ) -> bool {
        self.is_settled(now, stranded)
            && !is_reachable(stranded, stranded + self.served(now).count())
            && self.ping(now, successor, out).0 < stranded
    }

    /// Has the clients ping `successor`, for as long as this keeps being called.
    pub(crate) fn reach(
        &mut self,
        now: Instant,
        successor: ServerId,
        out: &mut VecDeque<Output>,
    ) -> Reachability {
        let (failures, clients) = self.ping(now, successor, out);
        let pings = self.pings.get_mut(&successor).expect("they have just begun");
        if failures == 0 {
            pings.began_at = now;
            Reachability::Reachable
        } else if now.since(pings.began_at) < PING_TIMEOUT {
            Reachability::Unknown
        } else if is_reachable(failures, clients) {
            Reachability::Reachable
        } else {
            Reachability::Unreachable
        }
    }

    /// Returns how many clients have yet to reach `successor`, and how many there are.
    fn ping(&mut self, now: Instant, successor: ServerId, out: &mut VecDeque<Output>) -> (usize, usize) {
        let served: Vec<_> = self.served(now).collect();
        let fresh = || Pings { began_at: now, asked_at: None, reached_at: BTreeMap::new() };
        let pings = self.pings.entry(successor).or_insert_with(fresh);
        if pings.asked_at.is_none_or(|at| now.since(at) >= PING_INTERVAL) {
            pings.asked_at = Some(now);
            out.extend(
                served.iter().map(|&conn| Output::Reply { conn, reply: Reply::Try { server: successor } }),
            );
        }
        (served.iter().filter(|conn| !pings.reached_at.contains_key(conn)).count(), served.len())
    }

    /// Tells clients that this is still the leader, so that they wait for its slow log or long queue instead of starting over.
    pub(crate) fn keep_alive(&mut self, now: Instant, out: &mut VecDeque<Output>) {
        if now.since(self.kept_alive_at) >= KEEPALIVE_INTERVAL {
            self.kept_alive_at = now;
            out.extend(self.heard_at.keys().map(|&conn| Output::Reply { conn, reply: Reply::Delayed }));
        }
    }
}

fn is_reachable(failures: usize, clients: usize) -> bool {
    failures * CLIENTS_PER_FAILURE <= clients
}
