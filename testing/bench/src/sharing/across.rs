//! Work between two directories that are on different shards, unless the cluster has only one.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use deputy_proto::Ino;

use super::steps::{BODY, Scene, Tree, put, word};

/// Enough that no cluster with two shards puts them all on one.
const MAX_TRIES: usize = 64;

/// Two job directories, through the first mount. Each has a file.
fn two_jobs(scene: &Scene) -> Result<[PathBuf; 2]> {
    let begin_job = || -> Result<_> {
        let name = word();
        fs::create_dir(scene.dirs[1].join(&name))?;
        let job = scene.dirs[0].join(name);
        put(&job.join("first"), BODY)?;
        Ok((Ino(fs::metadata(job.join("first"))?.ino()).origin(), job))
    };
    let (first, mut second) = (begin_job()?, begin_job()?);
    for _ in 0..MAX_TRIES {
        if second.0 == first.0 {
            second = begin_job()?;
        }
    }
    Ok([first.1, second.1])
}

/// The time for each file of making a tree's directories again in another job, bringing its files there with `bring`,
/// removing both jobs, and saving all that.
fn bring_tree(scene: &Scene, bring: fn(&Path, &Path) -> std::io::Result<()>) -> Result<Duration> {
    let [from, to] = two_jobs(scene)?;
    let Tree { dirs, files } = Tree::make(&from, 150)?;
    let (began, sync) =
        (Instant::now(), || rustix::fs::syncfs(fs::File::open(&scene.dirs[0])?).map_err(anyhow::Error::from));
    dirs.iter().try_for_each(|dir| fs::create_dir(to.join(dir)))?;
    files.iter().try_for_each(|file| bring(&from.join(file), &to.join(file)))?;
    fs::remove_dir_all(from)?;
    ensure!(fs::metadata(to.join(&files[0]))?.nlink() == 1, "wrong answer: a link is left");
    fs::remove_dir_all(to)?;
    sync()?;
    Ok(began.elapsed() / files.len() as u32)
}

/// As `cp -al` and `git clone` do.
pub(super) fn link_across_shards(scene: &Scene) -> Result<Duration> {
    bring_tree(scene, |from, to| fs::hard_link(from, to))
}

pub(super) fn move_across_shards(scene: &Scene) -> Result<Duration> {
    bring_tree(scene, |from, to| fs::rename(from, to))
}

/// Each mount makes temporary files in a shared directory, and renames them into a job that has files of its own.
pub(super) fn publish_across_shards(scene: &Scene) -> Result<Duration> {
    scene.on_each_mount(|scratch| {
        let shard_of =
            |path: &Path| put(path, BODY).and_then(|()| Ok(Ino(fs::metadata(path)?.ino()).origin()));
        let (shared, mut job) = (shard_of(&scratch.join(word()))?, PathBuf::new());
        for _ in 0..MAX_TRIES {
            job = scratch.join(word());
            fs::create_dir(&job)?;
            if shard_of(&job.join("first"))? != shared {
                break;
            }
        }
        scene.time(0.., |number: u64| {
            let temp = scratch.join(word());
            put(&temp, BODY)?;
            put(&job.join(format!("{number}.d")), BODY)?;
            fs::rename(temp, job.join(format!("{number}.o")))?;
            Ok(fs::remove_file(job.join(format!("{number}.d")))?)
        })
    })
}
