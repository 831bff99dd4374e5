//! Logs that are damaged, and logs that only look so.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use deputy_proto::ShardId;
use deputy_replica::LogWrite;
use raft_engine::Engine;
use tempfile::TempDir;

use super::crashes::watch_for_crashes;
use super::power_cut::{Disk, Image};
use super::workload::{BUSY, IDLE, Workload, apart, assert_usable, files, load, newest, open};
use crate::disk::error::DiskError;
use crate::disk::files::drop_from_cache;
use crate::disk::layout::Queue;
use crate::disk::log::Log;
use crate::disk::log::tests::{append, entry};
use crate::disk::log_files::LogFiles;
use crate::disk::steps::WATCHER;
use crate::disk::tmpfs::Tmpfs;

fn disk_after(turns: u64) -> (TempDir, Workload) {
    let (disk, mut workload) = (tempfile::tempdir().unwrap(), Workload::default());
    workload.write_and_purge(&open(disk.path()).unwrap(), turns);
    (disk, workload)
}

fn writable(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

/// Zeroes some bytes of the second batch in the newest file, where it begins.
fn spoil_a_batch(disk: &Path) {
    let file = writable(&newest(disk, Queue::Append).path);
    assert!(file.metadata().unwrap().len() > 1400, "the file is not full");
    file.write_all_at(&[0; 100], 550).unwrap();
}

/// Opening `disk` keeps its log as it is in `aside`, and leaves no shard intact, also at the next start.
fn assert_set_aside(disk: &Path, log: &Image, aside: &str) {
    for _ in 0..2 {
        let opened = open(disk).unwrap();
        assert!(Image::of(&disk.join(aside)) == *log, "the log was not kept as it was");
        assert!([IDLE, BUSY].iter().all(|shard| !load(&opened, *shard, &Default::default()).0.is_intact));
    }
}

#[test]
fn a_damaged_log_is_set_aside_whole_and_never_over_an_earlier_one() {
    let harms: [fn(&Path) -> io::Result<()>; 6] = [
        |disk| writable(&newest(disk, Queue::Append).path).write_all_at(&[0; 20], 69),
        |disk| writable(&newest(disk, Queue::Append).path).write_all_at(&[0; 512], 0),
        |disk| writable(&files(disk, Queue::Append)[0].path).set_len(700),
        |disk| fs::remove_file(&files(disk, Queue::Append)[1].path),
        |disk| writable(&newest(disk, Queue::Rewrite).path).write_all_at(&[0; 20], 69),
        |disk| {
            let file = writable(&newest(disk, Queue::Rewrite).path);
            file.write_all_at(&[0; 8], file.metadata()?.len() - 8)
        },
    ];
    let (disk, mut kept) = (tempfile::tempdir().unwrap(), Vec::new());
    let (disk, log) = (disk.path(), disk.path().join("log"));
    for (harm, number) in harms.into_iter().zip(1..) {
        Image::of(&disk_after(28).0.path().join("log")).restore(&log);
        harm(disk).unwrap();
        kept.push((Image::of(&log), format!("log.damaged.{number}").replace(".1", "")));
        kept.iter().rev().for_each(|(log, aside)| assert_set_aside(disk, log, aside));
    }
}

#[test]
fn the_entries_before_the_damage_stay_in_use_whenever_the_start_is_interrupted() {
    let (disk, _) = disk_after(24);
    let (_, before) = disk_after(21);
    spoil_a_batch(disk.path());
    let (dir, mut synced) = (disk.path().join("log"), Disk::default());
    let paths = fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path());
    paths.chain([dir.clone(), disk.path().to_owned()]).for_each(|path| synced.on_sync(&path));
    let (damaged, take_crashes) = (Image::of(&dir), watch_for_crashes(disk.path(), synced));
    open(disk.path()).unwrap();
    WATCHER.take();

    let crashes = take_crashes();
    assert!(crashes.len() > 10);
    for image in crashes {
        image.restore(disk.path());
        assert_set_aside(disk.path(), &damaged, "log.damaged");
        let log = open(disk.path()).unwrap();
        for (shard, expected) in before.confirmed.iter().enumerate() {
            assert_eq!(load(&log, shard, expected).1, expected.1);
        }
    }
}

