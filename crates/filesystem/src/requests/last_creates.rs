//! The creates that succeed while the mount leaves.
//!
//! The kernel asks for a new file's attributes before its `open` returns. Refused those, it would fail a call that has had its effect.

use std::time::Duration;

use deputy_client::Call;
use deputy_proto::{Ino, Instant};

use crate::busy_mutex::BusyMutex;

/// For the caller to get a processor, and ask.
const PATIENCE: Duration = Duration::from_secs(2);
/// For the answer to go out.
const ANSWER_TIME: Duration = Duration::from_millis(250);

/// Each new file, and until when the mount stays for it.
#[derive(Default)]
pub(super) struct LastCreates(BusyMutex<Vec<(Ino, Instant)>>);

impl LastCreates {
    pub(super) fn add(&self, now: Instant, ino: Ino) {
        self.0.lock().push((ino, now + PATIENCE));
    }

    /// Whether `call` may be the rest of such an `open`.
    pub(super) fn admits(&self, now: Instant, call: &Call) -> bool {
        let mut files = self.0.lock();
        let file = files.iter_mut().find(|(file, _)| matches!(call, Call::GetAttr { ino } if ino == file));
        file.map(|(_, until)| *until = (*until).min(now + ANSWER_TIME)).is_some()
    }

    pub(super) fn are_over(&self, now: Instant) -> bool {
        self.0.lock().iter().all(|&(_, until)| until <= now)
    }
}
