//! The daemon's system calls on its own mount, which are the only way to make the kernel take an inode's attributes.
//!
//! `open_by_handle_at` finds an inode by its node id, with no path and no request. It needs a descriptor of the mount, the
//! *anchor*. That would keep `umount` from working, so there is one only while a call is under way.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};

use deputy_filesystem::{Cached, Progress};
use deputy_kernel_cache::{Dentry, Essentials, NodeId, Tid};
use deputy_proto::{Ino, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, StatxFlags, StatxTimestamp, chownat, open, openat, statx};
use rustix::io::Errno;

use super::connection::Superblock;
use super::device_number::DeviceNumber;

/// Why a thread of the daemon's has the kernel send it requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Errand {
    /// It opens the top of the mount, and must not wait for the servers.
    Anchor,
    /// It opens a file only to wait for its pages, and must neither ask the servers nor change what the kernel has cached.
    Pages,
    Inode,
    /// It wants only an inode's lock. Its setattr shows that it has that, and gets [`Errand::HAS_LOCK`].
    Lock,
}

impl Errand {
    pub(crate) const HAS_LOCK: Errno = Errno::DOM;
}

pub(crate) struct OwnCalls {
    mountpoint: PathBuf,
    superblock: Superblock,
    anchor: Mutex<Weak<OwnedFd>>,
    kept_anchor: OnceLock<Arc<OwnedFd>>,
    errands: Mutex<FxHashMap<Tid, Errand>>,
    /// How many there are. Each getattr asks, and there are mostly none.
    under_way: AtomicUsize,
}

impl OwnCalls {
    pub(crate) fn new(mountpoint: PathBuf, superblock: Superblock) -> OwnCalls {
        OwnCalls {
            mountpoint,
            superblock,
            anchor: Mutex::default(),
            kept_anchor: OnceLock::new(),
            errands: Mutex::default(),
            under_way: 0.into(),
        }
    }

    pub(crate) fn device_number(&self) -> DeviceNumber {
        self.superblock.number()
    }

    pub(crate) fn errand(&self, thread: Tid) -> Option<Errand> {
        (self.under_way.load(SeqCst) > 0).then(|| self.errands.lock().get(&thread).copied())?
    }

    /// Finds out whether this process is allowed such calls. It needs no server.
    pub(crate) fn prove(&self, root: BorrowedFd<'_>) -> io::Result<()> {
        open_node(self.open_anchor(root)?.as_fd(), NodeId::of(Ino::ROOT), libc::O_PATH).map(drop)
    }

    /// For a mount that nobody unmounts. Then no call walks a path.
    pub(crate) fn keep_anchor(&self, root: BorrowedFd<'_>) -> io::Result<()> {
        let anchor = Arc::new(self.open_anchor(root)?);
        *self.anchor.lock() = Arc::downgrade(self.kept_anchor.get_or_init(|| anchor));
        Ok(())
    }

    pub(crate) fn cached_progress(&self, node: NodeId) -> io::Result<Progress> {
        let inode = open_node(self.anchor()?.as_fd(), node, libc::O_PATH)?;
        let cached =
            statx(inode, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)?;
        let nanos =
            |it: StatxTimestamp| it.tv_sec.wrapping_mul(1_000_000_000).wrapping_add(it.tv_nsec.into());
        let [mtime, ctime] = [cached.stx_mtime, cached.stx_ctime].map(nanos).map(Timestamp);
        let is_file = FileType::from_raw_mode(cached.stx_mode.into()).is_file();
        Ok(Progress {
            perm: cached.stx_mode & 0o7777,
            mtime,
            ctime,
            links: cached.stx_nlink,
            size: if is_file { cached.stx_size } else { 0 },
        })
    }

    /// Asks the daemon through the kernel, and then asks the kernel alone.
    pub(crate) fn stat(&self, node: NodeId) -> io::Result<Cached> {
        let cached = self.with_inode(Errand::Inode, node, |inode| {
            let stat = |how| statx(inode, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS);
            stat(AtFlags::STATX_FORCE_SYNC).and_then(|_| stat(AtFlags::STATX_DONT_SYNC))
        })?;
        let is_file = FileType::from_raw_mode(cached.stx_mode.into()).is_file();
        let size = if is_file { cached.stx_size } else { 0 };
        let essentials =
            Essentials { perm: cached.stx_mode & 0o7777, uid: cached.stx_uid, gid: cached.stx_gid, size };
        Ok(Cached { essentials, links: cached.stx_nlink })
    }

    /// This is no errand: the requests are served as any program's.
    pub(crate) fn look_up(&self, Dentry { parent, name }: &Dentry) -> io::Result<()> {
        let dir = open_node(self.anchor()?.as_fd(), *parent, libc::O_PATH)?;
        Ok(statx(dir, &name[..], AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BASIC_STATS).map(drop)?)
    }

