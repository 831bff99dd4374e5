//! The session with one shard, or the means to open one.

use std::time::Duration;

use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{
    Attendance, Distance, EarlyGrant, EarlyGrantId, Ino, Instant, PackId, Progress, ROUND, ROUTINE_WAIT,
    Request, Seen, Seq, ServerId, SessionId, ShardId, Space,
};

use super::greeting::Greeting;
use super::lease::Lease;
use super::link::{Link, LinkState};
use super::loan::Loan;
use super::numbers::Numbers;
use crate::api::{Config, Event};
use crate::runtime::{OpResult, Runtime, Wait};
use crate::stream::{Diverted, Hold, IndexView, Stream, ToIndex, Window};

/// No change waits longer for a renewal, however rare those are.
const LONGEST_TRICKLE: Duration = Duration::from_secs(1);
/// A stream is steady for this long after the timer last sealed a batch, unless a sync comes first.
const STEADY_FOR: Duration = Duration::from_secs(2);
const NEAR: Duration = Duration::from_millis(250);
/// A routine renewal through a home is answered before its lease ends, up to this round trip. A busy home keeps urgent ones as long,
/// so a mount that sent those for less would never see a short round trip again.
const ROUTINE_ROUND_TRIP: Duration = Duration::from_millis(750);
/// The most uploads that are repeated at a time. If more are slow, this client's own link is probably the cause.
const MAX_REPEATS: usize = 2;
/// By then a first repeat has usually ended, unless this client's own way to the store is at fault.
const RELAY_AFTER: Duration = Duration::from_millis(500);
/// No shard tells a client to repeat an upload that only its own reader waits for. It does so by itself after this long.
const LATE_UPLOAD: Duration = Duration::from_secs(2);

/// Without an `id` it has no lease, no numbers and nothing in its stream.
pub(crate) struct Session {
    shard: ShardId,
    id: Option<SessionId>,
    /// That of the latest session, which may have ended.
    last_id: Option<SessionId>,
    pub(super) link: Link,
    has_home: bool,
    pub(super) lease: Lease,
    pub(super) numbers: Numbers,
    pub(crate) loan: Option<Box<Loan>>,
    stream: Stream,
    pub(super) seen: Seen,
    /// It has saved work in a session before the one that `seen` tells of.
    pub(super) has_older_work: bool,
    /// Those that it has taken, and that may not be in the shard's log. The shard sees to it that they are few.
    early_grants: Vec<EarlyGrant>,
    linger: Duration,
    space_lifetime: Duration,
    /// When to seal the open batch and handback. `None` if nothing has been added since the last flush, or
    /// only to a batch whose writes linger.
    flush_at: Option<Instant>,
    steady_until: Instant,
    /// Until then, the shard wants no new trees.
    pub(super) busy_until: Instant,
    /// When a routine renewal should have been answered. If a cut began while the leader kept it, no packet is under way to show that.
    probe_at: Option<Instant>,
    /// What the shard last said of its space, and when. It is forgotten when this client changes that.
    space: Option<(Space, Instant)>,
    space_changed_at: Option<Instant>,
    /// It has said goodbye.
    has_left: bool,
    /// It did so because it held nothing, so its end is no eviction.
    is_retired: bool,
    last_repeated: Option<PackId>,
}

impl Session {
    pub(super) fn new(shard: ShardId, config: &Config, home: Option<ServerId>) -> Session {
        // Leaders are dealt out to the servers in turn, so this guess is usually right.
        let leader = config.servers.iter().cycle().nth(usize::from(shard.0)).copied().unwrap_or_default();
        Session {
            shard,
            id: None,
            last_id: None,
            link: Link::new(home.unwrap_or(leader)),
            has_home: home.is_some(),
            lease: Lease::default(),
            numbers: Numbers::default(),
            loan: None,
            stream: Stream::new(config),
            seen: Seen::default(),
            has_older_work: false,
            early_grants: Vec::new(),
            linger: config.linger,
            space_lifetime: config.space_lifetime,
            flush_at: None,
            steady_until: Instant::default(),
            busy_until: Instant::default(),
            probe_at: None,
            space: None,
            space_changed_at: None,
            has_left: false,
            is_retired: false,
            last_repeated: None,
        }
    }

