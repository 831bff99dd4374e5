//! Passing the size of a watched file on to the kernel, and telling the shard when that has it.

use deputy_proto::{Glimpse, Ino, Request, Span};

use super::Writeback;
use crate::api::{Event, Resize, Stat};

impl Writeback<'_> {
    /// With what the shard has `said`, if this answers that.
    pub(crate) fn resize(&mut self, ino: Ino, said: Option<(u64, &Glimpse)>) {
        let (number, saved) = said.unzip();
        let stat = match (self.cache.get(ino), saved) {
            (Some(node), _) => Some(node.stat(ino)),
            // What has crossed a release may lack this client's own changes.
            (None, Some(saved)) if !self.stream(ino.origin()).is_releasing(ino, &Span::Whole) => {
                let (acl, version) = (saved.xattrs.acl_digest(), self.cache.next_version());
                Some(Stat {
                    ino,
                    attr: saved.attr,
                    holes: saved.holes,
                    birth: saved.birth,
                    acl,
                    version,
                    may_be_sealed: false,
                })
            }
            (None, _) => None,
        };
        let resize = Resize { ino, stat, at: self.rt.now(), number };
        match self.handles.watches().has(ino) {
            true => self.rt.emit(Event::Resize(Box::new(resize))),
            false => {
                // Its writers pay until the shard has heard that the file is closed.
                self.flush_handback(ino.origin());
                self.on_resized(resize)
            }
        }
    }

    /// An answer that is lost needs no repeat, since each welcome brings the sizes again.
    pub(crate) fn on_resized(&mut self, Resize { ino, number, .. }: Resize) {
        let Some(number) = number else { return };
        self.sessions.tell_if_attached(self.rt, ino.origin(), Request::Resized { ino, number });
    }
}
