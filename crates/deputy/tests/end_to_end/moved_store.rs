//! A store in a directory goes to another disk while a mount writes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use deputy_local::Node::{Mount, Server};

use crate::backups::{accept_the_store, await_new_stamps, await_the_news_that_the_store_has_gone_back};
use crate::harness::{
    Cover, DEPUTY, NO_TIMEOUTS, PATIENCE, TestCluster, bash, eventually, succeed, syncfs, under_load,
};

fn with_another_disk() -> (TestCluster, Cover) {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let disk = Cover::new(cluster.layout.root().join("disk"), "rw");
    (cluster, disk)
}

#[test]
fn the_guides_way_to_move_the_store_loses_nothing() {
    let (cluster, _disk) = with_another_disk();
    let guide = include_str!("../../../../docs/STORE.md");
    let steps = guide.lines().skip_while(|line| !line.starts_with("    mv -T /old/store"));
    let steps = Vec::from_iter(steps.take_while(|line| !line.is_empty())).join("\n");
    let root = cluster.layout.root();
    let steps =
        steps.replace("/old", root.to_str().unwrap()).replace("/new", root.join("disk").to_str().unwrap());

    let saved = AtomicUsize::new(0);
    let save = |_| {
        let name = saved.load(SeqCst).to_string();
        fs::write(cluster.mount(0).join(&name), &name).unwrap();
        syncfs(&cluster.mount(0)).unwrap();
        saved.fetch_add(1, SeqCst);
    };
    let see_progress = || {
        let before = saved.load(SeqCst);
        eventually("more is saved", || saved.load(SeqCst) > before + 20);
    };
    under_load(1, save, || {
        see_progress();
        bash(root, &format!("{steps}\nrm -r store.old"));
        see_progress();
    });
    for name in (0..saved.into_inner()).map(|it| it.to_string()) {
        assert_eq!(fs::read_to_string(cluster.mount(1).join(&name)).unwrap(), name);
    }
    succeed(&mut cluster.command("fsck"));
}

/// The two halves of `mv`, one after the other.
#[test]
#[should_panic(expected = "limit: mv deletes packs that it has not copied")]
fn a_file_that_is_saved_while_mv_takes_the_store_to_another_disk_is_kept() {
    let (cluster, _disk) = with_another_disk();
    let root = cluster.layout.root();
    bash(root, "echo early >mnt0/early; sync -f mnt0");
    cluster.snapshot("store", "disk/store");
    bash(root, "echo late >mnt0/late; sync -f mnt0");
    await_new_stamps(&cluster);
    bash(root, "until rm -rf store; do :; done; ln -s disk/store store");
    await_the_news_that_the_store_has_gone_back(&cluster);
    accept_the_store(&cluster);
    assert_eq!(fs::read(cluster.mount(1).join("early")).unwrap(), b"early\n");
    assert!(
        fs::read(cluster.mount(1).join("late")).is_ok(),
        "limit: mv deletes packs that it has not copied"
    );
}

/// Runs `steps`, which save `data` as `f` once they have covered the store. Another mount must then read that.
fn assert_saved_past_an_overlay(steps: &str) {
    let functions = r#"
        mkdir changes below; mount -t tmpfs none changes; mkdir changes/{upper,work}; touch below.log
        head -c 1M /dev/urandom >data
        cover() { mount -t overlay -o lowerdir=$1,upperdir=changes/upper,workdir=changes/work none $1; }
        start() {
            "$0" mount below --cluster cluster.toml 2>below.log &
            trap 'kill $!; wait' EXIT
            until grep -q 'mounted path' below.log; do kill -0 $!; sleep 0.05; done
        }"#;
    let cluster = crate::loss::cluster_with("echo old >old");
    let kind =
        crate::jobs::on_another_machine(&cluster, &format!("{functions}; {steps}; stat -fc %T store/*"));
    assert_eq!(kind, "overlayfs\n");
    bash(cluster.layout.root(), "cmp data mnt1/f");
}

#[test]
fn a_mount_that_starts_below_an_overlay_on_the_store_saves_where_others_read() {
    assert_saved_past_an_overlay("cover store; start; cp data below/f; sync below/f");
}

#[test]
fn a_mount_whose_store_is_covered_by_an_overlay_between_two_uploads_saves_where_others_read() {
    assert_saved_past_an_overlay(
        "start; echo >below/e; sync below/e; cover store; cp data below/f; sync below/f",
    );
}

