//! The mount looks in `/proc` for where a `read` puts its bytes. Its caller can change what is found there, delay it, or spoil it.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Lines, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;
use std::time::Duration;

use deputy_local::{Node, Signal};
use rustix::mm::ProtFlags;
use rustix::process::{Pid, kill_process};

use crate::claimed_doubts::Claim;
use crate::harness::{NO_TIMEOUTS, TestCluster, bash, eventually, stop};
use crate::open_files::{Mapping, open_both_ways};

/// As an ordinary user, it makes a `preadv` of `source` for each line of input. The list of buffers is a mapped file.
const READER: &str = "
import ctypes as c, errno, mmap, os, sys
libc = c.CDLL(None, use_errno=True)
libc.mmap.restype = c.c_long
def mapped(path, writes=False, **where):
    file = os.open(path, os.O_CREAT | os.O_RDWR if writes else os.O_RDONLY, **where)
    address = libc.mmap(None, c.c_long(4096), 1 + 2 * writes, mmap.MAP_SHARED, file, c.c_long(0))
    assert address != -1
    os.close(file)
    return address
buffers, direct = mapped(sys.argv[1]), 0
exec(sys.argv[2])
os.setuid(1234)
source, own = os.open('source', os.O_RDONLY | direct), mapped('own', True)
print(own, mapped('roots'), sep='\\n', flush=True)
while True:
    c.memset(own + 4, ord('.'), 1), c.string_at(buffers, 16)
    print('ready', flush=True)
    input()
    count = libc.preadv(source, c.c_long(buffers), 1, c.c_long(0))
    print(count if count >= 0 else errno.errorcode[c.get_errno()], flush=True)
    input()";

struct Scene {
    reader: Reader,
    list: File,
    own: File,
    /// Where the reader has mapped root's file, to read it.
    roots: u64,
    /// The reader's directory, and the process that serves that.
    dir: PathBuf,
    daemon: Pid,
    _claim: Option<Claim>,
    cluster: TestCluster,
}

struct Reader(Child, Lines<BufReader<ChildStdout>>);

impl Reader {
    fn go_on(&mut self) {
        self.0.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    }

    fn says(&mut self) -> String {
        self.1.next().unwrap().unwrap()
    }
}

impl Drop for Scene {
    /// After a failure, closing a file would wait for a paused mount.
    fn drop(&mut self) {
        let _ = self.reader.0.kill();
        let _ = kill_process(self.daemon, Signal::CONT);
        (0..2).for_each(|k| _ = self.cluster.layout.process(Node::Mount(k)).signal(Signal::CONT));
    }
}

impl Scene {
    /// The reader does `first` as root. Its list is in the directory `lists`, and names its own file's mapping.
    fn new(lists: &str, first: &str) -> Scene {
        Scene::start(lists, first, false)
    }

    /// Only a read with `O_DIRECT` goes past a claim's page cache.
    fn in_a_claim(lists: &str) -> Scene {
        Scene::start(lists, "direct = os.O_DIRECT", true)
    }

    fn start(lists: &str, first: &str, is_claimed: bool) -> Scene {
        let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
        let set_up =
            "printf read >source; printf ..... >own; printf root >roots; chmod 644 *; chown 1234 own";
        bash(&cluster.mount(0), &format!("mkdir -m 755 d lists; cd d; {set_up}; sync -f ."));
        let claim = is_claimed.then(|| Claim::on(&cluster, "d"));
        let mount = cluster.layout.process(Node::Mount(0)).pid().unwrap().and_then(Pid::from_raw).unwrap();
        let (dir, daemon) =
            claim.as_ref().map_or((cluster.mount(0).join("d"), mount), |it| (it.dir.clone(), it.daemon));
        let path = cluster.layout.root().join(lists).join("list");
        fs::write(&path, [0; 16]).unwrap();
        let mut python = Command::new("python3");
        python.args(["-I", "-c", READER]).arg(&path).arg(first).current_dir(&dir);
        let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut reader = Reader(child, lines);
        let [buffer, roots] = [(); 2].map(|()| reader.says().parse().unwrap());
        let (list, own) = (open_both_ways(&path), open_both_ways(&dir.join("own")));
        let mut scene = Scene { reader, list, own, roots, dir, daemon, _claim: claim, cluster };
        // A first read fetches all that the next one needs.
        scene.aim_at(buffer);
        assert_eq!(scene.reader.says(), "ready");
        scene.reader.go_on();
        assert_eq!(scene.reader.says(), "4");
        scene.own.write_all_at(b"....", 0).and_then(|()| scene.own.sync_all()).unwrap();
        scene
    }

