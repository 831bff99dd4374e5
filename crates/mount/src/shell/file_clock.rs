//! Keeping the times of this mount's files in order with those of local ones, which `make` compares.
//!
//! The kernel stamps local files from a *file clock* that lags by up to a tick.
//!
//! - From Linux 6.13 it can be pushed. A file whose times have been read gets a precise stamp at its next change, and no file
//!   gets an earlier one after that. So each change here gets the precise time, and is followed by one of a file in memory.
//! - Before, changes here get the tick too: see [`Ticks`].

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use deputy_client::{Call, CallId, Ticks};
use deputy_driver::{Driver, tick};
use deputy_filesystem::AttrReply;
use deputy_kernel_cache::CallKind;
use deputy_proto::Kind;
use futures_timer::Delay;
use rustix::fs::{MemfdFlags, Timespec, Timestamps, UTIME_NOW, fstat, futimens, memfd_create};

/// The first may only bring the file up to the clock, and a tick may fall between two.
const TOUCHES: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_micros(250);

pub(super) enum FileClock {
    Pushed(OwnedFd),
    Followed(Driver),
}

impl FileClock {
    pub(super) fn new(driver: &Driver) -> io::Result<FileClock> {
        let file = memfd_create("file clock", MemfdFlags::CLOEXEC)?;
        // A tick may come by chance, but not each time.
        if (0..8).filter(|_| push(&file)).count() > 4 {
            return Ok(FileClock::Pushed(file));
        }
        driver.stamp_with_ticks();
        Ok(FileClock::Followed(driver.clone()))
    }

    pub(super) fn is_read_by(call: &Call) -> bool {
        CallKind::of(call) == CallKind::Change || matches!(call, Call::Write { .. } | Call::Allocate { .. })
    }

    /// For such a call that has succeeded, before the kernel hears of that.
    pub(super) async fn pass(&self, call: CallId) {
        match self {
            FileClock::Pushed(file) => _ = push(file),
            FileClock::Followed(driver) => {
                let Some(stamp) = driver.with_ticks(|ticks| ticks.take_stamp_ahead(call)) else { return };
                while Ticks::is_worth_waiting_for(stamp, tick()) {
                    Delay::new(LOOK_INTERVAL).await;
                }
            }
        }
    }

    /// Before a getattr is answered. Most are the kernel's own, for a check of permissions.
    pub(super) async fn show(&self, reply: &AttrReply, is_only_checked: impl Future<Output = bool>) {
        if let FileClock::Followed(driver) = self
            && reply.attr.kind == Kind::Dir
            && reply.attr.ctime == tick()
            && driver.with_ticks(|ticks| ticks.is_unshown(reply.ino))
            && !is_only_checked.await
        {
            driver.with_ticks(|ticks| ticks.show(reply.ino));
        }
    }
}

fn nanos(seconds: i64, nanos: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanos)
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
