//! Trees that nobody may change. `src/mount/tests/sealed.rs` has what kernels keep of them.

use deputy_client::{Hindrance, op};
use deputy_proto::{Expiry, Ino, OpenMode, Place, Timestamp};
use deputy_shard::Headroom;
use deputy_sim::{millis, place};

use super::*;

const SEALED: FsResult<()> = Err(FsError::Sealed);

async fn seal(fs: &Fs, path: &str, token: u64) -> FsResult<Option<Hindrance>> {
    fs.call(op::Seal { dir: fs.stat(path).await?.ino, token: token << 32, is_root: false }).await
}

fn try_seal(world: &mut World, client: ClientId, path: &'static str) -> Option<Hindrance> {
    let token = world.fingerprint();
    must(world, client, async move |fs| seal(&fs, path, token).await)
}

async fn doom(fs: &Fs, path: &str) -> FsResult<Option<Place>> {
    fs.call(op::Doom { place: fs.locate(path).await?, dir: fs.stat(path).await?.ino, is_root: false }).await
}

async fn open(fs: &Fs, mode: OpenMode) -> FsResult<Handle> {
    Ok(fs.open_in(mode, fs.stat("d/old").await?.ino).await?.0)
}

#[test]
fn a_sealed_tree_is_read_and_locked_and_changed_by_nobody() {
    let (mut world, sealer, other) = cluster();
    must(&mut world, sealer, async |fs| fs.mkdir("d/sub").await.and(fs.touch("outside").await));
    assert_eq!([sealer, other].map(|client| try_seal(&mut world, client, "d")), [None, None]);
    for client in [sealer, other] {
        must(&mut world, client, async |fs| {
            assert_eq!(fs.cat("d/old").await?, "old");
            let outcomes = [
                fs.put("d/old", "").await,
                fs.put("d/sub/more", "").await,
                fs.chmod("d/old", 0o600).await,
                fs.chmod("d", 0o700).await,
                fs.unlink("d/old").await,
                fs.rmdir("d/sub").await,
                fs.link("d/old", "link").await,
                fs.rename("outside", "d/inside").await,
                fs.rename("d", "e").await,
                open(&fs, OpenMode::WRITE).await.map(drop),
                doom(&fs, "d/sub").await.map(drop),
            ];
            assert_eq!(outcomes, [SEALED; 11]);
            let (file, dir) = (open(&fs, OpenMode::READ).await?, fs.stat("d").await?.ino);
            fs.call(flock(file, Mode::Read, false)).await?;
            fs.call(op::EndClaim { dir }).await?;
            let claim = op::Claim { dir, token: 1, label: "job".into(), expiry: None };
            assert_eq!(fs.call(claim).await?, Some(Hindrance::Seal(".".into())));
            fs.call(op::Unclaim {}).await.and(fs.close(file).await)
        });
    }
    world.audit();
}

#[test]
#[should_panic(expected = "known issue: a seal ignores locks")]
fn a_tree_in_which_another_mount_has_a_lock_is_not_sealed() {
    let (mut world, sealer, other) = cluster();
    must(&mut world, other, async |fs| lock_old(&fs, Mode::Write).await.and(fs.syncfs().await));
    let (dir, locked) =
        (must(&mut world, sealer, async |fs| fs.stat("d").await).ino, Some(Hindrance::Lock("./old".into())));
    let claim = op::Claim { dir, token: 1, label: "job".into(), expiry: None };
    assert_eq!(must(&mut world, sealer, async move |fs| fs.call(claim).await), locked);
    must(&mut world, sealer, async |fs| fs.call(op::Unclaim {}).await);
    let hindrance = try_seal(&mut world, sealer, "d");
    assert!(hindrance.is_some(), "known issue: a seal ignores locks");
    assert_eq!(hindrance, locked);
}

