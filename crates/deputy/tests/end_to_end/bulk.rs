//! `deputy unpack`, `clone` and `remove`, against what tar, cp and rm do on the local disk.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use crate::harness::{
    DEPUTY, NO_TIMEOUTS, TestCluster, eventually, list, succeed, syncfs, with_slowed_timeouts,
};
use crate::jobs::{Job, job_arguments};

const FUNCTIONS: (&str, &str) = ("FUNCTIONS", include_str!("bulk.sh"));

pub(crate) fn cluster() -> TestCluster {
    cluster_of(4)
}

pub(crate) fn cluster_of(shards: u32) -> TestCluster {
    let cluster = TestCluster::empty();
    let options = with_slowed_timeouts(&format!("--mounts 2 --shards {shards} {NO_TIMEOUTS}"));
    succeed(cluster.up_command().args(options).env("DEPUTY_XATTRS", "true"));
    run(&cluster, "chmod 755 .; mkdir -m 777 local mnt0/w");
    cluster
}

/// In the cluster's directory and a mount namespace of its own, with the functions of `bulk.sh`.
#[track_caller]
pub(crate) fn run(cluster: &TestCluster, script: &str) -> String {
    let mut unshare = Command::new("unshare");
    unshare.args(["--mount", "bash", "-euo", "pipefail", "-c", "eval \"$FUNCTIONS$SCRIPT\"", DEPUTY]);
    unshare.envs([FUNCTIONS, ("SCRIPT", script)]);
    succeed(unshare.current_dir(cluster.layout.root()))
}

#[track_caller]
pub(crate) fn assert_says(said: &str, parts: &[&str]) {
    parts.iter().for_each(|part| assert!(said.contains(part), "no {part:?} in: {said}"));
}

