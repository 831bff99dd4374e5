//! Limits on the files and bytes of a tree.

use deputy_client::{Allocation, Limits, Position, SetAttr, Shared, op};
use deputy_proto::{Amount, Ino, ServerId, probe};
use deputy_sim::{Signal, millis};

use super::*;

const OVER: FsResult<()> = Err(FsError::OverQuota);

async fn limit(fs: &Fs, path: &str, files: Option<u64>, bytes: Option<u64>) -> FsResult<()> {
    let (dir, limits) = (fs.stat(path).await?.ino, Limits { files: Some(files), bytes: Some(bytes) });
    fs.call(op::SetQuota { dir, limits, counts_entries: true }).await
}

async fn claim(fs: &Fs, path: &str) -> FsResult<()> {
    let dir = fs.stat(path).await?.ino;
    assert_eq!(fs.call(op::Claim { dir, token: dir.0 << 8, label: "job".into(), expiry: None }).await?, None);
    Ok(())
}

async fn truncate(fs: &Fs, ino: Ino, size: u64) -> FsResult<()> {
    fs.call(op::SetAttr { ino, handle: None, set: SetAttr { size: Some(size), ..SetAttr::default() } })
        .await
        .map(drop)
}

/// Returns how many files it took to be refused.
async fn fill(fs: &Fs, prefix: &str) -> FsResult<i128> {
    for number in 0..20_000 {
        match fs.touch(&format!("{prefix}{number}")).await {
            Err(FsError::OverQuota) => return Ok(number),
            outcome => outcome?,
        };
    }
    panic!("it was never refused")
}

/// The files and bytes of each quota, oldest first, once `client` has saved its work.
fn listed(world: &mut World, client: ClientId) -> Vec<(i128, i128)> {
    let accounts = must(world, client, async |fs| fs.syncfs().await.and(fs.call(op::ListQuotas {}).await));
    accounts.iter().map(|it| (it.used.files, it.used.bytes)).collect()
}

/// The directory `q` has these limits, which the first client has set.
fn limited(settings: Settings, files: Option<u64>, bytes: Option<u64>) -> (World, ClientId, ClientId) {
    let (mut world, a, b) = cluster_with(settings, |config| config.busy_entries = 4);
    must(&mut world, a, async move |fs| fs.mkdir("q").await.and(limit(&fs, "q", files, bytes).await));
    (world, a, b)
}

#[test]
fn a_lone_writer_fills_a_tree_on_many_shards_exactly_and_nobody_else_notices() {
    let (mut world, a, b) = limited(sharded(4).checkpointing_constantly(), Some(100), None);
    for dir in 0..8 {
        must(&mut world, a, async move |fs| fs.mkdir(&format!("q/{dir}")).await.and(fs.syncfs().await));
    }
    must(&mut world, b, async |fs| {
        for dir in 0..8 {
            touch_many(&fs, &format!("q/{dir}/"), 10).await?;
        }
        assert_eq!(fill(&fs, "q/0/more").await?, 12);
        fs.put("d/outside", "fine").await
    });
    let top = must(&mut world, a, async |fs| fs.stat("q").await).ino;
    assert_eq!(listed(&mut world, b), [(100, 0)]);
    assert!(world.shards().filter(|&it| world.shard(it).namespace().account(top).used.files > 0).count() > 1);
    restart_servers(&mut world);
    assert_eq!(world.run(a, async |fs| fs.mkdir("q/last").await.map(drop)), OVER);
    must(&mut world, b, async |fs| fs.unlink("q/3/3").await.and(fs.syncfs().await));
    assert_eq!(world.run(a, async |fs| fill(&fs, "q/last").await), Ok(1));
    world.audit();
}

