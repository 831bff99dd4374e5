//! A kill, a power cut and a failed write at every step of creating, filling, purging and reopening a log.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;
use std::rc::Rc;
use std::{fs, mem};

use deputy_proto::ServerId;

use super::power_cut::{Disk, Image};
use super::workload::{Workload, apart, assert_usable, files, newest, open};
use crate::disk::Identity;
use crate::disk::error::DiskError;
use crate::disk::layout::Queue;
use crate::disk::log::Log;
use crate::disk::steps::{self, Step, WATCHER};
use crate::disk::tmpfs::Tmpfs;

const TURNS: u64 = 70;

/// Has this thread note what a crash at each of its steps could leave. The result takes what has been noted.
pub(super) fn watch_for_crashes(root: &Path, mut disk: Disk) -> impl Fn() -> BTreeSet<Image> + use<> {
    let images = Rc::new(RefCell::new(BTreeSet::new()));
    let (root, noted) = (root.to_owned(), images.clone());
    WATCHER.set(Some(Box::new(move |step, path| {
        if path.starts_with(&root) {
            noted.borrow_mut().extend(disk.crashes(&root));
            if step == Step::Sync {
                disk.on_sync(path);
            }
        }
        Ok(())
    })));
    move || mem::take(&mut images.borrow_mut())
}

/// Reopens the log now and then, as after a crash at a new file or in a batch. Then writes and purges, and may compact.
fn take_turn(
    disk: &Path,
    log: &mut Option<Log>,
    workload: &mut Workload,
    turn: u64,
) -> Result<(), DiskError> {
    if turn % 16 == 15 {
        *log = None;
        // The engine begins no file before it has cut the last, which closing may have failed to do.
        open(disk)?;
        let last = newest(disk, Queue::Append);
        let torn = last.path.with_file_name(format!("{:016}.raftlog", last.number + turn / 16 % 2));
        fs::File::options().create(true).append(true).open(torn).unwrap().write_all(&[7; 30]).unwrap();
    }
    let log = match log {
        Some(log) => log,
        None => log.insert(open(disk)?),
    };
    workload.write(log, turn)?;
    log.purge()?;
    if turn % 30 == 29 { log.compact() } else { Ok(()) }
}

#[test]
fn a_log_keeps_all_that_it_confirmed_through_a_kill_or_a_power_cut_at_any_step() {
    let root = tempfile::tempdir().unwrap();
    let memory = Tmpfs::mount(root.path().join("memory"), "100m");
    let (disk, crashed) = (memory.0.join("disk"), memory.0.join("crashed"));
    fs::create_dir(&disk).unwrap();
    let take_crashes = watch_for_crashes(&disk, Disk::default());
    let (mut log, mut workload, mut crashes) = (None, Workload::default(), 0);
    for turn in 0..TURNS {
        let mut interrupted = workload.clone();
        interrupted.attempt(turn);
        take_turn(&disk, &mut log, &mut workload, turn).unwrap();
        for image in take_crashes() {
            image.restore(&crashed);
            assert_usable(&crashed, interrupted.clone());
            crashes += 1;
        }
    }
    assert!(crashes > 5 * TURNS, "only {crashes} crashes");
    for queue in [Queue::Append, Queue::Rewrite] {
        assert!(files(&disk, queue)[0].number > 2, "too little was purged");
    }
}

#[test]
fn a_log_keeps_all_that_it_confirmed_when_any_one_change_to_its_files_fails() {
    let root = tempfile::tempdir().unwrap();
    let memory = Tmpfs::mount(root.path().join("memory"), "100m");
    let disk = memory.0.join("disk");
    let has_failed = |failing: &u64| {
        Image::default().restore(&disk);
        let (failing, mut changes) = (*failing, 0..);
        WATCHER.set(Some(Box::new(move |step, _| match step {
            Step::Change if changes.next() == Some(failing) => Err(io::Error::other("a staged failure")),
            _ => Ok(()),
        })));
        let (mut log, mut workload) = (None, Workload::default());
        (0..TURNS).try_for_each(|turn| take_turn(&disk, &mut log, &mut workload, turn)).ok();
        let mut watcher = WATCHER.take().unwrap();
        // A server stops without closing the engine.
        let image = Image::of(&disk);
        drop(log);
        image.restore(&disk);
        assert_usable(&disk, workload);
        watcher(Step::Change, &disk).is_ok()
    };
    let failures = (0..).take_while(|failing| apart(|| has_failed(failing))).count() as u64;
    assert!(failures > 2 * TURNS, "only {failures} changes");
}

#[test]
fn a_disk_that_has_just_been_copied_is_synced_before_it_is_used() {
    let (disk, identity) =
        (tempfile::tempdir().unwrap(), Identity { cluster: 7, server: ServerId(0), shards: 2 });
    let disk = disk.path();
    crate::disk::open(disk, identity, deputy_proto::Format::NEWEST).unwrap();
    Workload::default().write_and_purge(&open(disk).unwrap(), 24);
    fs::write(disk.join("checkpoints/0"), "a checkpoint").unwrap();

    let take_crashes = watch_for_crashes(disk, Disk::default());
    let _log = crate::disk::open(disk, identity, deputy_proto::Format::NEWEST).unwrap();
    take_crashes();
    steps::take(Step::Change, disk).unwrap();
    assert!(take_crashes() == BTreeSet::from([Image::of(disk)]));
}
