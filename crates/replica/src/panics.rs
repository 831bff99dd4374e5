//! A committed entry is applied by every replica, and again at each start. So a panic there must not end the process.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would now be caught by [`contain`].
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// An error has the panic's message. Whatever `work` was changing must then be thrown away.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    IS_CONTAINED.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(false);
    outcome.map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        format!("it panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or_default())
    })
}
