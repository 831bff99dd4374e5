//! The parent of a step's command, and the subreaper of all that this starts. In a job's keeper it is also the parent of the mount's daemon.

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
use rustc_hash::FxHashSet;
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, kill_process_group, set_child_subreaper, setsid, wait,
};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook::iterator::{Handle, SignalsInfo};

use super::messages::{Claim, Mounted, News, Order};
use super::processes::{self, Found, LOOK_INTERVAL};
use super::receipt::Receipts;
use super::strays::Strays;
use super::terminal::{Terminal, Unconnected};
use crate::link;
use crate::task::Task;

/// The status for lost work, and for every other failure that is not the command's. The next two are as in a shell.
pub const FAILURE: u8 = 125;
const CANNOT_EXECUTE: u8 = 126;
const NOT_FOUND: u8 = 127;
const FORWARDED: [i32; 6] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];
/// How long the processes that outlive the command have between SIGTERM and SIGKILL, unless the job says otherwise.
const GRACE: Duration = Duration::from_secs(2);
/// A signal that finds no command leaves the grace and this to finish in, since it may be the very one that has ended the command.
const TIME_TO_FINISH: Duration = Duration::from_secs(2);
/// How long a daemon that has ended may take to be reaped.
const TIME_TO_REAP: Duration = Duration::from_secs(2);
/// A save that takes this long is mentioned.
const SLOW_SAVE: Duration = Duration::from_secs(10);
/// How long the news that a daemon has sent before its end may take to be read.
const LAST_NEWS: Duration = Duration::from_secs(30);
/// A shell's status for a death by signal is this plus its number.
const SIGNALLED: i32 = 128;

enum Event {
    ChildEnded,
    Signal {
        number: i32,
        is_from_terminal: bool,
    },
    /// `None` once the link has ended.
    News(Option<News>),
    Finish {
        has_failed: bool,
    },
    FrontHasDied,
    WorkDone,
}

/// Has the keeper send a signal to processes that have become another user's, as under `sudo`.
type HaveSignalled = Box<dyn Fn(&[Pid], Signal)>;

enum Role {
    Keeper(Arc<Strays>),
    Step { receipts: Receipts, have_signalled: HaveSignalled },
}

pub(super) struct Supervisor {
    role: Role,
    /// To the job's daemon, or else to its keeper.
    link: UnixStream,
    events: Receiver<Event>,
    sender: Sender<Event>,
    signals: Handle,
    /// The children that this process had before its `exec`, such as a shell makes for `> >(tee log)`.
    strangers: Vec<Pid>,
    /// In a keeper.
    daemon: Option<Pid>,
    /// Whether the other end of the link is known to have died.
    is_alone: bool,
    has_heard_all: bool,
    has_loss: bool,
    /// Once somebody wants the job or the step to end, whether it has failed.
    end: Option<bool>,
    front: Front,
    /// Those of inner jobs that have outlived the command. Nobody else will hear whether they have saved their work.
    inner_daemons: FxHashSet<Pid>,
    has_inner_loss: bool,
    mounted: Option<Mounted>,
    /// Whether the daemon has saved all, once it has left.
    last_save: Option<bool>,
    /// Until it has been reaped.
    command: Option<Pid>,
    terminal: Option<Terminal>,
    relay: Option<JoinHandle<()>>,
    status: Option<u8>,
    grace: Duration,
    /// When a signal asked for the end, and no command was left to take it.
    interruption: Option<Instant>,
    is_work_done: bool,
    /// The thread that writes the latest message, after all earlier ones.
    speaker: Option<JoinHandle<()>>,
}

/// The process that waits for a step's status.
#[derive(PartialEq)]
enum Front {
    Waits,
    HasDied,
    IsDone,
}

impl Supervisor {
    /// Until the command starts, signals have their usual effect.
    pub(super) fn of_step(link: &UnixStream, have_signalled: HaveSignalled) -> Result<Supervisor> {
        Supervisor::new(link, Role::Step { receipts: Receipts::default(), have_signalled })
    }

