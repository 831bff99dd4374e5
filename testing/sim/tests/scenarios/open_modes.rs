//! Running programs and shared mappings.

use deputy_client::{Handle, Position, op};
use deputy_proto::{Lock, LockFamily, LockOwner, Mode, OpenMode, Reply};

use super::*;

#[test]
fn a_synchronous_open_that_creates_nothing_waits_for_no_other_calls_change() {
    let (mut world, a, _) = cluster_with(Settings::default(), |config| config.synchronous = true);
    let place = must(&mut world, a, async |fs| fs.locate("d/old").await);
    world.set_store_stalled(true);
    world.spawn(a, async |fs| fs.put("d/new", "stuck").await);
    world.run_for(secs(1));
    let mode = OpenMode::MAP_WRITE;
    let call = Call::Create { place, perm: 0o666, exclusive: false, truncate: false, mode };
    let open = world.spawn(a, async |fs| fs.call(call).await.map(drop));
    assert!(world.run_until(secs(1), |_| open.is_done()));
}

fn open(world: &mut World, client: ClientId, mode: OpenMode) -> FsResult<(Handle, OpenMode)> {
    world.run(client, async move |fs| fs.open_in(mode, fs.stat("d/old").await?.ino).await)
}

#[test]
fn a_file_that_one_client_holds_opens_in_any_mode_without_a_query() {
    let (mut world, a, _) = cluster();
    let asks = world.counters(a).queries;
    for mode in [OpenMode::MAP_WRITE, OpenMode::MAP_READ, OpenMode::EXECUTE, OpenMode::WRITE] {
        assert_eq!(open(&mut world, a, mode).unwrap().1, mode);
    }
    assert_eq!(world.counters(a).queries, asks);
}

#[test]
fn a_program_can_be_written_the_moment_that_it_has_ended_though_the_file_is_still_open() {
    let (mut world, a, b) = cluster();
    let (running, _) = open(&mut world, a, OpenMode::EXECUTE).unwrap();
    open(&mut world, a, OpenMode::READ).unwrap();
    assert_eq!(open(&mut world, b, OpenMode::WRITE), Err(FsError::TextBusy));
    restart_servers(&mut world);
    assert_eq!(open(&mut world, b, OpenMode::WRITE), Err(FsError::TextBusy));
    must(&mut world, a, async move |fs| fs.close(running).await);
    assert!(open(&mut world, b, OpenMode::WRITE).is_ok());
    assert_eq!(open(&mut world, a, OpenMode::EXECUTE), Err(FsError::TextBusy));
}

#[test]
fn a_dead_clients_mapping_costs_the_next_one_a_wait_and_no_refusal() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| reserve_old(&fs).await);
    assert_eq!(open(&mut world, b, OpenMode::MAP_WRITE), Err(FsError::TextBusy));
    world.crash_client(a);
    let began = world.now();
    assert_eq!(open(&mut world, b, OpenMode::MAP_WRITE).unwrap().1, OpenMode::MAP_WRITE);
    assert!(world.now() - began < secs(6));
}

#[test]
fn a_reserved_file_can_be_read_but_not_changed_or_locked_until_its_descriptor_is_closed() {
    let (mut world, a, b) = cluster();
    let (early, _) = open(&mut world, b, OpenMode::MAP_WRITE).unwrap();
    let reserving = must(&mut world, a, async |fs| reserve_old(&fs).await);
    let (reader, _) = open(&mut world, b, OpenMode::MAP_READ).unwrap();
    let owner = LockOwner { family: LockFamily::Fcntl, token: 1 };
    let lock = Lock { owner, mode: Mode::Read, first: 0, last: 0, pid: 1 };
    let try_all = |world: &mut World| {
        let calls = [
            Call::Lock { handle: reader, lock, wait: false },
            Call::Write { handle: early, position: Position::End, data: "!".into() },
            Call::Read { handle: early, offset: 0, len: 3, fills_pages: true },
        ];
        calls.map(|call| world.run(b, async move |fs| fs.call(call).await).err())
    };
    assert_eq!(try_all(&mut world), [FsError::Exhausted, FsError::TextBusy, FsError::TextBusy].map(Some));
    assert_eq!(must(&mut world, b, async move |fs| fs.read(reader).await), "old");
    must(&mut world, a, async move |fs| fs.close(reserving).await);
    assert_eq!(try_all(&mut world), [None; 3]);
    world.audit();
}

#[test]
fn a_write_back_undoes_no_write_of_its_own_client_and_makes_no_file_longer() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| {
        let handle = reserve_old(&fs).await?;
        fs.call(op::Write { handle, position: Position::At(1), data: "w".into() }).await?;
        fs.call(op::Write { handle, position: Position::Mapped(0), data: "OlD..".into() }).await
    });
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/old").await), "OwD");
    world.audit();
}

/// Seed 1601574 at dd06846. The oracle took the refusal for needless.
#[test]
fn a_page_is_stale_if_another_client_wrote_it_while_the_create_was_waiting_to_be_saved() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.synchronous = true);
    world.drop_replies(a, Some(|reply| matches!(reply, Reply::Saved { .. })));
    let creation = world.spawn(a, async |fs| {
        let (place, mode) = (fs.locate("d/new").await?, OpenMode::MAP_WRITE);
        fs.call(op::Create { place, perm: 0o666, exclusive: true, truncate: false, mode }).await
    });
    world.run_for(secs(1));
    must(&mut world, b, async |fs| {
        let (file, _) = fs.open_in(OpenMode::WRITE, fs.stat("d/new").await?.ino).await?;
        fs.append(file, "theirs").await.and(fs.close(file).await)
    });
    assert!(!creation.is_done());
    world.heal();
    world.reset_connections(a);
    let handle = world.join(creation).unwrap().handle;
    let store = Call::Write { handle, position: Position::Mapped(0), data: "ours".into() };
    assert_eq!(world.run(a, async |fs| fs.call(store).await).err(), Some(FsError::StalePage));
}

/// Seed 1000005004 at bdf1f425.
#[test]
fn a_program_that_was_found_busy_runs_as_soon_as_a_grant_shows_that_its_writer_has_gone() {
    let (mut world, a, b) = cluster();
    let (writer, _) = open(&mut world, a, OpenMode::WRITE).unwrap();
    let run = world.spawn(b, async |fs| fs.open_in(OpenMode::EXECUTE, fs.stat("d/old").await?.ino).await);
    world.run_for(Duration::from_millis(100));
    must(&mut world, a, async move |fs| fs.append(writer, "!").await.and(fs.close(writer).await));
    assert!(!run.is_done());
    open(&mut world, b, OpenMode::READ).unwrap();
    assert!(world.run_until(Duration::from_millis(10), |_| run.is_done()));
    world.join(run).unwrap();
}
