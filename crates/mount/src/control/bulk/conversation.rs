//! Giving a mount an order, and hearing its news.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use deputy_filesystem::Errno;
use indicatif::ProgressBar;
use rustix::fs::{Mode, OFlags};

use super::versions::{Alteration, Failures};
use super::{News, Order};
use crate::control::{self, Request, turns};

pub(super) struct Conversation {
    pub(super) stream: BufReader<UnixStream>,
    pub(super) alteration: Option<Alteration>,
}

impl Conversation {
    /// Returns once the mount that `path` is on has taken the order.
    pub(super) fn begin(path: &Path, order: Order, descriptors: &[OwnedFd]) -> Result<Conversation> {
        let descriptors = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
        Conversation::with(path, &Request::Bulk(order), &descriptors)
    }

    pub(super) fn with(
        path: &Path,
        request: &Request,
        descriptors: &[BorrowedFd<'_>],
    ) -> Result<Conversation> {
        let stream = turns::send(|| control::connect(path), request, descriptors)?;
        let mut conversation = Conversation { stream, alteration: None };
        conversation.next().map(|_| conversation)
    }

    pub(super) fn next(&mut self) -> Result<News> {
        let mut line = String::new();
        ensure!(
            self.stream.read_line(&mut line).is_ok_and(|len| len > 0),
            "the mount hung up before it was done"
        );
        match serde_json::from_str(&line)
            .context("cannot read the mount's answer; is it of an older version?")?
        {
            News::Refused(why) => bail!(why),
            news => Ok(news),
        }
    }

    /// Prints each failure, with its path below `top`.
    pub(super) fn hear(&mut self, top: &Path, bar: &ProgressBar) -> Result<()> {
        let (mut failures, mut is_over_quota) = (0_u64, false);
        loop {
            match self.next()? {
                News::Working(entries) => bar.set_message(entries.to_string()),
                News::Failed { path, errno } => {
                    is_over_quota |= errno == libc::EDQUOT;
                    let path = if path.is_empty() { top.to_owned() } else { join(top, &path) };
                    bar.suspend(|| {
                        eprintln!("deputy: {path:?}: {}", explain(Errno::from_raw_os_error(errno)))
                    });
                    failures += 1;
                }
                News::Altered(alteration) => self.alteration = Some(alteration),
                _ if failures == 0 => return Ok(()),
                _ => bail!(Failures { count: failures, is_over_quota }),
            }
        }
    }
}

fn join(top: &Path, path: &[u8]) -> PathBuf {
    let path = Path::new(OsStr::from_bytes(path));
    top.join(path.strip_prefix("/").unwrap_or(path))
}

fn explain(errno: Errno) -> String {
    match errno {
        Errno::DOM => "its path has `..` in it".into(),
        Errno::LOOP => "its path leads through a symbolic link that loops or leaves the directory".into(),
        Errno::XDEV => "another file system is mounted there, or it would cross the edge of a quota".into(),
        Errno::BUSY => "a job has claimed it".into(),
        Errno::ROFS => "it is in a sealed tree, which can only be removed whole".into(),
        Errno::STALE => "it has been moved or removed meanwhile, or a directory above it has".into(),
        Errno::DEADLK => "it is the copy itself".into(),
        Errno::OVERFLOW => "this user namespace lacks its owner or group".into(),
        errno => errno.to_string(),
    }
}

pub(super) fn open(path: &Path, flags: OFlags) -> Result<OwnedFd> {
    rustix::fs::open(path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        .with_context(|| path.display().to_string())
}

/// The path that leads from the root of the file system to `dir` now. The kernel knows nothing of other mounts' moves above a mount's top.
pub(super) fn locate(dir: &Path) -> Result<PathBuf> {
    let mut conversation = Conversation::begin(dir, Order::Locate, &[open(dir, OFlags::empty())?])?;
    loop {
        if let News::Path(path) = conversation.next()? {
            return Ok(path.into());
        }
    }
}
