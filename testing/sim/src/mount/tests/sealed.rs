//! A kernel that keeps a sealed tree, while another client makes and removes that. The oracle judges all that its threads rely on.

use std::panic::catch_unwind;

use deputy_proto::probe::Bug;

use super::*;
use crate::process::place;

async fn plant(fs: Fs) -> FsResult<()> {
    fs.mkdir("t").await.and(fs.mkdir("t/sub").await)?;
    fs.put("t/sub/f", "old").await.and(fs.syncfs().await)
}

async fn seal(fs: &Fs) -> FsResult<Ino> {
    let dir = fs.stat("t").await?.ino;
    assert_eq!(fs.call(op::Seal { dir, token: 1, is_root: true }).await?, None);
    Ok(dir)
}

/// Looks at a file and at a name that may be missing, from the root and from within.
async fn look(thread: &mut Thread, root: &Rc<Dentry>, within: &Rc<Dentry>) {
    let from_root = |last| Path { dirs: vec![name("t"), name("sub")], ..path(root, last) };
    for path in [path(within, "f"), path(within, "g"), from_root("f"), from_root("g")] {
        next_call(thread);
        thread.set(|status| status.is_making_name = false);
        if let Ok(found) = thread.resolve(&path).await {
            let _ = thread.stat(found.inode()).await;
        }
        thread.machine.output(Output::Leave(thread.id));
    }
}

/// Two threads look again and again, with a pause between, until the flag is set. Returns how many rounds they have made.
fn keep_looking(world: &mut World, mount: ClientId, odds: Odds, stop: &Rc<Cell<bool>>) -> Rc<Cell<u64>> {
    let rounds = Rc::new(Cell::new(0));
    for _ in 0..2 {
        let (rounds, stop) = (Rc::clone(&rounds), Rc::clone(stop));
        world.drive_mount(mount, |mount| {
            let mut thread = Thread::new(Rc::clone(&mount.0), odds);
            mount.0.scheduler.spawn(Side::Kernel, async move {
                let root = Rc::clone(&thread.machine.vfs.root);
                next_call(&mut thread);
                let within = thread.resolve(&Path { dirs: vec![name("t")], ..path(&root, "sub") }).await;
                thread.machine.output(Output::Leave(thread.id));
                while let (Ok(within), false) = (&within, stop.get()) {
                    look(&mut thread, &root, within).await;
                    rounds.update(|it| it + 1);
                    thread.machine.scheduler.sleep(millis(5)).await;
                }
            });
        });
    }
    rounds
}

#[test]
fn a_kernel_asks_only_about_the_way_to_a_sealed_tree() {
    let mut world = World::new(0, Settings::default());
    let (mount, other, stop) = (world.add_mount(|_| ()), world.add_client(), Rc::default());
    world.run(other, plant).unwrap();
    let rounds = keep_looking(&mut world, mount, Odds::default(), &stop);
    world.run_for(millis(100));
    world.run(other, async |fs| seal(&fs).await).unwrap();
    world.run_for(secs(2));
    let (calls, before) = (Rc::new(Cell::new(0)), rounds.get());
    let counter = Rc::clone(&calls);
    world.watch(move |_, seen| counter.update(|it| it + u64::from(matches!(seen, Sighting::Began(..)))));
    world.run_for(secs(5));
    // Two of the four paths begin at the root, and each takes its attributes and the top's name.
    let expected = 4 * (rounds.get() - before);
    assert!(expected > 1000 && calls.get().abs_diff(expected) <= 8, "{} calls, not {expected}", calls.get());
    stop.set(true);
    world.audit();
}

fn seal_and_remove_beside_a_kernel(seed: u64) {
    let mut world = World::new(seed, Settings { shards: 2, ..Settings::default() });
    let (mount, other, stop) = (world.add_mount(|_| ()), world.add_client(), Rc::default());
    world.run(other, plant).unwrap();
    let odds = Odds { delayed: 8, starved: [0, 200][seed as usize % 2], ..Odds::default() };
    keep_looking(&mut world, mount, odds, &stop);
    world.run_for(millis(50 + seed));
    let change_and_seal = async |fs: Fs| {
        fs.put("t/sub/g", "new").await.and(fs.chmod("t/sub/f", 0o600).await)?;
        seal(&fs).await
    };
    let dir = world.run(other, change_and_seal).unwrap();
    world.run_for(millis(1500 + 7 * seed));
    if seed.is_multiple_of(3) {
        world.isolate(mount);
    }
    let remove = async move |fs: Fs| {
        let aside = fs.call(op::Doom { place: place(Ino::ROOT, "t"), dir, is_root: true }).await?;
        let aside = aside.expect("it is sealed").name;
        fs.unlink(&format!("{aside}/sub/f")).await.and(fs.syncfs().await)?;
        fs.sleep(millis(100)).await;
        fs.unlink(&format!("{aside}/sub/g")).await.and(fs.rmdir(&format!("{aside}/sub")).await)?;
        fs.rmdir(&aside.to_string()).await?;
        plant(fs).await
    };
    world.run(other, remove).unwrap();
    world.heal();
    world.run_for(secs(2));
    stop.set(true);
    world.audit();
}

#[test]
fn a_kernel_shows_nothing_from_before_a_seal_or_of_a_sealed_tree_that_has_been_removed() {
    (0..30).for_each(seal_and_remove_beside_a_kernel);
}

#[test]
fn a_mount_that_lets_a_sealed_tree_go_without_a_purge_is_caught() {
    probe::plant(Some(Bug::KeepSealedTree));
    let story = catch_unwind(|| (0..30).for_each(seal_and_remove_beside_a_kernel)).unwrap_err();
    probe::plant(None);
    assert!(story.downcast::<String>().unwrap().starts_with("Fresh"));
}
