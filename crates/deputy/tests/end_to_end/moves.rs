//! Directories that another mount has moved, which the kernel has in the wrong place.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use deputy_local::Node;
use rustix::fs::{AtFlags, CWD, RawDir, RenameFlags, StatxFlags, renameat_with, statx};
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::coherence::assert_no_eviction;
use crate::harness::{Cover, NO_TIMEOUTS, TestCluster, bash, eventually, list, succeed, under_load};
use crate::jobs::{Job, job};
use crate::kernel::{errno, is_waiting};
use crate::open_files::{Mapping, open_both_ways};
use crate::read_buffers::has_thread_in;

/// A path that leads to what is open, wherever that is now.
fn through(open: &File) -> PathBuf {
    format!("/proc/self/fd/{}", open.as_raw_fd()).into()
}

fn ino(path: impl AsRef<Path>) -> u64 {
    fs::metadata(path).unwrap().ino()
}

/// Mount 0 has `a/b` open, and mount 1 turns that into `b/a`. Returns `a` as it was opened, and `b`.
fn turn_inside_out(cluster: &TestCluster) -> [File; 2] {
    bash(&cluster.mount(0), "mkdir -p a/b elsewhere");
    let open = ["a", "a/b"].map(|path| File::open(cluster.mount(0).join(path)).unwrap());
    bash(&cluster.mount(1), "mv a/b b; mv a b/a");
    open
}

/// Runs `body` while a rename on mount 0 holds the kernel's rename lock. It ends only afterwards.
fn with_a_rename_stuck(cluster: &TestCluster, body: impl FnOnce()) {
    let here = cluster.mount(0);
    bash(&here, "mkdir private shared; touch private/new shared/held; sync -f .");
    fs::write(cluster.mount(2).join("shared/held"), "by another").unwrap();
    cluster.pause(&[Node::Mount(2)]);
    let rename = thread::spawn(move || fs::rename(here.join("private/new"), here.join("shared/held")));
    eventually("rename waits", || is_waiting(std::process::id().cast_signed(), "answer"));
    body();
    assert!(!rename.is_finished(), "the lookups waited for the rename");
    cluster.resume(&[Node::Mount(2)]);
    rename.join().unwrap().unwrap();
}

#[test]
fn a_directory_is_found_inside_its_former_child() {
    let cluster = TestCluster::up("--mounts 2");
    let [a, b] = turn_inside_out(&cluster);
    let path = through(&b).join("a");
    // This shows what the lookup itself said.
    let first = statx(CWD, &path, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).unwrap();
    let true_stat = fs::metadata(cluster.mount(1).join("b/a")).unwrap();
    assert_eq!(
        (first.stx_ino, u32::from(first.stx_mode), u64::from(first.stx_nlink), first.stx_ctime.tv_sec),
        (true_stat.ino(), true_stat.mode(), true_stat.nlink(), true_stat.ctime())
    );
    assert_eq!(i64::from(first.stx_ctime.tv_nsec), true_stat.ctime_nsec());
    assert_eq!(ino(&path), ino(through(&a)));
    assert_eq!(ino(path.join("..")), ino(through(&b)));
    assert_eq!(ino(cluster.mount(0).join("b/a")), true_stat.ino());
    assert!(!cluster.log(Node::Mount(0)).contains("ERROR"));
}

#[test]
fn the_kernel_is_known_to_have_followed_this_mounts_own_renames() {
    let cluster = TestCluster::up("--mounts 2");
    bash(&cluster.mount(0), "mkdir a b");
    let [a, b] = ["a", "b"].map(|path| File::open(cluster.mount(0).join(path)).unwrap());
    bash(&cluster.mount(0), "mv b a/b");
    bash(&cluster.mount(1), "mv a/b b; mv a b/a");
    assert_eq!(ino(through(&b).join("a")), ino(through(&a)));
}

#[test]
fn a_program_inside_a_moved_directory_follows_it_once_the_new_name_is_used() {
    let cluster = TestCluster::up("--mounts 2");
    let here = cluster.mount(0);
    bash(&here, "mkdir -p 0/moved/below 1 2 3");
    let inside = File::open(here.join("0/moved/below")).unwrap();
    for to in 1..=3 {
        bash(&cluster.mount(1), &format!("mv {}/moved {to}", to - 1));
        let path = here.join(format!("{to}/moved/below"));
        list(&path);
        assert_eq!(fs::read_link(through(&inside)).unwrap(), path);
    }
}