    fn new(link: &UnixStream, role: Role) -> Result<Supervisor> {
        let strangers = processes::children(getpid()).context("cannot list this process's children")?;
        set_child_subreaper(Some(getpid()))?;
        let (sender, events) = mpsc::channel();
        let (on_signal, on_news, news) = (sender.clone(), sender.clone(), link::receive(link)?);
        let signals = watch_signals(&[SIGCHLD], move |event| _ = on_signal.send(event))?;
        let pass_on = move || news.map(Some).chain([None]).for_each(|it| _ = on_news.send(Event::News(it)));
        thread::Builder::new().name("news".into()).spawn(pass_on)?;
        Ok(Supervisor {
            role,
            link: link.try_clone()?,
            events,
            sender,
            signals,
            strangers,
            daemon: None,
            is_alone: false,
            has_heard_all: false,
            has_loss: false,
            end: None,
            front: Front::Waits,
            inner_daemons: FxHashSet::default(),
            has_inner_loss: false,
            mounted: None,
            last_save: None,
            command: None,
            terminal: None,
            relay: None,
            status: None,
            grace: GRACE,
            interruption: None,
            is_work_done: false,
            speaker: None,
        })
    }

    /// Returns once the mount is in place. The daemon says why it could not be.
    pub(super) fn of_daemon(mut daemon: Command, strays: Arc<Strays>) -> Result<(Supervisor, Mounted)> {
        let (link, its_end) = UnixStream::pair()?;
        let mut supervisor = Supervisor::new(&link, Role::Keeper(strays))?;
        daemon.stdin(OwnedFd::from(its_end)).stdout(Stdio::null());
        let child = detach(&mut daemon).spawn().context("cannot start the job's mount")?;
        drop(daemon);
        supervisor.daemon = Some(Pid::from_child(&child));
        let mounted = supervisor.await_mount().context("the job's mount did not start")?;
        Ok((supervisor, mounted))
    }

    /// Returns once the claimed directory's mount is in place.
    pub(super) fn claim(&mut self, claim: Claim) -> Result<Mounted> {
        link::send(&self.link, &Order::Claim(claim));
        self.await_mount().context("it could not be claimed")
    }

    fn await_mount(&mut self) -> Option<Mounted> {
        self.wait_until(None, |it| it.mounted.is_some() || it.is_doomed());
        self.mounted.take()
    }

    /// Returns what has the job finished, given whether it has failed.
    pub(super) fn finisher(&self) -> impl Fn(bool) + use<> {
        let sender = self.sender.clone();
        move |has_failed| _ = sender.send(Event::Finish { has_failed })
    }

    /// The step is killed when `front` ends.
    pub(super) fn heed_front(&self, front: &UnixStream) -> Result<()> {
        let (messages, sender) = (link::receive(front)?, self.sender.clone());
        let wait = move || (messages.for_each(|()| {}), sender.send(Event::FrontHasDied).ok());
        Ok(thread::Builder::new().name("front".into()).spawn(wait).map(drop)?)
    }

    pub(super) fn daemon(&self) -> Option<Pid> {
        self.daemon
    }

    pub(super) fn set_grace(&mut self, grace: Option<Duration>) {
        self.grace = grace.unwrap_or(GRACE);
    }

    pub(super) fn outlive_front(&mut self) {
        if self.front == Front::Waits {
            self.front = Front::IsDone;
        }
    }

    /// Returns when the command has ended, with its status. If the job ends first, so do all of the step's processes.
    pub(super) fn run(&mut self, (mut command, terminal): (Command, Option<Unconnected>)) -> Result<u8> {
        heed_signals(&self.signals, terminal.is_some().then_some(SIGTSTP))?;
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
        self.wait_until(None, |it| it.status.is_some() || it.must_end());
        if self.status.is_none() {
            self.end_processes()?;
            self.reap();
        }
        Ok(self.status.unwrap_or(FAILURE))
    }

