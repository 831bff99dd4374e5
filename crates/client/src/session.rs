//! The session with one shard: greeting, the lease, and what the shard says.

use std::time::Duration;

use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{Instant, Reply, Request, Seq, ServerId, SessionId, ShardId};

use crate::link::{Link, Phase};
use crate::numbers::Numbers;
use crate::stream::Stream;
use crate::waiting::{Step, Stop};
use crate::{Client, Event, Now};

/// A lease is renewed this many times in its length.
const RENEWALS_PER_LEASE: u32 = 5;
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
/// While a recall is unanswered, renewals show this often that the client is at work on it.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// An answer that takes this long marks the client as failing, until one comes sooner.
const LATE: Duration = Duration::from_millis(1800);
/// A stream has paused after a sync, or after this long without a batch that lingered.
const FLOW_GAP: Duration = Duration::from_secs(2);

pub(crate) struct Session {
    pub(crate) id: Option<SessionId>,
    pub(crate) link: Link,
    /// Past this, no right from the shard may be used.
    pub(crate) lease_until: Instant,
    renewal_interval: Duration,
    /// When the latest renewal was sent, and the latest one that was answered.
    renewed_at: Instant,
    confirmed_at: Instant,
    /// Whether that answer was [`LATE`].
    is_late: bool,

    /// Until when a batch may follow the last without asking whether the shard is serving.
    pub(crate) flowing_until: Instant,
    pub(crate) stream: Stream,
    pub(crate) numbers: Numbers,
}

impl Session {
    pub(crate) fn new(shard: ShardId, servers: &[ServerId]) -> Session {
        // Leaders are dealt out in turn, so this guess is usually right.
        let guess = servers.iter().cycle().nth(usize::from(shard.0)).copied().unwrap_or_default();
        Session::over(Link::new(guess))
    }

    pub(crate) fn over(link: Link) -> Session {
        Session {
            id: None,
            link,
            lease_until: Instant::default(),
            renewal_interval: MIN_RENEWAL_INTERVAL,
            renewed_at: Instant::default(),
            confirmed_at: Instant::default(),
            is_late: false,

            flowing_until: Instant::default(),
            stream: Stream::default(),
            numbers: Numbers::default(),
        }
    }

    /// When a batch that is opened now should be closed. With one packet and one commit for each beat of
    /// the lease, a client that trickles changes to many shards costs little more than an idle one.
    pub(crate) fn batch_deadline(&self, now: Instant, linger: Duration) -> Instant {
        match self.link.phase {
            Phase::Attached { renew_at, .. } if now < self.flowing_until => renew_at,
            _ => now + linger,
        }
    }

    fn extend_lease(&mut self, sent: Instant, lease: Duration, now: Instant) {
        let was_late = std::mem::replace(&mut self.is_late, now.since(sent) >= LATE);
        if let Phase::Attached { renew_at, .. } = &mut self.link.phase
            && (was_late || self.is_late)
        {
            // It takes one prompt answer to be believed again, and another to get a lease.
            *renew_at = now;
        }
        self.lease_until = self.lease_until.max(sent + lease);
        self.confirmed_at = self.confirmed_at.max(sent);
        self.renewal_interval = (lease / RENEWALS_PER_LEASE).max(MIN_RENEWAL_INTERVAL);
    }
}

impl Client {
    /// Says goodbye to every shard. Sync first: what is unsaved now is abandoned.
    pub fn shut_down(&mut self, now: Now) {
        (self.now, self.is_closing) = (now, true);
        for shard in self.shards() {
            if self.session(shard).link.is_attached() {
                self.say_goodbye(shard);
            }
        }
    }

    /// Whether every shard has confirmed the goodbye.
    pub fn is_shut_down(&self) -> bool {
        self.is_closing && self.sessions.iter().all(|session| session.id.is_none())
    }

    pub(crate) fn say_goodbye(&mut self, shard: ShardId) {
        let session = self.session_mut(shard);
        if let Some(id) = session.id {
            let unused = session.numbers.surrender();
            session.lease_until = Instant::default();
            self.send(shard, Request::Goodbye { session: id, unused });
        }
    }

    pub(crate) fn need_lease(&self, shard: ShardId) -> Step<()> {
        if self.now.instant < self.session(shard).lease_until { Ok(()) } else { Err(Stop::Waiting) }
    }

