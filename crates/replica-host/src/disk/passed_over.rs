//! Copies a shard aside, as a disk of its own, before an override's history replaces the end of its log.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use deputy_replica::Status;

use super::error::{At, DiskError};
use super::identity::Identity;
use super::log::{self, Log};
use super::{checkpoints, claim, files};

const DIR: &str = "passed-over";

pub(crate) struct Copier {
    pub disk: PathBuf,
    pub identity: Identity,
    pub log: Log,
}

impl Copier {
    /// Copies the replica that has this `status`, and says where to. The copy has its name only when it is whole and synced.
    pub(crate) fn copy(&self, status: &Status) -> Result<PathBuf, DiskError> {
        let last = status.last();
        let copy = self.disk.join(DIR).join(format!("{}-{}-{}", status.shard, last.term, last.index));
        if !copy.try_exists().at(&copy)? {
            let new = copy.with_extension("new");
            if new.try_exists().at(&new)? {
                fs::remove_dir_all(&new).at(&new)?;
            }
            self.write(&new, status).inspect_err(|_| _ = fs::remove_dir_all(&new))?;
            files::rename_for_good(&new, &copy)?;
        }
        Ok(copy)
    }

    fn write(&self, new: &Path, status: &Status) -> Result<(), DiskError> {
        let [from, to] = [&self.disk, new].map(|it| it.join(checkpoints::DIR).join(status.shard.to_string()));
        let bytes = status.checkpoint_bytes + status.log_bytes + 2 * log::RESERVE_BYTES;
        if !files::has_room(&File::open(&self.disk).at(&self.disk)?, bytes) {
            return Err(std::io::Error::from(std::io::ErrorKind::StorageFull)).at(new);
        }
        // The log comes first, so that a checkpoint which is saved meanwhile leaves no gap.
        let log = Log::open(new, claim::claim(new, self.identity)?, log::FILE_BYTES)?;
        self.log.reader(status.shard).copy(status.checkpoint_index, &log)?;
        checkpoints::prepare(new)?;
        if from.try_exists().at(&from)? {
            fs::copy(&from, &to).at(&to)?;
            files::sync_path(&to)?;
        }
        files::sync_path(&new.join(checkpoints::DIR))
    }
}
