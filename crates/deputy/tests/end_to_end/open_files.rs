//! What one mount may do with a file that another has mapped or is running.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write, read_to_string};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use deputy_local::Node;
use rustix::io::Errno;
use rustix::mm::{self, MapFlags, MsyncFlags, ProtFlags};

use crate::coherence::{assert_no_eviction, shared_directory};
use crate::harness::{
    NO_TIMEOUTS, PATIENCE, TestCluster, accept_loss, bash, eventually, fail, list, loss, succeed, syncfs,
};
use crate::kernel::errno;
use crate::page_cache::has_shared_mappings;
use crate::permissions::as_user;

const PAGE: usize = 4096;

/// A shared mapping of two of a file's pages, usually the first.
pub(crate) struct Mapping(*mut u8);

#[expect(unsafe_code, reason = "a mapping that others change has no safe form")]
impl Mapping {
    pub(crate) fn new(file: &File, access: ProtFlags) -> Result<Mapping, Errno> {
        Mapping::at(file, 0, access)
    }

    pub(crate) fn at(file: &File, offset: u64, access: ProtFlags) -> Result<Mapping, Errno> {
        Mapping::of_kind(file, offset, access, MapFlags::SHARED)
    }

    /// One that only reads. It is private on a kernel that has no other kind, and shows the same pages.
    pub(crate) fn view(file: &File) -> Mapping {
        match has_shared_mappings() {
            true => Mapping::new(file, ProtFlags::READ).unwrap(),
            false => Mapping::private_view(file),
        }
    }

    pub(crate) fn private_view(file: &File) -> Mapping {
        Mapping::of_kind(file, 0, ProtFlags::READ, MapFlags::PRIVATE).unwrap()
    }

    fn of_kind(file: &File, offset: u64, access: ProtFlags, kind: MapFlags) -> Result<Mapping, Errno> {
        // SAFETY: the kernel chooses the address.
        unsafe { mm::mmap(std::ptr::null_mut(), 2 * PAGE, access, kind, file, offset) }
            .map(|start| Mapping(start.cast()))
    }

    pub(crate) fn load(&self, offset: usize) -> u8 {
        assert!(offset < 2 * PAGE);
        // SAFETY: within the mapping.
        unsafe { self.0.add(offset).read_volatile() }
    }

    /// Nothing may change the file meanwhile.
    pub(crate) fn bytes(&self) -> &[u8] {
        // SAFETY: exactly the mapping.
        unsafe { std::slice::from_raw_parts(self.0, 2 * PAGE) }
    }

    pub(crate) fn buffer(&mut self) -> &mut [std::mem::MaybeUninit<u8>] {
        // SAFETY: exactly the mapping.
        unsafe { std::slice::from_raw_parts_mut(self.0.cast(), 2 * PAGE) }
    }

    pub(crate) fn store(&self, offset: usize, byte: u8) {
        assert!(offset < 2 * PAGE);
        // SAFETY: within the mapping.
        unsafe { self.0.add(offset).write_volatile(byte) }
    }

    pub(crate) fn read_ahead(&self) {
        // SAFETY: exactly the mapping.
        unsafe { mm::madvise(self.0.cast(), 2 * PAGE, mm::Advice::WillNeed) }.unwrap();
    }

    /// Reads it in, and keeps it from being reclaimed.
    pub(crate) fn lock_first_page(&self) {
        // SAFETY: within the mapping.
        unsafe { mm::mlock(self.0.cast(), PAGE) }.unwrap();
    }

    /// Stops mount 0 while the first page is mapped. A lease that happens to run out has it dropped, and its next use would then wait.
    pub(crate) fn pause_with_first_page(&self, cluster: &TestCluster) {
        let (pagemap, mut entry) = (File::open("/proc/self/pagemap").unwrap(), [0; 8]);
        loop {
            self.lock_first_page();
            cluster.pause_every_thread(Node::Mount(0));
            pagemap.read_exact_at(&mut entry, (self.0.addr() / PAGE * size_of::<u64>()) as u64).unwrap();
            if u64::from_ne_bytes(entry) >> 63 == 1 {
                return;
            }
            cluster.resume(&[Node::Mount(0)]);
        }
    }

    pub(crate) fn sync(&self) -> Result<(), Errno> {
        // SAFETY: exactly the mapping.
        unsafe { mm::msync(self.0.cast(), 2 * PAGE, MsyncFlags::SYNC) }
    }
}

#[expect(unsafe_code, reason = "as above")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: exactly the mapping, to which no reference is left.
        unsafe { mm::munmap(self.0.cast(), 2 * PAGE) }.unwrap();
    }
}

