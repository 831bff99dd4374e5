//! The threads that may be in the middle of a `read`.
//!
//! The kernel takes hold of a page first, and looks at the file's size after. If a thread loses its processor in between, and the
//! size is raised meanwhile, it copies the zeros at the end of a page that has been dropped. So the size waits for such threads.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use deputy_kernel_cache::{NodeId, Tid};
use futures_timer::Delay;
use parking_lot::Mutex;

/// Past so many, the one that has been silent for longest is forgotten.
const MAX_READERS: usize = 256;
/// One that has run for this long has looked at the size.
const STEP_TIME: Duration = Duration::from_millis(1);
/// Any user can starve a thread of their own, which may have left its `read` long ago.
const MAX_WAIT: Duration = Duration::from_millis(500);
const LOOK_INTERVAL: Duration = Duration::from_micros(500);

/// The latest request of each, oldest first.
#[derive(Default)]
pub(super) struct Readers(Mutex<VecDeque<Reading>>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Reading {
    pub(super) thread: Tid,
    pub(super) node: NodeId,
    pub(super) request: u64,
}

impl Readers {
    /// Each `read` begins with a getattr that names its descriptor.
    pub(super) fn note(&self, reading: Reading) {
        let mut all = self.0.lock();
        match all.iter().rposition(|it| it.thread == reading.thread) {
            Some(at) => drop(all.remove(at)),
            None if all.len() == MAX_READERS => drop(all.pop_front()),
            None => {}
        }
        all.push_back(reading);
    }

    /// Returns when each present reader of `node` has slept, run for a moment, or begun another read, or when `MAX_WAIT` is over.
    pub(super) async fn let_pass(&self, node: NodeId, run_time: impl Fn(Tid) -> Option<Duration>) {
        self.let_pass_within(MAX_WAIT, node, run_time).await
    }

    async fn let_pass_within(
        &self,
        limit: Duration,
        node: NodeId,
        run_time: impl Fn(Tid) -> Option<Duration>,
    ) {
        let began = Instant::now();
        let readers = Vec::from_iter(self.0.lock().iter().copied().filter(|it| it.node == node));
        let mut awake = Vec::from_iter(readers.into_iter().filter_map(|it| Some((it, run_time(it.thread)?))));
        while !awake.is_empty() && began.elapsed() < limit {
            Delay::new(LOOK_INTERVAL).await;
            awake.retain(|(reading, before)| {
                let is_latest = self.0.lock().contains(reading);
                is_latest && run_time(reading.thread).is_some_and(|time| time < *before + STEP_TIME)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_size_waits_for_a_reader_that_has_no_processor_and_for_no_other() {
        let reading = |thread, node, request| Reading { thread: Tid(thread), node: NodeId(node), request };
        for ending in 0..3 {
            let (readers, run_time) = (Readers::default(), Cell::new(Some(Duration::ZERO)));
            [reading(1, 7, 1), reading(2, 8, 2)].into_iter().for_each(|it| readers.note(it));
            let of = |thread| if thread == Tid(1) { run_time.get() } else { Some(Duration::ZERO) };
            let mut passed = pin!(readers.let_pass_within(Duration::MAX, NodeId(7), of));
            let mut has_passed = || {
                std::thread::sleep(2 * LOOK_INTERVAL);
                passed.as_mut().now_or_never().is_some()
            };
            assert!(!(0..5).any(|_| has_passed()));
            match ending {
                0 => run_time.set(None),
                1 => run_time.set(Some(STEP_TIME)),
                _ => readers.note(reading(1, 7, 3)),
            }
            while !has_passed() {}
        }
    }

    #[test]
    fn but_not_for_ever() {
        let readers = Readers::default();
        readers.note(Reading { thread: Tid(1), node: NodeId(7), request: 1 });
        let mut passed = pin!(readers.let_pass(NodeId(7), |_| Some(Duration::ZERO)));
        assert!((0..1000).any(|_| {
            std::thread::sleep(MAX_WAIT / 10);
            passed.as_mut().now_or_never().is_some()
        }));
    }

    /// It would then copy zeros. The test before this one says why the size does not wait.
    #[test]
    #[should_panic(expected = "known issue: a size passes a starved reader")]
    fn a_size_waits_for_a_reader_that_is_starved_for_seconds() {
        let readers = Readers::default();
        readers.note(Reading { thread: Tid(1), node: NodeId(7), request: 1 });
        let mut passed = pin!(readers.let_pass(NodeId(7), |_| Some(Duration::ZERO)));
        let has_passed = (0..1000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            passed.as_mut().now_or_never().is_some()
        });
        assert!(!has_passed, "known issue: a size passes a starved reader");
    }

    #[test]
    #[should_panic(expected = "known issue: a reader is forgotten among hundreds")]
    fn a_size_waits_for_a_reader_among_hundreds() {
        let readers = Readers::default();
        readers.note(Reading { thread: Tid(1), node: NodeId(7), request: 1 });
        (2..500).for_each(|it| readers.note(Reading { thread: Tid(it), node: NodeId(8), request: 1 }));
        let passed = readers.let_pass_within(Duration::MAX, NodeId(7), |_| Some(Duration::ZERO));
        assert!(passed.now_or_never().is_none(), "known issue: a reader is forgotten among hundreds");
    }
}