#[test]
fn moved_directories_are_found_while_a_rename_is_stuck() {
    let cluster = TestCluster::up(&format!("--mounts 3 {NO_TIMEOUTS}"));
    let here = cluster.mount(0);
    bash(&here, "mkdir -p old/{outer,inner,self} new");
    let open = ["outer", "inner", "self"].map(|name| File::open(here.join("old").join(name)).unwrap());
    bash(&cluster.mount(1), "mv old/outer old/self new; mv old/inner new/outer");
    with_a_rename_stuck(&cluster, || {
        assert_eq!(ino(here.join("new/outer/inner")), ino(through(&open[1])));
        assert_eq!(ino(through(&open[2]).join("../../new/self")), ino(through(&open[2])));
    });
}

/// The kernel does not start such a call over, as it does others, if it can't follow the move.
#[test]
fn mkdir_finds_a_moved_directory_while_the_old_parent_is_locked() {
    let cluster = TestCluster::up(&format!("--mounts 3 {NO_TIMEOUTS}"));
    let here = cluster.mount(0);
    bash(&here, "mkdir -p old/moved new; touch old/held");
    let _open = File::open(here.join("old/moved")).unwrap();
    bash(&cluster.mount(1), "mv old/moved new");
    fs::write(cluster.mount(2).join("old/held"), "by another").unwrap();
    cluster.pause(&[Node::Mount(2)]);
    let held = here.join("old/held");
    let unlink = thread::spawn(move || fs::remove_file(held));
    eventually("unlink waits", || is_waiting(std::process::id().cast_signed(), "answer"));
    assert_eq!(errno(fs::create_dir(here.join("new/moved"))), Some(Errno::EXIST));
    cluster.resume(&[Node::Mount(2)]);
    unlink.join().unwrap().unwrap();
}

#[test]
fn moved_directories_are_found_while_their_old_parent_is_locked() {
    let cluster = TestCluster::up(&format!("--mounts 3 {NO_TIMEOUTS}"));
    let here = cluster.mount(0);
    bash(&here, "mkdir -p old/{outer,inner,self} new; touch old/held");
    let open = ["outer", "inner", "self"].map(|name| File::open(here.join("old").join(name)).unwrap());
    bash(&cluster.mount(1), "mv old/outer old/self new; mv old/inner new/outer");
    let numbers = open.each_ref().map(|open| ino(through(open)));
    fs::write(cluster.mount(2).join("old/held"), "by another").unwrap();
    cluster.pause(&[Node::Mount(2)]);
    let held = here.join("old/held");
    let unlink = thread::spawn(move || fs::remove_file(held));
    eventually("unlink waits", || is_waiting(std::process::id().cast_signed(), "answer"));

    // Each thread starts with a try to spend. The second walk of the last path leads through the directory itself.
    let paths = [(here.join("new/outer/inner"), 1), (through(&open[2]).join("../../new/self"), 2)];
    for (path, k) in paths {
        let found = thread::spawn(|| File::open(path).unwrap()).join().unwrap();
        assert_eq!(ino(through(&found)), numbers[k]);
    }
    assert!(!unlink.is_finished(), "the lookups waited for the unlink");
    cluster.resume(&[Node::Mount(2)]);
    unlink.join().unwrap().unwrap();
}

#[test]
fn a_moved_directory_can_be_moved_on_by_the_call_that_first_finds_it() {
    let cluster = TestCluster::up("--mounts 2");
    let here = cluster.mount(0);
    bash(&here, "mkdir -p old/moved new third");
    let open = File::open(here.join("old/moved")).unwrap();
    bash(&cluster.mount(1), "mv old/moved new");
    fs::rename(here.join("new/moved"), here.join("third/moved")).unwrap();
    assert_eq!(ino(here.join("third/moved")), ino(through(&open)));
}

/// Runs `test` on a directory that mount 0's kernel has twice, with two paths that lead to one node each.
/// Each call gets a new directory, whose nodes have not yet been found to disagree.
fn with_two_nodes(cluster: &TestCluster, test: impl Fn(&Path, &Path)) {
    for is_swapped in [false, true] {
        let [old, b] = turn_inside_out(cluster);
        let new = File::open(through(&b).join("a")).unwrap();
        assert_ne!(fs::read_link(through(&old)).unwrap(), fs::read_link(through(&new)).unwrap());
        bash(&cluster.mount(0), "touch elsewhere/file");
        fs::write(through(&new).join("present"), "").unwrap();
        // Names are cached in full only in directories that have been calm for a while.
        thread::sleep(Duration::from_millis(1500));
        let [one, other] = if is_swapped { [&new, &old] } else { [&old, &new] }.map(through);
        assert!(other.join("present").exists() && !other.join("absent").exists());
        fs::metadata(&other).unwrap();
        test(&one, &other);
        bash(&cluster.mount(1), "rm -rf b elsewhere");
    }
}