pub(crate) fn open_both_ways(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// One file of two pages, as each of two mounts sees it.
fn shared_file(cluster: &TestCluster) -> [std::path::PathBuf; 2] {
    let paths = shared_directory(cluster).map(|dir| dir.join("f"));
    fs::write(&paths[0], [0; 2 * PAGE]).unwrap();
    paths
}

/// The kernel tells a mount of a file's last close in the background, but ahead of later requests.
fn await_closes(cluster: &TestCluster, mount: u32) {
    syncfs(&cluster.mount(mount)).unwrap();
}

fn errno_of<T>(outcome: std::io::Result<T>) -> Option<Errno> {
    outcome.err().and_then(|error| Errno::from_io_error(&error))
}

#[test]
fn a_file_that_one_mount_has_mapped_for_stores_can_be_read_but_not_changed_by_another() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_file(&cluster);
    let (first, early) = (open_both_ways(&here), open_both_ways(&there));
    early.write_all_at(b"e", 1).unwrap();
    let mapping = Mapping::new(&first, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    assert_eq!(mapping.load(1), b'e');

    let refusals = [
        errno_of(early.write_at(b"x", 0)),
        errno_of(early.set_len(1)),
        errno_of(File::options().append(true).open(&there)),
        rustix::fs::fallocate(&early, rustix::fs::FallocateFlags::empty(), 0, 1 << 20).err(),
    ];
    assert_eq!(refusals, [Some(Errno::TXTBSY); 4]);
    let reader = File::open(&there).unwrap();
    let lock = || rustix::fs::fcntl_lock(&reader, rustix::fs::FlockOperation::NonBlockingLockShared);
    assert_eq!(lock(), Err(Errno::NOLCK));
    let view = Mapping::new(&reader, ProtFlags::READ).unwrap();
    for round in 1..=5 {
        mapping.store(0, round);
        mapping.sync().unwrap();
        assert_eq!([view.load(0), fs::read(&there).unwrap()[0]], [round; 2]);
    }

    drop((mapping, first));
    await_closes(&cluster, 0);
    early.write_all_at(b"x", 0).unwrap();
    assert_eq!((lock(), view.load(0)), (Ok(()), b'x'));
}

#[test]
fn a_mapping_that_only_reads_follows_a_writer_that_has_yet_to_close_its_file() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_file(&cluster);
    let writer = open_both_ways(&here);
    let views =
        [&here, &there].map(|path| Mapping::new(&File::open(path).unwrap(), ProtFlags::READ).unwrap());
    for round in 1..=20 {
        writer.write_all_at(&[round], 5000).unwrap();
        assert_eq!(views.each_ref().map(|view| view.load(5000)), [round; 2]);
    }
}

/// The reader's page is older than the reservation's end, and its mount has had no right on the file since the `chmod`.
#[test]
fn a_mapping_that_only_reads_shows_a_write_that_follows_the_end_of_a_reservation() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_file(&cluster);
    let view = Mapping::new(&File::open(&here).unwrap(), ProtFlags::READ).unwrap();
    let mapping = Mapping::new(&open_both_ways(&here), ProtFlags::READ).unwrap();
    assert_eq!([mapping.load(0), view.load(0)], [0; 2]);
    fs::set_permissions(&there, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    drop(mapping);
    await_closes(&cluster, 0);
    File::options().write(true).open(&there).unwrap().write_all(b"x").unwrap();
    assert_eq!(view.load(0), b'x');
}

#[test]
fn stores_through_a_mapping_reach_another_mounts_reads() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_file(&cluster);
    let (writer, reader) = (open_both_ways(&here), open_both_ways(&there));
    let mut mapping = Mapping::new(&writer, ProtFlags::WRITE).unwrap();
    for round in 1..=90 {
        mapping.store(0, round);
        match round % 3 {
            0 => mapping.sync().unwrap(),
            1 => writer.sync_all().unwrap(),
            _ => mapping = Mapping::new(&writer, ProtFlags::WRITE).unwrap(),
        }
        let mut byte = [0];
        reader.read_exact_at(&mut byte, 0).unwrap();
        assert_eq!(byte, [round]);
    }
}

#[test]
fn a_stale_mapped_page_does_not_undo_another_mounts_write() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let map = || {
        let file = open_both_ways(&here);
        (Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap(), file)
    };
    let writer = File::options().write(true).open(&there).unwrap();
    let mut saved = 0;
    for round in 1..=20 {
        let view = Mapping::new(&File::open(&here).unwrap(), ProtFlags::READ).unwrap();
        let (mapping, file) = map();
        // Only with the right to write can the page be written back ahead of the other mount's write.
        if round % 2 == 0 {
            file.write_all_at(&[0], 100).unwrap();
        }
        // A page that is filled through a reader reserves nothing.
        let before = view.load(100);
        mapping.store(0, round);
        let written = writer.write_all_at(&[round], 100);
        // If the store is lost, the mapping gives SIGBUS from now on.
        let synced = mapping.sync();
        let bytes = fs::read(&there).unwrap();
        match errno_of(written) {
            None => assert_eq!(bytes[100], round),
            refusal => assert_eq!((refusal, bytes[100], synced), (Some(Errno::TXTBSY), before, Ok(()))),
        }
        assert!(synced == Err(Errno::IO) || synced.is_ok() && bytes[0] == round, "{synced:?}");
        saved += u32::from(synced.is_ok());
        drop((view, mapping, file));
        if synced.is_err() {
            assert!(accept_loss(&cluster.mount(0)).contains("stores through a mapping"));
        }
        await_closes(&cluster, 0);
    }
    assert_ne!(saved, 0);
}