#[test]
fn a_file_counts_with_its_size_once_and_only_growth_is_refused() {
    let (mut world, a, _) = limited(Settings::default(), Some(1), Some(10));
    must(&mut world, a, async |fs| {
        let ino = fs.touch("q/f").await?;
        let handle = fs.open(ino).await?;
        let allocate =
            |len, extend| op::Allocate { handle, offset: 0, len, how: Allocation { extend, zero: false } };
        assert_eq!([truncate(&fs, ino, 11).await, fs.call(allocate(11, true)).await], [OVER; 2]);
        truncate(&fs, ino, 10).await?;
        fs.call(allocate(99, false)).await?;
        fs.call(op::Write { handle, position: Position::At(5), data: "holes".into() }).await?;
        assert_eq!(fs.append(handle, "!").await, OVER);
        fs.link("q/f", "q/twin").await?;
        fs.unlink("q/f").await?;
        assert_eq!(fs.touch("q/g").await.map(drop), OVER);
        truncate(&fs, ino, 9).await?;
        fs.append(handle, "!").await.and(fs.close(handle).await)
    });
    assert_eq!(listed(&mut world, a), [(1, 10)]);
    world.audit();
}

/// The bytes of the servers' memory that `program` takes, under a quota of 10 files and 1 MB. It may be refused.
fn memory_under_a_quota(program: impl AsyncFnOnce(&Fs) -> FsResult<()> + 'static) -> u64 {
    let (mut world, a, _) = limited(Settings::default(), Some(10), Some(1_000_000));
    must(&mut world, a, async |fs| fs.put("q/f", "twelve bytes").await.and(fs.syncfs().await));
    let memory = |world: &World| world.shard(ShardId(0)).namespace().usage().tree_bytes;
    let before = memory(&world);
    assert!([Ok(()), OVER].contains(&world.run(a, async |fs| program(&fs).await)));
    assert_eq!(syncfs(&mut world, a), Ok(()));
    memory(&world).saturating_sub(before)
}

const LITTLE_MEMORY: u64 = 20_000;

#[test]
#[should_panic(expected = "known issue: no quota counts names")]
fn hard_links_take_little_of_the_servers_memory_under_a_small_quota() {
    assert!(memory_under_a_quota(async |fs| touch_many(fs, "q/name", 2000).await) < LITTLE_MEMORY);
    let memory = memory_under_a_quota(async |fs| {
        for number in 0..2000 {
            fs.link("q/f", &format!("q/{number:0200}")).await?;
        }
        Ok(())
    });
    assert!(memory < LITTLE_MEMORY, "known issue: no quota counts names");
}

/// Does `cat f f > g; mv g f` twelve times, with `copy_file_range` if it `shares`.
async fn double(fs: &Fs, shares: bool) -> FsResult<()> {
    for len in (0..12).map(|round| 12 << round) {
        let (from, to) =
            (fs.open(fs.stat("q/f").await?.ino).await?, fs.create(fs.locate("q/g").await?, true).await?);
        for to_offset in [0, len] {
            let mut offset = 0;
            while shares && offset < len {
                let share = |len| op::Share { from, offset, to, to_offset: to_offset + offset, len };
                let mut shared = fs.call(share(len - offset)).await?;
                if let Shared::AtMost(part @ 1..) = shared {
                    shared = fs.call(share(part)).await?;
                }
                let Shared::Copied(part) = shared else { break };
                offset += part;
            }
            if offset < len {
                fs.append(to, fs.read(from).await?.slice(offset as usize..)).await?;
            }
        }
        fs.close(from).await.and(fs.close(to).await)?;
        fs.rename("q/g", "q/f").await.and(fs.syncfs().await)?;
    }
    assert_eq!(fs.cat("q/f").await?, "twelve bytes".repeat(1 << 12));
    Ok(())
}

#[test]
fn doubling_a_small_file_takes_little_of_the_servers_memory() {
    assert!(memory_under_a_quota(async |fs| double(fs, false).await) < LITTLE_MEMORY);
    let memory = memory_under_a_quota(async |fs| double(fs, true).await);
    assert!(memory < LITTLE_MEMORY, "{memory}");
}

