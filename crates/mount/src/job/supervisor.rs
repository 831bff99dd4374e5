//! The parent of a job and of its mount's daemon, and the subreaper of all that the job starts.
//!
//! The job's work is saved only once its last process has gone, so nothing can follow the verdict.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::SigSet;
use nix::unistd;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, kill_process_group, set_child_subreaper, setsid, wait,
};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook::iterator::{Handle, SignalsInfo};

use super::keep::Wish;
use super::link::{self, News, Order};
use super::processes::{self, Found};
use super::receipt::Receipt;
use super::terminal::{Terminal, Unconnected};
use super::workplace::Workplace;
use crate::kernel::DeviceNumber;
use crate::task::Task;

/// The status for lost work, and for every other failure that is not the command's. The next two are as in a shell.
pub const FAILURE: u8 = 125;
const CANNOT_EXECUTE: u8 = 126;
const NOT_FOUND: u8 = 127;
const FORWARDED: [i32; 6] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];
/// How long the processes that outlive the command have between SIGTERM and SIGKILL. A signal that finds no command
/// leaves twice as long to finish in, since it may be the very one that has ended the command.
const GRACE: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A save that takes this long is mentioned.
const SLOW_SAVE: Duration = Duration::from_secs(10);
/// A shell's status for a death by signal is this plus its number.
const SIGNALLED: i32 = 128;

enum Event {
    ChildEnded,
    Signal { number: i32, is_from_terminal: bool },
    Loss,
    Ready(DeviceNumber),
    Saved(Result<()>),
}

pub(super) struct Supervisor {
    link: UnixStream,
    events: Receiver<Event>,
    sender: Sender<Event>,
    signals: Handle,
    /// The children that this process had before its `exec`, such as a shell makes for `> >(tee log)`.
    strangers: Vec<Pid>,
    daemon: Pid,
    has_daemon: bool,
    has_loss: bool,
    /// Those of inner jobs that have outlived the command. Nobody else will hear whether they have saved their work.
    inner_daemons: FxHashSet<Pid>,
    /// Of those in other PID namespaces.
    receipts: FxHashMap<Pid, Option<Receipt>>,
    has_inner_loss: bool,
    claimed: Option<DeviceNumber>,
    /// Until it has been reaped.
    command: Option<Pid>,
    terminal: Option<Terminal>,
    status: Option<u8>,
    /// When a signal asked for the end, and no command was left to take it.
    interruption: Option<Instant>,
    saved: Option<Result<()>>,
    /// The thread that writes the latest message, after all earlier ones.
    speaker: Option<JoinHandle<()>>,
}

impl Supervisor {
    /// Returns once the mount is in place. Until the command starts, signals have their usual effect.
    pub(super) fn start(mut daemon: Command) -> Result<(Supervisor, DeviceNumber)> {
        let strangers = processes::children(getpid()).context("cannot list this process's children")?;
        set_child_subreaper(Some(getpid()))?;
        let (sender, events) = mpsc::channel();
        let signals = watch_signals(sender.clone())?;
        let (link, its_end) = UnixStream::pair()?;
        daemon.stdin(OwnedFd::from(its_end)).stdout(Stdio::null());
        let mut child = detach(&mut daemon).spawn().context("cannot start the job's mount")?;
        drop(daemon);

        let mut news = link::receive(&link)?;
        let Some(News::Ready(device)) = news.next() else {
            bail!("the job's mount did not start ({})", child.wait()?);
        };
        let on_news = sender.clone();
        let pass_on = move |news| match news {
            News::Ready(device) => _ = on_news.send(Event::Ready(device)),
            News::Loss => _ = on_news.send(Event::Loss),
        };
        thread::Builder::new().name("news".into()).spawn(move || news.for_each(pass_on))?;
        let (daemon, has_daemon) = (Pid::from_child(&child), true);
        let (has_loss, command, terminal, status, interruption, saved, speaker) = Default::default();
        let supervisor = Supervisor {
            link,
            events,
            sender,
            signals,
            strangers,
            daemon,
            has_daemon,
            has_loss,
            inner_daemons: FxHashSet::default(),
            receipts: FxHashMap::default(),
            has_inner_loss: false,
            claimed: None,
            command,
            terminal,
            status,
            interruption,
            saved,
            speaker,
        };
        Ok((supervisor, device))
    }

    /// Returns the device of the claimed directory's mount, once that is in place. The daemon says why it could not be.
    pub(super) fn claim(&mut self, dir: u64, force: bool, wish: Wish) -> Result<DeviceNumber> {
        link::send(&self.link, &Order::Claim { dir, force, wish });
        self.wait_until(None, |it| it.claimed.is_some() || it.is_doomed());
        self.claimed.context("it could not be claimed")
    }

