//! `--cache SRC:DEST`: a shared cache is cloned into the job, and replaced by the job's copy once that has succeeded and is saved.
//!
//! All of it is done with the rights of the job's user. The new version is put together in a directory beside SRC, and changes places with
//! the old one. That directory has an expiry from the start, so neither a crash nor the old version stays for good.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{
    Access, AtFlags, CWD, Mode, OFlags, RenameFlags, ResolveFlags, accessat, fstat, mkdirat, openat2,
    renameat, renameat_with, statat, unlinkat,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::graft::{inode, path_of};
use super::sandbox::Sight;
use super::user::User;
use crate::control::bulk::Purpose;
use crate::control::bulk::command::Delegate;
use crate::control::bulk::paths::on_a_mount;
use crate::control::bulk::versions::{self, Attempt, Failures, IfMissing, copy_one_version};
use crate::control::{self, Request};
use crate::kernel::{DeviceNumber, request_syncfs};
use crate::visits::JobName;

pub(super) const MAX_CACHES: usize = 16;
/// A publication that takes longer fails.
const TIME_TO_PUBLISH: Duration = Duration::from_secs(3600);
/// A clone of an old version that takes longer starts over.
const TIME_TO_CLONE: Duration = Duration::from_secs(30);
/// Each takes another job's first publication at that very moment, or a removal.
const ATTEMPTS: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CacheOption {
    /// The absolute path of the directory that has SRC.
    pub(super) parent: OsString,
    pub(super) name: OsString,
    dest: OsString,
}

impl CacheOption {
    pub(super) fn parse(text: OsString) -> Result<CacheOption, String> {
        let colon = text.as_bytes().iter().rposition(|&byte| byte == b':').ok_or("it must be SRC:DEST")?;
        let [src, dest] = [&text.as_bytes()[..colon], &text.as_bytes()[colon + 1..]]
            .map(|it| Path::new(OsStr::from_bytes(it)));
        let src = std::path::absolute(on_a_mount(src).unwrap_or(src.into()))
            .map_err(|error| format!("SRC: {error}"))?;
        let (parent, name) = src.parent().zip(src.file_name()).ok_or("SRC must end in a name")?;
        let dest = PathBuf::from_iter(dest.components().filter(|&it| it != Component::CurDir));
        let option = CacheOption { parent: parent.into(), name: name.into(), dest: dest.into() };
        option.check().map(|()| option).map_err(|error| error.to_string())
    }

    /// A user's may not have come from `parse`.
    fn check(&self) -> Result<()> {
        let is_name = |it: Component<'_>| matches!(it, Component::Normal(_));
        ensure!(Path::new(&self.name).file_name() == Some(&self.name), "SRC must end in a name");
        ensure!(
            !self.dest.is_empty() && Path::new(&self.dest).components().all(is_name),
            "DEST must be a relative path below the job's directory, without `..`"
        );
        Ok(())
    }

    /// A directory that the path only leads out of again may be gone when the job ends. Any later symbolic link stays in it.
    fn without_steps_up(&self) -> Result<CacheOption> {
        let parent = Path::new(&self.parent);
        let Some(detour) = parent.ancestors().find(|it| it.ends_with("..")) else { return Ok(self.clone()) };
        let parent = detour.canonicalize()?.join(parent.strip_prefix(detour)?).into();
        Ok(CacheOption { parent, ..self.clone() })
    }

    /// A clone would let the user read what is hidden by a mount in SRC, whose directory is in `sight`.
    pub(super) fn ensure_bare(&self, sight: Option<&Sight>) -> Result<()> {
        let mounts = sight.map(Sight::mountpoints).transpose()?.unwrap_or_default();
        let is_bare = !mounts.iter().any(|it| it.starts_with(&self.name));
        ensure!(is_bare, "something is mounted in {}", self.src().display());
        Ok(())
    }

    pub(super) fn src(&self) -> PathBuf {
        Path::new(&self.parent).join(&self.name)
    }
}

pub(super) fn check_all(options: &[CacheOption]) -> Result<()> {
    ensure!(options.len() <= MAX_CACHES, "a job can have {MAX_CACHES} caches");
    for (index, one) in options.iter().enumerate() {
        one.check()?;
        let overlap = |a: &Path, b: &Path| a.starts_with(b) || b.starts_with(a);
        let clashes = |other: &CacheOption| {
            overlap(one.dest.as_ref(), other.dest.as_ref()) || overlap(&one.src(), &other.src())
        };
        ensure!(!options[..index].iter().any(clashes), "two caches overlap at {}", one.src().display());
    }
    Ok(())
}

