//! Limits the answers that a session has been sent and has yet to read, since its recalls and renewals wait behind them.
//!
//! Now and then a *bookmark* follows them, which the client sends back. While too much is unread, that session's queries about
//! large inodes take turns, and it reads nothing ahead. Small answers never wait.

use std::collections::{BTreeSet, VecDeque};

use deputy_proto::{Ino, MAX_QUERIES, PackRange, QueryId, Reply, SessionId};
use rustc_hash::FxHashMap;

pub(super) struct Unread {
    limit: usize,
    accounts: FxHashMap<SessionId, Account>,
    /// Those with anything in `turns`.
    waiting: BTreeSet<SessionId>,
}

/// Bytes since the session's last welcome.
#[derive(Default)]
struct Account {
    /// In grants that are on their way through the log.
    promised: usize,
    sent: u64,
    bookmarked: u64,
    read: u64,
    turns: VecDeque<Turn>,
}

#[derive(PartialEq)]
pub(super) enum Turn {
    /// For its waiters in this inode's queue.
    Queue(Ino),
    Resident(QueryId, Vec<PackRange>),
}

impl Unread {
    pub(super) fn new(limit: usize) -> Unread {
        Unread { limit, accounts: FxHashMap::default(), waiting: BTreeSet::new() }
    }

    pub(super) fn has_room(&self, session: SessionId) -> bool {
        self.accounts.get(&session).is_none_or(|it| it.promised + ((it.sent - it.read) as usize) < self.limit)
    }

    /// As many small answers as a session may have queries take no more than the limit.
    pub(super) fn admits(&self, session: SessionId, bytes: usize) -> bool {
        bytes <= self.limit / MAX_QUERIES || self.has_room(session)
    }

    /// False if the session has more queries than it may.
    pub(super) fn await_turn(&mut self, session: SessionId, turn: Turn) -> bool {
        let turns = &mut self.accounts.entry(session).or_default().turns;
        let has_place = matches!(turn, Turn::Queue(_)) || turns.len() < 2 * MAX_QUERIES;
        if has_place && !turns.contains(&turn) {
            turns.push_back(turn);
            self.waiting.insert(session);
        }
        has_place
    }

    /// The oldest of some session that has room again.
    pub(super) fn next_turn(&mut self) -> Option<(SessionId, Turn)> {
        let session = self.waiting.iter().copied().find(|&it| self.has_room(it))?;
        let turns = &mut self.accounts.get_mut(&session)?.turns;
        if turns.len() == 1 {
            self.waiting.remove(&session);
        }
        Some((session, turns.pop_front()?))
    }

    pub(super) fn promise(&mut self, session: SessionId, bytes: usize) {
        self.accounts.entry(session).or_default().promised += bytes;
    }

    /// The grant for which so much was promised has been sent, or declined.
    pub(super) fn redeem(&mut self, session: SessionId, bytes: usize) {
        self.accounts.get_mut(&session).into_iter().for_each(|it| it.promised -= bytes);
    }

    /// Returns the bookmark that should follow, if one is due.
    pub(super) fn on_sent(&mut self, session: SessionId, bytes: usize) -> Option<Reply> {
        let account = self.accounts.entry(session).or_default();
        account.sent += bytes as u64;
        (account.sent - account.bookmarked > self.limit as u64 / 4).then(|| {
            account.bookmarked = account.sent;
            Reply::Bookmark(account.sent)
        })
    }

    pub(super) fn on_bookmark(&mut self, session: SessionId, read: u64) {
        self.accounts
            .get_mut(&session)
            .into_iter()
            .for_each(|it| it.read = read.clamp(it.read, it.bookmarked));
    }

    /// Call when its waiters are dropped.
    pub(super) fn forget(&mut self, session: SessionId) {
        self.accounts.remove(&session);
        self.waiting.remove(&session);
    }
}