/// How many files fit under the innermost of so many `nested` quotas, which allows ten, once a job above them has asked for one more.
fn files_under_nested_quotas(nested: usize) -> usize {
    let (mut world, a, _) = cluster();
    must(&mut world, a, async move |fs| {
        let mut path = String::from("top");
        fs.mkdir(&path).await?;
        for depth in 1..=nested {
            path += "/q";
            fs.mkdir(&path).await?;
            limit(&fs, &path, Some(if depth == nested { 10 } else { 1000 }), None).await?;
        }
        claim(&fs, "top").await?;
        // A refusal would be right too.
        _ = limit(&fs, "top", Some(1000), None).await;
        fs.call(op::Unclaim {}).await?;
        _ = touch_many(&fs, &format!("{path}/"), 100).await;
        Ok(fs.ls(&path).await?.len())
    })
}

#[test]
fn a_quota_above_sixteen_nested_ones_switches_none_off() {
    assert_eq!(files_under_nested_quotas(15), 10);
    assert_eq!(files_under_nested_quotas(16), 10);
}

#[test]
fn an_open_file_without_a_name_counts_for_its_own_client_until_it_is_closed() {
    let (mut world, a, _) = limited(Settings::default(), Some(2), Some(10));
    let handle = must(&mut world, a, async |fs| {
        let handle = fs.open(fs.touch("q/f").await?).await?;
        fs.append(handle, "12345").await.and(fs.unlink("q/f").await)?;
        fs.append(handle, "67890").await?;
        assert_eq!(
            [fs.append(handle, "!").await, fs.put("q/g", "!").await, fs.put("q/h", "").await],
            [OVER; 3]
        );
        Ok(handle)
    });
    assert_eq!(listed(&mut world, a), [(1, 0)]);
    must(&mut world, a, async move |fs| fs.close(handle).await.and(fs.put("q/h", "0123456789").await));
}

#[test]
fn names_do_not_cross_the_edge_of_a_quota_but_its_top_moves() {
    let (mut world, a, b) = limited(sharded(2), None, None);
    must(&mut world, a, async |fs| {
        fs.mkdir("q/inner").await.and(limit(&fs, "q/inner", None, None).await)?;
        fs.put("q/inner/f", "abc").await.and(fs.mkdir("q/sub").await)
    });
    must(&mut world, b, async |fs| {
        let outcomes = [
            fs.rename("d/old", "q/old").await,
            fs.link("d/old", "q/old").await,
            fs.rename("q/inner/f", "q/f").await,
            fs.link("q/inner/f", "f").await,
            fs.rename("q/inner", "inner").await,
            fs.rename("q/sub", "q/inner/sub").await,
        ];
        assert_eq!(outcomes, [Err(FsError::CrossesEdge); 6]);
        fs.rename("q/inner", "q/sub/inner").await.and(fs.rename("q", "d/q").await)
    });
    assert_eq!(listed(&mut world, b), [(3, 3), (1, 3)]);
    must(&mut world, b, async |fs| fs.unlink("d/q/sub/inner/f").await.and(fs.rmdir("d/q/sub/inner").await));
    assert_eq!(listed(&mut world, b), [(1, 0)]);
    world.audit();
}

#[test]
fn only_an_empty_directory_gets_a_quota_and_a_full_one_can_have_it_changed() {
    let (mut world, a, b) = limited(sharded(2), Some(3), None);
    assert_eq!(world.run(b, async |fs| limit(&fs, "d", Some(3), None).await), Err(FsError::NotEmpty));
    assert_eq!(world.run(b, async |fs| fs.mkdir("q/sub").await.and(fill(&fs, "q/sub/a").await)), Ok(2));
    must(&mut world, a, async |fs| limit(&fs, "q", Some(5), None).await);
    assert_eq!(world.run(b, async |fs| fill(&fs, "q/sub/b").await), Ok(2));
    must(&mut world, a, async |fs| limit(&fs, "q", Some(1), None).await);
    must(&mut world, b, async |fs| {
        fs.unlink("q/sub/a0").await.and(truncate(&fs, fs.stat("q/sub/a1").await?.ino, 99).await)
    });
    assert_eq!(world.run(b, async |fs| fill(&fs, "q/sub/c").await), Ok(0));
    world.audit();
}

