//! How a step's command is started.
//!
//! Root's gets a copy of the job's mount namespace, so that what it mounts hides neither the store nor `/proc` from the job's daemon.

use std::ffi::{OsStr, OsString};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::{fchdir, getpid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::badge::Badge;
use super::seccomp::Filter;
use super::terminal::{self, Session, Unconnected};
use super::user::User;
use super::{keys, processes};
use crate::options::{Limits, Options};
use crate::visits::JobName;

/// The command gets the limits that this process has when this is made.
pub(super) struct Launch {
    command: Command,
    limits: Limits,
    is_roots: bool,
    user: Option<User>,
    filter: Option<Filter>,
    terminal: Option<(Unconnected, Session)>,
}

impl Launch {
    pub(super) fn for_user(words: &[OsString]) -> Launch {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]);
        Launch { command, limits: Limits::own(), is_roots: false, user: None, filter: None, terminal: None }
    }

    /// `options` are those of the job's mount.
    pub(super) fn for_root(
        words: &[OsString],
        user: Option<User>,
        options: &Options,
        inherited: &[BorrowedFd<'_>],
    ) -> Result<Launch> {
        let mut launch = Launch::for_user(words);
        if let Some(user) = user.as_ref().filter(|user| user.is_another()) {
            launch.terminal = terminal::prepare(inherited, user.uid())
                .context("cannot give the job a terminal of its own")?;
            keys::variables(options)?.into_iter().for_each(|name| _ = launch.command.env_remove(name));
            launch.filter =
                Some(Filter::against_typing().context("cannot keep the job from typing into the terminal")?);
        }
        launch.command.envs(user.iter().flat_map(User::environment));
        Ok(Launch { is_roots: true, user, ..launch })
    }

    /// It is to start in `dir`, which is at `path`. A keeper's own command has no number as a `step`.
    #[allow(unsafe_code)]
    pub(super) fn into_command(
        self,
        job: JobName,
        step: Option<u32>,
        dir: OwnedFd,
        path: &OsStr,
    ) -> (Command, Option<Unconnected>) {
        let Launch { mut command, limits, is_roots, user, filter, terminal } = self;
        let ((terminal, session), supervisor) = (terminal.unzip(), getpid());
        command.env("PWD", path).env(processes::JOB_VARIABLE, job.to_string());
        let badge = step.map(|step| Badge::of_step(job, step));
        command.envs(badge.map(Badge::variable));
        let prepare = move || {
            let parent = session.as_ref().map_or(Ok(supervisor), |it| it.begin(supervisor))?;
            // First, so that it moves along into the new namespace. No rename or link crosses from one to the other.
            fchdir(&dir)?;
            if is_roots {
                // SAFETY: the table of descriptors is left alone.
                unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
            }
            filter.iter().try_for_each(|filter| filter.install(0).map(drop))?;
            limits.impose()?;
            badge.into_iter().try_for_each(Badge::wear)?;
            user.iter().try_for_each(User::assume)?;
            processes::die_with(parent)
        };
        // SAFETY: it makes only system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(prepare) };
        (command, terminal)
    }
}
