<<<<<<< main
//! Handing a pack whose upload fails or is slow to a server, which writes it as a later try.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Buf;
use deputy_proto::{PackId, RELAY_PART_BYTES, RelayPart, Resident, ShardId};
use futures_util::future::select;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::parts::Parts;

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
||||||| base
=======
//! A server's side of relaying: which uploads it takes from clients, within a bound on its memory. No I/O happens here.
//!
//! It takes one only if a write of its own, at least as large, has *overtaken* it: begun later, and ended first. Where there is none
//! to go by, it makes a test, and the first pack that another client waits for serves as one. So a store that is down, full or slow
//! for everybody is sent only one pack twice at a time, and no others wait here for it.
//! Nobody is blamed: a wrong choice costs a wait or a needless write.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::probe::{self, Bug};
use deputy_proto::{
    ConnId, Instant, PackId, RELAY_PART_BYTES, RelayAnswer, RelayId, RelayOffer, RelayPart, Reply, ShardId,
};

/// The least by which an upload must have begun before a write that overtakes it. Reports of its age jitter.
const HEAD_START: Duration = Duration::from_millis(125);
const TEST_INTERVAL: Duration = Duration::from_millis(300);
const MAX_TESTS: usize = 3;
/// A test that takes this long suggests that the store is down, at least for this server.
const STALLED_TEST: Duration = Duration::from_millis(2500);
/// For an upload that is under way and keeps only its own client waiting, a test gets an eighth of its age, up to this.
const LONGEST_UNHURRIED_TEST: Duration = Duration::from_secs(10);
/// The next begins when that age has doubled, or after this long.
const LONGEST_UNHURRIED_INTERVAL: Duration = Duration::from_secs(30);
/// A write of this size speaks for any larger one.
const MAX_TEST_BYTES: u32 = 8 << 20;
/// For how long a write's outcome speaks for the store.
const BELIEVED_FOR: Duration = Duration::from_secs(2);
const REMEMBERED_WRITES: usize = 32;
/// A client that sends no part for this long loses its room to the next offer.
const SILENT_SENDER: Duration = Duration::from_secs(4);

/// One try at relaying, among those of all clients.
pub type Ticket = (ConnId, RelayId);

