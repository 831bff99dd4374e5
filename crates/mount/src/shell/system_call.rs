//! What a caller's system call says that the kernel leaves out of its request.
//!
//! A `call` is its number, its arguments and its place in the program, as `/proc` shows them.

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use deputy_filesystem::{AppendFlag, FromEnd, Pieces};

use crate::task::{NAME_MAKERS, Task};

/// Its numbers for 64-bit and for 32-bit programs.
const PWRITEV2: &[libc::c_long] = &[
    libc::SYS_pwritev2,
    #[cfg(target_arch = "x86_64")]
    379,
];

/// The calls that write, and have no such flags.
const PLAIN_WRITES: &[libc::c_long] = &[
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_sendfile,
    libc::SYS_splice,
    libc::SYS_copy_file_range,
];
/// The same, for 32-bit programs.
const PLAIN_WRITES_32: &[libc::c_long] =
    if cfg!(target_arch = "x86_64") { &[4, 146, 181, 334, 187, 239, 313, 377] } else { &[] };

/// `write` and `pwrite64`, for 32-bit programs.
const BUFFER_WRITES_32: &[libc::c_long] = if cfg!(target_arch = "x86_64") { &[4, 181] } else { &[] };

/// The calls that write a list of pieces, and the same for 32-bit programs.
const LIST_WRITES: [libc::c_long; 3] = [libc::SYS_writev, libc::SYS_pwritev, libc::SYS_pwritev2];
const LIST_WRITES_32: &[libc::c_long] = if cfg!(target_arch = "x86_64") { &[146, 334, 379] } else { &[] };

const FTRUNCATE: &[libc::c_long] = &[
    libc::SYS_ftruncate,
    #[cfg(target_arch = "x86_64")]
    93,
    #[cfg(target_arch = "x86_64")]
    194,
];

const FALLOCATE: &[libc::c_long] = &[
    libc::SYS_fallocate,
    #[cfg(target_arch = "x86_64")]
    324,
];

const XATTR_REMOVALS: &[libc::c_long] = &[
    libc::SYS_removexattr,
    libc::SYS_lremovexattr,
    libc::SYS_fremovexattr,
    // `removexattrat`
    466,
];
/// The same, for 32-bit programs.
const XATTR_REMOVALS_32: &[libc::c_long] = if cfg!(target_arch = "x86_64") { &[235, 236, 237] } else { &[] };

/// The calls that lock a directory to change a name, and which of their arguments are such paths. They walk no others, as `link` does.
const NAME_CHANGES: &[(libc::c_long, &[usize])] = &[
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, &[0]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, &[0]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, &[0]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mknod, &[0]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, &[0]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_symlink, &[1]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, &[0, 1]),
    (libc::SYS_unlinkat, &[1]),
    (libc::SYS_mkdirat, &[1]),
    (libc::SYS_mknodat, &[1]),
    (libc::SYS_symlinkat, &[2]),
    (libc::SYS_renameat, &[1, 3]),
    (libc::SYS_renameat2, &[1, 3]),
];
/// The same if the argument after the path has `O_CREAT`.
const OPENS: &[(libc::c_long, &[usize])] = &[
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, &[0]),
    (libc::SYS_openat, &[1]),
];

pub(super) fn argument(call: &str, index: usize) -> Option<u64> {
    u64::from_str_radix(call.split(' ').nth(1 + index)?.strip_prefix("0x")?, 16).ok()
}

/// The addresses of the paths whose last names it would make or remove.
pub(super) fn paths_to_change(call: &str) -> Vec<u64> {
    let creates =
        |path: usize| argument(call, path + 1).is_some_and(|flags| flags as i32 & libc::O_CREAT != 0);
    let mut known = NAME_CHANGES.iter().chain(OPENS.iter().filter(|(_, paths)| creates(paths[0])));
    let paths =
        number(call).and_then(|number| known.find(|(it, _)| *it == number)).map_or(&[][..], |it| it.1);
    paths.iter().filter_map(|&index| argument(call, index)).collect()
}

/// Not if it is hidden, or makes or removes a name.
pub(super) fn has_pass_to_spare(call: &str) -> bool {
    number(call).is_some_and(|number| !NAME_MAKERS.contains(&number)) && paths_to_change(call).is_empty()
}

/// `None` if the call can't be read, or is known here as no rename, as a 32-bit program's is.
pub(super) fn is_exchange(call: &str) -> Option<bool> {
    let has_two_paths = |number| NAME_CHANGES.iter().any(|&(it, paths)| it == number && paths.len() == 2);
    match number(call)? {
        libc::SYS_renameat2 => Some(argument(call, 4)? & u64::from(libc::RENAME_EXCHANGE) != 0),
        number => has_two_paths(number).then_some(false),
    }
}

