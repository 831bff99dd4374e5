//! An append that the kernel sends in parts, between which another mount could append. It has very many pieces.
//!
//! The first part takes the rest with it, from the caller's memory. The later ones then have nothing left to do. No reply
//! is ever ahead of the file, as it would be if parts were kept back for a last one that may never come.

use bytes::Bytes;
use deputy_client::Handle;
use deputy_kernel_cache::Tid;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Server;
use crate::host::{Host, Pieces};

/// A request has room for this many pages, and each of them holds at least a byte. A shorter one is not cut short.
const PAGES_OF_A_REQUEST: usize = 256;

/// By descriptor, since an append has its file's lock from its first part to its last.
#[derive(Default)]
pub(super) struct Vectors(Mutex<FxHashMap<Handle, Rest>>);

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
            self.0.lock().insert(handle, rest);
        }
    }

    pub(super) fn released(&self, handle: Handle) {
        self.0.lock().remove(&handle);
    }
}

impl<H: Host> Server<H> {
    /// For a write on a descriptor with `O_APPEND`.
    pub(super) async fn part_of_append(&self, caller: Tid, handle: Handle, at: u64, data: &Bytes) -> Part {
        let rest = self.vectors.0.lock().remove(&handle);
        match rest {
            Some(Rest::Written { thread, offset, bytes }) if (thread, offset) == (caller, at) => {
                // The program may have changed its bytes meanwhile. Then either will do, but not both.
                if data.len() <= bytes.len() {
                    self.vectors.note(handle, thread, offset, &bytes, data.len());
                    return Part::Written;
                }
            }
            Some(Rest::Unknown) => {}
            _ if data.len() < PAGES_OF_A_REQUEST => return Part::Brings(data.clone()),
            _ => match self.host.pieces(caller, at).await {
                Pieces::NotSought => return Part::Brings(data.clone()),
                Pieces::Joined(whole) if whole.starts_with(data) => return Part::Brings(whole),
                Pieces::Joined(_) | Pieces::Unreadable => {}
            },
        }
        self.vectors.0.lock().insert(handle, Rest::Unknown);
        Part::Brings(data.clone())
    }
}
