//! A cached write that fails. It has filled its pages by then, and Linux 7.3 keeps those.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_kernel_cache::NodeId;
use deputy_proto::Ino;
use futures_util::future::select;

use crate::host::Host;
use crate::requests::Filesystem;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);

impl<H: Host> Filesystem<H> {
    /// Call before any cached write is answered.
    pub(super) async fn drop_refused(&self, ino: Ino, sent: Range<u64>, written_to: u64) {
        let (node, page) = (NodeId::of(ino), self.host.page_bytes());
        let is_refused = written_to < sent.end;
        let [first, first_refused, last] =
            [sent.start, written_to, sent.end.max(sent.start + 1) - 1].map(|it| it / page * page);
        let doubtful = {
            let mut nodes = self.claimed.nodes.lock();
            let pages = &mut nodes.open_file(ino).dropped_late;
            pages.extend(is_refused.then_some(last));
            Vec::from_iter(pages.range(first..=last).copied())
        };
        if first_refused < last {
            Box::pin(self.host.drop_pages(node, first_refused..last)).await;
        }
        for offset in doubtful {
            Box::pin(self.drop_unless_locked(node, offset)).await;
        }
    }

    /// A write keeps its last page locked until it is answered, if that has not been read. The drop then follows the answer.
    async fn drop_unless_locked(&self, node: NodeId, offset: u64) {
        let dropper = Arc::new(OnceLock::new());
        let is_locked = async {
            while dropper.get().is_none_or(|&thread| self.host.is_awake(thread)) {
                self.host.sleep(LOOK_INTERVAL).await;
            }
        };
        select(pin!(self.host.drop_page(node, offset, Arc::clone(&dropper))), pin!(is_locked)).await;
    }
}
