//! Waits out a full disk, so that the log engine never meets one.
//!
//! The engine answers a write that finds no room by starting a new file, and a purge that fails forgets the deletions
//! that it was moving. The log's reserve does not rule that out: a purge may have more to move, and the disk may have
//! other users.

use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use raft_engine::env::WriteExt;

/// How often a writer looks whether a full disk has room again.
pub(crate) const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);

/// Repeats `attempt` for as long as it fails for want of room.
pub(super) fn persist<T>(path: &Path, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match attempt() {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(path = %path.display(), "the disk is full; the log waits for room");
                }
                std::thread::sleep(FULL_DISK_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

/// A writer of a log file. A write to `file` that fails must leave its offset as it was.
pub(super) struct Patient<F> {
    pub file: F,
    pub path: PathBuf,
}

impl<F: Write> Write for Patient<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        persist(&self.path, || self.file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl<F: Seek> Seek for Patient<F> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

impl<F: WriteExt> WriteExt for Patient<F> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.truncate(offset)
    }

    /// The engine only allocates ahead, and goes on if it can't.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.allocate(offset, size)
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, thread};

    use deputy_proto::{ServerId, ShardId};
    use deputy_replica::LogWrite;

    use super::*;
    use crate::disk::log::tests::{append, entry};
    use crate::disk::tmpfs::Tmpfs;
    use crate::disk::{self, DiskError, Identity};

    /// Fills the disk to its last byte, and frees that again once `work` has had time to give up.
    fn on_a_full_disk(disk: &Path, work: impl FnOnce() -> Result<(), DiskError> + Send) {
        let filler = disk.join("filler");
        io::copy(&mut io::repeat(1), &mut fs::File::create(&filler).unwrap()).unwrap_err();
        thread::scope(|scope| {
            let worker = scope.spawn(work);
            thread::sleep(5 * FULL_DISK_PAUSE);
            let has_waited = !worker.is_finished();
            fs::remove_file(filler).unwrap();
            worker.join().unwrap().unwrap();
            assert!(has_waited, "the work needed no room");
        });
    }

    #[test]
    fn a_purge_and_a_write_that_find_no_room_wait_for_it_and_lose_nothing() {
        let root = tempfile::tempdir().unwrap();
        let disk = Tmpfs::mount(root.path().join("disk"), "200m");
        let identity = Identity { cluster: 7, server: ServerId(0), shards: 2 };
        let log = disk::open(&disk.0, identity, deputy_proto::Format::NEWEST).unwrap();
        let (mut idle, mut busy) = (log.writer(ShardId(0)), log.writer(ShardId(1)));
        (1..=5).for_each(|index| idle.write(append(index)).unwrap());
        (1..=140).for_each(|index| busy.write(append(index)).unwrap());
        busy.write(vec![LogWrite { trim: Some(140), ..LogWrite::default() }]).unwrap();

        on_a_full_disk(&disk.0, || log.purge());
        on_a_full_disk(&disk.0, || (6..=45).try_for_each(|index| idle.write(append(index))));

        drop((log, idle, busy));
        let (_, entries) =
            disk::open(&disk.0, identity, deputy_proto::Format::NEWEST).unwrap().reader(ShardId(0)).load(0);
        assert!(entries.into_iter().eq((1..=45).map(entry)));
    }
}
