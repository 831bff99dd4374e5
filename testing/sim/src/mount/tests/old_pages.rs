//! Pages and sizes that a kernel has after another client's change has returned.

use std::pin::Pin;

use deputy_client::{CallId, Position, op};
use deputy_filesystem::WriteRequest;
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
#[should_panic(expected = "limit: a starved thread keeps an old page")]
fn a_page_that_a_starved_thread_has_locked_goes_before_another_mounts_write_returns() {
    rewrite_beside_a_starved_thread(|file| {
        assert_ne!(page_of(file).unwrap_or_default(), b"old", "limit: a starved thread keeps an old page");
    });
}

#[test]
#[should_panic(expected = "limit: a starved thread keeps an old size")]
fn a_kernel_that_a_starved_thread_holds_up_has_the_size_before_another_mounts_write_returns() {
    rewrite_beside_a_starved_thread(|file| {
        assert_eq!(file.inode().attr().size, 6, "limit: a starved thread keeps an old size");
    });
}

/// The kernel raises its size to the end of a write that has been cut off since, and is put right only afterwards.
#[test]
#[should_panic(expected = "limit: a write brings its end back")]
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
        assert_ne!(at_once, 5, "limit: a write brings its end back");
    });
    rewrite(race, "");
}

/// A page that was filled in between would show zeros up to that end.
#[test]
fn no_short_page_is_filled_before_a_write_has_brought_its_end_back() {
    let race = with_a_page(async |thread: &mut Thread, file: &File| {
        let (machine, ino, handle) = (Rc::clone(&thread.machine), file.inode().ino, file.handle());
        let writer = thread.open(&path(&machine.vfs.root, "f"), Opening(libc::O_WRONLY)).await.unwrap();
        let (mut reader, is_filled) =
            (Thread::new(Rc::clone(&machine), Odds::default()), Rc::new(Cell::new(false)));
        let note = Rc::clone(&is_filled);
        machine.scheduler.spawn(Side::Kernel, async move {
            reader.machine.scheduler.sleep(secs(2)).await;
            note.set(reader.fuse_fill(ino, handle, false).await.unwrap().is_empty());
        });
        let is_sent = || !machine.requests.borrow().is_empty();
        starved(&machine, thread.write(&writer, 3, "er".into()), is_sent).await.unwrap();
        assert_eq!((file.inode().attr().size, is_filled.get()), (5, false));
        thread.refresh(file.inode(), None).await.unwrap();
        machine.scheduler.sleep(secs(1)).await;
        assert_eq!((file.inode().attr().size, is_filled.get()), (0, true));
    });
    rewrite(race, "");
}

/// Runs `call` until it has sent a request, which must be the only one.
async fn until_sent(machine: &Machine, call: &mut Pin<Box<impl Future>>) -> CallId {
    let sent = poll_fn(|context| {
        assert!(call.as_mut().poll(context).is_pending());
        machine.requests.borrow().keys().next().copied().map_or(Poll::Pending, Poll::Ready)
    });
    sent.await
}

/// The fill may go on to give the kernel the size with that append, which would show zeros in place of its bytes.
#[test]
fn a_short_fill_is_made_again_if_an_append_has_come_before_its_look_at_the_size() {
    let race = with_a_page(async |thread: &mut Thread, file: &File| {
        let (machine, inode) = (Rc::clone(&thread.machine), file.inode());
        let flags = Opening(libc::O_WRONLY | libc::O_APPEND);
        let appender = thread.open(&path(&machine.vfs.root, "f"), flags).await.unwrap();
        let _lock = thread.lock_page(inode).await;
        inode.page.bytes.take();
        let mut fill = Box::pin(thread.fuse_fill(inode.ino, file.handle(), false));
        let request = until_sent(&machine, &mut fill).await;
        machine.requests.borrow_mut().get_mut(&request).unwrap().stall = secs(2);
        let (ino, handle, offset, data) = (inode.ino, appender.handle(), 3, "er".into());
        let write =
            WriteRequest { ino, handle, offset, data, flags, is_mapped_page: false, drops_privileges: false };
        let mut other = Thread::new(Rc::clone(&machine), Odds::default());
        machine.scheduler.spawn(Side::Kernel, async move {
            other.machine.scheduler.sleep(secs(1)).await;
            other.fuse_write(write).await.unwrap();
        });
        assert_eq!(fill.await.unwrap(), "older");
    });
    assert_eq!(race.end().0, Ok(()));
}

