//! An append that the kernel sends in parts, between which another mount could append. It has very many pieces.
//!
//! The first part takes the rest with it, from the caller's memory. The later ones then have nothing left to do. No reply
//! is ever ahead of the file, as it would be if parts were kept back for a last one that may never come.
//!
//! If that memory can't be read, a later part is refused once another mount has come between, and so the call returns a short count.
//! Its request is the same as a new append's. But that begins at the kernel's size, which the kernel raises only when a call ends.

use bytes::Bytes;
use deputy_client::Handle;
use deputy_kernel_cache::{NodeId, Tid, Write};
use deputy_proto::{Ino, probe};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Origin, Server};
use crate::errno::{Errno, NOT_AT_END};
use crate::host::{Host, Pieces};

/// The longest append that is promised to be whole.
const MAX_WHOLE_APPEND: u64 = 128 << 10;

/// An append has its file's lock from its first part to its last.
#[derive(Default)]
pub(super) struct Vectors {
    rests: Mutex<FxHashMap<Handle, Rest>>,
    tails: Mutex<FxHashMap<Ino, Tail>>,
}

/// A file's last write, whose call is not known to have ended. If the kernel has been given a size since, it did not have `end` before.
#[derive(Clone, Copy, PartialEq)]
struct Tail {
    thread: Tid,
    /// As the kernel counts.
    end: u64,
}

enum Rest {
    /// These bytes are in the file, and the kernel has yet to send them for `offset`.
    Written { thread: Tid, offset: u64, bytes: Bytes },
    /// We have lost track of where calls begin, and a later part must not pass for a first.
    Unknown,
}

pub(super) enum Part {
    /// It has gone with the first.
    Written,
    /// The bytes to write, which begin with its own.
    Brings(Bytes),
}

impl Vectors {
    /// `written` begins with the `sent` bytes that the kernel has sent for `offset`.
    pub(super) fn note(&self, handle: Handle, thread: Tid, offset: u64, written: &Bytes, sent: usize) {
        if sent < written.len() {
            let rest = Rest::Written { thread, offset: offset + sent as u64, bytes: written.slice(sent..) };
            self.rests.lock().insert(handle, rest);
        }
    }

    pub(super) fn released(&self, ino: Ino, handle: Handle) {
        self.tails.lock().remove(&ino);
        self.rests.lock().remove(&handle);
    }
}

impl<H: Host> Server<H> {
    /// For a write on a descriptor with `O_APPEND`.
    pub(super) async fn part_of_append(&self, caller: Tid, handle: Handle, at: u64, data: &Bytes) -> Part {
        let rest = self.vectors.rests.lock().remove(&handle);
        match rest {
            Some(Rest::Written { thread, offset, bytes }) if (thread, offset) == (caller, at) => {
                // The program may have changed its bytes meanwhile. Then either will do, but not both.
                if data.len() <= bytes.len() {
                    self.vectors.note(handle, thread, offset, &bytes, data.len());
                    return Part::Written;
                }
            }
            Some(Rest::Unknown) => {}
            _ if data.len() < self.host.pages_of_a_request() => return Part::Brings(data.clone()),
            _ => match self.host.pieces(caller, at).await {
                Pieces::NotSought => return Part::Brings(data.clone()),
                Pieces::Joined(whole) if whole.starts_with(data) => return Part::Brings(whole),
                Pieces::Joined(_) | Pieces::Unreadable => {}
            },
        }
        self.vectors.rests.lock().insert(handle, Rest::Unknown);
        Part::Brings(data.clone())
    }

    /// Before a request to write is answered.
    pub(super) fn note_tail(&self, thread: Tid, ino: Ino, write: Option<Write>) {
        let lengths = self.host.pages_of_a_request() as u64..MAX_WHOLE_APPEND;
        match write.filter(|it| lengths.contains(&it.len)) {
            Some(Write { offset, len, .. }) => {
                self.vectors.tails.lock().insert(ino, Tail { thread, end: offset + len })
            }
            None => self.vectors.tails.lock().remove(&ino),
        };
    }

    /// Returns the file's tail, if its call may still be under way.
    async fn check_tail(&self, ino: Ino) -> Option<Tail> {
        let tail = self.vectors.tails.lock().get(&ino).copied()?;
        let has_ended = self.host.cached_size(NodeId::of(ino)).await.map_or(true, |size| size == tail.end);
        let mut tails = self.vectors.tails.lock();
        if has_ended && tails.get(&ino) == Some(&tail) {
            tails.remove(&ino);
        }
        tails.get(&ino).copied()
    }

    /// Another mount's size reaches the kernel of a writer only through the mount's own `stat`, which calls this.
    pub(super) async fn before_new_size(&self, ino: Ino) {
        self.check_tail(ino).await;
    }

    /// Whether the append is surely a later part of the last one.
    pub(super) async fn continues_append(&self, origin: Origin, ino: Ino, offset: u64) -> bool {
        let tail = Some(Tail { thread: origin.request.thread, end: offset });
        let is_next = self.vectors.tails.lock().get(&ino).copied() == tail;
        is_next && self.check_tail(ino).await == tail
    }
}

/// The caller is told how much the earlier parts had, and not of this error.
pub(super) fn refuse_later_part(ino: Ino, errno: Errno) -> Errno {
    if errno != NOT_AT_END {
        return errno;
    }
    probe::reached("mount: cut an append short");
    tracing::warn!(%ino, "cutting an append of many pieces short, since another mount has come between them");
    Errno::BUSY
}
