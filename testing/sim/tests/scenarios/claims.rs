//! Trees that one client has claimed.

use deputy_client::{Hindrance, op};
use deputy_proto::{Expiry, Ino, Name, OpenMode, Place, Timestamp};
use deputy_sim::millis;

use super::*;

const BUSY: FsResult<()> = Err(FsError::Busy);

async fn claim(fs: &Fs, path: &str, token: u64) -> FsResult<Option<Hindrance>> {
    fs.call(op::Claim {
        dir: fs.stat(path).await?.ino,
        token: token << 32,
        label: "job".into(),
        expiry: None,
    })
    .await
}

/// A claim that is refused is given up.
fn try_claim(world: &mut World, client: ClientId, path: &'static str) -> Option<Hindrance> {
    let token = world.fingerprint();
    must(world, client, async move |fs| match claim(&fs, path, token).await? {
        None => Ok(None),
        refused => fs.call(op::Unclaim {}).await.and(Ok(refused)),
    })
}

fn touch(world: &mut World, client: ClientId, path: &'static str) -> FsResult<()> {
    world.run(client, async move |fs| fs.touch(path).await.map(drop))
}

async fn open(fs: &Fs, mode: OpenMode) -> FsResult<Handle> {
    Ok(fs.open_in(mode, fs.stat("d/old").await?.ino).await?.0)
}

#[test]
fn others_read_a_claimed_tree_fresh_and_change_nothing_until_the_claim_ends() {
    let (mut world, other, job) = cluster();
    assert_eq!(try_claim(&mut world, job, "d"), None);
    must(&mut world, job, async |fs| fs.mkdir("d/sub").await.and(fs.put("d/sub/new", "new").await));
    must(&mut world, other, async |fs| {
        assert_eq!(fs.cat("d/sub/new").await?, "new");
        fs.touch("outside").await?;
        let outcomes = [
            fs.put("d/old", "").await,
            fs.put("d/sub/more", "").await,
            fs.chmod("d/sub/new", 0o600).await,
            fs.chmod("d", 0o700).await,
            fs.unlink("d/old").await,
            fs.link("d/old", "link").await,
            fs.rename("outside", "d/inside").await,
            fs.rename("d", "e").await,
            open(&fs, OpenMode::WRITE).await.map(drop),
        ];
        assert_eq!(outcomes, [BUSY; 9]);
        Ok(())
    });
    must(&mut world, job, async |fs| fs.call(op::Unclaim {}).await);
    must(&mut world, other, async |fs| {
        fs.rename("d/sub/new", "moved").await.and(fs.link("d/old", "link").await)
    });
    world.audit();
}

#[test]
fn a_claimants_renames_and_links_do_not_cross_the_edge() {
    let (mut world, _, job) = cluster();
    assert_eq!(try_claim(&mut world, job, "d"), None);
    must(&mut world, job, async |fs| {
        fs.touch("f").await?;
        let outcomes =
            [fs.rename("f", "d/f").await, fs.rename("d/old", "g").await, fs.link("d/old", "g").await];
        assert_eq!(outcomes, [Err(FsError::CrossesEdge); 3]);
        fs.rename("f", "g").await.and(fs.link("d/old", "d/twin").await)
    });
}

#[test]
fn a_descriptor_from_before_a_claim_gets_no_lock_until_that_ends() {
    let (mut world, other, job) = cluster();
    let file = must(&mut world, other, async |fs| open(&fs, OpenMode::READ).await);
    let lock = |world: &mut World| {
        world.run(other, async move |fs| fs.call(flock(file, Mode::Read, true)).await.map(drop))
    };
    assert_eq!(try_claim(&mut world, job, "d"), None);
    assert_eq!(lock(&mut world), BUSY);
    must(&mut world, job, async |fs| fs.call(op::Unclaim {}).await);
    assert_eq!(lock(&mut world), Ok(()));
}

