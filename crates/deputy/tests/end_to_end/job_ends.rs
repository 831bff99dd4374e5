//! What a job's end covers: all its processes, and its inner jobs.

use std::fs;
use std::os::unix::process::CommandExt;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, kill_process_group, pidfd_getfd, pidfd_open,
};

use crate::behind_the_store::devices_of;
use crate::harness::eventually;
use crate::jobs::{Job, watch};
use crate::loss::cluster_with;
use crate::syncfs::await_child;
use crate::workspaces::{hears_all, on_the_worker, processes_of_job_in, worker};

const AS_USER: &str = "setpriv --reuid 4321 --regid 4321 --clear-groups";
/// Prints the id of an orphan that has neither the step's session nor its environment.
const DETACHED: &str = "sh -c 'echo $(setsid env -i sleep 1000 >/dev/null 2>&1 & echo $!); read line'";

#[test]
fn a_killed_steps_processes_end_with_it_and_other_steps_and_sidecars_go_on() {
    let cluster = cluster_with("mkdir job; chown 4321 job");
    on_the_worker(&cluster, "deputy job start mnt0/job --user 4321");
    for user in ["", AS_USER] {
        let script = format!("exec {user} deputy job exec mnt0/job -- {DETACHED}");
        let [mut killed, mut other] =
            [(); 2].map(|()| Job::start(worker(&cluster, &script).process_group(0)));
        let [has_ended, has_other_ended] = [&mut killed, &mut other].map(|it| watch(&it.processes()));
        kill_process_group(killed.supervisor(), Signal::KILL).unwrap();
        eventually("its orphan has ended", has_ended);
        assert!(!has_other_ended());
    }
    let script = format!("cd mnt0/job; exec {AS_USER} sh -c 'echo; read line; echo alive'");
    let mut sidecar = Job::start(&mut worker(&cluster, &script));
    sidecar.line();
    on_the_worker(&cluster, "deputy job finish mnt0/job");
    sidecar.go_on();
    assert_eq!(sidecar.line(), "alive");
}

/// Whether an orphan that the job starts through `launcher` ends with a user's killed `deputy run`, which is started through `outside`.
/// `None` on a kernel without users' jobs.
fn ends_with_a_users_killed_run(outside: &str, launcher: &str) -> Option<bool> {
    let cluster = cluster_with("mkdir job; chown 4321 job");
    hears_all().then(|| {
        let orphan =
            format!("sh -c 'echo $(setsid {launcher} sleep 1000 >/dev/null 2>&1 & echo $!); read line'");
        let script = format!("exec {outside} {AS_USER} deputy run mnt0/job -- {orphan}");
        let mut job = Job::start(&mut worker(&cluster, &script));
        let orphan = job.processes();
        let (has_ended, name) = (watch(&orphan), format!("/proc/{}/comm", orphan[0]));
        eventually("it has been launched", || fs::read_to_string(&name).unwrap() == "sleep\n");
        drop(job);
        eventually("the claim has ended", || fs::write(cluster.mount(1).join("job/f"), "").is_ok());
        has_ended() || kill_process(orphan[0], Signal::KILL).is_err()
    })
}

#[test]
fn a_users_killed_run_leaves_no_process_to_the_next_job() {
    assert_ne!(ends_with_a_users_killed_run("", "env -i"), Some(false));
}

#[test]
fn a_users_killed_run_leaves_no_process_that_has_a_limit_on_locks() {
    assert_ne!(ends_with_a_users_killed_run("", "prlimit --locks=100"), Some(false));
    assert_ne!(ends_with_a_users_killed_run("prlimit --locks=100", ""), Some(false));
}

#[test]
#[should_panic(expected = "known issue: a process without a badge lives on")]
fn a_users_killed_run_leaves_no_process_that_has_reset_its_limits_and_environment() {
    let has_ended = ends_with_a_users_killed_run("", "prlimit --locks=100 env -i");
    assert_eq!(has_ended, Some(true), "known issue: a process without a badge lives on");
}

#[test]
fn a_users_job_ends_a_process_that_has_become_roots() {
    let cluster = cluster_with("mkdir job; chown 4321 job");
    if !hears_all() {
        return;
    }
    let service = r#"setpriv --reuid 0 sh -c "trap \"echo asked\" TERM; id -u; while :; do sleep 0.1; done""#;
    let script = format!(
        "exec {AS_USER} --inh-caps +setuid --ambient-caps +setuid deputy run mnt0/job -- sh -c '{service} & read line'"
    );
    let mut job = Job::start(&mut worker(&cluster, &script));
    assert_eq!(job.line(), "0");
    job.go_on();
    assert_eq!(job.end().0, Some(0));
}

