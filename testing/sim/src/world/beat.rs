//! Input that waits for a busy shard's next beat, as it does in a server's inbox.

use std::time::Duration;

use deputy_proto::{Instant, probe};
use deputy_replica::{Machine, ShardInput};
use deputy_shard::Shard;

#[derive(Default)]
pub(super) struct Gathered {
    inputs: Vec<ShardInput>,
    next_beat: Instant,
    owes_round: bool,
}

impl Gathered {
    /// Gives `input` back if it is to be taken at once, between two beats.
    pub(super) fn push(&mut self, now: Instant, input: ShardInput) -> Option<ShardInput> {
        let has_earlier = |sender| self.inputs.iter().filter_map(Shard::sender_of).any(|it| it.0 == sender);
        if now < self.next_beat
            && Shard::sender_of(&input).is_some_and(|(it, is_express)| is_express && !has_earlier(it))
        {
            probe::reached("took a query between two beats");
            self.owes_round = true;
            return Some(input);
        }
        self.inputs.push(input);
        None
    }

    /// All that has come, unless it must wait. Later input then waits for the next multiple of `beat`.
    pub(super) fn take(&mut self, now: Instant, beat: Duration) -> Option<Vec<ShardInput>> {
        if self.due().is_none_or(|due| now < due) {
            return None;
        }
        if self.inputs.len() > 1 {
            probe::reached("gathered input for a beat");
        }
        self.next_beat = Instant((now.0 + 1).checked_next_multiple_of(beat.as_nanos() as u64).unwrap_or(0));
        self.owes_round = false;
        Some(std::mem::take(&mut self.inputs))
    }

    pub(super) fn due(&self) -> Option<Instant> {
        (self.owes_round || !self.inputs.is_empty()).then_some(self.next_beat)
    }
}