#[test]
fn an_evicted_mounts_stores_fail_once_another_has_mapped_the_file() {
    let cluster = TestCluster::up("--mounts 2 --recall-timeout 2s");
    let [here, there] = shared_file(&cluster);
    let file = open_both_ways(&here);
    let evicted = Mapping::new(&file, ProtFlags::WRITE).unwrap();
    evicted.store(0, 1);
    evicted.sync().unwrap();

    evicted.store(1, 2);
    cluster.pause(&[Node::Mount(0)]);
    let successor = Mapping::new(&open_both_ways(&there), ProtFlags::WRITE).unwrap();
    successor.store(2, 3);
    cluster.resume(&[Node::Mount(0)]);
    eventually("the mount knows", || cluster.log(Node::Mount(0)).contains("evicted"));
    assert_eq!(evicted.sync(), Err(Errno::IO));
    successor.sync().unwrap();
    assert_eq!(fs::read(&there).unwrap()[..3], [1, 0, 3]);
}

/// A `sqlite3` that keeps its database open.
struct Connection(Child);

impl Connection {
    fn open(database: &Path) -> Connection {
        let mut sqlite = Command::new("sqlite3");
        Connection(
            sqlite.arg("-bail").arg(database).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(),
        )
    }

    /// Runs statements that print one line between them.
    fn ask(&mut self, sql: &str) -> String {
        writeln!(self.0.stdin.as_ref().unwrap(), "{sql}").unwrap();
        BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
    }

    fn close(mut self) {
        assert!(self.0.wait().unwrap().success());
    }
}

fn sqlite(database: &Path, sql: &str) -> Command {
    let mut command = Command::new("sqlite3");
    command.args(["-bail", "-cmd", ".timeout 170000"]).arg(database).arg(sql);
    command
}

const CHECK: &str = "pragma integrity_check; select count(*) from t;";

#[test]
fn sqlite_with_a_write_ahead_log_serves_one_mount_at_a_time_and_loses_no_commit() {
    let cluster = TestCluster::up("--mounts 2");
    let databases = shared_directory(&cluster).map(|dir| dir.join("db"));
    succeed(&mut sqlite(&databases[0], "pragma journal_mode = wal; create table t(x);"));
    for (turn, mount) in [0, 1, 0].into_iter().enumerate() {
        let (here, there) = (&databases[mount], &databases[1 - mount]);
        let mut connection = Connection::open(here);
        for round in 0..5 {
            let count = connection.ask("insert into t values (1); select count(*) from t;");
            assert_eq!(count, (10 * turn + 2 * round + 1).to_string());
            let refusal = sqlite(there, "insert into t values (2);").output().unwrap();
            assert!(String::from_utf8_lossy(&refusal.stderr).contains("disk I/O error"), "{refusal:?}");
            succeed(&mut sqlite(here, "insert into t values (3);"));
        }
        connection.close();
        await_closes(&cluster, mount as u32);
    }
    assert_eq!(succeed(&mut sqlite(&databases[1], CHECK)), "ok\n30\n");
}

/// Both have the file open before either uses a page. With a write-ahead log that takes a race, for its index.
#[test]
#[should_panic(expected = "known issue: SQLite dies of SIGBUS")]
fn sqlite_gets_an_error_for_a_database_that_another_mount_has_mapped_since_it_was_opened() {
    const MAP: &str = ".output /dev/null\npragma mmap_size = 1000000;\n.output\nselect count(*) from t;";
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let databases = shared_directory(&cluster).map(|dir| dir.join("db"));
    succeed(&mut sqlite(&databases[0], "create table t(x); insert into t values (1);"));
    let [mut first, mut second] = databases.each_ref().map(|it| Connection::open(it));
    assert_eq!([second.ask("select count(*) from sqlite_master;"), first.ask(MAP)], ["1", "1"]);
    writeln!(second.0.stdin.as_ref().unwrap(), "{MAP}").unwrap();
    let status = second.0.wait().unwrap();
    first.close();
    assert_ne!(
        status.signal(),
        Some(rustix::process::Signal::BUS.as_raw()),
        "known issue: SQLite dies of SIGBUS"
    );
}

#[test]
fn sqlite_with_a_rollback_journal_serves_two_mounts_at_once() {
    let cluster = TestCluster::up("--mounts 2");
    let databases = shared_directory(&cluster).map(|dir| dir.join("db"));
    succeed(&mut sqlite(&databases[0], "create table t(x);"));
    let inserts = "insert into t values (randomblob(3000));".repeat(50);
    thread::scope(|scope| {
        for database in databases.iter().chain(&databases) {
            scope.spawn(|| succeed(&mut sqlite(database, &inserts)));
        }
    });
    for database in &databases {
        assert_eq!(succeed(&mut sqlite(database, CHECK)), "ok\n200\n");
    }
    assert_no_eviction(&cluster, &[0, 1]);
}

