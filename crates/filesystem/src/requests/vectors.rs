//! An append that the kernel sends in parts, between which another mount could append. It has very many pieces.
//!
//! The first part takes the rest with it, from the caller's memory. The later ones then have nothing left to do. No reply
//! is ever ahead of the file, as it would be if parts were kept back for a last one that may never come.
//!
//! If that memory can't be read, each part is written by itself: see `tails.rs`.

mod tails;

use bytes::Bytes;
use deputy_client::Handle;
use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(super) use self::tails::{MAX_WHOLE_APPEND, refuse_later_part};
use self::tails::{Sequel, Tails};
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Pieces};

/// An append has its file's lock from its first part to its last.
#[derive(Default)]
pub(super) struct Vectors {
    rests: Mutex<FxHashMap<Handle, Rest>>,
    pub(super) tails: Tails,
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

    pub(super) fn released(&self, handle: Handle) {
        self.rests.lock().remove(&handle);
    }
}

impl<H: Host> Filesystem<H> {
    /// For a write on a descriptor with `O_APPEND`.
    pub(super) async fn part_of_append(
        &self,
        origin: Origin,
        (ino, handle): (Ino, Handle),
        at: u64,
        data: &Bytes,
    ) -> Result<Part> {
        let caller = origin.request.thread;
        let mut rest = self.vectors.rests.lock().remove(&handle);
        rest.take_if(
            |it| matches!(*it, Rest::Written { thread, offset, .. } if (thread, offset) != (caller, at)),
        );
        // The program has changed its bytes meanwhile, and either will do. Or the kernel could not get them, and has ended that call.
        if matches!(&rest, Some(Rest::Written { bytes, .. }) if !bytes.starts_with(data)) {
            match self.sequel(origin, ino).await {
                Sequel::NewCall => rest = None,
                Sequel::LaterPart => {}
                Sequel::Unknown => return Err(Errno::BUSY),
            }
        }
        match rest {
            Some(Rest::Written { bytes, .. }) if data.len() <= bytes.len() => {
                self.vectors.note(handle, caller, at, &bytes, data.len());
                return Ok(Part::Written);
            }
            Some(_) => {}
            None if data.len() < self.host.pages_of_a_request() => return Ok(Part::Brings(data.clone())),
            None => match self.host.pieces(caller, at).await {
                Pieces::NotSought => return Ok(Part::Brings(data.clone())),
                Pieces::Joined(whole) if whole.starts_with(data) => {
                    self.vectors.tails.begins_call(ino);
                    return Ok(Part::Brings(whole));
                }
                Pieces::Joined(_) | Pieces::Unreadable => {}
            },
        }
        self.vectors.rests.lock().insert(handle, Rest::Unknown);
        Ok(Part::Brings(data.clone()))
    }
}
