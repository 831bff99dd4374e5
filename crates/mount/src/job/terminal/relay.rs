//! Carries output, keys, the window's size and stops between a job's terminal and root's.
//!
//! It leaves root's keyboard alone until the job shows that it wants that, so that a pager in the same pipeline can have it.

use std::io::{self, PipeReader, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use nix::sys::signal::{SIGTSTP, SaFlags, SigAction, SigHandler, SigSet, raise, sigaction};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, read, write};
use rustix::process::{Pid, Signal, getpgid, kill_current_process_group, kill_process_group};
use rustix::termios::{
    LocalModes, OptionalActions, SpecialCodeIndex, Winsize, tcgetattr, tcgetpgrp, tcgetwinsize, tcsetattr,
    tcsetwinsize,
};

use super::outer::Outer;

/// Nothing announces a move to the foreground, a reader, or a change of modes.
const LOOK_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
/// A line that nobody else has read for this long goes to the job.
const UNCLAIMED: Duration = Duration::from_millis(100);
const CHUNK_BYTES: usize = 4096;
/// More than a terminal holds. A process outside the job could write for ever.
const MAX_LAST_BYTES: usize = 1 << 18;

pub(super) struct Relay {
    outer: Outer,
    pub(super) master: Arc<OwnedFd>,
    /// On the job's side, and does not block.
    probe: OwnedFd,
    is_standard_input: bool,
    pub(super) is_asked_to_stop: Arc<AtomicBool>,
    /// What the job's terminal was last given.
    modes: LocalModes,
    size: Option<Winsize>,
    /// In the background, the modes may have been those of the shell's line editor.
    has_been_in_front: bool,
    wants_keys: bool,
    line_since: Option<Instant>,
    /// Those that the job's terminal has had no room for.
    keys: Vec<u8>,
}

impl Relay {
    pub(super) fn new(
        outer: Outer,
        master: OwnedFd,
        probe: OwnedFd,
        is_standard_input: bool,
    ) -> io::Result<Relay> {
        let mut relay = Relay {
            outer,
            master: Arc::new(master),
            probe,
            is_standard_input,
            is_asked_to_stop: Arc::default(),
            modes: LocalModes::empty(),
            size: None,
            has_been_in_front: false,
            wants_keys: false,
            line_since: None,
            keys: Vec::new(),
        };
        relay.copy_modes()?;
        relay.copy_size()?;
        Ok(relay)
    }

    /// Until the job has `ended`, or root's terminal hangs up. The job's then does so too.
    pub(super) fn run(mut self, command: (Pid, Pid), news: PipeReader, ended: &PipeReader) {
        if self.carry(command, news, ended).is_ok() {
            let mut shown = 0;
            while shown < MAX_LAST_BYTES
                && let Ok(count @ 1..) = self.show_output()
            {
                shown += count;
            }
        }
        self.outer.give_back();
    }

    fn carry(
        &mut self,
        (command, first_group): (Pid, Pid),
        news: PipeReader,
        ended: &PipeReader,
    ) -> io::Result<()> {
        let mut news = Some(news);
        loop {
            let when = |holds: bool, flags| if holds { flags } else { PollFlags::empty() };
            let mut files = [
                (ended.as_fd(), PollFlags::IN),
                (news.as_ref().unwrap_or(ended).as_fd(), PollFlags::IN),
                (self.outer.file.as_fd(), when(self.keys.is_empty() && self.outer.is_taken(), PollFlags::IN)),
                (self.master.as_fd(), PollFlags::IN | when(!self.keys.is_empty(), PollFlags::OUT)),
            ]
            .map(|(file, flags)| PollFd::from_borrowed_fd(file, flags));
            unless_early(poll(&mut files, Some(&LOOK_INTERVAL)))?;
            let [has_ended, has_news, has_keys, has_output] = files.map(|it| !it.revents().is_empty());
            if has_ended {
                return Ok(());
            }
            // Before a prompt is shown, so that no password is echoed.
            self.look()?;
            if has_output {
                self.show_output()?;
            }
            if has_keys && self.outer.is_taken() {
                self.read_keys()?;
            }
            if !self.keys.is_empty() {
                let has_strayed =
                    tcgetpgrp(&self.master) == Ok(first_group) && getpgid(Some(command)) == Ok(command);
                let count = unless_early(write(&self.master, &self.keys))?.unwrap_or(0);
                if has_strayed {
                    self.signal_for(&self.keys[..count], command)?;
                }
                self.keys.drain(..count);
            }
            // What the command wrote before it stopped comes first.
            if has_news && self.show_output()? == 0 {
                news.take_if(|news| news.read_exact(&mut [0]).is_err());
                news.iter().try_for_each(|_| self.follow_stop(command))?;
            }
        }
    }

