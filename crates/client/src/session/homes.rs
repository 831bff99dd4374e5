//! Choosing the one server, the *home*, through which a client reaches all leaders.
//!
//! The home finds leaders, and says when to greet again. So the client searches for none, and minds only whether its home is there.
//! When a reply is late it pings the home. When that is late too it pings the next servers, one at a time, and moves to the first
//! that answers before the home does. A slow leader or a lossy network so costs a few pings, however many shards there are.
//!
//! A client that is far from its home has no time for those round trips in turn: see `far_home`.
//!
//! A home that can't reach one leader refers the client to other servers. That shard's link is then *away*, until the home can again.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, Reply, Request, Seq, ServerId, ShardId, probe};

use super::far_home::{FarHome, LONGEST_SILENCE};
use super::greeting::Greeting;
use super::{Session, Sessions, is_unprompted};
use crate::api::Event;
use crate::runtime::Runtime;

/// A reply is late after this long and a round trip. A routine renewal is answered well within it.
const LATE: Duration = Duration::from_millis(350);
/// TCP has sent a lost ping again by then. With [`LATE`] and the time between renewals, it is well within a holder's patience.
const PING_PATIENCE: Duration = Duration::from_millis(400);
/// A client that has been paused for the first time, and has heard nothing for the second, has little patience left. It pings at once.
const LONG_PAUSE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(1500));
const HURRIED_PATIENCE: Duration = Duration::from_millis(100);
/// A far client moves once it has had three answers from its standby, and none from its home.
const STANDBY_ALONE: Duration = Duration::from_millis(350);
/// The time between two pings to other servers: for the first few, and after those.
const QUICK_TRIES: (usize, Duration) = (3, Duration::from_millis(300));
const SLOW_TRY: Duration = Duration::from_secs(1);
/// A link that is away goes home when its server has been silent for this long and a round trip.
const AWAY_PATIENCE: Duration = Duration::from_secs(1);
/// A client tries its first choice again after between this and twice as long.
const RETURN_AFTER: Duration = Duration::from_secs(10);
/// It does so this often while it has no leader and its home knows none, since a move then costs nothing.
const RETURN_LEADERLESS: Duration = Duration::from_secs(1);
/// A connection to another server is ended when it has been of no use for this long.
const VISIT: Duration = Duration::from_secs(5);

pub(super) struct Homes {
    /// All servers, in an order that differs from client to client. The one after the home is its *standby*.
    order: Vec<ServerId>,
    home: ServerId,
    /// When it last showed that it hears this client.
    heard_at: Instant,
    /// Whether anything has come over the present connection to it.
    is_connected: bool,
    /// The first query since then, unless any has been answered. Its answer may take long, but it is the cue for one ping.
    asked: Option<(Instant, ShardId)>,
    /// Set while the home is late.
    doubt: Option<Doubt>,
    distance: FarHome,
    /// The server that it has pinged last, since its home has said that it is slow.
    refuge: Option<ServerId>,
    /// The shards whose servers have referred the client to others, and have passed on no reply since.
    referred: Vec<ShardId>,
    /// Set while it is not where it would rather be.
    returns_at: Option<Instant>,
    /// It has pinged its first choice, to go back there.
    is_returning: bool,
    return_pause: Duration,
    /// When it last pinged its first choice for want of a leader.
    tried_first_at: Instant,
    /// The other servers to which it may have a connection, and when each was last of use.
    visited: BTreeMap<ServerId, Instant>,
}

struct Doubt {
    /// The other servers that have been pinged.
    tried: Vec<ServerId>,
    next_try_at: Instant,
}

impl Homes {
    pub(super) fn new(servers: &[ServerId], greeting: &Greeting) -> Homes {
        let order = Homes::in_order(servers, greeting);
        let jitter = RETURN_AFTER * (greeting.liking_for(u32::MAX) % 1000) as u32 / 1000;
        Homes {
            home: order.first().copied().unwrap_or_default(),
            order,
            heard_at: Instant::default(),
            is_connected: false,
            doubt: None,
            distance: FarHome::default(),
            refuge: None,
            tried_first_at: Instant::default(),
            asked: None,
            referred: Vec::new(),
            returns_at: None,
            is_returning: false,
            return_pause: RETURN_AFTER + jitter,
            visited: BTreeMap::new(),
        }
    }

