//! Recording the rights on names that a leader has given from memory. See [`EarlyGrant`].
//!
//! After an election, each session that writes names in a directory is *unheard* there, and stands in the way of every free
//! name. A client restates its early grants before anything else that it says to a leader. So it has been heard once it
//! acknowledges any recall that the present leader has sent.
//!
//! A dead writer would so stop every other for a patience, at each election. So one that misses a renewal is logged as *away*,
//! behind all its early grants. It gets no more until an ordinary grant has ended that, and no new leader need hear from it.
//!
//! The same goes for one that has a ticket there (`tickets.rs`).

use std::sync::Arc;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{EarlyGrant, Ino, Mode, RecallId, SessionId, Span};

use super::State;
use super::tickets::Tickets;
use crate::right::Right;

impl State {
    pub(crate) fn is_away(&self, session: SessionId) -> bool {
        self.away.contains(&session)
    }

    pub(crate) fn tickets(&self) -> &Tickets {
        &self.rights.tickets
    }

    /// Call before a leader's first entry moves the time on. Its predecessor's clock was never behind the log's.
    pub(super) fn await_ticket_holders(&mut self) {
        let (tickets, holders) = (self.tickets(), self.holders());
        let present = tickets.valid(self.time).filter(|&(_, session)| !self.is_away(session));
        // All early grants in a directory were logged before it was granted whole.
        let may_have_more = |&(dir, _): &(Ino, SessionId)| {
            self.tree.contains(dir) && holders.writer(dir).is_none() && !probe::planted(Bug::IgnoreTickets)
        };
        let unheard = present.chain(tickets.unheard().iter().copied()).filter(may_have_more).collect();
        self.rights.tickets.set_unheard(Arc::new(unheard));
    }

    /// A correct client has ignored any that this leaves out: the grant crossed its release of its last name there.
    pub(super) fn on_early_grant(&mut self, session: SessionId, EarlyGrant { id, dir, range }: EarlyGrant) {
        if !self.sessions.get_mut(session).is_some_and(|it| it.log_early_grant(id))
            || range.start >= range.end
        {
            return;
        }
        let (holders, right) =
            (self.holders(), Right { ino: dir, mode: Mode::Write, span: Span::Names(range) });
        let has_ticket = || {
            let is_held =
                self.tickets().expiry(session, dir).is_some() || self.tickets().is_unheard(session, dir);
            is_held && self.tree.dir(dir).is_some()
        };
        if (holders.split(dir).is_some_and(|split| split.is_writer(session)) || has_ticket())
            && holders.writers_over(dir, &right.span).all(|it| it == session || !self.sessions.is_live(it))
            && holders.name_rights_of(session) / 2 < self.limits.name_rights_per_session
        {
            self.take_forfeited(session, &right);
            self.rights.give(&mut self.tree, &self.sessions, session, &right);
            self.totals.grants += 1;
        }
    }

    /// The holder has acknowledged `recall`, which need not be in the log.
    pub(super) fn note_ticket_holder_heard(&mut self, holder: SessionId, recall: RecallId) {
        if recall.is_from(self.recalls.leader_number()) {
            self.rights.tickets.on_heard(holder);
        }
    }

    /// The holder has acknowledged a recall about `dir`.
    pub(super) fn note_heard(&mut self, holder: SessionId, recall: RecallId, dir: Ino) {
        if recall.is_from(self.recalls.leader_number()) {
            self.rights.on_heard(holder, dir);
        }
    }
}
