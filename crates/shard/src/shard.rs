//! A shard's interface to the replica that runs it: requests and committed entries in, proposals and replies out.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use deputy_liveness::{Liveness, Lookout, Reachability};
use deputy_namespace::Namespace;
use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    Attendance, Extent, Format, INDEX_SHARD, Ino, Instant, Intent, Mode, Moment, Note, PackHolds, PackId,
    Principal, Query, QueryId, Reply, Request, Retired, ServerId, SessionId, ShardCount, ShardId, Space,
    Spaces, Span, Stock, decode, encode_bulky,
};

use crate::audit::{Audits, Capture, marks_in};
use crate::config::Config;
use crate::doubt::{Claims, Doubt};
use crate::entry::{AuditId, Entry, Mark, Repair};
use crate::index_messages::{IndexInput, IndexNews, IndexOutcome, LoggedPacks};
use crate::leader::{Headroom, Leader, Load, View};
use crate::name_waits::NameWaits;
use crate::outbox::Outbox;
use crate::output::{ConnId, Output, StoreTest};
use crate::pacer::Pacer;
use crate::state::{ApplyError, Events, Snapshot, State, Survey};
use crate::status::{self, Leftovers, Obstacle, SessionStatus, Status};
use crate::surveys::Surveys;
use crate::trickles::Trickles;

/// The answers to the trickles of one heartbeat leave together, as those of a shard with this beat would.
const TRICKLES_BEAT: Duration = Duration::from_millis(32);

/// Feed it requests, notes, ticks and committed entries. After each round of input, call
/// [`propose`](Shard::propose) and [`poll_output`](Shard::poll_output) until they return `None`.
pub struct Shard {
    config: Config,
    state: State,
    leader: Option<Leader>,
    /// Where to send clients while this replica does not lead.
    hint: Option<ServerId>,
    detour: Option<ServerId>,
    headroom: Headroom,
    attribute_bytes_when_full: Option<u64>,
    marked_shards: u16,
    /// The log's time when its era began, if this replica has applied that.
    cold_start_at: Option<Instant>,
    lookout: Lookout,
    /// On their way to the `outbox`.
    outputs: VecDeque<Output>,
    outbox: Outbox,
    name_waits: NameWaits,
    pacer: Pacer,
    trickles: Trickles,
    is_between_beats: bool,
    audits: Audits,
    doubt: Doubt,
    prepared_at_survey: Vec<Extent>,
    surveys: Surveys,
    /// What the index's service has been told, since this replica last led.
    briefed: Option<LoggedPacks>,
}

impl Shard {
    /// How often a note may be passed on: by a server that its sender reaches, and by a follower.
    pub const NOTE_HOPS: u8 = 2;

    pub fn new(config: Config) -> Shard {
        Shard::restore(config, Snapshot::of(&State::new(config.id, config.shards)))
    }

    pub fn restore(config: Config, snapshot: Snapshot) -> Shard {
        Shard {
            config,
            surveys: Surveys::new(snapshot.basis().entries),
            state: snapshot.into_state(),
            leader: None,
            hint: None,
            detour: None,
            headroom: Headroom::UNLIMITED,
            attribute_bytes_when_full: None,
            marked_shards: 0,
            cold_start_at: None,
            lookout: Lookout::new(config.liveness()),
            outputs: VecDeque::new(),
            outbox: Outbox::default(),
            name_waits: NameWaits::default(),
            pacer: Pacer::default(),
            trickles: Trickles::default(),
            is_between_beats: false,
            audits: Audits::default(),
            doubt: Doubt::default(),
            prepared_at_survey: Vec::new(),
            briefed: None,
        }
    }

