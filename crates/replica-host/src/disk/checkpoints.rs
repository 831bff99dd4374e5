//! One shard's checkpoint files. A checkpoint takes the place of the last only when it is whole and synced.
//!
//! Only a checkpoint frees the log. So the next one's *room* is allocated ahead of time, as a file that it is then written into.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use deputy_proto::ShardId;
use deputy_replica::checkpoint::{self, Checkpoint, Header, Owner};
use deputy_replica::{Machine, Position};
use rustix::fs::FallocateFlags;

use super::error::{At, DiskError};
use super::{files, log};

pub(super) const DIR: &str = "checkpoints";
const ROOM: &str = "room";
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
            give_back(&path)?;
        }
    }
    Ok(())
}

/// An unfinished file becomes its shard's room again.
fn give_back(unfinished: &Path) -> Result<(), DiskError> {
    rename_if_there(unfinished, &unfinished.with_extension(ROOM))
}

fn rename_if_there(from: &Path, to: &Path) -> Result<(), DiskError> {
    match fs::rename(from, to) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.at(from),
    }
}

fn read<M: Machine>(file: &File, owner: Owner) -> io::Result<Checkpoint<M>> {
    let found = checkpoint::read::<M>(BufReader::new(file))?;
    let implied = M::shard_of(&found.snapshot).map(|shard| Owner { shard, ..owner });
    check_owner(found.owner.or(implied), owner)?;
    Ok(found)
}

fn verify(file: impl Read, owner: Owner) -> io::Result<Position> {
    let (found, header) = checkpoint::verify(BufReader::new(file))?;
    check_owner(found, owner).map(|()| header.position)
}

fn check_position(found: Position, offered: Position) -> io::Result<()> {
    if found == offered { Ok(()) } else { Err(io::Error::other("it is not the checkpoint that was offered")) }
}

fn check_owner(found: Option<Owner>, expected: Owner) -> io::Result<()> {
    let Some(Owner { cluster, shard }) = found.filter(|found| *found != expected) else { return Ok(()) };
    Err(io::Error::other(format!("it is a checkpoint of shard {shard} of cluster {cluster:032x}")))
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

    /// Gives the checkpoint a second name, which outlasts its replacement. It may be the shard's last copy.
    pub(super) fn keep_unproven(&self) -> Result<(), DiskError> {
        let kept = self.path.with_extension("unproven");
        match fs::hard_link(&self.path, &kept) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            outcome => outcome.at(&kept),
        }
    }

    /// Whether an operator has said that this very file is this cluster's.
    pub(super) fn is_vouched_for(&self) -> bool {
        let inode = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        inode(&self.path).is_some_and(|it| Some(it) == inode(&self.path.with_extension("own")))
    }

    /// Keeps room for a checkpoint of so many `bytes`, as far as the disk has it to spare. Returns how much is kept.
    pub(super) fn reserve(&self, bytes: u64) -> Result<u64, DiskError> {
        let (_lock, path) = (self.lock()?, self.path.with_extension(ROOM));
        if self.incoming.exists() || self.path.with_extension("new").exists() {
            return Ok(0);
        }
        let file = File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
        let (kept, wanted) = (file.metadata().at(&path)?.len(), bytes + bytes / 16);
        if kept > bytes + bytes / 8 {
            file.set_len(wanted).at(&path)?;
        } else if kept < bytes && files::has_room(&file, wanted - kept + 2 * RESERVE_BYTES) {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, wanted)
                .map_err(io::Error::from)
                .at(&path)?;
        }
        Ok(file.metadata().at(&path)?.len())
    }

    /// Opens `path`, which takes over the room unless it is there already. It may have anything in it.
    fn open_in_room(&self, path: &Path) -> Result<File, DiskError> {
        let _lock = self.lock()?;
        if !path.exists() {
            rename_if_there(&self.path.with_extension(ROOM), path)?;
        }
        File::options().write(true).create(true).truncate(false).open(path).at(path)
    }

    /// The room must not change its size once it is becoming a checkpoint.
    fn lock(&self) -> Result<File, DiskError> {
        let dir = self.path.parent().unwrap_or(&self.path);
        File::open(dir).and_then(|file| file.lock().map(|()| file)).at(dir)
    }

    pub(super) fn load<M: Machine>(&self, owner: Owner) -> Result<Option<Checkpoint<M>>, DiskError> {
        match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.and_then(|file| read(&file, owner)).map(Some).at(&self.path),
        }
    }

    /// Reads the checkpoint from the disk itself. `None` if it could not be opened, which says nothing of its bytes.
    pub(crate) fn verify(&self, owner: Owner) -> Option<Result<Position, DiskError>> {
        let file = match File::open(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return None,
            file => file,
        };
        let position = file.and_then(|file| {
            files::drop_clean_pages(&file)?;
            verify(file, owner)
        });
        Some(position.at(&self.path))
    }

    pub(super) fn save<M: Machine>(
        &self,
        owner: Owner,
        header: &Header,
        snapshot: &M::Snapshot,
    ) -> Result<u64, DiskError> {
        let new = self.path.with_extension("new");
        let file = self.open_in_room(&new)?;
        let mut out = BufWriter::new(Paced::new(&file, &new, 0)?);
        let written = checkpoint::write::<M>(&mut out, owner, header, snapshot)
            .and_then(|bytes| out.flush().map(|()| bytes));
        let cut = written.and_then(|bytes| file.set_len(bytes).map(|()| bytes));
        let saved = cut.at(&new).and_then(|bytes| files::publish(&file, &new, &self.path).map(|()| bytes));
        if saved.is_err() {
            // Nothing that is left in the buffer may make it grow again.
            file.set_len(out.into_parts().0.allocated).ok();
            give_back(&new).ok();
        }
        saved
    }

    pub(super) fn receive(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let path = &self.incoming;
        Paced::new(&self.open_in_room(path)?, path, offset)?.write_all(bytes).at(path)
    }

    pub(super) fn verify_incoming(
        &self,
        owner: Owner,
        position: Position,
        bytes: u64,
    ) -> Result<(), DiskError> {
        let file = File::open(&self.incoming).at(&self.incoming)?;
        verify(file.take(bytes), owner).and_then(|found| check_position(found, position)).at(&self.incoming)
    }

    pub(super) fn install<M: Machine>(
        &self,
        owner: Owner,
        position: Position,
        bytes: u64,
    ) -> Result<Checkpoint<M>, DiskError> {
        let path = &self.incoming;
        let file = File::options().read(true).write(true).open(path).at(path)?;
        file.set_len(bytes).at(path)?;
        let found = read::<M>(&file, owner).at(path)?;
        check_position(found.header.position, position).at(path)?;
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
        files::remove_for_good(&self.path)
    }
}

