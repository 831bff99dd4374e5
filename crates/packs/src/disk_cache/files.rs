//! The disk cache's directory, which any number of processes use at once. Every call here may block.
//!
//! It has a file for each segment, and a ledger of the room that they take. Writers take turns under `flock`, and readers
//! take no lock. Nothing is synced: after a crash the checksums say what is left.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::SystemTime;

use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use super::runs::{HEADER_BYTES, Runs, SEGMENT_BYTES, parse_header};

const LEDGER: &str = "ledger";
/// Files with any other are not the cache's, and are left alone.
const EXTENSION: &str = "runs";
/// No record goes beyond this, however many small ones there are.
const MAX_FILE_BYTES: u64 = 2 * SEGMENT_BYTES as u64;
const DISK_BLOCK_BYTES: u64 = 4096;

pub(super) struct Files {
    pub(super) dir: PathBuf,
    pub(super) limit_bytes: u64,
}

impl Files {
    /// All of it, or at least what it has of the bytes that are `wanted`. Counts as a use of the file. A damaged one is deleted.
    pub(super) fn read(&self, name: &str, wanted: Option<Range<u32>>) -> io::Result<Runs> {
        self.check_privacy()?;
        let mut file = File::open(self.path(name))?;
        let len = file.metadata()?.len().min(MAX_FILE_BYTES);
        let span = wanted.and_then(|it| span_of(&file, len, &it)).unwrap_or(0..MAX_FILE_BYTES);
        if span.start > 0 {
            file.seek(SeekFrom::Start(span.start))?;
        }
        let mut records = Vec::with_capacity((span.end.min(len) - span.start) as usize);
        (&file).take(span.end - span.start).read_to_end(&mut records)?;
        let Some(runs) = Runs::decode(xxh3_64(name.as_bytes()), records.into()) else {
            fs::remove_file(self.path(name))?;
            return Err(io::Error::other(format!("{name} was damaged")));
        };
        file.set_modified(SystemTime::now())?;
        Ok(runs)
    }

    /// Adds whatever the file lacks of `runs`, if there is room.
    pub(super) fn append(&self, name: &str, runs: &Runs) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        self.check_privacy()?;
        let file = open_locked(self.path(name))?;
        let (written, end) = written_runs(&file)?;
        let records = runs.encode(xxh3_64(name.as_bytes()), &written);
        let new_end = end + records.len() as u64;
        if new_end == end || new_end > MAX_FILE_BYTES {
            return Ok(());
        }
        // It stays locked during the write, since a recount would miss bytes that are only reserved.
        let ledger = open_locked(self.dir.join(LEDGER))?;
        if !self.reserve(&ledger, on_disk(new_end) - on_disk(end))? {
            return fs::remove_file(self.path(name));
        }
        if file.metadata()?.len() > end {
            file.set_len(end)?;
        }
        file.write_all_at(&records, end)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.{EXTENSION}"))
    }

    /// Whoever else could write there could choose what files contain, and whoever could read there could read them all.
    fn check_privacy(&self) -> io::Result<()> {
        let dir = fs::metadata(&self.dir)?;
        match dir.uid() == rustix::process::geteuid().as_raw() && dir.mode() & 0o077 == 0 {
            true => Ok(()),
            false => Err(io::Error::other("it must belong to the mount's user, and have mode 700")),
        }
    }

    /// Returns whether there is room. It is entered before it is used, so a process that dies leaves too high a count.
    fn reserve(&self, ledger: &File, bytes: u64) -> io::Result<bool> {
        let mut entry = [[0; 8]; 2];
        let entered =
            ledger.read_exact_at(entry.as_flattened_mut(), 0).ok().map(|()| u64::from_le_bytes(entry[0]));
        let used = match entered {
            Some(used) if entry == ledger_entry(used)? && used + bytes <= self.capacity(used)? => used,
            _ => self.make_room(bytes)?,
        };
        let has_room = used + bytes <= self.capacity(used)?;
        ledger.write_all_at(ledger_entry(used + if has_room { bytes } else { 0 })?.as_flattened(), 0)?;
        Ok(has_room)
    }

    /// At most half of what the disk would have free without the cache.
    fn capacity(&self, used: u64) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        Ok(self.limit_bytes.min(u64::midpoint(used, disk.f_bavail * disk.f_frsize)))
    }

    /// Deletes the files that were used longest ago, until a tenth of the capacity is free beside `bytes`. Returns what the rest take.
    fn make_room(&self, bytes: u64) -> io::Result<u64> {
        let paths = fs::read_dir(&self.dir)?.flatten().map(|entry| entry.path());
        let paths = paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION));
        let mut files: Vec<(Metadata, PathBuf)> =
            paths.filter_map(|path| Some((path.symlink_metadata().ok()?, path))).collect();
        files.sort_by_key(|(file, _)| (file.mtime(), file.mtime_nsec()));
        let mut used = files.iter().map(|(file, _)| on_disk(file.len())).sum();
        let goal = (self.capacity(used)? / 10 * 9).saturating_sub(bytes);
        for (file, path) in files {
            if used > goal && fs::remove_file(path).is_ok() {
                used -= on_disk(file.len());
            }
        }
        Ok(used)
    }
}

/// A count, and its checksum. That holds only until the machine restarts, which may lose any write.
fn ledger_entry(used: u64) -> io::Result<[[u8; 8]; 2]> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    Ok([used, xxh3_64(&[&boot[..], &used.to_le_bytes()].concat())].map(u64::to_le_bytes))
}

fn on_disk(len: u64) -> u64 {
    len.next_multiple_of(DISK_BLOCK_BYTES)
}

fn open_locked(path: PathBuf) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.lock().map(|()| file)
}

/// What each whole record in the first `len` bytes claims to have, and where it is.
fn records_of(file: &File, len: u64) -> impl Iterator<Item = (Range<u32>, Range<u64>)> {
    let record_at = move |start: u64| {
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, start).ok()?;
        let (run, _) = parse_header(&header)?;
        let end = start + (HEADER_BYTES + run.len()) as u64;
        (end <= len).then_some((run, start..end))
    };
    std::iter::successors(record_at(0), move |(_, last)| record_at(last.end))
}

/// What the whole records claim to have, and where they end.
fn written_runs(file: &File) -> io::Result<(RangeSet<u32>, u64)> {
    let (mut runs, mut end) = (RangeSet::new(), 0);
    for (run, place) in records_of(file, file.metadata()?.len()) {
        runs.insert(run);
        end = place.end;
    }
    Ok((runs, end))
}

/// From the first record that has any of the `wanted` bytes to the last, if they have all. No two have the same.
fn span_of(file: &File, len: u64, wanted: &Range<u32>) -> Option<Range<u64>> {
    // On a cold disk the headers then take one wait, and not one each.
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::WillNeed);
    let (mut start, mut found) = (None, 0);
    records_of(file, len).find_map(|(run, place)| {
        found += (run.start.max(wanted.start)..run.end.min(wanted.end)).len();
        start = start.or((found > 0).then_some(place.start));
        Some(start?..place.end).filter(|_| found >= wanted.len())
    })
}
