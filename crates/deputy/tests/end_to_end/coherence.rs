//! Promise 3 through the kernel's caches: whatever one mount has cached, it sees another's change at once.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use deputy_local::Node;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::harness::{TestCluster, bash, eventually, list, succeed, under_load};
use crate::posix::open_cluster;

/// One new directory, as each of two mounts sees it.
pub(crate) fn shared_directory(cluster: &TestCluster) -> [PathBuf; 2] {
    fs::create_dir(cluster.mount(0).join("dir")).unwrap();
    [0, 1].map(|k| cluster.mount(k).join("dir"))
}

pub(crate) fn assert_no_eviction(cluster: &TestCluster, mounts: &[u32]) {
    for &k in mounts {
        assert!(!cluster.log(Node::Mount(k)).contains("evicted"), "mount {k} was evicted");
    }
}

/// Runs `work` while three threads repeat `background`.
fn alongside(background: impl Fn() + Sync, work: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = Stop(&stopped);
        for _ in 0..3 {
            scope.spawn(|| {
                while !stopped.load(Ordering::Relaxed) {
                    background();
                }
            });
        }
        work();
    });
}

#[test]
fn cached_names_and_attributes_are_never_stale() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    // A directory that is fought over is not cached, so each round takes a new one.
    for round in 0..100 {
        let [here, there] = [&here, &there].map(|dir| dir.join(round.to_string()));
        fs::create_dir(&here).unwrap();
        for name in ["removed", "changed", "moved"] {
            fs::write(here.join(name), "old").unwrap();
        }
        let mode = |name| fs::metadata(here.join(name)).ok().map(|stat| stat.mode() & 0o777);
        let keep_cached =
            || ["made", "removed", "changed", "moved", "arrived"].into_iter().for_each(|name| _ = mode(name));
        // Open, so that a stale name would still lead somewhere.
        let _removed = File::open(here.join("removed")).unwrap();
        keep_cached();
        alongside(keep_cached, || {
            for step in (0..4).cycle().skip(round).take(4) {
                match step {
                    0 => assert!(File::create(there.join("made")).is_ok() && mode("made").is_some()),
                    1 => assert!(fs::remove_file(there.join("removed")).is_ok() && mode("removed").is_none()),
                    2 => {
                        fs::set_permissions(there.join("changed"), PermissionsExt::from_mode(0o601)).unwrap();
                        assert_eq!(mode("changed"), Some(0o601));
                    }
                    _ => {
                        fs::rename(there.join("moved"), there.join("arrived")).unwrap();
                        assert!(mode("moved").is_none() && mode("arrived").is_some());
                    }
                }
            }
        });
    }
    assert_no_eviction(&cluster, &[0, 1]);
}

#[test]
fn a_cached_name_that_a_rename_moves_is_not_stale_either() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let private = cluster.mount(0).join("private");
    fs::create_dir(&private).unwrap();
    for round in 0..100 {
        let name = round.to_string();
        fs::write(private.join(&name), "").unwrap();
        fs::rename(private.join(&name), here.join(&name)).unwrap();
        // Were it removed, a stale name would lead to no inode, and the kernel would look again.
        fs::rename(there.join(&name), there.join("gone")).unwrap();
        assert!(!here.join(&name).exists(), "round {round}");
    }
}

#[test]
fn an_open_file_shows_writes_that_keep_its_size_and_time() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    fs::write(here.join("f"), [0; 10_000]).unwrap();
    let reader = File::open(here.join("f")).unwrap();
    let writer = File::options().write(true).open(there.join("f")).unwrap();
    let time = reader.metadata().unwrap().modified().unwrap();
    for round in 1..=100 {
        if round <= 3 {
            // However long ago it was read, its pages are still there.
            for pause in [100, 100, 2000] {
                reader.read_exact_at(&mut [0; 10_000], 0).unwrap();
                thread::sleep(Duration::from_millis(pause));
            }
        }
        writer.write_all_at(&[round; 10_000], 0).unwrap();
        writer.set_modified(time).unwrap();
        match round % 3 {
            0 => assert!(fs::read(here.join("f")).unwrap() == [round; 10_000], "round {round}"),
            1 => assert_eq!(reader.metadata().unwrap().modified().unwrap(), time),
            _ => {}
        }
        for _ in 0..2 {
            let mut bytes = [0; 10_000];
            reader.read_exact_at(&mut bytes, 0).unwrap();
            assert!(bytes == [round; 10_000], "round {round}");
        }
        assert_eq!(reader.metadata().unwrap().modified().unwrap(), time);
    }
}

