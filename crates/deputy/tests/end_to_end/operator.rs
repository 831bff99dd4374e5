//! The operator's commands, as docs/OPERATIONS.md and docs/RECOVERY.md give them.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Mutex;

use deputy_local::{Node, mountpoint, reserve_ports};
use rustix::process::Signal;

use crate::harness::{DEPUTY, TestCluster, bash, eventually, fail, succeed, syncfs, under_load};
use crate::tree::Tree;

/// To complain to a full disk is the one way to make it panic.
#[test]
fn a_panic_ends_the_program_without_unwinding() {
    let full = fs::File::create("/dev/full").unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -c 0; exec $0 status --cluster /dev/null/cluster.toml", DEPUTY]);
    assert_eq!(command.stderr(full).status().unwrap().signal(), Some(Signal::ABORT.as_raw()));
}

#[test]
fn status_names_a_dead_server_and_says_what_to_do() {
    let cluster = TestCluster::up("--mounts 0 --shards 3");
    assert!(succeed(&mut cluster.command("status")).contains("is healthy"));

    cluster.kill(&[Node::Server(2)]);
    eventually("every shard has a leader again", || cluster.status()["available"] == true);
    let status = fail(&mut cluster.command("status"));
    let address = cluster.description().servers[2].address.to_string();
    for words in ["DEGRADED", &format!("no answer from server 2 at {address}"), "replace-server", "2(down)"] {
        assert!(status.contains(words), "{status}");
    }

    cluster.kill(&[Node::Server(1)]);
    eventually("the last server stops leading", || cluster.status()["available"] == false);
    cluster.revive();
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn top_finds_the_busy_client_and_its_directory() {
    let cluster = TestCluster::up("--mounts 2 --shards 2");
    let dir = cluster.mount(1).join("farm/busy");
    fs::create_dir_all(&dir).unwrap();
    let churn = |_| {
        fs::write(dir.join("file"), "").unwrap();
        syncfs(&dir).unwrap();
        fs::remove_file(dir.join("file")).unwrap();
    };
    under_load(1, churn, || {
        eventually("top shows them", || {
            let screen = succeed(&mut cluster.command("top --once"));
            screen.contains("│/farm/busy") && screen.contains("│mount-1") && !screen.contains("mount-0")
        });
    });
}

#[test]
fn the_holder_of_a_path_is_found_and_evicted() {
    let cluster = TestCluster::up("--mounts 2 --recall-timeout 3s");
    bash(&cluster.mount(1), "mkdir job; echo saved >job/file; sync -f .");
    let holders = succeed(&mut cluster.command("who /job"));
    assert!(holders.contains("(mount-1), for writing"), "{holders}");
    assert!(fail(&mut cluster.command("who /nowhere")).contains("/nowhere"));

    succeed(&mut cluster.command("evict --label mount-1"));
    assert_eq!(cluster.led_status()["shards"][0]["evictions"], 1);
    assert!(succeed(&mut cluster.command("who /job")).contains("Nobody holds it"));
    assert_eq!(bash(&cluster.mount(1), "cat job/file"), "saved\n");
}

#[test]
fn who_follows_a_directory_that_has_only_just_moved_to_another_shard() {
    let cluster = TestCluster::up("--shards 8");
    let script =
        format!("mkdir -p mnt0/job/tmp; sync -f mnt0; '{DEPUTY}' who /job/tmp --cluster cluster.toml");
    let holders = bash(cluster.layout.root(), &script);
    assert!(holders.contains("(mount-0), for writing") && !holders.contains("on shard 0"), "{holders}");
}

/// Each node gets only the files that the instructions say to copy, in a directory of its own.
#[test]
fn a_cluster_is_put_together_from_its_parts_and_mounted_by_convention() {
    let site = TestCluster::empty();
    let root = site.layout.root();
    let ports = reserve_ports(root, 3).unwrap();
    let mut init = Command::new(DEPUTY);
    init.arg("init").arg(root).args(["--shards", "2", "--store"]).arg(root.join("store"));
    succeed(init.args(ports.iter().map(|address| format!("--server={address}"))));
    assert!(fail(&mut init).contains("exists already"));

    for k in 0..3 {
        let home = format!("machine-{k}");
        bash(root, &format!("mkdir {home}; cp --parents cluster.toml credentials/server-{k}.pem {home}"));
        let mut server = Command::new(DEPUTY);
        server.args(["server", "--form", "--id", &k.to_string(), "--data"]).arg(site.layout.disk(k));
        server.arg("--cluster").arg(root.join(home).join("cluster.toml"));
        site.start(Node::Server(k), server);
    }
    eventually("the cluster is healthy", || site.status()["healthy"] == true);

    bash(root, "mkdir -p worker/credentials sbin; cp cluster.toml worker");
    succeed(site.command("issue").arg(root.join("worker/credentials/client.pem")));
    std::os::unix::fs::symlink(DEPUTY, root.join("sbin/mount.deputy")).unwrap();
    let line = format!(
        "{0}/worker/cluster.toml {0}/mnt deputy _netdev,label=by-fstab,logfile={0}/log/mnt 0 0",
        root.display()
    );
    fs::write(root.join("fstab"), line).unwrap();
    // mount(8) looks for its helpers in /sbin alone, so this runs where /sbin is ours.
    let session = "mkdir mnt; mount --bind sbin /sbin
                   trap 'umount mnt' EXIT
                   ! mount -t deputy -o nonsense worker/cluster.toml mnt 2>&1
                   ! mount -t deputy -o credentials=credentials/admin.pem,logfile=log/mnt cluster.toml mnt 2>&1
                   mount --fstab fstab $PWD/mnt; mount --fstab fstab -a 2>&1; echo written >mnt/file; umount mnt
                   mount -t deputy -o ro,logfile=log/mnt worker/cluster.toml mnt
                   cat mnt/file; ! touch mnt/other 2>&1";
    let printed =
        succeed(Command::new("unshare").args(["--mount", "bash", "-ec", session]).current_dir(root));
    for words in ["--nonsense", "not a client", "mounted already", "written", "Read-only file system"] {
        assert!(printed.contains(words), "{printed}");
    }
    assert!(!mountpoint::is_mounted(&root.join("mnt")).unwrap());
}

#[test]
fn a_dead_server_is_replaced_and_another_added_under_load() {
    let cluster = TestCluster::up_with_short_logs("--mounts 2 --shards 4");
    let trees = Mutex::new(Vec::new());
    let save_a_tree = |_| {
        let mut trees = trees.lock().unwrap();
        let tree = Tree::new(&format!("tree{}", trees.len()), 300);
        tree.unpack_in(&cluster.mount(0));
        syncfs(&cluster.mount(0)).unwrap();
        trees.push(tree);
    };
    under_load(1, save_a_tree, || {
        eventually("the load has begun", || cluster.changes() > 1000);
        cluster.kill(&[Node::Server(0)]);
        cluster.admit("replace-server 0", 3);
        cluster.admit("add-server", 4);
    });

    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    cluster.kill(&[Node::Server(1), Node::Mount(0)]);
    trees.into_inner().unwrap().iter().for_each(|tree| tree.check_in(&cluster.mount(1)));
    cluster.revive();
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn mistakes_are_named() {
    let site = TestCluster::empty();
    for (arguments, culprit) in [
        ("status --cluster nowhere.toml", "nowhere.toml"),
        ("top --interval 400years", "--interval"),
        ("down .", "cluster.toml is missing"),
        ("down nowhere", "nowhere"),
        ("up /dev/null/cluster", "/dev/null/cluster"),
        ("up a --servers 0", "--servers"),
        ("up a --servers 2 --replicas 3", "replicas"),
        ("up a --rtt-us 2000000", "round trip"),
        ("up a --store ftp://host", "--store ftp://host"),
        ("up a --log deputy=loud", "--log deputy=loud"),
        ("init b --server host --store s", "`host` is not an address"),
        ("init b --server host:1,host:1 --store s", "host:1 is used twice"),
        ("init b --server host:1", "--store"),
    ] {
        let complaint = fail(Command::new(DEPUTY).args(arguments.split(' ')).current_dir(site.layout.root()));
        assert!(complaint.contains(culprit), "deputy {arguments}: {complaint}");
    }
}

#[test]
fn every_command_explains_itself_and_completes() {
    let help = succeed(Command::new(DEPUTY).arg("--help"));
    let listed =
        help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let completions = succeed(Command::new(DEPUTY).args(["completions", "bash"]));
    bash("/".as_ref(), &format!("source <('{DEPUTY}' completions bash); complete -p deputy"));
    for command in
        listed.filter(|line| !line.starts_with("   ")).filter_map(|line| line.split_whitespace().next())
    {
        assert!(succeed(Command::new(DEPUTY).args(["help", command])).contains("Usage: deputy"));
        assert!(completions.contains(&format!("deputy,{command})")), "{command}");
    }
}

#[test]
fn status_says_so_while_the_store_takes_no_writes() {
    let cluster = TestCluster::up("--mounts 1 --shards 1");
    let store = cluster.layout.root().join("store");
    // Even root can make no file in such a directory.
    let set = |flag| crate::harness::bash(&store, &format!("find . -type d -exec chattr {flag} {{}} +"));
    set("+i");
    crate::harness::bash(&cluster.mount(0), "touch file; sync -f .");
    let is_told = |_| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        cluster.status()["problems"].to_string().contains("cannot write to the store")
    };
    let was_told = (0..300).any(is_told);
    set("-i");
    assert!(was_told);
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn and_no_longer_once_it_is_back_though_nothing_changes() {
    let cluster = TestCluster::up("--mounts 1 --shards 1");
    let [store, away] = ["store", "away"].map(|name| cluster.layout.root().join(name));
    crate::harness::bash(&cluster.mount(0), "touch first; sync -f .");
    std::fs::rename(&store, &away).unwrap();
    crate::harness::bash(cluster.layout.root(), "touch mnt0/second; umount mnt0");
    // Until each server's next reading of the marks is overdue.
    std::thread::sleep(std::time::Duration::from_secs(13));
    std::fs::rename(&away, &store).unwrap();
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
}

#[test]
fn status_says_so_while_an_idle_clusters_store_has_no_room_for_a_pack() {
    let cluster = TestCluster::empty();
    let store = cluster.layout.root().join("store");
    let small = crate::harness::Cover::new(store.clone(), "size=32m");
    succeed(cluster.up_command().args(["--mounts", "0", "--shards", "1"]));
    bash(&store, "head -c 28M /dev/zero >filler");
    eventually("status is told", || cluster.status()["problems"].to_string().contains("a pack's size"));
    std::fs::remove_file(store.join("filler")).unwrap();
    eventually("the cluster is healthy", || cluster.status()["healthy"] == true);
    drop(small);
}

#[test]
fn init_keeps_the_keys_of_a_cluster_whose_description_has_another_name() {
    let dir = tempfile::tempdir().unwrap();
    let init = format!("{DEPUTY} init . --server 127.0.0.1:1 --store store");
    let issue = format!("{DEPUTY} issue new.pem --cluster cluster.toml");
    bash(
        dir.path(),
        &format!("{init}; mv cluster.toml live.toml; cp -a credentials before; {init}; {issue}"),
    );
    bash(dir.path(), "diff -r credentials before");
    let authority = |file| bash(dir.path(), &format!("tail -n 4 {file}"));
    assert_eq!(authority("credentials/client.pem"), authority("credentials/authority.pem"));
    assert_ne!(authority("new.pem"), authority("credentials/authority.pem"));
}

#[test]
fn status_names_a_shard_with_fewer_replicas_than_the_description_asks_for() {
    let cluster = TestCluster::up("--mounts 0 --servers 2 --replicas 1");
    bash(cluster.layout.root(), "sed -i 's/^replicas = 1/replicas = 2/' cluster.toml");
    eventually("status says so", || fail(&mut cluster.command("status")).contains("has 1 of the 2 replicas"));
}

#[test]
fn status_says_that_mounts_are_refused_for_want_of_room() {
    let cluster = TestCluster::up("--servers 1 --mounts 0 --no-start");
    let mut server = cluster.command("server --id 0 --max-connections 1");
    server.arg("--data").arg(cluster.layout.disk(0));
    cluster.start(Node::Server(0), server);
    let description = cluster.description();
    let credentials =
        deputy_net::Credentials::load(&description.client_credentials(), description.identity()).unwrap();
    let (server, purpose) = (&description.servers[0], deputy_net::Purpose::Sessions);
    let patience = std::time::Duration::from_secs(60);
    let mut links = Vec::new();
    eventually("a client is refused", || {
        links.push(deputy_net::BlockingLink::dial(
            &credentials,
            server.id,
            &server.address.to_string(),
            purpose,
            patience,
        ));
        matches!(links.last(), Some(Err(deputy_net::LinkError::Refused(_))))
    });
    assert!(fail(&mut cluster.command("status")).contains("the servers refuse client at 127.0.0.1"));
}
