//! What is a loss, what it refuses, and what ends it.

use deputy_client::{Call, Caller, LossCause, Position};
use deputy_proto::OpenMode;

use super::*;

/// Has `holder` evicted with `work` unsaved, and lets it find that out without a sync.
fn lose_unawares(
    world: &mut World,
    clients: (ClientId, ClientId),
    work: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
) {
    lose(world, clients, work);
    ls(world, clients.0, "d");
}

/// Has `holder`, which holds `d`, evicted with nothing unsaved. It has not heard yet.
fn evict(world: &mut World, (holder, rival): (ClientId, ClientId)) {
    world.isolate(holder);
    let shard = ShardId(0);
    world.evict(holder, shard);
    must(world, rival, async |fs| fs.touch("d/rival").await.and(fs.syncfs().await));
    readmit(world, holder);
}

/// Has `mapper` map `d/old`, and `writer` write over the page that it has read. That was through a descriptor which reserves nothing.
fn map_stale_page(world: &mut World, (mapper, writer): (ClientId, ClientId)) -> Handle {
    let handle = must(world, mapper, async |fs| {
        let (handle, _) = fs.open_in(OpenMode::MAP_WRITE, fs.stat("d/old").await?.ino).await?;
        fill_through_a_reader(&fs).await.and(Ok(handle))
    });
    must(world, writer, async |fs| {
        let handle = open_old(&fs).await?;
        fs.call(Call::Write { handle, position: Position::At(0), data: "new".into() }).await?;
        fs.close(handle).await
    });
    handle
}

fn unlock(handle: Handle, first: u64, last: u64) -> Call {
    Call::Unlock { handle, owner: LOCKER, first, last }
}

#[test]
fn after_a_loss_every_change_and_sync_fails_and_reading_goes_on() {
    let (mut world, a, b) = cluster();
    let file = must(&mut world, a, async |fs| {
        fs.mkdir("e").await.and(fs.mkdir("e/empty").await).and(fs.put("e/kept", "kept").await)?;
        let file = fs.create(fs.locate("e/kept").await?, false).await?;
        fs.syncfs().await.and(Ok(file))
    });
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/x", "x").await);
    must(&mut world, a, async move |fs| {
        // No failure, of a sync or of anything else, opens the way for the next try.
        for _ in 0..2 {
            let results = [
                fs.mkdir("e/DONE").await.map(drop),
                fs.put("e/DONE", "").await,
                fs.link("e/kept", "e/DONE").await,
                fs.rename("e/kept", "e/DONE").await,
                fs.unlink("e/kept").await,
                fs.rmdir("e/empty").await,
                fs.chmod("e", 0o700).await,
                fs.append(file, "done").await,
                fs.fsync(file).await,
                fs.fsync_dir("e").await,
                fs.syncfs().await,
            ];
            assert_eq!(results, [LOST; 11]);
        }
        assert_eq!(fs.cat("e/kept").await?, "kept");
        fs.call(flock(file, Mode::Write, true)).await.and(fs.call(unlock(file, 0, u64::MAX)).await)?;
        fs.accept_loss().await.and(fs.append(file, "done").await).and(fs.fsync(file).await)?;
        fs.close(file).await
    });
    world.audit();
}

#[test]
fn a_change_that_is_waiting_when_a_loss_is_heard_of_fails() {
    let (mut world, a, b) = cluster();
    world.isolate(a);
    must(&mut world, a, async |fs| fs.touch("d/x").await);
    ls(&mut world, b, "d");
    let waiting = world.spawn(a, async |fs| fs.mkdir("DONE").await.map(drop));
    world.run_for(secs(1));
    readmit(&mut world, a);
    assert_eq!(world.join(waiting), LOST);
    world.audit();
}