#[test]
fn a_jobs_tree_counts_for_its_own_quota_and_for_its_teams_with_what_it_had_before() {
    let (mut world, a, job) = limited(sharded(3), Some(60), None);
    must(&mut world, a, async |fs| {
        fs.mkdir("q/job").await.and(fs.mkdir("q/job/inner").await).and(fs.mkdir("q/job/src").await)?;
        limit(&fs, "q/job/inner", None, None).await.and(fs.put("q/job/inner/f", "abc").await)?;
        touch_many(&fs, "q/job/src/", 20).await.and(fs.link("q/job/src/0", "q/job/twin").await)
    });
    must(&mut world, job, async |fs| {
        claim(&fs, "q/job").await.and(limit(&fs, "q/job", Some(30), None).await)
    });
    assert_eq!(world.run(job, async |fs| fill(&fs, "q/job/inner/a").await), Ok(7));
    must(&mut world, a, async |fs| limit(&fs, "q/job", Some(1000), None).await);
    assert_eq!(world.run(job, async |fs| fill(&fs, "q/job/b").await), Ok(29));
    assert_eq!(listed(&mut world, job), [(60, 3), (59, 3), (8, 3)]);
    must(&mut world, job, async |fs| fs.call(op::Unclaim {}).await);
    world.audit();
}

#[test]
fn no_create_waits_for_a_quota_though_they_use_its_margin_many_times_over() {
    let (mut world, a, _) = limited(Settings { latency: millis(5), ..sharded(3) }, Some(5000), None);
    must(&mut world, a, async |fs| fs.syncfs().await.and(fs.call(op::StatFs {}).await));
    must(&mut world, a, async |fs| {
        for burst in 0..300 {
            touch_many(&fs, &format!("q/{burst}-"), 10).await?;
            fs.sleep(millis(1)).await;
        }
        Ok(())
    });
    let has_waited = || probe::take_reached().into_iter().any(|(path, _)| path == "used up a quota's margin");
    assert!(!has_waited());
    must(&mut world, a, async |fs| touch_many(&fs, "q/at-once", 1100).await);
    assert!(has_waited());
}

#[test]
fn a_jobs_own_quota_costs_no_query() {
    let (mut world, job, _) = cluster();
    must(&mut world, job, async |fs| {
        fs.mkdir("job").await.and(claim(&fs, "job").await).and(limit(&fs, "job", Some(500), None).await)
    });
    let queries = world.counters(job).queries;
    assert_eq!(world.run(job, async |fs| fill(&fs, "job/").await), Ok(500));
    assert_eq!(world.counters(job).queries, queries);
}

#[test]
fn racing_writers_overshoot_by_no_more_than_their_margins_and_all_that_was_answered_is_saved() {
    const LIMIT: u64 = 200;
    let margin = Amount { files: 16, bytes: 1 };
    let (mut world, a, _) = limited(Settings { quota_margin: Some(margin), ..sharded(4) }, Some(LIMIT), None);
    let writers = [0, 1, 2, 3].map(|dir| {
        must(&mut world, a, async move |fs| fs.mkdir(&format!("q/{dir}")).await.and(fs.syncfs().await));
        (dir, world.add_client())
    });
    let tasks = writers.map(|(dir, writer)| {
        world.spawn(writer, async move |fs| {
            let made = fill(&fs, &format!("q/{dir}/")).await;
            fs.syncfs().await.and(made).unwrap()
        })
    });
    let files = 4 + tasks.map(|task| world.join(task)).iter().sum::<i128>();
    assert!((0..=4 * margin.files).contains(&(files - i128::from(LIMIT))), "{files}");
    assert_eq!(listed(&mut world, a), [(files, 0)]);
    world.audit();
}

