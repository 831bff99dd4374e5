//! What the log's thread writes together, and whom it keeps waiting.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use deputy_proto::{Format, ServerId, ShardId};
use deputy_replica::{LogWrite, WriteId};
use deputy_shard::Shard;

use super::{LogThread, Request};
use crate::disk::{self, Identity, Log, Step, Tmpfs, WATCHER, entry};
use crate::inbox::{Event, Inbox};

const SHARDS: u16 = 3;

#[derive(Clone)]
struct Inboxes(Vec<Arc<Inbox<Shard>>>);

impl Inboxes {
    fn new() -> Inboxes {
        Inboxes((0..SHARDS).map(|shard| Arc::new(Inbox::new(ShardId(shard)))).collect())
    }

    /// A write of a megabyte for each of `indexes`, whose id is the last of those.
    fn request(&self, shard: u16, indexes: std::ops::RangeInclusive<u64>) -> Request<Shard> {
        let (id, entries) = (WriteId(*indexes.end()), indexes.map(entry).collect());
        (ShardId(shard), LogWrite { id, entries, ..LogWrite::default() }, self.0[usize::from(shard)].clone())
    }

    /// The ids that `shard` is told of within `patience`.
    fn logged(&self, shard: u16, patience: Duration) -> Vec<u64> {
        let events = self.0[usize::from(shard)].take(false, Instant::now() + patience).unwrap().events;
        events
            .into_iter()
            .filter_map(|it| if let Event::Logged(id) = it { Some(id.0) } else { None })
            .collect()
    }

    fn all_logged(&self) -> Vec<Vec<u64>> {
        (0..SHARDS).map(|shard| self.logged(shard, Duration::ZERO)).collect()
    }
}

fn open(dir: &Path) -> Log {
    disk::open(dir, Identity { cluster: 7, server: ServerId(0), shards: SHARDS }, Format::NEWEST).unwrap()
}

fn lengths(log: &Log) -> Vec<usize> {
    (0..SHARDS).map(|shard| log.reader(ShardId(shard)).load(0).1.len()).collect()
}

#[test]
fn all_writes_that_come_during_a_sync_share_the_next_and_none_is_confirmed_before_its_own() {
    let (dir, inboxes) = (tempfile::tempdir().unwrap(), Inboxes::new());
    let (log, (writes, requests), (syncs, told)) = (open(dir.path()), mpsc::channel(), mpsc::channel());
    // The file's own first syncs are then over.
    log.writer(ShardId(0)).write(vec![inboxes.request(0, 1..=1).1]).unwrap();
    writes.send(inboxes.request(0, 2..=2)).unwrap();
    let (watched, mut writes) = (inboxes.clone(), Some(writes));
    let (mut changes, mut changes_before) = (0, 0);
    WATCHER.set(Some(Box::new(move |step, _| {
        changes += usize::from(step == Step::Change);
        if step == Step::Sync && std::mem::replace(&mut changes_before, changes) < changes {
            syncs.send(watched.all_logged()).unwrap();
            if let Some(writes) = writes.take() {
                for (shard, index) in [(2, 1), (0, 3), (1, 1), (0, 4)] {
                    writes.send(watched.request(shard, index..=index)).unwrap();
                }
            }
        }
        Ok(())
    })));
    LogThread::new(log.clone(), mpsc::sync_channel(1).0).run(&requests);
    WATCHER.take();

    let as_each_sync_began = Vec::from_iter(told.try_iter());
    assert_eq!(as_each_sync_began, [[vec![], vec![], vec![]], [vec![2], vec![], vec![]]]);
    assert_eq!((inboxes.all_logged(), lengths(&log)), (vec![vec![4], vec![1], vec![1]], vec![4, 1, 1]));
}

#[test]
fn a_shard_whose_write_finds_no_room_holds_up_no_other_and_its_later_writes_leave_no_gap() {
    const PATIENCE: Duration = Duration::from_secs(300);
    let (root, inboxes) = (tempfile::tempdir().unwrap(), Inboxes::new());
    let disk = Tmpfs::mount(root.path().join("disk"), "200m");
    let (log, filler, (writes, requests)) = (open(&disk.0), disk.0.join("filler"), mpsc::channel());
    std::fs::write(&filler, vec![1; 155 << 20]).unwrap();
    let writer = LogThread::new(log.clone(), mpsc::sync_channel(1).0);
    let writer = thread::spawn(move || writer.run(&requests));

    for (shard, indexes) in [(0, 1..=20), (1, 1..=20), (0, 21..=21), (2, 1..=1)] {
        writes.send(inboxes.request(shard, indexes)).unwrap();
    }
    assert_eq!((inboxes.logged(2, PATIENCE), lengths(&log)), (vec![1], vec![0, 0, 1]));

    inboxes.0[1].close();
    // Each of these shows a later turn, and one of those turns has looked at the closed shard again.
    for index in 2..=3 {
        thread::sleep(disk::FULL_DISK_PAUSE);
        writes.send(inboxes.request(2, index..=index)).unwrap();
        assert_eq!(inboxes.logged(2, PATIENCE), [index]);
    }
    std::fs::remove_file(filler).unwrap();
    writes.send(inboxes.request(1, 21..=21)).unwrap();
    drop(writes);
    writer.join().unwrap();
    assert_eq!((inboxes.logged(0, Duration::ZERO), lengths(&log)), (vec![21], vec![21, 0, 3]));
}