#[test]
fn a_program_that_another_mount_runs_can_be_replaced_but_not_overwritten() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster);
    let start = || Command::new(here.join("program")).stdin(Stdio::piped()).spawn();
    let refuse = |script| {
        let printed = fail(Command::new("bash").args(["-c", script]).current_dir(&there));
        assert!(printed.contains("Text file busy"), "{script}: {printed}");
    };

    bash(&there, "cp /bin/cat program");
    let mut running = start().unwrap();
    refuse("cp /bin/true program");
    refuse("echo x >>program");
    refuse("python3 -c 'import os; os.truncate(\"program\", 0)'");
    assert!(running.wait().unwrap().success());
    await_closes(&cluster, 0);
    bash(&there, "cmp /bin/cat program; cp /bin/cat program");

    for replacement in ["cp /bin/cat new; mv new program", "rm program; cp /bin/cat program"] {
        let mut running = start().unwrap();
        bash(&there, &format!("chmod 711 program; {replacement}"));
        assert!(running.wait().unwrap().success());
    }

    let _writer = File::options().write(true).open(there.join("program")).unwrap();
    assert_eq!(Errno::from_io_error(&start().unwrap_err()), Some(Errno::TXTBSY));
}

#[test]
fn linkers_make_programs_that_both_mounts_run_while_the_other_lists_them() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let script = r"
        echo 'char big[1 << 22] = {7}; int main() { return big[0] - 7; }' >mnt0/main.c
        while :; do ls -l mnt1 >/dev/null 2>&1 || :; done & trap 'kill $!' EXIT
        for linker in bfd gold bfd gold; do gcc -fuse-ld=$linker mnt0/main.c -o mnt0/main; mnt0/main; mnt1/main; done";
    bash(cluster.layout.root(), script);
}

/// The head of an ELF shared object, and then zeros.
fn write_library(path: &Path, len: usize) {
    let mut bytes = vec![0; len];
    bytes[..4].copy_from_slice(b"\x7fELF");
    bytes[16] = 3;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_library_that_another_mount_has_open_can_be_overwritten_only_if_it_is_small() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = shared_directory(&cluster).map(|dir| dir.join("library"));
    for (len, refusal) in [((128 << 10) - 1, None), (128 << 10, Some(Errno::TXTBSY))] {
        write_library(&here, len);
        let library = File::open(&here).unwrap();
        assert_eq!(errno_of(File::options().write(true).open(&there)), refusal);
        drop(library);
        [0, 1].into_iter().for_each(|mount| await_closes(&cluster, mount));
    }
    let writer = File::options().write(true).open(&there).unwrap();
    let view = Mapping::new(&File::open(&here).unwrap(), ProtFlags::READ).unwrap();
    assert_eq!(view.load(100), 0);
    writer.write_all_at(b"x", 100).unwrap();
    assert_eq!(view.load(100), b'x');
}

#[test]
fn a_library_that_was_opened_while_the_store_was_away_cannot_be_overwritten_once_it_has_been_read() {
    let cluster = TestCluster::up_uploading_all(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("library"));
    write_library(&there, 128 << 10);
    syncfs(&cluster.mount(1)).unwrap();
    let library = crate::loss::without_store(&cluster, || File::open(&here).unwrap());
    library.read_exact_at(&mut [0; 832], 0).unwrap();
    let overwrite = || errno_of(File::options().write(true).open(&there));
    assert_eq!(overwrite(), Some(Errno::TXTBSY));
    drop(library);
    eventually("it can be written", || overwrite().is_none());
}

#[test]
fn a_position_independent_program_that_another_mount_only_reads_can_be_overwritten_unlike_a_library() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    for (kind, refusal) in [("pie", None), ("shared", Some(Errno::TXTBSY))] {
        let source = "char table[200000] = {1}; int main() {}";
        bash(&cluster.mount(1), &format!("gcc -fPIC -{kind} -o {kind} -xc - <<<'{source}'"));
        await_closes(&cluster, 1);
        let reader = File::open(cluster.mount(0).join(kind)).unwrap();
        reader.read_exact_at(&mut [0; 832], 0).unwrap();
        assert_eq!(errno_of(File::options().write(true).open(cluster.mount(1).join(kind))), refusal);
    }
}

