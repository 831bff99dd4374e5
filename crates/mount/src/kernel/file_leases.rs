//! Which files a program has a lease on (`F_SETLEASE`). No request tells of one, and an `open` would break it.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use deputy_proto::Ino;
use rustc_hash::FxHashSet;

use super::device_number::DeviceNumber;

/// About 20,000 locks. A user may take any number, and must not hold up everybody's syncs.
const MAX_TABLE_BYTES: u64 = 1 << 20;
const MAX_DESCRIPTORS: usize = 2048;

/// It spares most calls of [`leased_files`].
#[derive(Default)]
pub(crate) struct LeaseFinder {
    /// The descriptor that gave the last answer.
    last: Option<(PathBuf, OsString)>,
}

impl LeaseFinder {
    /// For a file that has been opened once, by the thread whose directory in `/proc` is `opener`. Any descriptor of it will tell.
    pub(crate) fn is_leased(&mut self, file: (DeviceNumber, Ino), opener: &Path) -> io::Result<bool> {
        let listing =
            std::iter::once_with(|| fs::read_dir(opener.join("fdinfo"))).flatten().flatten().flatten();
        let descriptors = listing.take(MAX_DESCRIPTORS).map(|it| (opener.to_owned(), it.file_name()));
        for (thread, number) in self.last.take().into_iter().chain(descriptors) {
            if let Some(is_leased) = lease_through(&thread, &number, file) {
                self.last = Some((thread, number));
                return Ok(is_leased);
            }
        }
        Ok(leased_files(file.0)?.contains(&file.1))
    }
}

/// Whether that descriptor has a lease, if it is one of this file.
fn lease_through(thread: &Path, number: &OsStr, (mount, ino): (DeviceNumber, Ino)) -> Option<bool> {
    let about = fs::read_to_string(thread.join("fdinfo").join(number)).ok()?;
    let shown = about.lines().find_map(|it| it.strip_prefix("ino:"))?.trim().parse().ok()?;
    let is_file = Ino(shown) == ino && DeviceNumber::at(&thread.join("fd").join(number)).ok()? == mount;
    is_file.then(|| about.lines().any(|it| lease_in(it).is_some()))
}

/// It can take tens of milliseconds.
pub(crate) fn leased_files(mount: DeviceNumber) -> io::Result<FxHashSet<Ino>> {
    let mut leased = FxHashSet::default();
    // The table comes a page at a time, and a lock that ends in between hides another.
    for _ in 0..2 {
        let table = io::read_to_string(BufReader::new(File::open("/proc/locks")?).take(MAX_TABLE_BYTES))?;
        leased.extend(table.lines().filter_map(lease_in).filter(|it| it.0 == mount).map(|it| it.1));
    }
    Ok(leased)
}

fn lease_in(line: &str) -> Option<(DeviceNumber, Ino)> {
    let (_, lease) = line.split_once(" LEASE ")?;
    let mut numbers = lease.split_whitespace().nth_back(2)?.split(':');
    let mut hex = || u32::from_str_radix(numbers.next()?, 16).ok();
    Some((DeviceNumber::new(hex()?, hex()?), Ino(numbers.next()?.parse().ok()?)))
}
