//! Finding dead connections: a machine that lost its power or its network says nothing, and nor does TCP.
//!
//! Each end ticks each link once a second, and sends a heartbeat if it has sent nothing since the last tick.
//! Heartbeats are sent unasked, so a server that has stopped reading still shows that it is alive. Silence is
//! counted in ticks and not in seconds, so a process that was itself paused does not take its peers for dead.
//!
//! A server has thousands of clients' links with nothing to carry. After a few heartbeats in a row, a direction of such a link is
//! *idle*, and they come seldom. Both ends count the same run, so they need not agree on that.

use std::time::{Duration, Instant};

pub(crate) const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A live link is silent for at most two ticks.
const MAX_SILENT_TICKS: u8 = 6;
/// A direction is idle after so many heartbeats in a row.
const IDLE_AFTER: u8 = 2;
/// It is then silent for this many ticks longer.
const IDLE_TICKS: u8 = 18;

#[derive(Default)]
pub(crate) struct Liveness {
    pub(crate) may_idle: bool,
    /// Those that have been sent since the last message, and the ticks to let pass before the next.
    heartbeats: u8,
    pause_ticks: u8,
    sent: bool,
    silent_ticks: u8,
}

impl Liveness {
    pub(crate) fn received(&mut self) {
        self.silent_ticks = 0;
    }

    pub(crate) fn sent(&mut self) {
        self.sent = true;
    }

    /// Counts a tick, and says whether a heartbeat is due.
    pub(crate) fn tick(&mut self) -> bool {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        if let Some(left) = self.pause_ticks.checked_sub(1) {
            self.pause_ticks = left;
            return false;
        }
        !std::mem::take(&mut self.sent)
    }

    pub(crate) fn on_message_queued(&mut self) {
        (self.heartbeats, self.pause_ticks) = (0, 0);
    }

    pub(crate) fn on_heartbeat_queued(&mut self) {
        self.heartbeats = self.heartbeats.saturating_add(1);
        self.pause_ticks = self.pause_after(self.heartbeats);
    }

    /// So many `heartbeats` have come since the last message.
    pub(crate) fn is_dead(&self, heartbeats: u8) -> bool {
        self.silent_ticks > MAX_SILENT_TICKS + self.pause_after(heartbeats)
    }

    fn pause_after(&self, heartbeats: u8) -> u8 {
        if self.may_idle && heartbeats >= IDLE_AFTER { IDLE_TICKS } else { 0 }
    }
}

/// When to tick each of a table of links: a slice at a time, so that heartbeats don't leave in one burst.
#[derive(Clone)]
pub struct TickSchedule {
    due: Instant,
    slice: usize,
}

impl TickSchedule {
    const SLICES: usize = 10;

    pub fn new(now: Instant) -> TickSchedule {
        TickSchedule { due: now, slice: 0 }
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Which of the table's `slots` to tick now, if any.
    ///
    /// A loop whose turns are slow makes up for the slices that it missed, or its heartbeats would come too late.
    /// But it ticks no slot twice.
    pub fn take(&mut self, now: Instant, slots: usize) -> impl Iterator<Item = usize> + use<> {
        let (first, mut count) = (self.slice, 0);
        while self.due <= now && count < Self::SLICES {
            self.due += TICK_INTERVAL / Self::SLICES as u32;
            count += 1;
        }
        if self.due <= now {
            self.due = now + TICK_INTERVAL / Self::SLICES as u32;
        }
        self.slice = (first + count) % Self::SLICES;
        (first..first + count).flat_map(move |slice| (slice % Self::SLICES..slots).step_by(Self::SLICES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often each of 25 slots is ticked in `turns` turns that are `gap_ms` apart.
    fn ticks(gap_ms: u64, turns: u64) -> [u32; 25] {
        let (start, mut counts) = (Instant::now(), [0; 25]);
        let mut schedule = TickSchedule::new(start + Duration::from_millis(1));
        for turn in 1..=turns {
            let now = start + Duration::from_millis(turn * gap_ms);
            schedule.take(now, counts.len()).for_each(|slot| counts[slot] += 1);
        }
        counts
    }

    #[test]
    fn an_idle_link_beats_seldom_and_is_dead_only_when_that_has_stopped() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Liveness { may_idle: true, ..Liveness::default() });
        let mut beats = Vec::new();
        let died_at = (1..200).find(|&tick| {
            if tick <= 50 && sender.tick() {
                sender.on_heartbeat_queued();
                sender.sent();
                receiver.received();
                beats.push(tick);
            }
            receiver.tick();
            receiver.is_dead(beats.len() as u8)
        });
        assert_eq!((beats, died_at), (vec![1, 3, 23, 43], Some(67)));
        sender.on_message_queued();
        sender.sent();
        assert_eq!([sender.tick(), sender.tick()], [false, true]);
    }

    #[test]
    fn each_slot_is_ticked_once_a_second_in_quick_turns_and_in_slow_ones() {
        assert_eq!(ticks(1, 7000), [7; 25]);
        assert_eq!(ticks(700, 10), [7; 25]);
    }

    #[test]
    fn a_pause_of_any_length_counts_as_one_tick() {
        assert_eq!(ticks(60_000, 2), [2; 25]);
    }
}
