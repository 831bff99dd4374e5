//! Sets a damaged log aside, whole, and puts its sound part in its place. A crash at any step is made good at the next start.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::error::{At, DiskError};
use super::files;
use super::inspection::{Damage, Prefix, inspect};
use super::patient::persist;
use super::steps::{self, Step};

const ASIDE: &str = "log.damaged";
/// A log with this file is only a part of one, and its shards have yet to be marked as not intact.
pub(super) const PARTIAL: &str = "partial";

/// The logs that have been set aside on `disk`.
pub(super) fn logs_aside(disk: &Path) -> Result<Vec<PathBuf>, DiskError> {
    let entries: Vec<_> = fs::read_dir(disk).and_then(Iterator::collect).at(disk)?;
    let is_aside = |entry: &&fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(ASIDE.as_bytes());
    Ok(entries.iter().filter(is_aside).map(fs::DirEntry::path).collect())
}

/// Leaves in `dir` a log that the engine can open as it is.
pub(super) fn prepare(dir: &Path) -> Result<(), DiskError> {
    let new = dir.with_extension("salvaged");
    if new.try_exists().at(&new)? {
        match dir.try_exists().at(dir)? {
            true => fs::remove_dir_all(&new).at(&new)?,
            false => files::rename_for_good(&new, dir)?,
        }
    }
    files::create_dir(dir)?;
    let Some(Damage { why, sound }) = inspect(dir)? else { return Ok(()) };

    let aside = unused_name(dir)?;
    tracing::error!(why, aside = %aside.display(), "the log is damaged; the rest must be fetched from other servers");
    files::create_dir(&new)?;
    for queue in &sound {
        for (index, prefix) in queue.iter().enumerate() {
            let to = new.join(prefix.path.file_name().unwrap_or_default());
            // Only a queue's last file is ever written to.
            if index + 1 < queue.len() { fs::hard_link(&prefix.path, &to) } else { copy(prefix, &to) }
                .at(&to)?;
        }
    }
    files::create_empty(&new.join(PARTIAL))?;
    files::rename_for_good(dir, &aside)?;
    prepare(dir)
}

fn unused_name(dir: &Path) -> Result<PathBuf, DiskError> {
    let (mut path, mut number) = (dir.with_file_name(ASIDE), 1);
    while path.try_exists().at(&path)? {
        number += 1;
        path.set_file_name(format!("{ASIDE}.{number}"));
    }
    Ok(path)
}

fn copy(prefix: &Prefix, to: &Path) -> io::Result<()> {
    steps::take(Step::Change, to)?;
    persist(to, || {
        let mut copy = File::create(to)?;
        io::copy(&mut File::open(&prefix.path)?.take(prefix.len), &mut copy)?;
        files::sync(&copy, to);
        Ok(())
    })
}
