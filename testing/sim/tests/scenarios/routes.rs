//! A call with a route acts only where its caller could go by path at that moment. The oracle follows each route in its own tree.

use deputy_client::{Caller, NewInode, Route, op};
use deputy_proto::Ino;
use deputy_sim::{millis, place};
use fastrand::Rng;

use super::owners::user;
use super::*;

/// Makes `d/e/f/g`, open to all, and returns a user who has come there from `d`.
fn visitor(world: &mut World, maker: ClientId) -> Caller {
    let route = must(world, maker, async |fs| {
        let mut route = Route::default();
        for path in ["d/e", "d/e/f", "d/e/f/g"] {
            route = route.down(fs.locate(path).await?, fs.mkdir(path).await?);
        }
        fs.mkdir("safe").await.and(fs.syncfs().await).and(Ok(route))
    });
    Caller { route, ..user(1, &[]) }
}

fn end_of(caller: &Caller) -> Ino {
    caller.route.end().unwrap()
}

fn touch(world: &mut World, client: ClientId, caller: &Caller, name: &str) -> FsResult<()> {
    let place = place(end_of(caller), name);
    let task = world.spawn_for(client, caller.clone(), async |fs| fs.make(place, NewInode::File).await);
    world.join(task).map(drop)
}

#[test]
fn a_route_that_has_been_followed_fails_after_any_mounts_move_or_change_of_mode() {
    let changes = [
        ("d/e", Some("safe/e"), FsError::Stale),
        ("d/e", Some("d/renamed"), FsError::Stale),
        ("d/e/f", Some("d/e/renamed"), FsError::Stale),
        ("d/e/f/g", Some("safe/g"), FsError::Stale),
        ("d", None, FsError::Denied),
        ("d/e", None, FsError::Denied),
    ];
    for (path, to, error) in changes {
        for is_own in [false, true] {
            let (mut world, a, b) = cluster_with(sharded(2), |_| ());
            let (caller, changer) = (visitor(&mut world, a), if is_own { b } else { a });
            assert_eq!(touch(&mut world, b, &caller, "before"), Ok(()));
            must(&mut world, changer, async move |fs| match to {
                Some(to) => fs.rename(path, to).await,
                None => fs.chmod(path, 0o776).await,
            });
            assert_eq!(touch(&mut world, b, &caller, "after"), Err(error), "{path}, {to:?}");
            must(&mut world, changer, async move |fs| match to {
                Some(to) => fs.rename(to, path).await,
                None => fs.chmod(path, 0o777).await,
            });
            assert_eq!(touch(&mut world, b, &caller, "after"), Ok(()), "{path}, {to:?}");
            world.audit();
        }
    }
}

#[test]
fn a_route_is_not_followed_by_a_mount_that_has_missed_a_move_while_it_was_cut_off() {
    let (mut world, a, b) = cluster();
    let caller = visitor(&mut world, a);
    assert_eq!(touch(&mut world, b, &caller, "before").and(syncfs(&mut world, b)), Ok(()));
    world.isolate(b);
    must(&mut world, a, async |fs| fs.rename("d/e", "safe/e").await.and(fs.syncfs().await));
    let place = place(end_of(&caller), "before");
    let removal = world.spawn_for(b, caller, async |fs| fs.call(op::Unlink { place }).await.map(drop));
    world.run_for(secs(1));
    readmit(&mut world, b);
    assert_eq!(world.join(removal), Err(FsError::Stale));
    assert_eq!(ls(&mut world, a, "safe/e/f/g"), ["before"]);
}

#[test]
fn calls_with_routes_race_with_moves_and_changes_of_mode_on_both_mounts() {
    let (mut successes, mut refusals) = (0, 0);
    for seed in 0..50 {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let (caller, mut rng) = (visitor(&mut world, a), Rng::with_seed(seed));
        let pause = |rng: &mut Rng| millis(rng.u64(..4));
        let mut tasks = Vec::new();
        for client in [a, b] {
            // A route serves one client.
            let names = Vec::from_iter(caller.route.names());
            let route = names.iter().rfold(Route::default(), |it, &(place, dir)| it.down(place.clone(), dir));
            let (mut own, dir) = (rng.fork(), end_of(&caller));
            tasks.push(world.spawn_for(client, Caller { route, ..caller.clone() }, async move |fs| {
                let mut outcomes = Vec::new();
                for _ in 0..60 {
                    let place = place(dir, own.u8(..4).to_string());
                    outcomes.push(match own.bool() {
                        true => fs.make(place, NewInode::File).await.map(drop),
                        false => fs.call(op::Unlink { place }).await.map(drop),
                    });
                    fs.sleep(pause(&mut own)).await;
                }
                outcomes
            }));
            let mut rng = rng.fork();
            tasks.push(world.spawn(client, async move |fs| {
                for round in 0..20 {
                    let path = rng.choice(["d/e", "d/e/f", "d/e/f/g"]).unwrap();
                    let aside = rng.choice([format!("{path}2"), "safe/it".into()]).unwrap();
                    // A busy writer of the names beside it makes lookups end in glimpses.
                    let _ = fs.touch(&format!("{path}-{round}")).await;
                    if rng.bool() && fs.rename(path, &aside).await.is_ok() {
                        fs.sleep(pause(&mut rng)).await;
                        let _ = fs.rename(&aside, path).await;
                    } else if fs.chmod(path, 0o776).await.is_ok() {
                        fs.sleep(pause(&mut rng)).await;
                        let _ = fs.chmod(path, 0o777).await;
                    }
                    fs.sleep(4 * pause(&mut rng)).await;
                }
                Vec::new()
            }));
        }
        for outcome in tasks.into_iter().flat_map(|task| world.join(task)) {
            successes += u32::from(outcome.is_ok());
            refusals += u32::from(matches!(outcome, Err(FsError::Stale | FsError::Denied)));
        }
        world.audit();
    }
    assert!(successes > 500 && refusals > 500, "{successes} successes and {refusals} refusals");
}
