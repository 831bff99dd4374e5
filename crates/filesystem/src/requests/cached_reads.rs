//! The few descriptors whose reads go through the page cache, and the threads that may be in the middle of one.
//!
//! The kernel takes hold of a page first, and looks at the file's size after. If a thread loses its processor in between, and the
//! size is raised meanwhile, it copies the zeros at the end of a page that has been dropped. So a drop waits for such threads.
//! So does whatever raises the size, since a purge may have given up on them.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use deputy_client::Handle;
use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use deputy_proto::probe::Defence;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Filesystem;
use crate::host::Host;

/// A thread that has run for this long has looked at the size.
const STEP_TIME: Duration = Duration::from_millis(1);
const LOOK_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct CachedReads(Mutex<FxHashMap<Ino, File>>);

#[derive(Default)]
struct File {
    descriptors: FxHashMap<Handle, Readers>,
    fills: Vec<Weak<()>>,
}

/// To be kept until the kernel has been sent the bytes that it came with.
#[must_use]
pub struct Unsent(Arc<()>);

/// Each thread that has read through one descriptor, and how often.
type Readers = FxHashMap<Tid, u64>;

impl CachedReads {
    pub(super) fn opened(&self, ino: Ino, handle: Handle) {
        self.0.lock().entry(ino).or_default().descriptors.insert(handle, Readers::default());
    }

    pub(super) fn released(&self, ino: Ino, handle: Handle) {
        let mut files = self.0.lock();
        let open = files.get_mut(&ino).map(|file| &mut file.descriptors);
        if open.is_some_and(|open| open.remove(&handle).is_some() && open.is_empty()) {
            files.remove(&ino);
        }
    }

    /// A `read` that may reach the end begins with a getattr that names its descriptor.
    pub(super) fn begin(&self, ino: Ino, handle: Handle, thread: Tid) {
        if let Some(readers) = self.0.lock().get_mut(&ino).and_then(|file| file.descriptors.get_mut(&handle))
        {
            *readers.entry(thread).or_default() += 1;
        }
    }

    /// A fill has its bytes, and waits for nothing but the processor.
    pub(super) fn filled(&self, ino: Ino) -> Unsent {
        let unsent = Unsent(Arc::default());
        if let Some(File { fills, .. }) = self.0.lock().get_mut(&ino) {
            fills.retain(|it| it.strong_count() > 0);
            fills.push(Arc::downgrade(&unsent.0));
        }
        unsent
    }

    fn fills(&self, ino: Ino) -> Vec<Weak<()>> {
        self.0.lock().get(&ino).map(|file| file.fills.clone()).unwrap_or_default()
    }

    fn latest(&self, ino: Ino) -> BTreeSet<(Handle, Tid, u64)> {
        let files = self.0.lock();
        let open = files.get(&ino).into_iter().flat_map(|file| &file.descriptors);
        open.flat_map(|(&handle, readers)| readers.iter().map(move |(&thread, &n)| (handle, thread, n)))
            .collect()
    }
}

impl<H: Host> Filesystem<H> {
    /// Returns when each reader has slept, run for a moment, or begun another read. This has no limit.
    pub(super) async fn let_readers_pass(&self, ino: Ino) {
        // A reader whose page is on its way sleeps, but will wake with that in hand.
        let fills = self.cached_reads.fills(ino);
        while fills.iter().any(|it| it.strong_count() > 0) {
            self.host.sleep(LOOK_INTERVAL).await;
        }
        let has_passed = |thread, first: &mut Option<Duration>| match self.host.run_time(thread) {
            // One that waits for a page has none in hand, and may be waiting for us.
            Ok(Some(time)) => !self.host.is_awake(thread) || time >= *first.get_or_insert(time) + STEP_TIME,
            Ok(None) => true,
            Err(_) => false,
        };
        let readers = self.cached_reads.latest(ino).into_iter().filter(|_| Defence::AwaitReaders.is_on());
        let mut awake = Vec::from_iter(readers.map(|read| (read, None)));
        awake.retain_mut(|(read, first)| !has_passed(read.1, first));
        while !awake.is_empty() {
            self.host.sleep(LOOK_INTERVAL).await;
            let latest = self.cached_reads.latest(ino);
            awake.retain_mut(|(read, first)| latest.contains(read) && !has_passed(read.1, first));
        }
    }
}