pub(super) struct Cache {
    option: CacheOption,
    /// On the job's own mount.
    parent: OwnedFd,
    /// The same in the sandbox of the job's user.
    sight: Option<Sight>,
    user: Option<User>,
}

impl Cache {
    /// Call before the claim, which a refusal then spares. `dir` is the job's directory, on its mount with `device`.
    pub(super) fn find(
        option: &CacheOption,
        dir: &Path,
        device: DeviceNumber,
        user: Option<&User>,
    ) -> Result<Cache> {
        let find = || {
            // Nothing is made on another file system.
            let nearest = Path::new(&option.parent)
                .ancestors()
                .find(|it| it.try_exists().unwrap_or(false))
                .unwrap_or("/".as_ref());
            ensure!(
                DeviceNumber::at(nearest)? == device,
                "it is not on the mount that has the job's directory"
            );
            let src = nearest.canonicalize()?.join(option.src().strip_prefix(nearest)?);
            ensure!(!src.starts_with(dir) && !dir.starts_with(&src), "it overlaps the job's directory");
            std::fs::create_dir_all(&option.parent)?;
            let parent = open_parent(option)?;
            ensure!(DeviceNumber::of_file(parent.as_fd())? == device, "it has left its mount meanwhile");
            ensure_replaceable(parent.as_fd(), &option.name)
                .context("the job's user could not replace it")?;
            Ok((option.without_steps_up()?, parent))
        };
        let (option, parent) =
            acting(user, find).with_context(|| format!("--cache {}", option.src().display()))?;
        Ok(Cache { option, parent, sight: None, user: user.cloned() })
    }

    pub(super) fn seen_by(self, sight: Option<Sight>) -> Cache {
        Cache { sight, ..self }
    }

