//! What applying an entry tells the leader.

use deputy_proto::{
    Answer, Ino, Instant, Lock, MountKey, QueryId, RecallId, RecallTimer, Reply, Seq, SessionId, ShardId,
    TxnId, Usage,
};

use crate::output::{ConnId, Output};
use crate::right::Right;
use crate::unchecked::{Effects, EndedWrites};

#[derive(Debug)]
pub(crate) enum Event {
    /// For whichever connection the session is on, if any.
    Reply(SessionId, Reply),
    /// Output that needs no routing.
    Output(Output),
    Attached {
        conn: ConnId,
        session: SessionId,
        sent: Instant,
        saved: Seq,
    },
    Saved {
        session: SessionId,
        through: Seq,
    },
    /// The session's batches up to `saved` came before its query.
    Answer {
        session: SessionId,
        query: QueryId,
        saved: Seq,
        answer: Answer,
    },
    Usage {
        session: SessionId,
        query: QueryId,
        saved: Seq,
        used: Usage,
    },
    /// One for each decision, in order: the rights that it gave, if any.
    Decided(Vec<Right>),
    RecallClosed {
        holder: SessionId,
        id: RecallId,
        how: Closing,
    },
    Extended {
        session: SessionId,
        timer: RecallTimer,
    },
    /// A query has been given its lock.
    Locked {
        session: SessionId,
        ino: Ino,
        lock: Lock,
    },
    /// Those who wait for a lock on this file may be able to go on.
    LocksChanged(Ino),
    /// A participant has asked about a transaction that its client has yet to decide.
    Undecided {
        txn: TxnId,
        participant: ShardId,
    },
    /// The session is lapsed, whether or not it was already.
    Forfeited(SessionId),
    Away(SessionId),
    /// A [`Command::Vetted`](crate::entry::Command::Vetted) has been applied, whether or not its batch was taken.
    VettedApplied(SessionId),
    /// A transaction that was in doubt no longer is.
    Resolved,
    /// The session is about to end for leaving a recall unanswered.
    GaveUp {
        session: SessionId,
        mount: MountKey,
    },
    Ended(SessionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Closing {
    /// With `is_complete`, after all that the holder had done when it heard the recall.
    Acknowledged { is_complete: bool },
    /// It will not be acknowledged. Whoever still needs it must send another.
    Void,
}

/// Collects events on the leader. On a follower it spares the work of building them.
#[derive(Default)]
pub(crate) struct Events {
    is_collecting: bool,
    events: Vec<Event>,
    freed: Vec<Ino>,
    pub(super) ended_writes: EndedWrites,
}

impl Events {
    pub(crate) fn new(is_collecting: bool) -> Events {
        Events { is_collecting, ..Events::default() }
    }

    pub(crate) fn push(&mut self, event: impl FnOnce() -> Event) {
        if self.is_collecting {
            self.events.push(event());
        }
    }

    /// Thousands of records in a row may say so, and for each event every waiter looks through the file's locks.
    pub(crate) fn locks_changed(&mut self, ino: Ino) {
        if !matches!(self.events.last(), Some(&Event::LocksChanged(last)) if last == ino) {
            self.push(|| Event::LocksChanged(ino));
        }
    }

    /// Some right on `ino` has gone, or the inode itself.
    pub(crate) fn free(&mut self, ino: Ino) {
        if self.is_collecting {
            self.freed.push(ino);
        }
    }

    pub(super) fn is_collecting(&self) -> bool {
        self.is_collecting
    }

    pub(crate) fn take_effects(&mut self) -> Effects {
        let mut effects =
            Effects { ended_writes: std::mem::take(&mut self.ended_writes), ..Effects::default() };
        for event in &self.events {
            match *event {
                Event::Saved { session, .. } | Event::Reply(session, Reply::Prepared { .. }) => {
                    effects.senders.push(session)
                }
                Event::Ended(session) => effects.ended_sessions.push(session),
                _ => {}
            }
        }
        effects
    }

    pub(crate) fn into_parts(self) -> (Vec<Event>, Vec<Ino>) {
        (self.events, self.freed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_changes_to_one_files_locks_is_one_event() {
        let mut events = Events::new(true);
        [2, 2, 2, 3, 3].into_iter().for_each(|ino| events.locks_changed(Ino(ino)));
        assert!(matches!(events.events[..], [Event::LocksChanged(Ino(2)), Event::LocksChanged(Ino(3))]));
    }
}
