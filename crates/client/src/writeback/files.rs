//! Telling the shard that a file has been closed.

use deputy_proto::{Ino, Record};

use super::Writeback;
use crate::api::Handle;
use crate::handles::Closed;

impl Writeback<'_> {
    /// Its locks must have been ended.
    pub(crate) fn close(&mut self, handle: Handle) {
        let Some((ino, closed)) = self.handles.close(handle) else { return };
        self.rt.waiters_mut().wake_inode(ino);
        if self.handles.watches().remove(ino, handle) && matches!(closed, Closed::Shared { .. }) {
            self.update_pin(ino, Record::Watch { ino, is_watching: false });
        }
        match closed {
            Closed::Shared { new_pin: None } => {}
            Closed::Shared { new_pin: Some(mode) } => self.update_pin(ino, Record::Pin { ino, mode }),
            Closed::Last { was_pinned } => {
                self.count_closed(ino);
                if was_pinned {
                    self.update_pin(ino, Record::Unpin { ino });
                }
                // A kernel may still refer to it, and says when it no longer does.
                if !self.cache.has_kernel() {
                    self.release_orphan(ino);
                }
            }
        }
    }

    fn update_pin(&mut self, ino: Ino, record: Record) {
        self.append(ino.origin()).hand_back(record);
        self.flush_if_full(ino.origin());
    }
}
