//! `deputy run`: a job on a mount of its own.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use deputy_local::{Condition, Node};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};

use crate::behind_the_store::devices_of;
use crate::harness::{
    DEPUTY, NO_TIMEOUTS, TestCluster, accept_loss, bash, eventually, list, loss, stop, succeed,
};
use crate::loss::{Cgroup, cluster_with, lose, without_store};
use crate::syncfs::{await_child, is_running};

pub(crate) const LOST: Option<i32> = Some(125);

/// The arguments that run `script` as a job in `dir`. Each of its commands must succeed, and `$0` is the program.
pub(crate) fn job_arguments<'a>(command: &'a mut Command, dir: &Path, script: &str) -> &'a mut Command {
    command.arg("run").arg(dir).args(["--", "bash", "-euo", "pipefail", "-c", script, DEPUTY])
}

/// What its command leaves running has all the time that it needs after SIGTERM.
fn patient_job(dir: &Path, script: &str) -> Command {
    let mut command = Command::new(DEPUTY);
    command.args(["run", "--grace=1h"]).args(job(dir, script).get_args().skip(1));
    command
}

pub(crate) fn job(dir: &Path, script: &str) -> Command {
    let mut command = Command::new(DEPUTY);
    job_arguments(&mut command, dir, script);
    command
}

/// Runs `script` in a mount namespace of its own, in the cluster's directory. `$0` is the program.
pub(crate) fn on_another_machine(cluster: &TestCluster, script: &str) -> String {
    let mut unshare = Command::new("unshare");
    unshare.args(["--mount", "bash", "-euo", "pipefail", "-c", script, DEPUTY]);
    succeed(unshare.current_dir(cluster.layout.root()))
}

/// A job that prints a line at each step, and reads one to go on.
pub(crate) struct Job {
    supervisor: Child,
    lines: BufReader<ChildStdout>,
}

impl Job {
    pub(crate) fn start(command: &mut Command) -> Job {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut supervisor = command.spawn().unwrap();
        Job { lines: BufReader::new(supervisor.stdout.take().unwrap()), supervisor }
    }

    #[track_caller]
    pub(crate) fn line(&mut self) -> String {
        let mut line = String::new();
        if self.lines.read_line(&mut line).unwrap() == 0 {
            panic!("the job has ended: {:?}", self.end());
        }
        line.trim_end().into()
    }

    #[track_caller]
    pub(crate) fn processes(&mut self) -> Vec<Pid> {
        self.line().split(' ').map(|number| Pid::from_raw(number.parse().unwrap()).unwrap()).collect()
    }

    pub(crate) fn go_on(&mut self) {
        self.supervisor.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    }

    pub(crate) fn supervisor(&self) -> Pid {
        Pid::from_child(&self.supervisor)
    }

    pub(crate) fn daemon(&self) -> Pid {
        daemon_of(self.supervisor())
    }

    /// The status, and all that was said on the standard error. Its input stays open meanwhile.
    pub(crate) fn end(&mut self) -> (Option<i32>, String) {
        let mut said = String::new();
        self.supervisor.stderr.take().unwrap().read_to_string(&mut said).unwrap();
        (self.supervisor.wait().unwrap().code(), said)
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = (self.supervisor.kill(), self.supervisor.wait());
    }
}

fn daemon_of(supervisor: Pid) -> Pid {
    await_child(supervisor, |child| {
        fs::read_to_string(format!("/proc/{child}/cmdline")).is_ok_and(|it| it.contains("\0job-mount\0"))
    })
}

/// Returns a test of whether all have ended. Their ids may be other processes' by then.
pub(crate) fn watch(processes: &[Pid]) -> impl Fn() -> bool + use<> {
    let handles = Vec::from_iter(processes.iter().map(|&it| pidfd_open(it, PidfdFlags::empty()).unwrap()));
    move || {
        handles
            .iter()
            .all(|it| poll(&mut [PollFd::new(it, PollFlags::IN)], Some(&Default::default())) == Ok(1))
    }
}

pub(crate) fn evict_job(cluster: &TestCluster, dir: &Path) {
    let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap();
    succeed(cluster.command("evict").arg("--label").arg(format!("{}:{}", host.trim(), dir.display())));
}

/// Prints the ids of the shell and of two processes that shrug SIGTERM off, one of which is an orphan in another session.
const STUBBORN: &str = "
    trap '' TERM; sleep 1000 & orphan=$(setsid sleep 1000 >/dev/null & echo $!)
    echo $$ $! $orphan";

#[test]
fn a_job_starts_in_its_new_directory_on_a_mount_of_its_own_and_says_nothing() {
    let cluster = cluster_with("echo input >shared");
    let (dir, machine) = (cluster.mount(0).join("jobs/42"), cluster.mount(0).metadata().unwrap().dev());
    let script = format!("pwd -P; printenv PWD; cp ../../shared out; [[ $(stat -c %d .) != {machine} ]]");
    let output = job("jobs/42".as_ref(), &script).current_dir(cluster.mount(0)).output().unwrap();
    assert_eq!((output.status.code(), String::from_utf8_lossy(&output.stderr)), (Some(0), "".into()));
    assert_eq!(output.stdout, format!("{0}\n{0}\n", dir.display()).as_bytes());
    assert_eq!(fs::read_to_string(cluster.mount(1).join("jobs/42/out")).unwrap(), "input\n");
    assert_eq!(dir.metadata().unwrap().dev(), machine);
    fs::remove_dir_all(&dir).unwrap();
    assert!(list(&cluster.mount(1).join("jobs")).is_empty());
}

#[test]
fn a_job_renames_and_links_between_relative_and_absolute_paths() {
    let cluster = cluster_with("mkdir job");
    let script = r#"
        touch old; ln old $PWD/link; python3 -c "import os; os.rename('old', '$PWD/new')""#;
    succeed(&mut job(&cluster.mount(0).join("job"), script));
    assert_eq!(list(&cluster.mount(1).join("job")), ["link", "new"]);
}

#[test]
fn a_commands_failure_is_passed_on_and_its_work_is_saved() {
    let cluster = cluster_with("mkdir job; touch file");
    let dir = cluster.mount(0).join("job");
    for (script, status) in [("echo 1 >failed; exit 7", 7), ("echo 1 >killed; kill -9 $$", 137)] {
        assert_eq!(job(&dir, script).status().unwrap().code(), Some(status));
    }
    assert_eq!(bash(&cluster.mount(1), "cat job/failed job/killed"), "1\n1\n");
    let run = |dir: &Path, program: &str| {
        Command::new(DEPUTY).arg("run").arg(dir).args(["--", program]).output().unwrap().status.code()
    };
    assert_eq!([run(&dir, "./missing"), run(&dir, "./failed")], [Some(127), Some(126)]);
    for dir in [cluster.scratch().join("new"), cluster.mount(0).join("file"), dir.join("new/../../..")] {
        assert_eq!(run(&dir, "true"), LOST, "{}", dir.display());
    }
    assert!(list(&cluster.scratch()).is_empty() && !dir.join("new").exists());
}

#[test]
fn a_job_delegates_and_succeeds_only_once_its_work_is_saved() {
    let cluster = cluster_with("mkdir job");
    let mut job = without_store(&cluster, || {
        let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), "echo data >out; echo written"));
        job.line();
        std::thread::sleep(Duration::from_secs(2));
        assert_eq!(job.supervisor.try_wait().unwrap(), None);
        job
    });
    assert_eq!(job.end().0, Some(0));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/out")).unwrap(), "data\n");
}