    pub(super) fn parent(&self) -> BorrowedFd<'_> {
        self.parent.as_fd()
    }

    /// `dir` is the job's claimed directory. A missing SRC gives an empty DEST.
    pub(super) fn fill(&self, dir: BorrowedFd<'_>) -> Result<()> {
        let (dest, src) = (Path::new(&self.option.dest), self.option.src());
        let name = dest.file_name().expect("it has been checked");
        let fill = || {
            let place = self.acting(|| {
                dest.parent().into_iter().flatten().try_fold(dir.try_clone_to_owned()?, make_or_enter)
            })?;
            let aside = OsString::from_iter([name, ".deputy-replaced".as_ref()]);
            self.clear(place.as_fd(), name, &aside)?;
            let mut is_copied = self.copy_into(place.as_fd(), name);
            let is_over_quota =
                |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Failures| it.is_over_quota);
            // An earlier run's copy must not keep the job from being run again.
            if is_copied.as_ref().is_err_and(is_over_quota)
                && self.acting(|| Ok(statat(&place, &aside, AtFlags::SYMLINK_NOFOLLOW).is_ok()))?
            {
                tracing::warn!("the job's quota has no room for {}, which is removed", aside.display());
                self.delegate().remove(place.as_fd(), name, dest)?;
                self.delegate().remove(place.as_fd(), &aside, aside.as_ref())?;
                is_copied = self.copy_into(place.as_fd(), name);
            }
            if is_copied? { Ok(()) } else { self.acting(|| make_or_enter(place, name).map(drop)) }
        };
        fill().with_context(|| format!("--cache {}", src.display()))
    }

    /// Returns false if SRC is missing, or is what a removal has left of a version.
    fn copy_into(&self, place: BorrowedFd<'_>, name: &OsStr) -> Result<bool> {
        let source = (self.parent.as_fd(), &*self.option.name);
        let open = || self.acting(|| Ok(unless_missing(enter(source.0, source.1))?));
        let Some(first) = open()? else { return Ok(false) };
        let copy = |it: BorrowedFd<'_>| {
            let copy = self.delegate().copy(it, (place, name), Purpose::Cache, &self.option.src())?;
            match self.option.ensure_bare(self.sight.as_ref()) {
                Ok(()) => Ok(copy),
                Err(refusal) => copy.undo().and(Err(refusal)),
            }
        };
        copy_one_version(first, source, open, copy, IfMissing::Undo)
    }

    /// What an earlier job has left under that name is moved `aside`, in case that was no cache.
    fn clear(&self, place: BorrowedFd<'_>, name: &OsStr, aside: &OsStr) -> Result<()> {
        if self
            .acting(|| Ok(matches!(unlinkat(place, name, AtFlags::REMOVEDIR), Ok(()) | Err(Errno::NOENT))))?
        {
            return Ok(());
        }
        self.delegate().remove(place, aside, aside.as_ref())?;
        self.acting(|| Ok(renameat(place, name, place, aside)?))
    }

    /// Another mount may have moved SRC's directory since the job began, and what has SRC's name there is then no cache.
    fn ensure_at_its_path(&self) -> Result<()> {
        let found = unless_missing(open_parent(&self.option))?;
        let identify = |dir: BorrowedFd<'_>| Ok::<_, Errno>((DeviceNumber::of_file(dir)?, inode(dir)?));
        let found = found.map(|it| identify(it.as_fd())).transpose()?;
        ensure!(found == Some(identify(self.parent())?), "its directory has been moved since the job began");
        Ok(())
    }

    /// Call once the job's work is saved. The last step is saved by the next sync.
    pub(super) fn publish(&self, dir: BorrowedFd<'_>, job: JobName, index: usize) -> Result<()> {
        let (parent, name, dest) = (self.parent.as_fd(), &self.option.name, Path::new(&self.option.dest));
        let publish = || {
            let new = OsString::from(format!(".deputy-new-{}-{index}", job.number()));
            let (copy, bench) = self.acting(|| {
                self.ensure_at_its_path()?;
                let copy = enter(dir, dest.as_os_str()).with_context(|| dest.display().to_string())?;
                mkdirat(parent, &new, Mode::from_raw_mode(0o755))?;
                let bench = enter(parent, &new)?;
                let is_ours = fstat(&bench)?.st_uid == rustix::process::geteuid().as_raw();
                ensure!(
                    is_ours && path_of(bench.as_fd()).read_dir()?.next().is_none(),
                    "{} is another's",
                    new.display()
                );
                // Whatever the umask, a clone must be able to see that its version is whole.
                rustix::fs::chmod(path_of(bench.as_fd()), Mode::from_raw_mode(0o755))?;
                Ok((copy, bench))
            })?;
            self.expire(bench.as_fd(), &new, TIME_TO_PUBLISH)?;
            let replace = || {
                let old = self.acting(|| Ok(unless_missing(enter(parent, name))?))?;
                let purpose = Purpose::Successor(old.map(|it| inode(it.as_fd())).transpose()?);
                let place = (bench.as_fd(), versions::TREE.as_ref());
                self.delegate().copy(copy.as_fd(), place, purpose, dest)?.keep()?;
                request_syncfs(parent)?;
                self.replace_by(bench.as_fd(), &new)
            };
            let outcome = replace();
            let tidy_up = || match &outcome {
                Ok(Some(old)) => self.expire(bench.as_fd(), &versions::home_of(*old), TIME_TO_CLONE),
                Ok(None) => self.acting(|| Ok(unlinkat(parent, &new, AtFlags::REMOVEDIR)?)),
                Err(_) => self.expire(bench.as_fd(), &new, Duration::ZERO),
            };
            tidy_up().unwrap_or_else(|error| {
                tracing::warn!("an old version of {} may stay: {error:#}", name.display())
            });
            outcome.map(drop)
        };
        publish().with_context(|| {
            format!("the job's work is saved, but {} is not published", self.option.src().display())
        })
    }

    /// Gives SRC's name to the version in `bench`, which is called `new`. Returns the inode number of the one that has had it.
    ///
    /// The exchange can wait for other mounts, and SRC's directory be moved meanwhile. So it is undone unless a second look agrees.
    fn replace_by(&self, bench: BorrowedFd<'_>, new: &OsStr) -> Result<Option<u64>> {
        let own = self.acting(|| self.ensure_at_its_path().and_then(|()| Ok(version_in(bench)?)))?;
        let Some(old) = self.exchange(bench, new)? else { return Ok(None) };
        let Err(moved) = self.acting(|| self.ensure_at_its_path()) else { return Ok(Some(old)) };
        if self.exchange(bench, new).is_ok_and(|it| it.is_none_or(|it| it == own)) {
            return Err(moved);
        }
        // That ends its expiry.
        let left = format!(".deputy-left-{}", inode(bench)?);
        self.acting(|| Ok(renameat_with(self.parent(), new, self.parent(), &left, RenameFlags::NOREPLACE)?))?;
        Err(moved.context(format!("an earlier version is left in {left}")))
    }

    /// For a user in a sandbox that is done there, where a version with the user's mounts in it can't come into a kept tree.
    fn exchange(&self, bench: BorrowedFd<'_>, new: &OsStr) -> Result<Option<u64>> {
        let name = &self.option.name;
        let Some(Sight { namespace, dir }) = &self.sight else {
            return self.acting(|| Ok(take_place(bench, self.parent(), name)?));
        };
        let seen = match self.acting(|| Ok(enter(dir.as_fd(), new)))? {
            // The machine's mount has ended, and nothing moves on that view any more. In that namespace its mounts still count, by name.
            Err(Errno::NOTCONN) => {
                return namespace.visit(|_| self.acting(|| Ok(take_place(bench, self.parent(), name)?)));
            }
            seen => seen?,
        };
        let exchange = || {
            ensure!(inode(seen.as_fd())? == inode(bench)?, "{} has been moved", new.display());
            Ok(take_place(seen.as_fd(), dir.as_fd(), name)?)
        };
        let explain = |error| self.option.ensure_bare(self.sight.as_ref()).err().unwrap_or(error);
        let old = namespace.visit(|_| self.acting(exchange)).map_err(explain)?;
        request_syncfs(dir.as_fd())?;
        Ok(old)
    }

    /// `dir` must be empty, or kept still. It gets that `name` in the same step.
    fn expire(&self, dir: BorrowedFd<'_>, name: &OsStr, keep: Duration) -> Result<()> {
        let (parent, user) =
            (inode(self.parent.as_fd())?, self.user.as_ref().map_or(0, |it| it.uid().as_raw()));
        let request =
            Request::Expire { dir: inode(dir)?, parent, name: name.as_bytes().to_vec(), keep, user };
        control::ask_device(DeviceNumber::of_file(dir)?, &request)
    }

    fn acting<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        acting(self.user.as_ref(), work)
    }

    fn delegate(&self) -> Delegate {
        Delegate(self.user.as_ref().filter(|it| it.is_another()).map(User::ids))
    }
}

