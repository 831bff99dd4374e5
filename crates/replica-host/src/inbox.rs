//! Everything that waits for a shard's thread.
//!
//! Requests queue apart from the rest. When the machine is full they wait, while the Raft traffic that will
//! make room for them goes on.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Finished, Machine, PeerMessage, Replica, Status, Stored, WriteId};
use parking_lot::{Condvar, Mutex};

/// At this size the requests' senders are told to stop, and at half of it to go on.
const MAX_REQUEST_BYTES: usize = 8 << 20;
/// One round takes about this much in requests, so that a flood of them delays no heartbeat.
const ROUND_REQUEST_BYTES: usize = 1 << 20;
/// At this size, events that may be lost are.
const MAX_EVENT_BYTES: usize = 128 << 20;
/// What an event or a request weighs at least.
const ITEM_BYTES: usize = 256;

pub(crate) type Closure<M> = Box<dyn FnOnce(&mut Replica<M>) + Send>;

pub(crate) enum Event<M: Machine> {
    Input(M::Input),
    Message(ServerId, PeerMessage),
    PeerLost(ServerId),
    PeerCongested(ServerId),
    Closure(Closure<M>),
    Loaded(Box<Stored<M>>),
    Logged(WriteId),
    Finished(Box<Finished<M>>),
}

/// What one round has to deal with.
pub(crate) struct Delivery<M: Machine> {
    pub events: Vec<Event<M>>,
    pub requests: Vec<Vec<M::Input>>,
    /// How long the oldest request has waited, whether it is among these or has to wait on.
    pub queue_wait: Duration,
    /// The requests' senders had been told to stop, and may now go on.
    pub has_made_room: bool,
}

pub(crate) struct Inbox<M: Machine> {
    queues: Mutex<Queues<M>>,
    arrival: Condvar,
    /// Changes only under the lock on the queues.
    is_full: AtomicBool,
    pub status: Mutex<Status>,
}

struct Queues<M: Machine> {
    events: Vec<Event<M>>,
    event_bytes: usize,
    /// Each with its weight, and when it came.
    requests: VecDeque<(Vec<M::Input>, usize, Instant)>,
    request_bytes: usize,
    is_closed: bool,
}

impl<M: Machine> Inbox<M> {
    pub(crate) fn new(shard: ShardId) -> Inbox<M> {
        let queues = Queues {
            events: Vec::new(),
            event_bytes: 0,
            requests: VecDeque::new(),
            request_bytes: 0,
            is_closed: false,
        };
        Inbox {
            queues: Mutex::new(queues),
            arrival: Condvar::new(),
            is_full: AtomicBool::new(false),
            status: Mutex::new(Status { shard, ..Status::default() }),
        }
    }

    fn put(&self, change: impl FnOnce(&mut Queues<M>)) {
        let mut queues = self.queues.lock();
        if !queues.is_closed {
            change(&mut queues);
        }
        drop(queues);
        self.arrival.notify_one();
    }

    pub(crate) fn submit(&self, inputs: Vec<M::Input>, bytes: usize) {
        let bytes = bytes + inputs.len() * ITEM_BYTES;
        self.put(|queues| {
            queues.requests.push_back((inputs, bytes, Instant::now()));
            queues.request_bytes += bytes;
            if queues.request_bytes >= MAX_REQUEST_BYTES {
                self.is_full.store(true, Ordering::SeqCst);
            }
        });
    }

    pub(crate) fn offer(&self, event: Event<M>, bytes: usize) {
        self.put(|queues| {
            if queues.event_bytes < MAX_EVENT_BYTES {
                queues.event_bytes += bytes.max(ITEM_BYTES);
                queues.events.push(event);
            }
        });
    }

    /// For the disk's answers. There are no more of them than the replica has asked for.
    pub(crate) fn answer(&self, event: Event<M>) {
        self.put(|queues| queues.events.push(event));
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Ordering::SeqCst)
    }

    pub(crate) fn close(&self) {
        self.put(|queues| queues.is_closed = true);
        let events = std::mem::take(&mut self.queues.lock().events);
        drop(events);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.queues.lock().is_closed
    }

    /// Waits until there is something to take, or until `deadline`. `None` once the inbox is closed.
    pub(crate) fn take(&self, wants_requests: bool, deadline: Instant) -> Option<Delivery<M>> {
        let mut queues = self.queues.lock();
        let is_idle = |queues: &mut Queues<M>| {
            queues.events.is_empty() && !queues.is_closed && (!wants_requests || queues.requests.is_empty())
        };
        if Instant::now() < deadline {
            self.arrival.wait_while_until(&mut queues, is_idle, deadline);
        }
        let queue_wait = queues.requests.front().map(|(.., came)| came.elapsed()).unwrap_or_default();
        let (mut requests, mut taken) = (Vec::new(), 0);
        while wants_requests
            && taken < ROUND_REQUEST_BYTES
            && let Some((inputs, bytes, _)) = queues.requests.pop_front()
        {
            requests.push(inputs);
            taken += bytes;
        }
        queues.request_bytes -= taken;
        queues.event_bytes = 0;
        let has_made_room =
            queues.request_bytes <= MAX_REQUEST_BYTES / 2 && self.is_full.swap(false, Ordering::SeqCst);
        (!queues.is_closed).then(|| Delivery {
            events: std::mem::take(&mut queues.events),
            requests,
            queue_wait,
            has_made_room,
        })
    }
}

#[cfg(test)]
mod tests {
    use deputy_replica::ShardInput;
    use deputy_shard::{ConnId, Shard};

    use super::*;

    #[test]
    fn the_wait_of_the_oldest_request_is_told_until_it_is_taken() {
        let (inbox, pause) = (Inbox::<Shard>::new(ShardId(0)), Duration::from_millis(10));
        inbox.submit(vec![ShardInput::Disconnect(ConnId(0))], 0);
        std::thread::sleep(pause);
        inbox.submit(vec![ShardInput::Disconnect(ConnId(1))], 0);
        let waits = [false, true, true].map(|wants| inbox.take(wants, Instant::now()).unwrap().queue_wait);
        assert!(waits[0] >= pause && waits[1] >= pause && waits[2].is_zero(), "{waits:?}");
    }
}
