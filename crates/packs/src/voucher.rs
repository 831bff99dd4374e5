//! A write to a bucket counts only once the marker has been seen after it. A server's look can do that for many mounts' writes.

use std::time::Duration;

use tokio::sync::oneshot;

/// After this the writer looks by itself.
const PATIENCE: Duration = Duration::from_millis(300);

/// Stands for a write that has ended. If it is dropped, the writer looks by itself.
pub struct Voucher(oneshot::Sender<()>);

impl Voucher {
    /// A look that began after this was handed over has seen the marker.
    pub fn confirm(self) {
        _ = self.0.send(());
    }

    /// Whether one that is given to `ask` is confirmed in time.
    pub(crate) async fn obtain(ask: impl FnOnce(Voucher)) -> bool {
        let (sender, confirmed) = oneshot::channel();
        ask(Voucher(sender));
        matches!(tokio::time::timeout(PATIENCE, confirmed).await, Ok(Ok(())))
    }
}
