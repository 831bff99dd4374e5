//! Tells what a crash has left from damage, before the log engine sees either. The engine would cut both off, or panic.
//!
//! No write to a queue begins until the one before it is synced. So a crash can tear only a queue's last write: the
//! header of its newest file, or a batch with none behind it. That was never confirmed, and is cut. Any other fault
//! is damage, and then nothing is changed.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::error::{At, DiskError};
use super::files;
use super::layout::{Batch, BatchReader, Change, MOVING, Numbered, Queue};
use super::patient::persist;
use super::placed::HEADER_BYTES;

/// A log without this file is from format 6 or 7. Those kept dead files for reuse, and deleted later ones, so a crash left
/// a gap in the numbers. Nor did they say when they were [`MOVING`].
const IN_ORDER: &str = "in-order";

pub(super) struct Damage {
    pub why: String,
    /// What makes a true log by itself, though an older or shorter one. For each queue: its first files.
    pub sound: [Vec<Prefix>; 2],
}

/// The first `len` bytes of a file.
pub(super) struct Prefix {
    pub path: PathBuf,
    pub len: u64,
}

enum Fault {
    Torn,
    Damaged,
    /// Some earlier file has lost its end, or is from another time.
    Hole,
}

/// Leaves the log in `dir` whole and on the disk, or says how it is damaged.
pub(super) fn inspect(dir: &Path) -> Result<Option<Damage>, DiskError> {
    let is_in_order = dir.join(IN_ORDER).try_exists().at(dir)?;
    let appended = Survey::of(Queue::Append, dir, is_in_order)?;
    let mut moved = Survey::of(Queue::Rewrite, dir, is_in_order)?;
    if let Some(why) = appended.damage.or(moved.damage.clone()) {
        // Otherwise entries that were replaced could come to lie between their successors.
        if moved.damage.is_some() || !appended.has_reached_newest {
            moved.sound.clear();
        }
        return Ok(Some(Damage { why, sound: [appended.sound, moved.sound] }));
    }
    for (torn, dead) in [(appended.torn, appended.dead), (moved.torn, moved.dead)] {
        torn.into_iter().try_for_each(|Prefix { path, len }| files::cut(&path, len))?;
        dead.iter().try_for_each(|path| files::remove_for_good(path))?;
    }
    if !is_in_order {
        files::create_empty(&dir.join(IN_ORDER))?;
    }
    Ok(None)
}

/// What one queue's files were found to be.
#[derive(Default)]
struct Survey {
    sound: Vec<Prefix>,
    torn: Option<Prefix>,
    dead: Vec<PathBuf>,
    damage: Option<String>,
    /// Whether every file before the newest is whole.
    has_reached_newest: bool,
}

impl Survey {
    fn of(queue: Queue, dir: &Path, is_in_order: bool) -> Result<Survey, DiskError> {
        let all = queue.files(dir).at(dir)?;
        let mut survey = Survey::default();
        let Some(newest) = all.last() else { return Ok(survey) };
        repeat_last_write(newest).at(&newest.path)?;
        files::drop_from_cache(&newest.path)?;

        let mut runs = all.chunk_by(|file, next| file.number + 1 == next.number);
        let run = if is_in_order { runs.next() } else { runs.next_back() }.unwrap_or_default();
        if is_in_order {
            survey.damage =
                runs.next().map(|run| format!("the file before {} is missing", run[0].path.display()));
        } else {
            survey.dead.extend(runs.flatten().map(|file| file.path.clone()));
        }

        let may_be_torn = queue == Queue::Append || !is_in_order || dir.join(MOVING).try_exists().at(dir)?;
        let mut spans = (queue == Queue::Append).then(Spans::default);
        for file in run {
            survey.has_reached_newest = file.number == newest.number;
            let (len, fault) = match read_through(file, spans.as_mut()) {
                Err(error) if has_bad_sector(file, &error) => {
                    (end_of_whole_batches(file).0, Some(Fault::Damaged))
                }
                outcome => outcome.at(&file.path)?,
            };
            let (prefix, name) = (|| Prefix { path: file.path.clone(), len }, file.path.display());
            survey.sound.extend((len > 0).then(prefix));
            match fault {
                None => continue,
                Some(Fault::Torn) if survey.has_reached_newest && len == 0 => survey.dead.push(prefix().path),
                Some(Fault::Torn) if survey.has_reached_newest && may_be_torn => survey.torn = Some(prefix()),
                Some(Fault::Torn | Fault::Damaged) => {
                    survey.damage = Some(format!("{name} is damaged at byte {len}"))
                }
                Some(Fault::Hole) => {
                    survey.damage = Some(format!("entries are missing before byte {len} of {name}"));
                    survey.sound.truncate(1);
                    survey.has_reached_newest = false;
                }
            }
            break;
        }
        Ok(survey)
    }
}

