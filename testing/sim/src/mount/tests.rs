//! Scripted races between a mount's kernel and another client. The oracle judges these too.

mod defences;
mod old_pages;
mod sealed;
mod starved_readers;
mod trees;

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use deputy_client::{CallId, NewInode, SetAttr, op};
use deputy_filesystem::{Errno, LookupReply, Opening, Result};
use deputy_kernel_cache::Tid;
use deputy_proto::{Ino, Name, probe};

use super::machine::{Machine, Output, Request};
use super::scheduler::Side;
use super::thread::{Odds, Thread};
use super::vfs::Dentry;
use super::walk::{Lookup, Path};
use crate::network::ClientId;
use crate::process::{Fs, FsResult};
use crate::time::Time;
use crate::world::Sighting;
use crate::{Settings, World, millis, secs};

fn name(name: &str) -> Name {
    Name::new(name.as_bytes()).unwrap()
}

fn path(start: &Rc<Dentry>, last: &str) -> Path {
    Path { start: Rc::clone(start), dirs: Vec::new(), name: name(last) }
}

/// A mount that runs one program from its root, and another client.
struct Race {
    world: World,
    mount: ClientId,
    other: ClientId,
    machine: Rc<Machine>,
    result: Rc<Cell<Option<Result<()>>>>,
}

impl Race {
    fn new(
        set_up: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
        program: impl AsyncFnOnce(&mut Thread, Rc<Dentry>) -> Result<()> + 'static,
    ) -> Race {
        Race::with_seed(0, set_up, program)
    }

    fn with_seed(
        seed: u64,
        set_up: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
        program: impl AsyncFnOnce(&mut Thread, Rc<Dentry>) -> Result<()> + 'static,
    ) -> Race {
        let mut world = World::new(seed, Settings::default());
        let (mount, other) = (world.add_mount(|_| ()), world.add_client());
        world.run(other, set_up).unwrap();
        let (result, mut machine) = (Rc::new(Cell::new(None)), None::<Rc<Machine>>);
        world.drive_mount(mount, |mount| {
            let (result, mut thread) =
                (Rc::clone(&result), Thread::new(Rc::clone(&mount.0), Odds::default()));
            machine = Some(Rc::clone(&mount.0));
            mount.0.scheduler.spawn(Side::Kernel, async move {
                let root = Rc::clone(&thread.machine.vfs.root);
                next_call(&mut thread);
                result.set(Some(program(&mut thread, root).await));
                thread.machine.output(Output::Leave(thread.id));
            });
        });
        Race { world, mount, other, machine: machine.unwrap(), result }
    }

    /// As soon as the kernel has found the path `cue`, the other client makes its `change`.
    fn change_at(&mut self, cue: &str, change: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static) {
        let vfs = &self.machine.vfs;
        let step = |dir: Rc<Dentry>, step| vfs.dentry(&dir.child_key(&name(step)));
        self.world.await_that("the cue was found", |_| {
            cue.split('/').try_fold(Rc::clone(&vfs.root), step).is_some()
        });
        self.world.pause(self.mount);
        self.world.run(self.other, change).unwrap();
        self.world.resume(self.mount);
    }

    /// Returns the program's result, and the names that are left in the root.
    fn end(mut self) -> (Result<()>, Vec<String>) {
        self.world.await_that("the program ended", |_| self.result.get().is_some());
        let names = self.world.run(self.other, async |fs| fs.list(Ino::ROOT).await).unwrap();
        self.world.audit();
        (self.result.get().unwrap(), names.iter().map(|(place, _)| place.name.to_string()).collect())
    }
}

/// A [`Race`] with one change.
fn race(
    set_up: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
    program: impl AsyncFnOnce(&mut Thread, Rc<Dentry>) -> Result<()> + 'static,
    cue: &str,
    change: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
) -> (Result<()>, Vec<String>) {
    let mut race = Race::new(set_up, program);
    race.change_at(cue, change);
    race.end()
}

fn next_call(thread: &mut Thread) {
    thread.set(|status| status.is_making_name = true);
    thread.found.clear();
    thread.machine.output(Output::Enter(thread.id));
}

/// The mount renames `a` to `b`, and the `change` comes between the kernel's two lookups.
fn rename_around(
    set_up: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
    change: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
) -> (Result<()>, Vec<String>) {
    race(
        set_up,
        async |thread, root| thread.rename(&path(&root, "a"), &path(&root, "b"), false).await,
        "a",
        change,
    )
}

async fn file(fs: Fs) -> FsResult<()> {
    fs.touch("a").await.map(drop)
}

async fn dir(fs: Fs) -> FsResult<()> {
    fs.mkdir("a").await.map(drop)
}

async fn same_rename(fs: Fs) -> FsResult<()> {
    fs.rename("a", "b").await
}

/// Programs drawn at random in a claimed tree, whose kernel keeps names, attributes and pages.
fn run_job(seed: u64) {
    let mut world = World::new(seed, Settings::default());
    let (job, reader) = (world.add_connection(true, |_| ()), world.add_client());
    let claim = deputy_client::op::Claim { dir: Ino::ROOT, token: seed, label: "job".into(), expiry: None };
    assert_eq!(world.run(job, async |fs| fs.call(claim).await), Ok(None));
    let mix = super::Mix::draw(&mut fastrand::Rng::with_seed(seed));
    for _ in 0..3 {
        world.drive_mount(job, |mount| mount.start_program(mix, 200, millis(100), Rc::default()));
    }
    world.spawn(reader, async |fs| {
        for path in ["f", "g", "d/f"].repeat(10) {
            let _ = fs.cat(path).await;
            fs.sleep(millis(300)).await;
        }
    });
    world.audit();
}

#[test]
fn a_jobs_kernel_keeps_nothing_stale() {
    (0..100).chain([247, 253]).for_each(run_job);
}

#[test]
fn a_rename_that_another_client_makes_first_fails() {
    assert_eq!(rename_around(file, same_rename), (Err(Errno::NOENT), vec!["b".into()]));
    assert_eq!(rename_around(dir, same_rename), (Err(Errno::NOENT), vec!["b".into()]));
}

