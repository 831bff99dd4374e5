//! The commands on whole trees, beside another client's renames and changes of mode, and stopped at any moment.
//!
//! The oracle judges each of their calls. These tests judge what is left by what `rm -rf`, `tar -x` and `cp -a` could have left.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use deputy_client::Credentials;
use deputy_filesystem::{Bulk, Commander, Item, Member, MemberKind, Removal};
use deputy_proto::{Kind, Timestamp};
use fastrand::Rng;

use super::*;
use crate::mount::machine::Daemon;
use crate::place;

const SEEDS: u64 = 60;
const DIRS: [&str; 7] = ["t", "t/a", "t/a/x", "t/b", "t/b/x", "t/b/y", "t/c"];
/// The numbers and modes of all in and below a directory, by their paths from there.
type Contents = BTreeMap<String, (Ino, Kind, u16)>;

async fn plant(fs: Fs) -> FsResult<()> {
    for dir in DIRS {
        fs.mkdir(dir).await?;
        for file in ["f", "z"] {
            fs.put(&format!("{dir}/{file}"), "old").await?;
        }
    }
    fs.mkdir("safe").await.and(fs.chmod("t", 0o777).await).and(fs.syncfs().await)
}

async fn contents(fs: &Fs, top: &str) -> FsResult<Contents> {
    let (mut all, mut dirs) = (Contents::new(), vec![(String::new(), fs.stat(top).await?.ino)]);
    while let Some((path, dir)) = dirs.pop() {
        for (place, _) in fs.list(dir).await? {
            let (path, stat) = (format!("{path}/{}", place.name), fs.lookup(place).await?);
            dirs.extend((stat.attr.kind == Kind::Dir).then(|| (path.clone(), stat.ino)));
            all.insert(path, (stat.ino, stat.attr.kind, stat.attr.perm));
        }
    }
    Ok(all)
}

/// A command that has ended, and the world that it has left.
struct Run<T> {
    race: Race,
    failures: Vec<Errno>,
    /// What the other client's program gave.
    seen: FsResult<T>,
    /// That began and ended while the command was running.
    has_overlapped: bool,
}

impl<T> Run<T> {
    fn contents(&mut self, top: &str) -> FsResult<Contents> {
        let top = top.to_owned();
        self.race.world.run(self.race.other, async move |fs| contents(&fs, &top).await)
    }
}

/// The user `uid` runs `command`, which is given the number of `t`. At a moment that the seed decides, another client runs `rival`.
fn beside<T: 'static>(
    (seed, uid): (u64, u32),
    command: impl AsyncFnOnce(&Bulk<'_, Daemon>, Ino) + 'static,
    rival: impl AsyncFnOnce(&Fs) -> FsResult<T> + 'static,
) -> Run<T> {
    let failures = Arc::new(Mutex::new(Vec::new()));
    let reported = Arc::clone(&failures);
    let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, top) = (Rc::clone(&thread.machine), thread.resolve(&path(&root, "t")).await?);
        machine.output(Output::Leave(thread.id));
        let credentials = if uid == 0 { Credentials::root() } else { Credentials::default() };
        let report = |_: &[u8], errno| reported.lock().unwrap().push(errno);
        let who = Commander { uid, gid: uid, credentials: credentials.into(), ..root_commander(thread) };
        command(&machine.fs.bulk(who, &report), top.inode().ino).await;
        next_call(thread);
        Ok(())
    };
    let mut race = Race::with_seed(seed, plant, program);
    let vfs = &race.machine.vfs;
    race.world.await_that("it began", |_| vfs.dentry(&vfs.root.child_key(&name("t"))).is_some());
    let mut rng = Rng::with_seed(seed);
    let longest = 1000 << rng.u8(..6);
    race.world.run_for(Duration::from_micros(rng.u64(..longest)));
    let has_overlapped = race.result.get().is_none();
    let seen = race.world.run(race.other, async |fs| rival(&fs).await);
    race.world.await_that("the command ended", |_| race.result.get().is_some());
    let failures = failures.lock().unwrap().clone();
    Run { race, failures, seen, has_overlapped }
}

fn any_dir(seed: u64) -> &'static str {
    DIRS[seed as usize % DIRS.len()]
}

fn in_root(name: &str) -> deputy_proto::Place {
    place(Ino::ROOT, name)
}

