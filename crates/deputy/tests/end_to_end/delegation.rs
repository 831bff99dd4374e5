//! A mount answers by itself under its rights, and fails loudly when they are taken from it.

use std::fs::{self, File};
use std::thread::{self, sleep};
use std::time::Duration;

use deputy_local::Node;
use rustix::io::Errno;

use crate::harness::{TestCluster, accept_loss, bash, eventually, fsync, list, slowdown, syncfs};
use crate::tree::Tree;

#[test]
fn a_create_needs_no_server_and_its_loss_is_loud() {
    lose_a_create(|cluster| {
        cluster.kill(&cluster.servers());
        cluster.revive();
    });
}

#[test]
fn a_create_is_not_left_in_the_socket_of_a_paused_server() {
    lose_a_create(|cluster| cluster.resume(&cluster.servers()));
}

fn lose_a_create(bring_servers_back: fn(&TestCluster)) {
    // The creates need the lease to last.
    let cluster = TestCluster::up("--mounts 2 --recall-timeout 15s");
    let (ours, theirs) = (cluster.mount(0).join("job"), cluster.mount(1).join("job"));
    fs::create_dir(&ours).unwrap();
    fs::write(ours.join("saved"), "saved").unwrap();
    syncfs(&ours).unwrap();

    // If this create needed a server, it would never return.
    cluster.pause(&cluster.servers());
    File::create(ours.join("empty")).unwrap();
    fs::write(ours.join("lost"), "lost").unwrap();
    assert_eq!(list(&ours), ["empty", "lost", "saved"]);

    // Long enough for the mount to send the creates, if it were going to. Contents would wait for 3 s.
    sleep(Duration::from_millis(3500));
    cluster.pause(&[Node::Mount(0)]);
    bring_servers_back(&cluster);
    assert_eq!(list(&theirs), ["saved"]);

    cluster.resume(&[Node::Mount(0)]);
    assert_eq!(Errno::from_io_error(&fsync(&ours).unwrap_err()), Some(Errno::IO));
    assert_eq!(Errno::from_io_error(&syncfs(&ours).unwrap_err()), Some(Errno::IO));
    assert_eq!(list(&ours), ["saved"]);
    eventually("the log names what was lost", || cluster.log(Node::Mount(0)).contains("job/lost"));

    accept_loss(&cluster.mount(0));
    fs::write(ours.join("later"), "later").unwrap();
    syncfs(&ours).unwrap();
    assert_eq!(list(&theirs), ["later", "saved"]);
    assert_eq!(fs::read_to_string(theirs.join("later")).unwrap(), "later");
}

#[test]
fn a_pause_of_all_servers_longer_than_every_timeout_evicts_nobody() {
    let cluster = TestCluster::up("--mounts 2 --recall-timeout 3s --reconnect-window 4s");
    let job = cluster.mount(0).join("job");
    fs::create_dir(&job).unwrap();
    File::create(job.join("before")).unwrap();
    syncfs(&job).unwrap();

    cluster.pause(&cluster.servers());
    thread::scope(|scope| {
        // If the lease has run out by now, this waits for the servers.
        scope.spawn(|| fs::write(job.join("during"), "during").unwrap());
        sleep(2 * cluster.description().reconnect_window);
        cluster.resume(&cluster.servers());
    });

    assert_eq!(fs::read_to_string(cluster.mount(1).join("job/during")).unwrap(), "during");
    syncfs(&job).unwrap();
}

/// Servers that wake may find a flowing stream's create in their sockets. Both outcomes are right; a mix is not.
#[test]
fn a_create_that_reached_paused_servers_is_either_saved_quietly_or_lost_loudly() {
    // The creates need the lease to last.
    let cluster = TestCluster::up("--mounts 2 --recall-timeout 15s");
    // A stream that flows sends its batch at the next renewal.
    let renewal = cluster.description().recall_timeout / 5;
    for (name, time_to_send, is_flowing) in [
        ("hasty", Duration::ZERO, false),
        ("leisurely", Duration::from_secs(1), false),
        ("busy", renewal, true),
    ] {
        let (ours, theirs) = (cluster.mount(0).join(name), cluster.mount(1).join(name));
        fs::create_dir(&ours).unwrap();
        syncfs(&ours).unwrap();
        if is_flowing {
            let before = cluster.changes();
            File::create(cluster.mount(0).join("earlier")).unwrap();
            eventually("the stream flows", || cluster.changes() > before);
        }

        cluster.pause(&cluster.servers());
        File::create(ours.join("file")).unwrap();
        sleep(time_to_send);
        cluster.pause(&[Node::Mount(0)]);
        cluster.resume(&cluster.servers());
        let seen = list(&theirs);

        cluster.resume(&[Node::Mount(0)]);
        let is_saved = seen == ["file"];
        assert_eq!((fsync(&ours).is_ok(), syncfs(&ours).is_ok()), (is_saved, is_saved), "{name}");
        assert_eq!((list(&ours), list(&theirs)), (seen.clone(), seen));
        accept_loss(&cluster.mount(0));
    }
    assert_eq!(cluster.led_status()["shards"][0]["evictions"], 3);
}

#[test]
fn a_whole_job_waits_for_only_a_handful_of_round_trips() {
    let cluster = TestCluster::up("");
    let mount = cluster.mount(0);
    // Each file takes dozens of the kernel's requests, and an emulated machine answers only about a thousand a second.
    Tree::new("job", if slowdown().is_some() { 1000 } else { 10_000 }).unpack_in(&mount);
    syncfs(&mount).unwrap();
    bash(&mount, "for n in {1..1000}; do [[ ! -e job/missing$n ]]; done; rm -r job; sync -f .");
    let waits = cluster.metric(Node::Mount(0), "deputy_mount_blocking_round_trips_total");
    assert!(waits <= 20.0, "{waits} round trips");
}
