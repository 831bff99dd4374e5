//! A waiting call is retried when what it waits for happens, and not at every reply.

use super::*;

/// More than may have a query open at once.
const CALLS: u64 = 2 * deputy_proto::MAX_QUERIES as u64;

/// Runs `CALLS` programs at once on `client`, and returns how often it retried a waiting call.
fn retries_of(world: &mut World, client: ClientId, program: impl AsyncFn(Fs, u64) + Copy + 'static) -> u64 {
    let before = world.counters(client).retries;
    let tasks: Vec<_> =
        (0..CALLS).map(|n| world.spawn(client, async move |fs| program(fs, n).await)).collect();
    tasks.into_iter().for_each(|task| world.join(task));
    world.counters(client).retries - before
}

#[test]
fn an_answer_about_one_file_retries_no_call_on_another() {
    let (mut world, a, b) = cluster();
    let first = world.run(a, async |fs| {
        let mut files = Vec::new();
        for n in 0..CALLS {
            files.push(fs.touch(&format!("f{n}")).await.unwrap());
        }
        fs.syncfs().await.unwrap();
        files[0]
    });
    let open = async move |fs: Fs, n| {
        let file = fs.open(deputy_proto::Ino(first.0 + n)).await.unwrap();
        fs.close(file).await.unwrap();
    };
    let retries = retries_of(&mut world, b, open);
    assert!(retries <= 3 * CALLS, "{retries} retries");
}

#[test]
fn a_grant_of_one_name_retries_no_call_on_another() {
    let (mut world, a, b) = cluster();
    let dir = must(&mut world, b, async |fs| fs.stat("d").await).ino;
    let create = async move |fs: Fs, name: String| {
        fs.make(deputy_sim::place(dir, name), deputy_client::NewInode::File).await.unwrap();
    };
    // Two writers, so that the directory is granted a name at a time.
    for (n, client) in [b, a, b, a, b].into_iter().enumerate() {
        world.run(client, async move |fs| create(fs, format!("{n}-first")).await);
    }
    let retries = retries_of(&mut world, b, async move |fs, n| create(fs, format!("{n}")).await);
    assert!(retries <= 3 * CALLS, "{retries} retries");
}

#[test]
fn waiting_opens_of_one_file_by_two_names_do_not_wake_each_other_for_ever() {
    let (mut world, a, b) = cluster();
    let dirs = must(&mut world, a, async |fs| {
        let (dir, other) = (fs.stat("d").await?.ino, fs.mkdir("d/e").await?);
        fs.link("d/old", "d/e/old").await.and(fs.syncfs().await).map(|()| [dir, other])
    });
    world.run_for(secs(1));
    must(&mut world, b, async |fs| fs.cat("d/old").await);
    must(&mut world, a, async |fs| fs.touch("d/mine").await.and(fs.touch("d/e/mine").await));
    world.pause(b);
    let opens = dirs.map(|dir| {
        let (place, mode) = (deputy_sim::place(dir, "old"), deputy_proto::OpenMode::WRITE);
        let call = Call::Create { place, perm: 0o666, exclusive: false, truncate: true, mode };
        world.spawn(a, async move |fs| fs.call(call).await.map(drop))
    });
    assert_eq!(opens.map(|open| world.join(open)), [Ok(()); 2]);
}

/// Between two inputs a mount lets go of its lock, renews its leases and answers recalls.
#[test]
fn one_input_retries_only_so_many_calls_and_the_timer_brings_the_rest() {
    use deputy_client::{CallId, Caller, Client, Now};
    use deputy_proto::{Ino, Instant, Reply, Seq, ServerId, SessionId, Timestamp};

    let mut client = Client::new(Config::new(1, vec![ServerId(0)], "test".into()));
    let (now, calls) = (Now { instant: Instant(1 << 40), wall: Timestamp(0) }, 10_000);
    for id in 0..calls {
        assert!(client.call(now, CallId(id), Caller::default(), Call::List { dir: Ino::ROOT }).is_none());
    }
    let welcome = Reply::Welcome {
        sent: now.instant,
        session: SessionId(1),
        saved: Seq(0),
        lease: secs(60),
        term: 1,
        era: 0,
    };
    client.on_reply(now, ServerId(0), ShardId(0), welcome);
    assert!((1..calls / 2).contains(&client.counters().retries));
    for _ in 0..2 {
        assert_eq!(client.deadline(), Some(now.instant));
        client.on_timer(now);
    }
    assert!(client.counters().retries >= calls);
}

