//! The end of a mount: take no more calls, save what is pending, give the rights back.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use deputy_client::{Call, CallId, Caller, op};

use super::Mount;

/// The kernel numbers its requests from 2.
const OWN_CALL: CallId = CallId(0);
/// Goodbye only spares others the recall timeout, so it is not worth a long wait.
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Departure {
    save_timeout: Duration,
    has_begun: AtomicBool,
    outcome: OnceLock<Result<(), String>>,
}

impl Departure {
    pub(super) fn new(save_timeout: Duration) -> Departure {
        Departure { save_timeout, has_begun: AtomicBool::new(false), outcome: OnceLock::new() }
    }

    /// Closing a file still works, since what was written to it is being saved.
    pub(super) fn refuses(&self, call: &Call) -> bool {
        self.has_begun.load(Ordering::SeqCst) && !matches!(call, Call::Flush { .. } | Call::Unlock { .. })
    }
}

impl Mount {
    /// Runs once, however many call it. The error says what is lost.
    pub(crate) fn leave(&self) -> Result<(), String> {
        let leave = || {
            self.departure.has_begun.store(true, Ordering::SeqCst);
            let saved = self.save();
            if !self.driver.shut_down(GOODBYE_TIMEOUT) {
                tracing::warn!("not every shard heard goodbye; others may wait out the recall timeout");
            }
            saved
        };
        self.departure.outcome.get_or_init(leave).clone()
    }

    fn save(&self) -> Result<(), String> {
        let timeout = self.departure.save_timeout;
        let began = std::time::Instant::now();
        let unsaved = || {
            let counters = self.driver.counters();
            format!(
                "{} records and {} bytes were NOT SAVED within {}",
                counters.unsaved_records,
                counters.unsaved_bytes,
                humantime::format_duration(timeout)
            )
        };
        // A call that waits for a right could otherwise succeed after the sync, and never be saved.
        loop {
            let waiting: Vec<CallId> = self.calls.lock().keys().copied().collect();
            if waiting.is_empty() || began.elapsed() > timeout {
                break;
            }
            waiting.into_iter().for_each(|id| self.driver.interrupt(id));
            thread::sleep(POLL_INTERVAL);
        }
        let (sender, receiver) = mpsc::sync_channel(1);
        self.driver
            .call(OWN_CALL, Caller::default(), op::SyncAll {}, move |outcome| _ = sender.send(outcome));
        match receiver.recv_timeout(timeout.saturating_sub(began.elapsed())) {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => Err(unsaved()),
        }
    }
}
