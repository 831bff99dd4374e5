//! A correct client, however hard it is pushed, stays within the limits that shards set for hostile ones.

use deputy_proto::{Mode, Span};
use deputy_sim::millis;

use super::*;

#[test]
fn any_number_of_programs_may_span_shards_at_once() {
    const DIRS: usize = 1000;
    let (mut world, a, b) = cluster_with(sharded(2), |_| ());
    must(&mut world, a, async |fs| {
        for number in 0..DIRS {
            fs.mkdir(&format!("d/{number}")).await?;
        }
        fs.syncfs().await
    });
    remote_dir(&mut world, (b, a));
    // Each first entry moves its directory, and shard 1 is slow to decide that.
    world.set_lag(world.leader(ShardId(1)).unwrap(), millis(200));
    let touch = |number| world.spawn(b, async move |fs| fs.touch(&format!("d/{number}/f")).await);
    for task in Vec::from_iter((0..DIRS).map(touch)) {
        world.join(task).unwrap();
    }
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

#[test]
fn names_go_back_when_their_whole_directory_is_granted() {
    let (mut world, a, b) = cluster();
    for (client, path) in [(b, "d/b"), (a, "d/a"), (b, "d/c")] {
        must(&mut world, client, async move |fs| fs.touch(path).await);
    }
    let dir = must(&mut world, b, async |fs| fs.stat("d").await).ino;
    assert!(world.shard(ShardId(0)).holders(dir).iter().all(|(.., span)| *span != Span::Whole));
    must(&mut world, b, async |fs| fs.chmod("d", 0o700).await);
    world.run_for(secs(10));
    // Each would count against the session's limit for as long as the directory stayed in its cache.
    assert!(matches!(world.shard(ShardId(0)).holders(dir)[..], [(_, Mode::Write, Span::Whole)]));
    world.audit();
}

const PROCESS: LockOwner = LockOwner { family: LockFamily::Fcntl, token: 0 };

fn lock(handle: Handle, first: u64, last: u64) -> Call {
    Call::Lock { handle, lock: Lock { owner: PROCESS, mode: Mode::Write, first, last, pid: 1 }, wait: false }
}

fn unlock(handle: Handle, first: u64, last: u64) -> Call {
    Call::Unlock { handle, owner: PROCESS, first, last }
}

#[test]
fn a_lock_can_be_cut_into_only_so_many_pieces_and_all_can_then_be_let_go() {
    let (mut world, a, _) = cluster();
    let (file, cuts) = must(&mut world, a, async |fs| {
        let file = open_old(&fs).await?;
        fs.call(lock(file, 0, u64::MAX)).await?;
        let mut cuts = Vec::new();
        for byte in (1..80_000).step_by(2) {
            cuts.push(fs.call(unlock(file, byte, byte)).await.map(drop));
        }
        Ok((file, cuts))
    });
    assert_eq!(evictions(&mut world), 0);
    assert_eq!(cuts.iter().position(|cut| *cut == Err(FsError::Exhausted)), Some(16_383));
    must(&mut world, a, async move |fs| {
        fs.call(unlock(file, 0, 0)).await?;
        fs.call(unlock(file, 0, u64::MAX)).await?;
        fs.call(lock(file, 0, 0)).await
    });
    world.audit();
}

#[test]
fn a_user_gets_a_lock_though_others_on_its_mount_have_taken_all_that_they_could() {
    let (mut world, a, _) = cluster();
    let mut take_all = |user: u32| {
        let greedy = world.spawn_as(a, user, async move |fs| {
            let file = fs.open(fs.touch(&format!("d/{user}")).await?).await?;
            fs.call(lock(file, 0, u64::MAX)).await?;
            let mut pieces = 1;
            loop {
                match fs.call(unlock(file, 2 * pieces, 2 * pieces)).await {
                    Ok(_) => pieces += 1,
                    Err(error) => return FsResult::Ok((pieces, error)),
                }
            }
        });
        world.join(greedy).unwrap()
    };
    assert_eq!([1, 2, 3].map(&mut take_all), [16_384, 8_192, 4_096].map(|it| (it, FsError::Exhausted)));
    must(&mut world, a, async |fs| lock_old(&fs, Mode::Read).await.and(fs.syncfs().await));
    assert_eq!(evictions(&mut world), 0);
}

/// Custody of a new file is taken without asking, so the shard has no chance to refuse these.
#[test]
fn locks_that_are_taken_under_custody_count_too_and_until_their_unlocks_have_left() {
    for lets_go in [false, true] {
        let (mut world, a, _) = cluster();
        world.set_store_stalled(true);
        let locker = world.spawn(a, async move |fs| {
            for number in 0..10 {
                let file = fs.open(fs.touch(&format!("d/{number}")).await?).await?;
                fs.call(lock(file, 0, u64::MAX)).await?;
                fs.put(&format!("d/data{number}"), "data").await?;
                // The last of these ends the custody.
                for byte in (1..).step_by(2).take(4_094) {
                    fs.call(unlock(file, byte, byte)).await?;
                }
                if lets_go {
                    fs.call(unlock(file, 0, u64::MAX)).await?;
                }
            }
            Ok(())
        });
        world.run_for(secs(5));
        world.heal();
        let expected = if lets_go { Ok(()) } else { Err(FsError::Exhausted) };
        assert_eq!((world.join(locker), evictions(&mut world)), (expected, 0));
    }
}

/// Each of its 20 directories is granted by names, of which a session may have 12.
fn cluster_that_is_short_of_names() -> (World, ClientId) {
    let mut settings = Settings::default();
    (settings.policy.limits.name_rights_per_session, settings.policy.max_entries_unasked) = (12, 0);
    let (mut world, a, b) = cluster_with(settings, |_| ());
    for dir in 0..20 {
        must(&mut world, a, async move |fs| {
            fs.mkdir(&format!("d/{dir}")).await?;
            fs.touch(&format!("d/{dir}/old")).await?;
            fs.syncfs().await
        });
    }
    (world, b)
}

#[test]
fn a_create_waits_while_unsaved_work_keeps_all_the_names_that_its_session_may_have() {
    let (mut world, b) = cluster_that_is_short_of_names();
    world.set_store_stalled(true);
    let creator = world.spawn(b, async |fs| {
        fs.put("d/data", "data").await?;
        for dir in 0..20 {
            fs.touch(&format!("d/{dir}/new")).await?;
        }
        FsResult::Ok(())
    });
    world.run_for(secs(30));
    world.heal();
    assert_eq!((world.join(creator), evictions(&mut world)), (Ok(()), 0));
    world.audit();
}

#[test]
fn an_outage_of_the_shard_does_not_use_up_that_wait() {
    let (mut world, b) = cluster_that_is_short_of_names();
    world.set_store_stalled(true);
    must(&mut world, b, async |fs| fs.put("d/data", "data").await);
    let touch = |dir| world.spawn(b, async move |fs| fs.touch(&format!("d/{dir}/new")).await.map(drop));
    let tasks = Vec::from_iter((0..20).map(touch));
    world.run_for(secs(15));
    world.set_store_stalled(false);
    world.servers().into_iter().for_each(|server| world.pause(server));
    world.run_for(secs(12));
    world.heal();
    tasks.into_iter().for_each(|task| assert_eq!(world.join(task), Ok(())));
    world.audit();
}