/// Seed 1151004951 at bdf1f425. The purge gives up on the reader, and the `stat`s are those of an earlier round.
#[test]
fn the_mounts_own_stat_brings_no_larger_size_while_a_starved_reader_has_an_old_page_in_hand() {
    let program = async |thread: &mut Thread, root: Rc<Dentry>| {
        let (machine, file) = (Rc::clone(&thread.machine), thread.map(&path(&root, "f")).await?);
        thread.refresh(file.inode(), Some(file.handle())).await?;
        let (mut own, inode) = (Thread::new(Rc::clone(&machine), Odds::default()), Rc::clone(file.inode()));
        machine.scheduler.spawn(Side::Kernel, async move {
            own.set(|status| status.is_own = true);
            own.machine.scheduler.sleep(secs(4)).await;
            for _ in 0..2 {
                own.refresh(&inode, None).await.unwrap();
            }
        });
        machine.scheduler.sleep(secs(6)).await;
        assert_eq!(file.inode().attr().size, 3, "the reader would copy zeros");
        Ok(())
    };
    let mut races = (0..).map(|seed| Race::with_seed(seed, async |fs| fs.put("f", "old").await, program));
    let mut race = races.find(|race| race.machine.linux.caches_reads()).unwrap();
    race.world.run_for(secs(1));
    rewrite(race, "longer");
}

/// Seed 1151012063 at bdf1f425.
#[test]
fn a_store_beyond_the_old_end_outlasts_a_starved_truncation_whose_size_a_stat_has_shown() {
    let race = with_a_page(async |thread: &mut Thread, _: &File| {
        let machine = Rc::clone(&thread.machine);
        let file = thread.open(&path(&machine.vfs.root, "f"), Opening(libc::O_RDWR)).await.unwrap();
        thread.store(&file, b'!').await.unwrap();
        let (mut cutter, inode) =
            (Thread::new(Rc::clone(&machine), Odds::default()), Rc::clone(file.inode()));
        machine.scheduler.spawn(Side::Kernel, async move {
            let (_lock, set) =
                (cutter.lock(&inode.lock).await, SetAttr { size: Some(7), ..SetAttr::default() });
            let reply = cutter.fuse_setattr(inode.node, None, set).await.unwrap();
            cutter.store_attributes(&inode, &reply);
            cutter.machine.scheduler.sleep(secs(3)).await;
            cutter.cut_page(&inode, 3).await;
            cutter.drop_page(&inode).await;
        });
        thread.asleep(machine.scheduler.sleep(secs(1))).await;
        next_call(thread);
        assert_eq!(thread.refresh(file.inode(), None).await.unwrap().size, 7);
        thread.store_at(&file, 6, b'E').await.unwrap();
        thread.asleep(machine.scheduler.sleep(secs(4))).await;
        assert_eq!(thread.fault(&file).await.unwrap()[6], b'E');
    });
    assert_eq!(race.end().0, Ok(()));
}

/// The kernel discards the reply to the `stat`.
#[test]
fn a_stat_shows_no_size_that_a_starved_writer_has_yet_to_give_the_kernel() {
    stat_beside_a_write(true, "a splice would end too soon");
}

/// The writer has run, and waits for the memory of its next part.
#[test]
#[should_panic(expected = "known issue: a stat amid a write")]
fn nor_one_that_a_writer_between_two_parts_has_yet_to() {
    stat_beside_a_write(false, "known issue: a stat amid a write leaves an old size");
}

