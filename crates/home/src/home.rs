//! Forwarding between mounts and leaders.
//!
//! A shard's *target* is its leader, while there is a trunk to that. When the target changes, every route to the old one ends, and
//! each mount is told before it hears anything from the new one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::{
    Attendance, ConnId, DecodeError, Instant, MAX_SHARDS, Principal, Progress, ROUND, ROUTINE_WAIT, Refusal,
    Reply, Request, RouteNews, ServerId, ShardId, Spaces, decode, decode_next, encode, probe, stable_hash,
};

use crate::bulletins::{Bulletin, Bulletins, Lead};
use crate::delays::Delays;
use crate::mount::{Message, Mount, Route};
use crate::renewals::Awaited;
use crate::trunk::{ReplyKind, ToHome, ToLeader};

/// A longer request is forwarded unread. No hello, renewal or ping is as long.
const SHORT_REQUEST_BYTES: usize = 1024;
/// With more urgent renewals than this in a tick, they all wait for the next. Mounts whose answers are slow send only urgent ones,
/// and a packet for each would feed the overload that slows them.
const URGENT_RENEWALS: usize = 32;
/// A batch that follows a routine renewal within this time is a *trickle*: nobody waits for it, unless a mark follows.
const SAME_PACKET: Duration = Duration::from_millis(2);
const BEAT_TICKS: u32 = 2;
/// A trunk that has been silent for so long does not count as reaching its server.
const SILENT_TICKS: u32 = 5;
/// Once a shard has been out of reach for so long, mounts are referred to other servers. Most elections are over by then.
const REFERRAL_TICKS: u32 = 10;
const REFERRAL_PAUSE_TICKS: u32 = 5;
/// From then on they also try servers that work, each time twice as late, and at least once in the longer time.
const DETOUR_TICKS: (u32, u32) = (20, 320);
/// With more servers out of reach, the first referral waits as long, unless that is all of them.
const FEW_SUSPECTS: usize = 2;
/// A mount whose ping may be behind its own long requests hears this often that its home is there.
const UPLOAD_PAUSE: Duration = Duration::from_millis(200);
/// A slow home tells each mount to leave once in so many ticks, and a share of them at each.
const DISMISSAL_TICKS: u64 = 10;
/// It wants none back for so many more, since it may only look well for want of work.
const RECOVERY_TICKS: u64 = 600;
/// At most one in so many servers counts as slow in that time. The cause may be load, which would follow the mounts.
const SERVERS_PER_SLOW: usize = 8;

#[derive(Debug, PartialEq)]
pub enum Output {
    ToMount {
        mount: ConnId,
        message: Message,
    },
    /// The mount has been sent a recall. Call [`on_route_news`](Home::on_route_news) if that may be held up on its way.
    Watch(ConnId),
    /// Send `header` and `body` as one frame.
    ToLeader {
        server: ServerId,
        header: ToLeader,
        body: Vec<u8>,
        urgency: Urgency,
    },
    /// Make a trunk, and send what follows on it. Call [`on_trunk_lost`](Home::on_trunk_lost) when it fails or ends.
    Dial(ServerId),
    /// For every other server. It may be dropped.
    Bulletin(Bulletin),
}

/// When a frame must leave its trunk, unless an earlier write takes it along.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Now,
    /// It may be kept for a moment in a crowd, where it would wait for its shard's beat in any case.
    Soon,
    NextTick,
}

/// After each call that takes `&mut self`, call [`poll_output`](Home::poll_output) until it returns `None`.
pub struct Home {
    id: ServerId,
    servers: Vec<ServerId>,
    bulletins: Bulletins,
    delays: Delays,
    ticks: u64,
    /// The servers that have lately been found slow, each with the tick until which it wants no mounts.
    slow_until: BTreeMap<ServerId, u64>,
    /// It makes no trunks before its first mount.
    has_had_mounts: bool,
    trunks: BTreeMap<ServerId, Trunk>,
    /// By shard.
    targets: Vec<Target>,
    mounts: BTreeMap<ConnId, Mount>,
    /// The mounts for which answers to renewals are held, by when those must leave.
    renewals_due: BTreeSet<(Instant, ConnId)>,
    /// Since the last tick, and whether those before it were too many.
    urgent_renewals: usize,
    has_renewing_crowd: bool,
    outputs: VecDeque<Output>,
}

