//! How other threads reach the workers that hold clients' connections.
//!
//! A connection belongs to one worker for life, and its id says which. Replies come through that worker's mailbox.

mod mailbox;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use deputy_net::{Link, Roster, StoreNews};
use deputy_proto::{Echo, Principal, Reply, ServerId, ShardId, Spaces, Stamp};
use deputy_shard::ConnId;
use mio::Poll;

pub(crate) use self::mailbox::{Mail, Mailbox};
use crate::budget::Reservation;
use crate::formats::Registration;

pub(crate) const MAX_WORKERS: usize = 1 << WORKER_BITS;
pub(crate) const MAX_CONNECTIONS: usize = 1 << SLOT_BITS;
const WORKER_BITS: u32 = 6;
const SLOT_BITS: u32 = 18;

/// A connection's id is a serial number, its slot in its worker's table, and that worker.
pub(crate) fn conn_id(serial: u64, slot: usize, worker: usize) -> ConnId {
    ConnId((serial << SLOT_BITS | slot as u64) << WORKER_BITS | worker as u64)
}

fn worker_of(conn: ConnId) -> usize {
    conn.0 as usize % MAX_WORKERS
}

pub(crate) fn slot_of(conn: ConnId) -> usize {
    (conn.0 >> WORKER_BITS) as usize % MAX_CONNECTIONS
}

fn news_of(stamp: Stamp, echo: Option<Echo>) -> StoreNews {
    echo.map_or(StoreNews::Stamp(stamp), |echo| StoreNews::Echoed(stamp, echo))
}

/// The way to reach the workers from other threads.
pub(crate) struct Mailboxes {
    by_worker: Vec<Mailbox>,
    admitted: AtomicU64,
    /// The last that was announced.
    stamp: Mutex<Option<(Stamp, Option<Echo>)>>,
    /// What the home has last heard of all shards. It goes the other way.
    pub(crate) spaces: Mutex<Spaces>,
    /// The same, of the servers that most homes find slow.
    pub(crate) slow_servers: Mutex<Vec<ServerId>>,
    /// The same, of how long its beats take to go round the median trunk.
    pub(crate) round_trip: Mutex<Duration>,
}

impl Mailboxes {
    /// Also returns what each worker is to wait on. One more is the last, and has the home.
    pub(crate) fn new(workers: usize) -> io::Result<(Arc<Mailboxes>, Vec<Poll>)> {
        let polls = (0..=workers).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
        let by_worker = polls.iter().map(|poll| Mailbox::new(poll.registry())).collect::<io::Result<_>>()?;
        Ok((
            Arc::new(Mailboxes {
                by_worker,
                admitted: AtomicU64::new(0),
                stamp: Mutex::default(),
                spaces: Mutex::default(),
                slow_servers: Mutex::default(),
                round_trip: Mutex::default(),
            }),
            polls,
        ))
    }

    pub(crate) fn of(&self, worker: usize) -> &Mailbox {
        &self.by_worker[worker]
    }

    pub(crate) fn home(&self) -> usize {
        self.by_worker.len() - 1
    }

    pub(crate) fn of_home(&self) -> &Mailbox {
        self.of(self.home())
    }

    pub(crate) fn next_serial(&self) -> u64 {
        self.admitted.fetch_add(1, Relaxed)
    }

    /// One home's trunks all go to the same worker.
    pub(crate) fn admit_trunk(&self, home: ServerId, link: Link) {
        self.of(home.0 as usize % self.home()).post([Mail::Trunk(home, Box::new(link))]);
    }

    /// Hands over a client that has been greeted.
    pub(crate) fn admit(
        &self,
        (link, wants_home): (Link, bool),
        who: Principal,
        reservation: Reservation,
        registration: Registration,
    ) {
        let serial = self.next_serial();
        let mailbox = if wants_home { self.of_home() } else { self.of(serial as usize % self.home()) };
        mailbox.post([Mail::Client { link: Box::new(link), who, reservation, registration, serial }]);
    }

    pub(crate) fn announce(&self, roster: &Roster) {
        self.by_worker.iter().for_each(|mailbox| mailbox.post([Mail::Roster(roster.clone())]));
    }

    pub(crate) fn announce_news(&self, news: StoreNews) {
        self.by_worker.iter().for_each(|mailbox| mailbox.post([Mail::Store(news)]));
    }

    pub(crate) fn announce_stamp(&self, stamp: Stamp, echo: Option<Echo>) {
        let mut last = self.stamp.lock().unwrap();
        *last = Some((stamp, echo));
        self.announce_news(news_of(stamp, echo));
    }

    /// Whether that is the last stamp that was announced, and has no echo.
    pub(crate) fn lacks_echo(&self, stamp: Stamp) -> bool {
        *self.stamp.lock().unwrap() == Some((stamp, None))
    }

    /// Does nothing if another stamp has been announced since.
    pub(crate) fn add_echo(&self, stamp: Stamp, echo: Echo) {
        if let Some(last) = self.stamp.lock().unwrap().as_mut().filter(|it| it.0 == stamp) {
            last.1 = Some(echo);
            self.announce_news(StoreNews::Echoed(stamp, echo));
        }
    }

    /// What a new client is told of `stamp`.
    pub(crate) fn news_of(&self, stamp: Stamp) -> StoreNews {
        news_of(stamp, self.stamp.lock().unwrap().filter(|it| it.0 == stamp).and_then(|it| it.1))
    }

    pub(crate) fn on_room(&self, shard: ShardId) {
        self.by_worker.iter().for_each(|mailbox| mailbox.post([Mail::Room(shard)]));
    }
}

/// One shard's replies, gathered so that each worker is woken once a round.
pub(crate) struct Replies {
    mailboxes: Arc<Mailboxes>,
    by_worker: Vec<Vec<Mail>>,
}

impl Replies {
    pub(crate) fn new(mailboxes: Arc<Mailboxes>) -> Replies {
        Replies { by_worker: mailboxes.by_worker.iter().map(|_| Vec::new()).collect(), mailboxes }
    }

    pub(crate) fn push(&mut self, conn: ConnId, shard: ShardId, reply: Reply) {
        self.by_worker[worker_of(conn)].push(Mail::Reply { conn, shard, reply });
    }

    pub(crate) fn flush(&mut self) {
        for (mailbox, mail) in self.mailboxes.by_worker.iter().zip(&mut self.by_worker) {
            if !mail.is_empty() {
                mailbox.post(mail.drain(..));
            }
        }
    }
}
