//! The size of the object store while a farm runs.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use deputy_cluster::Cluster;
use deputy_driver::now;
use deputy_proto::Instant;
use deputy_store::{Store, StoreSize};
use serde::{Deserialize, Serialize};

use crate::rounding::seconds;
use crate::servers::Servers;

const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// Each reading lists the whole store. The pause is so many times what that took, so that it adds little to the load.
const REST_FACTOR: u32 = 10;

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
    pub(super) fn start(store: Store, cluster: &Cluster, start: Instant) -> Gauge {
        let (servers, founded_with) = (Servers::new(cluster), cluster.shards);
        let read = move || {
            let shards = servers.read().map_or(founded_with, |reading| reading.shard_count());
            let StoreSize { objects, bytes } = store.size(shards).ok()?;
            Some(Reading { second: seconds(now().instant.since(start)), objects, bytes })
        };
        let (stop, stopped) = channel();
        let thread = thread::spawn(move || {
            let (mut readings, mut pause) = (Vec::from_iter(read()), SHORTEST_PAUSE);
            while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                let began = now().instant;
                readings.extend(read());
                pause = SHORTEST_PAUSE.max(now().instant.since(began) * REST_FACTOR);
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
