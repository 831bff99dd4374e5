//! What the sessions of one thread share: their clients, their turns to run, and their counts.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem;
use std::time::Duration;

use deputy_client::Config;
use deputy_driver::{CallResult, Notice, Pool, PoolEvent};
use deputy_net::ClientKey;
use deputy_proto::Instant;

use crate::numbers::Numbers;
use crate::tally::{Mishaps, SyncWaits, Tally, WriteWaits, add_waits};
use crate::waits::{Wait, Waited};

pub(super) struct Scheduler {
    pub(super) pool: Pool,
    /// Indexed by key.
    clients: Vec<ClientState>,
    /// Tasks whose wait has ended. They go first, so that a latency is the file system's and not this queue's.
    pub(super) woken: VecDeque<ClientKey>,
    /// Tasks that gave way to the others.
    pub(super) busy: VecDeque<ClientKey>,
    pub(super) sleepers: BinaryHeap<Reverse<(Instant, u32)>>,
    /// How many more steps the running task may take before it gives way.
    pub(super) steps_left: u32,
    pub(super) mishaps: Mishaps,
    pub(super) tally: Tally,
    pub(super) start: Instant,
    longest_call: Duration,
    /// The totals that `tally` has taken account of, and when they were read.
    sampled: (Instant, Totals),
}

#[derive(Default)]
pub(super) struct ClientState {
    pub(super) waiting_since: Option<(Instant, Wait)>,
    pub(super) waited: Waited,
    /// Whether its calls are on a directory that other workers change too.
    pub(super) is_in_shared_dir: bool,
    pub(super) result: Option<CallResult>,
    /// Changes since the last sync.
    pub(super) unconfirmed: u64,
    /// Whether the client was evicted since its last sync, so that the model may be ahead of the truth.
    pub(super) evicted: bool,
    pub(super) silenced: bool,
    pub(super) numbers: Numbers,
}

/// Counters that only rise.
#[derive(Clone, Copy, Default)]
struct Totals {
    committed_changes: u64,
    sealed_bytes: u64,
    resident_bytes: u64,
    blocking_round_trips: u64,
    wire_bytes: u64,
    packets: u64,
    write_waits: WriteWaits,
    sync_waits: SyncWaits,
}

impl Scheduler {
    pub(super) fn new(pool: Pool, longest_call: Duration) -> Scheduler {
        let start = pool.now().instant;
        Scheduler {
            pool,
            clients: Vec::new(),
            woken: VecDeque::new(),
            busy: VecDeque::new(),
            sleepers: BinaryHeap::new(),
            steps_left: 0,
            mishaps: Mishaps::default(),
            tally: Tally::default(),
            start,
            longest_call,
            sampled: (start, Totals::default()),
        }
    }

    pub(super) fn add_client(&mut self, config: Config) -> ClientKey {
        self.clients.push(ClientState::default());
        self.pool.add(config)
    }

    pub(super) fn state(&mut self, client: ClientKey) -> &mut ClientState {
        &mut self.clients[client.0 as usize]
    }

    /// Lets the clients talk to the servers, and wakes the tasks that can go on.
    pub(super) fn turn(&mut self) -> anyhow::Result<()> {
        const LONGEST_SLEEP: Duration = Duration::from_millis(100);

        let sleep = match self.sleepers.peek() {
            _ if !(self.woken.is_empty() && self.busy.is_empty()) => Duration::ZERO,
            Some(Reverse((due, _))) => due.since(self.pool.now().instant).min(LONGEST_SLEEP),
            None => LONGEST_SLEEP,
        };
        self.pool.turn(sleep)?;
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
            let oldest = self.clients.iter().filter_map(|state| state.waiting_since).min().map(|it| it.0);
            let is_stuck = oldest.is_some_and(|oldest| now.since(oldest) > self.longest_call);
            anyhow::ensure!(!is_stuck, "a call has had no answer for {:?}", self.longest_call);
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

    pub(super) fn conclude(&mut self) -> (Mishaps, Numbers) {
        let mut numbers = Numbers::default();
        self.clients.iter_mut().for_each(|state| numbers.merge(mem::take(&mut state.numbers)));
        (mem::take(&mut self.mishaps), numbers)
    }

    /// Returns whether there was one.
    pub(super) fn end_wait(&mut self, client: ClientKey) -> bool {
        let now = self.pool.now().instant;
        let Some((since, wait)) = self.state(client).waiting_since.take() else { return false };
        *self.state(client).waited.entry(wait).or_default() += now.since(since);
        self.tally.waits.entry(wait).or_default().record(now.since(since));
        if wait == Wait::SharedName {
            self.tally.second(now.since(self.start)).add_shared_names((1, now.since(since)));
        }
        true
    }

    fn on_event(&mut self, client: ClientKey, event: PoolEvent) {
        match event {
            PoolEvent::Done { outcome: result, .. } => {
                self.state(client).result = Some(result);
                if self.end_wait(client) {
                    self.state(client).waiting_since = Some((self.pool.now().instant, Wait::Generator));
                }
                self.woken.push_back(client);
            }
            PoolEvent::Notice(Notice::Evicted { shard, loss }) => {
                let lost_records = loss.map_or(0, |loss| loss.changes);
                self.state(client).evicted = true;
                self.mishaps.evictions += 1;
                self.mishaps.note(format!("evicted from shard {shard}, losing {lost_records} records"));
            }
            PoolEvent::Notice(Notice::Refused { server, refusal }) => {
                self.mishaps.errors += 1;
                self.mishaps.note(format!("refused by server {server}: {refusal}"));
            }
            PoolEvent::Notice(
                Notice::Losses(_)
                | Notice::Purge(_)
                | Notice::PurgeOver { .. }
                | Notice::Resize(_)
                | Notice::SaveSides(_)
                | Notice::CheckLock(_),
            ) => {}
            // The call that uses it says so.
            PoolEvent::Notice(Notice::DescriptorFailed { .. }) => {}
        }
    }

    fn sample(&mut self) {
        let traffic = self.pool.dialer().traffic();
        let mut totals = Totals {
            wire_bytes: traffic.sent_bytes + traffic.received_bytes,
            packets: self.pool.dialer().writes(),
            ..Totals::default()
        };
        for client in (0..self.clients.len() as u32).map(ClientKey) {
            let counters = self.pool.core(client).counters();
            totals.committed_changes += counters.saved_changes;
            add_waits(&mut totals.write_waits, counters.write_waits);
            add_waits(&mut totals.sync_waits, counters.sync_waits);
            totals.sealed_bytes += counters.sealed_bytes;
            totals.resident_bytes += counters.resident_bytes;
            totals.blocking_round_trips += counters.blocking_round_trips;
        }
        let (then, before) = mem::replace(&mut self.sampled, (self.pool.now().instant, totals));
        let second = self.tally.second(then.since(self.start));
        second.committed_changes += totals.committed_changes - before.committed_changes;
        add_waits(
            &mut second.write_waits,
            std::array::from_fn(|at| totals.write_waits[at] - before.write_waits[at]),
        );
        add_waits(
            &mut second.sync_waits,
            std::array::from_fn(|at| totals.sync_waits[at] - before.sync_waits[at]),
        );
        self.tally.blocking_round_trips += totals.blocking_round_trips - before.blocking_round_trips;
        self.tally.sealed_bytes += totals.sealed_bytes - before.sealed_bytes;
        self.tally.resident_bytes += totals.resident_bytes - before.resident_bytes;
        self.tally.wire_bytes += totals.wire_bytes - before.wire_bytes;
        self.tally.packets += totals.packets - before.packets;
    }
}
