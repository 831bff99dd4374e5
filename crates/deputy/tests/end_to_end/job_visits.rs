//! A job's changes on another Deputy mount, by the commands for trees and by the rarer calls.

use std::process::Command;

use deputy_local::Node;

use crate::harness::{DEPUTY, TestCluster, bash, succeed};
use crate::jobs::{Job, LOST, job};
use crate::others_work;

const SETUP: &str = "mkdir old empty; echo 1 >old/a; echo 2 >old/b; tar -cf old.tar old; sync -f .";
const NAMELESS: &str = r#"python3 -c "import os; os.open('.', os.O_TMPFILE | os.O_WRONLY)""#;
/// Each change, and a test that it has been made.
const CHANGES: [[&str; 2]; 5] = [
    [r#""$0" unpack old.tar empty"#, "[[ $(<empty/old/b) == 2 ]]"],
    [r#""$0" clone old new"#, "[[ $(<new/b) == 2 ]]"],
    [r#""$0" remove old"#, "[[ ! -e old ]]"],
    [r#""$0" quota empty --files 77"#, "[[ $(stat -fc %c empty) == 77 ]]"],
    [
        r#"/usr/bin/python3 -c "import ctypes; assert not ctypes.CDLL(None).renameat2(-100, b'old/a', -100, b'old/b', 2)""#,
        "[[ $(<old/a) == 2 ]]",
    ],
];

/// Its first mount sends no change unless something waits for it.
fn cluster() -> TestCluster {
    let cluster = others_work::cluster();
    bash(&cluster.mount(0), SETUP);
    cluster
}

/// The status of a job that runs `script` on the first mount, which then dies.
fn status_after_a_crash(script: &str) -> Option<i32> {
    let cluster = cluster();
    let script = format!("cd {:?}; {script} >/dev/null; echo; read", cluster.mount(0));
    let mut job = Job::start(&mut job(&cluster.mount(1).join("job"), &script));
    job.line();
    cluster.kill(&[Node::Mount(0)]);
    job.go_on();
    job.end().0
}

#[test]
fn a_job_fails_if_another_mount_dies_on_which_it_has_used_a_command_for_trees_or_a_rare_call() {
    for script in CHANGES.map(|[change, _]| change).into_iter().chain([NAMELESS]) {
        assert_eq!(status_after_a_crash(script), LOST, "{script}");
    }
}

#[test]
fn a_job_does_not_fail_with_another_mount_on_which_it_has_only_listed_quotas() {
    assert_eq!(status_after_a_crash(r#""$0" quota ."#), Some(0));
}

/// No mount leaves a note for a job from a setuid launcher.
#[test]
fn the_commands_for_trees_and_exchanges_are_saved_at_once_for_a_job_that_can_have_no_note() {
    for [change, is_made] in CHANGES {
        let cluster = cluster();
        let mut launcher = Command::new("setpriv");
        launcher.args(["--ruid", "4321", DEPUTY, "run"]).arg(cluster.mount(1).join("job"));
        succeed(launcher.args(["--", "sh", "-pec", &format!("cd {:?}; {change}", cluster.mount(0)), DEPUTY]));
        cluster.kill(&[Node::Mount(0)]);
        bash(&cluster.mount(1), is_made);
    }
}
