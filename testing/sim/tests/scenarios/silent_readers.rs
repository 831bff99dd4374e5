//! A silent holder of read rights forfeits them, and keeps its session, its work and its locks.

use deputy_client::{NewInode, Victim};
use deputy_proto::probe::{self, Bug};
use deputy_proto::{Ino, OpenMode, Reply};
use deputy_sim::{millis, place};

use super::*;

fn forfeits(world: &World) -> u64 {
    world.shard(ShardId(0)).status().forfeits
}

/// A cluster whose second client has read `d` and `d/old`, and holds the directory `job`, which is also returned.
fn with_a_reader(adjust: impl Fn(&mut Config)) -> (World, ClientId, ClientId, Ino) {
    let (mut world, writer, reader) = cluster_with(Settings::default(), adjust);
    let job = must(&mut world, reader, async |fs| fs.mkdir("job").await);
    world.run_for(secs(5));
    must(&mut world, writer, async |fs| fs.list(Ino::ROOT).await);
    must(&mut world, reader, async |fs| fs.ls("d").await.and(fs.cat("d/old").await).and(fs.syncfs().await));
    (world, writer, reader, job)
}

async fn append_to_old(fs: &Fs) -> FsResult<()> {
    let (file, _) = fs.open_in(OpenMode::WRITE, fs.stat("d/old").await?.ino).await?;
    fs.append(file, ", new").await.and(fs.close(file).await)
}

async fn open_old_in(fs: &Fs, mode: OpenMode) -> FsResult<(Handle, OpenMode)> {
    fs.open_in(mode, fs.stat("d/old").await?.ino).await
}

#[test]
fn it_keeps_its_unsaved_work_and_sees_what_has_changed_however_it_comes_back() {
    let interludes: [fn(&mut World, ClientId); 4] = [
        |_, _| (),
        |world, reader| world.reset_connections(reader),
        |world, _| world.rotate_leader(ShardId(0)),
        |world, _| restart_servers(world),
    ];
    for (interlude, has_kernel) in interludes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, writer, reader, job) = with_a_reader(|config| config.has_kernel = has_kernel);
        must(&mut world, reader, async move |fs| fs.make(place(job, "unsaved"), NewInode::File).await);
        world.pause(reader);
        let began = world.now();
        must(&mut world, writer, async |fs| fs.touch("d/new").await.and(append_to_old(&fs).await));
        assert!(world.now() - began < millis(2500), "all its read rights go at once");
        interlude(&mut world, reader);
        world.run_for(secs(10));

        let seen = world.spawn(reader, async |fs| (fs.ls("d").await, fs.cat("d/old").await));
        world.resume(reader);
        assert_eq!(world.join(seen), (Ok(vec!["new".into(), "old".into()]), Ok("old, new".into())));
        assert_eq!((syncfs(&mut world, reader), evictions(&mut world), forfeits(&world)), (Ok(()), 0, 1));
        assert_eq!(ls(&mut world, writer, "job"), ["unsaved"]);
        world.audit();
    }
}

#[test]
fn a_fifo_that_a_silent_client_has_open_outlives_its_name() {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    let fifo = must(&mut world, writer, async |fs| {
        let special = NewInode::Special { kind: deputy_proto::Kind::Fifo, device: 0 };
        fs.make(place(fs.stat("d").await?.ino, "fifo"), special).await
    });
    must(&mut world, reader, async |fs| fs.open_in(OpenMode::READ, fs.stat("d/fifo").await?.ino).await);
    world.pause(reader);
    must(&mut world, writer, async |fs| fs.unlink("d/fifo").await.and(fs.syncfs().await));
    world.run_for(secs(30));
    world.resume(reader);

    let stat =
        must(&mut world, reader, async move |fs| fs.call(deputy_client::op::GetAttr { ino: fifo }).await);
    assert_eq!((stat.attr.nlink, evictions(&mut world), forfeits(&world)), (0, 0, 1));
    world.audit();
}