#[test]
fn a_job_fails_if_an_inner_jobs_daemon_dies_within_the_grace() {
    let cluster = cluster_with("chown 4321 .");
    for (k, user) in ["", AS_USER].into_iter().take(1 + usize::from(hears_all())).enumerate() {
        let inner = r#"sh -c "trap \"echo asked\" TERM; echo; while :; do sleep 0.1; done""#;
        let script = format!(
            "exec {user} deputy run mnt0/outer{k} --grace 1h -- sh -c 'deputy run ../inner{k} --grace 1h -- {inner} & read line'"
        );
        let mut job = Job::start(&mut worker(&cluster, &script));
        job.line();
        let [_, daemon] = processes_of_job_in(&cluster.mount(0).join(format!("inner{k}")));
        job.go_on();
        assert_eq!(job.line(), "asked");
        kill_process(daemon, Signal::KILL).unwrap();
        let (status, said) = job.end();
        assert!(status == Some(125) && said.contains("still running inside this one"), "{user}: {said}");
    }
}

#[test]
fn a_users_inner_job_lasts_from_step_to_step_and_ends_with_the_outer_one() {
    let cluster = cluster_with("chown 4321 .");
    if !hears_all() {
        return;
    }
    let script = r#"
        as 4321 deputy job start mnt0/outer
        as 4321 deputy job exec mnt0/outer -- deputy job start ../inner
        as 4321 deputy job exec mnt0/outer -- deputy job exec ../inner -- sh -c 'echo data >f'
        as 4321 deputy job finish mnt0/outer
        touch mnt1/inner/g; cat mnt1/inner/f; as 4321 deputy job finish mnt0/inner"#;
    assert_eq!(on_the_worker(&cluster, script), "data\n");
}

#[test]
fn a_job_in_another_pid_namespace_is_finished_from_the_machine() {
    let cluster = cluster_with("true");
    let script = "exec unshare --pid --fork --mount-proc --kill-child sh -ec 'deputy job start mnt0/job; echo; read line'";
    let mut container = Job::start(&mut worker(&cluster, script));
    container.line();
    on_the_worker(&cluster, "deputy job finish mnt0/job; touch mnt1/job/f");
}

#[test]
fn a_lost_jobs_directory_keeps_failing_if_its_finisher_is_killed_first() {
    let cluster = cluster_with("true");
    if !hears_all() {
        return;
    }
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let [keeper, daemon] = processes_of_job_in(&cluster.mount(0).join("job"));
    let script = "exec deputy job exec mnt0/job -- sh -c 'trap \"echo asked; exit\" TERM; echo; while :; do sleep 0.1; done'";
    let (mut step, has_ended) = (Job::start(&mut worker(&cluster, script)), watch(&[keeper]));
    step.line();
    crate::harness::stop(&[daemon]);
    let finisher = Job::start(&mut worker(&cluster, "exec deputy job finish mnt0/job"));
    assert_eq!(step.line(), "asked");
    drop(finisher);
    kill_process(daemon, Signal::KILL).unwrap();
    eventually("the keeper has ended", has_ended);
    let script = "why 'not connected' sync -f mnt0/job; status deputy job finish mnt0/job";
    assert_eq!(on_the_worker(&cluster, script), "not connected\n125\n");
}

#[test]
fn no_job_takes_the_place_of_one_whose_record_cannot_be_read() {
    let cluster = cluster_with("true");
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let [keeper, _] = processes_of_job_in(&cluster.mount(0).join("job"));
    let files =
        fs::read_dir(format!("/proc/{keeper}/fd")).unwrap().flatten().flat_map(|it| it.path().read_link());
    let record = files.into_iter().find(|it| it.extension().is_some_and(|it| it == "json")).unwrap();
    let has_ended = watch(&[keeper]);
    kill_process(keeper, Signal::TERM).unwrap();
    eventually("the keeper has ended", has_ended);
    fs::write(record, "{").unwrap();
    let script = "why 'cannot read' deputy run mnt0/job -- true; deputy run mnt0/job --force -- true";
    assert_eq!(on_the_worker(&cluster, script), "cannot read\n");
}