#[test]
fn a_change_through_one_node_of_a_directory_shows_through_the_other() {
    let cluster = TestCluster::up("--mounts 2");
    let elsewhere = cluster.mount(0).join("elsewhere/file");
    with_two_nodes(&cluster, |one, other| {
        fs::write(one.join("absent"), "").unwrap();
        assert!(other.join("absent").exists());
    });
    with_two_nodes(&cluster, |one, other| {
        fs::remove_file(one.join("present")).unwrap();
        assert!(!other.join("present").exists());
    });
    with_two_nodes(&cluster, |one, other| {
        fs::set_permissions(one, PermissionsExt::from_mode(0o701)).unwrap();
        assert_eq!(fs::metadata(other).unwrap().mode() & 0o777, 0o701);
    });
    with_two_nodes(&cluster, |one, other| {
        fs::rename(&elsewhere, one.join("absent")).unwrap();
        assert!(other.join("absent").exists());
        // The rename has brought a timeout along.
        fs::remove_file(other.join("absent")).unwrap();
        assert!(!one.join("absent").exists());
    });
}

#[test]
fn a_recall_reaches_both_nodes_of_a_directory() {
    let cluster = TestCluster::up("--mounts 2");
    with_two_nodes(&cluster, |one, other| {
        assert!(one.join("present").exists() && !one.join("absent").exists());
        bash(&cluster.mount(1), "cd b/a; mv present absent; chmod 701 .");
        for dir in [one, other] {
            assert!(!dir.join("present").exists() && dir.join("absent").exists());
            assert_eq!(fs::metadata(dir).unwrap().mode() & 0o777, 0o701);
        }
    });
}

#[test]
fn renaming_a_moved_directory_to_its_own_name_does_nothing() {
    let cluster = TestCluster::up("--mounts 2");
    let here = cluster.mount(0);
    bash(&here, "mkdir -p old/moved new; touch old/moved/file");
    let open = File::open(here.join("old/moved")).unwrap();
    bash(&cluster.mount(1), "mv old/moved new");
    let path = here.join("new/moved");
    fs::rename(&path, &path).unwrap();
    assert_eq!([list(&path), list(&through(&open))], [["file"]; 2]);
}

#[test]
fn a_rename_never_replaces_a_directory_with_itself() {
    let cluster = TestCluster::up("--mounts 2");
    with_two_nodes(&cluster, |one, other| {
        fs::create_dir(one.join("sub")).unwrap();
        fs::write(one.join("sub/file"), "").unwrap();
        let target = File::open(other.join("sub")).unwrap();
        fs::rename(one.join("sub"), other.join("sub")).unwrap();
        assert_eq!(list(&through(&target)), ["file"]);
    });
}

/// Runs `call` on mount 0, which looks `d/victim` up. Before it can make its request, mount 1 moves that directory away and puts
/// another in its place. The kernel must not take the first for removed.
fn with_the_victim_exchanged(call: impl FnOnce(&Path) -> io::Result<()> + Send) -> io::Result<()> {
    let cluster = TestCluster::up("--mounts 3");
    let (here, this) = (cluster.mount(0), std::process::id().cast_signed());
    bash(&here, "mkdir -p d/victim d/source far; truncate -s 8192 far/buffer; sync -f .");
    let (victim, buffer) =
        (File::open(here.join("d/victim")).unwrap(), open_both_ways(&cluster.mount(2).join("far/buffer")));
    cluster.pause(&[Node::Mount(2)]);
    let result = thread::scope(|scope| {
        // A listing keeps the directory's lock while it waits for its buffer, and `call` takes that lock after its lookups.
        scope.spawn(|| {
            let mut mapping = Mapping::new(&buffer, ProtFlags::READ | ProtFlags::WRITE).unwrap();
            RawDir::new(&victim, mapping.buffer()).next().map(drop)
        });
        eventually("the listing waits", || has_thread_in(this, &["iterate_dir", "filemap_fault"]));
        let call = scope.spawn(|| call(&here.join("d")));
        eventually("the call waits", || ["rmdir", "rename", "rwsem"].iter().any(|at| is_waiting(this, at)));
        // Not by a child process, which would wait for the paused mount as it closed its copy of `buffer`.
        let there = cluster.mount(1).join("d");
        fs::rename(there.join("victim"), there.join("moved")).unwrap();
        fs::create_dir(there.join("victim")).unwrap();
        cluster.resume(&[Node::Mount(2)]);
        call.join().unwrap()
    });
    fs::write(through(&victim).join("file"), "").unwrap();
    assert_eq!(list(&here.join("d/moved")), ["file"]);
    result
}

#[test]
fn a_directory_that_is_moved_away_just_as_it_is_removed_stays_usable() {
    let left = |dir: &Path| assert_eq!(list(dir), ["moved", "source"]);
    with_the_victim_exchanged(|dir| fs::remove_dir(dir.join("victim")).map(|()| left(dir))).unwrap();
}

