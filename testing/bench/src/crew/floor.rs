//! What the sessions of one thread share: their clients, their turns to run, and their counts.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem;
use std::time::Duration;

use deputy_client::Config;
use deputy_driver::{CallResult, Notice, Pool, PoolEvent};
use deputy_net::ClientKey;
use deputy_proto::Instant;
use rustix::time::{ClockId, clock_gettime};

use crate::numbers::Numbers;
use crate::tally::{Tally, Verdict};

pub(super) struct Floor {
    pub(super) pool: Pool,
    /// Indexed by key.
    seats: Vec<Seat>,
    /// Tasks whose wait has ended. They go first, so that a latency is the file system's and not this queue's.
    pub(super) woken: VecDeque<ClientKey>,
    /// Tasks that gave way to the others.
    pub(super) busy: VecDeque<ClientKey>,
    pub(super) sleepers: BinaryHeap<Reverse<(Instant, u32)>>,
    /// How many more steps the running task may take before it gives way.
    pub(super) steps_left: u32,
    pub(super) verdict: Verdict,
    pub(super) tally: Tally,
    pub(super) start: Instant,
    /// The levels that `tally` has taken account of, and when they were read.
    sampled: (Instant, Levels),
}

#[derive(Default)]
pub(super) struct Seat {
    pub(super) waiting_since: Option<Instant>,
    pub(super) outcome: Option<CallResult>,
    /// Changes since the last sync.
    pub(super) unconfirmed: u64,
    /// Whether the client was evicted since its last sync, so that the model may be ahead of the truth.
    pub(super) evicted: bool,
    pub(super) silenced: bool,
    pub(super) numbers: Numbers,
}

/// Counters that only rise.
#[derive(Clone, Copy, Default)]
struct Levels {
    committed_changes: u64,
    blocking_round_trips: u64,
    wire_bytes: u64,
    cpu: Duration,
}

impl Floor {
    pub(super) fn new(pool: Pool) -> Floor {
        let start = pool.now().instant;
        Floor {
            pool,
            seats: Vec::new(),
            woken: VecDeque::new(),
            busy: VecDeque::new(),
            sleepers: BinaryHeap::new(),
            steps_left: 0,
            verdict: Verdict::default(),
            tally: Tally::default(),
            start,
            sampled: (start, Levels::default()),
        }
    }

    pub(super) fn hire(&mut self, config: Config) -> ClientKey {
        self.seats.push(Seat::default());
        self.pool.add(config)
    }

    pub(super) fn seat(&mut self, client: ClientKey) -> &mut Seat {
        &mut self.seats[client.0 as usize]
    }

    /// Lets the clients talk to the servers, and wakes the tasks that can go on.
    pub(super) fn turn(&mut self) -> anyhow::Result<()> {
        const LONGEST_NAP: Duration = Duration::from_millis(100);
        const LONGEST_CALL: Duration = Duration::from_secs(120);

        let nap = match self.sleepers.peek() {
            _ if !(self.woken.is_empty() && self.busy.is_empty()) => Duration::ZERO,
            Some(Reverse((due, _))) => due.since(self.pool.now().instant).min(LONGEST_NAP),
            None => LONGEST_NAP,
        };
        self.pool.turn(nap)?;
        while let Some((client, event)) = self.pool.poll_event() {
            self.on_event(client, event);
        }
        let now = self.pool.now().instant;
        while let Some(&Reverse((due, client))) = self.sleepers.peek()
            && due <= now
        {
            self.sleepers.pop();
            self.woken.push_back(ClientKey(client));
        }
        if now.since(self.start).as_secs() > self.sampled.0.since(self.start).as_secs() {
            self.sample();
            let oldest = self.seats.iter().filter_map(|seat| seat.waiting_since).min();
            let is_stuck = oldest.is_some_and(|oldest| now.since(oldest) > LONGEST_CALL);
            anyhow::ensure!(!is_stuck, "a call has had no answer for {LONGEST_CALL:?}");
        }
        Ok(())
    }

    pub(super) fn begin(&mut self, start: Instant) {
        self.sample();
        (self.start, self.tally) = (start, Tally::default());
    }

    pub(super) fn tally(&mut self) -> Tally {
        self.sample();
        self.tally.clone()
    }

    pub(super) fn conclude(&mut self) -> (Verdict, Numbers) {
        let mut numbers = Numbers::default();
        self.seats.iter_mut().for_each(|seat| numbers.merge(mem::take(&mut seat.numbers)));
        (mem::take(&mut self.verdict), numbers)
    }

    fn on_event(&mut self, client: ClientKey, event: PoolEvent) {
        match event {
            PoolEvent::Done { outcome, .. } => {
                self.seat(client).outcome = Some(outcome);
                self.woken.push_back(client);
            }
            PoolEvent::Notice(Notice::Evicted { shard, lost_records, .. }) => {
                self.seat(client).evicted = true;
                self.verdict.evictions += 1;
                self.verdict.note(format!("evicted from shard {shard}, losing {lost_records} records"));
            }
            PoolEvent::Notice(Notice::Refused { server, refusal }) => {
                self.verdict.errors += 1;
                self.verdict.note(format!("refused by server {server}: {refusal}"));
            }
            PoolEvent::Notice(Notice::Purge { .. }) => unreachable!("these clients have no cache in front"),
        }
    }

    fn sample(&mut self) {
        let traffic = self.pool.dialer().traffic();
        let mut levels = Levels {
            wire_bytes: traffic.sent_bytes + traffic.received_bytes,
            cpu: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
            ..Levels::default()
        };
        for client in (0..self.seats.len() as u32).map(ClientKey) {
            let counters = self.pool.core(client).counters();
            levels.committed_changes += counters.saved_changes;
            levels.blocking_round_trips += counters.blocking_round_trips;
        }
        let (then, before) = mem::replace(&mut self.sampled, (self.pool.now().instant, levels));
        let second = self.tally.second(then.since(self.start));
        second.committed_changes += levels.committed_changes - before.committed_changes;
        self.tally.blocking_round_trips += levels.blocking_round_trips - before.blocking_round_trips;
        self.tally.wire_bytes += levels.wire_bytes - before.wire_bytes;
        self.tally.cpu += levels.cpu - before.cpu;
    }
}