#[test]
fn work_that_is_lost_gives_its_room_back() {
    let (mut world, a, b) = limited(Settings::default(), Some(5), None);
    must(&mut world, a, async |fs| {
        fs.touch("q/saved").await.and(fs.touch("d/held").await).and(fs.syncfs().await)
    });
    lose(&mut world, (a, b), async |fs| touch_many(&fs, "q/lost", 4).await);
    assert_eq!(syncfs(&mut world, a), LOST);
    assert_eq!(world.run(a, async |fs| fs.accept_loss().await.and(fill(&fs, "q/new").await)), Ok(4));
    world.audit();
}

/// The second client has charged `d/old` to `d`, and has stopped before `d/sub`.
fn with_a_count_cut_short() -> (World, ClientId, ClientId) {
    let (mut world, a, job) = cluster();
    let (dir, sub) = must(&mut world, a, async |fs| Ok((fs.stat("d").await?.ino, fs.mkdir("d/sub").await?)));
    must(&mut world, job, async |fs| claim(&fs, "d").await);
    world.run_for(secs(3));
    must(&mut world, a, async move |fs| fs.list(sub).await);
    world.pause(a);
    must(&mut world, job, async move |fs| {
        let call = Call::SetQuota { dir, limits: Limits::default(), counts_entries: true };
        assert_eq!(
            fs.call_within(millis(500), Signal::Interrupt, call).await.map(drop),
            Err(FsError::Interrupted)
        );
        fs.call(op::Unclaim {}).await
    });
    world.resume(a);
    let tree = world.shard(ShardId(0)).namespace();
    assert!(tree.account(dir).used.files == 1 && tree.charge_of(sub).tops().is_empty());
    (world, a, job)
}

fn count_again(world: &mut World, job: ClientId) {
    must(world, job, async |fs| {
        let dir = fs.stat("d").await?.ino;
        fs.call(op::Claim { dir, token: 1, label: "next".into(), expiry: None }).await?;
        limit(&fs, "d", None, None).await.and(fs.call(op::Unclaim {}).await)
    });
}

#[test]
fn a_job_that_ends_while_its_tree_is_being_counted_leaves_no_edge_inside_it() {
    let (mut world, a, job) = with_a_count_cut_short();
    must(&mut world, a, async |fs| fs.rename("d/old", "d/sub/old").await);
    assert_eq!(listed(&mut world, a), []);
    count_again(&mut world, job);
    assert_eq!(listed(&mut world, a), [(2, 3)]);
    world.audit();
}

#[test]
fn no_directory_takes_a_charged_file_out_of_a_tree_whose_count_was_cut_short() {
    let (mut world, a, job) = with_a_count_cut_short();
    must(&mut world, a, async |fs| {
        for dir in ["d/sub/deep", "d/other", "outside"] {
            fs.mkdir(dir).await?;
        }
        fs.rename("d/old", "d/sub/deep/old").await?;
        for (from, to) in [("d/sub", "out"), ("d/sub/deep", "outside/deep"), ("outside", "d/sub/in")] {
            assert_eq!(fs.rename(from, to).await, Err(FsError::CrossesEdge), "{from}");
        }
        for (from, to) in [("d/sub/deep", "d/other/deep"), ("d/other/deep", "d/deep"), ("d", "outside/d")] {
            fs.rename(from, to).await?;
        }
        fs.rename("outside/d", "d").await
    });
    count_again(&mut world, job);
    assert_eq!(listed(&mut world, a), [(4, 3)]);
    world.audit();
}

const FAR_SERVERS: [ServerId; 3] = [ServerId(3), ServerId(4), ServerId(5)];