#[test]
fn it_gets_no_lease_until_it_has_heard() {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    world.drop_replies(reader, Some(|reply| matches!(reply, Reply::Recall(_) | Reply::Forfeited { .. })));
    must(&mut world, writer, async |fs| fs.touch("d/new").await);
    let listing = world.spawn(reader, async |fs| fs.ls("d").await);
    for _ in 0..3 {
        assert!(!world.run_until(secs(3), |_| listing.is_done()));
        world.rotate_leader(ShardId(0));
    }
    world.heal();
    world.reset_connections(reader);
    assert_eq!((world.join(listing).unwrap(), evictions(&mut world)), (vec!["new".into(), "old".into()], 0));
    world.audit();
}

#[test]
fn it_does_not_keep_asking_while_its_acknowledgement_waits_for_slow_disks() {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    world.pause(reader);
    let ino = must(&mut world, writer, async |fs| fs.touch("d/new").await);
    world.unmount(writer);
    world.run_for(secs(1));
    let stat = world.spawn(reader, async move |fs| fs.call(deputy_client::op::GetAttr { ino }).await);
    world.servers().into_iter().for_each(|server| world.set_disk_lag(server, millis(200)));
    let before = world.counters(reader).queries;
    world.resume(reader);
    assert_eq!((world.join(stat).unwrap().ino, forfeits(&world)), (ino, 1));
    let asked = world.counters(reader).queries - before;
    assert!(asked <= 3, "{asked}");
}

#[test]
#[should_panic(expected = "Fresh:")]
fn a_lease_before_the_news_is_caught() {
    probe::plant(Some(Bug::LeaseWhileLapsed));
    it_gets_no_lease_until_it_has_heard();
}

#[test]
fn a_leader_may_fail_at_any_step_of_the_forfeit_or_of_the_return() {
    for (moment, is_returning) in every_moment().flat_map(|moment| [(moment, false), (moment, true)]) {
        let (mut world, writer, reader, _) = with_a_reader(|_| ());
        world.pause(reader);
        let writing = world.spawn(writer, async |fs| fs.touch("d/new").await);
        world.await_that("the forfeit", |world| forfeits(world) == 1);
        let listing = is_returning.then(|| {
            world.await_that("the write", |_| writing.is_done());
            world.resume(reader);
            world.spawn(reader, async |fs| fs.ls("d").await)
        });
        world.run_for(moment);
        restart_servers(&mut world);
        world.join(writing).unwrap();
        world.resume(reader);
        listing.into_iter().for_each(|it| assert_eq!(world.join(it).unwrap(), ["new", "old"]));
        assert_eq!(
            (ls(&mut world, reader, "d"), evictions(&mut world)),
            (vec!["new".into(), "old".into()], 0)
        );
        world.audit();
    }
}

#[test]
fn a_file_that_it_has_open_outlives_its_name_and_no_other_does_once_it_is_back() {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    must(&mut world, writer, async |fs| fs.put("d/closed", "closed").await.and(fs.syncfs().await));
    world.run_for(secs(2));
    let file = must(&mut world, reader, async |fs| fs.cat("d/closed").await.and(open_old(&fs).await));
    world.pause(reader);
    must(&mut world, writer, async |fs| fs.unlink("d/old").await.and(fs.unlink("d/closed").await));
    world.run_for(secs(30));
    assert_eq!(world.packs(), 2);
    world.resume(reader);
    world.await_that("the closed file was collected", |world| world.packs() == 1);
    world.run_for(secs(30));
    assert_eq!(must(&mut world, reader, async move |fs| fs.read(file).await), "old");
    must(&mut world, reader, async move |fs| fs.close(file).await);
    world.audit();
}

