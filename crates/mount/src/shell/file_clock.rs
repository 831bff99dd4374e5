//! Keeping the times of this mount's files in order with those of local ones, which `make` compares.
//!
//! A change here is stamped with the precise time, so it never looks older than an earlier local one. But the kernel stamps local
//! files from a clock that lags by up to a tick. So that *file clock* must pass our stamp before the program goes on:
//!
//! - From Linux 6.13 it can be pushed. A file whose times have been read gets a precise stamp at its next change, and no file
//!   gets an earlier one after that. So each change here is followed by one of a file in memory.
//! - Before, it can only be waited for. That is too slow for each change, so a `close` waits, and a change of times by path.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use deputy_client::{Call, Done, Handle, SetTime};
use deputy_proto::{Ino, Timestamp};
use futures_timer::Delay;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{MemfdFlags, Timespec, Timestamps, UTIME_NOW, fstat, futimens, memfd_create};
use rustix::time::{ClockId, clock_gettime};

/// The first may only bring the file up to the clock, and a tick may fall between two.
const TOUCHES: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_micros(250);
/// Two of the longest ticks. A stamp that is further ahead was made before the clock was set back.
const LONGEST_LAG_NANOS: i64 = 20_000_000;

pub(super) enum FileClock {
    Pushed(OwnedFd),
    Awaited(Mutex<Stamps>),
}

#[derive(Default)]
pub(super) struct Stamps {
    open: FxHashMap<Handle, Ino>,
    /// The files whose mtimes the clock may not have passed.
    ahead: FxHashMap<Ino, Timestamp>,
}

/// What a call has to do with files' times.
#[derive(Clone, Copy)]
pub(super) enum Bearing {
    None,
    /// It stamps only directories, or a ctime.
    Changes,
    Opens,
    Creates,
    Writes(Handle),
    /// It sets an mtime to the present, with no descriptor.
    Touches,
    SetsMtime(Ino),
    Closes(Handle),
}

impl Bearing {
    pub(super) fn of(call: &Call) -> Bearing {
        match *call {
            Call::Open { .. } => Bearing::Opens,
            Call::Create { .. } => Bearing::Creates,
            Call::Write { handle, .. } | Call::Allocate { handle, .. } | Call::Share { to: handle, .. } => {
                Bearing::Writes(handle)
            }
            Call::SetAttr { ino, handle, ref set } => match (set.mtime, set.size, handle) {
                (Some(SetTime::At(_)), ..) => Bearing::SetsMtime(ino),
                (None, None, _) => Bearing::Changes,
                (.., Some(handle)) => Bearing::Writes(handle),
                (.., None) => Bearing::Touches,
            },
            Call::Make { .. }
            | Call::Link { .. }
            | Call::Unlink { .. }
            | Call::Rmdir { .. }
            | Call::Rename { .. }
            | Call::ChangeXattr { .. } => Bearing::Changes,
            Call::Flush { handle } => Bearing::Closes(handle),
            _ => Bearing::None,
        }
    }
}

impl FileClock {
    pub(super) fn new() -> io::Result<FileClock> {
        let file = memfd_create("file clock", MemfdFlags::CLOEXEC)?;
        // A tick may come by chance, but not each time.
        let can_be_pushed = (0..8).filter(|_| push(&file)).count() > 4;
        Ok(if can_be_pushed { FileClock::Pushed(file) } else { FileClock::Awaited(Mutex::default()) })
    }

    /// For a call that has succeeded, before the kernel hears of that.
    pub(super) async fn follow(&self, call: Bearing, done: &Done) {
        match (self, call) {
            (_, Bearing::None) | (FileClock::Pushed(_), Bearing::Opens | Bearing::Closes(_)) => {}
            (FileClock::Pushed(file), _) => _ = push(file),
            (FileClock::Awaited(stamps), _) => {
                let Some(stamp) = stamps.lock().note(call, done) else { return };
                while is_ahead(stamp) {
                    Delay::new(LOOK_INTERVAL).await;
                }
            }
        }
    }

    pub(super) fn close(&self, handle: Handle) {
        if let FileClock::Awaited(stamps) = self {
            stamps.lock().open.remove(&handle);
        }
    }
}

impl Stamps {
    /// Returns the stamp to wait for, if any.
    fn note(&mut self, call: Bearing, done: &Done) -> Option<Timestamp> {
        let (ino, mtime) = match (call, done) {
            (_, Done::Opened(opened)) => return self.open.insert(opened.handle, opened.stat.ino).and(None),
            (_, Done::Created(created)) => {
                self.open.insert(created.handle, created.found.stat.ino);
                (created.found.stat.ino, created.found.stat.attr.mtime)
            }
            (Bearing::Writes(handle), _) => (*self.open.get(&handle)?, deputy_driver::now().wall),
            (Bearing::Touches, _) => return Some(deputy_driver::now().wall),
            (Bearing::SetsMtime(ino), _) => return self.ahead.remove(&ino).and(None),
            (Bearing::Closes(handle), _) => return self.ahead.get(self.open.get(&handle)?).copied(),
            _ => return None,
        };
        self.ahead.retain(|_, stamp| is_ahead(*stamp));
        self.ahead.insert(ino, mtime);
        None
    }
}

fn nanos(seconds: i64, nanos: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanos)
}

fn is_ahead(stamp: Timestamp) -> bool {
    let tick = clock_gettime(ClockId::RealtimeCoarse);
    (1..=LONGEST_LAG_NANOS).contains(&stamp.0.saturating_sub(nanos(tick.tv_sec, tick.tv_nsec)))
}

/// Returns whether the file clock has reached the present.
fn push(file: &OwnedFd) -> bool {
    const NOW: Timespec = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let present = deputy_driver::now().wall;
    let touch = || {
        futimens(file, &Timestamps { last_access: NOW, last_modification: NOW }).and_then(|()| fstat(file))
    };
    (0..TOUCHES)
        .any(|_| touch().is_ok_and(|it| nanos(it.st_ctime, it.st_ctime_nsec.cast_signed()) >= present.0))
}
