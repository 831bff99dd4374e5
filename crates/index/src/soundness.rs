//! Whether a shared pack may take the place of an upload.
//!
//! A pack can rot while a listing shows it unchanged. So it counts only for a few minutes after a server has read and checked all
//! of it, and only while roll calls show the stamp that it had then. A question has it read again well before that time is up.
//! So packs in steady use keep nobody waiting, and what is read depends on those packs, not on how many ask.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Instant, PackId, PackStamp, SHARING_WINDOW, SoundRead, Whereabouts};

/// From the start of a read. The rest of the window is for a result that is an earlier leader's: no read takes over a minute.
const TRUSTED_FOR: Duration = SHARING_WINDOW.saturating_sub(Duration::from_secs(60));
/// A question has it read again once the next might come too late: if twice the longest pause between questions would leave less than this.
const TIME_TO_READ: Duration = Duration::from_secs(25);
const EARLIEST_REREAD: Duration = Duration::from_secs(120);
/// For so long writers are told to wait for a read, or for any of those before it in the queue. Then they upload.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// After a read that the store has not answered.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// Each holds its pack in the server's memory.
const MAX_REREADS: usize = 16;
const MAX_REREAD_BYTES: u64 = 32 << 20;
/// Those that other servers make don't count there, but here.
const MAX_ERRANDS: usize = 32;

#[derive(Default)]
pub(crate) struct Soundness {
    /// The latest that found it sound.
    last_read: Option<Read>,
    /// The number of the latest roll call that has found it, and what that showed.
    listed: Option<(u64, PackStamp)>,
    next_read: NextRead,
    /// Since when writers have been told to wait.
    awaited_since: Option<Instant>,
    asked_at: Option<Instant>,
    /// Between two questions, since the last read.
    longest_pause: Duration,
}

#[derive(Clone, Copy)]
struct Read {
    began: Instant,
    /// An inherited read began so long before that, which may be before this server's clock did.
    earlier: Duration,
    /// What had been listed before that.
    stamp: PackStamp,
}

impl Read {
    fn age(self, now: Instant) -> Duration {
        now.since(self.began).saturating_add(self.earlier)
    }
}

#[derive(Default)]
enum NextRead {
    #[default]
    Unasked,
    Queued(Haste),
    UnderWay(Read),
    Failed {
        at: Instant,
    },
}

/// Whether writers wait for a read.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Haste {
    Ahead,
    Awaited,
}

impl Soundness {
    /// For a pack that a server `began` to copy then. The `stamp` that it saw afterwards is as good as a roll call with this `number`.
    pub(crate) fn of_written(began: Instant, number: u64, stamp: PackStamp) -> Soundness {
        Soundness {
            last_read: Some(Read { began, earlier: Duration::ZERO, stamp }),
            listed: Some((number, stamp)),
            ..Soundness::default()
        }
    }

    /// An earlier leader's `read`, whose age is counted back from `at`, is as good as this leader's. The younger is kept.
    pub(crate) fn inherit(&mut self, at: Instant, read: SoundRead) {
        if self.last_read.is_none_or(|it| read.age < it.age(at)) {
            self.last_read = Some(Read { began: at, earlier: read.age, stamp: read.stamp });
            // The next question decides anew.
            if self.is_queued() {
                (self.next_read, self.awaited_since) = (NextRead::Unasked, None);
            }
        }
    }

    /// The last that found this `pack` sound, if it still counts.
    pub(crate) fn last_read(&self, now: Instant, pack: PackId) -> Option<SoundRead> {
        let read = self.last_read.map(|it| SoundRead { pack, stamp: it.stamp, age: it.age(now) });
        read.filter(|it| it.age < TRUSTED_FOR)
    }

    pub(crate) fn on_present(&mut self, number: u64, stamp: PackStamp) {
        self.listed = self.listed.filter(|&(latest, _)| latest > number).or(Some((number, stamp)));
    }

