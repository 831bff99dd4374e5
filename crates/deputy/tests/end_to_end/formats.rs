//! What an earlier release stored opens whole. `tests/formats/README.md` says what the recorded clusters hold.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use deputy_cluster::Cluster;
use deputy_local::{Node, reserve_ports};
use deputy_proto::{Claim, Format, Ino, Name, PackId, Seal, ServerId};
use deputy_replica::{Role, checkpoint};
use deputy_shard::{Shard, Snapshot};
use deputy_store::Key;
use deputy_store::format::{ChecksumSeed, Layout};

use crate::harness::{DEPUTY, TestCluster, bash, eventually, list, succeed};
use crate::kept_trees::NoRemovals;
use crate::revocation::assert_cannot_mount;

const FORMATS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats");
/// The directories with what was done before the last checkpoints, and after them.
const HALVES: [&str; 2] = ["in-checkpoints", "in-logs"];

/// The cluster as its crash left it, with ports that are free here.
fn recorded(archive: &str) -> TestCluster {
    let cluster = TestCluster::empty();
    let root = cluster.layout.root();
    succeed(Command::new("tar").arg("-xf").arg(format!("{FORMATS}/{archive}")).arg("-C").arg(root));
    for file in [cluster.layout.cluster_file(), cluster.layout.mounts_file()] {
        let text = fs::read_to_string(&file).unwrap();
        let words = text.split('"').map(|word| match word.starts_with("127.0.0.1:") {
            true => reserve_ports(root, 1).unwrap()[0].to_string(),
            false => word.to_owned(),
        });
        fs::write(file, Vec::from_iter(words).join("\"")).unwrap();
    }
    cluster
}

fn start(cluster: &TestCluster) {
    succeed(cluster.up_command().env("DEPUTY_XATTRS", "true"));
}

fn restart(cluster: &TestCluster) {
    cluster.kill(&cluster.layout.started_nodes());
    start(cluster);
}

/// Fails unless `mount` shows just what the old build showed, but for the lines that name something in `changed`.
#[track_caller]
fn assert_is_whole(cluster: &TestCluster, mount: &Path, changed: &[&str]) {
    let filter =
        format!("grep -av -e '^$' {}", String::from_iter(changed.iter().map(|it| format!(" -e '{it}'"))));
    let recorded = cluster.layout.root().join("tree.txt");
    let now = cluster.scratch().join("tree.txt");
    bash(mount, &format!("{FORMATS}/describe >{}", now.display()));
    bash(mount, &format!("diff -a <({filter} {}) <({filter} {})", recorded.display(), now.display()));
}

fn checkpoint_of(cluster: &TestCluster, shard: u16) -> Snapshot {
    let file = File::open(cluster.layout.disk(0).join(format!("checkpoints/{shard}"))).unwrap();
    checkpoint::read::<Shard>(file).unwrap().snapshot
}

fn stored_bytes(cluster: &TestCluster) -> u64 {
    cluster.store_files().into_values().filter(|&size| size > 4096).sum()
}

#[test]
fn the_recorded_format_6_checkpoints_hold_a_prepared_transaction_and_resident_bytes() {
    holds_a_prepared_transaction_and_resident_bytes(recorded("6.tar.xz"));
}

#[test]
fn the_recorded_format_7_checkpoints_hold_a_prepared_transaction_and_resident_bytes() {
    holds_a_prepared_transaction_and_resident_bytes(recorded("7.tar.xz"));
}

#[test]
fn the_recorded_format_8_checkpoints_hold_a_prepared_transaction_and_resident_bytes() {
    holds_a_prepared_transaction_and_resident_bytes(recorded("8.tar.xz"));
}

fn holds_a_prepared_transaction_and_resident_bytes(cluster: TestCluster) {
    let snapshots = [0, 1].map(|shard| checkpoint_of(&cluster, shard));
    assert!(snapshots.iter().any(|it| it.prepared_inodes().next().is_some()));
    assert!(snapshots.iter().any(|it| it.extents().any(|extent| it.keeps(extent.pack))));
}

