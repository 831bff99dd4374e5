//! Finding one shard's leader, and noticing when it has gone.
//!
//! A client must find a new leader within the recall timeout, however many servers hang. So it soon goes
//! on from a silent server to the next, but leaves its greeting there: a leader may merely be slow.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{Instant, ServerId};

/// How long a server may leave unanswered something that it answers at once. Doubles while nobody does,
/// because a crowd that keeps starting over would only add to an overload.
const PATIENCE: Duration = Duration::from_millis(1000);
const MAX_PATIENCE: Duration = Duration::from_secs(4);
/// How long a greeting holds up the search.
const TURN: Duration = Duration::from_millis(300);
/// The pause between servers while none leads.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Link {
    pub(crate) server: ServerId,
    pub(crate) phase: Phase,
    /// Servers tried since the last welcome.
    attempts: u32,
    patience: Duration,
    /// Greetings are told apart by when they were sent, so no two may share a time.
    last_greeting: Instant,
    /// The latest greeting to each server that has not replied, since the last welcome.
    unanswered: Vec<Greeting>,
    /// Since when each server has been greeted in vain, on this connection or earlier ones.
    silent_since: BTreeMap<ServerId, Instant>,
}

struct Greeting {
    server: ServerId,
    sent: Instant,
    /// When it was sent, or when the server last said that its answer is delayed.
    awaited_since: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Nothing needs this shard.
    Idle,
    Pausing {
        until: Instant,
    },
    Greeting {
        since: Instant,
    },
    /// `expecting` is since when a reply has been due.
    Attached {
        renew_at: Instant,
        expecting: Option<Instant>,
    },
}

impl Link {
    pub(crate) fn new(server: ServerId) -> Link {
        Link {
            server,
            phase: Phase::Idle,
            attempts: 0,
            patience: PATIENCE,
            last_greeting: Instant::default(),
            unanswered: Vec::new(),
            silent_since: BTreeMap::new(),
        }
    }

    pub(crate) fn is_attached(&self) -> bool {
        matches!(self.phase, Phase::Attached { .. })
    }

    pub(crate) fn is_using(&self, server: ServerId) -> bool {
        self.server == server && matches!(self.phase, Phase::Greeting { .. } | Phase::Attached { .. })
    }

    /// Returns the time to put in a greeting, unless the last one to this server may still be answered.
    pub(crate) fn greet(&mut self, now: Instant) -> Option<Instant> {
        self.phase = Phase::Greeting { since: now };
        self.silent_since.entry(self.server).or_insert(now);
        match self.unanswered.iter().find(|greeting| greeting.server == self.server) {
            Some(greeting) if now < greeting.awaited_since + self.patience => return None,
            Some(_) => self.lengthen_patience(),
            None => {}
        }
        self.forget_greeting(self.server);
        self.last_greeting = now.max(Instant(self.last_greeting.0 + 1));
        self.unanswered.push(Greeting { server: self.server, sent: self.last_greeting, awaited_since: now });
        Some(self.last_greeting)
    }

    pub(crate) fn awaits_welcome(&self, server: ServerId, sent: Instant) -> bool {
        self.unanswered.iter().any(|greeting| (greeting.server, greeting.sent) == (server, sent))
    }

    /// Greeting `server` again would void the welcome that it is working on.
    pub(crate) fn note_delay(&mut self, server: ServerId, now: Instant) {
        if let Some(greeting) = self.unanswered.iter_mut().find(|greeting| greeting.server == server) {
            greeting.awaited_since = now;
        }
        self.silent_since.remove(&server);
        if self.is_using(server) {
            self.heard();
        }
    }

    /// `server` has named `leader`. Returns whether that one has been silent for much longer than this one took to
    /// answer, so that the fault is not the client's own.
    pub(crate) fn note_redirect(&mut self, server: ServerId, leader: Option<ServerId>, now: Instant) -> bool {
        self.forget_greeting(server);
        let Some(round_trip) = self.silent_since.remove(&server).map(|since| now.since(since)) else {
            return false;
        };
        let since = leader.and_then(|leader| self.silent_since.get(&leader));
        since.is_some_and(|since| now.since(*since) >= TURN / 2 + 2 * round_trip)
    }

    pub(crate) fn forget_greeting(&mut self, server: ServerId) {
        self.unanswered.retain(|greeting| greeting.server != server);
    }

    pub(crate) fn attach(&mut self, server: ServerId, welcome_took: Duration, renew_at: Instant) {
        if welcome_took < TURN {
            self.relax();
        }
        self.reset();
        (self.server, self.phase, self.attempts) = (server, Phase::Attached { renew_at, expecting: None }, 0);
    }

    /// The session is over, and no greeting that named it will be welcomed.
    pub(crate) fn reset(&mut self) {
        self.unanswered.clear();
        self.silent_since.clear();
        self.phase = Phase::Idle;
    }

    pub(crate) fn expect_reply(&mut self, now: Instant) {
        if let Phase::Attached { expecting, .. } = &mut self.phase {
            expecting.get_or_insert(now);
        }
    }

    pub(crate) fn heard(&mut self) {
        if let Phase::Attached { expecting, .. } = &mut self.phase {
            *expecting = None;
        }
    }

    /// A lease was renewed, or a welcome came at once, so this server is keeping up.
    pub(crate) fn relax(&mut self) {
        self.patience = PATIENCE;
    }

    /// When to give up on the server, if it stays silent.
    pub(crate) fn gives_up_at(&self) -> Option<Instant> {
        match self.phase {
            Phase::Greeting { since } => Some(since + TURN),
            Phase::Attached { expecting: Some(since), .. } => Some(since + self.patience),
            _ => None,
        }
    }

    pub(crate) fn lengthen_patience(&mut self) {
        self.patience = (self.patience * 3 / 2).min(MAX_PATIENCE);
    }

    /// Turns to `hint`, or else to the next of `servers`. The first few turns take no time.
    pub(crate) fn redirect(&mut self, now: Instant, hint: Option<ServerId>, servers: &[ServerId]) {
        let next = servers.iter().filter(|&&server| server > self.server).min().or(servers.iter().min());
        self.server = hint.filter(|hint| servers.contains(hint)).or(next.copied()).unwrap_or(self.server);
        let pause =
            self.attempts.checked_sub(2).map(|late| (FIRST_PAUSE * (1 << late.min(8))).min(MAX_PAUSE));
        self.attempts = self.attempts.saturating_add(1);
        self.phase = Phase::Pausing { until: now + pause.unwrap_or_default() };
    }
}