#[test]
fn a_reader_follows_a_file_that_grows() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    File::create(here.join("log")).unwrap();
    let mut reader = File::open(here.join("log")).unwrap();
    let mut writer = File::options().append(true).open(there.join("log")).unwrap();
    for round in 0..200 {
        let (line, mut seen) = (format!("{round:0100}\n"), String::new());
        writer.write_all(line.as_bytes()).unwrap();
        reader.read_to_string(&mut seen).unwrap();
        assert_eq!(seen, line);
    }
}

#[test]
fn a_recall_during_a_read_does_not_cut_it_short() {
    let cluster = TestCluster::up("--mounts 3");
    let [here, there] = shared_directory(&cluster);
    let elsewhere = cluster.mount(2).join("dir");
    let names: Vec<_> = (0..400).map(|name| name.to_string()).collect();
    names.iter().for_each(|name| drop(File::create(here.join(name)).unwrap()));
    let race = |name: &String| {
        let writer = File::options().write(true).open(there.join(name)).unwrap();
        let rival = File::open(elsewhere.join(name)).unwrap();
        // Until the writer has been idle for a while, readers are given no right.
        thread::sleep(Duration::from_millis(120));
        let is_written = AtomicBool::new(false);
        thread::scope(|scope| {
            // Half of the reads go through a descriptor that was open all along.
            let older = Some(File::open(here.join(name)).unwrap()).filter(|_| name.as_str() < "28");
            scope.spawn(|| {
                writer.write_all_at(b"x", 0).unwrap();
                is_written.store(true, Ordering::SeqCst);
                // This recall queues up behind the reader's open, and so arrives along with its grant.
                rival.set_permissions(PermissionsExt::from_mode(0o600)).unwrap();
            });
            loop {
                let reader = File::open(here.join(name)).unwrap();
                if is_written.load(Ordering::SeqCst) {
                    let reader = older.as_ref().unwrap_or(&reader);
                    break assert_eq!(reader.read_at(&mut [0], 0).unwrap(), 1, "file {name} seems empty");
                }
            }
        });
    };
    thread::scope(|scope| names.chunks(25).for_each(|names| _ = scope.spawn(|| names.iter().for_each(race))));
}

#[test]
fn a_file_that_is_replaced_without_a_break_can_always_be_read() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let (published, reads) = (AtomicU64::new(0), AtomicU64::new(0));
    let publish = |version: u64| {
        fs::write(there.join("next"), format!("{version:09}")).unwrap();
        fs::rename(there.join("next"), there.join("current")).unwrap();
        published.store(version, Ordering::SeqCst);
    };
    publish(0);
    let read = || {
        let at_least = published.load(Ordering::SeqCst);
        let seen: u64 = fs::read_to_string(here.join("current")).unwrap().parse().unwrap();
        assert!(seen >= at_least, "read {seen} after {at_least} was in place");
        reads.fetch_add(1, Ordering::Relaxed);
    };
    let go_on = |version: &u64| *version < 300 || *version < 100_000 && reads.load(Ordering::Relaxed) < 300;
    alongside(read, || (1..).take_while(go_on).for_each(publish));
    assert_no_eviction(&cluster, &[0, 1]);
}

#[test]
fn another_mounts_changes_advance_the_times_that_make_compares() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let writer = File::create(there.join("f")).unwrap();
    let times = || [here.join("f"), here.clone()].map(|path| fs::metadata(path).unwrap().modified().unwrap());
    for round in 0..20 {
        let before = times();
        // Longer than a tick of the coarsest clock that a time may come from.
        thread::sleep(Duration::from_millis(11));
        writer.write_all_at(b"x", 0).unwrap();
        fs::create_dir(there.join(round.to_string())).unwrap();
        let after = times();
        assert!(after[0] > before[0] && after[1] > before[1], "round {round}: {before:?}, then {after:?}");
    }
}

