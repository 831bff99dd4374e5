//! Gathers one worker's requests for one shard, and queues the connections that must wait while the shard is full.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Instant;

use deputy_collector::DamagedPacks;
use deputy_proto::Request;
use deputy_replica::ShardInput;
use deputy_replica_host::Handle;
use deputy_shard::{ConnId, Shard};

/// The most that is gathered before the shard is told, and so how far each worker can overfill it.
const BATCH_BYTES: usize = 256 << 10;

pub(super) struct Feed {
    shard: Handle<Shard>,
    damaged_packs: Arc<DamagedPacks>,
    batch: Vec<ShardInput>,
    batch_bytes: usize,
    /// Connections that have requests held for this shard, each once, in the order they will be served, and since when
    /// they have waited for that turn.
    pub(super) waiting: VecDeque<(ConnId, Instant)>,
    /// The shard has had room since this worker last gave it anything. That entitles it to submit once, even if
    /// a quicker worker has filled the shard again.
    pub(super) is_owed_a_turn: bool,
}

impl Feed {
    pub(super) fn new(shard: Handle<Shard>, damaged_packs: Arc<DamagedPacks>) -> Feed {
        Feed {
            shard,
            damaged_packs,
            batch: Vec::new(),
            batch_bytes: 0,
            waiting: VecDeque::new(),
            is_owed_a_turn: false,
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.is_owed_a_turn || !self.shard.is_full()
    }

    /// Whether a new request may go straight in, without passing anyone.
    pub(super) fn is_open(&self) -> bool {
        self.waiting.is_empty() && self.has_room()
    }

    pub(super) fn queue_up(&mut self, conn: ConnId) {
        self.waiting.push_back((conn, Instant::now()));
    }

    /// The shard has been given all that came before the time returned, if the sockets have been `read_until` then.
    pub(super) fn passed_on_until(&self, read_until: Instant) -> Instant {
        self.waiting.front().map_or(read_until, |&(_, since)| since.min(read_until))
    }

    pub(super) fn push(&mut self, input: ShardInput, bytes: usize) {
        if let ShardInput::Request { request: Request::Damaged { pack }, .. } = input {
            self.damaged_packs.suspect(pack);
        }
        self.batch.push(input);
        self.batch_bytes += bytes;
        if self.batch_bytes >= BATCH_BYTES {
            self.submit();
        }
    }

    pub(super) fn submit(&mut self) {
        if !self.batch.is_empty() {
            self.shard.submit(self.batch.drain(..), mem::take(&mut self.batch_bytes));
            self.is_owed_a_turn = false;
        }
    }
}