#[test]
fn a_paused_mount_that_only_read_what_another_writes_keeps_its_work_and_its_open_files() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let root = cluster.layout.root();
    bash(root, "mkdir mnt1/shared; cd mnt1/shared; echo one > log; echo kept > removed; sync -f .");
    bash(root, "mkdir mnt0/job; sync -f mnt0; sleep 4; ls mnt0/shared; touch mnt0/job/saved; sync -f mnt0");
    let [mut log, mut removed] =
        ["log", "removed"].map(|name| File::open(cluster.mount(0).join("shared").join(name)).unwrap());
    let shared = File::open(cluster.mount(1).join("shared")).unwrap();
    let mut unsaved = File::create(cluster.mount(0).join("job/unsaved")).unwrap();
    unsaved.write_all(b"work").unwrap();
    cluster.pause(&[Node::Mount(0)]);

    // No child process may close its copies of the paused mount's descriptors.
    let shared = PathBuf::from(format!("/proc/self/fd/{}", shared.as_raw_fd()));
    fs::write(shared.join("new"), "").unwrap();
    File::options().append(true).open(shared.join("log")).unwrap().write_all(b"two\n").unwrap();
    fs::remove_file(shared.join("removed")).unwrap();
    // Longer than a removed file lingers by itself.
    sleep(Duration::from_secs(12));
    cluster.resume(&[Node::Mount(0)]);

    assert_eq!(list(&cluster.mount(0).join("shared")), ["log", "new"]);
    assert_eq!([&mut log, &mut removed].map(|file| read_to_string(file).unwrap()), ["one\ntwo\n", "kept\n"]);
    unsaved.sync_all().unwrap();
    assert_eq!(fs::read(cluster.mount(1).join("job/unsaved")).unwrap(), b"work");
    assert_eq!(cluster.metric(Node::Mount(0), "deputy_mount_evictions_total"), 0.0);
}

#[test]
fn a_reader_sees_what_another_mount_began_to_store_during_a_pause() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    bash(cluster.layout.root(), "echo cached > mnt1/f; sync -f mnt1; sleep 2");
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("f"));
    let reader = File::open(&here).unwrap();
    let view = Mapping::new(&reader, ProtFlags::READ).unwrap();
    view.pause_with_first_page(&cluster);
    let storing = Mapping::new(&open_both_ways(&there), ProtFlags::WRITE).unwrap();
    storing.store(0, b'C');
    storing.sync().unwrap();
    cluster.resume(&[Node::Mount(0)]);

    assert_eq!(read_to_string(&reader).unwrap(), "Cached\n");
    assert_eq!(view.load(0), b'C');
    syncfs(&cluster.mount(0)).unwrap();
}

/// An inode that nobody is known to have open is freed within 20 s of its removal.
#[test]
fn an_open_fifo_outlives_its_name_whichever_mount_removes_that() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_directory(&cluster);
    bash(&here, "mkfifo own other");
    let open = |name| File::options().read(true).write(true).open(here.join(name)).unwrap();
    let fifos = ["own", "other"].map(open);
    fs::remove_file(here.join("own")).unwrap();
    fs::remove_file(there.join("other")).unwrap();
    sleep(Duration::from_secs(25));
    let links = fifos.each_ref().map(|fifo| rustix::fs::fstat(fifo).map(|stat| stat.st_nlink));
    assert_eq!(links, [Ok(0); 2]);
}

/// Its pages go when the lease ends, and the shard can't tell the mount from a dead one, whose files must not be kept for ever.
#[test]
#[should_panic(expected = "known issue: a removed library gives SIGBUS")]
fn a_small_mapped_library_outlives_its_name_while_its_mount_is_evicted_and_away() {
    load_from_a_removed_library(4096);
}

/// The same goes for it, or it would show old bytes if it were overwritten instead.
#[test]
#[should_panic(expected = "known issue: a removed library gives SIGBUS")]
fn a_large_mapped_library_outlives_its_name_while_its_mount_is_evicted_and_away() {
    load_from_a_removed_library(128 << 10);
}

