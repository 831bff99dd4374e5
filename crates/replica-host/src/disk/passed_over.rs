//! Copies a shard aside, as a disk of its own, before an override's history replaces the end of its log.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use deputy_replica::checkpoint::Owner;
use deputy_replica::{Image, Machine, Position, Status};

use super::checkpoints::{self, Checkpoints};
use super::error::{At, DiskError};
use super::identity::Identity;
use super::log::{self, Log};
use super::{claim, disk_format, files};

const DIR: &str = "passed-over";

pub(crate) struct Copier {
    pub disk: PathBuf,
    pub identity: Identity,
}

impl Copier {
    /// Copies the replica that has this `status`, and says where to. The copy has its name only when it is synced and has been read back.
    pub(crate) fn copy<M: Machine>(
        &self,
        status: &Status,
        image: Option<Image<M>>,
    ) -> Result<PathBuf, DiskError> {
        let last = status.last();
        let copy = self.disk.join(DIR).join(format!("{}-{}-{}", status.shard, last.term, last.index));
        if copy.try_exists().at(&copy)? {
            return self.read_back(&copy, status).map(|()| copy);
        }
        let image = image.ok_or_else(|| io::Error::other("the replica has no state")).at(&copy)?;
        let new = copy.with_extension("new");
        if new.try_exists().at(&new)? {
            fs::remove_dir_all(&new).at(&new)?;
        }
        (self.write(&new, status, image))
            .and_then(|()| self.read_back(&new, status))
            .inspect_err(|_| _ = fs::remove_dir_all(&new))?;
        files::rename_for_good(&new, &copy).map(|()| copy)
    }

    fn write<M: Machine>(&self, new: &Path, status: &Status, image: Image<M>) -> Result<(), DiskError> {
        let bytes = status.checkpoint_bytes + status.log_bytes + 2 * log::RESERVE_BYTES;
        if !files::has_room(&File::open(&self.disk).at(&self.disk)?, bytes) {
            return Err(io::Error::from(io::ErrorKind::StorageFull)).at(new);
        }
        self.open_log(new)?.writer(status.shard).write_in_parts(&image.state, image.entries)?;
        checkpoints::prepare(new)?;
        image.checkpoint.iter().try_for_each(|(header, snapshot)| {
            Checkpoints::new(new, status.shard).save::<M>(self.owner(status), header, snapshot).map(drop)
        })
    }

    /// Fails unless a start from `copy` would find all up to the last entry.
    fn read_back(&self, copy: &Path, status: &Status) -> Result<(), DiskError> {
        let incomplete = || Err(io::Error::other("this copy is incomplete; remove it")).at(copy);
        let checkpoints = Checkpoints::new(copy, status.shard);
        let base = match checkpoints.exists() {
            true => checkpoints.verify(self.owner(status)).unwrap_or_else(incomplete)?,
            false => Position::default(),
        };
        let (log, last) = (self.open_log(copy)?.reader(status.shard), status.last());
        let read = |_, index| log.read(index, index).map(|entries| entries[0].position);
        let end = (base.index + 1..=last.index).try_fold(base, read)?;
        if end == last { Ok(()) } else { incomplete().map(drop) }
    }

    fn open_log(&self, copy: &Path) -> Result<Log, DiskError> {
        Log::open(
            copy,
            claim::claim(copy, self.identity, disk_format(&self.disk, self.identity))?,
            log::FILE_BYTES,
        )
    }

    fn owner(&self, status: &Status) -> Owner {
        Owner { cluster: self.identity.cluster, shard: status.shard }
    }
}
