//! What every part of the core shares: the time, the timer, outgoing events, counters and wake-ups.

mod starvation;
mod wait;
mod wait_queue;

use std::collections::VecDeque;
use std::time::Duration;

use deputy_proto::{Instant, Progress, Timestamp};

use self::starvation::Starvation;
pub(crate) use self::wait::{OpError, OpResult, Wait};
pub(crate) use self::wait_queue::{Ticket, WaitQueue};
use crate::api::{Counters, Event, Now};

#[derive(Default)]
pub(crate) struct Runtime {
    /// The time of the input that is being handled.
    now: Now,
    deadline: Option<Instant>,
    starvation: Starvation,
    events: VecDeque<Event>,
    waiters: WaitQueue,
    counters: Counters,
    /// Until when any of the client's streams is steady.
    steady_until: Instant,
}

impl Runtime {
    pub(crate) fn now(&self) -> Instant {
        self.now.instant
    }

    pub(crate) fn wall_time(&self) -> Timestamp {
        self.now.wall
    }

    pub(crate) fn set_now(&mut self, now: Now) {
        if let Some(due) = self.deadline {
            self.starvation.note(self.now.instant, due, now.instant);
        }
        self.now = now;
    }

    pub(crate) fn steady_until(&self) -> Instant {
        self.steady_until
    }

    pub(crate) fn set_steady_until(&mut self, time: Instant) {
        self.steady_until = time;
    }

    /// For how long this client has lately been unable to run.
    pub(crate) fn starvation(&self) -> Duration {
        self.starvation.at(self.now())
    }

    /// Takes the time for which this client could not run out of a wait that it reports.
    pub(crate) fn discount_starvation(&self, progress: Progress) -> Progress {
        self.starvation.discount(self.now(), progress)
    }

    /// Makes the timer fire no later than `at`. Only the earliest request is kept, so each time that the timer fires,
    /// every part must ask again for what it still needs.
    pub(crate) fn set_timer(&mut self, at: Instant) {
        self.deadline = Some(self.deadline.map_or(at, |deadline| deadline.min(at)));
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// To see what one part asks for. The caller must set it again.
    pub(crate) fn take_deadline(&mut self) -> Option<Instant> {
        self.deadline.take()
    }

    /// Forgets all requests for the timer, and wakes the calls whose time has come.
    pub(crate) fn on_timer(&mut self) {
        self.deadline = self.waiters.wake_due(self.now.instant);
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub(crate) fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub(crate) fn waiters(&self) -> &WaitQueue {
        &self.waiters
    }

    pub(crate) fn waiters_mut(&mut self) -> &mut WaitQueue {
        &mut self.waiters
    }

    pub(crate) fn counters(&self) -> Counters {
        self.counters
    }

    pub(crate) fn counters_mut(&mut self) -> &mut Counters {
        &mut self.counters
    }
}
