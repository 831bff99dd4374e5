//! Taking back the first part of a batch whose rest is refused.
//!
//! The session is evicted then, and its rights, pins, locks and recalls go with it. So only what would outlive
//! it is restored: the tree, the list of orphans, and transactions.

use deputy_proto::{Record, SessionId, TxnId};

use crate::prepared::Prepared;
use crate::state::State;

pub(crate) struct Savepoint {
    session: SessionId,
    orphans: usize,
    /// Judged now, because the batch may finish them and give up the rights behind them.
    prepared: Vec<(TxnId, Prepared)>,
}

impl State {
    pub(crate) fn savepoint(&mut self, session: SessionId) -> Savepoint {
        self.tree.savepoint();
        Savepoint { session, orphans: self.orphans.len(), prepared: self.sound_txns(session) }
    }

    /// Undoes the `applied` records. `evict` must end the session.
    pub(crate) fn roll_back(&mut self, to: Savepoint, applied: &[Record], evict: impl FnOnce(&mut State)) {
        self.tree.roll_back();
        self.orphans.truncate(to.orphans);
        for record in applied {
            if let Record::Commit { number, participants, .. } = record {
                let txn = TxnId { coordinator: self.tree.shard(), session: to.session, number: *number };
                participants.iter().for_each(|&participant| self.txns.withdraw_decision(participant, txn));
            }
        }
        self.txns.forget_session(to.session);
        evict(self);
        self.txns.put_in_doubt(to.prepared);
    }
}
