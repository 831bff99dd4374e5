//! Finding a job's processes. Those in the daemon's session are the mount's own, and never count.
//! Nor does the daemon of a job inside it, which saves and ends by itself once its supervisor has gone.

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use nix::unistd::{self, getsid};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, Uid, getpid, getppid, kill_process, set_parent_process_death_signal};

use super::badge::Badge;
use crate::kernel::{DeviceNumber, Inside, MountNamespace, MountTable};
use crate::task::Task;
use crate::visits::JobName;

/// It has the job's name in the environment of each step.
pub(super) const JOB_VARIABLE: &str = "DEPUTY_JOB";
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_NAMES: usize = 20;
/// What a job's daemon calls itself.
pub(super) const DAEMON_NAME: &CStr = c"deputy-jobmount";

#[derive(Default)]
pub(super) struct Found {
    pub(super) processes: Vec<Pid>,
    pub(super) inner_daemons: Vec<Pid>,
}

/// This process's, but for the children that are `strangers` and theirs. For a subreaper there is none only if none is left.
pub(super) fn descendants(strangers: &[Pid], daemon: Option<Pid>) -> io::Result<Found> {
    let mut own = children(getpid())?;
    own.retain(|child| !strangers.contains(child));
    Ok(with_descendants(own, daemon))
}

/// Those of `job`, whose mounts have the devices `shared` and `claimed`. The whole worker may have the second, and so may a container that
/// is not the job's.
pub(super) fn with_mount([shared, claimed]: [DeviceNumber; 2], job: JobName) -> io::Result<Vec<Pid>> {
    let has_mount = |&process: &Pid| {
        mounts_of(process).is_ok_and(|table| {
            table.iter().any(|it| it.device == shared)
                || table.iter().any(|it| it.device == claimed && !table.is_public(it))
                    && has_variable(process, JOB_VARIABLE, &job.to_string())
        })
    };
    Ok(all_others()?.into_iter().filter(has_mount).collect())
}

fn has_variable(process: Pid, name: &str, value: &str) -> bool {
    let variable = format!("{name}={value}");
    fs::read(format!("/proc/{process}/environ"))
        .is_ok_and(|all| all.split(|&byte| byte == 0).any(|it| it == variable.as_bytes()))
}

/// Those of a step that have not ended, and whose user `counts`.
pub(super) fn of_step(badge: Badge, counts: impl Fn(Uid) -> bool) -> io::Result<Vec<Pid>> {
    let ((name, value), mut found) = (badge.variable(), Vec::new());
    for process in all_others()?.into_iter().filter(|&it| user_of(it).is_some_and(&counts)) {
        let worn = Badge::worn_by(process)?;
        if worn.map_or_else(|| has_variable(process, name, &value), |it| it == badge) {
            found.push(process);
        }
    }
    Ok(found)
}

/// Those that have not ended, and wear a badge that `counts`.
pub(super) fn with_badge(counts: impl Fn(Badge) -> bool) -> io::Result<Vec<Pid>> {
    let mut found = Vec::new();
    for process in all_others()? {
        if Badge::worn_by(process)?.is_some_and(&counts) && user_of(process).is_some() {
            found.push(process);
        }
    }
    Ok(found)
}

fn all_others() -> io::Result<Vec<Pid>> {
    let (entries, own) = (fs::read_dir("/proc")?.collect::<io::Result<Vec<_>>>()?, getpid());
    Ok(entries
        .iter()
        .filter_map(|entry| parse(entry.file_name().to_str()?))
        .filter(|&it| it != own)
        .collect())
}

/// Its real user, unless all its threads have ended.
pub(super) fn user_of(process: Pid) -> Option<Uid> {
    Task(process.as_raw_pid().cast_unsigned()).user_while_alive().map(Uid::from_raw)
}

/// That of the process that `descriptor` stands for, while it has one here.
pub(super) fn id_of(descriptor: &OwnedFd) -> Option<Pid> {
    let text = fs::read_to_string(format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd())).ok()?;
    text.lines().find_map(|it| it.strip_prefix("Pid:\t")).filter(|it| !it.starts_with('-')).and_then(parse)
}