#[test]
fn a_tree_with_a_writer_a_lock_a_link_that_leads_out_or_a_claim_is_not_claimed() {
    let (mut world, other, job) = cluster();
    let file = must(&mut world, other, async |fs| open(&fs, OpenMode::WRITE).await);
    assert_eq!(try_claim(&mut world, job, "d"), Some(Hindrance::Writer("./old".into())));
    let file = must(&mut world, other, async move |fs| {
        fs.close(file).await?;
        let file = open(&fs, OpenMode::READ).await?;
        fs.call(flock(file, Mode::Read, true)).await.and(Ok(file))
    });
    assert_eq!(try_claim(&mut world, job, "d"), Some(Hindrance::Lock("./old".into())));
    must(&mut world, other, async move |fs| fs.close(file).await.and(fs.link("d/old", "twin").await));
    assert_eq!(try_claim(&mut world, job, "d"), Some(Hindrance::Link("./old".into())));
    must(&mut world, other, async |fs| fs.mkdir("d/sub").await.and(fs.rename("twin", "d/twin").await));
    assert_eq!(try_claim(&mut world, other, "d/sub"), None);
    let claimed = |path: &str| Some(Hindrance::Claim { path: path.into(), label: "job".into() });
    assert_eq!(try_claim(&mut world, job, "d"), claimed("./sub"));
    must(&mut world, other, async |fs| fs.call(op::Unclaim {}).await);
    assert_eq!(try_claim(&mut world, job, "d"), None);
    assert_eq!(try_claim(&mut world, other, "d/sub"), claimed("."));
}

#[test]
fn a_claim_outlasts_its_clients_eviction_and_a_restart_and_ends_by_force() {
    let (mut world, other, job) = cluster();
    assert_eq!(try_claim(&mut world, job, "d"), None);
    world.isolate(job);
    let began = world.now();
    assert_eq!(ls(&mut world, other, "d"), ["old"]);
    assert!(world.now() - began < secs(3));
    assert_eq!(evictions(&mut world), 1);
    restart_servers(&mut world);
    world.run_for(secs(100));
    assert_eq!(touch(&mut world, other, "d/f"), BUSY);
    readmit(&mut world, job);
    assert_eq!(touch(&mut world, job, "d/own"), Ok(()));
    must(&mut world, other, async |fs| fs.call(op::EndClaim { dir: fs.stat("d").await?.ino }).await);
    assert_eq!(touch(&mut world, other, "d/f"), Ok(()));
    assert_eq!((touch(&mut world, job, "d/late"), syncfs(&mut world, job)), (LOST, LOST));
}

#[test]
fn a_revoked_claim_keeps_writers_out_for_its_notice_unless_its_client_ends_it_and_readers_go_on() {
    for surrenders in [false, true] {
        let (mut world, other, job) = cluster();
        assert_eq!(try_claim(&mut world, job, "d"), None);
        let (forcer, began) = (world.add_client(), world.now());
        let force =
            world.spawn(forcer, async |fs| fs.call(op::EndClaim { dir: fs.stat("d").await?.ino }).await);
        world.run_for(secs(1));
        assert_eq!(world.run(job, async |fs| fs.call(op::CheckClaim {}).await), LOST);
        assert_eq!([job, other].map(|it| touch(&mut world, it, "d/f")), [LOST, BUSY]);
        assert_eq!(ls(&mut world, other, "d"), ["old"]);
        assert!(world.now() - began < secs(2));
        if surrenders {
            must(&mut world, job, async |fs| fs.call(op::Surrender {}).await);
        }
        assert_eq!(world.join(force), Ok(()));
        let expected = if surrenders { secs(1)..secs(2) } else { secs(20)..secs(21) };
        assert!(expected.contains(&(world.now() - began)), "{:?}", world.now() - began);
        assert_eq!([job, other].map(|it| touch(&mut world, it, "d/f")), [LOST, Ok(())]);
    }
}

#[test]
fn a_job_that_was_put_out_changes_nothing_after_its_successor_has_ended() {
    let (mut world, other, job) = cluster();
    assert_eq!(try_claim(&mut world, job, "d"), None);
    must(&mut world, other, async |fs| fs.call(op::EndClaim { dir: fs.stat("d").await?.ino }).await);
    assert_eq!(try_claim(&mut world, other, "d"), None);
    must(&mut world, other, async |fs| {
        fs.put("d/result", "saved").await?;
        fs.call(op::Unclaim {}).await?;
        fs.put("d/later", "saved").await.and(fs.syncfs().await)
    });
    must(&mut world, job, async |fs| {
        let outcomes = [
            fs.touch("d/late").await.map(drop),
            fs.put("d/result", "stale").await,
            fs.chmod("d/later", 0o600).await,
            fs.unlink("d/old").await,
        ];
        assert_eq!(outcomes, [LOST; 4]);
        Ok(())
    });
    assert_eq!(ls(&mut world, other, "d"), ["later", "old", "result"]);
    must(&mut world, other, async |fs| fs.cat("d/result").await.map(|it| assert_eq!(it, "saved")));
}

