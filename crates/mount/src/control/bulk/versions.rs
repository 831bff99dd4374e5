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

/// A command has gone through its tree, and has printed these.
#[derive(Debug, thiserror::Error)]
#[error("{count} {} failed", if *count == 1 { "entry has" } else { "entries have" })]
pub(super) struct Failures {
    pub(super) count: u64,
    /// What has the name of the copy is somebody else's.
    pub(super) is_name_taken: bool,
}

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
        let is_ours = outcome
            .as_ref()
            .err()
            .is_none_or(|it| it.downcast_ref().is_some_and(|it: &Failures| !it.is_name_taken));
        if !is_ours
            || !FileType::from_raw_mode(stat.stx_mode.into()).is_dir()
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::fs::{self, File};
    use std::os::unix::fs::MetadataExt;

    use super::*;

    /// The first version is replaced during its copy, which has `first_outcome`, and `is_kept` in its home or not. Returns what was done.
    fn copy_while_replaced(is_kept: bool, first_outcome: fn() -> Result<()>) -> Vec<&'static str> {
        let (dir, done) = (tempfile::tempdir().unwrap(), RefCell::new(Vec::new()));
        let src = dir.path().join("src");
        fs::create_dir(&src).unwrap();
        let open = || Ok(Some(File::open(&src)?.into()));
        let copy = |_: BorrowedFd<'_>| {
            done.borrow_mut().push("copy");
            if done.borrow().len() > 1 {
                return Ok(());
            }
            let home =
                dir.path().join(if is_kept { home_of(src.metadata()?.ino()) } else { "expired".into() });
            fs::create_dir(&home)?;
            fs::rename(&src, home.join(TREE))?;
            fs::create_dir(&src)?;
            first_outcome()
        };
        let undo = || {
            done.borrow_mut().push("undo");
            Ok(())
        };
        let parent = File::open(dir.path()).unwrap();
        let _ =
            copy_one_version(open().unwrap().unwrap(), (parent.as_fd(), "src".as_ref()), open, copy, undo);
        done.into_inner()
    }

    #[test]
    fn a_copy_starts_over_only_if_its_version_may_have_been_removed_and_never_removes_anothers() {
        assert_eq!(copy_while_replaced(true, || Ok(())), ["copy"]);
        assert_eq!(copy_while_replaced(false, || Ok(())), ["copy", "undo", "copy"]);
        let partly = || bail!(Failures { count: 1, is_name_taken: false });
        assert_eq!(copy_while_replaced(false, partly), ["copy", "undo", "copy"]);
        assert_eq!(
            copy_while_replaced(false, || bail!(Failures { count: 1, is_name_taken: true })),
            ["copy"]
        );
    }
}
