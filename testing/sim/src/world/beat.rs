//! Input that waits for a busy shard's next beat, as it does in a server's inbox.

use std::time::Duration;

use deputy_proto::{Instant, probe};
use deputy_replica::ShardInput;

#[derive(Default)]
pub(super) struct Gathered {
    inputs: Vec<ShardInput>,
    next_beat: Instant,
}

impl Gathered {
    pub(super) fn push(&mut self, input: ShardInput) {
        self.inputs.push(input);
    }

    /// All that has come, unless it must wait. Later input then waits for the next multiple of `beat`.
    pub(super) fn take(&mut self, now: Instant, beat: Duration) -> Vec<ShardInput> {
        if self.due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        if self.inputs.len() > 1 {
            probe::reached("gathered input for a beat");
        }
        self.next_beat = Instant((now.0 + 1).checked_next_multiple_of(beat.as_nanos() as u64).unwrap_or(0));
        std::mem::take(&mut self.inputs)
    }

    pub(super) fn due(&self) -> Option<Instant> {
        (!self.inputs.is_empty()).then_some(self.next_beat)
    }
}
