//! The cluster removes a kept tree when its time is up, and nothing that has been rescued.

use deputy_client::{Caller, Route, op};
use deputy_proto::{Expiry, Ino, Kind, Place, Target, Timestamp};
use deputy_shard::Headroom;
use deputy_sim::{millis, place};

use super::*;

/// Leaves `path` as root's job with `--keep` does.
fn keep(world: &mut World, job: ClientId, path: &str, time: Duration) -> Ino {
    let path = path.to_owned();
    must(world, job, async move |fs| {
        let (dir, expiry) = (fs.stat(&path).await?.ino, Expiry::new(fs.locate(&path).await?, time, 0));
        let claim = op::Claim { dir, token: 1 << 32, label: "job".into(), expiry: Some(expiry.into()) };
        assert_eq!(fs.call(claim).await?, None);
        fs.call(op::Unclaim {}).await.and(Ok(dir))
    })
}

fn is_kept(world: &mut World, dir: Ino) -> bool {
    let server = world.add_client();
    must(world, server, async move |fs| fs.call(op::ExpiryOf { dir }).await).is_some()
}

fn expire(world: &mut World, server: ClientId, dir: Ino, clock: u8, now: Duration) -> Option<Place> {
    let call = op::Expire { dir, clock: [clock; 8], now: Timestamp(now.as_nanos() as i64) };
    must(world, server, async move |fs| fs.call(call).await)
}

/// For a tree that is kept for no time.
fn strike(world: &mut World, server: ClientId, dir: Ino) -> Place {
    expire(world, server, dir, 1, Duration::ZERO).expect("its time is up")
}

#[test]
fn a_rename_across_shards_is_never_saved_without_the_end_of_its_trees_expiry() {
    let mut moved = 0;
    for delay in every_moment() {
        let (mut world, mover, other) = cluster_with(sharded(2), |_| ());
        let path = remote_dir(&mut world, (mover, other));
        let dir = keep(&mut world, other, &path, secs(60));
        must(&mut world, mover, async move |fs| fs.rename(&path, "rescued").await);
        world.run_for(delay);
        world.crash_client(mover);
        let is_moved = world.run(other, async |fs| fs.stat("rescued").await).is_ok();
        assert_eq!(is_kept(&mut world, dir), !is_moved, "{delay:?}");
        moved += u32::from(is_moved);
    }
    assert!(moved > 0);
}

async fn set_expiry(fs: &Fs) -> FsResult<Ino> {
    let (dir, expiry) = (fs.stat("d").await?.ino, Expiry::new(place(Ino::ROOT, "d"), secs(30), 0));
    fs.call(op::SetExpiry { dir, expiry: expiry.into() }).await.and(Ok(dir))
}

#[test]
fn a_sync_saves_a_new_expiry() {
    let (mut world, job, _) = cluster();
    let dir = must(&mut world, job, async |fs| {
        let dir = set_expiry(&fs).await?;
        fs.syncfs().await.and(Ok(dir))
    });
    world.crash_client(job);
    assert!(is_kept(&mut world, dir));
}

#[test]
fn the_loss_of_a_new_expiry_is_reported() {
    let (mut world, job, rival) = cluster();
    let (dir, _) = lose(&mut world, (job, rival), async |fs| set_expiry(&fs).await);
    assert!(!is_kept(&mut world, dir));
    assert_eq!(syncfs(&mut world, job), LOST);
}

#[test]
fn a_removal_that_has_waited_for_a_file_spares_it_if_its_tree_was_rescued_meanwhile() {
    for is_rescued in [false, true] {
        let (mut world, holder, rescuer) = cluster();
        let (out, first) = must(&mut world, rescuer, async |fs| {
            let out = fs.mkdir("d/out").await?;
            fs.rename("d/old", "d/out/old").await.and(Ok((out, fs.touch("d/out/first").await?)))
        });
        let (top, server) = (keep(&mut world, rescuer, "d", Duration::ZERO), world.add_client());
        let aside = strike(&mut world, server, top);
        let (name, path) = (aside.name.to_string(), format!("{}/out/old", aside.name));
        let ino = must(&mut world, holder, async move |fs| fs.stat(&path).await).ino;
        // The holder is left with only a right on the file.
        for (client, ino) in [(holder, ino), (rescuer, top), (rescuer, Ino::ROOT)] {
            let set = op::SetAttr { ino, handle: None, set: Default::default() };
            must(&mut world, client, async move |fs| fs.call(set).await.and(fs.syncfs().await));
        }
        let route = Route::default().down(aside, top).down(place(top, "out"), out);
        let caller = Caller { route, ..Caller::default() };
        let remove = |world: &mut World, name, ino| {
            let call =
                op::RemoveExpired { top, place: place(out, name), target: Target { ino, kind: Kind::File } };
            world.spawn_for(server, caller.clone(), async move |fs| fs.call(call).await.map(drop))
        };
        let removal = remove(&mut world, "first", first);
        world.join(removal).unwrap();
        world.pause(holder);
        let removal = remove(&mut world, "old", ino);
        world.run_for(millis(100));
        assert!(!removal.is_done());
        if is_rescued {
            must(&mut world, rescuer, async move |fs| {
                fs.rename(&name, "rescued").await.and(fs.syncfs().await)
            });
        }
        world.resume(holder);
        assert_eq!(world.join(removal), if is_rescued { Err(FsError::Stale) } else { Ok(()) });
        world.audit();
    }
}

#[test]
fn a_full_shard_lets_a_server_move_an_expired_tree_aside() {
    let (mut world, job, _) = cluster();
    let top = keep(&mut world, job, "d", Duration::ZERO);
    world.set_headroom(Headroom { room_bytes: 0, reserve_bytes: 1 << 20, ..Headroom::UNLIMITED });
    world.run_for(secs(2));
    let server = world.add_client();
    assert_eq!(world.run(server, async |fs| fs.touch("more").await), Err(FsError::NoSpace));
    assert_eq!(strike(&mut world, server, top), Expiry::aside(Ino::ROOT, top, None));
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// Each server's clock begins at another time, and runs for 12 s.
#[test]
fn a_change_of_leaders_loses_one_lap_of_a_kept_trees_time_and_never_shortens_it() {
    let (mut world, job, server) = cluster();
    let top = keep(&mut world, job, "d", secs(30));
    let mut looks = (1..10).flat_map(|clock| (0..=12).map(move |second| (clock, second)));
    let last = looks.find(|&(clock, second)| {
        expire(&mut world, server, top, clock, secs(1000 * u64::from(clock) + second)).is_some()
    });
    assert_eq!(last, Some((3, 10)));
}

#[test]
fn a_users_seal_does_not_cancel_roots_keep() {
    let (mut world, job, other) = cluster();
    let dir = must(&mut world, job, async |fs| fs.mkdir("kept").await);
    let set = deputy_client::SetAttr { uid: Some(1000), ..Default::default() };
    must(&mut world, job, async move |fs| fs.call(op::SetAttr { ino: dir, handle: None, set }).await);
    keep(&mut world, job, "kept", secs(60));
    let seal =
        world.spawn_as(other, 0, async move |fs| fs.call(op::Seal { dir, token: 7, is_root: false }).await);
    assert_eq!(world.join(seal), Err(FsError::NotPermitted));
    assert!(is_kept(&mut world, dir));
}