    fn aim_at(&self, address: u64) {
        self.list.write_all_at([address, 4].map(u64::to_ne_bytes).as_flattened(), 0).unwrap();
    }

    /// Leaves the mount paused, with a request for which the kernel has copied the list, and taken hold of the buffer's page.
    fn begin_read(&mut self) {
        self.reader.go_on();
        assert_eq!(self.reader.says(), "ready");
        stop(&[self.daemon]);
        self.reader.go_on();
        eventually("the read waits", || {
            has_thread_in(self.reader.0.id(), &["fuse_direct_io", "request_wait"])
        });
    }

    /// Leaves the second mount paused, and the first one's look waiting for it.
    fn begin_read_with_a_late_look(&mut self) {
        self.begin_read();
        // This drops the list's page.
        self.list.write_all_at(&4u64.to_ne_bytes(), 8).unwrap();
        self.cluster.pause_every_thread(Node::Mount(1));
        self.resume();
        eventually("the look waits", || has_thread_in(self.daemon, &["mem_rw", "filemap_fault"]));
    }

    fn resume(&self) {
        kill_process(self.daemon, Signal::CONT).unwrap();
    }

    fn saved(&self, name: &str) -> String {
        self.own.sync_all().unwrap();
        fs::read_to_string(self.cluster.mount(1).join("d").join(name)).unwrap()
    }
}

pub(crate) fn has_thread_in(process: impl ToString, functions: &[&str]) -> bool {
    let threads = fs::read_dir(Path::new("/proc").join(process.to_string()).join("task")).unwrap();
    let mut stacks = threads.flatten().flat_map(|it| fs::read_to_string(it.path().join("stack")));
    stacks.any(|stack| functions.iter().all(|it| stack.contains(it)))
}

#[test]
fn a_reader_that_changes_its_list_of_buffers_cannot_write_a_file_that_it_may_only_read() {
    assert_changed_list_writes_nothing(Scene::new("", ""));
}

#[test]
fn a_reader_in_a_claim_that_changes_its_list_of_buffers_cannot_write_a_file_that_it_may_only_read() {
    assert_changed_list_writes_nothing(Scene::in_a_claim(""));
}

fn assert_changed_list_writes_nothing(mut scene: Scene) {
    let _roots = open_both_ways(&scene.dir.join("roots"));
    scene.begin_read();
    scene.aim_at(scene.roots);
    scene.resume();
    assert_eq!([scene.reader.says(), scene.saved("roots")], ["4", "root"]);
}

fn assert_read_outlasts_a_drop_though_the_reader_maps(name: &str) {
    // `fsopen`, `fsconfig` and `fsmount`: a file of a mount that is nowhere shows as if it were in the root.
    let first = format!(
        "
tmpfs = libc.syscall(430, b'tmpfs', 0)
libc.syscall(431, tmpfs, 6, None, None, 0)
mapped({name}, True, dir_fd=libc.syscall(432, tmpfs, 0, 0))
assert b' /' + {name} in open('/proc/self/maps', 'rb').read()"
    );
    let mut scene = Scene::new("mnt1/lists", &first);
    scene.begin_read_with_a_late_look();
    assert_read_outlasts_a_drop(scene);
}