#[test]
fn it_fails_too_if_the_file_has_another_name_elsewhere() {
    let linked = async |fs: Fs| fs.touch("a").await.and(fs.link("a", "c").await);
    assert_eq!(rename_around(linked, same_rename), (Err(Errno::NOENT), vec!["b".into(), "c".into()]));
}

#[test]
fn a_rename_moves_the_file_that_has_taken_its_old_name_meanwhile() {
    let change = async |fs: Fs| fs.rename("a", "b").await.and(file(fs).await);
    assert_eq!(rename_around(file, change), (Ok(()), vec!["b".into()]));
}

#[test]
fn a_rename_between_two_names_of_one_file_does_nothing() {
    let (link, both) = (async |fs: Fs| fs.link("a", "b").await, vec!["a".into(), "b".into()]);
    let linked = async move |fs: Fs| fs.touch("a").await.and(link(fs).await);
    assert_eq!(rename_around(linked, async |_| Ok(())), (Ok(()), both.clone()));
    assert_eq!(rename_around(file, link), (Ok(()), both));
}

#[test]
fn a_rename_is_not_refused_for_a_file_and_a_directory_that_never_met() {
    let change = async |fs: Fs| fs.unlink("a").await.and(fs.mkdir("b").await).and(dir(fs).await);
    assert_eq!(rename_around(file, change), (Ok(()), vec!["b".into()]));
    let change = async |fs: Fs| fs.mkdir("b").await.map(drop);
    assert_eq!(rename_around(file, change), (Err(Errno::ISDIR), vec!["a".into(), "b".into()]));
}

/// `link` goes by the kernel's own count, which a lookup in the same call may be too early to put right.
#[test]
fn a_file_that_is_moved_off_a_name_as_that_is_removed_keeps_its_link_in_the_kernel() {
    for is_rename in [false, true] {
        let set_up = async |fs: Fs| fs.touch("a").await.and(fs.touch("b").await).map(drop);
        let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
            let (a, b, machine) = (path(&root, "a"), path(&root, "b"), Rc::clone(&thread.machine));
            let mut looked_up = None;
            let mut removal = pin!(async {
                if is_rename { thread.rename(&a, &b, false).await } else { thread.remove(&b).await }
            });
            poll_fn(|context| {
                looked_up = looked_up.take().or(machine.vfs.dentry(&root.child_key(&b.name)));
                removal.as_mut().poll(context)
            })
            .await?;
            assert_ne!(looked_up.unwrap().inode().attr().nlink, 0);
            Ok(())
        };
        let change = async |fs: Fs| fs.rename("b", "c").await.and(fs.touch("b").await).map(drop);
        assert_eq!(race(set_up, program, "b", change).0, Ok(()));
    }
}

/// The mount renames `a` to `p/b`. When the kernel has found the directory `cue`, another replaces that, and the caller gets no
/// processor for `stall`. If the call then starts over, its target is moved away as soon as it has been found.
fn rename_around_a_replaced_directory(cue: &'static str, stall: Duration) -> Result<()> {
    let set_up = async |fs: Fs| {
        for dir in ["a", "p", "q", "q/b"] {
            fs.mkdir(dir).await?;
        }
        Ok(())
    };
    let is_starting_over = Rc::new(Cell::new(false));
    let starts_over = Rc::clone(&is_starting_over);
    let mut race = Race::new(set_up, async move |thread, root| {
        let (from, to) = (path(&root, "a"), Path { dirs: vec![name("p")], ..path(&root, "b") });
        match thread.rename(&from, &to, false).await {
            Err(Errno::STALE) => starts_over.set(true),
            renamed => return renamed,
        }
        thread.rename(&from, &to, false).await
    });
    race.change_at(cue, async move |fs| {
        fs.rename("q", cue).await?;
        fs.sleep(stall).await;
        Ok(())
    });
    race.world.await_that("a pass ended", |_| is_starting_over.get() || race.result.get().is_some());
    if is_starting_over.get() {
        assert_eq!(cue, "p", "it has lost its first pass");
        race.change_at("p/b", async |fs| fs.rename("p/b", "c").await);
    }
    race.end().0
}

/// As on ext4. After the long stall the shard has forgotten the directory.
#[test]
fn a_rename_into_a_directory_that_is_replaced_keeps_its_second_pass() {
    for stall in [Duration::ZERO, secs(15)] {
        assert_eq!(rename_around_a_replaced_directory("p", stall), Err(Errno::NOENT), "{stall:?}");
    }
}

#[test]
fn a_rename_of_a_directory_that_is_replaced_keeps_its_second_pass() {
    for stall in [Duration::ZERO, secs(15)] {
        assert_eq!(rename_around_a_replaced_directory("a", stall), Ok(()), "{stall:?}");
    }
}

/// Seed 51 at df307576. Two nodes are noted at `p/d` when the mount renames that, and the kernel moves only the new one.
#[test]
fn a_directory_can_be_renamed_into_a_former_child_whose_successor_this_mount_has_moved_out() {
    let set_up = async |fs: Fs| fs.mkdir("p").await.and(fs.mkdir("p/d").await).map(drop);
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let child = Path { dirs: vec![name("p")], ..path(&root, "d") };
        let former = thread.resolve(&child).await?;
        thread.machine.scheduler.sleep(secs(2)).await;
        next_call(thread);
        thread.rename(&child, &path(&root, "successor"), false).await?;
        next_call(thread);
        thread.rename(&path(&root, "p"), &path(&former, "p"), false).await
    };
    let change = async |fs: Fs| fs.rename("p/d", "former").await.and(fs.mkdir("p/d").await).map(drop);
    assert_eq!(race(set_up, program, "p/d", change), (Ok(()), vec!["former".into(), "successor".into()]));
}

