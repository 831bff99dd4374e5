//! Three mounts that work in one directory at the same time, each on names of its own.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::steps::{BODY, Scene, put, temp_file, word};

/// Compilers with one `TMPDIR`.
pub(super) fn shared_temp_file(scene: &Scene) -> Result<Duration> {
    scene.on_each_mount(|dir| scene.time(0.., |_| temp_file(dir)))
}

/// Each removes the files that it made some seconds before.
pub(super) fn remove_own_later(scene: &Scene) -> Result<Duration> {
    scene.on_each_mount(|dir| {
        let own = Vec::from_iter((0..300).map(|_| dir.join(word())));
        own.iter().try_for_each(|path| put(path, BODY))?;
        sleep(Duration::from_secs(4));
        scene.time(own, |path| Ok(fs::remove_file(path)?))
    })
}

/// A compiler's cache: miss, write a temporary file beside that name, and rename it into place.
pub(super) fn publish(scene: &Scene) -> Result<Duration> {
    scene.on_each_mount(|dir| {
        scene.time(0.., |_| {
            let name = word();
            let (path, temp) = (dir.join(&name), dir.join(format!("{name}.tmp.{}", word())));
            ensure!(!path.try_exists()?, "wrong answer: {} exists", path.display());
            put(&temp, BODY)?;
            Ok(fs::rename(temp, path)?)
        })
    })
}

/// A temporary file is renamed into a job's own directory, and removed there.
pub(super) fn move_from_scratch(scene: &Scene) -> Result<Duration> {
    scene.on_each_mount(|dir| {
        let job = dir.join(word());
        fs::create_dir(&job)?;
        scene.time(0.., |number: u64| {
            let (temp, path) = (dir.join(word()), job.join(number.to_string()));
            put(&temp, BODY)?;
            fs::rename(temp, &path)?;
            Ok(fs::remove_file(path)?)
        })
    })
}