/// Copies of its descriptors stand for a thread of the daemon that waits for its own answer, and so keeps those open.
#[test]
fn a_job_that_is_killed_with_its_pid_namespace_has_its_connections_ended() {
    let cluster = cluster_with("true");
    let script =
        "exec unshare --pid --fork --mount-proc --kill-child deputy run mnt0/job -- sh -c 'echo; read line'";
    let mut container = Job::start(&mut worker(&cluster, script));
    container.line();
    let [first, daemon] = processes_of_job_in(&cluster.mount(0).join("job"));
    let process = pidfd_open(daemon, PidfdFlags::empty()).unwrap();
    let copies_of = |start: &str| {
        let links = fs::read_dir(format!("/proc/{daemon}/fd")).unwrap().flatten();
        let links =
            links.filter(|it| it.path().read_link().is_ok_and(|it| it.to_string_lossy().starts_with(start)));
        let numbers = links.map(|it| it.file_name().to_str().unwrap().parse().unwrap());
        Vec::from_iter(numbers.flat_map(|it| pidfd_getfd(&process, it, PidfdGetfdFlags::empty())))
    };
    let (devices, _sockets) = (copies_of("/dev/fuse"), copies_of("socket:"));
    let has_ended = |it| poll(&mut [PollFd::new(it, PollFlags::empty())], Some(&Default::default())) == Ok(1);
    assert!(devices.len() >= 2 && !devices.iter().any(has_ended));
    let children = fs::read_to_string(format!("/proc/{daemon}/task/{daemon}/children")).unwrap();
    let guardians =
        Vec::from_iter(children.split_whitespace().flat_map(|it| Pid::from_raw(it.parse().unwrap())));
    assert_eq!(guardians.len(), 2);
    crate::harness::stop(&guardians);
    kill_process(first, Signal::KILL).unwrap();
    eventually("the connections have ended", || devices.iter().all(has_ended));
}

#[test]
fn a_user_runs_a_job_again_after_its_daemon_has_died() {
    let cluster = cluster_with("mkdir job; chown 4321 job");
    if !hears_all() {
        return;
    }
    let script = format!("exec {AS_USER} deputy run mnt0/job -- sh -c 'echo; read line'");
    let mut job = Job::start(&mut worker(&cluster, &script));
    job.line();
    kill_process(processes_of_job_in(&cluster.mount(0).join("job"))[1], Signal::KILL).unwrap();
    assert_eq!(job.end().0, Some(125));
    on_the_worker(&cluster, "as 4321 deputy run mnt0/job -- true");
}

/// Its keeper is stopped, and so kills nothing.
#[test]
fn a_job_that_has_been_put_out_changes_nothing_outside_its_directory() {
    let cluster = cluster_with("true");
    let script = "exec deputy run mnt0/job -- sh -c 'touch ../result; echo; read line; echo old 2>/dev/null >../result; echo $?'";
    let mut old = Job::start(&mut worker(&cluster, script));
    old.line();
    crate::harness::stop(&[old.supervisor()]);
    on_the_worker(&cluster, "deputy run mnt1/job --force -- sh -c 'echo new >../result'");
    old.go_on();
    assert_ne!(old.line(), "0");
    kill_process(old.supervisor(), Signal::CONT).unwrap();
    assert_eq!(old.end().0, Some(125));
    assert_eq!(on_the_worker(&cluster, "cat mnt1/result"), "new\n");
}

#[test]
fn the_index_of_a_write_ahead_log_is_reserved_when_it_is_opened() {
    let cluster = cluster_with("touch old-shm other");
    let script = "exec 3<>mnt0/old-shm 4<>mnt0/new-shm 5<>mnt0/other
        for name in old-shm new-shm other; do status sh -c \"exec 3<>mnt1/$name\"; done | xargs";
    assert_eq!(on_the_worker(&cluster, script), if hears_all() { "2 2 0\n" } else { "0 0 0\n" });
}

#[test]
fn the_machines_mount_ends_the_claim_of_a_job_that_could_not_wait_for_the_servers() {
    let cluster = cluster_with("mkdir job");
    let mut mount = cluster.command("mount --save-timeout 1s");
    fs::create_dir(cluster.mount(2)).unwrap();
    mount.arg(cluster.mount(2));
    cluster.start(deputy_local::Node::Mount(2), mount);
    eventually("it is mounted", || cluster.mount(2).join("job").exists());
    let mut job = Job::start(&mut worker(&cluster, "exec deputy run mnt2/job -- sh -c 'echo; read line'"));
    job.line();
    let has_ended = watch(&[job.daemon()]);
    cluster.kill(&cluster.servers());
    drop(job);
    eventually("its daemon has given up", has_ended);
    cluster.revive();
    eventually("the claim has ended", || fs::write(cluster.mount(1).join("job/later"), "").is_ok());
}