    pub(crate) fn id(&self) -> Option<SessionId> {
        self.id
    }

    pub(crate) fn recent_space(&self, now: Instant) -> Option<Space> {
        self.lease.note_use(now);
        self.space.filter(|&(_, at)| now.since(at) < self.space_lifetime).map(|(space, _)| space)
    }

    pub(crate) fn on_space(&mut self, now: Instant, space: Space) {
        self.space = Some((space, now));
    }

    pub(super) fn space_changed_at(&self) -> Option<Instant> {
        self.space_changed_at
    }

    pub(crate) fn round_trip(&self) -> Duration {
        self.link.round_trip()
    }

    pub(crate) fn stream(&self) -> &Stream {
        &self.stream
    }

    /// The pack of the open batch. There must be a session, as there is wherever a right is held.
    pub(crate) fn open_pack(&self) -> PackId {
        let session = self.id.expect("rights come with a session");
        PackId { shard: self.shard, session, batch: self.stream.open_seq() }
    }

    /// The stream, to add to. Makes sure that what is added will be flushed in time.
    #[inline]
    pub(crate) fn append(&mut self, rt: &mut Runtime) -> &mut Stream {
        if self.flush_at.is_none() {
            self.lease.note_use(rt.now());
            // A steady trickle shares a packet and a commit with each renewal. So a client that trickles changes to
            // many shards costs little more than an idle one.
            let is_steady = self.link.is_attached() && self.is_steady(rt);
            let at = if is_steady {
                self.lease.renew_at().min(rt.now() + LONGEST_TRICKLE.max(self.linger))
            } else {
                rt.now() + self.linger
            };
            rt.set_timer(*self.flush_at.insert(at));
        }
        &mut self.stream
    }

    #[inline]
    pub(super) fn note_work_by(&mut self, writer: Option<crate::api::WriterId>, area: crate::stream::Area) {
        self.stream.note_work_by(writer, area);
    }

    pub(crate) fn needs_flush(&self) -> bool {
        self.id.is_some() && (self.flush_at.is_some() || self.stream.writes_linger_until().is_some())
    }

    /// Seals the open handback and batch, sets its bytes on their way, and sends what is ready.
    /// Modified inodes must have been written out.
    pub(crate) fn flush(&mut self, rt: &mut Runtime) {
        let pack = self.open_pack();
        self.flush_at = None;
        self.stream.seal_handback();
        let dirty_bytes = self.stream.dirty_bytes();
        self.stream.seal(rt, pack);
        if self.stream.dirty_bytes() < dirty_bytes {
            rt.waiters_mut().wake(Wait::Ready);
        }
        self.transmit(rt);
    }

    pub(crate) fn flush_handback(&mut self, rt: &mut Runtime) {
        self.stream.seal_handback();
        self.transmit(rt);
    }

    pub(crate) fn has_anything_for(&self, server: ServerId) -> bool {
        self.link.is_using(server) && self.link.is_attached() && self.needs_flush()
    }

    /// Whether to flush now, since a packet is leaving in any case. A temporary file's bytes wait for it to be removed.
    /// The server's last request left a `gap` earlier.
    pub(crate) fn take_ride(&mut self, rt: &mut Runtime, gap: Duration) -> bool {
        let now = rt.now();
        let rides = match self.stream.writes_linger_until() {
            Some(_) => self.stream.is_ripe_for_a_ride(now, self.has_home),
            None => self.is_steady(rt) && self.lease.is_nearly_due(now, gap),
        };
        if rides {
            self.stay_steady(rt);
        }
        rides
    }

    /// What is added next is in no hurry, and can wait for a renewal.
    pub(crate) fn expect_rider(&mut self, rt: &mut Runtime) {
        if self.flush_at.is_none() && self.link.is_attached() {
            rt.set_timer(*self.flush_at.insert(self.lease.renew_at()));
        }
    }

