//! Where a thread's `read` is to put its bytes, as `/proc` shows that.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use deputy_proto::Ino;
use deputy_serve::MappedBuffer;
use procfs::FromRead;
use procfs::process::{MMPermissions, MemoryMaps};

use super::system_call::{argument, number};
use crate::kernel::DeviceNumber;
use crate::task::Task;

/// In `pagemap`: the page is there, and it is a file's or shared.
const IS_PRESENT: u64 = 1 << 63;
const IS_SHARED: u64 = 1 << 61;

pub(super) struct ReadCall {
    descriptor: u32,
    /// Of a buffer, or of a list of them.
    address: u64,
    len: u64,
    is_list: bool,
    /// Unless it goes by the descriptor's.
    offset: Option<u64>,
}

impl ReadCall {
    pub(super) fn of(call: &str) -> Option<ReadCall> {
        let (is_list, has_offset) = match number(call)? {
            libc::SYS_read => (false, false),
            libc::SYS_pread64 => (false, true),
            libc::SYS_readv => (true, false),
            libc::SYS_preadv | libc::SYS_preadv2 => (true, true),
            _ => return None,
        };
        let offset = argument(call, 3).filter(|&it| has_offset && it != u64::MAX);
        let (descriptor, address, len) = (argument(call, 0)? as u32, argument(call, 1)?, argument(call, 2)?);
        Some(ReadCall { descriptor, address, len, is_list, offset })
    }

    /// For the request that brings the file's bytes `read`. This may block.
    pub(super) fn mapped_buffers(
        &self,
        caller: Task,
        read: Range<u64>,
        mount: DeviceNumber,
    ) -> Option<Vec<MappedBuffer>> {
        let path = |name: &str| format!("/proc/{0}/task/{0}/{name}", caller.0);
        let buffers = self.buffers(caller)?;
        let is_whole = buffers.iter().fold(0, |sum: u64, it| sum.saturating_add(it.end - it.start))
            == read.end - read.start;
        // A descriptor's offset moves only when the call ends.
        let position = || {
            let about = fs::read_to_string(path(&format!("fdinfo/{}", self.descriptor))).ok()?;
            about.lines().next()?.strip_prefix("pos:")?.trim().parse().ok()
        };
        let began = if is_whole { read.start } else { self.offset.or_else(position)? };
        let parts = select(&buffers, read.start.checked_sub(began)?..read.end - began);
        // A large program has thousands of mappings, and nearly all buffers are private.
        let pagemap = File::open(path("pagemap")).ok()?;
        if parts.iter().all(|(_, addresses)| is_private(&pagemap, addresses)) {
            return None;
        }
        let mut found = Vec::new();
        for map in MemoryMaps::from_file(path("maps")).ok()? {
            let is_ours = DeviceNumber::new(map.dev.0.cast_unsigned(), map.dev.1.cast_unsigned()) == mount;
            for (skipped, addresses) in
                parts.iter().filter(|_| is_ours && map.perms.contains(MMPermissions::SHARED))
            {
                let (start, end) = (addresses.start.max(map.address.0), addresses.end.min(map.address.1));
                if start < end {
                    let first = skipped + (start - addresses.start) as usize;
                    let (ino, offset) = (Ino(map.inode), map.offset + (start - map.address.0));
                    found.push(MappedBuffer { bytes: first..first + (end - start) as usize, ino, offset });
                }
            }
        }
        found.sort_by_key(|it| it.bytes.start);
        Some(found)
    }

    fn buffers(&self, caller: Task) -> Option<Vec<Range<u64>>> {
        let range = |&[start, len]: &[u64; 2]| start..start.saturating_add(len);
        if !self.is_list {
            return Some(vec![range(&[self.address, self.len])]);
        }
        let mut list = vec![0; 16 * (self.len as u32).min(libc::UIO_MAXIOV as u32) as usize];
        caller.memory()?.read_exact_at(&mut list, self.address).ok()?;
        let words = Vec::from_iter(list.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
        Some(words.as_chunks().0.iter().map(range).collect())
    }
}

/// The addresses of the `wanted` bytes of all `buffers` together. With each range, how many wanted bytes come before it.
fn select(buffers: &[Range<u64>], wanted: Range<u64>) -> Vec<(usize, Range<u64>)> {
    let mut passed = 0_u64;
    let part = |buffer: &Range<u64>| {
        let first = passed;
        passed = passed.saturating_add(buffer.end - buffer.start);
        let (start, end) = (first.max(wanted.start), passed.min(wanted.end));
        (start < end).then(|| {
            ((start - wanted.start) as usize, buffer.start + (start - first)..buffer.start + (end - first))
        })
    };
    buffers.iter().filter_map(part).collect()
}

/// A page that has been dropped is absent.
fn is_private(pagemap: &File, addresses: &Range<u64>) -> bool {
    let page_bytes = rustix::param::page_size() as u64;
    let pages = addresses.start / page_bytes..addresses.end.div_ceil(page_bytes);
    let mut entries = vec![0; 8 * (pages.end - pages.start) as usize];
    let is_private = |&entry| u64::from_ne_bytes(entry) & (IS_PRESENT | IS_SHARED) == IS_PRESENT;
    pagemap.read_exact_at(&mut entries, 8 * pages.start).is_ok()
        && entries.as_chunks().0.iter().all(is_private)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_request_of_one_call_goes_on_where_the_last_one_ended() {
        let buffers = [100..110, 200..200, 300..310, 400..410];
        assert_eq!(select(&buffers, 5..25), [(0, 105..110), (5, 300..310), (15, 400..405)]);
    }
}
