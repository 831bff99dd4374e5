//! Traps 1 to 7: operations that overtake each other, or wait for themselves.

use deputy_client::{Call, NewInode, SetAttr};
use deputy_sim::millis;

use super::*;

#[test]
fn trap_01_a_reused_name_survives_its_earlier_unlink() {
    for how in ["create", "mkdir", "link", "symlink", "rename"] {
        let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_records = 1);
        pause_servers(&mut world);
        let new = must(&mut world, a, async move |fs| {
            fs.put("d/other", "other").await?;
            fs.unlink("d/old").await?;
            match how {
                "create" => fs.put("d/old", "new").await?,
                "mkdir" => drop(fs.mkdir("d/old").await?),
                "link" => fs.link("d/other", "d/old").await?,
                "symlink" => drop(fs.make(fs.locate("d/old").await?, NewInode::Symlink("x".into())).await?),
                _ => fs.rename("d/other", "d/old").await?,
            }
            fs.stat("d/old").await
        });
        world.heal();
        assert_eq!(must(&mut world, b, async |fs| fs.stat("d/old").await).ino, new.ino, "{how}");
        world.audit();
    }
}

#[test]
fn trap_02_an_update_follows_its_create_live_and_in_replay() {
    for is_replayed in [false, true] {
        let (mut world, a, b) = cluster_with(Settings::default(), |config| config.batch_records = 1);
        pause_servers(&mut world);
        must(&mut world, a, async |fs| {
            let ino = fs.touch("d/f").await?;
            fs.touch("d/between").await?;
            let set = SetAttr { size: Some(7), perm: Some(0o600), ..SetAttr::default() };
            fs.call(Call::SetAttr { ino, handle: None, set }).await
        });
        if is_replayed {
            restart_servers(&mut world);
        }
        world.heal();
        let attr = must(&mut world, b, async |fs| fs.stat("d/f").await).attr;
        assert_eq!((attr.size, attr.perm), (7, 0o600));
        world.audit();
    }
}

#[test]
fn trap_03_syncfs_sleeps_on_an_unanswered_create_and_then_ends() {
    let (mut world, a, _) = cluster();
    pause_servers(&mut world);
    let sync = world.spawn(a, async |fs| fs.put("d/f", "dirty").await.and(fs.syncfs().await));
    world.run_for(secs(20));
    assert!(!sync.is_done());
    world.heal();
    assert_eq!(world.join(sync), Ok(()));
    world.audit();
}

#[test]
fn trap_04_rmdir_counts_pending_unlinks_and_creates() {
    let (mut world, a, _) = cluster();
    pause_servers(&mut world);
    must(&mut world, a, async |fs| {
        fs.unlink("d/old").await?;
        fs.touch("d/pending").await?;
        assert_eq!(fs.rmdir("d").await, Err(FsError::NotEmpty));
        fs.unlink("d/pending").await?;
        fs.rmdir("d").await
    });
    world.audit();
}

#[test]
fn trap_05_an_unlink_lowers_the_link_count_once() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| {
        fs.link("d/old", "d/two").await?;
        fs.link("d/old", "d/three").await?;
        fs.unlink("d/three").await?;
        fs.syncfs().await
    });
    for client in [a, b] {
        assert_eq!(must(&mut world, client, async |fs| fs.stat("d/old").await).attr.nlink, 2);
    }
    world.audit();
}

#[test]
fn trap_06_an_acknowledged_create_is_never_refused() {
    let (mut world, a, b) = cluster();
    world.isolate(a);
    must(&mut world, a, async |fs| touch_many(&fs, "d/f", 10).await);
    let chmod = world.spawn(b, async |fs| fs.chmod("d", 0).await);
    world.run_for(secs(1));
    assert!(!chmod.is_done());
    world.heal();
    assert_eq!(world.join(chmod), Ok(()));
    assert_eq!((syncfs(&mut world, a), ls(&mut world, b, "d").len()), (Ok(()), 11));
    world.audit();
}

#[test]
fn trap_07_holders_that_need_each_others_rights_do_not_wait_for_ever() {
    for (shards, head_start) in every_moment().step_by(4).flat_map(|moment| [(1, moment), (4, moment)]) {
        let (mut world, a, b) = cluster_with(sharded(shards), |_| ());
        must(&mut world, b, async |fs| fs.mkdir("e").await.and(fs.touch("e/old").await));
        must(&mut world, a, async |fs| fs.touch("d/pending").await);
        let began = world.now();
        let there = world.spawn(a, async |fs| fs.rename("d/old", "e/new").await);
        world.run_for(head_start);
        let back = world.spawn(b, async |fs| fs.rename("e/old", "d/new").await);
        assert_eq!((world.join(there), world.join(back)), (Ok(()), Ok(())));
        assert!(world.now() - began < millis(500));
        world.audit();
    }
}