/// Seed 1161007091 at bdf1f425. The rename's own lookup moves the node, and its former child with it.
#[test]
fn a_directory_can_be_renamed_into_a_former_child_by_a_name_that_another_mount_has_just_given_it() {
    let set_up = async |fs: Fs| fs.mkdir("p").await.and(fs.mkdir("p/d").await).map(drop);
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let former = thread.resolve(&Path { dirs: vec![name("p")], ..path(&root, "d") }).await?;
        thread.machine.scheduler.sleep(secs(2)).await;
        next_call(thread);
        thread.rename(&path(&root, "q"), &path(&former, "q"), false).await
    };
    let change = async |fs: Fs| fs.rename("p/d", "former").await.and(fs.rename("p", "q").await);
    assert_eq!(race(set_up, program, "p/d", change), (Ok(()), vec!["former".into()]));
}

/// `out` gets a second node, and its first goes below `work` with its former parent. The rename uses only the second.
#[test]
fn a_renamed_directory_keeps_its_dentry_though_an_unused_node_of_its_new_parent_is_below_it() {
    let set_up = async |fs: Fs| {
        fs.mkdir("work").await.and(fs.mkdir("box").await).and(fs.mkdir("box/out").await).map(drop)
    };
    let mut race = Race::new(set_up, async |thread, root| {
        let machine = Rc::clone(&thread.machine);
        let work = thread.resolve(&path(&root, "work")).await?;
        let first = thread.resolve(&Path { dirs: vec![name("box")], ..path(&root, "out") }).await?;
        machine.scheduler.sleep(secs(2)).await;
        next_call(thread);
        let out = thread.resolve(&path(&root, "out")).await?;
        assert_ne!(out.inode().node, first.inode().node);
        machine.scheduler.sleep(secs(2)).await;
        next_call(thread);
        thread.set(|status| status.is_making_name = false);
        let moved = thread.resolve(&path(&work, "box")).await?;
        assert!(machine.vfs.dentry(&moved.child_key(&name("out"))).is_some_and(|it| Rc::ptr_eq(&it, &first)));
        next_call(thread);
        thread.rename(&path(&root, "work"), &path(&out, "work"), false).await?;
        next_call(thread);
        let found = thread.resolve(&Path { dirs: vec![name("out")], ..path(&root, "work") }).await?;
        assert!(
            Rc::ptr_eq(&found, &work) && !work.was_dropped.get(),
            "whatever is mounted below it is detached"
        );
        Ok(())
    });
    race.change_at("box/out", async |fs| fs.rename("box/out", "out").await);
    race.change_at("out", async |fs| fs.rename("box", "work/box").await);
    assert_eq!(race.end(), (Ok(()), vec!["out".into()]));
}

/// As from io_uring. The kernel would fail to move the directory, and `mkdir` does not start over.
#[test]
fn a_mkdir_whose_system_call_cannot_be_read_finds_a_moved_directory() {
    let set_up = async |fs: Fs| fs.mkdir("a").await.and(fs.mkdir("b").await).map(drop);
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, _held) = (Rc::clone(&thread.machine), thread.resolve(&path(&root, "b")).await?);
        thread.check_permission(root.inode()).await?;
        thread.set(|status| (status.is_making_name, status.hides_call) = (false, true));
        let _lock = machine.vfs.rename_lock.exclusive().await;
        thread.mkdir(&Path { dirs: vec![name("a")], ..path(&root, "b") }).await
    };
    let (made, _) = race(set_up, program, "b", async |fs| fs.rename("b", "a/b").await);
    assert_eq!(made, Err(Errno::EXIST));
}