    /// After a sync, the next batch lingers only briefly again.
    pub(crate) fn end_steady_flow(&mut self, rt: &mut Runtime) {
        self.steady_until = Instant::default();
        rt.set_steady_until(Instant::default());
    }

    /// All streams of a mount with a home share their packets, so each is steady while any is.
    fn is_steady(&self, rt: &Runtime) -> bool {
        rt.now() < if self.has_home { rt.steady_until() } else { self.steady_until }
    }

    fn stay_steady(&mut self, rt: &mut Runtime) {
        self.steady_until = rt.now() + STEADY_FOR;
        rt.set_steady_until(self.steady_until);
    }

    /// The stream that `pack` belongs to, unless its session is over.
    pub(super) fn stream_of(&mut self, pack: PackId) -> Option<&mut Stream> {
        (self.id == Some(pack.session)).then_some(&mut self.stream)
    }

    pub(crate) fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    pub(super) fn set_crowded(&mut self, is_crowded: bool) {
        self.stream.set_crowded(is_crowded);
    }

    pub(super) fn set_batch_bytes(&mut self, bytes: usize) {
        self.stream.set_batch_bytes(bytes);
    }

    pub(super) fn hurry(&mut self, rt: &mut Runtime, through: Seq, reader_since: Option<Instant>) {
        self.stream.hurry(rt, through, reader_since);
    }

    pub(crate) fn press_oldest_search(&mut self, rt: &mut Runtime) {
        self.stream.press_oldest_search(rt);
    }

    pub(super) fn take_search_marks(&mut self) -> bool {
        self.stream.take_search_marks()
    }

    pub(super) fn ask_index_again(&mut self, rt: &mut Runtime) {
        self.stream.ask_again(rt);
    }

    /// Returns the requests for the index.
    pub(super) fn advance_searches(&mut self, rt: &mut Runtime, index: &mut IndexView) -> ToIndex {
        let questions = self.stream.advance_searches(rt, index);
        self.transmit(rt);
        questions
    }

    /// Returns what to tell the index.
    pub(super) fn on_uploaded(&mut self, rt: &mut Runtime, pack: PackId) -> Option<Request> {
        let offer = self.stream_of(pack)?.on_uploaded(rt, pack);
        self.transmit(rt);
        rt.waiters_mut().wake(Wait::Ready);
        offer
    }

    pub(super) fn on_bounced(&mut self, rt: &mut Runtime, batch: Seq) {
        if self.stream.on_bounced(rt, batch) {
            probe::reached("uploaded a batch that had bounced");
        }
        self.transmit(rt);
    }

    pub(crate) fn take_saved_diversions(&mut self) -> Vec<Diverted> {
        self.stream.take_saved_diversions()
    }

    /// Has its uploads go before those that nobody is waiting for.
    pub(crate) fn expedite_uploads(&self, rt: &mut Runtime) {
        if let (Some(session), Some(_)) = (self.id, self.stream.oldest_upload()) {
            rt.emit(Event::Expedite { shard: self.shard, session });
        }
    }

    /// Sends the oldest uploads again, if they are `older_than` this.
    pub(crate) fn repeat_uploads(&self, rt: &mut Runtime, older_than: Duration) {
        let now = rt.now();
        let slow = self.stream.uploads().filter(|upload| now.since(upload.since) >= older_than);
        for (pack, since) in slow.filter_map(|upload| Some((upload.pack?, upload.since))).take(MAX_REPEATS) {
            probe::reached("repeated a slow upload");
            rt.emit(Event::UploadAgain { pack });
            // From far away its parts would take long, and hold up the renewals.
            if now.since(since) >= RELAY_AFTER && self.is_near() {
                rt.emit(Event::Relay { pack });
            }
        }
    }