    /// The state as of the last entry applied. It shares memory with the shard, and takes no time to speak of.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::of(&self.state)
    }

    /// For one collector, which must take in every survey that it is given. Ask again until there is one, for as long as
    /// this replica leads. It is as of the first call, and comes once the verdicts that it rests on are in the log.
    pub fn checked_survey(&mut self) -> Option<Survey> {
        let leader = self.leader.as_mut()?;
        if !self.surveys.is_holding() && self.surveys.hold(self.state.survey(&mut self.prepared_at_survey)) {
            leader.log_verdicts();
        }
        self.surveys.poll()
    }

    /// Instead of that, at once and on any replica. It is safe only where all replicas judge alike, as in a simulation.
    pub fn survey(&mut self) -> Survey {
        self.state.survey(&mut self.prepared_at_survey)
    }

    /// The term that it leads in and its space, once it has applied an entry of its own.
    pub fn standing(&self) -> Option<(u64, Space)> {
        self.leader.as_ref().filter(|leader| leader.has_applied_any() && self.state.is_counted())?;
        let space = Space { used: self.namespace().usage(), room_bytes: self.headroom.room_bytes };
        Some((self.state.recalls().leader_number(), space))
    }

    /// What its server has heard of every shard's space. Call often while it leads.
    pub fn set_spaces(&mut self, spaces: Spaces) {
        if let Some(leader) = &mut self.leader {
            leader.set_spaces(spaces);
        }
    }

    pub fn namespace(&self) -> &Namespace {
        self.state.tree()
    }

    /// Call once this replica leads and has applied every entry of earlier terms. From then until
    /// [`follow`](Shard::follow), the entries applied must be exactly those proposed, in order.
    ///
    /// `era` must have risen if committed entries may have been given up since the last leader.
    pub fn lead(&mut self, now: Instant, era: u64) {
        self.follow(None);
        self.briefed = None;
        let cold_start_at = (era > self.state.era()).then(|| self.state.time()).or(self.cold_start_at);
        let Shard { config, headroom, lookout, state, outputs, .. } = self;
        self.leader = Some(Leader::new(now, era, *config, *headroom, lookout, state, outputs));
        if let Some(at) = cold_start_at {
            self.with_liveness(|liveness, _| liveness.on_cold_start(at));
        }
        self.set_marked_shards(self.marked_shards);
    }

    /// Call right after [`lead`](Shard::lead) if committed entries have been given up. They may have ended any session,
    /// whose packs have then been collected. So all sessions end.
    pub fn on_setback(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.on_setback();
        }
    }

    pub fn follow(&mut self, leader: Option<ServerId>) {
        self.hint = leader;
        self.lookout.on_leader_changed();
        if let Some(former) = self.leader.take() {
            self.fill_outbox();
            // Their senders are told to greet the next leader, and send them again.
            self.trickles = Trickles::default();
            self.outbox.on_resigned();
            former.resign(leader, &mut self.outputs);
            self.state.end_surveys();
            self.surveys.on_resigned();
            self.brief_standby();
        }
    }

    pub fn on_request(&mut self, now: Instant, conn: ConnId, who: Principal, request: Request) {
        self.pacer.on_request(conn, &request);
        if matches!(request, Request::Attend(Attendance::Waiting)) {
            self.outbox.on_waiting(now, conn);
        }
        if let Some(id) = query_for_name(&request).filter(|_| self.leader.is_some()) {
            self.name_waits.on_query(now, conn, id);
        }
        self.release_trickle(conn);
        let may_wait = || self.leader.as_ref().is_some_and(|leader| leader.may_keep_waiting(conn));
        if let Some(request) = self.trickles.offer((conn, who), request, may_wait) {
            self.take_request(now, conn, who, request);
        }
    }

    fn release_trickle(&mut self, conn: ConnId) {
        if let Some((who, request)) = self.trickles.release(conn) {
            self.take_request(self.latest_time(), conn, who, request);
        }
    }

    /// The latest that its leader has been told.
    fn latest_time(&self) -> Instant {
        self.leader.as_ref().map(Leader::real_time).unwrap_or_default()
    }

    fn take_request(&mut self, now: Instant, conn: ConnId, who: Principal, request: Request) {
        let reply = match (&mut self.leader, &request) {
            (_, Request::Ping) => Some(Reply::Pong),
            // No leader would welcome it.
            (_, Request::Stranded) if self.state.revoked().contains(&who) => None,
            (Some(leader), _) => leader.on_request(now, conn, who, request, &self.state, &mut self.outputs),
            (None, _) => self.turn_away(now, conn, who, &request),
        };
        self.outputs.extend(reply.map(|reply| Output::Reply { conn, reply }));
    }

    fn turn_away(&mut self, now: Instant, conn: ConnId, who: Principal, request: &Request) -> Option<Reply> {
        let (sessions, recalls) = (self.state.sessions(), self.state.recalls());
        self.lookout.on_request(now, conn, request, |session| {
            sessions.get(session).is_some_and(|it| it.is_owned_by(who))
                && recalls.to(session).next().is_some()
        });
        match *request {
            Request::Stranded => None,
            Request::Hello { sent, .. } => Some(Reply::NotLeader { leader: self.hint, hello: Some(sent) }),
            _ => Some(Reply::NotLeader { leader: self.hint, hello: None }),
        }
    }

    /// `None` unless this replica leads.
    fn with_liveness<T>(&mut self, work: impl FnOnce(&mut Liveness, &View<'_>) -> T) -> Option<T> {
        Some(self.leader.as_mut()?.with_liveness(&self.state, &mut self.outputs, work))
    }

    pub fn on_note(&mut self, now: Instant, from: ShardId, note: Note) {
        if let Some(leader) = &mut self.leader {
            leader.on_note(now, from, note, &self.state, &mut self.outputs);
        }
    }

    /// Call too for each note, which may take so many more `hops`. Its sender's link to this shard's leader may be dead.
    pub fn relay(&mut self, from: ShardId, note: Note, hops: u8) {
        let (None, Some(leader), 1..) = (&self.leader, self.hint, hops) else { return };
        self.pacer.on_relay();
        if let (Some(to), 2..) = (self.detour, hops) {
            self.outputs.push_back(Output::Relay { to, from, note: note.clone(), hops: 1 });
        }
        self.outputs.push_back(Output::Relay { to: leader, from, note, hops: 0 });
    }

    /// The era that its state is in.
    pub fn era(&self) -> u64 {
        self.state.era()
    }

    /// It differs between two histories that have both begun `era`. One that this history has not named goes by its number.
    pub fn name_of_era(&self, era: u64) -> u64 {
        self.state.era_names().name_of(era)
    }

    /// A follower that hears the leader, while this replica does not.
    pub fn set_detour(&mut self, follower: Option<ServerId>) {
        self.detour = follower;
    }

    /// Ends an [`Output::TestStore`].
    pub fn on_store_tested(&mut self, now: Instant, test: StoreTest, has_passed: bool) {
        if let Some(leader) = &mut self.leader {
            leader.on_store_tested(now, (test, has_passed), &self.state, &mut self.outputs);
        }
    }

    /// Ends work in the store that its copy of the index has asked for.
    pub fn on_errand_ended(&mut self, outcome: IndexOutcome) {
        if let Some(leader) = &mut self.leader {
            leader.on_errand_ended(outcome, &mut self.outputs);
        }
    }

    pub fn on_index_news(&mut self, news: IndexNews) {
        if let Some(leader) = &mut self.leader {
            leader.on_index_news(news, &self.state);
        }
    }

    /// Tells the index's service that this replica does not lead, and which shared packs there are, if either is news.
    fn brief_standby(&mut self) {
        if self.config.id == INDEX_SHARD
            && let packs = self.state.logged_packs()
            && !self.briefed.as_ref().is_some_and(|it| it.is_same_as(&packs))
        {
            self.briefed = Some(packs.clone());
            self.outputs.push_back(Output::ToIndex(IndexInput::Follow(packs)));
        }
    }

    /// Ends an [`Output::Shelve`].
    pub fn on_shelved(&mut self, pack: PackId, is_durable: bool) {
        if let Some(leader) = &mut self.leader {
            leader.on_shelved(pack, is_durable, &mut self.outputs);
        }
    }

    /// Has the index check a shared pack that somebody could not read, if this replica leads.
    pub fn suspect(&mut self, pack: PackId) {
        if let Some(leader) = &mut self.leader {
            leader.suspect(pack, &mut self.outputs);
        }
    }

    /// Tells the index of all shared packs in the store. Call it now and then, or none is ever retired.
    pub fn take_stock(&mut self, stock: &[Stock]) {
        if let Some(leader) = &mut self.leader {
            leader.take_stock(stock, &self.state, &mut self.outputs);
        }
    }

    /// Logs the retirement of `packs`, if this replica leads. That is always safe.
    pub fn retire(&mut self, packs: Retired) {
        if let Some(leader) = &mut self.leader {
            leader.retire(packs, &self.state);
        }
    }

    /// Whether it has ever borrowed, or has holds on its packs.
    pub fn has_loans(&self) -> bool {
        !self.state.loans().is_unused()
    }

    /// Logs the end of those holds, and a `fence` that must be new. Returns false if this replica does not lead, or is too busy.
    pub fn end_holds(&mut self, ended: PackHolds, fence: u64) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.end_holds(ended, fence))
    }

    /// Logs those of `holds` that it lacks, if this replica leads. Returns whether it has all.
    pub fn restore_holds(&mut self, mut holds: PackHolds) -> bool {
        holds.retain(|key, loan| self.holds().get(key).is_none_or(|held| held < loan));
        let has_all = holds.is_empty();
        if let (Some(leader), false) = (&mut self.leader, has_all) {
            leader.restore_holds(holds);
        }
        has_all
    }

    /// Which shard it is, and how far it has got.
    pub fn position(&self) -> (ShardId, deputy_proto::Moment) {
        (self.config.id, self.state.moment())
    }

    pub fn holds(&self) -> &Arc<PackHolds> {
        self.state.loans().holds()
    }

    /// The same, once that `fence` has been applied. Then none is missing that was confirmed before it was logged.
    pub fn holds_behind(&self, fence: u64) -> Option<Arc<PackHolds>> {
        (self.state.loans().fence() == Some(fence)).then(|| self.holds().clone())
    }

    pub fn on_disconnect(&mut self, conn: ConnId) {
        self.release_trickle(conn);
        if let Some(leader) = &mut self.leader {
            leader.on_disconnect(conn, &self.state, &mut self.outputs);
        }
    }

    /// The balancer finds this server too slow or too busy to lead.
    pub fn on_relieved(&mut self) {
        self.with_liveness(|liveness, _| liveness.on_relieved());
    }

    /// The balancer finds this shard too busy for new trees.
    pub fn on_spared(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.on_spared(&self.state, &mut self.outputs);
        }
    }

    /// The transport has just seen that the route of `conn` is slow, but works.
    pub fn on_slow_route(&mut self, conn: ConnId) {
        self.with_liveness(|liveness, shard| liveness.on_slow_route(conn, shard));
    }

    /// The machine at the other end of the long route of `conn` has just acknowledged bytes.
    pub fn on_receipt(&mut self, conn: ConnId) {
        self.with_liveness(|liveness, shard| liveness.on_receipt(conn, shard));
    }

    /// The transport has just carried part of a backlog over the long route of `conn`.
    pub fn on_backlog(&mut self, conn: ConnId) {
        self.with_liveness(|liveness, shard| liveness.on_backlog(conn, shard));
    }

    /// Requests are reaching the shard this long after they reached its server.
    pub fn set_queue_wait(&mut self, wait: std::time::Duration) {
        self.with_liveness(|liveness, _| liveness.set_queue_wait(wait));
    }

    /// What its resident packs take, in memory and in a checkpoint.
    pub fn resident_bytes(&self) -> u64 {
        (self.state.residents().memory_bytes() + self.state.bundles().memory_bytes()) as u64
    }

    /// Call often, on every replica: a new leader goes by what it last heard.
    pub fn set_headroom(&mut self, headroom: Headroom) {
        let bytes = self.state.tree().attribute_bytes();
        self.headroom = headroom.after_rewrites(bytes, &mut self.attribute_bytes_when_full);
        if let Some(leader) = &mut self.leader {
            leader.set_headroom(self.headroom, &self.state, &mut self.outputs);
        }
    }

    /// Whether even changes of attributes are refused, as of the last [`set_headroom`](Shard::set_headroom).
    pub fn is_overfull(&self) -> bool {
        self.headroom.is_overfull
    }

    /// The object store has a mark of each of the first so many shards. Call now and then, on every replica.
    pub fn set_marked_shards(&mut self, shards: u16) {
        self.marked_shards = shards;
        if let Some(leader) = &mut self.leader {
            leader.take_growth_step(shards, &self.state);
        }
    }

    pub fn shard_count(&self) -> ShardCount {
        self.state.shard_count()
    }

    /// On the first shard: the new ones that may have yet to be founded, and by whom.
    pub fn founders(&self) -> &[(ShardId, Vec<ServerId>)] {
        self.state.founders()
    }

    /// On the first shard's leader: whether a shard that is being added may need `server`.
    pub fn needs_founder(&self, server: ServerId) -> bool {
        self.founders().iter().any(|(_, placement)| placement.contains(&server))
            || self.leader.as_ref().is_some_and(|leader| leader.is_proposing_founder(server, &self.state))
    }

    /// Whether the cluster was founded without it.
    pub fn is_added(&self) -> bool {
        self.config.id.0 >= self.config.shards
    }

    /// While this is true, feed it no requests.
    pub fn is_full(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_full())
    }

    /// It does least work if it is fed requests and notes only this often. Mostly that is zero.
    pub fn beat(&self) -> Duration {
        self.pacer.beat()
    }

    /// Whether it may well answer `request` from memory, so that the beat would be all that its caller waited for.
    pub fn takes_between_beats(request: &Request) -> bool {
        query_for_name(request).is_some()
    }

    /// Between two beats, what it decides is logged in a few extra entries. Once those are in flight, it waits for one to be applied.
    pub fn set_between_beats(&mut self, is_between: bool) {
        self.is_between_beats = is_between;
    }

    /// Call every 50 ms or so.
    pub fn tick(&mut self, now: Instant) {
        self.lookout.tick(now);
        self.outbox.forget_waiting(now);
        self.name_waits.tick(now);
        self.pacer.tick(now, self.config.policy.crowd);
        if let Some(leader) = &mut self.leader {
            leader.tick(now, &self.state, &mut self.outputs);
            leader.take_growth_step(self.marked_shards, &self.state);
            // Nobody calls `propose` during a transfer of leadership.
            self.outbox.end_round_if_due(now, leader.has_entries_in_flight());
        } else {
            self.brief_standby();
        }
    }

    /// The next log entry, if there is anything to say and room in the pipeline.
    pub fn propose(&mut self, now: Instant) -> Option<Vec<u8>> {
        let leader = self.leader.as_mut()?;
        self.name_waits.set_time(now);
        let entry = leader.propose(now, self.is_between_beats, &self.state, &mut self.outputs);
        self.outbox.pace(now, self.pacer.beat(), leader.has_entries_in_flight());
        entry.map(|entry| encode_bulky(&entry))
    }

    /// Applies a committed entry. After an error this replica must stop.
    pub fn apply(&mut self, now: Instant, entry: &[u8]) -> Result<(), ApplyError> {
        let (entry, mut events): (Entry, _) = (decode(entry)?, Events::new(self.leader.is_some()));
        let marks = marks_in(&entry.commands);
        let claims = Claims::of(&entry, self.leader.is_some());
        if probe::planted(Bug::ApplyOwnLimits) {
            self.state.override_limits(self.config.policy.limits);
        }
        let (checked, has_commands) = (entry.basis.entries, !entry.commands.is_empty());
        let era = self.state.era();
        self.state.apply(entry, &mut events)?;
        if self.state.era() > era {
            self.cold_start_at = Some(self.state.time());
        }
        self.surveys.after_entry(self.state.basis().entries, checked, has_commands);
        self.doubt.after_entry(claims, &self.state);
        self.audits.after_entry(&self.state, &marks);
        self.name_waits.set_time(now);
        self.fill_outbox();
        if let Some(leader) = &mut self.leader {
            self.outbox.on_checked(checked);
            let effects = events.take_effects();
            if !effects.senders.is_empty() {
                leader.log_verdicts();
            }
            self.outbox.on_applied(self.state.basis().entries, effects);
            leader.on_applied(now, events, &self.state, &mut self.outputs);
        }
        Ok(())
    }

    /// A digest of its verdicts, if it has refused a batch that the leader may have taken. It should
    /// not lead unless another replica has the same.
    pub fn unchecked_refusal(&self) -> Option<u64> {
        self.doubt.unchecked_refusal()
    }

    /// Whether later entries have checked all the verdicts in a `snapshot` that it gave. That does not keep an
    /// [unchecked refusal](Shard::unchecked_refusal), and so should not be saved with one.
    pub fn has_checked(&self, snapshot: &Snapshot) -> bool {
        self.doubt.has_checked(snapshot.basis())
    }

    /// Heartbeats are about to leave, so a confirmation would cost nothing.
    pub fn on_heartbeat(&mut self) {
        self.leader.iter_mut().for_each(Leader::on_heartbeat);
        let now = self.latest_time();
        for (conn, (who, request)) in self.trickles.on_heartbeat() {
            self.take_request(now, conn, who, request);
            self.outbox.pace(now, TRICKLES_BEAT, true);
        }
    }

    /// Whether to have a majority confirm, without a write to the log, that this replica still leads.
    /// If so, call [`on_confirmed`](Shard::on_confirmed) once it has.
    pub fn begin_confirmation(&mut self, now: Instant) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.begin_confirmation(now))
    }

    pub fn on_confirmed(&mut self, now: Instant) {
        if let Some(leader) = &mut self.leader {
            leader.on_confirmed(now, &self.state, &mut self.outputs);
        }
    }

    /// On a follower: how many clients get no answer from the leader that it sends them to.
    pub fn stranded_clients(&self) -> usize {
        self.lookout.stranded()
    }

    /// On the leader: whether it should transfer leadership because so many clients are `stranded`.
    pub fn is_out_of_reach(&mut self, now: Instant, stranded: usize) -> bool {
        self.with_liveness(|liveness, _| liveness.is_out_of_reach(now, stranded)) == Some(true)
    }

    /// On the leader: whether `successor`, where so many clients are `stranded`, would serve more of them than this
    /// server does. It finds out while this keeps being called.
    pub fn is_outdone_by(&mut self, now: Instant, successor: ServerId, stranded: usize) -> bool {
        self.with_liveness(|liveness, _| liveness.is_outdone_by(now, successor, stranded)) == Some(true)
    }

    /// On the leader: whether a client that may be looking for it is not connected.
    pub fn is_any_client_absent(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_any_absent(&self.state))
    }

    /// On the leader: whether it has the index, and that is being asked a lot.
    pub fn has_busy_index(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::has_busy_index)
    }

    /// On the leader: whether its clients could follow it to `successor`. It finds out while this keeps being called.
    pub fn reachability(&mut self, now: Instant, successor: ServerId) -> Reachability {
        self.with_liveness(|liveness, _| liveness.reachability(now, successor))
            .unwrap_or(Reachability::Unknown)
    }

    fn fill_outbox(&mut self) {
        self.outputs.iter().for_each(|output| self.name_waits.on_entering_outbox(output));
        self.outbox.take_in(&mut self.outputs);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.fill_outbox();
        let mut output = self.outbox.poll()?;
        self.name_waits.on_leaving(&output);
        if let Output::Reply { reply: Reply::Answer { at, .. }, .. } = &mut output {
            *at = self.state.moment();
        }
        Some(output)
    }

    /// How long the leases last that it would give as leader.
    pub fn lease(&self) -> Duration {
        self.config.patience()
    }

    /// How long those may yet last that the leaders in its log have given.
    pub fn longest_lease(&self) -> Duration {
        self.state.leases_end(self.state.time()).since(self.state.time())
    }

    /// The latest era whose ids have been reached.
    pub fn era_reached(&self) -> u64 {
        self.state.era_reached()
    }

    /// Since this moment, it has come to need no further object in the store. Replicas may differ in it.
    pub fn last_upload(&self) -> Moment {
        self.state.last_upload()
    }

    /// Evicts a session once its lease has run out. False if this replica leads no such session.
    pub fn evict(&mut self, session: SessionId) -> bool {
        self.with_liveness(|liveness, _| liveness.evict(session)) == Some(true)
    }
}