    /// Returns when the job must end, with whether it has failed.
    pub(super) fn await_finish(&mut self) -> bool {
        if heed_signals(&self.signals, None).is_ok() {
            self.wait_until(None, Supervisor::must_end);
        }
        self.end.unwrap_or(true)
    }

    pub(super) fn is_finished_as_failed(&self) -> bool {
        self.end == Some(true)
    }

    pub(super) fn must_end(&self) -> bool {
        self.end.is_some() || self.must_kill() || self.interruption.is_some()
    }

    pub(super) fn has_processes(&mut self) -> Result<bool> {
        self.reap();
        let found = processes::descendants(&self.strangers, self.daemon)?;
        Ok(found.processes.len() + found.inner_daemons.len() > 0)
    }

    /// Returns when all have ended, or must.
    pub(super) fn await_processes(&mut self) -> Result<()> {
        while !self.must_end() && self.has_processes()? {
            self.handle_event(None);
        }
        Ok(())
    }

    /// Ends the step's terminal, if it has one of its own.
    pub(super) fn hang_up(&mut self) {
        self.relay = self.terminal.take().map(Terminal::hang_up).or(self.relay.take());
    }

    /// Returns once the step's output and this process's messages have been written.
    pub(super) fn await_messages(&mut self) {
        [self.relay.take(), self.speaker.take()].into_iter().flatten().for_each(|it| _ = it.join());
    }

    pub(super) fn check_inner_jobs(&self) -> Result<()> {
        ensure!(
            !self.has_inner_loss && self.receipts().are_signed(),
            "a job that was still running inside this one is not known to have saved its work"
        );
        Ok(())
    }

    pub(super) fn check_fate(&self) -> Result<()> {
        ensure!(!self.has_loss, "the job has lost work");
        ensure!(!self.is_alone, "the job's mount has died, and its unsaved work is lost");
        Ok(())
    }

    pub(super) fn can_ask_daemon(&self) -> bool {
        !self.is_alone && !self.is_interrupted()
    }

    /// It says goodbye to the servers, so that nobody waits for its rights. Returns whether it is known to have saved all.
    pub(super) fn dismiss_daemon(&mut self) -> bool {
        link::send(&self.link, &Order::Leave);
        let is_over = |it: &Supervisor| it.is_alone || it.is_interrupted();
        let daemon = self.daemon.map(|it| Task(it.as_raw_pid().cast_unsigned()));
        while !is_over(self) && daemon.is_some_and(|it| !it.has_ended()) {
            self.handle_event(Some(LOOK_INTERVAL));
        }
        // It can't be reaped while one of its threads waits for the disk of the cache, which may have stalled.
        self.wait_until(Some(Instant::now() + TIME_TO_REAP), is_over);
        let is_heard = |it: &Supervisor| it.last_save.is_some() || it.has_heard_all || it.is_interrupted();
        self.wait_until(Some(Instant::now() + LAST_NEWS), is_heard);
        self.last_save == Some(true)
    }

    /// Once it has been dismissed.
    pub(super) fn has_daemon_been_killed(&self) -> bool {
        self.is_alone && self.last_save.is_none()
    }

    /// Does not wait for whoever reads the job's standard error.
    fn mention(&mut self, text: impl Display + Send + 'static) {
        let earlier = self.speaker.take();
        let speak = move || {
            earlier.map(JoinHandle::join);
            say(text);
        };
        self.speaker = thread::Builder::new().name("speaker".into()).spawn(speak).ok();
    }

    fn is_doomed(&self) -> bool {
        self.has_loss || self.is_alone
    }

    fn must_kill(&self) -> bool {
        self.is_doomed() || self.front == Front::HasDied
    }

    fn is_interrupted(&self) -> bool {
        self.interruption.is_some_and(|it| it.elapsed() >= self.grace.saturating_add(TIME_TO_FINISH))
    }