#[test]
fn a_job_below_an_overlay_on_its_clusters_part_of_the_store_saves_where_others_read() {
    assert_saved_past_an_overlay(r#"cover store/*; "$0" run mnt0 -- cp "$PWD/data" f"#);
}

fn layers(root: &Path, lower: &str) -> String {
    format!("lowerdir={0}/{lower},upperdir={0}/changes/upper,workdir={0}/changes/work", root.display())
}

/// Server 0 has the only replica, and mount 1 shares its overlay.
#[test]
fn a_server_below_an_overlay_has_nothing_saved_into_that_and_status_names_it() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 1 --shards 1 --replicas 1 {NO_TIMEOUTS}"));
    let root = cluster.layout.root();
    assert_eq!(cluster.status()["shards"][0]["leader"], 0);
    let _changes = Cover::new(root.join("changes"), "rw");
    bash(root, "mkdir mnt0/{a,b}; sync -f mnt0");
    cluster.kill(&[Server(0)]);
    bash(root, r#"mkdir changes/{upper,work} mnt1; sed 's/"store"/"covered"/' cluster.toml >covered.toml"#);
    let _overlay = Cover::of_type("overlay", root.join("covered"), &layers(root, "store"));
    cluster.start(Server(0), crate::backups::server(&cluster, 0, "covered.toml", "server-"));
    let mut mount = Command::new(DEPUTY);
    mount.arg("mount").arg(cluster.mount(1)).arg("--cluster").arg(root.join("covered.toml"));
    cluster.start(Mount(1), mount);
    await_the_refusal_of_the_overlay(&cluster, 1);
    cluster.kill(&[Mount(1)]);
}

/// So many `servers` must say so, and have written nothing there. Returns the file that they ask for.
fn await_the_refusal_of_the_overlay(cluster: &TestCluster, servers: usize) -> PathBuf {
    let mut problems = String::new();
    eventually("status names the servers", || {
        assert_eq!(bash(cluster.layout.root(), "find changes/upper -path '*/*/*/*/*'"), "");
        problems = cluster.status()["problems"].to_string();
        problems.matches("is on overlayfs").count() == servers
    });
    problems.split(", create ").nth(1).unwrap().split(['"', ' ']).next().unwrap().into()
}

/// Runs `steps` on a cluster whose store is one overlay for all, once it has saved a file there.
fn in_one_overlay(options: &str, steps: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::empty();
    let root = cluster.layout.root();
    let _changes = Cover::new(root.join("changes"), "rw");
    bash(root, "mkdir changes/{lower,upper,work}");
    let _overlay = Cover::of_type("overlay", root.join("store"), &layers(root, "changes/lower"));
    succeed(cluster.up_command().args(format!("--mounts 2 --shards 1 {options}").split(' ')));
    bash(root, "head -c 1M /dev/urandom >data; cp data mnt0/f; sync mnt0/f; cmp data mnt1/f");
    steps(&cluster);
}

#[test]
fn a_cluster_that_lives_in_one_overlay_saves_there() {
    for servers in [1, 3] {
        in_one_overlay(&format!("--servers {servers} --replicas {servers}"), |_| ());
    }
}

#[test]
fn a_sole_replica_on_overlayfs_that_restarts_while_the_other_servers_are_down_takes_new_uploads() {
    in_one_overlay(&format!("--replicas 1 --small-write-bytes 0 {NO_TIMEOUTS}"), |cluster| {
        assert_eq!(cluster.status()["shards"][0]["leader"], 0);
        cluster.kill(&cluster.servers());
        cluster.start(Server(0), crate::backups::server(cluster, 0, "cluster.toml", "server-"));
        bash(&cluster.mount(0), "touch empty; sync -f .");
        let has_saved =
            crate::behind_the_store::does_a_new_job_save_before(cluster, PATIENCE, || cluster.revive());
        assert!(has_saved, "it has waited for another server");
    });
}

/// Whether a server refuses its store on the first mount of `outer`, once `cover` has made a copy of it, and that is mounted there.
/// The copy stands for an overlay of FUSE. With `is_old`, the store begins with the permit of format 10.
fn is_cover_of_fuse_refused(is_old: bool, cover: impl FnOnce(&TestCluster) -> PathBuf) -> bool {
    let outer = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let store = outer.mount(0).join("store");
    let options = "--mounts 0 --shards 1 --servers 1 --replicas 1 --no-start";
    let cluster = TestCluster::up(&format!("{options} --store {}", store.display()));
    if is_old {
        bash(&store, "cd *; permit=$(ls allow-fuse-*); mv $permit ${permit%-*}");
    }
    cluster.revive();
    cluster.kill(&[Server(0)]);
    bash(&store, &format!("mount --bind {} {}", cover(&outer).display(), store.display()));
    let _cover = Cover(store);
    succeed(cluster.up_command().arg("--no-wait"));
    let is_refused = || cluster.status()["problems"].to_string().contains("is on overlayfs or FUSE");
    eventually("it serves, or refuses to", || cluster.status()["available"] == true || is_refused());
    is_refused()
}

#[test]
fn a_server_whose_store_is_allowed_on_fuse_refuses_another_mount_of_fuse_that_covers_it() {
    for is_old in [false, true] {
        assert!(is_cover_of_fuse_refused(is_old, |outer| {
            bash(&outer.mount(1), "cp -a store copy");
            outer.mount(1).join("copy")
        }));
    }
}

#[test]
#[should_panic(expected = "known issue: one permit holds for a kind of FUSE")]
fn a_cover_of_the_same_kind_of_fuse_is_refused_though_it_has_the_store_at_the_same_path() {
    let other = TestCluster::up(&format!("--mounts 1 --shards 1 {NO_TIMEOUTS}"));
    let is_refused = is_cover_of_fuse_refused(false, |outer| {
        bash(&outer.mount(1), &format!("cp -a store {}", other.mount(0).display()));
        other.mount(0).join("store")
    });
    assert!(is_refused, "known issue: one permit holds for a kind of FUSE");
}

#[test]
fn an_only_server_below_an_overlay_confirms_nothing_that_a_mount_outside_cannot_read() {
    let cluster = TestCluster::up_uploading_all("--mounts 2 --shards 1 --servers 1 --replicas 1 --no-start");
    let root = cluster.layout.root();
    let _changes = Cover::new(root.join("changes"), "rw");
    bash(root, "mkdir -p changes/{upper,work} nodes; ln -s ../credentials nodes");
    let overlay = Cover::of_type("overlay", root.join("nodes/store"), &layers(root, "store"));
    for node in [Server(0), Mount(1)] {
        cluster.description().save(&cluster.layout.own_cluster_file(node)).unwrap();
    }
    succeed(cluster.up_command().arg("--no-wait"));
    await_the_refusal_of_the_overlay(&cluster, 1);
    assert_eq!(cluster.status()["available"], false);

    drop(overlay);
    bash(root, "mv nodes/store nodes/covered; ln -s ../store nodes");
    eventually("it serves", || cluster.status()["available"] == true);
    cluster.revive();
    assert_eq!(bash(root, "echo precious >mnt1/f; sync mnt1/f; cat mnt0/f"), "precious\n");
}

#[test]
fn servers_that_are_all_below_one_overlay_write_nothing_there_until_an_operator_allows_it() {
    let cluster = TestCluster::up_uploading_all("--mounts 2 --shards 1 --servers 3 --no-start");
    let root = cluster.layout.root();
    let _changes = Cover::new(root.join("changes"), "rw");
    bash(root, "mkdir changes/{upper,work}");
    let _overlay = Cover::of_type("overlay", root.join("store"), &layers(root, "store"));
    succeed(cluster.up_command().arg("--no-wait"));
    fs::write(await_the_refusal_of_the_overlay(&cluster, 3), "").unwrap();
    eventually("they serve", || cluster.status()["available"] == true);
    cluster.revive();
    assert_eq!(bash(root, "echo saved >mnt0/f; sync mnt0/f; cat mnt1/f"), "saved\n");
}

#[test]
fn a_cluster_that_is_copied_whole_into_an_overlay_saves_there() {
    let (original, copy) =
        (TestCluster::up_uploading_all("--mounts 2 --shards 1 --no-start"), TestCluster::empty());
    let root = original.layout.root();
    let _changes = Cover::new(root.join("changes"), "rw");
    bash(root, "mkdir changes/{lower,upper,work}; cp -a $(ls | grep -vx changes) changes/lower");
    let _overlay = Cover::of_type("overlay", copy.layout.root().into(), &layers(root, "changes/lower"));
    copy.revive();
    assert_eq!(bash(copy.layout.root(), "echo saved >mnt0/f; sync mnt0/f; cat mnt1/f"), "saved\n");
    succeed(Command::new(DEPUTY).arg("down").arg(copy.layout.root()));
}
