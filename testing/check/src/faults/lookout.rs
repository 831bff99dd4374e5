//! Keeps asking for the cluster's status, which can take seconds in a storm, so that a fault needn't wait for it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crate::rig::{Operator, Status};

const INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Seen {
    status: Status,
    /// When the last question was asked that found the cluster healthy.
    healthy_at: Option<Instant>,
}

pub(super) struct Lookout(Arc<Mutex<Seen>>);

impl Lookout {
    pub(super) fn start(operator: Operator) -> Lookout {
        let lookout = Lookout(Arc::default());
        let shared = Arc::downgrade(&lookout.0);
        thread::spawn(move || {
            loop {
                let (asked, status) = (Instant::now(), operator.status().unwrap_or_default());
                let Some(lookout) = shared.upgrade().map(Lookout) else { return };
                let healthy_at = if status.healthy { Some(asked) } else { lookout.seen().healthy_at };
                *lookout.seen() = Seen { status, healthy_at };
                drop(lookout);
                thread::sleep(INTERVAL);
            }
        });
        lookout
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn shards(&self) -> usize {
        self.seen().status.shards.len()
    }

    pub(super) fn leader(&self, shard: u16) -> Option<u16> {
        self.seen().status.shards.get(usize::from(shard))?.leader
    }

    pub(super) fn was_healthy_since(&self, time: Instant) -> bool {
        self.seen().healthy_at > Some(time)
    }
}
