//! Merges the batches of writers that arrive together into one, so that they share a write and a sync.
//!
//! The engine would write them one by one, and sync once. A power cut could then keep a later one without an
//! earlier, which no start could tell from damage.

use std::io;

use parking_lot::{Condvar, Mutex, MutexGuard};
use raft_engine::LogBatch;

/// No writer joins a batch of this size. It waits for the next, since reading any entry reads its whole batch.
const FULL_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct GroupCommit {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    next: LogBatch,
    /// How many writes have begun, and how many have succeeded.
    begun: u64,
    done: u64,
    has_failed: bool,
}

impl GroupCommit {
    /// Returns once some caller's `write` has taken `batch`, and has succeeded. After a failure nothing more is written.
    pub(super) fn commit(
        &self,
        mut batch: LogBatch,
        write: impl FnOnce(&mut LogBatch) -> raft_engine::Result<usize>,
    ) -> raft_engine::Result<()> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |it| !it.has_failed && it.next.approximate_size() >= FULL_BYTES);
        match state.next.is_empty() {
            true => state.next = batch,
            false => state.next.merge(&mut batch)?,
        }
        let turn = state.begun + 1;
        self.changed.wait_while(&mut state, |it| !it.has_failed && it.done < turn && it.done < it.begun);
        if state.done >= turn {
            return Ok(());
        }
        if state.has_failed {
            return Err(io::Error::other("a write to the log has failed").into());
        }
        let mut merged = std::mem::take(&mut state.next);
        state.begun = turn;
        if merged.approximate_size() >= FULL_BYTES {
            self.changed.notify_all();
        }
        let outcome = MutexGuard::unlocked(&mut state, || write(&mut merged));
        match outcome {
            Ok(_) => state.done = turn,
            Err(_) => state.has_failed = true,
        }
        self.changed.notify_all();
        outcome.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    fn batch() -> LogBatch {
        let mut batch = LogBatch::default();
        batch.put(0, vec![], vec![0; 1000]).unwrap();
        batch
    }

    #[test]
    fn writers_that_arrive_during_a_write_share_the_next_one_and_its_outcome() {
        for succeeds in [true, false] {
            let (group, (sizes, written)) = (&GroupCommit::default(), mpsc::channel());
            let write = &|merged: &mut LogBatch| {
                sizes.send(merged.approximate_size() / 1000).unwrap();
                if succeeds { Ok(0) } else { Err(raft_engine::Error::Full) }
            };
            thread::scope(|scope| {
                let mut later = Vec::new();
                let first = |_: &mut LogBatch| {
                    later.extend((0..3).map(|_| scope.spawn(move || group.commit(batch(), write))));
                    while group.state.lock().next.approximate_size() < 3000 {
                        thread::yield_now();
                    }
                    Ok(0)
                };
                group.commit(batch(), first).unwrap();
                later.into_iter().for_each(|writer| assert_eq!(writer.join().unwrap().is_ok(), succeeds));
            });
            assert_eq!(Vec::from_iter(written.try_iter()), [3]);
        }
    }
}
