//! One replica's disk, in memory, for simulations. It holds only what has been synced; a clone is an old copy.

use std::marker::PhantomData;

use bytes::Bytes;
use deputy_proto::ServerId;

use crate::checkpoint::{self, Owner};
use crate::entry::Entry;
use crate::machine::Machine;
use crate::storage::{Finished, HardState, Job, LogWrite, Stored};

pub struct MemoryDisk<M> {
    contents: Contents,
    machine: PhantomData<fn() -> M>,
}

#[derive(Clone, Default)]
struct Contents {
    state: HardState,
    entries: Vec<Entry>,
    checkpoint: Bytes,
    incoming: Vec<u8>,
}

impl<M> Clone for MemoryDisk<M> {
    fn clone(&self) -> Self {
        MemoryDisk { contents: self.contents.clone(), machine: PhantomData }
    }
}

impl<M: Machine> MemoryDisk<M> {
    pub fn blank() -> Self {
        MemoryDisk { contents: Contents::default(), machine: PhantomData }
    }

    /// The disk of one of a new shard's first members.
    pub fn formatted(placement: Vec<ServerId>) -> Self {
        let mut disk = Self::blank();
        disk.write(&LogWrite::bootstrap(placement));
        disk
    }

    pub fn load(&self) -> Stored<M> {
        let Contents { state, entries, checkpoint, .. } = self.contents.clone();
        Stored { state, entries, checkpoint: checkpoint::read(&checkpoint[..]).ok() }
    }

    /// Carries out a write, sync included.
    pub fn write(&mut self, write: &LogWrite) {
        let Contents { state, entries, .. } = &mut self.contents;
        *state = write.state.clone();
        if write.clear {
            entries.clear();
        }
        if let (Some(new), Some(old)) = (write.entries.first(), entries.first()) {
            let kept = new.position.index.checked_sub(old.position.index).map(|kept| kept as usize);
            entries.truncate(kept.filter(|kept| *kept <= entries.len()).expect("a write leaves no hole"));
        }
        entries.extend_from_slice(&write.entries);
        if let Some(trim) = write.trim {
            entries.retain(|entry| entry.position.index > trim);
        }
    }

    /// Carries out a job, syncs included.
    pub fn run(&mut self, job: Job<M>) -> Finished<M> {
        let Contents { entries, checkpoint, incoming, .. } = &mut self.contents;
        match job {
            Job::Save { header, snapshot } => {
                let mut file = Vec::new();
                let bytes = checkpoint::write::<M>(&mut file, Owner::default(), &header, &snapshot).ok();
                *checkpoint = file.into();
                Finished::Saved { position: header.position, bytes }
            }
            Job::Receive { offset, bytes } => {
                let range = offset as usize..offset as usize + bytes.len();
                incoming.resize(incoming.len().max(range.end), 0);
                incoming[range].copy_from_slice(&bytes);
                Finished::Received { is_written: true }
            }
            Job::Verify { position, bytes } => {
                incoming.truncate(bytes as usize);
                Finished::Verified {
                    is_sound: checkpoint::verify(&incoming[..])
                        .is_ok_and(|(_, header)| header.position == position),
                }
            }
            Job::Install { position, bytes } => {
                let mut file = std::mem::take(incoming);
                file.truncate(bytes as usize);
                let read = checkpoint::read(&file[..]).ok().filter(|read| read.header.position == position);
                if read.is_some() {
                    *checkpoint = file.into();
                }
                Finished::Installed(read)
            }
            Job::DiscardIncoming => {
                incoming.clear();
                Finished::Discarded
            }
            Job::DiscardCheckpoint => {
                checkpoint.clear();
                Finished::Discarded
            }
            Job::ReadChunk { to, checkpoint: position, offset, len } => {
                let bytes = checkpoint.get(offset as usize..offset as usize + len as usize);
                Finished::Chunk { to, checkpoint: position, offset, bytes: bytes.map(Bytes::copy_from_slice) }
            }
            Job::ReadLog { to, first, last } => {
                let start = entries.binary_search_by_key(&first, |entry| entry.position.index).ok();
                let found = start.and_then(|start| entries.get(start..=start + (last - first) as usize));
                Finished::Entries { to, first, entries: found.map(<[Entry]>::to_vec) }
            }
        }
    }

    /// Loses the last `count` entries, though they were synced.
    pub fn tear_log(&mut self, count: usize) {
        let entries = &mut self.contents.entries;
        entries.truncate(entries.len().saturating_sub(count));
    }

    /// Changes one byte of the checkpoint, if there is one.
    pub fn damage_checkpoint(&mut self) {
        let mut file = self.contents.checkpoint.to_vec();
        let middle = file.len() / 2;
        if let Some(byte) = file.get_mut(middle) {
            *byte = byte.wrapping_add(1);
        }
        self.contents.checkpoint = file.into();
    }

    /// The size of the log and the checkpoint.
    pub fn bytes(&self) -> u64 {
        self.contents.checkpoint.len() as u64 + self.contents.entries.iter().map(Entry::bytes).sum::<u64>()
    }
}