#[test]
fn a_removal_takes_nothing_from_a_directory_once_that_has_left_its_tree() {
    let mut rescues = 0;
    for seed in 0..SEEDS {
        let rescue = async move |fs: &Fs| {
            fs.rename(any_dir(seed), "safe/it").await.and(fs.syncfs().await)?;
            contents(fs, "safe/it").await
        };
        let mut run =
            beside((seed, 0), async |bulk, _| bulk.remove(in_root("t"), Removal::default()).await, rescue);
        if let Ok(seen) = run.seen.clone() {
            rescues += u32::from(run.has_overlapped && !seen.is_empty());
            assert_eq!(run.contents("safe/it"), Ok(seen), "seed {seed}");
        }
        assert_eq!((run.failures, run.race.end().1), (Vec::new(), vec!["safe".to_owned()]), "seed {seed}");
    }
    assert!(rescues > 5, "{rescues}");
}

#[test]
fn a_users_removal_takes_nothing_from_below_a_directory_once_that_may_not_be_searched() {
    let mut rescues = 0;
    for seed in 0..SEEDS {
        let dir = ["t/a", "t/b"][seed as usize % 2];
        let shut = async move |fs: &Fs| fs.chmod(dir, 0o766).await.and(contents(fs, dir).await);
        let remove = async |bulk: &Bulk<'_, Daemon>, top| {
            for name in ["a", "b"] {
                bulk.remove(place(top, name), Removal::default()).await;
            }
        };
        let mut run = beside((seed, 1), remove, shut);
        if let Some(seen) = run.seen.clone().ok().filter(|seen| !seen.is_empty()) {
            rescues += u32::from(seen.keys().any(|path| path.starts_with("/x/")));
            assert_eq!(run.contents(dir), Ok(seen), "seed {seed}");
            assert!(run.failures.contains(&Errno::ACCESS), "seed {seed}: {:?}", run.failures);
        }
        run.race.world.audit();
    }
    assert!(rescues > 5, "{rescues}");
}

/// The directories and files of `t` below `prefix`.
fn archive(prefix: &'static str) -> impl Iterator<Item = Item> {
    let member = move |path: &str, kind| {
        let path = format!("{prefix}{}", &path[1..]).into();
        Item::Member(Member { path, kind, perm: 0o777, uid: 0, gid: 0, mtime: Timestamp(1) })
    };
    DIRS.into_iter().flat_map(move |dir| {
        let file = |name| [member(&format!("{dir}/{name}"), MemberKind::File { size: 0 }), Item::End];
        [member(dir, MemberKind::Dir)].into_iter().chain(file("f")).chain(file("z"))
    })
}

#[test]
fn an_unpack_changes_nothing_in_a_directory_once_that_has_lost_its_name() {
    let mut rescues = 0;
    for seed in 0..SEEDS {
        let (dir, aside) = (["t/a", "t/b"][seed as usize % 2], ["safe/it", "t/it"][seed as usize / 2 % 2]);
        let rescue = async move |fs: &Fs| {
            while seed % 3 != 0 && fs.stat(&format!("{dir}/f")).await.is_ok_and(|it| it.attr.size > 0) {
                fs.sleep(Duration::from_micros(200)).await;
            }
            fs.rename(dir, aside).await.and(fs.syncfs().await)?;
            contents(fs, aside).await
        };
        let mut run = beside((seed, 0), async |bulk, top| bulk.unpack(top, archive(".")).await, rescue);
        let numbers = |all: Contents| Vec::from_iter(all.into_iter().map(|(path, it)| (path, it.0)));
        assert_eq!(run.contents(aside).map(numbers), run.seen.clone().map(numbers), "seed {seed}");
        // Like tar, it fails to give a directory that has gone its attributes.
        assert!(run.failures.iter().all(|&it| it == Errno::STALE), "seed {seed}: {:?}", run.failures);
        rescues += u32::from(!run.failures.is_empty());
        run.race.world.audit();
    }
    assert!(rescues > 5, "{rescues}");
}

#[test]
fn an_unpack_keeps_the_directories_that_another_client_makes_beside_it() {
    for seed in 0..SEEDS {
        let make = async |fs: &Fs| {
            let mut made = Vec::new();
            for path in DIRS.map(|dir| format!("t/new{}", &dir[1..])) {
                made.extend(fs.mkdir(&path).await.map(|ino| (path, ino)));
            }
            Ok(made)
        };
        let mut run = beside((seed, 0), async |bulk, top| bulk.unpack(top, archive("new")).await, make);
        let all = run.contents("t").unwrap();
        assert!(run.seen.iter().flatten().all(|(path, ino)| all[&path[1..]].0 == *ino), "seed {seed}");
        assert_eq!(
            (run.contents("t/new").unwrap().len(), &*run.failures),
            (3 * DIRS.len() - 1, &[][..]),
            "seed {seed}"
        );
    }
}