const DIRECTORY: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

fn acting<T: Send>(user: Option<&User>, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    match user {
        Some(user) => user.acting(|| Ok(work()))?,
        None => work(),
    }
}

fn open_parent(option: &CacheOption) -> Result<OwnedFd, Errno> {
    openat2(CWD, &option.parent, DIRECTORY, Mode::empty(), ResolveFlags::NO_MAGICLINKS)
}

/// It follows no symbolic link, and stays on the mount.
fn enter(start: BorrowedFd<'_>, path: &OsStr) -> Result<OwnedFd, Errno> {
    openat2(
        start,
        path,
        DIRECTORY,
        Mode::empty(),
        ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV,
    )
}

fn make_or_enter(dir: OwnedFd, name: &OsStr) -> Result<OwnedFd> {
    match mkdirat(&dir, name, Mode::from_raw_mode(0o777)) {
        Ok(()) | Err(Errno::EXIST) => enter(dir.as_fd(), name),
        Err(errno) => Err(errno),
    }
    .with_context(|| name.display().to_string())
}

fn unless_missing<T>(outcome: Result<T, Errno>) -> Result<Option<T>, Errno> {
    outcome.map(Some).or_else(|errno| if errno == Errno::NOENT { Ok(None) } else { Err(errno) })
}

/// The exchange checks all of it again.
fn ensure_replaceable(parent: BorrowedFd<'_>, name: &OsStr) -> io::Result<()> {
    let may_change = |dir| accessat(dir, ".", Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS);
    may_change(parent)?;
    let Some(src) = unless_missing(enter(parent, name))? else { return Ok(()) };
    may_change(src.as_fd())?;
    let (own, above) = (rustix::process::geteuid().as_raw(), fstat(parent)?);
    let is_sticky = Mode::from_raw_mode(above.st_mode).contains(Mode::SVTX);
    if is_sticky && ![0, above.st_uid, fstat(&src)?.st_uid].contains(&own) {
        Err(Errno::PERM.into())
    } else {
        Ok(())
    }
}

fn version_in(bench: BorrowedFd<'_>) -> Result<u64, Errno> {
    Ok(statat(bench, versions::TREE, AtFlags::SYMLINK_NOFOLLOW)?.st_ino)
}

/// Returns the inode number of the version that has had the name.
fn take_place(bench: BorrowedFd<'_>, parent: BorrowedFd<'_>, name: &OsStr) -> Result<Option<u64>, Errno> {
    for _ in 0..ATTEMPTS {
        let rename = |how| renameat_with(bench, versions::TREE, parent, name, how);
        if unless_missing(rename(RenameFlags::EXCHANGE))?.is_some() {
            return version_in(bench).map(Some);
        }
        match rename(RenameFlags::NOREPLACE) {
            Err(Errno::EXIST) => {}
            outcome => return outcome.map(|()| None),
        }
    }
    Err(Errno::AGAIN)
}
