//! Durable file operations.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use super::error::{At, DiskError};
use super::patient::persist;
use super::steps::{self, Step};

const PRIVATE: u32 = 0o700;

/// Stops the process if the sync fails.
pub(super) fn sync(file: &File, path: &Path) {
    steps::take(Step::Sync, path)
        .and_then(|()| file.sync_all())
        .at(path)
        .unwrap_or_else(|error| error.stop());
}

pub(super) fn sync_path(path: &Path) -> Result<(), DiskError> {
    sync(&File::open(path).at(path)?, path);
    Ok(())
}

/// Makes `dir`, and every missing directory above it, for good and for this user alone.
pub(super) fn create_dir(dir: &Path) -> Result<(), DiskError> {
    let dir = std::path::absolute(dir).at(dir)?;
    let missing = dir.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(PRIVATE).create(&dir).at(&dir)?;
    dir.ancestors().take(missing + 1).try_for_each(sync_path)
}

/// Closes `dir` to other users, if it is there. A restore from a backup may have opened it.
pub(super) fn make_private(dir: &Path) -> Result<(), DiskError> {
    match fs::set_permissions(dir, Permissions::from_mode(PRIVATE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.at(dir),
    }
}

/// Puts the finished `file` at `from` in the place of `to`, for good. An error leaves `to` as it was.
pub(super) fn publish(file: &File, from: &Path, to: &Path) -> Result<(), DiskError> {
    let dir = to.parent().unwrap_or(to);
    let parent = File::open(dir).at(dir)?;
    sync(file, from);
    fs::rename(from, to).at(to)?;
    sync(&parent, dir);
    Ok(())
}

pub(super) fn remove(path: &Path) -> Result<(), DiskError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.at(path),
    }
}

pub(super) fn remove_for_good(path: &Path) -> Result<(), DiskError> {
    steps::take(Step::Change, path).at(path)?;
    remove(path)?;
    sync_parent(path)
}

/// Within one directory.
pub(super) fn rename_for_good(from: &Path, to: &Path) -> Result<(), DiskError> {
    steps::take(Step::Change, to).and_then(|()| fs::rename(from, to)).at(to)?;
    sync_parent(to)
}

/// Makes an empty file, for good.
pub(super) fn create_empty(path: &Path) -> Result<(), DiskError> {
    steps::take(Step::Change, path).and_then(|()| persist(path, || File::create(path))).at(path)?;
    sync_parent(path)
}

fn sync_parent(path: &Path) -> Result<(), DiskError> {
    sync_path(path.parent().unwrap_or(path))
}

/// Cuts a file down to `len` bytes, for good.
pub(super) fn cut(path: &Path, len: u64) -> Result<(), DiskError> {
    let file = File::options().write(true).open(path).at(path)?;
    steps::take(Step::Change, path).and_then(|()| file.set_len(len)).at(path)?;
    sync(&file, path);
    Ok(())
}

/// Syncs the files in `dir`, if that is there.
pub(super) fn sync_files(dir: &Path) -> Result<(), DiskError> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries.at(dir)?,
    };
    for entry in entries {
        let path = entry.at(dir)?.path();
        if path.is_file() {
            sync_path(&path)?;
        }
    }
    Ok(())
}

/// Has later reads of a file show what the disk holds. A sync alone does not: the kernel keeps the pages of one that
/// failed, as clean, and never writes them.
pub(super) fn drop_from_cache(path: &Path) -> Result<(), DiskError> {
    let file = File::open(path).at(path)?;
    sync(&file, path);
    drop_clean_pages(&file).at(path)
}

pub(super) fn drop_clean_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// The bytes that the files in `dir` take, as far as they can be read.
pub(super) fn usage(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|file| 512 * file.blocks()).sum()
}

/// Whether the file system of `file` has `bytes` free. If it won't say, the write itself will.
pub(super) fn has_room(file: &File, bytes: u64) -> bool {
    rustix::fs::fstatvfs(file).map_or(true, |stats| stats.f_bavail.saturating_mul(stats.f_frsize) >= bytes)
}