#[test]
fn a_tree_with_a_writer_a_link_that_leads_out_a_strangers_file_a_claim_or_a_seal_is_not_sealed() {
    let (mut world, sealer, other) = cluster();
    let at = |path: &str| String::from(path);
    for (client, hindrance) in
        [(other, Hindrance::Writer(at("./old"))), (sealer, Hindrance::OwnWriter(at("./old")))]
    {
        let file = must(&mut world, client, async |fs| open(&fs, OpenMode::WRITE).await);
        assert_eq!(try_seal(&mut world, sealer, "d"), Some(hindrance));
        must(&mut world, client, async move |fs| fs.close(file).await);
    }
    must(&mut world, other, async |fs| fs.link("d/old", "twin").await);
    assert_eq!(try_seal(&mut world, sealer, "d"), Some(Hindrance::Link(at("./old"))));
    must(&mut world, other, async |fs| fs.mkdir("d/sub").await.and(fs.rename("twin", "d/twin").await));

    let stranger = world.spawn_as(other, 1, async |fs| fs.touch("d/sub/theirs").await);
    world.join(stranger).unwrap();
    assert_eq!(try_seal(&mut world, sealer, "d"), Some(Hindrance::Owner(at("./sub/theirs"))));
    must(&mut world, other, async |fs| {
        fs.unlink("d/sub/theirs").await?;
        fs.call(op::Claim { dir: fs.stat("d/sub").await?.ino, token: 1, label: "job".into(), expiry: None })
            .await
    });
    let claimed = Some(Hindrance::Claim { path: at("./sub"), label: at("job") });
    assert_eq!([sealer, other].map(|client| try_seal(&mut world, client, "d")), [claimed.clone(), claimed]);
    must(&mut world, other, async |fs| fs.call(op::Unclaim {}).await);
    assert_eq!(try_seal(&mut world, other, "d/sub"), None);
    assert_eq!(try_seal(&mut world, sealer, "d"), Some(Hindrance::Seal(at("./sub"))));
    must(&mut world, other, async |fs| fs.chmod("d/old", 0o600).await);
    world.audit();
}

#[test]
fn only_its_sealer_dooms_a_tree_and_then_names_only_go_and_an_open_file_keeps_its_bytes() {
    let (mut world, sealer, other) = cluster();
    assert_eq!(try_seal(&mut world, sealer, "d"), None);
    let file = must(&mut world, other, async |fs| open(&fs, OpenMode::READ).await);
    let stranger = world.spawn_as(other, 1, async |fs| doom(&fs, "d").await);
    assert_eq!(world.join(stranger), Err(FsError::NotPermitted));
    let aside = must(&mut world, sealer, async |fs| doom(&fs, "d").await).unwrap();
    assert_eq!(
        must(&mut world, other, async |fs| fs.list(Ino::ROOT).await.map(|all| all[0].0.clone())),
        aside
    );
    must(&mut world, sealer, async move |fs| {
        let (top, old) = (aside.name.to_string(), format!("{}/old", aside.name));
        assert_eq!([fs.put(&old, "").await, fs.rename(&top, "d").await], [SEALED; 2]);
        // Had this client died, a server would go on.
        let expire = op::Expire { dir: fs.stat(&top).await?.ino, clock: [1; 8], now: Timestamp(0) };
        assert_eq!(fs.call(expire).await?, Some(aside));
        fs.unlink(&old).await.and(fs.rmdir(&top).await).and(fs.syncfs().await)
    });
    world.run_for(secs(60));
    assert_eq!(must(&mut world, other, async move |fs| fs.read(file).await), "old");
    must(&mut world, other, async move |fs| fs.close(file).await);
    world.audit();
}

/// So it is left by a remover that dies between its rename and its mark.
#[test]
fn a_sealed_tree_that_is_aside_already_can_be_removed() {
    let (mut world, sealer, other) = cluster();
    let top = must(&mut world, sealer, async |fs| {
        let top = format!(".deputy-expired-{}", fs.stat("d").await?.ino);
        fs.rename("d", &top).await?;
        assert_eq!(seal(&fs, &top, 1).await?, None);
        Ok(top)
    });
    must(&mut world, other, async move |fs| {
        assert_eq!(doom(&fs, &top).await?, Some(fs.locate(&top).await?));
        fs.unlink(&format!("{top}/old")).await.and(fs.rmdir(&top).await).and(fs.syncfs().await)
    });
    world.audit();
}