#[test]
fn a_directory_that_is_moved_away_just_as_it_is_replaced_stays_usable() {
    with_the_victim_exchanged(|dir| fs::rename(dir.join("source"), dir.join("victim"))).unwrap();
}

#[test]
fn a_directory_outlives_either_of_its_nodes() {
    let cluster = TestCluster::up("--mounts 2");
    let [old, b] = turn_inside_out(&cluster);
    let new = File::open(through(&b).join("a")).unwrap();
    let inodes = || cluster.metric(Node::Mount(0), "deputy_mount_kernel_inodes");
    let before = inodes();
    // Finding the old names gone, the kernel drops their nodes as soon as they are closed.
    drop(new);
    assert!(!cluster.mount(0).join("a").exists());
    list(&cluster.mount(0).join("b"));
    drop(old);
    fs::write(through(&b).join("a/file"), "").unwrap();
    assert_eq!(list(&cluster.mount(1).join("b/a")), ["file"]);
    drop(b);
    bash(&cluster.mount(0), "rm -r b");
    eventually("both are forgotten", || inodes() <= before - 2.0);
}

#[test]
fn three_mounts_that_shuffle_directories_get_only_true_answers() {
    const DIRS: u64 = 6;
    const THREADS: usize = 9;
    let moves: u64 = std::env::var("DEPUTY_TEST_MOVES").map_or(1000, |moves| moves.parse().unwrap());
    let cluster = TestCluster::up("--mounts 3");
    // Each directory keeps its name. The first stays where it is.
    (0..DIRS).for_each(|dir| fs::create_dir(cluster.mount(0).join(dir.to_string())).unwrap());
    bash(&cluster.mount(0), &format!("mv [1-{}] 0", DIRS - 1));
    let path = |dir| if dir == 0 { "0".into() } else { format!("0/{dir}") };
    let numbers: Vec<_> = (0..DIRS).map(|dir| ino(cluster.mount(0).join(path(dir)))).collect();
    let open = |thread| {
        (0..DIRS).map(|dir| File::open(cluster.mount(thread % 3).join(path(dir))).unwrap()).collect()
    };
    let held: Vec<Mutex<Vec<File>>> = (0..THREADS as u32).map(open).map(Mutex::new).collect();
    let (steps, moved, wrong) = (AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Vec::new()));

    let step = |thread: usize| -> io::Result<()> {
        let mut held = held[thread].lock().unwrap();
        let step = steps.fetch_add(1, Ordering::Relaxed);
        let dice = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let [from, to] = [dice % DIRS, dice / DIRS % DIRS].map(|dir| dir as usize);
        let (source, target) = (through(&held[from]), through(&held[to]));
        let names = list(&source).into_iter().filter_map(|name| name.parse::<usize>().ok());
        let Some(dir) = names.cycle().nth((dice >> 8) as usize % 8) else { return Ok(()) };
        let name = dir.to_string();
        match dice >> 16 & 3 {
            0 | 1 => match fs::rename(source.join(&name), target.join(&name)) {
                Ok(()) => drop(moved.fetch_add(u64::from(from != to), Ordering::Relaxed)),
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                Err(error) => return Err(error),
            },
            _ => {
                let found = File::open(source.join(&name))?;
                let file = format!("file-{thread}");
                let [old, new] = [&held[dir], &found].map(|dir| through(dir).join(&file));
                let expect = |holds: bool, what: &str| {
                    let nodes = || [&held[dir], &found].map(|dir| fs::read_link(through(dir)));
                    let error = || format!("step {step}, thread {thread}: {what} in {:?}", nodes());
                    if holds { Ok(()) } else { Err(io::Error::other(error())) }
                };
                expect(ino(through(&found)) == numbers[dir], "the wrong number")?;
                expect(!fs::exists(&old)?, "a file too early")?;
                expect(fs::write(&new, "").is_ok(), "cannot create")?;
                expect(fs::exists(&old)?, "a new file is missing")?;
                let removal = fs::remove_file(&old);
                expect(removal.is_ok(), &format!("cannot remove: {removal:?}"))?;
                expect(!fs::exists(&new)?, "a removed file is there")?;
                if dice >> 18 & 1 == 0 {
                    held[dir] = found;
                }
            }
        }
        Ok(())
    };
    let checked = |thread| {
        let Err(error) = step(thread) else { return };
        let text = error.to_string();
        if errno::<()>(Err(error)) != Some(Errno::NOENT) {
            wrong.lock().unwrap().push(text);
        }
    };
    under_load(THREADS, checked, || {
        let until_quarter = |n| eventually("enough moves", || moved.load(Ordering::Relaxed) >= moves * n / 4);
        until_quarter(1);
        cluster.pause(&[Node::Mount(2)]);
        thread::sleep(Duration::from_secs(2));
        cluster.resume(&[Node::Mount(2)]);
        until_quarter(2);
        cluster.kill(&[Node::Server(0)]);
        until_quarter(3);
        cluster.revive();
        until_quarter(4);
    });
    println!("{steps:?} steps, {moved:?} moves");
    assert_eq!(*wrong.lock().unwrap(), [""; 0]);
    assert_no_eviction(&cluster, &[0, 1, 2]);
}