/// The reader has `d/old` open in `mode`, and is silent while the writer does `deed` and takes its rights. With
/// `is_pinned` it had given up the file's right before. Also returns the writer, the reader and its descriptor.
fn open_through_a_silence<T: 'static>(
    (mode, is_pinned): (OpenMode, bool),
    deed: impl AsyncFnOnce(Fs) -> FsResult<T> + 'static,
) -> (World, ClientId, ClientId, Handle) {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    let (file, _) = must(&mut world, reader, async move |fs| open_old_in(&fs, mode).await);
    if is_pinned {
        must(&mut world, writer, async |fs| fs.chmod("d/old", 0o755).await);
    }
    world.pause(reader);
    must(&mut world, writer, deed);
    world.resume(reader);
    world.run_for(secs(2));
    assert_eq!((evictions(&mut world), forfeits(&world)), (0, 1));
    (world, writer, reader, file)
}

#[test]
fn a_program_fails_if_its_file_was_written_meanwhile() {
    for is_pinned in [false, true] {
        let (mut world, _, reader, file) =
            open_through_a_silence((OpenMode::EXECUTE, is_pinned), async |fs| append_to_old(&fs).await);
        assert_eq!(world.run(reader, async move |fs| fs.read(file).await), Err(FsError::Lost));
        assert_eq!(syncfs(&mut world, reader), Ok(()), "no work is lost");
    }
}

#[test]
#[should_panic(expected = "goes on running")]
fn a_program_that_runs_on_is_caught() {
    probe::plant(Some(Bug::RunRewrittenProgram));
    a_program_fails_if_its_file_was_written_meanwhile();
}

#[test]
fn a_program_that_was_not_written_is_protected_again_without_a_call() {
    for is_pinned in [false, true] {
        let (mut world, writer, reader, file) =
            open_through_a_silence((OpenMode::EXECUTE, is_pinned), async |fs| {
                fs.chmod("d/old", 0o700).await.and(fs.touch("d/new").await)
            });
        assert_eq!(world.run(writer, async |fs| append_to_old(&fs).await), Err(FsError::TextBusy));
        assert_eq!(must(&mut world, reader, async move |fs| fs.read(file).await), "old");
    }
}

#[test]
fn a_reader_that_was_silent_sees_what_another_client_has_stored_meanwhile() {
    let (mut world, _, reader, file) = open_through_a_silence((OpenMode::MAP_READ, false), async |fs| {
        let (handle, position) = (reserve_old(&fs).await?, deputy_client::Position::Mapped(0));
        fs.call(Call::Write { handle, position, data: "new".into() }).await
    });
    assert_eq!(must(&mut world, reader, async move |fs| fs.read(file).await), "new");
}

#[test]
fn a_write_that_a_mapping_would_have_allowed_fails_nothing() {
    let (mut world, _, reader, file) =
        open_through_a_silence((OpenMode::MAP_READ, false), async |fs| append_to_old(&fs).await);
    assert_eq!(must(&mut world, reader, async move |fs| fs.read(file).await), "old, new");
}

#[test]
fn pins_and_releases_that_arrive_after_the_forfeit_do_not_overstep() {
    let (mut world, writer, reader, job) = with_a_reader(|_| ());
    let (file, _) = must(&mut world, reader, async |fs| open_old_in(&fs, OpenMode::EXECUTE).await);
    must(&mut world, reader, async move |fs| fs.make(place(job, "unsaved"), NewInode::File).await);
    // It hears each recall, and its answers are held up.
    world.servers().into_iter().for_each(|server| world.cut(reader, server));
    must(&mut world, writer, async |fs| append_to_old(&fs).await.and(fs.unlink("d/old").await));
    world.heal();
    assert_eq!(world.run(reader, async move |fs| fs.read(file).await), Err(FsError::Lost));
    assert_eq!((syncfs(&mut world, reader), evictions(&mut world)), (Ok(()), 0));
}