#[test]
fn a_job_whose_daemon_is_paused_is_put_out_from_its_own_machine() {
    let cluster = cluster_with("true");
    let mut old = Job::start(&mut worker(&cluster, "exec deputy run mnt0/job -- sh -c 'echo; read line'"));
    old.line();
    let daemon = old.daemon();
    crate::harness::stop(&[daemon]);
    let script = "why 'is claimed by' timeout -s KILL 170 deputy run mnt0/job -- true
        status timeout -s KILL 170 deputy run mnt0/job --force -- sh -c 'echo new >f'
        timeout -s KILL 170 cat mnt1/job/f";
    let said = worker(&cluster, script).output().unwrap().stdout;
    kill_process(daemon, Signal::CONT).unwrap();
    assert_eq!(String::from_utf8_lossy(&said), "is claimed by\n0\nnew\n");
    assert_eq!(old.end().0, Some(125));
    assert_eq!(on_the_worker(&cluster, "cat mnt0/job/f"), "new\n");
}

#[test]
#[should_panic(expected = "known issue: the claim outlives its keeper and daemon")]
fn a_user_runs_a_job_again_after_its_keeper_and_daemon_have_died() {
    const ISSUE: &str = "known issue: the claim outlives its keeper and daemon";
    let cluster = cluster_with("mkdir job; chown 4321 job");
    assert!(hears_all(), "{ISSUE}, on a kernel that has users' jobs");
    let script = format!("exec {AS_USER} deputy run mnt0/job -- sh -c 'echo; read line'");
    let mut job = Job::start(&mut worker(&cluster, &script));
    job.line();
    let both = processes_of_job_in(&cluster.mount(0).join("job"));
    let has_ended = watch(&both);
    crate::harness::stop(&both);
    both.into_iter().rev().for_each(|it| kill_process(it, Signal::KILL).unwrap());
    eventually("both have ended", has_ended);
    assert_eq!(job.end().0, Some(125));
    let run_again = || on_the_worker(&cluster, "as 4321 deputy run mnt0/job -- echo runs 2>&1 || :");
    let mut said = String::new();
    eventually("the dead job's mount has gone", || {
        said = run_again();
        said.contains("claimed") || said == "runs\n"
    });
    assert_eq!(said, "runs\n", "{ISSUE}");
}

/// Copies of its descriptors stand for a thread of the daemon that waits for its own answer, and so keeps those open.
#[test]
#[should_panic(expected = "known issue: nobody ends the connection")]
fn a_machines_mount_that_is_killed_with_its_guardian_has_its_connection_ended() {
    let cluster = cluster_with("true");
    let [alone, together] = [0, 1].map(|k| {
        let daemon = cluster.layout.process(deputy_local::Node::Mount(k)).pid().unwrap().unwrap();
        (Pid::from_raw(daemon).unwrap(), devices_of(daemon))
    });
    let guardian = await_child(together.0, |it| {
        fs::read_to_string(format!("/proc/{it}/cmdline")).is_ok_and(|it| it.contains("deputy-guardian"))
    });
    // The guardian is first, since the daemon's end would wake it.
    let killed = [guardian, together.0, alone.0];
    let has_died = watch(&killed);
    crate::harness::stop(&[together.0]);
    killed.into_iter().for_each(|it| kill_process(it, Signal::KILL).unwrap());
    eventually("all three have died", has_died);
    let ends_within = |device, tv_sec| {
        poll(&mut [PollFd::new(device, PollFlags::empty())], Some(&Timespec { tv_sec, tv_nsec: 0 })) == Ok(1)
    };
    eventually("the other guardian has ended its connection", || ends_within(&alone.1[0], 0));
    assert!(ends_within(&together.1[0], 5), "known issue: nobody ends the connection");
}

/// The wait allows for the recall timeout and the claim's notice. A listing of the jobs disturbs none.
#[test]
#[should_panic(expected = "known issue: a dead job's tree outstays its time")]
fn a_dead_jobs_kept_tree_goes_though_nobody_asks_for_it() {
    let cluster = cluster_with("true");
    let script = "exec deputy run mnt0/job --keep 0s -- sh -c 'touch f; sync f; echo; read line'";
    let mut job = Job::start(&mut worker(&cluster, script));
    job.line();
    kill_process(job.daemon(), Signal::KILL).unwrap();
    assert_eq!(job.end().0, Some(125));
    std::thread::sleep(std::time::Duration::from_secs(35));
    let jobs = deputy_admin::Admin::new(&cluster.description()).unwrap().jobs().unwrap();
    assert!(jobs.is_empty(), "known issue: a dead job's tree outstays its time");
}
