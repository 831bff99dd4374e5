//! Handing a pack that the store refuses to a server, which writes it as a later try.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Buf;
use deputy_proto::{PackId, RELAY_PART_BYTES, RelayPart, Resident};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, oneshot};

use crate::parts::Parts;

/// A renewal may be behind one part of each.
const MAX_PACKS: usize = 4;
/// No answer comes after a change of leader.
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Relay {
    send: OnceLock<Box<dyn Fn(RelayPart) + Send + Sync>>,
    turns: Semaphore,
    next_number: AtomicU64,
    unanswered: Mutex<FxHashMap<u64, oneshot::Sender<bool>>>,
}

impl Relay {
    pub(crate) fn new() -> Relay {
        let (send, next_number, unanswered) = Default::default();
        Relay { send, turns: Semaphore::new(MAX_PACKS), next_number, unanswered }
    }

    pub(crate) fn connect(&self, send: Box<dyn Fn(RelayPart) + Send + Sync>) {
        self.send.get_or_init(|| send);
    }

    /// Whether the store has confirmed the pack to a server.
    pub(crate) async fn carry(&self, pack: PackId, parts: &Parts) -> bool {
        let Some(send) = self.send.get() else { return false };
        let (_turn, pack_bytes, mut rest) = (self.turns.acquire().await, parts.len() as u32, parts.reader());
        loop {
            let offset = pack_bytes - rest.remaining() as u32;
            let bytes = rest.copy_to_bytes(rest.remaining().min(RELAY_PART_BYTES));
            let (number, answer) = self.expect_answer();
            send(RelayPart { number, pack_bytes, contents: Resident { pack, offset, bytes } });
            let is_taken = tokio::time::timeout(PATIENCE, answer).await == Ok(Ok(true));
            if !is_taken || !rest.has_remaining() {
                return is_taken;
            }
        }
    }

    fn expect_answer(&self) -> (u64, oneshot::Receiver<bool>) {
        let (number, (sender, answer)) = (self.next_number.fetch_add(1, Relaxed), oneshot::channel());
        let mut unanswered = self.unanswered.lock();
        unanswered.retain(|_, sender| !sender.is_closed());
        unanswered.insert(number, sender);
        (number, answer)
    }

    pub(crate) fn on_answer(&self, number: u64, is_taken: bool) {
        if let Some(sender) = self.unanswered.lock().remove(&number) {
            _ = sender.send(is_taken);
        }
    }
}
