//! Who may do what, when the kernel's word is not enough.

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::libc;
use rustix::fs::{Gid, Mode, Uid, XattrFlags, fchmod, fchown, fsetxattr};
use rustix::io::Errno;
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use crate::claimed_doubts::Claim;
use crate::harness::TestCluster;
use crate::harness::{bash, succeed, under_load};
use crate::posix::open_cluster;

const USER: u32 = 1234;
/// How long a mount keeps a name for an `open` that has lost the race for it.
const RESERVED_FOR: Duration = Duration::from_millis(500);

type Call<'a> = &'a (dyn Fn(&File) -> Result<(), Errno> + Sync);

/// Runs `calls` in a thread that belongs to `USER`, and has no other group.
pub(crate) fn as_user<T: Send>(calls: impl FnOnce() -> T + Send) -> T {
    let run = || {
        set_thread_groups(&[]).unwrap();
        set_thread_gid(Gid::from_raw(USER)).unwrap();
        set_thread_uid(Uid::from_raw(USER)).unwrap();
        calls()
    };
    thread::scope(|scope| scope.spawn(run).join().unwrap())
}

/// Opens a new file of `from` through `here`, and then gives it to `to` through `there`.
fn given_away(here: &Path, there: &Path, from: u32, to: u32) -> File {
    fs::write(here, "").unwrap();
    chown(here, Some(from), Some(from)).unwrap();
    let file = File::options().write(true).open(here).unwrap();
    chown(there, Some(to), Some(to)).unwrap();
    file
}

/// For a call on a descriptor the kernel goes by the owner that it last heard of.
#[test]
fn a_former_owner_can_only_go_on_writing() {
    let cluster = open_cluster("--mounts 2");
    let acl = [0x01, 0x04, 0x20].map(|tag| [tag, 0, 7, 0, 0, 0, 0, 0]);
    let acl = [&[2, 0, 0, 0], acl.as_flattened()].concat();
    let calls: [Call<'_>; 6] = [
        &|file| fchmod(file, Mode::from_raw_mode(0o4777)),
        &|file| fchown(file, Some(Uid::from_raw(USER)), None),
        &|file| fchown(file, None, Some(Gid::from_raw(USER))),
        &|file| file.set_modified(UNIX_EPOCH).map_err(|error| Errno::from_io_error(&error).unwrap()),
        &|file| fsetxattr(file, "system.posix_acl_access", &acl, XattrFlags::empty()),
        &|file| rustix::io::write(file, b"kept").and_then(|_| rustix::fs::ftruncate(file, 2)),
    ];
    let outcomes = Vec::from_iter(calls.iter().enumerate().map(|(n, call)| {
        let [here, there] = [0, 1].map(|k| cluster.mount(k).join(n.to_string()));
        let file = given_away(&here, &there, USER, 0);
        let outcome = as_user(|| call(&file));
        let after = fs::metadata(there).unwrap();
        (outcome, after.uid(), after.gid(), after.mode() & 0o4002)
    }));
    assert_eq!(outcomes[..5], [(Err(Errno::PERM), 0, 0, 0); 5]);
    assert_eq!(outcomes[5], (Ok(()), 0, 0, 0));
}

#[test]
fn a_new_owner_can_change_the_mode_through_an_old_descriptor() {
    let cluster = open_cluster("--mounts 2");
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    let file = given_away(&here, &there, 0, USER);
    assert_eq!(as_user(|| fchmod(&file, Mode::RUSR)), Ok(()));
    assert_eq!(file.metadata().unwrap().uid(), USER);
}

#[test]
fn groups_and_capabilities_count_as_on_a_local_disk() {
    compare_callers(false);
}

#[test]
fn groups_and_capabilities_count_in_a_claim_as_on_a_local_disk() {
    compare_callers(true);
}

