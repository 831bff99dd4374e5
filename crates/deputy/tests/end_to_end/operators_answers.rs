//! An operator's command that exits with 0 has told all, and has changed only what it was asked to.

use std::process::Stdio;
use std::thread;
use std::time::Duration;

use deputy_admin::Admin;
use deputy_proto::{ServerId, ShardId};
use serde_json::Value;

use crate::harness::{TestCluster, eventually, succeed};
use crate::workspaces::on_the_worker;

const LONG_TIMEOUT: &str = "--recall-timeout 10m";

fn jobs(cluster: &TestCluster, options: &str) -> Vec<Value> {
    serde_json::from_str(&succeed(&mut cluster.command(&format!("jobs --json {options}")))).unwrap()
}

#[test]
fn a_listing_whose_first_question_nobody_answers_has_the_jobs_of_added_shards() {
    let cluster = TestCluster::up(&format!("--mounts 1 --shards 1 {LONG_TIMEOUT}"));
    succeed(&mut cluster.command("add-shards --up-to 8"));
    let script = "for n in {0..5}; do deputy job start mnt0/$n; deputy job exec mnt0/$n -- sh -c 'touch f; sync f'; done";
    on_the_worker(&cluster, script);
    let all = Admin::new(&cluster.description()).unwrap().jobs().unwrap();
    assert!(all.len() == 6 && all.iter().any(|job| job.shard != ShardId(0)));

    cluster.pause(&cluster.servers());
    let listing = cluster.command("jobs --json").stdout(Stdio::piped()).spawn().unwrap();
    // A server is given 3 s.
    thread::sleep(Duration::from_secs(4));
    cluster.resume(&cluster.servers());
    let listing = listing.wait_with_output().unwrap();
    let listed = serde_json::from_slice::<Vec<Value>>(&listing.stdout).ok().map(|jobs| jobs.len());
    assert_eq!(listed, listing.status.success().then_some(6));
    on_the_worker(&cluster, "for n in {0..5}; do deputy job finish mnt0/$n; done");
}

#[test]
fn an_idle_job_is_not_dead_between_two_renewals() {
    let cluster = TestCluster::up(&format!("--mounts 1 --shards 1 {LONG_TIMEOUT}"));
    on_the_worker(&cluster, "deputy job start mnt0/job");
    let mut admin = Admin::new(&cluster.description()).unwrap();
    eventually("it has been silent for long", || {
        admin.sessions(ShardId(0)).unwrap().iter().all(|it| it.silent_for > Duration::from_secs(10))
    });
    assert_eq!(Vec::from_iter(jobs(&cluster, "").iter().map(|job| job["dead"].as_bool())), [Some(false)]);
    on_the_worker(&cluster, "deputy job finish mnt0/job");
}

#[test]
fn brackets_in_the_name_of_a_jobs_directory_name_no_worker() {
    let cluster = TestCluster::up("--mounts 0 --shards 1");
    let script = r#"
        export DEPUTY_CLUSTER=$PWD/cluster.toml
        mkdir farm; touch farm.log; deputy mount farm --cache-size 0 2>farm.log &
        trap 'kill $!; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $!; sleep 0.05; done
        deputy job start 'farm/test (w4)'
        deputy jobs --json | grep -c "\"worker\":\"$(uname -n)\"" || :
        deputy jobs --json --worker w4; status deputy evict --worker w4 --end-claims
        status deputy job finish 'farm/test (w4)'"#;
    assert_eq!(on_the_worker(&cluster, script), "1\n[]\n1\n0\n");
}

#[test]
fn a_replacement_keeps_what_is_edited_in_the_description_meanwhile() {
    let cluster = TestCluster::up("--mounts 0 --shards 1");
    let replacement = cluster.announce("replace-server 2", 3);
    let mut edited = cluster.description();
    edited.recall_timeout *= 2;
    let newcomer = edited.servers.iter_mut().find(|it| it.id == ServerId(3)).unwrap();
    newcomer.listen = Some(newcomer.address.clone());
    edited.save(&cluster.layout.cluster_file()).unwrap();
    cluster.start_server(3, "");
    replacement.finish();
    edited.servers.retain(|it| it.id != ServerId(2));
    assert_eq!(cluster.description(), edited);
}
