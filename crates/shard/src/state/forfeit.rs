//! Taking the read rights of a silent session, and leaving it everything else.
//!
//! A reader owes the shard nothing but to stop reading, which it does by itself when its lease ends. So it is not
//! evicted, and *forfeits* all its read rights at once. Until it has acknowledged that, the session is *lapsed*:
//!
//! - Its read rights are in nobody's way. Each goes when a writer is granted what it covers. One on a file then becomes
//!   a pin, since the shard does not know what is open.
//! - Its pins keep files, but unless they are for writing they keep nobody from opening one.
//! - It gets no lease and no grant, so it uses no right before it has heard.
//!
//! No batch depends on a read right, so its stream goes on as if nothing had happened. Nor does a lock: those are in
//! their own table, and a session with custody of any is asked for more than a read right.

use deputy_proto::probe::{self, Witness};
use deputy_proto::{Format, Ino, Kind, Mode, OpenMode, RecallKind, SessionId};

use super::State;
use super::events::{Event, Events};
use crate::entry::Subject;
use crate::right::Right;

impl State {
    /// Whether a recall asks for nothing of `holder` that a forfeit would leave it.
    pub(crate) fn is_settled_by_forfeit(&self, holder: SessionId, subject: &Subject) -> bool {
        let &Subject::Right { ino, ref span, kind } = subject else { return false };
        // That is how a pin is asked after.
        let is_for_pin = kind == RecallKind::Flush && self.pins.mode(ino, holder).writes;
        !is_for_pin
            && !subject.is_roll_call()
            && !self.tickets().is_unheard(holder, ino)
            && self.holders().writers_over(ino, span).all(|writer| writer != holder)
    }

    /// The session's lease must have ended.
    pub(super) fn forfeit(&mut self, id: SessionId, events: &mut Events) {
        let Some(session) = self.sessions.get_mut(id) else { return };
        if session.lapse().is_none() {
            probe::reached("took the read rights of a silent session");
            let number = session.begin_lapse();
            probe::witness(|| Witness::Forfeited { shard: self.id, session: id, number });
            self.totals.forfeits += 1;
            self.pins.forfeit_modes(id);
        }
        events.push(|| Event::Forfeited(id));
        self.void_settled_recalls(id, events);
    }

    /// Does nothing unless `holder` is lapsed.
    pub(super) fn void_settled_recalls(&mut self, holder: SessionId, events: &mut Events) {
        if self.sessions.is_lapsed(holder) {
            let settled =
                self.recalls.to(holder).filter(|(_, it)| self.is_settled_by_forfeit(holder, &it.subject));
            for id in Vec::from_iter(settled.map(|(id, _)| id)) {
                self.void_recall(holder, id, events);
            }
        }
    }

    /// Makes way for a right that is grantable. Any other session that still reads under it is lapsed.
    pub(super) fn take_forfeited(&mut self, asker: SessionId, right: &Right) {
        let &Right { ino, mode: Mode::Write, ref span } = right else { return };
        let kind = self.tree.get(ino).map(|inode| inode.attr.kind);
        let may_be_open = kind == Some(Kind::File) || kind == Some(Kind::Fifo) && self.format >= Format::V8;
        let readers =
            self.holders().readers_over(ino, span).filter(|&it| it != asker && self.sessions.is_lapsed(it));
        for reader in Vec::from_iter(readers) {
            self.rights.enforce(&mut self.tree, reader, ino, span, RecallKind::Revoke);
            if may_be_open {
                self.pins.presume(ino, reader);
            }
        }
    }

    /// Follows a change of entries. A lapsed session may have shown that change's time as the mtime of a directory which it
    /// read whole, and which others have changed since with slower clocks. That time must not come to stand for their changes too.
    #[inline]
    pub(super) fn postdate_if_lapsed(&mut self, id: SessionId, dir: Ino) {
        if self.sessions.is_lapsed(id) && !self.holders().writes_whole(id, dir) {
            self.tree.postdate(dir);
        }
    }

    /// A pin that a lapsed session made before it had heard. The right behind it may be gone.
    pub(super) fn pin_late(&mut self, id: SessionId, ino: Ino, mode: OpenMode) {
        probe::reached("took a pin from a lapsed session");
        let mode = match mode.writes {
            true if self.holders().writes_whole(id, ino) => mode,
            true => mode.intersection(self.pins.mode(ino, id)),
            false => OpenMode::READ,
        };
        if self.tree.edit_access(ino, |access| access.is_known = true) {
            self.pins.set(ino, id, mode);
        }
    }

    /// The session has dropped its read rights, and pinned what it has open.
    pub(super) fn on_forfeit_ack(&mut self, id: SessionId, number: u64) {
        if let Some(session) = self.sessions.get_mut(id).filter(|it| it.lapse() == Some(number)) {
            session.end_lapse();
            self.pins.drop_presumed(id);
        }
    }
}
