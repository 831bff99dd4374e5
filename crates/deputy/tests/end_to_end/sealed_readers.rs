//! Those who use a sealed tree that is not theirs, or lock its files.

use std::fs::File;
use std::process::Command;

use deputy_local::Node;

use crate::bulk::cluster_of;
use crate::harness::{DEPUTY, bash, eventually};
use crate::jobs::Job;
use crate::loss::cluster_with;

/// For anybody but the owner, the kernel reads an ACL in each check of access.
#[test]
fn a_kernel_keeps_a_sealed_tree_and_its_acls_for_a_user_who_does_not_own_it() {
    const LOOK: &str = "
import os, sys
os.setgid(4001); os.setuid(4001)
print(os.access('sub/closed', os.R_OK), flush=True)
for _ in sys.stdin: print(*{os.access('sub/open', os.R_OK) for _ in range(9)}, flush=True)";
    const CLOSE: &str = "import os, struct; entries = [(1, 6, -1), (2, 0, 4001), (4, 4, -1), (16, 4, -1), (32, 4, -1)]
os.setxattr('sub/closed', 'system.posix_acl_access', struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *it) for it in entries))";
    let cluster = cluster_of(1);
    let plant = format!(
        "umask 22; mkdir -p t/sub; cd t; touch sub/{{open,closed}}; python3 -c \"{CLOSE}\"; {DEPUTY} seal ."
    );
    bash(&cluster.mount(0), &plant);
    let mut user =
        Job::start(Command::new("python3").args(["-I", "-c", LOOK]).current_dir(cluster.mount(1).join("t")));
    assert_eq!(user.line(), "False");
    let mut look = || {
        user.go_on();
        user.line()
    };
    assert_eq!(look(), "True");
    cluster.pause(&[Node::Mount(1)]);
    std::thread::scope(|scope| {
        let (done, looked) = std::sync::mpsc::channel();
        scope.spawn(move || done.send(look()));
        let seen = looked.recv_timeout(std::time::Duration::from_secs(60));
        cluster.resume(&[Node::Mount(1)]);
        assert_eq!(seen.as_deref(), Ok("True"));
    });
}

#[test]
fn a_close_reports_that_a_lock_on_a_sealed_file_was_lost() {
    const HOLD: &str = "
import errno, fcntl, os, sys
file = os.open(sys.argv[1], os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_EX); print(flush=True); input()
try: os.close(file); print('closed')
except OSError as error: print(errno.errorcode[error.errno])";
    let cluster = cluster_with(&format!("mkdir t; touch t/f; {DEPUTY} seal t"));
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("t/f"));
    (0..3).for_each(|_| drop(File::open(&here).unwrap()));
    let mut holder = Job::start(Command::new("python3").args(["-c", HOLD]).arg(here));
    holder.line();
    cluster.pause(&[Node::Mount(0)]);
    File::open(there).unwrap().lock().unwrap();
    cluster.resume(&[Node::Mount(0)]);
    eventually("the mount has heard", || cluster.log(Node::Mount(0)).contains("evicted"));
    holder.go_on();
    assert_eq!(holder.line(), "EIO");
}
