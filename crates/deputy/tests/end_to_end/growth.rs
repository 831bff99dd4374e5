//! `deputy add-shards`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use deputy_local::Node::{Mount, Server};
use deputy_proto::Ino;

use crate::harness::{
    DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, fail, list, succeed, syncfs, under_load,
};
use crate::shards::inode;

fn shards(cluster: &TestCluster) -> usize {
    cluster.status()["shards"].as_array().unwrap().len()
}

/// One mount makes the directory and the other writes its name to a file there. Returns that file's shard.
fn do_job(cluster: &TestCluster, name: &str) -> u16 {
    fs::create_dir(cluster.mount(0).join(name)).unwrap();
    let file = cluster.mount(1).join(name).join("file");
    fs::write(&file, name).unwrap();
    Ino(inode(&file)).origin().0
}

/// Saves jobs until each of so many `shards` has one.
fn use_every_shard(cluster: &TestCluster, prefix: &str, shards: usize) {
    let (mut used, mut numbers) = (BTreeSet::new(), 0..);
    eventually("every shard has a job", || {
        used.insert(do_job(cluster, &format!("{prefix}{}", numbers.next().unwrap())));
        used.len() == shards
    });
    (0..2).for_each(|mount| syncfs(&cluster.mount(mount)).unwrap());
}

fn check_jobs(cluster: &TestCluster) {
    for name in list(&cluster.mount(0)) {
        assert_eq!(fs::read_to_string(cluster.mount(0).join(&name).join("file")).unwrap(), name);
    }
    succeed(&mut cluster.command("fsck"));
}

/// A server answers before it has measured its room, and an election may come at any time. Either only has the command refused.
fn grow_to(cluster: &TestCluster, total: usize) {
    let mut command = cluster.command(&format!("add-shards --up-to {total}"));
    eventually("the shards are added", || command.status().unwrap().success());
    assert_eq!(shards(cluster), total);
}

fn kill_everything(cluster: &TestCluster) {
    cluster.kill(&[cluster.servers(), vec![Mount(0), Mount(1)]].concat());
}

