//! Stops one mount's jobs before a loss is accepted, as a farm's agent does.
//!
//! A job holds a shared lock on a local file, and whoever accepts takes it exclusively. Jobs are not killed: they end
//! by themselves, and some ignore errors for a while first. That is what shows whether the mount lets any through.

use std::fs::File;
use std::io;
use std::path::Path;

use crate::record::Worker;

pub(super) struct Shift {
    jobs: File,
    /// Everyone passes it on the way in, so that no job starts while the others are awaited.
    turnstile: File,
}

const LOCAL: &str = "locks on a local file do not fail";

impl Shift {
    /// `dir` is not on the mount.
    pub(super) fn open(dir: &Path, Worker(worker): Worker) -> io::Result<Shift> {
        let open = |name| File::create(dir.join(format!("{name}-{worker}.lock")));
        Ok(Shift { jobs: open("jobs")?, turnstile: open("turnstile")? })
    }

    /// Ends this process's last job, if need be.
    pub(super) fn begin_job(&self) {
        self.enter(File::lock_shared);
    }

    /// Returns once no job runs. None begins until this process calls another method.
    pub(super) fn stop_jobs(&self) {
        self.enter(File::lock);
    }

    pub(super) fn leave(&self) {
        self.jobs.unlock().expect(LOCAL);
    }

    fn enter(&self, lock: fn(&File) -> io::Result<()>) {
        self.leave();
        self.turnstile.lock().and_then(|()| lock(&self.jobs)).and(self.turnstile.unlock()).expect(LOCAL);
    }
}
