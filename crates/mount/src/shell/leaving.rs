//! The end of a mount: take no more calls, save what is pending, give the rights back.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use deputy_client::{CallId, Caller, FsError, Operation, op};

use super::creates::Creates;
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
    pub(super) creates: Creates,
    is_unmounted: AtomicBool,
    outcome: OnceLock<Result<(), String>>,
    tidy_up: OnceLock<Box<dyn Fn() + Send + Sync>>,
    abort: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Departure {
    pub(crate) fn new(fs: &'static Mount, save_timeout: Duration) -> Departure {
        let (creates, is_unmounted, outcome, tidy_up, abort) = Default::default();
        Departure { fs, save_timeout, creates, is_unmounted, outcome, tidy_up, abort }
    }

    /// Has `umount` wait for `tidy_up` too.
    pub(crate) fn before_umount_returns(&self, tidy_up: impl Fn() + Send + Sync + 'static) {
        self.tidy_up.get_or_init(|| Box::new(tidy_up));
    }

    /// Has the connection ended by `abort` before the claim is.
    pub(crate) fn before_end_of_claim(&self, abort: impl Fn() + Send + Sync + 'static) {
        self.abort.get_or_init(|| Box::new(abort));
    }

    /// The main thread reports the outcome.
    pub(super) fn unmounted(&self) {
        self.is_unmounted.store(true, SeqCst);
        let _ = self.leave();
        self.tidy_up.get().into_iter().for_each(|tidy_up| tidy_up());
    }

    /// Runs once, however many call it. The error says what is lost.
    pub(crate) fn leave(&self) -> Result<(), String> {
        let leave = || {
            let (driver, began) = (&self.fs.host().driver, Instant::now());
            let allowed = if driver.hides_directory_times() { self.save_timeout } else { Duration::ZERO };
            let saved = self.save();
            if let Some(abort) = self.abort.get() {
                self.await_creates(began);
                self.empty_kernels_cache();
                abort();
            }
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
            self.await_creates(began);
            saved
        };
        self.outcome.get_or_init(leave).clone()
    }

    fn await_creates(&self, began: Instant) {
        while !self.creates.are_over()
            && !self.is_unmounted.load(SeqCst)
            && began.elapsed() <= self.save_timeout
        {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// A container may outlive the claim, and the kernel would go on answering it even after an abort. No name is found
    /// without its directory's attributes.
    fn empty_kernels_cache(&self) {
        let (fs, (sender, emptied)) = (self.fs, mpsc::sync_channel(1));
        let empty = move || {
            fs.host().invalidate_all(&fs.claimed_nodes());
            sender.send(())
        };
        // A program can keep a page locked for as long as it likes.
        if thread::Builder::new().name("invalidate".into()).spawn(empty).is_err()
            || emptied.recv_timeout(self.save_timeout).is_err()
        {
            tracing::warn!(
                "the kernel may go on showing parts of the job's directory to those who are still in it"
            );
        }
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
