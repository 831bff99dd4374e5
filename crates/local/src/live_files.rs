//! Listing and copying a directory that a running process changes.
//!
//! `cp` and `find` fail on a file that vanishes under them, and `cp` may mix two moments. A process that is paused may still be
//! finishing a system call, so this is for those too.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

/// Only so that a directory that never rests ends in an error.
const PATIENCE: Duration = Duration::from_secs(180);

/// The regular files below `dir`, with their sizes. It has each one that is there throughout.
pub fn files_below(dir: &Path) -> Result<BTreeMap<PathBuf, u64>> {
    let files = entries(dir)?.into_iter().filter(|(_, metadata)| metadata.is_file());
    Ok(files.map(|(path, metadata)| (path, metadata.len())).collect())
}

/// Makes `copy`, which must not exist, what `dir` was at one moment, as a snapshot of its file system would.
///
/// A copy counts only if `dir` is the same before and after it, so its writers must rest now and then.
pub fn snapshot(dir: &Path, copy: &Path) -> Result<()> {
    ensure!(dir.is_dir() && !copy.exists(), "cannot copy {} to {}", dir.display(), copy.display());
    fs::create_dir_all(copy.parent().context("a copy needs a parent")?)?;
    let (began, hasher) = (Instant::now(), RandomState::new());
    // A write sets the file's times before it changes the bytes, so those count too.
    let fingerprint = |(path, it): (PathBuf, Metadata)| {
        let bytes = it.is_file().then(|| fs::read(&path).ok());
        (path, hasher.hash_one((it.ino(), it.ctime(), it.ctime_nsec(), bytes)))
    };
    let state = || entries(dir).map(|all| BTreeMap::from_iter(all.into_iter().map(fingerprint)));
    loop {
        let before = state()?;
        let output = Command::new("cp").arg("-aT").args([&dir.join("."), copy]).output()?;
        if state()? == before {
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            return Ok(());
        }
        ensure!(began.elapsed() < PATIENCE, "{} never stops changing", dir.display());
        fs::remove_dir_all(copy)?;
    }
}

/// `dir` and everything below it, but for what vanishes meanwhile.
fn entries(dir: &Path) -> Result<Vec<(PathBuf, Metadata)>> {
    let has_vanished =
        |error: &walkdir::Error| error.io_error().is_some_and(|it| it.kind() == ErrorKind::NotFound);
    let all = WalkDir::new(dir)
        .into_iter()
        .map(|entry| entry.and_then(|it| Ok((it.path().into(), it.metadata()?))));
    Ok(all.filter(|it| !it.as_ref().is_err_and(has_vanished)).collect::<Result<_, _>>()?)
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// The writer replaces each file in turn, so at any moment the numbers in them fall by one at most.
    #[test]
    fn a_snapshot_shows_one_moment_of_files_that_are_being_replaced() {
        let root = tempfile::tempdir().unwrap();
        let (dir, names) = (root.path().join("live"), Vec::from_iter((0..20).map(|it| it.to_string())));
        fs::create_dir(&dir).unwrap();
        let write_all = |round: u32| {
            for name in &names {
                fs::write(dir.join("new"), round.to_string()).unwrap();
                fs::rename(dir.join("new"), dir.join(name)).unwrap();
            }
        };
        write_all(0);
        let copy = root.path().join("backup/copy");
        thread::scope(|scope| {
            scope.spawn(|| (1..200).for_each(write_all));
            snapshot(&dir, &copy).unwrap();
        });
        let read = |name| fs::read_to_string(copy.join(name)).unwrap().parse::<u32>().unwrap();
        let rounds = Vec::from_iter(names.iter().map(read));
        assert!(rounds.is_sorted_by(|a, b| a >= b) && rounds[0] - rounds[19] <= 1, "{rounds:?}");
        assert_eq!(files_below(&dir).unwrap().into_values().sum::<u64>(), 20 * 3);
    }
}