/// Writes a large file without harming the log, which shares the disk.
struct Paced<'a> {
    file: &'a File,
    path: &'a Path,
    offset: u64,
    /// Up to here the file takes no more of the disk.
    allocated: u64,
}

impl<'a> Paced<'a> {
    fn new(file: &'a File, path: &'a Path, offset: u64) -> Result<Paced<'a>, DiskError> {
        Ok(Paced { file, path, offset, allocated: file.metadata().at(path)?.len() })
    }
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let reserve = if self.offset < SMALL_BYTES { log::LEAST_FREE_BYTES } else { RESERVE_BYTES };
        if self.offset + bytes.len() as u64 > self.allocated
            && !files::has_room(self.file, reserve + bytes.len() as u64)
        {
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

#[cfg(test)]
mod tests {
    use deputy_proto::ServerId;
    use deputy_replica::Membership;
    use deputy_shard::{Config, Shard};

    use super::*;
    use crate::disk::tmpfs::Tmpfs;

    const OWNER: Owner = Owner { cluster: 7, shard: ShardId(0) };

    #[test]
    fn a_checkpoint_is_saved_in_its_room_though_the_disk_has_filled_up_and_the_server_has_restarted() {
        let root = tempfile::tempdir().unwrap();
        let disk = Tmpfs::mount(root.path().join("disk"), "200m");
        prepare(&disk.0).unwrap();
        let checkpoints = Checkpoints::new(&disk.0, ShardId(0));
        assert!(checkpoints.reserve(1 << 20).unwrap() >= 1 << 20);
        io::copy(&mut io::repeat(1), &mut File::create(disk.0.join("filler")).unwrap()).unwrap_err();
        prepare(&disk.0).unwrap();

        let bytes = save_shard_0(&checkpoints);
        assert_eq!(fs::metadata(&checkpoints.path).unwrap().len(), bytes);
        assert!(checkpoints.load::<Shard>(OWNER).unwrap().is_some());
    }

    #[test]
    fn a_checkpoint_of_another_shard_or_cluster_is_not_loaded_installed_or_kept() {
        let disk = tempfile::tempdir().unwrap();
        prepare(disk.path()).unwrap();
        let checkpoints = Checkpoints::new(disk.path(), ShardId(0));
        let bytes = save_shard_0(&checkpoints);
        fs::copy(&checkpoints.path, &checkpoints.incoming).unwrap();
        for other in [Owner { shard: ShardId(1), ..OWNER }, Owner { cluster: 8, ..OWNER }] {
            let errors = [
                checkpoints.load::<Shard>(other).err(),
                checkpoints.install::<Shard>(other, Position::default(), bytes).err(),
                checkpoints.verify(other).unwrap().err(),
            ];
            assert!(errors.into_iter().all(|error| error.unwrap().to_string().contains("of shard 0")));
        }
    }

    fn save_shard_0(checkpoints: &Checkpoints) -> u64 {
        let (recall_timeout, reconnect_window, policy) = Default::default();
        let config = Config { id: ShardId(0), shards: 1, recall_timeout, reconnect_window, policy };
        let header = Header {
            position: Position::default(),
            members: Membership {
                voters: vec![ServerId(0)],
                placement: vec![ServerId(0)],
                ..Default::default()
            },
            cuts: Vec::new(),
        };
        checkpoints.save::<Shard>(OWNER, &header, &Shard::new(config).snapshot()).unwrap()
    }
}