#[test]
fn accepting_takes_no_loss_that_came_after_what_was_shown() {
    let (mut world, a, b) = cluster();
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/first", "1").await);
    let shown = must(&mut world, a, async |fs| lock_old(&fs, Mode::Write).await.and(fs.losses().await));
    assert_eq!(shown.described[0].paths, ["/d/first"]);
    evict(&mut world, (a, b));
    world.run_for(secs(5));
    assert_eq!(
        world.run(a, async move |fs| fs.call(Call::AcceptLoss { seen: shown.latest }).await.map(drop)),
        LOST
    );
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

#[test]
fn a_lost_lock_is_a_loss_even_if_it_is_let_go_before_the_client_has_heard() {
    for lets_go in [false, true] {
        let (mut world, a, b) = cluster();
        let file = must(&mut world, a, async |fs| lock_old(&fs, Mode::Write).await);
        world.isolate(a);
        must(&mut world, b, async |fs| fs.close(lock_old(&fs, Mode::Write).await?).await);
        if lets_go {
            must(&mut world, a, async move |fs| fs.call(unlock(file, 0, u64::MAX)).await);
        }
        let sync = world.spawn(a, async |fs| fs.syncfs().await);
        world.run_for(secs(1));
        readmit(&mut world, a);
        assert_eq!(world.join(sync), LOST);
        let loss = &must(&mut world, a, async |fs| fs.losses().await).described[0];
        assert_eq!((loss.changes, loss.locks, &loss.paths[..]), (0, 1, &["/d/old".to_owned()][..]));
        world.audit();
    }
}

#[test]
fn an_eviction_after_a_range_was_locked_and_unlocked_is_no_loss() {
    let (mut world, a, b) = cluster();
    let file = must(&mut world, a, async |fs| {
        let (handle, mode) = (open_old(&fs).await?, Mode::Write);
        let lock = Lock { owner: LOCKER, mode, first: 3, last: 5, pid: 1 };
        fs.call(Call::Lock { handle, lock, wait: true }).await?;
        fs.call(unlock(handle, 3, 5)).await.and(Ok(handle))
    });
    evict(&mut world, (a, b));
    must(&mut world, a, async move |fs| fs.touch("d/new").await.and(fs.fsync(file).await));
    assert_eq!(world.counters(a).evictions, 1);
    world.audit();
}

#[test]
fn a_refused_write_back_is_a_loss() {
    let (mut world, a, b) = cluster();
    let handle = map_stale_page(&mut world, (a, b));
    must(&mut world, a, async move |fs| {
        let write_back = Call::Write { handle, position: Position::Mapped(0), data: "olD".into() };
        assert_eq!(fs.call(write_back).await.map(drop), Err(FsError::StalePage));
        assert_eq!([fs.syncfs().await, fs.syncfs().await, fs.unlink("d/old").await], [LOST; 3]);
        assert_eq!(fs.losses().await?.described[0].cause, LossCause::WriteBack(FsError::StalePage));
        fs.accept_loss().await.and(fs.syncfs().await)?;
        assert_eq!(fs.close(handle).await, LOST);
        Ok(())
    });
    world.audit();
}

fn run_as<T: 'static>(
    world: &mut World,
    (client, uid): (ClientId, u32),
    program: impl AsyncFnOnce(Fs) -> T + 'static,
) -> T {
    let task = world.spawn_for(client, Caller { uid, ..Caller::default() }, program);
    world.join(task)
}

async fn open_old_in(fs: &Fs, mode: OpenMode) -> FsResult<Handle> {
    Ok(fs.open_in(mode, fs.stat("d/old").await?.ino).await?.0)
}

async fn store(fs: &Fs, handle: Handle) -> FsResult<()> {
    fs.call(Call::Write { handle, position: Position::Mapped(0), data: "olD".into() }).await.map(drop)
}

/// What each of the users 1000 to 1002 and root gets for a change, an `fsync` of a directory that was open, and a `syncfs`.
fn after_a_refused_store(meanwhile: impl FnOnce(&mut World, ClientId)) -> [[bool; 3]; 4] {
    let (mut world, a, b) = cluster();
    let users = [1000, 1001, 1002, 0];
    let dirs =
        users.map(|uid| (uid, run_as(&mut world, (a, uid), async |fs| open_dir(&fs, "d").await.unwrap())));
    let handle = map_stale_page(&mut world, (a, b));
    meanwhile(&mut world, a);
    assert_eq!(run_as(&mut world, (a, 0), async move |fs| store(&fs, handle).await), Err(FsError::StalePage));
    let outcomes = dirs.map(|(uid, dir)| {
        run_as(&mut world, (a, uid), async move |fs| {
            let made = fs.touch(&format!("d/{uid}")).await.is_ok();
            [made, fs.fsync(dir).await.is_ok(), fs.syncfs().await.is_ok()]
        })
    });
    must(&mut world, a, async |fs| fs.accept_loss().await);
    world.audit();
    outcomes
}