fn load_from_a_removed_library(len: usize) {
    const SCRIPT: &str = "
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(pages[0], flush=True)
sys.stdin.read()
assert pages[0] == 0x7f";
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    write_library(&cluster.mount(0).join("library"), len);
    syncfs(&cluster.mount(0)).unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", SCRIPT]).arg(cluster.mount(0).join("library"));
    let mut program = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(program.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let inodes = || rustix::fs::statvfs(cluster.mount(1)).map(|it| it.f_files - it.f_ffree).unwrap();
    eventually("the library is counted", || inodes() == 2);
    // It must be in the way as a writer, to be evicted.
    bash(&cluster.mount(0), "chmod 755 library; sync -f .");
    cluster.pause(&[Node::Mount(0)]);
    bash(&cluster.mount(1), "rm library; sync -f .");
    eventually("it has been freed", || inodes() == 1);
    cluster.resume(&[Node::Mount(0)]);
    eventually("the mount knows", || cluster.log(Node::Mount(0)).contains("evicted"));
    eventually("its page has been dropped", || {
        let maps = fs::read_to_string(format!("/proc/{}/smaps", program.id())).unwrap();
        let mut lines = maps.lines().skip_while(|line| !line.contains("/library"));
        lines.find(|line| line.starts_with("Rss:")).unwrap().ends_with(" 0 kB")
    });
    let status = program.wait().unwrap();
    assert_ne!(status.signal(), Some(nix::libc::SIGBUS), "known issue: a removed library gives SIGBUS");
    assert!(status.success());
}

#[test]
fn a_read_of_a_file_whose_making_was_lost_gives_eio() {
    with_a_lost_file(|file| assert_eq!(rustix::io::pread(file, &mut [0; 4], 0), Err(rustix::io::Errno::IO)));
}

/// Its request names no descriptor.
#[test]
#[should_panic(expected = "limit: fstat of a lost file")]
fn an_fstat_of_a_file_whose_making_was_lost_gives_eio() {
    with_a_lost_file(|file| {
        let errno = rustix::fs::fstat(file).err();
        assert_ne!(errno, Some(rustix::io::Errno::STALE), "limit: fstat of a lost file");
        assert_eq!(errno, Some(rustix::io::Errno::IO));
    });
}

fn with_a_lost_file(use_it: impl FnOnce(&File)) {
    let cluster = TestCluster::up_uploading_all("--mounts 1 --shards 1");
    bash(&cluster.mount(0), "touch first; sync -f .");
    let file = crate::loss::without_store(&cluster, || {
        bash(&cluster.mount(0), "echo unsaved >dam; echo lost >file");
        let file = File::open(cluster.mount(0).join("file")).unwrap();
        crate::harness::succeed(&mut cluster.command("evict --label mount-0"));
        file
    });
    assert!(crate::harness::syncfs(&cluster.mount(0)).is_err());
    use_it(&file);
}

/// It uses the page cache, as a program does, so a read within its size sends no request.
/// The first mount is still stopped when `then` is given a read of the byte that was 0.
fn overwrite_an_evicted_library(
    then: impl FnOnce(&TestCluster, &File, &(dyn Fn() -> std::io::Result<[u8; 1]> + Sync)),
) {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("library"));
    write_library(&here, 128 << 10);
    syncfs(&cluster.mount(0)).unwrap();
    let library = File::open(&here).unwrap();
    let read = || {
        let mut byte = [1];
        library.read_exact_at(&mut byte, 100).map(|()| byte)
    };
    assert_eq!(read().unwrap(), [0]);
    bash(&cluster.mount(0), "chmod 755 library; sync -f .");
    cluster.pause(&[Node::Mount(0)]);
    eventually("it can be written", || File::options().write(true).open(&there).is_ok());
    let writer = File::options().write(true).open(&there).unwrap();
    writer.write_all_at(b"x", 100).and_then(|()| writer.sync_all()).unwrap();
    then(&cluster, &library, &read);
}

#[test]
fn a_read_of_a_library_that_was_overwritten_during_an_eviction_gives_no_old_bytes() {
    overwrite_an_evicted_library(|cluster, library, read| {
        cluster.resume(&[Node::Mount(0)]);
        // This waits until the mount has the file's right again.
        library.metadata().unwrap();
        assert_eq!(errno_of(read()), Some(Errno::IO));
        eventually("the mount knows", || cluster.log(Node::Mount(0)).contains("evicted"));
    });
}

/// The mount drops the page as soon as it runs, with no word from any server.
#[test]
fn a_read_of_an_overwritten_library_gives_no_old_bytes_before_its_mount_is_back() {
    overwrite_an_evicted_library(|cluster, _, read| {
        cluster.pause(&cluster.servers());
        cluster.resume(&[Node::Mount(0)]);
        let began = Instant::now();
        let first_that_is_not_old = || loop {
            match read() {
                Ok([0]) if began.elapsed() < PATIENCE => sleep(Duration::from_millis(10)),
                outcome => return errno_of(outcome),
            }
        };
        let waits = || cluster.metric(Node::Mount(0), "deputy_mount_waiting_calls") > 0.0;
        let outcome = thread::scope(|scope| {
            let reader = scope.spawn(first_that_is_not_old);
            while !waits() && !reader.is_finished() {
                sleep(Duration::from_millis(10));
            }
            cluster.resume(&cluster.servers());
            reader.join().unwrap()
        });
        assert_eq!(outcome, Some(Errno::IO));
    });
}

fn read_header(library: &File) -> Option<Errno> {
    errno_of(library.read_exact_at(&mut [0; 832], 0))
}

/// The first mount has a library open, and is evicted. Before it is back, `meanwhile` is given the path on the second.
fn evict_with_a_library<T>(cluster: &TestCluster, meanwhile: impl FnOnce(&Path) -> T) -> (File, T) {
    let [here, there] = [0, 1].map(|k| cluster.mount(k).join("library"));
    write_library(&here, 128 << 10);
    syncfs(&cluster.mount(0)).unwrap();
    let library = File::open(&here).unwrap();
    assert_eq!(read_header(&library), None);
    cluster.pause_every_thread(Node::Mount(0));
    fs::metadata(&there).unwrap();
    let outcome = meanwhile(&there);
    cluster.resume(&[Node::Mount(0)]);
    eventually("the mount knows", || cluster.log(Node::Mount(0)).contains("evicted"));
    assert_eq!((errno_of(library.metadata()), read_header(&library)), (None, None));
    (library, outcome)
}

