//! Finding the threads that wait in `syncfs`. A flush does not say who they are.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use super::sampler::Sampler;
use crate::kernel::connection::DeviceNumber;
use crate::task::Task;

/// Its numbers for 64-bit and for 32-bit programs.
const SYNCFS: [libc::c_long; 2] = [libc::SYS_syncfs, 344];
/// A caller goes to sleep microseconds after it has found the sector clean. So a thread that the scheduler has charged
/// this many times, and that still runs, is hardly on that stretch. Only stopping it can tell.
const CHARGES: usize = 4;
/// One that is being debugged can't be stopped. It is watched until it sleeps, runs its own code, or has run for this long.
const TIME_IN_KERNEL: Duration = Duration::from_millis(250);
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// Where callers may be.
#[derive(Clone, Copy)]
pub(super) enum Scope {
    Machine,
    Process(Task),
}

#[derive(Clone)]
pub(super) struct Caller {
    pub(super) thread: Task,
    /// Whether it syncs the keeper's file system, or may.
    pub(super) is_ours: bool,
    device: DeviceNumber,
    /// The call's number, its arguments and its place in the program. `None` for a thread that would not stop running.
    call: Option<String>,
}

impl Caller {
    pub(super) fn is_certain(&self) -> bool {
        self.call.is_some()
    }

    /// One that is not certain must have been stopped.
    pub(super) fn is_in_call(&self) -> bool {
        self.thread.call().is_some_and(|now| match &self.call {
            Some(call) => now == *call,
            None => may_be_syncfs(&now) && syncs(self.thread, &now, self.device),
        })
    }

    /// For one that might otherwise be told that all is saved.
    pub(super) fn kill(&self) {
        if let Some(pid) = Pid::from_raw(self.thread.0.cast_signed()).filter(|_| self.is_in_call()) {
            let _ = kill_process(pid, Signal::KILL);
        }
    }
}

/// Finds callers on any file system, and among them all on `device` that the end of the write in hand would release. Call once the next sector is dirty, which
/// holds back all who come later.
///
/// Looking at a descriptor holds its mount for a moment. Whoever lets go of a mount last must unmount it, and so wait
/// for a keeper, perhaps this one. So another thread looks, and if that takes long, yet another.
pub(super) fn find(scope: Scope, device: DeviceNumber) -> Vec<Caller> {
    let (report, found) = mpsc::sync_channel(1);
    let mut patience = FIRST_PATIENCE;
    loop {
        let report = report.clone();
        let _ = thread::Builder::new().spawn(move || report.try_send(search(scope, device)).is_ok());
        match found.recv_timeout(patience) {
            Ok(callers) => return callers,
            Err(_) => patience *= 2,
        }
    }
}

fn search(scope: Scope, device: DeviceNumber) -> Vec<Caller> {
    let mut callers = Vec::new();
    // With each, the run times that it was seen with.
    let mut undecided =
        Vec::from_iter(threads(scope).into_iter().map(|thread| (thread, BTreeSet::new(), None)));
    while !undecided.is_empty() {
        undecided.retain_mut(|(thread, run_times, sampler)| {
            let call = match thread.state() {
                Some('R') => None,
                // Every wait in `syncfs` is uninterruptible.
                Some('D') => thread.call(),
                _ => return false,
            };
            let Some(call) = call else {
                if run_times.is_empty() && !has_file_on(*thread, device) {
                    return false;
                }
                run_times.extend(thread.time_on_core());
                if run_times.len() <= CHARGES {
                    return true;
                }
                if sampler.is_none() && thread.is_debugged() {
                    *sampler = Sampler::start(*thread);
                }
                let ran = run_times.last().zip(run_times.first()).map(|(last, first)| *last - *first);
                match sampler {
                    // Any call that it makes from there comes later.
                    Some(sampler) if sampler.has_seen_own_code() => {}
                    Some(_) if ran < Some(TIME_IN_KERNEL) => return true,
                    _ => callers.push(Caller { thread: *thread, is_ours: true, device, call: None }),
                }
                return false;
            };
            if may_be_syncfs(&call) {
                callers.push(Caller {
                    thread: *thread,
                    is_ours: syncs(*thread, &call, device),
                    device,
                    call: Some(call),
                });
            }
            false
        });
        thread::sleep(LOOK_INTERVAL);
    }
    callers
}

fn syncs(thread: Task, call: &str, device: DeviceNumber) -> bool {
    let argument = call.split(' ').nth(1).and_then(|word| word.strip_prefix("0x"));
    let Some(descriptor) = argument.and_then(|hex| u64::from_str_radix(hex, 16).ok()) else { return false };
    let path = format!("/proc/{0}/task/{0}/fd/{1}", thread.0, descriptor as u32);
    match DeviceNumber::at(Path::new(&path)) {
        // Another thread has closed it in mid-call, and it may have been anything.
        Err(Errno::NOENT) => thread.call().is_some_and(|now| now == call),
        found => found == Ok(device),
    }
}