    /// Sends the oldest upload again if it is [`LATE_UPLOAD`], but only once. Returns when to look again.
    pub(crate) fn repeat_late_upload(&mut self, rt: &mut Runtime) -> Instant {
        let late = self.stream.oldest_upload().filter(|upload| rt.now().since(upload.since) >= LATE_UPLOAD);
        if let Some(pack) = late.and_then(|upload| upload.pack)
            && self.last_repeated.replace(pack) != Some(pack)
        {
            probe::reached("repeated an upload for a listing of its own");
            rt.emit(Event::UploadAgain { pack });
        }
        rt.now() + LATE_UPLOAD / 2
    }

    pub(super) fn on_saved_elsewhere(&mut self, rt: &mut Runtime, shard: ShardId, saved: Seq) {
        if self.stream.on_saved_elsewhere(shard, saved) {
            self.transmit(rt);
        }
    }

    pub(super) fn on_prepared_elsewhere(&mut self, rt: &mut Runtime, batch: (ShardId, Seq)) {
        if self.stream.on_prepared_elsewhere(batch) {
            self.transmit(rt);
        }
    }

    /// The transaction of `batch` will never commit. Returns whether that is news.
    pub(super) fn abort_from(&mut self, rt: &mut Runtime, batch: Seq) -> bool {
        rt.set_timer(rt.now());
        self.stream.abort_from(batch)
    }

    /// Whether a few more round trips would keep no reader waiting for long.
    pub(crate) fn is_near(&self) -> bool {
        self.link.round_trip() < NEAR
    }

    pub(super) fn on_lost_elsewhere(&mut self, rt: &mut Runtime, shard: ShardId) {
        self.stream.on_lost_elsewhere(shard);
        self.transmit(rt);
        if self.stream.is_at_dead_end() {
            rt.set_timer(rt.now());
        }
    }

    /// Whether the shard's replies take a second or more, or the latest is about to.
    pub(crate) fn is_far(&self) -> bool {
        self.link.distance() != Distance::Near || !self.link.is_answering()
    }

    /// Whether it has a lease from a leader that is near, and answers.
    pub(super) fn is_in_touch(&self, now: Instant) -> bool {
        self.link.is_attached()
            && self.link.overdue(now).is_none()
            && self.is_near()
            && now < self.lease.expires_at()
    }

    /// Whether the shard has answered all that it has to send.
    pub(super) fn is_settled(&self) -> bool {
        !self.needs_flush()
            && !self.stream.has_unsaved_work()
            && self.stream.is_drained()
            && self.lease.is_confirmed()
    }

    /// Whether a renewal that went with a request now would spare a packet. Not if a batch is waiting to go with it later.
    pub(super) fn may_renew_early(&self, now: Instant) -> bool {
        self.link.is_attached() && self.lease.is_half_due(now) && self.flush_at != Some(self.lease.renew_at())
    }

    pub(super) fn has_left(&self) -> bool {
        self.has_left
    }

    /// Past this, no right from the shard may be used.
    pub(crate) fn lease_expires_at(&self) -> Instant {
        self.lease.expires_at()
    }

    /// Whether the shard has answered a renewal that was sent from `time` on.
    pub(crate) fn was_confirmed_since(&self, time: Instant) -> bool {
        self.lease.was_confirmed_since(time)
    }

    pub(crate) fn ensure_lease(&self, now: Instant) -> OpResult<()> {
        self.lease.note_use(now);
        if now < self.lease.expires_at() { Ok(()) } else { Err(Wait::Lease(self.shard).into()) }
    }

    /// A call will probably need the lease soon.
    pub(crate) fn foresee_use(&self, now: Instant) {
        self.lease.note_use(now);
    }

    /// Whether the shard gives a lease, or has not been asked for one.
    pub(crate) fn seems_to_serve(&self, now: Instant) -> bool {
        self.lease.is_quiet() || self.ensure_lease(now).is_ok()
    }

    /// Brings the next renewal forward, so that the shard hears from this client during a wait that began `since` then.
    pub(crate) fn renew_soon(&mut self, rt: &mut Runtime, since: Instant) {
        if self.link.is_attached() {
            self.lease.wake(rt.now());
            self.lease.renew_soon(rt.now(), since);
            rt.set_timer(self.lease.renew_at());
        }
    }