fn stat_beside_a_write(is_starved: bool, complaint: &'static str) {
    let race = with_a_page(async move |thread: &mut Thread, file: &File| {
        let (machine, inode) = (Rc::clone(&thread.machine), Rc::clone(file.inode()));
        let flags = Opening(libc::O_WRONLY);
        let writer = thread.open(&path(&machine.vfs.root, "f"), flags).await.unwrap();
        // One at the very end would be taken for a part of an append, which is waited for as such.
        let (ino, handle, offset, data) = (inode.ino, writer.handle(), 4, "!".into());
        let write =
            WriteRequest { ino, handle, offset, data, flags, is_mapped_page: false, drops_privileges: false };
        let mut starved = Thread::new(Rc::clone(&machine), Odds::default());
        machine.scheduler.spawn(Side::Kernel, async move {
            let _lock = starved.lock(&inode.lock).await;
            starved.fuse_write(write).await.unwrap();
            let pause = starved.machine.scheduler.sleep(secs(3));
            if is_starved {
                pause.await
            } else {
                starved.asleep(pause).await
            }
            starved.machine.vfs.modify(&inode, |cached| cached.attr.size = 5);
        });
        thread.asleep(machine.scheduler.sleep(secs(1))).await;
        assert_eq!(file.inode().attr().size, 3);
        next_call(thread);
        assert_eq!(thread.fuse_getattr(file.inode().node, None).await.unwrap().attr.size, 5);
        assert_eq!(file.inode().attr().size, 5, "{complaint}");
        thread.close(writer).await;
    });
    assert_eq!(race.end().0, Ok(()));
}

/// The `stat` stands for the one that has brought the other client's cut. Its thread gets no processor before it cuts the page.
#[test]
fn a_page_is_filled_after_an_extension_though_a_starved_thread_had_yet_to_make_an_earlier_cut() {
    let mut race = with_a_page(async |thread: &mut Thread, file: &File| {
        let (machine, inode) = (Rc::clone(&thread.machine), Rc::clone(file.inode()));
        let writer = thread.open(&path(&machine.vfs.root, "f"), Opening(libc::O_RDWR)).await.unwrap();
        thread.asleep(machine.scheduler.sleep(secs(5))).await;
        assert_eq!((page_of(file), inode.attr().size), (None, 1));
        let mut cutter = Thread::new(Rc::clone(&machine), Odds::default());
        machine.scheduler.spawn(Side::Kernel, async move {
            cutter.fuse_getattr(inode.node, None).await.unwrap();
            cutter.machine.scheduler.sleep(secs(3)).await;
            cutter.cut_page(&inode, 1).await;
        });
        thread.asleep(machine.scheduler.sleep(secs(1))).await;
        next_call(thread);
        thread.write(&writer, 1, "ff".into()).await.unwrap();
        let lock = thread.lock_page(file.inode()).await;
        let filled = thread.fuse_fill(file.inode().ino, file.handle(), false).await;
        assert_eq!(filled.map(|it| it.to_vec()), Ok(b"off".into()));
        drop(lock);
        thread.close(writer).await;
    });
    let cut = async |fs: Fs| {
        let (ino, set) = (fs.stat("f").await?.ino, SetAttr { size: Some(1), ..SetAttr::default() });
        fs.call(op::SetAttr { ino, handle: None, set }).await
    };
    race.world.run(race.other, cut).unwrap();
    assert_eq!(race.end().0, Ok(()));
}