#[test]
fn unpack_makes_what_tar_does_of_each_format_and_compression() {
    let script = "
        plant local/tree
        n=0
        for how in '-H gnu -S -V label' '-H oldgnu -Sz' '-H posix -SJ' '-H posix --sparse-version 0.0 --zstd' \
                   '-H posix --sparse-version 0.1 --pax-option comment=global' '-S --listed-incremental local/state'; do
            n=$((n + 1))
            tar -cf local/$n.tar $how -C local/tree .
            mkdir local/$n; tar -xf local/$n.tar --delay-directory-restore -C local/$n 2>/dev/null
            deputy unpack local/$n.tar mnt0/w/new/$n
            same local/$n mnt1/w/new/$n
        done
        cat local/3.tar | deputy unpack - mnt0/w/piped
        same local/3 mnt0/w/piped
        for format in ustar v7; do
            tar -cf local/old.tar -H $format -C local/tree --no-recursion . large linked closed closed/inner dangling
            mkdir local/$format; tar -xf local/old.tar -C local/$format
            deputy unpack local/old.tar mnt0/w/$format
            same local/$format mnt0/w/$format
        done";
    let cluster = cluster();
    run(&cluster, script);
    syncfs(&cluster.mount(0)).unwrap();
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn unpack_makes_what_tar_does_of_padded_unfinished_and_rarely_compressed_archives() {
    let script = "
        cd local; mkdir -p tree/dir; seq 100000 >tree/dir/file; ln -s dir tree/link; tar -b1 -cf t -C tree .
        (gzip <t; head -c 10000 /dev/zero) >padded; (split -b 70001 --filter=gzip t; head -c 1 /dev/zero) >members
        head -c -1024 t >endless; gzip -k endless; head -c -512 t >half-ended; bzip2 -k t; xz -kF lzma t
        for archive in padded members endless endless.gz half-ended t.bz2 t.lzma; do alike $archive; done
        head -c -3 t.bz2 >cut.bz2; (cat padded; echo more) >trailed; head -c -1025 t >cut
        for archive in cut.bz2 trailed cut; do refused deputy unpack $archive ../mnt0/w/bad; done";
    assert_says(&run(&cluster(), script), &["bzip2 has failed", "other than zeros", "cut short"]);
}

/// npm and Cargo leave the owner blank, and npm may leave the time so.
#[test]
fn unpack_reads_blank_and_odd_numbers_as_tar_does() {
    let script = r#"
        cd local; python3 - <<END
import tarfile
def member(name, format=tarfile.PAX_FORMAT, **attributes):
    info = tarfile.TarInfo(name); info.mtime = 1000
    for it in attributes.items(): setattr(info, *it)
    return info.tobuf(format)
def patched(name, at, text, value=lambda byte: byte):
    header = bytearray(member(name, tarfile.USTAR_FORMAT))
    header[at:at + len(text)], header[148:156] = text, b' ' * 8
    header[148:156] = b'%06o\0 ' % sum(map(value, header))
    return header
open('odd', 'wb').write(b''.join([
    member('.', type=b'5', mode=0o755), patched('no-owner', 108, bytes(16)), patched('no-time', 136, bytes(12)),
    patched('no-size', 124, bytes(12)), patched('spaced', 100, b'   640 \0'),
    patched('signed', 6, b'\xe9', lambda byte: byte - byte // 128 * 256), member('all-ones', uid=2**32 - 1, gid=2**32 - 1),
    member('exponent', mtime=1e-05), member('early', tarfile.GNU_FORMAT, mtime=-5, uid=2**31), bytes(1024)]))
END
        alike odd; ls ../mnt1/w/odd | wc -l"#;
    assert_eq!(run(&cluster(), script), "8\n");
}

#[test]
fn unpack_goes_through_links_that_stay_in_its_directory_as_tar_does() {
    let script = "
        cd local; mkdir -p tree/usr/{lib,bin}; ln -s usr/lib tree/lib; ln -s ../../lib/ tree/usr/bin/up; ln -s usr/bin/up tree/chain
        tar -cf base -C tree .; mkdir tree/lib/new; echo so >tree/lib/new/x; echo >tree/lib/y; ln tree/lib/y tree/hard
        tar -cf layer -C tree chain/new lib/y hard usr/lib
        mkdir out; for archive in base layer; do tar -xf $archive -C out; deputy unpack $archive ../mnt0/w/out; done
        touch -r tree out ../mnt0/w/out; same out ../mnt1/w/out; cat ../mnt1/w/out/usr/lib/new/x";
    assert_eq!(run(&cluster(), script), "so\n");
}

#[test]
fn unpack_follows_no_link_that_leaves_its_directory_dangles_loops_or_is_a_strangers() {
    let script = "
        mkdir -p local/tree/{absolute,climbs,chain,dangles,loops,sticky/strange} mnt0/w/{outside,in/deep}
        (cd local/tree; touch {absolute,climbs,chain,dangles,loops,sticky/strange}/file; find . -type f | tar -cf ../t.tar -T -)
        ln -s $PWD/mnt0/w/outside mnt0/w/in/absolute; cd mnt0/w/in; mkdir -m 1777 sticky; as_user ln -s ../deep sticky/strange
        ln -s .. deep/top; ln -s deep/top/../outside climbs; ln -s climbs chain; ln -s missing dangles; ln -s loops loops
        refused deputy unpack ../../../local/t.tar .; find .. -name file -o -name missing | sed s/^/FOUND/";
    let said = run(&cluster(), script);
    let parts = ["symbolic link", "No such file", "Permission denied", "FOUND"];
    assert_eq!(parts.map(|it| said.matches(it).count()), [4, 1, 1, 0], "{said}");
}

#[test]
fn unpack_by_a_user_goes_by_the_umask_and_makes_no_device_and_nothing_of_anothers() {
    let script = "
        plant local/tree; tar -cSf local/t.tar -C local/tree .; umask 027
        as_user mkdir local/out; as_user tar -xf local/t.tar -C local/out 2>/dev/null || true
        as_user refused deputy unpack local/t.tar mnt0/w/out
        same local/out mnt1/w/out
        mkdir -m 755 mnt0/roots; as_user refused deputy unpack local/t.tar mnt0/roots | tail -2; rmdir mnt0/roots";
    assert_says(
        &run(&cluster(), script),
        &["device\": Operation not permitted", "1 entry has failed", "entries have failed"],
    );
}

#[test]
fn unpack_in_a_user_namespace_gives_files_to_nobody_outside_it() {
    let script = "
        echo >local/own; cp /bin/true local/other; chown 7 local/other; chmod 4755 local/other
        tar -cf local/t.tar -C local own other
        as_user refused unshare --map-root-user /proc/self/fd/9 unpack local/t.tar mnt0/w
        stat -c '%n %u %a' mnt1/w/*";
    assert_says(&run(&cluster(), script), &["lacks its owner", "other 1234 755", "own 1234 644"]);
}

#[test]
fn unpack_replaces_what_is_in_its_way_as_tar_does_and_the_kernel_shows_that() {
    let script = "
        plant local/tree; tar -cSf local/t.tar -C local/tree .
        for dir in local/out mnt0/w/out; do
            mkdir -p $dir/{nothing,closed,setuid/full}; echo old | tee $dir/{large,empty,kept} >/dev/null
            ln $dir/large $dir/twin; ln -s kept $dir/holes; ln -s closed $dir/sticky
            touch -d 2000-01-01 $dir/{twin,kept,setuid/full,setuid}; describe $dir >/dev/null; [[ ! -e $dir/fifo ]]
        done
        tar -xf local/t.tar --delay-directory-restore -C local/out 2>/dev/null || true
        refused deputy unpack local/t.tar mnt0/w/out
        same local/out mnt0/w/out";
    assert_says(&run(&cluster(), script), &["setuid\": Directory not empty", "1 entry has failed"]);
}

#[test]
fn unpack_writes_nothing_outside_its_directory() {
    let script = r#"
        mkdir mnt0/w/outside; echo secret >mnt0/w/outside/file
        python3 - <<END
import tarfile
with tarfile.open('local/t.tar', 'w') as archive:
    for name, kind, link in [('../outside/up', b'0', ''), ('a/../../outside/down', b'0', ''), ('door', b'2', '../outside'),
                             ('door/through', b'0', ''), ('hard', b'1', '../outside/file'), ('harder', b'1', 'door/file'),
                             ('swap', b'2', '../outside/file'), ('swap', b'0', ''), ('/absolute', b'0', ''), ('n' * 256, b'0', '')]:
        member = tarfile.TarInfo(name); member.type, member.linkname = kind, link
        archive.addfile(member)
END
        refused deputy unpack local/t.tar mnt0/w/in
        stat -c 'links %h, bytes %s' mnt1/w/outside/file"#;
    let cluster = cluster();
    assert_says(
        &run(&cluster, script),
        &["has `..`", "through a symbolic link", "too long", "6 entries", "links 1, bytes 7"],
    );
    let listed = ["w/outside", "w/in"].map(|dir| list(&cluster.mount(1).join(dir)).join(" "));
    assert_eq!(listed, ["file", "absolute door swap"]);
}

#[test]
fn unpack_fails_on_an_archive_that_is_cut_short_or_damaged_and_keeps_what_came_before() {
    let script = "
        cd local; echo one >first; seq 100000 >second; tar -cf t.tar first second; gzip -k t.tar
        head -c 100000 t.tar >cut.tar; refused deputy unpack cut.tar ../mnt0/w/cut; cmp first ../mnt1/w/cut/first
        head -c -8 t.tar.gz >bad.gz; printf 12345678 >>bad.gz; refused deputy unpack bad.gz ../mnt0/w/bad
        refused deputy unpack second ../mnt0/w/text
        refused deputy unpack - ../mnt0/w/nothing </dev/null
        refused deputy unpack t.tar elsewhere; [[ ! -e elsewhere ]]";
    let parts =
        ["cut.tar: the archive is cut short", "checksum", "no tar archive", "not on a running Deputy mount"];
    assert_says(&run(&cluster(), script), &parts);
}

#[test]
fn a_file_that_is_opened_while_it_is_unpacked_has_its_whole_size_afterwards() {
    let cluster = cluster();
    run(&cluster, "head -c 8M /dev/urandom >local/f; tar -cf local/t.tar -C local f");
    let (archive, path) =
        (fs::read(cluster.layout.root().join("local/t.tar")).unwrap(), cluster.mount(0).join("f"));
    let mut unpack = Command::new(DEPUTY)
        .args(["unpack", "-"])
        .arg(cluster.mount(0))
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    unpack.stdin.as_mut().unwrap().write_all(&archive[..4 << 20]).unwrap();
    eventually("it has begun", || path.exists());
    let file = File::open(&path).unwrap();
    unpack.stdin.take().unwrap().write_all(&archive[4 << 20..]).unwrap();
    assert!(unpack.wait().unwrap().success());
    assert_eq!(rustix::io::ioctl_fionread(&file), Ok(8 << 20));
}

#[test]
fn clone_makes_what_cp_does_from_either_mount() {
    let script = "
        for top in local mnt0/w; do
            plant $top/tree; setfattr -n user.a -v b $top/tree/{large,empty}; setfacl -m u:9:rw $top/tree/{large,closed}
            setfacl -dm g:9:r $top/tree/sticky; mkdir $top/inherits; setfacl -dm u:10:rwx $top/inherits
        done
        cp -a mnt0/w/tree local/inherits/copy
        deputy clone mnt0/w/tree mnt0/w/inherits/near; same local/inherits/copy mnt1/w/inherits/near
        deputy clone mnt0/w/tree/ mnt1/w/far; same mnt0/w/tree mnt0/w/far
        deputy clone mnt0/w/tree/dangling mnt0/w/link; deputy clone mnt1/w/tree/large mnt0/w/file
        echo more >>mnt0/w/tree/large; deputy remove mnt0/w/tree; cmp local/tree/large mnt1/w/file; readlink mnt1/w/link
        refused deputy clone mnt0/w/far mnt0/w/file
        refused deputy clone mnt0/w/far mnt0/w/far/empty/below
        refused deputy clone mnt0/w/far mnt1/w/far/empty/below
        refused deputy clone local/tree mnt0/w/foreign";
    let cluster = cluster();
    assert_says(
        &run(&cluster, script),
        &["/nowhere", "file exists", "into itself", "the copy itself", "the same cluster"],
    );
    (0..2).for_each(|k| syncfs(&cluster.mount(k)).unwrap());
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn clone_finds_an_original_that_another_mount_has_yet_to_save() {
    let script = "
        mkdir -p mnt0/w/new/tree; echo data >mnt0/w/new/tree/file
        deputy clone mnt0/w/new/tree mnt1/copy; cat mnt1/copy/file";
    assert_eq!(run(&cluster(), script), "data\n");
}

#[test]
fn a_job_clones_its_new_work_and_its_whole_directory_out_of_its_claim() {
    let cluster = cluster();
    let script = "
        eval \"$FUNCTIONS\"
        mkdir out; echo data >out/file; deputy clone out ../w/part; deputy clone . ../w/all";
    succeed(
        job_arguments(&mut Command::new(DEPUTY), &cluster.mount(0).join("job"), script).envs([FUNCTIONS]),
    );
    assert_eq!(run(&cluster, "cat mnt1/w/{part,all/out}/file"), "data\ndata\n");
}

#[test]
fn clone_keeps_capabilities_and_the_attributes_of_a_read_only_file_with_an_acl() {
    let script = "
        cd mnt0/w; mkdir roots own; touch {roots,own}/file
        setfattr -n security.capability -v 0x0100000200200000000000000000000000000000 roots/file
        setfattr -n user.a -v b own/file; setfacl -m u:9:r own/file; chmod 444 own/file; chown -R 1234:55 own
        deputy clone roots roots2; same roots roots2
        as_user deputy clone own own2; same own own2";
    run(&cluster(), script);
}

#[test]
fn unpack_by_a_user_outside_the_group_leaves_directories_their_inherited_setgid() {
    let script = "
        umask 022; mkdir local/dir; tar -cf local/t.tar -C local dir; chgrp 77 mnt0/w; chmod g+s mnt0/w
        as_user deputy unpack local/t.tar mnt0/w; stat -c '%a %g' mnt1/w/dir";
    assert_eq!(run(&cluster(), script), "2755 77\n");
}

#[test]
fn remove_spares_a_file_that_is_named_as_a_directory_and_a_mount_point_behind_a_bind_mount() {
    let script = "
        mkdir -p local/view mnt0/w/tree/point; mount --bind mnt0/w local/view; mount -t tmpfs none mnt0/w/tree/point
        touch mnt0/w/{,tree/point/}file
        refused deputy remove mnt0/w/file/; refused deputy remove local/view/tree; ls mnt0/w/{,tree/point/}file";
    assert_says(&run(&cluster(), script), &["Not a directory", "is mounted there"]);
}

/// `deputy who` and `deputy quota` name trees from the root of the file system. Such a path must never succeed and leave its tree.
#[test]
fn remove_fails_on_a_missing_path_that_is_on_no_mount() {
    let script = "
        export DEPUTY_CLUSTER=cluster.toml; top=missing-$RANDOM$RANDOM; mkdir -p mnt0/$top/{42,43}
        refused deputy remove --force /also-$top/42; refused deputy remove $top/42; [[ -d mnt0/$top/42 ]]
        deputy remove --force /$top/42; [[ $(ls mnt1/$top) == 43 ]]";
    assert_eq!(run(&cluster(), script).matches("not on a running Deputy mount").count(), 2);
}

/// Root's, with something for each rule.
const GUARDED: &str = "
    guarded() (
        mkdir -m 777 $1; cd $1; mkdir -m 777 unlisted unsearched fixed sticky group acl hollow
        for dir in unlisted unsearched fixed sticky group acl; do echo $dir >$dir/file; done
        echo secret >secret; cp /bin/true setuid; as_user touch sticky/own
        chmod 600 secret; chmod 6755 setuid; chgrp 55 group; chmod 733 unlisted; chmod 766 unsearched; chmod 755 fixed
        chmod 1777 sticky; chmod 770 group; chmod 700 acl hollow; setfacl -m u:1234:rwx acl
        find . -exec touch -d 2000-01-01 {} +
    )
    guarded local/tree; guarded mnt0/w/tree";

#[test]
fn clone_by_a_user_copies_only_what_cp_would() {
    let script = "
        as_user refused cp -a local/tree local/copy >/dev/null
        as_user refused deputy clone mnt0/w/tree mnt1/w/copy
        same local/copy mnt0/w/copy
        as_user refused deputy clone mnt0/w/tree/fixed mnt0/w/tree/fixed/../fixed2/copy
        as_user refused deputy clone mnt0/w/tree/acl mnt0/w/tree/fixed/copy";
    assert_says(
        &run(&cluster(), &format!("{GUARDED}{script}")),
        &["secret\": Permission denied", "4 entries have"],
    );
}

#[test]
fn remove_by_a_user_leaves_what_rm_would() {
    let script = "
        as_user refused rm -rf local/tree >/dev/null
        as_user refused deputy remove mnt1/w/tree
        diff <(cd local; find tree | sort) <(cd mnt0/w; find tree | sort)";
    let parts =
        ["sticky/file\": Operation not permitted", "fixed/file\": Permission denied", "4 entries have"];
    assert_says(&run(&cluster(), &format!("{GUARDED}{script}")), &parts);
}

#[test]
fn remove_frees_a_whole_tree_but_follows_no_link_and_spares_an_open_file() {
    // `statfs` would count what a directory leaves behind when it moves to another shard.
    let cluster = cluster_of(1);
    run(
        &cluster,
        "cd mnt0/w; plant tree; mkdir kept; echo >kept/file; ln -s ../kept tree/door; ln -s kept link; ln tree/large kept",
    );
    let mut open = File::open(cluster.mount(0).join("w/tree/closed/inner/file")).unwrap();
    let script = "
        cd mnt0/w; python3 -c \"import os; os.chdir('tree'); [(os.mkdir('deep'), os.chdir('deep')) for _ in range(1000)]\"
        refused deputy remove tree/.; refused deputy remove tree/empty/..; refused deputy remove ../../mnt0
        for path in tree/ link missing missing/below; do deputy remove $path; done
        stat -c 'links %h' kept/large; sync -f .";
    assert_says(&run(&cluster, script), &["must end in a name", "links 1"]);
    let mut text = String::new();
    open.read_to_string(&mut text).unwrap();
    assert_eq!((&*text, open.metadata().unwrap().nlink()), ("z\n", 0));
    drop(open);
    assert_eq!(
        ["w", "w/kept"].map(|dir| list(&cluster.mount(1).join(dir)).join(" ")),
        ["kept", "file large"]
    );
    let inodes = || rustix::fs::statvfs(cluster.mount(1)).map(|it| it.f_files - it.f_ffree).unwrap();
    eventually("all else is freed", || inodes() == 5);
}

#[test]
fn bulk_commands_keep_out_of_read_only_mounts_and_from_under_mount_points() {
    let script = "
        mkdir -p local/{view,tree/covered} mnt0/w/tree/covered; echo hidden >mnt0/w/tree/covered/file
        echo new >local/tree/covered/file; tar -cf local/t.tar -C local tree
        mount --bind -o ro mnt0/w local/view; mount -t tmpfs none mnt0/w/tree/covered
        refused deputy remove local/view/tree; refused deputy unpack local/t.tar local/view
        refused deputy clone mnt0/w/tree local/view/copy
        refused deputy clone mnt0/w/tree mnt0/w/copy; refused deputy unpack local/t.tar mnt0/w; refused deputy remove mnt0/w/tree
        grep -r . mnt1/w";
    let said = run(&cluster(), script);
    assert_eq!(
        ["read-only", "is mounted there", ":hidden", ":new"].map(|it| said.matches(it).count()),
        [3, 4, 1, 0],
        "{said}"
    );
}

#[test]
fn bulk_commands_stop_at_their_first_change_after_a_loss() {
    let cluster = crate::loss::cluster_with("mkdir tree; touch tree/{1..9}");
    crate::loss::lose(&cluster, 0, "echo >lost");
    let script = "
        tar -cf t.tar -C mnt1 tree
        refused deputy remove mnt0/tree; refused deputy clone mnt0/tree mnt0/copy; refused deputy unpack t.tar mnt0";
    assert_eq!(run(&cluster, script).matches("Input/output error").count(), 3);
}

#[test]
fn a_removal_that_is_killed_while_it_waits_removes_nothing_later() {
    let cluster = cluster();
    run(&cluster, "mkdir mnt0/w/tree; touch mnt1/w/tree/{1..9}; sync -f mnt1; ls mnt0/w");
    let waiting = || cluster.metric(deputy_local::Node::Mount(0), "deputy_mount_waiting_calls");
    cluster.pause(&[deputy_local::Node::Mount(1)]);
    let mut remove = Command::new(DEPUTY).arg("remove").arg(cluster.mount(0).join("w/tree")).spawn().unwrap();
    eventually("it waits", || waiting() > 0.0);
    remove.kill().and_then(|()| remove.wait()).unwrap();
    eventually("it has stopped", || waiting() == 0.0);
    cluster.resume(&[deputy_local::Node::Mount(1)]);
    assert_eq!(list(&cluster.mount(0).join("w/tree")).len(), 9);
}

#[test]
fn bulk_commands_show_progress_only_on_a_terminal() {
    let script = r#"
        seq 1000000 >local/f; tar -cf local/t.tar -C local f
        [[ -z $(deputy unpack local/t.tar mnt0/w 2>&1) ]]
        script -qec '/proc/self/fd/9 unpack local/t.tar mnt0/w' /dev/null"#;
    assert_says(&run(&cluster(), &format!("export TERM=xterm{script}")), &["MiB"]);
}

#[test]
fn a_job_sees_at_once_what_its_bulk_commands_have_done_and_saves_that() {
    let cluster = cluster();
    run(
        &cluster,
        "plant mnt0/w/tree; tar -cSf local/t.tar -H posix -C mnt0/w/tree .; mkdir mnt0/w/old; sync -f mnt0",
    );
    let script = "
        eval \"$FUNCTIONS\"
        mkdir src; echo old >src/large; cat src/large; [[ ! -e src/fifo && ! -e copy ]]; ls -lR >/dev/null
        deputy unpack ../../local/t.tar src; same ../w/tree src
        deputy clone ../w/tree copy; same src copy
        deputy clone copy ../w/out; same src ../w/out
        deputy remove copy/linked; stat -c %h copy/large
        exec 8<copy/closed; deputy remove copy; deputy remove ../w/old
        [[ ! -e copy && ! -e /proc/self/fd/8/inner && ! -e ../w/old ]]; ls; stat -c %h .";
    let said = succeed(
        job_arguments(&mut Command::new(DEPUTY), &cluster.mount(0).join("job"), script).envs([FUNCTIONS]),
    );
    assert_eq!(said, "old\n2\nsrc\n3\n");
    run(&cluster, "same mnt1/w/tree mnt1/job/src");
}

#[test]
fn only_a_forced_removal_by_root_ends_a_claim_and_that_fails_its_job() {
    let cluster = cluster();
    let script = "umask 0; chmod 777 . ..; mkdir out; echo data >out/file; echo ready; read";
    let mut job =
        Job::start(job_arguments(&mut Command::new(DEPUTY), &cluster.mount(0).join("w/jobs/1"), script));
    job.line();
    let script = "
        cd mnt1/w; refused deputy remove jobs; as_user refused deputy remove --force jobs
        refused deputy remove --force jobs/1/out; refused deputy clone jobs/1/out jobs/1/twin
        deputy clone jobs/1 copy; cat copy/out/file; touch copy/new
        deputy remove --force jobs";
    assert_says(&run(&cluster, script), &["a job has claimed it", "only root", "data"]);
    assert_eq!((job.end().0, list(&cluster.mount(0).join("w"))), (Some(125), vec!["copy".into()]));
}
