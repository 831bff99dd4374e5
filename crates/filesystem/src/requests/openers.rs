//! Letting a killed program end though the servers are away, and the kernel has it wait for a page's write-back.
//!
//! No signal ends that wait, and no request tells of it. So a write-back that is slow looks at the threads that have opened its file.
//! It is hurried only for one that is dying, since stores that wait in their page outlast an eviction, and recorded ones don't.

use std::pin::pin;

use deputy_client::Handle;
use deputy_kernel_cache::Tid;
use deputy_proto::{Ino, Instant};
use futures_util::future::{Either, select};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Filesystem, Origin, PATIENCE_OF_DYING};
use crate::host::Host;

#[derive(Default)]
pub(super) struct Openers(Mutex<FxHashMap<Ino, File>>);

#[derive(Default)]
struct File {
    threads: FxHashMap<Handle, Tid>,
    /// Many write-backs share one look.
    next_look: Instant,
    /// Its write-backs are hurried until then.
    hurried_until: Instant,
}

impl Openers {
    pub(super) fn opened(&self, ino: Ino, handle: Handle, thread: Tid) {
        self.0.lock().entry(ino).or_default().threads.insert(handle, thread);
    }

    pub(super) fn released(&self, ino: Ino, handle: Handle) {
        let mut files = self.0.lock();
        if files.get_mut(&ino).is_some_and(|it| it.threads.remove(&handle).is_some() && it.threads.is_empty())
        {
            files.remove(&ino);
        }
    }
}

impl<H: Host> Filesystem<H> {
    pub(super) async fn hurrying_for_the_dying<T>(
        &self,
        origin: Origin,
        ino: Ino,
        write_back: impl Future<Output = T>,
    ) -> T {
        let mut write_back = pin!(write_back);
        loop {
            let wait = async {
                if self.openers.0.lock().get(&ino).is_some_and(|it| self.host.now() < it.hurried_until) {
                    self.host.hurry(origin.id);
                }
                self.host.sleep(PATIENCE_OF_DYING).await;
            };
            match select(write_back.as_mut(), pin!(wait)).await {
                Either::Left((outcome, _)) => return outcome,
                Either::Right(_) => self.look_at_openers(ino),
            }
        }
    }

    fn look_at_openers(&self, ino: Ino) {
        let now = self.host.now();
        let threads = self.openers.0.lock().get_mut(&ino).filter(|it| it.next_look <= now).map(|file| {
            file.next_look = now + PATIENCE_OF_DYING;
            FxHashSet::from_iter(file.threads.values().copied())
        });
        if threads.into_iter().flatten().any(|it| self.host.is_dying(it))
            && let Some(file) = self.openers.0.lock().get_mut(&ino)
        {
            file.hurried_until = now + 2 * PATIENCE_OF_DYING;
        }
    }
}
