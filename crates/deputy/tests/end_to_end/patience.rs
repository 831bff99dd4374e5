//! A mount that is far away, briefly paused or held up by the store keeps its session and its work, whoever waits for it.

use std::fs::{self, File};
use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;

use deputy_local::Node::{Mount, Server};
use rustix::fs::{Mode, OFlags, openat};

use crate::harness::{TestCluster, bash, eventually, list, syncfs, under_load};
use crate::relay::Route;

const SECOND: Duration = Duration::from_secs(1);

/// A cluster in which each mount has a route of its own to the servers.
fn with_routes<const MOUNTS: usize>() -> (TestCluster, [Route; MOUNTS]) {
    let cluster = TestCluster::up(&format!("--mounts {MOUNTS} --shards 1 --no-start"));
    bash(cluster.layout.root(), "mkdir -p nodes; ln -s ../credentials ../store nodes");
    let routes = std::array::from_fn(|k| {
        let (route, mut description) = (Route::default(), cluster.description());
        for server in &mut description.servers {
            server.address = route.to(server.address.to_string()).into();
        }
        description.save(&cluster.layout.own_cluster_file(Mount(k as u32))).unwrap();
        route
    });
    cluster.revive();
    (cluster, routes)
}

/// A job that makes numbered files in one directory, so that its mount always has something to lose.
struct Job {
    mount: u32,
    path: String,
    /// It needs no right on the directories above.
    dir: File,
    files: AtomicUsize,
}

impl Job {
    fn new(cluster: &TestCluster, mount: u32, path: &str) -> Job {
        let dir = cluster.mount(mount).join(path);
        fs::create_dir_all(&dir).unwrap();
        let job = Job { mount, path: path.into(), dir: File::open(dir).unwrap(), files: AtomicUsize::new(0) };
        (0..3).for_each(|_| job.step());
        job
    }

    fn name(&self, number: usize) -> String {
        format!("mount{}-{number}", self.mount)
    }

    fn step(&self) {
        let name = self.name(self.files.load(Relaxed));
        let file = openat(&self.dir, &name, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY, Mode::RWXU);
        File::from(file.unwrap()).write_all(name.as_bytes()).unwrap();
        self.files.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(20));
    }

    fn check(&self, cluster: &TestCluster, reader: u32) {
        let dir = cluster.mount(reader).join(&self.path);
        for name in (0..self.files.load(Relaxed)).map(|number| self.name(number)) {
            assert_eq!(fs::read_to_string(dir.join(&name)).unwrap(), name);
        }
    }
}

/// Runs `body` while the jobs work. None of their mounts may be evicted, and mount 0 must then find all of their files.
fn assert_unharmed(cluster: &TestCluster, jobs: &[Job], routes: &[Route], body: impl FnOnce()) {
    under_load(jobs.len(), |number| jobs[number].step(), body);
    routes.iter().for_each(|route| route.set_round_trip(Duration::ZERO));
    for job in jobs {
        syncfs(&cluster.mount(job.mount)).unwrap();
        job.check(cluster, 0);
        assert_eq!(cluster.metric(Mount(job.mount), "deputy_mount_evictions_total"), 0.0);
    }
}

/// Mount 2 holds `d`, and mount 1 works in `d/e`.
fn neighbours() -> (TestCluster, Route, Job) {
    let (cluster, [_, route, _]) = with_routes();
    let job = Job::new(&cluster, 1, "d/e");
    syncfs(&cluster.mount(1)).unwrap();
    bash(cluster.layout.root(), "ls mnt0; chmod 700 mnt2/d");
    (cluster, route, job)
}

#[test]
fn a_mount_that_is_a_second_away_outlives_its_neighbour() {
    let (cluster, route, job) = neighbours();
    route.set_round_trip(SECOND);
    assert_unharmed(&cluster, &[job], &[route], || {
        cluster.kill(&[Mount(2)]);
        assert!(list(&cluster.mount(0).join("d/e")).len() >= 3);
    });
}

#[test]
fn a_mount_that_pauses_for_a_second_outlives_its_neighbour() {
    let (cluster, _, job) = neighbours();
    assert_unharmed(&cluster, &[job], &[], || {
        cluster.kill(&[Mount(2)]);
        // This waits out the neighbour, so the pause begins just as the reader gets to the job.
        assert_eq!(list(&cluster.mount(0).join("d")), ["e"]);
        cluster.pause(&[Mount(1)]);
        thread::scope(|scope| {
            let listing = scope.spawn(|| list(&cluster.mount(0).join("d/e")));
            sleep(SECOND);
            cluster.resume(&[Mount(1)]);
            assert!(listing.join().unwrap().len() >= 3);
        });
    });
}

#[test]
fn three_writers_that_are_far_away_are_not_evicted_for_a_reader() {
    let (cluster, routes) = with_routes::<4>();
    let jobs = [1, 2, 3].map(|mount| Job::new(&cluster, mount, "d"));
    routes[1..].iter().for_each(|route| route.set_round_trip(SECOND * 12 / 10));
    assert_unharmed(&cluster, &jobs, &routes, || {
        for _ in 0..2 {
            sleep(2 * SECOND);
            bash(&cluster.mount(0), "cd d; ls -l $(for k in 1 2 3; do ls -v | grep mount$k | tail -4; done)");
        }
    });
}

#[test]
fn a_store_with_a_long_tail_gets_no_writer_evicted() {
    let cluster = TestCluster::up_uploading_all("--mounts 4 --shards 1 --no-start");
    let scratch = cluster.scratch();
    fs::write(scratch.join("slow.c"), include_str!("../../../../scripts/slow-store.c")).unwrap();
    bash(&scratch, "cc -shared -fPIC -o slow.so slow.c");
    let environment = format!("LD_PRELOAD={0}/slow.so\nSLOW_STORE={0}/setting\n", scratch.display());
    cluster.set_environment_of_servers(&environment);
    (1..4).for_each(|k| fs::write(cluster.layout.environment_file(Mount(k)), &environment).unwrap());
    cluster.revive();
    let jobs = [1, 2, 3].map(|mount| Job::new(&cluster, mount, &format!("d{mount}")));

    fs::write(scratch.join("setting"), "50 6000").unwrap();
    assert_unharmed(&cluster, &jobs, &[], || {
        eventually("each job has met several slow writes", || {
            jobs.iter().for_each(|job| drop(list(&cluster.mount(0).join(&job.path))));
            jobs.iter().all(|job| job.files.load(Relaxed) > 500)
        });
    });
}

#[test]
fn nobody_is_evicted_when_all_mounts_have_been_cut_off() {
    let (cluster, routes) = with_routes::<2>();
    let job = Job::new(&cluster, 1, "d");
    assert_unharmed(&cluster, &[job], &[], || {
        routes.iter().for_each(|route| route.set_cut(true));
        thread::scope(|scope| {
            let listing = scope.spawn(|| list(&cluster.mount(0).join("d")));
            sleep(8 * SECOND);
            // Each client is back when its own timers next try. The reader is the lucky one.
            routes[0].set_cut(false);
            sleep(SECOND);
            routes[1].set_cut(false);
            assert!(listing.join().unwrap().len() >= 3);
        });
    });
    assert_eq!(cluster.metric(Server(0), "deputy_shard_evictions_total"), 0.0);
}
