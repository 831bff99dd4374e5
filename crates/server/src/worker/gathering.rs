//! When a home, and the far ends of its trunks, write what they have queued.
//!
//! A write is a packet, and most bring an acknowledgement. In a crowd most frames are about batches and leases, and no call waits
//! for them. So those leave with the next frame that one does wait for, or a pause after the last write. The pauses are parts of the
//! time that mounts let pass between their requests anyway, so mounts that wait for each reply lose little.
//!
//! Packets that queue in the network delay every call by more than a pause would. So the pauses also grow with the servers' round trips.

use std::time::{Duration, Instant};

use deputy_shard::ConnId;
use rustc_hash::FxHashSet;

/// With this much queued, waiting would spare no packet.
pub(super) const FULL_BYTES: usize = 48 << 10;
/// The pauses go by the work of the last such time.
const WINDOW: Duration = Duration::from_millis(250);
/// With fewer mounts at work there are no pauses.
const CROWD: usize = 32;
/// A beat that takes longer to go round a trunk has queued on its way.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(4);
/// The pause of queries and answers, however long that has been.
const LONGEST_WHEN_QUEUED: Duration = Duration::from_millis(5);
const LONGEST: Pauses = Pauses {
    turn: Duration::from_micros(500),
    query: Duration::from_millis(2),
    answer: Duration::ZERO,
    trunk: Duration::from_millis(16),
    mount: Duration::from_millis(32),
    linger: Duration::ZERO,
};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Pauses {
    /// Between two turns of the worker. A query and its answer pass through four, and the pause spares only wake-ups.
    pub(super) turn: Duration,
    /// Between two writes of a home to one trunk, even of frames that a call waits for. Their answers come back as they went, in bunches.
    pub(super) query: Duration,
    /// The same at the trunk's far end.
    pub(super) answer: Duration,
    /// Between two writes of frames that can wait.
    pub(super) trunk: Duration,
    pub(super) mount: Duration,
    /// A frame for a mount that can wait does so for at least this long, since the answer to a query is probably on its way.
    pub(super) linger: Duration,
}

/// The mounts whose work passes through one worker's trunks.
pub(super) struct Crowd {
    since: Instant,
    mounts: FxHashSet<ConnId>,
    frames: u32,
    pauses: Pauses,
}

impl Crowd {
    pub(super) fn new(now: Instant) -> Crowd {
        Crowd { since: now, mounts: FxHashSet::default(), frames: 0, pauses: Pauses::default() }
    }

    pub(super) fn pauses(&self) -> Pauses {
        self.pauses
    }

    /// Renewals are no work.
    pub(super) fn on_work(&mut self, mount: ConnId) {
        self.mounts.insert(mount);
        self.frames = self.frames.saturating_add(1);
    }

    pub(super) fn on_turn(&mut self, now: Instant, round_trip: impl FnOnce() -> Duration) {
        let elapsed = now.duration_since(self.since);
        if elapsed < WINDOW {
            return;
        }
        let (interval, queued) = match self.mounts.len() {
            mounts @ CROWD.. => {
                (elapsed * mounts as u32 / self.frames, round_trip().saturating_sub(USUAL_ROUND_TRIP))
            }
            _ => (Duration::ZERO, Duration::ZERO),
        };
        // A beat itself waits for such a pause, so that must be well under the delay that causes it.
        let answer = LONGEST_WHEN_QUEUED.min(queued / 3);
        self.pauses = Pauses {
            turn: LONGEST.turn.min(interval / 16),
            query: LONGEST.query.min(interval / 16).max(answer),
            answer,
            trunk: LONGEST.trunk.min((interval / 4).max(2 * queued)),
            mount: LONGEST.mount.min((interval * 3 / 4).max(4 * queued)),
            linger: LONGEST.mount.min(2 * queued),
        };
        (self.since, self.frames) = (now, 0);
        self.mounts.clear();
    }
}

