//! Which of the mount's files some process has a descriptor of. To the kernel a file that is only mapped is open too.

use std::fs;
use std::time::Instant;

use deputy_proto::Ino;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::kernel::DeviceNumber;

/// The last search of `/proc`, and when it began. The end of a lease asks about all open files at once.
#[derive(Default)]
pub(super) struct Descriptors(Mutex<Option<(Instant, FxHashSet<Ino>)>>);

impl Descriptors {
    /// As of some time since `asked`. This may block.
    pub(super) fn has(&self, mount: DeviceNumber, ino: Ino, asked: Instant) -> bool {
        let mut last = self.0.lock();
        last.take_if(|(began, _)| *began < asked);
        last.get_or_insert_with(|| (Instant::now(), search(mount))).1.contains(&ino)
    }
}

fn search(mount: DeviceNumber) -> FxHashSet<Ino> {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let descriptors = processes.flat_map(|it| fs::read_dir(it.path().join("fd"))).flatten().flatten();
    descriptors
        .flat_map(|it| statx(CWD, it.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO))
        .filter(|it| DeviceNumber::new(it.stx_dev_major, it.stx_dev_minor) == mount)
        .map(|it| Ino(it.stx_ino))
        .collect()
}