/// The oracle sees to it that nothing changes once a seal has returned.
#[test]
fn seals_that_race_changes_each_other_and_faults_freeze_the_whole_tree() {
    let mut refusals = 0;
    for seed in 0..40 {
        let mut world = World::new(seed, sharded(3));
        let clients = [(); 3].map(|()| world.add_client_with(|config| config.busy_entries = 2));
        must(&mut world, clients[0], async |fs| {
            fs.mkdir("d").await.and(fs.mkdir("d/a").await).and(fs.mkdir("d/a/b").await)?;
            touch_many(&fs, "d/a/b/f", 4).await.and(fs.syncfs().await)
        });
        let sealers = [0, 1].map(|nth| {
            world.spawn(clients[nth as usize], async move |fs| {
                for round in 0.. {
                    fs.sleep(millis((seed * 7 + round * 13 + nth * 5) % 40)).await;
                    match seal(&fs, "d", 1000 * nth + round).await {
                        Ok(None) => return,
                        Err(FsError::Lost) => drop(fs.accept_loss().await),
                        outcome => assert!(matches!(outcome, Ok(Some(_))), "{outcome:?}"),
                    }
                }
            })
        });
        let intruder = world.spawn(clients[2], async move |fs| {
            let mut refused = 0;
            for round in 0..60 {
                let (inside, outside) = (format!("d/a/b/f{}", round % 4), format!("out{}", round % 4));
                let outcome = match (round + seed) % 15 {
                    0..4 => fs.rename(&inside, &outside).await,
                    4..9 => fs.rename(&outside, &inside).await,
                    9..12 => fs.chmod(&inside, 0o600).await,
                    _ => fs.put(&inside, "more").await,
                };
                refused += u32::from(outcome == SEALED);
                fs.sleep(millis(2)).await;
            }
            refused
        });
        world.run_for(millis(2 * seed));
        if seed % 4 == 0 {
            restart_servers(&mut world);
        } else {
            world.isolate(clients[seed as usize % 3]);
            world.run_for(secs(4));
            readmit(&mut world, clients[seed as usize % 3]);
        }
        sealers.into_iter().for_each(|sealer| world.join(sealer));
        refusals += world.join(intruder);
        let last = world.add_client();
        must(&mut world, last, async |fs| {
            for name in fs.ls("d/a/b").await? {
                assert_eq!(fs.chmod(&format!("d/a/b/{name}"), 0).await, SEALED);
            }
            assert_eq!(fs.touch("d/a/b/last").await.map(drop), SEALED);
            let names = fs.list(Ino::ROOT).await?.into_iter().map(|(place, _)| place.name.to_string());
            for name in names.filter(|it| it.starts_with("out")) {
                fs.chmod(&name, 0o644).await?;
            }
            Ok(())
        });
        world.audit();
    }
    assert!(refusals > 100, "{refusals}");
}

/// Leaves `path` as a job with `--keep` does.
async fn keep(fs: &Fs, path: &str, token: u64) -> FsResult<Ino> {
    let (dir, place) = (fs.stat(path).await?.ino, fs.locate(path).await?);
    let expiry = Expiry::new(place, secs(1), 1000);
    let claim = op::Claim { dir, token: token << 32, label: "job".into(), expiry: Some(expiry.into()) };
    assert_eq!(fs.call(claim).await?, None);
    fs.call(op::Unclaim {}).await.and(Ok(dir))
}

async fn is_kept_for_a_time(fs: &Fs, dir: Ino) -> FsResult<bool> {
    Ok(fs.call(op::ExpiryOf { dir }).await?.is_some())
}

#[test]
fn a_kept_tree_is_spared_when_a_job_or_a_seal_begins_above_or_below_it_or_it_is_moved() {
    for how in ["job below", "job above", "seal below", "seal above", "seal", "move", "job beside"] {
        let (mut world, job, user) = cluster();
        let dir = must(&mut world, job, async |fs| {
            fs.mkdir("d/kept").await.and(fs.mkdir("d/kept/sub").await).and(fs.mkdir("d/beside").await)?;
            keep(&fs, "d/kept", 1).await
        });
        let expiry = must(&mut world, user, async move |fs| fs.call(op::ExpiryOf { dir }).await).unwrap();
        assert_eq!((expiry.keep, expiry.due, &expiry.place.name), (secs(1), None, &place(dir, "kept").name));
        must(&mut world, user, async move |fs| match how {
            "job below" => keep(&fs, "d/kept/sub", 2).await.map(drop),
            "job above" => keep(&fs, "d", 2).await.map(drop),
            "job beside" => keep(&fs, "d/beside", 2).await.map(drop),
            "seal below" => seal(&fs, "d/kept/sub", 2).await.map(|it| assert_eq!(it, None)),
            "seal above" => seal(&fs, "d", 2).await.map(|it| assert_eq!(it, None)),
            "seal" => seal(&fs, "d/kept", 2).await.map(|it| assert_eq!(it, None)),
            _ => fs.rename("d/kept", "moved").await,
        });
        let (server, expires) = (world.add_client(), how == "job beside");
        assert_eq!(
            must(&mut world, server, async move |fs| is_kept_for_a_time(&fs, dir).await),
            expires,
            "{how}"
        );
        let strikes = [0, 2].map(|seconds| {
            let call = op::Expire { dir, clock: [1; 8], now: Timestamp(seconds * 1_000_000_000) };
            must(&mut world, server, async move |fs| fs.call(call).await).is_some()
        });
        assert_eq!(strikes, [false, expires], "{how}");
        world.audit();
    }
}

