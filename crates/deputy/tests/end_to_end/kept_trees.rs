//! `deputy run --keep`: the servers remove a job's tree after a time.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use deputy_local::Node;
use rustix::process::{Signal, kill_process};

use crate::harness::{DEPUTY, TestCluster, bash, eventually, list, succeed};
use crate::jobs::{Job, evict_job, job, on_another_machine};
use crate::loss::{cluster_with, without_store};

/// Until this is dropped no tree's time begins to count, since the servers lack a client's credentials.
pub(crate) struct NoRemovals([PathBuf; 2]);

impl NoRemovals {
    pub(crate) fn begin(cluster: &TestCluster) -> NoRemovals {
        let paths = [cluster.description().client_credentials(), cluster.scratch().join("client.pem")];
        fs::rename(&paths[0], &paths[1]).unwrap();
        NoRemovals(paths)
    }
}

impl Drop for NoRemovals {
    fn drop(&mut self) {
        fs::rename(&self.0[1], &self.0[0]).unwrap();
    }
}

/// Returns once the one shard's leader has been through all trees that were due when this was called.
pub(crate) fn await_removals(cluster: &TestCluster) {
    // The second is made in a later round than the first is removed in.
    for _ in 0..2 {
        on_another_machine(cluster, r#""$0" run mnt0/last --keep 0s -- true"#);
        eventually("the last tree has gone", || {
            list(&cluster.mount(1)).iter().all(|it| it != "last" && !it.starts_with(".deputy-expired"))
        });
    }
}

/// `keep DIR TIME [OPTION...]` runs a job that fills DIR. Returns all that `script` says.
fn with_kept_trees(cluster: &TestCluster, script: &str) -> String {
    let keep =
        r#"keep() { "$0" run $1 --keep "${@:2}" -- sh -c 'mkdir -p d/e; cd d; seq 100 | xargs touch'; }"#;
    let respite = NoRemovals::begin(cluster);
    let said = on_another_machine(cluster, &format!("exec 2>&1; cd mnt0; {keep}\n{script}"));
    drop(respite);
    await_removals(cluster);
    said
}

fn start_kept(cluster: &TestCluster, name: &str, script: &str) -> Job {
    let mut run = Command::new(DEPUTY);
    run.arg("run").arg(cluster.mount(0).join(name));
    let mut job = Job::start(run.args([
        "--keep",
        "0s",
        "--",
        "sh",
        "-ec",
        &format!("touch f; sync f; echo; {script}"),
    ]));
    job.line();
    job
}

#[test]
fn a_kept_tree_is_removed_in_its_time_unless_it_is_claimed_again_or_renamed() {
    let cluster = cluster_with("mkdir old; touch old/f");
    let script = r#"
        keep old 0s 2>&1 | grep -c 'only for a directory that is missing, empty or kept' || :
        keep later 1h
        keep claimed 0s; "$0" run claimed --keep none -- true
        keep partly 0s; "$0" run partly/d -- true 2>&1 | grep -c 'cancels the --keep'
        keep above/job 0s; "$0" run above -- true 2>&1 | grep -c 'cancels the --keep'
        keep renamed 0s; mv renamed away; mv away renamed
        keep gone 0s; ln gone/d/1 linked"#;
    assert_eq!(with_kept_trees(&cluster, script), "1\n1\n1\n");
    assert_eq!(list(&cluster.mount(1)), ["above", "claimed", "later", "linked", "old", "partly", "renamed"]);
    assert_eq!(list(&cluster.mount(1).join("above")), ["job"]);
    succeed(&mut cluster.command("fsck"));
}

/// The job has found its directory by the time that its daemon reads the credentials, and a FIFO holds it up there.
#[test]
#[should_panic(expected = "known issue: the job did not start")]
fn a_job_starts_though_its_directory_expires_just_then() {
    let cluster = cluster_with("true");
    let respite = NoRemovals::begin(&cluster);
    bash(&cluster.mount(0), &format!("{DEPUTY} run job --keep 0s -- touch old"));
    let credentials = cluster.description().credentials_dir();
    let secret = fs::read(credentials.join("mount-0.pem")).unwrap();
    bash(&credentials, "mv mount-0.pem aside; mkfifo -m 600 mount-0.pem");

    let mut second = Job::start(&mut job(&cluster.mount(0).join("job"), "touch new"));
    let mut fifo = File::options().write(true).open(credentials.join("mount-0.pem")).unwrap();
    bash(&credentials, "mv aside mount-0.pem");
    drop(respite);
    eventually("the tree has gone", || list(&cluster.mount(1)).is_empty());
    fifo.write_all(&secret).unwrap();
    drop(fifo);

    let (status, said) = second.end();
    assert!(!said.contains("No such file or directory"), "known issue: the job did not start: {said}");
    assert_eq!((status, list(&cluster.mount(1).join("job"))), (Some(0), vec!["new".into()]), "{said}");
}

/// A run that dies before its claim leaves an empty directory.
#[test]
fn a_kept_job_can_be_run_again_and_its_last_time_counts() {
    let cluster = cluster_with("mkdir empty");
    let script = "
        keep again 0s; keep again 0s; keep again 0s --force
        keep sooner 1h; keep sooner 0s
        keep later 0s; keep later 1h
        keep empty 0s";
    assert_eq!(with_kept_trees(&cluster, script), "");
    assert_eq!(list(&cluster.mount(1)), ["later"]);
}

#[test]
fn a_second_step_leaves_its_tree_kept_for_as_long_as_before() {
    let cluster = cluster_with("true");
    let script = r#"
        keep short 0s; keep long 1h
        for dir in short long; do "$0" run $dir -- rm d/1; done"#;
    assert_eq!(with_kept_trees(&cluster, script), "");
    assert_eq!(list(&cluster.mount(1)), ["long"]);
}

#[test]
fn a_users_kept_directory_is_made_as_that_users_and_no_mount_point_can_be_kept() {
    let cluster = cluster_with("mkdir bound");
    let script = r#"
        chmod 755 ..; mount --mkdir --bind bound ../place
        keep ../place 0s 2>&1 | grep -c 'is no mount point' || :
        setpriv --bounding-set -chown "$0" run job --user 4321 --keep 0s -- stat -c %u ."#;
    assert_eq!(with_kept_trees(&cluster, script), "1\n4321\n");
    assert_eq!(list(&cluster.mount(1)), ["bound"]);
}

#[test]
fn a_kept_tree_is_removed_after_its_dead_jobs_eviction_and_not_while_its_job_runs() {
    let cluster = cluster_with("true");
    let mut alive = start_kept(&cluster, "alive", "read _; touch g; sync g; echo; read _");
    let dead = start_kept(&cluster, "dead", "read _");
    kill_process(dead.daemon(), Signal::KILL).unwrap();
    let respite = NoRemovals::begin(&cluster);
    ["alive", "dead"].iter().for_each(|name| evict_job(&cluster, &cluster.mount(0).join(name)));
    alive.go_on();
    alive.line();
    drop(respite);
    await_removals(&cluster);
    eventually("the dead job's claim has run out, and its tree alone has gone", || {
        list(&cluster.mount(1)) == ["alive"]
    });
    alive.go_on();
    assert_eq!(alive.end().0, Some(0));
    eventually("the other has gone too", || list(&cluster.mount(1)).is_empty());
}

/// Without credentials, a server says so as soon as it would look at a tree.
#[test]
fn no_server_takes_a_running_job_with_a_named_certificate_for_gone() {
    let cluster = cluster_with("true");
    let _respite = NoRemovals::begin(&cluster);
    let mut job = start_kept(&cluster, "job", "read _");
    assert!(succeed(&mut cluster.command("who /job")).contains("certificate mount-0"));
    let has_tried =
        || cluster.servers().into_iter().any(|it| cluster.log(it).contains("cannot remove a job's tree"));
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(!has_tried());
    job.go_on();
    assert_eq!(job.end(), (Some(0), String::new()));
    eventually("a server tries once the job has gone", has_tried);
}

#[test]
fn a_claim_on_a_directory_that_was_moved_into_a_kept_tree_cancels_its_removal() {
    let cluster = cluster_with("mkdir moved");
    let script = r#"keep kept 0s; mv moved kept; "$0" run kept/moved -- touch f; keep gone 0s"#;
    assert!(with_kept_trees(&cluster, script).contains("cancels the --keep"));
    assert_eq!(list(&cluster.mount(1)), ["kept"]);
    assert!(cluster.mount(1).join("kept/moved/f").exists());
}

#[test]
fn the_removal_of_a_kept_tree_stops_when_that_is_renamed() {
    let cluster = cluster_with("true");
    let respite = NoRemovals::begin(&cluster);
    on_another_machine(&cluster, r#""$0" run mnt0/job --keep 0s -- mkdir d"#);
    let mut writer = without_store(&cluster, || {
        // The removal has to wait for this, as does the writer on a mount that is synchronous.
        let mut shell = Command::new("sh");
        let writer =
            shell.args(["-c", "echo data >job/d/unsaved"]).current_dir(cluster.mount(1)).spawn().unwrap();
        eventually("it is written", || cluster.metric(Node::Mount(1), "deputy_mount_unsaved_bytes") > 0.0);
        drop(respite);
        eventually("the removal has begun", || !cluster.mount(0).join("job").exists());
        bash(&cluster.mount(0), "mv .deputy-expired-* rescued");
        writer
    });
    writer.wait().unwrap();
    await_removals(&cluster);
    assert_eq!(list(&cluster.mount(0)), ["rescued"]);
    assert_eq!(list(&cluster.mount(0).join("rescued")), ["d"]);
}

#[test]
fn roots_keep_for_another_user_empties_only_that_users_directories() {
    let cluster = cluster_with("mkdir -p mine/roots; touch mine/f mine/roots/f; chown 4321 mine");
    let script = r#"
        chmod 755 ..; keep job 0s --user 4321; "$0" run job -- true; mv mine job
        touch .deputy-left-$(stat -c %i job)"#;
    assert_eq!(with_kept_trees(&cluster, script), "");
    assert_eq!(
        bash(&cluster.mount(1), "cd .deputy-left-*-*; find | sort | xargs"),
        ". ./mine ./mine/roots ./mine/roots/f\n"
    );
}

#[test]
fn a_users_keep_spares_what_that_user_has_mounted_read_only() {
    let cluster = cluster_with(
        "mkdir -p mine/{project/sub/fixed,plain}; touch mine/project/sub/fixed/f; chown -R 4321 mine",
    );
    let script = r#"
        chmod 755 ..; keep job 0s --user 4321; mount --bind -o ro mine/project/sub/fixed{,}
        rename() { python3 -c '
import ctypes, errno, os, sys
libc = ctypes.CDLL(None, use_errno=True)
os.setgid(4321); os.setuid(4321); exec(os.getenv("FIRST", ""))
old, new, how = map(os.fsencode, sys.argv[1:])
failed = libc.renameat2(-100, old, -100, new, int(how))
print(errno.errorcode[ctypes.get_errno()] if failed else "ok")' "$@"; }
        rename mine/project job/project 0; rename mine/project/sub job/d/e/sub 0
        rename mine/project job/d 2; rename job/d mine/project 2
        # Its table of mounts has only what is below its root.
        FIRST='assert libc.unshare(0x10000000) == 0; os.chroot("mine/plain")' rename mine/project job/project 0
        rename mine/project mine/plain/project 0; rename mine/plain job/plain 0
        rename mine/plain/project mine/project 0; rename mine/plain job/plain 0"#;
    assert_eq!(
        with_kept_trees(&cluster, script).replace('\n', " "),
        "EXDEV EXDEV EXDEV EXDEV EXDEV ok EXDEV ok ok "
    );
    assert_eq!(bash(&cluster.mount(1), "ls; find -type f"), "mine\n./mine/project/sub/fixed/f\n");
}

#[test]
fn a_tree_is_removed_though_its_name_for_that_is_taken() {
    let cluster = cluster_with("mkdir -p kept sealed/x sealed/y; touch sealed/{x,y}/f");
    let script = r#"
        aside() { echo .deputy-expired-$(stat -c %i $1); }
        keep kept/job 0s; mkdir kept/$(aside kept/job)
        cd sealed; x=$(aside x) y=$(aside y); mv x $y; mv y $x
        for tree in $x $y; do "$0" seal $tree; done
        for tree in $x $y; do "$0" remove $tree; done"#;
    assert_eq!(with_kept_trees(&cluster, script), "");
    eventually("only what had the name is left", || list(&cluster.mount(1).join("kept")).len() == 1);
    assert_eq!(bash(&cluster.mount(1), "find kept sealed -mindepth 1 -printf '%d'"), "1");
}

#[test]
fn a_kept_tree_is_removed_with_a_sealed_one_that_was_moved_into_it() {
    let cluster = cluster_with("mkdir -p tools/gcc/bin; touch tools/gcc/bin/cc");
    assert_eq!(with_kept_trees(&cluster, r#""$0" seal tools/gcc; keep trash 0s; mv tools trash"#), "");
    eventually("all has gone", || list(&cluster.mount(1)).is_empty());
}

#[test]
fn a_tree_whose_removal_waits_holds_up_no_other() {
    let cluster = cluster_with("mkdir first second");
    let respite = NoRemovals::begin(&cluster);
    on_another_machine(
        &cluster,
        r#"for dir in first second; do "$0" run mnt0/$dir/job --keep 0s -- mkdir d; done"#,
    );
    let mut writer = without_store(&cluster, || {
        let mut shell = Command::new("sh");
        shell.args(["-c", "echo data >first/job/d/unsaved"]).current_dir(cluster.mount(1));
        let writer = shell.spawn().unwrap();
        eventually("it is written", || cluster.metric(Node::Mount(1), "deputy_mount_unsaved_bytes") > 0.0);
        drop(respite);
        eventually("the first removal has begun", || !cluster.mount(0).join("first/job").exists());
        eventually("the second has ended", || list(&cluster.mount(0).join("second")).is_empty());
        assert_eq!(list(&cluster.mount(0).join("first")).len(), 1);
        writer
    });
    writer.wait().unwrap();
}
