//! The waiting and the system calls for a getattr that can't be answered yet: see `refresh.rs` in `deputy_kernel_cache`.

use std::os::fd::{AsFd, BorrowedFd};
use std::thread;
use std::time::Duration;

use deputy_client::Stat;
use deputy_kernel_cache::{NodeId, Truncate};
use deputy_proto::Ino;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Statx, StatxFlags, statx};
use rustix::io::Errno;

use super::Mount;
use crate::cache::now;
use crate::task::Task;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The files that the mount is itself statting, once for each getattr that waits for that.
#[derive(Default)]
pub(super) struct OwnStats(Mutex<Vec<Ino>>);

impl Mount {
    /// Returns false if `waiter` is being killed.
    pub(super) fn await_truncate(&self, ino: Ino, waiter: Task) -> bool {
        loop {
            match self.cache.with(|cache| cache.truncate_of(ino)) {
                None => return true,
                Some(Truncate::Unanswered) if is_killed(waiter) => return false,
                Some(Truncate::Unanswered) => thread::sleep(POLL_INTERVAL),
                Some(truncate @ Truncate::Answered(thread, _)) => {
                    self.cache.await_recipient(thread);
                    self.cache.with(|cache| cache.truncate_finished(ino, truncate));
                    return true;
                }
            }
        }
    }

    /// Returns whether the kernel is now up to date. It is sent no notification unless our own `stat` has worked.
    pub(super) fn refresh(&self, stat: &Stat, waiter: Task, must_stat: bool) -> bool {
        if must_stat && !self.stat_until_taken(stat.ino, waiter) {
            return false;
        }
        let (node, refresh) = (NodeId::of(stat.ino), self.cache.with(|cache| cache.begin_refresh(stat)));
        if refresh.must_drop_pages() && self.cache.invalidate_pages(node).is_err() {
            return false;
        }
        let raise = self.cache.with(|cache| cache.pages_dropped(now(), refresh));
        let is_raised = self.device.wait().raise_size(node, raise.size).is_ok();
        self.cache.with(|cache| cache.end_raise(raise, is_raised));
        is_raised
    }

    /// Each write makes the kernel discard the attributes that are on their way, so a busy writer could starve our own `stat`.
    pub(super) fn pace_write(&self, ino: Ino, reply: impl FnOnce() + Send + 'static) {
        if !self.own_stats.0.lock().contains(&ino) {
            return reply();
        }
        self.defer(move || {
            thread::sleep(POLL_INTERVAL);
            reply();
        });
    }

    fn stat_until_taken(&self, ino: Ino, waiter: Task) -> bool {
        let Some(file) = waiter.find_open_file(*self.device_number.wait(), ino) else { return false };
        self.own_stats.0.lock().push(ino);
        let is_taken = loop {
            match self.stat_once(ino, file.as_fd()) {
                Ok(false) if !is_killed(waiter) => thread::sleep(POLL_INTERVAL),
                result => break result == Ok(true),
            }
        };
        let mut files = self.own_stats.0.lock();
        let index = files.iter().position(|&other| other == ino).expect("we added it");
        files.swap_remove(index);
        is_taken
    }

    /// Asks ourselves through the kernel, and then asks the kernel alone.
    fn stat_once(&self, ino: Ino, file: BorrowedFd<'_>) -> Result<bool, Errno> {
        let stat = |how| statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS);
        let (answered, cached) = (stat(AtFlags::STATX_FORCE_SYNC)?, stat(AtFlags::STATX_DONT_SYNC)?);
        if cached.stx_ino != ino.0 {
            // The program closed its descriptor as we looked, and used the number again.
            return Err(Errno::BADF);
        }
        let access = |file: &Statx| (file.stx_mode, file.stx_uid, file.stx_gid);
        Ok(access(&answered) == access(&cached)
            && self.cache.with(|cache| cache.kernel_has(ino, cached.stx_size)))
    }
}

fn is_killed(task: Task) -> bool {
    task.is_visible() && task.is_dying()
}