/// Runs `call` until it has sent the request that `is_cue` marks. Its thread then gets no processor for five seconds.
async fn starved<T>(machine: &Machine, call: impl Future<Output = T>, is_cue: impl Fn() -> bool) -> T {
    let mut call = pin!(call);
    poll_fn(|context| {
        assert!(call.as_mut().poll(context).is_pending(), "it ended before its cue");
        if is_cue() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    machine.scheduler.sleep(secs(5)).await;
    call.await
}

/// Has `call` send its request, which must be the only one, and then does something to that.
async fn send(machine: &Machine, call: &mut Pin<Box<impl Future>>, hinder: fn(&mut Request)) -> CallId {
    assert!(poll_fn(|context| Poll::Ready(call.as_mut().poll(context))).await.is_pending());
    let mut requests = machine.requests.borrow_mut();
    assert_eq!(requests.len(), 1);
    requests.values_mut().for_each(hinder);
    *requests.keys().next().unwrap()
}

/// A second thread makes a rename at that time, and is starved once it has locked `starve_at`. Returns its result.
fn rename_beside(
    machine: &Rc<Machine>,
    at: Time,
    [from, to]: [Path; 2],
    starve_at: Option<Rc<Dentry>>,
) -> impl Future<Output = Result<()>> + use<> {
    let (sender, receiver) = futures_channel::oneshot::channel();
    let (mut thread, machine) = (Thread::new(Rc::clone(machine), Odds::default()), Rc::clone(machine));
    Rc::clone(&machine).scheduler.spawn(Side::Kernel, async move {
        machine.scheduler.sleep(at - machine.scheduler.now()).await;
        next_call(&mut thread);
        let rename = thread.rename(&from, &to, false);
        let renamed = match starve_at {
            Some(source) => starved(&machine, rename, || !source.inode().lock.is_free()).await,
            None => rename.await,
        };
        machine.output(Output::Leave(thread.id));
        _ = sender.send(renamed);
    });
    async { receiver.await.unwrap() }
}

/// A lookup would have the kernel move `x` into `p/q`. Before it is filed, another client moves `q` away, and this mount moves `p` into `x`.
#[test]
fn a_lookup_that_is_filed_seconds_late_finds_no_loop() {
    let set_up =
        async |fs: Fs| fs.mkdir("p").await.and(fs.mkdir("p/q").await).and(fs.mkdir("x").await).map(drop);
    let mut race = Race::new(set_up, async |thread, root| {
        let machine = Rc::clone(&thread.machine);
        thread.set(|status| status.is_making_name = false);
        let q = thread.resolve(&Path { dirs: vec![name("p")], ..path(&root, "q") }).await?;
        let x = thread.resolve(&path(&root, "x")).await?;
        machine.scheduler.sleep(secs(2)).await;
        let at = machine.scheduler.now() + secs(3);
        let renamed = rename_beside(&machine, at, [path(&root, "p"), path(&x, "p")], None);
        let is_sent = || machine.vfs.in_lookup.borrow().contains_key(&q.child_key(&name("x")));
        let found = match starved(&machine, thread.resolve(&path(&q, "x")), is_sent).await {
            Err(Errno::STALE) => thread.resolve(&path(&q, "x")).await,
            found => found,
        };
        assert_eq!(found.map(|it| it.inode().ino), Ok(x.inode().ino));
        renamed.await
    });
    race.world.run_for(secs(1));
    race.world.run(race.other, async |fs| fs.rename("x", "p/q/x").await).unwrap();
    race.world.run_for(secs(2));
    race.world.run(race.other, async |fs| fs.rename("p/q", "q").await).unwrap();
    assert_eq!(race.end(), (Ok(()), vec!["q".into()]));
}

/// This mount moves `x/p` out of `x`. Before that is filed, another client moves `x` into `p/q`, and a lookup finds it there.
#[test]
fn nor_does_one_beside_a_rename_that_is_filed_seconds_late() {
    let set_up =
        async |fs: Fs| fs.mkdir("x").await.and(fs.mkdir("x/p").await).and(fs.mkdir("x/p/q").await).map(drop);
    let mut race = Race::new(set_up, async |thread, root| {
        let machine = Rc::clone(&thread.machine);
        thread.set(|status| status.is_making_name = false);
        let x = thread.resolve(&path(&root, "x")).await?;
        let p = thread.resolve(&path(&x, "p")).await?;
        let q = thread.resolve(&path(&p, "q")).await?;
        let renamed = rename_beside(
            &machine,
            machine.scheduler.now() + millis(1),
            [path(&x, "p"), path(&root, "p")],
            Some(p),
        );
        machine.scheduler.sleep(secs(4)).await;
        let found = thread.resolve(&path(&q, "x")).await;
        assert_eq!(found.map(|it| it.inode().ino), Ok(x.inode().ino));
        renamed.await
    });
    race.world.run_for(secs(2));
    race.world.run(race.other, async |fs| fs.rename("x", "p/q/x").await).unwrap();
    assert_eq!(race.end(), (Ok(()), vec!["p".into()]));
}

/// Who gets no processor for five seconds.
#[derive(Clone, Copy, PartialEq)]
enum Starved {
    /// Before it has filed the rename. The lookup begins 1.5 s later.
    Renamer,
    /// Between its check of `x` and its lookup. The rename begins meanwhile.
    Searcher,
}

/// On an old kernel, this mount moves `x/p` out of `x`, and `x/p` is looked up. In between, another client does something.
/// The dentry must outlast that. Returns how the lookup went.
fn look_up_beside_a_rename(
    starved_one: Starved,
    to: &'static str,
    other: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
) -> Result<()> {
    let set_up = async |fs: Fs| fs.mkdir("x").await.and(fs.mkdir("x/p").await).map(drop);
    let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let x = thread.resolve(&path(&root, "x")).await?;
        let p = thread.resolve(&path(&x, "p")).await?;
        let (at, paths) = (machine.scheduler.now() + millis(1), [path(&x, "p"), path(&root, to)]);
        let renamed =
            rename_beside(&machine, at, paths, (starved_one == Starved::Renamer).then(|| Rc::clone(&p)));
        if starved_one == Starved::Renamer {
            machine.scheduler.sleep(millis(1500)).await;
        }
        next_call(thread);
        thread.check_permission(x.inode()).await?;
        let (old, source) = (name("p"), machine.vfs.dentry(&x.child_key(&name("p"))));
        if starved_one == Starved::Searcher {
            machine.scheduler.sleep(secs(5)).await;
        }
        // A rename that is filed meanwhile must not take the dentry from under the thread that has found it.
        let found = match source {
            Some(source) => thread.use_cached(&x, &old, source).await?.ok_or(Errno::NOENT),
            None => thread.find(&x, &old, Lookup::Walking).await,
        };
        found.iter().for_each(|found| thread.relies_on_entry(&x, &old, found));
        renamed.await.unwrap();
        next_call(thread);
        assert_eq!(thread.resolve(&path(&x, "p")).await.err(), Some(Errno::NOENT));
        assert!(Rc::ptr_eq(&thread.resolve(&path(&root, to)).await.unwrap(), &p) && !p.was_dropped.get());
        found.map(|it| assert!(Rc::ptr_eq(&it, &p)))
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, set_up, program));
    let mut race = races.find(|race| race.machine.linux.drops_names_at_once()).unwrap();
    race.world.run_for(millis(700));
    race.world.run(race.other, other).unwrap();
    let (found, names) = race.end();
    assert_eq!(names, [to, "x"]);
    found
}

/// Only a lookup that began before the rename finds the old name.
fn keeps_the_moving_dentry(other: impl AsyncFnOnce(Fs) -> FsResult<()> + Copy + 'static) {
    for to in ["p", "longer"] {
        assert_eq!(look_up_beside_a_rename(Starved::Renamer, to, other), Err(Errno::NOENT));
        assert_eq!(look_up_beside_a_rename(Starved::Searcher, to, other), Ok(()));
    }
}

#[test]
fn a_lookup_beside_a_rename_keeps_the_dentry_that_is_moving() {
    keeps_the_moving_dentry(async |_| Ok(()));
}

#[test]
fn a_moving_dentry_is_kept_though_another_client_has_used_its_old_name() {
    keeps_the_moving_dentry(async |fs| fs.mkdir("x/p").await.and(fs.rmdir("x/p").await).map(drop));
}

#[test]
fn a_moving_dentry_is_kept_though_another_client_has_taken_its_old_parent() {
    keeps_the_moving_dentry(async |fs| fs.chmod("x", 0o775).await.map(drop));
}

