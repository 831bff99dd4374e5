//! Whatever brings a larger size waits for a reader that has a short page, though the purge has given up on that.

use deputy_client::Position;

use super::*;
use crate::mount::files::File;

/// The mount's `reader` takes six seconds over `f`, which holds "old". Another client makes that longer after one, and after four a
/// second thread does the `rest`.
fn grow_beside(
    reader: impl AsyncFnOnce(&mut Thread, &File) + Copy + 'static,
    rest: impl AsyncFnOnce(&mut Thread, &File) + Copy + 'static,
) {
    let program = async move |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, file) = (Rc::clone(&thread.machine), Rc::new(thread.map(&path(&root, "f")).await?));
        thread.refresh(file.inode(), Some(file.handle())).await?;
        let (mut second, its_file) = (Thread::new(Rc::clone(&machine), Odds::default()), Rc::clone(&file));
        let (sender, ended) = futures_channel::oneshot::channel();
        machine.scheduler.spawn(Side::Kernel, async move {
            second.machine.scheduler.sleep(secs(4)).await;
            next_call(&mut second);
            rest(&mut second, &its_file).await;
            second.machine.output(Output::Leave(second.id));
            _ = sender.send(());
        });
        reader(thread, &file).await;
        assert_eq!(file.inode().attr().size, 3, "the reader would copy zeros");
        thread.asleep(ended).await.unwrap();
        assert_eq!(file.inode().attr().size, 6);
        Ok(())
    };
    write_beside(program, secs(1), &["longer"]);
}

/// `f` holds "old" at first. Another client writes each of the `contents` after a `pause`.
fn write_beside(
    program: impl AsyncFnOnce(&mut Thread, Rc<Dentry>) -> Result<()> + Copy + 'static,
    pause: Duration,
    contents: &'static [&'static str],
) {
    let mut races = (0..).map(|seed| Race::with_seed(seed, async |fs| fs.put("f", "old").await, program));
    let mut race = races.find(|race| race.machine.linux.caches_reads()).unwrap();
    let grow = async move |fs: Fs| {
        let handle = fs.open(fs.stat("f").await?.ino).await?;
        for &data in contents {
            fs.sleep(pause).await;
            fs.call(op::Write { handle, position: Position::At(0), data: data.into() }).await?;
        }
        fs.close(handle).await
    };
    race.world.run_for(millis(100));
    race.world.run(race.other, grow).unwrap();
    assert_eq!(race.end().0, Ok(()));
}

/// Seeds 1161028183 and 1161028407.
#[test]
fn another_threads_fault_brings_no_larger_size_while_a_starved_reader_has_an_old_page_in_hand() {
    grow_beside(
        async |thread: &mut Thread, _: &File| thread.machine.scheduler.sleep(secs(6)).await,
        async |thread: &mut Thread, file: &File| assert_eq!(thread.fault(file).await.unwrap(), b"longer"),
    );
}

/// Seed 1161008295 at bdf1f425.
#[test]
fn a_chmod_brings_no_larger_size_while_a_starved_daemon_has_yet_to_send_an_old_page() {
    let reader = async |thread: &mut Thread, file: &File| {
        let (machine, inode) = (Rc::clone(&thread.machine), file.inode());
        let _lock = thread.lock_page(inode).await;
        inode.page.bytes.take();
        let mut fill = Box::pin(thread.fuse_fill(inode.ino, file.handle(), false));
        send(&machine, &mut fill, |it| it.last_stall = secs(6)).await;
        assert_eq!(fill.await.unwrap(), "old");
    };
    grow_beside(reader, async |thread: &mut Thread, file: &File| {
        let set = SetAttr { perm: Some(0o666), ..SetAttr::default() };
        thread.set_attr(file.inode(), None, set).await.unwrap();
    });
}

/// Seed 1181010871 at fbff7540. The reader waits for its page when the `chmod` is made, and that then waits for the page too.
#[test]
fn a_chmod_that_has_waited_for_a_page_brings_no_later_size_while_its_reader_is_starved() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, file) = (Rc::clone(&thread.machine), thread.map(&path(&root, "f")).await?);
        thread.refresh(file.inode(), Some(file.handle())).await?;
        let (mut second, inode) =
            (Thread::new(Rc::clone(&machine), Odds::default()), Rc::clone(file.inode()));
        machine.scheduler.spawn(Side::Kernel, async move {
            second.machine.scheduler.sleep(secs(5)).await;
            next_call(&mut second);
            second.set_attr(&inode, None, SetAttr { perm: Some(0o666), ..SetAttr::default() }).await.unwrap();
            second.machine.output(Output::Leave(second.id));
        });
        let lock = thread.lock_page(file.inode()).await;
        thread.asleep(machine.scheduler.sleep(secs(12))).await;
        next_call(thread);
        let LookupReply::Found(found) = thread.fuse_lookup(root.child_key(&name("f"))).await? else {
            unreachable!()
        };
        assert_eq!(found.attributes.attr.size, 11, "the mount has heard of the later size");
        assert_eq!(file.inode().attr().size, 6, "the chmod has begun");
        drop(lock);
        machine.scheduler.sleep(secs(2)).await;
        assert_eq!(file.inode().attr().size, 6, "the reader would copy zeros");
        Ok(())
    };
    write_beside(program, secs(2), &["longer", "even longer"]);
}
