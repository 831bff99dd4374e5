//! The time that replicas go by.

use std::sync::LazyLock;
use std::time::Duration;

use deputy_proto::Instant;
use rustix::time::{ClockId, clock_gettime};

/// It runs on while the machine is suspended, so that a store lease ends meanwhile.
pub fn now() -> Instant {
    static ORIGIN: LazyLock<Duration> = LazyLock::new(since_boot);
    let origin = *ORIGIN;
    Instant::default() + since_boot().saturating_sub(origin)
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the boot clock is not negative")
}