/// Python lists a directory again only if its mtime has changed.
#[test]
fn python_imports_each_module_as_soon_as_another_mount_has_written_it() {
    const SCRIPT: &str = "
import importlib.util, sys
here, there = sys.argv[1:]
sys.path.insert(0, here)
for n in range(80):
    open(f'{here}/own{n}.txt', 'w').close()
    importlib.util.find_spec('absent')
    with open(f'{there}/module{n}.py', 'w') as module:
        module.write(f'value = {n}')
    assert importlib.import_module(f'module{n}').value == n
";
    let cluster = TestCluster::up("--mounts 2");
    succeed(Command::new("python3").args(["-B", "-c", SCRIPT]).args(shared_directory(&cluster)));
}

#[test]
fn a_shared_directory_shows_its_true_times_once_they_are_set_or_it_is_quiet() {
    let cluster = TestCluster::up("--mounts 2");
    let dirs = shared_directory(&cluster);
    let share = |names: std::ops::Range<usize>| {
        names.for_each(|n| fs::create_dir(dirs[n % 2].join(n.to_string())).unwrap());
    };
    let stat = |dir: &PathBuf| fs::metadata(dir).map(|it| (it.modified().unwrap(), it.nlink())).unwrap();

    share(0..10);
    let long_ago = UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    File::open(&dirs[0]).unwrap().set_modified(long_ago).unwrap();
    for dir in dirs.iter().chain(&dirs) {
        assert!(dir.join("0").is_dir());
        assert_eq!(stat(dir), (long_ago, 12));
    }

    share(10..20);
    let last_change = SystemTime::now();
    eventually("both mounts show the time of the last change", || {
        let [here, there] = dirs.each_ref().map(stat);
        here == there && here.0 <= last_change && here.1 == 22
    });
}

#[test]
fn appends_from_two_mounts_are_whole() {
    const RECORDS: usize = 60;
    let cluster = TestCluster::up("--mounts 2");
    let dirs = shared_directory(&cluster);
    let sizes = [1, 100, 5000, 128 << 10];
    thread::scope(|scope| {
        for (writer, size) in sizes.into_iter().enumerate() {
            let path = dirs[writer % 2].join("log");
            scope.spawn(move || {
                let mut file = File::options().read(writer > 1).append(true).create(true).open(path).unwrap();
                (0..RECORDS).for_each(|_| assert_eq!(file.write(&vec![writer as u8; size]).unwrap(), size));
            });
        }
    });
    for dir in dirs {
        let mut records = [0; 4];
        for run in fs::read(dir.join("log")).unwrap().chunk_by(u8::eq) {
            let writer = usize::from(run[0]);
            assert_eq!(run.len() % sizes[writer], 0, "a record of writer {writer} is torn");
            records[writer] += run.len() / sizes[writer];
        }
        assert_eq!(records, [RECORDS; 4]);
    }
}

#[test]
fn one_of_two_racing_creates_wins_and_the_loser_gets_no_way_in() {
    let cluster = open_cluster("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    fs::set_permissions(&here, PermissionsExt::from_mode(0o777)).unwrap();
    // Each user makes files that only it may open, without O_EXCL, and signs those that it gets.
    thread::scope(|scope| {
        for (user, dir) in [(1, &here), (2, &there)] {
            let sign = format!("umask 77; for i in $(seq 200); do echo {user} >>$i || :; done 2>/dev/null");
            scope.spawn(move || {
                bash(dir, &format!("setpriv --reuid {user} --regid {user} --clear-groups bash -c '{sign}'"))
            });
        }
    });
    for name in 1..=200 {
        let path = here.join(name.to_string());
        assert_eq!(fs::read_to_string(&path).unwrap(), format!("{}\n", fs::metadata(&path).unwrap().uid()));
    }

    let wins = thread::scope(|scope| {
        let race = |dir: &PathBuf| {
            let outcomes = (0..200)
                .map(|name| File::create_new(dir.join(format!("x{name}"))).map_err(|error| error.kind()));
            outcomes
                .filter(|outcome| outcome.as_ref().err() != Some(&ErrorKind::AlreadyExists))
                .map(Result::unwrap)
                .count()
        };
        [&here, &there].map(|dir| scope.spawn(move || race(dir))).map(|racer| racer.join().unwrap())
    });
    assert_eq!(wins[0] + wins[1], 200);
}

#[test]
fn a_program_runs_on_one_mount_as_soon_as_another_has_written_it() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    for (program, status) in [("true", "0\n"), ("false", "1\n"), ("true", "0\n")] {
        bash(&there, &format!("cp /bin/{program} program; touch -d 2020-01-01 program"));
        assert_eq!(bash(&here, "./program && echo 0 || echo $?"), status);
    }
}

