//! A clone shows one whole version of a directory that is replaced meanwhile, as a job's cache is when another publishes it.
//!
//! The replaced version is left whole for a while, in a directory beside the new one that is named for it. That is renamed before
//! anything in it is removed. So a version that is in either place after it has been copied has been whole all along, unless somebody
//! has emptied it in place, as `rm -rf` does. For a cache, the mount looks for that.

use std::ffi::{OsStr, OsString};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;

use anyhow::{Result, bail};
use rustix::fs::{AtFlags, FileType, StatxFlags, statat, statx};
use serde::{Deserialize, Serialize};

/// What a replaced version is called in its [home](home_of).
pub(crate) const TREE: &str = "tree";
/// Each takes a publication during a clone, and the end of that version's time too.
const ATTEMPTS: usize = 8;

/// A command has gone through its tree, and has printed these.
#[derive(Debug, thiserror::Error)]
#[error("{count} {} failed", if *count == 1 { "entry has" } else { "entries have" })]
pub(crate) struct Failures {
    pub(super) count: u64,
    pub(crate) is_over_quota: bool,
}

/// What has been done to a version's own directories.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Alteration {
    /// They had only just gained or lost entries, but have lost none since the clone listed them.
    Changed,
    Shrunk,
    /// The clone has found fewer entries than the version was published with.
    Incomplete,
}

/// A copy of one version, which may have failed in part.
pub(crate) trait Attempt {
    fn alteration(&self) -> Option<Alteration>;

    /// Returns how it went.
    fn keep(self) -> Result<()>;

    /// Removes what it has made, and nothing else.
    fn undo(self) -> Result<()>;
}

/// What becomes of the copy of a version that has been moved or removed, if no other has taken its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfMissing {
    /// As with `cp`.
    Keep,
    Undo,
}

pub(crate) fn home_of(version: u64) -> OsString {
    format!(".deputy-old-{version}").into()
}

/// `first` has had `name` in `parent`, and `open` returns what has it now. Returns whether there is a copy.
pub(crate) fn copy_one_version<A: Attempt>(
    first: OwnedFd,
    (parent, name): (BorrowedFd<'_>, &OsStr),
    open: impl Fn() -> Result<Option<OwnedFd>>,
    copy: impl Fn(BorrowedFd<'_>) -> Result<A>,
    if_missing: IfMissing,
) -> Result<bool> {
    let mut version = first;
    for _ in 0..ATTEMPTS {
        let stat = statx(
            &version,
            "",
            AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC,
            StatxFlags::INO | StatxFlags::TYPE,
        )?;
        let attempt = copy(version.as_fd())?;
        let is_at = |path: &Path| {
            statat(parent, path, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|it| it.st_ino == stat.stx_ino)
        };
        let is_whole = match attempt.alteration() {
            _ if !FileType::from_raw_mode(stat.stx_mode.into()).is_dir() => true,
            None => is_at(name.as_ref()) || is_at(&Path::new(&home_of(stat.stx_ino)).join(TREE)),
            // Its replacement may be all that has stopped a removal.
            Some(Alteration::Changed) => is_at(name.as_ref()),
            Some(Alteration::Incomplete) if is_at(name.as_ref()) => {
                tracing::warn!(
                    "{} has lost entries since it was published, and counts as missing",
                    name.display()
                );
                return attempt.undo().map(|()| false);
            }
            Some(Alteration::Shrunk | Alteration::Incomplete) => false,
        };
        let next = if is_whole { None } else { open()? };
        if is_whole || next.is_none() && if_missing == IfMissing::Keep {
            return attempt.keep().map(|()| true);
        }
        attempt.undo()?;
        let Some(next) = next else { return Ok(false) };
        version = next;
    }
    bail!("it was replaced or emptied during each of {ATTEMPTS} attempts to copy it")
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::fs::{self, File};
    use std::os::unix::fs::MetadataExt;

    use super::*;

    struct Noted<'a>(&'a RefCell<Vec<&'static str>>, Option<Alteration>);

    impl Attempt for Noted<'_> {
        fn alteration(&self) -> Option<Alteration> {
            self.1
        }

        fn keep(self) -> Result<()> {
            self.0.borrow_mut().push("keep");
            Ok(())
        }

        fn undo(self) -> Result<()> {
            self.0.borrow_mut().push("undo");
            Ok(())
        }
    }

    #[derive(Clone, Copy, PartialEq)]
    enum Fate {
        Stays,
        ReplacedAndKept,
        ReplacedAndExpired,
        Moved,
    }

    /// The first version meets that `fate` during its copy. Returns what became of each copy.
    fn copy_beside(fate: Fate, alteration: Option<Alteration>, if_missing: IfMissing) -> Vec<&'static str> {
        let (dir, done) = (tempfile::tempdir().unwrap(), RefCell::new(Vec::new()));
        let src = dir.path().join("src");
        fs::create_dir(&src).unwrap();
        let open = || Ok(File::open(&src).ok().map(Into::into));
        let copy = |_: BorrowedFd<'_>| {
            if !done.borrow().is_empty() {
                return Ok(Noted(&done, None));
            }
            if fate != Fate::Stays {
                let is_kept = fate == Fate::ReplacedAndKept;
                let home =
                    dir.path().join(if is_kept { home_of(src.metadata()?.ino()) } else { "aside".into() });
                fs::create_dir(&home)?;
                fs::rename(&src, home.join(TREE))?;
                if fate != Fate::Moved {
                    fs::create_dir(&src)?;
                }
            }
            Ok(Noted(&done, alteration))
        };
        let (parent, first) = (File::open(dir.path()).unwrap(), open().unwrap().unwrap());
        let has_copy = copy_one_version(first, (parent.as_fd(), "src".as_ref()), open, copy, if_missing);
        assert_eq!(has_copy.unwrap(), done.borrow().ends_with(&["keep"]));
        done.into_inner()
    }

    #[test]
    fn a_copy_starts_over_only_if_its_version_may_have_been_removed() {
        use Alteration::*;
        let (once, twice) = (&["keep"][..], &["undo", "keep"][..]);
        for (fate, alteration, done) in [
            (Fate::Stays, None, once),
            (Fate::Stays, Some(Changed), once),
            (Fate::Stays, Some(Shrunk), twice),
            (Fate::Stays, Some(Incomplete), &["undo"]),
            (Fate::ReplacedAndKept, Some(Incomplete), twice),
            (Fate::ReplacedAndKept, None, once),
            (Fate::ReplacedAndKept, Some(Changed), twice),
            (Fate::ReplacedAndExpired, None, twice),
        ] {
            assert_eq!(copy_beside(fate, alteration, IfMissing::Undo), done);
        }
        assert_eq!(copy_beside(Fate::Moved, None, IfMissing::Keep), once);
        assert_eq!(copy_beside(Fate::Moved, None, IfMissing::Undo), ["undo"]);
    }
}
