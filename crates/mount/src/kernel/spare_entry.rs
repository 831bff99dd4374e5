//! The one reply that fuser can't make: an entry whose node is not its inode's number.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::time::Duration;

use deputy_client::{CallId, Stat};
use fuser::{Errno, INodeNo, ReplyEntry};
use tracing::subscriber::{NoSubscriber, with_default};

const NANOS_PER_SECOND: i64 = 1_000_000_000;
/// `struct fuse_out_header` and `struct fuse_entry_out`.
const REPLY_BYTES: u32 = 16 + 128;

/// The connection's device, for writing.
pub(crate) struct Device(File);

pub(crate) struct SpareEntry<'a> {
    pub(crate) node: INodeNo,
    /// A directory's.
    pub(crate) stat: &'a Stat,
    pub(crate) block_bytes: u32,
    pub(crate) attr_ttl: Duration,
    pub(crate) name_ttl: Duration,
}

impl Device {
    pub(crate) fn new(device: OwnedFd) -> Device {
        Device(device.into())
    }

    pub(crate) fn reply(&self, id: CallId, entry: &SpareEntry<'_>, reply: ReplyEntry) {
        let &SpareEntry { node, stat: &Stat { ino, ref attr, .. }, block_bytes, attr_ttl, name_ttl } = entry;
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
        put(&[], &[mode, attr.nlink, attr.uid, attr.gid, device, block_bytes, flags]);
        if let Err(error) = (&self.0).write(&bytes) {
            tracing::error!(%error, "cannot answer a lookup");
        }
        // fuser tracks a request until it has answered it. The kernel refuses a second answer, which is no news.
        with_default(NoSubscriber::new(), || reply.error(Errno::EIO));
    }
}
