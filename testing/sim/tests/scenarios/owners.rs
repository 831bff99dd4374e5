//! Permission is decided against the state that a call is applied to. The oracle has its own rules for that.

use std::sync::Arc;

use deputy_client::{Caller, Credentials, Gate, NewInode, SetAttr, SetTime, Standing, Victim, XattrChange};
use deputy_proto::{Ino, OpenMode, Timestamp, Xattrs};
use deputy_sim::place;
use fastrand::Rng;

use super::*;

pub(super) fn user(uid: u32, groups: &[u32]) -> Caller {
    let credentials = Credentials { groups: Some(groups.into()), ..Credentials::default() };
    Caller {
        uid,
        gid: uid,
        reads: true,
        standing: Standing::Known(Arc::new(credentials)),
        ..Caller::default()
    }
}

fn set(ino: Ino, set: SetAttr) -> Call {
    Call::SetAttr { ino, handle: None, set }
}

fn give(ino: Ino, id: u32, perm: u16) -> Call {
    set(ino, SetAttr { uid: Some(id), gid: Some(id), perm: Some(perm), ..SetAttr::default() })
}

/// The directories `d` and `d/e`, and the file `d/old`. User 1 has `d/made` and `d/new` beside them.
fn inodes(world: &mut World, client: ClientId) -> [Ino; 3] {
    must(world, client, async |fs| {
        for ino in [fs.mkdir("d/made").await?, fs.touch("d/new").await?] {
            fs.call(give(ino, 1, 0o700)).await?;
        }
        let inodes = [fs.stat("d").await?.ino, fs.mkdir("d/e").await?, fs.stat("d/old").await?.ino];
        fs.syncfs().await.and(Ok(inodes))
    })
}

/// Everything that takes some permission on one of them.
fn calls([dir, sub, file]: [Ino; 3]) -> Vec<Call> {
    let (none, now) = (SetAttr::default(), Some(SetTime::Now));
    let xattr = |ino, name: &'static [u8], value| {
        let change = XattrChange { name: name.into(), value, must_exist: None, drops_setgid: false };
        Call::ChangeXattr { ino, change }
    };
    let rename = |from, to| Call::Rename { from, to, victim: Victim::Any };
    let create = |name| Call::Create {
        place: place(dir, name),
        perm: 0o666,
        exclusive: false,
        truncate: true,
        mode: OpenMode::WRITE,
    };
    vec![
        set(file, SetAttr { perm: Some(0o777), ..none }),
        set(file, SetAttr { uid: Some(1), ..none }),
        set(file, SetAttr { gid: Some(2), ..none }),
        set(file, SetAttr { size: Some(1), ..none }),
        set(file, SetAttr { atime: now, mtime: now, ..none }),
        set(file, SetAttr { mtime: Some(SetTime::At(Timestamp(1))), ..none }),
        xattr(file, b"user.a", Some("a".into())),
        xattr(dir, Xattrs::DEFAULT_ACL, None),
        Call::GetXattrs { ino: file },
        Call::Open { ino: file, mode: OpenMode::READ },
        Call::Open { ino: file, mode: OpenMode::WRITE },
        Call::Lookup { place: place(dir, "old") },
        create("other"),
        create("old"),
        Call::Make { place: place(dir, "more"), perm: 0o777, inode: NewInode::Dir },
        Call::Link { ino: file, place: place(sub, "link") },
        Call::Unlink { place: place(dir, "new") },
        Call::Unlink { place: place(dir, "old") },
        Call::Rmdir { place: place(dir, "e"), victim: Victim::Any },
        rename(place(dir, "old"), place(dir, "new")),
        rename(place(dir, "old"), place(sub, "moved")),
        rename(place(dir, "made"), place(sub, "made")),
    ]
}

