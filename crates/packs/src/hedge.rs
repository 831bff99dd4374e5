//! Asking again beside a read that is slow. Every store answers a few calls very late, and the same call made again
//! is usually quick.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// How long a read takes before it is repeated, and then the pause between two repeats.
const SLOW_READ: Duration = Duration::from_millis(400);
/// Of all reads together.
const MAX_REPEATS: usize = 8;
/// For how long one read speaks for the store.
const BELIEVED_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Hedge {
    turns: Semaphore,
    /// When the latest read ended, and how long it took.
    latest: Mutex<Option<(Instant, Duration)>>,
    repeats: AtomicU64,
}

impl Hedge {
    pub(crate) fn new() -> Hedge {
        Hedge { turns: Semaphore::new(MAX_REPEATS), latest: Mutex::default(), repeats: AtomicU64::default() }
    }

    pub(crate) fn repeats(&self) -> u64 {
        self.repeats.load(Relaxed)
    }

    /// The result of the first `read`, or that of a repeat which succeeds sooner. The others are abandoned.
    pub(crate) async fn run<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        read: impl Fn() -> F,
    ) -> F::Output {
        let timed = |turn: Option<_>| {
            let (began, read) = (Instant::now(), read());
            async move {
                let result = read.await;
                *self.latest.lock() = Some((Instant::now(), began.elapsed()));
                (turn.is_none() || result.is_ok()).then_some(result)
            }
        };
        let (mut reads, mut asked_at) = (FuturesUnordered::from_iter([timed(None)]), Instant::now());
        loop {
            if let Either::Left((ended, _)) = select(reads.next(), pin!(tokio::time::sleep(SLOW_READ))).await
                && let Some(result) = ended.expect("the first is under way")
            {
                return result;
            }
            // Twice as long for each further repeat, so that a store which has stopped is not asked for ever more.
            let is_due = asked_at.elapsed() >= SLOW_READ * (1 << (reads.len() - 1));
            if is_due
                && !self.is_usual(asked_at.elapsed())
                && let Ok(turn) = self.turns.try_acquire()
            {
                self.repeats.fetch_add(1, Relaxed);
                reads.push(timed(Some(turn)));
                asked_at = Instant::now();
            }
        }
    }

    /// Whether other reads take about as long as `wait`. Then the store is slow or saturated, and a repeat would only
    /// add to that.
    fn is_usual(&self, wait: Duration) -> bool {
        self.latest.lock().is_some_and(|(ended, took)| ended.elapsed() < BELIEVED_FOR && wait < 2 * took)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures_util::FutureExt;

    use super::*;

    fn block_on<T>(future: impl Future<Output = T>) -> T {
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(future)
    }

    #[test]
    fn a_read_that_hangs_is_overtaken_by_a_repeat() {
        let (hedge, asked) = (Hedge::new(), Cell::new(0));
        let read = || {
            let number = asked.replace(asked.get() + 1);
            async move { if number < 2 { pending().await } else { Ok::<_, ()>(number) } }
        };
        assert_eq!((block_on(hedge.run(read)), hedge.repeats()), (Ok(2), 2));
    }

    #[test]
    fn a_repeat_that_fails_does_not_end_a_slow_read() {
        let (hedge, asked, is_served) = (Hedge::new(), Cell::new(0), &tokio::sync::Notify::new());
        let read = || {
            let number = asked.replace(asked.get() + 1);
            async move {
                match number {
                    0 => is_served.notified().await,
                    1 => {}
                    _ => is_served.notify_one(),
                }
                if number == 0 { Ok(()) } else { Err(number) }
            }
        };
        assert_eq!(block_on(hedge.run(read)), Ok(()));
    }

    #[test]
    fn nothing_is_repeated_while_all_reads_are_slow() {
        let hedge = Hedge::new();
        *hedge.latest.lock() = Some((Instant::now() + 100 * BELIEVED_FOR, 100 * SLOW_READ));
        block_on(hedge.run(|| tokio::time::sleep(2 * SLOW_READ).unit_error())).unwrap();
        assert_eq!(hedge.repeats(), 0);
    }
}
