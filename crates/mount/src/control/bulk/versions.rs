//! A clone shows one whole version of a directory that is replaced meanwhile, as a job's cache is when another publishes it.
//!
//! The replaced version is left whole for a while, in a directory beside the new one that is named for it. That is renamed before
//! anything in it is removed. So a version that is in either place after it has been copied has been whole all along.

use std::ffi::{OsStr, OsString};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;

use anyhow::{Result, bail};
use rustix::fs::{AtFlags, FileType, StatxFlags, statat, statx};

/// What a replaced version is called in its [home](home_of).
pub(crate) const TREE: &str = "tree";
/// Each takes a publication during a clone, and the end of that version's time too.
const ATTEMPTS: usize = 8;

pub(crate) fn home_of(version: u64) -> OsString {
    format!(".deputy-old-{version}").into()
}

/// `first` has had `name` in `parent`, and `open` returns what has it now. `undo` removes a copy.
pub(crate) fn copy_one_version(
    first: OwnedFd,
    (parent, name): (BorrowedFd<'_>, &OsStr),
    open: impl Fn() -> Result<Option<OwnedFd>>,
    copy: impl Fn(BorrowedFd<'_>) -> Result<()>,
    undo: impl Fn() -> Result<()>,
) -> Result<()> {
    let mut version = first;
    for _ in 0..ATTEMPTS {
        let stat = statx(
            &version,
            "",
            AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC,
            StatxFlags::INO | StatxFlags::TYPE,
        )?;
        let outcome = copy(version.as_fd());
        let is_at = |path: &Path| {
            statat(parent, path, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|it| it.st_ino == stat.stx_ino)
        };
        if !FileType::from_raw_mode(stat.stx_mode.into()).is_dir()
            || is_at(name.as_ref())
            || is_at(&Path::new(&home_of(stat.stx_ino)).join(TREE))
        {
            return outcome;
        }
        // One that has only been moved or removed is copied as `cp` would.
        let Some(next) = open()? else { return outcome };
        undo()?;
        version = next;
    }
    bail!("it was replaced during each of {ATTEMPTS} attempts to copy it")
}
