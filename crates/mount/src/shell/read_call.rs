//! Where a thread's `read` is to put its bytes, as `/proc` shows that.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use deputy_filesystem::MappedBuffer;
use deputy_proto::Ino;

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
        // A 32-bit program's `openat`, in which an overlay may copy a file, has the number of `preadv`.
        (descriptor.cast_signed() >= 0).then_some(ReadCall { descriptor, address, len, is_list, offset })
    }

    /// For the request that brings the file's bytes `read`. This may block.
    pub(super) fn mapped_buffers(
        &self,
        caller: Task,
        read: Range<u64>,
        mount: DeviceNumber,
    ) -> io::Result<Vec<MappedBuffer>> {
        let buffers = self.buffers(caller)?;
        let parts = match self.parts(caller, &buffers, read) {
            Ok(parts) => parts,
            // Another thread may have closed the descriptor. That matters only if some buffer is mapped.
            Err(error) => {
                let is_used = |it: &Mapping| buffers.iter().any(|buffer| it.share(0, buffer).is_some());
                return if Mapping::writable(caller, mount)?.iter().any(is_used) {
                    Err(error)
                } else {
                    Ok(Vec::new())
                };
            }
        };
        // A large program has thousands of mappings, and nearly all buffers are private.
        let pagemap = File::open(caller.path("pagemap"));
        if pagemap.is_ok_and(|it| parts.iter().all(|(_, addresses)| is_private(&it, addresses))) {
            return Ok(Vec::new());
        }
        let mut found = Vec::new();
        for mapping in Mapping::writable(caller, mount)? {
            found.extend(parts.iter().filter_map(|(skipped, addresses)| mapping.share(*skipped, addresses)));
        }
        found.sort_by_key(|it| it.bytes.start);
        Ok(found)
    }

    /// Those of its `buffers` that get the file's bytes `read`: see [`select`].
    fn parts(
        &self,
        caller: Task,
        buffers: &[Range<u64>],
        read: Range<u64>,
    ) -> io::Result<Vec<(usize, Range<u64>)>> {
        let is_whole = buffers.iter().fold(0, |sum: u64, it| sum.saturating_add(it.end - it.start))
            == read.end - read.start;
        let began = match self.offset {
            _ if is_whole => read.start,
            Some(offset) => offset,
            None => self.position(caller)?,
        };
        let skipped = read.start.checked_sub(began).ok_or_else(|| invalid("its descriptor has changed"))?;
        Ok(select(buffers, skipped..read.end - began))
    }

    /// A descriptor's offset moves only when the call ends.
    fn position(&self, caller: Task) -> io::Result<u64> {
        let about = fs::read(caller.path(&format!("fdinfo/{}", self.descriptor)))?;
        let about = String::from_utf8_lossy(&about);
        let position = about.lines().next().and_then(|it| it.strip_prefix("pos:")?.trim().parse().ok());
        position.ok_or_else(|| invalid("its descriptor has no offset"))
    }

    fn buffers(&self, caller: Task) -> io::Result<Vec<Range<u64>>> {
        let range = |&[start, len]: &[u64; 2]| start..start.saturating_add(len);
        if !self.is_list {
            return Ok(vec![range(&[self.address, self.len])]);
        }
        let mut list = vec![0; 16 * (self.len as u32).min(libc::UIO_MAXIOV as u32) as usize];
        caller.memory()?.read_exact_at(&mut list, self.address)?;
        let words = Vec::from_iter(list.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
        Ok(words.as_chunks().0.iter().map(range).collect())
    }
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// A line of `maps`.
struct Mapping {
    addresses: Range<u64>,
    /// It is shared and writable. That is the proof that its program may change these bytes of the file.
    takes_stores: bool,
    offset: u64,
    device: DeviceNumber,
    ino: Ino,
}

impl Mapping {
    /// Those that take stores to files of `mount`.
    fn writable(caller: Task, mount: DeviceNumber) -> io::Result<Vec<Mapping>> {
        let mut found = Vec::new();
        for line in BufReader::new(File::open(caller.path("maps"))?).split(b'\n') {
            let mapping = Mapping::parse(&line?).ok_or_else(|| invalid("a mapping can't be parsed"))?;
            found.extend((mapping.device == mount && mapping.takes_stores).then_some(mapping));
        }
        Ok(found)
    }

    /// The path at the line's end is any bytes that a user likes, and is not looked at.
    fn parse(line: &[u8]) -> Option<Mapping> {
        let mut fields = line.split(|&byte| byte == b' ');
        let mut field = || str::from_utf8(fields.next()?).ok();
        let (addresses, rights, offset, device, ino) = (field()?, field()?, field()?, field()?, field()?);
        let ((start, end), (major, minor)) = (addresses.split_once('-')?, device.split_once(':')?);
        let hex = |digits| u64::from_str_radix(digits, 16).ok();
        Some(Mapping {
            addresses: hex(start)?..hex(end)?,
            takes_stores: matches!(rights.as_bytes(), [_, b'w', _, b's']),
            offset: hex(offset)?,
            device: DeviceNumber::new(hex(major)?.try_into().ok()?, hex(minor)?.try_into().ok()?),
            ino: Ino(ino.parse().ok()?),
        })
    }

    /// What it has of a buffer, which is to get the reply's bytes after the first `skipped`.
    fn share(&self, skipped: usize, buffer: &Range<u64>) -> Option<MappedBuffer> {
        let (start, end) = (buffer.start.max(self.addresses.start), buffer.end.min(self.addresses.end));
        (start < end).then(|| {
            let first = skipped + (start - buffer.start) as usize;
            let offset = self.offset.saturating_add(start - self.addresses.start);
            MappedBuffer { bytes: first..first + (end - start) as usize, ino: self.ino, offset }
        })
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
    fn a_mapping_is_parsed_whatever_its_path_and_takes_stores_only_if_shared_and_writable() {
        for path in [&b""[..], b" ", b"   /SYSV", b"   /caf\xe9 (deleted)", b"   [stack:x]"] {
            let takes_stores = ["rw-s", "-w-s", "r--s", "rw-p"].map(|rights| {
                let line = [format!("1000-3000 {rights} 0000a000 00:2f 77").as_bytes(), path].concat();
                let mapping = Mapping::parse(&line).unwrap();
                let share = MappedBuffer { bytes: 5..0x1005, ino: Ino(77), offset: 0xb000 };
                assert_eq!(mapping.share(5, &(0x2000..u64::MAX)), Some(share));
                mapping.takes_stores
            });
            assert_eq!(takes_stores, [true, true, false, false]);
        }
    }

    #[test]
    fn a_later_request_of_one_call_goes_on_where_the_last_one_ended() {
        let buffers = [100..110, 200..200, 300..310, 400..410];
        assert_eq!(select(&buffers, 5..25), [(0, 105..110), (5, 300..310), (15, 400..405)]);
    }
}
