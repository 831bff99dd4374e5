//! The one reply that fuser can't make: an entry for an alias, whose node id is not its inode's number.

use std::fs::File;
use std::io::Write;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use deputy_serve::{AttrReply, EntryReply};
use fuser::{Errno, ReplyEntry, RequestId};
use tracing::subscriber::{NoSubscriber, with_default};

use super::attr::BLOCK_BYTES;

const NANOS_PER_SECOND: i64 = 1_000_000_000;
/// `struct fuse_out_header` and `struct fuse_entry_out`.
const REPLY_BYTES: u32 = 16 + 128;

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

    /// `entry` is a directory's.
    pub(crate) fn reply(&self, id: RequestId, entry: EntryReply, reply: ReplyEntry) {
        let EntryReply {
            node,
            timeout: name_ttl,
            attributes: AttrReply { ino, attr, timeout: attr_ttl, .. },
        } = entry;
        let times = [attr.atime.0, attr.mtime.0, attr.ctime.0];
        let (errno, generation, device, flags) = (0, 0, 0, 0);
        let mut bytes = Vec::with_capacity(REPLY_BYTES as usize);
        let mut put = |wide: &[u64], narrow: &[u32]| {
            bytes.extend(wide.iter().flat_map(|field| field.to_ne_bytes()));
            bytes.extend(narrow.iter().flat_map(|field| field.to_ne_bytes()));
        };
        put(&[], &[REPLY_BYTES, errno]);
        put(&[id.0, node.0, generation], &[]);
        put(&[name_ttl.as_secs(), attr_ttl.as_secs()], &[name_ttl.subsec_nanos(), attr_ttl.subsec_nanos()]);
        put(&[ino.0, attr.size, attr.size.div_ceil(512)], &[]);
        put(
            &times.map(|time| time.div_euclid(NANOS_PER_SECOND).cast_unsigned()),
            &times.map(|time| time.rem_euclid(NANOS_PER_SECOND) as u32),
        );
        let mode = libc::S_IFDIR | u32::from(attr.perm);
        put(&[], &[mode, attr.nlink, attr.uid, attr.gid, device, BLOCK_BYTES, flags]);
        if let Err(error) = (&self.0).write(&bytes) {
            tracing::error!(%error, "cannot answer a lookup");
        }
        // fuser tracks a request until it has answered it. The kernel refuses a second answer, which is no news.
        with_default(NoSubscriber::new(), || reply.error(Errno::EIO));
    }
}