/// Its id, if it asks for a name to change.
fn query_for_name(request: &Request) -> Option<QueryId> {
    let Request::Query { id, query: Query::Right { intent, .. } } = request else { return None };
    matches!(intent, Intent::Change { .. } | Intent::Lookup { creating: Some(_), .. }).then_some(*id)
}

/// For operators and checkers.
impl Shard {
    pub fn status(&self) -> Status {
        Status::of(&self.state, self.leader.as_ref(), self.name_waits.counts())
    }

    /// Only a leader knows of any.
    pub fn obstacles(&self) -> Vec<Obstacle> {
        self.leader.as_ref().map(|leader| Obstacle::some_of(&self.state, leader)).unwrap_or_default()
    }

    /// Shuts a certificate out, if this replica leads. Returns whether that is applied, and its sessions have ended.
    pub fn revoke(&mut self, who: Principal) -> bool {
        self.leader.as_mut().is_some_and(|leader| leader.revoke(who, &self.state))
    }

    /// Whether `who` is revoked, and has no session left.
    pub fn has_shut_out(&self, who: Principal) -> bool {
        self.state.has_shut_out(who)
    }

    pub fn revoked(&self) -> &BTreeSet<Principal> {
        self.state.revoked()
    }

    /// Begins to add a shard on each of `placements`, if this replica leads the first, and `first` is the next id.
    pub fn add_shards(&mut self, first: ShardId, placements: Vec<Vec<ServerId>>) {
        if let Some(leader) = &mut self.leader {
            leader.add_shards(first, placements, &self.state);
        }
    }

