//! Handing a pack whose upload fails or is slow to a server, which writes it as a later try.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Buf;
use deputy_proto::{PackId, RELAY_PART_BYTES, RelayPart, Resident, ShardId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, oneshot};

use crate::parts::Parts;

/// A renewal may be behind one part of each.
const MAX_PACKS: usize = 4;
/// A leader that is silent for longer keeps no other pack from its turn.
const LONGEST_TURN: Duration = Duration::from_secs(5);

pub(crate) struct Relay {
    send: OnceLock<Box<dyn Fn(RelayPart) + Send + Sync>>,
    turns: Semaphore,
    next_number: AtomicU64,
    unanswered: Mutex<FxHashMap<u64, (ShardId, oneshot::Sender<bool>)>>,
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
        let (mut turn, pack_bytes, mut rest) = (None, parts.len() as u32, parts.reader());
        loop {
            if turn.is_none() {
                turn = self.turns.acquire().await.ok();
            }
            let offset = pack_bytes - rest.remaining() as u32;
            let bytes = rest.copy_to_bytes(rest.remaining().min(RELAY_PART_BYTES));
            let (number, mut answer) = self.expect_answer(pack.shard);
            send(RelayPart { number, pack_bytes, contents: Resident { pack, offset, bytes } });
            let answer = match tokio::time::timeout(LONGEST_TURN, &mut answer).await {
                Ok(answer) => answer,
                Err(_) => {
                    turn = None;
                    answer.await
                }
            };
            let is_taken = answer == Ok(true);
            if !is_taken || !rest.has_remaining() {
                return is_taken;
            }
        }
    }

    fn expect_answer(&self, shard: ShardId) -> (u64, oneshot::Receiver<bool>) {
        let (number, (sender, answer)) = (self.next_number.fetch_add(1, Relaxed), oneshot::channel());
        let mut unanswered = self.unanswered.lock();
        unanswered.retain(|_, (_, sender)| !sender.is_closed());
        unanswered.insert(number, (shard, sender));
        (number, answer)
    }

    pub(crate) fn fail_unanswered(&self, shard: ShardId) {
        self.unanswered.lock().retain(|_, (asked, _)| *asked != shard);
    }

    pub(crate) fn on_answer(&self, number: u64, is_taken: bool) {
        if let Some((_, sender)) = self.unanswered.lock().remove(&number) {
            _ = sender.send(is_taken);
        }
    }
}
