//! A store in a directory goes to another disk while a mount writes.

use std::fs;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use crate::backups::{accept_the_store, await_new_stamps, await_the_news_that_the_store_has_gone_back};
use crate::harness::{Cover, NO_TIMEOUTS, TestCluster, bash, eventually, succeed, syncfs, under_load};

fn with_another_disk() -> (TestCluster, Cover) {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let disk = Cover::new(cluster.layout.root().join("disk"), "rw");
    (cluster, disk)
}

#[test]
fn the_guides_way_to_move_the_store_loses_nothing() {
    let (cluster, _disk) = with_another_disk();
    let guide = include_str!("../../../../docs/OPERATIONS.md");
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
#[should_panic(expected = "known issue: mv deletes packs that it has not copied")]
fn a_file_that_is_saved_while_mv_takes_the_store_to_another_disk_is_kept() {
    let (cluster, _disk) = with_another_disk();
    let root = cluster.layout.root();
    bash(root, "echo early >mnt0/early; sync -f mnt0; until cp -aT store disk/store; do :; done");
    bash(root, "echo late >mnt0/late; sync -f mnt0");
    await_new_stamps(&cluster);
    bash(root, "until rm -rf store; do :; done; ln -s disk/store store");
    await_the_news_that_the_store_has_gone_back(&cluster);
    accept_the_store(&cluster);
    assert_eq!(fs::read(cluster.mount(1).join("early")).unwrap(), b"early\n");
    assert!(
        fs::read(cluster.mount(1).join("late")).is_ok(),
        "known issue: mv deletes packs that it has not copied"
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
