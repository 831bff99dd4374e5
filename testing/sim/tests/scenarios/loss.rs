//! What a loss damages, and what ends it.

use deputy_client::Call;

use super::*;

async fn put_and_fsync(fs: &Fs, path: &str) -> FsResult<()> {
    let file = fs.create(fs.locate(path).await?, false).await?;
    fs.append(file, "done").await.and(fs.fsync(file).await).and(fs.close(file).await)
}

/// Has `holder` evicted with `work` unsaved, and lets it find that out without a sync.
fn lose_unawares(
    world: &mut World,
    clients: (ClientId, ClientId),
    work: impl AsyncFnOnce(Fs) -> FsResult<()> + 'static,
) {
    lose(world, clients, work);
    ls(world, clients.0, "d");
}

#[test]
fn damage_deep_in_a_tree_can_be_neither_marked_done_nor_published() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| {
        fs.mkdir("d/sub").await.and(fs.mkdir("other").await)?;
        fs.put("d/sub/kept", "kept").await.and(fs.syncfs().await)
    });
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/sub/x", "x").await);
    must(&mut world, a, async |fs| {
        for path in ["d/sub/DONE", "d/DONE", "d/old"] {
            assert_eq!(put_and_fsync(&fs, path).await, LOST, "{path}");
        }
        let old = fs.open(fs.stat("d/old").await?.ino).await?;
        assert_eq!((fs.fsync(old).await, fs.fsync_dir("d").await), (LOST, LOST));
        for from in ["d", "d/sub", "d/sub/kept"] {
            assert_eq!(fs.rename(from, "other/published").await, LOST, "{from}");
        }
        assert_eq!(fs.link("d/old", "d/DONE").await, LOST);
        fs.close(old).await.and(put_and_fsync(&fs, "other/innocent").await)?;
        fs.mkdir("next").await.and(put_and_fsync(&fs, "next/innocent").await)
    });
    world.audit();
}

#[test]
fn a_lost_directory_that_is_merely_absent_ends_nothing() {
    let (mut world, a, b) = cluster();
    lose_unawares(&mut world, (a, b), async |fs| fs.mkdir("d/p").await.and(fs.put("d/p/part", "1").await));
    must(&mut world, a, async |fs| {
        assert_eq!(
            (fs.syncfs().await, fs.mkdir("d/p").await.map(drop), fs.syncfs().await),
            (LOST, LOST, LOST)
        );
        fs.accept_loss().await.and(fs.mkdir("d/p").await).and(fs.syncfs().await)
    });
    world.audit();
}

#[test]
fn the_damage_can_be_removed_only_once_a_sync_has_reported_it() {
    let (mut world, a, b) = cluster();
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/part", "1").await);
    must(&mut world, a, async |fs| {
        assert_eq!((fs.unlink("d/old").await, fs.unlink("d/old").await), (LOST, LOST));
        assert_eq!(fs.fsync_dir("d").await, LOST);
        fs.unlink("d/old").await.and(fs.rmdir("d").await).and(fs.syncfs().await)
    });
    world.audit();
}

#[test]
fn a_file_beside_or_above_the_damage_cannot_be_changed_until_the_loss_is_accepted() {
    let (mut world, a, b) = cluster();
    let files = must(&mut world, a, async |fs| {
        fs.mkdir("d/sub").await?;
        let above = fs.create(fs.locate("d/state").await?, true).await?;
        let beside = fs.create(fs.locate("d/sub/state").await?, true).await?;
        fs.syncfs().await.and(Ok([above, beside]))
    });
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/sub/x", "x").await);
    must(&mut world, a, async move |fs| {
        assert_eq!((fs.unlink("d/state").await, fs.syncfs().await), (LOST, LOST));
        for file in files {
            assert_eq!(fs.append(file, "done").await, LOST);
        }
        fs.accept_loss().await.and(fs.append(files[0], "done").await)
    });
    world.audit();
}

