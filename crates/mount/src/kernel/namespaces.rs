//! What a mount must see to if it runs in a container.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{iter, thread};

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashSet;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxAttributes, StatxFlags, fstat, openat, openat2, statx,
};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, Uid, chroot, fchdir};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::mount_table::{MountEntry, MountTable, mount_id};

/// The inode of the one namespace that has all processes.
const FIRST_PID_NAMESPACE: u64 = 0xefff_fffc;
/// How long a walk to a mount may take in a namespace whose other file systems are anybody's.
const TIME_TO_WALK: Duration = Duration::from_secs(5);

/// The inode of this process's.
pub(crate) fn pid_namespace() -> io::Result<u64> {
    Ok(fs::metadata("/proc/self/ns/pid")?.ino())
}

/// Callers outside the mount's PID namespace are refused. A mount that would be passed on to them had better say so at once.
pub(crate) fn ensure_callers_are_seen(mountpoint: &Path) -> Result<()> {
    if pid_namespace()? == FIRST_PID_NAMESPACE {
        return Ok(());
    }
    let mount =
        MountEntry::of(mountpoint).with_context(|| format!("cannot mount on {}", mountpoint.display()))?;
    ensure!(
        mount.is_none_or(|it| it.propagation.group.is_none()),
        "{} is on a shared mount, but callers outside this PID namespace can't be served; \
         run in the machine's own, or use `mount --make-private`",
        mountpoint.display()
    );
    Ok(())
}

/// All mounts that a program could meet on `mountpoint`, which must be resolved, must have the same `dir`.
///
/// The one that counts is process 1's, since a mount serves one PID namespace. Its table is readable without
/// `CAP_SYS_PTRACE`; its root is not. Another will do on a private mount that has been made since `dir` was put in place:
/// no mount with another has been there, or can come.
pub(crate) fn ensure_state_is_shared(dir: &Path, mountpoint: &Path) -> Result<()> {
    let (own, first) = (MountTable::own()?, MountTable::of(Pid::INIT).context("/proc/1/mountinfo")?);
    let resolved = fs::canonicalize(dir).with_context(|| dir.display().to_string())?;
    let is_secluded = |it: &MountEntry| {
        let is_private =
            it.propagation.group.or(it.propagation.master).is_none() && first.get(it.id).is_none();
        is_private && own.walk(&resolved).is_some_and(|dir| own.position(dir.id) <= own.position(it.id))
    };
    ensure!(
        own.locate(&resolved) == first.locate(&resolved) || own.walk(mountpoint).is_some_and(is_secluded),
        "{} is not the directory that process 1 has there, so a loss could not be passed on between mounts on {}; \
         bind that one in",
        dir.display(),
        mountpoint.display()
    );
    Ok(())
}

/// Whether this process is known to have another mount namespace than process 1.
pub(crate) fn has_own_mount_namespace() -> bool {
    let tables = MountTable::own().ok().zip(MountTable::of(Pid::INIT).ok());
    tables.is_some_and(|(own, first)| own.iter().all(|mount| first.get(mount.id).is_none()))
}

/// Whether `path` is the top of a Deputy mount, or of a bind mount from one. Asks no daemon.
pub(crate) fn is_deputy_root(path: &Path) -> io::Result<bool> {
    let attributes = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?.stx_attributes;
    Ok(attributes.contains(StatxAttributes::MOUNT_ROOT)
        && MountEntry::of(path)?.is_some_and(|it| it.is_deputy))
}

/// Keeps the mount namespace until this process's descriptors have been closed.
///
/// A process that is killed lets go of its namespace before the kernel closes its `/dev/fuse`. If it is the last one in there,
/// it unmounts, and waits for ever for its own answer.
pub(crate) fn hold_mount_namespace() -> io::Result<()> {
    File::open("/proc/self/ns/mnt").map(std::mem::forget)
}

pub(crate) struct MountNamespace(pub(crate) OwnedFd);

impl MountNamespace {
    pub(crate) fn own() -> io::Result<MountNamespace> {
        Ok(MountNamespace(File::open("/proc/self/ns/mnt")?.into()))
    }

    pub(crate) fn of(process: Pid) -> io::Result<MountNamespace> {
        Ok(MountNamespace(File::open(format!("/proc/{process}/ns/mnt"))?.into()))
    }

    /// From the oldest, and with those that are made meanwhile. Where the kernel does not list them, these are the processes' own.
    pub(crate) fn all() -> Box<dyn Iterator<Item = MountNamespace>> {
        let own = MountNamespace::own().ok();
        let is_listed = |own: &MountNamespace| {
            own.related(libc::NS_MNT_GET_PREV).err().is_none_or(|it| it.kind() == io::ErrorKind::NotFound)
        };
        if let Some(own) = own.filter(is_listed) {
            let along = |request| move |it: &MountNamespace| it.related(request).ok().map(MountNamespace);
            let oldest = iter::successors(Some(own), along(libc::NS_MNT_GET_PREV)).last();
            // Each is looked for only after the one before it has been used.
            let (mut first, mut last) = (oldest, None);
            return Box::new(iter::from_fn(move || {
                last = first.take().or_else(|| along(libc::NS_MNT_GET_NEXT)(last.as_ref()?));
                last.as_ref()?.try_clone().ok()
            }));
        }
        let mut seen = FxHashSet::default();
        let namespace = move |process: fs::DirEntry| {
            let namespace =
                MountNamespace::of(Pid::from_raw(process.file_name().to_str()?.parse().ok()?)?).ok()?;
            seen.insert(fstat(&namespace.0).ok()?.st_ino).then_some(namespace)
        };
        Box::new(fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(namespace))
    }