#[test]
fn a_signal_ends_the_wait_for_a_save_with_failure() {
    let cluster = cluster_with("mkdir job");
    let mut job = without_store(&cluster, || {
        let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), "echo data >out; echo $$"));
        let command = job.processes()[0];
        eventually("the command is reaped", || !Path::new(&format!("/proc/{command}")).exists());
        kill_process(job.supervisor(), Signal::TERM).unwrap();
        assert_eq!(job.supervisor.wait().unwrap().code(), LOST);
        job
    });
    assert!(job.end().1.contains("interrupted before"));
}

/// Past its lease, a job without servers would wait for its save, and never get to the end of its claim.
fn cluster_with_long_leases() -> TestCluster {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir job; sync -f .");
    cluster
}

/// Returns once a job that has saved all has waited longer than its mount's `--save-timeout` for the end of its claim.
/// The job begins with `script`.
fn end_job_without_servers(cluster: &TestCluster, script: &str) -> Job {
    let mut mount = cluster.command("mount --save-timeout 5s");
    fs::create_dir(cluster.mount(2)).unwrap();
    mount.arg(cluster.mount(2));
    cluster.start(Node::Mount(2), mount);
    eventually("it is mounted", || cluster.mount(2).join("job").exists());
    let mut job = Job::start(&mut job(&cluster.mount(2).join("job"), &format!("{script}; echo; read")));
    job.line();
    cluster.kill(&cluster.servers());
    job.go_on();
    let mut said = BufReader::new(job.supervisor.stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("the end of the claim")));
    job
}

#[test]
fn a_job_that_ends_while_the_servers_are_away_leaves_no_claim() {
    let cluster = cluster_with_long_leases();
    let mut job = end_job_without_servers(&cluster, "true");
    cluster.revive();
    assert_eq!(job.end().0, Some(0));
    fs::write(cluster.mount(1).join("job/later"), "").unwrap();
}

/// The end of the claim recalls that right, which a connection that had left unheard would keep for all of the recall timeout.
#[test]
fn a_job_that_ends_while_the_servers_are_away_does_not_wait_for_its_own_right_on_its_directory() {
    let cluster = cluster_with_long_leases();
    let (view, description) = (cluster.scratch(), cluster.layout.cluster_file());
    let script = format!(
        r#"mount --bind .. {0}
        until [[ $("$0" who --cluster {1} /job | grep -c 'for reading') == 2 ]]; do ls {0}/job; done"#,
        view.display(),
        description.display()
    );
    let mut job = end_job_without_servers(&cluster, &script);
    cluster.revive();
    eventually("the job has ended", watch(&[job.supervisor()]));
    assert_eq!(job.end().0, Some(0));
}

#[test]
fn a_signal_ends_the_wait_for_the_end_of_a_claim() {
    let cluster = cluster_with_long_leases();
    let mut job = end_job_without_servers(&cluster, "true");
    kill_process(job.supervisor(), Signal::TERM).unwrap();
    let (_, said) = job.end();
    assert!(said.contains("the next job here may need --force"), "{said}");
}

#[test]
fn a_loss_ends_all_of_a_jobs_processes_and_fails_nobody_else() {
    let cluster = cluster_with("mkdir loser other; echo 0 >loser/dam");
    let [dir, others] = ["loser", "other"].map(|name| cluster.mount(0).join(name));
    let mut other = Job::start(&mut job(&others, "echo; read; echo data >out"));
    other.line();
    let mut loser = without_store(&cluster, || {
        // Behind a write that can't be saved, the new name can't be either.
        let mut loser = Job::start(&mut job(&dir, &format!("echo 1 1<>dam; echo 1 >part; {STUBBORN}; wait")));
        let processes = loser.processes();
        evict_job(&cluster, &dir);
        eventually("the job is ended", || !processes.iter().copied().any(is_running));
        loser
    });
    let (status, said) = loser.end();
    assert_eq!(status, LOST, "{said}");
    assert!(said.contains(&dir.join("part").display().to_string()) && !said.contains("accept"), "{said}");
    other.go_on();
    assert_eq!(other.end().0, Some(0));
    succeed(&mut loss(&cluster.mount(0)));
    succeed(&mut job(&dir, "[[ ! -e part ]]; touch again"));
}

#[test]
fn of_two_jobs_below_a_very_long_path_one_can_be_evicted_by_its_label() {
    let long = "x".repeat(255);
    let cluster = cluster_with(&format!("mkdir -p {long}/loser {long}/other"));
    let dirs = ["loser", "other"].map(|name| cluster.mount(0).join(&long).join(name));
    let [mut loser, mut other] = dirs
        .each_ref()
        .map(|dir| Job::start(&mut job(dir, "exec 9>$PWD.lock; flock 9; sync -f .; echo; read")));
    loser.line();
    other.line();
    evict_job(&cluster, &dirs[0]);
    assert_eq!(loser.end().0, LOST);
    other.go_on();
    assert_eq!(other.end().0, Some(0));
}

/// Its supervisor is stopped, and so can't end it first.
#[test]
fn a_job_cannot_accept_its_own_loss() {
    let cluster = cluster_with("mkdir job");
    let dir = cluster.mount(0).join("job");
    let script = r#"echo 1 >part; echo; while "$0" loss . &>/dev/null; do :; done; "$0" loss . --accept 2>&1 | tail -1"#;
    without_store(&cluster, || {
        let mut job = Job::start(&mut job(&dir, script));
        job.line();
        stop(&[job.supervisor()]);
        evict_job(&cluster, &dir);
        assert!(job.line().contains("cannot be accepted"));
        kill_process(job.supervisor(), Signal::CONT).unwrap();
        assert_eq!(job.end().0, LOST);
    });
}

#[test]
fn a_job_neither_shares_nor_clears_the_loss_of_the_machines_mount() {
    let cluster = cluster_with("mkdir p");
    lose(&cluster, 0, "echo lost >p/f");
    succeed(&mut job(&cluster.mount(0).join("new"), "echo data >out; sync -f ."));
    cluster.kill(&[Node::Mount(0)]);
    cluster.revive();
    assert!(!loss(&cluster.mount(0)).output().unwrap().status.success());
}

#[test]
fn the_death_of_a_jobs_daemon_ends_the_job_with_failure() {
    let cluster = cluster_with("mkdir job");
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), &format!("{STUBBORN}; wait")));
    let have_ended = watch(&job.processes());
    kill_process(job.daemon(), Signal::KILL).unwrap();
    assert_eq!(job.end().0, LOST);
    assert!(have_ended());
}

