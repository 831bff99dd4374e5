//! The evidence that a side has unsaved changes by a [`Writer`]: a link to that side's control socket, in a directory for that writer.
//!
//! A link that outlives its side is *lost*, and refuses its writer's removals. That of a machine's mount passes to the next mount, with
//! its loss. That of a job stays until its writer has [heard](hear) of the loss, or has no process left.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::lineage::{self, Writer};

/// The machine's mount has it in place of a job's directory.
pub(super) const MACHINE: u64 = 0;
/// Held by whoever rewrites a lost link.
static REWRITING: Mutex<()> = Mutex::new(());

pub(crate) struct Link {
    pub(super) writer: Writer,
    /// That of its side.
    pub(crate) dir: u64,
    /// Its side belongs to another of the machine's mounts, which may be of another cluster.
    pub(crate) is_foreign: bool,
    pub(crate) path: PathBuf,
}

impl Link {
    /// Those of `writer` below `root`, or everybody's.
    pub(super) fn all(root: &Path, writer: Option<Writer>) -> io::Result<Vec<Link>> {
        let Some(writer) = writer else {
            let writers = names_in(root)?.into_iter().filter_map(|name| Writer::parse(&name));
            let links = writers.map(|it| Link::all(root, Some(it))).collect::<io::Result<Vec<_>>>()?;
            return Ok(links.into_iter().flatten().collect());
        };
        let own = root.join(writer.to_string());
        let link = |name: String| {
            Some(Link {
                writer,
                dir: name.split_once('.')?.0.parse().ok()?,
                is_foreign: false,
                path: own.join(name),
            })
        };
        Ok(names_in(&own)?.into_iter().filter_map(link).collect())
    }

    /// Those below the other roots, of the `writer` if there is one. `root` itself `has_some`, or else may be missing.
    pub(super) fn beside(
        root: &Path,
        writer: impl FnOnce() -> Option<Writer>,
        has_some: bool,
    ) -> io::Result<Vec<Link>> {
        let (top, mut links) = (root.parent().expect("it has one"), Vec::new());
        // A directory with three links has one subdirectory. That spares most workers a listing.
        if has_some && fs::metadata(top).is_ok_and(|it| it.nlink() == 3) {
            return Ok(links);
        }
        let Some(writer) = writer() else { return Ok(links) };
        for other in names_in(top)?.into_iter().map(|name| top.join(name)).filter(|it| it != root) {
            links.extend(
                Link::all(&other, Some(writer))?.into_iter().map(|it| Link { is_foreign: true, ..it }),
            );
        }
        Ok(links)
    }

    /// For one whose side has not saved on request: whether `thread` may remove things all the same. It may block.
    pub(crate) fn is_settled_for(&self, thread: u32) -> io::Result<bool> {
        let Some(unaware) = unless_gone(self.unaware())? else { return Ok(true) };
        let Some(unaware) = unaware else { return Ok(false) };
        Ok(!lineage::ancestry(thread)?.iter().any(|it| unaware.contains(it)))
    }

    /// The writer's processes that have yet to hear of the loss, if any has heard. A file with that list has then taken the socket's place.
    fn unaware(&self) -> io::Result<Option<Vec<u32>>> {
        match fs::symlink_metadata(&self.path)?.is_file() {
            true => Ok(Some(serde_json::from_slice(&fs::read(&self.path)?)?)),
            false => Ok(None),
        }
    }

    /// Whether it is a job's, and its side has ended.
    fn is_lost(&self) -> bool {
        self.dir != MACHINE && !crate::link::has_listener(&self.path)
    }

    /// Those processes of its writer that it still refuses, with all that they start.
    fn refused(&self) -> io::Result<impl Iterator<Item = u32>> {
        let candidates = self.unaware()?.map_or_else(|| self.writer.candidates(), Ok)?;
        Ok(candidates.into_iter().filter(|&it| self.writer.has(it)))
    }
}

/// `process` has been told that the job in `dir` has lost work, or else some job that has ended. So it and its ancestors know, but not a `mv` that runs beside it.
/// Returns whether its writer had work there, and it had yet to hear. It may block.
pub(super) fn hear(root: &Path, dir: Option<u64>, process: u32) -> io::Result<bool> {
    let (writer, aware, _lock) = (Writer::of(process)?, lineage::ancestry(process)?, REWRITING.lock());
    let mut links = Link::all(root, Some(writer))?;
    links.retain(|it| dir.map_or_else(|| it.is_lost(), |dir| it.dir == dir && dir != MACHINE));
    links.retain(|it| !it.is_settled_for(process).unwrap_or(false));
    for link in &links {
        let unaware = Vec::from_iter(link.refused()?.filter(|it| !aware.contains(it)));
        if unaware.is_empty() {
            remove(&link.path);
        } else {
            let draft = link.path.with_file_name(format!("draft-{process}"));
            fs::write(&draft, serde_json::to_vec(&unaware)?)?;
            fs::rename(draft, &link.path)?;
        }
    }
    Ok(!links.is_empty())
}

/// Removes the lost links that refuse nobody any more, before another session gets the same id. It may block.
pub(super) fn sweep(root: &Path) -> io::Result<()> {
    let _lock = REWRITING.lock();
    for link in Link::all(root, None)? {
        if link.is_lost() && link.refused().is_ok_and(|mut it| it.next().is_none()) {
            remove(&link.path);
        }
    }
    Ok(())
}

/// Its directories go too if they are empty.
pub(super) fn remove(link: &Path) {
    let _ = fs::remove_file(link);
    let _ = link.ancestors().skip(1).take(2).try_for_each(fs::remove_dir);
}

fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    Ok(unless_gone(fs::read_dir(dir).and_then(|entries| entries.map(name).collect()))?.unwrap_or_default())
}

/// Whoever else has the same file may have removed it.
pub(crate) fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
