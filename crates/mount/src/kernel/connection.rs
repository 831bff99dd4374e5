//! A FUSE file system that is made out of sight, and put in place only once it is ready.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use fuser::{Filesystem, Session, SessionACL};
use parking_lot::Mutex;
use rustix::fs::{CWD, FileType, Mode, OFlags, ResolveFlags, openat2, statfs};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags,
    UnmountFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, mount_change,
    move_mount, open_tree, unmount,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::device_number::DeviceNumber;
use super::guardian::Guardian;
use super::loop_device::LoopDevice;
use super::tag::Tag;

const DEVICE: &str = "/dev/fuse";
const NAME: &str = "deputy";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transport {
    /// `fuseblk`, over a loop device.
    Block,
    Plain,
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(crate) struct Restrictions {
    // Gains a mount on which programs can change nothing; no speed was measured. Off since jobs write. Turn it on for
    // machines that only read, rather than remount them so later. See journal/bugs/kernel/read-only-remount.md.
    /// Refuse all changes
    #[arg(long)]
    pub(crate) read_only: bool,
    // Gains setuid programs and file capabilities; nothing to measure. Off since any client can make a file setuid
    // root. Turn it on only if all who have a client's certificate may be root here. No journal entry decides it;
    // journal/bugs/kernel/former-owner-changes-a-file.md shows what is at stake.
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
    // Dropped first: letting go of the mount waits for answers, unless the connection has ended.
    guardian: Option<Guardian>,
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
            let mount = new_mount(self.transport, &self.source, device, None, flags, attributes);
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
        ("rootmode", &format!("{:o}", FileType::Directory.as_raw_mode())),
        ("user_id", "0"),
        ("group_id", "0"),
    ];
    for (key, value) in settings {
        fsconfig_set_string(&context, key, value).with_context(|| format!("{kind} refuses {key}"))?;
    }
    if let Some(tag) = tag {
        fsconfig_set_string(&context, Tag::OPTION, tag.to_string())?;
    }
    for &key in ["default_permissions", "allow_other"].iter().chain(flags) {
        fsconfig_set_flag(&context, key).with_context(|| format!("{kind} refuses {key}"))?;
    }
    fsconfig_create(&context).with_context(|| format!("cannot make a {kind} file system"))?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

impl Connection {
    /// Nothing is answered until the session runs.
    pub(crate) fn open<F: Filesystem>(
        transport: Transport,
        restrictions: Restrictions,
        filesystem: F,
    ) -> Result<(Connection, Session<F>)> {
        let block = (transport == Transport::Block).then(LoopDevice::new).transpose()?;
        let source = block.as_ref().map_or(NAME, |block| &block.path).to_owned();
        let device = File::options().read(true).write(true).open(DEVICE);
        let device = device.with_context(|| format!("cannot open {DEVICE}, which takes root"))?;
        let (attributes, tag) = (restrictions.attributes(), Tag::draw());
        let mount = new_mount(transport, &source, device.as_fd(), Some(tag), &[], attributes)?;

        let session = Session::from_fd(filesystem, device.into(), SessionACL::All, { let mut config = fuser::Config::default(); config.n_threads = Some(crate::trial::TRIAL.readers); config })?;
        let id = DeviceNumber::of_file(mount.as_fd())?;
        let guardian = Guardian::start(id.0)
            .inspect_err(|error| tracing::warn!(%error, "if killed, this mount may need `umount -f`"))
            .ok();
        Ok((Connection { guardian, mount, id, transport, source, tag }, session))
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
            _guardian: self.guardian,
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
    _guardian: Option<Guardian>,
    path: PathBuf,
    id: DeviceNumber,
    covers_dead_mount: bool,
}

impl Attachment {
    /// Unmounts, unless somebody has. Programs that still use the mount get errors. Everything must have been saved.
    pub(crate) fn detach(self) -> Result<()> {
        if DeviceNumber::at(&self.path).ok() == Some(self.id) {
            match unmount(&self.path, UnmountFlags::FORCE | UnmountFlags::DETACH) {
                Ok(()) | Err(Errno::INVAL) => {}
                Err(error) => {
                    Err(error).with_context(|| format!("cannot unmount {}", self.path.display()))?
                }
            }
        }
        if self.covers_dead_mount { remove_dead_mounts(&self.path) } else { Ok(()) }
    }

    pub(crate) fn covers_dead_mount(&self) -> bool {
        self.covers_dead_mount
    }
}

/// Those that show at `path`, one after the other.
pub(crate) fn remove_dead_mounts(path: &Path) -> Result<()> {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    while is_dead_mount(path) {
        remove_dead_mount(path)?;
    }
    Ok(())
}

/// Whether `path` shows what a killed daemon has left.
pub(crate) fn is_dead_mount(path: &Path) -> bool {
    matches!(statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED))
}

fn remove_dead_mount(path: &Path) -> Result<()> {
    unmount(path, UnmountFlags::DETACH)
        .with_context(|| format!("cannot remove the dead mount at {}", path.display()))
}
