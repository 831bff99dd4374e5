//! Keeping a reply about a directory from hiding this mount's own later change to it.
//!
//! After a change of names the kernel marks the directory's attributes invalid. But it does not discard a reply from before
//! the change, whose thread has yet to run, and that makes the old ones valid again. An invalidation makes it discard the reply.

use deputy_proto::{Ino, Instant};
use rustc_hash::FxHashMap;

use crate::request::{KERNEL_TTL, Tid};

#[derive(Default)]
pub(crate) struct DirReplies(FxHashMap<Ino, Dir>);

#[derive(Default)]
struct Dir {
    /// Who has been sent attributes with a timeout since the last change.
    recipients: Recipients,
    changed_at: Option<Instant>,
    /// By then no reply that was sent, or that began before the change, has any timeout left.
    forget_at: Instant,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Recipients {
    #[default]
    None,
    One(Tid),
    Several,
}

impl DirReplies {
    pub(crate) fn sent(&mut self, now: Instant, ino: Ino, thread: Tid) {
        let dir = self.0.entry(ino).or_default();
        dir.recipients =
            if dir.has_no_recipient_but(thread) { Recipients::One(thread) } else { Recipients::Several };
        dir.forget_at = now + KERNEL_TTL;
    }

    /// Returns whether the directory must be invalidated.
    pub(crate) fn changed(&mut self, now: Instant, ino: Ino, thread: Tid) -> bool {
        let changed =
            Dir { recipients: Recipients::None, changed_at: Some(now), forget_at: now + KERNEL_TTL };
        self.0.insert(ino, changed).is_some_and(|dir| !dir.has_no_recipient_but(thread))
    }

    /// If so, the client core may have answered before the change, and its answer must get no timeout.
    pub(crate) fn has_changed_since(&self, ino: Ino, began: Instant) -> bool {
        self.0.get(&ino).is_some_and(|dir| dir.changed_at >= Some(began))
    }

    pub(crate) fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, dir| dir.forget_at > now);
    }
}

impl Dir {
    fn has_no_recipient_but(&self, thread: Tid) -> bool {
        self.recipients == Recipients::None || self.recipients == Recipients::One(thread)
    }
}
