//! The file system as the log engine sees it: the ordinary one, with some of the engine's behaviours corrected.
//!
//! - No write to a file begins until the one before it is synced, and names reach the disk in order.
//!   [Inspection](super::inspection) relies on both.
//! - A failed sync stops the process with a message that names the file, where the engine would panic.
//! - A full disk is waited out.
//! - The engine cuts nothing as it opens. It would take even a failed read for a torn write.

use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};

use super::error::At;
use super::files;
use super::layout::{MOVING, Queue};
use super::patient::Patient;
use super::placed::{HEADER_BYTES, Placed};
use super::steps::{self, Step};

/// A sync that takes this long is worth a line in the server's log.
const SLOW_SYNC: Duration = Duration::from_secs(1);

pub(super) struct LogFiles;

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Placed<<DefaultFileSystem as FileSystem>::Reader>;
    type Writer = Placed<Patient<InOrder>>;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let path = path.as_ref();
        files::create_empty(path).map_err(io::Error::other)?;
        self.open(path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        Ok(LogFile::new(path.as_ref(), DefaultFileSystem.open(&path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        let moving = path.as_ref().with_file_name(MOVING);
        if moving.try_exists()? {
            files::remove_for_good(&moving).map_err(io::Error::other)?;
        }
        files::remove_for_good(path.as_ref()).map_err(io::Error::other)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        files::rename_for_good(from.as_ref(), to.as_ref()).map_err(io::Error::other)
    }

    fn new_reader(&self, handle: Arc<LogFile>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(handle.file.clone()).map(Placed)
    }

    fn new_writer(&self, handle: Arc<LogFile>) -> io::Result<Self::Writer> {
        let (writer, path) = (DefaultFileSystem.new_writer(handle.file.clone())?, handle.path.clone());
        Ok(Placed(Patient { file: InOrder { writer, handle }, path }))
    }
}

pub(super) struct LogFile {
    file: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    path: PathBuf,
    has_unsynced_write: AtomicBool,
}

impl LogFile {
    fn new(path: &Path, file: <DefaultFileSystem as FileSystem>::Handle) -> LogFile {
        LogFile { file: Arc::new(file), path: path.to_owned(), has_unsynced_write: AtomicBool::new(false) }
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        Err(io::Error::other(format!("{} could not be read at byte {offset}", self.path.display())))
    }

    fn file_size(&self) -> io::Result<usize> {
        self.file.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        let start = Instant::now();
        let outcome = steps::take(Step::Sync, &self.path).and_then(|()| self.file.sync());
        outcome.at(&self.path).unwrap_or_else(|error| error.stop());
        self.has_unsynced_write.store(false, SeqCst);
        if start.elapsed() >= SLOW_SYNC {
            tracing::warn!(path = %self.path.display(), took = ?start.elapsed(), "the disk is slow to sync");
        }
        Ok(())
    }
}

/// A writer that syncs each write before it changes the file again, unless the engine has.
pub(super) struct InOrder {
    writer: <DefaultFileSystem as FileSystem>::Writer,
    handle: Arc<LogFile>,
}

impl InOrder {
    fn is_rewriting(&self) -> bool {
        Queue::of(&self.handle.path) == Some(Queue::Rewrite)
    }

    fn begin_change(&self) -> io::Result<()> {
        if self.handle.has_unsynced_write.load(SeqCst) {
            self.handle.sync()?;
        }
        steps::take(Step::Change, &self.handle.path)
    }
}

impl Write for InOrder {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.is_rewriting() && self.writer.stream_position()? as usize + bytes.len() > HEADER_BYTES {
            let moving = self.handle.path.with_file_name(MOVING);
            if !moving.try_exists()? {
                files::create_empty(&moving).map_err(io::Error::other)?;
            }
        }
        self.begin_change()?;
        self.writer.write(bytes).inspect(|_| self.handle.has_unsynced_write.store(true, SeqCst))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl Seek for InOrder {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.writer.seek(to)
    }
}

impl WriteExt for InOrder {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.begin_change()?;
        self.writer.truncate(offset)
    }

    /// Nobody waits for a purge's syncs, and it may have little room.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        if self.is_rewriting() {
            return Ok(());
        }
        self.begin_change()?;
        self.writer.allocate(offset, size)
    }
}