    /// For a command that has made a `group` of its own in the background, as `timeout` does. The terminal's signals miss that.
    fn signal_for(&self, keys: &[u8], group: Pid) -> io::Result<()> {
        use SpecialCodeIndex as Key;
        let modes = tcgetattr(&self.master)?;
        for (key, signal) in
            [(Key::VINTR, Signal::INT), (Key::VQUIT, Signal::QUIT), (Key::VSUSP, Signal::TSTP)]
        {
            let key = modes.special_codes[key];
            if modes.local_modes.contains(LocalModes::ISIG) && key != 0 && keys.contains(&key) {
                // It may have ended.
                let _ = kill_process_group(group, signal);
            }
        }
        Ok(())
    }

    fn look(&mut self) -> io::Result<()> {
        self.copy_size()?;
        if !self.outer.is_ours() || self.outer.is_taken() {
            return Ok(());
        }
        let has_own_modes = tcgetattr(&self.master)?.local_modes != self.modes;
        self.wants_keys |= has_own_modes;
        // Another job may have had the keyboard when they were copied.
        let were_raw = (tcgetattr(&self.outer.file)?.local_modes - self.modes).contains(LocalModes::ICANON);
        if !has_own_modes && (were_raw || !self.has_been_in_front) {
            self.copy_modes()?;
        }
        // Even an empty read takes the lock that a waiting reader holds. Nothing shows one that waits in `poll`.
        self.wants_keys |= read(&self.probe, &mut [0u8; 0]) == Err(Errno::AGAIN);
        let has_line = self.is_standard_input && self.outer.has_line();
        self.line_since = has_line.then(|| self.line_since.unwrap_or_else(Instant::now));
        self.wants_keys |= self.line_since.is_some_and(|it| it.elapsed() >= UNCLAIMED);
        if !self.wants_keys {
            return Ok(());
        }
        // A Ctrl-D that has been typed already would turn into a zero.
        while self.keys.len() < CHUNK_BYTES && self.outer.has_line() {
            if self.read_keys()?.is_some_and(|count| count == 0 || !self.keys.ends_with(b"\n")) {
                self.keys.push(tcgetattr(&self.master)?.special_codes[SpecialCodeIndex::VEOF]);
            }
        }
        self.outer.take()
    }

    fn copy_modes(&mut self) -> io::Result<()> {
        self.has_been_in_front = self.outer.is_ours();
        let modes = tcgetattr(&self.outer.file)?;
        self.modes = modes.local_modes;
        Ok(tcsetattr(&self.master, OptionalActions::Now, &modes)?)
    }

    fn copy_size(&mut self) -> io::Result<()> {
        let size = tcgetwinsize(&self.outer.file)?;
        if self.size.replace(size) != Some(size) {
            tcsetwinsize(&self.master, size)?;
        }
        Ok(())
    }

    fn read_keys(&mut self) -> io::Result<Option<usize>> {
        let mut chunk = [0; CHUNK_BYTES];
        let count = unless_early(read(&self.outer.file, &mut chunk))?;
        self.keys.extend(&chunk[..count.unwrap_or(0)]);
        Ok(count)
    }

    fn show_output(&self) -> io::Result<usize> {
        let mut chunk = [0; CHUNK_BYTES];
        let fill = |room: &mut [u8]| unless_early(read(&self.master, room)).map(Option::unwrap_or_default);
        let mut count = fill(&mut chunk[..CHUNK_BYTES - 1])?;
        if chunk[..count].ends_with(b"\r") {
            count += fill(&mut chunk[count..=count])?;
        }
        self.outer.show(&chunk[..count]).map(|()| count)
    }

    /// Stops this process too, so that its shell goes on, unless only some signal from elsewhere can have stopped the command.
    #[allow(unsafe_code)]
    fn follow_stop(&mut self, command: Pid) -> io::Result<()> {
        let had_keys = self.outer.give_back();
        if !(self.is_asked_to_stop.swap(false, SeqCst) || had_keys) {
            return Ok(());
        }
        // SAFETY: the only handler that this sets is the one that was there.
        let set = |action: SigAction| unsafe { sigaction(SIGTSTP, &action) };
        let plain = |handler| SigAction::new(handler, SaFlags::empty(), SigSet::empty());
        SigSet::from(SIGTSTP).thread_unblock()?;
        let usual = set(plain(SigHandler::SigIgn))?;
        if had_keys {
            kill_current_process_group(Signal::TSTP)?;
        }
        set(plain(SigHandler::SigDfl))?;
        raise(SIGTSTP)?;
        set(usual)?;
        for group in [getpgid(Some(command)), tcgetpgrp(&self.master)].into_iter().flatten() {
            // It may have ended.
            let _ = kill_process_group(group, Signal::CONT);
        }
        Ok(())
    }
}

fn unless_early(outcome: Result<usize, Errno>) -> Result<Option<usize>, Errno> {
    match outcome {
        Err(Errno::AGAIN | Errno::INTR) => Ok(None),
        outcome => outcome.map(Some),
    }
}
