//! The steps by which a disk changes. A test may watch those of its thread, and fail them.

use std::io;
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// A file is about to be made, written, cut, renamed or removed.
    Change,
    /// A file or a directory is about to be synced.
    Sync,
}

#[cfg(not(test))]
pub(super) fn take(_: Step, _: &Path) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
type Watcher = Box<dyn FnMut(Step, &Path) -> io::Result<()>>;

#[cfg(test)]
thread_local! {
    pub(crate) static WATCHER: std::cell::Cell<Option<Watcher>> = const { std::cell::Cell::new(None) };
}

/// The watcher's own steps are not watched.
#[cfg(test)]
pub(super) fn take(step: Step, path: &Path) -> io::Result<()> {
    let Some(mut watcher) = WATCHER.take() else { return Ok(()) };
    let outcome = watcher(step, path);
    WATCHER.set(Some(watcher));
    outcome
}
