//! One mount works on what another has made or looked at.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};

use super::steps::{BODY, Scene, Tree, expect, put, word};

const TREE_DIRS: usize = 150;
/// From the end of a tree's making until another mount comes.
const PAUSE: Duration = Duration::from_secs(1);

/// After `du` on another mount, a tree's maker touches every file.
pub(super) fn change_after_scan(scene: &Scene) -> Result<Duration> {
    let [maker, other, _] = &scene.dirs;
    let Tree { files, .. } = Tree::make(maker, TREE_DIRS)?;
    files.iter().try_for_each(|file| fs::metadata(other.join(file)).map(drop))?;
    let time = Timespec { tv_sec: 7, tv_nsec: 0 };
    let times = Timestamps { last_access: time, last_modification: time };
    let step = scene.time(&files, |file| Ok(utimensat(CWD, maker.join(file), &times, AtFlags::empty())?))?;
    ensure!(fs::metadata(other.join(&files[0]))?.mtime() == time.tv_sec, "wrong answer: an old mtime");
    Ok(step)
}

/// Another mount has listed a large directory and looked at a tenth of its files. Then their maker removes them.
pub(super) fn remove_after_glance(scene: &Scene) -> Result<Duration> {
    let [maker, other, _] = &scene.dirs;
    let names = Vec::from_iter((0..10_000).map(|_| word()));
    names.iter().try_for_each(|name| put(&maker.join(name), b""))?;
    ensure!(fs::read_dir(other)?.count() == names.len(), "wrong answer: a listing of another length");
    let mut glanced = fastrand::choose_multiple(&names, names.len() / 10);
    fastrand::shuffle(&mut glanced);
    glanced.into_iter().try_for_each(|name| fs::metadata(other.join(name)).map(drop))?;
    scene.time(names, |name| Ok(fs::remove_file(maker.join(name))?))
}

/// `git status` and `make` look at a finished tree's files without listing them.
pub(super) fn stat_by_name(scene: &Scene) -> Result<Duration> {
    let [maker, other, _] = &scene.dirs;
    let Tree { mut files, .. } = Tree::make(maker, TREE_DIRS)?;
    files.sort();
    sleep(PAUSE);
    scene.time(files, |file| {
        ensure!(
            fs::metadata(other.join(&file))?.len() == file.len() as u64,
            "wrong answer: the size of {file}"
        );
        Ok(())
    })
}

/// A compiler reads headers in no order.
pub(super) fn read_at_random(scene: &Scene) -> Result<Duration> {
    let [maker, other, _] = &scene.dirs;
    let Tree { mut files, .. } = Tree::make(maker, TREE_DIRS)?;
    fastrand::shuffle(&mut files);
    sleep(PAUSE);
    scene.time(files, |file| expect(&other.join(&file), file.as_bytes()))
}

/// `cp -al`, `git clone` and pnpm make hard links from one job's tree into another's. Then both are removed.
pub(super) fn link_tree(scene: &Scene) -> Result<Duration> {
    let [maker, other, _] = &scene.dirs;
    let (original, source, copy) = (maker.join("from"), other.join("from"), other.join("to"));
    fs::create_dir(&original)?;
    fs::create_dir(&copy)?;
    let Tree { dirs, files } = Tree::make(&original, TREE_DIRS / 10)?;
    let began = Instant::now();
    dirs.iter().try_for_each(|dir| fs::create_dir(copy.join(dir)))?;
    files.iter().try_for_each(|file| fs::hard_link(source.join(file), copy.join(file)))?;
    let links = fs::metadata(original.join(&files[files.len() - 1]))?.nlink();
    ensure!(links == 2, "wrong answer: {links} links");
    fs::remove_dir_all(original)?;
    fs::remove_dir_all(copy)?;
    Ok(began.elapsed() / files.len() as u32)
}

/// A scheduler makes a directory, and a worker puts a file in it. The scheduler reads that, and removes both.
pub(super) fn job_directory(scene: &Scene) -> Result<Duration> {
    let [scheduler, worker, _] = &scene.dirs;
    scene.time(0.., |number: u64| {
        let (job, result) = (scheduler.join(number.to_string()), format!("{number}/result"));
        fs::create_dir(&job)?;
        put(&worker.join(&result), BODY)?;
        expect(&scheduler.join(&result), BODY)?;
        fs::remove_file(scheduler.join(result))?;
        Ok(fs::remove_dir(job)?)
    })
}

/// One mount replaces a file, and another reads it at once.
pub(super) fn ping_pong(scene: &Scene) -> Result<Duration> {
    let [writer, reader, _] = &scene.dirs;
    scene.time(0.., |number: u64| {
        put(&writer.join("new"), &number.to_le_bytes())?;
        fs::rename(writer.join("new"), writer.join("state"))?;
        expect(&reader.join("state"), &number.to_le_bytes())
    })
}