/// The kernel looks both names up, and the other mount's rename may come in between.
#[test]
fn of_two_mounts_that_make_the_same_rename_one_succeeds() {
    const ROUNDS: u32 = 100;
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    bash(
        &cluster.mount(0),
        &format!("mkdir -p todo/d{{1..{ROUNDS}}} done; touch todo/{{f,g}}{{1..{ROUNDS}}}"),
    );
    let jobs = [
        ("todo/f", "done/f", RenameFlags::empty()),
        ("todo/g", "done/g", RenameFlags::NOREPLACE),
        ("todo/d", "todo/taken", RenameFlags::empty()),
    ];
    for ((from, to, flags), round) in jobs.into_iter().flat_map(|job| (1..=ROUNDS).map(move |it| (job, it))) {
        let claim = |k, delay| {
            let [from, to] = [from, to].map(|path| cluster.mount(k).join(format!("{path}{round}")));
            thread::spawn(move || {
                thread::sleep(delay);
                renameat_with(CWD, from, CWD, to, flags)
            })
        };
        let claims = [claim(0, Duration::from_micros(30) * round), claim(1, Duration::from_millis(1))];
        let results = claims.map(|claim| claim.join().unwrap());
        assert!(
            results.contains(&Ok(())) && results.contains(&Err(Errno::NOENT)),
            "{from}{round}: {results:?}"
        );
    }
}

#[test]
fn a_rename_between_two_links_of_one_file_does_nothing() {
    let cluster = TestCluster::up("--mounts 2");
    bash(&cluster.mount(0), "mkdir d; touch a; ln a b; ln a d/c");
    for (k, to) in [(0, "b"), (0, "d/c"), (1, "b"), (1, "d/c")] {
        let [from, to] = ["a", to].map(|path| cluster.mount(k).join(path));
        let open = File::open(&to).unwrap();
        fs::rename(&from, &to).unwrap();
        assert_eq!(renameat_with(CWD, &from, CWD, &to, RenameFlags::NOREPLACE), Err(Errno::EXIST));
        assert_eq!((ino(&from), open.metadata().unwrap().nlink()), (ino(&to), 3));
        // Nor has the kernel moved one dentry onto the other.
        assert_eq!(fs::read_link(through(&open)).unwrap(), to);
    }
}

/// Mount 0 has `a/b` open, and mount 1 moves it out of `a`. Returns it as it was opened.
fn move_out(cluster: &TestCluster) -> File {
    bash(&cluster.mount(0), "mkdir -p a/b");
    let inside = File::open(cluster.mount(0).join("a/b")).unwrap();
    bash(&cluster.mount(1), "mv a/b b");
    inside
}

#[test]
#[should_panic(expected = "limit: old parent")]
fn a_program_inside_a_moved_directory_sees_its_new_parent_at_once() {
    let cluster = TestCluster::up("--mounts 2");
    let inside = move_out(&cluster);
    let (parent, top) = (ino(through(&inside).join("..")), ino(cluster.mount(0)));
    assert_eq!(parent, top, "limit: old parent");
}

/// `getcwd` and the links in `/proc` are read off the same dentries.
#[test]
#[should_panic(expected = "limit: old path")]
fn a_program_inside_a_moved_directory_sees_its_new_path_at_once() {
    let cluster = TestCluster::up("--mounts 2");
    let path = fs::read_link(through(&move_out(&cluster))).unwrap();
    assert_ne!(path, cluster.mount(0).join("a/b"), "limit: old path");
    assert_eq!(path, cluster.mount(0).join("b"));
}

#[test]
fn a_rename_is_not_refused_for_a_cycle_that_another_mount_has_undone() {
    let cluster = TestCluster::up("--mounts 2");
    let inside = move_out(&cluster);
    fs::rename(cluster.mount(0).join("a"), through(&inside).join("a")).unwrap();
    assert_eq!([0, 1].map(|k| list(&cluster.mount(k).join("b"))), [["a"]; 2]);
}

#[test]
#[should_panic(expected = "known issue: left behind")]
fn a_program_inside_a_directory_that_its_mount_renames_into_a_former_child_sees_the_new_parent() {
    let cluster = TestCluster::up(&format!("--mounts 2 {NO_TIMEOUTS}"));
    let child = move_out(&cluster);
    let moved = File::open(cluster.mount(0).join("a")).unwrap();
    fs::rename(cluster.mount(0).join("a"), through(&child).join("a")).unwrap();
    let parent = ino(through(&moved).join(".."));
    assert_ne!(parent, ino(cluster.mount(0)), "known issue: left behind");
    assert_eq!(parent, ino(through(&child)));
}

