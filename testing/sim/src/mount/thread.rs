//! A thread in the model kernel.

use std::rc::Rc;

use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::Instant;
use fastrand::Rng;

use super::machine::{Machine, Output};
use crate::oracle::{Gap, Sighting, Since};

/// A program's, or the daemon's own.
pub(super) struct Thread {
    pub machine: Rc<Machine>,
    pub id: Tid,
    pub rng: Rng,
    /// What its system call must reflect.
    pub since: Since,
    pub began: Instant,
    /// Its system call is starting over after `ESTALE`, and trusts no dentry.
    pub is_retrying: bool,
    /// A directory that it has just been sent, and has not put where the daemon said.
    pub unplaced: Option<NodeId>,
    /// It has failed to move a directory in a way that the daemon could not foresee.
    pub has_lost_a_move: bool,
    pub was_answered_late: bool,
    /// One reply in so many is held up in the daemon for longer than its timeouts allow for. Zero for none.
    pub late_reply_odds: u32,
}

impl Thread {
    pub(super) fn new(machine: Rc<Machine>) -> Thread {
        let (id, rng) = (Tid(machine.next_number()), machine.rng.borrow_mut().fork());
        Thread {
            machine,
            id,
            rng,
            since: Since::default(),
            began: Instant::default(),
            is_retrying: false,
            unplaced: None,
            has_lost_a_move: false,
            was_answered_late: false,
            late_reply_odds: 0,
        }
    }

    pub(super) fn now(&self) -> Instant {
        self.machine.now()
    }

    pub(super) fn trace(&self, line: impl FnOnce() -> String) {
        self.machine.trace(|| format!("{:?} {}", self.id, line()));
    }

    pub(super) fn relies_on(&self, sighting: Sighting) {
        self.relies_on_but_for(None, sighting);
    }

    /// `gap` is set if the thread has just lost a race that the daemon has no defence against.
    pub(super) fn relies_on_but_for(&self, gap: Option<Gap>, sighting: Sighting) {
        self.trace(|| format!("relies on {sighting:?}, gap: {gap:?}"));
        self.machine.output(Output::Judge(self.since, sighting, gap));
    }

    /// Lets other threads run, as the kernel may at any point.
    pub(super) async fn preempt(&mut self) {
        self.machine.preempt().await;
    }
}