    /// Notes the inner daemons at once, since the next signal may end them with their PID namespace.
    fn find_processes(&mut self) -> io::Result<Found> {
        let mut found = processes::descendants(&self.strangers, self.daemon)?;
        self.inner_daemons.extend(&found.inner_daemons);
        self.receipts().note(&found.inner_daemons);
        if let Role::Keeper(strays) = &self.role {
            let inner = strays.inner_jobs()?;
            found.processes.extend(inner.processes);
            found.inner_daemons.extend(inner.inner_daemons);
        }
        Ok(found)
    }

    fn receipts(&self) -> &Receipts {
        match &self.role {
            Role::Keeper(strays) => &strays.receipts,
            Role::Step { receipts, .. } => receipts,
        }
    }

    fn signal(&self, processes: &[Pid], signal: Signal) {
        let refused = processes::signal(processes, signal);
        if let (Role::Step { have_signalled, .. }, false) = (&self.role, refused.is_empty()) {
            have_signalled(&refused, signal);
        }
    }

    pub(super) fn end_processes(&mut self) -> Result<()> {
        self.signal_processes_until_gone().context("cannot find the job's processes")
    }

    fn signal_processes_until_gone(&mut self) -> io::Result<()> {
        let mut left = self.find_processes()?;
        if !left.processes.is_empty() && !self.must_kill() {
            let which = if self.status.is_some() {
                "have outlived the command"
            } else {
                "run as the job is finished"
            };
            self.mention(format!("ending the processes that {which}: {}", processes::names(&left.processes)));
            self.signal(&left.processes, Signal::TERM);
            self.signal(&left.processes, Signal::CONT);
        }
        processes::signal(&left.inner_daemons, Signal::CONT);
        let began = Instant::now();
        while left.processes.len() + left.inner_daemons.len() > 0 && !self.is_interrupted() {
            if self.is_doomed() {
                left.processes.append(&mut left.inner_daemons);
            }
            if self.must_kill() || began.elapsed() >= self.grace {
                self.signal(&left.processes, Signal::KILL);
            }
            self.handle_event(Some(LOOK_INTERVAL));
            left = self.find_processes()?;
        }
        Ok(())
    }

    /// `save` waits for the servers.
    pub(super) fn save<T: Send + 'static>(
        &mut self,
        save: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.await_work(save, Supervisor::is_doomed)
    }

    /// Has a thread do `work`, and waits for that unless it `is_in_vain` or a signal interrupts.
    pub(super) fn await_work<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
        is_in_vain: fn(&Supervisor) -> bool,
    ) -> Result<T> {
        let is_over = |it: &Supervisor| it.is_work_done || is_in_vain(it) || it.is_interrupted();
        let (sender, (result, outcome)) = (self.sender.clone(), mpsc::channel());
        self.is_work_done = false;
        if !is_over(self) {
            let work = move || (result.send(work()).ok(), sender.send(Event::WorkDone).ok());
            thread::Builder::new().name("save".into()).spawn(work)?;
            self.wait_until(Some(Instant::now() + SLOW_SAVE), is_over);
        }
        if !is_over(self) {
            self.mention("waiting for the job's work to be saved");
            self.wait_until(None, is_over);
        }
        if let Ok(outcome) = outcome.try_recv() {
            return outcome;
        }
        self.check_fate()?;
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
                Some(command) => {
                    let signal = Signal::from_named_raw(number).expect("it is forwarded");
                    if !pass_on_to_group(signal, command, is_from_terminal, self.terminal.as_ref()) {
                        self.signal(&[command], signal);
                    }
                }
                None if matches!(number, SIGUSR1 | SIGUSR2 | SIGTSTP) => {}
                None => _ = self.interruption.get_or_insert_with(Instant::now),
            },
            Event::News(Some(News::Loss)) => self.has_loss = true,
            Event::News(Some(News::Ready(mounted))) => self.mounted = Some(mounted),
            Event::News(Some(News::Left { is_saved })) => self.last_save = Some(is_saved),
            Event::News(Some(News::End)) => _ = self.end.get_or_insert(false),
            // A daemon's death counts once it has been reaped.
            Event::News(None) => {
                (self.has_heard_all, self.is_alone) = (true, self.is_alone || self.daemon.is_none())
            }
            Event::Finish { has_failed } => _ = self.end.get_or_insert(has_failed),
            Event::FrontHasDied if self.front == Front::Waits => self.front = Front::HasDied,
            Event::FrontHasDied => {}
            Event::WorkDone => self.is_work_done = true,
        }
    }

    fn reap(&mut self) {
        while let Ok(Some((child, status))) = wait(WaitOptions::NOHANG) {
            self.strangers.retain(|&stranger| stranger != child);
            self.is_alone |= Some(child) == self.daemon;
            self.has_inner_loss |= self.inner_daemons.remove(&child) && status.exit_status() != Some(0);
            if self.command.take_if(|command| *command == child).is_some() {
                let status = status.exit_status().or(status.terminating_signal().map(|it| SIGNALLED + it));
                self.status = status.map(|it| it as u8);
            }
        }
    }
}