pub(super) fn number(call: &str) -> Option<libc::c_long> {
    // A worker of io_uring has no place in the program, and shows the call of the thread that made it.
    let mut words = call.split_whitespace();
    words.next_back().filter(|&place| place != "0x0")?;
    words.next()?.parse().ok()
}

pub(super) fn is_ftruncate(call: &str) -> bool {
    number(call).is_some_and(|number| FTRUNCATE.contains(&number))
}

/// A 32-bit program's `lchown` has the number of `lremovexattr`, and is told from that by its place in the program.
pub(super) fn is_xattr_removal(call: &str) -> bool {
    let place = call
        .split_whitespace()
        .next_back()
        .and_then(|it| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok());
    let may_be_lchown = |number| number == libc::SYS_lremovexattr && place <= Some(u32::MAX.into());
    number(call).is_some_and(|it| {
        XATTR_REMOVALS.contains(&it) && !may_be_lchown(it) || XATTR_REMOVALS_32.contains(&it)
    })
}

pub(super) fn is_write(call: &str) -> bool {
    read_flag(call).is_some() || number(call).is_some_and(|number| FALLOCATE.contains(&number))
}

/// The `struct flock` of a call that has made a request about a lock.
pub(super) struct Flock {
    address: u64,
    /// Where `l_start` is in it. `l_len` follows.
    start_at: u64,
    has_short_offsets: bool,
}

impl Flock {
    /// `fcntl` and `fcntl64`, for 32-bit programs.
    const CALLS_32: &[libc::c_long] = if cfg!(target_arch = "x86_64") { &[55, 221] } else { &[] };
    /// There these take offsets of 32 bits, and the other commands a `struct flock64`.
    const SHORT_COMMANDS: [i32; 3] = [libc::F_GETLK, libc::F_SETLK, libc::F_SETLKW];

    pub(super) fn of(call: &str) -> Option<Flock> {
        let (number, command, address) = (number(call)?, argument(call, 1)? as i32, argument(call, 2)?);
        if number == libc::SYS_fcntl {
            let start_at = offset_of!(libc::flock, l_start) as u64;
            return Some(Flock { address, start_at, has_short_offsets: false });
        }
        let has_short_offsets = Flock::SHORT_COMMANDS.contains(&command);
        let address = u64::from(address as u32);
        Flock::CALLS_32.contains(&number).then_some(Flock { address, start_at: 4, has_short_offsets })
    }

    /// Nothing unless it counts from the end.
    pub(super) fn range(&self, memory: &File) -> io::Result<Option<FromEnd>> {
        let whence = read(memory, self.address, offset_of!(libc::flock, l_whence) as u64)?;
        if i32::from(i16::from_ne_bytes(whence)) != libc::SEEK_END {
            return Ok(None);
        }
        let offset = |index: u64| match self.has_short_offsets {
            true => {
                read(memory, self.address, self.start_at + 4 * index).map(|it| i32::from_ne_bytes(it).into())
            }
            false => read(memory, self.address, self.start_at + 8 * index).map(i64::from_ne_bytes),
        };
        Ok(Some(FromEnd { start: offset(0)?, len: offset(1)? }))
    }
}

pub(super) fn append_flag(call: &str) -> AppendFlag {
    read_flag(call).unwrap_or(AppendFlag::Hidden)
}

fn read_flag(call: &str) -> Option<AppendFlag> {
    let number = number(call)?;
    if !PWRITEV2.contains(&number) {
        return (PLAIN_WRITES.contains(&number) || PLAIN_WRITES_32.contains(&number))
            .then_some(AppendFlag::Absent);
    }
    Some(flag_among(argument(call, 5)? as i32))
}

fn flag_among(flags: i32) -> AppendFlag {
    match flags {
        _ if flags & libc::RWF_APPEND != 0 => AppendFlag::Set,
        _ if flags & libc::RWF_NOAPPEND != 0 => AppendFlag::Waived,
        _ => AppendFlag::Absent,
    }
}

/// What a thread has given to `io_submit`. The kernel makes each write within that call, so the one under way is still there.
pub(super) struct Batch {
    /// The address of the pointers to its entries.
    list: u64,
    len: u64,
}

impl Batch {
    const MAX_LEN: u64 = 1024;
    /// Each append in a batch reads the bytes of all.
    const MAX_JOINED_LEN: u64 = 64;
    /// Where `struct iocb` has them.
    const FLAGS_AT: u64 = if cfg!(target_endian = "little") { 12 } else { 8 };
    const OPCODE_AT: u64 = 16;
    const BUFFER_AT: u64 = 24;
    const LENGTH_AT: u64 = 32;
    /// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`
    const WRITES: [u16; 2] = [1, 8];