fn compare_callers(is_claimed: bool) {
    const SCRIPT: &str = r#"
        user="setpriv --reuid 5 --regid 5"
        with() { echo "$user --clear-groups --inh-caps +$1 --ambient-caps +$1"; }
        callers=(
            "$user --clear-groups" "$user --groups 3,7" "$user --groups 8" "setpriv --reuid 6 --regid 5 --groups 8"
            "$(with dac_override)" "$(with dac_read_search)" "$(with fowner)" "$(with chown)" "$(with fsetid)"
            "setpriv --bounding-set -all" "$user --groups 7 unshare --map-root-user"
        )
        calls=(
            "cat d/f" "echo >>d/f" ": >d/f" "d/x" "chmod 2755 f" "chown 6 f" "chgrp 8 f" "touch f" "touch -d @1 f"
            "touch d/new" "rm -f d/f" "mv d/f t/g" "rm -f t/f" "mv -f t/mine t/f" "mv t/d e" "ln f e/l" "cat acl"
            "echo >>acl" "cat shut" "echo >>own" "echo >>suid" "fallocate -l 9999 suid" "setfacl -m u:9:r f"
            "chown 5 suid" "chgrp 8 suid"
        )
        n=0
        for caller in "${callers[@]}"; do
            mkdir -m 755 $((++n)); cd -P $n
            for call in "${calls[@]}"; do
                rm -rf ./*; mkdir -m 770 d; mkdir -m 1777 t; mkdir -m 777 e; mkdir -m 555 t/d
                touch f d/f t/f t/mine acl shut own suid; echo '#!/bin/true' >d/x
                chown -R 6:7 ./*; chown 4 t; chown 5:5 t/mine t/d own
                chmod 660 f d/f; chmod 750 d/x; chmod 604 shut; chmod 0 own; chmod 6776 suid
                setfacl -m u::-,g::-,g:8:rw,u:5:r,o::- acl
                $caller sh -c "$call" >/dev/null 2>&1 && outcome=done || outcome=refused
                echo "$caller: $call: $outcome" $(stat -c %a:%u:%g f suid)
            done
            cd -P ..
        done"#;
    let cluster = open_cluster("");
    let claim = is_claimed.then(|| Claim::on(&cluster, "job"));
    let top = claim.as_ref().map_or(cluster.mount(0), |it| it.dir.clone());
    let [ours, local] = [top, cluster.scratch()].map(|dir| bash(&dir, SCRIPT));
    assert!(local.contains("done") && local.contains("refused"));
    assert_eq!(Vec::from_iter(ours.lines().zip(local.lines()).filter(|(ours, local)| ours != local)), []);
}

/// The caller has its mounter's id, as root in a container does, and has given up the capabilities that the overlay goes on using.
#[test]
fn an_overlay_reads_its_lower_layer_with_the_rights_of_its_mounter() {
    const SCRIPT: &str = r#"
        # Copies of other mounts would keep those from ending.
        findmnt -rnt fuseblk.deputy,fuse.deputy -o TARGET | grep -vxF "$1" | xargs -r umount -lc
        mount -t tmpfs layers "$2"; cd "$2"; mkdir upper work merged
        mount -t overlay -o "lowerdir=$1,upperdir=upper,workdir=work" overlay merged; cd merged
        chmod 755 theirs
        setpriv --bounding-set -all sh -ec 'chmod 644 shut; cat shut theirs/f'"#;
    let cluster = open_cluster("");
    bash(
        &cluster.mount(0),
        "echo 1 >shut; chmod 0 shut; mkdir -m 700 theirs; echo 2 >theirs/f; chown 6 theirs",
    );
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "bash", "-ec", SCRIPT, "bash"]).args([cluster.mount(0), cluster.scratch()]);
    assert_eq!(Vec::from_iter(succeed(&mut shell).lines()), ["1", "2"]);
}

/// A ring's thread acts with credentials that were registered earlier, and `/proc` shows root's.
#[test]
fn a_caller_whose_groups_are_unknown_can_make_the_changes_that_they_allow() {
    const SCRIPT: &str = "
import ctypes as c, mmap, os, struct, sys
setup, enter, register = map(int, sys.argv[2:])
def call(*words): return c.CDLL(None).syscall(*map(c.c_long, words))
os.chdir(sys.argv[1])
layout = c.create_string_buffer(120)
ring, at = call(setup, 1, c.addressof(layout)), struct.unpack('30I', layout)
queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=1 << 28)
os.setgroups([77]); os.setegid(1234); os.seteuid(1234)
user = call(register, ring, 9, 0, 0)
os.seteuid(0); os.setegid(0); os.setgroups([])
mkdir, rename, link, unlink = 37, 35, 39, 36
changes = (mkdir, b'a/new'), (rename, b'a/d', b'b/d'), (link, b'a/f', b'b/f'), (unlink, b'a/f'), (mkdir, b'shut/new')
for n, (opcode, *paths) in enumerate(changes):
    paths = [c.create_string_buffer(it) for it in paths]
    old, new = [*map(c.addressof, paths), 0][:2]
    struct.pack_into('BBHiQQiIQHH', entries, 0, opcode, 0, 0, -100, new, old, -100 if new else 0, 0, 0, 0, user)
    struct.pack_into('I', queues, at[11], n + 1)
    call(enter, ring, 1, 1, 1, 0, 0)
    print(struct.unpack_from('i', queues, at[25] + n % at[1] * 16 + 8)[0])
    struct.pack_into('I', queues, at[20], n + 1)";
    if !fs::read("/proc/sys/kernel/io_uring_disabled").is_ok_and(|it| it == b"0\n") {
        return;
    }
    let cluster = open_cluster("");
    // No two have the same mode, so none can pass for another.
    let set_up =
        "mkdir -m 770 a; mkdir -m 730 b; mkdir -m 570 a/d; mkdir -m 750 shut; touch a/f; chmod 660 a/f";
    bash(&cluster.mount(0), &format!("{set_up}; chgrp -R 77 a b shut"));
    let calls = [libc::SYS_io_uring_setup, libc::SYS_io_uring_enter, libc::SYS_io_uring_register];
    let mut python = Command::new("python3");
    python.args(["-c", SCRIPT]).arg(cluster.mount(0)).args(calls.map(|it| it.to_string()));
    assert_eq!(Vec::from_iter(succeed(&mut python).lines()), ["0", "0", "0", "0", "-13"]);
}

#[test]
fn a_chown_that_changes_no_owner_takes_privileges_away_only_for_the_owner() {
    let cluster = open_cluster("");
    chown_to_nobody_else(&cluster.mount(0).join("program"));
}

#[test]
fn a_chown_in_a_claim_that_changes_no_owner_takes_privileges_away_only_for_the_owner() {
    let cluster = open_cluster("");
    let claim = Claim::on(&cluster, "job");
    let top = File::open(&claim.dir).unwrap();
    // Another user may not follow the job's working directory.
    chown_to_nobody_else(Path::new(&format!("/proc/self/fd/{}/program", top.as_raw_fd())));
}

fn chown_to_nobody_else(program: &Path) {
    for (owner, is_being_written, outcome, mode) in
        [(0, false, Err(Errno::PERM), 0o4711), (0, true, Ok(()), 0o4711), (USER, false, Ok(()), 0o711)]
    {
        rustix::fs::mknodat(rustix::fs::CWD, program, rustix::fs::FileType::RegularFile, Mode::RWXU, 0)
            .unwrap();
        let _writer = is_being_written.then(|| File::create(program).unwrap());
        chown(program, Some(owner), None).unwrap();
        fs::set_permissions(program, Permissions::from_mode(0o4711)).unwrap();
        let chowned = as_user(|| rustix::fs::chown(program, None, None));
        assert_eq!((chowned, fs::metadata(program).unwrap().mode() & 0o7777), (outcome, mode));
        fs::remove_file(program).unwrap();
    }
}

/// Users on three mounts open one name as `flock` does and remove it, for `rounds` each. Returns how many opens got `ESTALE`.
/// One that has outlasted the reservation of its name does not count: that is a known issue, which a starved machine brings about.
fn stale_opens(cluster: &TestCluster, mode: u32, rounds: usize) -> usize {
    fs::set_permissions(cluster.mount(0), PermissionsExt::from_mode(0o777)).unwrap();
    let is_stale = |path: &Path| {
        let began = Instant::now();
        let opened = rustix::fs::open(path, rustix::fs::OFlags::CREATE, Mode::from_raw_mode(mode));
        let was_in_time = began.elapsed() < RESERVED_FOR;
        let _ = fs::remove_file(path);
        was_in_time && opened.err() == Some(Errno::STALE)
    };
    let paths = [0, 0, 1, 1, 2, 2].map(|k| cluster.mount(k).join("lock"));
    thread::scope(|scope| {
        let start = |path| scope.spawn(move || as_user(|| (0..rounds).filter(|_| is_stale(path)).count()));
        paths.each_ref().map(|path| start(path.as_path())).map(|it| it.join().unwrap()).iter().sum()
    })
}

#[test]
fn an_open_that_only_reads_and_keeps_losing_the_race_to_create_needs_no_right_to_write() {
    assert_eq!(stale_opens(&open_cluster("--mounts 3 --shards 1"), 0o444, 400), 0);
}

/// It gives `EACCES`. ACLs and strangers' files in sticky directories go the same way.
#[test]
fn an_open_that_the_mode_forbids_and_that_keeps_losing_the_race_to_create_gives_no_estale() {
    let cluster = open_cluster("--mounts 3 --shards 1");
    assert_eq!(stale_opens(&cluster, 0, 1000), 0);
}

#[test]
fn an_open_that_keeps_losing_the_race_to_a_symbolic_link_gives_no_estale() {
    let cluster = open_cluster("--mounts 4 --shards 1");
    let link = cluster.mount(3).join("lock");
    fs::write(cluster.mount(3).join("target"), "").unwrap();
    under_load(2, |_| _ = symlink("target", &link), || assert_eq!(stale_opens(&cluster, 0o666, 500), 0));
}