#[derive(Default)]
struct Trunk {
    /// Its first beat has come back.
    is_up: bool,
    /// Since the last beat came back. Other frames do not show that the server hears this one.
    silent_ticks: u32,
    /// The same, but `None` while one is under way.
    rest_ticks: Option<u32>,
    /// When the one under way was sent, unless it is the first, which waits for the handshake.
    beat_sent: Option<Instant>,
    is_clogged: bool,
}

#[derive(Clone, Copy, Default)]
struct Target {
    server: Option<ServerId>,
    /// For how long there has been none, or its trunk has been silent.
    troubled_ticks: u32,
}

impl Home {
    pub fn new(id: ServerId, servers: Vec<ServerId>) -> Home {
        let (bulletins, trunks, targets, mounts, renewals_due, outputs) = Default::default();
        let (delays, ticks, slow_until, has_had_mounts) = Default::default();
        Home {
            id,
            servers,
            bulletins,
            delays,
            ticks,
            slow_until,
            has_had_mounts,
            trunks,
            targets,
            mounts,
            renewals_due,
            urgent_renewals: 0,
            has_renewing_crowd: false,
            outputs,
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn set_servers(&mut self, servers: Vec<ServerId>) {
        self.servers = servers;
    }

    /// What each shard has last said of its space.
    pub fn spaces(&self) -> Spaces {
        self.bulletins.spaces().into()
    }

    /// How long the latest beat has taken on the median trunk.
    pub fn round_trip(&self) -> Duration {
        self.delays.median()
    }

    /// Those that most homes find slow.
    pub fn slow_servers(&self) -> Vec<ServerId> {
        let latest = self.slow_until.iter().filter(|(_, until)| **until == self.ticks + RECOVERY_TICKS);
        latest.map(|(&server, _)| server).collect()
    }

    /// Call when this server begins or ceases to lead `shard`, and now and then while it does.
    pub fn set_lead(&mut self, shard: ShardId, lead: Option<Lead>) {
        self.bulletins.set_own(shard, lead).into_iter().for_each(|own| self.publish(own));
    }

    fn publish(&mut self, own: Bulletin) {
        self.on_bulletin(self.id, &own);
        self.outputs.push_back(Output::Bulletin(own));
    }

    pub fn on_bulletin(&mut self, from: ServerId, bulletin: &Bulletin) {
        self.bulletins.on_bulletin(from, bulletin);
        self.retarget();
        self.dial_leaders();
    }

    /// Call every [`TICK`](crate::TICK), and then send what has been waiting in the trunks.
    pub fn tick(&mut self, now: Instant) {
        self.ticks += 1;
        self.has_renewing_crowd = std::mem::take(&mut self.urgent_renewals) > URGENT_RENEWALS;
        self.bulletins.tick(self.delays.opinion(self.id)).into_iter().for_each(|own| self.publish(own));
        self.slow_until.retain(|_, until| *until > self.ticks);
        for server in self.bulletins.slow_servers() {
            let has_room = self.slow_until.len() < self.servers.len().div_ceil(SERVERS_PER_SLOW);
            if has_room || self.slow_until.contains_key(&server) {
                self.slow_until.insert(server, self.ticks + RECOVERY_TICKS);
            }
        }
        if self.slow_servers().contains(&self.id) {
            self.dismiss_some();
        }
        self.dial_leaders();
        for (&server, trunk) in &mut self.trunks {
            trunk.silent_ticks = trunk.silent_ticks.saturating_add(1);
            trunk.rest_ticks.iter_mut().for_each(|ticks| *ticks += 1);
            if trunk.rest_ticks.take_if(|ticks| *ticks >= BEAT_TICKS).is_some() {
                trunk.beat_sent = Some(now);
                self.outputs.push_back(urgent(server, ToLeader::Beat));
            }
        }
        for (shard, index) in (0..).map(ShardId).zip(0..self.targets.len()) {
            let target = &mut self.targets[index];
            target.troubled_ticks = match target.server {
                Some(server) => self.trunks[&server].silent_ticks,
                None => target.troubled_ticks.saturating_add(1),
            };
            let ticks = target.troubled_ticks;
            if ticks >= REFERRAL_TICKS && ticks.is_multiple_of(REFERRAL_PAUSE_TICKS) {
                self.refer(shard, ticks);
            }
        }
    }

    /// When to call [`release_renewals`](Home::release_renewals).
    pub fn deadline(&self) -> Option<Instant> {
        self.renewals_due.first().map(|&(due, _)| due)
    }

    pub fn release_renewals(&mut self, now: Instant) {
        while let Some(&(_, id)) = self.renewals_due.first().filter(|&&(due, _)| due <= now) {
            self.renewals_due.pop_first();
            let held = self.mounts.get_mut(&id).into_iter().flat_map(|mount| mount.renewals.release());
            self.outputs.extend(held.map(|message| Output::ToMount { mount: id, message }));
        }
    }
}

/// Mounts.
impl Home {
    /// `who` is that of its certificate, and `format` the number of its newest.
    pub fn on_connect(&mut self, id: ConnId, who: Principal, format: u16) {
        self.mounts.insert(id, Mount::new(who, format));
        if !std::mem::replace(&mut self.has_had_mounts, true) {
            self.dial_leaders();
        }
    }

    pub fn on_disconnect(&mut self, id: ConnId) {
        let servers = self.mounts.remove(&id).into_iter().flat_map(|mount| mount.guest_at);
        self.outputs.extend(servers.map(|server| urgent(server, ToLeader::Close { mount: id })));
    }

    /// `frame` is a shard's id and a request, encoded. Returns the request if it was short enough to be read.
    /// After an error or a [`Request::Leave`], the connection is to be ended.
    pub fn on_request(&mut self, now: Instant, id: ConnId, frame: &[u8]) -> Result<Option<Request>, Refusal> {
        let (shard, request) = read(frame)?;
        let target = self.target(shard);
        let Some(mount) = self.mounts.get_mut(&id) else { return Ok(None) };
        let route = target.filter(|_| mount.routes.contains_key(&shard));
        let server = match request {
            Some(Request::Leave | Request::LookFor { .. }) => None,
            Some(Request::PingHome { sent }) => {
                let reaches_leader = target.is_some_and(|server| self.reaches(server));
                let is_slow = self.slow_until.contains_key(&self.id);
                self.say(id, shard, Reply::AtHome { sent: Some(sent), reaches_leader, is_slow });
                None
            }
            Some(Request::Hello { sent, .. }) => {
                mount.routes.insert(shard, Route { hello: sent, renewed_at: None });
                target
            }
            _ => route,
        };
        self.track(shard);
        match (server, &request) {
            (None, _) => {}
            (Some(server), None) if self.trunks[&server].is_clogged => self.end_route(id, shard),
            (Some(server), request) => {
                let urgency = self.weigh(now, (id, shard), request.as_ref());
                self.forward(id, server, frame.to_vec(), urgency)
            }
        }
        Ok(request)
    }

    /// How soon a request must go on, which is `None` if it is long. The answers to those that wait for the tick are held for one packet.
    fn weigh(&mut self, now: Instant, (id, shard): (ConnId, ShardId), request: Option<&Request>) -> Urgency {
        let Some(Mount { routes, renewals, .. }) = self.mounts.get_mut(&id) else { return Urgency::Now };
        let renewed_at = matches!(request, Some(Request::RoutineRenew { .. })).then_some(now);
        let earlier =
            routes.get_mut(&shard).and_then(|route| std::mem::replace(&mut route.renewed_at, renewed_at));
        if earlier.is_some_and(|at| now.since(at) < SAME_PACKET)
            && matches!(request, Some(Request::Batch(_) | Request::Handback(_)))
            && renewals.on_trickle(shard)
        {
            return Urgency::NextTick;
        }
        renewals.forget_trickle(shard);
        let sent = match request {
            Some(&Request::RoutineRenew { sent }) => sent,
            Some(&Request::Renew { sent, progress: Progress::Done, .. }) => {
                self.urgent_renewals += 1;
                if self.urgent_renewals <= URGENT_RENEWALS && !self.has_renewing_crowd {
                    return Urgency::Now;
                }
                sent
            }
            Some(Request::Attend(Attendance::Waiting)) => {
                self.outputs.extend(renewals.release().map(|message| Output::ToMount { mount: id, message }));
                return Urgency::Now;
            }
            _ => return request.map_or(Urgency::Soon, urgency),
        };
        renewals.on_request(now, ROUND + ROUTINE_WAIT, (shard, sent));
        Urgency::NextTick
    }

    /// More has come from the mount of a request that is not whole yet.
    pub fn on_receiving(&mut self, now: Instant, id: ConnId) {
        let since = self.mounts.get_mut(&id).map(|mount| *mount.uploading_since.get_or_insert(now));
        if since.is_some_and(|since| now.since(since) >= UPLOAD_PAUSE) {
            self.say(id, ShardId(0), Reply::AtHome { sent: None, reaches_leader: false, is_slow: false });
        }
    }

    pub fn on_route_news(&mut self, id: ConnId, news: RouteNews) {
        let servers = self.mounts.get(&id).into_iter().flat_map(|mount| &mount.guest_at);
        self.outputs.extend(servers.map(|&server| urgent(server, ToLeader::Route { mount: id, news })));
    }

    fn dismiss_some(&mut self) {
        let is_due =
            |id: &ConnId| stable_hash(&encode(&id.0)) % DISMISSAL_TICKS == self.ticks % DISMISSAL_TICKS;
        for id in Vec::from_iter(self.mounts.keys().copied().filter(is_due)) {
            self.say(id, ShardId(0), Reply::SlowHome);
        }
    }

    fn forward(&mut self, id: ConnId, server: ServerId, body: Vec<u8>, urgency: Urgency) {
        let Some(Mount { who, format, guest_at, .. }) = self.mounts.get_mut(&id) else { return };
        if guest_at.insert(server) {
            self.outputs.push_back(urgent(server, ToLeader::Open { mount: id, who: *who, format: *format }));
        }
        self.outputs.push_back(Output::ToLeader {
            server,
            header: ToLeader::Request { mount: id },
            body,
            urgency,
        });
    }

    fn say(&mut self, id: ConnId, shard: ShardId, reply: Reply) {
        self.pass(id, Message::Own(shard, reply.into()), None);
    }

    fn pass(&mut self, id: ConnId, message: Message, answer: Option<Awaited>) {
        let Some(mount) = self.mounts.get_mut(&id) else { return };
        let was_due = mount.renewals.due();
        mount.uploading_since = None;
        let messages = mount.renewals.pass(message, answer);
        self.outputs.extend(messages.map(|message| Output::ToMount { mount: id, message }));
        if was_due != mount.renewals.due() {
            was_due.into_iter().for_each(|due| _ = self.renewals_due.remove(&(due, id)));
            self.renewals_due.extend(mount.renewals.due().map(|due| (due, id)));
        }
    }
}

/// Trunks.
impl Home {
    /// `body` is what follows the `header` in its frame.
    pub fn on_frame(&mut self, now: Instant, server: ServerId, header: ToHome, body: &[u8]) {
        let Some(trunk) = self.trunks.get_mut(&server) else { return };
        match header {
            ToHome::Beat => {
                (trunk.silent_ticks, trunk.rest_ticks) = (0, Some(0));
                if let Some(sent) = trunk.beat_sent.take() {
                    self.delays.on_beat(server, now.since(sent));
                }
                if !std::mem::replace(&mut trunk.is_up, true) {
                    self.retarget();
                }
            }
            ToHome::Closed { mount } => self.on_guest_closed(mount, server),
            ToHome::Reply { mount, kind } => {
                let (shard, answer) = match kind {
                    ReplyKind::ForSession(shard) | ReplyKind::Recall(shard) => (Some(shard), None),
                    ReplyKind::Progress(shard) => (Some(shard), Some(Awaited::Trickle(shard))),
                    ReplyKind::Renewed { shard, sent } => (Some(shard), Some(Awaited::Lease(shard, sent))),
                    ReplyKind::Other => (None, None),
                };
                match shard.is_none_or(|shard| self.route_of(mount, shard) == Some(server)) {
                    true => self.pass(
                        mount,
                        Message::Forwarded { frame: body.to_vec(), can_wait: kind.can_wait() },
                        answer,
                    ),
                    false => probe::reached("a home dropped a reply from a route that had ended"),
                }
                self.outputs.extend(matches!(kind, ReplyKind::Recall(_)).then_some(Output::Watch(mount)));
            }
        }
    }

    /// What was still to be sent on it is dropped. The next is dialled at a later tick or bulletin.
    pub fn on_trunk_lost(&mut self, server: ServerId) {
        self.trunks.remove(&server);
        self.delays.forget(server);
        self.outputs.retain(|output| !matches!(output, Output::ToLeader { server: to, .. } if *to == server));
        self.mounts.values_mut().for_each(|mount| _ = mount.guest_at.remove(&server));
        self.retarget();
    }

    /// While far too much waits in a trunk, a long request ends its route instead of adding to that. Its mount sends it again.
    pub fn set_clogged(&mut self, server: ServerId, is_clogged: bool) {
        self.trunks.entry(server).and_modify(|trunk| trunk.is_clogged = is_clogged);
    }

    fn dial_leaders(&mut self) {
        for shard in self.bulletins.shards().filter(|_| self.has_had_mounts) {
            if let Some(server) = self.bulletins.leader(shard).filter(|it| !self.trunks.contains_key(it)) {
                self.trunks.insert(server, Trunk::default());
                self.outputs.extend([Output::Dial(server), urgent(server, ToLeader::Beat)]);
            }
        }
    }

    fn reaches(&self, server: ServerId) -> bool {
        self.trunks.get(&server).is_some_and(|trunk| trunk.is_up && trunk.silent_ticks < SILENT_TICKS)
    }

    fn on_guest_closed(&mut self, id: ConnId, server: ServerId) {
        if self.mounts.get_mut(&id).is_some_and(|mount| mount.guest_at.remove(&server)) {
            for shard in self.bulletins.shards() {
                if self.target(shard) == Some(server) {
                    self.end_route(id, shard);
                }
            }
        }
    }
}

/// Routes.
impl Home {
    fn target(&self, shard: ShardId) -> Option<ServerId> {
        self.targets.get(usize::from(shard.0))?.server
    }

    fn route_of(&self, id: ConnId, shard: ShardId) -> Option<ServerId> {
        self.mounts.get(&id)?.routes.get(&shard).and(self.target(shard))
    }

    /// A shard that no bulletin has named may be led where this server can't hear.
    fn track(&mut self, shard: ShardId) {
        if self.targets.len() <= usize::from(shard.0) {
            self.targets.resize(usize::from(shard.0) + 1, Target::default());
        }
    }

    fn retarget(&mut self) {
        for shard in self.bulletins.shards() {
            let is_up = |server: &ServerId| self.trunks.get(server).is_some_and(|trunk| trunk.is_up);
            let server = self.bulletins.leader(shard).filter(is_up);
            if server == self.target(shard) {
                continue;
            }
            self.track(shard);
            self.targets[usize::from(shard.0)].server = server;
            self.users_of(shard).into_iter().for_each(|id| self.end_route(id, shard));
        }
    }

    fn users_of(&self, shard: ShardId) -> Vec<ConnId> {
        self.mounts.iter().filter(|(_, mount)| mount.routes.contains_key(&shard)).map(|(&id, _)| id).collect()
    }

    /// The mount greets again. If its hello found no target, it has been waiting for this.
    fn end_route(&mut self, id: ConnId, shard: ShardId) {
        if let Some(Route { hello, .. }) =
            self.mounts.get_mut(&id).and_then(|mount| mount.routes.remove(&shard))
        {
            self.say(id, shard, Reply::NotLeader { leader: None, hello: Some(hello) });
        }
    }

    /// Has the shard's mounts ping a server that this one does not reach. If that is dead it costs nothing, and if it is alive,
    /// the leader may be on its side of a cut. In case a mount can't reach it either, the others are tried too, but seldom.
    fn refer(&mut self, shard: ShardId, ticks: u32) {
        let is_suspect = |server: &ServerId| match self.trunks.contains_key(server) {
            true => !self.reaches(*server),
            false => !self.bulletins.is_heard(*server) || self.bulletins.leader(shard) == Some(*server),
        };
        let others = self.servers.iter().copied().filter(|&server| server != self.id);
        let (mut suspects, working): (Vec<_>, Vec<_>) = others.partition(is_suspect);
        suspects.sort_by_key(|&server| Some(server) != self.bulletins.leader(shard));
        let (first, longest) = DETOUR_TICKS;
        // Many servers seldom fail together, and new connections would add to an overload.
        if suspects.is_empty() || suspects.len() > FEW_SUSPECTS && !working.is_empty() && ticks < first {
            return;
        }
        let is_detour = ticks.is_multiple_of(longest)
            || ticks.is_multiple_of(first)
                && (ticks / first).is_power_of_two()
                && suspects.len() <= FEW_SUSPECTS;
        let turn = (ticks / REFERRAL_PAUSE_TICKS) as usize;
        let suspect = suspects[if turn.is_multiple_of(2) { 0 } else { turn / 2 % suspects.len() }];
        for id in self.users_of(shard) {
            let luck = stable_hash(&encode(&(id.0, ticks))) as usize;
            let detour = working.get(luck % working.len().max(1)).filter(|_| is_detour);
            for &server in [&suspect].into_iter().chain(detour) {
                probe::reached("a home referred a mount to another server");
                self.say(id, shard, Reply::Try { server });
            }
        }
    }
}

/// Returns the shard, and the request if it is short.
fn read(mut frame: &[u8]) -> Result<(ShardId, Option<Request>), Refusal> {
    let malformed = |error: DecodeError| Refusal::Malformed(error.to_string());
    let shard: ShardId = decode_next(&mut frame).map_err(malformed)?;
    if shard.0 >= MAX_SHARDS {
        return Err(Refusal::NoSuchShard(shard));
    }
    let request =
        (frame.len() <= SHORT_REQUEST_BYTES).then(|| decode(frame)).transpose().map_err(malformed)?;
    Ok((shard, request))
}

fn urgency(request: &Request) -> Urgency {
    use Request::{Attend, Batch, BatchToVet, Find, Handback, Offer, StillUploading};
    match request {
        Attend(_) | StillUploading { .. } => Urgency::NextTick,
        Batch(_) | BatchToVet(_) | Handback(_) | Find { .. } | Offer { .. } => Urgency::Soon,
        _ => Urgency::Now,
    }
}

fn urgent(server: ServerId, header: ToLeader) -> Output {
    Output::ToLeader { server, header, body: Vec::new(), urgency: Urgency::Now }
}

#[cfg(test)]
mod tests;
