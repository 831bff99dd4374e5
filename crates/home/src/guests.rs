//! The far end of one trunk. Each of the home's mounts is a *guest* there, which shards take for a connection of its own.
//!
//! A home that is slow or silent must use up none of its mounts' patience. So the shards are told that their routes are slow, until
//! the mounts have had time to find that out and to go elsewhere.

use deputy_proto::{ConnId, Reply, Request, ShardId};
use rustc_hash::FxHashMap;

use crate::trunk::ReplyKind;

/// A beat is late after so many ticks, and that is reported again after as many.
const LATE_TICKS: u32 = 4;
/// A silent home excuses its mounts for so long. That and two patiences fit in a recall timeout, and one patience is enough to leave it.
const EXCUSED_TICKS: u32 = LATE_TICKS;

/// `T` is the server's own name for a guest.
pub struct Guests<T> {
    by_mount: FxHashMap<ConnId, T>,
    ticks_since_beat: u32,
    ticks_since_frame: u32,
}

/// What becomes of a shard's reply to a guest.
#[derive(Debug, PartialEq)]
pub enum Passage {
    Send(ReplyKind),
    /// It is not sent. The shard gets this, as if from the mount.
    Answer(Request),
}

impl Passage {
    pub fn of(shard: ShardId, reply: &Reply) -> Passage {
        Passage::Send(match *reply {
            // A mount reaches any leader through some home.
            Reply::Try { server } => return Passage::Answer(Request::Reached { server }),
            Reply::Renewed { sent, .. } => ReplyKind::Renewed { shard, sent },
            Reply::Recall(_) | Reply::Inquiry(_) => ReplyKind::Recall(shard),
            Reply::Saved { .. }
            | Reply::Crowded
            | Reply::Busy
            | Reply::HandedBack { .. }
            | Reply::Prepared { .. }
            | Reply::Found { .. } => ReplyKind::Progress(shard),
            Reply::Refused(_) => ReplyKind::Other,
            _ => ReplyKind::ForSession(shard),
        })
    }
}

impl<T> Default for Guests<T> {
    fn default() -> Guests<T> {
        Guests { by_mount: FxHashMap::default(), ticks_since_beat: 0, ticks_since_frame: 0 }
    }
}

impl<T: Copy + Ord> Guests<T> {
    pub fn insert(&mut self, mount: ConnId, guest: T) -> Option<T> {
        self.by_mount.insert(mount, guest)
    }

    pub fn get(&self, mount: ConnId) -> Option<T> {
        self.by_mount.get(&mount).copied()
    }

    pub fn remove(&mut self, mount: ConnId) -> Option<T> {
        self.by_mount.remove(&mount)
    }

    pub fn all(&self) -> Vec<T> {
        let mut all = Vec::from_iter(self.by_mount.values().copied());
        all.sort_unstable();
        all
    }

    /// Call for each frame. Returns the guests whose routes are to be reported as slow.
    pub fn on_frame(&mut self, is_beat: bool) -> Vec<T> {
        self.ticks_since_frame = 0;
        let was_late = is_beat && std::mem::take(&mut self.ticks_since_beat) >= LATE_TICKS;
        if was_late { self.all() } else { Vec::new() }
    }

    /// Call every [`TICK`](crate::TICK). Returns the same.
    pub fn tick(&mut self) -> Vec<T> {
        self.ticks_since_beat = self.ticks_since_beat.saturating_add(1);
        self.ticks_since_frame = self.ticks_since_frame.saturating_add(1);
        let is_due = self.ticks_since_frame == EXCUSED_TICKS
            || self.ticks_since_frame < EXCUSED_TICKS && self.ticks_since_beat.is_multiple_of(LATE_TICKS);
        if is_due { self.all() } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which its one guest is reported, if a frame comes before each that `has_frame`, and a beat before each that `has_beat`.
    fn reports(has_frame: fn(u32) -> bool, has_beat: fn(u32) -> bool) -> Vec<u32> {
        let mut guests = Guests::default();
        guests.insert(ConnId(1), ());
        let is_reported = |&tick: &u32| {
            let on_frame = if has_frame(tick) { guests.on_frame(has_beat(tick)) } else { Vec::new() };
            on_frame.len() + guests.tick().len() > 0
        };
        (1..=24).filter(is_reported).collect()
    }

    #[test]
    fn a_silent_home_excuses_its_mounts_for_a_while_and_a_slow_one_for_as_long_as_it_is_heard() {
        assert_eq!(reports(|tick| tick % 2 == 1, |_| true), []);
        assert_eq!(reports(|_| false, |_| false), [4]);
        assert_eq!(reports(|tick| tick == 22, |_| true), [4, 22]);
        assert_eq!(reports(|tick| tick <= 6, |_| false), [4, 8, 9]);
        assert_eq!(reports(|_| true, |_| false), [4, 8, 12, 16, 20, 24]);
    }
}
