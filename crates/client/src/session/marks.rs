//! Telling servers which requests somebody waits for.
//!
//! In a crowd, homes and leaders keep batches, handbacks, questions for the index and the replies to those for a moment, to share
//! packets and listings. A *mark* follows such requests if they are awaited, and ends those pauses. It changes nothing but timing.

use deputy_proto::{Attendance, Request, ShardId};

use super::Sessions;
use crate::runtime::Runtime;

impl Sessions {
    /// What has been sent to `shard` is awaited.
    pub(crate) fn mark(&mut self, shard: ShardId) {
        if self.homes.is_some() {
            self.mark_in_any_case(shard);
        }
    }

    /// Also without a home, whose pauses are what makes most marks worth their bytes.
    pub(crate) fn mark_in_any_case(&mut self, shard: ShardId) {
        if !self.due_marks.contains(&shard) {
            self.due_marks.push(shard);
        }
    }

    pub(crate) fn send_marks(&mut self, rt: &mut Runtime) {
        while let Some(shard) = self.due_marks.pop() {
            self.send_if_attached(rt, shard, Request::Attend(Attendance::Waiting));
        }
    }
}
