//! The end of a mount: take no more calls, save what is pending, give the rights back.

use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use deputy_client::{CallId, Caller, FsError, Operation, op};

use super::host::Mount;

/// The kernel numbers its requests from 2.
const OWN_CALL: CallId = CallId(0);
/// It uses only even numbers.
const END_OF_CLAIM: CallId = CallId(3);
/// For a goodbye that only spares others the recall timeout. No `stat` recalls names, so one that ends those is worth more.
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct Departure {
    fs: &'static Mount,
    save_timeout: Duration,
    outcome: OnceLock<Result<(), String>>,
    tidy_up: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Departure {
    pub(crate) fn new(fs: &'static Mount, save_timeout: Duration) -> Departure {
        Departure { fs, save_timeout, outcome: OnceLock::new(), tidy_up: OnceLock::new() }
    }

    /// Has `umount` wait for `tidy_up` too.
    pub(crate) fn before_umount_returns(&self, tidy_up: impl Fn() + Send + Sync + 'static) {
        self.tidy_up.get_or_init(|| Box::new(tidy_up));
    }

    /// The main thread reports the outcome.
    pub(super) fn unmounted(&self) {
        let _ = self.leave();
        self.tidy_up.get().into_iter().for_each(|tidy_up| tidy_up());
    }

    /// Runs once, however many call it. The error says what is lost.
    pub(crate) fn leave(&self) -> Result<(), String> {
        let leave = || {
            let (driver, began) = (&self.fs.host().driver, Instant::now());
            let allowed = if driver.hides_directory_times() { self.save_timeout } else { Duration::ZERO };
            let saved = self.save();
            if self.fs.is_claimed()
                && self.call(
                    op::Unclaim {},
                    END_OF_CLAIM,
                    if saved.is_ok() { self.save_timeout } else { GOODBYE_TIMEOUT },
                ) != Some(Ok(()))
            {
                tracing::warn!(
                    "the servers have not confirmed the end of the claim; the next job here may need --force"
                );
            }
            if !driver.shut_down(allowed.saturating_sub(began.elapsed()).max(GOODBYE_TIMEOUT)) {
                tracing::warn!("not every shard heard goodbye; others may wait out the recall timeout");
            }
            saved
        };
        self.outcome.get_or_init(leave).clone()
    }

    fn save(&self) -> Result<(), String> {
        let timeout = self.save_timeout;
        let began = Instant::now();
        let unsaved = || {
            let counters = self.fs.host().driver.counters();
            format!(
                "{} records and {} bytes were NOT SAVED within {}",
                counters.unsaved_records,
                counters.unsaved_bytes,
                humantime::format_duration(timeout)
            )
        };
        // A call that waits for a right could otherwise succeed after the sync, and never be saved.
        while !self.fs.stop_calls() && began.elapsed() <= timeout {
            thread::sleep(POLL_INTERVAL);
        }
        match self.call(op::SyncAll {}, OWN_CALL, timeout.saturating_sub(began.elapsed())) {
            Some(outcome) => outcome.map_err(|error| error.to_string()),
            None => Err(unsaved()),
        }
    }

    /// `None` if it takes too long.
    fn call(
        &self,
        call: impl Operation<Output = ()>,
        id: CallId,
        timeout: Duration,
    ) -> Option<Result<(), FsError>> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.fs.host().driver.call(id, Caller::default(), call, move |outcome| _ = sender.send(outcome));
        receiver.recv_timeout(timeout).ok()
    }
}
