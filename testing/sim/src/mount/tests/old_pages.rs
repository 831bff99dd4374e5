//! Pages and sizes that a kernel has after another client's change has returned.

use deputy_client::{Position, op};
use deputy_proto::ShardId;

use super::*;
use crate::mount::files::File;
use crate::mount::linux::Linux;

/// The mount opens `f`, which holds "old", and fills its page. Then it runs `program`, and a second has passed at the return.
fn with_a_page(program: impl AsyncFnOnce(&mut Thread, &File) + Copy + 'static) -> Race {
    let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
        let file = thread.map(&path(&root, "f")).await?;
        assert_eq!(page_of(&file).unwrap(), b"old");
        program(thread, &file).await;
        Ok(())
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, async |fs| fs.put("f", "old").await, program));
    let mut race = races.find(|race| race.machine.linux == Linux::V7).unwrap();
    race.world.run_for(secs(1));
    race
}

fn page_of(file: &File) -> Option<Vec<u8>> {
    file.inode().page.bytes.borrow().clone()
}

/// The other client's change returns before ten seconds have passed.
fn rewrite(mut race: Race, contents: &'static str) {
    let began = race.world.now();
    let change = async move |fs: Fs| {
        let ino = fs.stat("f").await?.ino;
        let (handle, set) = (fs.open(ino).await?, SetAttr { size: Some(0), ..SetAttr::default() });
        match contents {
            "" => _ = fs.call(op::SetAttr { ino, handle: Some(handle), set }).await?,
            _ => fs.call(op::Write { handle, position: Position::At(0), data: contents.into() }).await?,
        }
        fs.close(handle).await
    };
    race.world.run(race.other, change).unwrap();
    assert!(race.world.now() < began + secs(8));
    assert_eq!(race.end().0, Ok(()));
}

/// Takes a `look` while a thread that has the page locked has had no processor for ten seconds.
fn rewrite_beside_a_starved_thread(look: fn(&File)) {
    let race = with_a_page(async move |thread: &mut Thread, file: &File| {
        let _lock = thread.lock_page(file.inode()).await;
        thread.machine.scheduler.sleep(secs(10)).await;
        look(file);
    });
    rewrite(race, "longer");
}

#[test]
#[should_panic(expected = "known issue: a starved thread keeps an old page")]
fn a_page_that_a_starved_thread_has_locked_goes_before_another_mounts_write_returns() {
    rewrite_beside_a_starved_thread(|file| {
        assert_ne!(
            page_of(file).unwrap_or_default(),
            b"old",
            "known issue: a starved thread keeps an old page"
        );
    });
}

#[test]
#[should_panic(expected = "known issue: a starved thread keeps an old size")]
fn a_kernel_that_a_starved_thread_holds_up_has_the_size_before_another_mounts_write_returns() {
    rewrite_beside_a_starved_thread(|file| {
        assert_eq!(file.inode().attr().size, 6, "known issue: a starved thread keeps an old size");
    });
}

/// The kernel raises its size to the end of a write that has been cut off since, and is put right only afterwards.
#[test]
#[should_panic(expected = "known issue: a write brings its end back")]
fn a_kernel_has_the_right_size_after_its_write_has_overlapped_another_mounts_cut() {
    let race = with_a_page(async |thread: &mut Thread, file: &File| {
        let machine = Rc::clone(&thread.machine);
        let writer = thread.open(&path(&machine.vfs.root, "f"), Opening(libc::O_WRONLY)).await.unwrap();
        let is_sent = || !machine.requests.borrow().is_empty();
        starved(&machine, thread.write(&writer, 3, "er".into()), is_sent).await.unwrap();
        let at_once = file.inode().attr().size;
        machine.scheduler.sleep(secs(5)).await;
        next_call(thread);
        thread.use_size(file.inode());
        assert_ne!(at_once, 5, "known issue: a write brings its end back");
    });
    rewrite(race, "");
}

#[test]
#[should_panic(expected = "relied on Page")]
fn the_oracle_sees_a_wrong_page_on_a_mount_that_was_once_stopped_and_evicted() {
    let mut race = with_a_page(async |thread: &mut Thread, file: &File| {
        thread.machine.scheduler.sleep(secs(15)).await;
        next_call(thread);
        assert_eq!(thread.fault(file).await.unwrap(), b"old");
        file.inode().page.bytes.replace(Some(b"bad".into()));
        thread.splice(file).await.unwrap();
    });
    race.world.pause(race.mount);
    race.world.evict(race.mount, ShardId(0));
    race.world.run_for(secs(8));
    race.world.resume(race.mount);
    race.world.run_for(secs(2));
    assert_eq!(race.world.counters(race.mount).evictions, 1);
    assert_eq!(race.end().0, Ok(()));
}
