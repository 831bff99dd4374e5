//! Raising the kernel's size with a notification.
//!
//! The thread that sends one may get no processor until the file has been cut, and nothing makes the kernel discard it. So no size
//! counts as the kernel's while a raise has yet to take effect.

use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_kernel_cache::{NodeId, Tid};
use parking_lot::Mutex;

use super::Filesystem;
use crate::host::Host;

const LOOK_INTERVAL: Duration = Duration::from_micros(200);

/// Those that are under way, each with its thread.
#[derive(Default)]
pub(super) struct Raises(Mutex<Vec<(NodeId, Arc<OnceLock<Tid>>)>>);

impl<H: Host> Filesystem<H> {
    /// `size` is asked at the last moment.
    pub(super) async fn raise_size(&self, node: NodeId, size: impl FnOnce() -> u64) {
        self.before_new_size(self.ino(node)).await;
        let raiser = Arc::default();
        self.raises.0.lock().push((node, Arc::clone(&raiser)));
        if let Some(size) = NonZeroU64::new(size()) {
            self.cache.lock().doubt_size(node, size.get());
            self.host.raise_size(node, size, Arc::clone(&raiser)).await;
            // It may have come after a truncation.
            self.cache.lock().doubt_size(node, size.get());
        }
        self.raises.0.lock().retain(|(_, other)| !Arc::ptr_eq(other, &raiser));
    }

    /// One whose thread sleeps has taken effect, and may be waiting for a page that the caller has locked.
    pub(super) async fn await_raises(&self, node: NodeId) {
        let is_to_come = |(of, raiser): &(NodeId, Arc<OnceLock<Tid>>)| {
            *of == node && raiser.get().is_none_or(|&it| self.host.is_awake(it))
        };
        let under_way = || self.raises.0.lock().clone();
        while under_way().iter().any(is_to_come) {
            self.host.sleep(LOOK_INTERVAL).await;
        }
    }
}