    /// What the `question` with that number is told, unless it may be sent to the pack. Calls `queue` if that is to be read.
    pub(crate) fn objection(
        &mut self,
        now: Instant,
        question: u64,
        queue: impl FnOnce(Haste),
    ) -> Option<Whereabouts> {
        let Some((_, stamp)) = self.listed.filter(|&(number, _)| number > question) else {
            return Some(Whereabouts::Coming);
        };
        let pause = self.asked_at.replace(now).map(|at| now.since(at));
        // The age of an inherited read is no pause. Half of all packs in use would be read again right after each election.
        let pause = pause.or(self.last_read.map(|it| now.since(it.began))).unwrap_or_default();
        self.longest_pause = self.longest_pause.max(pause);
        let due_after = (TRUSTED_FOR - TIME_TO_READ).saturating_sub(self.longest_pause.saturating_mul(2));
        let read = self.last_read.filter(|it| it.stamp == stamp || probe::planted(Bug::IgnoreRollCall));
        let is_read_within =
            |limit| read.is_some_and(|it| it.age(now) < limit || probe::planted(Bug::TrustOldRead));
        let haste = if is_read_within(TRUSTED_FOR) { Haste::Ahead } else { Haste::Awaited };
        let may_queue = match self.next_read {
            NextRead::Unasked => true,
            NextRead::Queued(before) => before < haste,
            NextRead::UnderWay(_) => false,
            NextRead::Failed { at } => now.since(at) >= RETRY_AFTER,
        };
        if may_queue && !is_read_within(due_after.max(EARLIEST_REREAD)) {
            self.next_read = NextRead::Queued(haste);
            queue(haste);
        }
        if haste == Haste::Ahead {
            return None;
        }
        let is_worth_waiting = now.since(*self.awaited_since.get_or_insert(now)) < MAX_WAIT
            && !matches!(self.next_read, NextRead::Failed { .. });
        Some(if is_worth_waiting { Whereabouts::Coming } else { Whereabouts::Unknown })
    }

    /// The reads before this pack's are getting on. Uploads in their place would only take the store from them.
    pub(crate) fn on_queue_moved(&mut self) {
        self.awaited_since.take_if(|_| matches!(self.next_read, NextRead::Queued(_)));
    }

    pub(crate) fn is_queued(&self) -> bool {
        matches!(self.next_read, NextRead::Queued(_))
    }

    /// A checkup begins, for any reason.
    pub(crate) fn on_reading(&mut self, now: Instant) {
        if let Some((_, stamp)) = self.listed.filter(|_| !matches!(self.next_read, NextRead::UnderWay(_))) {
            self.next_read = NextRead::UnderWay(Read { began: now, earlier: Duration::ZERO, stamp });
        }
    }

    /// Returns how long it took.
    pub(crate) fn on_read(&mut self, now: Instant, is_sound: bool) -> Option<Duration> {
        let NextRead::UnderWay(read) = self.next_read else { return None };
        if is_sound {
            probe::reached("read a shared pack again");
            (self.last_read, self.next_read, self.awaited_since) = (Some(read), NextRead::Unasked, None);
            self.longest_pause = Duration::ZERO;
        } else {
            self.next_read = NextRead::Failed { at: now };
        }
        Some(read.age(now))
    }
}

/// The reads that questions have asked for.
#[derive(Default)]
pub(crate) struct Rereads {
    /// Those that writers wait for go first. A pack is queued again only if it has become one of those, or a read has been inherited.
    awaited: VecDeque<PackId>,
    ahead: VecDeque<PackId>,
    /// With their sizes.
    under_way: BTreeMap<PackId, u64>,
    errands: BTreeSet<PackId>,
    /// When the packs in the queue were last told that it moves.
    moved_at: Instant,
}

impl Rereads {
    pub(crate) fn queue(&mut self, pack: PackId, haste: Haste) {
        if haste == Haste::Awaited { &mut self.awaited } else { &mut self.ahead }.push_back(pack);
    }

    /// A read has found its pack sound. Returns the packs to tell of that, which is none if they were told within a second.
    pub(crate) fn on_progress(&mut self, now: Instant) -> Vec<PackId> {
        if now.since(self.moved_at) < Duration::from_secs(1) {
            return Vec::new();
        }
        self.moved_at = now;
        self.awaited.iter().copied().collect()
    }

    pub(crate) fn under_way_count(&self) -> usize {
        self.under_way.len() + self.errands.len()
    }

    pub(crate) fn queued_count(&self) -> usize {
        self.awaited.len() + self.ahead.len()
    }

    /// The next to read, if there is room. `size` has none for a pack that no longer needs it.
    pub(crate) fn start(&mut self, size: impl Fn(PackId) -> Option<u64>) -> Option<PackId> {
        while self.errands.len() < MAX_ERRANDS
            && self.under_way.len() < MAX_REREADS
            && self.under_way.values().sum::<u64>() < MAX_REREAD_BYTES
        {
            let pack = self.awaited.pop_front().or_else(|| self.ahead.pop_front())?;
            if let Some(bytes) = size(pack) {
                self.under_way.insert(pack, bytes);
                return Some(pack);
            }
        }
        None
    }

    /// Another server makes the read that has just been started.
    pub(crate) fn on_errand(&mut self, pack: PackId) {
        self.under_way.remove(&pack);
        self.errands.insert(pack);
    }

    pub(crate) fn on_checked(&mut self, pack: PackId) {
        self.errands.remove(&pack);
        self.under_way.remove(&pack);
    }
}
