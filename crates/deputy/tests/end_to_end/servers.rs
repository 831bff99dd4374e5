//! Server processes that are attacked, stopped and replaced while a mount works.

use std::fs;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use deputy_admin::Admin;
use deputy_cluster::Cluster;
use deputy_local::{Condition, Node, Signal, reserve_ports};
use deputy_net::{BlockingLink, Credentials, LinkError, Outbox, Purpose, ToClient, ToServer};
use deputy_proto::{Batch, Instant, MAX_REQUEST_BYTES, Reply, Request, Seq, ServerId, ShardId};

use crate::harness::{TestCluster, bash, eventually, fail, succeed, syncfs};
use crate::tree::Tree;

const PATIENCE: Duration = Duration::from_secs(60);

/// Saves one tree after another through the first mount while `trouble` runs. Then checks them from the second.
fn under_load(cluster: &TestCluster, trouble: impl FnOnce() + Send) {
    let (mut trees, mut is_over) = (Vec::new(), false);
    thread::scope(|scope| {
        let trouble = scope.spawn(trouble);
        while !is_over {
            is_over = trouble.is_finished();
            let tree = Tree::new(&format!("tree{}", trees.len()), 100);
            tree.unpack_in(&cluster.mount(0));
            syncfs(&cluster.mount(0)).unwrap();
            trees.push(tree);
        }
    });
    trees.iter().for_each(|tree| tree.check_in(&cluster.mount(1)));
}

pub(crate) fn connect(cluster: &Cluster, server: ServerId) -> BlockingLink {
    let credentials = Credentials::load(&cluster.client_credentials(), cluster.identity()).unwrap();
    let address = cluster.server(server).unwrap().address.to_string();
    BlockingLink::dial(&credentials, server, &address, Purpose::Sessions, PATIENCE).unwrap()
}

/// Opens connections that each leave a frame of the largest size unfinished.
fn hog(cluster: &Cluster, server: ServerId, connections: usize) -> Vec<BlockingLink> {
    let unfinished =
        [&(MAX_REQUEST_BYTES as u32).to_le_bytes(), &vec![1; MAX_REQUEST_BYTES - 1][..]].concat();
    let open = |_| {
        let (mut link, mut outbox) = (connect(cluster, server), Outbox::default());
        outbox.push_framed(&unfinished);
        // The server is free to hang up first.
        _ = link.send_all(outbox);
        link
    };
    (0..connections).map(open).collect()
}

/// Sends batches as fast as they are taken, whatever the credit. They are repeats, so they change nothing.
fn flood(cluster: &Cluster, server: ServerId, megabytes: usize) -> Result<(), LinkError> {
    let mut link = connect(cluster, server);
    let shard = ShardId(0);
    let request = Request::Hello {
        sent: Instant(0),
        resume: None,
        opening: None,
        label: "flood".into(),
        seen: Default::default(),
        in_touch_for: Default::default(),
    };
    link.send(&ToServer { shard, request })?;
    let reply = loop {
        if let ToClient::Reply(_, reply) = link.receive(1024, PATIENCE)? {
            break reply;
        }
    };
    if let Reply::Welcome { .. } = reply {
        let request = Request::Batch(Batch { seq: Seq(0), records: vec![0; 1 << 20].into() });
        (0..megabytes).try_for_each(|_| link.send(&ToServer { shard, request: &request }))?;
    }
    Ok(())
}

#[test]
fn hostile_clients_cost_bounded_memory_and_nothing_else() {
    const HOGGED_BYTES: usize = 1 << 30;
    let cluster = TestCluster::up("--mounts 2 --shards 2 --reconnect-window 1h --no-start");
    let description = cluster.description();
    for id in description.server_ids() {
        let file = cluster.layout.environment_file(Node::Server(id.0));
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "DEPUTY_BUFFER_BYTES=67108864\n").unwrap();
    }
    cluster.revive();

    under_load(&cluster, || {
        thread::scope(|scope| {
            for server in description.server_ids() {
                let (cluster, description) = (&cluster, &description);
                scope.spawn(move || flood(description, server, 300));
                scope.spawn(move || {
                    let _hogs = hog(description, server, HOGGED_BYTES / MAX_REQUEST_BYTES);
                    let metric = |name| cluster.metric(Node::Server(server.0), name);
                    assert!(metric("deputy_server_refusals_total") > 0.0);
                    let resident = metric("process_resident_memory_bytes");
                    assert!(resident < 0.6 * HOGGED_BYTES as f64, "{resident}");
                });
            }
        });
    });
    assert_eq!(cluster.led_status()["shards"][0]["evictions"], 0);
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn servers_are_terminated_and_restarted_one_after_another() {
    let cluster = TestCluster::up("--mounts 2 --shards 3");
    under_load(&cluster, || {
        for server in cluster.servers() {
            cluster.signal(&[server], Signal::TERM, Condition::Dead);
            assert!(cluster.log(server).trim_end().ends_with("stopped"), "{}", cluster.log(server));
            cluster.revive();
        }
    });
}

