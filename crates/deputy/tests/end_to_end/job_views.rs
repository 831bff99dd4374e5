//! A job's public mounts on other views of the machine's mount: bind mounts, containers and sandboxes.

use std::fs;

use crate::harness::{TestCluster, bash, list};
use crate::jobs::Job;
use crate::loss::cluster_with;
use crate::workspaces::{hears_all, on_the_worker, worker};

/// A mount namespace that follows the machine's, and runs each line of its input.
struct View(Job, std::path::PathBuf);

impl View {
    /// `unshare` is the start of that command.
    fn new(cluster: &TestCluster, name: &str, unshare: &str, set_up: &str) -> View {
        let script = format!(
            r#"exec {unshare} --mount --propagation slave bash -c 'set -e; {set_up}; set +e; echo
                while read; do (. ./{name}.sh) 2>&1 | xargs -d "\n"; done'"#
        );
        let mut job = Job::start(&mut worker(cluster, &script));
        assert_eq!(job.line(), "");
        View(job, cluster.layout.root().join(format!("{name}.sh")))
    }

    /// Returns the output on one line.
    fn run(&mut self, script: &str) -> String {
        let why = r#"why() { "$@" 2>&1 | sed 's/.*: //' | grep . || echo ok; }"#;
        fs::write(&self.1, format!("{why}\n{script}")).unwrap();
        self.0.go_on();
        self.0.line()
    }
}

/// Its first mount is shared, as under systemd.
fn shared_cluster(script: &str) -> Option<TestCluster> {
    let cluster = hears_all().then(|| cluster_with(script))?;
    on_the_worker(&cluster, "mount --make-shared mnt0");
    Some(cluster)
}

const AS_USER: &str = "setpriv --reuid 4321 --regid 4321 --clear-groups unshare --map-root-user";

#[test]
fn each_view_allows_in_a_later_job_what_it_allows_elsewhere_and_no_more() {
    let Some(cluster) = shared_cluster("mkdir job; cp /bin/true job; chown -R 4321 job") else { return };
    let forbid = "mount -o remount,bind,ro,nosuid,nodev,noexec";
    let mut views = [
        ("unshare", "true"),
        (AS_USER, "true"),
        ("unshare", "mount --make-shared mnt0"),
        ("unshare", &format!("{forbid} mnt0")),
        (AS_USER, &format!("{forbid} mnt0")),
        ("unshare", &format!("mount --make-shared mnt0; mount --bind mnt0 mnt1; {forbid} mnt0")),
    ]
    .into_iter()
    .enumerate()
    .map(|(k, (unshare, set_up))| View::new(&cluster, &format!("view{k}"), unshare, set_up))
    .collect::<Vec<_>>();
    let mut container = View::new(&cluster, "container", "unshare", "mount --mkdir --bind mnt0/job work");
    let propagation = || on_the_worker(&cluster, "grep \" $PWD/mnt0 \" /proc/self/mountinfo");
    let before = propagation();

    for round in 0..2 {
        on_the_worker(&cluster, "deputy job start mnt0/job");
        let tries =
            Vec::from_iter(views.iter_mut().map(|it| it.run("why touch mnt0/job; why mnt0/job/true")));
        let refused = "Read-only file system Permission denied";
        assert_eq!(tries, ["ok ok", "ok ok", "ok ok", refused, refused, refused], "round {round}");
        assert_eq!(container.run("why touch work/g"), "ok");
        assert_eq!(views[5].run("why touch mnt1/job/h"), "ok");
        let lift = "mount -o remount,bind,dev mnt0/job 2>/dev/null || echo locked";
        assert_eq!(views[1].run(lift), "locked");

        on_the_worker(&cluster, "deputy job finish mnt0/job");
        for view in &mut views {
            assert_eq!(view.run("grep -c $PWD/mnt./job /proc/self/mountinfo; ls mnt0/job"), "0 g h true");
        }
        assert_eq!(container.run("ls work"), "g h true");
        assert_eq!(propagation(), before);
    }
}

#[test]
fn no_job_uncovers_what_a_sandbox_hides_while_it_runs_or_as_it_ends() {
    let Some(cluster) =
        shared_cluster("mkdir -p job/{hidden,fixed}; touch job/hidden/key; chown -R 4321 job")
    else {
        return;
    };
    let set_up = "mount -t tmpfs none mnt0/job/hidden; mount --bind -o ro mnt0/job/fixed mnt0/job/fixed";
    let mut partly = View::new(&cluster, "partly", "unshare", set_up);
    let mut wholly = View::new(&cluster, "wholly", "unshare", "mount -t tmpfs none mnt0/job");
    let refusal = "setpriv --reuid 4321 --regid 4321 --clear-groups deputy run mnt0/job -- true 2>&1";
    assert!(partly.run(refusal).contains("would uncover what is beneath the mount on /job/"));
    for command in ["start", "finish"] {
        on_the_worker(&cluster, &format!("deputy job {command} mnt0/job"));
        assert_eq!(partly.run("ls mnt0/job/hidden; why touch mnt0/job/fixed/f"), "Read-only file system");
        assert_eq!(wholly.run("ls mnt0/job"), "");
    }
}