/// This spares us waiting for strangers, which may be niced on a busy machine.
fn has_file_on(thread: Task, device: DeviceNumber) -> bool {
    let mut files = fs::read_dir(format!("/proc/{0}/task/{0}/fd", thread.0)).into_iter().flatten().flatten();
    files.any(|file| DeviceNumber::at(&file.path()) == Ok(device))
}

/// One that can't be read may be anything.
fn may_be_syncfs(call: &str) -> bool {
    let number = call.split(' ').next().and_then(|number| number.parse().ok());
    number.is_none_or(|number| SYNCFS.contains(&number))
}

fn threads(scope: Scope) -> BTreeSet<Task> {
    let mut processes = match scope {
        Scope::Machine => listed("/proc"),
        Scope::Process(process) => vec![process],
    };
    processes.retain(|process| process.0 != std::process::id());
    let threads_of = |process: &Task| listed(&format!("/proc/{}/task", process.0));
    // Twice, since a listing can skip a thread when another one exits.
    processes.iter().chain(&processes).flat_map(threads_of).collect()
}

fn listed(dir: &str) -> Vec<Task> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).map(Task).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::os::fd::AsFd;
    use std::process::{Command, Stdio};

    use nix::sys::ptrace::{self, Options};

    use super::*;

    /// Its main thread stays in a call on descriptor 77, of a pipe. Then another thread does as it is told.
    const CALLER: &str = "
import os, sys, threading
def meddle():
    while open(f'/proc/self/task/{os.getpid()}/syscall').read().split()[1:4:2] != ['0x4d', '0x7b']: pass
    exec(sys.argv[1])
    print(flush=True)
os.dup2(os.pipe()[0], 77)
threading.Thread(target=meddle).start()
os.read(77, 123)";

    /// A `read` stands in for the `syncfs`, which would need a disk that stalls.
    fn is_found_after(meddling: &str) -> bool {
        let mut python = Command::new("python3");
        let mut child = python.args(["-c", CALLER, meddling]).stdout(Stdio::piped()).spawn().unwrap();
        let (caller, pipe) = (Task(child.id()), child.stdout.as_mut().unwrap());
        let device = DeviceNumber::of_file(pipe.as_fd()).unwrap();
        BufReader::new(pipe).lines().next().unwrap().unwrap();
        let is_found = syncs(caller, &caller.call().unwrap(), device);
        child.kill().unwrap();
        child.wait().unwrap();
        is_found
    }

    /// Gives `look` a way to search a thread that has a file open, is being debugged, and does `step` for ever.
    /// Does nothing on a kernel that allows no samples.
    fn with_debugged_thread(step: &str, look: impl FnOnce(Task, &dyn Fn() -> Vec<Caller>) -> bool) {
        let script = format!(
            "import os\nrandom, null = os.open('/dev/urandom', 0), os.open('/dev/null', 1)\nprint(flush=True)\nwhile True: {step}"
        );
        let mut child = Command::new("python3").args(["-c", &script]).stdout(Stdio::piped()).spawn().unwrap();
        let (thread, pipe) = (Task(child.id()), child.stdout.as_mut().unwrap());
        let device = DeviceNumber::of_file(pipe.as_fd()).unwrap();
        BufReader::new(pipe).lines().next().unwrap().unwrap();
        ptrace::seize(nix::unistd::Pid::from_raw(child.id().cast_signed()), Options::empty()).unwrap();
        let holds =
            Sampler::start(thread).is_none() || look(thread, &|| search(Scope::Process(thread), device));
        child.kill().unwrap();
        let _ = child.wait();
        assert!(holds);
    }

    #[test]
    fn a_debugged_thread_that_runs_its_own_code_is_known_to_be_no_caller() {
        with_debugged_thread("pass", |_, search| search().is_empty());
    }

    /// It stands in for a caller whose time goes to interrupts.
    #[test]
    fn one_that_stays_in_the_kernel_is_given_time_to_fall_asleep_but_not_for_ever() {
        with_debugged_thread("os.sendfile(null, random, None, 1 << 30)", |thread, search| {
            let time_to_give_up = |_| {
                let before = thread.time_on_core()?;
                search().pop().and(thread.time_on_core()).map(|after| after - before)
            };
            (0..100).find_map(time_to_give_up) >= Some(TIME_IN_KERNEL)
        });
    }

    #[test]
    fn a_caller_whose_descriptor_is_closed_in_mid_call_is_found() {
        assert_eq!(["pass", "os.close(77)"].map(is_found_after), [true; 2]);
    }

    #[test]
    #[should_panic(expected = "known issue: a descriptor that is reused in mid-call")]
    fn a_caller_whose_descriptor_is_reused_in_mid_call_is_found() {
        let is_found = is_found_after("os.dup2(os.open('/proc', os.O_RDONLY), 77)");
        assert!(is_found, "known issue: a descriptor that is reused in mid-call");
    }
}