/// Its name is longer than the one that it gets, so only the mark adds to the shard.
#[test]
fn a_full_shard_refuses_a_doom_and_evicts_nobody() {
    const TOP: &str = "x86_64-unknown-linux-gnu-gcc-14.2.0-toolchain";
    let (mut world, sealer, _) = cluster();
    must(&mut world, sealer, async |fs| fs.rename("d", TOP).await);
    assert_eq!(try_seal(&mut world, sealer, TOP), None);
    world.set_headroom(Headroom { room_bytes: 0, reserve_bytes: 1 << 20, ..Headroom::UNLIMITED });
    world.run_for(secs(2));
    let late = world.add_client();
    assert_eq!(world.run(late, async |fs| doom(&fs, TOP).await), Err(FsError::NoSpace));
    world.set_headroom(Headroom::UNLIMITED);
    world.run_for(secs(2));
    assert!(must(&mut world, late, async |fs| doom(&fs, TOP).await).is_some());
    assert_eq!(evictions(&mut world), 0);
    world.audit();
}

/// Only removals can make room there.
#[test]
#[should_panic(expected = "known issue: a full shard keeps its sealed trees")]
fn the_removal_of_a_sealed_tree_can_begin_on_a_full_shard() {
    let (mut world, sealer, _) = cluster();
    must(&mut world, sealer, async |fs| fs.touch("plain").await);
    assert_eq!(try_seal(&mut world, sealer, "d"), None);
    world.set_headroom(Headroom { room_bytes: 0, reserve_bytes: 1 << 20, ..Headroom::UNLIMITED });
    world.run_for(secs(2));
    let late = world.add_client();
    must(&mut world, late, async |fs| fs.unlink("plain").await);
    let outcome = world.run(late, async |fs| doom(&fs, "d").await);
    assert_ne!(outcome, Err(FsError::NoSpace), "known issue: a full shard keeps its sealed trees");
    assert!(outcome.unwrap().is_some());
}

/// The top is on the first shard, the directory in it on the second, and one file in that on the first again.
#[test]
fn a_seal_that_is_cut_short_stamps_nothing_that_can_leave_its_tree() {
    let mut departures = 0;
    for delay in (0..80).map(|step| Duration::from_micros(250) * step) {
        let (mut world, sealer, other) = cluster_with(sharded(2), |_| ());
        let middle = remote_dir(&mut world, (sealer, other));
        must(&mut world, sealer, async move |fs| {
            fs.rename(&middle, "d/middle").await.and(fs.mkdir("d/middle/sub").await)?;
            fs.touch("file").await.and(fs.rename("file", "d/middle/sub/file").await).and(fs.syncfs().await)
        });
        world.spawn(sealer, async |fs| seal(&fs, "d", 1).await);
        world.run_for(delay);
        let leaders = [0, 1].map(|shard| world.leader(ShardId(shard)).unwrap());
        assert_ne!(leaders[0], leaders[1]);
        world.cut(sealer, leaders[1]);
        world.run_for(millis(50));
        world.crash_client(sealer);
        if world.run(other, async |fs| fs.rename("d/middle/sub", "out").await).is_ok() {
            assert_eq!(try_seal(&mut world, other, "d"), None);
            must(&mut world, other, async |fs| fs.chmod("out/file", 0o600).await);
            departures += 1;
        }
    }
    assert!(departures > 0);
}
