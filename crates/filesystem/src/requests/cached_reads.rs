//! The few descriptors whose reads go through the page cache, and the threads that may be in the middle of one.
//!
//! The kernel takes hold of a page first, and looks at the file's size after. If a thread loses its processor in between, and the
//! size is raised meanwhile, it copies the zeros at the end of a page that has been dropped. So a drop waits for such threads.
//! So does whatever raises the size, since a purge may have given up on them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deputy_client::Handle;
use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use deputy_proto::probe::Defence;
use rustc_hash::FxHashMap;

use super::Filesystem;
use crate::host::Host;

/// A thread that has run for this long has looked at the size.
const STEP_TIME: Duration = Duration::from_millis(1);
const LOOK_INTERVAL: Duration = Duration::from_micros(500);

/// To be kept until the kernel has been sent the bytes that it came with.
#[must_use]
pub struct Unsent(Arc<()>);

/// Each thread that has read through one descriptor, and how often.
pub(super) type Readers = FxHashMap<Tid, u64>;

impl<H: Host> Filesystem<H> {
    /// A `read` that may reach the end begins with a getattr that names its descriptor.
    pub(super) fn begin_cached_read(&self, descriptor: (Ino, Handle), thread: Tid) {
        self.files.descriptor(descriptor, |it| {
            it.readers.iter_mut().for_each(|readers| *readers.entry(thread).or_default() += 1);
        });
    }

    /// A fill has its bytes, and waits for nothing but the processor.
    pub(super) fn note_fill(&self, ino: Ino) -> Unsent {
        let unsent = Unsent(Arc::default());
        self.files.with(ino, |file| {
            if file.has_followed_readers() {
                file.fills.retain(|it| it.strong_count() > 0);
                file.fills.push(Arc::downgrade(&unsent.0));
            }
        });
        unsent
    }

    fn latest_reads(&self, ino: Ino) -> BTreeSet<(Handle, Tid, u64)> {
        self.files.with(ino, |file| {
            let followed = file.descriptors().filter_map(|(handle, it)| Some((handle, it.readers.as_ref()?)));
            followed
                .flat_map(|(handle, readers)| readers.iter().map(move |(&thread, &n)| (handle, thread, n)))
                .collect()
        })
    }

    /// Returns when each reader has slept, run for a moment, or begun another read. This has no limit.
    pub(super) async fn let_readers_pass(&self, ino: Ino) {
        // A reader whose page is on its way sleeps, but will wake with that in hand.
        let fills = self.files.with(ino, |file| file.fills.clone());
        while fills.iter().any(|it| it.strong_count() > 0) {
            self.host.sleep(LOOK_INTERVAL).await;
        }
        let has_passed = |thread, first: &mut Option<Duration>| match self.host.run_time(thread) {
            // One that waits for a page has none in hand, and may be waiting for us.
            Ok(Some(time)) => !self.host.is_awake(thread) || time >= *first.get_or_insert(time) + STEP_TIME,
            Ok(None) => true,
            Err(_) => false,
        };
        let readers = self.latest_reads(ino).into_iter().filter(|_| Defence::AwaitReaders.is_on());
        let mut awake = Vec::from_iter(readers.map(|read| (read, None)));
        awake.retain_mut(|(read, first)| !has_passed(read.1, first));
        while !awake.is_empty() {
            self.host.sleep(LOOK_INTERVAL).await;
            let latest = self.latest_reads(ino);
            awake.retain_mut(|(read, first)| latest.contains(read) && !has_passed(read.1, first));
        }
    }
}