/// How many of a file's first bytes are sound, and why no more. Damage to entries before the last batch shows only when they
/// are read, since they may be dead.
fn read_through(file: &Numbered, mut spans: Option<&mut Spans>) -> io::Result<(u64, Option<Fault>)> {
    let mut reader = BatchReader::open(file)?;
    if !reader.has_header() {
        return Ok((0, Some(if reader.len <= HEADER_BYTES as u64 { Fault::Torn } else { Fault::Damaged })));
    }
    let mut last = None;
    while let Some(batch) = reader.next_batch()? {
        if spans.as_mut().is_some_and(|spans| !batch.changes.iter().all(|change| spans.follow(change))) {
            return Ok((batch.place.start, Some(Fault::Hole)));
        }
        last = Some(batch);
    }
    let len = match last {
        Some(batch) if !reader.has_whole_entries(&batch)? => {
            let (len, outcome) = end_of_whole_batches(file);
            outcome.map(|()| len)?
        }
        _ => reader.offset,
    };
    if len == reader.len {
        return Ok((len, None));
    }
    Ok((len, Some(if reader.has_batch_after(len)? { Fault::Damaged } else { Fault::Torn })))
}

/// Where the last batch with whole entries ends, up to an error if there is one. The engine accepts no file that ends in another.
fn end_of_whole_batches(file: &Numbered) -> (u64, io::Result<()>) {
    let mut end = 0;
    let outcome = BatchReader::open(file).and_then(|mut batches| {
        let mut entries = BatchReader::open(file)?;
        end = batches.offset;
        while let Some(batch) = batches.next_batch()? {
            if entries.has_whole_entries(&batch)? {
                end = batch.place.end;
            }
        }
        Ok(())
    });
    (end, outcome)
}

/// Whether `error` lasts, and is the file's own. Any other only stops this start.
fn has_bad_sector(file: &Numbered, error: &io::Error) -> bool {
    let is_eio = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
    let fails_again = |mut file| io::copy(&mut file, &mut io::sink()).is_err_and(|error| is_eio(&error));
    is_eio(error) && File::open(&file.path).is_ok_and(fails_again)
}

/// Its sync may have failed. It is then only in the page cache, and its place on the disk may be unreadable until it is written.
fn repeat_last_write(file: &Numbered) -> io::Result<()> {
    let Ok(mut reader) = BatchReader::open(file) else { return Ok(()) };
    let Some(Batch { place, .. }) = std::iter::from_fn(|| reader.next_batch().ok()?).last() else {
        return Ok(());
    };
    let opened = File::options().read(true).write(true).open(&file.path)?;
    let mut bytes = vec![0; (place.end - place.start) as usize];
    // What can't be read is for the inspection to judge.
    let read = opened.read_exact_at(&mut bytes, place.start);
    read.map_or(Ok(()), |()| persist(&file.path, || opened.write_all_at(&bytes, place.start)))
}

/// The indexes that each group holds.
#[derive(Default)]
struct Spans(HashMap<u64, Range<u64>>);

impl Spans {
    /// Returns false if the change leaves a hole.
    fn follow(&mut self, (group, change): &(u64, Change)) -> bool {
        let span = self.0.entry(*group).or_default();
        match change {
            Change::Add(added) if span.is_empty() => *span = added.clone(),
            Change::Add(added) if added.start > span.end => return false,
            Change::Add(added) => *span = span.start.min(added.start)..added.end,
            Change::DropBefore(index) => span.start = span.start.max(*index),
        }
        true
    }
}