#[test]
#[should_panic(expected = "known issue: a starved renamer shuts its old parent")]
fn a_path_through_the_old_parent_does_not_wait_for_a_starved_thread_that_renames_a_directory() {
    let set_up =
        async |fs: Fs| fs.mkdir("x").await.and(fs.mkdir("x/p").await).and(fs.touch("x/f").await).map(drop);
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let x = thread.resolve(&path(&root, "x")).await?;
        let p = thread.resolve(&path(&x, "p")).await?;
        let began = machine.scheduler.now();
        let renamed = rename_beside(&machine, began + millis(1), [path(&x, "p"), path(&root, "p")], Some(p));
        machine.scheduler.sleep(secs(1)).await;
        next_call(thread);
        thread.check_permission(x.inode()).await?;
        assert!(
            machine.scheduler.now() < began + secs(4),
            "known issue: a starved renamer shuts its old parent"
        );
        renamed.await
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, set_up, program));
    assert_eq!(races.find(|race| race.machine.linux.drops_names_at_once()).unwrap().end().0, Ok(()));
}

/// Another client makes a symbolic link just before the create, and begins to remove it just after.
#[test]
fn an_open_that_has_lost_the_race_for_its_name_has_that_kept_for_half_a_second() {
    for (pause, is_kept) in [(millis(400), true), (millis(700), false)] {
        let step = Rc::new(Cell::new("start"));
        let ours = Rc::clone(&step);
        let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
            let (machine, key) = (Rc::clone(&thread.machine), root.child_key(&name("f")));
            assert!(matches!(thread.fuse_lookup(key.clone()).await?, LookupReply::Absent));
            ours.set("looked");
            while ours.get() != "made" {
                machine.scheduler.sleep(millis(1)).await;
            }
            let created = thread.fuse_create(key.clone(), Opening(libc::O_CREAT)).await.map(drop);
            assert_eq!(created, Err(Errno::STALE));
            ours.set("lost");
            machine.scheduler.sleep(pause).await;
            assert_eq!(!matches!(thread.fuse_lookup(key).await?, LookupReply::Absent), is_kept);
            Ok(())
        };
        let mut race = Race::new(async |_| Ok(()), program);
        race.world.await_that("it has looked", |_| step.get() == "looked");
        let (place, inode) = (crate::place(Ino::ROOT, "f"), NewInode::Symlink("target".into()));
        let make = async move |fs: Fs| fs.call(op::Make { place, perm: 0o777, inode }).await.map(drop);
        race.world.run(race.other, make).unwrap();
        step.set("made");
        race.world.await_that("it has lost", |_| step.get() == "lost");
        race.world.run(race.other, async |fs| fs.unlink("f").await).unwrap();
        assert_eq!(race.end(), (Ok(()), Vec::new()));
    }
}

/// Its thread gets no processor for two seconds after each reply. Meanwhile another client makes or removes a symbolic link there.
#[test]
#[should_panic(expected = "known issue: a starved open loses twice")]
fn an_open_that_is_starved_between_its_passes_does_not_lose_the_race_for_its_name_twice() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, key) = (Rc::clone(&thread.machine), root.child_key(&name("f")));
        let mut created = Ok(());
        for _pass in 0..2 {
            assert!(matches!(thread.fuse_lookup(key.clone()).await?, LookupReply::Absent));
            machine.scheduler.sleep(secs(2)).await;
            created = thread.fuse_create(key.clone(), Opening(libc::O_CREAT)).await.map(drop);
            machine.scheduler.sleep(secs(2)).await;
        }
        created
    };
    let mut race = Race::new(async |_| Ok(()), program);
    let rival = async |fs: Fs| {
        for _pass in 0..2 {
            fs.sleep(secs(1)).await;
            let (place, inode) = (crate::place(Ino::ROOT, "f"), NewInode::Symlink("target".into()));
            fs.call(op::Make { place, perm: 0o777, inode }).await?;
            fs.sleep(secs(2)).await;
            fs.unlink("f").await?;
            fs.sleep(secs(1)).await;
        }
        FsResult::Ok(())
    };
    race.world.run(race.other, rival).unwrap();
    assert_ne!(race.end().0, Err(Errno::STALE), "known issue: a starved open loses twice");
}

/// Seed 181021283 at fbff7540. The kernel has the directory at `e`, and stays with that when a revalidation finds it at `d`. This
/// mount then renames `d` to `x/e`, and a late revalidation of `d` could come with the name `e`.
#[test]
fn an_old_name_is_not_found_though_this_mount_has_given_its_directory_that_name_in_another_parent() {
    let set_up =
        async |fs: Fs| fs.mkdir("x").await.and(fs.mkdir("d").await).and(fs.mkdir("e").await).map(drop);
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let x = thread.resolve(&path(&root, "x")).await?;
        let _held = (thread.resolve(&path(&root, "d")).await?, thread.resolve(&path(&root, "e")).await?);
        machine.scheduler.sleep(secs(2)).await;
        next_call(thread);
        thread.check_permission(root.inode()).await?;
        thread.fuse_lookup(root.child_key(&name("d"))).await?;
        thread.fuse_rename(root.child_key(&name("d")), x.child_key(&name("e"))).await?;
        next_call(thread);
        thread.resolve(&path(&root, "e")).await.map(drop)
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, set_up, program));
    let mut race = races.find(|race| race.machine.linux.drops_names_at_once()).unwrap();
    race.change_at("e", async |fs| fs.rename("e", "d").await);
    assert_eq!(race.end(), (Err(Errno::NOENT), vec!["x".into()]));
}

/// Seeds 500001427 and 500001687 at c6adf44c. The kernel sends such an exchange if its two lookups give it two nodes of the directory.
#[test]
fn an_exchange_of_a_directory_with_itself_leaves_its_parent_open() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let (_held, key) = (thread.resolve(&path(&root, "a")).await?, root.child_key(&name("a")));
        thread.fuse_lookup(key.clone()).await?;
        thread.fuse_exchange(key.clone(), key).await?;
        next_call(thread);
        thread.resolve(&path(&root, "a")).await.map(drop)
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, dir, program));
    let race = races.find(|race| race.machine.linux.drops_names_at_once()).unwrap();
    assert_eq!(race.end(), (Ok(()), vec!["a".into()]));
}

