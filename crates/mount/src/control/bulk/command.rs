//! The caller's side. The kernel resolves its paths, with its permissions and in its namespace.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use deputy_filesystem::Errno;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::fs::{Mode, OFlags};

use super::conversation::{Conversation, open};
use super::frames::Sender;
use super::paths::either_form;
use super::versions::{Alteration, Attempt, Failures, IfMissing, copy_one_version};
use super::{Ids, Order, Purpose, archive};
use crate::control::{self, Request};

#[derive(clap::Args)]
pub struct RemoveArgs {
    /// A file or directory on a mount. An absolute path whose first name this machine lacks leads from the root of the file system
    #[arg(value_parser = either_form::<PathBuf>())]
    path: PathBuf,
    // Gains the room of a job that will never end its claim; nothing to measure. Off since a job that still runs loses its
    // work. Turn it on for a dead worker's tree. See journal/decisions/jobs/whole-trees.md.
    /// End the claims in the tree, which fails their jobs; for root
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct UnpackArgs {
    /// The archive, plain or compressed; - is the standard input
    tar: PathBuf,
    /// A directory on a mount; it is made if it is missing
    #[arg(value_parser = either_form::<PathBuf>())]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct CloneArgs {
    /// A file or directory on any mount of the same cluster
    #[arg(value_parser = either_form::<PathBuf>())]
    src: PathBuf,
    /// The name of the copy, which must be free
    #[arg(value_parser = either_form::<PathBuf>())]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct TreeArgs {
    /// A directory on a mount
    #[arg(value_parser = either_form::<PathBuf>())]
    dir: PathBuf,
}

pub fn seal(TreeArgs { dir }: TreeArgs) -> Result<()> {
    let sealed = Conversation::begin(&dir, Order::Seal, &[open(&dir, OFlags::DIRECTORY)?]);
    let sealed = sealed.and_then(|mut it| it.hear(&dir, &bar(None, "{spinner}")));
    sealed.with_context(|| format!("cannot seal {}", dir.display()))
}

pub fn warm(TreeArgs { dir }: TreeArgs) -> Result<()> {
    Conversation::begin(&dir, Order::Warm, &[open(&dir, OFlags::DIRECTORY)?])?.hear(&dir, &counter())
}

pub fn remove(RemoveArgs { path, force }: RemoveArgs) -> Result<()> {
    let (parent, name) = split(&path)?;
    let is_no_directory = |error: io::Error| error.kind() == io::ErrorKind::NotADirectory;
    if path.as_os_str().as_bytes().ends_with(b"/") && fs::metadata(&path).is_err_and(is_no_directory) {
        bail!("{path:?}: {}", Errno::NOTDIR);
    }
    let dir = match open(parent, OFlags::DIRECTORY) {
        Err(error) if error.downcast_ref() == Some(&Errno::NOENT) => return require_mount_above(parent),
        dir => dir?,
    };
    Conversation::begin(parent, Order::Remove { name, force, opens_dirs: false }, &[dir])?
        .hear(&path, &counter())
}

pub fn clone(CloneArgs { src, dir }: CloneArgs) -> Result<()> {
    let (parent, name) = split(&dir)?;
    let (parent_of_copy, first) = (open(parent, OFlags::DIRECTORY)?, open(&src, OFlags::NOFOLLOW)?);
    ensure!(fs::symlink_metadata(&dir).is_err(), "{} exists", dir.display());
    let is_within = || Some(fs::canonicalize(parent).ok()?.starts_with(fs::canonicalize(&src).ok()?));
    ensure!(src.is_symlink() || is_within() != Some(true), "cannot copy {} into itself", src.display());
    control::connect(parent)?;
    let (own, place) = (Delegate(None), (parent_of_copy.as_fd(), OsStr::from_bytes(&name)));
    let copy = |version: BorrowedFd<'_>| own.copy(version, place, Purpose::Undoable, &src);
    // A path such as `.` or `link/` names no entry that could be replaced.
    let entry = split(&src)
        .ok()
        .filter(|_| !src.as_os_str().as_bytes().ends_with(b"/") || !src.components().as_path().is_symlink());
    let Some((above, name)) = entry else { return copy(first.as_fd())?.keep() };
    let (above, again) = (open(above, OFlags::DIRECTORY)?, || Ok(open(&src, OFlags::NOFOLLOW).ok()));
    copy_one_version(first, (above.as_fd(), OsStr::from_bytes(&name)), again, copy, IfMissing::Keep).map(drop)
}

/// Gives orders by descriptors, with a user's rights in place of root's if it has one. `shown` is a tree's path in messages.
pub(crate) struct Delegate(pub(crate) Option<Ids>);

/// A clone that the mount has gone through with, and may still take back.
pub(crate) struct Copy {
    conversation: Conversation,
    outcome: Result<()>,
    name: PathBuf,
}

impl Delegate {
    pub(crate) fn copy(
        &self,
        original: BorrowedFd<'_>,
        (dir, name): (BorrowedFd<'_>, &OsStr),
        purpose: Purpose,
        shown: &Path,
    ) -> Result<Copy> {
        let order = Order::Clone { name: name.as_bytes().to_vec(), purpose };
        let mut conversation = self.give(order, &[dir, original])?;
        match conversation.hear(shown, &counter()) {
            Err(error) if !error.is::<Failures>() => Err(error),
            outcome => Ok(Copy { conversation, outcome, name: name.into() }),
        }
    }

    /// Also where the user's own directories lack permissions.
    pub(crate) fn remove(&self, dir: BorrowedFd<'_>, name: &OsStr, shown: &Path) -> Result<()> {
        let order = Order::Remove { name: name.as_bytes().to_vec(), force: false, opens_dirs: true };
        self.give(order, &[dir])?.hear(shown, &counter())
    }

    fn give(&self, order: Order, descriptors: &[BorrowedFd<'_>]) -> Result<Conversation> {
        let request = match self.0.clone() {
            Some(user) => Request::BulkFor(user, order),
            None => Request::Bulk(order),
        };
        let path = format!("/proc/self/fd/{}", descriptors[0].as_raw_fd());
        Conversation::with(path.as_ref(), &request, descriptors)
    }
}

impl Attempt for Copy {
    fn alteration(&self) -> Option<Alteration> {
        // What the clone could not list has not been removed.
        self.conversation.alteration.filter(|&it| it != Alteration::Incomplete || self.outcome.is_ok())
    }

    fn keep(mut self) -> Result<()> {
        // The mount has said how it went. This only waits until it is done with the command.
        let stream = &mut self.conversation.stream;
        let _ = stream.get_ref().shutdown(Shutdown::Write).and_then(|()| io::copy(stream, &mut io::sink()));
        self.outcome
    }

    fn undo(mut self) -> Result<()> {
        let asked = self.conversation.stream.get_mut().write_all(&[0]).map_err(Into::into);
        asked.and_then(|()| self.conversation.hear(&self.name, &counter())).context(
            "the original was replaced meanwhile, and the first copy can't be removed, or has others' work in it",
        )
    }
}

pub fn unpack(UnpackArgs { tar, dir }: UnpackArgs) -> Result<()> {
    let input = if tar == Path::new("-") {
        io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(&tar)
    };
    let input = input.with_context(|| tar.display().to_string())?;
    // Nothing is made on another file system.
    require_mount_above(&dir)?;
    fs::create_dir_all(&dir).with_context(|| dir.display().to_string())?;
    let order = Order::Unpack { umask: rustix::process::umask(Mode::empty()).bits() as u16 };
    let mut conversation = Conversation::begin(&dir, order, &[open(&dir, OFlags::DIRECTORY)?])?;
    let bar = match input.metadata()?.len() {
        0 => bar(None, "{spinner} {bytes}, {bytes_per_sec}"),
        len => bar(Some(len), "{wide_bar} {bytes} of {total_bytes}, {eta} left"),
    };
    let (stream, input) = (conversation.stream.get_ref().try_clone()?, bar.wrap_read(input));
    let (verdict, reading) = std::sync::mpsc::channel();
    // It is not waited for if the daemon gives up, since its pipe may stay silent.
    thread::spawn(move || {
        let mut sender = Sender::new(&stream);
        let _ = verdict.send(archive::send(input, &mut sender).and(sender.flush().map_err(Into::into)));
        stream.shutdown(Shutdown::Write)
    });
    let outcome = conversation.hear(&dir, &bar);
    bar.finish_and_clear();
    let is_of_socket = |error: &anyhow::Error| {
        matches!(
            error.downcast_ref().map(io::Error::kind),
            Some(io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset)
        )
    };
    match reading.try_recv() {
        Ok(Err(error)) if outcome.is_ok() || !is_of_socket(&error) => {
            Err(error.context(tar.display().to_string()))
        }
        _ => outcome,
    }
}

/// Fails unless as much of `dir` as exists is on a mount.
fn require_mount_above(dir: &Path) -> Result<()> {
    let absolute = std::path::absolute(dir)?;
    let nearest = [dir].into_iter().chain(absolute.ancestors()).find(|it| it.try_exists().unwrap_or(false));
    control::connect(nearest.unwrap_or(dir)).map(drop).with_context(|| dir.display().to_string())
}

/// A path's directory and last name.
fn split(path: &Path) -> Result<(&Path, Vec<u8>)> {
    let name = path.as_os_str().as_bytes().rsplit(|&byte| byte == b'/').find(|name| !name.is_empty());
    let name = name
        .filter(|name| !matches!(*name, b"." | b".."))
        .with_context(|| format!("{path:?} must end in a name"))?;
    ensure!(name.len() <= deputy_proto::MAX_NAME_BYTES, "{path:?}: {}", Errno::NAMETOOLONG);
    Ok((path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref()), name.to_vec()))
}

fn counter() -> ProgressBar {
    bar(None, "{spinner} {msg} entries")
}

/// It shows only on a terminal.
fn bar(len: Option<u64>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("it is well formed");
    len.map_or_else(ProgressBar::no_length, ProgressBar::new)
        .with_style(style)
        .with_finish(ProgressFinish::AndClear)
}
