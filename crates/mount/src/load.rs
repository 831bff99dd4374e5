//! How busy the mount's cores and the connection are.

use std::cell::Cell;
use std::fs;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity};

/// How long a thread goes by one look at the cores. The kernel counts their idle time in hundredths of a second.
const LOOK_INTERVAL: Duration = Duration::from_millis(40);
/// About as long as a program takes between two requests when its core has to be woken.
const MAX_SPIN: Duration = Duration::from_micros(100);

/// Waking an idle core costs several requests' time, and is worth spinning or moving to avoid. With no core idle there is
/// nothing to avoid, and either only takes time from others.
pub(crate) fn has_idle_cores() -> bool {
    static LATEST: Mutex<Option<Look>> = Mutex::new(None);
    thread_local!(static KNOWN: Cell<Option<Look>> = const { Cell::new(None) });
    let is_old = |look: Option<Look>| look.is_none_or(|look| look.at.elapsed() >= LOOK_INTERVAL);
    if is_old(KNOWN.get())
        && let Some(mut latest) = LATEST.try_lock()
    {
        if is_old(*latest) {
            *latest = Some(Look::after(*latest));
        }
        KNOWN.set(*latest);
    }
    KNOWN.get().is_some_and(|look| look.has_idle_cores)
}

#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    idle_time: Duration,
    has_idle_cores: bool,
}

impl Look {
    fn after(last: Option<Look>) -> Look {
        // The first thread's, since the reader may be bound to one.
        let cores = sched_getaffinity(Some(getpid())).unwrap_or_default();
        let (at, idle_time) =
            (Instant::now(), idle_time(&fs::read_to_string("/proc/stat").unwrap_or_default(), &cores));
        let has_idle_cores =
            last.is_none_or(|last| idle_time.saturating_sub(last.idle_time) >= (at - last.at) / 2);
        Look { at, idle_time, has_idle_cores }
    }
}

/// For how long `cores` have been idle or waiting for a disk, together.
fn idle_time(stat: &str, cores: &CpuSet) -> Duration {
    let ticks = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        words.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        words.skip(3).take(2).map(|word| word.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    Duration::from_millis(stat.lines().filter_map(ticks).sum::<u64>() * 1000 / procfs::ticks_per_second())
}

pub(crate) fn has_requests(device: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// Asks until `look` finds something, but only for a moment, and only once if no core is idle.
pub(crate) fn spin<T>(look: impl FnMut() -> Option<T>) -> Option<T> {
    spin_for(MAX_SPIN, look)
}

pub(crate) fn spin_for<T>(limit: Duration, mut look: impl FnMut() -> Option<T>) -> Option<T> {
    if let found @ Some(_) = look() {
        return found;
    }
    let end = has_idle_cores().then(|| Instant::now() + limit)?;
    while Instant::now() < end {
        (0..8).for_each(|_| std::hint::spin_loop());
        if let found @ Some(_) = look() {
            return found;
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_time_of_the_mounts_own_cores_counts() {
        let mut cores = CpuSet::new();
        [0, 3].into_iter().for_each(|core| cores.set(core));
        let stat = "cpu  0 3 3 700 70 0\ncpu0 1 1 1 100 10 0\ncpu1 1 1 1 200 20 0\ncpu3 1 1 1 400 40 0\nintr 0 1 2 3 4 5\n";
        assert_eq!(idle_time(stat, &cores), Duration::from_millis(5500));
    }
}