/// Seed 1171000147. The kernel has looked the source up before another client replaces it, and the daemon is slow to answer.
#[test]
fn a_lookup_beside_a_rename_is_not_given_a_source_that_another_client_had_moved_away() {
    let set_up = async |fs: Fs| fs.mkdir("x").await.and(fs.mkdir("x/p").await).map(drop);
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let x = thread.resolve(&path(&root, "x")).await?;
        let _old = thread.resolve(&path(&x, "p")).await?;
        machine.scheduler.sleep(secs(2)).await;
        let mut renamer = Thread::new(Rc::clone(&machine), Odds::default());
        next_call(&mut renamer);
        let mut rename = Box::pin(renamer.fuse_rename(x.child_key(&name("p")), x.child_key(&name("new"))));
        let request = send(&machine, &mut rename, |it| it.stall = secs(3)).await;
        machine.scheduler.sleep(secs(1)).await;
        assert!(!machine.requests.borrow()[&request].has_failed, "the client core has made the rename");
        next_call(thread);
        let found = thread.resolve(&path(&x, "p")).await.map(drop);
        rename.await.unwrap();
        machine.output(Output::Leave(renamer.id));
        found
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, set_up, program));
    let mut race = races.find(|race| race.machine.linux.drops_names_at_once()).unwrap();
    race.change_at("x/p", async |fs| fs.rename("x/p", "old").await.and(fs.mkdir("x/p").await).map(drop));
    assert_eq!(race.end(), (Err(Errno::NOENT), vec!["old".into(), "x".into()]));
}

/// On an old kernel, this mount renames `x/old` along a route to `x/new`, and another client takes it from there. They share `x`.
fn look_for_a_claimed_directory(route: &'static [&'static str]) {
    let set_up = async |fs: Fs| fs.mkdir("x").await.map(drop);
    let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let x = thread.resolve(&path(&root, "x")).await?;
        for n in 0..10 {
            next_call(thread);
            thread.mkdir(&path(&x, &format!("mine{n}"))).await?;
            machine.scheduler.sleep(millis(50)).await;
        }
        let at = |it: &str| it.strip_prefix("x/").map_or_else(|| path(&root, it), |last| path(&x, last));
        next_call(thread);
        thread.mkdir(&at(route[0])).await?;
        for step in route.windows(2) {
            next_call(thread);
            thread.rename(&at(step[0]), &at(step[1]), false).await?;
        }
        next_call(thread);
        thread.mkdir(&path(&root, "cue")).await?;
        machine.scheduler.sleep(millis(200)).await;
        next_call(thread);
        thread.resolve(&at("x/new")).await.map(drop)
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, set_up, program));
    let mut race = races.find(|race| race.machine.linux.drops_names_at_once()).unwrap();
    let share = async |fs: Fs| {
        for n in 0..10 {
            fs.touch(&format!("x/theirs{n}")).await.unwrap();
            fs.sleep(millis(50)).await;
        }
    };
    race.world.run(race.other, share);
    let vfs = &race.machine.vfs;
    race.world.await_that("it was renamed", |_| vfs.dentry(&vfs.root.child_key(&name("cue"))).is_some());
    race.world.run(race.other, async |fs| fs.rename("x/new", "taken").await).unwrap();
    assert_eq!(race.end().0, Err(Errno::NOENT));
}

#[test]
fn the_new_name_is_not_found_once_another_client_has_taken_the_directory() {
    look_for_a_claimed_directory(&["x/old", "x/new"]);
}

#[test]
fn the_new_name_of_a_taken_directory_is_not_found_after_a_rename_out_of_the_parent_and_back() {
    look_for_a_claimed_directory(&["x/old", "new", "x/new"]);
}

/// Its lookups could not be paired, so it might win a rename that another client has won.
#[test]
fn a_rename_from_another_pid_namespace_is_refused() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let _held = thread.resolve(&path(&root, "b")).await?;
        thread.machine.output(Output::Leave(thread.id));
        thread.id = Tid(0);
        next_call(thread);
        thread.rename(&path(&root, "a"), &path(&root, "c"), false).await
    };
    let set_up = async |fs: Fs| fs.touch("a").await.and(fs.mkdir("b").await).map(drop);
    let outcome = race(set_up, program, "b", async |fs| fs.rename("a", "c").await);
    assert_eq!(outcome, (Err(Errno::ACCESS), vec!["b".into(), "c".into()]));
}

/// The call that first shows the mount another client's append.
#[derive(Clone, Copy, PartialEq)]
enum News {
    Read,
    Lookup,
    Chmod,
}

/// Another client appends. The mount stores `!` in the first byte, and a second thread writes at the old end before that is synced.
/// Returns the result of the write, and what is in the file.
fn store_beside_a_write_at_the_old_end(hides_flags: bool, news: News) -> (Result<()>, Vec<u8>) {
    let written = Rc::new(Cell::new(Ok(())));
    let its_own = Rc::clone(&written);
    let program = move |its_own: Rc<Cell<_>>| {
        async move |thread: &mut Thread, root: Rc<Dentry>| {
            let machine = Rc::clone(&thread.machine);
            let file = thread.open(&path(&root, "f"), Opening(libc::O_RDWR)).await?;
            machine.scheduler.sleep(secs(2)).await;
            next_call(thread);
            match news {
                News::Read => thread.read(&file).await?,
                News::Lookup => drop(thread.resolve(&path(&root, "f")).await?),
                News::Chmod => {
                    let set = SetAttr { perm: Some(0o666), ..SetAttr::default() };
                    thread.set_attr(file.inode(), None, set).await?
                }
            }
            thread.store_at(&file, 0, b'!').await?;
            let mut writer = Thread::new(machine, Odds::default());
            next_call(&mut writer);
            writer.set(|status| status.hides_flags = hides_flags);
            its_own.set(writer.write(&file, 2, "A;".into()).await);
            writer.machine.output(Output::Leave(writer.id));
            thread.write_and_wait(file.inode()).await;
            Ok(())
        }
    };
    let set_up = async |fs: Fs| fs.put("f", "0;").await;
    let mut races = (0..).map(|seed| Race::with_seed(seed, set_up, program(Rc::clone(&its_own))));
    let mut race = races.find(|race| race.machine.linux.allows_stores()).unwrap();
    race.world.run_for(millis(1000));
    let append = async |fs: Fs| {
        let file = fs.open(fs.stat("f").await?.ino).await?;
        fs.append(file, "B;").await.and(fs.close(file).await)
    };
    race.world.run(race.other, append).unwrap();
    race.world.await_that("the program ended", |_| race.result.get().is_some());
    let contents = race.world.run(race.other, async |fs| fs.cat("f").await).unwrap();
    assert_eq!(race.end().0, Ok(()));
    (written.get(), AsRef::<[u8]>::as_ref(&contents).to_vec())
}

