//! Jobs under `deputy run`, beside the rest of the load. Each shares the network and the store of the mount that it starts on.
//!
//! A job writes numbered files in order, and says when a sync has confirmed them. Some have their daemon or their supervisor
//! killed. At the end, what is left of each is held against what it said, and against its exit status.
//! After each sync the machine's mount looks into the job's claim, beneath the job's public mount. It must read the newest file, and must
//! not be let write it. The public mount must show that file too.
//! Every fifth file goes through `deputy unpack`, `clone` and `remove`.
//! Every other job has limits, which it must be able to reach exactly, and also writes into a [crowded](quotas::CROWDED) tree.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Context, anyhow, ensure};
use rustix::fs::CWD;
use rustix::mount::{OpenTreeFlags, open_tree};

use crate::judge::Excuses;
use crate::load::Plan;
use crate::quotas;
use crate::record::{Clock, Fault, SECOND, Time, Worker};
use crate::rig::{Machine, Rig};

/// One uploads everything, and the other takes small writes to the servers.
const MOUNTS: [u16; 2] = [0, 1];
const LOST: i32 = 125;
/// Beyond a fault's usual aftermath: a mount is not there at once when it has been started again.
const AFTERMATH: i64 = 5 * SECOND;
const PAUSE: Duration = Duration::from_millis(500);

/// Takes the number of files, the status to end with, and the file after which to kill something, and what.
/// A job with limits finds those in its environment.
const SCRIPT: &str = r#"
    echo 0
    deputy=$(readlink /proc/$PPID/exe)
    for n in $(seq "$1"); do
        [ ! -e new ]; [ ! -e "$n" ]
        echo "${PWD##*/} $n" >new
        if [ $((n % 5)) = 0 ]; then
            tar -c new | "$deputy" unpack - trees/unpacked
            if [ $((n % 2)) = 0 ]; then sync -f .; fi
            "$deputy" clone trees/unpacked trees/cloned; mv trees/cloned/new new
            "$deputy" remove trees; test ! -e trees
        fi
        mv new "$n"
        [ -s "$n" ]; [ "$(ls | wc -l)" = "$n" ]
        if [ $((n % 7)) = 0 ]; then sync -f .; echo "$n"; read -r _; fi
        if [ "$n" = "$3" ] && [ "$4" = supervisor ]; then kill -9 $PPID; fi
        if [ "$n" = "$3" ] && [ "$4" = daemon ]; then read -r daemon _ </proc/$PPID/task/$PPID/children || :; kill -9 "$daemon"; fi
        if [ "$CROWDED" ]; then truncate -s 1M "$CROWDED/${PWD##*/}-$n" 2>/dev/null || :; fi
        sleep 0.03
    done
    if [ "$FILES" ]; then
        mkdir trees; n=$(($1 + 1))
        while touch "trees/$((n + 1))" 2>/dev/null; do n=$((n + 1)); [ "$n" -le "$FILES" ]; done
        [ "$n" = "$FILES" ]
        truncate -s $((BYTES - $(cat [0-9]* | wc -c))) "trees/$n"
        if truncate -s +1 "trees/$n" 2>/dev/null; then exit 1; fi
    fi
    exit "$2""#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Daemon,
    Supervisor,
}

#[derive(Debug)]
struct Job {
    mount: u16,
    number: u32,
    files: u32,
    /// What its command ends with.
    own_status: i32,
    victim: Option<Victim>,
    has_started: bool,
    /// How many of its files a sync has confirmed.
    confirmed: u32,
    /// What was wrong with its claim, as another mount saw that.
    breach: Option<String>,
    status: Option<i32>,
    began: Time,
    ended: Time,
}

pub(crate) struct Jobs {
    reports: Receiver<anyhow::Result<Job>>,
    ended: Vec<Job>,
}

impl Jobs {
    pub(crate) fn prepare(machine: &Machine) -> anyhow::Result<()> {
        MOUNTS.iter().try_for_each(|&mount| fs::create_dir(machine.mountpoint.join(parent(mount))))?;
        quotas::prepare(machine, &parent(MOUNTS[1]), &MOUNTS)
    }

    pub(crate) fn start(rig: &Rig, plan: &Plan, clock: Clock) -> Jobs {
        let (sender, reports) = mpsc::channel();
        for mount in MOUNTS {
            let (machine, plan, sender) = (rig.machine(mount), plan.clone(), sender.clone());
            thread::spawn(move || run_jobs(&machine, mount, &plan, clock, &sender));
        }
        Jobs { reports, ended: Vec::new() }
    }