    pub(super) fn of(call: &str) -> Option<Batch> {
        number(call).filter(|&number| number == libc::SYS_io_submit)?;
        Some(Batch { len: argument(call, 1).filter(|&len| len <= Batch::MAX_LEN)?, list: argument(call, 2)? })
    }

    /// Nothing says which of its writes is under way, so they must agree.
    pub(super) fn flag(&self, memory: &File) -> io::Result<AppendFlag> {
        let mut flags = Vec::new();
        for n in 0..self.len {
            let entry = u64::from_ne_bytes(read(memory, self.list, 8 * n)?);
            if Batch::WRITES.contains(&u16::from_ne_bytes(read(memory, entry, Batch::OPCODE_AT)?)) {
                flags.push(flag_among(i32::from_ne_bytes(read(memory, entry, Batch::FLAGS_AT)?)));
            }
        }
        flags.dedup();
        Ok(flags.pop().filter(|_| flags.is_empty()).unwrap_or(AppendFlag::Hidden))
    }

    /// All the bytes of the write that begins with `sent`. Any that does may be the one under way, so they must agree.
    pub(super) fn write_with(&self, sent: &[u8], caller: Task, room: u64) -> Option<Bytes> {
        (self.len <= Batch::MAX_JOINED_LEN).then_some(())?;
        let (memory, mut found) = (caller.memory().ok()?, None);
        let word = |address, offset| read(&memory, address, offset).ok().map(u64::from_ne_bytes);
        for n in 0..self.len {
            let entry = word(self.list, 8 * n)?;
            let (address, len) = (word(entry, Batch::BUFFER_AT)?, word(entry, Batch::LENGTH_AT)?);
            let opcode = u16::from_ne_bytes(read(&memory, entry, Batch::OPCODE_AT).ok()?);
            let source = match Batch::WRITES.map(|it| it == opcode) {
                [true, _] => (len <= Vector::MAX_BYTES).then_some(Source::Buffer { address, len })?,
                [_, true] => Source::Vector(Vector::new(address, len, false)?),
                _ => continue,
            };
            let Pieces::Joined(bytes) = source.read(caller, room)? else { return None };
            if bytes.starts_with(sent) && *found.get_or_insert_with(|| bytes.clone()) != bytes {
                return None;
            }
        }
        found
    }
}

/// Those of a request, unless `fs.fuse.max_pages_limit` is lower.
pub(super) const USUAL_PAGES: usize = 256;

/// Whether they surely fit into one request, which has room for so many `pages`.
pub(super) fn has_few_pieces(call: &str, pages: usize) -> bool {
    let takes_list = number(call).is_some_and(|it| LIST_WRITES.contains(&it) || LIST_WRITES_32.contains(&it));
    let is_long = argument(call, 2).is_some_and(|len| u64::from(len as u32) > Vector::MAX_UNSPLIT_LEN);
    pages >= USUAL_PAGES && read_flag(call).is_some() && !(takes_list && is_long)
}

/// The pieces that a thread has given to `write`, `writev` or their like.
pub(super) struct Vector {
    address: u64,
    len: u64,
    has_32_bits: bool,
}

impl Vector {
    /// Of the pages of a request, each piece can take two, and their bytes up to 32 more.
    const MAX_UNSPLIT_LEN: u64 = (USUAL_PAGES as u64 - 32) / 2;
    /// The longest append that is promised to be whole.
    const MAX_BYTES: u64 = 128 << 10;

    fn of(call: &str) -> Option<Vector> {
        let (number, address, len) =
            (number(call)?, argument(call, 1)?, u64::from(argument(call, 2)? as u32));
        let has_32_bits = LIST_WRITES_32.contains(&number);
        (has_32_bits || LIST_WRITES.contains(&number)).then_some(())?;
        Vector::new(address, len, has_32_bits)
    }

    fn new(address: u64, len: u64, has_32_bits: bool) -> Option<Vector> {
        (len <= libc::UIO_MAXIOV as u64).then_some(Vector { address, len, has_32_bits })
    }

    /// The kernel writes no more than there is `room` for.
    fn join(&self, caller: Task, room: u64) -> Option<Pieces> {
        let mut list = vec![0; self.len as usize * if self.has_32_bits { 8 } else { 16 }];
        caller.read_as_itself(self.address, &mut list)?;
        let words = match self.has_32_bits {
            true => Vec::from_iter(list.as_chunks().0.iter().map(|&it| u32::from_ne_bytes(it).into())),
            false => Vec::from_iter(list.as_chunks().0.iter().copied().map(u64::from_ne_bytes)),
        };
        let pieces: Vec<[u64; 2]> = words.as_chunks().0.to_vec();
        if pieces.iter().fold(0, |sum: u64, &[_, len]| sum.saturating_add(len)) > Vector::MAX_BYTES {
            return Some(Pieces::NotSought);
        }
        let mut whole = Vec::new();
        for [address, len] in pieces {
            let start = whole.len();
            whole.resize((start as u64 + len).min(room) as usize, 0);
            caller.read_as_itself(address, &mut whole[start..])?;
        }
        Some(Pieces::Joined(whole.into()))
    }
}