#[test]
fn a_store_outlives_a_write_to_its_page_at_the_old_end_and_one_that_fails_has_no_effect() {
    for news in [News::Read, News::Lookup, News::Chmod] {
        for hides_flags in [false, true] {
            match store_beside_a_write_at_the_old_end(hides_flags, news) {
                (Err(Errno::STALE), contents) if hides_flags => assert_eq!(contents, b"!;B;"),
                outcome => assert_eq!(outcome, (Ok(()), b"!;A;".to_vec())),
            }
        }
    }
}

/// Within the size that the kernel has. A cut shortens the model's page. As for the oracle, a purge that is late excuses it.
fn assert_no_zeros(machine: &Machine, file: &super::files::File) {
    if machine.purges.borrow().iter().any(|&(_, is_late)| is_late) {
        return;
    }
    let (page, size) = (file.inode().page.bytes.borrow(), file.inode().attr().size);
    assert!(
        page.as_ref().is_none_or(|bytes| bytes.len() as u64 >= size),
        "{page:?} would show zeros, in a file of {size} bytes"
    );
}

/// One thread of the mount keeps changing a file's mode and two keep using its page, while another client appends.
fn change_the_mode_beside_appends(seed: u64) {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let file = Rc::new(thread.open(&path(&root, "f"), Opening(libc::O_RDONLY)).await?);
        let threads = [true, false, false].map(|changes_mode| {
            let (machine, file) = (Rc::clone(&machine), Rc::clone(&file));
            let mut thread = Thread::new(Rc::clone(&machine), Odds { delayed: 4, ..Odds::default() });
            let (sender, receiver) = futures_channel::oneshot::channel();
            Rc::clone(&machine).scheduler.spawn(Side::Kernel, async move {
                let end = machine.scheduler.now() + secs(10);
                while machine.scheduler.now() < end {
                    next_call(&mut thread);
                    let set = SetAttr { perm: Some(0o666), ..SetAttr::default() };
                    _ = match changes_mode {
                        true => thread.set_attr(file.inode(), None, set).await,
                        false => thread.splice(&file).await.map(|()| assert_no_zeros(&machine, &file)),
                    };
                    machine.output(Output::Leave(thread.id));
                    machine.scheduler.sleep(millis(5)).await;
                }
                _ = sender.send(());
            });
            receiver
        });
        for ended in threads {
            ended.await.unwrap();
        }
        Ok(())
    };
    let mut race = Race::with_seed(seed, async |fs| fs.put("f", "0;").await, program);
    let append = async |fs: Fs| {
        let file = fs.open(fs.stat("f").await?.ino).await?;
        for _ in 0..30 {
            fs.append(file, "B;").await?;
            fs.sleep(millis(50)).await;
        }
        fs.close(file).await
    };
    race.world.run(race.other, append).unwrap();
    assert_eq!(race.end().0, Ok(()));
}

/// The kernel zeroes its pages from the size that it had, whichever attributes are being set.
#[test]
fn a_chmod_that_brings_a_larger_size_puts_no_zeros_into_a_page() {
    (0..60).for_each(change_the_mode_beside_appends);
}

/// Its thread is starved once it has its offset. Meanwhile another client appends, and a page's fill brings that size.
#[test]
fn an_append_is_not_taken_for_a_later_part_because_a_fill_has_raised_the_size() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let page = thread.open(&path(&root, "f"), Opening(libc::O_RDONLY)).await?;
        next_call(thread);
        let log = thread.open(&path(&root, "f"), Opening(libc::O_WRONLY | libc::O_APPEND)).await?;
        let mut reader = Thread::new(Rc::clone(&machine), Odds::default());
        machine.scheduler.spawn(Side::Kernel, async move {
            reader.machine.scheduler.sleep(secs(2)).await;
            next_call(&mut reader);
            _ = reader.splice(&page).await;
            reader.machine.output(Output::Leave(reader.id));
        });
        next_call(thread);
        thread.write(&log, 0, "A;".into()).await?;
        next_call(thread);
        starved(&machine, thread.write(&log, 0, "C;".into()), || !log.inode().lock.is_free()).await
    };
    for seed in 0..20 {
        let mut race = Race::with_seed(seed, async |fs| fs.put("f", "0;").await, program);
        race.world.run_for(millis(1000));
        let append = async |fs: Fs| fs.append(fs.open(fs.stat("f").await?.ino).await?, "B;").await;
        race.world.run(race.other, append).unwrap();
        assert_eq!(race.end().0, Ok(()), "seed {seed}");
    }
}

