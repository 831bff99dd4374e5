//! Everything that waits for a shard's thread.
//!
//! Requests queue apart from the rest. When the machine is full they wait, while the Raft traffic that will
//! make room for them goes on. They also wait for the machine's next beat, if it has one, and so do other inputs.
//! Only an *express* request passes them, unless its sender has an earlier one there. An *awaited* request brings one more round
//! between two beats, and any other awaited input passes at once.

use std::collections::{HashMap, VecDeque};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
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
/// A round takes all inputs that may be lost. So beyond this much, further large ones are.
const MAX_INPUT_BYTES: usize = 8 << 20;
/// What an event or a request weighs at least.
const ITEM_BYTES: usize = 256;

/// All shards count beats from here. So they share syncs of the log, and packets.
static FIRST_BEAT: LazyLock<Instant> = LazyLock::new(Instant::now);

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
    /// `None` if it is between two beats, and has no request.
    pub is_between_beats: Option<bool>,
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
    beat_nanos: AtomicU64,
    logged_can_wait: AtomicBool,
    pub status: Mutex<Status>,
}

struct Queues<M: Machine> {
    events: Vec<Event<M>>,
    event_bytes: usize,
    inputs: Vec<M::Input>,
    input_bytes: usize,
    /// Requests and inputs wait until then.
    next_beat: Instant,
    /// The shard's thread sleeps until that at the latest, so they need not wake it.
    awaits_beat: bool,
    /// One of the requests is awaited.
    is_awaited: bool,
    /// There has been a round for such a request since the last beat.
    had_extra_round: bool,
    /// Each with its weight, and when it came.
    requests: VecDeque<(Vec<M::Input>, usize, Instant)>,
    request_bytes: usize,
    /// Requests that wait for no beat. Their weight is with those that they came with.
    express: Vec<M::Input>,
    /// How many of the `requests` each sender has. None has zero.
    senders: HashMap<u64, usize>,
    is_closed: bool,
}

impl<M: Machine> Queues<M> {
    fn is_urgent(&self) -> bool {
        !self.events.is_empty() || self.is_closed
    }

    fn is_extra_round_due(&self) -> bool {
        self.is_awaited && !self.had_extra_round
    }

    fn has_requests_between_beats(&self) -> bool {
        !self.express.is_empty() || self.is_extra_round_due()
    }
}

impl<M: Machine> Inbox<M> {
    pub(crate) fn new(shard: ShardId) -> Inbox<M> {
        let queues = Queues {
            events: Vec::new(),
            event_bytes: 0,
            inputs: Vec::new(),
            input_bytes: 0,
            next_beat: *FIRST_BEAT,
            awaits_beat: false,
            is_awaited: false,
            had_extra_round: false,
            requests: VecDeque::new(),
            request_bytes: 0,
            express: Vec::new(),
            senders: HashMap::new(),
            is_closed: false,
        };
        Inbox {
            queues: Mutex::new(queues),
            arrival: Condvar::new(),
            is_full: AtomicBool::new(false),
            beat_nanos: AtomicU64::new(0),
            logged_can_wait: AtomicBool::new(false),
            status: Mutex::new(Status { shard, ..Status::default() }),
        }
    }

    fn put(&self, change: impl FnOnce(&mut Queues<M>)) {
        let mut queues = self.queues.lock();
        if !queues.is_closed {
            change(&mut queues);
        }
        let wakes = !queues.awaits_beat || queues.is_urgent() || queues.has_requests_between_beats();
        drop(queues);
        if wakes {
            self.arrival.notify_one();
        }
    }

    pub(crate) fn submit(&self, mut inputs: Vec<M::Input>, bytes: usize) {
        let bytes = bytes + inputs.len() * ITEM_BYTES;
        let has_beat = !self.beat().is_zero();
        self.put(|queues| {
            queues.is_awaited |= inputs.iter().any(M::is_awaited);
            let Queues { senders, express, .. } = queues;
            express.extend(inputs.extract_if(.., |input| {
                let Some((sender, is_express)) = M::sender_of(input) else { return false };
                let passes = is_express && has_beat && !senders.contains_key(&sender);
                if !passes {
                    *senders.entry(sender).or_default() += 1;
                }
                passes
            }));
            queues.requests.push_back((inputs, bytes, Instant::now()));
            queues.request_bytes += bytes;
            if queues.request_bytes >= MAX_REQUEST_BYTES {
                self.is_full.store(true, Ordering::SeqCst);
            }
        });
    }