    /// Takes the number that `Sessions::ensure_number` has returned.
    pub(crate) fn take_number(&mut self) -> Ino {
        self.numbers.take().expect("the caller has made sure of one")
    }

    pub(super) fn send(&mut self, rt: &mut Runtime, request: Request) {
        // A query may wait for other clients, so silence after one proves nothing.
        if !matches!(request, Request::Query { .. } | Request::Restate(_)) {
            self.link.expect_reply(rt.now());
        }
        self.tell(rt, request);
    }

    /// For a request that is owed no reply.
    pub(crate) fn tell(&self, rt: &mut Runtime, request: Request) {
        self.set_link_timer(rt);
        rt.emit(Event::Send { server: self.link.server(), shard: self.shard, request });
    }

    fn set_link_timer(&self, rt: &mut Runtime) {
        self.link.scouts_at().into_iter().chain(self.link.times_out_at()).for_each(|at| rt.set_timer(at));
    }

    fn transmit(&mut self, rt: &mut Runtime) {
        while self.link.is_attached()
            && let Some(request) = self.stream.next_to_send()
        {
            self.send(rt, request);
            if !self.is_near() {
                self.stream.trust_sent();
            }
        }
    }

    pub(super) fn hello(&self, greeting: &Greeting, sent: Instant) -> Request {
        greeting.hello(sent, self.id, self.last_id, self.seen)
    }

    pub(super) fn send_hello(&mut self, rt: &mut Runtime, greeting: &Greeting) {
        if let Some(sent) = self.link.connect(rt.now()) {
            self.send(rt, self.hello(greeting, sent));
        }
    }

    pub(super) fn send_goodbye(&mut self, rt: &mut Runtime) {
        if let Some(session) = self.id {
            let unused = self.numbers.take_unused();
            self.lease.expire(rt.now());
            self.has_left = true;
            self.send(rt, Request::Goodbye { session, unused });
        }
    }

    /// A call that comes before the shard's answer gets no lease, and so can do nothing that the end would lose.
    pub(super) fn retire(&mut self, rt: &mut Runtime) {
        self.is_retired = true;
        self.lease.let_run_out();
        self.send_goodbye(rt);
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.is_retired
    }

    /// The link must be attached.
    pub(crate) fn renew_if_due(&mut self, rt: &mut Runtime, progress: Progress) {
        if self.lease.take_due_renewal(rt.now()) {
            self.send_renewal(rt, progress);
        }
        if self.probe_at.take_if(|at| *at <= rt.now()).is_some() && !self.lease.is_confirmed() {
            self.tell(rt, Request::Attend(Attendance::Waiting));
        }
        rt.set_timer(self.probe_at.into_iter().fold(self.lease.renew_at(), Instant::min));
    }

    fn send_renewal(&mut self, rt: &mut Runtime, progress: Progress) {
        // A client that hears no replies must not keep its session alive. A distant one has several under way.
        if self.lease.is_confirmed() || self.link.is_hearing(rt.now()) && self.lease.may_overlap(rt.now()) {
            let (sent, distance) = (rt.now(), self.link.distance());
            // The batch of a steady stream leaves with the renewal. Any other waits for its answer.
            let is_awaited = !self.is_steady(rt)
                && self.stream.writes_linger_until().or(self.flush_at).is_some_and(|at| at <= sent);
            let has_time = self.is_near() || self.has_home && self.link.round_trip() < ROUTINE_ROUND_TRIP;
            let is_routine =
                progress == Progress::Done && has_time && !is_awaited && self.lease.is_routine(sent);
            self.lease.on_requested(sent, is_routine);
            self.link.on_renewal_sent();
            // A home is pinged instead.
            self.probe_at =
                (is_routine && !self.has_home).then(|| sent + self.link.round_trip() + 2 * ROUTINE_WAIT);
            self.send(
                rt,
                if is_routine {
                    Request::RoutineRenew { sent }
                } else {
                    Request::Renew { sent, progress, distance }
                },
            );
        }
    }