#[test]
fn a_library_outlasts_an_eviction_but_gives_no_old_bytes_once_it_is_overwritten() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let (library, writer) =
        evict_with_a_library(&cluster, |it| File::options().write(true).open(it).unwrap());
    writer.write_all_at(b"x", 100).unwrap();
    assert_eq!(read_header(&library), Some(Errno::IO));
}

/// Otherwise each recall would take its pages, which are all that is left of a removed file after a long eviction.
#[test]
fn a_library_that_nobody_has_touched_during_an_eviction_keeps_writers_out_again() {
    let cluster = TestCluster::up("--mounts 2 --shards 1");
    let (library, there) = evict_with_a_library(&cluster, Path::to_owned);
    assert_eq!(errno_of(File::options().write(true).open(there)), Some(Errno::TXTBSY));
    assert_eq!(read_header(&library), None);
}

/// The pages are filled through a reader, which reserves nothing.
#[test]
fn another_mounts_write_to_one_page_is_no_harm_to_a_store_to_another() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let writer = File::options().write(true).open(&there).unwrap();
    for round in 1..=20 {
        let view = Mapping::new(&File::open(&here).unwrap(), ProtFlags::READ).unwrap();
        let mapping = Mapping::new(&open_both_ways(&here), ProtFlags::READ | ProtFlags::WRITE).unwrap();
        assert_eq!(view.load(2), round - 1);
        writer.write_all_at(&[round], PAGE as u64).unwrap();
        mapping.store(2, round);
        mapping.sync().unwrap();
        let bytes = fs::read(&there).unwrap();
        assert_eq!([bytes[2], bytes[PAGE]], [round; 2]);
        drop((view, mapping));
        await_closes(&cluster, 0);
    }
}

/// The mount hears of the store only when it drops that page for the writer's sake.
#[test]
fn a_store_to_a_page_that_a_reader_has_filled_keeps_another_mounts_write_out() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let [here, there] = shared_file(&cluster);
    let writer = File::options().write(true).open(&there).unwrap();
    let view = Mapping::new(&File::open(&here).unwrap(), ProtFlags::READ).unwrap();
    let mapping = Mapping::new(&open_both_ways(&here), ProtFlags::READ | ProtFlags::WRITE).unwrap();
    // This leaves the first mount no right to write.
    writer.write_all_at(b"b", 0).unwrap();
    assert_eq!(view.load(0), b'b');
    mapping.store(1, b'S');
    let refusal = errno_of(writer.write_all_at(b"c", 0));
    assert_eq!((mapping.sync(), refusal), (Ok(()), Some(Errno::TXTBSY)));
    drop((view, mapping));
    await_closes(&cluster, 0);
    writer.write_all_at(b"d", 0).unwrap();
    assert_eq!(fs::read(&there).unwrap()[..2], *b"dS");
}

/// Only one of them can reserve the file, and the other has no fault in which it could be refused.
#[test]
#[should_panic(expected = "known issue: a second mount's store is lost")]
fn two_mounts_that_store_to_pages_which_readers_have_filled_lose_nothing() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let outcomes = store_to_pages_of_readers(&shared_file(&cluster));
    assert!(!outcomes.contains(&Err(Errno::IO)), "known issue: a second mount's store is lost");
}

#[test]
fn a_users_lost_store_keeps_no_other_user_from_writing() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let paths = shared_file(&cluster);
    bash(cluster.layout.root(), "chmod 755 .; chmod 777 mnt0 mnt0/dir; chmod 666 mnt0/dir/f");
    let _backups = paths.each_ref().map(|it| File::open(it).unwrap());
    let outcomes = as_user(|| store_to_pages_of_readers(&paths));
    let loser = (0..).zip(outcomes).find(|(_, outcome)| *outcome == Err(Errno::IO)).unwrap().0;
    let mount = cluster.mount(loser);
    let publish = || errno(fs::write(mount.join("done"), "x"));
    assert_eq!(as_user(publish), Some(Errno::IO));
    bash(&mount, "echo x >roots; sync roots .");
    crate::loss::assert_refused(&mount, "echo x >dir/DONE");
    crate::loss::assert_refused(&mount, "mv dir published");
    bash(&mount, "setpriv --reuid 4321 sh -c 'echo x >others && sync others .'");
    let report = fail(&mut loss(&mount));
    assert!(report.contains("only the users who had those files open: 1234."), "{report}");
    accept_loss(&mount);
    assert_eq!(as_user(publish), None);
}

/// Returns the mount on which a user has lost a store to `dir/f`. Everybody may write to that directory, and to the root.
fn lose_a_users_store(cluster: &TestCluster) -> PathBuf {
    let paths = shared_file(cluster);
    bash(cluster.layout.root(), "chmod 755 .; chmod 777 mnt0 mnt0/dir; chmod 666 mnt0/dir/f");
    let outcomes = as_user(|| store_to_pages_of_readers(&paths));
    cluster.mount((0..).zip(outcomes).find(|(_, outcome)| *outcome == Err(Errno::IO)).unwrap().0)
}