#[test]
fn a_backup_that_is_copied_over_a_longer_log_is_taken_for_damage() {
    let ((backup, _), (disk, _)) = (disk_after(5), disk_after(9));
    let short = newest(backup.path(), Queue::Append);
    assert!(short.number < newest(disk.path(), Queue::Append).number);
    fs::copy(&short.path, disk.path().join(short.path.strip_prefix(&backup).unwrap())).unwrap();
    assert_set_aside(disk.path(), &Image::of(&disk.path().join("log")), "log.damaged");
}

/// Formats 6 and 7 let the engine write these into files that a crash had left empty.
#[test]
fn a_log_with_short_headers_opens_whole() {
    let (disk, mut workload) = disk_after(0);
    for queue in [Queue::Append, Queue::Rewrite] {
        let file = writable(&newest(disk.path(), queue).path);
        file.set_len(61).and_then(|()| file.write_all_at(&[1], 60)).unwrap();
    }
    workload.write_and_purge(&open(disk.path()).unwrap(), 2);
    assert_eq!(fs::read(newest(disk.path(), Queue::Append).path).unwrap()[60], 1);
    assert_usable(disk.path(), workload);
}

/// Formats 6 and 7 kept dead files for reuse, and deleted those after them.
#[test]
fn dead_files_that_a_crash_left_before_a_gap_are_deleted() {
    let ((early, _), (disk, workload)) = (disk_after(5), disk_after(40));
    assert!(files(disk.path(), Queue::Append)[0].number > 2);
    let dead = "log/0000000000000001.raftlog";
    fs::copy(early.path().join(dead), disk.path().join(dead)).unwrap();
    fs::remove_file(disk.path().join("log/in-order")).unwrap();
    assert_usable(disk.path(), workload);
    assert!(!disk.path().join(dead).exists());
}

/// It meets that if a read fails, or gives other bytes than a moment before.
#[test]
fn the_engine_cuts_nothing_that_it_cannot_read() {
    let (disk, _) = disk_after(4);
    spoil_a_batch(disk.path());
    let before = Image::of(disk.path());
    let config = raft_engine::Config { dir: format!("{}/log", disk.path().display()), ..Default::default() };
    assert!(Engine::open_with_file_system(config, Arc::new(LogFiles)).is_err());
    assert!(Image::of(disk.path()) == before);
}

/// A failed sync leaves clean pages that the disk lacks. Here the bytes are taken from under such pages.
#[test]
fn nothing_is_appended_behind_a_write_that_is_only_in_the_page_cache() {
    let root = tempfile::tempdir().unwrap();
    let script = "mkdir disk; mkfs.ext4 -q -b 4096 image 16M; mount -o loop image disk";
    assert!(Command::new("sh").args(["-ec", script]).current_dir(&root).status().unwrap().success());
    let (disk, image) = (Tmpfs(root.path().join("disk")), root.path().join("image"));
    let mut workload = Workload::default();
    workload.write_and_purge(&open(&disk.0).unwrap(), 5);
    workload.write(&open(&disk.0).unwrap(), 5).unwrap();

    let path = newest(&disk.0, Queue::Append).path;
    let cached = fs::read(&path).unwrap();
    let start = fs::read(&image).unwrap().chunks(4096).position(|block| block.starts_with(&cached)).unwrap();
    writable(&image).write_all_at(&[0; 100], (start * 4096 + cached.len() - 200) as u64).unwrap();
    workload.write_and_purge(&open(&disk.0).unwrap(), 2);
    drop_from_cache(&path).unwrap();
    assert_usable(&disk.0, workload);
}

