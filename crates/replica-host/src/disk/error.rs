//! What can go wrong with a disk.

use std::io;
use std::path::{Path, PathBuf};

use super::identity::Identity;

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("{path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("{path}: {error}")]
    Log { path: PathBuf, error: Box<raft_engine::Error> },
    /// The log is still of use, and is rid of the entry once that is trimmed.
    #[error("{0} has a damaged entry that can't be moved")]
    Rotten(PathBuf),
    #[error("{0} is in use by another server process")]
    InUse(PathBuf),
    #[error("{path} belongs to {found}, not to {expected}")]
    Foreign { path: PathBuf, found: Identity, expected: Identity },
    #[error("{path} is in {unknown}")]
    Version { path: PathBuf, unknown: deputy_proto::UnknownFormat },
    #[error("{0} does not say whose disk this is; move the directory aside to start with a blank one")]
    Unidentified(PathBuf),
}

impl DiskError {
    /// Ends the process: for failures after which the disk's contents are unknown.
    pub(crate) fn stop(self) -> ! {
        tracing::error!(error = %self, "stopping, because the disk has failed");
        std::process::exit(1)
    }
}

/// Names the file that an operation failed on.
pub(super) trait At<T> {
    fn at(self, path: &Path) -> Result<T, DiskError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|error| DiskError::Io { path: path.to_owned(), error })
    }
}

impl<T> At<T> for raft_engine::Result<T> {
    fn at(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|error| DiskError::Log { path: path.to_owned(), error: Box::new(error) })
    }
}
