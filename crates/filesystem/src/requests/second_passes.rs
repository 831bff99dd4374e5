//! An `open` with `O_CREAT` that has lost the race for its name, to something that only the kernel can open.
//!
//! It gets `ESTALE`, at which the kernel starts over, but only once. So the client core *reserves* the name meanwhile: other
//! mounts wait for it, and the second pass finds what the first has met. The reservation ends with that pass, or else soon by itself.

use std::time::Duration;

use deputy_client::{Call, op};
use deputy_kernel_cache::Tid;
use deputy_proto::{Instant, Place};

use super::{Filesystem, Origin};
use crate::busy_mutex::BusyMutex;
use crate::host::Host;

/// No reservation lasts this long.
const KEPT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SecondPasses(BusyMutex<Vec<SecondPass>>);

struct SecondPass {
    thread: Tid,
    place: Place,
    began: Instant,
    has_looked: bool,
}

impl SecondPasses {
    pub(super) fn begin(&self, now: Instant, thread: Tid, place: Place) {
        self.0.lock().push(SecondPass { thread, place, began: now, has_looked: false });
    }

    /// Returns the name that the thread needs no longer, once `call` has ended. The kernel may look that up several times.
    pub(super) fn follow(&self, now: Instant, thread: Tid, call: &Call) -> Option<Place> {
        let mut passes = self.0.lock();
        passes.retain(|pass| now.since(pass.began) < KEPT);
        let index = passes.iter().position(|pass| pass.thread == thread)?;
        let pass = &mut passes[index];
        let is_over = match *call {
            Call::Lookup { ref place } => {
                pass.has_looked |= *place == pass.place;
                false
            }
            Call::GetAttr { ino } | Call::GetAttrAndXattrs { ino } | Call::ReadLink { ino } => {
                pass.has_looked && ino != pass.place.dir
            }
            Call::Create { .. } | Call::Open { .. } => true,
            _ => false,
        };
        is_over.then(|| passes.swap_remove(index).place)
    }
}

impl<H: Host> Filesystem<H> {
    pub(super) async fn end_second_pass(&self, origin: Origin, place: Place) {
        // It can't fail, and the reservation would end in any case.
        let _ = self.call_core(origin, op::Unreserve { place }.into()).await;
    }
}
