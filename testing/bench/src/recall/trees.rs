//! Whole trees that one session wrote and others use.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use deputy_proto::{Ino, Timestamp};
use serde::Serialize;

use crate::contents::Contents;
use crate::executor::{Executor, Session, Worker, name, wait_for_all};
use crate::fault::{Fault, require};
use crate::rounding::{ratio, seconds};
use crate::source::Source;
use crate::testbed::{Testbed, Workspace};

/// Thousands of sessions on one machine could not read the bytes of a larger tree in any useful time.
const MAX_FILES_WITH_CONTENTS: usize = 1000;
const HANDED_OVER_FILES: usize = 10_000;

#[derive(Serialize)]
pub(super) struct Readers {
    sessions: usize,
    files: usize,
    queries_on_first_reading: u64,
    queries_on_reading_again: u64,
    /// How much each server's resident memory grew while they read. It includes their connections' buffers.
    server_growth_mb: Option<Vec<u64>>,
    /// From the start of a create in the tree, until every reader has found the new file.
    seconds_until_all_see_a_change: f64,
}

#[derive(Serialize)]
pub(super) struct Handover {
    files: usize,
    read: Walk,
    remove: Walk,
}

#[derive(Serialize)]
struct Walk {
    seconds: f64,
    blocking_round_trips_per_file: f64,
}

pub(super) fn share(
    testbed: &Testbed,
    executor: &mut Executor,
    workspace: &Workspace,
    seed: u64,
    sessions: usize,
    files: usize,
) -> anyhow::Result<Readers> {
    let source = Arc::new(Source::new(seed, files, files <= MAX_FILES_WITH_CONTENTS));
    let root = workspace.dir(name(format_args!("toolchain")))?;
    let readers =
        executor.add_workers((0..sessions).map(|id| testbed.config(format_args!("reader {id}"))))?;
    write(&workspace.owner, root, &source)?;
    // Until a writer has gone idle, readers get answers that they may not keep.
    workspace.owner.run(async |session| session.sync().await)?;
    sleep(Duration::from_secs(1));
    let queries = || -> anyhow::Result<u64> {
        let counts = wait_for_all(readers.iter().map(|reader| {
            let source = source.clone();
            reader.start(async move |session| {
                let before = session.counters().queries;
                session.report(read(&session, root, &source).await);
                session.counters().queries - before
            })
        }))?;
        Ok(counts.into_iter().sum())
    };
    let before = testbed.servers.read();
    let (queries_on_first_reading, queries_on_reading_again) = (queries()?, queries()?);
    let server_growth_mb = before.zip(testbed.servers.read()).map(|(before, after)| after.growth_mb(&before));

    let began = deputy_driver::now().instant;
    let new = || name(format_args!("new.so"));
    let ino =
        workspace.owner.run(async move |session| session.create(root, &new(), Contents::EMPTY).await)?;
    let find = async move |session: Session| session.report(session.expect_entry(root, &new(), ino).await);
    wait_for_all(readers.iter().map(|reader| reader.start(find)))?;
    let seconds_until_all_see_a_change = seconds(deputy_driver::now().instant.since(began));
    Ok(Readers {
        sessions,
        files,
        queries_on_first_reading,
        queries_on_reading_again,
        server_growth_mb,
        seconds_until_all_see_a_change,
    })
}

pub(super) fn hand_over(
    testbed: &Testbed,
    executor: &mut Executor,
    workspace: &Workspace,
    seed: u64,
) -> anyhow::Result<Handover> {
    let source = Arc::new(Source::new(seed, HANDED_OVER_FILES, true));
    let (writer, heir) =
        (executor.add_worker(testbed.config("writer"))?, executor.add_worker(testbed.config("heir"))?);
    let parent = workspace.dir;
    let walk = |removing: bool| {
        let (source, name) = (source.clone(), name(format_args!("handed{}", u8::from(removing))));
        let root = workspace.dir(name.clone())?;
        write(&writer, root, &source)?;
        heir.run(async move |session| {
            let (began, before) = (session.now(), session.counters().blocking_round_trips);
            match removing {
                true => session.remove_tree(parent, &name).await?,
                false => read(&session, root, &source).await?,
            }
            session.sync().await?;
            let round_trips = session.counters().blocking_round_trips - before;
            Ok(Walk {
                seconds: seconds(session.now().since(began)),
                blocking_round_trips_per_file: ratio(round_trips as f64, HANDED_OVER_FILES as f64),
            })
        })
    };
    Ok(Handover { files: HANDED_OVER_FILES, read: walk(false)?, remove: walk(true)? })
}

/// Unpacks `source`, without a sync.
fn write(writer: &Worker, root: Ino, source: &Arc<Source>) -> anyhow::Result<()> {
    let source = source.clone();
    writer.run(async move |session| {
        let mut dirs = Vec::new();
        for dir in &source.dirs {
            let ino = if dirs.is_empty() { root } else { session.mkdir(dirs[dir.parent], &dir.name).await? };
            dirs.push(ino);
            for file in &source.files[dir.files.clone()] {
                session.extract(ino, &file.name, file.contents, Timestamp::default()).await?;
                session.step().await;
            }
        }
        Ok(())
    })
}

/// Reads every entry and byte, as `tar c` does, and looks for one missing name in each directory.
async fn read(session: &Session, root: Ino, source: &Source) -> Result<(), Fault> {
    let missing = name(format_args!("missing.so"));
    let mut unvisited = vec![(root, &source.dirs[0])];
    while let Some((ino, dir)) = unvisited.pop() {
        let entries = session.list(ino).await?;
        let count = dir.files.len() + dir.subdirs.len();
        require!(entries.len() == count, "directory {ino} has {} entries, not {count}", entries.len());
        let listed =
            |name| entries.get(name).ok_or_else(|| Fault::Wrong(format!("directory {ino} lacks a name")));
        session.expect_absent(ino, &missing).await?;
        for file in &source.files[dir.files.clone()] {
            let stat = session.expect_entry(ino, &file.name, listed(&file.name)?.ino).await?;
            session.expect_contents(stat.ino, file.contents).await?;
            session.step().await;
        }
        for subdir in dir.subdirs.iter().rev().map(|&subdir| &source.dirs[subdir]) {
            unvisited.push((listed(&subdir.name)?.ino, subdir));
        }
    }
    Ok(())
}
