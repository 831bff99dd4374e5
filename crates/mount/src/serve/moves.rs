//! Telling the kernel that another mount has moved a directory.
//!
//! The kernel keeps a directory in one place. When a lookup finds it in another, the kernel only *tries*
//! for the mount's rename lock and the old parent's lock, and after two failures gives `ESTALE`. So unless
//! it can forget the old place, the answer is held back until nobody is seen to have those locks.

use std::thread;
use std::time::Duration;

use deputy_proto::Ino;
use rustc_hash::FxHashMap;

use super::Mount;
use crate::cache::now;
use crate::task::{Activity, Task};

/// The kernel asks twice, so a lookup outwaits a call that waits for a dead mount's eviction.
const PATIENCE: Duration = Duration::from_secs(4);
/// For a rename that waits in the kernel, which may be for the very lookup that is held back.
const BLIND_PATIENCE: Duration = Duration::from_millis(200);
/// A thread that has run for this long without a request is not inside a rename.
const LEAVING_TIME: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_micros(200);

impl Mount {
    /// `asker` has found `dir` in `parent`, and `send` tells it so.
    pub(super) fn when_movable(
        &'static self,
        asker: Task,
        dir: Ino,
        parent: Ino,
        send: impl FnOnce() + Send + 'static,
    ) {
        let former_parent = move || self.cache.ledger().former_parent(dir, parent);
        if former_parent().is_none() {
            return send();
        }
        self.defer(move || {
            self.cache.prune(dir);
            let (began, mut running) = (now(), FxHashMap::default());
            while let Some(former) = former_parent().filter(|_| now().since(began) < PATIENCE) {
                let is_early = now().since(began) < BLIND_PATIENCE;
                if !self.may_be_renaming(asker, is_early, &mut running) && !self.may_be_locked(former) {
                    self.cache.ledger().telling_of_move(dir, parent);
                    break;
                }
                thread::sleep(POLL_INTERVAL);
            }
            send();
        });
    }

    /// `running` has how long each thread had run when it was first seen awake.
    fn may_be_renaming(&self, asker: Task, is_early: bool, running: &mut FxHashMap<Task, Duration>) -> bool {
        let callers: Vec<Task> = self.calls.lock().values().map(|call| call.ticket.task).collect();
        let recent = self.cache.ledger().recent_tasks();
        let mut may_be = false;
        for &task in callers.iter().chain(&recent).filter(|&&task| task != asker) {
            may_be |= match task.activity() {
                Activity::Renaming => {
                    running.remove(&task);
                    // Asleep but for no call of ours, it either waits for a lock or has only just asked.
                    callers.contains(&task) || !task.is_blocked() || is_early && !callers.is_empty()
                }
                Activity::Running(time) => time < *running.entry(task).or_insert(time) + LEAVING_TIME,
                Activity::Elsewhere => false,
            };
        }
        may_be
    }

    fn may_be_locked(&self, dir: Ino) -> bool {
        let has_call = self.calls.lock().values().any(|call| call.dir == Some(dir));
        has_call || self.cache.is_purging(dir)
    }
}
