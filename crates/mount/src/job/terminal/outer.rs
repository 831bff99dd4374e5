//! Root's terminal, which `deputy run` may share with its shell and with the rest of a pipeline.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use nix::unistd::getpgrp;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, open};
use rustix::io::{Errno, write};
use rustix::termios::{LocalModes, OptionalActions, OutputModes, Termios, isatty, tcgetattr, tcsetattr};

use crate::job::inherited::kind;

const ADDS_RETURNS: OutputModes = OutputModes::OPOST.union(OutputModes::ONLCR);

pub(super) struct Outer {
    pub(super) file: OwnedFd,
    is_readable: bool,
    /// Its modes from before it was made raw, and since.
    taken: Option<(Termios, Termios)>,
}

impl Outer {
    /// The controlling terminal, or else that of a standard stream. Also returns those of `inherited` that are on it.
    pub(super) fn find(inherited: &[BorrowedFd<'_>]) -> io::Result<Option<(Outer, Vec<RawFd>)>> {
        // In a description of its own, `O_NONBLOCK` disturbs nobody else.
        let reopen = |path: &str, access| {
            open(path, access | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC, Mode::empty())
        };
        let file = match reopen("/dev/tty", OFlags::RDWR) {
            Err(Errno::NXIO | Errno::NOENT) => {
                let streams = inherited.iter().filter(|it| it.as_raw_fd() <= 2 && device(it).is_some());
                let Some(stream) = streams.max_by_key(|it| access(it) == Ok(OFlags::RDWR)) else {
                    return Ok(None);
                };
                let own = reopen(&format!("/proc/self/fd/{}", stream.as_raw_fd()), access(stream)?).ok();
                own.filter(|it| device(it) == device(stream))
                    .map_or_else(|| stream.try_clone_to_owned(), Ok)?
            }
            file => file?,
        };
        let own = device(&file).ok_or(Errno::NOTTY)?;
        let descriptors = inherited.iter().filter(|it| device(it) == Some(own)).map(AsRawFd::as_raw_fd);
        let is_readable = access(&file)? != OFlags::WRONLY;
        Ok(Some((Outer { file, is_readable, taken: None }, descriptors.collect())))
    }

    /// Whether what is typed now is meant for this process's group.
    #[allow(unsafe_code)]
    pub(super) fn is_ours(&self) -> bool {
        // Not rustix's, which has no way to name a group outside this PID namespace.
        // SAFETY: it is given no memory.
        let front = nix::Error::result(unsafe { libc::tcgetpgrp(self.file.as_raw_fd()) });
        self.is_readable && [Ok(getpgrp().as_raw()), Err(nix::Error::ENOTTY)].contains(&front)
    }

    /// Whether a whole line has been typed in plain sight, so not for a pager or as a password.
    pub(super) fn has_line(&self) -> bool {
        tcgetattr(&self.file).is_ok_and(|it| it.local_modes.contains(LocalModes::ICANON | LocalModes::ECHO))
            && poll(&mut [PollFd::new(&self.file, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }

    /// A shell takes it back unasked, if this process is stopped.
    pub(super) fn is_taken(&self) -> bool {
        let is_in_force =
            |raw: &Termios| tcgetattr(&self.file).is_ok_and(|it| it.local_modes == raw.local_modes);
        self.taken.as_ref().is_some_and(|(_, raw)| is_in_force(raw)) && self.is_ours()
    }

    /// Leaves all keys to the job's terminal. Others still write here, so output is treated as before.
    pub(super) fn take(&mut self) -> io::Result<()> {
        let before = tcgetattr(&self.file)?;
        let mut raw = before.clone();
        raw.make_raw();
        (raw.output_modes, raw.control_modes) = (before.output_modes, before.control_modes);
        self.set(&raw)?;
        self.taken = Some((before, raw));
        Ok(())
    }

    /// Returns whether it was taken.
    pub(super) fn give_back(&mut self) -> bool {
        self.is_taken() && self.taken.take().is_some_and(|(before, _)| self.set(&before).is_ok())
    }

    /// The job's terminal has put carriage returns into `output` already, if it is to have any.
    pub(super) fn show(&self, output: &[u8]) -> io::Result<()> {
        let modes = tcgetattr(&self.file)?;
        let lines = || output.split_inclusive(|&byte| byte == b'\n');
        if !modes.output_modes.contains(ADDS_RETURNS) {
            self.write_all(output)
        } else if lines().any(|line| line.ends_with(b"\n") && !line.ends_with(b"\r\n")) && self.is_taken() {
            let mut literal = modes.clone();
            literal.output_modes -= OutputModes::OPOST;
            self.set(&literal).and_then(|()| self.write_all(output)).and(self.set(&modes))
        } else {
            let parts =
                lines().flat_map(|line| line.strip_suffix(b"\r\n").map_or([line, b""], |it| [it, b"\n"]));
            self.write_all(&Vec::from_iter(parts.flatten().copied()))
        }
    }

    fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match write(&self.file, bytes) {
                Err(Errno::AGAIN | Errno::INTR) => {
                    _ = poll(&mut [PollFd::new(&self.file, PollFlags::OUT)], None)
                }
                // It was given only for reading.
                Err(Errno::BADF) => break,
                count => bytes = &bytes[count?..],
            }
        }
        Ok(())
    }

    fn set(&self, modes: &Termios) -> io::Result<()> {
        Ok(tcsetattr(&self.file, OptionalActions::Now, modes)?)
    }
}

fn access(file: impl AsFd) -> Result<OFlags, Errno> {
    Ok(fcntl_getfl(file)? & OFlags::ACCMODE)
}

/// Which terminal `file` is on, if any, also if it was opened as `/dev/tty` or `/dev/console`.
#[allow(unsafe_code)]
fn device(file: impl AsFd) -> Option<libc::c_uint> {
    let (file, mut number) = (file.as_fd(), 0);
    let is_terminal = kind(file) == Ok(FileType::CharacterDevice) && isatty(file);
    // SAFETY: this request writes one `c_uint`.
    (is_terminal && unsafe { libc::ioctl(file.as_raw_fd(), libc::TIOCGDEV, &raw mut number) } == 0)
        .then_some(number)
}
