//! Moves across the edge of a quota, and between a job's two client cores. Wherever the worker dies, a version of the file is left.

use std::num::NonZeroU64;

use deputy_client::{Caller, Limits, OtherSides, Position, SetAttr, WriterId, op};
use deputy_proto::OpenMode;
use deputy_proto::probe::{self, Bug};
use deputy_sim::millis;

use super::*;

/// A directory, and the client core through which the worker reaches it.
#[derive(Clone)]
struct Side {
    dir: String,
    client: ClientId,
}

/// The first side has the saved file `data`. Nothing that has bytes is saved without the store.
struct Worker {
    world: World,
    sides: [Side; 2],
    observer: ClientId,
}

#[derive(Clone, Copy, Debug)]
enum Edge {
    Quota,
    Job,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// From the first side to that with this index.
    Copy(&'static str, usize, &'static str),
    Write(&'static str),
    Touch(&'static str),
    Remove(&'static str),
    Rename(&'static str, &'static str),
    Empty(&'static str),
    Sleep,
}

use Step::*;

const MOVE: &[Step] = &[Copy("data", 1, "moved"), Remove("data")];
const EDIT: &[Step] = &[Copy("data", 0, "new"), Rename("new", "data")];
const PACK: &[Step] =
    &[Copy("data", 0, "packed"), Remove("data"), Copy("packed", 1, "moved"), Remove("packed")];
const INSTALL: &[Step] = &[Remove("data"), Write("data")];
const ROTATE: &[Step] = &[Copy("data", 1, "moved"), Empty("data")];
const REPLACE: &[Step] = &[Copy("data", 1, "moved"), Touch("other"), Rename("other", "data")];

fn writer(number: u64) -> Caller {
    Caller { writer: NonZeroU64::new(number).map(WriterId), ..Caller::default() }
}

impl Worker {
    fn new(edge: Edge, is_outward: bool) -> Worker {
        let (mut world, a, b) = cluster_with(sharded(2), |_| ());
        let (outside, inside) = ("d".to_owned(), remote_dir(&mut world, (a, b)));
        let claimant = match edge {
            Edge::Quota => a,
            Edge::Job => world.add_client(),
        };
        let path = inside.clone();
        must(&mut world, claimant, async move |fs| {
            fs.unlink(&format!("{path}/f")).await?;
            let (dir, limits) = (fs.stat(&path).await?.ino, Limits { files: Some(Some(100)), bytes: None });
            match edge {
                Edge::Quota => fs.call(op::SetQuota { dir, limits, counts_entries: false }).await,
                Edge::Job => {
                    let claim = op::Claim { dir, token: 1 << 32, label: "job".into(), expiry: None };
                    fs.call(claim).await.map(|hindrance| assert_eq!(hindrance, None))
                }
            }
        });
        let mut sides = [Side { dir: outside, client: a }, Side { dir: inside, client: claimant }];
        if is_outward {
            sides.reverse();
        }
        let homes = [("data", &sides[0]), ("first", &sides[1])].map(|(name, side)| {
            let path = format!("{}/{name}", side.dir);
            must(&mut world, side.client, async move |fs| {
                fs.put(&path, if name == "data" { "precious" } else { "." }).await?;
                fs.syncfs().await.and(fs.stat(&path).await).map(|it| it.ino.origin())
            })
        });
        assert_ne!(homes[0], homes[1]);
        Worker { world, sides, observer: b }
    }

    /// `None` if it waits for a second.
    fn run<T: 'static>(
        &mut self,
        client: ClientId,
        caller: Caller,
        program: impl AsyncFnOnce(Fs) -> T + 'static,
    ) -> Option<T> {
        let task = self.world.spawn_for(client, caller, program);
        self.world.run_until(secs(1), |_| task.is_done()).then(|| self.world.join(task))
    }

    /// Makes a call on the first side as a mount does, which has the other side save if the core asks for that.
    fn discard(
        &mut self,
        caller: Caller,
        program: impl AsyncFnOnce(Fs) -> FsResult<()> + Clone + 'static,
    ) -> Option<()> {
        let [own, other] = [0, 1].map(|it| self.sides[it].client);
        let other_sides = if own == other { OtherSides::Idle } else { OtherSides::Unsaved };
        match self.run(own, Caller { other_sides, ..caller.clone() }, program.clone())? {
            Err(FsError::AheadOfCopy { has_stores: false }) => {
                self.run(other, Caller::default(), async |fs| fs.syncfs().await)?.unwrap();
                self.run(own, caller, program).map(Result::unwrap)
            }
            Ok(()) => Some(()),
            Err(error) => panic!("{error}"),
        }
    }

    /// `None` if it waits.
    fn take(&mut self, caller: &Caller, step: Step) -> Option<()> {
        let (sides, caller) = (self.sides.clone(), caller.clone());
        let path = |side: usize, name: &str| format!("{}/{name}", sides[side].dir);
        match step {
            Copy(from, side, to) => {
                let (from, to) = (path(0, from), path(side, to));
                let data =
                    self.run(sides[0].client, caller.clone(), async move |fs| fs.cat(&from).await)?.unwrap();
                self.run(sides[side].client, caller, async move |fs| fs.put(&to, data).await.unwrap())
            }
            Write(name) => {
                let path = path(0, name);
                self.run(sides[0].client, caller, async move |fs| fs.put(&path, "precious").await.unwrap())
            }
            Touch(name) => {
                let path = path(0, name);
                self.run(sides[0].client, caller, async move |fs| _ = fs.touch(&path).await.unwrap())
            }
            Remove(name) => {
                let path = path(0, name);
                self.discard(caller, async move |fs| fs.unlink(&path).await)
            }
            Rename(from, to) => {
                let (from, to) = (path(0, from), path(0, to));
                self.discard(caller, async move |fs| fs.rename(&from, &to).await)
            }
            Empty(name) => {
                let (path, set) = (path(0, name), SetAttr { size: Some(0), ..SetAttr::default() });
                self.discard(caller, async move |fs| {
                    fs.call(op::SetAttr { ino: fs.stat(&path).await?.ino, handle: None, set }).await.map(drop)
                })
            }
            Sleep => {
                self.world.run_for(millis(900));
                Some(())
            }
        }
    }

    fn take_all(&mut self, steps: &[Step]) -> Option<()> {
        steps.iter().try_for_each(|&step| self.take(&writer(1), step))
    }

    /// Returns the paths that have the contents once the worker is dead.
    fn die(mut self) -> Vec<String> {
        let mut clients = self.sides.each_ref().map(|it| it.client).to_vec();
        clients.dedup();
        clients.into_iter().for_each(|it| self.world.crash_client(it));
        self.world.heal();
        let dirs = self.sides.map(|it| it.dir);
        must(&mut self.world, self.observer, async move |fs| {
            let mut versions = Vec::new();
            for dir in dirs {
                for path in fs.ls(&dir).await?.into_iter().map(|name| format!("{dir}/{name}")) {
                    versions.extend((fs.cat(&path).await? == "precious").then_some(path));
                }
            }
            Ok(versions)
        })
    }
}

/// Whether some death loses the file. A batch with no bytes leaves after a second, and one with bytes after three.
fn can_lose(edge: Edge, steps: &[Step]) -> bool {
    let lives = (0..10).map(|it| millis(400) * it);
    lives.flat_map(|life| [(life, false), (life, true)]).any(|(life, is_outward)| {
        let mut worker = Worker::new(edge, is_outward);
        worker.take_all(steps).expect("the store is healthy");
        worker.world.run_for(life);
        worker.die().is_empty()
    })
}

#[test]
fn no_death_during_a_move_across_an_edge_loses_a_synced_file() {
    let edited_twice = [EDIT, &[Sleep], EDIT, &[Sleep], MOVE].concat();
    for steps in
        [MOVE, &[EDIT, MOVE].concat(), &edited_twice, PACK, &[INSTALL, MOVE].concat(), ROTATE, REPLACE]
    {
        for edge in [Edge::Quota, Edge::Job] {
            assert!(!can_lose(edge, steps), "{edge:?}: {steps:?}");
        }
    }
}

#[test]
fn a_removal_that_overtakes_its_copy_across_a_quotas_edge_is_caught() {
    probe::plant(Some(Bug::OvertakeCopy));
    assert!(can_lose(Edge::Quota, ROTATE));
    for steps in [MOVE, REPLACE] {
        // The oracle knows of removals.
        let story = std::panic::catch_unwind(|| can_lose(Edge::Quota, steps)).unwrap_err();
        assert!(story.downcast::<String>().unwrap().starts_with("Prefix:"));
    }
}

#[test]
fn the_removal_of_an_edited_file_that_waits_for_nothing_is_caught() {
    probe::plant(Some(Bug::SpareEditedFile));
    for edge in [Edge::Quota, Edge::Job] {
        assert!(can_lose(edge, &[EDIT, MOVE].concat()) && can_lose(edge, PACK), "{edge:?}");
    }
}

/// The second side has bytes of the first writer's, which the store does not take.
fn beside_stuck_work(edge: Edge) -> Worker {
    let mut worker = Worker::new(edge, false);
    worker.take_all(&MOVE[..1]).unwrap();
    worker.world.set_store_stalled(true);
    worker
}

#[test]
fn a_temporary_file_waits_for_the_other_side_only_while_a_removal_of_something_saved_is_unsaved() {
    let temporary = [Write("temporary"), Remove("temporary")];
    let mut worker = beside_stuck_work(Edge::Job);
    assert_eq!(worker.take_all(&temporary), Some(()));
    let client = worker.sides[0].client;
    must(&mut worker.world, client, async |fs| fs.unlink("d/old").await);
    worker.world.run_for(secs(2));
    assert_eq!(worker.take_all(&temporary), Some(()));
    must(&mut worker.world, client, async |fs| fs.unlink("d/data").await);
    assert_eq!(worker.take_all(&temporary), None);
}

#[test]
fn a_removal_at_a_quotas_edge_is_answered_at_once_and_held_only_behind_its_own_writers_work() {
    for (remover, is_saved) in [(1, false), (2, true)] {
        let mut worker = beside_stuck_work(Edge::Quota);
        assert_eq!(worker.take(&writer(remover), Remove("data")), Some(()));
        worker.world.run_for(secs(5));
        assert_eq!(worker.die().is_empty(), is_saved);
    }
}

#[test]
fn a_removal_asks_for_its_own_writers_stores_across_a_quotas_edge_and_follows_their_write_back() {
    let mut worker = Worker::new(Edge::Quota, false);
    let (client, copy) = (worker.sides[0].client, format!("{}/first", worker.sides[1].dir));
    let open = async move |fs: Fs| {
        let (handle, _) = fs.open_in(OpenMode::MAP_WRITE, fs.stat(&copy).await?.ino).await?;
        fs.append(handle, ".......").await.and(fs.syncfs().await)?;
        fs.call(Call::Read { handle, offset: 0, len: 8, fills_pages: true }).await.and(Ok(handle))
    };
    let handle = worker.run(client, writer(1), open).unwrap().unwrap();
    let mut remove = |who, path: &'static str| {
        let caller = Caller { other_sides: OtherSides::Idle, ..writer(who) };
        worker.run(client, caller, async move |fs| fs.unlink(path).await).unwrap()
    };
    assert_eq!(
        [remove(2, "d/old"), remove(1, "d/data")],
        [Ok(()), Err(FsError::AheadOfCopy { has_stores: true })]
    );
    let write_back = Call::Write { handle, position: Position::Mapped(0), data: "precious".into() };
    worker.world.set_store_stalled(true);
    must(&mut worker.world, client, async |fs| fs.call(write_back).await);
    worker.run(client, writer(1), async |fs| fs.unlink("d/data").await).unwrap().unwrap();
    worker.world.run_for(secs(5));
    assert_eq!(worker.die(), ["d/data"]);
}

/// The log is no copy of that file, but nothing shows that.
#[test]
#[should_panic(expected = "known issue: a removal waits for the other side")]
fn a_job_removes_a_saved_file_without_the_store_though_it_has_written_a_log_outside() {
    let removes = |has_logged: bool| {
        let mut worker = Worker::new(Edge::Job, true);
        let Side { dir, client } = worker.sides[1].clone();
        worker.world.set_store_stalled(true);
        if has_logged {
            worker
                .run(client, writer(1), async move |fs| fs.put(&format!("{dir}/log"), "removing").await)
                .unwrap()
                .unwrap();
        }
        worker.take_all(&[Remove("data")]).is_some()
    };
    assert!(removes(false));
    assert!(removes(true), "known issue: a removal waits for the other side");
}

#[test]
#[should_panic(expected = "known issue: each logged removal takes a sync")]
fn a_job_removes_saved_files_as_quickly_though_it_logs_each_outside() {
    let time = |logs: bool| {
        let mut worker = Worker::new(Edge::Job, true);
        let [inside, outside] = worker.sides.clone();
        let prefix = format!("{}/old", inside.dir);
        let files = prefix.clone();
        must(&mut worker.world, inside.client, async move |fs| {
            touch_many(&fs, &files, 100).await.and(fs.syncfs().await)
        });
        let log = must(&mut worker.world, outside.client, async |fs| open_old(&fs).await);
        let began = worker.world.now();
        for path in (0..100).map(|number| format!("{prefix}{number}")) {
            worker.discard(writer(1), async move |fs| fs.unlink(&path).await).unwrap();
            if logs {
                worker
                    .run(outside.client, writer(1), async move |fs| fs.append(log, "x").await.unwrap())
                    .unwrap();
            }
        }
        worker.world.now() - began
    };
    let (alone, logged) = (time(false), time(true));
    assert!(logged < 5 * alone, "known issue: each logged removal takes a sync: {logged:?}, {alone:?}");
}