#[test]
fn a_crashed_format_6_cluster_opens_whole_and_again_after_another_crash() {
    opens_whole_twice(recorded("6.tar.xz"));
}

#[test]
fn a_crashed_format_7_cluster_opens_whole_and_again_after_another_crash() {
    opens_whole_twice(recorded("7.tar.xz"));
}

#[test]
fn a_crashed_format_8_cluster_opens_whole_and_again_after_another_crash() {
    opens_whole_twice(recorded("8.tar.xz"));
}

#[test]
fn a_crashed_format_10_cluster_opens_whole_and_again_after_another_crash() {
    opens_whole_twice(recorded("10.tar.xz"));
}

fn opens_whole_twice(cluster: TestCluster) {
    start(&cluster);
    assert_is_whole(&cluster, &cluster.mount(0), &[]);
    succeed(&mut cluster.command("fsck"));
    restart(&cluster);
    assert_is_whole(&cluster, &cluster.mount(1), &[]);
}

#[test]
fn a_format_6_cluster_whose_log_ends_in_an_unsaved_batch_opens_with_each_file_in_one_place() {
    opens_with_each_file_in_one_place(recorded("6-busy.tar.xz"));
}

#[test]
fn a_format_7_cluster_that_was_killed_among_moves_opens_with_each_file_in_one_place() {
    opens_with_each_file_in_one_place(recorded("7-busy.tar.xz"));
}

#[test]
fn a_format_8_cluster_that_was_killed_among_moves_opens_with_each_file_in_one_place() {
    opens_with_each_file_in_one_place(recorded("8-busy.tar.xz"));
}

#[test]
fn a_format_10_cluster_that_was_killed_among_moves_opens_with_each_file_in_one_place() {
    opens_with_each_file_in_one_place(recorded("10-busy.tar.xz"));
}

