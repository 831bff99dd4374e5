//! Finds out, by trying, how `syncfs` can reach the daemon.
//!
//! On an ordinary FUSE mount the kernel reports success by itself, and nothing has been saved. It asks
//! the daemon on a `fuseblk` mount since Linux 6.18, and on any mount if it offers `FUSE_HAS_SYNCFS`.
//! On others a job's listener hears of the call, and passes it on as a request for [`SYNCFS_XATTR`].
//! The trial is made on a throwaway file system that nobody else can see, so it needs no server.

use std::ffi::OsStr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, bail};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, INodeNo, InitFlags, KernelConfig, OpenFlags,
    ReplyAttr, ReplyEmpty, ReplyOpen, ReplyXattr, Request,
};
use rustix::fs::{Mode, OFlags, getxattr, openat, syncfs};

use super::attr::NO_INODE;
use super::connection::{Connection, Restrictions, Transport};
use super::loop_device::LoopDevice;
use super::tag::Purpose;

/// To ask for this extended attribute is to call `syncfs`. For its namespace the kernel checks no permission and keeps no
/// cache, so that is one request, on a file of any kind. It fails for good once the daemon has died.
pub(crate) const SYNCFS_XATTR: &str = "system.deputy.syncfs";
/// Likewise for [`confirm_locks`].
pub(crate) const LOCKS_XATTR: &str = "system.deputy.locks";

/// `syncfs` on any kernel, for a Deputy mount alone. `file` may have `O_PATH`.
pub(crate) fn request_syncfs(file: BorrowedFd<'_>) -> Result<(), rustix::io::Errno> {
    request(file, SYNCFS_XATTR)
}

/// Returns once that mount has told jobs of every lock that it has lost.
pub(crate) fn confirm_locks(file: BorrowedFd<'_>) -> Result<(), rustix::io::Errno> {
    request(file, LOCKS_XATTR)
}

fn request(file: BorrowedFd<'_>, xattr: &str) -> Result<(), rustix::io::Errno> {
    getxattr(format!("/proc/self/fd/{}", file.as_raw_fd()), xattr, &mut [0u8; 0]).map(drop)
}

pub(crate) struct Choice {
    pub(crate) transport: Transport,
    /// Why `syncfs` arrives on neither.
    pub(crate) deafness: Option<String>,
    /// Whether it arrives through a listener, and so only from those under its filter.
    pub(crate) needs_filter: bool,
}

/// `fuseblk` comes first, even if it is deaf, since only there `umount` and a file's last `close` wait for us.
///
/// A listener counts only for a mount that `is_secluded`: all who can reach it are under its filter.
pub(crate) fn choose_transport(is_secluded: bool) -> Choice {
    let hearing = |transport| {
        prove(transport, is_secluded).map(|needs_filter| Choice { transport, deafness: None, needs_filter })
    };
    let (block, plain) = match hearing(Transport::Block)
        .or_else(|block| hearing(Transport::Plain).map_err(|plain| (block, plain)))
    {
        Ok(choice) => return choice,
        Err(reasons) => reasons,
    };
    let transport = if block.is::<Unheard>() { Transport::Block } else { Transport::Plain };
    Choice {
        transport,
        deafness: Some(format!("with fuseblk, {block:#}; with fuse, {plain:#}")),
        needs_filter: false,
    }
}

/// For a job. If the machine's mount has `proven` that this kernel passes `syncfs` on, another trial would only cost time.
pub(crate) fn choose_transport_after(proven: Option<Transport>, is_secluded: bool) -> Choice {
    match proven.filter(|&it| it == Transport::Plain || LoopDevice::is_on_offer()) {
        Some(transport) => Choice { transport, deafness: None, needs_filter: false },
        None => choose_transport(is_secluded),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the kernel answers syncfs by itself")]
struct Unheard;

/// Returns whether it came through a listener.
fn prove(transport: Transport, is_secluded: bool) -> Result<bool> {
    let (connection, session) =
        Connection::open(transport, Purpose::Machine, Restrictions::default(), Witness { is_secluded })?;
    thread::Builder::new().name("witness".into()).spawn(|| session.run())?;
    let root = openat(connection.root(), ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    match syncfs(root) {
        Err(error) if error.raw_os_error() == TOKEN.code() => Ok(false),
        Err(error) if error.raw_os_error() == LISTENERS_TOKEN.code() => Ok(true),
        Err(error) => bail!("a failure does not reach the caller, who gets: {error}"),
        Ok(()) => bail!(Unheard),
    }
}

/// An error that no kernel would make up. Seeing it proves that failures get back to the caller too.
const TOKEN: Errno = Errno::EDOM;
const LISTENERS_TOKEN: Errno = Errno::EMLINK;

/// An empty directory that fails every `syncfs`.
struct Witness {
    is_secluded: bool,
}

impl Filesystem for Witness {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let offered = config.capabilities() & InitFlags::FUSE_HAS_SYNCFS;
        config.add_capabilities(offered).map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attr = FileAttr { ino, kind: FileType::Directory, perm: 0o555, ..NO_INODE };
        reply.attr(&Duration::ZERO, &attr);
    }

    /// The kernel then opens directories by itself. Otherwise it would report the close in the background, and our
    /// answer could come after the connection has ended.
    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    fn getxattr(&self, _: &Request, _: INodeNo, name: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(if name == SYNCFS_XATTR && self.is_secluded {
            LISTENERS_TOKEN
        } else {
            Errno::EOPNOTSUPP
        });
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        reply.error(TOKEN);
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const DELAY: Duration = Duration::from_millis(100);

    /// fuser logs each request between reading and answering it, so a slow log makes every answer late.
    struct SlowLog(Mutex<Vec<String>>);

    impl log::Log for SlowLog {
        fn enabled(&self, _: &log::Metadata<'_>) -> bool {
            true
        }

        fn log(&self, record: &log::Record<'_>) {
            match record.level() {
                log::Level::Error => self.0.lock().push(record.args().to_string()),
                _ => thread::sleep(DELAY),
            }
        }

        fn flush(&self) {}
    }

    #[test]
    fn a_proof_leaves_no_request_to_be_answered_after_its_connection_has_ended() {
        static ERRORS: SlowLog = SlowLog(Mutex::new(Vec::new()));
        log::set_logger(&ERRORS).unwrap();
        log::set_max_level(log::LevelFilter::Debug);
        for transport in [Transport::Block, Transport::Plain] {
            let _ = prove(transport, false);
        }
        thread::sleep(5 * DELAY);
        assert_eq!(*ERRORS.0.lock(), [""; 0]);
    }
}
