//! Extended attributes and POSIX ACLs, with the tools that use them.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use deputy_proto::Acl;
use rustix::fs::{
    Access, AtFlags, XattrFlags, access, accessat, fgetxattr, fsetxattr, getxattr, removexattr, setxattr,
};
use rustix::io::Errno;

use crate::harness::{
    NO_TIMEOUTS, PATIENCE, TestCluster, bash, eventually, succeed, under_load, with_slowed_timeouts,
};
use crate::permissions::as_user;

/// Mounts 0 and 1 have `--xattrs`, and anybody can reach them.
fn cluster() -> TestCluster {
    let cluster = TestCluster::empty();
    succeed(
        cluster.up_command().args(with_slowed_timeouts("--mounts 2 --shards 4")).env("DEPUTY_XATTRS", "true"),
    );
    bash(cluster.layout.root(), "chmod 755 .");
    cluster
}

/// Starts mount 2.
fn mount_with(cluster: &TestCluster, options: &str) {
    fs::create_dir(cluster.mount(2)).unwrap();
    let mut command = cluster.command(&format!("mount {options}"));
    command.arg(cluster.mount(2));
    cluster.start(Node::Mount(2), command);
    eventually("it is mounted", || cluster.log(Node::Mount(2)).contains("mounted path="));
}

fn get(path: &Path, name: &str) -> Result<Vec<u8>, Errno> {
    let mut value = [0; 4096];
    getxattr(path, name, &mut value).map(|len| value[..len].to_vec())
}

const AS_USER: &str = "setpriv --reuid 1234 --regid 1234 --clear-groups";
/// Everything about a tree that these tests care for.
const DESCRIBE: &str =
    "find . | sort | xargs stat -c '%n %A %u'; find . | sort | xargs getfattr -hd -m- -e hex";

#[test]
fn attributes_are_set_replaced_and_removed_and_the_other_mount_sees_each_step() {
    let cluster = cluster();
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("f"));
    fs::write(&here, "").unwrap();
    let set = |name, value: &[u8], flags| setxattr(&here, name, value, flags);
    assert_eq!(get(&there, "user.a"), Err(Errno::NODATA));
    assert_eq!(set("user.a", b"1", XattrFlags::REPLACE), Err(Errno::NODATA));
    for value in [&b"1"[..], b"", &[7; 4000]] {
        set("user.a", value, XattrFlags::empty()).unwrap();
        assert_eq!(get(&there, "user.a").unwrap(), value);
    }
    assert_eq!(getxattr(&there, "user.a", &mut [0; 10]), Err(Errno::RANGE));
    assert_eq!(set("user.a", b"2", XattrFlags::CREATE), Err(Errno::EXIST));
    assert_eq!(set("user.b", &[0; 100], XattrFlags::empty()), Err(Errno::NOSPC));
    assert_eq!(set("other.b", b"", XattrFlags::empty()), Err(Errno::OPNOTSUPP));
    removexattr(&there, "user.a").unwrap();
    assert_eq!(
        (get(&here, "user.a"), removexattr(&here, "user.a")),
        (Err(Errno::NODATA), Err(Errno::NODATA))
    );

    set("trusted.t", b"", XattrFlags::empty()).unwrap();
    set("user.u", b"", XattrFlags::empty()).unwrap();
    let names = |who| bash(&cluster.mount(1), &format!("{who} getfattr -m- f"));
    assert_eq!([names(""), names(AS_USER)], ["# file: f\ntrusted.t\nuser.u\n\n", "# file: f\nuser.u\n\n"]);
}

#[test]
fn copies_keep_attributes_and_acls_through_a_restart_of_everything() {
    let cluster = cluster();
    let source = cluster.scratch().join("tree");
    bash(
        &cluster.scratch(),
        "mkdir -p tree/dir; cd tree; echo 1 | tee plain program >dir/f; ln -s plain link
         setfattr -n user.a -v 1 dir dir/f; setfattr -hn trusted.b -v 2 link
         setfacl -m u:1234:rw dir/f; setfacl -dm g:77:rx dir; setcap cap_net_raw+ep program",
    );
    let copies = [
        "cp -a $0/. .",
        "rsync -aXA $0/ .",
        "tar --xattrs --acls -cC $0 . | tar --xattrs --xattrs-include='*' --acls -x",
    ];
    for (n, copy) in copies.iter().enumerate() {
        let copy = copy.replace("$0", source.to_str().unwrap());
        assert_eq!(bash(&cluster.mount(0), &format!("mkdir {n}; cd {n}; ({copy}) 2>&1; sync -f .")), "");
    }
    cluster.kill(&cluster.servers());
    cluster.kill(&[Node::Mount(0)]);
    cluster.revive();
    for n in 0..copies.len() {
        assert_eq!(bash(&cluster.mount(1).join(n.to_string()), DESCRIBE), bash(&source, DESCRIBE), "{n}");
    }
    succeed(&mut cluster.command("fsck"));
}

