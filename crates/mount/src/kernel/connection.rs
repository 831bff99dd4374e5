//! A FUSE file system that is made out of sight, and put in place only once it is ready.

use std::fmt;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use fuser::{Filesystem, Session, SessionACL};
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, StatxFlags, fstat, major, minor, openat2, statfs,
    statx,
};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags,
    UnmountFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, mount_change,
    move_mount, open_tree, unmount,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::disk::{Audience, Disk, Saver};
use super::guardian::Guardian;
use super::logbook::SECTOR_BYTES;
use super::loop_device::LoopDevice;
use super::tag::Tag;

const DEVICE: &str = "/dev/fuse";
const NAME: &str = "deputy";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transport {
    /// `fuseblk`, over a loop device.
    Block,
    /// `fuseblk`, over a [`Disk`] whose flushes reach the daemon.
    Flush,
    Plain,
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(crate) struct Restrictions {
    // Gains a mount on which programs can change nothing; no speed was measured. Off since jobs write. Turn it on for
    // machines that only read, rather than remount them so later. See journal/bug-read-only-remount.md.
    /// Refuse all changes
    #[arg(long)]
    read_only: bool,
    // Gains setuid programs and file capabilities; nothing to measure. Off since any client can make a file setuid
    // root. Turn it on only if all who have a client's certificate may be root here. No journal entry decides it;
    // journal/bug-former-owner-changes-a-file.md shows what is at stake.
    /// Honour the setuid and setgid bits of programs
    #[arg(long)]
    allow_setuid: bool,
    // Gains device files, as in a chroot; nothing to measure. Off since any client can make a node for this machine's
    // disk. Turn it on only if all who have a client's certificate may be root here. No journal entry.
    /// Let device files be opened
    #[arg(long)]
    allow_devices: bool,
}

impl Restrictions {
    /// As mount(8) spells them.
    pub(crate) fn options(self) -> [(&'static str, bool); 3] {
        [("ro", self.read_only), ("suid", self.allow_setuid), ("dev", self.allow_devices)]
    }

    fn attributes(self) -> MountAttrFlags {
        let mut flags = MountAttrFlags::MOUNT_ATTR_NOATIME;
        flags.set(MountAttrFlags::MOUNT_ATTR_RDONLY, self.read_only);
        flags.set(MountAttrFlags::MOUNT_ATTR_NOSUID, !self.allow_setuid);
        flags.set(MountAttrFlags::MOUNT_ATTR_NODEV, !self.allow_devices);
        flags
    }
}

/// Belongs to the thread that opened it, and ends with that thread at the latest.
pub(crate) struct Connection {
    // Dropped first: letting go of the mount waits for answers, unless these have ended.
    guardian: Option<Guardian>,
    disk: Option<Disk>,
    mount: OwnedFd,
    id: DeviceNumber,
    transport: Transport,
    source: String,
    tag: Tag,
}

/// A connection's file system. It does not keep that alive.
pub(crate) struct Superblock {
    id: DeviceNumber,
    transport: Transport,
    source: String,
    device: OwnedFd,
}

impl Superblock {
    pub(super) fn number(&self) -> DeviceNumber {
        self.id
    }

    /// A mount that nobody else can see. Fails with `ENOTCONN` if the file system has gone.
    pub(super) fn mount_again(&self) -> Result<OwnedFd, Errno> {
        let (device, attributes) = (self.device.as_fd(), MountAttrFlags::empty());
        let mount = |flags| {
            let mount =
                new_mount(self.transport, &self.source, FileType::Directory, device, None, flags, attributes);
            mount.map_err(|error| match error.downcast_ref() {
                Some(&errno @ (Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOSPC | Errno::BUSY)) => {
                    errno
                }
                _ => Errno::NOTCONN,
            })
        };
        // Root may have made the file system read-only, and then so must each new mount ask for it.
        let mount =
            mount(&[]).or_else(|errno| if errno == Errno::BUSY { mount(&["ro"]) } else { Err(errno) })?;
        if DeviceNumber::of_file(mount.as_fd())? == self.id { Ok(mount) } else { Err(Errno::NOTCONN) }
    }
}

/// Given a `device` that is in use, the kernel mounts the file system that it already has.
fn new_mount(
    transport: Transport,
    source: &str,
    root: FileType,
    device: BorrowedFd<'_>,
    tag: Option<Tag>,
    flags: &[&str],
    attributes: MountAttrFlags,
) -> Result<OwnedFd> {
    let kind = if transport == Transport::Plain { "fuse" } else { "fuseblk" };
    let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)
        .with_context(|| format!("cannot make a {kind} file system, which takes root"))?;
    let settings = [
        ("source", source),
        ("subtype", NAME),
        ("fd", &device.as_raw_fd().to_string()),
        ("rootmode", &format!("{:o}", root.as_raw_mode())),
        ("user_id", "0"),
        ("group_id", "0"),
    ];
    for (key, value) in settings {
        fsconfig_set_string(&context, key, value).with_context(|| format!("{kind} refuses {key}"))?;
    }
    if let Some(tag) = tag {
        fsconfig_set_string(&context, Tag::OPTION, tag.to_string())?;
    }
    if transport == Transport::Flush {
        fsconfig_set_string(&context, "blksize", SECTOR_BYTES.to_string())?;
    }
    for &key in ["default_permissions", "allow_other"].iter().chain(flags) {
        fsconfig_set_flag(&context, key).with_context(|| format!("{kind} refuses {key}"))?;
    }
    fsconfig_create(&context).with_context(|| format!("cannot make a {kind} file system"))?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

fn open_device() -> Result<File> {
    let device = File::options().read(true).write(true).open(DEVICE);
    device.with_context(|| format!("cannot open {DEVICE}, which takes root"))
}

/// `device` is a fresh `/dev/fuse`, for the keeper.
fn new_disk(device: &File, audience: Audience) -> Result<(Disk, LoopDevice)> {
    let attributes = MountAttrFlags::empty();
    let backing =
        new_mount(Transport::Plain, "keeper", FileType::RegularFile, device.as_fd(), None, &[], attributes)?;
    Disk::new(backing, device.try_clone()?, audience)
}

impl Connection {
    /// Nothing is answered until the session runs.
    pub(crate) fn open<F: Filesystem>(
        transport: Transport,
        audience: Audience,
        restrictions: Restrictions,
        filesystem: F,
    ) -> Result<(Connection, Session<F>)> {
        let keepers_device = (transport == Transport::Flush).then(open_device).transpose()?;
        let (disk, block) = match &keepers_device {
            Some(device) => new_disk(device, audience).map(|(disk, block)| (Some(disk), Some(block)))?,
            None => (None, (transport == Transport::Block).then(LoopDevice::new).transpose()?),
        };
        let source = block.as_ref().map_or(NAME, |block| &block.path).to_owned();
        let device = open_device()?;
        let (attributes, tag) = (restrictions.attributes(), Tag::draw());
        let mount =
            new_mount(transport, &source, FileType::Directory, device.as_fd(), Some(tag), &[], attributes)?;

        let session = Session::from_fd(filesystem, device.into(), SessionACL::All, Default::default())?;
        let id = DeviceNumber::of_file(mount.as_fd())?;
        // Should the keeper die, flushes wait for as long as programs can make changes.
        let guardian = match Guardian::start(id.0, keepers_device) {
            Err(error) if disk.is_some() => return Err(error),
            guardian => guardian
                .inspect_err(|error| tracing::warn!(%error, "if killed, this mount may need `umount -f`"))
                .ok(),
        };
        let connection = Connection { guardian, disk, mount, id, transport, source, tag };
        connection.disk.as_ref().zip(block).map(|(disk, block)| disk.begin(block)).transpose()?;
        Ok((connection, session))
    }

    /// Does nothing on a transport without flushes.
    pub(crate) fn serve_flushes(&self, saver: impl Saver) -> Result<()> {
        self.disk.as_ref().map_or(Ok(()), |disk| disk.serve(saver)).context("cannot reach the keeper")
    }

    pub(crate) fn superblock(&self, device: OwnedFd) -> Superblock {
        Superblock { id: self.id, transport: self.transport, source: self.source.clone(), device }
    }

    pub(crate) fn tag(&self) -> Tag {
        self.tag
    }

    pub(crate) fn root(&self) -> BorrowedFd<'_> {
        self.mount.as_fd()
    }

    pub(crate) fn device(&self) -> DeviceNumber {
        self.id
    }

    /// Returns a function that finds `subdir`, and makes a mount of it for [`narrow`](Self::narrow). It waits
    /// for the servers, and needs a thread of its own. The kernel confines programs to such a mount as it does to any bind mount.
    pub(crate) fn finder(&self, subdir: PathBuf) -> Result<impl FnOnce() -> Result<Subtree> + use<>> {
        let root = self.mount.try_clone()?;
        Ok(move || {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let dir = match openat2(&root, &subdir, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
                Err(Errno::LOOP) => bail!("--subdir {}: the path may not contain symlinks", subdir.display()),
                dir => dir.with_context(|| format!("--subdir {}", subdir.display()))?,
            };
            let flags = OpenTreeFlags::OPEN_TREE_CLONE
                | OpenTreeFlags::OPEN_TREE_CLOEXEC
                | OpenTreeFlags::AT_EMPTY_PATH;
            let clone = || open_tree(&dir, "", flags);
            // Before Linux 6.15 only a mount that is attached can be cloned.
            let subtree = clone().or_else(|_| attach_out_of_sight(root.as_fd()).and_then(|()| clone()));
            Ok(Subtree(subtree.context("cannot mount a subdirectory")?))
        })
    }

    pub(crate) fn narrow(&mut self, subtree: Subtree) {
        self.mount = subtree.0;
    }

    /// Takes the place of a dead mount, if there is one. The directory below never shows, since a sync would succeed
    /// there.
    pub(crate) fn attach(self, path: &Path) -> Result<Attachment> {
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS;
        let put = |flags| move_mount(&self.mount, "", CWD, path, flags);
        // Before Linux 6.5 nothing can go beneath a mount, so the dead one is covered instead.
        let follows_dead_mount = is_dead_mount(path);
        let is_beneath = follows_dead_mount && put(flags | MoveMountFlags::MOVE_MOUNT_BENEATH).is_ok();
        if is_beneath {
            remove_dead_mount(path)?;
        } else {
            put(flags).with_context(|| format!("cannot mount on {}", path.display()))?;
        }
        Ok(Attachment {
            guardian: self.guardian,
            disk: self.disk,
            path: path.to_owned(),
            id: self.id,
            covers_dead_mount: follows_dead_mount && !is_beneath,
        })
    }
}

/// Gives this thread a mount namespace of its own, and puts `mount` there until the thread ends.
#[allow(unsafe_code)]
fn attach_out_of_sight(mount: BorrowedFd<'_>) -> Result<(), Errno> {
    // SAFETY: the table of descriptors stays shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    mount_change("/", MountPropagationFlags::PRIVATE)?;
    move_mount(mount, "", CWD, "/", MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
}

/// A mount of one directory of a connection.
pub(crate) struct Subtree(OwnedFd);

/// A connection that programs can see.
pub(crate) struct Attachment {
    guardian: Option<Guardian>,
    disk: Option<Disk>,
    path: PathBuf,
    id: DeviceNumber,
    covers_dead_mount: bool,
}

impl Attachment {
    /// Unmounts, unless somebody has. Programs that still use the mount get errors. Everything must have been saved.
    pub(crate) fn detach(mut self) -> Result<()> {
        if DeviceNumber::at(&self.path).ok() == Some(self.id) {
            self.close_disk();
            match unmount(&self.path, UnmountFlags::FORCE | UnmountFlags::DETACH) {
                Ok(()) | Err(Errno::INVAL) => {}
                Err(error) => {
                    Err(error).with_context(|| format!("cannot unmount {}", self.path.display()))?
                }
            }
        }
        while self.covers_dead_mount && is_dead_mount(&self.path) {
            remove_dead_mount(&self.path)?;
        }
        // Only now, so that somebody's `umount` returns with no dead mount left.
        self.close_disk();
        Ok(())
    }

    /// Unmounting flushes the disk, and waits for this. Without it the guardian could keep it waiting for a dead keeper.
    fn close_disk(&mut self) {
        if let Some(disk) = self.disk.take() {
            disk.close();
            self.guardian = None;
        }
    }
}

/// Whether `path` shows what a killed daemon has left.
pub(crate) fn is_dead_mount(path: &Path) -> bool {
    matches!(statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED))
}

fn remove_dead_mount(path: &Path) -> Result<()> {
    unmount(path, UnmountFlags::DETACH)
        .with_context(|| format!("cannot remove the dead mount at {}", path.display()))
}

/// In the kernel's own encoding, by which it also names connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct DeviceNumber(u32);

impl fmt::Display for DeviceNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.0 >> 20, self.0 & 0xf_ffff)
    }
}

impl DeviceNumber {
    pub(crate) fn at(path: &Path) -> Result<DeviceNumber, Errno> {
        DeviceNumber::of(CWD, path)
    }

    pub(crate) fn of_file(file: BorrowedFd<'_>) -> Result<DeviceNumber, Errno> {
        DeviceNumber::of(file, Path::new(""))
    }

    /// That of a file system on `disk`.
    pub(super) fn of_disk(disk: &File) -> DeviceNumber {
        let device = fstat(disk).expect("it is open").st_rdev;
        DeviceNumber(major(device) << 20 | minor(device))
    }

    /// Asks no daemon.
    fn of(dir: BorrowedFd<'_>, path: &Path) -> Result<DeviceNumber, Errno> {
        let stat = statx(dir, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        Ok(DeviceNumber(stat.stx_dev_major << 20 | stat.stx_dev_minor))
    }
}