#[test]
fn running_mounts_use_added_shards_and_so_does_a_restarted_cluster_with_its_old_description() {
    let cluster =
        TestCluster::up_with_short_logs(&format!("--mounts 2 --servers 4 --shards 1 {NO_TIMEOUTS}"));
    let (description, jobs) = (cluster.description(), AtomicUsize::new(0));
    let job = |_| _ = do_job(&cluster, &format!("load{}", jobs.fetch_add(1, Relaxed)));
    under_load(1, job, || [3, 5].into_iter().for_each(|total| grow_to(&cluster, total)));
    use_every_shard(&cluster, "job", 5);
    let names = list(&cluster.mount(0));

    eventually("every replica has caught up", || cluster.status()["healthy"] == true);
    succeed(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
    bash(&cluster.layout.disk(3), "rm -r ./*");
    cluster.revive();
    assert_eq!((list(&cluster.mount(0)), shards(&cluster), cluster.description()), (names, 5, description));
    check_jobs(&cluster);
}

#[test]
fn an_addition_is_finished_by_the_cluster_after_its_command_and_every_server_were_killed() {
    let cluster = TestCluster::up("--mounts 2 --shards 2");
    let mut command = cluster.command("add-shards 2");
    command.stdout(Stdio::null());
    let mut running = command.spawn().unwrap();
    eventually("servers have heard of them", || {
        if running.try_wait().unwrap().is_some_and(|status| !status.success()) {
            running = command.spawn().unwrap();
        }
        shards(&cluster) > 2
    });
    running.kill().and(running.wait()).unwrap();
    kill_everything(&cluster);
    cluster.revive();
    use_every_shard(&cluster, "job", 4);
    grow_to(&cluster, 4);
    check_jobs(&cluster);
}

#[test]
fn jobs_on_added_shards_run_with_their_quotas_and_expire() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    grow_to(&cluster, 3);
    let parent = (0..).map(|number| format!("parent{number}")).find(|it| do_job(&cluster, it) > 0).unwrap();
    let work = "mkdir d; cd d; seq 5000 | LC_ALL=C xargs touch 2>&1 | grep -o quota | uniq";
    let script = format!(r#""$0" run mnt1/{parent}/job --files 100 --keep 1s -- sh -c '{work}'"#);
    assert_eq!(crate::jobs::on_another_machine(&cluster, &script), "quota\n");
    eventually("the job's tree has gone", || list(&cluster.mount(0).join(&parent)) == ["file"]);
    check_jobs(&cluster);
}

#[test]
fn shards_that_are_added_while_a_server_is_being_removed_are_moved_off_it_too() {
    let cluster = TestCluster::up(&format!("--mounts 2 --servers 3 --shards 3 --replicas 1 {NO_TIMEOUTS}"));
    let leads_any = || cluster.status()["shards"].as_array().unwrap().iter().any(|it| it["leader"] == 2);
    eventually("it has a shard", || cluster.status()["healthy"] == true && leads_any());
    // With this full, the command stands still at its first line of progress, after it has ordered the moves.
    let (mut progress, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b" ").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut removal = cluster.command("remove-server 2").stderr(OwnedFd::from(full)).spawn().unwrap();
    eventually("its first shards have moved", || !leads_any());
    grow_to(&cluster, 6);
    use_every_shard(&cluster, "job", 6);
    eventually("it has an added shard", leads_any);

    io::copy(&mut progress, &mut io::stderr()).unwrap();
    assert!(removal.wait().unwrap().success());
    cluster.kill(&[Server(2)]);
    succeed(&mut cluster.command("fsck"));
    check_jobs(&cluster);
}

#[test]
fn no_shard_is_added_past_the_limit_or_while_one_has_no_leader() {
    let cluster = TestCluster::up("--mounts 0 --servers 3 --shards 2");
    let says = |words, complaint| {
        eventually(complaint, || fail(&mut cluster.command(words)).contains(complaint));
    };
    says("add-shards 0", "invalid value");
    says("add-shards 1023", "at most 1024 shards");
    cluster.kill(&[Server(2)]);
    says("add-shards 1", "only 2 answer");
    cluster.kill(&[Server(1)]);
    says("add-shards 1", "not during an override");
    cluster.revive();
    assert_eq!(shards(&cluster), 2);
}

#[test]
fn after_disks_from_before_an_addition_are_restored_an_override_goes_on_and_reuses_no_number() {
    let cluster = TestCluster::up("--mounts 2 --servers 3 --shards 1");
    let numbers = || {
        BTreeSet::from_iter(
            list(&cluster.mount(0)).iter().map(|it| inode(&cluster.mount(0).join(it).join("file"))),
        )
    };
    use_every_shard(&cluster, "kept", 1);
    let kept = numbers();
    kill_everything(&cluster);
    bash(cluster.layout.root(), "mkdir backup; cp -a server-? backup");
    cluster.revive();
    grow_to(&cluster, 2);
    use_every_shard(&cluster, "lost", 2);
    let used = numbers();

    kill_everything(&cluster);
    bash(cluster.layout.root(), "rm -r server-?; mv backup/* .");
    let complaint = fail(&mut cluster.up_command());
    assert!(complaint.contains("no voter holds it"), "{complaint}");
    eventually("each server has read the marks", || {
        let status = cluster.status();
        status["shards"][1]["replicas"]
            .as_array()
            .is_some_and(|all| all.len() == 3 && all.iter().all(|it| it["waiting"] == "unformed"))
    });
    assert!(fail(&mut cluster.command("override")).contains("It would go on empty"));
    succeed(&mut cluster.command("override --accept-data-loss"));
    cluster.revive();
    assert_eq!(numbers(), kept);
    use_every_shard(&cluster, "new", 2);
    assert_eq!(&numbers() & &used, kept);
    check_jobs(&cluster);
}

/// An override takes eight shards at a time. No disk is restored, so nothing may be lost.
#[test]
fn one_override_revives_more_shards_than_it_takes_at_once() {
    const SHARDS: usize = 10;
    let cluster = TestCluster::up(&format!("--mounts 2 --servers 3 --shards {SHARDS}"));
    use_every_shard(&cluster, "job", SHARDS);
    let names = list(&cluster.mount(0));
    cluster.await_replication();
    eventually("every server has its vote", || cluster.status()["healthy"] == true);
    kill_everything(&cluster);
    [1, 2].into_iter().for_each(|id| cluster.start_server(id, ""));
    let counts = |said: &str, verb| -> [usize; SHARDS] {
        std::array::from_fn(|shard| said.matches(&format!("Shard {shard} {verb} go on with")).count())
    };
    eventually("every shard waits", || {
        counts(&fail(&mut cluster.command("override --stopped 0")), "would") == [1; SHARDS]
    });

    let said = succeed(&mut cluster.command("override --stopped 0 --accept-data-loss"));
    assert_eq!(counts(&said, "will"), [1; SHARDS], "{said}");
    eventually("every shard serves without server 0", || cluster.status()["available"] == true);
    cluster.revive();
    eventually("server 0 has caught up", || cluster.status()["healthy"] == true);
    assert_eq!(list(&cluster.mount(0)), names);
    check_jobs(&cluster);
}
