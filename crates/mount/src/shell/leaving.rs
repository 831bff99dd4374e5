//! The end of a mount: take no more calls, save what is pending, give the rights back.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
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
/// How soon a wait for the servers ends once nobody wants its outcome.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Departure {
    fs: &'static Mount,
    save_timeout: Duration,
    pub(super) creates: Creates,
    is_unmounted: AtomicBool,
    /// It is set once this no longer tries.
    has_ended_claim: OnceLock<bool>,
    claimant: OnceLock<&'static Departure>,
    outcome: OnceLock<Result<(), String>>,
    tidy_up: OnceLock<Box<dyn Fn() + Send + Sync>>,
    abort: OnceLock<Box<dyn Fn() + Send + Sync>>,
    is_awaited: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl Departure {
    pub(crate) fn new(fs: &'static Mount, save_timeout: Duration) -> Departure {
        let (creates, is_unmounted, has_ended_claim, claimant, outcome, tidy_up, abort, is_awaited) =
            Default::default();
        Departure {
            fs,
            save_timeout,
            creates,
            is_unmounted,
            has_ended_claim,
            claimant,
            outcome,
            tidy_up,
            abort,
            is_awaited,
        }
    }

    /// Has `umount` wait for `tidy_up` too.
    pub(crate) fn before_umount_returns(&self, tidy_up: impl Fn() + Send + Sync + 'static) {
        self.tidy_up.get_or_init(|| Box::new(tidy_up));
    }

    /// Has the connection ended by `abort` before the claim is.
    pub(crate) fn before_end_of_claim(&self, abort: impl Fn() + Send + Sync + 'static) {
        self.abort.get_or_init(|| Box::new(abort));
    }

    /// Once all is saved, the end of the claim waits for the servers for as long as `is_awaited`.
    pub(crate) fn await_end_of_claim_while(&self, is_awaited: impl Fn() -> bool + Send + Sync + 'static) {
        self.is_awaited.get_or_init(|| Box::new(is_awaited));
    }

    /// For a job's other connection, once `claimant` is sure to leave too. The end of the claim may recall a right from this one, so
    /// this says goodbye only afterwards: a goodbye that is not heard would keep that right for all of the recall timeout.
    pub(crate) fn outlast_claim_of(&self, claimant: &'static Departure) {
        self.claimant.get_or_init(|| claimant);
    }

    /// Whether the servers have confirmed the end of the claim.
    pub(crate) fn has_ended_claim(&self) -> bool {
        self.has_ended_claim.get() == Some(&true)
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
            if self.fs.is_claimed() && !self.end_claim(saved.is_ok()) {
                tracing::warn!(
                    "the servers have not confirmed the end of the claim; the next job here may need --force"
                );
            }
            self.claimant.get().into_iter().for_each(|it| _ = it.has_ended_claim.wait());
            if !driver.shut_down(allowed.saturating_sub(began.elapsed()).max(GOODBYE_TIMEOUT)) {
                // Nothing is lost, and a slow machine is cause enough. So it is kept out of a job's standard error.
                tracing::info!("not every shard heard goodbye; others may wait out the recall timeout");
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
        match self.call(op::SyncAll {}, OWN_CALL).recv_timeout(timeout.saturating_sub(began.elapsed())) {
            Ok(outcome) => outcome.map_err(|error| error.to_string()),
            Err(_) => Err(unsaved()),
        }
    }

    /// Returns whether the servers have confirmed that.
    fn end_claim(&self, is_saved: bool) -> bool {
        let answer = self.call(op::Unclaim {}, END_OF_CLAIM);
        let mut outcome = answer.recv_timeout(if is_saved { self.save_timeout } else { GOODBYE_TIMEOUT });
        let must_wait = |outcome: &Result<_, _>| {
            matches!(outcome, Err(RecvTimeoutError::Timeout))
                && is_saved
                && self.is_awaited.get().is_some_and(|is_awaited| is_awaited())
        };
        if must_wait(&outcome) {
            tracing::warn!("waiting for the servers to confirm the end of the claim");
        }
        while must_wait(&outcome) {
            outcome = answer.recv_timeout(LOOK_INTERVAL);
        }
        *self.has_ended_claim.get_or_init(|| outcome == Ok(Ok(())))
    }

    fn call(&self, call: impl Operation<Output = ()>, id: CallId) -> Receiver<Result<(), FsError>> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.fs.host().driver.call(id, Caller::default(), call, move |outcome| _ = sender.send(outcome));
        receiver
    }
}
