//! The messages that fuser can't make. It takes an entry's node id to be its inode's number. An alias has another.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use deputy_filesystem::{AttrReply, EntryReply};
use deputy_kernel_cache::NodeId;
use deputy_proto::Kind;
use fuser::{Errno, RequestId};
use tracing::subscriber::{NoSubscriber, with_default};

use super::attr::file_attr;

const NANOS_PER_SECOND: i64 = 1_000_000_000;
/// `struct fuse_out_header`
const HEADER_BYTES: usize = 16;
/// `struct fuse_entry_out`
const ENTRY_BYTES: usize = 128;
/// `struct fuse_notify_store_out`
const STORE_BYTES: usize = 24;
const NOTIFY_STORE: u32 = 4;

/// The connection's device, for writing.
pub(crate) struct Device(File);

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Device {
    pub(crate) fn new(device: OwnedFd) -> Device {
        Device(device.into())
    }

    /// `refuse` fails the request through fuser.
    pub(crate) fn send_entry(&self, id: RequestId, entry: &EntryReply, refuse: impl FnOnce(Errno)) {
        let mut message = Message::new(id, ENTRY_BYTES);
        message.put_entry(entry);
        if let Err(error) = (&self.0).write(&message.0) {
            tracing::debug!(%error, "cannot answer a request");
        }
        // fuser tracks a request until it has answered it. The kernel refuses a second answer, which is no news.
        with_default(NoSubscriber::new(), || refuse(Errno::EIO));
    }

    /// `FUSE_NOTIFY_STORE` of the byte before `size`, from an address that can't be read. The kernel raises the file's size first,
    /// then waits for that byte's page, and then fails. A byte that it could read might land on a later store through a mapping.
    #[allow(unsafe_code)]
    pub(crate) fn raise_size(&self, node: NodeId, size: NonZeroU64) {
        let mut message = Message(Vec::new());
        message.put(&[], &[(HEADER_BYTES + STORE_BYTES + 1) as u32, NOTIFY_STORE]);
        message.put(&[0, node.0, size.get() - 1], &[1, 0]);
        let parts = [(message.0.as_mut_ptr(), message.0.len()), (std::ptr::null_mut(), 1)]
            .map(|(start, len)| libc::iovec { iov_base: start.cast(), iov_len: len });
        // SAFETY: the kernel only reads the parts, and checks each address.
        unsafe { libc::writev(self.0.as_raw_fd(), parts.as_ptr(), 2) };
    }
}

struct Message(Vec<u8>);

impl Message {
    fn new(id: RequestId, body_bytes: usize) -> Message {
        let (bytes, errno) = (HEADER_BYTES + body_bytes, 0);
        let mut message = Message(Vec::with_capacity(bytes));
        message.put(&[], &[bytes as u32, errno]);
        message.put(&[id.0], &[]);
        message
    }

    fn put(&mut self, wide: &[u64], narrow: &[u32]) {
        wide.iter().for_each(|field| self.0.extend_from_slice(&field.to_ne_bytes()));
        narrow.iter().for_each(|field| self.0.extend_from_slice(&field.to_ne_bytes()));
    }

    fn put_entry(&mut self, EntryReply { node, attributes, .. }: &EntryReply) {
        let (AttrReply { ino, attr, .. }, shown) = (attributes, file_attr(attributes));
        let (times, generation) = ([attr.atime.0, attr.mtime.0, attr.ctime.0], 0);
        // The timeouts of the name and the attributes, in seconds and then in nanoseconds.
        self.put(&[node.0, generation, 0, 0], &[0, 0]);
        self.put(&[ino.0, shown.size, shown.blocks], &[]);
        self.put(
            &times.map(|time| time.div_euclid(NANOS_PER_SECOND).cast_unsigned()),
            &times.map(|time| time.rem_euclid(NANOS_PER_SECOND) as u32),
        );
        let mode = format(attr.kind) | u32::from(attr.perm);
        self.put(&[], &[mode, attr.nlink, attr.uid, attr.gid, shown.rdev, shown.blksize, shown.flags]);
    }
}

fn format(kind: Kind) -> u32 {
    match kind {
        Kind::File => libc::S_IFREG,
        Kind::Dir => libc::S_IFDIR,
        Kind::Symlink => libc::S_IFLNK,
        Kind::Fifo => libc::S_IFIFO,
        Kind::Socket => libc::S_IFSOCK,
        Kind::CharDevice => libc::S_IFCHR,
        Kind::BlockDevice => libc::S_IFBLK,
    }
}