#[test]
fn a_refused_write_back_stops_only_the_users_who_have_its_file_open() {
    let outcomes = after_a_refused_store(|world, a| {
        run_as(world, (a, 1001), async |fs| open_old_in(&fs, OpenMode::MAP_READ).await).unwrap();
    });
    assert_eq!(outcomes, [[false; 3], [false; 3], [true; 3], [false, true, false]]);
}

#[test]
fn a_refused_write_back_does_not_stop_root_for_reading_its_file() {
    let outcomes = after_a_refused_store(|world, a| {
        run_as(world, (a, 0), async |fs| open_old_in(&fs, OpenMode::MAP_READ).await).unwrap();
    });
    assert_eq!(outcomes, [[false; 3], [true; 3], [true; 3], [false, true, false]]);
}

#[test]
fn a_refused_write_back_stops_everybody_if_root_could_have_stored() {
    let outcomes = after_a_refused_store(|world, a| {
        run_as(world, (a, 0), async |fs| open_old_in(&fs, OpenMode::MAP_WRITE).await).unwrap();
    });
    assert_eq!(outcomes, [[false; 3]; 4]);
}

#[test]
fn a_refused_write_back_in_a_claim_stops_a_write_to_a_file_that_nobody_can_map() {
    let (mut world, a, b) = cluster();
    let stale = map_stale_page(&mut world, (a, b));
    let log = must(&mut world, a, async |fs| {
        let claim = deputy_client::op::Claim {
            dir: fs.stat("d").await?.ino,
            token: 1 << 32,
            label: "job".into(),
            expiry: None,
        };
        assert_eq!(fs.call(claim).await?, None);
        fs.put("d/log", "begun").await?;
        Ok(fs.open_in(OpenMode::WRITE, fs.stat("d/log").await?.ino).await?.0)
    });
    assert_eq!(run_as(&mut world, (a, 0), async move |fs| store(&fs, stale).await), Err(FsError::StalePage));
    assert_eq!(run_as(&mut world, (a, 1000), async move |fs| fs.append(log, "done").await), LOST);
    must(&mut world, a, async |fs| fs.accept_loss().await);
    world.audit();
}

/// A write-back comes in root's name.
#[test]
fn a_users_loss_refuses_its_own_stores_to_other_files_and_nobody_elses() {
    let (mut world, a, b) = cluster();
    let stale = map_stale_page(&mut world, (a, b));
    let others = [1000, 1001, 0].map(|uid| {
        run_as(&mut world, (a, uid), async move |fs| {
            let path = format!("d/{uid}");
            fs.put(&path, "old").await?;
            fs.open_in(OpenMode::MAP_WRITE, fs.stat(&path).await?.ino).await.map(|it| it.0)
        })
    });
    let outcomes = [Ok(stale)]
        .into_iter()
        .chain(others)
        .map(|handle| run_as(&mut world, (a, 0), async move |fs| store(&fs, handle.unwrap()).await));
    assert_eq!(Vec::from_iter(outcomes), [Err(FsError::StalePage), LOST, Ok(()), Ok(())]);
    must(&mut world, a, async |fs| fs.accept_loss().await);
    world.audit();
}

/// Seed 10833. The kernel drops the stores just the same.
#[test]
fn a_write_back_that_fails_while_it_waits_to_be_saved_is_a_loss_of_stores() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.synchronous = true);
    let (handle, _) =
        must(&mut world, a, async |fs| fs.open_in(OpenMode::MAP_WRITE, fs.stat("d/old").await?.ino).await);
    world.isolate(a);
    let write_back = Call::Write { handle, position: Position::Mapped(0), data: "new".into() };
    let written = world.spawn(a, async |fs| fs.call(write_back).await.map(drop));
    world.run_for(deputy_sim::millis(10));
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/old").await), "old");
    readmit(&mut world, a);
    assert_eq!(world.join(written), LOST);
    let losses = must(&mut world, a, async |fs| fs.losses().await).described;
    assert_eq!(losses.last().unwrap().cause, LossCause::WriteBack(FsError::Lost));
    world.audit();
}