#[test]
fn it_keeps_the_names_that_it_writes_in_a_directory_that_it_also_reads() {
    let (mut world, writer, reader, _) = with_a_reader(|config| config.linger = secs(60));
    for (client, name) in [(reader, "d/r1"), (writer, "d/w1"), (reader, "d/r2")] {
        must(&mut world, client, async move |fs| fs.touch(name).await);
    }
    ls(&mut world, reader, "d");
    must(&mut world, reader, async |fs| fs.unlink("d/r2").await);
    world.pause(reader);
    must(&mut world, writer, async |fs| fs.touch("d/w2").await);
    world.resume(reader);
    assert_eq!(ls(&mut world, reader, "d"), ["old", "r1", "w1", "w2"]);
    assert_eq!((syncfs(&mut world, reader), evictions(&mut world), forfeits(&world)), (Ok(()), 0, 1));
    world.audit();
}

/// The reader checked for a cycle under rights to read. The directory that it moved is what keeps that check true.
#[test]
fn an_unsaved_move_outlasts_its_anchors_and_still_closes_no_cycle() {
    for closes_a_cycle in [false, true] {
        let (mut world, writer, reader, _) = with_a_reader(|config| config.linger = secs(60));
        let (top, moved) = must(&mut world, writer, async |fs| {
            let top = fs.mkdir("d/p").await?;
            fs.mkdir("d/p/q").await.and(fs.mkdir("other").await).and(fs.mkdir("other/from").await)?;
            Ok((top, fs.mkdir("other/from/x").await?))
        });
        let [d, other] =
            ["d", "other"].map(|it| must(&mut world, writer, async move |fs| fs.stat(it).await).ino);
        world.run_for(secs(5));
        must(&mut world, reader, async |fs| fs.rename("other/from/x", "d/p/q/x").await);
        world.pause(reader);
        let (from, to) = (place(d, "p"), place(if closes_a_cycle { moved } else { other }, "p"));
        must(&mut world, writer, async move |fs| {
            fs.call(Call::Rename { from, to, victim: Victim::Any }).await
        });
        world.resume(reader);
        assert_eq!(syncfs(&mut world, reader), if closes_a_cycle { LOST } else { Ok(()) });
        let inside =
            must(&mut world, writer, async move |fs| fs.list(fs.lookup(place(top, "q")).await?.ino).await);
        assert_eq!(inside.len(), usize::from(!closes_a_cycle));
        world.audit();
    }
}

#[test]
fn it_keeps_its_lock_until_somebody_wants_that() {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    let file = must(&mut world, reader, async |fs| lock_old(&fs, Mode::Read).await);
    world.pause(reader);
    must(&mut world, writer, async |fs| append_to_old(&fs).await);
    world.resume(reader);
    assert_eq!(must(&mut world, reader, async move |fs| fs.read(file).await), "old, new");
    let try_lock = async |fs: Fs| fs.call(flock(open_old(&fs).await?, Mode::Write, false)).await.map(drop);
    assert_eq!((world.run(writer, try_lock), evictions(&mut world)), (Err(FsError::Locked), 0));

    world.pause(reader);
    must(&mut world, writer, async |fs| lock_old(&fs, Mode::Write).await);
    assert_eq!(evictions(&mut world), 1);
}

#[test]
fn one_that_has_forfeited_is_still_evicted_for_what_it_writes() {
    let (mut world, writer, reader, job) = with_a_reader(|_| ());
    must(&mut world, reader, async move |fs| fs.make(place(job, "lost"), NewInode::File).await);
    world.pause(reader);
    let began = world.now();
    must(&mut world, writer, async |fs| fs.touch("d/new").await);
    assert!(ls(&mut world, writer, "job").is_empty() && world.now() - began < secs(5));
    world.resume(reader);
    assert_eq!((syncfs(&mut world, reader), evictions(&mut world), forfeits(&world)), (LOST, 1, 1));
    world.audit();
}

#[test]
fn a_new_leader_gives_one_that_has_forfeited_no_time_to_find_it() {
    let (mut world, writer, reader, _) = with_a_reader(|_| ());
    world.crash_client(reader);
    must(&mut world, writer, async |fs| fs.touch("d/new").await);
    world.rotate_leader(ShardId(0));
    world.run_for(millis(200));
    let listing = world.spawn(writer, async |fs| fs.ls("job").await);
    assert!(world.run_until(millis(2500), |_| listing.is_done()));
}
