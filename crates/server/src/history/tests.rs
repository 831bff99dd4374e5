//! The rules on a store in a directory, with a clock that only the test moves.

mod marks;
mod stamps;
mod twins;

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;

use deputy_cluster::Cluster;
use deputy_history::stamps::{OnDisk, UNSYNCED_FOR};
use deputy_proto::{Instant, ServerId};
use deputy_replica::{Mark, Position};
use deputy_store::{MarksWriter, Store, StoreError};

use super::*;

const SHARD: ShardId = ShardId(0);

thread_local! {
    static NOW: Cell<Instant> = Cell::default();
}

/// A store in a directory, and the directory of its marks.
fn store() -> (tempfile::TempDir, Store, PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(dir.path().to_owned(), Vec::new());
    let store = Store::open(&cluster).unwrap();
    store.create().unwrap();
    let deputy_cluster::Store::Directory { path } = cluster.resolved_store() else { unreachable!() };
    (dir, store, path.join(format!("{}/marks", cluster.id)))
}

fn host(store: &Store, disk: &Path) -> Host {
    let mut host = Host::new(store.clone(), ServerId(0), disk.into());
    host.clock = Box::new(|| NOW.get());
    host
}

/// One of server 0.
fn process(store: &Store, disk: &Path, stamps: OnDisk) -> Marks {
    Marks::new(host(store, disk), Stamps::new(stamps, UNSYNCED_FOR))
}

fn at(index: u64) -> Mark {
    Mark { commit: Position { term: 1, index }, ..Mark::default() }
}

fn recovering() -> Status {
    Status { role: Role::Recovering, ..Status::default() }
}

/// Returns what the replica is told.
fn exchange(marks: &Marks, replica: Status) -> Result<News, StoreError> {
    let (mut schedule, mut told) = (Schedule::default(), None);
    schedule.heed(deputy_history::twins::Standing::Alone);
    block_on(marks.exchange(&[replica], |_, news| told = Some(news), &mut schedule)).map(|()| told.unwrap())
}

fn read(marks: &Marks) -> Result<News, StoreError> {
    exchange(marks, recovering())
}

fn write(marks: &Marks, mark: Mark) -> Result<(), StoreError> {
    block_on(marks.write_news(vec![(SHARD, mark)]))
}
