//! Every shard's log, in one `raft-engine`. The writes of a [`Group`] share one sync.
//!
//! The engine knows a log by a group number, and expects a number not to be used again once its log is
//! deleted. So a shard moves to a new group whenever its log is cleared.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deputy_proto::{ShardId, decode, encode};
use deputy_replica::{Entry, HardState, LogWrite, Payload, Position, contain};
use lz4::block::CompressionMode;
use parking_lot::{Mutex, RwLock};
use raft_engine::Error::Corruption;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};
use raft_proto::eraftpb::{Entry as Record, EntryType};

use super::error::{At, DiskError};
use super::files;
use super::log_files::LogFiles;
use super::salvage;

pub(super) const DIR: &str = "log";
/// Writes wait while others have left less than this free, so that a purge usually has room to work, and the server to start.
pub(super) const RESERVE_BYTES: u64 = 32 << 20;
/// The log and small checkpoints may themselves take the rest of the reserve. Otherwise a dead log could keep itself from being freed.
pub(super) const LEAST_FREE_BYTES: u64 = RESERVE_BYTES / 2;
pub(super) const FILE_BYTES: u64 = 32 << 20;
/// The engine purges only a log of more files than this.
const UNPURGED_FILES: u64 = 4;
/// So much of a log is copied at a time.
const COPIED_BYTES: u64 = 4 << 20;
/// Gives up sooner on bytes that do not compress, such as those of most small files.
const COMPRESSION: CompressionMode = CompressionMode::FAST(8);
/// No more writes join a group of this size, since reading any entry reads its whole group.
const FULL_GROUP_BYTES: usize = 8 << 20;
const STATE_KEY: &[u8] = b"standing";
/// A group number is a shard's number, plus this for each time that its log was cleared.
const GENERATION: u64 = 1 << 16;
/// A group that no shard uses. Formats 6 and 7 wrote to it.
const SCRATCH_GROUP: u64 = u64::MAX;

/// The engine stores only protobuf messages, and this is the one that it is made for.
struct RaftEntries;

impl MessageExt for RaftEntries {
    type Entry = Record;

    fn index(entry: &Record) -> u64 {
        entry.index
    }
}

/// Writes of any shards, as one batch. The engine would write several batches one by one, and sync once. A power cut could then keep a
/// later one without an earlier, which no start could tell from damage.
#[derive(Default)]
pub(crate) struct Group(LogBatch);

impl Group {
    pub(crate) fn is_full(&self) -> bool {
        self.0.approximate_size() >= FULL_GROUP_BYTES
    }
}

#[derive(Clone)]
pub(crate) struct Log(Arc<Shared>);

struct Shared {
    path: PathBuf,
    engine: Engine<LogFiles>,
    /// The engine can panic if a read meets a purge, so a purge holds this for writing.
    reading: RwLock<()>,
    /// Held for each write, and for a compaction, which could delete a batch that the engine has yet to index. It is set if either has failed.
    appending: Mutex<bool>,
    /// The disk's directory, locked.
    disk: File,
}

impl Log {
    /// Everything that it holds is then on the disk.
    pub(super) fn open(disk: &Path, lock: File, file_bytes: u64) -> Result<Log, DiskError> {
        let path = disk.join(DIR);
        salvage::prepare(&path)?;
        let engine = open_engine(&path, file_bytes)?;
        let partial = path.join(salvage::PARTIAL);
        if partial.try_exists().at(&partial)? {
            mark_damaged(&engine).at(&path)?;
            files::remove_for_good(&partial)?;
        }
        let (reading, appending) = Default::default();
        Ok(Log(Arc::new(Shared { path, engine, reading, appending, disk: lock })))
    }

    fn group(&self, shard: ShardId) -> Option<u64> {
        let groups = self.0.engine.raft_groups().into_iter();
        groups.filter(|group| *group != SCRATCH_GROUP && group % GENERATION == u64::from(shard.0)).max()
    }

