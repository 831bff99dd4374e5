//! Keeping a `stat` from seeing old times while another thread files new ones.
//!
//! The kernel marks a reply's attributes valid before it stores them, and `stat` reads them without the lock. So a reply
//! with a timeout must repeat the times that the kernel has. New ones go in replies without a timeout, until one is stored.
//!
//! Nothing says whether a reply was discarded. But a thread that asks again has filed its last reply, and whatever discards
//! one reply discards every older one as well. So each cause can spoil only one of a thread's replies.

use deputy_proto::{Attr, Timestamp};

use crate::request::Tid;

/// Two may be discarded: for a reply from before the change, and for the change's own invalidation.
const REPLIES_TO_STORE: u8 = 3;

#[derive(Default)]
pub(crate) struct Times {
    /// The mtime and ctime in the latest reply.
    told: (Timestamp, Timestamp),
    progress: Progress,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    New,
    /// So many getattrs in a row, all of one thread, have been answered with them.
    Repeated(Tid, u8),
    Stored,
}

impl Times {
    /// Those from which the kernel makes the inode.
    pub(crate) fn first(attr: &Attr) -> Times {
        Times { told: (attr.mtime, attr.ctime), progress: Progress::Stored }
    }

    pub(crate) fn tell(&mut self, attr: &Attr) {
        if self.told != (attr.mtime, attr.ctime) {
            *self = Times { told: (attr.mtime, attr.ctime), progress: Progress::New };
        }
    }

    /// A getattr of `thread` is answered with them. Returns whether the kernel has them already.
    pub(crate) fn repeat(&mut self, thread: Tid) -> bool {
        self.progress = match self.progress {
            Progress::Stored => Progress::Stored,
            Progress::Repeated(last, REPLIES_TO_STORE) if last == thread => Progress::Stored,
            Progress::Repeated(last, replies) if last == thread => Progress::Repeated(thread, replies + 1),
            _ if thread.is_visible() => Progress::Repeated(thread, 1),
            _ => Progress::New,
        };
        self.progress == Progress::Stored
    }
}
