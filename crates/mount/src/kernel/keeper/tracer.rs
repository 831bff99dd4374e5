//! Giving a caller of `syncfs` an error of its own, as a debugger would.
//!
//! The kernel has no way to fail several callers: each report of a failed write is cleared by the first to read it. So
//! the keeper attaches to a caller while it waits, stops it as the call returns, sets the result, and lets it go.

use std::sync::{Arc, mpsc};
use std::{io, ptr, thread};

use nix::sys::ptrace::{self, Options};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::io::Errno;

use super::callers::Caller;
use crate::task::Task;

/// Where `rax` is in `struct user`.
const RESULT_REGISTER: Option<usize> = if cfg!(target_arch = "x86_64") { Some(80) } else { None };

#[derive(Default)]
pub(super) struct Tracer {
    traced: Arc<Mutex<FxHashSet<Task>>>,
}

impl Tracer {
    /// Returns the write's outcome. Its failure is not enough: the first caller to notice takes it away from the rest.
    pub(super) fn fail_all(&self, callers: &[Caller], errno: Errno) -> Result<(), Errno> {
        let ours = || callers.iter().filter(|caller| caller.is_ours);
        let has_several = ours().filter(|caller| caller.is_certain()).count() > 1;
        let mut may_be_read = callers.iter().any(Caller::is_certain);
        for caller in ours() {
            // One that has gone since needs nothing.
            if self.fail(caller, errno).is_err() && !matches!(caller.thread.state(), None | Some('Z' | 'X')) {
                may_be_read = true;
                if caller.is_certain() && has_several {
                    caller.kill();
                }
            }
        }
        // The kernel also writes the sector unasked. It would keep that failure until after the loss is accepted.
        if may_be_read { Err(errno) } else { Ok(()) }
    }

    /// Sees to it that the call fails, whenever it returns. That can't be done for a thread that is being debugged.
    fn fail(&self, caller: &Caller, errno: Errno) -> io::Result<()> {
        let register = RESULT_REGISTER.ok_or(io::ErrorKind::Unsupported)?;
        if self.traced.lock().contains(&caller.thread) {
            return Ok(());
        }
        let (traced, caller) = (Arc::clone(&self.traced), caller.clone());
        let (report, attached) = mpsc::sync_channel(1);
        // Only the thread that has attached can give orders.
        thread::Builder::new().spawn(move || {
            let pid = Pid::from_raw(caller.thread.0.cast_signed());
            let attach = ptrace::seize(pid, Options::PTRACE_O_EXITKILL).and_then(|()| ptrace::interrupt(pid));
            traced.lock().extend(attach.is_ok().then_some(caller.thread));
            let _ = report.send(attach);
            if attach.is_err() {
                return;
            }
            let stop = waitpid(pid, Some(WaitPidFlag::__WALL));
            if caller.is_in_call() {
                let result = -libc::c_long::from(errno.raw_os_error());
                let _ = ptrace::write_user(pid, ptr::without_provenance_mut(register), result);
            }
            let mut traced = traced.lock();
            traced.remove(&caller.thread);
            let signal = if let Ok(WaitStatus::Stopped(_, signal)) = stop { Some(signal) } else { None };
            // This fails only if it has been killed. Our end then hands it back to its parent.
            let _ = ptrace::detach(pid, signal);
        })?;
        Ok(attached.recv().map_err(io::Error::other)??)
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::fs::File;
    use std::os::fd::AsFd;
    use std::process::Command;
    use std::time::{Duration, Instant};

    use super::super::callers::{self, Scope};
    use super::*;
    use crate::kernel::connection::DeviceNumber;

    /// Calls `syncfs`, which never sleeps there, until that fails. It then leaves the errno in a file.
    const CALLER: &str = "
import ctypes, os, sys
syncfs, root = ctypes.CDLL(None, use_errno=True).syncfs, os.open('/proc', os.O_RDONLY)
while syncfs(root) == 0: pass
open(sys.argv[1], 'w').write(str(ctypes.get_errno()))";

    #[test]
    fn a_caller_that_is_never_seen_asleep_is_failed_too() {
        let report = tempfile::NamedTempFile::new().unwrap();
        let mut child = Command::new("python3").args(["-c", CALLER]).arg(report.path()).spawn().unwrap();
        let device = DeviceNumber::of_file(File::open("/proc").unwrap().as_fd()).unwrap();
        let (tracer, process) = (Tracer::default(), Task(child.id()));
        let reported = || std::fs::read_to_string(report.path()).unwrap();
        // It is in the call for some of the time only.
        let deadline = Instant::now() + Duration::from_secs(180);
        while reported().is_empty() && Instant::now() < deadline {
            let found = callers::find(Scope::Process(process), device);
            found.iter().filter(|it| it.is_ours).for_each(|it| _ = tracer.fail(it, Errno::DOM));
        }
        child.kill().unwrap();
        let _ = child.wait();
        assert_eq!(reported(), Errno::DOM.raw_os_error().to_string());
    }

    /// Gives `look` a caller that keeps running under a debugger, and that the search has not waited for.
    fn with_debugged_caller<T>(look: impl FnOnce(Caller) -> T) -> T {
        let mut child = Command::new("python3").args(["-c", CALLER, "/dev/null"]).spawn().unwrap();
        let device = DeviceNumber::of_file(File::open("/proc").unwrap().as_fd()).unwrap();
        let find = || callers::find(Scope::Process(Task(child.id())), device);
        let deadline = Instant::now() + Duration::from_secs(180);
        let searches = std::iter::repeat_with(find).take_while(|_| Instant::now() < deadline);
        let caller = searches.flatten().find(|it| it.is_ours && !it.is_certain());
        ptrace::seize(Pid::from_raw(child.id().cast_signed()), Options::empty()).unwrap();
        let outcome = caller.map(look);
        child.kill().unwrap();
        let _ = child.wait();
        outcome.unwrap()
    }

    /// The keeper kills only a caller that it is certain of.
    #[test]
    #[should_panic(expected = "known issue: a running caller under a debugger")]
    fn so_is_one_that_is_being_debugged() {
        let outcome = with_debugged_caller(|it| Tracer::default().fail(&it, Errno::DOM));
        assert!(outcome.is_ok(), "known issue: a running caller under a debugger");
    }

    #[test]
    fn the_write_fails_for_the_sake_of_such_a_caller() {
        assert_eq!(with_debugged_caller(|it| Tracer::default().fail_all(&[it], Errno::DOM)), Err(Errno::DOM));
        assert_eq!(Tracer::default().fail_all(&[], Errno::DOM), Ok(()));
    }
}
