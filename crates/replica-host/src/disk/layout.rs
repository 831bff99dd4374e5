//! The names and bytes of the log engine's files, as far as it takes to tell whether they are whole.
//!
//! A file is a header and then batches. A batch is its lengths, its entries with their checksum, and a footer that
//! lists its items, with a checksum of its own.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use super::placed::{HEADER_BYTES, Placed};

const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
const LENGTHS_BYTES: usize = 16;

/// While this file is there, nothing has been deleted since the last write to the rewrite queue.
pub(super) const MOVING: &str = "moving";

/// One of the engine's two series of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    Append,
    /// What purges have moved out of the other.
    Rewrite,
}

impl Queue {
    pub(super) fn of(path: &Path) -> Option<Queue> {
        match path.extension()?.to_str()? {
            "raftlog" => Some(Queue::Append),
            "rewrite" => Some(Queue::Rewrite),
            _ => None,
        }
    }

    /// Its files in `dir`, oldest first.
    pub(super) fn files(self, dir: &Path) -> io::Result<Vec<Numbered>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            if let Some(number) = number.filter(|_| Queue::of(&path) == Some(self)) {
                files.push(Numbered { number, path });
            }
        }
        files.sort_by_key(|file| file.number);
        Ok(files)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Numbered {
    pub number: u64,
    pub path: PathBuf,
}

/// What an item does to the entries of its group.
pub(super) enum Change {
    Add(Range<u64>),
    DropBefore(u64),
}

pub(super) struct Batch {
    pub place: Range<u64>,
    entries: Range<u64>,
    /// By group.
    pub changes: Vec<(u64, Change)>,
}

pub(super) struct BatchReader {
    file: BufReader<Placed<File>>,
    /// Where the next batch begins.
    pub offset: u64,
    pub len: u64,
    /// What is XORed into the footers' checksums. `None` if the header is not whole.
    signature: Option<u32>,
}

impl BatchReader {
    pub(super) fn open(Numbered { number, path }: &Numbered) -> io::Result<BatchReader> {
        let file = File::open(path)?;
        let len = file.metadata()?.len();
        let (mut file, mut header) = (BufReader::new(Placed(file)), Vec::new());
        file.by_ref().take(HEADER_BYTES as u64).read_to_end(&mut header)?;
        let (offset, signature) = match header.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk) {
            // Formats 6 and 7 gave this shorter header to a file whose own was torn.
            Some((version, _)) if u64::from_be_bytes(*version) == 1 => (MAGIC.len() + 8, Some(0)),
            Some((version, alignment)) if u64::from_be_bytes(*version) == 2 && alignment == [0; 8] => {
                (HEADER_BYTES, Some(*number as u32))
            }
            _ => (0, None),
        };
        let offset = file.seek(SeekFrom::Start(offset as u64))?;
        Ok(BatchReader { file, offset, len, signature })
    }

    pub(super) fn has_header(&self) -> bool {
        self.signature.is_some()
    }

    /// The next batch, if its lengths and its footer are whole. After `None` there are no more.
    pub(super) fn next_batch(&mut self) -> io::Result<Option<Batch>> {
        let (start, left) = (self.offset, (self.len - self.offset) as usize);
        let Some(signature) = self.signature.filter(|_| left >= LENGTHS_BYTES) else { return Ok(None) };
        let mut lengths = [0; LENGTHS_BYTES];
        self.file.read_exact(&mut lengths)?;
        let Some(place) = footer_place(&lengths, left) else { return Ok(None) };
        let mut footer = vec![0; place.len()];
        self.file.seek_relative((place.start - LENGTHS_BYTES) as i64)?;
        self.file.read_exact(&mut footer)?;
        let Some(changes) = checked(&footer, signature).and_then(changes) else { return Ok(None) };
        self.offset += place.end as u64;
        let entries = start + LENGTHS_BYTES as u64..start + place.start as u64;
        Ok(Some(Batch { place: start..self.offset, entries, changes }))
    }

    /// Only once the batches have ended.
    pub(super) fn has_whole_entries(&mut self, batch: &Batch) -> io::Result<bool> {
        Ok(batch.entries.is_empty() || checked(&self.read(batch.entries.clone())?, 0).is_some())
    }

    /// Whether a batch begins anywhere after `offset`. Only once the batches have ended.
    pub(super) fn has_batch_after(&mut self, offset: u64) -> io::Result<bool> {
        let (rest, signature) = (self.read(offset..self.len)?, self.signature.unwrap_or_default());
        Ok((1..rest.len()).map(|start| &rest[start..]).any(|bytes| {
            let place = bytes.first_chunk().and_then(|lengths| footer_place(lengths, bytes.len()));
            place.and_then(|place| checked(&bytes[place], signature)).and_then(changes).is_some()
        }))
    }

    fn read(&mut self, place: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.seek(SeekFrom::Start(place.start))?;
        self.file.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

/// Where the footer lies in a batch that begins with `lengths`, if those fit the bytes that are `left`.
fn footer_place(lengths: &[u8; LENGTHS_BYTES], left: usize) -> Option<Range<usize>> {
    let lengths = u128::from_be_bytes(*lengths);
    let (end, compression, start) = ((lengths >> 72) as usize, (lengths >> 64) as u8, lengths as usize);
    (compression == 0 && LENGTHS_BYTES <= start && start < end && end <= left).then_some(start..end)
}

/// `bytes` without the checksum at their end, if that holds.
fn checked(bytes: &[u8], signature: u32) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body) ^ signature == u32::from_le_bytes(*checksum)).then_some(body)
}

fn changes(mut footer: &[u8]) -> Option<Vec<(u64, Change)>> {
    const ENTRIES: u64 = 1;
    const CLEAN: (u64, u64) = (2, 1);
    const COMPACT: (u64, u64) = (2, 2);
    const PUT: (u64, u64) = (3, 1);
    const DELETE: (u64, u64) = (3, 2);

    let (footer, mut changes) = (&mut footer, Vec::new());
    for _ in 0..take_number(footer)? {
        let group = take_number(footer)?;
        match (take_number(footer)?, take_number(footer)?) {
            (ENTRIES, 0) => {}
            (ENTRIES, count) => {
                let first = take_number(footer)?;
                (0..count).try_for_each(|_| take_number(footer).map(drop))?;
                changes.push((group, Change::Add(first..first.checked_add(count)?)));
            }
            CLEAN => changes.push((group, Change::DropBefore(u64::MAX))),
            COMPACT => changes.push((group, Change::DropBefore(take_number(footer)?))),
            PUT => *footer = postcard::take_from_bytes::<(&[u8], &[u8])>(footer).ok()?.1,
            DELETE => *footer = postcard::take_from_bytes::<&[u8]>(footer).ok()?.1,
            _ => return None,
        }
    }
    Some(changes)
}

/// The engine's numbers are LEB128, as postcard's are.
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(number)
}