/// The second mount fills directories that the first has made, so they move to other shards with their ACLs.
#[test]
fn acls_follow_the_rules_of_a_local_disk() {
    let cluster = cluster();
    let steps = [
        "mkdir top; cd top; mkdir {a..h} minimal; setfacl -dm u:1234:rwx,o::- {a..h}; setfacl -dm g::rwx minimal",
        "cd top; umask 77; for d in *; do mkdir $d/dir; touch $d/f $d/dir/g; mkfifo $d/p; ln -s f $d/l; done; touch f",
        "cd top; chmod 640 a/f; chmod g=x b/dir; setfacl -b c/f; setfacl -k d minimal minimal; touch d/later",
        &format!("cd top; chown 1234:77 e/f; chmod 2775 e/f; chmod o+x e; {AS_USER} setfacl -m u:5:r e/f"),
    ];
    let local = cluster.scratch();
    for (n, step) in steps.into_iter().enumerate() {
        bash(&local, step);
        bash(&cluster.mount(n as u32 % 2), step);
        for k in [0, 1] {
            assert_eq!(
                bash(&cluster.mount(k).join("top"), DESCRIBE),
                bash(&local.join("top"), DESCRIBE),
                "{step}"
            );
        }
    }
}

/// The mode stays the same throughout, and the kernel keeps an ACL with no timeout.
#[test]
fn a_change_of_an_acl_binds_users_of_another_mount_at_once() {
    let cluster = cluster();
    bash(&cluster.mount(0), "mkdir dir; touch dir/g f; ln f link; setfacl -m u:1234:rx,m::rx,o::- dir f");
    let ours = cluster.mount(0);
    let script = format!(
        "for round in {{1..30}}; do
             for perm in - rx; do
                 setfacl -nm u:1234:$perm {0}/f {0}/dir
                 ((round % 3)) || stat link dir >/dev/null
                 for path in f dir/g f dir/g f dir/g; do
                     {AS_USER} cat $path 2>/dev/null && got=rx || got=-
                     [[ $got == $perm ]] || {{ echo \"round $round: $path gave $got\"; exit 1; }}
                 done
             done
         done",
        ours.display()
    );
    bash(&cluster.mount(1), &script);
}

/// Reading an ACL checks no permission, so through a descriptor the kernel has no reason to ask for the attributes first.
#[test]
fn an_acl_that_was_read_before_another_mount_changed_it_is_read_anew() {
    let cluster = cluster();
    bash(&cluster.mount(0), "mkdir dir; touch f");
    for (path, option, name) in [
        ("f", "", "system.posix_acl_access"),
        ("dir", "", "system.posix_acl_access"),
        ("dir", "-d", "system.posix_acl_default"),
    ] {
        let there = fs::File::open(cluster.mount(1).join(path)).unwrap();
        let read = || {
            let mut value = [0; 4096];
            fgetxattr(&there, name, &mut value).map(|len| value[..len].to_vec())
        };
        for change in ["-m u:1:r", "-m u:2:r", "-b", "-m u:3:r", "-b"] {
            let before = read();
            bash(&cluster.mount(0), &format!("setfacl {option} {change} {path}"));
            let after = read();
            assert_eq!(after, get(&cluster.mount(0).join(path), name), "{name} of {path} after {change}");
            assert_ne!(after, before);
        }
    }
}

#[test]
fn capabilities_work_until_any_mount_changes_the_program() {
    let cluster = cluster();
    mount_with(&cluster, "--xattrs --allow-setuid");
    let can_read =
        || bash(&cluster.mount(2), &format!("{AS_USER} ./cat secret 2>/dev/null || :")) == "read\n";
    bash(&cluster.mount(0), "cp /bin/cat .; echo read >secret; chmod 600 secret");
    for (k, change) in
        [(0, "echo >>cat"), (1, "chown 1 cat"), (2, "truncate -s +1 cat"), (1, "fallocate -l 1M cat")]
    {
        assert!(!can_read());
        bash(&cluster.mount(0), "setcap cap_dac_override+ep cat");
        // The mounts' own calls, by which they follow such a change, must leave them alone.
        for mode in ["555", "755"] {
            bash(&cluster.mount(1), &format!("chmod {mode} cat"));
            assert!(can_read());
        }
        bash(&cluster.mount(k), change);
    }
    assert!(!can_read());
}

#[test]
fn a_mount_without_the_option_lists_none_and_keeps_to_their_rules() {
    let cluster = cluster();
    mount_with(&cluster, "");
    bash(
        &cluster.mount(0),
        "mkdir d; cd d; touch f; setcap cap_kill+p f; setfattr -n user.a f; setfacl -dm u:5:r .",
    );
    let plain = cluster.mount(2).join("d");
    assert_eq!(bash(&plain, "(tar --xattrs --acls -c . | tar -t | sort; getfattr -m- f) 2>&1"), "./\n./f\n");
    assert_eq!(get(&plain.join("f"), "user.a"), Err(Errno::OPNOTSUPP));
    bash(&plain, "echo changed >>f; touch new");
    let seen = bash(&cluster.mount(1).join("d"), "getfattr -m- f new");
    assert_eq!(seen, "# file: f\nuser.a\n\n# file: new\nsystem.posix_acl_access\n\n");
}

/// The mode's group bits are the ACL's mask, and allow more than the ACL gives the group.
#[test]
fn a_mount_without_the_option_enforces_acls() {
    let cluster = cluster();
    mount_with(&cluster, "");
    bash(
        &cluster.mount(0),
        "mkdir d; touch f named d/g; mkfifo p; chgrp 1234 d f p
         setfacl -m g::-,u:5:rwx,o::- d f p; setfacl -m u:1234:- named",
    );
    let script = format!(
        "for call in 'cat f' 'echo >f' 'test -r f' 'cat named' 'ls d' 'cd d' 'cat d/g' 'touch d/h' 'true <>p'; do
             if {AS_USER} sh -c \"$call\" >/dev/null 2>&1; then echo $call; fi
         done
         cp -a f copy; diff <(getfacl -c f) <(getfacl -c copy)"
    );
    assert_eq!(bash(&cluster.mount(2), &script), "");
}

#[test]
fn roots_fallocate_takes_a_programs_capabilities_and_leaves_its_setuid_bit() {
    let cluster = cluster();
    let script = "touch f; chmod 4755 f; setcap cap_net_raw+ep f; fallocate -l 99 f; stat -c %a f; getcap f";
    assert_eq!(bash(&cluster.mount(0), script), "4755\n");
}

/// The mode shows the ACL's mask, as if the group had those rights.
#[test]
fn the_owning_group_gets_no_access_while_an_acl_that_gave_it_none_is_taken_away() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir -m 755 d; mkdir -m 700 d/x; chgrp 1234 d/x; setfacl -m u:77:rwx d/x");
    let (path, parent) = (cluster.mount(0).join("d/x"), fs::File::open(cluster.mount(1).join("d")).unwrap());
    let name = "system.posix_acl_access";
    let states = [Acl::of_perm(0o700).to_bytes().to_vec(), get(&path, name).unwrap()];
    let (tries, successes) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let try_once = |_| {
        let outcome = accessat(&parent, "x", Access::READ_OK, AtFlags::empty());
        successes.fetch_add((outcome != Err(Errno::ACCESS)).into(), SeqCst);
        tries.fetch_add(1, SeqCst);
    };
    under_load(
        1,
        |_| as_user(|| (0..100).for_each(try_once)),
        || {
            for state in states.iter().cycle().take(200) {
                // No try spans two changes.
                let before = tries.load(SeqCst);
                while tries.load(SeqCst) < before + 2 {
                    std::thread::sleep(Duration::from_millis(1));
                }
                setxattr(&path, name, state, XattrFlags::empty()).unwrap();
            }
        },
    );
    assert_eq!(successes.into_inner(), 0);
}

/// Root takes a directory through the `steps` again and again, while users in the group 1234 try it on another mount.
/// Returns how many of their tries were allowed, and how many refused. Each of their threads may bring the kernel new owners.
fn try_during(up: fn(&str) -> TestCluster, steps: [&str; 4]) -> [usize; 2] {
    const CYCLE: &str = "
import os, struct, sys, time
NAME = 'system.posix_acl_access'
def acl(group, user=77):
    entries = [(1, 7, -1), (2, 7, user), (4, group, -1), (16, 7, -1), (32, 0, -1)]
    os.setxattr('x', NAME, struct.pack('I', 2) + b''.join(struct.pack('HHi', *it) for it in entries))
def plain(): os.removexattr('x', NAME)
def group(gid): os.chown('x', 0, gid)
for number, step in enumerate(sys.argv[2:] * int(sys.argv[1])):
    exec(step)
    time.sleep(number % 3 / 2000)";
    let cluster = up(&format!("--mounts 2 --servers 1 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir -m 755 d; mkdir -m 700 d/x");
    let cycle = |rounds| {
        succeed(
            Command::new("python3")
                .args(["-c", CYCLE, rounds])
                .args(steps)
                .current_dir(cluster.mount(0).join("d")),
        );
    };
    cycle("1");
    let (parent, counts) =
        (fs::File::open(cluster.mount(1).join("d")).unwrap(), <[AtomicUsize; 2]>::default());
    let try_once = |_| {
        let outcome = accessat(&parent, "x", Access::READ_OK, AtFlags::empty());
        assert!(matches!(outcome, Ok(()) | Err(Errno::ACCESS)), "{outcome:?}");
        counts[usize::from(outcome.is_err())].fetch_add(1, SeqCst);
    };
    let has_tried_enough = || {
        cycle("100");
        counts.iter().map(|it| it.load(SeqCst)).sum::<usize>() > 1000
    };
    under_load(
        3,
        |_| as_user(|| (0..100).for_each(try_once)),
        || eventually("they have tried", has_tried_enough),
    );
    counts.map(AtomicUsize::into_inner)
}

#[test]
fn a_group_gets_no_access_by_an_acl_that_was_set_after_it_lost_the_inode() {
    for last in ["acl(7)", "plain()"] {
        assert_eq!(
            try_during(TestCluster::up, ["acl(0)", "group(1234)", "group(3000)", last])[0],
            0,
            "{last}"
        );
    }
}

#[test]
fn a_user_keeps_its_access_while_that_passes_from_its_group_to_its_name() {
    assert_eq!(try_during(TestCluster::up, ["group(1234)", "acl(7)", "acl(7, 1234)", "group(3000)"])[1], 0);
}

#[test]
fn a_hidden_caller_gets_no_access_by_an_acl_that_was_set_after_its_group_lost_the_inode() {
    for last in ["acl(7)", "plain()"] {
        let steps = ["acl(0)", "group(1234)", "group(3000)", last];
        assert_eq!(try_during(TestCluster::up_with_hidden_calls, steps)[0], 0, "{last}");
    }
}

#[test]
fn a_hidden_caller_keeps_its_access_while_that_passes_from_its_group_to_its_name() {
    let steps = ["group(1234)", "acl(7)", "acl(7, 1234)", "group(3000)"];
    assert_eq!(try_during(TestCluster::up_with_hidden_calls, steps)[1], 0);
}

/// The ACL changes many times in each round trip.
#[test]
fn a_check_of_access_ends_though_another_mount_never_stops_changing_the_acl() {
    for up in [TestCluster::up, TestCluster::up_with_hidden_calls] {
        let cluster = up(&format!("--mounts 2 --servers 1 --shards 1 --rtt-us 50000 {NO_TIMEOUTS}"));
        bash(&cluster.mount(0), "touch f; chown 77 f; setfacl -m u:1000:r f; sync -f .");
        let (file, user) = (fs::File::open(cluster.mount(0).join("f")).unwrap(), AtomicU32::new(1000));
        let (name, mut first) = ("system.posix_acl_access", [0; 44]);
        assert_eq!(fgetxattr(&file, name, &mut first), Ok(44));
        let change = |_| {
            // The id of the second entry.
            let acl = [&first[..16], &user.fetch_add(1, SeqCst).to_le_bytes(), &first[20..]].concat();
            fsetxattr(&file, name, &acl, XattrFlags::empty()).unwrap();
        };
        let ((tell, told), path) = (mpsc::channel(), cluster.mount(1).join("f"));
        let mut outcome = None;
        under_load(1, change, || {
            eventually("the changes have begun", || user.load(SeqCst) > 1100);
            thread::spawn(move || tell.send((0..5).try_for_each(|_| access(&path, Access::READ_OK))));
            outcome = told.recv_timeout(PATIENCE).ok();
        });
        assert_eq!(outcome, Some(Ok(())));
    }
}

#[test]
fn a_program_reads_back_the_acl_that_it_has_set_beside_a_chown_though_it_is_hidden_or_gets_signals() {
    const SCRIPT: &str = "
import errno, os, signal, struct
NAME, file = 'system.posix_acl_access', os.open('f', os.O_CREAT)
signal.signal(signal.SIGALRM, lambda *_: 0)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
for user in range(1, 2000):
    entries = [(1, 6, -1), (2, 4, user), (4, 4, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack('I', 2) + b''.join(struct.pack('HHi', *it) for it in entries)
    os.fstat(file); os.fchown(file, user, user); os.setxattr(file, NAME, acl)
    assert os.getxattr(file, NAME) == acl
    os.fstat(file); os.removexattr(file, NAME)
    try: assert not os.getxattr(file, NAME)
    except OSError as error: assert error.errno == errno.ENODATA
signal.setitimer(signal.ITIMER_REAL, 0)";
    for up in [TestCluster::up, TestCluster::up_with_hidden_calls] {
        let cluster = up("--servers 1 --shards 1");
        succeed(Command::new("python3").args(["-c", SCRIPT]).current_dir(cluster.mount(0)));
    }
}
