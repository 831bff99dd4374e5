//! Spacing out a busy worker's turns, as a network card spaces out its interrupts.
//!
//! Waking a thread costs more than handling a message. A worker that is woken for each one also wakes a shard
//! for each, which wakes it back. So under load it naps for a moment where nothing can wake it, and then deals
//! with all that has come. A worker with little to do never naps, and adds no delay.

use std::thread;
use std::time::{Duration, Instant};

/// A busy worker starts a turn at most this often.
const PERIOD: Duration = Duration::from_micros(200);
const WINDOW: Duration = Duration::from_millis(20);
/// Sockets and replies in one window. This is enough for a nap to gather a few of them.
const BUSY_WORK: usize = 300;

pub(super) struct Pace {
    period: Duration,
    turn_began: Instant,
    window_began: Instant,
    work: usize,
    is_busy: bool,
}

impl Pace {
    pub(super) fn new(now: Instant) -> Pace {
        Pace {
            period: std::env::var("PACE").map_or(PERIOD, |v| Duration::from_micros(v.parse().unwrap())),
            turn_began: now,
            window_began: now,
            work: 0,
            is_busy: false,
        }
    }

    pub(super) fn on_turn(&mut self, now: Instant, work: usize) {
        self.turn_began = now;
        if now - self.window_began >= WINDOW {
            self.is_busy = self.work >= BUSY_WORK && now - self.window_began < 2 * WINDOW;
            (self.window_began, self.work) = (now, 0);
        }
        self.work += work;
    }

    pub(super) fn pause(&self) {
        if self.is_busy {
            thread::sleep(self.period.saturating_sub(self.turn_began.elapsed()));
        }
    }
}