#[test]
fn a_call_that_waits_for_its_right_is_refused_if_its_inodes_are_taken_away_meanwhile() {
    for index in 0..calls([Ino::ROOT; 3]).len() {
        for is_taken in [false, true] {
            let (mut world, a, b) = cluster();
            let inodes = inodes(&mut world, a);
            let give_all = async move |fs: Fs, id| {
                for ino in inodes {
                    fs.call(give(ino, id, 0o700)).await?;
                }
                Ok(())
            };
            must(&mut world, a, async move |fs| give_all(fs, 1).await);
            let call = calls(inodes).swap_remove(index);
            let said = format!("{call:?}");
            let waiting = world.spawn_for(b, user(1, &[2]), async move |fs| fs.call(call).await.map(drop));
            if is_taken {
                must(&mut world, a, async move |fs| give_all(fs, 0).await);
            }
            let outcome = world.join(waiting);
            let is_refused = matches!(outcome, Err(FsError::Denied | FsError::NotPermitted));
            assert!(if is_taken { is_refused } else { outcome.is_ok() }, "{said}: {outcome:?}");
        }
    }
}

#[test]
fn users_on_two_mounts_race_with_changes_of_owners_and_modes() {
    for seed in 0..100 {
        let (mut world, a, b) = cluster();
        let inodes = inodes(&mut world, a);
        let pause = |rng: &mut Rng| Duration::from_micros(rng.u64(..3000));
        let mut rng = Rng::with_seed(seed);
        let mut tasks = Vec::new();
        for (client, caller) in [(a, user(1, &[])), (b, user(1, &[2])), (b, user(2, &[]))] {
            let (mut rng, calls) = (rng.fork(), calls(inodes));
            tasks.push(world.spawn_for(client, caller, async move |fs| {
                for _ in 0..40 {
                    let _ = fs.call(rng.choice(&calls).unwrap().clone()).await;
                    fs.sleep(pause(&mut rng)).await;
                }
            }));
        }
        tasks.push(world.spawn(a, async move |fs| {
            for _ in 0..40 {
                let perm = rng.choice([0o1777, 0o1777, 0o777, 0o770, 0o755, 0o700, 0o606, 0o070]).unwrap();
                let _ = fs.call(give(rng.choice(inodes).unwrap(), rng.u32(..3), perm)).await;
                fs.sleep(pause(&mut rng)).await;
            }
        }));
        tasks.into_iter().for_each(|task| world.join(task));
        world.audit();
    }
}

#[test]
fn the_verdict_of_the_kernel_holds_only_while_what_it_went_by_stands() {
    for (id, perm, stands) in [(3, 0o700, true), (4, 0o700, false), (3, 0o600, false)] {
        let (mut world, a, b) = cluster();
        let [dir, ..] = inodes(&mut world, a);
        let told =
            must(&mut world, a, async move |fs| fs.call(give(dir, 3, 0o700)).await.and(fs.stat("d").await));
        must(&mut world, a, async move |fs| fs.call(give(dir, id, perm)).await);
        let passed = Some(Gate::new(&told.attr, told.acl));
        // The capability is of no use here, but the oracle lets a caller with any pass.
        let credentials = Credentials { passed, capabilities: stands.into(), ..Credentials::default() };
        let caller = Caller { standing: Standing::Known(Arc::new(credentials)), ..user(1, &[]) };
        let lookup = Call::Lookup { place: place(dir, "old") };
        let lookup = world.spawn_for(b, caller, async move |fs| fs.call(lookup).await.map(drop));
        assert_eq!(world.join(lookup), if stands { Ok(()) } else { Err(FsError::Denied) });
    }
}

/// As those of whoever has mounted an overlay are. The kernel has checked while the directory was the caller's, or another group's, or as it is.
#[test]
fn a_caller_whose_groups_are_unknown_gains_nothing_by_a_race() {
    for (id, stands) in [(1, false), (3, false), (0, true)] {
        let (mut world, a, b) = cluster();
        let [dir, ..] = inodes(&mut world, a);
        let told =
            must(&mut world, a, async move |fs| fs.call(give(dir, id, 0o770)).await.and(fs.stat("d").await));
        must(&mut world, a, async move |fs| fs.call(give(dir, 0, 0o770)).await);
        let checked = vec![Gate::new(&told.attr, told.acl)];
        // The capability is of no use here, but the oracle lets a caller with any pass.
        let credentials =
            Credentials { groups: None, capabilities: stands.into(), checked, ..Credentials::default() };
        let caller = Caller { standing: Standing::Known(Arc::new(credentials)), ..user(1, &[]) };
        let late =
            world.spawn_for(b, caller, async move |fs| fs.make(place(dir, "late"), NewInode::File).await);
        assert_eq!(world.join(late).map(drop), if stands { Ok(()) } else { Err(FsError::Denied) });
    }
}