#[test]
fn what_has_left_a_tree_between_two_claims_is_free() {
    let (mut world, other, job) = cluster();
    assert_eq!(try_claim(&mut world, job, "d"), None);
    must(&mut world, job, async |fs| fs.call(op::Unclaim {}).await);
    must(&mut world, other, async |fs| fs.rename("d/old", "out").await);
    assert_eq!(try_claim(&mut world, job, "d"), None);
    must(&mut world, other, async |fs| fs.chmod("out", 0o600).await);
}

#[test]
fn a_claim_covers_the_directories_that_move_to_other_shards() {
    let (mut world, other, _) = cluster_with(sharded(4), |_| ());
    let mut has_moved = false;
    for top in ["p", "q", "r", "s"] {
        let job = world.add_client();
        must(&mut world, other, async move |fs| fs.mkdir(top).await);
        assert_eq!(try_claim(&mut world, job, top), None);
        let last = must(&mut world, job, async move |fs| {
            touch_many(&fs, &format!("{top}/f"), 100).await?;
            fs.mkdir(&format!("{top}/sub")).await.and(fs.touch(&format!("{top}/sub/last")).await)
        });
        has_moved |= last.origin() != ShardId(0);
        for path in ["", "/f0", "/f99", "/sub", "/sub/last"] {
            assert_eq!(
                world.run(other, async move |fs| fs.chmod(&format!("{top}{path}"), 0o700).await),
                BUSY
            );
        }
    }
    assert!(has_moved);
}

#[test]
fn a_tree_of_thousands_of_files_is_claimed_with_a_few_queries() {
    let (mut world, other, job) = cluster();
    must(&mut world, other, async |fs| touch_many(&fs, "d/f", 2000).await.and(fs.syncfs().await));
    world.run_for(secs(1));
    assert_eq!(try_claim(&mut world, job, "d"), None);
    assert!(world.counters(job).queries < 20, "{:?}", world.counters(job));
}

/// The oracle judges each answer.
#[test]
fn claims_that_race_changes_force_and_faults_exclude_all_others() {
    let (mut claims, mut refusals) = (0, 0);
    for seed in 0..40 {
        let mut world = World::new(seed, sharded(3));
        let clients = [(); 4].map(|()| world.add_client_with(|config| config.busy_entries = 2));
        must(&mut world, clients[0], async |fs| {
            fs.mkdir("d").await.and(fs.mkdir("d/a").await).and(fs.mkdir("d/a/b").await)?;
            touch_many(&fs, "d/a/b/f", 4).await.and(fs.syncfs().await)
        });
        let jobs = [(1, "d"), (2, ["d", "d/a"][seed as usize % 2])].map(|(nth, top)| {
            world.spawn(clients[nth as usize], async move |fs| {
                let mut made = 0;
                for round in 0..8 {
                    fs.sleep(millis((seed * 7 + round * 13 * nth) % 40)).await;
                    if claim(&fs, top, 100 * nth + round).await == Ok(None) {
                        made += 1;
                        let _ = fs.put(&format!("d/a/b/job{nth}-{round}"), "data").await;
                        fs.sleep(millis(20)).await;
                        let _ = fs.syncfs().await;
                    }
                    fs.call(op::Unclaim {}).await.unwrap();
                }
                made
            })
        });
        let intruder = world.spawn(clients[3], async move |fs| {
            let mut refused = 0;
            for round in 0..60 {
                let (inside, outside) = (format!("d/a/b/f{}", round % 4), format!("out{}", round % 4));
                let outcome = match (round + seed) % 15 {
                    0 => fs.call(op::EndClaim { dir: fs.stat("d").await.unwrap().ino }).await,
                    1..4 => fs.rename(&inside, &outside).await,
                    4..9 => fs.rename(&outside, &inside).await,
                    9..12 => fs.chmod(&inside, 0o600).await,
                    _ => fs.put(&inside, "more").await,
                };
                refused += u32::from(outcome == BUSY);
                fs.sleep(millis(5)).await;
            }
            refused
        });
        world.run_for(millis(3 * seed));
        if seed % 4 == 0 {
            restart_servers(&mut world);
        } else {
            world.isolate(clients[seed as usize % 4]);
            world.run_for(secs(4));
            readmit(&mut world, clients[seed as usize % 4]);
        }
        claims += jobs.map(|job| world.join(job)).iter().sum::<u32>();
        refusals += world.join(intruder);
        assert_eq!(touch(&mut world, clients[0], "d/a/b/last"), Ok(()));
    }
    assert!(claims > 100 && refusals > 100, "{claims} claims, {refusals} refusals");
}