    /// The latest that its log has named.
    pub fn format(&self) -> Format {
        self.state.format()
    }

    /// Logs that `format` applies from here on, if this replica leads. Every server and client must know that.
    pub fn upgrade(&mut self, format: Format) {
        if let Some(leader) = self.leader.as_mut().filter(|_| self.state.format() < format) {
            leader.upgrade(format);
        }
    }

    pub fn sessions(&self) -> Vec<SessionStatus> {
        SessionStatus::of_all(&self.state, self.leader.as_ref())
    }

    /// Some directories whose jobs have no session here, and whose [`Expiry`](deputy_proto::Expiry) is due or has no time yet.
    /// They come in order, and begin `after` the last of an earlier call's.
    pub fn expiring(
        &self,
        after: Option<status::Expiring>,
        now: deputy_proto::Timestamp,
        most: usize,
    ) -> Vec<status::Expiring> {
        status::expiring(&self.state, after, now, most)
    }

    pub fn holders(&self, ino: Ino) -> Vec<(SessionId, Mode, Span)> {
        status::holders(&self.state, ino)
    }

    /// Whether `ino` is not here yet, but may be as far as other shards can tell.
    pub fn is_arriving(&self, ino: Ino) -> bool {
        self.state.txns().may_bring(ino)
    }