/// A terminal signals a whole group, which the command may have left: this process's, unless the job has its `own` terminal.
/// Returns whether the command has had the signal thereby.
fn pass_on_to_group(signal: Signal, command: Pid, is_from_terminal: bool, own: Option<&Terminal>) -> bool {
    // Not rustix's, which has no way to name a group outside this PID namespace.
    let process = unistd::Pid::from_raw(command.as_raw_pid());
    let signal_foreground = || match own {
        Some(terminal) => terminal.signal(signal).map(|group| unistd::Pid::from_raw(group.as_raw_pid())),
        None => Some(unistd::getpgrp()),
    };
    // Nothing shows whether a signal was sent to this process's group, which such a job has left.
    let is_for_group = is_from_terminal || own.is_some() && !matches!(signal.as_raw(), SIGUSR1 | SIGUSR2);
    let group = unistd::getpgid(Some(process)).ok().filter(|_| is_for_group);
    let signalled = group.and_then(|_| signal_foreground());
    match group {
        Some(_) if group == signalled => {}
        Some(group) if group == process => _ = kill_process_group(command, signal),
        // Its own terminal has hung up, and has no foreground any more.
        Some(group) if signalled.is_none() => {
            _ = Pid::from_raw(group.as_raw()).map(|it| kill_process_group(it, signal))
        }
        _ => return false,
    }
    true
}

/// The standard error is the job's, and may be a closed pipe or a lost file. The status must not depend on it.
pub(super) fn say(text: impl Display) {
    let _ = writeln!(io::stderr(), "deputy: {text}");
}

/// For the process in front of a step's `supervisor`. A terminal signals both.
pub(super) fn forward_signals(supervisor: Pid) -> io::Result<()> {
    let forward = move |event| {
        if let Event::Signal { number, is_from_terminal: false } = event {
            processes::signal(&[supervisor], Signal::from_named_raw(number).expect("it is forwarded"));
        }
    };
    heed_signals(&watch_signals(&[], forward)?, None)
}

/// One that is ignored, as under nohup, stays so for the command.
fn heed_signals(signals: &Handle, further: Option<i32>) -> io::Result<()> {
    let ignored = Task(std::process::id()).ignored_signals();
    let mut heeded = FORWARDED.into_iter().chain(further).filter(|signal| ignored & 1 << (signal - 1) == 0);
    heeded.try_for_each(|signal| signals.add_signal(signal))
}

fn watch_signals(first: &[i32], heed: impl Fn(Event) + Send + 'static) -> io::Result<Handle> {
    let mut signals = SignalsInfo::<WithRawSiginfo>::new(first)?;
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
        signals.forever().map(event).for_each(heed)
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