fn opens_with_each_file_in_one_place(cluster: TestCluster) {
    start(&cluster);
    let expected = String::from_iter((0..8).map(|n| format!("file {n}\n")));
    assert_eq!(bash(&cluster.mount(0), "cat */file* | sort"), expected);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_blank_server_catches_up_with_two_format_6_disks() {
    brings_a_blank_server_up_to_date(recorded("6.tar.xz"));
}

#[test]
fn a_blank_server_catches_up_with_two_format_7_disks() {
    brings_a_blank_server_up_to_date(recorded("7.tar.xz"));
}

#[test]
fn a_blank_server_catches_up_with_two_format_8_disks() {
    brings_a_blank_server_up_to_date(recorded("8.tar.xz"));
}

#[test]
fn a_blank_server_catches_up_with_two_format_10_disks() {
    brings_a_blank_server_up_to_date(recorded("10.tar.xz"));
}

fn brings_a_blank_server_up_to_date(cluster: TestCluster) {
    fs::remove_dir_all(cluster.layout.disk(2)).unwrap();
    start(&cluster);
    eventually("all have caught up", || cluster.status()["healthy"] == true);
    cluster.kill(&[Node::Server(0)]);
    assert_is_whole(&cluster, &cluster.mount(0), &[]);
}

#[test]
fn a_format_6_cluster_goes_on_with_new_numbers_and_checkpoints() {
    goes_on_with_new_numbers_and_checkpoints(recorded("6.tar.xz"));
}

#[test]
fn a_format_7_cluster_goes_on_with_new_numbers_and_checkpoints() {
    goes_on_with_new_numbers_and_checkpoints(recorded("7.tar.xz"));
}

#[test]
fn a_format_8_cluster_goes_on_with_new_numbers_and_checkpoints() {
    goes_on_with_new_numbers_and_checkpoints(recorded("8.tar.xz"));
}

#[test]
fn a_format_10_cluster_goes_on_with_new_numbers_and_checkpoints() {
    goes_on_with_new_numbers_and_checkpoints(recorded("10.tar.xz"));
}

/// The recorded sessions of dead clients are in its way, and each refusal names some.
fn finish_upgrade(cluster: &TestCluster) {
    eventually("the upgrade is finished", || {
        let output = cluster.command("upgrade --finish").output().unwrap();
        if !output.status.success() {
            let said = String::from_utf8(output.stderr).unwrap();
            let labels = said.split_once("or evict them: ").unwrap_or_else(|| panic!("{said}")).1;
            for label in labels.trim_end().split(", ") {
                // Its session may have ended by itself since.
                cluster.command("evict").args(["--label", label]).output().unwrap();
            }
        }
        output.status.success()
    });
}

fn goes_on_with_new_numbers_and_checkpoints(cluster: TestCluster) {
    let environment = "DEPUTY_CHECKPOINT_BYTES=2000";
    cluster.set_environment_of_servers(environment);
    start(&cluster);
    let numbers =
        |dir: &Path| BTreeSet::from_iter(bash(dir, "find . -printf '%i\n'").lines().map(String::from));
    // Reading a dead job's kept tree evicts that job, and the tree must not expire under `find`.
    let respite = NoRemovals::begin(&cluster);
    let old = numbers(&cluster.mount(0));
    drop(respite);
    bash(&cluster.mount(0), "mkdir new; cp -r in-logs/tree* new; touch new/{1..2000}; sync -f .");
    assert!(numbers(&cluster.mount(1).join("new")).is_disjoint(&old));
    let has_checkpoint_in = |format: Format| {
        let header = fs::read(cluster.layout.disk(0).join("checkpoints/0")).unwrap();
        header[8..10] == format.number().to_le_bytes()
    };
    eventually("a checkpoint is in the format that an old cluster starts in", || {
        has_checkpoint_in(Format::OLDEST_WRITTEN)
    });
    finish_upgrade(&cluster);
    eventually("a checkpoint is in the newest format", || {
        bash(&cluster.mount(0), "touch new{1..200}; sync -f .; rm new{1..200}; sync -f .");
        has_checkpoint_in(Format::NEWEST)
    });
    restart(&cluster);
    assert_is_whole(&cluster, &cluster.mount(1), &[r"\./new"]);
    bash(&cluster.mount(1), "for tree in in-logs/tree*; do diff -r $tree new/${tree#*/}; done");
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn format_6_packs_are_rewritten_and_deleted_as_their_files_go() {
    collects_its_packs(recorded("6.tar.xz"));
}

#[test]
fn format_7_packs_are_rewritten_and_deleted_as_their_files_go() {
    collects_its_packs(recorded("7.tar.xz"));
}

#[test]
fn format_8_packs_are_rewritten_and_deleted_as_their_files_go() {
    collects_its_packs(recorded("8.tar.xz"));
}

/// `rm` can't remove its claimed and sealed trees. And its dead mounts keep the files that they have read, until they are evicted.
#[test]
fn format_10_packs_are_rewritten_and_deleted_as_their_files_go() {
    let removal = format!(
        "for it in ./*; do {DEPUTY} remove --force $it; done; sync -f .
        for k in 0 1; do {DEPUTY} evict --cluster ../cluster.toml --worker mount-$k; done"
    );
    collects_its_packs_after(recorded("10.tar.xz"), &removal);
}

fn collects_its_packs(cluster: TestCluster) {
    collects_its_packs_after(cluster, "rm -r ./*; sync -f .");
}

fn collects_its_packs_after(cluster: TestCluster, removal_of_all: &str) {
    let hasty = Cluster { shared_pack_grace: std::time::Duration::from_secs(3), ..cluster.description() };
    hasty.save(&cluster.layout.cluster_file()).unwrap();
    let before = stored_bytes(&cluster);
    start(&cluster);
    bash(&cluster.mount(0), "rm in-*/tree*/{[2-9],[1-3][0-9]}; sync -f .");
    eventually("the trees' packs are rewritten", || stored_bytes(&cluster) < before / 4);
    restart(&cluster);
    assert_is_whole(&cluster, &cluster.mount(1), &[r"/tree[0-9]*/[2-9]", r"/tree[0-9]*/[1-3][0-9]"]);
    succeed(&mut cluster.command("fsck"));
    bash(&cluster.mount(0), removal_of_all);
    eventually("no pack is left", || stored_bytes(&cluster) == 0);
}

fn await_endorsements(cluster: &TestCluster) {
    let stage = |server| fs::read(cluster.layout.disk(server).join("endorsed")).unwrap_or_default();
    eventually("every disk knows of the endorsements", || {
        (0..3).all(|server| stage(server) == b"required\n")
    });
}

fn has_a_roll(cluster: &TestCluster) -> bool {
    let roll = format!("store/{}/{}.tries", cluster.description().id, PackId::shared(0, 1 << 61).signed());
    cluster.layout.root().join(roll).exists()
}

/// Gives the first shared pack other bytes, with good checksums.
fn forge_a_shared_pack(cluster: &TestCluster) {
    let (id, key) = (cluster.description().id.to_string(), Key::first(PackId::shared(1, 0)));
    let path = cluster.layout.root().join(format!("store/{id}/{key}"));
    let (seed, layout) =
        (ChecksumSeed::new(&id, key), Layout::guess(path.metadata().unwrap().len()).unwrap());
    let bytes = vec![b'!'; layout.content_bytes() as usize];
    let blocks = layout.encode_blocks(seed, 0..layout.block_count(), &mut &bytes[..]);
    fs::write(path, [layout.header(seed), blocks].concat()).unwrap();
}

#[track_caller]
fn assert_gives_errors_and_no_forged_byte(mount: &Path) {
    let read =
        bash(mount, "cat in-*/tree*/* 2>&1 | grep -ao -e '!!' -e 'Input/output error' | uniq | sort -u || :");
    assert_eq!(read, "Input/output error\n");
}

#[test]
fn no_mount_reads_a_forged_shared_pack_of_format_7_even_if_its_endorsement_is_deleted() {
    let cluster = recorded("7.tar.xz");
    start(&cluster);
    await_endorsements(&cluster);
    assert_is_whole(&cluster, &cluster.mount(0), &[]);
    forge_a_shared_pack(&cluster);
    assert_gives_errors_and_no_forged_byte(&cluster.mount(1));

    cluster.kill(&cluster.layout.started_nodes());
    bash(
        cluster.layout.root(),
        &format!("rm -r store/*/{}.tries server-0/endorsed", PackId::shared(0, 1 << 61 | 1 << 29).signed()),
    );
    start(&cluster);
    assert_gives_errors_and_no_forged_byte(&cluster.mount(0));
    await_endorsements(&cluster);

    // Without the roll too, readers wait. A leader whose disk has forgotten must still not sign what it finds.
    cluster.kill(&cluster.layout.started_nodes());
    assert!(has_a_roll(&cluster));
    bash(cluster.layout.root(), "rm -r store/*/shared/0-* server-0/endorsed");
    start(&cluster);
    await_endorsements(&cluster);
    assert!(!gives_forged_bytes(&cluster.mount(0), "timeout -s KILL 10"));
    assert!(!has_a_roll(&cluster));
}

fn gives_forged_bytes(mount: &Path, launcher: &str) -> bool {
    bash(mount, &format!("{launcher} cat in-*/tree*/* 2>&1 | grep -ac '!!!!' || :")) != "0\n"
}

#[test]
#[should_panic(expected = "known issue: forged before the signing")]
fn no_mount_reads_a_shared_pack_of_format_7_that_was_forged_before_the_upgrade() {
    let cluster = recorded("7.tar.xz");
    forge_a_shared_pack(&cluster);
    start(&cluster);
    await_endorsements(&cluster);
    assert!(!gives_forged_bytes(&cluster.mount(0), ""), "known issue: forged before the signing");
}

#[test]
fn a_copy_of_the_store_from_before_the_upgrade_gives_its_shared_files_once_it_is_accepted() {
    let cluster = recorded("6.tar.xz");
    bash(cluster.layout.root(), "cp -a store backup");
    start(&cluster);
    await_endorsements(&cluster);
    crate::backups::await_new_stamps(&cluster);
    cluster.kill(&[Node::Mount(0), Node::Mount(1)]);
    bash(cluster.layout.root(), "mv store given-up; mv backup store");
    crate::backups::await_the_news_that_the_store_has_gone_back(&cluster);
    crate::backups::accept_the_store(&cluster);
    eventually("it has a roll", || has_a_roll(&cluster));
    await_endorsements(&cluster);
    start(&cluster);
    bash(&cluster.mount(0), "for tree in in-*/tree*; do cat $tree/* >/dev/null; done");
}

/// Nothing on it shows which time it is from.
#[test]
fn a_disk_of_format_7_takes_no_part_once_the_store_shows_that_its_server_has_been_upgraded() {
    let cluster = recorded("7.tar.xz");
    let root = cluster.layout.root();
    bash(root, "cp -a server-2 old");
    start(&cluster);
    crate::backups::await_new_stamps(&cluster);
    cluster.kill(&[Node::Server(2)]);
    bash(root, "rm -r server-2; mv old server-2");
    succeed(cluster.up_command().arg("--no-wait"));
    eventually("it objects", || cluster.status()["problems"].to_string().contains("server 2 has gone back"));
    assert!(cluster.log(Node::Server(2)).contains("this disk has no stamps"));

    cluster.kill(&[Node::Server(2)]);
    bash(root, "rm -r server-2");
    start(&cluster);
}

/// An empty cluster, one of whose disks has been given a recorded checkpoint. That names no cluster, and is ahead of every log.
fn with_a_checkpoint_from(archive: &str, has_a_log_aside: bool) -> TestCluster {
    let (cluster, other) = (TestCluster::up("--servers 3 --shards 2 --mounts 0"), recorded(archive));
    cluster.kill(&cluster.layout.started_nodes());
    let [ours, theirs] = [&cluster, &other].map(|it| it.layout.disk(0).join("checkpoints/0"));
    fs::copy(theirs, ours).unwrap();
    has_a_log_aside.then(|| fs::create_dir(cluster.layout.disk(0).join("log.damaged")).unwrap());
    cluster.revive();
    cluster
}

fn await_an_empty_tree_on_all(cluster: &TestCluster) {
    eventually("that disk's server has rejoined", || {
        let report = String::from_utf8(cluster.command("fsck --quick").output().unwrap().stdout).unwrap();
        assert!(report.starts_with("Checked 1 inodes, 0 entries, 0 packs"), "{report}");
        report.contains("and 6 replicas")
    });
}

#[test]
fn another_clusters_checkpoint_of_an_old_format_replaces_no_shard() {
    for archive in ["6.tar.xz", "7.tar.xz"] {
        await_an_empty_tree_on_all(&with_a_checkpoint_from(archive, false));
    }
}

#[test]
fn another_clusters_old_checkpoint_replaces_no_shard_beside_a_damaged_log() {
    await_an_empty_tree_on_all(&with_a_checkpoint_from("7.tar.xz", true));
}

#[test]
fn an_old_checkpoint_whose_log_is_lost_is_kept_and_counts_once_an_operator_vouches_for_it() {
    let cluster = recorded("7.tar.xz");
    let disk = cluster.layout.disk(0);
    bash(&disk, "mv log log.damaged");
    let reached_after_a_start = || {
        cluster.start(Node::Server(0), crate::backups::server(&cluster, 0, "cluster.toml", "server-"));
        let (mut admin, mut reached) = (deputy_admin::Admin::new(&cluster.description()).unwrap(), None);
        eventually("it has read its disk", || {
            let status = admin.call::<deputy_admin::ServerStatus>(ServerId(0), &deputy_admin::Call::Status);
            let replica = status.ok().map(|it| it.shards[0].replica.clone());
            reached = replica.filter(|it| it.role != Role::Loading).map(|it| it.last_index);
            reached.is_some()
        });
        cluster.kill(&[Node::Server(0)]);
        reached
    };
    assert_eq!(reached_after_a_start(), Some(0));
    bash(&disk, "cmp checkpoints/0 checkpoints/0.unproven; ln checkpoints/0 checkpoints/0.own");
    assert!(reached_after_a_start() > Some(0));
}

#[test]
fn files_of_format_6_have_no_birth_time_whatever_is_set_and_new_ones_have() {
    let cluster = recorded("6.tar.xz");
    start(&cluster);
    bash(
        &cluster.mount(0),
        "find . -type f | sed -n 1,5p | xargs -d '\\n' touch -a; touch newborn; sync -f .",
    );
    restart(&cluster);
    let dated = bash(&cluster.mount(0), "find . -exec stat -c '%W %n' {} + | grep -a '^[1-9][0-9]* [.]'");
    assert_eq!(dated.split_once(' ').unwrap().1, "./newborn\n");
}

fn go_through_history(cluster: &TestCluster, shards: u16, steps: &str) -> String {
    let (root, work) = (cluster.layout.root(), cluster.scratch());
    let settings = format!("deputy={DEPUTY} c={} work={} shards={shards}", root.display(), work.display());
    bash(root, &format!("{settings}; . {FORMATS}/history; {steps}"))
}

/// Like a recorded one, but stored by today's build. `tree.txt` is what its mounts showed before the crash.
fn crashed_in_todays_format() -> TestCluster {
    let cluster = TestCluster::up("--shards 2 --mounts 2 --no-start");
    cluster.set_environment_of_servers("DEPUTY_CHECKPOINT_BYTES=2000\n");
    start(&cluster);
    go_through_history(&cluster, 2, "everything_untimed in-checkpoints");
    let fillers = go_through_history(&cluster, 3, "for shard in 0 1 2; do directory_on fillers $shard; done");
    let mut admin = deputy_admin::Admin::new(&cluster.description()).unwrap();
    let mut first_servers = || {
        let status = admin.call::<deputy_admin::ServerStatus>(ServerId(0), &deputy_admin::Call::Status);
        status.map(|it| Vec::from_iter(it.shards.into_iter().map(|it| it.replica)))
    };
    let mut ends = None;
    eventually("checkpoints have all that", || {
        for dir in fillers.lines() {
            bash(&cluster.mount(1).join(dir), "touch {1..200}; sync -f .; rm {1..200}; sync -f .");
        }
        let Ok(replicas) = first_servers() else { return false };
        let ends = ends.get_or_insert_with(|| Vec::from_iter(replicas.iter().map(|it| it.last_index)));
        replicas.iter().zip(ends).all(|(replica, end)| replica.checkpoint_index >= *end)
    });
    cluster.kill(&cluster.servers());
    cluster.set_environment_of_servers("");
    start(&cluster);
    go_through_history(
        &cluster,
        3,
        &format!("everything_untimed in-logs; sync -f mnt?; cd mnt1; {FORMATS}/describe >$c/tree.txt"),
    );
    cluster.kill(&cluster.layout.started_nodes());
    cluster
}

fn assert_checkpoints_hold_what_is_new_in_format_10(cluster: &TestCluster, format: Format) {
    let snapshots = [0, 1, 2].map(|shard| checkpoint_of(cluster, shard));
    assert!(snapshots.len() > cluster.description().shards.into());
    assert!(snapshots.iter().all(|it| it.format() == format));
    assert!(snapshots.iter().any(|it| it.extents().any(|extent| it.keeps(extent.pack))));

    let trees = snapshots.each_ref().map(Snapshot::namespace);
    assert!(trees.iter().any(|it| it.all_xattrs().any(|(_, xattrs)| Claim::of(xattrs).is_some())));
    assert!(trees.iter().any(|it| it.all_xattrs().any(|(_, xattrs)| Seal::of(xattrs).is_some())));
    assert!(snapshots.iter().any(Snapshot::has_borrowed));
    assert!(snapshots.iter().any(|it| !it.holds().is_empty()));
    assert!(trees.iter().any(|it| it.stamp_pages().next().is_some()));
    assert!(trees.iter().any(|it| it.expiries().next().is_some()));
    assert!(trees.iter().filter(|it| it.charge_pages().next().is_some()).count() > 1);
    assert!(trees.iter().any(|it| it.birth_pages().next().is_some()));
    assert!(trees.iter().any(|it| it.forwards().any(|(_, home)| home == trees[2].shard())));
    let root = &trees[0].get(Ino::ROOT).unwrap().dir().unwrap().entries;
    assert_eq!(HALVES.map(|half| root.get(&Name::new(half.as_bytes()).unwrap()).is_some()), [true, false]);
}

#[test]
fn a_crashed_cluster_of_todays_format_opens_whole_and_its_claims_quotas_and_revocations_still_bind() {
    opens_whole_and_still_binds(&crashed_in_todays_format(), Format::NEWEST);
}

#[test]
fn a_crashed_format_10_cluster_keeps_its_claims_seals_quotas_and_revocations_and_removes_its_expired_tree() {
    let cluster = recorded("10.tar.xz");
    opens_whole_and_still_binds(&cluster, Format::V10);
    assert_eq!(list(&cluster.mount(1).join("expiring")), ["tree"]);
    // The time of a dead job's tree begins at its eviction. A server removes it as a client, and must not dial the recorded roster's ports.
    succeed(&mut cluster.command("evict --worker mount-0"));
    eventually("that tree has expired", || list(&cluster.mount(1).join("expiring")).is_empty());
}

#[test]
fn the_recorded_format_10_cluster_has_a_prepared_transaction_bundles_lanes_and_moved_shards() {
    let cluster = recorded("10.tar.xz");
    assert!(checkpoint_of(&cluster, 2).prepared_inodes().next().is_some());
    let packs_of = |shard| Vec::from_iter(checkpoint_of(&cluster, shard).extents().map(|it| it.pack));
    let packs = [0, 1, 2].map(packs_of);
    assert!(packs.iter().flatten().any(|pack| pack.lane() > Some(0)));
    // The first shard's bundle is in its checkpoint, and the second's only in its log.
    assert_eq!([0, 1].map(|shard| packs[shard].iter().any(|pack| pack.is_bundle())), [true, false]);
    bash(cluster.layout.root(), "ls store/*/1/0-*r store/*/0/*s");
    assert!(cluster.description().servers.iter().map(|it| it.id.0).eq([0, 2, 4]));
}

fn opens_whole_and_still_binds(cluster: &TestCluster, format: Format) {
    assert_checkpoints_hold_what_is_new_in_format_10(cluster, format);
    start(cluster);
    assert_is_whole(cluster, &cluster.mount(0), &[]);
    succeed(&mut cluster.command("fsck"));
    assert_eq!(cluster.status()["shards"].as_array().unwrap().len(), 4);
    for (half, spare_mount) in HALVES.into_iter().zip(2..) {
        let run = |script: &str| bash(&cluster.mount(0).join(half), script);
        assert!(run("! touch claimed/new 2>&1").contains("busy"), "{half}");
        run(&format!("{DEPUTY} run --force claimed -- touch new; rm claimed/new"));

        let used: u64 = run("find team -mindepth 1 | wc -l").trim().parse().unwrap();
        assert_eq!(run("stat -f -c '%c %d' team"), format!("5000 {}\n", 5000 - used), "{half}");
        assert!(run("touch team/job/c; ! touch team/job/d 2>&1").contains("quota exceeded"), "{half}");

        assert!(run("! touch cloned/sealed/new 2>&1").contains("Read-only"), "{half}");

        assert_cannot_mount(cluster, spare_mount, half);
    }
}

#[test]
fn a_blank_server_catches_up_with_two_disks_of_todays_format() {
    brings_a_blank_server_up_to_date(crashed_in_todays_format());
}
