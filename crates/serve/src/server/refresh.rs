//! The waiting and the system calls for a getattr that can't be answered yet: see `refresh.rs` in `deputy_kernel_cache`.

use deputy_client::Stat;
use deputy_kernel_cache::{NodeId, Notification, Tid, Truncate};
use deputy_proto::Ino;
use parking_lot::Mutex;

use super::Server;
use super::invalidate::POLL_INTERVAL;
use crate::errno::{Errno, Result};
use crate::host::{Host, OwnStat};

/// The files that the mount is itself statting, once for each getattr that waits for that.
#[derive(Default)]
pub(super) struct OwnStats(Mutex<Vec<Ino>>);

impl<H: Host> Server<H> {
    /// Fails if `waiter` is being killed.
    pub(super) async fn await_truncate(&self, ino: Ino, waiter: Tid) -> Result<()> {
        loop {
            match self.inspect_cache(|cache| cache.truncate_of(ino)) {
                None => return Ok(()),
                Some(Truncate::Unanswered) if self.is_killed(waiter) => return Err(Errno::INTR),
                Some(Truncate::Unanswered) => self.host.sleep(POLL_INTERVAL).await,
                Some(truncate @ Truncate::Answered(thread, _)) => {
                    self.await_recipients(vec![thread]).await;
                    self.with(|cache| cache.truncate_finished(ino, truncate)).await;
                    return Ok(());
                }
            }
        }
    }

    /// Returns whether the kernel is now up to date. It is sent no notification unless our own `stat` has worked.
    pub(super) async fn refresh(&self, stat: &Stat, waiter: Tid, must_stat: bool) -> bool {
        if must_stat && !self.stat_until_taken(stat.ino, waiter).await {
            return false;
        }
        let (node, refresh) = (NodeId::of(stat.ino), self.with(|cache| cache.begin_refresh(stat)).await);
        if refresh.must_drop_pages()
            && self.host.notify(Notification::AttributesAndPages(node)).await.is_err()
        {
            return false;
        }
        let raise = self.with(|cache| cache.pages_dropped(self.host.now(), refresh)).await;
        let is_raised = self.host.raise_size(node, raise.size).await.is_ok();
        self.with(|cache| cache.end_raise(raise, is_raised)).await;
        is_raised
    }

    /// Each write makes the kernel discard the attributes that are on their way, so a busy writer could starve our own `stat`.
    pub(super) async fn pace_write(&self, ino: Ino) {
        if self.own_stats.0.lock().contains(&ino) {
            self.host.sleep(POLL_INTERVAL).await;
        }
    }

    async fn stat_until_taken(&self, ino: Ino, waiter: Tid) -> bool {
        self.own_stats.0.lock().push(ino);
        let is_taken = loop {
            let Ok(OwnStat { has_taken_access, cached_size }) = self.host.stat_open_file(waiter, ino).await
            else {
                break false;
            };
            let is_taken = has_taken_access && self.with(|cache| cache.kernel_has(ino, cached_size)).await;
            if is_taken || self.is_killed(waiter) {
                break is_taken;
            }
            self.host.sleep(POLL_INTERVAL).await;
        };
        let mut files = self.own_stats.0.lock();
        let index = files.iter().position(|&other| other == ino).expect("we added it");
        files.swap_remove(index);
        is_taken
    }

    fn is_killed(&self, thread: Tid) -> bool {
        thread.is_visible() && self.host.is_dying(thread)
    }
}
