//! The file behind the disk: a FUSE file system whose root is a file of zeros.
//!
//! It is served by hand, since no library can take over a connection from a process that has died.

use std::os::fd::OwnedFd;

use bytes::{Buf, BufMut};
use rustix::io::{Errno, read, write};

use crate::kernel::disk::Question;
use crate::kernel::logbook::{DISK_BYTES, Inbox, SECTOR_BYTES};

const GETATTR: u32 = 3;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const INIT: u32 = 26;

const IN_HEADER_BYTES: usize = 40;
const OUT_HEADER_BYTES: usize = 16;
const FOPEN_DIRECT_IO: u32 = 1;

pub(super) struct Backing {
    device: OwnedFd,
    inbox: &'static mut Inbox,
}

pub(super) struct Write {
    pub(super) question: Question,
    pub(super) offset: u64,
    len: u32,
}

impl Backing {
    pub(super) fn new(device: OwnedFd, inbox: &'static mut Inbox) -> Backing {
        Backing { device, inbox }
    }

    /// Puts the next request into the inbox.
    pub(super) fn receive(&mut self) -> Result<(), Errno> {
        read(&self.device, &mut self.inbox[..]).map(drop)
    }

    /// Looks at the request in the inbox.
    pub(super) fn answer_unless_write(&self) -> Option<Write> {
        let (mut header, mut body) = self.inbox.split_at(IN_HEADER_BYTES);
        let (_len, opcode, id) = (header.get_u32_ne(), header.get_u32_ne(), header.get_u64_ne());
        // These mean something only in a read or a write.
        let (_handle, offset, len) = (body.get_u64_ne(), body.get_u64_ne(), body.get_u32_ne());
        let reply = match opcode {
            WRITE => return Some(Write { question: Question(id), offset, len }),
            READ => Ok(vec![0; len as usize]),
            // The protocol's version, no read-ahead, no features, and the default limits.
            INIT => Ok(words(&[7, 31, 0, 0, 0, SECTOR_BYTES as u32])),
            GETATTR => Ok(attributes()),
            OPEN => Ok(words(&[0, 0, FOPEN_DIRECT_IO, 0])),
            _ => Err(Errno::NOSYS),
        };
        self.send(id, reply);
        None
    }

    pub(super) fn answer(&self, write: Write, outcome: Result<(), Errno>) {
        self.send(write.question.0, outcome.map(|()| words(&[write.len, 0])).or(Err(Errno::IO)));
    }

    /// The kernel refuses a reply that it is not waiting for, which does no harm.
    fn send(&self, id: u64, reply: Result<Vec<u8>, Errno>) {
        let error = reply.as_ref().err().map_or(0, |errno| -errno.raw_os_error());
        let body = reply.unwrap_or_default();
        let mut message = Vec::new();
        message.put_u32_ne((OUT_HEADER_BYTES + body.len()) as u32);
        message.put_i32_ne(error);
        message.put_u64_ne(id);
        message.extend(body);
        let _ = write(&self.device, &message);
    }
}

/// A `struct fuse_attr_out` that never expires. `losetup` has the kernel look at it, and must not wait for a flush.
fn attributes() -> Vec<u8> {
    let (timeout, ino, blocks, times) = ([u32::MAX.into(), 0], 1, 0, [0; 3]);
    let wide = [&timeout[..], &[ino, DISK_BYTES, blocks], &times].concat();
    let (nanoseconds, links, rest) = ([0; 3], 1, [0; 5]);
    let narrow = [&nanoseconds[..], &[libc::S_IFREG | 0o600, links], &rest].concat();
    wide.into_iter().flat_map(u64::to_ne_bytes).chain(words(&narrow)).collect()
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).collect()
}