#[derive(Debug)]
pub enum Action {
    Reply {
        conn: ConnId,
        shard: ShardId,
        reply: Reply,
    },
    /// Write an object and delete it, then call [`Relay::on_tested`].
    Test(Test),
    /// Make one later try at `pack`, then call [`Relay::on_written`].
    Write {
        ticket: Ticket,
        pack: PackId,
        parts: Vec<Bytes>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Test {
    pub bytes: u32,
    /// It fails after this long. A store may never answer what it was sent during an outage, so only one test at a time has no limit.
    pub limit: Option<Duration>,
    began: Instant,
}

/// A write of this server's that the store has confirmed.
struct Passed {
    bytes: u32,
    began: Instant,
    ended: Instant,
}

struct Transfer {
    pack: PackId,
    bytes: u32,
    is_urgent: bool,
    /// What has come so far. `None` once it is being written.
    parts: Option<Vec<Bytes>>,
    /// When it last got further.
    moved_at: Instant,
}

/// After each call, [`poll`](Relay::poll) until that returns `None`.
#[derive(Default)]
pub struct Relay {
    max_bytes: usize,
    transfers: BTreeMap<Ticket, Transfer>,
    /// Oldest first.
    tests: Vec<Test>,
    next_test_at: Instant,
    next_unhurried_test_at: Instant,
    next_test_bytes: u32,
    passed: VecDeque<Passed>,
    /// When the latest write to end failed, if it did.
    failed_at: Option<Instant>,
    actions: VecDeque<Action>,
}

/// A pack is in memory twice while it is written. The least cost bounds the number of writes.
fn cost(bytes: u32) -> usize {
    (2 * bytes as usize).max(1 << 20)
}

impl Relay {
    /// Tests take up to 24 MiB more than `max_bytes`.
    pub fn new(max_bytes: usize) -> Relay {
        Relay { max_bytes, ..Relay::default() }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The memory that is set aside.
    pub fn held_bytes(&self) -> usize {
        self.transfers.values().map(|it| cost(it.bytes)).sum()
    }

    /// The pack's shard must have found that it is the sender's own.
    pub fn on_offer(&mut self, now: Instant, conn: ConnId, offer: RelayOffer) {
        self.transfers.retain(|_, it| it.parts.is_none() || now.since(it.moved_at) < SILENT_SENDER);
        let answer = self.weigh(now, conn, offer);
        if answer == RelayAnswer::Send {
            let RelayOffer { pack, bytes, is_urgent, .. } = offer;
            let transfer = Transfer { pack, bytes, is_urgent, parts: Some(Vec::new()), moved_at: now };
            self.transfers.insert((conn, offer.id), transfer);
        }
        self.answer((conn, offer.id), offer.pack, answer);
    }

    fn weigh(&mut self, now: Instant, conn: ConnId, offer: RelayOffer) -> RelayAnswer {
        let mut age = offer.age;
        for (&(_, id), earlier) in self.transfers.range((conn, RelayId(0))..=(conn, RelayId(u64::MAX))) {
            if id == offer.id || earlier.pack == offer.pack && earlier.parts.is_some() {
                return RelayAnswer::NotYet;
            } else if earlier.pack == offer.pack {
                age = Some(age.unwrap_or(Duration::MAX).min(now.since(earlier.moved_at)));
            }
        }
        if offer.bytes == 0 || cost(offer.bytes) > self.max_bytes {
            return RelayAnswer::Declined;
        }
        // Half of the room is kept for what other clients wait for.
        let (held, room) = (self.held_bytes(), self.max_bytes / if offer.is_urgent { 1 } else { 2 });
        let has_room = held == 0 || held + cost(offer.bytes) <= room;
        let bytes = offer.bytes.min(MAX_TEST_BYTES);
        let overtakes = |write: &Passed| {
            // A client that only keeps itself waiting must be twice as slow.
            let head_start = if offer.is_urgent { HEAD_START } else { write.ended.since(write.began) };
            write.bytes >= bytes
                && now.since(write.ended) < BELIEVED_FOR
                && age.is_none_or(|age| age >= now.since(write.began) + head_start)
        };
        let has_failed = self.failed_at.is_some_and(|at| now.since(at) < BELIEVED_FOR);
        let is_stalled = self.tests.first().is_some_and(|test| {
            now.since(test.began) >= STALLED_TEST && self.passed.iter().all(|it| it.began < test.began)
        });
        let may_be_test = offer.is_urgent
            && offer.is_first
            && !is_stalled
            && self.transfers.values().all(|it| !it.is_urgent);
        if !has_room {
            probe::reached("had no room to relay an upload");
        } else if !has_failed && (may_be_test || self.passed.iter().any(overtakes)) {
            return RelayAnswer::Send;
        } else {
            self.test(now, bytes, age.filter(|_| !offer.is_urgent));
        }
        if has_failed || is_stalled || !has_room { RelayAnswer::Declined } else { RelayAnswer::NotYet }
    }

    /// Begins a test if one is due. It is as large as any offer since the last, so that small ones starve none.
    ///
    /// Tests take their share of a saturated store. So for uploads that may only be slow, and that no other client waits for, one
    /// runs for at most half of the time.
    fn test(&mut self, now: Instant, bytes: u32, unhurried_age: Option<Duration>) {
        self.next_test_bytes = self.next_test_bytes.max(bytes);
        let is_resting = unhurried_age.is_some() && now < self.next_unhurried_test_at;
        if now >= self.next_test_at && self.tests.len() < MAX_TESTS && !is_resting {
            if let Some(age) = unhurried_age {
                self.next_unhurried_test_at = now + age.clamp(2 * STALLED_TEST, LONGEST_UNHURRIED_INTERVAL);
            }
            let limit = unhurried_age
                .map(|age| (age / 8).clamp(STALLED_TEST, LONGEST_UNHURRIED_TEST))
                .or(self.tests.iter().any(|it| it.limit.is_none()).then_some(STALLED_TEST));
            let test = Test { bytes: std::mem::take(&mut self.next_test_bytes), limit, began: now };
            self.next_test_at = now + TEST_INTERVAL;
            self.tests.push(test);
            self.actions.push_back(Action::Test(test));
        }
    }

    /// One of the wrong size ends the transfer.
    pub fn on_part(&mut self, now: Instant, conn: ConnId, RelayPart { id, bytes }: RelayPart) {
        let ticket = (conn, id);
        let Some(transfer) = self.transfers.get_mut(&ticket) else { return };
        let Some(mut parts) = transfer.parts.take() else { return };
        let (pack, missing) = (transfer.pack, transfer.bytes as usize - parts.len() * RELAY_PART_BYTES);
        if bytes.len() != missing.min(RELAY_PART_BYTES) {
            self.transfers.remove(&ticket);
            return;
        }
        parts.push(bytes);
        transfer.moved_at = now;
        if missing > RELAY_PART_BYTES {
            transfer.parts = Some(parts);
            return;
        }
        self.actions.push_back(Action::Write { ticket, pack, parts });
        if probe::planted(Bug::ConfirmRelayEarly) {
            self.answer(ticket, pack, RelayAnswer::Stored);
        }
    }

    pub fn on_disconnect(&mut self, conn: ConnId) {
        self.transfers.retain(|&(of, _), it| of != conn || it.parts.is_none());
    }

    pub fn on_tested(&mut self, now: Instant, test: Test, has_passed: bool) {
        self.tests.retain(|&it| it != test);
        self.note_outcome(Passed { bytes: test.bytes, began: test.began, ended: now }, has_passed);
    }

    pub fn on_written(&mut self, now: Instant, ticket: Ticket, is_durable: bool) {
        let Some(Transfer { pack, bytes, moved_at, .. }) = self.transfers.remove(&ticket) else { return };
        self.note_outcome(Passed { bytes, began: moved_at, ended: now }, is_durable);
        self.answer(ticket, pack, if is_durable { RelayAnswer::Stored } else { RelayAnswer::Declined });
    }

    fn note_outcome(&mut self, write: Passed, has_passed: bool) {
        if has_passed {
            (self.failed_at, self.next_unhurried_test_at) = (None, write.ended);
            self.passed.truncate(REMEMBERED_WRITES - 1);
            self.passed.push_front(write);
        } else if self.passed.iter().all(|it| it.ended < write.began) {
            self.failed_at = Some(write.ended);
        }
    }

    fn answer(&mut self, (conn, id): Ticket, pack: PackId, answer: RelayAnswer) {
        self.actions.push_back(Action::Reply { conn, shard: pack.shard, reply: Reply::Relay { id, answer } });
    }
}

#[cfg(test)]
mod tests {
    use RelayAnswer::*;
    use deputy_proto::{Seq, SessionId};

    use super::*;

    const MIB: u32 = 1 << 20;

    /// A relay, and what it has asked for.
    #[derive(Default)]
    struct Rig {
        relay: Relay,
        now: Instant,
        tests: Vec<Test>,
        writes: Vec<(Ticket, usize)>,
    }

    impl Rig {
        /// With room for four packs of 1 MiB, on a store that has just taken one.
        fn working() -> Rig {
            let mut rig = Rig { relay: Relay::new(8 << 20), ..Rig::default() };
            assert_eq!(rig.offer(0, None, false), Some(NotYet));
            rig.end_test(true);
            rig
        }

        fn wait(&mut self, millis: u64) {
            self.now += Duration::from_millis(millis);
        }

        /// Each `client` has one pack.
        fn offer(&mut self, client: u64, age_ms: Option<u64>, is_urgent: bool) -> Option<RelayAnswer> {
            let pack = PackId { shard: ShardId(0), session: SessionId(client as u32), batch: Seq(1) };
            let age = age_ms.map(Duration::from_millis);
            let offer = RelayOffer { id: RelayId(1), pack, bytes: MIB, age, is_urgent, is_first: true };
            self.relay.on_offer(self.now, ConnId(client), offer);
            self.drain()
        }

        fn send(&mut self, client: u64, parts: usize, bytes: usize) -> Option<RelayAnswer> {
            let part = RelayPart { id: RelayId(1), bytes: vec![0; bytes].into() };
            (0..parts).for_each(|_| self.relay.on_part(self.now, ConnId(client), part.clone()));
            self.drain()
        }

        fn end_test(&mut self, has_passed: bool) {
            self.relay.on_tested(self.now, self.tests.pop().unwrap(), has_passed);
        }

        fn drain(&mut self) -> Option<RelayAnswer> {
            let mut last = None;
            while let Some(action) = self.relay.poll() {
                match action {
                    Action::Reply { reply: Reply::Relay { answer, .. }, .. } => last = Some(answer),
                    Action::Reply { reply, .. } => panic!("{reply:?}"),
                    Action::Test(test) => self.tests.push(test),
                    Action::Write { ticket, parts, .. } => self.writes.push((ticket, parts.concat().len())),
                }
            }
            last
        }
    }

    #[test]
    fn a_pack_is_written_once_and_counts_as_stored_only_when_the_store_says_so() {
        for (is_durable, answer) in [(true, Stored), (false, Declined)] {
            let mut rig = Rig::working();
            assert_eq!(rig.offer(1, None, true), Some(Send));
            assert_eq!(rig.send(1, 100, RELAY_PART_BYTES), None);
            let [(ticket, bytes)] = rig.writes[..] else { panic!("{:?}", rig.writes) };
            rig.relay.on_written(rig.now, ticket, is_durable);
            assert_eq!((bytes, rig.drain(), rig.relay.held_bytes()), (MIB as usize, Some(answer), 0));
        }
    }

    #[test]
    fn offers_past_the_bound_are_turned_away_and_half_of_it_is_for_urgent_ones() {
        let mut rig = Rig::working();
        let mut taken = |clients: std::ops::Range<u64>, is_urgent| {
            clients.filter(|&client| rig.offer(client, None, is_urgent) == Some(Send)).count()
        };
        assert_eq!((taken(1..100, false), taken(100..200, true)), (2, 2));
        assert_eq!(rig.relay.held_bytes(), 8 << 20);
    }

    #[test]
    fn room_comes_back_from_a_sender_that_leaves_stalls_or_sends_a_wrong_part_but_not_from_a_write() {
        let mut rig = Rig::working();
        (1..=4).for_each(|client| assert_eq!(rig.offer(client, None, true), Some(Send)));
        rig.send(1, 32, RELAY_PART_BYTES);
        [1, 2].into_iter().for_each(|client| rig.relay.on_disconnect(ConnId(client)));
        rig.send(3, 1, 1);
        assert_eq!(rig.relay.held_bytes(), 4 << 20);
        rig.wait(4000);
        rig.offer(5, None, true);
        assert_eq!((rig.relay.held_bytes(), rig.writes.len()), (2 << 20, 1));
    }

    #[test]
    fn a_second_late_upload_is_taken_only_once_a_write_that_began_after_it_has_ended() {
        let mut rig = Rig::working();
        rig.wait(1000);
        assert_eq!([9, 1].map(|it| rig.offer(it, Some(500), true)), [Some(Send), Some(NotYet)]);
        rig.wait(1000);
        rig.end_test(true);
        assert_eq!([false, true].map(|it| rig.offer(1, Some(1500), it)), [Some(NotYet), Some(Send)]);
    }

    #[test]
    fn a_saturated_store_is_seldom_tested_unless_another_client_waits() {
        let (mut rig, mut running) = (Rig::working(), 0);
        rig.wait(5000);
        for tenth in 0..1000 {
            assert_ne!(rig.offer(1, Some(2000 + 100 * tenth), false), Some(Send));
            running += rig.tests.len();
            rig.wait(100);
            let has_run_out = |it: &mut Test| it.limit.is_some_and(|limit| rig.now >= it.began + limit);
            rig.tests.extract_if(.., has_run_out).for_each(|test| rig.relay.on_tested(rig.now, test, false));
        }
        assert!((100..400).contains(&running), "{running}");
    }

    #[test]
    fn a_server_whose_tests_hang_takes_no_bytes_and_soon_sees_the_outage_end() {
        let mut rig = Rig::working();
        rig.wait(5000);
        for _ in 0..10 {
            rig.wait(500);
            assert_ne!(rig.offer(1, None, false), Some(Send));
        }
        assert_eq!(rig.offer(1, None, true), Some(Declined));
        let limits = Vec::from_iter(rig.tests.iter().map(|it| it.limit));
        assert_eq!(limits, [None, Some(STALLED_TEST), Some(STALLED_TEST)]);
        rig.end_test(false);
        rig.offer(1, None, true);
        rig.end_test(true);
        assert_eq!(rig.offer(1, None, true), Some(Send));
    }
}
>>>>>>> shelf