    /// It has nothing of any shard after the first so many.
    pub(crate) fn shards(&self) -> u16 {
        let groups = self.0.engine.raft_groups().into_iter().filter(|group| *group != SCRATCH_GROUP);
        groups.map(|group| (group % GENERATION + 1) as u16).max().unwrap_or(0)
    }

    /// One that has only been told who the founders are is still blank.
    pub(super) fn is_blank(&self, shard: ShardId) -> bool {
        let state = self.reader(shard).load(u64::MAX).0;
        let has_entries = self.group(shard).and_then(|group| self.0.engine.last_index(group)).is_some();
        !state.members.is_known() || state.members.version == 1 && state.term <= 1 && !has_entries
    }

    /// A shard has one writer at a time.
    pub(crate) fn writer(&self, shard: ShardId) -> LogWriter {
        LogWriter { log: self.clone(), group: self.group(shard).unwrap_or(shard.0.into()) }
    }

    /// Writes `group`, and syncs it. After an error nothing more is written.
    pub(crate) fn commit(&self, Group(mut batch): Group) -> Result<(), DiskError> {
        if batch.is_empty() {
            return Ok(());
        }
        let mut is_broken = self.0.appending.lock();
        if *is_broken {
            return Err(io::Error::other("a write or a compaction of the log has failed")).at(&self.0.path);
        }
        self.0.engine.write(&mut batch, true).map(drop).inspect_err(|_| *is_broken = true).at(&self.0.path)
    }

    pub(crate) fn reader(&self, shard: ShardId) -> LogReader {
        LogReader { log: self.clone(), shard }
    }

    /// Whether dead entries take more of the disk than is free, or much of one that `is_short`, and there is room to move the `live_bytes` among them.
    pub(crate) fn is_crowded(&self, live_bytes: u64, is_short: bool) -> bool {
        let dead_bytes = (self.0.engine.get_used_size() as u64).saturating_sub(live_bytes);
        (is_short && dead_bytes > UNPURGED_FILES * FILE_BYTES || !files::has_room(&self.0.disk, dead_bytes))
            && files::has_room(&self.0.disk, RESERVE_BYTES + live_bytes)
    }

    /// Whether the log is half dead, and could not grow large enough to be purged, but there is room to move the `live_bytes`.
    pub(crate) fn is_cramped(&self, live_bytes: u64) -> bool {
        !files::has_room(&self.0.disk, 3 * RESERVE_BYTES)
            && files::has_room(&self.0.disk, LEAST_FREE_BYTES / 2 + live_bytes)
            && files::usage(&self.0.path) > (2 * live_bytes).max(LEAST_FREE_BYTES / 4)
    }

    /// Moves all that is live to new files, and deletes the old. Writers wait meanwhile. After an error other than `Rotten`, nothing more is written.
    pub(crate) fn compact(&self) -> Result<(), DiskError> {
        if !self.rotten_shards().is_empty() {
            return Err(DiskError::Rotten(self.0.path.clone()));
        }
        let (_no_reads, mut is_broken) = (self.0.reading.write(), self.0.appending.lock());
        // The engine panics if the disk fails here.
        let outcome = contain(|| {
            self.0.engine.purge_manager().must_rewrite_append_queue(None, None);
            self.0.engine.purge_manager().must_rewrite_rewrite_queue();
        });
        *is_broken |= outcome.is_err();
        outcome.map_err(io::Error::other).at(&self.0.path)
    }

    /// Frees the files that trimming has emptied, moving what idle shards have left in them. The engine moves more than a
    /// few entries of one shard only at the tenth purge that finds them in the way.
    pub(crate) fn purge(&self) -> Result<(), DiskError> {
        let _no_reads = self.0.reading.write();
        match self.0.engine.purge_expired_files() {
            // Only a read fails so. The engine has synced its deletions by then, and frees no file that is still needed.
            Err(Corruption(_)) => Err(DiskError::Rotten(self.0.path.clone())),
            outcome => outcome.map(drop).at(&self.0.path),
        }
    }

