//! Finding out whether threads have filed their replies: see `recipients.rs` in `deputy_kernel_cache`.

use std::time::Duration;

use deputy_kernel_cache::{CHECK_INTERVAL, Recipient};

use super::Filesystem;
use crate::host::Host;

/// Most threads need only a moment. The pauses double from here.
const FIRST_PAUSE: Duration = Duration::from_micros(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

impl<H: Host> Filesystem<H> {
    /// Runs for as long as any reply is not known to be filed.
    pub(super) async fn watch_recipients(&self) {
        loop {
            self.host.sleep(CHECK_INTERVAL).await;
            let Some(mut silent) = self.with(|cache| cache.watch(self.host.now())).await else { return };
            self.keep_unfiled(&mut silent).await;
        }
    }

    /// This has no limit, since a thread may get no processor for any length of time.
    pub(super) async fn await_recipients(&self, recipients: &[Recipient]) {
        let (mut unfiled, mut pause) = (recipients.to_vec(), FIRST_PAUSE);
        self.keep_unfiled(&mut unfiled).await;
        while !unfiled.is_empty() {
            self.host.sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
            self.keep_unfiled(&mut unfiled).await;
        }
    }

    /// Takes one look at each.
    pub(super) async fn keep_unfiled(&self, recipients: &mut Vec<Recipient>) {
        for &recipient in &*recipients {
            if self.inspect_cache(|cache| cache.can_check(recipient))
                && let Ok(run_time) = self.host.run_time(recipient.thread)
            {
                self.with(|cache| cache.checked(recipient, run_time)).await;
            }
        }
        self.inspect_cache(|cache| recipients.retain(|&recipient| !cache.has_filed(recipient)));
    }
}
