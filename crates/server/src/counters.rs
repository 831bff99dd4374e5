//! Totals that many threads add to, for `status` and for Prometheus.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use deputy_net::Traffic;
use tracing::warn;

/// Refusals are logged no more often than this, or a hostile client could fill the disk.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_millis(200);
/// A node that needs this server calls again well within this.
const REFUSED_NODE_MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) client_traffic: TrafficCounter,
    pub(crate) peer_traffic: TrafficCounter,
    /// Messages for other servers that were dropped, because the link was down or too far behind.
    pub(crate) dropped_peer_messages: AtomicU64,
    pub(crate) refusals: AtomicU64,
    last_logged_refusal: Mutex<Option<Instant>>,
    refused_node: Mutex<Option<(Instant, String)>>,
}

impl Counters {
    pub(crate) fn note_refused_node(&self, who_and_why: String) {
        *self.refused_node.lock().unwrap() = Some((Instant::now(), who_and_why));
    }

    pub(crate) fn refused_node(&self) -> Option<String> {
        let (at, who_and_why) = self.refused_node.lock().unwrap().clone()?;
        (at.elapsed() < REFUSED_NODE_MEMORY).then_some(who_and_why)
    }

    pub(crate) fn refused(&self, address: Option<SocketAddr>, reason: &dyn Display) {
        let total = self.refusals.fetch_add(1, Relaxed) + 1;
        let mut last = self.last_logged_refusal.lock().unwrap();
        if last.is_none_or(|last| last.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *last = Some(Instant::now());
            drop(last);
            warn!(address = address.map(tracing::field::display), %reason, total, "refused a connection");
        }
    }
}

#[derive(Default)]
pub(crate) struct TrafficCounter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl TrafficCounter {
    pub(crate) fn add(&self, traffic: Traffic) {
        self.sent_bytes.fetch_add(traffic.sent_bytes, Relaxed);
        self.received_bytes.fetch_add(traffic.received_bytes, Relaxed);
    }

    pub(crate) fn get(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }
}
