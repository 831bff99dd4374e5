//! A timer that `epoll` can wait for. `epoll`'s own timeout counts in milliseconds, which is too coarse for an added round trip.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

/// The shortest wait. With thousands of clients, waking for each message by itself would be spinning.
const GRAIN: Duration = Duration::from_micros(30);

pub(super) struct Timer {
    timer: OwnedFd,
    /// It has been set for this time, and has not been seen to expire.
    set_for: Option<Instant>,
}

impl Timer {
    pub(super) fn new(registry: &Registry, token: Token) -> io::Result<Timer> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Timer { timer, set_for: None })
    }

    /// Makes it expire at `due`, unless it will expire earlier anyway.
    pub(super) fn set(&mut self, due: Instant) {
        if self.set_for.is_some_and(|set_for| set_for <= due) {
            return;
        }
        let wait = due.saturating_duration_since(Instant::now()).max(GRAIN);
        let it_value = Timespec::try_from(wait).expect("no wait is centuries long");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and time are valid");
        self.set_for = Some(due);
    }

    /// There is no need to read the timer: readiness is edge-triggered, and setting it again clears it.
    pub(super) fn on_expiry(&mut self) {
        self.set_for = None;
    }
}