#[test]
fn no_clock_of_a_workers_or_of_another_servers_shortens_the_time_for_which_a_tree_is_kept() {
    let (mut world, remover, job) = cluster();
    let dir = must(&mut world, job, async |fs| {
        let (dir, place) = (fs.stat("d").await?.ino, deputy_sim::place(deputy_proto::Ino::ROOT, "d"));
        let expiry = Expiry::new(place, secs(2), 0);
        fs.call(op::Claim { dir, token: 1, label: "job".into(), expiry: Some(expiry.into()) }).await?;
        fs.call(op::Unclaim {}).await.and(Ok(dir))
    });
    for (server, seconds) in [(1, 3_000_000_000), (2, 4_000_000_000), (2, 4_000_000_001)] {
        let call =
            op::Expire { dir, clock: [server; 8], now: deputy_proto::Timestamp(seconds * 1_000_000_000) };
        assert_eq!(world.run(remover, async move |fs| fs.call(call).await), Ok(None));
    }
}

/// A job has claimed `d`, to be kept for a second, and has died. Returns the world, a user, a server's client, and `d`.
fn with_kept_tree() -> (World, ClientId, ClientId, Ino) {
    let (mut world, user, job) = cluster();
    let dir = must(&mut world, job, async |fs| {
        let (dir, place) =
            (fs.stat("d").await?.ino, Place { dir: Ino::ROOT, name: Name::new(b"d").unwrap() });
        let expiry = Expiry::new(place, millis(1000), 0);
        fs.call(op::Claim { dir, token: 1, label: "job".into(), expiry: Some(expiry.into()) })
            .await
            .and(Ok(dir))
    });
    world.crash_client(job);
    let remover = world.add_client();
    (world, user, remover, dir)
}

/// Returns whether the removal has begun.
async fn expire(fs: &Fs, dir: Ino, clock: u8, at_millis: i64) -> FsResult<bool> {
    Ok(fs.call(op::Expire { dir, clock: [clock; 8], now: Timestamp(at_millis * 1_000_000) }).await?.is_some())
}

#[test]
fn a_kept_tree_expires_only_when_one_clock_has_counted_all_its_time() {
    let (mut world, user, remover, dir) = with_kept_tree();
    for (clock, at) in [(1, 0), (1, 999), (2, 5000), (2, 5999)] {
        assert!(!must(&mut world, remover, async move |fs| expire(&fs, dir, clock, at).await));
        assert_eq!(touch(&mut world, user, "d/f"), BUSY);
    }
    assert!(must(&mut world, remover, async move |fs| expire(&fs, dir, 2, 6000).await));
    assert_eq!(touch(&mut world, user, "d/f"), Err(FsError::NotFound));
    world.audit();
}

#[test]
fn a_kept_tree_whose_time_runs_out_during_a_forced_claims_notice_is_left_to_the_next_job() {
    let (mut world, user, remover, dir) = with_kept_tree();
    must(&mut world, remover, async move |fs| expire(&fs, dir, 1, 0).await);
    let retry = world.spawn(user, async move |fs| {
        fs.call(op::EndClaim { dir }).await?;
        fs.sleep(millis(100)).await;
        claim(&fs, "d", 2).await
    });
    let removals = [5000, 10000].map(|at| {
        world.run_for(secs(5));
        world.spawn(remover, async move |fs| expire(&fs, dir, 1, at).await)
    });
    assert_eq!(world.join(retry), Ok(None));
    assert_eq!(removals.map(|it| world.join(it)), [Ok(false); 2]);
    assert_eq!(ls(&mut world, user, "d"), ["old"]);
    world.audit();
}

#[test]
fn a_new_claim_and_the_removal_of_a_kept_tree_never_both_succeed() {
    let mut winners = std::collections::BTreeSet::new();
    for delay in (0..40).map(|step| std::time::Duration::from_micros(step * step * step * 10)) {
        let (mut world, user, remover, dir) = with_kept_tree();
        must(&mut world, remover, async move |fs| expire(&fs, dir, 1, 0).await);
        let volume = deputy_proto::Volume { top: dir, token: 1, is_seal: false };
        must(&mut world, user, async move |fs| fs.call(op::EndClaimOf { volume }).await);
        let removal = world.spawn(remover, async move |fs| expire(&fs, dir, 1, 1000).await);
        let is_claimed = world.run(user, async move |fs| {
            fs.sleep(delay).await;
            claim(&fs, "d", 2).await
        }) == Ok(None);
        assert_eq!(world.join(removal), Ok(!is_claimed), "after {delay:?}");
        winners.insert(is_claimed);
        must(&mut world, user, async |fs| fs.call(op::Unclaim {}).await);
        world.audit();
    }
    assert_eq!(winners.len(), 2);
}