    /// Call once all faults are healed.
    pub(crate) fn wait(&mut self, patience: Duration) -> anyhow::Result<()> {
        loop {
            match self.reports.recv_timeout(patience) {
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
                job => self.ended.push(job.context("no progress: a job hangs with every fault healed")??),
            }
        }
    }

    /// Returns a summary, and the violations.
    pub(crate) fn judge(&self, mountpoint: &Path, faults: &[Fault]) -> (String, Vec<String>) {
        let judge = |job: &Job| {
            let saved = count_saved(&mountpoint.join(job.dir()), job.number);
            saved.and_then(|saved| job.judge(saved, faults)).err().map(|error| format!("{job}: {error:#}"))
        };
        let finished = self.ended.iter().filter(|job| job.status == Some(job.own_status)).count();
        let summary =
            format!("{} jobs ran under `deputy run`, and {finished} to their end", self.ended.len());
        (summary, self.ended.iter().filter_map(judge).collect())
    }
}

fn parent(mount: u16) -> PathBuf {
    format!("jobs-{mount}").into()
}

fn run_jobs(machine: &Machine, mount: u16, plan: &Plan, clock: Clock, reports: &Sender<anyhow::Result<Job>>) {
    let mut rng = fastrand::Rng::with_seed(plan.seed ^ u64::from(mount) << 32);
    for number in (0..).take_while(|_| clock.now() < plan.end()) {
        let mut job = Job {
            mount,
            number,
            files: rng.u32(1..60),
            own_status: [0, 0, 0, 3][rng.usize(..4)],
            victim: [Victim::Daemon, Victim::Supervisor].get(rng.usize(..8)).copied(),
            has_started: false,
            confirmed: 0,
            breach: None,
            status: None,
            began: clock.now(),
            ended: Time::NEVER,
        };
        let outcome = job.run(machine, rng.u32(1..=job.files)).context("cannot run a job");
        if reports.send(outcome.map(|()| Job { ended: clock.now(), ..job })).is_err() {
            return;
        }
        thread::sleep(PAUSE);
    }
}

impl Job {
    fn dir(&self) -> PathBuf {
        parent(self.mount).join(self.number.to_string())
    }

    fn run(&mut self, machine: &Machine, last_before_kill: u32) -> anyhow::Result<()> {
        let mut command = machine.deputy();
        command.arg("run").arg(machine.mountpoint.join(self.dir()));
        command.envs(["FILES", "CROWDED"].map(|name| (name, "")));
        if self.number % 2 == 1 {
            let [files, bytes] = [self.files + 8, 4096].map(|it| it.to_string());
            command.args(["--files", &files, "--bytes", &bytes]).envs([("FILES", files), ("BYTES", bytes)]);
            command.env("CROWDED", machine.mountpoint.join(quotas::CROWDED).join(self.mount.to_string()));
        }
        command.args(["--", "sh", "-ec", SCRIPT, "job"]);
        command
            .args([self.files, self.own_status.cast_unsigned(), last_before_kill].map(|it| it.to_string()));
        command.args(self.victim.map(|it| format!("{it:?}").to_lowercase()));
        let log = File::options().create(true).append(true).open(&machine.jobs_log)?;
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn()?;
        let (mut input, mut was_open) = (child.stdin.take().context("no pipe")?, false);
        for line in BufReader::new(child.stdout.take().context("no pipe")?).lines() {
            (self.has_started, self.confirmed) = (true, line?.parse()?);
            if self.confirmed == 0 {
                continue;
            }
            // A loss ends the claim too. But the job has gone on since.
            if was_open {
                self.breach = Some("another mount opened one of its files for writing".into());
            }
            // A copy of the machine's mount has nothing mounted on it. There is none while that is being replaced.
            let copy = open_tree(
                CWD,
                &machine.mountpoint,
                OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC,
            );
            let newest = self.dir().join(self.confirmed.to_string());
            let beneath = copy
                .as_ref()
                .ok()
                .map(|it| Path::new(&format!("/proc/self/fd/{}", it.as_raw_fd())).join(&newest));
            for path in beneath.iter().chain([&machine.mountpoint.join(&newest)]) {
                if let Ok(seen) = fs::read_to_string(path)
                    && seen != format!("{} {}\n", self.number, self.confirmed)
                {
                    self.breach = Some(format!("another mount read {seen:?} in file {}", self.confirmed));
                }
            }
            was_open = beneath.is_some_and(|it| File::options().append(true).open(it).is_ok());
            drop(copy);
            // It may have been killed.
            let _ = input.write_all(b"\n");
        }
        self.status = child.wait()?.code();
        Ok(())
    }

