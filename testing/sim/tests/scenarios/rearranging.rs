//! Honest moves of directories that look like a liar's. Every world fails if a shard evicts anybody for overstepping.

use deputy_client::{NewInode, Victim};
use deputy_proto::{Ino, Kind, Note, OpenMode};
use deputy_sim::{millis, place};

use super::*;

/// By inode, as through a descriptor, so that no ancestor is looked up.
async fn mv(fs: &Fs, (from, old): (Ino, &str), (to, new): (Ino, &str)) -> FsResult<()> {
    fs.call(Call::Rename { from: place(from, old), to: place(to, new), victim: Victim::Any }).await.map(drop)
}

/// Makes a directory in the root, with the directories at these `paths` below it, all on `shard`. Returns it and them.
fn tree_on<const N: usize>(
    world: &mut World,
    (user, maker): (ClientId, ClientId),
    shard: u16,
    paths: [&'static str; N],
) -> (Ino, [Ino; N]) {
    let top = dir_on(world, (user, maker), ShardId(shard), &format!("top{shard}-"));
    must(world, user, async move |fs| {
        let mut made = Vec::new();
        for path in paths {
            made.push(fs.mkdir(&format!("{top}/{path}")).await?);
            assert_eq!(fs.touch(&format!("{top}/{path}/f")).await?.origin(), ShardId(shard));
        }
        fs.syncfs().await.and(Ok((fs.stat(&top).await?.ino, made.try_into().unwrap())))
    })
}

#[test]
fn two_mounts_each_turn_a_parent_and_child_round_while_they_move_directories_below_the_others() {
    for head_start in every_moment().step_by(6) {
        let (mut world, a, b) = cluster_with(sharded(4), |_| ());
        let root = must(&mut world, a, async |fs| fs.stat("d").await).ino;
        let (far, []) = tree_on(&mut world, (a, b), 3, []);
        let paths = ["pair", "pair/a", "pair/a/b", "in", "in/done", "left", "left/job", "right"];
        let trees = [1, 2].map(|shard| tree_on(&mut world, (a, b), shard, paths));
        must(&mut world, a, async move |fs| {
            for (k, (top, _)) in trees.into_iter().enumerate() {
                for (name, to) in [("pair", root), ("left", root), ("right", far), ("in", trees[1 - k].1[2])]
                {
                    mv(&fs, (top, name), (to, &format!("{name}{k}"))).await?;
                }
            }
            fs.syncfs().await
        });
        for round in 0..10 {
            let movers = [(a, trees[0].1), (b, trees[1].1)].map(|(mover, dirs)| {
                let [pair, first, second, inner, done, left, _, right] = dirs;
                let mut turn = [(first, "a", left), (second, "b", right)];
                turn.rotate_left(round % 2);
                let [(upper, up, from), (lower, down, to)] = turn;
                world.run_for(head_start);
                world.spawn(mover, async move |fs| {
                    mv(&fs, (upper, down), (pair, down)).await?;
                    mv(&fs, (pair, up), (lower, up)).await?;
                    let name = format!("x{round}");
                    fs.make(place(inner, &name), NewInode::Dir).await?;
                    mv(&fs, (inner, &name), (done, &name)).await?;
                    mv(&fs, (from, "job"), (to, "job")).await.and(fs.syncfs().await)
                })
            });
            assert!(world.run_until(secs(5), |_| movers.iter().all(|it| it.is_done())), "their syncs hang");
            movers.into_iter().for_each(|mover| world.join(mover).unwrap());
        }
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

#[test]
fn a_move_behind_an_upload_is_no_cycle_though_another_mount_has_since_swapped_its_ends() {
    for (here, there) in [(1, 2), (2, 1)] {
        let (mut world, a, b) = cluster_with(sharded(4), |_| ());
        let paths = ["p", "p/x", "p/x/r", "p/x/r/q", "s", "s/a", "s/a/to", "z"];
        let (_, [p, x, r, q, s, _, to, z]) = tree_on(&mut world, (b, a), here, paths);
        let (other, []) = tree_on(&mut world, (b, a), there, []);
        world.script_store([secs(1); 20]);
        must(&mut world, a, async move |fs| {
            let file = fs.open(fs.make(place(x, "result"), NewInode::File).await?).await?;
            fs.append(file, vec![1; 3000]).await.and(fs.close(file).await)?;
            mv(&fs, (p, "x"), (to, "x")).await
        });
        // While their first transaction waits, the other moves gather in a second.
        world.set_notes_lost(true);
        let theirs = world.spawn(b, async move |fs| {
            mv(&fs, (z, "f"), (other, "g")).await?;
            fs.sleep(millis(150)).await;
            mv(&fs, (s, "f"), (other, "h")).await?;
            mv(&fs, (r, "q"), (z, "q")).await?;
            mv(&fs, (s, "a"), (q, "a")).await?;
            for number in 0..40 {
                fs.make(place(other, format!("out{number}")), NewInode::File).await?;
            }
            fs.syncfs().await
        });
        let ours = world.spawn(a, async |fs| fs.syncfs().await);
        world.run_for(millis(200));
        // That is still prepared when the upload ends.
        let first = std::cell::OnceCell::new();
        world.lose_notes(
            move |note| matches!(note, Note::Decided { txn, .. } if first.get_or_init(|| *txn) != txn),
        );
        world.run_for(millis(1300));
        assert!(world.shard(ShardId(here)).leftovers().prepared > 0);
        world.heal();
        assert_eq!((world.join(ours), world.join(theirs), evictions(&mut world)), (Ok(()), Ok(()), 0));
        world.audit();
    }
}

#[test]
fn directories_can_be_moved_in_one_whose_relocation_died_at_any_step() {
    let mut relocations = 0;
    for (number, moment) in every_moment().step_by(2).flat_map(|it| (0..3).map(move |number| (number, it))) {
        let (mut world, heir, doomed) = cluster_with(sharded(2), |_| ());
        // That fetches inode numbers of the other shard.
        remote_dir(&mut world, (doomed, heir));
        let job = must(&mut world, heir, async move |fs| {
            fs.mkdir("staging").await.and(touch_many(&fs, "pad", number).await)?;
            let job = fs.mkdir("staging/job").await?;
            fs.syncfs().await.and(Ok(job))
        });
        let first = must(&mut world, doomed, async |fs| fs.touch("staging/job/first").await);
        relocations += usize::from(first.origin() != job.origin());
        world.run_for(moment / 4);
        world.crash_client(doomed);
        must(&mut world, heir, async |fs| {
            fs.mkdir("staging/job/a").await.and(fs.mkdir("staging/job/b").await)?;
            fs.rename("staging/job", "job").await.and(fs.rmdir("staging").await).and(fs.syncfs().await)
        });
        // Its shard forgets `staging`.
        world.run_for(secs(25));
        let mover = world.spawn(heir, async |fs| fs.rename("job/a", "job/b/a").await.and(fs.syncfs().await));
        assert!(world.run_until(secs(5), |_| mover.is_done()), "the sync hangs");
        assert_eq!(world.join(mover), Ok(()));
        world.audit();
    }
    assert!(relocations > 0);
}

#[test]
fn a_silent_reader_keeps_its_session_though_its_fifo_goes_to_another_shard_and_is_replaced_there() {
    for silence in [3, 8, 30].map(secs) {
        let (mut world, a, reader) = cluster_with(sharded(2), |_| ());
        let remote = remote_dir(&mut world, (a, reader));
        let fifo = must(&mut world, a, async |fs| {
            fs.make(place(fs.stat("d").await?.ino, "fifo"), NewInode::Special { kind: Kind::Fifo, device: 0 })
                .await
        });
        let reader = world.add_client();
        let (handle, _) = must(&mut world, reader, async |fs| {
            fs.open_in(OpenMode::READ, fs.stat("d/fifo").await?.ino).await
        });
        world.pause(reader);
        must(&mut world, a, async move |fs| {
            let moved = format!("{remote}/fifo");
            fs.rename("d/fifo", &moved).await.and(fs.syncfs().await)?;
            fs.rename(&format!("{remote}/f"), &moved).await.and(fs.syncfs().await)
        });
        world.run_for(silence);
        world.resume(reader);
        must(&mut world, reader, async move |fs| {
            assert_eq!(fs.call(deputy_client::op::GetAttr { ino: fifo }).await?.attr.nlink, 0);
            fs.close(handle).await.and(fs.syncfs().await)
        });
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}