/// Kills what it can `find` until that is nothing. It gives up once those have had `patience` to die.
pub(super) fn kill_all(find: impl Fn() -> io::Result<Found>, patience: Duration) -> io::Result<()> {
    let mut first_kill = None::<Instant>;
    loop {
        // A look at all of a busy machine's processes can itself take that long.
        let is_last_look = first_kill.is_some_and(|it| it.elapsed() >= patience);
        let left = find()?;
        signal(&left.processes, Signal::KILL);
        signal(&left.inner_daemons, Signal::CONT);
        if left.processes.is_empty() {
            return Ok(());
        } else if is_last_look {
            return Err(io::ErrorKind::TimedOut.into());
        }
        first_kill.get_or_insert_with(Instant::now);
        thread::sleep(LOOK_INTERVAL);
    }
}

/// All that its namespace has. A process's own table has only those below its root.
fn mounts_of(process: Pid) -> anyhow::Result<MountTable> {
    if !fs::read_link(format!("/proc/{process}/root")).is_ok_and(|root| root != Path::new("/")) {
        return Ok(MountTable::of(process)?);
    }
    MountNamespace::of(process)?.visit(Inside::table)
}

/// As `ps` shows them, each once.
pub(super) fn names(processes: &[Pid]) -> String {
    let name = |&process| Some(name(process)?.escape_debug().to_string());
    Vec::from_iter(BTreeSet::from_iter(processes.iter().take(MAX_NAMES).filter_map(name))).join(", ")
}

pub(super) fn name(process: Pid) -> Option<String> {
    Some(fs::read_to_string(format!("/proc/{process}/comm")).ok()?.trim_end().to_owned())
}

/// Returns those that it may not signal.
pub(super) fn signal(processes: &[Pid], signal: Signal) -> Vec<Pid> {
    processes.iter().copied().filter(|&it| kill_process(it, signal) == Err(Errno::PERM)).collect()
}

/// Has this process killed when `parent` dies. A change of user cancels that.
pub(super) fn die_with(parent: Pid) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
}

/// It leaves out the session of the job's own `daemon`.
pub(super) fn with_descendants(mut unvisited: Vec<Pid>, daemon: Option<Pid>) -> Found {
    let mut found = Found::default();
    while let Some(process) = unvisited.pop() {
        // Not rustix's, which has no way to name a session outside this PID namespace.
        let session = getsid(Some(unistd::Pid::from_raw(process.as_raw_pid())));
        let leader = session.ok().and_then(|it| Pid::from_raw(it.as_raw()));
        if daemon.is_some() && leader == daemon || found.processes.contains(&process) {
            continue;
        }
        if leader.is_some_and(is_daemon) {
            found.inner_daemons.extend(leader.filter(|&it| it == process));
        } else {
            unvisited.extend(children(process).unwrap_or_default());
            found.processes.push(process);
        }
    }
    found
}

/// A user can give any name to a setuid program, so its file counts too.
pub(super) fn is_daemon(process: Pid) -> bool {
    name(process).is_some_and(|it| it.as_bytes() == DAEMON_NAME.to_bytes())
        && fs::metadata(format!("/proc/{process}")).is_ok_and(|it| it.uid() == 0)
        && runs_this_program(process)
}

/// By the name of its file, which may have been replaced. One that is ending has none, and counts.
pub(super) fn runs_this_program(process: Pid) -> bool {
    let program = |process: Pid| {
        let path = fs::read_link(format!("/proc/{process}/exe")).ok()?;
        Some(path.file_name()?.to_str()?.trim_end_matches(" (deleted)").to_owned())
    };
    program(process).is_none_or(|it| Some(it) == program(getpid()))
}

pub(super) fn children(process: Pid) -> io::Result<Vec<Pid>> {
    let (threads, mut lists) = (format!("/proc/{process}/task"), String::new());
    for thread in fs::read_dir(&threads)?.flatten() {
        match fs::read_to_string(thread.path().join("children")) {
            Ok(list) => lists += &list,
            Err(error) if thread.file_name() == *process.to_string() => return Err(error),
            // The thread has ended, and another has its children.
            Err(_) => {}
        }
    }
    Ok(lists.split_whitespace().filter_map(parse).collect())
}

fn parse(number: &str) -> Option<Pid> {
    Pid::from_raw(number.parse().ok()?)
}
