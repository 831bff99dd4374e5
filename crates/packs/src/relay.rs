//! Handing a pack whose upload fails or is slow to a server, which writes it as a later try.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Buf;
use deputy_proto::{PackId, RELAY_PART_BYTES, RelayPart, Resident, ShardId};
use deputy_store::parts::Parts;
use futures_util::future::select;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// Beside one for each shard, whose leader spares the client only while parts arrive. A renewal may be behind one part of each.
const MAX_PACKS: usize = 3;
/// A leader that is silent for longer keeps no other pack from its turn.
const LONGEST_TURN: Duration = Duration::from_secs(5);

pub(crate) struct Relay {
    send: OnceLock<Box<dyn Fn(RelayPart) + Send + Sync>>,
    turns: Arc<Semaphore>,
    own_turns: Mutex<FxHashMap<ShardId, Arc<Semaphore>>>,
    next_number: AtomicU64,
    unanswered: Mutex<FxHashMap<u64, (ShardId, oneshot::Sender<bool>)>>,
}

impl Relay {
    pub(crate) fn new() -> Relay {
        let (send, own_turns, next_number, unanswered) = Default::default();
        Relay { send, turns: Semaphore::new(MAX_PACKS).into(), own_turns, next_number, unanswered }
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
                turn = self.turn(pack.shard).await;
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

    async fn turn(&self, shard: ShardId) -> Option<OwnedSemaphorePermit> {
        let own = self.own_turns.lock().entry(shard).or_insert_with(|| Semaphore::new(1).into()).clone();
        select(pin!(own.acquire_owned()), pin!(self.turns.clone().acquire_owned()))
            .await
            .factor_first()
            .0
            .ok()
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use deputy_proto::{Seq, SessionId};
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[test]
    fn every_shard_gets_a_turn_however_many_packs_wait_for_the_others() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (_entered, relay, parts) = (runtime.enter(), Relay::new(), Parts::new(vec!["bytes".into()]));
        let (send, sent) = channel();
        relay.connect(Box::new(move |part| send.send(part.contents.pack.shard.0).unwrap()));
        let pack = |n: u16| PackId { shard: ShardId(n / 6), session: SessionId(1), batch: Seq(n.into()) };
        assert_eq!(join_all((0..24).map(|n| relay.carry(pack(n), &parts))).now_or_never(), None);
        assert_eq!(Vec::from_iter(sent.try_iter()), [0, 0, 0, 0, 1, 2, 3]);
    }
}
