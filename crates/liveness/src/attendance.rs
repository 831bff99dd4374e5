//! Who is expected to speak, and who is *quiet*: connected, but renewing no lease since it has no use for one.
//!
//! A quiet session's silence says nothing. It begins to count when the session is *roused*, by a recall, a hail or the end of its
//! connection. Quiet sessions are roused whenever their renewals would have been evidence:
//!
//! - a few, as witnesses that clients can be heard, when another is overdue and nobody else speaks;
//! - those of a mount whose *sentry*, the one session that it always renews, has fallen silent on another shard;
//! - all, when the question is which server more clients reach.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Attendance, Instant, MountKey, Note, Reply, SessionId, ShardId};
use rustc_hash::FxHashMap;

use crate::Liveness;
use crate::output::Output;
use crate::timer::Timer;
use crate::view::ShardView;

/// So many are hailed at each tick, until one is heard.
const WITNESSES: usize = 2;
/// If more sentries fall silent at one tick, other shards are not told which.
const MAX_NAMED: usize = 8;
/// A roll call does not wait for one session in so many. In a large farm some session is always going quiet.
const SESSIONS_PER_STRAGGLER: usize = 50;

#[derive(Default)]
pub(crate) struct Roll {
    quiet: BTreeSet<(MountKey, SessionId)>,
    /// Those of `quiet`.
    mounts: FxHashMap<SessionId, MountKey>,
    sentries: BTreeSet<SessionId>,
    /// How many have a [`Timer::Due`].
    expected: usize,
}

impl Roll {
    pub(crate) fn is_quiet(&self, session: SessionId) -> bool {
        self.mounts.contains_key(&session)
    }

    fn end_quiet(&mut self, session: SessionId) -> bool {
        self.mounts.remove(&session).is_some_and(|mount| self.quiet.remove(&(mount, session)))
    }
}

impl Liveness {
    pub(crate) fn on_attendance(
        &mut self,
        session: SessionId,
        attendance: Attendance,
        shard: &impl ShardView,
    ) {
        match attendance {
            // It has crossed a recall, which will wake the client.
            Attendance::Quiet if shard.recall_timer(session).is_some() => {}
            Attendance::Quiet => {
                let Some(mount) = shard.mount_of(session) else { return };
                self.expect_no_more(session);
                self.roll.mounts.insert(session, mount);
                self.roll.quiet.insert((mount, session));
            }
            Attendance::Sentry => {
                self.roll.sentries.insert(session);
                self.expect(session);
            }
            Attendance::Waiting => {}
            Attendance::Astray => self.earshot.on_outage_over(self.clock.now(), &mut self.timers),
        }
    }

    /// The session has been heard, or spoken to, and should renew soon.
    pub(crate) fn expect(&mut self, session: SessionId) {
        let now = self.clock.now();
        if self.roll.end_quiet(session) {
            self.leases.get_mut(&session).into_iter().for_each(|lease| lease.excuse_until(now));
        }
        self.roll.expected += usize::from(self.timers.end(Timer::Due(session)).is_none());
        self.timers.start(Timer::Due(session), now);
        self.timers.stop(Timer::Abandoned(session));
        match self.roll.sentries.contains(&session) {
            true => drop(self.timers.start(Timer::Sentry(session), now)),
            false => self.timers.stop(Timer::Sentry(session)),
        }
    }

    pub(crate) fn expect_no_more(&mut self, session: SessionId) {
        self.roll.end_quiet(session);
        self.roll.sentries.remove(&session);
        self.roll.expected -= usize::from(self.timers.end(Timer::Due(session)).is_some());
        for timer in [Timer::Due, Timer::Sentry, Timer::Abandoned] {
            self.timers.stop(timer(session));
        }
    }

    /// Its [`Timer::Due`] has expired.
    pub(crate) fn on_overdue(&mut self, session: SessionId, shard: &impl ShardView) {
        self.roll.expected -= 1;
        // A network that has failed delivers no end of a connection either.
        if shard.is_connected(session) {
            self.earshot.on_missed();
            self.timers.start(Timer::Witnesses, self.clock.now());
        }
        self.outputs.push_back(Output::Overdue { session });
        self.await_abandonment(session);
    }