/// `q` is on shard 0 and may have 100 files. Only `q/far` and its file `f` are on shard 1, which has servers of its own.
fn with_a_far_part() -> (World, ClientId, ClientId) {
    let margin = Some(Amount { files: 16, bytes: 16 });
    let (mut world, a, b) = cluster_with(Settings { servers: 6, quota_margin: margin, ..sharded(2) }, |_| ());
    world.place(ShardId(0), [0, 1, 2].map(ServerId).into());
    world.place(ShardId(1), FAR_SERVERS.into());
    must(&mut world, a, async |fs| fs.mkdir("d/q").await.and(limit(&fs, "d/q", Some(100), None).await));
    for _ in 0..100 {
        assert_eq!(must(&mut world, a, async |fs| fs.mkdir("d/q/far").await).origin(), ShardId(0));
        if must(&mut world, b, async |fs| fs.touch("d/q/far/f").await).origin() == ShardId(1) {
            must(&mut world, b, async |fs| fs.rename("d/q", "q").await.and(fs.syncfs().await));
            world.run_for(secs(10));
            return (world, a, b);
        }
        must(&mut world, a, async |fs| {
            fs.unlink("d/q/far/f").await.and(fs.rmdir("d/q/far").await).and(fs.rmdir("d/q").await)?;
            fs.mkdir("d/q").await.and(limit(&fs, "d/q", Some(100), None).await)
        });
    }
    panic!("no directory has spread")
}

fn kill_the_far_shard(world: &mut World) {
    world.run_for(secs(20));
    FAR_SERVERS.into_iter().for_each(|server| world.crash(server));
}

#[test]
fn a_dead_shard_that_has_none_of_a_tree_stops_neither_a_new_writer_nor_one_that_has_written_there() {
    let (mut world, a, b) = with_a_far_part();
    must(&mut world, a, async |fs| fs.unlink("q/far/f").await.and(fs.rmdir("q/far").await));
    kill_the_far_shard(&mut world);
    let newcomer = world.add_client();
    let first = world.spawn(newcomer, async |fs| touch_many(&fs, "q/a", 60).await.and(fs.syncfs().await));
    assert!(world.run_until(secs(3), |_| first.is_done()));
    let second = world.spawn(b, async |fs| fill(&fs, "q/b").await);
    assert!(world.run_until(secs(3), |_| second.is_done()));
    assert_eq!((world.join(first), world.join(second)), (Ok(()), Ok(40)));
    world.audit();
}

/// The tree has two of its 100 files.
#[test]
#[should_panic(expected = "known issue: a quota waits for a dead shard")]
fn a_tree_that_is_far_from_its_quota_grows_while_a_shard_with_a_part_of_it_is_down() {
    let grows = |is_down: bool| {
        let (mut world, ..) = with_a_far_part();
        is_down.then(|| kill_the_far_shard(&mut world));
        let newcomer = world.add_client();
        let writer = world.spawn(newcomer, async |fs| fs.touch("q/new").await.map(drop));
        let is_in_time = world.run_until(secs(30), |_| writer.is_done());
        world.heal();
        assert_eq!(world.join(writer), Ok(()));
        is_in_time
    };
    assert!(grows(false));
    assert!(grows(true), "known issue: a quota waits for a dead shard");
}

#[test]
fn a_dead_shard_that_has_a_directory_or_a_file_of_a_tree_still_counts() {
    for leaves_the_file in [false, true] {
        let (mut world, a, _) = with_a_far_part();
        must(&mut world, a, async move |fs| match leaves_the_file {
            true => fs.rename("q/far/f", "q/f").await.and(fs.rmdir("q/far").await),
            false => fs.unlink("q/far/f").await,
        });
        kill_the_far_shard(&mut world);
        let newcomer = world.add_client();
        let writer = world.spawn(newcomer, async |fs| fill(&fs, "q/new").await);
        world.run_for(secs(10));
        FAR_SERVERS.into_iter().for_each(|server| world.restart(server));
        assert_eq!(world.join(writer), Ok(99));
        world.audit();
    }
}

