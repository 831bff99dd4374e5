//! Letting a killed program end though the servers are away, and the kernel has it wait for a page's write-back.
//!
//! No signal ends that wait, and no request tells of it. So a write-back that is slow looks at the threads that have opened its file.
//! It is hurried only for one that is dying, since stores that wait in their page outlast an eviction, and recorded ones don't.

use std::pin::pin;

use deputy_proto::{Ino, Instant};
use futures_util::future::{Either, select};
use rustc_hash::FxHashSet;

use super::{Filesystem, Origin, PATIENCE_OF_DYING};
use crate::host::Host;

#[derive(Default)]
pub(super) struct Hurry {
    /// Many write-backs share one look.
    next_look: Instant,
    /// The file's write-backs are hurried until then.
    until: Instant,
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
                if self.files.is(ino, |file| self.host.now() < file.hurry.until) {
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
        let threads = self.files.with(ino, |file| {
            (file.hurry.next_look <= now).then(|| {
                file.hurry.next_look = now + PATIENCE_OF_DYING;
                FxHashSet::from_iter(file.descriptors().map(|(_, it)| it.opener))
            })
        });
        if threads.into_iter().flatten().any(|it| self.host.is_dying(it)) {
            self.files.with(ino, |file| file.hurry.until = now + 2 * PATIENCE_OF_DYING);
        }
    }
}