    pub(super) fn on_welcome(
        &mut self,
        rt: &mut Runtime,
        (server, term): (ServerId, u64),
        (id, saved): (SessionId, Seq),
        sent: Instant,
        lease: Duration,
    ) {
        probe::witness(|| Witness::Joined { shard: self.shard, session: id });
        if self.id.is_none() {
            // The others would be welcomed into the same session, and say nothing of what it has seen by then.
            self.link.detach();
            self.stream.begin_after(saved);
        }
        (self.id, self.last_id) = (Some(id), Some(id));
        if self.has_older_work {
            // If its last work has been given up, this session stands for the older, which no override can take without it.
            self.seen.work.get_or_insert((id, Seq(0)));
        }
        self.lease.on_welcome(sent, lease);
        self.link.attach(server, term, sent, rt.now());
        rt.waiters_mut().wake(Wait::Attach(self.shard));
        rt.waiters_mut().wake(Wait::Ready);
        rt.waiters_mut().wake(Wait::Lease(self.shard));
    }

    /// It has taken `grant`, and those up to `logged` are in the log.
    pub(crate) fn on_early_grant(&mut self, grant: EarlyGrant, logged: EarlyGrantId) {
        self.early_grants.retain(|earlier| earlier.id > logged);
        self.early_grants.push(grant);
    }

    /// Takes that of a welcome, and returns whether it is new.
    pub(super) fn enter_era(&mut self, rt: &mut Runtime, era: u64) -> bool {
        let is_new = std::mem::replace(&mut self.seen.era, era) != era;
        if is_new {
            self.stream.on_new_era(rt);
        }
        is_new
    }

    pub(super) fn hold_again(&mut self, hold: Hold) {
        self.stream.hold_again(hold);
    }

    pub(super) fn replay(&mut self, rt: &mut Runtime) {
        if !self.early_grants.is_empty() {
            self.send(rt, Request::Restate(self.early_grants.clone()));
        }
        if let Some(through) = self.stream.sent_to_earlier_era() {
            self.tell(rt, Request::SentBefore(through));
        }
        if self.stream.rewind() {
            probe::reached("replayed a stream");
        }
        if probe::planted(Bug::ReorderReplay) {
            self.stream.swap_first_batches();
        }
        self.transmit(rt);
    }

    pub(super) fn on_renewed(&mut self, rt: &mut Runtime, sent: Instant, lease: Duration) {
        self.lease.on_renewed(sent, lease);
        let (was_late, was_near) = (self.link.is_late(), self.is_near());
        // A routine one shows a longer round trip only by what the leader's wait can't explain.
        let extra = rt.now().since(sent).saturating_sub(self.link.round_trip());
        let longest = if self.has_home { ROUND + ROUTINE_WAIT } else { ROUTINE_WAIT };
        let waited = if self.lease.was_routine(sent) { extra.min(longest) } else { Duration::ZERO };
        self.link.on_round_trip(sent + waited, rt.now());
        if self.is_near() && !was_near {
            rt.waiters_mut().wake(Wait::Ready);
        }
        if (was_late || self.link.is_late()) && self.lease.is_confirmed() {
            // The shard extends no lease for a late client. One prompt reply clears that, and the next brings a lease.
            self.lease.renew_now(rt.now());
        }
        if !self.lease.is_confirmed() {
            self.link.expect_reply(rt.now());
        }
        rt.waiters_mut().wake(Wait::Lease(self.shard));
    }

    /// The shard itself says so.
    pub(super) fn on_saved(&mut self, rt: &mut Runtime, through: Seq) {
        if through > self.stream.saved() {
            self.has_older_work |= self.seen.work.is_some_and(|(id, _)| Some(id) != self.id);
            self.seen.work = self.id.map(|id| (id, through));
        }
        self.confirm(rt, through);
    }