#[test]
fn a_rename_into_a_former_child_that_another_mount_has_moved_out_unmounts_nothing() {
    let cluster = TestCluster::up("--mounts 2");
    let below = Cover::new(cluster.mount(0).join("a/out"), "size=4k");
    fs::write(below.0.join("kept"), "").unwrap();
    let inside = move_out(&cluster);
    assert_eq!(errno(fs::rename(cluster.mount(0).join("a"), through(&inside).join("a"))), Some(Errno::STALE));
    assert_eq!(list(&below.0), ["kept"]);
}

#[test]
fn a_hidden_rename_into_a_former_descendant_that_is_now_far_away_unmounts_nothing() {
    let cluster = TestCluster::up_with_hidden_calls("--mounts 2");
    let here = cluster.mount(0);
    let below = Cover::new(here.join("a/out"), "size=4k");
    bash(&here, "touch a/out/kept; mkdir -p a/b/c/d");
    let inside = File::open(here.join("a/b/c/d")).unwrap();
    bash(&cluster.mount(1), "mkdir -p x/y; mv a/b/c x/y/z");
    assert_eq!(errno(fs::rename(here.join("a"), through(&inside).join("../a"))), Some(Errno::STALE));
    assert_eq!(list(&below.0), ["kept"]);
}

#[test]
fn a_rename_into_a_former_child_that_another_mount_has_removed_unmounts_nothing() {
    let cluster = TestCluster::up("--mounts 2");
    let below = Cover::new(cluster.mount(0).join("a/out"), "size=4k");
    fs::write(below.0.join("kept"), "").unwrap();
    let inside = move_out(&cluster);
    fs::remove_dir(cluster.mount(1).join("b")).unwrap();
    assert_eq!(errno(fs::rename(cluster.mount(0).join("a"), through(&inside).join("a"))), Some(Errno::STALE));
    assert_eq!(list(&below.0), ["kept"]);
}

/// As `move_out`, but the kernel can never follow: a call that makes a name is given a new node.
fn leave_behind(cluster: &TestCluster) -> File {
    let inside = move_out(cluster);
    assert_eq!(errno(fs::create_dir(cluster.mount(0).join("b"))), Some(Errno::EXIST));
    inside
}

#[test]
fn a_rename_into_a_former_child_that_the_kernel_has_left_behind_is_refused_only_while_it_would_unmount() {
    let cluster = TestCluster::up("--mounts 2");
    let here = cluster.mount(0);
    let below = Cover::new(here.join("a/out"), "size=4k");
    fs::write(below.0.join("kept"), "").unwrap();
    let inside = leave_behind(&cluster);
    assert_eq!(errno(fs::rename(here.join("a"), through(&inside).join("a"))), Some(Errno::STALE));
    assert_eq!(list(&below.0), ["kept"]);
    drop(below);
    fs::rename(here.join("a"), through(&inside).join("a")).unwrap();
    assert_eq!(list(&cluster.mount(1).join("b")), ["a"]);
}

#[test]
fn a_rename_from_a_former_child_onto_its_full_parent_unmounts_nothing() {
    let cluster = TestCluster::up("--mounts 2");
    let below = Cover::new(cluster.mount(0).join("a/out"), "size=4k");
    fs::write(below.0.join("kept"), "").unwrap();
    let inside = leave_behind(&cluster);
    bash(&cluster.mount(1), "mkdir b/new");
    let outcome = fs::rename(through(&inside).join("new"), cluster.mount(0).join("a"));
    assert_eq!((errno(outcome), list(&below.0)), (Some(Errno::NOTEMPTY), vec!["kept".to_owned()]));
}

#[test]
fn a_hidden_rename_into_a_removed_former_child_unmounts_nothing_in_another_namespace() {
    let cluster = TestCluster::up_with_hidden_calls("--mounts 2");
    let script = r#"mkdir -p mnt0/a/{b,out}; unshare --mount bash -ec '
        mount -t tmpfs none mnt0/a/out; touch mnt0/a/out/kept; exec 3<mnt0/a/b; rmdir mnt1/a/b
        mv -T mnt0/a /proc/self/fd/3/a 2>/dev/null || ls mnt0/a/out'"#;
    assert_eq!(bash(cluster.layout.root(), script).trim(), "kept");
}

