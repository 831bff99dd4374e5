//! One shard's checkpoint files. A checkpoint takes the place of the last only when it is whole and synced.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use deputy_proto::ShardId;
use deputy_replica::checkpoint::{self, Checkpoint, Header};
use deputy_replica::{Machine, Position};

use super::error::{At, DiskError};
use super::{files, log};

pub(super) const DIR: &str = "checkpoints";
/// A long file is synced this often. One large sync at its end would hold up the log's for as long as it took.
const SYNC_BYTES: u64 = 4 << 20;
/// A checkpoint gives up before it takes the space that the log needs to go on.
const RESERVE_BYTES: u64 = 2 * log::RESERVE_BYTES;
/// Up to this size it may use some of that space. Otherwise a large one could not be replaced when its files are gone.
const SMALL_BYTES: u64 = 4 << 20;

/// Removes what a crash left unfinished, and makes sure that what it left finished will last.
pub(super) fn prepare(disk: &Path) -> Result<(), DiskError> {
    let dir = disk.join(DIR);
    files::create_dir(&dir)?;
    for entry in fs::read_dir(&dir).at(&dir)? {
        let path = entry.at(&dir)?.path();
        if path.extension().is_some_and(|extension| extension == "new" || extension == "incoming") {
            files::remove(&path)?;
        }
    }
    Ok(())
}

#[derive(Clone)]
pub(crate) struct Checkpoints {
    path: PathBuf,
    incoming: PathBuf,
}

impl Checkpoints {
    pub(crate) fn new(disk: &Path, shard: ShardId) -> Checkpoints {
        let path = disk.join(DIR).join(shard.to_string());
        Checkpoints { incoming: path.with_extension("incoming"), path }
    }

    pub(super) fn exists(&self) -> bool {
        self.path.exists()
    }

    pub(super) fn load<M: Machine>(&self) -> Result<Option<Checkpoint<M>>, DiskError> {
        match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.and_then(|file| checkpoint::read(BufReader::new(file))).map(Some).at(&self.path),
        }
    }

    pub(super) fn save<M: Machine>(&self, header: &Header, snapshot: &M::Snapshot) -> Result<u64, DiskError> {
        let new = self.path.with_extension("new");
        let file = File::create(&new).at(&new)?;
        let mut out = BufWriter::new(Paced { file: &file, path: &new, offset: 0 });
        let written =
            checkpoint::write::<M>(&mut out, header, snapshot).and_then(|bytes| out.flush().map(|()| bytes));
        let saved =
            written.at(&new).and_then(|bytes| files::publish(&file, &new, &self.path).map(|()| bytes));
        files::remove(&new).ok();
        saved
    }

    pub(super) fn receive(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let path = &self.incoming;
        let file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
        Paced { file: &file, path, offset }.write_all(bytes).at(path)
    }

    pub(super) fn install<M: Machine>(
        &self,
        position: Position,
        bytes: u64,
    ) -> Result<Checkpoint<M>, DiskError> {
        let path = &self.incoming;
        let file = File::options().read(true).write(true).open(path).at(path)?;
        file.set_len(bytes).at(path)?;
        let found = checkpoint::read::<M>(BufReader::new(&file)).at(path)?;
        if found.header.position != position {
            return Err(io::Error::other("it is not the checkpoint that was offered")).at(path);
        }
        files::publish(&file, path, &self.path)?;
        Ok(found)
    }

    pub(super) fn read_chunk(&self, offset: u64, len: u32) -> Result<Bytes, DiskError> {
        let mut chunk = vec![0; len as usize];
        File::open(&self.path).and_then(|file| file.read_exact_at(&mut chunk, offset)).at(&self.path)?;
        Ok(chunk.into())
    }

    pub(super) fn discard_incoming(&self) -> Result<(), DiskError> {
        files::remove(&self.incoming)
    }

    pub(super) fn discard(&self) -> Result<(), DiskError> {
        files::remove(&self.path)?;
        files::sync_dir(self.path.parent().unwrap_or(&self.path))
    }
}

/// Writes a large file without harming the log, which shares the disk.
struct Paced<'a> {
    file: &'a File,
    path: &'a Path,
    offset: u64,
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let reserve = if self.offset < SMALL_BYTES { log::RESERVE_BYTES } else { RESERVE_BYTES };
        if !files::has_room(self.file, reserve + bytes.len() as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let start = self.offset;
        self.file.write_all_at(bytes, start)?;
        self.offset += bytes.len() as u64;
        if self.offset / SYNC_BYTES > start / SYNC_BYTES {
            files::sync(self.file, self.path);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