    /// Waits until requests can be sent to `shard`, and opens a session if there is none.
    pub(crate) fn need_link(&mut self, shard: ShardId) -> Step<()> {
        match self.session(shard).link.phase {
            Phase::Attached { .. } => return Ok(()),
            Phase::Idle if !self.is_closing => {
                self.counters.blocking_round_trips += 1;
                self.greet(shard);
            }
            _ => {}
        }
        Err(Stop::Waiting)
    }

    pub(crate) fn send(&mut self, shard: ShardId, request: Request) {
        let now = self.now.instant;
        let link = &mut self.session_mut(shard).link;
        if !matches!(request, Request::Query { .. }) {
            link.expect_reply(now);
        }
        let (server, gives_up_at) = (link.server, link.gives_up_at());
        gives_up_at.into_iter().for_each(|at| self.wake_at(at));
        self.events.push_back(Event::Send { server, shard, request });
    }

    fn greet(&mut self, shard: ShardId) {
        let now = self.now.instant;
        let session = self.session_mut(shard);
        let (Some(sent), resume) = (session.link.greet(now), session.id) else { return };
        let label = &self.config.label;
        let label = label[..label.floor_char_boundary(deputy_proto::MAX_LABEL_BYTES)].to_owned();
        self.send(shard, Request::Hello { sent, resume, label });
    }

    /// Leaves the current server. Its questions are void; whoever still has them will ask again.
    pub(crate) fn redirect(&mut self, shard: ShardId, hint: Option<ServerId>) {
        self.asks.retain(|_, ask| ask.shard != shard);
        self.sessions[usize::from(shard.0)].link.redirect(self.now.instant, hint, &self.config.servers);
        self.tend(shard);
    }

    /// When one renewal is due, brings forward those that are half due. Soon all keep the same beat, and
    /// those for one server share a packet.
    pub(crate) fn gather_renewals(&mut self) {
        let now = self.now.instant;
        let is_due =
            |of: &Session| matches!(of.link.phase, Phase::Attached { renew_at, .. } if renew_at <= now);
        if self.sessions.iter().any(is_due) {
            for session in &mut self.sessions {
                if let Phase::Attached { renew_at, .. } = &mut session.link.phase
                    && renew_at.since(now) <= session.renewal_interval / 2
                {
                    *renew_at = now;
                }
            }
        }
    }

    /// Does whatever is due on one session, and sets the timer for what is next.
    pub(crate) fn tend(&mut self, shard: ShardId) {
        let now = self.now.instant;
        let session = self.session_mut(shard);
        if session.link.gives_up_at().is_some_and(|at| at <= now) {
            probe::reached("gave up on a silent server");
            if session.link.is_attached() {
                session.link.lengthen_patience();
            }
            return self.redirect(shard, None);
        }
        match session.link.phase {
            Phase::Pausing { until } if until <= now => self.greet(shard),
            Phase::Pausing { until } => self.wake_at(until),
            Phase::Attached { renew_at, expecting } if renew_at <= now => {
                let renew_at = now + session.renewal_interval;
                session.link.phase = Phase::Attached { renew_at, expecting };
                self.renew(shard);
                self.wake_at(renew_at);
            }
            Phase::Attached { renew_at, .. } => self.wake_at(renew_at),
            Phase::Idle | Phase::Greeting { .. } => {}
        }
        self.session(shard).link.gives_up_at().into_iter().for_each(|at| self.wake_at(at));
        self.tend_open_batch(shard);
    }

    /// Closes the open batch once it has lingered. After a pause in the stream, the shard must first show
    /// that it is serving. If it is not, the batch stays here, rather than lie in a stalled server's socket
    /// and be applied whenever that wakes.
    fn tend_open_batch(&mut self, shard: ShardId) {
        let now = self.now.instant;
        let session = self.session_mut(shard);
        let Some(due) = session.stream.open.due else { return };
        if now < due {
            self.wake_at(due);
        } else if now < session.flowing_until || due <= session.confirmed_at {
            session.flowing_until = now + FLOW_GAP;
            self.freeze(shard);
        } else if !session.link.is_attached() {
            // Nothing is sent before a welcome, and its contents may as well go to the store meanwhile.
            self.freeze(shard);
        } else if session.renewed_at < due {
            self.renew(shard);
        }
    }

    fn renew(&mut self, shard: ShardId) {
        let now = self.now.instant;
        let session = self.session_mut(shard);
        // One at a time: a client that no longer hears the answers must not keep its session alive.
        if session.confirmed_at < session.renewed_at {
            // Other replies may have come since, but this one is still due.
            session.link.expect_reply(now);
            return;
        }
        session.renewed_at = now;
        let late = session.is_late;
        let progress = self.progress(shard);
        self.send(shard, Request::Renew { sent: now, progress, late });
    }