    pub(crate) fn offer(&self, event: Event<M>, bytes: usize) {
        self.leave(event, bytes);
        self.arrival.notify_one();
    }

    /// The same, but it does not wake the thread.
    pub(crate) fn leave(&self, event: Event<M>, bytes: usize) {
        let mut queues = self.queues.lock();
        if !queues.is_closed && queues.event_bytes < MAX_EVENT_BYTES {
            queues.event_bytes += bytes.max(ITEM_BYTES);
            queues.events.push(event);
        }
    }

    pub(crate) fn offer_input(&self, input: M::Input, bytes: usize) {
        if M::is_awaited(&input) && !self.beat().is_zero() {
            return self.offer(Event::Input(input), bytes);
        }
        self.put(|queues| {
            let fits = bytes == 0 || queues.input_bytes < MAX_INPUT_BYTES;
            if fits && queues.inputs.len() < MAX_EVENT_BYTES / ITEM_BYTES {
                queues.input_bytes += bytes;
                queues.inputs.push(input);
            }
        });
    }

    /// For the answers of the disk and the store. There are no more of them than the replica has asked for.
    pub(crate) fn answer(&self, event: Event<M>) {
        self.put(|queues| queues.events.push(event));
    }

    /// For the answers of the log. Mostly a leader's own sync ends before its followers are heard from, and need not wake it.
    pub(crate) fn on_logged(&self, id: WriteId) {
        let mut queues = self.queues.lock();
        queues.events.push(Event::Logged(id));
        let wakes = !self.logged_can_wait.load(Ordering::SeqCst);
        drop(queues);
        if wakes {
            self.arrival.notify_one();
        }
    }

