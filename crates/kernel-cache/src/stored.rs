//! Finding out whether the kernel has stored an inode's times and link count.
//!
//! As it files a reply, the kernel starts the timeout before it stores the attributes, and `stat` takes no lock. So **a reply with
//! a timeout may only repeat what the kernel has.** Anything new goes out with no timeout, until one such reply has been stored.
//!
//! Nothing says whether a reply was discarded. But it was not, or only for another that says the same, unless the inode was
//! *disturbed* between its request and its filing: by an invalidation, or by the filing of a write, a removal or an older reply.
//! We don't know when a request was made, only that it was after its thread's previous reply.

use deputy_proto::{Attr, Timestamp};

use crate::recipients::{Edition, Serial};

#[derive(Default)]
pub(crate) struct Stored {
    /// The atime, mtime, ctime and link count in the latest reply. The rest are [settled](crate::Settle).
    told: ([Timestamp; 3], u32),
    edition: Edition,
    disturbed: Serial,
    /// When any reply was last found to be filed. With the next edition, that becomes an older one.
    touched: Serial,
    is_sure: bool,
}

impl Stored {
    pub(crate) fn is_sure(&self) -> bool {
        self.is_sure
    }

    pub(crate) fn edition(&self) -> Edition {
        self.edition
    }

    pub(crate) fn tell(&mut self, attr: &Attr) {
        let told = ([attr.atime, attr.mtime, attr.ctime], attr.nlink);
        if std::mem::replace(&mut self.told, told) != told {
            self.outdate();
        }
    }

    pub(crate) fn outdate(&mut self) {
        (self.edition, self.is_sure) = (self.edition.next(), false);
        self.disturbed = self.disturbed.max(self.touched);
    }

    /// A reply has been found to be filed. Returns whether it was of the latest edition.
    pub(crate) fn touch(&mut self, now: Serial, edition: Edition) -> bool {
        self.touched = now;
        if edition != self.edition {
            self.disturb(now);
        }
        edition == self.edition
    }

    pub(crate) fn disturb(&mut self, now: Serial) {
        self.disturbed = now;
    }

    /// A reply with the latest edition has been filed, whose request was made after `asked`. No older one is left to be filed, and
    /// no invalidation is under way. Returns whether that is the first proof.
    pub(crate) fn confirm(&mut self, asked: Serial) -> bool {
        self.disturbed <= asked && !std::mem::replace(&mut self.is_sure, true)
    }
}
