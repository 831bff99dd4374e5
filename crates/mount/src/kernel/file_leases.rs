//! Which files a program has a lease on (`F_SETLEASE`). No request tells of one, and an `open` would break it.

use std::fs::File;
use std::io::{self, BufReader, Read};

use deputy_proto::Ino;
use rustc_hash::FxHashSet;

use super::device_number::DeviceNumber;

/// About 20,000 locks. A user may take any number, and must not hold up everybody's syncs.
const MAX_TABLE_BYTES: u64 = 1 << 20;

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
