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

use self::tails::Sequel;
pub(super) use self::tails::{MAX_WHOLE_APPEND, Tail, refuse_later_part};
use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::{Host, Pieces};

/// What is left of an append, which has its file's lock from its first part to its last.
pub(super) enum Rest {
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

impl<H: Host> Filesystem<H> {
    /// `written` begins with the `sent` bytes that the kernel has sent for `offset`.
    pub(super) fn note_rest(
        &self,
        descriptor: (Ino, Handle),
        thread: Tid,
        offset: u64,
        written: &Bytes,
        sent: usize,
    ) {
        if sent < written.len() {
            let rest = Rest::Written { thread, offset: offset + sent as u64, bytes: written.slice(sent..) };
            self.files.descriptor(descriptor, |it| it.rest = Some(rest));
        }
    }

    /// For a write on a descriptor with `O_APPEND`.
    pub(super) async fn part_of_append(
        &self,
        origin: Origin,
        (ino, handle): (Ino, Handle),
        at: u64,
        data: &Bytes,
    ) -> Result<Part> {
        let caller = origin.request.thread;
        let mut rest = self.files.descriptor((ino, handle), |it| it.rest.take()).flatten();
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
                self.note_rest((ino, handle), caller, at, &bytes, data.len());
                return Ok(Part::Written);
            }
            Some(_) => {}
            None if data.len() < self.host.pages_of_a_request() => return Ok(Part::Brings(data.clone())),
            None => match self.host.pieces(caller, at).await {
                Pieces::NotSought => return Ok(Part::Brings(data.clone())),
                Pieces::Joined(whole) if whole.starts_with(data) => {
                    self.begins_call(ino);
                    return Ok(Part::Brings(whole));
                }
                Pieces::Joined(_) | Pieces::Unreadable => {}
            },
        }
        self.files.descriptor((ino, handle), |it| it.rest = Some(Rest::Unknown));
        Ok(Part::Brings(data.clone()))
    }
}