    /// Has a quiet session renew. Its mount is known to have been `silent_for` so long already.
    fn hail(&mut self, session: SessionId, silent_for: Duration) {
        self.roll.end_quiet(session);
        let since = self.clock.now().before(silent_for);
        self.leases.get_mut(&session).into_iter().for_each(|lease| lease.excuse_until(since));
        self.expect(session);
        self.outputs.push_back(Output::Say { session, reply: Reply::Hail });
    }

    /// Another shard has stopped hearing from `mount`, or from many.
    pub(crate) fn on_silent_elsewhere(&mut self, mount: Option<MountKey>) {
        let (first, last) = mount.map_or((MountKey(0), MountKey(u64::MAX)), |mount| (mount, mount));
        let of_mount = self.roll.quiet.range((first, SessionId(0))..=(last, SessionId(u32::MAX)));
        for (_, session) in Vec::from_iter(of_mount.copied()) {
            probe::reached("hailed a quiet session whose mount was silent elsewhere");
            self.hail(session, self.config.longest_renewal_gap());
        }
    }

    /// Hails all that are quiet. Returns whether those that can have had time to answer.
    pub(crate) fn call_roll(&mut self, now: Instant) -> bool {
        if self.roll.quiet.len() * SESSIONS_PER_STRAGGLER > self.roll.expected {
            self.timers.start(Timer::RollCall, now);
        }
        while let Some(&(_, session)) = self.roll.quiet.first() {
            self.hail(session, Duration::ZERO);
        }
        !self.timers.is_running(Timer::RollCall, now)
    }

    /// Call at each tick, with the sessions whose [`Timer::Sentry`] has expired.
    pub(crate) fn take_attendance(&mut self, silent_sentries: &[SessionId], shard: &impl ShardView) {
        match silent_sentries.len() {
            _ if probe::planted(Bug::HideSilentSentry) => {}
            ..=MAX_NAMED => {
                for mount in silent_sentries.iter().filter_map(|&it| shard.mount_of(it)) {
                    self.tell_shards(&Note::Silent { mount: Some(mount) });
                }
            }
            _ => self.tell_shards(&Note::Silent { mount: None }),
        }
        let now = self.clock.now();
        if self.roll.expected == 0 && !self.roll.quiet.is_empty() {
            self.earshot.excuse(now);
        }
        let is_long = now.since(self.earshot.heard_at()) >= self.config.overdue_after();
        if is_long && self.timers.is_running(Timer::Witnesses, now) {
            for (_, session) in Vec::from_iter(self.roll.quiet.iter().copied().take(WITNESSES)) {
                probe::reached("hailed a quiet session as a witness");
                self.hail(session, Duration::ZERO);
            }
        }
    }

    /// A quiet client would not notice that its leader has hung, or lost its power.
    pub(crate) fn on_elected_elsewhere(&mut self, shard: ShardId, term: u64) {
        // The note comes again through every follower.
        let (now, pause) = (self.clock.now(), Timer::NewsPause(shard));
        if !self.timers.is_running(pause, now) && !probe::planted(Bug::HideElection) {
            self.timers.start(pause, now);
            let news = |&session| Output::Say { session, reply: Reply::Elected { shard, term } };
            self.outputs.extend(self.roll.sentries.iter().map(news));
        }
    }

    /// Its [`Timer::Herald`] has expired, after `pause`.
    pub(crate) fn announce_election(&mut self, pause: Duration, shard: &impl ShardView) {
        if pause < self.config.recall_timeout / 3 && shard.sessions().any(|it| !shard.is_connected(it)) {
            self.tell_shards(&Note::Elected { term: shard.term() });
            self.timers.start(Timer::Herald(pause * 3 / 2), self.clock.now());
        }
    }

    pub(crate) fn tell_shards(&mut self, note: &Note) {
        let others = (0..self.config.shards).map(ShardId).filter(|&to| to != self.config.shard);
        self.outputs.extend(others.map(|to| Output::Note { to, note: note.clone() }));
    }
}