#[test]
fn a_users_lost_store_keeps_another_user_from_publishing_the_directories_above_it_and_no_other() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let mount = lose_a_users_store(&cluster);
    let is_refused = |script: &str| {
        bash(&mount, &format!("setpriv --reuid 4321 {script} 2>&1 || :")).contains("Input/output")
    };
    assert!(is_refused("mv dir published"));
    bash(&mount, "setpriv --reuid 4321 sh -ec 'mkdir one; mv one outer'");
    let other = [0, 1].map(|k| cluster.mount(k)).into_iter().find(|it| *it != mount).unwrap();
    bash(&other, "mv dir outer");
    assert!(is_refused("mv outer published"));
    bash(&other, "rm -r outer/dir");
    bash(&mount, "setpriv --reuid 4321 mv outer published");
}

#[test]
fn a_users_lost_store_keeps_another_user_from_publishing_the_directory_that_it_was_moved_to() {
    for mover in [0, 1] {
        let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
        let (paths, mounts) = (shared_file(&cluster), [0, 1].map(|k| cluster.mount(k)));
        bash(
            cluster.layout.root(),
            "chmod 755 .; mkdir mnt0/stage; chmod 777 mnt0 mnt0/*; chmod 666 mnt0/dir/f",
        );
        let move_it = || {
            fs::rename(&paths[mover], mounts[mover].join("stage/f")).unwrap();
            assert!(mounts[1 - mover].join("stage/f").exists());
        };
        let outcomes = as_user(|| store_to_pages_of_readers_after(&paths, move_it));
        let loser = outcomes.iter().position(|it| *it == Err(Errno::IO)).unwrap();
        let said = bash(&mounts[loser], "setpriv --reuid 4321 mv stage published 2>&1 || :");
        assert!(said.contains("Input/output"), "mount {mover} has moved it, and {loser} has lost");
    }
}

#[test]
#[should_panic(expected = "known issue: it is published without the store")]
fn a_users_lost_store_keeps_another_user_from_publishing_in_everybodys_directory() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let said = bash(&lose_a_users_store(&cluster), "setpriv --reuid 4321 touch dir/DONE 2>&1 || :");
    assert!(said.contains("Input/output"), "known issue: it is published without the store");
}

#[test]
#[should_panic(expected = "known issue: a setuid helper publishes")]
fn a_users_lost_store_keeps_that_users_setuid_helper_from_publishing() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let mount = lose_a_users_store(&cluster);
    let is_refused = |euid| {
        bash(&mount, &format!("setpriv --ruid 1234 --euid {euid} touch DONE 2>&1 || :"))
            .contains("Input/output")
    };
    assert!(is_refused(1234));
    assert!(is_refused(4321), "known issue: a setuid helper publishes");
}

/// Returns what `msync` gives on each mount.
fn store_to_pages_of_readers(paths: &[PathBuf; 2]) -> [Result<(), Errno>; 2] {
    store_to_pages_of_readers_after(paths, || ())
}

/// The same, with `meanwhile` between the mapping and the first use.
fn store_to_pages_of_readers_after(paths: &[PathBuf; 2], meanwhile: impl FnOnce()) -> [Result<(), Errno>; 2] {
    let mappings = paths.each_ref().map(|it| Mapping::new(&open_both_ways(it), ProtFlags::WRITE).unwrap());
    let views = paths.each_ref().map(|it| Mapping::view(&File::open(it).unwrap()));
    meanwhile();
    assert_eq!(views.each_ref().map(|it| it.load(0)), [0, 0]);
    mappings.iter().enumerate().for_each(|(at, mapping)| mapping.store(at, 1));
    let outcomes = mappings.each_ref().map(Mapping::sync);
    assert!(outcomes.contains(&Ok(())), "{outcomes:?}");
    outcomes
}

/// Counts the daemon's reads, since times depend on the machine. To visit a file takes at least six.
#[test]
fn syncfs_visits_no_file_that_is_merely_open_for_reading_and_writing() {
    let cluster = TestCluster::up(&format!("--shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "touch {1..900}");
    let files = Vec::from_iter((1..=900).map(|n| open_both_ways(&cluster.mount(0).join(n.to_string()))));
    let daemon = cluster.layout.process(Node::Mount(0)).pid().unwrap().unwrap();
    let reads = || {
        let counts = fs::read_to_string(format!("/proc/{daemon}/io")).unwrap();
        counts.lines().find_map(|it| it.strip_prefix("syscr: ")).unwrap().parse::<usize>().unwrap()
    };
    syncfs(&cluster.mount(0)).unwrap();
    let before = reads();
    syncfs(&cluster.mount(0)).unwrap();
    let count = reads() - before;
    assert!(count < 2 * files.len(), "{count} reads");
}
