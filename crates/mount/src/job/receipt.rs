//! How a job's daemon tells an outer job that it has saved all, though another process may reap it.
//!
//! It keeps an empty file in memory, and lengthens that once it has saved. Whoever has opened it by then sees that after its death.

use std::collections::hash_map::Entry;
use std::fs;
use std::io;
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{MemfdFlags, Mode, OFlags, fstat, ftruncate, memfd_create, open};
use rustix::process::{Pid, getpid};

use super::processes;

const NAME: &str = "deputy-receipt";

pub(super) struct Receipt(OwnedFd);

impl Receipt {
    pub(super) fn new() -> io::Result<Receipt> {
        Ok(Receipt(memfd_create(NAME, MemfdFlags::CLOEXEC)?))
    }

    /// `None` if that daemon has closed it, as it ends.
    fn of(daemon: Pid) -> io::Result<Option<Receipt>> {
        let name = format!("/memfd:{NAME} (deleted)");
        let find = || {
            let mut links = fs::read_dir(format!("/proc/{daemon}/fd"))?.flatten().map(|it| it.path());
            let link = links.find(|link| fs::read_link(link).is_ok_and(|it| it.as_os_str() == &*name));
            io::Result::Ok(
                link.map(|it| open(it, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())).transpose()?,
            )
        };
        match find() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => Ok(found?.map(Receipt)),
        }
    }

    pub(super) fn sign(&self) {
        // If that fails, so does the outer job.
        let _ = ftruncate(&self.0, 1);
    }

    fn is_signed(&self) -> bool {
        fstat(&self.0).is_ok_and(|it| it.st_size > 0)
    }
}

/// Those of the inner jobs that have outlived a job's command, by their daemons. Nobody else will hear whether they have saved their work.
#[derive(Default)]
pub(super) struct Receipts(Mutex<FxHashMap<Pid, Option<Receipt>>>);

impl Receipts {
    /// Call before any signal, which may end those daemons with their PID namespace.
    pub(super) fn note(&self, daemons: &[Pid]) {
        let all = &mut *self.0.lock();
        for &daemon in daemons {
            if let Entry::Vacant(place) = all.entry(daemon) {
                match Receipt::of(daemon) {
                    Ok(None) if !has_another_pid_namespace(daemon) => {}
                    receipt => _ = place.insert(receipt.ok().flatten()),
                }
            }
        }
    }

    /// The daemons that have yet to end.
    pub(super) fn awaited(&self) -> Vec<Pid> {
        let is_left = |&daemon: &Pid| processes::is_daemon(daemon) && processes::user_of(daemon).is_some();
        self.0.lock().keys().copied().filter(is_left).collect()
    }

    pub(super) fn are_signed(&self) -> bool {
        self.0.lock().values().all(|it| it.as_ref().is_some_and(Receipt::is_signed))
    }
}

/// Such a process dies with the first one there, so one that is ending may have been killed.
fn has_another_pid_namespace(process: Pid) -> bool {
    let [its, ours] = [process, getpid()].map(|it| fs::read_link(format!("/proc/{it}/ns/pid")));
    match its {
        Ok(its) => ours.ok() != Some(its),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}