    /// A server that comes or goes moves only its own share of clients.
    fn in_order(servers: &[ServerId], greeting: &Greeting) -> Vec<ServerId> {
        let mut order = servers.to_vec();
        order.sort_by_cached_key(|&server| greeting.liking_for(server.0));
        order
    }

    pub(super) fn home(&self) -> ServerId {
        self.home
    }

    pub(super) fn set_servers(&mut self, servers: &[ServerId], greeting: &Greeting) {
        self.order = Homes::in_order(servers, greeting);
    }

    /// Other servers take no trunk from one that has been removed.
    fn successor_if_removed(&self) -> Option<ServerId> {
        self.order.first().copied().filter(|_| !self.order.contains(&self.home))
    }

    fn settle_at(&mut self, home: ServerId, now: Instant) {
        (self.home, self.heard_at) = (home, now);
        (self.asked, self.doubt, self.refuge) = (None, None, None);
        self.distance.on_home_heard();
    }

    fn visit(&mut self, rt: &mut Runtime, server: ServerId) {
        self.visited.insert(server, rt.now());
        rt.set_timer(rt.now() + VISIT);
    }

    /// In a circle, and never the home unless there is no other.
    fn after(&self, server: ServerId) -> ServerId {
        let start = self.order.iter().position(|&it| it == server).map_or(0, |index| index + 1);
        let mut circle = self.order.iter().cycle().skip(start).take(self.order.len());
        circle.find(|&&it| it != self.home).copied().unwrap_or(self.home)
    }
}

impl Sessions {
    /// Takes what a home says for itself. Returns any other reply, without the names of leaders: those are for homes.
    pub(super) fn hear_home(
        &mut self,
        rt: &mut Runtime,
        (server, shard): (ServerId, ShardId),
        reply: Reply,
    ) -> Option<Reply> {
        let Some(homes) = &mut self.homes else { return Some(reply) };
        if server == homes.home {
            // A refusal is the last word, and the next connection would get the same.
            homes.is_connected = !matches!(reply, Reply::Refused(_));
            homes.asked.take_if(|_| matches!(reply, Reply::Answer { .. }));
            if shows_it_is_heard(&reply, self.sessions[usize::from(shard.0)].stream().saved()) {
                (homes.heard_at, homes.asked) = (rt.now(), None);
                homes.distance.on_home_heard();
                homes.doubt.take().inspect(|_| rt.set_timer(rt.now() + LATE));
            }
        } else if !matches!(reply, Reply::Try { .. } | Reply::SlowHome) {
            // A former home repeats those for as long as it has the connection.
            homes.visit(rt, server);
        }
        let is_own_server = self.sessions[usize::from(shard.0)].link.server() == server;
        match reply {
            Reply::AtHome { sent, reaches_leader, is_slow } => {
                sent.into_iter().for_each(|sent| homes.distance.on_answer(rt.now().since(sent)));
                if homes.distance.is_far() {
                    homes
                        .distance
                        .pings_at(Duration::ZERO, Duration::ZERO)
                        .into_iter()
                        .for_each(|at| rt.set_timer(at));
                }
                self.on_at_home(rt, (server, shard), reaches_leader, is_slow)
            }
            Reply::SlowHome if server == homes.home => {
                let next = homes.after(homes.refuge.unwrap_or(server));
                ping(rt, *homes.refuge.insert(next), shard);
            }
            Reply::Try { server: other } if is_own_server => {
                homes.referred.extend((!homes.referred.contains(&shard)).then_some(shard));
                ping(rt, other, shard);
            }
            Reply::Try { .. } | Reply::SlowHome | Reply::Elected { .. } => {}
            Reply::NotLeader { hello, .. } => return Some(Reply::NotLeader { leader: None, hello }),
            reply => {
                homes.referred.retain(|&it| it != shard || !is_own_server || is_unprompted(&reply));
                return Some(reply);
            }
        }
        None
    }