#[test]
fn a_replacement_with_a_mistyped_address_is_abandoned_and_done_again() {
    let cluster = TestCluster::up("--mounts 2 --shards 3");
    let [wrong, right] = reserve_ports(cluster.layout.root(), 2).unwrap()[..] else { unreachable!() };
    let is_known =
        |id: u32| cluster.status()["servers"].as_array().unwrap().iter().any(|each| each["id"] == id);
    let begin_and_interrupt = |address, new| {
        let mut command = cluster.command(&format!("replace-server 0 --address {address}"));
        let mut child = command.stderr(Stdio::null()).spawn().unwrap();
        eventually("the newcomer is known", || is_known(new));
        child.kill().and_then(|()| child.wait()).unwrap();
    };
    under_load(&cluster, || {
        cluster.kill(&[Node::Server(0)]);
        begin_and_interrupt(wrong, 3);
        succeed(&mut cluster.command("remove-server 3"));
        begin_and_interrupt(right, 4);

        cluster.start_server(4, "");
        succeed(&mut cluster.command(&format!("replace-server 0 --address {right}")));
    });
    assert_eq!(cluster.description().server_ids(), [1, 2, 4].map(ServerId));
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

/// Nobody can tell whether an interrupted command had taken its last step.
#[test]
fn a_replacement_or_removal_that_is_complete_can_be_run_again() {
    let cluster = TestCluster::up("--mounts 0 --shards 1");
    replace(&cluster, 0);
    let address = cluster.description().server(ServerId(3)).unwrap().address.clone();
    succeed(&mut cluster.command(&format!("replace-server 0 --address {address}")));
    succeed(&mut cluster.command("remove-server 0"));

    let unused = reserve_ports(cluster.layout.root(), 1).unwrap()[0];
    assert!(fail(&mut cluster.command(&format!("replace-server 0 --address {unused}"))).contains("has left"));
    assert!(fail(&mut cluster.command("remove-server 4")).contains("there is no server 4"));
    assert_eq!(cluster.description().server_ids(), [1, 2, 3].map(ServerId));
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

fn replace(cluster: &TestCluster, old: u32) {
    cluster.admit(&format!("replace-server {old}"), old + 3);
    cluster.kill(&[Node::Server(old)]);
}

#[test]
fn a_mount_finds_servers_that_were_replaced_and_are_restored_from_a_backup() {
    let cluster = TestCluster::up("--shards 1");
    let root = cluster.layout.root();
    bash(root, "echo saved >mnt0/file; sync -f mnt0");
    cluster.kill(&cluster.servers());
    bash(root, "mkdir backup; cp -a cluster.toml server-? backup");
    cluster.revive();
    for old in 0..3 {
        replace(&cluster, old);
        bash(root, &format!("touch mnt0/{old}; sync -f mnt0"));
    }
    cluster.kill(&cluster.servers());
    bash(root, "rm -r server-?; mv backup/* .");
    succeed(cluster.up_command().arg("--no-wait"));
    eventually("the shard serves", || {
        let _ = cluster.command("override --accept-data-loss").output();
        cluster.status()["shards"][0]["changes"].is_u64()
    });
    let script = "until [[ $(ls mnt0) = file ]]; do sleep 0.1; done";
    succeed(Command::new("timeout").args(["-s", "KILL", "120", "bash", "-c", script]).current_dir(root));
}

#[test]
fn an_override_goes_on_with_the_best_copy_though_the_shard_has_left_its_server() {
    let cluster = TestCluster::up("--servers 5 --shards 4");
    let root = cluster.layout.root();
    // For each server that answers, who it knows to be the members of each shard.
    let views = || {
        let statuses = Admin::new(&cluster.description()).unwrap().cluster_status();
        Vec::from_iter(statuses.answers().map(|server| {
            Vec::from_iter(server.shards.iter().map(|it| it.replica.membership.voters.clone()))
        }))
    };
    for name in ["older", "newer"] {
        bash(root, &format!("for i in {{1..40}}; do mkdir mnt0/{name}$i; sync -f mnt0; done"));
        cluster.await_replication();
        cluster.kill(&cluster.servers());
        bash(root, &format!("mkdir {name}; cp -a server-? {name}"));
        cluster.revive();
    }
    let mut before = Vec::new();
    eventually("every member votes", || {
        before = views().pop().unwrap_or_default();
        before.len() == 4 && before.iter().all(|voters| voters.len() == 3)
    });
    let backed_up = cluster.led_status();
    cluster.admit("add-server", 5);
    let mut after = Vec::new();
    eventually("all know of the moves", || {
        after = views();
        after.len() == 6 && after.iter().all(|view| *view == after[0] && view.iter().all(|it| it.len() == 3))
    });
    let shard = after[0].iter().position(|voters| voters.contains(&ServerId(5))).unwrap();
    let changes = backed_up["shards"][shard]["changes"].as_u64().unwrap();
    let left = *before[shard].iter().find(|it| !after[0][shard].contains(it)).unwrap();

    cluster.kill(&Vec::from_iter(before[shard].iter().map(|it| Node::Server(it.0)).chain([Node::Server(5)])));
    bash(root, "rm -r server-5");
    for &id in &before[shard] {
        let backup = if id == left { "newer" } else { "older" };
        bash(root, &format!("rm -r server-{id}; mv {backup}/server-{id} ."));
    }
    succeed(cluster.up_command().arg("--no-wait"));
    let chosen = format!("Shard {shard} would go on with the copy of server {left}");
    eventually("the copy is named", || {
        let said = cluster.command(&format!("override --shard {shard}")).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains(&chosen)
    });
    let said = succeed(&mut cluster.command(&format!("override --shard {shard} --accept-data-loss")));
    assert!(said.contains(&format!("will go on with the copy of server {left}")), "{said}");
    let mut kept = None;
    eventually("the shard has a leader", || {
        kept = cluster.status()["shards"][shard]["changes"].as_u64();
        kept.is_some()
    });
    assert!(kept >= Some(changes));
}

#[test]
fn an_override_revives_shards_that_lose_a_second_server_during_a_replacement() {
    let cluster = TestCluster::up("--shards 2 --store-lease 10s");
    let root = cluster.layout.root();
    bash(root, "echo saved >mnt0/file; sync -f mnt0");
    cluster.kill(&[Node::Server(2)]);
    eventually("server 2 has lost every vote", || {
        let statuses = Admin::new(&cluster.description()).unwrap().cluster_status();
        let views = statuses.answers().flat_map(|it| &it.shards);
        views.filter(|it| it.replica.membership.voters.len() == 2).count() == 2 * 2
    });
    let replacement = cluster.announce("replace-server 2", 3);
    cluster.kill(&[Node::Server(1)]);
    cluster.start_server(3, "");
    eventually("every shard serves", || {
        let _ = cluster.command("override --stopped 1,2 --accept-data-loss").output();
        cluster.status()["available"] == true
    });
    replacement.finish();
    assert_eq!(bash(root, "echo more >>mnt0/file; sync -f mnt0; cat mnt0/file").trim(), "saved\nmore");
}

#[test]
fn a_mount_that_was_unused_while_all_servers_were_replaced_finds_the_new_ones_in_its_file() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    fs::write(cluster.mount(0).join("file"), "saved").unwrap();
    syncfs(&cluster.mount(0)).unwrap();
    for old in 0..3 {
        replace(&cluster, old);
    }
    let read =
        succeed(Command::new("timeout").args(["-s", "KILL", "60", "cat"]).arg(cluster.mount(1).join("file")));
    assert_eq!(read, "saved");
}