/// Meanwhile the busy shard's log is trimmed and cleared, and none of that may be forgotten.
#[test]
fn a_purge_gets_past_an_idle_shards_entry_that_has_rotted_once_that_is_trimmed() {
    for purge in [Log::purge, Log::compact] {
        let (disk, mut workload) = (tempfile::tempdir().unwrap(), Workload::default());
        apart(|| {
            let log = open(disk.path()).unwrap();
            workload.write(&log, 0).unwrap();
            let path = newest(disk.path(), Queue::Append).path;
            writable(&path).write_all_at(&[!fs::read(&path).unwrap()[200]], 200).unwrap();
            for turn in 1..40 {
                workload.write(&log, turn).unwrap();
                assert!(matches!(purge(&log), Ok(()) | Err(DiskError::Rotten(_))));
            }
            let idle = ShardId(IDLE as u16);
            assert!(purge(&log).is_err());
            assert_eq!(log.rotten_shards(), [idle]);

            workload.trim_first(&log, IDLE).and_then(|()| purge(&log)).unwrap();
            assert!(!path.exists());
        });
        assert_usable(disk.path(), workload);
    }
}

/// The idle shard's entries and state are only there.
#[test]
fn no_flipped_bit_in_what_a_purge_has_moved_leaves_a_shard_intact_with_less_than_it_had() {
    let (disk, workload) = disk_after(28);
    let (disk, image, mut harmed) = (disk.path(), Image::of(disk.path()), 0);
    for file in files(disk, Queue::Rewrite) {
        let bytes = fs::read(&file.path).unwrap();
        for (place, byte) in bytes.iter().enumerate().step_by(13) {
            image.restore(disk);
            writable(&file.path).write_all_at(&[byte ^ 1 << (place % 8)], place as u64).unwrap();
            apart(|| {
                let log = open(disk).unwrap();
                for (shard, expected) in workload.confirmed.iter().enumerate() {
                    let found = load(&log, shard, expected);
                    assert!(found == *expected || !found.0.is_intact, "byte {place} of {file:?}");
                    harmed += usize::from(shard == IDLE && found != *expected);
                }
            });
        }
    }
    assert!(harmed > 50, "{harmed}");
}

/// The engine moves those in several batches that count only together, and gives up in the middle.
#[test]
fn rot_among_entries_that_are_moved_a_second_time_costs_no_others() {
    for restarts in [false, true] {
        let (disk, shard) = (tempfile::tempdir().unwrap(), ShardId(0));
        let open = || Log::open(disk.path(), File::open(&disk).unwrap(), 7 << 19).unwrap();
        let write = |log: &Log, writes| log.writer(shard).write(writes).unwrap();
        let trim = |log: &Log, index| write(log, vec![LogWrite { trim: Some(index), ..LogWrite::default() }]);
        let assert_has = |log: &Log, first, last| {
            assert!(log.reader(shard).read(first, last).unwrap() == Vec::from_iter((first..=last).map(entry)))
        };
        apart(|| {
            let mut log = open();
            (1..=20).for_each(|index| write(&log, append(index)));
            log.compact().unwrap();
            let moved = files(disk.path(), Queue::Rewrite);
            // Each has four entries.
            let mut full = moved.iter().filter(|it| it.path.metadata().unwrap().len() > 1 << 20);
            writable(&full.nth(4).unwrap().path).write_all_at(b"rot", 3 << 19).unwrap();
            trim(&log, 14);
            for _ in 0..2 {
                assert!(matches!(log.purge(), Err(DiskError::Rotten(_))));
                assert_eq!(log.rotten_shards(), [shard]);
            }
            assert!(files(disk.path(), Queue::Rewrite).len() > moved.len() + 1, "nothing was moved again");
            if restarts {
                drop(log);
                log = open();
            }
            assert_has(&log, 15, 17);
            assert_has(&log, 19, 20);
            trim(&log, 18);
            write(&log, append(21));
            log.purge().and_then(|()| log.compact()).unwrap();
        });
        apart(|| assert_has(&open(), 19, 21));
        assert!(!disk.path().join("log.damaged").exists());
    }
}
