//! Work for a log, and what it must then hold.

use std::fs::File;
use std::path::Path;

use deputy_proto::ShardId;
use deputy_replica::{Entry, HardState, LogWrite, Payload, Position};

use crate::disk::error::DiskError;
use crate::disk::layout::{Numbered, Queue};
use crate::disk::log::{DIR, Log};

pub(super) const IDLE: usize = 0;
pub(super) const BUSY: usize = 1;

pub(super) fn open(disk: &Path) -> Result<Log, DiskError> {
    Log::open(disk, File::open(disk).unwrap(), 1500)
}

pub(super) fn files(disk: &Path, queue: Queue) -> Vec<Numbered> {
    queue.files(&disk.join(DIR)).unwrap()
}

pub(super) fn newest(disk: &Path, queue: Queue) -> Numbered {
    files(disk, queue).pop().unwrap()
}

pub(super) type Contents = (HardState, Vec<Entry>);

/// What a shard's log holds from the first of the `expected` entries on.
pub(super) fn load(log: &Log, shard: usize, (_, expected): &Contents) -> Contents {
    log.reader(ShardId(shard as u16)).load(expected.first().map_or(0, |entry| entry.position.index))
}

#[derive(Clone, Default)]
pub(super) struct Workload {
    pub confirmed: [Contents; 2],
    /// The same, with the write that is under way.
    attempted: [Contents; 2],
}

impl Workload {
    /// Checks that `log` has all that was confirmed, and goes on from what it has.
    pub(super) fn resume(&mut self, log: &Log) {
        for shard in [IDLE, BUSY] {
            if load(log, shard, &self.attempted[shard]) == self.attempted[shard] {
                self.confirmed[shard] = self.attempted[shard].clone();
            }
            assert_eq!(load(log, shard, &self.confirmed[shard]), self.confirmed[shard]);
        }
        self.attempted = self.confirmed.clone();
    }

    /// Writes one entry. According to `turn` that also replaces one, or trims or clears the log.
    pub(super) fn write(&mut self, log: &Log, turn: u64) -> Result<(), DiskError> {
        let (shard, write) = self.attempt(turn);
        log.writer(ShardId(shard as u16)).write(vec![write])?;
        self.confirmed = self.attempted.clone();
        Ok(())
    }

    pub(super) fn attempt(&mut self, turn: u64) -> (usize, LogWrite) {
        let shard = if turn % 40 < 3 { IDLE } else { BUSY };
        let (state, mut entries) = self.confirmed[shard].clone();
        let state =
            HardState { term: state.term + 1, is_intact: true, has_differed: turn % 40 == 38, ..state };
        let index = entries.last().map_or(1, |last| last.position.index + u64::from(turn % 7 != 6));
        let mut data = vec![0; 400];
        fastrand::Rng::with_seed(state.term).fill(&mut data);
        let entry =
            Entry { position: Position { term: state.term, index }, payload: Payload::Data(data.into()) };
        let (clear, trim) = (turn % 40 == 25, (turn % 10 == 9).then_some(index - 1));
        entries.retain(|it| !clear && trim.is_none() && it.position.index < index);
        entries.push(entry.clone());
        self.attempted[shard] = (state.clone(), entries);
        (shard, LogWrite { state, clear, entries: vec![entry], trim, ..LogWrite::default() })
    }

    pub(super) fn trim_first(&mut self, log: &Log, shard: usize) -> Result<(), DiskError> {
        let (state, entries) = &mut self.attempted[shard];
        let (state, trim) = (state.clone(), Some(entries.remove(0).position.index));
        log.writer(ShardId(shard as u16)).write(vec![LogWrite { state, trim, ..LogWrite::default() }])?;
        self.confirmed = self.attempted.clone();
        Ok(())
    }

    pub(super) fn write_and_purge(&mut self, log: &Log, turns: u64) {
        for turn in 0..turns {
            self.write(log, turn).and_then(|()| log.purge()).unwrap();
        }
    }
}

/// The log on `disk` is whole, and stays so through new files, purges and two more starts.
pub(super) fn assert_usable(disk: &Path, mut workload: Workload) {
    apart(|| {
        for turns in [22, 4, 0] {
            let log = open(disk).unwrap();
            workload.resume(&log);
            workload.write_and_purge(&log, turns);
        }
    });
    assert!(!disk.join("log.damaged").exists());
}

/// The engine keeps each thread's last read by its place alone, and would mix up two logs.
pub(super) fn apart<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}