fn assert_read_outlasts_a_drop(mut scene: Scene) {
    Mapping::new(&scene.own, ProtFlags::READ).unwrap();
    scene.cluster.resume(&[Node::Mount(1)]);
    assert_eq!([scene.reader.says(), scene.saved("own")], ["4", "read."]);
}

#[test]
fn a_mount_survives_a_reader_that_maps_a_file_named_like_shared_memory() {
    assert_read_outlasts_a_drop_though_the_reader_maps("b'SYSV'");
}

#[test]
fn a_read_into_a_mapping_is_saved_though_its_caller_maps_a_file_whose_name_is_not_text() {
    assert_read_outlasts_a_drop_though_the_reader_maps(r"b'caf\xe9'");
}

#[test]
fn a_read_into_a_mapping_waits_for_a_late_look_at_its_caller_and_is_saved() {
    let mut scene = Scene::new("mnt1/lists", "");
    scene.begin_read_with_a_late_look();
    // That is longer than the mount waits for a look that it can do without.
    thread::sleep(Duration::from_secs(3));
    assert!(has_thread_in(scene.reader.0.id(), &["fuse_direct_io"]), "the read has not waited");
    assert_read_outlasts_a_drop(scene);
}

#[test]
fn a_read_into_a_mapping_in_a_claim_is_saved_though_a_truncation_drops_its_page() {
    let mut scene = Scene::in_a_claim("mnt1/lists");
    scene.begin_read_with_a_late_look();
    scene.own.set_len(6).unwrap();
    scene.cluster.resume(&[Node::Mount(1)]);
    assert_eq!([scene.reader.says(), scene.saved("own")], ["4", "read.\0"]);
}

#[test]
fn a_read_that_waits_for_a_look_at_its_caller_can_be_killed() {
    let mut scene = Scene::new("mnt1/lists", "");
    scene.begin_read_with_a_late_look();
    scene.reader.0.kill().unwrap();
    eventually("it has ended", || scene.reader.0.try_wait().unwrap().is_some());
}

#[test]
fn a_read_whose_caller_cannot_be_looked_at_fails_alone() {
    let mut scene = Scene::new("", "");
    let list = fs::read(scene.cluster.layout.root().join("list")).unwrap();
    scene.begin_read();
    scene.list.set_len(0).unwrap();
    scene.cluster.resume(&[Node::Mount(0)]);
    assert_eq!(scene.reader.says(), "EIO");
    scene.list.write_all_at(&list, 0).unwrap();
    scene.begin_read();
    scene.cluster.resume(&[Node::Mount(0)]);
    assert_eq!([scene.reader.says(), scene.saved("own")], ["4", "read."]);
}

#[test]
fn a_read_into_private_memory_outlasts_the_close_of_its_descriptor_beside_a_writable_mapping() {
    let script = "
import mmap, os, threading
mapping, source = mmap.mmap(os.open('mapped', os.O_RDWR), 1), os.open('source', os.O_RDONLY)
other = os.open('/proc/self/exe', os.O_RDONLY)
os.lseek(other, 99, os.SEEK_SET)
print(mapping[0], flush=True)
input()
threading.Thread(target=lambda: print(os.read(source, 99).decode(), flush=True)).start()
input()
os.dup2(other, source)";
    let cluster = TestCluster::up(&format!("--servers 1 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "printf read >source; printf A >mapped; sync -f .");
    let mut python = Command::new("python3");
    python.args(["-I", "-c", script]).current_dir(cluster.mount(0));
    let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut reader = Reader(child, lines);
    assert_eq!(reader.says(), "65");
    cluster.pause_every_thread(Node::Mount(0));
    for function in ["fuse_direct_io", "fuse_flush"] {
        reader.go_on();
        eventually("its call waits", || has_thread_in(reader.0.id(), &[function, "request_wait"]));
    }
    cluster.resume(&[Node::Mount(0)]);
    assert_eq!(reader.says(), "read");
    assert!(reader.0.wait().unwrap().success());
}