#[test]
fn a_rename_into_a_removed_former_child_unmounts_nothing_that_no_process_shows() {
    const RENAME: &str = "
import ctypes, errno, os, threading
libc, here = ctypes.CDLL(None), os.getcwd()
def run(script): assert os.system(script) == 0
def namespace(): return os.open('/proc/thread-self/ns/mnt', 0)
def enter(it): assert libc.setns(it, 0) == 0; os.close(it); os.chdir(here)
def unshare(): assert libc.unshare(0x20000) == 0; run('mount --make-rprivate /')
def cover(top): unshare(); run(f'mount -t tmpfs none mnt0/{top}/out; touch mnt0/{top}/out/kept')
def rename(top):
    inside = os.open(f'mnt0/{top}/b', 0); os.rmdir(f'mnt1/{top}/b')
    try: os.rename(f'mnt0/{top}', 'a', dst_dir_fd=inside)
    except OSError as error: print(errno.errorcode[error.errno], end=' ')
def by_descriptor(top):
    home = namespace(); cover(top); away = namespace(); enter(home); rename(top); enter(away)
def by_bind_mount(top):
    home = namespace(); cover(top); away = namespace(); enter(home); run('touch bound')
    assert libc.mount(b'/proc/self/fd/%d' % away, b'bound', None, 0x1000, None) == 0
    os.close(away); rename(top); enter(os.open('bound', 0))
def by_thread(top):
    turn, found = threading.Barrier(2), []
    def stay(): cover(top); turn.wait(); turn.wait(); found.append(namespace())
    thread = threading.Thread(target=stay); thread.start()
    turn.wait(); rename(top); turn.wait(); thread.join(); enter(found[0])
# Only a namespace with a higher id can be bound, and each processor has its own run of those.
os.sched_setaffinity(0, [libc.sched_getcpu()]); unshare()
for keep in by_descriptor, by_bind_mount, by_thread:
    top = keep.__name__; run(f'mkdir -p mnt0/{top}/b mnt0/{top}/out')
    keep(top); print(*os.listdir(f'mnt0/{top}/out'))";
    let cluster = TestCluster::up("--mounts 2");
    let seen = succeed(Command::new("python3").args(["-c", RENAME]).current_dir(cluster.layout.root()));
    assert_eq!(seen, "ESTALE kept\n".repeat(3));
}

/// Mount 0 has `a/d` open. Mount 1 moves that away and makes another in its place.
fn displace(cluster: &TestCluster) -> File {
    fs::create_dir_all(cluster.mount(0).join("a/d")).unwrap();
    let displaced = File::open(cluster.mount(0).join("a/d")).unwrap();
    bash(&cluster.mount(1), "mv a/d moved; mkdir a/d");
    displaced
}

#[test]
fn a_rename_into_a_former_child_works_after_its_old_name_has_been_moved_out() {
    let cluster = TestCluster::up("--mounts 2");
    let (here, displaced) = (cluster.mount(0), displace(&cluster));
    fs::rename(here.join("a/d"), here.join("e")).unwrap();
    fs::rename(here.join("a"), through(&displaced).join("a")).unwrap();
    assert_eq!([0, 1].map(|k| list(&cluster.mount(k).join("moved"))), [["a"]; 2]);
}

#[test]
fn a_rename_of_a_directory_that_has_displaced_an_open_one_unmounts_nothing() {
    let cluster = TestCluster::up("--mounts 2");
    let (here, _displaced) = (cluster.mount(0), displace(&cluster));
    let mut below = Cover::new(here.join("a/d/out"), "size=4k");
    fs::write(below.0.join("kept"), "").unwrap();
    fs::rename(here.join("a/d"), here.join("e")).unwrap();
    below.0 = here.join("e/out");
    assert_eq!(list(&below.0), ["kept"]);
}

#[test]
fn a_directory_can_be_renamed_within_a_parent_that_the_kernel_also_has_below_it() {
    let cluster = TestCluster::up("--mounts 2");
    let [here, there] = [0, 1].map(|k| cluster.mount(k));
    fs::create_dir_all(here.join("c/e")).unwrap();
    let inside = File::open(here.join("c/e")).unwrap();
    fs::rename(there.join("c/e"), there.join("e")).unwrap();
    fs::rename(here.join("c"), here.join("e/c")).unwrap();
    rustix::fs::renameat(rustix::fs::CWD, here.join("e/c"), &inside, "x").unwrap();
    assert_eq!(list(&there.join("e")), ["x"]);
}

#[test]
fn a_directory_can_be_replaced_from_below_a_former_child_that_another_mount_has_moved_out() {
    let cluster = TestCluster::up("--mounts 2");
    let inside = move_out(&cluster);
    bash(&cluster.mount(1), "mkdir -p b/new/inner");
    fs::rename(through(&inside).join("new"), cluster.mount(0).join("a")).unwrap();
    assert_eq!([0, 1].map(|k| list(&cluster.mount(k).join("a"))), [["inner"]; 2]);
}