    pub(crate) fn cached_size(&self, node: NodeId) -> io::Result<u64> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        Ok(self.with_inode(Errand::Inode, node, |inode| statx(inode, "", how, StatxFlags::SIZE))?.stx_size)
    }

    pub(crate) fn setattr(&self, node: NodeId) -> io::Result<()> {
        self.with_inode(Errand::Inode, node, change_nothing)
    }

    /// `begin` is called once that lock is all that is left to wait for.
    pub(crate) fn pass_lock(&self, node: NodeId, begin: impl FnOnce()) -> io::Result<()> {
        self.with_inode(Errand::Lock, node, |inode| {
            begin();
            match change_nothing(inode) {
                Err(Errand::HAS_LOCK) => Ok(()),
                outcome => outcome.and(Err(Errno::IO)),
            }
        })
    }

    /// Opens a file for a `call` on its mapped pages.
    ///
    /// A `syncfs` may be waiting for this, and a private mount would wait for that. So it fails if the
    /// mount is no longer in its place. It breaks a lease on the file, and fails then too.
    pub(crate) fn with_pages<T>(&self, node: NodeId, call: fn(&File) -> io::Result<T>) -> io::Result<T> {
        let top = self.top_in_place().ok_or_else(|| io::Error::other("the mount has left its place"))?;
        let (anchor, flags) = (self.open_anchor(top.as_fd())?, libc::O_RDONLY | libc::O_NONBLOCK);
        self.run(Errand::Pages, || call(&open_node(anchor.as_fd(), node, flags)?.into()))
    }

    fn with_inode<T>(
        &self,
        errand: Errand,
        node: NodeId,
        call: impl FnOnce(BorrowedFd<'_>) -> Result<T, Errno>,
    ) -> io::Result<T> {
        let anchor = self.anchor()?;
        let inode = open_node(anchor.as_fd(), node, libc::O_PATH)?;
        Ok(self.run(errand, || call(inode.as_fd()))?)
    }

    fn anchor(&self) -> io::Result<Arc<OwnedFd>> {
        let mut shared = self.anchor.lock();
        if let Some(anchor) = shared.upgrade() {
            return Ok(anchor);
        }
        // The mount may have been moved, covered or lazily unmounted. A private one is only second best, since an
        // `umount` that comes meanwhile would not wait for everything to be saved.
        let top = self.top_in_place().map_or_else(|| self.private_top(), Ok)?;
        let anchor = Arc::new(self.open_anchor(top.as_fd())?);
        *shared = Arc::downgrade(&anchor);
        Ok(anchor)
    }

    /// It waits for any `syncfs` that is under way.
    pub(crate) fn private_top(&self) -> io::Result<OwnedFd> {
        Ok(self.superblock.mount_again()?)
    }

    pub(crate) fn top_in_place(&self) -> Option<OwnedFd> {
        if let Some(kept) = self.kept_anchor.get() {
            return kept.try_clone().ok();
        }
        let is_ours = |top: &OwnedFd| DeviceNumber::of_file(top.as_fd()) == Ok(self.superblock.number());
        open(&self.mountpoint, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok().filter(is_ours)
    }

    /// `O_PATH` will not do.
    fn open_anchor(&self, top: BorrowedFd<'_>) -> Result<OwnedFd, Errno> {
        self.run(Errand::Anchor, || openat(top, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()))
    }

    fn run<T>(&self, errand: Errand, call: impl FnOnce() -> T) -> T {
        let thread = Tid(rustix::thread::gettid().as_raw_pid().cast_unsigned());
        self.errands.lock().insert(thread, errand);
        self.under_way.fetch_add(1, SeqCst);
        let result = call();
        self.under_way.fetch_sub(1, SeqCst);
        self.errands.lock().remove(&thread);
        result
    }
}

fn change_nothing(inode: BorrowedFd<'_>) -> Result<(), Errno> {
    chownat(inode, "", None, None, AtFlags::EMPTY_PATH)
}

/// Fails with `ESTALE` if the kernel has no such inode.
#[allow(unsafe_code)]
pub(super) fn open_node(anchor: BorrowedFd<'_>, node: NodeId, access: i32) -> io::Result<OwnedFd> {
    const FILEID_INO64_GEN: u32 = 0x81;
    let (bytes, generation) = (12, 0);
    // A `struct file_handle`, with what FUSE puts into one.
    let mut handle = [bytes, FILEID_INO64_GEN, (node.0 >> 32) as u32, node.0 as u32, generation];
    let flags = access | libc::O_CLOEXEC;
    // SAFETY: the handle is aligned, and as long as it says.
    let file = unsafe { libc::open_by_handle_at(anchor.as_raw_fd(), handle.as_mut_ptr().cast(), flags) };
    // SAFETY: the descriptor is new.
    if file < 0 { Err(io::Error::last_os_error()) } else { Ok(unsafe { OwnedFd::from_raw_fd(file) }) }
}
