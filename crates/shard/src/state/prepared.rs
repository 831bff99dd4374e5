//! The transactions that a shard has prepared and not finished, by id, by inode and by session.

use std::collections::{BTreeMap, BTreeSet};

use deputy_namespace::Scope;
use deputy_proto::{Change, Ino, SessionId, TxnId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Prepared {
    pub(crate) session: SessionId,
    pub(crate) change: Change,
    pub(crate) scope: Scope,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PreparedTable {
    all: BTreeMap<TxnId, Prepared>,
    by_inode: Index<Ino>,
    by_session: Index<SessionId>,
}

/// No set is empty.
type Index<K> = BTreeMap<K, BTreeSet<TxnId>>;

impl Prepared {
    fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.scope.effects(&self.change).map(|effect| effect.subject())
    }
}

impl PreparedTable {
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &Prepared> {
        self.all.values()
    }

    pub(crate) fn get(&self, txn: TxnId) -> Option<&Prepared> {
        self.all.get(&txn)
    }

    /// Those whose part on this shard changes `ino`.
    pub(crate) fn involving(&self, ino: Ino) -> impl Iterator<Item = TxnId> {
        self.by_inode.get(&ino).into_iter().flatten().copied()
    }

    pub(crate) fn of_session(&self, session: SessionId) -> impl Iterator<Item = TxnId> {
        self.by_session.get(&session).into_iter().flatten().copied()
    }

    /// `txn` must be new.
    pub(crate) fn insert(&mut self, txn: TxnId, prepared: Prepared) {
        for ino in prepared.inodes() {
            self.by_inode.entry(ino).or_default().insert(txn);
        }
        self.by_session.entry(prepared.session).or_default().insert(txn);
        self.all.insert(txn, prepared);
    }

    pub(crate) fn remove(&mut self, txn: TxnId) -> Option<Prepared> {
        let prepared = self.all.remove(&txn)?;
        prepared.inodes().for_each(|ino| unlist(&mut self.by_inode, ino, txn));
        unlist(&mut self.by_session, prepared.session, txn);
        Some(prepared)
    }
}

fn unlist<K: Ord>(index: &mut Index<K>, key: K, txn: TxnId) {
    if index.get_mut(&key).is_some_and(|txns| txns.remove(&txn) && txns.is_empty()) {
        index.remove(&key);
    }
}
