//! The thread of a server's [`IndexService`], and the way to it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use deputy_proto::{INDEX_SHARD, Note, ShardId};
use deputy_replica::ShardInput;
use deputy_replica_host::{Handle, Sink, now};
use deputy_shard::{IndexCounts, IndexInput, IndexService, Shard};
use parking_lot::Mutex;

/// At this size of its queue, large inputs that may be lost are. That is about a second's work.
const MAX_BULK_BYTES: usize = 32 << 20;
/// At this size, small ones are too.
const MAX_BYTES: usize = 128 << 20;
/// What an input weighs beside its lists.
const ITEM_BYTES: usize = 256;
/// Answers leave, and a tick is taken if it is due, after so many inputs at most.
const INPUTS_PER_ROUND: usize = 256;
/// Once it has had so many rounds since the last tick, it lets input gather for a `BEAT` after each.
const MANY_ROUNDS: u32 = 16;
const BEAT: Duration = Duration::from_millis(2);
/// It notices within this time that the server is stopping.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// No method blocks.
pub(crate) struct IndexHandle {
    queue: mpsc::Sender<IndexInput>,
    /// Of the inputs in the queue that may be lost. Of the others there are only a few, or as many as the index has asked for.
    queued_bytes: AtomicUsize,
    is_leading: AtomicBool,
    counts: Mutex<IndexCounts>,
}

impl IndexHandle {
    /// Also returns what [`run`] takes its input from.
    pub(crate) fn new() -> (Arc<IndexHandle>, mpsc::Receiver<IndexInput>) {
        let ((queue, inputs), (queued_bytes, is_leading, counts)) = (mpsc::channel(), Default::default());
        (Arc::new(IndexHandle { queue, queued_bytes, is_leading, counts }), inputs)
    }

    pub(crate) fn send(&self, input: IndexInput) {
        if let Some(bytes) = input.losable_bytes() {
            if self.queued_bytes.load(Relaxed) >= if bytes > 0 { MAX_BULK_BYTES } else { MAX_BYTES } {
                return;
            }
            self.queued_bytes.fetch_add(ITEM_BYTES + bytes, Relaxed);
        }
        _ = self.queue.send(input);
    }

    /// Gives a note to this server's `replica` of the shard that it is for, or straight to the index if that is here.
    pub(crate) fn deliver(
        &self,
        replica: &Handle<Shard>,
        (from, to): (ShardId, ShardId),
        note: Note,
        hops: u8,
    ) {
        match note {
            Note::Index { note, takes_detour } if to == INDEX_SHARD && self.is_leading.load(Relaxed) => {
                self.send(IndexInput::Note { from, note, takes_detour })
            }
            note => {
                let bytes = note.bulk_bytes();
                replica.offer(ShardInput::Note { from, note, hops }, bytes);
            }
        }
    }

    /// They include all that the index has answered.
    pub(crate) fn counts(&self) -> IndexCounts {
        *self.counts.lock()
    }

    fn on_taken(&self, input: &IndexInput) {
        self.queued_bytes.fetch_sub(input.losable_bytes().map_or(0, |bytes| ITEM_BYTES + bytes), Relaxed);
    }
}

pub(crate) fn run(
    handle: &IndexHandle,
    inputs: &mpsc::Receiver<IndexInput>,
    sink: &mut dyn Sink<Shard>,
    is_stopping: impl Fn() -> bool,
) {
    let (mut service, mut rounds) = (IndexService::default(), 0);
    while !is_stopping() {
        let first = inputs.recv_timeout(service.deadline().since(now()).min(LONGEST_SLEEP));
        let round = Vec::from_iter(first.into_iter().chain(inputs.try_iter()).take(INPUTS_PER_ROUND));
        let is_drained = round.len() < INPUTS_PER_ROUND;
        for input in round {
            handle.on_taken(&input);
            service.on_input(now(), input);
        }
        rounds = if service.deadline() <= now() { 0 } else { rounds + 1 };
        service.tick(now());
        handle.is_leading.store(service.is_leading(), Relaxed);
        *handle.counts.lock() = service.counts();
        std::iter::from_fn(|| service.poll_output()).for_each(|output| sink.output(output));
        sink.flush();
        if is_drained && rounds >= MANY_ROUNDS {
            std::thread::sleep(BEAT);
        }
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{ChunkHash, ConnId, PackId};
    use deputy_shard::IndexOutcome;

    use super::*;

    #[test]
    fn a_flood_of_questions_takes_only_so_much_memory_and_keeps_out_no_small_input_or_outcome() {
        let ((handle, inputs), asker) = (IndexHandle::new(), PackId::shared(1, 0));
        let find = || IndexInput::Find { conn: ConnId(0), asker, hashes: vec![ChunkHash([0; 32]); 1 << 15] };
        for _ in 0..2 {
            (0..40).for_each(|_| handle.send(find()));
            handle.send(IndexInput::Suspect(asker));
            handle.send(IndexInput::Outcome(IndexOutcome::Timed { number: 0 }));
            assert_eq!(inputs.try_iter().inspect(|it| handle.on_taken(it)).count(), 32 + 2);
        }
    }
}
