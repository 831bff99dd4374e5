//! Two mounts, threads that keep calling them, and a judge of the answers.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::{self, File, Permissions};
use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::Uid;
use rustix::thread::{
    CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity, set_thread_res_uid,
};

use crate::coherence::shared_directory;
use crate::harness::{TestCluster, succeed};
use crate::posix::open_cluster;

/// Threads that do nothing but keep one core busy.
const CROWD: usize = 3;

/// How a thread is scheduled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    /// It sleeps for up to this many microseconds between its calls.
    Free(u64),
    /// It has the lowest priority on the crowded core, and files the mount's replies up to seconds late.
    Starved,
}

/// What the threads share. Changes are numbered from 1, and 0 stands for how things began.
pub(super) struct Scene {
    pub(super) cluster: TestCluster,
    /// One directory, through the mount that is watched and through the other.
    pub(super) here: PathBuf,
    pub(super) there: PathBuf,
    begun: AtomicU64,
    done: AtomicU64,
    judged: AtomicU64,
    is_over: AtomicBool,
    faults: Mutex<BTreeMap<String, u64>>,
}

impl Scene {
    /// Makes the next change, given its number.
    pub(super) fn change(&self, make: impl FnOnce(u64)) {
        make(self.begun.fetch_add(1, SeqCst) + 1);
        self.done.fetch_add(1, SeqCst);
    }

    /// Returns the changes that the answer may stand for: from the last that had returned when the call began, to the last
    /// that had begun when it returned.
    pub(super) fn bracket<T>(&self, call: impl FnOnce() -> T) -> (RangeInclusive<u64>, T) {
        let (first, answer) = (self.done.load(SeqCst), call());
        (first..=self.begun.load(SeqCst), answer)
    }

    /// The answer must be what is expected after one of those.
    pub(super) fn judge<T: PartialEq + Debug>(
        &self,
        what: &str,
        call: impl FnOnce() -> T,
        expected: impl Fn(u64) -> T,
    ) {
        let (mut changes, answer) = self.bracket(call);
        self.verdict(what, changes.any(|change| expected(change) == answer), &answer);
    }

    /// The same for a call that need not be atomic, as a read is not beside a change of size. If it overlaps a change, it
    /// need only succeed.
    pub(super) fn judge_between_changes<T: PartialEq + Debug, E: Debug>(
        &self,
        what: &str,
        call: impl FnOnce() -> Result<T, E>,
        expected: impl Fn(u64) -> T,
    ) {
        let (changes, answer) = self.bracket(call);
        let (first, last) = changes.into_inner();
        self.verdict(what, answer.as_ref().is_ok_and(|it| first != last || *it == expected(first)), &answer);
    }

    pub(super) fn verdict(&self, what: &str, is_right: bool, answer: &impl Debug) {
        self.judged.fetch_add(1, SeqCst);
        if !is_right {
            *self.faults.lock().unwrap().entry(format!("{what} gave {answer:?}")).or_default() += 1;
        }
    }

    pub(super) fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    /// Creates an empty file through the other mount, which anybody may read.
    pub(super) fn create(&self, name: &str) -> File {
        let file = File::create(self.there.join(name)).unwrap();
        file.set_permissions(Permissions::from_mode(0o644)).unwrap();
        file
    }

    pub(super) fn chmod(&self, name: &str, mode: u32) {
        fs::set_permissions(self.there.join(name), Permissions::from_mode(mode)).unwrap();
    }

    /// Odd changes create the name, and even ones remove it.
    pub(super) fn toggle(&self, name: &str, change: u64) {
        let path = self.there.join(name);
        if change % 2 == 1 { File::create(path).map(drop) } else { fs::remove_file(path) }.unwrap();
    }
}

pub(super) struct Stage {
    pub(super) scene: Arc<Scene>,
    crowded: CpuSet,
    free: CpuSet,
    threads: Vec<JoinHandle<()>>,
}

impl Stage {
    pub(super) fn new() -> Stage {
        let cluster = open_cluster("--mounts 2");
        let [here, there] = shared_directory(&cluster);
        let (begun, done, judged, is_over, faults) = Default::default();
        let scene = Arc::new(Scene { cluster, here, there, begun, done, judged, is_over, faults });
        scene.chmod("", 0o755);
        let (core, mut crowded, mut free) = (sched_getcpu(), CpuSet::new(), sched_getaffinity(None).unwrap());
        crowded.set(core);
        if free.count() > 1 {
            free.unset(core);
        }
        Stage { scene, crowded, free, threads: Vec::new() }
    }

    pub(super) fn repeat(&mut self, pace: Pace, step: impl FnMut(&Scene) + Send + 'static) {
        self.repeat_as(Uid::ROOT, pace, step);
    }

    pub(super) fn repeat_as(&mut self, user: Uid, pace: Pace, mut step: impl FnMut(&Scene) + Send + 'static) {
        let (scene, cores) =
            (Arc::clone(&self.scene), if pace == Pace::Starved { self.crowded } else { self.free });
        self.threads.push(thread::spawn(move || {
            if pace == Pace::Starved {
                succeed(Command::new("chrt").args([
                    "--idle",
                    "--pid",
                    "0",
                    &gettid().as_raw_pid().to_string(),
                ]));
            }
            sched_setaffinity(None, &cores).unwrap();
            set_thread_res_uid(user, user, user).unwrap();
            while !scene.is_over() {
                step(&scene);
                if let Pace::Free(micros @ 1..) = pace {
                    thread::sleep(Duration::from_micros(fastrand::u64(..micros)));
                }
            }
        }));
    }

    /// Threads of every pace that all make the same calls.
    pub(super) fn callers(&mut self, user: Uid, step: impl Fn(&Scene) + Send + Sync + 'static) {
        let step = Arc::new(step);
        for pace in [0, 300, 3000, 3000].map(Pace::Free).into_iter().chain([Pace::Starved; 3]) {
            let step = Arc::clone(&step);
            self.repeat_as(user, pace, move |scene| step(scene));
        }
    }

    /// One thread that makes a change every few milliseconds.
    pub(super) fn changer(&mut self, make: impl Fn(&Scene, u64) + Send + 'static) {
        self.repeat(Pace::Free(3000), move |scene| scene.change(|change| make(scene, change)));
    }

    /// Goes on for that long, and on a slow machine until each side has had some turns. `DEPUTY_TEST_STRESS` multiplies the time.
    pub(super) fn run(mut self, seconds: u64) {
        for _ in 0..CROWD {
            let (scene, core) = (Arc::clone(&self.scene), self.crowded);
            self.threads.push(thread::spawn(move || {
                sched_setaffinity(None, &core).unwrap();
                while !scene.is_over() {}
            }));
        }
        let factor = std::env::var("DEPUTY_TEST_STRESS").map_or(1, |factor| factor.parse().unwrap());
        thread::sleep(Duration::from_secs(seconds * factor));
        let scene = &self.scene;
        let counts = || [&scene.done, &scene.judged].map(|count| count.load(SeqCst));
        while counts().iter().any(|&count| count < 2) && !self.threads.iter().any(JoinHandle::is_finished) {
            thread::sleep(Duration::from_millis(100));
        }
        self.scene.is_over.store(true, SeqCst);
        let panics = self.threads.into_iter().map(JoinHandle::join).filter(Result::is_err).count();
        let ([changes, calls], faults) = (counts(), self.scene.faults.lock().unwrap());
        println!("{changes} changes, {calls} answers judged");
        assert!(faults.is_empty() && panics == 0, "wrong answers in {changes} changes: {faults:#?}");
    }
}
