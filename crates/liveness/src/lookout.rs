//! What a replica learns of clients while it does not lead: which are *stranded* (see `reach`), and which are *seekers*.
//!
//! A seeker is a holder that has been asked for something, and is looking for the leader.
//! A far one's hello may reach a server just before that leads, and its next only when that has gone again.
//! It shows that the holder is alive as well as if it had come a moment later.

use std::collections::BTreeSet;

use deputy_proto::{ConnId, Instant, Request, SessionId};

use crate::config::Config;
use crate::timer::{Clock, Timer, TimerTable};

pub struct Lookout {
    timers: TimerTable,
    /// The clients that have lately said that the present leader does not answer them.
    stranded: BTreeSet<ConnId>,
    /// Those that have just been turned away.
    seekers: BTreeSet<SessionId>,
}

impl Lookout {
    pub fn new(config: Config) -> Lookout {
        Lookout { timers: TimerTable::new(config), stranded: BTreeSet::new(), seekers: BTreeSet::new() }
    }

    /// `is_own_holder` says whether a session is the sender's, and has a recall in the log.
    pub fn on_request(
        &mut self,
        now: Instant,
        conn: ConnId,
        request: &Request,
        is_own_holder: impl FnOnce(SessionId) -> bool,
    ) {
        if matches!(request, Request::Stranded) {
            self.stranded.insert(conn);
            self.timers.start(Timer::Stranded(conn), now);
        } else if let Some(holder) = seeker(request).filter(|&it| is_own_holder(it)) {
            self.seekers.insert(holder);
            self.timers.start(Timer::Seeker(holder), now);
        }
    }

    pub fn on_leader_changed(&mut self) {
        self.stranded.clear();
    }

    /// Call every 50 ms or so.
    pub fn tick(&mut self, now: Instant) {
        while let Some(timer) = self.timers.pop_expired(Clock::Real, now) {
            match timer {
                Timer::Stranded(conn) => drop(self.stranded.remove(&conn)),
                Timer::Seeker(holder) => drop(self.seekers.remove(&holder)),
                _ => {}
            }
        }
    }

    /// How many clients get no answer from the leader that this replica sends them to.
    pub fn stranded(&self) -> usize {
        self.stranded.len()
    }

    pub(crate) fn take_seekers(&mut self) -> impl Iterator<Item = SessionId> {
        std::mem::take(&mut self.seekers).into_iter()
    }
}

/// The session that `request` would resume, if the sender hears the servers.
pub(crate) fn seeker(request: &Request) -> Option<SessionId> {
    let &Request::Hello { resume, in_touch_for, .. } = request else { return None };
    resume.filter(|_| !in_touch_for.is_zero())
}
