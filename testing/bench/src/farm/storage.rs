//! The size of the object store while a farm runs.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use deputy_driver::now;
use deputy_packs::{Store, StoreSize};
use deputy_proto::Instant;
use serde::{Deserialize, Serialize};

use crate::rounding::seconds;

/// Each reading lists the whole store.
const INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Reading {
    second: f64,
    pub(super) objects: u64,
    pub(super) bytes: u64,
}

pub(super) struct Gauge {
    stop: Sender<()>,
    thread: JoinHandle<Vec<Reading>>,
}

impl Gauge {
    /// A store that does not answer leaves a gap in the readings.
    pub(super) fn start(store: Store, shards: u16, start: Instant) -> Gauge {
        let read = move || {
            let StoreSize { objects, bytes } = store.size(shards).ok()?;
            Some(Reading { second: seconds(now().instant.since(start)), objects, bytes })
        };
        let (stop, stopped) = channel();
        let thread = thread::spawn(move || {
            let mut readings = Vec::from_iter(read());
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                readings.extend(read());
            }
            readings.extend(read());
            readings
        });
        Gauge { stop, thread }
    }

    /// Takes a last reading.
    pub(super) fn finish(self) -> Vec<Reading> {
        drop(self.stop);
        self.thread.join().expect("reading the store's size does not panic")
    }
}