/// Its thread is starved once it has its offset, and another client cuts off as much as it adds. A `stat` comes while it syncs.
#[test]
fn an_append_that_ends_where_the_kernel_took_it_to_begin_leaves_the_true_size() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let flags = Opening(libc::O_RDWR | libc::O_APPEND | libc::O_SYNC);
        let log = Rc::new(thread.open(&path(&root, "f"), flags).await?);
        let (mut other, file) = (Thread::new(Rc::clone(&machine), Odds::default()), Rc::clone(&log));
        machine.scheduler.spawn(Side::Kernel, async move {
            let machine = Rc::clone(&other.machine);
            machine.scheduler.sleep(millis(4900)).await;
            next_call(&mut other);
            _ = other.splice(&file).await;
            next_call(&mut other);
            _ = other.stat(file.inode()).await;
            while machine.calls.borrow().is_empty() {
                other.asleep(machine.scheduler.sleep(Duration::from_micros(50))).await;
            }
            while !file.inode().lock.is_free() && file.inode().attr().size < 2 {
                next_call(&mut other);
                _ = other.stat(file.inode()).await;
                machine.preempt().await;
            }
            machine.output(Output::Leave(other.id));
        });
        next_call(thread);
        starved(&machine, thread.write(&log, 0, "A".into()), || !log.inode().lock.is_free()).await?;
        thread.asleep(machine.scheduler.sleep(secs(1))).await;
        // It is 1 if the request was sent before the cut.
        assert!(log.inode().attr().size <= 2, "the kernel has a size that the file never had");
        Ok(())
    };
    for seed in 0..100 {
        let mut race = Race::with_seed(seed, async |fs| fs.put("f", "0;").await, program);
        race.world.run_for(millis(1000));
        race.world.run(race.other, async |fs| cut(fs, 1).await).unwrap();
        assert_eq!(race.end().0, Ok(()), "seed {seed}");
    }
}

/// The cut has not returned yet, since the kernel is still being given its size.
#[test]
fn a_write_behind_another_clients_cut_does_not_leave_the_size_from_before_both() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let machine = Rc::clone(&thread.machine);
        let file = thread.open(&path(&root, "f"), Opening(libc::O_RDWR)).await?;
        while machine.resizes.borrow().is_empty() && file.inode().attr().size > 0 {
            thread.asleep(machine.scheduler.sleep(Duration::from_micros(200))).await;
        }
        next_call(thread);
        thread.write(&file, 0, "Z".into()).await?;
        assert_eq!(file.inode().attr().size, 1);
        Ok(())
    };
    for seed in 0..100 {
        let mut race = Race::with_seed(seed, async |fs| fs.put("f", "01234").await, program);
        race.world.run_for(millis(1000));
        race.world.run(race.other, async |fs| cut(fs, 0).await).unwrap();
        assert_eq!(race.end().0, Ok(()), "seed {seed}");
    }
}

async fn cut(fs: Fs, size: u64) -> FsResult<()> {
    let (ino, set) = (fs.stat("f").await?.ino, SetAttr { size: Some(size), ..SetAttr::default() });
    fs.call(deputy_client::op::SetAttr { ino, handle: None, set }).await.map(drop)
}

fn root_commander(thread: &Thread) -> deputy_filesystem::Commander {
    let credentials = deputy_client::Credentials::root().into();
    deputy_filesystem::Commander {
        uid: 0,
        gid: 0,
        umask: 0,
        credentials,
        process: thread.id,
        is_synchronous: false,
        writer: None,
    }
}

/// The oracle judges each of the daemon's calls, and what the kernel shows afterwards.
#[test]
fn the_kernel_shows_a_clone_and_a_removal_that_the_daemon_made_beside_another_clients_reads() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, original) = (Rc::clone(&thread.machine), thread.resolve(&path(&root, "d")).await?);
        machine.output(Output::Leave(thread.id));
        let bulk = machine
            .fs
            .bulk(root_commander(thread), &|path, errno| panic!("{}: {errno}", path.escape_ascii()));
        let [old, new] = ["d", "e"].map(|it| deputy_proto::Place { dir: Ino::ROOT, name: name(it) });
        bulk.clone_tree(original.inode().ino, new, None).await;
        bulk.remove(old, Default::default()).await;
        next_call(thread);
        assert_eq!(thread.resolve(&path(&root, "d")).await.err(), Some(Errno::NOENT));
        next_call(thread);
        thread.resolve(&path(&root, "e")).await.map(drop)
    };
    let set_up = async |fs: Fs| {
        fs.mkdir("d").await.and(fs.mkdir("d/c").await)?;
        fs.put("d/c/f", "data").await.and(fs.link("d/c/f", "d/g").await)
    };
    for seed in 0..20 {
        let mut race = Race::with_seed(seed, set_up, program);
        let watch = async |fs: Fs| {
            while fs.ls("d").await.is_ok() {
                _ = (fs.cat("e/g").await, fs.sleep(millis(1)).await);
            }
            fs.cat("e/c/f").await
        };
        assert_eq!(race.world.run(race.other, watch).unwrap(), "data");
        assert_eq!(race.end(), (Ok(()), vec!["e".into()]));
    }
}

/// As `rm -r` does, from io_uring: down by descriptors, and up again through each parent's.
#[test]
fn the_steps_that_a_mount_takes_for_a_deep_tree_grow_no_faster_than_its_depth() {
    let steps = |depth: usize| {
        let set_up = async move |fs: Fs| {
            for level in 1..=depth {
                fs.mkdir(&vec!["d"; level].join("/")).await?;
            }
            Ok(())
        };
        let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
            thread.set(|status| status.hides_call = true);
            let mut dirs = vec![root];
            for level in 0..depth {
                next_call(thread);
                dirs.push(thread.resolve(&path(&dirs[level], "d")).await?);
                thread.check_permission(dirs[level + 1].inode()).await?;
            }
            for dir in dirs[..depth].iter().rev() {
                next_call(thread);
                thread.check_permission(dirs[0].inode()).await?;
                next_call(thread);
                thread.remove(&path(dir, "d")).await?;
            }
            Ok(())
        };
        let race = Race::new(set_up, program);
        probe::take_reached();
        assert_eq!(race.end(), (Ok(()), vec![]));
        probe::take_reached().get("mount: climbed from a directory to its parent").copied().unwrap_or(0)
    };
    for depth in [20, 80] {
        assert!(steps(depth) <= 4 * depth as u64, "{} steps for {depth} levels", steps(depth));
    }
}
