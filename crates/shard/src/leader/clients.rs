//! What the leader knows of each live session: its connection, and how much it may send.

use std::collections::VecDeque;

use deputy_namespace::Namespace;
use deputy_proto::{Batch, Instant, Reply, Seq, SessionId};
use rustc_hash::FxHashMap;

use super::space::{Allowance, Headroom};
use crate::output::{ConnId, Output};
use crate::session_map::SessionMap;

pub(super) struct Clients {
    /// One for each live session.
    all: SessionMap<Client>,
    /// The inverse of their `conn`. A connection carries one session of this shard, and a session uses one connection.
    by_conn: FxHashMap<ConnId, SessionId>,
    headroom: Headroom,
}

#[derive(Default)]
struct Client {
    conn: Option<ConnId>,
    /// When its newest hello to this leader was sent, by its own clock.
    greeted_at: Instant,
    /// The same for the newest that has been welcomed.
    welcomed: Instant,
    /// The credit that it was last told.
    credit: u32,
    allowance: Allowance,
    /// What it has last said of the object store on this connection.
    store_trouble: Option<String>,
}

impl Clients {
    /// Takes over the sessions of earlier leaders, none of which is connected yet.
    pub(super) fn inherit(sessions: impl Iterator<Item = SessionId>, headroom: Headroom) -> Clients {
        let client = || Client { allowance: Allowance::inherited(headroom), ..Client::default() };
        Clients { all: sessions.map(|id| (id, client())).collect(), by_conn: FxHashMap::default(), headroom }
    }

    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn session_on(&self, conn: ConnId) -> Option<SessionId> {
        self.by_conn.get(&conn).copied()
    }

    pub(super) fn is_connected(&self, session: SessionId) -> bool {
        self.all.get(&session).is_some_and(|client| client.conn.is_some())
    }

    /// Returns false if any hello before was sent later. Then this has come by a route that the client has left.
    pub(super) fn note_hello(&mut self, session: SessionId, sent: Instant) -> bool {
        self.all.get_mut(&session).is_none_or(|client| {
            client.greeted_at = client.greeted_at.max(sent);
            client.greeted_at == sent
        })
    }

    /// The same for a hello that the log has admitted. Only that tells which session a hello opens.
    pub(super) fn is_overtaken(&self, session: SessionId, sent: Instant) -> bool {
        self.all.get(&session).is_some_and(|client| sent < client.welcomed)
    }

    /// Moves a session to `conn`, for the hello that was `sent` then. It may be new.
    pub(super) fn attach(&mut self, conn: ConnId, session: SessionId, sent: Instant) {
        self.disconnect(conn);
        let client = self.all.get_or_insert_with(session, Client::default);
        (client.welcomed, client.greeted_at) = (sent, client.greeted_at.max(sent));
        client.store_trouble = None;
        client.conn.replace(conn).and_then(|old| self.by_conn.remove(&old));
        self.by_conn.insert(conn, session);
    }

    pub(super) fn disconnect(&mut self, conn: ConnId) {
        if let Some(client) = self.by_conn.remove(&conn).and_then(|session| self.all.get_mut(&session)) {
            client.conn = None;
        }
    }

    pub(super) fn remove(&mut self, session: SessionId) {
        self.all.remove(&session).and_then(|client| self.by_conn.remove(&client.conn?));
    }

    pub(super) fn set_store_trouble(&mut self, session: SessionId, why: Option<String>) {
        if let Some(client) = self.all.get_mut(&session) {
            client.store_trouble = why;
        }
    }

    pub(super) fn store_troubles(&self) -> impl Iterator<Item = (SessionId, &str)> {
        self.all
            .iter()
            .filter_map(|(&id, client)| Some((id, client.conn.and(client.store_trouble.as_deref())?)))
    }

    pub(super) fn headroom(&self) -> Headroom {
        self.headroom
    }

    /// Returns whether that changes which calls clients must refuse.
    pub(super) fn set_headroom(&mut self, headroom: Headroom) -> bool {
        let old = std::mem::replace(&mut self.headroom, headroom);
        (old.is_exhausted(), old.is_overfull) != (headroom.is_exhausted(), headroom.is_overfull)
    }

    /// Whether the servers have room for `batch`, or had promised it.
    pub(super) fn admit(&mut self, session: SessionId, batch: &Batch, tree: &Namespace) -> bool {
        self.all.get_mut(&session).is_some_and(|client| client.allowance.admit(batch, self.headroom, tree))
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
            client.allowance.extend(through, credit, self.headroom);
        }
        self.send(
            session,
            Reply::Saved { through, credit, window, is_overfull: self.headroom.is_overfull },
            out,
        );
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