    fn on_at_home(
        &mut self,
        rt: &mut Runtime,
        (server, shard): (ServerId, ShardId),
        reaches_leader: bool,
        is_slow: bool,
    ) {
        let link = &self.sessions[usize::from(shard.0)].link;
        self.greeting.on_redirected(rt.now(), link.distance());
        let Some(homes) = &mut self.homes else { return };
        let is_first_choice = homes.order.first() == Some(&server) && server != homes.home;
        let is_far = homes.distance.is_far();
        let is_home_silent = is_far
            && server == homes.after(homes.home)
            && homes.distance.on_standby_heard(rt.now()) >= STANDBY_ALONE
            || (!is_far || rt.now().since(homes.heard_at) >= LONGEST_SILENCE)
                && homes.doubt.as_ref().is_some_and(|doubt| doubt.tried.contains(&server));
        // After a restart of all servers, the first that is up has most clients. They spread before they have greeted any leader.
        let is_leaderless = !reaches_leader && !self.sessions.iter_greeted().any(|it| it.link.is_attached());
        let is_worth_a_move = !is_slow && !is_far && (reaches_leader || is_leaderless);
        if let Some(&first) = homes.order.first().filter(|&&first| first != server && server == homes.home)
            && is_leaderless
            && rt.now().since(homes.tried_first_at) >= RETURN_LEADERLESS
        {
            (homes.is_returning, homes.tried_first_at) = (true, rt.now());
            ping(rt, first, shard);
        }
        if is_home_silent {
            probe::reached("left a silent home");
            self.move_home(rt, server);
        } else if homes.refuge == Some(server) && is_worth_a_move {
            probe::reached("left a slow home");
            self.move_home(rt, server);
        } else if is_first_choice && std::mem::take(&mut homes.is_returning) && is_worth_a_move {
            probe::reached("went back to the first choice of home");
            self.move_home(rt, server);
        } else if reaches_leader
            && link.server() != server
            && (server == homes.home || homes.referred.contains(&shard))
        {
            probe::reached("moved one shard to another home");
            self.move_link(rt, shard, server);
        }
    }

    pub(crate) fn note_visit(&mut self, rt: &mut Runtime, server: ServerId) {
        self.homes.iter_mut().filter(|homes| homes.home != server).for_each(|homes| homes.visit(rt, server));
    }

    /// Call before the links are told that the connection to `server` has ended.
    pub(crate) fn on_home_lost(&mut self, rt: &mut Runtime, server: ServerId) {
        let Some(homes) = &mut self.homes else { return };
        homes.visited.remove(&server);
        if server == homes.home {
            // A connection may break while its server runs. If that has died, the next try fails at once.
            let home = if std::mem::take(&mut homes.is_connected) { server } else { homes.after(server) };
            homes.settle_at(home, rt.now());
        }
        self.bring_home(rt, server);
    }

    fn move_home(&mut self, rt: &mut Runtime, server: ServerId) {
        let Some(homes) = &mut self.homes else { return };
        let former = homes.home;
        homes.settle_at(server, rt.now());
        homes.is_connected = true;
        homes.visited.insert(former, rt.now());
        self.sessions.iter_mut().for_each(|session| session.link.forget_attempts());
        self.bring_home(rt, former);
    }

    /// Moves the links that are at `server`.
    fn bring_home(&mut self, rt: &mut Runtime, server: ServerId) {
        let Some(home) = self.homes.as_ref().map(Homes::home) else { return };
        let there = Vec::from_iter(self.shards().filter(|&shard| self[shard].link.server() == server));
        there.iter().for_each(|&shard| self.move_link(rt, shard, home));
    }