#[test]
#[should_panic(expected = "known issue: the public mount stays writable")]
fn a_view_that_is_made_read_only_during_a_job_is_so_in_its_directory_too() {
    let known = "known issue: the public mount stays writable";
    // Before Linux 6.18 there is no public mount.
    let cluster = shared_cluster("mkdir job").expect(known);
    let mut view = View::new(&cluster, "view", "unshare", "true");
    on_the_worker(&cluster, "deputy job start mnt0/job");
    assert_eq!(view.run("mount -o remount,bind,ro mnt0; why touch mnt0/f"), "Read-only file system");
    let answer = view.run("why touch mnt0/job/f");
    on_the_worker(&cluster, "deputy job finish mnt0/job");
    assert_ne!(answer, "ok", "{known}");
}

#[test]
fn a_users_sandbox_that_starts_during_a_job_outlasts_it_and_writes_in_the_next() {
    let Some(cluster) = shared_cluster("mkdir job other; touch job/key; chown 4321 job other") else {
        return;
    };
    on_the_worker(&cluster, "deputy job start mnt0/job; deputy job start mnt0/other");
    let mut sandbox = View::new(&cluster, "sandbox", AS_USER, "true");
    let mut hiding = View::new(&cluster, "hiding", AS_USER, "mount -t tmpfs none mnt0/job");
    assert_eq!(sandbox.run("umount -l mnt0/job 2>/dev/null || echo locked"), "locked");
    let view = "grep \" $PWD/mnt0 \" /proc/self/mountinfo";
    let before = sandbox.run(view);
    for command in ["finish mnt0/job", "start mnt0/job", "finish mnt0/other", "finish mnt0/job"] {
        on_the_worker(&cluster, &format!("deputy job {command}"));
        assert_eq!(sandbox.run("why touch mnt0/job/f; why touch mnt0/other/f"), "ok ok", "{command}");
        assert_eq!(sandbox.run(view), before);
        assert_eq!(hiding.run("ls mnt0/job"), "");
    }
}

#[test]
#[should_panic(expected = "known issue: a locked copy stays")]
fn a_users_sandbox_outlasts_a_job_whose_directory_another_view_hides() {
    let known = "known issue: a locked copy stays";
    // Before Linux 6.18 there is no public mount.
    let cluster = shared_cluster("mkdir job; touch job/f").expect(known);
    let _hiding = View::new(&cluster, "hiding", "unshare", "mount -t tmpfs none mnt0/job");
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let mut sandbox = View::new(&cluster, "sandbox", AS_USER, "true");
    assert_eq!(sandbox.run("ls mnt0/job"), "f");
    on_the_worker(&cluster, "deputy job finish mnt0/job");
    assert_eq!(sandbox.run("ls mnt0/job"), "f", "{known}");
}

#[test]
fn the_machines_mount_closes_a_dead_jobs_directory_on_every_view() {
    let Some(cluster) = shared_cluster("true") else { return };
    let mut earlier = View::new(&cluster, "earlier", "unshare", "true");
    let mut job = Job::start(&mut worker(&cluster, "exec deputy run mnt0/job -- sh -c 'echo; read line'"));
    job.line();
    let mut later = View::new(&cluster, "later", "unshare", "true");
    let mut count =
        || [&mut earlier, &mut later].map(|it| it.run("grep -c $PWD/mnt0/job /proc/self/mountinfo"));
    assert_eq!(count(), ["1", "1"]);
    drop(job);
    crate::harness::eventually("they are closed", || count() == ["0", "0"]);
}

#[test]
fn a_job_starts_beside_a_bind_mount_of_a_directory_that_has_gone() {
    let cluster = cluster_with("mkdir -p tools/{moved,removed}");
    let script = r#"
        for name in moved removed; do mount --mkdir --bind mnt0/tools/$name $name; done
        mount --mkdir --bind mnt0/tools/removed mnt0/current
        rmdir mnt1/tools/removed; mv mnt1/tools mnt1/old; mkdir mnt1/tools; [[ ! -e mnt0/tools/moved ]]
        "$0" run mnt0/job -- sh -c "touch $PWD/moved/f 2>&1 | grep -o Read-only""#;
    assert_eq!(crate::jobs::on_another_machine(&cluster, script), "Read-only\n");
}

#[test]
fn no_job_starts_on_a_read_only_view() {
    let cluster = cluster_with("mkdir job");
    let script = r#"
        mount --mkdir --bind -o ro mnt0 view
        "$0" run view/job --files 1 --keep 0s -- true 2>&1 | grep -o 'mounted read-only' || :
        touch mnt1/job/{a,b,c}"#;
    assert_eq!(crate::jobs::on_another_machine(&cluster, script), "mounted read-only\n");
}

#[test]
fn a_job_starts_on_a_mount_of_a_subdirectory_after_a_rename_above_it() {
    let cluster = TestCluster::up("--shards 1");
    bash(&cluster.mount(0), "mkdir -p teams/a; sync -f .");
    let part = crate::subdir::mount(&cluster, 1, "/teams/a");
    let run = |name: &str| crate::jobs::job(&part.join(name), "true").output().unwrap().status.code();
    assert_eq!(run("before"), Some(0));
    bash(&cluster.mount(0), "mv teams groups; mkdir -p teams/a; sync -f .");
    assert_eq!(list(&part), ["before"]);
    assert_eq!(run("after"), Some(0));
    assert_eq!(list(&part), ["after", "before"]);
}