    /// Returns the status to exit with.
    pub(super) fn run(
        mut self,
        mut command: Command,
        terminal: Option<Unconnected>,
        workplace: Workplace,
    ) -> Result<u8> {
        // One that is ignored, as under nohup, stays so for the command.
        let ignored = Task(std::process::id()).ignored_signals();
        let forwarded = FORWARDED.into_iter().chain(terminal.is_some().then_some(SIGTSTP));
        for signal in forwarded.filter(|signal| ignored & 1 << (signal - 1) == 0) {
            self.signals.add_signal(signal)?;
        }
        match (command.spawn(), terminal) {
            (Ok(child), None) => self.command = Some(Pid::from_child(&child)),
            (Ok(_), Some(terminal)) => {
                // It has the session's end of a pipe.
                drop(command);
                (self.terminal, self.command) = Some(terminal.connect()?).unzip();
            }
            (Err(error), _) => {
                self.reap();
                say(format_args!("{}: {error}", command.get_program().display()));
                self.status =
                    Some(if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { CANNOT_EXECUTE });
            }
        }
        self.wait_until(None, |it| it.status.is_some() || it.is_doomed());
        self.end_processes().context("cannot find the job's processes")?;
        let relay = self.terminal.take().map(Terminal::hang_up);

        let workplace = Arc::new(workplace);
        let saved = self.save(Arc::clone(&workplace));
        let mut report = Vec::new();
        if saved.is_err() && self.has_daemon && !self.is_interrupted() {
            workplace.describe_losses(&mut report);
        }
        self.dismiss_daemon();
        relay.map(JoinHandle::join);
        self.speaker.take().map(JoinHandle::join);
        let _ = io::stderr().write_all(&report);
        saved?;
        ensure!(
            !self.has_inner_loss
                && self.receipts.values().all(|it| it.as_ref().is_some_and(Receipt::is_signed)),
            "a job that was still running inside this one is not known to have saved its work"
        );
        Ok(self.status.unwrap_or(FAILURE))
    }

    /// It says goodbye to the servers, so that nobody waits for its rights.
    pub(super) fn dismiss_daemon(&mut self) {
        link::send(&self.link, &Order::Leave);
        let is_over = |it: &Supervisor| !it.has_daemon || it.is_interrupted();
        while !is_over(self) && !Task(self.daemon.as_raw_pid().cast_unsigned()).has_ended() {
            self.handle_event(Some(LOOK_INTERVAL));
        }
        // It can't be reaped while one of its threads waits for the disk of the cache, which may have stalled.
        self.wait_until(Some(Instant::now() + GRACE), is_over);
    }

    /// Does not wait for whoever reads the job's standard error.
    fn mention(&mut self, text: &'static str) {
        let earlier = self.speaker.take();
        let speak = move || {
            earlier.map(JoinHandle::join);
            say(text);
        };
        self.speaker = thread::Builder::new().name("speaker".into()).spawn(speak).ok();
    }

    fn is_doomed(&self) -> bool {
        self.has_loss || !self.has_daemon
    }

    fn is_interrupted(&self) -> bool {
        self.interruption.is_some_and(|it| it.elapsed() >= 2 * GRACE)
    }

    /// Notes the inner daemons at once, since the next signal may end them with their PID namespace.
    fn find_processes(&mut self) -> io::Result<Found> {
        let found = processes::descendants(&self.strangers, self.daemon)?;
        self.inner_daemons.extend(&found.inner_daemons);
        for &daemon in found.inner_daemons.iter().filter(|&&it| has_another_pid_namespace(it)) {
            self.receipts.entry(daemon).or_insert_with(|| Receipt::of(daemon));
        }
        Ok(found)
    }

    fn end_processes(&mut self) -> io::Result<()> {
        let mut left = self.find_processes()?;
        if !left.processes.is_empty() && !self.is_doomed() {
            self.mention("ending the processes that have outlived the command");
            processes::signal(&left.processes, Signal::TERM);
            processes::signal(&left.processes, Signal::CONT);
        }
        processes::signal(&left.inner_daemons, Signal::CONT);
        let deadline = Instant::now() + GRACE;
        while left.processes.len() + left.inner_daemons.len() > 0 && !self.is_interrupted() {
            if self.is_doomed() {
                left.processes.append(&mut left.inner_daemons);
            }
            if self.is_doomed() || Instant::now() >= deadline {
                processes::signal(&left.processes, Signal::KILL);
            }
            self.handle_event(Some(LOOK_INTERVAL));
            left = self.find_processes()?;
        }
        Ok(())
    }

    fn save(&mut self, workplace: Arc<Workplace>) -> Result<()> {
        let is_over = |it: &Supervisor| it.saved.is_some() || it.is_doomed() || it.is_interrupted();
        if !is_over(self) {
            let sender = self.sender.clone();
            thread::Builder::new()
                .name("save".into())
                .spawn(move || sender.send(Event::Saved(workplace.save())).ok())?;
            self.wait_until(Some(Instant::now() + SLOW_SAVE), is_over);
        }
        if !is_over(self) {
            self.mention("waiting for the job's work to be saved");
            self.wait_until(None, is_over);
        }
        if let Some(saved) = self.saved.take() {
            return saved;
        }
        ensure!(!self.has_loss, "the job has lost work");
        ensure!(self.has_daemon, "the job's mount has died, and its unsaved work is lost");
        bail!("interrupted before the job's work was known to be saved")
    }

