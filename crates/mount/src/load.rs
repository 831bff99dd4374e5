//! How busy the machine and the connection are.

use std::cell::Cell;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use procfs::{Current, LoadAverage};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// How long a thread goes by one look at the machine.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// About as long as a program takes between two requests when its core has to be woken.
const MAX_SPIN: Duration = Duration::from_micros(100);

/// Waking an idle core costs several requests' time, and is worth spinning or moving to avoid. With no core idle there is
/// nothing to avoid, and either only takes time from others.
#[allow(unsafe_code)]
pub(crate) fn has_idle_cores() -> bool {
    /// The reader, a program, and whatever is passing through.
    const OURS: i64 = 3;
    thread_local!(static LAST_LOOK: Cell<Option<(Instant, bool)>> = const { Cell::new(None) });
    if let Some((_, answer)) = LAST_LOOK.get().filter(|(then, _)| then.elapsed() < LOOK_INTERVAL) {
        return answer;
    }
    // SAFETY: no memory is passed.
    let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
    let answer = LoadAverage::current().is_ok_and(|load| i64::from(load.cur) <= cores + OURS);
    LAST_LOOK.set(Some((Instant::now(), answer)));
    answer
}

pub(crate) fn has_requests(device: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// Asks until `look` finds something, but only for a moment, and only once if no core is idle.
pub(crate) fn spin<T>(mut look: impl FnMut() -> Option<T>) -> Option<T> {
    if let found @ Some(_) = look() {
        return found;
    }
    let end = has_idle_cores().then(|| Instant::now() + MAX_SPIN)?;
    while Instant::now() < end {
        (0..8).for_each(|_| std::hint::spin_loop());
        if let found @ Some(_) = look() {
            return found;
        }
    }
    None
}