#[test]
fn a_bind_mount_survives_the_recall_of_its_parent() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let (there, tools) = (there.display(), cluster.scratch());
    fs::write(tools.join("compiler"), "").unwrap();
    // In a namespace of its own, as a build sandbox would be.
    let script = format!(
        "mkdir -p sandbox/tools; mount --bind {} sandbox/tools
         for i in 1 2 3; do
             test -e sandbox/tools/compiler
             touch {there}/$i {there}/sandbox/$i; chmod 75$i {there}/sandbox {there}/sandbox/tools
             test -e $i -a -e sandbox/$i
             test -e sandbox/tools/compiler
         done",
        tools.display()
    );
    bash(&here, &format!("unshare --mount bash -euc '{script}'"));
}

#[test]
fn trap_13_an_open_file_and_a_listing_outlive_a_recall() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let untouched: Vec<_> = (0..5000).map(|n| format!("untouched-{n:04}")).collect();
    untouched.iter().for_each(|name| drop(File::create(here.join(name)).unwrap()));
    let file = File::create_new(here.join("open")).unwrap();
    file.write_all_at(b"before", 0).unwrap();
    let mut listing =
        fs::read_dir(&here).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut seen: Vec<_> = listing.by_ref().take(10).collect();

    fs::remove_file(there.join("open")).unwrap();
    (0..20).for_each(|n| drop(File::create(there.join(format!("new-{n}"))).unwrap()));

    seen.extend(listing);
    seen.sort();
    assert!(seen[0] == "open" && seen[1..] == untouched, "the listing is not of one moment");
    file.write_all_at(b" after", 6).unwrap();
    file.sync_all().unwrap();
    let mut bytes = [0; 12];
    file.read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!((&bytes, file.metadata().unwrap().nlink()), (b"before after", 0));
    assert_eq!(list(&here), list(&there));
}

/// The kernel caches a reply when its thread next runs, which may be after another thread has changed the directory.
#[test]
fn a_slow_stat_of_a_directory_does_not_hide_another_threads_change() {
    let cluster = TestCluster::up("--mounts 1");
    let path = cluster.mount(0).join("dir");
    fs::create_dir(&path).unwrap();
    let (dir, changed_after) = (File::open(&path).unwrap(), Mutex::new(UNIX_EPOCH));
    let mut one_processor = CpuSet::new();
    one_processor.set(sched_getcpu());
    // The other threads only make the first slow to wake.
    let step = |thread| {
        sched_setaffinity(None, &one_processor).unwrap();
        if thread == 0 {
            let ask = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
            statx(&dir, "", ask, StatxFlags::MTIME).unwrap();
            let changed_after = *changed_after.lock().unwrap();
            assert!(dir.metadata().unwrap().modified().unwrap() >= changed_after);
        }
    };
    under_load(4, step, || {
        let local = File::create(cluster.scratch().join("clock")).unwrap();
        for number in 0..3000 {
            // The kernel's clock for files, which before Linux 6.13 goes by ticks.
            local.set_len(0).unwrap();
            let began = local.metadata().unwrap().modified().unwrap();
            File::create(path.join(number.to_string())).unwrap();
            *changed_after.lock().unwrap() = began;
            thread::sleep(Duration::from_millis(1));
        }
    });
}

#[test]
fn the_stats_that_follow_a_listing_show_another_mounts_changes() {
    const FILES: u64 = 20;
    let cluster = crate::posix::open_cluster("--mounts 2");
    let [ours, theirs] = shared_directory(&cluster);
    (0..FILES).for_each(|name| fs::write(ours.join(name.to_string()), "x").unwrap());
    let bytes = || fs::read_dir(&ours).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>();
    assert_eq!(bytes(), FILES);
    fs::write(theirs.join("0"), "xyz").unwrap();
    fs::rename(theirs.join("1"), theirs.join("2")).unwrap();
    assert!(!ours.join("1").exists());
    assert_eq!(bytes(), FILES + 1);
}