    /// For the shard's thread, which sees any answer that has come meanwhile when it next calls `take`.
    pub(crate) fn set_logged_can_wait(&self, can_wait: bool) {
        self.logged_can_wait.store(can_wait, Ordering::SeqCst);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Ordering::SeqCst)
    }

    pub(crate) fn beat(&self) -> Duration {
        Duration::from_nanos(self.beat_nanos.load(Ordering::Relaxed))
    }

    pub(crate) fn set_beat(&self, beat: Duration) {
        self.beat_nanos.store(beat.as_nanos() as u64, Ordering::Relaxed);
    }

    fn beat_after(&self, now: Instant) -> Instant {
        let beat = self.beat();
        let past = now.duration_since(*FIRST_BEAT).as_nanos().checked_rem(beat.as_nanos());
        past.map_or(now, |past| now + beat - Duration::from_nanos(past as u64))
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
            !queues.is_urgent() && queues.inputs.is_empty() && (!wants_requests || queues.requests.is_empty())
        };
        let gathers_until = queues.next_beat.min(deadline);
        if Instant::now() < gathers_until {
            queues.awaits_beat = true;
            self.arrival.wait_while_until(
                &mut queues,
                |queues| !queues.is_urgent() && (!wants_requests || !queues.has_requests_between_beats()),
                gathers_until,
            );
            queues.awaits_beat = false;
        }
        if Instant::now() < deadline {
            self.arrival.wait_while_until(&mut queues, is_idle, deadline);
        }
        let queue_wait = queues.requests.front().map(|(.., came)| came.elapsed()).unwrap_or_default();
        let (mut requests, mut taken) = (Vec::new(), 0);
        let now = Instant::now();
        let is_extra_round = now < queues.next_beat && wants_requests && queues.is_extra_round_due();
        let is_on_beat = queues.next_beat <= now || is_extra_round;
        if wants_requests && !queues.express.is_empty() {
            requests.push(std::mem::take(&mut queues.express));
        }
        let is_between_beats = (is_on_beat || !requests.is_empty()).then_some(!is_on_beat);
        while wants_requests
            && is_on_beat
            && taken < ROUND_REQUEST_BYTES
            && let Some((inputs, bytes, _)) = queues.requests.pop_front()
        {
            for (sender, _) in inputs.iter().filter_map(M::sender_of) {
                match queues.senders.get_mut(&sender) {
                    Some(count) if *count > 1 => *count -= 1,
                    _ => drop(queues.senders.remove(&sender)),
                }
            }
            requests.push(inputs);
            taken += bytes;
        }
        queues.request_bytes -= taken;
        queues.event_bytes = 0;
        let mut events = std::mem::take(&mut queues.events);
        if is_on_beat && (taken > 0 || !queues.inputs.is_empty()) {
            events.extend(queues.inputs.drain(..).map(Event::Input));
            queues.input_bytes = 0;
            (queues.is_awaited, queues.had_extra_round) = (false, is_extra_round);
            if taken < ROUND_REQUEST_BYTES {
                queues.next_beat = self.beat_after(now);
            }
        }
        let has_made_room =
            queues.request_bytes <= MAX_REQUEST_BYTES / 2 && self.is_full.swap(false, Ordering::SeqCst);
        (!queues.is_closed).then_some(Delivery {
            events,
            requests,
            is_between_beats,
            queue_wait,
            has_made_room,
        })
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Ino, Intent, Name, NameRange, Principal, Query, QueryId, Request};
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

    #[test]
    fn a_flood_of_large_inputs_is_cut_short_and_crowds_out_no_small_one() {
        let inbox = Inbox::<Shard>::new(ShardId(0));
        for _ in 0..2 {
            for bytes in [MAX_INPUT_BYTES / 2; 5].into_iter().chain([0]) {
                inbox.offer_input(ShardInput::Disconnect(ConnId(0)), bytes);
            }
            assert_eq!(inbox.take(true, Instant::now()).unwrap().events.len(), 3);
        }
    }

    #[test]
    fn a_query_for_a_name_waits_for_no_beat_but_passes_nothing_from_its_own_connection() {
        let inbox = Inbox::<Shard>::new(ShardId(0));
        inbox.set_beat(Duration::from_secs(1 << 20));
        let input = |conn, request| ShardInput::Request { conn: ConnId(conn), who: Principal(0), request };
        let query = |conn| {
            let name = Name::new(b"a").unwrap();
            let intent = Intent::Change { range: NameRange::only(&name), name };
            let (also, prefetch, call_age) = Default::default();
            let query = Query::Right { ino: Ino::ROOT, intent, also, prefetch, call_age };
            input(conn, Request::Query { id: QueryId(0), query })
        };
        let round = |inputs| {
            inbox.submit(inputs, 0);
            let Delivery { requests, is_between_beats, .. } = inbox.take(true, Instant::now()).unwrap();
            (
                Vec::from_iter(requests.iter().flatten().map(|it| Shard::sender_of(it).unwrap().0)),
                is_between_beats,
            )
        };
        assert_eq!(round(vec![input(1, Request::Ping), query(1), query(2)]), (vec![2, 1, 1], Some(false)));
        assert_eq!(
            round(vec![query(1), input(1, Request::Ping), query(1), query(2)]),
            (vec![1, 2], Some(true))
        );
        assert_eq!(round(vec![query(1)]), (vec![], None));
    }

    #[test]
    fn requests_and_inputs_wait_for_the_next_beat_unless_a_round_was_full_and_events_never_do() {
        let inbox = Inbox::<Shard>::new(ShardId(0));
        inbox.set_beat(Duration::from_secs(1 << 20));
        let round = |request_bytes| {
            inbox.submit(vec![ShardInput::Disconnect(ConnId(0))], request_bytes);
            inbox.offer_input(ShardInput::Disconnect(ConnId(1)), 0);
            inbox.answer(Event::PeerLost(ServerId(0)));
            let Delivery { requests, events, .. } = inbox.take(true, Instant::now()).unwrap();
            (requests.len(), events.len())
        };
        assert_eq!([ROUND_REQUEST_BYTES, 0, 0].map(round), [(1, 2), (1, 2), (0, 1)]);
    }

    #[test]
    fn an_awaited_request_brings_one_more_round_between_two_beats() {
        let inbox = Inbox::<Shard>::new(ShardId(0));
        inbox.set_beat(Duration::from_secs(1 << 20));
        let round = |request| {
            inbox.submit(vec![ShardInput::Request { conn: ConnId(0), who: Principal(0), request }], 0);
            inbox.take(true, Instant::now()).unwrap().requests.len()
        };
        let mark = Request::Attend(deputy_proto::Attendance::Waiting);
        assert_eq!([Request::Ping, Request::Ping, mark.clone(), mark].map(round), [1, 0, 2, 0]);
    }
}