    fn wait_until(&mut self, deadline: Option<Instant>, is_done: impl Fn(&Supervisor) -> bool) {
        while !is_done(self) && deadline.is_none_or(|it| Instant::now() < it) {
            self.handle_event((deadline.is_some() || self.interruption.is_some()).then_some(LOOK_INTERVAL));
        }
    }

    fn handle_event(&mut self, patience: Option<Duration>) {
        let Ok(event) = self.events.recv_timeout(patience.unwrap_or(Duration::MAX)) else { return };
        match event {
            Event::ChildEnded => self.reap(),
            Event::Signal { number, is_from_terminal } => match self.command {
                Some(command) => pass_on(number, command, is_from_terminal, self.terminal.as_ref()),
                None if matches!(number, SIGUSR1 | SIGUSR2 | SIGTSTP) => {}
                None => _ = self.interruption.get_or_insert_with(Instant::now),
            },
            Event::Loss => self.has_loss = true,
            Event::Ready(device) => self.claimed = Some(device),
            Event::Saved(saved) => self.saved = Some(saved),
        }
    }

    fn reap(&mut self) {
        while let Ok(Some((child, status))) = wait(WaitOptions::NOHANG) {
            self.strangers.retain(|&stranger| stranger != child);
            self.has_daemon &= child != self.daemon;
            self.has_inner_loss |= self.inner_daemons.remove(&child) && status.exit_status() != Some(0);
            if self.command.take_if(|command| *command == child).is_some() {
                let status = status.exit_status().or(status.terminating_signal().map(|it| SIGNALLED + it));
                self.status = status.map(|it| it as u8);
            }
        }
    }
}

/// Such a process dies with the first one there, and its status never comes here.
fn has_another_pid_namespace(process: Pid) -> bool {
    let [its, ours] = [process, getpid()].map(|it| std::fs::read_link(format!("/proc/{it}/ns/pid")));
    match its {
        Ok(its) => ours.ok() != Some(its),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

/// A terminal signals a whole group, which the command may have left: this process's, unless the job has its `own` terminal.
fn pass_on(number: i32, command: Pid, is_from_terminal: bool, own: Option<&Terminal>) {
    let signal = Signal::from_named_raw(number).expect("it is forwarded");
    // Not rustix's, which has no way to name a group outside this PID namespace.
    let process = unistd::Pid::from_raw(command.as_raw_pid());
    let signal_foreground = || match own {
        Some(terminal) => terminal.signal(signal).map(|group| unistd::Pid::from_raw(group.as_raw_pid())),
        None => Some(unistd::getpgrp()),
    };
    // Nothing shows whether a signal was sent to this process's group, which such a job has left.
    let is_for_group = is_from_terminal || own.is_some() && !matches!(number, SIGUSR1 | SIGUSR2);
    let group = unistd::getpgid(Some(process)).ok().filter(|_| is_for_group);
    let signalled = group.and_then(|_| signal_foreground());
    match group {
        Some(_) if group == signalled => {}
        Some(group) if group == process => _ = kill_process_group(command, signal),
        // Its own terminal has hung up, and has no foreground any more.
        Some(group) if signalled.is_none() => {
            _ = Pid::from_raw(group.as_raw()).map(|it| kill_process_group(it, signal))
        }
        _ => processes::signal(&[command], signal),
    }
}

/// The standard error is the job's, and may be a closed pipe or a lost file. The status must not depend on it.
pub(super) fn say(text: impl Display) {
    let _ = writeln!(io::stderr(), "deputy: {text}");
}

fn watch_signals(events: Sender<Event>) -> io::Result<Handle> {
    let mut signals = SignalsInfo::<WithRawSiginfo>::new([SIGCHLD])?;
    let handle = signals.handle();
    let event = |signal: libc::siginfo_t| match signal.si_signo {
        SIGCHLD => Event::ChildEnded,
        // A terminal's hang-up goes to the session's leader alone.
        number => {
            Event::Signal { number, is_from_terminal: signal.si_code == libc::SI_KERNEL && number != SIGHUP }
        }
    };
    let watch = move || {
        // The other threads keep the mask that this process was started with, for the command.
        SigSet::empty().thread_set_mask().expect("the mask is valid");
        signals.forever().for_each(|signal| _ = events.send(event(signal)))
    };
    thread::Builder::new().name("signals".into()).spawn(watch)?;
    Ok(handle)
}

/// Out of reach of the terminal and of signals to the job's group, and without the descriptors that are meant for the job.
#[allow(unsafe_code)]
fn detach(daemon: &mut Command) -> &mut Command {
    let leave_the_job = || {
        close_fds::set_fds_cloexec(3, &[]);
        Ok(setsid().map(drop)?)
    };
    // SAFETY: both make only system calls, and neither allocate nor lock.
    unsafe { daemon.pre_exec(leave_the_job) }
}
