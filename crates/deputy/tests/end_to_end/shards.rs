//! Programs can't tell that a tree spans shards.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use deputy_local::Node;
use rustix::io::Errno;

use crate::harness::{TestCluster, accept_loss, bash, eventually, list, succeed, syncfs, under_load};

/// Makes directories in the root until two have their entries on different shards, and returns their names.
pub(crate) fn directories_on_two_shards(cluster: &TestCluster) -> [String; 2] {
    let mut first = None;
    for n in 0..64 {
        let name = format!("job{n}");
        fs::create_dir(cluster.mount(0).join(&name)).unwrap();
        let probe = cluster.mount(1).join(&name).join("probe");
        fs::write(&probe, "").unwrap();
        let shard = deputy_proto::Ino(inode(&probe)).origin();
        fs::remove_file(probe).unwrap();
        match first {
            None => first = Some((name, shard)),
            Some((other, other_shard)) if other_shard != shard => return [other, name],
            Some(_) => {}
        }
    }
    panic!("64 job directories all went to one shard");
}

pub(crate) fn inode(path: &Path) -> u64 {
    fs::metadata(path).unwrap().ino()
}

#[test]
fn names_move_and_link_between_shards() {
    let cluster = TestCluster::up("--mounts 2 --shards 4");
    let [a, b] = directories_on_two_shards(&cluster);
    let [(a0, b0), (a1, b1)] = [0, 1].map(|k| (cluster.mount(k).join(&a), cluster.mount(k).join(&b)));

    fs::write(a0.join("file"), "new").unwrap();
    fs::write(b1.join("victim"), "old").unwrap();
    let number = inode(&a0.join("file"));
    fs::rename(a0.join("file"), b0.join("victim")).unwrap();
    assert!(list(&a1).is_empty());
    assert_eq!((inode(&b1.join("victim")), fs::read(b1.join("victim")).unwrap()), (number, b"new".into()));

    fs::hard_link(b1.join("victim"), a1.join("link")).unwrap();
    assert_eq!(fs::metadata(b0.join("victim")).unwrap().nlink(), 2);
    fs::remove_file(b0.join("victim")).unwrap();
    assert_eq!(fs::metadata(a1.join("link")).unwrap().nlink(), 1);

    fs::create_dir_all(a0.join("dir/sub")).unwrap();
    fs::rename(a1.join("dir"), b1.join("dir")).unwrap();
    assert_eq!(inode(&b0.join("dir/..")), inode(&b0));
    assert_eq!((fs::metadata(&a0).unwrap().is_dir(), list(&b0.join("dir"))), (true, vec!["sub".into()]));
    let errno = |result: std::io::Result<()>| Errno::from_io_error(&result.unwrap_err());
    assert_eq!(errno(fs::remove_dir(b0.join("dir"))), Some(Errno::NOTEMPTY));
    assert_eq!(errno(fs::rename(&b0, b0.join("dir/sub/loop"))), Some(Errno::INVAL));

    syncfs(&a0).unwrap();
    syncfs(&a1).unwrap();
    succeed(&mut cluster.command("fsck"));
    bash(&cluster.mount(0), "rm -r job*");
    assert!(list(&cluster.mount(1)).is_empty());
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn linking_moving_and_removing_a_tree_between_shards_waits_for_few_round_trips() {
    const FILES: usize = 600;
    let cluster = TestCluster::up("--mounts 2 --shards 4");
    let [a, b] = directories_on_two_shards(&cluster);
    let ours = cluster.mount(1);
    bash(&ours, &format!("mkdir {a}/tree; cd {a}/tree; touch $(seq {FILES}); sync -f ."));
    let waits = || cluster.metric(Node::Mount(1), "deputy_mount_blocking_round_trips_total");
    let before = waits();
    bash(&ours, &format!("cp -al {a}/tree {b}/links; mv {a}/tree/* {b}; rm -r {b}/links; sync -f ."));
    assert!(waits() - before < FILES as f64 / 10.0, "{}", waits() - before);

    assert_eq!(list(&cluster.mount(0).join(&b)).len(), FILES);
    assert_eq!(fs::metadata(cluster.mount(0).join(&b).join("1")).unwrap().nlink(), 1);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_job_that_was_left_on_its_parents_shard_moves_once_it_is_busy() {
    let cluster = TestCluster::up("--mounts 2 --shards 8");
    let (scheduler, worker) = (cluster.mount(0), cluster.mount(1));
    let shard = |path: &str| deputy_proto::Ino(inode(&worker.join(path))).origin();
    let mut jobs = 0..;
    eventually("a job has begun on one shard and gone on on another", || {
        let job = jobs.next().unwrap();
        bash(&scheduler, &format!("mkdir brief{job} busy{job}"));
        bash(&worker, &format!("touch brief{job}/f; rm -r brief{job}; cd busy{job}; touch $(seq 600)"));
        assert_eq!(list(&scheduler.join(format!("busy{job}"))).len(), 600);
        shard(&format!("busy{job}/1")) != shard(&format!("busy{job}/600"))
    });
    succeed(&mut cluster.command("fsck"));
    bash(&scheduler, "rm -r busy*; sync -f .");
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn two_mounts_that_each_move_a_directory_into_the_other_make_no_cycle() {
    let cluster = TestCluster::up("--mounts 2 --shards 4");
    let [a, b] = directories_on_two_shards(&cluster);
    for round in 0..50 {
        let (x, y) = (format!("{a}/x{round}"), format!("{b}/y{round}"));
        fs::create_dir(cluster.mount(0).join(&x)).unwrap();
        fs::create_dir(cluster.mount(1).join(&y)).unwrap();
        let moved = thread::scope(|scope| {
            let moves = [(0, &x, &y), (1, &y, &x)].map(|(k, from, into)| {
                let mount = cluster.mount(k);
                scope.spawn(move || fs::rename(mount.join(from), mount.join(into).join("inner")).is_ok())
            });
            moves.map(|mover| mover.join().unwrap())
        });
        assert_ne!(moved[0], moved[1], "exactly one move wins round {round}");
        let outer = if moved[0] { &y } else { &x };
        assert_eq!(list(&cluster.mount(0).join(outer)), ["inner"]);
    }
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_move_between_shards_happens_whole_or_not_at_all_when_everything_crashes() {
    const FILES: usize = 20;
    let cluster = TestCluster::up("--mounts 2 --shards 4 --recall-timeout 3s");
    let [a, b] = directories_on_two_shards(&cluster);
    let names: Vec<_> = (0..FILES).map(|n| format!("file{n:02}")).collect();
    let (from, to) = (cluster.mount(0).join(&a), cluster.mount(0).join(&b));
    names.iter().for_each(|name| fs::write(from.join(name), name).unwrap());
    syncfs(&from).unwrap();

    for _ in 0..4 {
        let moves = AtomicUsize::new(0);
        let move_one = |n: usize| {
            let (here, there) = (from.join(&names[n]), to.join(&names[n]));
            if fs::rename(&here, &there).or_else(|_| fs::rename(&there, &here)).is_ok() {
                moves.fetch_add(1, Relaxed);
            }
        };
        under_load(FILES, move_one, || {
            eventually("files are moving", || moves.load(Relaxed) > 3 * FILES);
            cluster.kill(&[cluster.servers(), vec![Node::Mount(0)]].concat());
        });
        cluster.revive();
        // Moves were unsaved, so the crash is a loss.
        accept_loss(&cluster.mount(0));

        let mut found = Vec::new();
        for dir in [&a, &b].map(|dir| cluster.mount(1).join(dir)) {
            found.extend(list(&dir).iter().map(|name| fs::read_to_string(dir.join(name)).unwrap()));
        }
        found.sort();
        assert_eq!(found, names);
        succeed(&mut cluster.command("fsck"));
    }
}

/// Makes job directories, each from the mount that `maker` picks, and has two workers put a file in each.
///
/// One whose move takes half a second stays on its parent's shard, so that shard's share depends on the machine. The
/// simulator judges it. This goes on until 3,000 have moved, and judges where they have gone.
fn job_directories_spread(maker: impl Fn(u32) -> u32 + Sync) {
    const WAVE: u32 = 1000;
    const AT_ONCE: u32 = 16;
    let cluster = TestCluster::up("--mounts 3 --shards 8");
    fs::create_dir(cluster.mount(2).join("jobs")).unwrap();
    let files_after_wave = |wave: u32| {
        thread::scope(|scope| {
            for lane in 0..AT_ONCE {
                let (cluster, maker, worker) = (&cluster, &maker, lane % 2);
                scope.spawn(move || {
                    for job in (lane..WAVE).step_by(AT_ONCE as usize).map(|n| format!("jobs/job{wave}-{n}")) {
                        fs::create_dir(cluster.mount(maker(worker)).join(&job)).unwrap();
                        fs::write(cluster.mount(worker).join(job).join("file"), "x").unwrap();
                    }
                });
            }
        });
        (0..2).for_each(|worker| syncfs(&cluster.mount(worker)).unwrap());
        let mut files = Vec::new();
        eventually("the status has every file", || {
            let shards = cluster.status()["shards"].as_array().unwrap().clone();
            files = shards.iter().filter_map(|it| it["bytes"].as_u64()).collect();
            files.iter().sum::<u64>() == u64::from(wave * WAVE)
        });
        files.sort();
        files
    };
    let moved = |files: &[u64]| files[..7].iter().sum::<u64>();
    let files = (1..=20).map(files_after_wave).find(|files| moved(files) >= 3000).expect("directories move");
    assert!(files[6] as f64 <= 1.3 * moved(&files) as f64 / 7.0, "{files:?}");
}

#[test]
fn job_directories_spread_when_their_workers_make_them() {
    job_directories_spread(|worker| worker);
}

#[test]
fn job_directories_spread_when_one_scheduler_makes_them_all() {
    job_directories_spread(|_| 2);
}

#[test]
fn fsck_raises_no_alarm_while_names_fly_between_shards() {
    let cluster = TestCluster::up("--shards 4 --mounts 2");
    let [a, b] = directories_on_two_shards(&cluster);
    let shuffle = |k: u32| {
        let script = format!(
            "mkdir {a}/{k} {b}/{k}; cd {a}/{k}; far=../../{b}/{k}; mkdir -p d/e; echo x > f
             until [ -e {stop} ]; do
                 mv f $far/f; ln $far/f g; mv d $far/d; echo y > $far/d/e/h; mv $far/d/e/h g
                 mv $far/f f; mv $far/d d; rm g; mkdir ../../top{k}; echo z > ../../top{k}/i; rm -r ../../top{k}
             done",
            stop = cluster.scratch().join("stop").display()
        );
        bash(&cluster.mount(k), &script)
    };
    thread::scope(|scope| {
        let mounts = [0, 1].map(|k| scope.spawn(move || shuffle(k)));
        let (mut runs, mut runs_in_motion, mut alarm) = (0, 0, None);
        while (runs < 100 || runs_in_motion < 10)
            && alarm.is_none()
            && !mounts.iter().any(|it| it.is_finished())
        {
            let output = cluster.command("fsck --json").output().unwrap();
            let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            runs += 1;
            runs_in_motion += u32::from(report["unsettled_inodes"] != 0);
            alarm = Some(output).filter(|output| !output.status.success());
        }
        fs::write(cluster.scratch().join("stop"), "").unwrap();
        println!("{runs} runs, {runs_in_motion} with inodes in motion");
        assert_eq!(alarm, None);
    });
}
