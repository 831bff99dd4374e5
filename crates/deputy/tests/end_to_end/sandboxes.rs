//! Renames that bring a sandbox's mounts to where a job or its caches would reach beneath them.

use std::fs;
use std::process::Command;

use deputy_local::{Condition, Node};
use rustix::process::Signal;

use crate::harness::{NO_TIMEOUTS, TestCluster, bash, eventually};
use crate::jobs::Job;
use crate::kept_trees::await_removals;
use crate::workspaces::{find_processes_of_job, hears_all, on_the_worker, processes_of_job, worker};

/// Only where a user can start a job.
fn cluster_with_a_project(options: &str) -> Option<TestCluster> {
    let cluster = hears_all().then(|| TestCluster::up(&format!("--servers 1 --shards 1 {options}")))?;
    let script = "mkdir -p home/{job,caches/uv,project/fixed}; echo key >home/project/fixed/key
        touch home/caches/uv/old; touch -d 2000-01-01 home/caches/uv; chown -R 4321 home; sync -f .";
    bash(&cluster.mount(0), script);
    Some(cluster)
}

/// Runs `script` as the owner of `home`, in there, and with `project/fixed` hidden.
fn sandbox(cluster: &TestCluster, script: &str) -> Command {
    fs::write(cluster.layout.root().join("sandboxed.sh"), script).unwrap();
    worker(
        cluster,
        r#"chmod 644 sandboxed.sh; exec unshare --mount --propagation slave bash -ec '
            mount -t tmpfs -o ro none mnt0/home/project/fixed; cd mnt0/home
            exec setpriv --reuid 4321 --regid 4321 --clear-groups bash -e ../../sandboxed.sh 2>&1'"#,
    )
}

fn all_it_says(mut command: Command) -> String {
    String::from_utf8(command.output().unwrap().stdout).unwrap()
}

fn keys(cluster: &TestCluster) -> String {
    bash(&cluster.mount(1), "find -name key")
}

#[test]
fn a_cache_into_which_a_sandbox_has_moved_its_mount_is_not_replaced() {
    let Some(cluster) = cluster_with_a_project("--mounts 2") else { return };
    let script = r#"
        job() { deputy run job --cache caches/uv:uv -- sh -c "$1" && echo published || echo status $?; }
        job 'touch uv/new'; job 'touch uv/newer; mv ../project ../caches/uv'; ls caches/uv caches/uv/project/fixed | xargs"#;
    let said = all_it_says(sandbox(&cluster, script));
    let end = "status 125\ncaches/uv: new old project caches/uv/project/fixed:\n";
    assert!(
        said.starts_with("published\n") && said.contains("is mounted in") && said.ends_with(end),
        "{said}"
    );
    await_removals(&cluster);
    assert_eq!(keys(&cluster), "./home/caches/uv/project/fixed/key\n");
}

#[test]
fn a_jobs_mount_that_protects_something_keeps_its_parent_out_of_a_kept_tree() {
    let Some(cluster) = cluster_with_a_project("--mounts 1") else { return };
    let script = r#"cd mnt0/home
        export move='python3 -c "import os, sys; os.rename(*sys.argv[1:])" '"$PWD/project $PWD/kept/p"' 2>&1 | grep -o cross-device'
        deputy run kept --keep 1h -- true
        deputy run project/fixed -- unshare --mount bash -ec 'mount -o remount,bind,ro "$PWD"; eval "$move"'
        deputy job start project/fixed; mkdir project/fixed/sub
        unshare --mount --propagation slave bash -ec 'mount --bind -o ro project/fixed/sub{,}; eval "$move"'
        deputy job finish project/fixed >/dev/null; ls -A kept"#;
    assert_eq!(on_the_worker(&cluster, script), "cross-device\ncross-device\n");
}

/// Has root run two jobs in `dir` with the cache `caches/web`, after `prelude`. Returns their statuses, and what the cache then has.
fn publish_twice(prelude: &str, dir: &str) -> String {
    let cluster = TestCluster::up("--servers 1 --shards 1 --mounts 2");
    let script = format!(
        r#"unshare --mount --propagation slave bash -ec '{prelude}
            for k in 1 2; do deputy run mnt0/{dir} --cache mnt0/caches/web:c -- touch c/$k && echo 0 || echo $?; done'
        ls mnt0/caches/web"#
    );
    on_the_worker(&cluster, &script).replace('\n', " ")
}

#[test]
fn a_cache_is_published_though_its_name_is_in_the_path_of_its_job() {
    assert_eq!(publish_twice("", "jobs/web/tree/$k"), "0 0 1 2 ");
}

#[test]
fn a_cache_is_published_though_its_name_is_in_the_path_of_another_mount() {
    let prelude = "for it in mnt0/{project,jobs}/web/tmp; do mkdir -p $it; mount -t tmpfs none $it; done";
    assert_eq!(publish_twice(prelude, "jobs/web"), "0 0 1 2 ");
}

#[test]
#[should_panic(expected = "known issue: a namesake")]
fn a_cache_is_published_though_its_name_is_in_a_path_on_a_second_deputy_mount() {
    let said =
        publish_twice("mkdir -p mnt1/project/web/tmp; mount -t tmpfs none mnt1/project/web/tmp", "job");
    assert!(said.starts_with("0 "), "{said}");
    assert_eq!(said, "0 0 1 2 ", "known issue: a namesake stops it");
}

