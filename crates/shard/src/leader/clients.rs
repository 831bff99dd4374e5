//! What the leader knows of each live session: its connection, its lease, and how much it may send.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use deputy_proto::{Batch, Instant, Reply, Seq, SessionId};
use rustc_hash::FxHashMap;

use super::lease::Lease;
use super::space::{Allowance, Headroom};
use crate::output::{ConnId, Output};

/// The pause before the holder of a wanted lock is inquired after again.
const INQUIRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Clients {
    /// One for each live session.
    all: BTreeMap<SessionId, Client>,
    /// The inverse of their `conn`. A connection carries one session of this shard, and a session uses one connection.
    by_conn: FxHashMap<ConnId, SessionId>,
    headroom: Headroom,
}

struct Client {
    conn: Option<ConnId>,
    lease: Lease,
    /// The credit that it was last told.
    credit: u32,
    allowance: Allowance,
    /// When it may next be asked to show that it is alive.
    next_inquiry: Instant,
}

impl Clients {
    /// Takes over the sessions of earlier leaders, none of which is connected yet.
    pub(super) fn inherit(leases: impl Iterator<Item = (SessionId, Lease)>, headroom: Headroom) -> Clients {
        let client = |lease| Client {
            conn: None,
            lease,
            credit: 0,
            allowance: Allowance::inherited(headroom),
            next_inquiry: Instant::default(),
        };
        Clients {
            all: leases.map(|(id, lease)| (id, client(lease))).collect(),
            by_conn: FxHashMap::default(),
            headroom,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn session_on(&self, conn: ConnId) -> Option<SessionId> {
        self.by_conn.get(&conn).copied()
    }

    /// Whether a session is connected, and for how long it has been silent.
    pub(super) fn presence(&self, session: SessionId, now: Instant) -> Option<(bool, Duration)> {
        self.all.get(&session).map(|client| (client.conn.is_some(), now.since(client.lease.heard_at())))
    }

    pub(super) fn lease(&mut self, session: SessionId) -> Option<&mut Lease> {
        self.all.get_mut(&session).map(|client| &mut client.lease)
    }

    /// Says yes only every so often for one session.
    pub(super) fn may_inquire_after(&mut self, session: SessionId, now: Instant) -> bool {
        let client = self.all.get_mut(&session).filter(|client| client.next_inquiry <= now);
        client.map(|client| client.next_inquiry = now + INQUIRY_INTERVAL).is_some()
    }

    /// Moves a session to `conn`, and returns its lease. A new session gets `first_lease`.
    pub(super) fn attach(&mut self, conn: ConnId, session: SessionId, first_lease: Lease) -> &mut Lease {
        self.disconnect(conn);
        let new = Client {
            conn: None,
            lease: first_lease,
            credit: 0,
            allowance: Allowance::default(),
            next_inquiry: Instant::default(),
        };
        let client = self.all.entry(session).or_insert(new);
        client.conn.replace(conn).and_then(|old| self.by_conn.remove(&old));
        self.by_conn.insert(conn, session);
        &mut client.lease
    }

    pub(super) fn disconnect(&mut self, conn: ConnId) {
        if let Some(client) = self.by_conn.remove(&conn).and_then(|session| self.all.get_mut(&session)) {
            client.conn = None;
        }
    }

    pub(super) fn remove(&mut self, session: SessionId) {
        self.all.remove(&session).and_then(|client| self.by_conn.remove(&client.conn?));
    }

    pub(super) fn headroom(&self) -> Headroom {
        self.headroom
    }

    /// Returns whether that closes or opens the clients' windows.
    pub(super) fn set_headroom(&mut self, headroom: Headroom) -> bool {
        std::mem::replace(&mut self.headroom, headroom).is_exhausted() != headroom.is_exhausted()
    }

    /// Whether the servers have room for `batch`, or had promised it.
    pub(super) fn admit(&mut self, session: SessionId, batch: &Batch) -> bool {
        self.all.get_mut(&session).is_some_and(|client| client.allowance.admit(batch, self.headroom))
    }

    /// Whether the session was last told at least twice this `credit`.
    pub(super) fn has_excess_credit(&self, session: SessionId, credit: u32) -> bool {
        self.all.get(&session).is_some_and(|client| client.credit / 2 >= credit)
    }

    /// Tells a session its watermark, and how much it may keep unsaved from there on.
    pub(super) fn send_saved(
        &mut self,
        session: SessionId,
        through: Seq,
        credit: u32,
        out: &mut VecDeque<Output>,
    ) {
        let window = self.headroom.window(credit);
        if let Some(client) = self.all.get_mut(&session) {
            client.credit = credit;
            client.allowance.extend(through, window);
        }
        self.send(session, Reply::Saved { through, credit, window }, out);
    }

    /// A reply to a session that is not connected is dropped.
    pub(super) fn send(&mut self, session: SessionId, reply: Reply, out: &mut VecDeque<Output>) {
        let Some(client) = self.all.get_mut(&session) else { return };
        let conn = client.conn;
        if matches!(reply, Reply::Refused(_) | Reply::Bounced { .. }) {
            client.allowance.void_charges();
        }
        if matches!(reply, Reply::Refused(_)) {
            conn.into_iter().for_each(|conn| self.disconnect(conn));
        }
        out.extend(conn.map(|conn| Output::Reply { conn, reply }));
    }
}