/// Where the bytes of any write are.
pub(super) enum Source {
    Buffer { address: u64, len: u64 },
    Vector(Vector),
}

impl Source {
    /// Only if the kernel may split the call into requests, which have room for so many `pages`.
    pub(super) fn if_split(call: &str, pages: usize) -> Option<Source> {
        Source::of(call, 0).filter(|_| !has_few_pieces(call, pages))
    }

    /// Only if they may be more than `sent`, and are promised to be whole in an append.
    pub(super) fn of(call: &str, sent: u64) -> Option<Source> {
        let number = number(call)?;
        if ![libc::SYS_write, libc::SYS_pwrite64].contains(&number) && !BUFFER_WRITES_32.contains(&number) {
            return Vector::of(call).map(Source::Vector);
        }
        let (address, len) = (argument(call, 1)?, argument(call, 2)?);
        (sent < len && len <= Vector::MAX_BYTES).then_some(Source::Buffer { address, len })
    }

    pub(super) fn read(&self, caller: Task, room: u64) -> Option<Pieces> {
        match *self {
            Source::Buffer { address, len } => {
                let mut whole = vec![0; len.min(room) as usize];
                caller.read_as_itself(address, &mut whole).map(|_| Pieces::Joined(whole.into()))
            }
            Source::Vector(ref vector) => vector.join(caller, room),
        }
    }
}

fn read<const LEN: usize>(memory: &File, address: u64, offset: u64) -> io::Result<[u8; LEN]> {
    let mut bytes = [0; LEN];
    memory.read_exact_at(&mut bytes, address.saturating_add(offset)).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_is_seen_in_a_call_that_writes_shows_its_flags() {
        let flag =
            |number, place| append_flag(&format!("{number} 0x3 0x1 0x1 0x0 0x0 0x10 {place} {place}\n"));
        assert_eq!(
            [libc::SYS_pwritev2, libc::SYS_write].map(|it| flag(it, "0x7f")),
            [AppendFlag::Set, AppendFlag::Absent]
        );
        let hidden = [flag(libc::SYS_pwritev2, "0x0"), flag(libc::SYS_io_submit, "0x7f"), append_flag("")];
        assert_eq!(hidden, [AppendFlag::Hidden; 3]);
    }

    #[test]
    fn no_call_has_few_pieces_if_requests_are_smaller_than_usual() {
        let call = format!("{} 0x3 0x1 0x40 0x0 0x0 0x10 0x7f 0x7f\n", libc::SYS_pwritev2);
        assert_eq!([USUAL_PAGES, 32].map(|pages| has_few_pieces(&call, pages)), [true, false]);
    }

    #[test]
    fn an_append_is_joined_if_it_may_not_fit_into_a_request() {
        let is_joined = |number, len: u64| {
            let call = format!("{number} 0x3 0x1 {len:#x} 0x0 0x0 0x0 0x7f 0x7f\n");
            [USUAL_PAGES, 16].map(|pages| Source::if_split(&call, pages).is_some())
        };
        assert_eq!(is_joined(libc::SYS_write, 128 << 10), [false, true]);
        assert_eq!(is_joined(libc::SYS_writev, 112), [false, true]);
        assert_eq!(is_joined(libc::SYS_writev, 113), [true, true]);
    }

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn a_lock_from_the_end_is_read_in_each_of_its_layouts() {
        let (start, len) = ((-3i64).to_le_bytes(), 8i64.to_le_bytes());
        let [short, long] = [4, 8].map(|width| [&start[..width], &len[..width]].concat());
        let layouts = [
            (72, 6, 4, &long),
            (55, 6, 0, &short),
            (221, 7, 0, &short),
            (221, 13, 0, &long),
            (221, 37, 0, &long),
        ];
        for (number, command, padding, range) in layouts {
            let memory = tempfile::tempfile().unwrap();
            memory.write_all_at(range, 0x14 + padding).unwrap();
            let lock = Flock::of(&format!("{number} 0x3 {command:#x} 0x10 0x0 0x0 0x0 0x7f 0x7f\n")).unwrap();
            assert_eq!(lock.range(&memory).unwrap(), None);
            memory.write_all_at(&[libc::SEEK_END as u8], 0x12).unwrap();
            assert_eq!(
                lock.range(&memory).unwrap(),
                Some(FromEnd { start: -3, len: 8 }),
                "{number} {command}"
            );
        }
    }
}