/// The first shard's new reading lacks those directories, and so does the second's old one.
#[test]
fn a_full_tree_stays_full_while_the_shard_that_its_directories_have_moved_to_is_slow_to_answer() {
    let (mut world, a, b) = limited(sharded(2), Some(3), None);
    for name in ["q/a", "q/b", "q/c"] {
        must(&mut world, a, async move |fs| fs.mkdir(name).await.and(fs.syncfs().await));
    }
    assert_eq!(world.run(a, async |fs| fs.touch("q/more").await.map(drop)), OVER);
    for name in ["q/a", "q/b"] {
        must(&mut world, b, async move |fs| {
            fs.call(op::Relocate { dir: fs.stat(name).await?.ino, home: ShardId(1) }).await?;
            fs.syncfs().await
        });
    }
    world.run_for(millis(200));
    let slow = world.leader(ShardId(1)).unwrap();
    assert_ne!(Some(slow), world.leader(ShardId(0)));
    world.set_lag(slow, millis(100));
    assert_eq!(world.run(a, async |fs| fs.touch("q/more").await.map(drop)), OVER);
    world.audit();
}

/// The second shard answers before the move, and the first after it.
#[test]
fn a_full_tree_stays_full_if_a_directory_moves_between_two_shards_answers() {
    [false, true].into_iter().for_each(move_between_answers);
}

fn move_between_answers(is_first_reading: bool) {
    let (mut world, a, b) = limited(sharded(2), Some(3), None);
    for name in ["q/a", "q/b", "q/c"] {
        must(&mut world, a, async move |fs| fs.mkdir(name).await.and(fs.syncfs().await));
    }
    // The mover takes the directory beforehand, so that the writer is asked for nothing.
    let dir = must(&mut world, b, async |fs| {
        let (ino, set) = (fs.stat("q/a").await?.ino, SetAttr { perm: Some(0o700), ..SetAttr::default() });
        fs.call(op::SetAttr { ino, handle: None, set }).await?;
        fs.syncfs().await.and(Ok(ino))
    });
    assert_eq!(world.run(a, async |fs| fs.touch("q/more").await.map(drop)), OVER);
    let a = if is_first_reading { world.add_client() } else { a };
    if is_first_reading {
        // That leaves it with the right to make a name there, and no reading.
        must(&mut world, a, async |fs| {
            fs.rename("q/c", "q/more").await.and(fs.rename("q/more", "q/c").await)
        });
        must(&mut world, a, async |fs| fs.syncfs().await);
    }

    let slow = world.leader(ShardId(0)).unwrap();
    assert_ne!(Some(slow), world.leader(ShardId(1)));
    world.cut(a, slow);
    let touch = world.spawn(a, async |fs| fs.touch("q/more").await.map(drop));
    world.run_for(millis(50));
    must(&mut world, b, async move |fs| fs.call(op::Relocate { dir, home: ShardId(1) }).await);
    assert!(!touch.is_done());
    world.mend(a, slow);
    assert_eq!(world.join(touch), OVER);
}

/// The first shard answers before the move, and the second after it.
#[test]
fn a_directory_that_moves_between_two_shards_answers_does_not_count_twice() {
    let (mut world, a, b) = limited(sharded(2), Some(3), None);
    must(&mut world, a, async |fs| fs.mkdir("q/a").await.and(fs.mkdir("q/b").await).and(fs.syncfs().await));
    let dir = must(&mut world, b, async |fs| {
        let (ino, set) = (fs.stat("q/a").await?.ino, SetAttr { perm: Some(0o700), ..SetAttr::default() });
        fs.call(op::SetAttr { ino, handle: None, set }).await?;
        fs.syncfs().await.and(Ok(ino))
    });
    // It has the right to make a name there, and no reading.
    let writer = world.add_client();
    must(&mut world, writer, async |fs| {
        fs.rename("q/b", "q/more").await.and(fs.rename("q/more", "q/b").await).and(fs.syncfs().await)
    });

    let slow = world.leader(ShardId(1)).unwrap();
    assert_ne!(Some(slow), world.leader(ShardId(0)));
    world.cut(writer, slow);
    let touch = world.spawn(writer, async |fs| fs.touch("q/more").await.map(drop));
    world.run_for(millis(50));
    must(&mut world, b, async move |fs| fs.call(op::Relocate { dir, home: ShardId(1) }).await);
    world.run_for(millis(50));
    assert!(!touch.is_done());
    world.mend(writer, slow);
    assert_eq!(world.join(touch), Ok(()));
}
