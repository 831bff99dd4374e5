//! How other threads reach the workers that hold clients' connections.
//!
//! A connection belongs to one worker for life, and its id says which. Replies come through that worker's mailbox.

mod budget;
mod mailbox;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use deputy_net::{Link, Roster};
use deputy_proto::{Principal, Reply, ShardId};
use deputy_shard::ConnId;
use mio::Poll;

pub(crate) use self::budget::{Budget, Seat};
pub(crate) use self::mailbox::{Mail, Mailbox};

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

/// The way to reach the workers from other threads.
pub(crate) struct Front {
    mailboxes: Vec<Mailbox>,
    admitted: AtomicU64,
}

impl Front {
    /// Also returns what each worker is to wait on.
    pub(crate) fn new(workers: usize) -> io::Result<(Arc<Front>, Vec<Poll>)> {
        let polls = (0..workers).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
        let mailboxes = polls.iter().map(|poll| Mailbox::new(poll.registry())).collect::<io::Result<_>>()?;
        Ok((Arc::new(Front { mailboxes, admitted: AtomicU64::new(0) }), polls))
    }

    pub(crate) fn mailbox(&self, worker: usize) -> &Mailbox {
        &self.mailboxes[worker]
    }

    /// Hands over a client that has been greeted.
    pub(crate) fn admit(&self, link: Link, who: Principal, seat: Seat) {
        let serial = self.admitted.fetch_add(1, Relaxed);
        let mailbox = &self.mailboxes[serial as usize % self.mailboxes.len()];
        mailbox.post([Mail::Client { link: Box::new(link), who, seat, serial }]);
    }

    pub(crate) fn announce(&self, roster: &Roster) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post([Mail::Roster(roster.clone())]));
    }

    pub(crate) fn on_room(&self, shard: ShardId) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post([Mail::Room(shard)]));
    }
}

/// One shard's replies, gathered so that each worker is woken once a round.
pub(crate) struct Replies {
    front: Arc<Front>,
    by_worker: Vec<Vec<Mail>>,
}

impl Replies {
    pub(crate) fn new(front: Arc<Front>) -> Replies {
        Replies { by_worker: front.mailboxes.iter().map(|_| Vec::new()).collect(), front }
    }

    pub(crate) fn push(&mut self, conn: ConnId, shard: ShardId, reply: Reply) {
        self.by_worker[worker_of(conn)].push(Mail::Reply { conn, shard, reply });
    }

    pub(crate) fn flush(&mut self) {
        for (mailbox, mail) in self.front.mailboxes.iter().zip(&mut self.by_worker) {
            if !mail.is_empty() {
                mailbox.post(mail.drain(..));
            }
        }
    }
}
