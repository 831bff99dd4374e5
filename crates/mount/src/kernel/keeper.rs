//! The process behind a [`Disk`](super::disk::Disk). It keeps the disk's one sector dirty, and serves the writes of it.
//!
//! The disk is a loop device over the only file of a small FUSE file system. When the sector's write arrives, the keeper
//! first dirties it again, and only then asks the daemon to save. So whoever flushes the disk either finds the sector
//! dirty and writes it, or waits for a write whose question has yet to be asked.
//!
//! It is a process of its own so that it can outlive the daemon, and fail every write until the dead mount has gone.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEntry, ReplyOpen, ReplyWrite, Request, Session, SessionACL, WriteFlags,
};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags, open, openat};
use rustix::io::{fcntl_dupfd_cloexec, retry_on_intr};
use rustix::mount::MountAttrFlags;
use rustix::process::configure_io_flusher_behavior;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::attr::NO_INODE;
use super::connection::{Transport, new_mount};
use super::disk::word;
use super::loop_device::LoopDevice;
use crate::task::Task;

const SECTOR: [u8; 512] = [0; _];
const FILE: INodeNo = INodeNo(2);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The standard input is a socket to the daemon, and the standard output a fresh `/dev/fuse`.
pub fn run() -> Result<()> {
    // Whoever stops the daemon may signal this process too, which must outlive it.
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let dirtied = Arc::default();
    let (disk, session, _device) =
        make_disk(&socket, Arc::clone(&dirtied)).inspect_err(|error| _ = writeln!(socket, "{error:#}"))?;
    writeln!(socket, "{}", disk.path)?;
    let path = disk.path.clone();
    if begin(&socket, disk, &dirtied).is_ok() {
        retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], None))?;
        // A file system holds its device exclusively.
        while open(&path, OFlags::RDONLY | OFlags::EXCL, Mode::empty()).is_err() {
            thread::sleep(POLL_INTERVAL);
        }
    }
    // Closing the disk writes the sector a last time. Then it clears itself, which ends the session.
    let disk = dirtied.lock().take();
    drop(disk);
    Ok(session.join().expect("it does not panic")?)
}

/// Waits until the disk is mounted, and dirties it for the first time.
fn begin(mut socket: &UnixStream, disk: LoopDevice, dirtied: &Mutex<Option<LoopDevice>>) -> io::Result<()> {
    socket.read_exact(&mut [0])?;
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    // From now on the page is up to date. Otherwise a reader could lock it, and wait behind a write.
    disk.file.read_exact_at(&mut [0], 0)?;
    dirtied.lock().insert(disk).file.write_all_at(&SECTOR, 0)?;
    socket.write_all(&[word::BEGIN])
}

fn make_disk(
    socket: &UnixStream,
    dirtied: Arc<Mutex<Option<LoopDevice>>>,
) -> Result<(LoopDevice, JoinHandle<io::Result<()>>, OwnedFd)> {
    // When memory is short, this process must not be made to wait for the write that it is serving.
    configure_io_flusher_behavior(true).context("cannot become an I/O flusher")?;
    let device = io::stdout().as_fd().try_clone_to_owned()?;
    let mount = new_mount(Transport::Plain, "keeper", device.as_fd(), MountAttrFlags::empty())?;
    let daemon = Daemon {
        socket: socket.try_clone()?,
        main_thread: Task(std::os::unix::process::parent_id()),
        last_word: None,
    };
    let backing = Backing { dirtied, daemon: Mutex::new(daemon) };
    let session = Session::from_fd(backing, device, SessionACL::All, Default::default())?;
    let session = thread::Builder::new().spawn(|| session.run())?;
    let file = openat(mount, "sector", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    let disk = LoopDevice::over(File::from(file))?;
    // A killed process lets go of its highest descriptors first. The disk would wait for an answer, were it before this.
    let device = fcntl_dupfd_cloexec(io::stdout(), 100)?;
    Ok((disk, session, device))
}

struct Daemon {
    socket: UnixStream,
    main_thread: Task,
    last_word: Option<u8>,
}

impl Daemon {
    /// Returns whether everything is saved.
    fn save(&mut self) -> bool {
        // If it has gone, its farewell may still be there to read.
        let _ = self.socket.write_all(&[word::SAVE]);
        let mut answer = [0];
        while self.last_word.is_none() {
            match self.socket.read_exact(&mut answer) {
                Ok(()) if answer == [word::FAREWELL] => self.last_word = Some(word::FAREWELL),
                Ok(()) => return answer == [word::SAVED],
                // A killed daemon's socket stays open while one of its threads waits for this very write.
                Err(error) if error.kind() == ErrorKind::WouldBlock && !self.main_thread.is_exiting() => {}
                Err(_) => self.last_word = Some(word::FAILED),
            }
        }
        self.last_word == Some(word::FAREWELL)
    }
}

/// A directory in which every name is the disk's file.
struct Backing {
    /// The disk, for as long as a file system may stand on it.
    dirtied: Arc<Mutex<Option<LoopDevice>>>,
    daemon: Mutex<Daemon>,
}

fn attributes(ino: INodeNo) -> FileAttr {
    let kind = if ino == FILE { FileType::RegularFile } else { FileType::Directory };
    FileAttr { ino, kind, size: SECTOR.len() as u64, perm: 0o700, nlink: 1, ..NO_INODE }
}

impl Filesystem for Backing {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry_with_ttls(&Duration::ZERO, &Duration::ZERO, &attributes(FILE), Generation(0));
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &attributes(ino));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        reply.data(&SECTOR[..SECTOR.len().min(len as usize)]);
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let dirtied = self.dirtied.lock().as_ref().map(|disk| disk.file.write_all_at(&SECTOR, 0));
        match dirtied {
            // No later flush would arrive. The daemon ends its mount when we die.
            Some(Err(_)) => std::process::abort(),
            Some(Ok(())) if !self.daemon.lock().save() => reply.error(Errno::EIO),
            _ => reply.written(data.len() as u32),
        }
    }
}
