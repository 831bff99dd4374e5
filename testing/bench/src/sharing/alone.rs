//! Work that nobody else takes part in.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::fs::{FlockOperation, fcntl_lock, statvfs};
use rustix::io::Errno;

use super::steps::{BODY, Scene, temp_file};

/// The yardstick.
pub(super) fn private_temp_file(scene: &Scene) -> Result<Duration> {
    scene.time(0.., |_| temp_file(&scene.dirs[0]))
}

/// A log, or a database.
pub(super) fn append_and_fsync(scene: &Scene) -> Result<Duration> {
    let mut log = File::options().append(true).create(true).open(scene.dirs[0].join("log"))?;
    scene.time(0.., |_| Ok(log.write_all(BODY).and_then(|()| log.sync_all())?))
}

/// As SQLite, cargo and ccache do.
pub(super) fn lock_own_file(scene: &Scene) -> Result<Duration> {
    let file = File::create(scene.dirs[0].join("lock"))?;
    let lock = || fcntl_lock(&file, FlockOperation::LockExclusive);
    let step = scene.time(0.., |_| Ok(lock().and_then(|()| fcntl_lock(&file, FlockOperation::Unlock))?))?;
    lock()?;
    let rival = File::options().write(true).open(scene.dirs[1].join("lock"))?;
    let answer = fcntl_lock(rival, FlockOperation::NonBlockingLockExclusive);
    ensure!(answer == Err(Errno::AGAIN), "wrong answer: a second mount that tried the lock got {answer:?}");
    Ok(step)
}

pub(super) fn free_space(scene: &Scene) -> Result<Duration> {
    scene.time(0.., |_| Ok(statvfs(&scene.dirs[0]).map(drop)?))
}