/// In about half of the rounds, the old parent has yet to be freed.
#[test]
fn a_directory_can_be_renamed_into_a_former_grandchild_whose_old_parent_has_been_removed() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    for round in 0..24 {
        let [here, there] = [0, 1].map(|k| cluster.mount(k).join(round.to_string()));
        fs::create_dir_all(here.join("a/b/c")).unwrap();
        let [_old_parent, grandchild] = ["a/b", "a/b/c"].map(|path| File::open(here.join(path)).unwrap());
        bash(&there, "mv a/b/c c; rmdir a/b");
        let new_parent = if round % 2 == 0 { here.join("c") } else { through(&grandchild) };
        fs::rename(here.join("a"), new_parent.join("a")).unwrap();
        assert_eq!([here, there].map(|top| list(&top.join("c"))), [["a"]; 2]);
    }
}

#[test]
fn a_rename_that_would_make_a_true_cycle_is_refused_and_drops_no_dentry() {
    let cluster = TestCluster::up("--mounts 1");
    bash(&cluster.mount(0), "mkdir -p a/b/c/d");
    let (top, path) = (cluster.mount(0).join("a"), cluster.mount(0).join("a/b/c"));
    let (above, inside) = (File::open(&top).unwrap(), File::open(&path).unwrap());
    assert_eq!(errno(fs::rename(&top, through(&inside).join("a"))), Some(Errno::INVAL));
    assert_eq!(errno(fs::rename(through(&inside).join("d"), &top)), Some(Errno::NOTEMPTY));
    assert_eq!(fs::read_link(through(&above)).unwrap(), top);
}

#[test]
fn a_directory_that_its_own_mount_has_removed_lasts_while_it_is_open() {
    let cluster = TestCluster::up(&format!("--mounts 1 {NO_TIMEOUTS}"));
    let here = cluster.mount(0);
    bash(&here, "mkdir removed replaced other");
    let dirs = ["removed", "replaced"].map(|name| File::open(here.join(name)).unwrap());
    bash(&here, "rmdir removed; mv -T other replaced; sync -f .");
    // Any other orphan has gone by then.
    thread::sleep(Duration::from_secs(15));
    for dir in dirs {
        assert_eq!(dir.metadata().unwrap().nlink(), 0);
        assert_eq!(list(&through(&dir)), [""; 0]);
        assert_eq!(ino(through(&dir).join("..")), ino(&here));
        dir.set_permissions(PermissionsExt::from_mode(0o700)).unwrap();
    }
}

/// This kernel has not heard of the removal, so it does not forget the directory.
#[test]
fn a_directory_that_another_mount_has_removed_is_freed_though_this_one_has_changed_it_since() {
    let cluster = TestCluster::up("--mounts 2");
    let inodes = || rustix::fs::statvfs(cluster.mount(1)).map(|it| it.f_files - it.f_ffree).unwrap();
    let before = inodes();
    for name in ["a", "b", "c"] {
        fs::create_dir(cluster.mount(0).join(name)).unwrap();
        let dir = File::open(cluster.mount(0).join(name)).unwrap();
        fs::remove_dir(cluster.mount(1).join(name)).unwrap();
        // This may give `ESTALE`.
        let _ = dir.set_permissions(PermissionsExt::from_mode(0o700));
    }
    bash(&cluster.mount(0), "sync -f .");
    // An orphan is kept for this long.
    thread::sleep(Duration::from_secs(10));
    eventually("they are freed", || inodes() == before);
}

/// A path may be refused while the kernel can't follow. None leads past the claim, or finds a name that had gone before it began.
#[test]
fn a_job_keeps_its_claim_though_many_threads_race_moves_of_a_directory_above_it() {
    let cluster = TestCluster::up(&format!("--mounts 2 --shards 1 {NO_TIMEOUTS}"));
    bash(&cluster.mount(0), "mkdir p q; sync -f .");
    let script = r#"top=${PWD%/p/a/job}
        for n in 1 2 3; do while :; do for at in p/a p/x q/a; do [[ -e $top/$at/job ]] || :; done; done & done
        echo; read; kill $(jobs -p); wait
        [[ ! -e $top/p/x && ! -e $top/q/a ]]; touch $PWD/f; [[ $(env pwd -P) == $PWD ]]"#;
    let mut job = Job::start(&mut job(&cluster.mount(0).join("p/a/job"), script));
    job.line();
    for step in
        ["p/a", "p/x", "p/a", "q/a"].repeat(40).into_iter().chain(["p/a"]).collect::<Vec<_>>().windows(2)
    {
        fs::rename(cluster.mount(1).join(step[0]), cluster.mount(1).join(step[1])).unwrap();
    }
    job.go_on();
    assert_eq!(job.end(), (Some(0), String::new()));
}