    fn judge(&self, saved: u32, faults: &[Fault]) -> anyhow::Result<()> {
        self.breach.iter().try_for_each(|breach| Err(anyhow!("{breach}")))?;
        ensure!(saved >= self.confirmed, "a sync confirmed {} files, but {saved} are saved", self.confirmed);
        let (excuses, mount, since) = (Excuses::new(faults), Worker(self.mount), self.began - AFTERMATH);
        // Only its start needs the machine's mount.
        let is_harmed = excuses.may_be_evicted(mount, since, self.ended)
            || !self.has_started && excuses.was_killed(mount, since, self.ended);
        match self.status {
            Some(status) if status == self.own_status => {
                ensure!(saved == self.files, "only {saved} of its {} files are saved", self.files)
            }
            Some(LOST) => ensure!(is_harmed || self.victim == Some(Victim::Daemon), "nothing had harmed it"),
            status => ensure!(status.is_none() && self.victim == Some(Victim::Supervisor), "it can't end so"),
        }
        Ok(())
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Job { began, ended, status, .. } = self;
        write!(f, "the job in {}, from {began} to {ended}, with the status {status:?}", self.dir().display())
    }
}

/// Fails unless the files are the first ones, and whole.
fn count_saved(dir: &Path, job: u32) -> anyhow::Result<u32> {
    let names = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        entries => entries?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?,
    };
    let count = names.iter().filter(|name| *name != "new" && *name != "trees").count() as u32;
    for n in 1..=count {
        let contents =
            fs::read_to_string(dir.join(n.to_string())).with_context(|| format!("file {n} of {count}"))?;
        ensure!(contents == format!("{job} {n}\n"), "file {n} has {contents:?}");
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_held_to_its_syncs_and_its_status() {
        let (began, ended) = (Time(100 * SECOND), Time(101 * SECOND));
        let job = |status, victim| Job {
            mount: 1,
            number: 0,
            files: 9,
            own_status: 3,
            victim,
            has_started: true,
            confirmed: 7,
            breach: None,
            status,
            began,
            ended,
        };
        let cut = |worker| serde_json::json!({"harm": "mount_silenced", "worker": worker, "from": 99.0});
        let [others, own] = [0, 1].map(|worker| [serde_json::from_value(cut(worker)).unwrap()]);
        assert!(job(Some(3), None).judge(9, &[]).is_ok() && job(Some(3), None).judge(8, &own).is_err());
        assert!(job(Some(0), None).judge(9, &own).is_err());
        assert!(
            job(Some(LOST), None).judge(7, &own).is_ok() && job(Some(LOST), None).judge(7, &others).is_err()
        );
        assert!(job(None, Some(Victim::Supervisor)).judge(7, &[]).is_ok());
        assert!(job(Some(LOST), Some(Victim::Daemon)).judge(6, &own).is_err());

        let brief = |harm| serde_json::json!({"harm": harm, "worker": 1, "from": 100.2, "to": 100.5});
        let [paused, killed] =
            ["mount_silenced", "mount_killed"].map(|harm| [serde_json::from_value(brief(harm)).unwrap()]);
        assert!(
            job(Some(LOST), None).judge(7, &paused).is_err()
                && job(Some(LOST), None).judge(7, &killed).is_err()
        );
        assert!(Job { has_started: false, confirmed: 0, ..job(Some(LOST), None) }.judge(0, &killed).is_ok());
    }

    #[test]
    fn only_a_prefix_of_whole_files_counts_as_saved() {
        let dir = tempfile::tempdir().unwrap();
        let count_with = |name: &str, contents: &str| {
            fs::write(dir.path().join(name), contents).unwrap();
            count_saved(dir.path(), 5).ok()
        };
        let counts = [("1", "5 1\n"), ("new", ""), ("3", "5 3\n"), ("2", ""), ("2", "5 2\n")];
        assert_eq!(
            counts.map(|(name, contents)| count_with(name, contents)),
            [Some(1), Some(1), None, None, Some(3)]
        );
    }
}