#[test]
fn a_clone_gives_no_directory_the_mode_of_a_file_that_has_taken_its_name() {
    let mut misses = 0;
    for seed in 0..SEEDS {
        let swap = async |fs: &Fs| fs.rename("t/c", "t/moved").await.and(fs.put("t/c", "file").await);
        let mut run =
            beside((seed, 0), async |bulk, top| _ = bulk.clone_tree(top, in_root("copy"), None).await, swap);
        let copy = run.contents("copy").unwrap();
        assert!(
            copy.values().all(|&(_, kind, perm)| (kind == Kind::Dir) == (perm == 0o777)),
            "seed {seed}: {copy:?}"
        );
        misses += run.failures.len();
    }
    assert!(misses > 0);
}

#[test]
fn the_undoing_of_a_clone_spares_what_another_client_has_put_or_written_there() {
    let mut spared = 0;
    for seed in 0..2 * SEEDS {
        let work = async |bulk: &Bulk<'_, Daemon>, top| {
            let cloned = bulk.clone_tree(top, in_root("copy"), None).await;
            bulk.undo(&cloned).await;
        };
        let intrude = async move |fs: &Fs| {
            let is_finished = |stat: deputy_client::Stat| stat.attr.perm == 0o777;
            for _ in 0..100 {
                if fs.stat("copy/a").await.is_ok_and(is_finished) {
                    break;
                }
                fs.sleep(Duration::from_micros(300)).await;
            }
            fs.mkdir("own").await.and(fs.put("own/f", "new").await)?;
            match seed % 4 {
                0 => fs.rename("own", "copy/a/own").await.and(Ok("copy/a/own/f")),
                1 => fs.rename("own/f", "copy/a/f").await.and(Ok("copy/a/f")),
                2 => {
                    fs.rename("copy", "aside").await?;
                    fs.rename("own", "copy").await.and(Ok("copy/f"))
                }
                _ => {
                    let (file, _) =
                        fs.open_in(deputy_proto::OpenMode::WRITE, fs.stat("copy/a/z").await?.ino).await?;
                    fs.append(file, "new").await.and(fs.close(file).await).and(fs.syncfs().await)?;
                    fs.stat("copy/a/z").await.and(Ok("copy/a/z"))
                }
            }
        };
        let mut run = beside((seed, 0), work, intrude);
        match run.seen {
            Ok(path) => {
                let kept = run.race.world.run(run.race.other, async |fs| fs.cat(path).await);
                assert!(kept.as_ref().is_ok_and(|it| it.ends_with(b"new")), "seed {seed}: {kept:?}");
                spared |= 1 << (seed % 4);
            }
            Err(_) => assert!(run.contents("copy").is_err(), "seed {seed}"),
        }
        run.race.world.audit();
    }
    assert_eq!(spared, 0b1111);
}

#[test]
fn an_inspection_finds_that_an_original_has_lost_a_name_since_its_clone() {
    for has_shrunk in [false, true] {
        let work = async move |bulk: &Bulk<'_, Daemon>, top| {
            bulk.clone_tree(top, in_root("published"), None).await;
            let published = bulk.resolve(b"published").await.unwrap().unwrap();
            let cloned = bulk.clone_tree(published, in_root("copy"), None).await;
            if has_shrunk {
                let dir = bulk.resolve(b"published/b/y").await.unwrap().unwrap();
                bulk.remove(place(dir, "z"), Removal::default()).await;
            }
            let found = bulk.inspect_original(&cloned).await.unwrap();
            assert_eq!([found.has_shrunk, found.changed_at.is_some()], [has_shrunk; 2]);
        };
        assert_eq!(beside((0, 0), work, async |_| Ok(())).failures, []);
    }
}

#[test]
fn a_command_that_is_stopped_at_any_step_has_either_done_all_or_reported_a_failure() {
    for kind in 0..3 {
        let top = ["copy", "t/new", "t"][kind];
        for steps in 0.. {
            let work = async move |bulk: &Bulk<'_, Daemon>, top| {
                let mut command = pin!(async {
                    match kind {
                        0 => _ = bulk.clone_tree(top, in_root("copy"), None).await,
                        1 => bulk.unpack(top, archive("new")).await,
                        _ => bulk.remove(in_root("t"), Removal::default()).await,
                    }
                });
                let mut polls = 0..steps;
                poll_fn(|context| {
                    polls.next().unwrap_or_else(|| (bulk.stop(), 0).1);
                    command.as_mut().poll(context)
                })
                .await
            };
            let mut run = beside((0, 0), work, async |_| Ok(()));
            if run.failures.is_empty() {
                let count = run.contents(top).map(|it| it.len()).ok();
                assert_eq!(count, (kind < 2).then_some(3 * DIRS.len() - 1), "{top}, after {steps} steps");
                assert!(steps > 3);
                break;
            }
            assert_eq!(run.failures, [Errno::CANCELED]);
        }
    }
}
