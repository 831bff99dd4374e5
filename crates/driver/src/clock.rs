//! The clocks that cores are told. Reading them makes no system call.

use deputy_client::Now;
use deputy_proto::{Instant, Timestamp};
use rustix::time::{ClockId, clock_gettime};

/// The time now. Leases run on the boot clock, since the monotonic one stops while a machine sleeps
/// and would let a client wake up trusting rights that ran out long ago.
pub fn now() -> Now {
    Now {
        instant: Instant(nanos(ClockId::Boottime).cast_unsigned()),
        wall: Timestamp(nanos(ClockId::Realtime)),
    }
}

fn nanos(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec)
}