    /// The directories that [may be on their way](Self::is_arriving) from other shards.
    pub fn arrivals(&self) -> Vec<Ino> {
        self.state.txns().arrivals(self.state.tree().shard())
    }

    pub fn leftovers(&self) -> Leftovers {
        Leftovers::of(&self.state)
    }

    /// Puts a mark in the log, if this replica leads.
    pub fn mark(&mut self, id: AuditId, mark: Mark) {
        if let Some(leader) = &mut self.leader {
            leader.mark(id, mark);
        }
    }

    /// Since the last call, which was `elapsed` ago. `None` unless this replica leads.
    pub fn take_load(&mut self, elapsed: Duration) -> Option<Load> {
        Some(self.leader.as_mut()?.take_load(elapsed, &self.state))
    }

    /// Puts a repair in the log, if this replica leads.
    pub fn repair(&mut self, repair: Repair) {
        if let Some(leader) = self.leader.as_mut().filter(|_| repair.is_known_to(self.state.format())) {
            leader.repair(repair, &self.state, &mut self.outputs);
        }
    }

    /// After an override, no pack of the sessions up to this may be collected, nor any shared one.
    pub fn kept_through(&self) -> Option<SessionId> {
        self.state.kept_through()
    }

    /// Ends that, once it is applied.
    pub fn release_packs(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.release_packs();
        }
    }

    /// What the override of this `era` has left is repaired, so sessions may open again. Returns whether that has been applied.
    pub fn on_repaired(&mut self, era: u64) -> bool {
        let is_awaited = self.state.unrepaired() == Some(era);
        self.leader.iter_mut().filter(|_| is_awaited).for_each(|leader| leader.on_repaired(era));
        !is_awaited
    }

    /// Whether this replica has passed the audit's first mark, and not yet its second.
    pub fn is_watching(&mut self, id: AuditId) -> bool {
        self.audits.is_watching(id)
    }

    /// `Some` once this replica has passed both of the audit's marks, for the first to ask.
    pub fn take_capture(&mut self, id: AuditId) -> Option<Capture> {
        self.audits.take_capture(id)
    }

    /// Its state at the latest [`Mark::Compare`], for the first to ask.
    pub fn take_comparison(&mut self) -> Option<(AuditId, Snapshot)> {
        self.audits.take_comparison()
    }
}