/// The test's copy of `/dev/fuse` stands for a thread of the daemon that waits for an answer from its own mount. No signal
/// ends that wait, so the daemon can die only if somebody else ends the connection.
#[test]
fn a_job_that_is_killed_with_its_cgroup_has_its_connection_ended() {
    let cluster = cluster_with("true");
    let group = Cgroup::new();
    let mut member = Command::new("sh");
    member.args(["-ec", r#"echo 0 >$GROUP/cgroup.procs; exec "$0" "$@""#, DEPUTY]).env("GROUP", &group.0);
    let mut job = Job::start(job_arguments(&mut member, &cluster.mount(0), "echo; read"));
    job.line();
    let device = devices_of(job.daemon().as_raw_pid()).pop().unwrap();
    let has_ended =
        || poll(&mut [PollFd::new(&device, PollFlags::empty())], Some(&Default::default())) == Ok(1);
    assert!(!has_ended());
    fs::write(group.0.join("cgroup.kill"), "1").unwrap();
    eventually("the connection has ended", has_ended);
}

/// The daemon warns that the store is away, and the supervisor mentions the process that is left.
#[test]
fn a_job_is_ended_and_saved_though_nobody_reads_its_standard_error() {
    let cluster = cluster_with("mkdir job");
    let (mut unread, mut full) = std::io::pipe().unwrap();
    while poll(&mut [PollFd::new(&full, PollFlags::OUT)], Some(&Default::default())) == Ok(1) {
        full.write_all(&[b'.'; 4096]).unwrap();
    }
    let mut supervisor = without_store(&cluster, || {
        let mut command = job(&cluster.mount(0).join("job"), "echo data >out; sleep 1000 &");
        let supervisor = command.stdout(Stdio::null()).stderr(full).spawn().unwrap();
        let daemon = daemon_of(Pid::from_child(&supervisor));
        eventually("the daemon waits for the pipe", || {
            let mut threads = fs::read_dir(format!("/proc/{daemon}/task")).unwrap().flatten();
            threads.any(|it| {
                fs::read_to_string(it.path().join("wchan")).is_ok_and(|it| it.contains("pipe_write"))
            })
        });
        supervisor
    });
    eventually("it is saved", || fs::read(cluster.mount(1).join("job/out")).is_ok_and(|it| it == b"data\n"));
    let children = format!("/proc/{0}/task/{0}/children", supervisor.id());
    eventually("at most the daemon is left", || {
        fs::read_to_string(&children).unwrap().split_whitespace().count() <= 1
    });
    let mut said = String::new();
    unread.read_to_string(&mut said).unwrap();
    assert!(said.contains("waiting for the object store") && said.contains("outlived the command"));
    assert_eq!(supervisor.wait().unwrap().code(), Some(0));
}

/// The daemon is still there afterwards, since no signal ends a wait for a frozen file system.
#[test]
fn a_job_ends_with_its_claim_and_its_output_while_the_disk_of_its_cache_is_stalled() {
    let script = r#"
        truncate -s 64M image; mkfs.ext4 -q image; mount --mkdir -o loop image disk; mkdir farm; touch farm.log
        "$0" mount farm --cluster cluster.toml --cache-dir disk/cache --cache-size 10M 2>farm.log & machines=$!
        trap 'fsfreeze --unfreeze disk; kill $machines; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $machines; sleep 0.05; done
        fsfreeze --freeze disk
        job='cat ../input >out; for child in $(cat /proc/$PPID/task/$PPID/children); do
                grep -qzx job-mount /proc/$child/cmdline && daemon=$child; done
            until grep -qs percpu_ /proc/$daemon/task/*/stack; do sleep 0.05; done; echo $daemon'
        daemon=$(timeout --signal KILL 600 "$0" run farm/job -- sh -c "$job" 2>&1 | timeout 600 grep -x "[0-9]*")
        [[ $daemon && -e /proc/$daemon ]]; cmp mnt1/input mnt1/job/out; rm -r mnt1/job"#;
    on_another_machine(&cluster_with("head -c 1M /dev/urandom >input"), script);
}

#[test]
fn the_death_of_a_jobs_supervisor_ends_the_job_and_its_mount_which_saves_first() {
    let cluster = cluster_with("mkdir job");
    let script = format!("echo data >out; {STUBBORN}; wait");
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), &script));
    let processes = [job.processes(), vec![job.daemon()]].concat();
    kill_process(job.supervisor(), Signal::KILL).unwrap();
    eventually("nothing is left", || !processes.iter().copied().any(is_running));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/out")).unwrap(), "data\n");
}

#[test]
fn the_death_of_a_jobs_supervisor_ends_an_orphan_in_a_mount_namespace_of_its_own() {
    let cluster = cluster_with("mkdir job");
    let script = "exec unshare --mount sh -c 'sleep 1000 & echo $!; wait'";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    let orphan = job.processes()[0];
    kill_process(job.supervisor(), Signal::KILL).unwrap();
    eventually("it is ended", || !is_running(orphan));
}

#[test]
fn the_death_of_a_jobs_supervisor_ends_an_orphan_that_has_only_the_jobs_directory_mounted() {
    let cluster = cluster_with("mkdir job");
    let script = r#"exec unshare --mount sh -ec '
        shared=$(stat -c %Hd:%Ld ..); mount --bind $PWD $SCRATCH; cd $SCRATCH
        while grep -q " $shared " /proc/self/mountinfo; do umount --lazy $TOP; done
        sleep 1000 & echo $!; wait'"#;
    let mut command = job(&cluster.mount(0).join("job"), script);
    let mut job = Job::start(command.env("TOP", cluster.mount(0)).env("SCRATCH", cluster.scratch()));
    let orphan = job.processes()[0];
    kill_process(job.supervisor(), Signal::KILL).unwrap();
    eventually("it is ended", || !is_running(orphan));
}

#[test]
fn the_death_of_a_jobs_supervisor_ends_an_orphan_in_a_chroot() {
    let cluster = cluster_with("mkdir job");
    let script = r#"exec unshare --mount python3 -c "
import os, time
os.chroot('.')
if not os.fork(): print(os.getpid(), flush=True)
time.sleep(1000)""#;
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    let orphan = job.processes()[0];
    kill_process(job.supervisor(), Signal::KILL).unwrap();
    eventually("it is ended", || !is_running(orphan));
}

/// The outer command dies with its supervisor, so the inner job is nobody's descendant by the time that it is looked for.
#[test]
fn the_death_of_a_jobs_supervisor_ends_a_stopped_job_inside_it() {
    let cluster = cluster_with("mkdir job");
    let script = r#"("$0" run ../inner -- sh -c 'sleep 1000 & echo $PPID $$ $!; wait' &); read"#;
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    let mut inner = job.processes();
    inner.push(daemon_of(inner[0]));
    stop(&inner);
    kill_process(job.supervisor(), Signal::KILL).unwrap();
    eventually("it is ended", || !inner.iter().copied().any(is_running));
}

#[test]
fn processes_that_outlive_the_command_are_killed_after_their_grace_and_what_they_wrote_is_saved() {
    let cluster = cluster_with("mkdir job");
    let script = format!("exec 3>out; echo data >&3; {STUBBORN}; read");
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), &script));
    let (have_ended, began) = (watch(&job.processes()), Instant::now());
    job.go_on();
    let (status, said) = job.end();
    assert!(status == Some(0) && said.contains("outlived the command"), "{status:?}: {said}");
    assert!(have_ended() && began.elapsed() >= Duration::from_secs(2));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/out")).unwrap(), "data\n");
}

/// The last words take longer than the usual grace.
#[test]
fn what_a_process_that_outlives_the_command_writes_at_sigterm_is_saved() {
    let cluster = cluster_with("mkdir job");
    let script = "
        (trap 'sleep 3; echo last words >farewell; exit' TERM; : >ready; while :; do sleep 0.1 || :; done) &
        until [[ -e ready ]]; do sleep 0.1; done";
    let (status, said) = Job::start(&mut patient_job(&cluster.mount(0).join("job"), script)).end();
    assert!(status == Some(0) && said.contains("outlived the command"), "{status:?}: {said}");
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/farewell")).unwrap(), "last words\n");
}

/// As under `> >(tee log)`.
#[test]
fn a_child_that_the_supervisor_had_before_its_exec_is_not_the_jobs() {
    let script =
        r#"(sleep 1000 >/dev/null 2>&1 & echo $! >stranger; exec "$0" run mnt0 -- true); kill $(<stranger)"#;
    on_another_machine(&cluster_with("true"), script);
}

/// As when its cgroup is asked to stop.
#[test]
fn sigterm_reaches_the_command_which_keeps_its_mount_to_clean_up() {
    let cluster = cluster_with("mkdir job");
    let script = "trap 'echo data >out; exit 3' TERM; echo; while :; do sleep 0.1; done";
    let mut job = Job::start(&mut job(&cluster.mount(0).join("job"), script));
    job.line();
    [job.daemon(), job.supervisor()].into_iter().for_each(|it| kill_process(it, Signal::TERM).unwrap());
    assert_eq!(job.end().0, Some(3));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/out")).unwrap(), "data\n");
}

#[test]
fn a_command_inherits_descriptors_limits_and_ignored_signals_as_if_it_were_started_directly() {
    let cluster = cluster_with("true");
    let script = r#"
        ulimit -Sn 500; trap '' HUP; exec 7</dev/null
        show=(sh -c 'ulimit -n; grep -E "^(SigIgn|SigBlk|THP_enabled|NoNewPrivs)" /proc/self/status; ls /proc/self/fd')
        "${show[@]}" >direct; "$0" run mnt0 -- "${show[@]}" >in-job
        # The C library takes signals above 32 for itself.
        sed -Ei 's/(SigIgn:.).{8}/\1/' direct in-job; diff direct in-job"#;
    on_another_machine(&cluster, script);
}

/// The first would fail the making of a loop device, and every upload of a pack.
#[test]
fn a_jobs_limits_bind_its_command_but_not_its_daemon() {
    let cluster = cluster_with("true");
    let script =
        "echo $(ulimit -Sf) $(ulimit -St) $(ulimit -Sv); for n in {1..9}; do printf %900s >$n; done; read";
    let mut limited = Command::new("bash");
    limited.args(["-c", r#"ulimit -S -f 1 -t 1000 -v 100000000; exec "$0" "$@""#, DEPUTY]);
    let mut job = Job::start(job_arguments(&mut limited, &cluster.mount(0).join("job"), script));
    assert_eq!(job.line(), "1 1000 100000000");
    let machines = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let [own, machines] = [job.daemon().as_raw_pid(), machines]
        .map(|it| fs::read_to_string(format!("/proc/{it}/limits")).unwrap());
    assert_eq!(own, machines);
    job.go_on();
    assert_eq!(job.end().0, Some(0));
}

/// As under a scheduler that takes its signals from a descriptor.
#[test]
fn a_job_that_is_started_with_all_signals_blocked_ends_with_its_command() {
    let script = r#"
        timeout --signal KILL 150 env --block-signal "$0" run mnt0 -- grep SigBlk /proc/self/status >in-job
        env --block-signal grep SigBlk /proc/self/status | diff - in-job"#;
    on_another_machine(&cluster_with("true"), script);
}

/// Starts its arguments on a terminal, and presses Ctrl-C. Prints all that appears, and the status.
const TERMINAL: &str = r#"
import os, pty, signal, sys
signal.signal(signal.SIGINT, signal.SIG_DFL)
child, terminal = pty.fork()
if not child: os.execv(sys.argv[1], sys.argv[1:])
lines = os.fdopen(terminal)
os.write(terminal, b'typed\n')
while 'ready' not in lines.readline(): pass
os.write(terminal, b'\x03')
print(lines.readline().strip(), os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))"#;

fn on_a_terminal(dir: &Path, arguments: &[&str]) -> String {
    succeed(Command::new("python3").args(["-c", TERMINAL, DEPUTY, "run"]).arg(dir).args(arguments))
}

#[test]
fn a_command_reads_its_terminal_and_gets_ctrl_c_once() {
    const COUNT: &str = "
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
open('out', 'w').write(input())
print('ready', flush=True)
signal.sigwait([signal.SIGINT])
print('again' if signal.sigtimedwait([signal.SIGINT], 1) else 'once', flush=True)
sys.exit(5)";
    let cluster = cluster_with("true");
    assert_eq!(on_a_terminal(&cluster.mount(0), &["--", "python3", "-c", COUNT]), "^Conce 5\n");
    assert_eq!(fs::read_to_string(cluster.mount(1).join("out")).unwrap(), "typed");
}

/// As `timeout` does.
#[test]
fn ctrl_c_reaches_a_command_that_has_left_its_process_group() {
    const WAIT: &str = "
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
os.setpgid(0, 0); print('ready', flush=True)
print('heard' if signal.sigtimedwait([signal.SIGINT], 150) else 'missed', flush=True)";
    let cluster = cluster_with("true");
    assert_eq!(
        on_a_terminal(&cluster.mount(0), &["--", "python3", "-c", WAIT]).replace("^C", ""),
        "heard 0\n"
    );
}

#[test]
fn another_users_job_cannot_type_into_the_terminal_but_has_dev_tty_and_ctrl_c() {
    const TYPE: &str = r"
import ctypes, errno, signal, termios
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
libc, terminal = ctypes.CDLL(None, use_errno=True), open('/dev/tty', 'r+b', 0)
def ask(request):
    failed = libc.ioctl(terminal.fileno(), ctypes.c_ulong(request), b'x')
    return errno.errorcode[ctypes.get_errno()] if failed else 'done'
seen = [terminal.readline().decode().strip(), *map(ask, [termios.TIOCSTI, termios.TIOCSTI | 1 << 32, termios.TIOCLINUX])]
terminal.write(b'ready\n'); signal.sigwait([signal.SIGINT]); print(*seen)";
    let cluster = cluster_with("true");
    let seen = on_a_terminal(&cluster.mount(0), &["--user", "4321", "--", "/usr/bin/python3", "-c", TYPE]);
    assert_eq!(seen.replace("^C", ""), "typed EPERM EPERM EPERM 0\n");
}

/// As by Ctrl-Z.
#[test]
fn a_job_whose_process_group_is_stopped_keeps_nobody_waiting_and_loses_nothing() {
    let cluster = cluster_with("mkdir job");
    let mut job =
        Job::start(job(&cluster.mount(0).join("job"), "echo data >out; echo; read").process_group(0));
    job.line();
    rustix::process::kill_process_group(job.supervisor(), Signal::STOP).unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/out")).unwrap(), "data\n");
    rustix::process::kill_process_group(job.supervisor(), Signal::CONT).unwrap();
    job.go_on();
    assert_eq!(job.end().0, Some(0));
}

#[test]
fn a_job_runs_as_the_given_user_who_owns_only_a_directory_that_is_new() {
    let cluster = cluster_with("mkdir old");
    let script = r#"
        chmod 755 .
        "$0" run mnt0/jobs/new --user nobody -- sh -c 'id; echo $USER; touch out; sync -f .; grep CapEff /proc/self/status'
        "$0" run mnt0/old --user 4321 -- sh -c 'id -u; id -G; ! touch out 2>/dev/null'
        cd mnt1; stat -c %u jobs jobs/new jobs/new/out old"#;
    let nobody = bash("/".as_ref(), "id nobody");
    let expected = format!("{nobody}nobody\nCapEff:\t0000000000000000\n4321\n4321\n0\n65534\n65534\n0\n");
    assert_eq!(on_another_machine(&cluster, script), expected);
}

/// A `chown` would give away whatever the user had renamed to that place meanwhile.
#[test]
fn a_users_new_directory_takes_no_chown_and_can_be_reached_under_any_umask() {
    let script = r#"
        chmod 755 .; umask 077
        setpriv --bounding-set -chown "$0" run mnt0/jobs/new --user 4321 -- sh -c 'touch $PWD/out'
        stat -c '%u:%g %a' mnt1/jobs mnt1/jobs/new{,/out}"#;
    assert_eq!(on_another_machine(&cluster_with("true"), script), "0:0 711\n4321:4321 700\n4321:4321 600\n");
}

#[test]
fn an_unknown_user_is_a_failure_to_start_and_no_status_of_the_commands() {
    let output =
        Command::new(DEPUTY).args(["run", "/", "--user", "no-such-user", "--", "true"]).output().unwrap();
    assert_eq!(output.status.code(), LOST);
    assert!(String::from_utf8_lossy(&output.stderr).contains("there is no such user"));
}

#[test]
fn a_wrong_option_is_a_failure_to_start_and_no_status_of_the_commands() {
    let status = |words: &str| Command::new(DEPUTY).args(words.split(' ')).output().unwrap().status.code();
    for words in ["run / --kep 1h -- true", "run / --keep 90M -- true", "--log warn run /", "run"] {
        assert_eq!(status(words), LOST, "{words}");
    }
    assert_eq!(["run --help", "remove --kep run"].map(status), [Some(0), Some(2)]);
}

#[test]
fn a_users_symbolic_link_gains_that_user_no_directory() {
    let cluster = cluster_with(
        "mkdir -p home tools closed/open; chmod 700 closed; ln -s home roots
         ln -s ../tools home/make; ln -s ../closed/open home/enter; chown -h 4321 home home/*; ln -s home/make relay",
    );
    let script = r#"
        for dir in home/make/new home/enter relay/new roots/../roots/new; do
            "$0" run mnt0/$dir --user 4321 -- echo $dir 2>&1 | grep -o -e 'only root.s' -e '^[a-z./]*$' || :
        done
        ls mnt0/tools; stat -c %u mnt0/home/new; "$0" run mnt0/relay/new -- ls .."#;
    let expected = "only root's\n".repeat(3) + "roots/../roots/new\n4321\nnew\n";
    assert_eq!(on_another_machine(&cluster, script), expected);
}

/// The machine's mount has lost work before, so a sync of it fails.
#[test]
fn work_through_an_inherited_path_descriptor_counts_as_the_jobs() {
    const START: &str = "
import os, sys
os.set_inheritable(os.open(sys.argv[1], os.O_PATH), True)
os.execv(sys.argv[2], [sys.argv[2], 'run', sys.argv[1], '--', 'true'])";
    let cluster = cluster_with("mkdir p");
    lose(&cluster, 0, "echo lost >p/f");
    let output = Command::new("python3").args(["-c", START]).arg(cluster.mount(0)).arg(DEPUTY).output();
    assert_eq!(output.unwrap().status.code(), LOST);
}

#[test]
fn work_through_an_inherited_descriptor_counts_as_the_jobs() {
    let cluster = cluster_with("mkdir job");
    let log = File::create(cluster.mount(0).join("log")).unwrap();
    let mut job = without_store(&cluster, || {
        let mut command = job(&cluster.mount(0).join("job"), "echo data >&2; echo; read");
        let mut supervisor =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        // A mount that is synchronous answers no such write. It is evicted all the same.
        eventually("it is written", || cluster.metric(Node::Mount(0), "deputy_mount_unsaved_bytes") > 0.0);
        succeed(&mut cluster.command("evict --label mount-0"));
        eventually("the mount has heard", || {
            cluster.log(Node::Mount(0)).contains("unsaved changes are lost")
        });
        let _ = supervisor.stdin.take().unwrap().write_all(b"\n");
        supervisor
    });
    assert_eq!(job.wait().unwrap().code(), LOST);
}

/// The last reopens a descriptor that can only read.
#[test]
fn work_on_another_mount_is_saved_before_the_job_succeeds() {
    let cluster = cluster_with("mkdir job; touch input");
    let (dir, other) = (cluster.mount(0).join("job"), cluster.mount(1));
    for (target, name) in [("$OTHER/out", "out"), ("/dev/stdin", "input")] {
        let mut job = without_store(&cluster, || {
            // On an old kernel, a `close` of this test's own would wait behind a synchronous write.
            let mut command = Command::new("sh");
            command.args(["-c", r#"exec "$0" "$@" <$OTHER/input"#, DEPUTY]).env("OTHER", &other);
            let mut job =
                job_arguments(&mut command, &dir, &format!("echo data >>{target}")).spawn().unwrap();
            let unsaved = || cluster.metric(Node::Mount(1), "deputy_mount_unsaved_bytes");
            eventually("it is written", || unsaved() > 0.0);
            std::thread::sleep(Duration::from_secs(1));
            assert_eq!(job.try_wait().unwrap(), None);
            job
        });
        assert_eq!(job.wait().unwrap().code(), Some(0));
        assert_eq!(fs::read_to_string(cluster.mount(0).join(name)).unwrap(), "data\n");
    }
}

#[test]
fn the_end_of_a_job_removes_its_notes_and_a_killed_jobs_but_not_a_running_ones() {
    let cluster = cluster_with("true");
    let start = |name| {
        let job = Job::start(
            job(&cluster.mount(0).join(name), "mktemp -p $OTHER; read").env("OTHER", cluster.mount(1)),
        );
        (format!("/proc/{}/comm", job.supervisor()), job)
    };
    let mut jobs = ["killed", "finished", "running"].map(start);
    let names = jobs.each_mut().map(|(name, job)| (job.line(), fs::read_to_string(name).unwrap()).1);
    let are_noted = || {
        let notes = list("/run/deputy-mounts/visits".as_ref());
        names.each_ref().map(|name| notes.iter().any(|note| note.starts_with(name.trim())))
    };
    assert_eq!(are_noted(), [true; 3]);
    let [mut killed, mut finished, _running] = jobs.map(|(_, job)| job);
    kill_process(killed.supervisor(), Signal::KILL).unwrap();
    assert_eq!(killed.end().0, None);
    finished.go_on();
    assert_eq!(finished.end().0, Some(0));
    assert_eq!(are_noted(), [false, false, true]);
}

/// The outer job's end kills the inner supervisor while the store is away, and `out` is unsaved. Returns the outer status.
fn end_beside_an_inner_job(
    cluster: &TestCluster,
    out: &str,
    with_inner_daemon: impl FnOnce(Pid),
) -> Option<i32> {
    let script =
        r#""$0" run ../inner -- sh -c 'trap "" TERM; echo data >$OUT; echo $PPID; sleep 1000' & read"#;
    let mut job = without_store(cluster, || {
        let mut job = Job::start(job(&cluster.mount(0).join("job"), script).env("OUT", out));
        let inner = job.processes()[0];
        let daemon = daemon_of(inner);
        job.go_on();
        eventually("the inner supervisor is killed", || !is_running(inner));
        with_inner_daemon(daemon);
        job
    });
    job.end().0
}

#[test]
fn the_work_of_an_inner_job_that_outlives_the_outer_command_is_saved() {
    for out in ["out", "../beside/out"] {
        let cluster = cluster_with("mkdir job inner beside");
        assert_eq!(end_beside_an_inner_job(&cluster, out, drop), Some(0));
        assert_eq!(fs::read_to_string(cluster.mount(1).join("inner").join(out)).unwrap(), "data\n");
    }
}

#[test]
fn the_outer_job_fails_if_an_inner_job_that_outlives_its_command_loses_work_in_its_directory_or_beside_it() {
    for out in ["out", "../beside/out"] {
        let cluster = cluster_with("mkdir job inner beside");
        let evict = |_| evict_job(&cluster, &cluster.mount(0).join("inner"));
        assert_eq!(end_beside_an_inner_job(&cluster, out, evict), LOST, "{out}");
    }
}

#[test]
fn the_outer_job_fails_if_an_inner_job_that_outlives_its_command_cannot_save() {
    let kill = |daemon| kill_process(daemon, Signal::KILL).unwrap();
    assert_eq!(end_beside_an_inner_job(&cluster_with("mkdir job inner"), "out", kill), LOST);
}

#[test]
fn a_killed_inner_jobs_work_on_another_mount_counts_for_the_outer_job() {
    let cluster = cluster_with("mkdir inner");
    let script = r#"coproc "$0" run ../inner -- sh -c 'touch $OTHER/made; echo; read line'
        read <&${COPROC[0]}; kill -KILL $COPROC_PID; wait; echo; read"#;
    let mut job = Job::start(job(&cluster.mount(0).join("job"), script).env("OTHER", cluster.mount(1)));
    job.line();
    assert!(cluster.mount(1).join("made").exists());
    cluster.kill(&[Node::Mount(1)]);
    job.go_on();
    assert_eq!(job.end().0, LOST);
}

#[test]
fn work_on_another_mount_fails_the_job_after_a_loss_or_a_crash_there_but_reading_does_not() {
    let cluster = cluster_with("mkdir p; echo input >input");
    let other = cluster.mount(1);
    let statuses_after = |event: &dyn Fn()| {
        let mut jobs = [
            ("writer", "made=$(mktemp -p $OTHER); echo; read"),
            ("reader", "read <$OTHER/input; echo; read"),
        ]
        .map(|(name, script)| {
            let mut job = Job::start(job(&cluster.mount(0).join(name), script).env("OTHER", &other));
            job.line();
            job
        });
        event();
        jobs.each_mut().map(|job| (job.go_on(), job.end().0).1)
    };
    let restart = |signal| {
        cluster.signal(&[Node::Mount(1)], signal, Condition::Dead);
        cluster.revive();
    };
    let accept_a_loss = || {
        without_store(&cluster, || {
            // On a mount that is synchronous it waits, and fails.
            let mut writer =
                Command::new("sh").args(["-c", "echo lost >$0/p/f"]).arg(&other).spawn().unwrap();
            eventually("it is written", || {
                cluster.metric(Node::Mount(1), "deputy_mount_unsaved_bytes") > 0.0
            });
            succeed(&mut cluster.command("evict --label mount-1"));
            eventually("it is lost", || !loss(&other).output().unwrap().status.success());
            writer.wait().unwrap();
        });
        accept_loss(&other);
    };
    assert_eq!(statuses_after(&|| restart(Signal::TERM)), [Some(0), Some(0)]);
    assert_eq!(statuses_after(&accept_a_loss), [LOST, Some(0)]);
    assert_eq!(statuses_after(&|| restart(Signal::KILL)), [LOST, Some(0)]);
}

/// The status of a job that holds `flock`'s lock through a read-only descriptor on another mount during `event`.
fn status_of_a_locker(cluster: &TestCluster, option: &str, event: impl FnOnce()) -> Option<i32> {
    let script = format!("exec 9<$OTHER/lock; flock {option} 9; echo; read");
    let mut job = Job::start(job(&cluster.mount(0).join("job"), &script).env("OTHER", cluster.mount(1)));
    job.line();
    event();
    job.go_on();
    job.end().0
}

fn lose_the_other_mounts_locks(cluster: &TestCluster) {
    succeed(&mut cluster.command("evict --label mount-1"));
    eventually("it is lost", || !loss(&cluster.mount(1)).output().unwrap().status.success());
}

#[test]
fn a_job_fails_if_another_mount_loses_its_lock_on_a_file_that_it_only_reads() {
    let cluster = cluster_with("touch lock");
    assert_eq!(status_of_a_locker(&cluster, "-x", || {}), Some(0));
    let lose_and_accept = || {
        lose_the_other_mounts_locks(&cluster);
        accept_loss(&cluster.mount(1));
    };
    assert_eq!(status_of_a_locker(&cluster, "-x", lose_and_accept), LOST);
    let stop_it = || cluster.signal(&[Node::Mount(1)], Signal::TERM, Condition::Dead);
    assert_eq!(status_of_a_locker(&cluster, "-x", stop_it), LOST);
}

#[test]
fn a_job_with_a_shared_lock_on_another_mount_does_not_fail_for_a_strangers_older_loss() {
    let cluster = cluster_with("touch lock strangers");
    let strangers = File::open(cluster.mount(1).join("strangers")).unwrap();
    strangers.lock().unwrap();
    lose_the_other_mounts_locks(&cluster);
    assert_eq!(status_of_a_locker(&cluster, "-s", || {}), Some(0));
}

#[test]
fn a_job_fails_if_another_mount_loses_its_shared_lock() {
    let cluster = cluster_with("touch lock");
    let other = [Node::Mount(1)];
    let lose_accept_and_stop = || {
        lose_the_other_mounts_locks(&cluster);
        accept_loss(&cluster.mount(1));
        cluster.signal(&other, Signal::TERM, Condition::Dead);
    };
    assert_eq!(status_of_a_locker(&cluster, "-s", lose_accept_and_stop), LOST);
    cluster.revive();
    assert_eq!(status_of_a_locker(&cluster, "-s", || lose_the_other_mounts_locks(&cluster)), LOST);
    assert_eq!(status_of_a_locker(&cluster, "-s", || cluster.kill(&other)), LOST);
}

/// As under `flock FILE deputy run`.
#[test]
fn a_job_fails_if_a_lock_that_it_has_inherited_is_lost_but_not_for_a_file_without_one() {
    let cluster = cluster_with("touch lock plain");
    let mut jobs = [("lock", "flock 9"), ("plain", "true")].map(|(name, lock)| {
        let script = format!(
            r#"exec 9<mnt1/{name}; {lock}; exec "$0" run mnt0/{name}-job -- sh -c 'echo; read line'"#
        );
        let mut job =
            Job::start(Command::new("sh").args(["-ec", &script, DEPUTY]).current_dir(cluster.layout.root()));
        job.line();
        job
    });
    lose_the_other_mounts_locks(&cluster);
    assert_eq!(jobs.each_mut().map(|job| (job.go_on(), job.end().0).1), [LOST, Some(0)]);
}

/// A shell that has locked `name` on another mount, and has `then` printed a line.
fn start_locker(cluster: &TestCluster, name: &str, then: &str) -> Job {
    let script = format!("exec 9<mnt1/{name}; flock 9; {then}");
    let mut job =
        Job::start(Command::new("sh").args(["-ec", &script, DEPUTY]).current_dir(cluster.layout.root()));
    job.line();
    job
}

#[test]
fn a_job_fails_if_a_lock_that_it_inherits_was_lost_before_it_began_but_not_for_one_taken_since() {
    let cluster = cluster_with("touch old new");
    let start = |name| {
        start_locker(&cluster, name, &format!(r#"echo; read line; exec "$0" run mnt0/{name}-job -- true"#))
    };
    let old = start("old");
    lose_the_other_mounts_locks(&cluster);
    accept_loss(&cluster.mount(1));
    assert_eq!([old, start("new")].each_mut().map(|job| (job.go_on(), job.end().0).1), [LOST, Some(0)]);
}

#[test]
#[should_panic(expected = "known issue: a job that gets no note")]
fn a_job_from_a_setuid_launcher_fails_if_an_inherited_lock_is_lost() {
    let cluster = cluster_with("touch lock");
    let launch = r#"exec setpriv --ruid 4321 "$0" run mnt0/job -- sh -c 'echo; read line'"#;
    let mut job = start_locker(&cluster, "lock", launch);
    lose_the_other_mounts_locks(&cluster);
    job.go_on();
    let status = job.end().0;
    assert_ne!(status, Some(0), "known issue: a job that gets no note succeeds over a lost lock");
    assert_eq!(status, LOST);
}

#[test]
fn a_job_with_a_lock_on_another_mount_waits_for_no_strangers_work() {
    let cluster = cluster_with("touch lock; mkdir job");
    without_store(&cluster, || {
        let script = "flock -s $OTHER/lock sh -c 'echo; read line'";
        let mut job = Job::start(job(&cluster.mount(0).join("job"), script).env("OTHER", cluster.mount(1)));
        job.line();
        let mut stranger =
            Command::new("sh").args(["-c", "echo data >$0/f"]).arg(cluster.mount(1)).spawn().unwrap();
        eventually("it is written", || cluster.metric(Node::Mount(1), "deputy_mount_unsaved_bytes") > 0.0);
        job.go_on();
        assert_eq!(job.end().0, Some(0));
        // On a mount that is synchronous it waits.
        move || assert!(stranger.wait().unwrap().success())
    })();
}

/// No mount can leave it a note.
#[test]
fn a_job_from_a_setuid_launcher_gets_locks_only_on_its_own_mount() {
    let cluster = cluster_with("touch lock");
    let program = "
import errno, fcntl, sys
for path in sys.argv[1:]:
    for lock in fcntl.flock, fcntl.lockf:
        for kind in fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN:
            try: lock(open(path, 'r+'), kind); print('ok', end=' ')
            except OSError as error: print(errno.errorcode[error.errno], end=' ')";
    let mut launcher = Command::new("setpriv");
    launcher.args([
        "--ruid",
        "4321",
        DEPUTY,
        "run",
        "mnt0/job",
        "--",
        "/usr/bin/python3",
        "-c",
        program,
        "../lock",
    ]);
    let said = succeed(launcher.arg(cluster.mount(1).join("lock")).current_dir(cluster.layout.root()));
    assert_eq!(said, "ok ".repeat(6) + &"ENOLCK ENOLCK ok ".repeat(2));
}

#[test]
fn a_job_fails_if_its_mount_point_has_been_removed() {
    let cluster = cluster_with("true");
    let script = r#"
        mount --mkdir --bind mnt0 farm
        coproc job { "$0" run farm/job -- bash -ec 'touch early; echo; read; mkdir -p $PWD/late' 2>said; }
        supervisor=$job_PID
        read -u ${job[0]}; umount --lazy farm; rmdir farm; echo >&${job[1]}
        wait $supervisor || echo $?; ls farm/job; ls mnt1/job; grep -c 'has been removed' said"#;
    assert_eq!(on_another_machine(&cluster, script), "125\nlate\nearly\n1\n");
}

#[test]
fn a_job_fails_for_another_bind_mount_that_has_gone_only_if_files_have_come_to_its_place() {
    let cluster = cluster_with("mkdir part");
    let script = r#"
        for dir in mnt0 mnt0/job; do for last in true 'touch out/late'; do
            rm -f out/late; mount --mkdir --bind mnt0/part out
            coproc job { "$0" run $dir -- bash -ec "cd $PWD; echo; read; $last" 2>said; }
            supervisor=$job_PID
            read -u ${job[0]}; umount out; rmdir out; mkdir out; echo >&${job[1]}
            wait $supervisor && echo 0 || echo $?
        done; ls out; grep -c 'is no longer on' said; done"#;
    assert_eq!(on_another_machine(&cluster, script), "0\n125\nlate\n1\n".repeat(2));
}

#[test]
fn the_outer_job_fails_if_it_ends_an_inner_job_together_with_its_pid_namespace() {
    let cluster = cluster_with("true");
    let script = r#"coproc unshare -fp --mount-proc "$0" run ../inner -- sh -c 'trap "" TERM; echo data >out; echo; sleep 1000'
        read <&${COPROC[0]}"#;
    let (status, said) =
        without_store(&cluster, || Job::start(&mut job(&cluster.mount(0).join("job"), script)).end());
    assert!(status == LOST && said.contains("still running inside this one"), "{status:?}: {said}");
}

/// The supervisor is stopped meanwhile, so that it does not see the inner job end.
#[test]
fn the_outer_job_succeeds_if_an_inner_job_in_a_pid_namespace_outlives_its_command_and_saves() {
    let cluster = cluster_with("true");
    let (lock, sign) = (cluster.scratch().join("lock"), cluster.scratch().join("end"));
    let script = format!(
        r#"exec 3>{lock:?}; flock 3
        coproc unshare -fp --mount-proc "$0" run ../inner -- sh -c 'echo data >out; echo; until [ -e {sign:?} ]; do sleep .1; done'
        read <&${{COPROC[0]}}"#
    );
    let mut outer = Job::start(&mut patient_job(&cluster.mount(0).join("job"), &script));
    let mut first = String::new();
    BufReader::new(outer.supervisor.stderr.as_mut().unwrap()).read_line(&mut first).unwrap();
    assert!(first.contains("outlived the command"), "{first}");
    kill_process(outer.supervisor(), Signal::STOP).unwrap();
    fs::write(sign, "").unwrap();
    // The inner job's supervisor has inherited it.
    File::open(lock).unwrap().lock().unwrap();
    kill_process(outer.supervisor(), Signal::CONT).unwrap();
    let (status, said) = outer.end();
    assert_eq!(status, Some(0), "{said}");
    assert_eq!(fs::read_to_string(cluster.mount(1).join("inner/out")).unwrap(), "data\n");
}

/// `start` runs the job `$JOB`, which writes to mount 1 while the store is away.
fn succeeds_only_once_another_mount_has_saved(start: &str) {
    let cluster = cluster_with("true");
    let mut command = Command::new("unshare");
    command.args(["--mount", "bash", "-euc", start, DEPUTY]).current_dir(cluster.layout.root());
    command.env("JOB", format!("echo; read line; echo data >{}/out", cluster.mount(1).display()));
    let mut job = Job::start(&mut command);
    job.line();
    without_store(&cluster, || {
        job.go_on();
        eventually("it is written", || cluster.metric(Node::Mount(1), "deputy_mount_unsaved_bytes") > 0.0);
        std::thread::sleep(Duration::from_secs(2));
        assert_eq!(job.supervisor.try_wait().unwrap(), None);
    });
    assert_eq!(job.end().0, Some(0));
    cluster.kill(&[Node::Mount(1)]);
    assert_eq!(fs::read_to_string(cluster.mount(0).join("out")).unwrap(), "data\n");
}

#[test]
fn work_on_another_mount_is_saved_for_a_job_from_a_setuid_launcher() {
    succeeds_only_once_another_mount_has_saved(r#"setpriv --ruid 4321 "$0" run mnt0/job -- sh -pc "$JOB""#);
}

#[test]
fn work_on_another_mount_is_saved_for_a_job_that_has_another_run_directory() {
    let start = r#"
        socket=/run/deputy-mounts/$(mountpoint -d mnt0)
        mkdir own; touch own/${socket##*/}; mount --bind $socket own/${socket##*/}; mount --rbind own ${socket%/*}
        "$0" run mnt0/job -- sh -c "$JOB""#;
    succeeds_only_once_another_mount_has_saved(start);
}

#[test]
fn work_on_a_deputy_mount_that_appears_during_a_job_counts_as_the_jobs() {
    let script = r#"
        mkdir shared; mount -t tmpfs --make-shared none shared; mkdir shared/late; touch late.log
        coproc job { "$0" run mnt0/job -- bash -ec "echo; read; echo data >$PWD/shared/late/out; echo; read" 2>/dev/null; }
        supervisor=$job_PID; read -u ${job[0]}
        "$0" mount shared/late --cluster cluster.toml 2>late.log & daemon=$!
        until grep -q 'mounted path' late.log; do kill -0 $daemon; sleep 0.05; done
        echo >&${job[1]}; read -u ${job[0]}
        kill -9 $daemon; wait $daemon || :
        echo >&${job[1]}; wait $supervisor || echo $?"#;
    assert_eq!(on_another_machine(&cluster_with("true"), script), "125\n");
}

#[test]
fn a_job_inside_a_job_has_a_mount_and_a_fate_of_its_own() {
    let cluster = cluster_with("mkdir outer");
    let script = r#"
        "$0" run ../inner -- sh -c "echo 1 >out; sync -f .; [ \$(stat -c %d .) != $(stat -c %d .) ]"
        "$0" run ../inner -- sh -c '
            for child in $(cat /proc/$PPID/task/$PPID/children); do grep -qzx job-mount /proc/$child/cmdline && kill -9 $child; done
            sleep 1000' || echo $?
        "$0" run within -- true 2>&1 | grep -c 'another job has claimed' || :
        cp ../inner/out out"#;
    assert_eq!(succeed(&mut job(&cluster.mount(0).join("outer"), script)), "125\n1\n");
    assert_eq!(fs::read_to_string(cluster.mount(1).join("outer/out")).unwrap(), "1\n");
}

/// As a sandbox does that keeps the machine's files as they are.
#[test]
fn what_a_job_mounts_over_the_store_and_proc_does_not_reach_its_daemon() {
    let cluster = cluster_with("mkdir job");
    let script = r#"
        mkdir changes; mount -t tmpfs none changes; mkdir changes/{upper,work}
        "$0" run mnt0/job -- sh -ec "
            mount -t overlay -o lowerdir=$PWD/store,upperdir=$PWD/changes/upper,workdir=$PWD/changes/work none $PWD/store
            echo data >out; sync out; ls $PWD/changes/upper
            mount -t tmpfs none /proc""#;
    assert_eq!(on_another_machine(&cluster, script), "");
    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/out")).unwrap(), "data\n");
}

#[test]
fn an_unbindable_mount_below_the_machines_stays() {
    let script = r#"
        mount -t tmpfs --make-unbindable none mnt0/tmp; touch mnt0/tmp/local
        "$0" run mnt0 -- ls tmp"#;
    assert_eq!(on_another_machine(&cluster_with("mkdir tmp"), script), "local\n");
}

#[test]
fn a_job_starts_though_a_dead_fuse_mount_below_the_machines_has_another_below_it() {
    let script = r#"
        mount --bind mnt1 mnt0/dead; mount -t tmpfs none mnt0/dead/tmp
        mount -t tmpfs none mnt0/live; mount --mkdir -t tmpfs none mnt0/live/tmp; touch mnt0/live/tmp/local
        mount --mkdir -t fusectl none control
        echo 1 >control/$(($(stat -c '%Hd << 20 | %Ld' mnt1)))/abort
        "$0" run mnt0 -- sh -c 'ls live/tmp; touch dead/new 2>&1 | grep -c "not connected"'"#;
    assert_eq!(on_another_machine(&cluster_with("mkdir dead live tmp"), script), "local\n1\n");
}

/// As on btrfs. So it is for a file of an overlay whose layers are on two file systems.
#[test]
fn a_mount_below_the_machines_stays_though_its_files_show_another_device() {
    let script = r#"
        for layer in a b; do mount --mkdir -t tmpfs none $layer; done; echo local >a/file
        mount --mkdir -t overlay -o lowerdir=a:b,xino=off none both; mount --bind both/file mnt0/file
        [[ $(stat -c %d mnt0/file) != $(stat -c %d both) ]]
        "$0" run mnt0 -- cat file"#;
    assert_eq!(on_another_machine(&cluster_with("echo covered >file"), script), "local\n");
}

#[test]
fn bind_mounts_become_the_jobs_own_and_mounts_below_stay() {
    let cluster = cluster_with("mkdir -p home tools below/tmp gone; echo 1 >tools/cc; echo 2 >file");
    let script = r#"
        mkdir home tools gone; touch file
        for name in home file gone; do mount --bind mnt0/$name $name; done
        mount --bind -o ro,noexec,nosuid,nodev mnt0/tools tools
        mount -t tmpfs none mnt0/below/tmp; echo 3 >mnt0/below/tmp/local
        mkdir mnt0/below/tmp/again; mount --bind mnt0/home mnt0/below/tmp/again
        mv mnt1/gone mnt1/moved; echo 4 >mnt1/moved/kept
        before=$(grep -F $PWD /proc/self/mountinfo)
        "$0" run home/job -- sh -ec "
            cd $PWD
            stat -c %d home mnt0 tools file mnt0/below/tmp/again | uniq | grep -vcx $(stat -c %d mnt0)
            cat tools/cc file mnt0/below/tmp/local gone/kept; ls mnt0/below/tmp/again
            touch tools/new gone/new 2>&1 | grep -c Read-only
            findmnt -no VFS-OPTIONS tools | tail -1"
        [[ $before == "$(grep -F $PWD /proc/self/mountinfo)" ]]
        "$0" run gone -- true 2>&1 | grep -c 'no longer at' || :"#;
    let expected = "1\n1\n2\n3\n4\njob\n2\nro,nosuid,nodev,noexec,noatime\n1\n";
    assert_eq!(on_another_machine(&cluster, script), expected);
}

#[test]
fn a_job_on_a_mount_of_a_subdirectory_sees_that_and_has_its_options() {
    let cluster = cluster_with("mkdir -p part; touch secret part/f");
    let script = r#"
        mkdir part; touch part.log
        "$0" mount part --subdir part --xattrs --cluster cluster.toml 2>part.log &
        trap 'kill $!; wait' EXIT
        until grep -q 'mounted path' part.log; do kill -0 $!; sleep 0.05; done
        "$0" run part/job -- sh -ec 'ls ..; [ ! -e ../../secret ]; setfattr -n user.a -v 1 .'"#;
    assert_eq!(on_another_machine(&cluster, script), "f\njob\n");
}

#[test]
fn the_machines_mounts_propagate_in_and_a_job_outlasts_the_mount_that_it_was_started_on() {
    let cluster = cluster_with("true");
    let script = r#"
        mkdir shared; mount -t tmpfs --make-shared none shared; cd shared; mkdir farm late own
        trap 'kill $(jobs -p) 2>/dev/null || :' EXIT
        start() {
            : >log; "$0" mount farm --cluster ../cluster.toml 2>log & daemon=$!
            until grep -q 'mounted path' log; do kill -0 $daemon; sleep 0.05; done
        }
        start
        coproc job { "$0" run farm/job -- bash -ec "
            mount -t tmpfs none $PWD/own; touch $PWD/own/hidden; own=\$(stat -c %d ..)
            echo; while read name; do [[ \$(stat -c %d $PWD/farm) == \$own ]]; cp $PWD/late/f $PWD/farm/job/\$name; echo; done"; }
        supervisor=$job_PID
        step() { echo $1 >&${job[1]}; read -u ${job[0]}; }
        read -u ${job[0]}; ls own
        mount -t tmpfs none late; echo data >late/f; step mounted
        for n in 1 2; do kill -9 $daemon; wait $daemon || :; start; step restarted$n; done
        umount farm; wait $daemon; step unmounted
        start; umount --lazy farm; wait $daemon; step again
        exec {job[1]}>&-; wait $supervisor"#;
    assert_eq!(on_another_machine(&cluster, script), "");
    assert_eq!(
        list(&cluster.mount(1).join("job")),
        ["again", "mounted", "restarted1", "restarted2", "unmounted"]
    );
}
