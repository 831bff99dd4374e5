//! How a job's daemon tells an outer job that it has saved all, where its exit status can't: from another PID namespace.
//!
//! It keeps an empty file in memory, and lengthens that once it has saved. Whoever has opened it by then sees that after its death.

use std::fs;
use std::io;
use std::os::fd::OwnedFd;

use rustix::fs::{MemfdFlags, Mode, OFlags, fstat, ftruncate, memfd_create, open};
use rustix::process::Pid;

const NAME: &str = "deputy-receipt";

pub(super) struct Receipt(OwnedFd);

impl Receipt {
    pub(super) fn new() -> io::Result<Receipt> {
        Ok(Receipt(memfd_create(NAME, MemfdFlags::CLOEXEC)?))
    }

    /// `None` if that daemon is ending, or can't be looked at.
    pub(super) fn of(daemon: Pid) -> Option<Receipt> {
        let name = format!("/memfd:{NAME} (deleted)");
        let mut links = fs::read_dir(format!("/proc/{daemon}/fd")).ok()?.flatten().map(|it| it.path());
        let link = links.find(|link| fs::read_link(link).is_ok_and(|it| it.as_os_str() == &*name))?;
        open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok().map(Receipt)
    }

    pub(super) fn sign(&self) {
        // If that fails, so does the outer job.
        let _ = ftruncate(&self.0, 1);
    }

    pub(super) fn is_signed(&self) -> bool {
        fstat(&self.0).is_ok_and(|it| it.st_size > 0)
    }
}
