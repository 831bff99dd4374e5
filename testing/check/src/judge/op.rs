//! One recorded call, with who made it and how it stands to that actor's syncs.

use std::ops::Deref;
use std::{fmt, io};

use rustix::io::Errno;

use crate::record::{Actor, Call, Event, MILLISECOND, Time};

/// A call's place in its round.
pub(super) type OpId = usize;

#[derive(Clone, Debug)]
pub(super) struct Op {
    pub actor: Actor,
    event: Event,
    /// When the actor's next successful `syncfs` ended. By then, the call is either saved or known to be lost.
    pub settled: Option<Time>,
    /// When the actor's last successful `syncfs` began.
    pub last_settled: Time,
}

impl Op {
    pub(super) fn new(actor: Actor, event: Event, last_settled: Time) -> Op {
        Op { actor, event, settled: None, last_settled }
    }
}

impl Deref for Op {
    type Target = Event;
    fn deref(&self) -> &Event {
        &self.event
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let took = (self.end - self.start) as f64 / MILLISECOND as f64;
        write!(f, "{took:>9.3} ms  {:<16} {}", self.actor.to_string(), self.call)?;
        self.error.map_or(Ok(()), |errno| write!(f, " FAILED: {}", io::Error::from(errno)))
    }
}

/// A call that met an eviction or a dead mount may or may not have happened. A write may be refused half way.
pub(super) fn may_have_had_effect(op: &Op) -> bool {
    matches!(op.error, None | Some(Errno::IO))
        || op.found_mount_dead()
        || matches!(op.call, Call::Write { .. })
}
