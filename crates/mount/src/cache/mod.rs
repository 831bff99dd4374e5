//! The kernel's caches of names, attributes and pages, kept from ever giving a stale answer.
//!
//! An answer may be cached for as long as the core says, and is noted in a [`Ledger`] as it goes out. Before
//! a right goes back, [`purge`] expires whatever the ledger lists. Four things can come between:
//!
//! - **A purge overtakes an answer** that the core has given and we have not yet sent. Each call starts
//!   with a [`Ticket`], and its answer is not cached if any purge has begun since.
//! - **A purge overtakes an answer that has been sent.** The kernel files it only when the caller next
//!   runs, and would undo the purge. So a purge first waits for those callers to move on.
//! - **We are paused between choosing a timeout and sending it.** The kernel counts from arrival. So
//!   timeouts are [`SLACK`] shorter than allowed, and an answer that was later than that is taken back.
//! - **A purge overtakes the getattr before a read.** The kernel discards the answer, and the read stops at
//!   the size that it had. So a file is expired only while the kernel is known to have its true size: after
//!   an answer with a timeout. And an answer that the last purge may have voided is given none.
//!
//! A directory that another mount has moved may be in the kernel twice: see [`nodes`] and [`moves`].

mod ledger;
mod moves;
mod nodes;
mod pages;
mod purge;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deputy_client::PurgeId;
use deputy_proto::{Ino, Instant};
use fuser::{INodeNo, Notifier};
use parking_lot::{Condvar, Mutex, MutexGuard};

pub(crate) use self::ledger::{Answer, Ledger};
pub(crate) use self::moves::Progress;
pub(crate) use self::nodes::{Spot, own_node};
use crate::task::Task;

/// The longest that the kernel keeps an answer, and so that a handover waits for a purge that blocks.
const KERNEL_TTL: Duration = Duration::from_secs(1);
/// How long an answer may take from the core into the kernel's cache.
const SLACK: Duration = Duration::from_millis(250);
/// What the core must allow for.
pub(crate) const FRONT_CACHE: Duration = KERNEL_TTL.saturating_add(SLACK);

#[derive(Default)]
pub(crate) struct Cache {
    ledger: Mutex<Ledger>,
    /// The ledger has a purge for a worker.
    work: Condvar,
    /// Purges begun. Changes only under the ledger's lock.
    purges: AtomicU64,
    notifier: OnceLock<Notifier>,
}

/// When a call began, and for whom.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    pub(crate) task: Task,
    issued: Instant,
    purges: u64,
}

impl Ticket {
    /// Whether everything that the kernel had cached when the call began has expired.
    pub(crate) fn has_outlived_caches(self) -> bool {
        now().since(self.issued) > FRONT_CACHE
    }
}

impl Cache {
    pub(crate) fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// To be taken before the core is asked.
    pub(crate) fn ticket(&self, task: Task) -> Ticket {
        Ticket { task, issued: now(), purges: self.purges() }
    }

    pub(crate) fn purges(&self) -> u64 {
        self.purges.load(Ordering::Acquire)
    }

    /// `send` gets its timeouts from the [`Answer`], and must have replied when it returns.
    pub(crate) fn answer(&self, ticket: Ticket, send: impl FnOnce(&mut Answer<'_>)) {
        let mut ledger = self.ledger();
        let may_cache = ticket.purges == self.purges() && ticket.task.is_visible();
        let chosen = now();
        let mut answer = ledger.answer(ticket, chosen, may_cache.then(|| chosen.since(ticket.issued)));
        send(&mut answer);
        let (handout, queued_work) = answer.finish();
        if queued_work {
            self.work.notify_one();
        }
        if handout.inodes().next().is_none() {
            return;
        }
        let sent = now();
        if sent.since(chosen) > SLACK {
            // Expiring a name could deadlock here, but expiring attributes never waits. And the kernel
            // uses no name before it has checked the directory's permissions.
            ledger.quarantine(handout, sent + FRONT_CACHE);
            handout
                .inodes()
                .flat_map(|ino| ledger.nodes.of(ino))
                .for_each(|node| self.expire_attributes(node));
        }
    }

    /// The inode that a request is about.
    pub(crate) fn ino(&self, node: INodeNo) -> Ino {
        if nodes::is_spare(node) { self.ledger().nodes.ino(node) } else { Ino(node.0) }
    }

    /// A call about `node` has ended, and may have changed it. To be told before the kernel is.
    pub(crate) fn call_ended(
        &self,
        ticket: Ticket,
        node: Option<INodeNo>,
        progress: Progress,
        is_change: bool,
    ) {
        let ledger = &mut *self.ledger();
        ledger.moves.heard(&mut ledger.nodes, ticket, node, progress);
        if let Some(node) = node.filter(|_| is_change) {
            self.changed(ledger, node);
        }
    }

    /// Keeps a change through one node of a directory from being hidden by the caches of its others.
    pub(crate) fn changed(&self, ledger: &mut Ledger, through: INodeNo) {
        if !ledger.nodes.has_forks() {
            return;
        }
        let Some((ino, misled)) = ledger.nodes.changed(through, now()) else { return };
        // Like a purge, it may overtake an answer.
        self.purges.fetch_add(1, Ordering::Release);
        if !misled.is_empty() {
            misled.into_iter().for_each(|node| self.expire_attributes(node));
            ledger.queue.push(ino, None);
            self.work.notify_one();
        }
    }

    /// The core hears when it is done.
    pub(crate) fn purge(&self, id: PurgeId, ino: Ino) {
        let mut ledger = self.ledger();
        self.purges.fetch_add(1, Ordering::Release);
        ledger.queue.push(ino, Some(id));
        self.work.notify_one();
    }

    /// Never waits.
    pub(crate) fn expire_attributes(&self, node: INodeNo) {
        // It fails only once the connection has ended, and its caches with it.
        let _ = self.notifier().inval_inode(node, -1, 0);
    }

    fn notifier(&self) -> &Notifier {
        self.notifier.wait()
    }
}

pub(crate) fn now() -> Instant {
    deputy_driver::now().instant
}