    /// A new one, whose mounts are peers of this one's where those are shared.
    #[allow(unsafe_code)]
    pub(crate) fn copy(&self) -> Result<MountNamespace> {
        self.visit(|inside| {
            // SAFETY: the table of descriptors stays shared.
            unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
            Ok(MountNamespace(openat(&inside.0, "ns/mnt", OFlags::CLOEXEC, Mode::empty())?))
        })
    }

    pub(crate) fn try_clone(&self) -> io::Result<MountNamespace> {
        self.0.try_clone().map(MountNamespace)
    }

    /// Whether it belongs to this process's user namespace. In any other, a user could lift `nodev` and `nosuid` from what is mounted there.
    pub(crate) fn is_roots(&self) -> io::Result<bool> {
        // The request must not reach a file that only poses as a namespace.
        if !fs::read_link(format!("/proc/self/fd/{}", self.0.as_raw_fd()))?
            .as_os_str()
            .as_encoded_bytes()
            .starts_with(b"mnt:[")
        {
            return Ok(false);
        }
        Ok(fstat(self.related(libc::NS_GET_USERNS)?)?.st_ino == fs::metadata("/proc/self/ns/user")?.ino())
    }

    /// The user who has made the user namespace that it belongs to.
    #[allow(unsafe_code)]
    pub(crate) fn owner(&self) -> io::Result<Uid> {
        let (users, mut owner) = (self.related(libc::NS_GET_USERNS)?, 0_u32);
        // SAFETY: this request writes one user id.
        nix::Error::result(unsafe {
            libc::ioctl(users.as_raw_fd(), libc::NS_GET_OWNER_UID, &raw mut owner)
        })?;
        Ok(Uid::from_raw(owner))
    }

    #[allow(unsafe_code)]
    fn related(&self, request: libc::Ioctl) -> io::Result<OwnedFd> {
        // SAFETY: these requests need no argument, and return a new descriptor.
        Ok(unsafe {
            OwnedFd::from_raw_fd(nix::Error::result(libc::ioctl(self.0.as_raw_fd(), request, 0_usize))?)
        })
    }

    /// The top of one of its mounts, unless that is covered.
    pub(crate) fn open_top(&self, mount: &MountEntry) -> Result<OwnedFd> {
        let (namespace, path, (sender, found)) =
            (self.try_clone()?, mount.mountpoint.clone(), mpsc::channel());
        let open = move |_: &Inside| {
            Ok(openat2(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), ResolveFlags::NO_SYMLINKS)?)
        };
        thread::Builder::new().spawn(move || sender.send(namespace.enter(open)).ok())?;
        let top = found.recv_timeout(TIME_TO_WALK)??;
        ensure!(mount_id(top.as_fd())? == mount.id, "the path leads to another mount");
        Ok(top)
    }

    /// Where something is mounted in `dir`, from there. A job's public mount shows what lies beneath it, and is left out.
    pub(crate) fn mountpoints_in(&self, dir: BorrowedFd<'_>) -> Result<BTreeSet<PathBuf>> {
        let view = mount_id(dir)?;
        let within = self.visit(|inside| inside.table_within(dir))?;
        // A view that has been unmounted seems to have no mounts on it, and never comes back. So this one is read second.
        let table = self.visit(Inside::table)?;
        ensure!(table.get(view).is_some(), "its mount has left the caller's namespace");
        let own = within.children(view).filter(|it| !table.is_public(it));
        Ok(own.map(|it| it.mountpoint.iter().skip(1).collect()).collect())
    }

    /// Does `work` on a thread that has entered it, at its root. `/proc` may be anything there.
    pub(crate) fn visit<T: Send>(&self, work: impl FnOnce(&Inside) -> Result<T> + Send) -> Result<T> {
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, || self.enter(work))?.join().expect("a panic aborts")
        })
    }

    /// Moves this thread there for good.
    #[allow(unsafe_code)]
    fn enter<T>(&self, work: impl FnOnce(&Inside) -> Result<T>) -> Result<T> {
        let inside = Inside(File::open("/proc/thread-self")?);
        // SAFETY: the table of descriptors stays shared.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Mount))?;
        work(&inside)
    }
}

/// A visiting thread's own directory in `/proc`.
pub(crate) struct Inside(File);

impl Inside {
    pub(crate) fn table(&self) -> Result<MountTable> {
        let mut text = Vec::new();
        File::from(openat(&self.0, "mountinfo", OFlags::CLOEXEC, Mode::empty())?).read_to_end(&mut text)?;
        Ok(MountTable::parse(&text))
    }

    /// The mounts on and in `dir`, and those on them, with their paths from there. No rename above `dir` changes the answer, as one can
    /// between two paths. It makes `dir` this thread's root for good, which limits any later table too.
    pub(crate) fn table_within(&self, dir: BorrowedFd<'_>) -> Result<MountTable> {
        fchdir(dir)?;
        chroot(".")?;
        self.table()
    }

    /// Unmounts the topmost of `mount` and what lies on it.
    pub(crate) fn detach(&self, mount: BorrowedFd<'_>) -> Result<()> {
        fchdir(&self.0)?;
        Ok(unmount(format!("fd/{}", mount.as_raw_fd()), UnmountFlags::DETACH)?)
    }
}