    /// Those with an entry that fails its checksum. It reads all.
    pub(crate) fn rotten_shards(&self) -> Vec<ShardId> {
        let (engine, _no_purge) = (&self.0.engine, self.0.reading.read());
        let is_rotten = |&group: &u64| {
            (engine.first_index(group).unwrap_or(1)..=engine.last_index(group).unwrap_or(0))
                .any(|index| matches!(engine.get_entry::<RaftEntries>(group, index), Err(Corruption(_))))
        };
        let groups = engine.raft_groups().into_iter().filter(|&group| group != SCRATCH_GROUP);
        groups.filter(is_rotten).map(|group| ShardId((group % GENERATION) as u16)).collect()
    }
}

fn open_engine(path: &Path, file_bytes: u64) -> Result<Engine<LogFiles>, DiskError> {
    let dir = path.to_str().ok_or_else(|| io::Error::other("the path is not UTF-8")).at(path)?;
    let config = raft_engine::Config {
        dir: dir.to_owned(),
        target_file_size: ReadableSize(file_bytes),
        purge_threshold: ReadableSize(UNPURGED_FILES * file_bytes),
        batch_compression_threshold: ReadableSize(0),
        // After a crash, dead files that were kept for reuse can't be told from live ones.
        enable_log_recycle: false,
        ..raft_engine::Config::default()
    };
    Engine::open_with_file_system(config, Arc::new(LogFiles)).at(path)
}

/// Records that any shard may have lost entries.
fn mark_damaged(engine: &Engine<LogFiles>) -> raft_engine::Result<()> {
    let mut batch = LogBatch::default();
    for group in engine.raft_groups() {
        if let Some(state) = hard_state(engine, group) {
            batch.put(group, STATE_KEY.to_vec(), HardState { is_intact: false, ..state }.encode())?;
        }
    }
    engine.write(&mut batch, true).map(drop)
}

fn hard_state(engine: &Engine<LogFiles>, group: u64) -> Option<HardState> {
    HardState::decode(&engine.get(group, STATE_KEY)?)
}

pub(crate) struct LogWriter {
    log: Log,
    group: u64,
}

impl LogWriter {
    /// Whether `writes` can be made without eating into the reserve.
    pub(crate) fn has_room_for(&self, writes: &[LogWrite]) -> bool {
        let bytes: u64 = writes.iter().flat_map(|write| &write.entries).map(Entry::bytes).sum();
        let Shared { disk, path, .. } = &*self.log.0;
        let frees_space = writes.iter().any(|write| write.trim.is_some());
        // A trim must get past the writes that have filled the log's part.
        let least_free = if frees_space { LEAST_FREE_BYTES * 3 / 4 } else { LEAST_FREE_BYTES };
        files::has_room(disk, RESERVE_BYTES + bytes)
            || files::has_room(disk, RESERVE_BYTES.saturating_sub(files::usage(path)).max(least_free) + bytes)
    }

    /// For a whole log, which one write could not take.
    pub(super) fn write_in_parts(&mut self, state: &HardState, entries: Vec<Entry>) -> Result<(), DiskError> {
        let mut write =
            |entries| self.write(vec![LogWrite { state: state.clone(), entries, ..LogWrite::default() }]);
        let (mut part, mut bytes) = (Vec::new(), 0);
        for entry in entries {
            bytes += entry.bytes();
            part.push(entry);
            if bytes >= COPIED_BYTES {
                write(std::mem::take(&mut part))?;
                bytes = 0;
            }
        }
        write(part)
    }

    /// Makes `writes` as one, and syncs them. After an error the writer is of no more use.
    pub(crate) fn write(&mut self, writes: Vec<LogWrite>) -> Result<(), DiskError> {
        let mut group = Group::default();
        self.add(writes, &mut group)?;
        self.log.commit(group)
    }