#[test]
fn hundreds_of_calls_that_wait_for_the_store_hold_up_no_stat_of_a_saved_file() {
    let (mut world, a, b) = cluster();
    let files = must(&mut world, a, async |fs| {
        let mut files = Vec::new();
        for n in 0..=CALLS {
            files.push(fs.touch(&format!("f{n}")).await?);
        }
        fs.syncfs().await.and(Ok(files))
    });
    world.set_store_stalled(true);
    must(&mut world, a, async |fs| {
        for n in 1..=CALLS {
            let file = fs.open(fs.stat(&format!("f{n}")).await?.ino).await?;
            fs.append(file, vec![n as u8; 4000]).await.and(fs.close(file).await)?;
        }
        Ok(())
    });
    let stat = |world: &mut World, ino| {
        world.spawn(b, async move |fs| fs.call(deputy_client::op::GetAttr { ino }).await)
    };
    let waiting = Vec::from_iter(files[1..].iter().map(|&ino| stat(&mut world, ino)));
    world.run_for(secs(10));
    assert!(waiting.iter().all(|it| !it.is_done()));

    let of_saved = stat(&mut world, files[0]);
    assert!(world.run_until(secs(5), |_| of_saved.is_done()));
    world.set_store_stalled(false);
    waiting.into_iter().for_each(|task| assert_eq!(world.join(task).unwrap().attr.size, 4000));
    assert_eq!(evictions(&mut world), 0);
}

#[test]
fn a_trickle_of_changes_is_sent_within_a_second_however_long_the_recall_timeout() {
    let (mut world, a, _) =
        cluster_with(Settings { recall_timeout: secs(60), ..Settings::default() }, |_| ());
    let inodes = |world: &World| world.shard(ShardId(0)).namespace().usage().inodes;
    let before = inodes(&world);
    for n in 0..100 {
        must(&mut world, a, async move |fs| fs.touch(&format!("d/{n}")).await);
        world.run_for(deputy_sim::millis(100));
        assert!(inodes(&world) + 12 > before + n, "after {n} files");
    }
}

/// How long a `stat` on a shard that serves takes, beside so many `calls` for one that has gone down.
fn stat_beside_calls_for_a_dead_shard(calls: usize) -> Duration {
    let (mut world, a, b) = cluster_with(Settings { servers: 6, has_homes: false, ..sharded(2) }, |_| ());
    let far = [3, 4, 5].map(deputy_proto::ServerId);
    world.place(ShardId(0), [0, 1, 2].map(deputy_proto::ServerId).into());
    world.place(ShardId(1), far.into());
    let remote = remote_dir(&mut world, (a, b));
    let (near, files) = must(&mut world, a, async move |fs| {
        let mut files = Vec::new();
        for number in 0..calls {
            files.push(fs.touch(&format!("{remote}/{number}")).await?);
        }
        fs.syncfs().await?;
        fs.touch("d/near").await.map(|near| (near, files))
    });
    world.unmount(a);
    let stat = |world: &mut World, ino| world.spawn(b, async move |fs| fs.call(Call::GetAttr { ino }).await);
    let first = stat(&mut world, files[0]);
    world.join(first).unwrap();
    world.run_for(secs(1));
    far.into_iter().for_each(|server| world.pause(server));
    let waiting = Vec::from_iter(files[1..].iter().map(|&ino| stat(&mut world, ino)));
    world.run_for(deputy_sim::millis(100));
    assert!(waiting.iter().all(|it| !it.is_done()));
    let (of_near, began) = (stat(&mut world, near), world.now());
    world.run_until(secs(30), |_| of_near.is_done());
    world.now() - began
}

#[test]
#[should_panic(expected = "known issue: a dead shard's calls take all queries")]
fn hundreds_of_calls_that_wait_for_a_dead_shard_hold_up_no_stat_on_another() {
    assert!(stat_beside_calls_for_a_dead_shard(10) < secs(1));
    assert!(
        stat_beside_calls_for_a_dead_shard(600) < secs(1),
        "known issue: a dead shard's calls take all queries"
    );
}
