//! What the patterns are made of, and how they are timed.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

pub(super) const BODY: &[u8] = &[b'x'; 2000];

pub(super) struct Scene {
    /// One new directory, through each mount.
    pub(super) dirs: [PathBuf; 3],
    pub(super) limit: Duration,
}

impl Scene {
    /// The mean time of `step`, over as many of `items` as fit in the limit.
    pub(super) fn time<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut step: impl FnMut(T) -> Result<()>,
    ) -> Result<Duration> {
        let (began, mut steps) = (Instant::now(), 0);
        for item in items {
            step(item)?;
            steps += 1;
            if began.elapsed() >= self.limit {
                break;
            }
        }
        Ok(began.elapsed() / steps)
    }

    /// Runs `work` through all mounts at once, and returns the figure of the slowest.
    pub(super) fn on_each_mount(&self, work: impl Fn(&Path) -> Result<Duration> + Sync) -> Result<Duration> {
        thread::scope(|scope| {
            let threads = self.dirs.each_ref().map(|dir| scope.spawn(|| work(dir)));
            let mut figures = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
            figures.try_fold(Duration::ZERO, |slowest, figure| Ok(slowest.max(figure?)))
        })
    }
}

/// Directories of twenty files, each of which holds its own path. The paths are relative, and in the order of their making.
pub(super) struct Tree {
    pub(super) dirs: Vec<String>,
    pub(super) files: Vec<String>,
}

impl Tree {
    pub(super) fn make(top: &Path, dirs: usize) -> Result<Tree> {
        let dirs = Vec::from_iter((0..dirs).map(|_| word()));
        let files =
            Vec::from_iter(dirs.iter().flat_map(|dir| (0..20).map(move |_| format!("{dir}/{}.c", word()))));
        dirs.iter().try_for_each(|dir| fs::create_dir(top.join(dir)))?;
        files.iter().try_for_each(|file| put(&top.join(file), file.as_bytes()))?;
        Ok(Tree { dirs, files })
    }
}

/// A name that nobody can predict.
pub(super) fn word() -> String {
    format!("{:012x}", fastrand::u64(..1 << 48))
}

pub(super) fn put(path: &Path, contents: &[u8]) -> Result<()> {
    let written = File::create_new(path).and_then(|mut file| file.write_all(contents));
    written.with_context(|| format!("cannot make {}", path.display()))
}

pub(super) fn expect(path: &Path, contents: &[u8]) -> Result<()> {
    let read = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(read == contents, "wrong answer: {} has other contents", path.display());
    Ok(())
}

/// What a compiler does: `mkstemp`, write, close and unlink.
pub(super) fn temp_file(dir: &Path) -> Result<()> {
    let path = dir.join(format!("cc{}", String::from_iter((0..6).map(|_| fastrand::alphanumeric()))));
    File::options().read(true).write(true).create_new(true).open(&path)?.write_all(BODY)?;
    Ok(fs::remove_file(path)?)
}
