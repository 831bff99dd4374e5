//! A lock that every request takes for a moment.

use parking_lot::{Mutex, MutexGuard};

/// Some tens of microseconds, which is what it costs to put a thread to sleep and wake it.
const MAX_SPINS: u32 = 2000;

/// It spins for longer than most. Once one thread sleeps for such a lock, the others soon queue up behind it.
#[derive(Default)]
pub(crate) struct BusyMutex<T>(Mutex<T>);

impl<T> BusyMutex<T> {
    pub(crate) fn new(value: T) -> BusyMutex<T> {
        BusyMutex(Mutex::new(value))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        for _ in 0..MAX_SPINS {
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
            std::hint::spin_loop();
        }
        self.0.lock()
    }
}