    pub(super) fn confirm(&mut self, rt: &mut Runtime, through: Seq) {
        if through > self.stream.saved() {
            (self.space, self.space_changed_at) = (None, Some(rt.now()));
            let (buffered_bytes, was_ready) = (self.stream.buffered_bytes(), self.stream.is_ready(through));
            rt.counters_mut().saved_changes += self.stream.confirm(through);
            if self.stream.buffered_bytes() < buffered_bytes || !was_ready {
                rt.waiters_mut().wake(Wait::Ready);
            }
            rt.waiters_mut().wake_saved(self.shard, through);
            rt.waiters_mut().wake(Wait::Confirmation(self.shard));
        }
    }

    pub(super) fn on_limits(&mut self, rt: &mut Runtime, credit: u32, window: u32, is_overfull: bool) {
        if (window == 0) != (self.stream.window() == Window::Closed) {
            (self.space, self.space_changed_at) = (None, Some(rt.now()));
        }
        if window == 0 && self.stream.window() != Window::Closed {
            // Calls that were waiting for something else may now fail instead.
            rt.waiters_mut().wake_all();
        }
        self.stream.set_limits(credit, window);
        self.stream.set_overfull(is_overfull);
        rt.waiters_mut().wake(Wait::Confirmation(self.shard));
    }

    pub(super) fn on_handbacks_saved(&mut self, rt: &mut Runtime, through: Seq) {
        self.seen.handed_back = self.seen.handed_back.max(through);
        self.stream.confirm_handbacks(through);
        rt.waiters_mut().wake(Wait::Confirmation(self.shard));
    }

    /// Sends the hello or renewal that is due, and sets the timer. Returns whether it is time to flush.
    pub(super) fn poll(&mut self, rt: &mut Runtime, greeting: &Greeting, progress: Progress) -> bool {
        match self.link.state() {
            LinkState::Backoff { until } if until <= rt.now() => self.send_hello(rt, greeting),
            LinkState::Backoff { until } => rt.set_timer(until),
            LinkState::Attached { .. } if self.lease.is_quiet() => {}
            LinkState::Attached { .. } => {
                self.renew_if_due(rt, progress);
                if self.stream.is_at_dead_end() {
                    self.leave_with_lease(rt);
                }
            }
            LinkState::Idle | LinkState::Connecting { .. } => {}
        }
        self.set_link_timer(rt);
        self.poll_flush(rt, progress)
    }

    /// Lets the lease run out. Then the session can end as if by an eviction.
    fn leave_with_lease(&mut self, rt: &mut Runtime) {
        self.lease.let_run_out();
        if rt.now() < self.lease.expires_at() {
            rt.set_timer(self.lease.expires_at());
        } else if !self.has_left {
            probe::reached("left a session whose work followed a loss");
            self.send_goodbye(rt);
        }
    }

    /// After a pause in the stream, the shard must first answer a renewal. If it is not serving, the batch stays here,
    /// rather than lie in a stalled server's socket and be applied whenever that wakes.
    fn poll_flush(&mut self, rt: &mut Runtime, progress: Progress) -> bool {
        let (now, lingers_until) = (rt.now(), self.stream.writes_linger_until());
        if lingers_until.is_some() && self.flush_at.take_if(|at| *at <= now).is_some() {
            self.flush_handback(rt);
        }
        let Some(due) = lingers_until.or(self.flush_at) else { return false };
        if now < due {
            rt.set_timer(self.flush_at.unwrap_or(due).min(due));
            return false;
        }
        if self.is_steady(rt) || self.lease.was_confirmed_since(due) {
            self.stay_steady(rt);
            return true;
        }
        if self.link.is_attached() && !self.lease.was_requested_since(due) {
            self.send_renewal(rt, progress);
        }
        // Nothing is sent before a welcome, and the contents may as well go to the store meanwhile.
        !self.link.is_attached()
    }

    /// Forgets the session, and returns its stream.
    pub(super) fn reset(&mut self) -> Stream {
        self.link.detach();
        self.early_grants.clear();
        self.is_retired = false;
        self.loan = None;
        self.seen = Seen {
            work: self.seen.work,
            prepared: self.seen.prepared,
            era: self.seen.era,
            ..Seen::default()
        };
        (self.id, self.lease, self.numbers, self.flush_at, self.steady_until, self.has_left) =
            Default::default();
        self.stream.take()
    }
}