    /// Brings the next renewal forward, for a recall that has been unanswered `since` then.
    pub(crate) fn renew_soon(&mut self, shard: ShardId, since: Instant) {
        let (now, session) = (self.now.instant, self.session_mut(shard));
        // An answer that has taken longer than a lease is waiting out an outage, and nobody needs telling so often.
        let is_recent = now.since(since) < RENEWALS_PER_LEASE * session.renewal_interval;
        if let Phase::Attached { renew_at, .. } = &mut session.link.phase
            && is_recent
        {
            *renew_at = (*renew_at).min(now + PROGRESS_INTERVAL);
            let renew_at = *renew_at;
            self.wake_at(renew_at);
        }
    }

    pub(crate) fn hear(&mut self, server: ServerId, shard: ShardId, reply: Reply) {
        let now = self.now.instant;
        let session = self.session_mut(shard);
        match reply {
            Reply::Ended { session: id, saved } if session.id == Some(id) => {
                return self.end_session(shard, saved);
            }
            Reply::Refused(refusal) => return self.events.push_back(Event::Refused { server, refusal }),
            Reply::Welcome { sent, session: id, saved, lease }
                if session.link.awaits_welcome(server, sent) =>
            {
                session.id = Some(id);
                probe::witness(|| Witness::Joined { shard, session: id });
                session.extend_lease(sent, lease, now);
                session.link.attach(server, now.since(sent), sent + session.renewal_interval);
                return self.resume(shard, saved);
            }
            Reply::NotLeader { leader } => {
                let is_in_use = session.link.is_using(server);
                if session.link.note_redirect(server, leader, now) {
                    self.events.push_back(Event::Send { server, shard, request: Request::Stranded });
                }
                if is_in_use {
                    self.redirect(shard, leader);
                }
                return;
            }
            Reply::Delayed => return session.link.note_delay(server, now),
            // Neither of these requests goes through `send`, since the leader owes no reply to them.
            Reply::Try { server } => {
                return self.events.push_back(Event::Send { server, shard, request: Request::Ping });
            }
            Reply::Pong if session.link.is_attached() => {
                let (leader, request) = (session.link.server, Request::Reached { server });
                return self.events.push_back(Event::Send { server: leader, shard, request });
            }
            _ if !session.link.is_using(server) => return,
            _ => session.link.heard(),
        }
        match (reply, session.link.phase) {
            (Reply::Renewed { sent, lease }, Phase::Attached { .. }) => {
                session.extend_lease(sent, lease, now);
                session.link.relax();
                self.tend(shard);
            }
            (Reply::Saved { through, credit, window }, Phase::Attached { .. }) => {
                (session.stream.credit, session.stream.window) = (credit, Some(window));
                self.note_saved(shard, through);
            }
            (Reply::HandedBack { through }, Phase::Attached { .. }) => {
                session.stream.handbacks.confirm(through)
            }
            (Reply::Inquiry(inquiry), Phase::Attached { .. }) => self.on_inquiry(shard, inquiry),
            (Reply::Answer { id, saved, waited, answer }, Phase::Attached { .. }) => {
                self.note_saved(shard, saved);
                self.on_answer(id, waited, answer);
            }
            (Reply::Recall(recall), Phase::Attached { .. }) => self.on_recall(shard, recall),
            // Left over from before the latest greeting.
            _ => {}
        }
    }

    fn resume(&mut self, shard: ShardId, saved: Seq) {
        self.note_saved(shard, saved);
        // The old window was counted from the old watermark. A new one follows every welcome.
        self.session_mut(shard).stream.window = None;
        if self.is_closing {
            self.say_goodbye(shard);
        } else {
            let stream = &mut self.session_mut(shard).stream;
            if stream.rewind() {
                probe::reached("replayed a stream");
            }
            if probe::planted(Bug::ReorderReplay) {
                stream.swap_first_batches();
            }
            self.transmit(shard);
        }
        self.tend(shard);
        self.wake_at(self.upkeep_at.max(self.now.instant));
    }

    pub(crate) fn note_saved(&mut self, shard: ShardId, through: Seq) {
        self.counters.saved_changes += self.session_mut(shard).stream.confirm(through);
    }

    /// Sends the handbacks and the ready batches that have not been sent.
    pub(crate) fn transmit(&mut self, shard: ShardId) {
        while self.session(shard).link.is_attached()
            && let Some(request) = self.session_mut(shard).stream.next_to_send()
        {
            self.send(shard, request);
        }
    }
}
