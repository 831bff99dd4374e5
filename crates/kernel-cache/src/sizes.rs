//! The sizes that other mounts announce, with no request from the kernel.

use deputy_client::Stat;
use deputy_proto::{Ino, Instant};

use crate::cache::KernelCache;
use crate::inodes::{Doubts, Write};
use crate::recipients::Recipient;
use crate::reply::Reply;
use crate::request::{NodeId, Request, Tid};
use crate::settle::Ticket;

impl KernelCache {
    /// The client core has said `stat` at the time `said`, or only that the size may have changed.
    /// Returns a ticket with which to wait until the kernel has that size.
    pub fn resized(&mut self, now: Instant, ino: Ino, stat: Option<&Stat>, said: Instant) -> Option<Ticket> {
        let node = NodeId::of(ino);
        match stat {
            _ if !self.inodes.contains(node) => return None,
            Some(stat) => self.reply(now, Request { thread: Tid(0), began: said }).observe(node, stat),
            None => {
                self.doubt(node, Doubts { essentials: true, pages: false });
                self.unsettled.set_latest(node, None);
            }
        }
        self.hold_for_size(ino)
    }

    /// A call of this mount's has failed, and may have changed the size or owner all the same. Returns the same kind of ticket.
    pub fn may_have_changed(&mut self, ino: Ino) -> Option<Ticket> {
        let node = NodeId::of(ino);
        let essentials = self.inodes.note_news(node);
        self.doubt(node, Doubts { essentials, pages: false });
        self.unsettled.set_latest(node, None);
        self.hold_for_size(ino)
    }

    /// A ticket, if the kernel's size may be wrong.
    pub fn hold_for_size(&self, ino: Ino) -> Option<Ticket> {
        let node = NodeId::of(ino);
        self.unsettled.doubts_essentials(node).then_some(Ticket { node, serial: self.serial })
    }

    /// The getattr of `thread` is answered with an error, before the kernel is right.
    pub fn hold_failed(&mut self, node: NodeId, thread: Tid) {
        self.inodes.unask(node, thread);
    }

    /// The threads that may have yet to file a size which the kernel can't discard, and which may be smaller than its own.
    pub fn resizers(&self, ino: Ino) -> Vec<Recipient> {
        self.recipients.resizing(NodeId::of(ino))
    }

    /// The threads whose writes may yet raise the kernel's size `above` that.
    pub fn raisers(&self, ino: Ino, above: u64) -> Vec<Recipient> {
        self.recipients.raising(NodeId::of(ino), above)
    }

    /// Those whose writes a getattr may show before the kernel has their size. Its reply may be discarded, and a fault or a `splice` follow.
    pub fn raisers_ahead_of(&self, stat: &Stat) -> Vec<Recipient> {
        if self.can_be_mapped(stat.ino) { self.raisers(stat.ino, 0) } else { Vec::new() }
    }

    /// Whether that cutter will discard the pages from `offset` on, and change none of them first.
    pub fn only_discards(&self, cutter: Recipient, offset: u64) -> bool {
        self.recipients.discards_from(cutter).is_some_and(|from| from <= offset)
    }

    /// An append has brought `len` more bytes than its request had. Its caller may never send those.
    pub fn appended_ahead(&mut self, ino: Ino, offset: u64, len: u64) {
        self.inodes.add_end(NodeId::of(ino), offset);
        self.inodes.grow(NodeId::of(ino), len);
        self.may_have_changed(ino);
    }

    /// Whether the reply to a write by `thread` has been made, and has yet to wake it.
    pub fn is_answering(&self, thread: Tid) -> bool {
        self.recipients.has_unsent(thread)
    }

    /// Whether the file was last known to end at another place than `offset`.
    pub fn ends_elsewhere(&self, ino: Ino, offset: u64) -> bool {
        self.inodes.size(NodeId::of(ino)).is_some_and(|size| size != offset)
    }
}

impl Reply<'_> {
    /// A write has failed. If it was a later part of its call, the kernel goes on to raise its size to where that began.
    pub fn not_written(&mut self, ino: Ino, offset: u64) {
        let node = NodeId::of(ino);
        if self.cache.size(ino) < offset {
            self.cache.doubt(node, Doubts { essentials: true, pages: false });
            self.cache.inodes.add_end(node, offset);
        }
        self.overwrite(node);
    }

    /// For an append that the kernel's size already has. It will raise that all the same, if it takes the append to end beyond.
    pub fn settled_append(&mut self, ino: Ino, write: Write) {
        let overshoots = self.cache.size(ino) < write.offset + write.len;
        self.cache.doubt(NodeId::of(ino), Doubts { essentials: overshoots, pages: false });
        overshoots.then(|| self.cache.inodes.renew_news(NodeId::of(ino)));
        self.written(ino, Write { appends: false, ..write });
    }
}