/// The append is sent for offset 3 and lands at 2. A `stat` then sees the size 3, before the append is answered.
#[test]
fn a_kernel_gets_the_right_size_after_an_append_that_has_ended_where_it_was_to_begin() {
    let mut race = with_a_page(async |thread: &mut Thread, file: &File| {
        let (machine, inode) = (Rc::clone(&thread.machine), Rc::clone(file.inode()));
        let flags = Opening(libc::O_WRONLY | libc::O_APPEND);
        let appender = thread.open(&path(&machine.vfs.root, "f"), flags).await.unwrap();
        // The thread has chosen its offset, and gets no processor while the cut is made and its mount gets the right back.
        let (ino, handle, offset, data) = (inode.ino, appender.handle(), inode.attr().size, "!".into());
        let lock = thread.lock(&inode.lock).await;
        machine.scheduler.sleep(secs(4)).await;
        next_call(thread);
        let writer = thread.open(&path(&machine.vfs.root, "f"), flags).await.unwrap();
        let write =
            WriteRequest { ino, handle, offset, data, flags, is_mapped_page: false, drops_privileges: false };
        let mut append = Box::pin(thread.fuse_write(write));
        let request = until_sent(&machine, &mut append).await;
        let stall =
            move |machine: &Machine| machine.requests.borrow_mut().get_mut(&request).unwrap().stall = secs(4);
        stall(&machine);
        let mut other = Thread::new(Rc::clone(&machine), Odds::default());
        machine.scheduler.spawn(Side::Kernel, async move {
            other.machine.scheduler.sleep(secs(3)).await;
            stall(&other.machine);
            other.machine.scheduler.sleep(secs(3)).await;
            assert_eq!(other.refresh(&inode, None).await.unwrap().size, 3);
        });
        append.await.unwrap();
        machine.vfs.modify(file.inode(), |cached| cached.attr.size = offset + 1);
        drop(lock);
        thread.close(appender).await;
        thread.close(writer).await;
        machine.scheduler.sleep(secs(5)).await;
        assert_eq!(file.inode().attr().size, 3);
    });
    let cut = async |fs: Fs| {
        let (ino, set) = (fs.stat("f").await?.ino, SetAttr { size: Some(2), ..SetAttr::default() });
        fs.call(op::SetAttr { ino, handle: None, set }).await
    };
    race.world.run(race.other, cut).unwrap();
    assert_eq!(race.end().0, Ok(()));
}

/// A truncation to `size` waits for a page that has been locked for a read. By the time that is sent, another client has written more.
fn fill_between_a_cut_and_an_extension(size: u64, judge: fn(Result<Vec<u8>>)) {
    let race = with_a_page(async move |thread: &mut Thread, file: &File| {
        let (machine, inode) = (Rc::clone(&thread.machine), Rc::clone(file.inode()));
        let _lock = thread.lock_page(&inode).await;
        inode.page.bytes.take();
        let mut cutter = Thread::new(Rc::clone(&machine), Odds::default());
        machine.scheduler.spawn(Side::Kernel, async move {
            cutter.set_attr(&inode, None, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
        });
        machine.scheduler.sleep(secs(10)).await;
        judge(thread.fuse_fill(file.inode().ino, file.handle(), false).await.map(|it| it.to_vec()));
    });
    rewrite(race, "longer");
}

#[test]
fn a_page_is_filled_though_a_truncation_waits_to_discard_it_and_another_mount_has_written_since() {
    fill_between_a_cut_and_an_extension(0, |filled| assert_eq!(filled, Ok(b"longer".into())));
}

#[test]
#[should_panic(expected = "known issue: a page that is to be cut is refused")]
fn a_page_is_filled_though_a_truncation_waits_to_zero_its_end_and_another_mount_has_written_since() {
    fill_between_a_cut_and_an_extension(1, |filled| {
        assert_ne!(filled, Err(Errno::IO), "known issue: a page that is to be cut is refused");
    });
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

/// The append has returned unsaved, since nobody watched the file then. So only its writer knows the size, and that has stopped.
#[test]
#[should_panic(expected = "known issue: a silent writer keeps a new size from a mount that was evicted")]
fn a_mount_that_is_back_from_an_eviction_has_the_size_that_a_silent_writer_has_left() {
    let mut race = with_a_page(async |thread: &mut Thread, _: &File| {
        thread.asleep(thread.machine.scheduler.sleep(secs(40))).await;
    });
    race.world.pause(race.mount);
    race.world.evict(race.mount, ShardId(0));
    race.world.run_for(secs(8));
    let append = async |fs: Fs| fs.append(fs.open(fs.stat("f").await?.ino).await?, "new").await;
    race.world.run(race.other, append).unwrap();
    race.world.pause(race.other);
    race.world.resume(race.mount);
    race.world.run_for(millis(1500));
    assert_eq!(race.world.counters(race.mount).evictions, 1);
    let vfs = &race.machine.vfs;
    let inode = Rc::clone(vfs.dentry(&vfs.root.child_key(&name("f"))).unwrap().inode());
    let early = inode.attr().size;
    race.world.resume(race.other);
    race.world.run_for(secs(3));
    assert_eq!(inode.attr().size, 6, "it has the size once the writer answers");
    assert_eq!(early, 6, "known issue: a silent writer keeps a new size from a mount that was evicted");
}