#[test]
fn a_sandbox_publishes_a_cache_that_has_the_name_of_a_directory_with_a_mount() {
    let Some(cluster) = cluster_with_a_project("") else { return };
    let script = "mv caches/uv caches/project; deputy run job --cache caches/project:c -- touch c/new; ls caches/project";
    assert_eq!(all_it_says(sandbox(&cluster, script)), "new\nold\n");
}

/// Has a sandbox start a job with a cache, and run `script`. Returns the status of that job's end, on the machine's next mount.
fn finish_after_a_restart(cluster: &TestCluster, script: &str) -> String {
    let script = format!(
        "deputy job start job --cache caches/uv:uv; deputy job exec job -- touch uv/new; {script}; sync -f .; echo; read"
    );
    let mut user = Job::start(&mut sandbox(cluster, &script));
    assert_eq!(user.line(), "");
    cluster.signal(&[Node::Mount(0)], Signal::TERM, Condition::Dead);
    cluster.revive();
    on_the_worker(cluster, "status as 4321 deputy job finish mnt0/home/job")
}

#[test]
fn a_sandboxs_cache_is_published_after_a_restart_of_the_machines_mount() {
    let Some(cluster) = cluster_with_a_project("--mounts 2") else { return };
    assert_eq!(finish_after_a_restart(&cluster, "true"), "0\n");
    assert_eq!(bash(&cluster.mount(1), "ls home/caches/uv"), "new\nold\n");
}

#[test]
fn no_restart_has_a_cache_replaced_into_which_a_sandbox_has_moved_its_mount() {
    let Some(cluster) = cluster_with_a_project("--mounts 2") else { return };
    assert_eq!(finish_after_a_restart(&cluster, "mv project caches/uv"), "1\n");
    assert_eq!(bash(&cluster.mount(1), "ls home/caches/uv"), "old\nproject\n");
}

#[test]
fn a_mount_that_is_moved_into_a_jobs_directory_before_its_claim_is_not_uncovered() {
    let Some(cluster) = cluster_with_a_project(&format!("--mounts 2 {NO_TIMEOUTS}")) else { return };
    let script = "mkdir job/uv; mv project job/uv; mv job/uv/project .; sync -f .; echo; read
        deputy run job --cache caches/uv:uv -- true & read
        mv project job/uv; echo; wait $! || echo status $?";
    let mut user = Job::start(&mut sandbox(&cluster, script));
    user.line();
    cluster.pause(&cluster.servers());
    user.go_on();
    eventually("the keeper has looked", || {
        find_processes_of_job(&cluster.mount(0).join("home/job")).is_some()
    });
    user.go_on();
    assert_eq!(user.line(), "");
    cluster.resume(&cluster.servers());
    let said = user.line();
    assert!(said.contains("would uncover what is beneath the mount on /home/job/uv/project/fixed"), "{said}");
    assert_eq!(keys(&cluster), "./home/job/uv/project/fixed/key\n");
}

#[test]
fn a_cache_whose_directory_is_moved_while_its_exchange_waits_is_put_back() {
    let cluster = TestCluster::up(&format!("--servers 1 --shards 1 --mounts 3 {NO_TIMEOUTS}"));
    let script = "mkdir -p mnt0/{caches/uv,held,free}; touch mnt0/{caches/uv/old,held/f}; touch -d 2000-01-01 mnt0/caches/uv
        deputy run mnt0/job --cache mnt0/caches/uv:uv -- sh -c 'mv uv/old uv/new; echo; read _' 2>&1 || echo $?";
    let mut job = Job::start(&mut worker(&cluster, script));
    job.line();
    let [keeper, _] = processes_of_job(&cluster);
    // A rename that waits for a paused reader has the kernel's lock for all renames on the job's mount.
    on_the_worker(
        &cluster,
        "cat mnt2/held/f; mv mnt1/{caches,aside}; mv mnt1/{aside,caches}; ls mnt1; sync -f mnt1",
    );
    cluster.pause(&[Node::Mount(2)]);
    let top = format!("/proc/{keeper}/root{}", cluster.mount(0).display());
    let blocker = std::thread::spawn(move || fs::rename(format!("{top}/held/f"), format!("{top}/free/f")));
    eventually("it waits", || cluster.metric(Node::Server(0), "deputy_shard_open_recalls") > 0.0);
    job.go_on();
    eventually("the exchange waits", || {
        let threads = fs::read_dir(format!("/proc/{keeper}/task")).unwrap().flatten();
        let mut calls = threads.filter_map(|it| fs::read_to_string(it.path().join("syscall")).ok());
        calls.any(|it| it.starts_with(&format!("{} ", nix::libc::SYS_renameat2)))
    });
    on_the_worker(&cluster, "mv mnt1/caches mnt1/archive; sync -f mnt1");
    cluster.resume(&[Node::Mount(2)]);
    blocker.join().unwrap().unwrap();
    let said = job.line();
    assert!(said.contains("has been moved"), "{said}");
    assert_eq!(job.line(), "125");
    assert_eq!(bash(&cluster.mount(1), "ls archive/uv"), "old\n");
}