    fn move_link(&mut self, rt: &mut Runtime, shard: ShardId, server: ServerId) {
        self.homes.iter_mut().for_each(|homes| homes.referred.retain(|&it| it != shard));
        self[shard].link.move_to(rt.now(), server);
        self.queries.cancel(rt, shard);
        rt.set_timer(rt.now());
    }

    /// Does what is due about the home, and sets the timer for what is next.
    pub(crate) fn mind_home(&mut self, rt: &mut Runtime) {
        let Some(home) = self.homes.as_ref().map(Homes::home) else { return };
        if let Some(first) = self.homes.as_ref().and_then(Homes::successor_if_removed) {
            return self.move_home(rt, first);
        }
        let latest = self.sessions.iter_greeted().map(|it| &it.link).max_by_key(|link| link.answered_at());
        let round_trip = latest.map(|link| link.round_trip()).unwrap_or_default();
        let (mut owed, mut away) = (self.homes.as_ref().and_then(|homes| homes.asked), Vec::new());
        for shard in self.greeted_shards() {
            let Session { link, lease, .. } = &self[shard];
            let renewal = lease.unanswered_since().filter(|_| link.is_attached());
            match (link.server() == home, link.owed_since().into_iter().chain(renewal).min()) {
                (true, since) => owed = since.map(|it| (it, shard)).into_iter().chain(owed).min(),
                (false, Some(since)) if is_due(rt, since + AWAY_PATIENCE + round_trip + rt.starvation()) => {
                    self.move_link(rt, shard, home)
                }
                (false, _) => away.push(shard),
            }
        }
        if let Some((since, shard)) = owed {
            self.await_home(rt, (since, shard), round_trip);
        }
        self.watch_distance(rt, round_trip);
        self.return_in_time(rt, &away);
        self.end_visits(rt, &away);
    }

    fn await_home(&mut self, rt: &mut Runtime, (since, shard): (Instant, ShardId), round_trip: Duration) {
        let Some(homes) = &mut self.homes else { return };
        let is_hurried =
            rt.starvation() >= LONG_PAUSE.0 && rt.now().since(homes.heard_at) >= LONG_PAUSE.1 + round_trip;
        if homes.doubt.is_none() && (is_hurried || is_due(rt, since.max(homes.heard_at) + LATE + round_trip))
        {
            ping(rt, homes.home, shard);
            let patience = if is_hurried { HURRIED_PATIENCE } else { PING_PATIENCE };
            homes.doubt = Some(Doubt { tried: Vec::new(), next_try_at: rt.now() + patience });
        }
        let Some(mut doubt) = homes.doubt.take() else { return };
        if is_due(rt, doubt.next_try_at) {
            let server = homes.after(doubt.tried.last().copied().unwrap_or(homes.home));
            let is_quick = doubt.tried.len() + 1 < QUICK_TRIES.0.min(homes.order.len().saturating_sub(1));
            doubt.next_try_at = rt.now() + if is_quick { QUICK_TRIES.1 } else { SLOW_TRY };
            doubt.tried.retain(|&it| it != server);
            doubt.tried.push(server);
            ping(rt, server, shard);
            rt.set_timer(doubt.next_try_at);
        }
        homes.doubt = Some(doubt);
    }

    /// `round_trip` is that of the latest answer from any leader.
    fn watch_distance(&mut self, rt: &mut Runtime, round_trip: Duration) {
        let is_in_use = self.is_any_open() && !self.is_closing;
        let Some(homes) = self.homes.as_mut().filter(|_| is_in_use) else { return };
        let silence = rt.now().since(homes.heard_at);
        if homes.distance.pings_at(round_trip, silence).is_some_and(|at| is_due(rt, at)) {
            homes.distance.on_pinged(rt.now());
            homes.distance.pings_at(round_trip, silence).into_iter().for_each(|at| rt.set_timer(at));
            ping(rt, homes.home, ShardId(0));
            if homes.distance.is_far() {
                ping(rt, homes.after(homes.home), ShardId(0));
            }
        }
    }