/// For one connection.
#[derive(Default)]
pub(super) struct Gathering {
    written_at: Option<Instant>,
    due: Option<Instant>,
}

impl Gathering {
    /// A frame has been queued that can wait until `pause` after the last write.
    pub(super) fn on_queued(&mut self, now: Instant, pause: Duration) {
        self.on_lingering(now, pause, Duration::ZERO);
    }

    /// The same, for one that can also wait for `linger` from now on.
    pub(super) fn on_lingering(&mut self, now: Instant, pause: Duration, linger: Duration) {
        let due = self.written_at.map_or(now, |at| at + pause).max(now + linger);
        self.due = Some(self.due.map_or(due, |other| other.min(due)));
    }

    /// A frame has been queued that leaves in this turn.
    pub(super) fn hurry(&mut self, now: Instant) {
        self.on_queued(now, Duration::ZERO);
    }

    pub(super) fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Whether frames are due. If so, they must be written now.
    pub(super) fn take_due(&mut self, now: Instant) -> bool {
        let is_due = self.due.take_if(|due| *due <= now).is_some();
        self.written_at = is_due.then_some(now).or(self.written_at);
        is_due
    }

    /// The same, but also true if none is waiting. Writing nothing costs nothing.
    pub(super) fn may_write(&mut self, now: Instant) -> bool {
        self.take_due(now) || self.due.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_can_wait_leaves_a_pause_after_the_last_write_or_with_an_urgent_one() {
        let (mut gathering, start) = (Gathering::default(), Instant::now());
        let (at, pause) = (|millis| start + Duration::from_millis(millis), Duration::from_millis(10));
        let queued_at = |gathering: &mut Gathering, millis| {
            gathering.on_queued(at(millis), pause);
            gathering.take_due(at(millis))
        };
        assert_eq!(
            [0, 3, 9, 10, 30, 31].map(|it| queued_at(&mut gathering, it)),
            [true, false, false, true, true, false]
        );
        assert_eq!((gathering.may_write(at(32)), gathering.due()), (false, Some(at(40))));
        gathering.hurry(at(33));
        assert_eq!((gathering.take_due(at(33)), gathering.due()), (true, None));
        gathering.on_lingering(at(90), pause, pause);
        assert_eq!(gathering.due(), Some(at(100)));
    }

    #[test]
    fn only_a_crowd_at_work_has_pauses_which_are_shorter_if_its_mounts_come_back_sooner() {
        let mut crowd = Crowd::new(Instant::now());
        let mut pauses_after = |mounts: u64, frames: u64| {
            (0..mounts * frames).for_each(|nth| crowd.on_work(ConnId(nth % mounts)));
            crowd.on_turn(crowd.since + WINDOW, || USUAL_ROUND_TRIP);
            crowd.pauses()
        };
        assert_eq!([pauses_after(250, 2), pauses_after(8, 2)], [LONGEST, Pauses::default()]);
        assert_eq!(pauses_after(250, 125).mount, Duration::from_micros(1500));
    }

    #[test]
    fn the_pauses_of_a_crowd_grow_with_a_queue_in_the_network_up_to_a_limit() {
        let mut crowd = Crowd::new(Instant::now());
        let mut pauses_after = |mounts: u64, queued_ms| {
            (0..mounts * 125).for_each(|nth| crowd.on_work(ConnId(nth % mounts)));
            crowd.on_turn(crowd.since + WINDOW, || USUAL_ROUND_TRIP + Duration::from_millis(queued_ms));
            let Pauses { query, answer, trunk, mount, linger, .. } = crowd.pauses();
            [query, answer, trunk, mount, linger].map(|it| it.as_millis())
        };
        assert_eq!(pauses_after(250, 6), [2, 2, 12, 24, 12]);
        assert_eq!(pauses_after(250, 5000), [5, 5, 16, 32, 32]);
        assert_eq!(pauses_after(8, 5000), [0; 5]);
    }
}