#[test]
fn where_others_write_too_only_the_lost_names_are_refused_once_a_sync_has_failed() {
    let (mut world, a, b) = cluster();
    for (client, name) in [(b, "d/1"), (a, "d/2"), (b, "d/3"), (a, "d/4"), (b, "d/5"), (a, "d/mine")] {
        must(&mut world, client, async move |fs| fs.touch(name).await.and(fs.syncfs().await));
    }
    lose_unawares(&mut world, (a, b), async |fs| fs.unlink("d/mine").await);
    must(&mut world, a, async |fs| {
        assert_eq!((put_and_fsync(&fs, "d/DONE").await, put_and_fsync(&fs, "d/DONE").await), (LOST, LOST));
        assert_eq!((fs.unlink("d/4").await, fs.rename("d/4", "d/DONE").await), (LOST, LOST));
        assert_eq!((fs.fsync_dir("d").await, fs.syncfs().await), (LOST, LOST));
        assert_eq!(fs.rename("d/4", "d/mine").await, LOST);
        put_and_fsync(&fs, "d/innocent").await
    });
    world.audit();
}

#[test]
fn one_who_changes_nothing_does_not_make_a_directory_shared() {
    let (mut world, a, b) = cluster();
    for name in ["d/x", "d/y", "d/z", "d/4"] {
        // This splits the directory.
        assert_eq!(world.run(b, async |fs| fs.unlink("d/absent").await), Err(FsError::NotFound));
        must(&mut world, a, async move |fs| fs.touch(name).await.and(fs.syncfs().await));
    }
    lose_unawares(&mut world, (a, b), async |fs| fs.unlink("d/4").await);
    assert_eq!(world.run(a, async |fs| put_and_fsync(&fs, "d/DONE").await), LOST);
    world.audit();
}

#[test]
fn accepting_takes_no_loss_that_came_after_what_was_shown() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| fs.mkdir("e").await.and(fs.syncfs().await));
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/first", "1").await);
    let shown = must(&mut world, a, async |fs| fs.touch("e/f").await.and(fs.losses().await));
    assert_eq!(shown.described[0].paths, ["/d/first"]);
    world.isolate(a);
    assert_eq!(ls(&mut world, b, "e"), [""; 0]);
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    assert_eq!(
        world.run(a, async move |fs| fs.call(Call::AcceptLoss { seen: shown.latest }).await.map(drop)),
        LOST
    );
    assert_eq!(syncfs(&mut world, a), LOST);
    world.audit();
}

#[test]
fn a_file_that_was_moved_while_open_shares_the_fate_of_its_new_directory() {
    let (mut world, a, b) = cluster();
    let status = must(&mut world, a, async |fs| {
        fs.mkdir("e").await?;
        let status = fs.create(fs.locate("e/status").await?, true).await?;
        fs.rename("e/status", "d/status").await.and(fs.syncfs().await).and(Ok(status))
    });
    lose_unawares(&mut world, (a, b), async |fs| fs.put("d/part", "1").await);
    assert_eq!(
        world.run(a, async move |fs| fs.append(status, "done").await.and(fs.fsync(status).await)),
        LOST
    );
}

#[test]
fn damage_is_traced_upwards_after_more_directories_than_are_remembered() {
    let (mut world, a, b) = cluster_with(Settings::default(), |config| config.cache_items = 100);
    let deep = must(&mut world, a, async |fs| fs.mkdir("d/x").await.and(fs.mkdir("d/x/deep").await));
    let held = must(&mut world, a, async move |fs| {
        fs.mkdir("other").await?;
        for number in 0..17_000 {
            let name = format!("other/{number}");
            fs.mkdir(&name).await.and(fs.rmdir(&name).await)?;
        }
        fs.create(deputy_sim::place(deep, "f"), true).await
    });
    assert_eq!(syncfs(&mut world, a), Ok(()));
    must(&mut world, a, async move |fs| fs.append(held, "1").await);
    world.isolate(a);
    assert_eq!(must(&mut world, b, async |fs| fs.cat("d/x/deep/f").await), "");
    readmit(&mut world, a);
    assert_eq!(syncfs(&mut world, a), LOST);
    assert_eq!(world.run(a, async |fs| put_and_fsync(&fs, "d/DONE").await), LOST);
}