    /// Makes `writes` part of a group, which must be committed before any other that has a later write of this shard.
    pub(crate) fn add(&mut self, writes: Vec<LogWrite>, Group(batch): &mut Group) -> Result<(), DiskError> {
        let path = &self.log.0.path;
        let Some(state) = writes.last().map(|write| write.state.encode()) else { return Ok(()) };
        for write in writes {
            if write.clear {
                batch.add_command(self.group, Command::Clean);
                self.group += GENERATION;
            }
            let entries = write.entries.into_iter().map(compress).collect::<io::Result<Vec<_>>>().at(path)?;
            batch.add_entries::<RaftEntries>(self.group, &entries).at(path)?;
            if let Some(trim) = write.trim {
                batch.add_command(self.group, Command::Compact { index: trim + 1 });
            }
        }
        batch.put(self.group, STATE_KEY.to_vec(), state).at(path)
    }
}

#[derive(Clone)]
pub(crate) struct LogReader {
    log: Log,
    shard: ShardId,
}

impl LogReader {
    /// The hard state, and the entries from `first` on as far as they can be read.
    pub(crate) fn load(&self, first: u64) -> (HardState, Vec<Entry>) {
        let Some(group) = self.log.group(self.shard) else { return Default::default() };
        let engine = &self.log.0.engine;
        let mut state = hard_state(engine, group).unwrap_or_default();
        let mut entries = Vec::new();
        let first = first.max(engine.first_index(group).unwrap_or(1));
        for index in first..=engine.last_index(group).unwrap_or(0) {
            match self.entry(group, index) {
                Ok(entry) => entries.push(entry),
                Err(error) => {
                    tracing::error!(shard = %self.shard, index, %error, "the log is damaged from this entry on");
                    state.is_intact = false;
                    break;
                }
            }
        }
        (state, entries)
    }

    pub(super) fn read(&self, first: u64, last: u64) -> Result<Vec<Entry>, DiskError> {
        let group = self.log.group(self.shard).unwrap_or(self.shard.0.into());
        (first..=last).map(|index| self.entry(group, index)).collect()
    }

    fn entry(&self, group: u64, index: u64) -> Result<Entry, DiskError> {
        let Shared { path, engine, reading, .. } = &*self.log.0;
        let _no_purge = reading.read();
        let entry = engine.get_entry::<RaftEntries>(group, index).at(path)?;
        let entry = entry.ok_or_else(|| io::Error::other(format!("entry {index} is gone"))).at(path)?;
        decompress(entry).at(path)
    }
}

/// The engine could compress for us. But it keeps the fact that it did outside every checksum, and with that one
/// bit flipped it takes the compressed bytes for entries.
fn compress(Entry { position, payload }: Entry) -> io::Result<Record> {
    let mut record = Record { term: position.term, index: position.index, ..Record::default() };
    match payload {
        Payload::Data(data) => record.data = data,
        Payload::Members(members) => {
            (record.entry_type, record.context) = (EntryType::EntryConfChange, encode(&members).into());
        }
    }
    record.data = lz4::block::compress(&record.data, Some(COMPRESSION), true)?.into();
    Ok(record)
}

fn decompress(record: Record) -> io::Result<Entry> {
    let data = lz4::block::decompress(&record.data, None)?;
    let payload = match record.entry_type {
        EntryType::EntryNormal => Payload::Data(data.into()),
        _ => Payload::Members(decode(&record.context).map_err(io::Error::other)?),
    };
    Ok(Entry { position: Position { term: record.term, index: record.index }, payload })
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A megabyte that does not compress.
    pub(crate) fn entry(index: u64) -> Entry {
        let mut data = vec![0; 1 << 20];
        fastrand::Rng::with_seed(index).fill(&mut data);
        Entry { position: Position { term: 1, index }, payload: Payload::Data(data.into()) }
    }

    pub(crate) fn append(index: u64) -> Vec<LogWrite> {
        vec![LogWrite { entries: vec![entry(index)], ..LogWrite::default() }]
    }
}