/// Seed 14000692. One message ends both waits. Here it is the new lease, which the sync needs for the lock.
#[test]
fn a_sync_that_ends_just_before_a_loss_is_answered_before_the_loss_is_announced() {
    let (mut world, a, b) = cluster();
    let handle = map_stale_page(&mut world, (a, b));
    must(&mut world, a, async move |fs| {
        fs.call(flock(handle, Mode::Write, true)).await?;
        fs.append(handle, "er").await.and(fs.syncfs().await)
    });
    world.isolate(a);
    world.run_for(secs(3));
    let sync = world.spawn(a, async |fs| fs.syncfs().await);
    world.run_for(deputy_sim::millis(10));
    let write_back = Call::Write { handle, position: Position::Mapped(0), data: "olD".into() };
    let written = world.spawn(a, async |fs| fs.call(write_back).await.map(drop));
    world.run_for(deputy_sim::millis(10));
    readmit(&mut world, a);
    assert_eq!((world.join(sync), world.join(written)), (Ok(()), Err(FsError::StalePage)));
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

async fn open_dir(fs: &Fs, path: &str) -> FsResult<Handle> {
    fs.call(deputy_client::op::OpenDir { dir: fs.stat(path).await?.ino }).await
}

/// `work` is lost, and returns directories that it has open.
fn assert_syncs_fail_after_the_acceptance(work: impl AsyncFnOnce(Fs) -> FsResult<Vec<Handle>> + 'static) {
    let (mut world, a, b) = cluster();
    let (dirs, _) = lose(&mut world, (a, b), work);
    assert_eq!(syncfs(&mut world, a), Err(FsError::Lost));
    must(&mut world, a, async |fs| fs.accept_loss().await);

    for dir in dirs {
        assert_eq!(world.run(a, async move |fs| fs.fsync(dir).await), Err(FsError::Lost));
    }
    must(&mut world, a, async move |fs| fs.fsync(open_dir(&fs, "d").await?).await);
    world.audit();
}

#[test]
fn fsync_of_a_directory_that_was_open_when_it_lost_a_name_fails_after_the_acceptance_too() {
    assert_syncs_fail_after_the_acceptance(async |fs| {
        fs.mkdir("d/lost").await?;
        Ok(vec![open_dir(&fs, "d").await?, open_dir(&fs, "d/lost").await?])
    });
}

#[test]
fn fsync_of_a_directory_that_was_open_when_a_file_in_it_lost_a_write_fails_after_the_acceptance_too() {
    assert_syncs_fail_after_the_acceptance(async |fs| {
        let file = fs.open(fs.stat("d/old").await?.ino).await?;
        fs.append(file, "lost").await.and(fs.close(file).await)?;
        Ok(vec![open_dir(&fs, "d").await?])
    });
}

#[test]
fn so_does_fsync_of_a_directory_that_has_only_another_name_of_that_file() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| {
        fs.mkdir("e").await?;
        fs.link("d/old", "e/second").await.and(fs.syncfs().await)
    });
    let dir = must(&mut world, a, async |fs| {
        fs.append(open_old(&fs).await?, "saved").await.and(fs.touch("d/held").await)?;
        fs.syncfs().await.and(open_dir(&fs, "e").await)
    });
    lose(&mut world, (a, b), async |fs| fs.append(open_old(&fs).await?, "lost").await);
    must(&mut world, a, async |fs| fs.accept_loss().await);
    assert_eq!(world.run(a, async move |fs| fs.fsync(dir).await), Err(FsError::Lost));
}

#[test]
fn fsync_of_an_open_directory_that_a_loss_did_not_touch_succeeds_after_the_acceptance() {
    let (mut world, a, b) = cluster();
    let untouched = must(&mut world, a, async |fs| {
        fs.append(open_old(&fs).await?, "saved").await?;
        fs.mkdir("untouched").await.and(fs.syncfs().await).and(open_dir(&fs, "untouched").await)
    });
    lose(&mut world, (a, b), async |fs| {
        fs.append(open_old(&fs).await?, "lost").await?;
        fs.mkdir("d/lost").await?;
        fs.put("d/lost/kept", "data").await?;
        fs.put("d/lost/removed", "data").await?;
        fs.unlink("d/lost/removed").await
    });
    assert_eq!(world.run(a, async move |fs| fs.fsync(untouched).await), Err(FsError::Lost));
    must(&mut world, a, async move |fs| fs.accept_loss().await.and(fs.fsync(untouched).await));
    world.audit();
}
