//! What readers on other mounts cost a writer that keeps making files, and removing those that they have seen.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;

use crate::churn::{number_in_scattered_name, scattered_name};
use crate::rounding::{rate, ratio};

/// Files that the writer keeps.
const WINDOW: u64 = 500;

#[derive(Serialize)]
pub(super) struct Watched {
    alone: Phase,
    listed: Phase,
    looked_up: Phase,
    /// As by `ls -l`.
    listed_and_looked_up: Phase,
}

#[derive(Serialize)]
struct Phase {
    changes_per_s: u64,
    share_of_rate_alone: f64,
    longest_stall_ms: f64,
    reads_per_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reading {
    Nothing,
    Lists,
    Lookups,
    Both,
}

/// The first mount writes.
pub(super) fn measure(parents: &[PathBuf], span: Duration) -> anyhow::Result<Watched> {
    let mut rate_alone = None;
    let mut phase = |reading: Reading| -> anyhow::Result<Phase> {
        let dirs = Vec::from_iter(parents.iter().map(|parent| parent.join(format!("{reading:?}"))));
        fs::create_dir(&dirs[0])?;
        (0..WINDOW).try_for_each(|number| File::create_new(path_of(&dirs[0], number)).map(drop))?;
        let (created, end) = (&AtomicU64::new(WINDOW), Instant::now() + span);
        let (stall, reads) = thread::scope(|scope| {
            let readers = dirs[1..].iter().map(|dir| scope.spawn(move || read(dir, reading, created, end)));
            let readers = Vec::from_iter(readers);
            let stall = write(&dirs[0], created, end);
            (
                stall,
                readers
                    .into_iter()
                    .map(|it| it.join().expect("it does not panic"))
                    .sum::<anyhow::Result<u64>>(),
            )
        });
        let changes_per_s = rate(2 * (created.load(Ordering::SeqCst) - WINDOW), span);
        Ok(Phase {
            changes_per_s,
            share_of_rate_alone: ratio(changes_per_s as f64, *rate_alone.get_or_insert(changes_per_s) as f64),
            longest_stall_ms: stall?.as_micros() as f64 / 1000.0,
            reads_per_s: rate(reads?, span),
        })
    };
    Ok(Watched {
        alone: phase(Reading::Nothing)?,
        listed: phase(Reading::Lists)?,
        looked_up: phase(Reading::Lookups)?,
        listed_and_looked_up: phase(Reading::Both)?,
    })
}

fn path_of(dir: &Path, number: u64) -> PathBuf {
    dir.join(scattered_name(number).to_string())
}

/// Returns the longest time that one create and one removal took.
fn write(dir: &Path, created: &AtomicU64, end: Instant) -> anyhow::Result<Duration> {
    let (mut last, mut stall) = (Instant::now(), Duration::ZERO);
    while last < end {
        File::create_new(path_of(dir, created.load(Ordering::SeqCst)))?;
        fs::remove_file(path_of(dir, created.fetch_add(1, Ordering::SeqCst) - WINDOW))?;
        let now = Instant::now();
        (last, stall) = (now, stall.max(now - last));
    }
    Ok(stall)
}

/// Returns how many listings and lookups it made.
fn read(dir: &Path, reading: Reading, created: &AtomicU64, end: Instant) -> anyhow::Result<u64> {
    let mut reads = 0;
    while reading != Reading::Nothing && Instant::now() < end {
        let newest = created.load(Ordering::SeqCst) - 1;
        let mut numbers = vec![newest];
        if reading != Reading::Lookups {
            let names =
                fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name())).collect::<anyhow::Result<Vec<_>>>()?;
            numbers =
                names.iter().filter_map(|name| number_in_scattered_name(name.as_encoded_bytes())).collect();
            let (first, last) = (numbers.iter().min().unwrap_or(&0), numbers.iter().max().unwrap_or(&0));
            let is_right = *last >= newest && last - first + 1 == numbers.len() as u64;
            ensure!(
                is_right,
                "after file {newest}, a listing has {} of the files {first} to {last}",
                numbers.len()
            );
            reads += 1;
        }
        for number in numbers.into_iter().take_while(|_| reading != Reading::Lists && Instant::now() < end) {
            let may_be_removed = || number + WINDOW < created.load(Ordering::SeqCst);
            match fs::symlink_metadata(path_of(dir, number)) {
                Err(error) if error.kind() == ErrorKind::NotFound && may_be_removed() => {}
                result => _ = result?,
            }
            reads += 1;
        }
    }
    Ok(reads)
}