    /// A client that is far away stays where it is, since a move costs it round trips in which it answers no recall.
    fn return_in_time(&mut self, rt: &mut Runtime, away: &[ShardId]) {
        let is_near = self.sessions.iter_greeted().all(|it| it.is_near() || !it.link.is_attached());
        let Some(homes) = self.homes.as_mut().filter(|_| !self.is_closing) else { return };
        let first = homes.order.first().copied().filter(|&first| first != homes.home);
        if first.is_none() && away.is_empty() {
            return homes.returns_at = None;
        }
        if is_due(rt, *homes.returns_at.get_or_insert(rt.now() + homes.return_pause)) {
            rt.set_timer(*homes.returns_at.insert(rt.now() + homes.return_pause));
            homes.is_returning = is_near;
            first.into_iter().filter(|_| is_near).for_each(|first| ping(rt, first, ShardId(0)));
            away.iter().filter(|_| is_near).for_each(|&shard| ping(rt, homes.home, shard));
        }
    }

    fn end_visits(&mut self, rt: &mut Runtime, away: &[ShardId]) {
        let Sessions { homes: Some(homes), sessions, .. } = self else { return };
        homes.visited.retain(|&server, used_at| {
            if away.iter().any(|shard| sessions[usize::from(shard.0)].link.server() == server) {
                return true;
            }
            let is_over = server != homes.home && is_due(rt, *used_at + VISIT);
            if is_over {
                rt.emit(Event::Send { server, shard: ShardId(0), request: Request::Leave });
            }
            !is_over && server != homes.home
        });
    }

    /// A request is leaving for `server`.
    pub(crate) fn expect_home(
        &mut self,
        rt: &mut Runtime,
        (server, shard): (ServerId, ShardId),
        request: &Request,
    ) {
        let is_owed = self[shard].link.owed_since().is_some();
        let Some(homes) = self.homes.as_mut().filter(|homes| homes.doubt.is_none()) else { return };
        let is_first_query =
            matches!(request, Request::Query { .. }) && server == homes.home && homes.asked.is_none();
        if is_first_query {
            homes.asked = Some((rt.now(), shard));
        }
        if is_owed || is_first_query {
            rt.set_timer(rt.now() + LATE);
        }
    }
}

/// Whether a reply is a prompt answer, or part of a backlog that one may be behind. Recalls, and answers to queries that have
/// waited, go on coming from a home that hears nothing. The session's batches are known to be `saved` up to that one.
fn shows_it_is_heard(reply: &Reply, saved: Seq) -> bool {
    use Reply::*;
    matches!(
        reply,
        AtHome { .. }
            | Welcome { .. }
            | Renewed { .. }
            | HandedBack { .. }
            | Relayed { .. }
            | Part { .. }
            | Delayed
    ) || matches!(reply, Saved { through, .. } if *through > saved)
}

/// Whether that time has come. If not, the timer is set for it.
fn is_due(rt: &mut Runtime, at: Instant) -> bool {
    let is_due = at <= rt.now();
    if !is_due {
        rt.set_timer(at);
    }
    is_due
}

fn ping(rt: &mut Runtime, server: ServerId, shard: ShardId) {
    let request = Request::PingHome { sent: rt.now() };
    rt.emit(Event::Send { server, shard, request });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;
    use crate::{Client, Config};

    #[test]
    fn a_client_leaves_the_other_servers_that_its_host_has_asked_to_look_for_a_token() {
        let servers = Vec::from_iter((0..6).map(ServerId));
        let mut client = Client::new(Config::new(1, servers.clone(), "test".into()));
        servers.iter().for_each(|&server| client.note_visit(at(0), server));
        assert_eq!(client.deadline(), Some(at(0).instant + VISIT));
        client.on_timer(at(5000));
        let is_leave = |event: &Event| matches!(event, Event::Send { request: Request::Leave, .. });
        assert_eq!(std::iter::from_fn(|| client.poll_event()).filter(is_leave).count(), 5);
    }
}
