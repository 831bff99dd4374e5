//! The writes to one open file of a claimed tree.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use deputy_client::Stat;
use deputy_kernel_cache::Tid;

#[derive(Default)]
pub(crate) struct Writes {
    /// The last pages of writes, whose drops may follow the answer, and so meet any later write.
    pub(crate) dropped_late: BTreeSet<u64>,
    /// The pages of the other drops that a write may have met.
    pub(crate) dropping: Vec<Range<u64>>,
    /// What a direct write is changing, until its pages have been dropped.
    pub(crate) bypassed: Option<Range<u64>>,
    /// How many write-backs have begun.
    pub(crate) write_backs: u64,
    /// The write-backs under way that leave nothing out for such a write.
    pub(crate) whole_write_backs: u32,
    /// The size from before each of the latest writes that made it longer, oldest first, until the kernel has a later one. With it
    /// are the attributes, unless a write-back has overtaken those.
    pub(crate) before_writes: VecDeque<(u64, Option<Stat>)>,
    pub(crate) rest: Option<Rest>,
}

impl Writes {
    pub(crate) fn ended_write_backs(&self) -> u64 {
        self.write_backs - u64::from(self.whole_write_backs)
    }
}

/// The end of an append. It is in the file, and the kernel has yet to send it.
pub(crate) struct Rest {
    pub(crate) thread: Tid,
    pub(crate) range: Range<u64>,
    /// The kernel's size will leave it out if the thread is killed now.
    pub(crate) is_uncounted: bool,
}
