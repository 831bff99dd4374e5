//! System calls that write themselves down. Each is timed from before its first system call to after its last.

use std::cell::OnceCell;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::fs::{
    self, AtFlags, FileType, FlockOperation, Mode, OFlags, RenameFlags, Timespec, Timestamps, XattrFlags,
};
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use super::contents::{self, append_size, cell_size};
use super::mapping::Mapping;
use crate::record::{
    CELLS, Call, Cell, Clock, Entry, Event, Ino, Kind, Name, SECOND, Shards, Stamp, Time, Writer,
};

/// A call failed in a way that no race between actors explains. The actor gives up what it was doing.
pub(super) struct Trouble;

/// `Ok(None)` is an ordinary refusal, such as `ENOENT`.
pub(super) type Answer<T> = Result<Option<T>, Trouble>;

/// An open file or directory.
pub(super) struct Open {
    fd: OwnedFd,
    /// For mapped reads, since it reserves nothing. It lasts as long as `fd`: closing it would end a lock from `fcntl`.
    reader: OnceCell<OwnedFd>,
    pub ino: Ino,
    pub round: u32,
    serial: u32,
}

impl Open {
    /// The directory that holds the rounds.
    pub(super) fn base(fd: OwnedFd) -> rustix::io::Result<Open> {
        Ok(Open { ino: ino_of(&fd)?, fd, reader: OnceCell::new(), round: 0, serial: 0 })
    }

    fn entry(&self, name: Name) -> Entry {
        Entry { dir: self.ino, name }
    }

    fn round_of(&self, name: Name) -> u32 {
        if let Name::Round(round) = name { round } else { self.round }
    }
}

pub(super) struct Calls {
    pub clock: Clock,
    pub count: u64,
    /// Set when a call finds the mount's process gone.
    pub mount_died: bool,
    writer: Writer,
    write_error: Option<io::Error>,
    descriptors: u32,
    last_stamp: Stamp,
}

const FILE_MODE: u32 = 0o600;
/// One read in about so many goes through a mapping.
const MAPPED_READS: u64 = 8;
/// One file in about so many is made with `O_TMPFILE`, and then linked.
const NAMELESS_CREATES: u64 = 8;
const PAGE_BYTES: usize = 4096;
/// More than a log usually gets in its round.
const USUAL_APPENDS: usize = 256;
/// A probe that has taken this long is recorded as far as it has got, and goes on as another call.
const LONGEST_PROBE: i64 = SECOND;

impl Calls {
    pub(super) fn new(writer: Writer, actor: u32, clock: Clock) -> Calls {
        let last_stamp = Stamp(u64::from(actor) << 32);
        Calls { clock, count: 0, mount_died: false, writer, write_error: None, descriptors: 0, last_stamp }
    }

    pub(super) fn can_record(&self) -> bool {
        self.write_error.is_none()
    }

    pub(super) fn finish(self) -> io::Result<()> {
        self.write_error.map_or_else(|| self.writer.finish(), Err)
    }

    fn note<T>(
        &mut self,
        round: u32,
        times: (Time, Time),
        call: Call,
        result: Result<T, Errno>,
    ) -> Answer<T> {
        let event =
            Event { round, start: times.0, end: times.1, call, error: result.as_ref().err().copied() };
        self.mount_died |= event.found_mount_dead();
        self.count += 1;
        if self.can_record() {
            self.write_error = self.writer.write(event).err();
        }
        match result {
            Ok(value) => Ok(Some(value)),
            Err(Errno::NOENT | Errno::EXIST | Errno::NOTEMPTY | Errno::INVAL | Errno::STALE) => Ok(None),
            Err(_) => Err(Trouble),
        }
    }

    fn timed<T>(&self, act: impl FnOnce() -> T) -> ((Time, Time), T) {
        let start = self.clock.now();
        let result = act();
        ((start, self.clock.now()), result)
    }

    pub(super) fn perform(
        &mut self,
        round: u32,
        call: Call,
        act: impl FnOnce() -> Result<(), Errno>,
    ) -> Answer<()> {
        let (times, result) = self.timed(act);
        self.note(round, times, call, result)
    }

    /// Has `save` use each shard of the `ring` in turn. The limit on a wait is for one call, and not for the sum over all shards.
    pub(super) fn probe<T>(
        &mut self,
        round: u32,
        slot: u8,
        ring: &[(T, Ino)],
        save: impl Fn(&T) -> Result<(), Errno>,
    ) -> Answer<()> {
        let mut left = ring.iter();
        while left.len() > 0 {
            let (start, mut shards, mut result) = (self.clock.now(), Shards::default(), Ok(()));
            for (dir, file) in left.by_ref() {
                (shards, result) = (shards.with(*file), save(dir));
                if result.is_err() || self.clock.now() - start >= LONGEST_PROBE {
                    break;
                }
            }
            let times = (start, self.clock.now());
            let Some(()) = self.note(round, times, Call::Probe { slot, shards }, result)? else {
                return Ok(None);
            };
        }
        Ok(Some(()))
    }

    fn stamp(&mut self) -> Stamp {
        self.last_stamp.0 += 1;
        self.last_stamp
    }

    fn adopt(&mut self, fd: OwnedFd, ino: Ino, round: u32) -> Open {
        self.descriptors += 1;
        Open { fd, reader: OnceCell::new(), ino, round, serial: self.descriptors }
    }

    /// Opens with `O_CREAT`, and `O_EXCL` if `exclusive`.
    pub(super) fn create(&mut self, dir: &Open, name: Name, exclusive: bool) -> Answer<Open> {
        let flags =
            file_flags(name) | OFlags::CREATE | if exclusive { OFlags::EXCL } else { OFlags::empty() };
        let is_named_later =
            exclusive && name.is_for_one_inode() && self.count.is_multiple_of(NAMELESS_CREATES);
        let (times, opened) = self.timed(|| {
            if !is_named_later {
                return fs::openat(&dir.fd, name.to_string(), flags, FILE_MODE.into());
            }
            let file = fs::openat(&dir.fd, ".", file_flags(name) | OFlags::TMPFILE, FILE_MODE.into())?;
            fs::linkat(&file, "", &dir.fd, name.to_string(), AtFlags::EMPTY_PATH).map(|()| file)
        });
        let (at, ino) = (dir.entry(name), opened.as_ref().ok().and_then(|fd| ino_of(fd).ok()));
        let call = if exclusive {
            Call::Create { at, kind: Kind::File, ino }
        } else {
            Call::OpenOrCreate { at, ino }
        };
        let Some(fd) = self.note(dir.round, times, call, opened)? else { return Ok(None) };
        Ok(Some(self.adopt(fd, ino.ok_or(Trouble)?, dir.round)))
    }

    /// Makes a directory or a symbolic link.
    pub(super) fn make(&mut self, dir: &Open, name: Name, kind: Kind) -> Answer<Option<Ino>> {
        let (times, made) = self.timed(|| match kind {
            Kind::Symlink => fs::symlinkat(target(dir, name), &dir.fd, name.to_string()),
            _ => fs::mkdirat(&dir.fd, name.to_string(), Mode::RWXU),
        });
        // Under any other name, what is there a moment later may be somebody else's.
        let ino = (made.is_ok() && name.is_for_one_inode()).then(|| peek(dir, name)).flatten();
        self.note(
            dir.round_of(name),
            times,
            Call::Create { at: dir.entry(name), kind, ino },
            made.map(|()| ino),
        )
    }

    pub(super) fn open(&mut self, dir: &Open, name: Name, kind: Kind) -> Answer<Open> {
        let flags = if kind == Kind::Directory { OFlags::DIRECTORY } else { file_flags(name) };
        let (times, opened) = self.timed(|| {
            let fd = fs::openat(&dir.fd, name.to_string(), flags, Mode::empty())?;
            Ok((ino_of(&fd)?, fd))
        });
        let (round, ino) = (dir.round_of(name), opened.as_ref().ok().map(|(ino, _)| *ino));
        let opened = self.note(round, times, Call::Lookup { at: dir.entry(name), ino }, opened)?;
        Ok(opened.map(|(ino, fd)| self.adopt(fd, ino, round)))
    }

    pub(super) fn stat(&mut self, dir: &Open, name: Name) -> Answer<Kind> {
        let (times, stat) = self.timed(|| fs::statat(&dir.fd, name.to_string(), AtFlags::SYMLINK_NOFOLLOW));
        let call = Call::Lookup { at: dir.entry(name), ino: stat.ok().map(|stat| Ino(stat.st_ino)) };
        let Some(stat) = self.note(dir.round, times, call, stat)? else { return Ok(None) };
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Kind::Directory,
            FileType::Symlink => Kind::Symlink,
            _ => Kind::File,
        };
        if kind == Kind::File && name != Name::Log {
            self.note(dir.round, times, attributes(Ino(stat.st_ino), Some(&stat)), Ok(()))?;
        }
        Ok(Some(kind))
    }

    pub(super) fn read_link(&mut self, dir: &Open, name: Name) -> Answer<()> {
        self.perform(dir.round, Call::Lookup { at: dir.entry(name), ino: None }, || {
            // A wrong target is recorded as an error that nothing excuses.
            let found = fs::readlinkat(&dir.fd, name.to_string(), Vec::new())?;
            if found.as_bytes() == target(dir, name).as_bytes() { Ok(()) } else { Err(Errno::BADMSG) }
        })
    }

    pub(super) fn fstat(&mut self, file: &Open) -> Answer<()> {
        let (times, stat) = self.timed(|| fs::fstat(&file.fd));
        self.note(file.round, times, attributes(file.ino, stat.as_ref().ok()), stat.map(drop))
    }

    /// Of a file whose cells or appends have `unit` bytes. Neither call sends the mount a request.
    pub(super) fn cached_size(&mut self, file: &Open, unit: usize) -> Answer<()> {
        let (times, size) = self.timed(|| {
            fs::seek(&file.fd, fs::SeekFrom::Start(0))?;
            rustix::io::ioctl_fionread(&file.fd)
        });
        let cells = (size.unwrap_or(0) / unit as u64) as u32;
        self.note(file.round, times, Call::CachedSize { file: file.ino, cells }, size.map(drop))
    }

    pub(super) fn stat_directory(&mut self, dir: &Open) -> Answer<()> {
        let (times, stat) = self.timed(|| fs::fstat(&dir.fd));
        let mtime =
            stat.map_or(0, |stat| stat.st_mtime.wrapping_mul(SECOND).wrapping_add(stat.st_mtime_nsec as i64));
        self.note(dir.round, times, Call::StatDirectory { dir: dir.ino, mtime }, stat.map(drop))
    }

    pub(super) fn list(&mut self, dir: &Open) -> Answer<Vec<Name>> {
        let (times, mut listed) = self.timed(|| {
            let mut entries = Vec::new();
            for entry in fs::Dir::read_from(&dir.fd)? {
                let entry = entry?;
                if !matches!(entry.file_name().to_bytes(), b"." | b"..") {
                    entries.push((Name::parse(entry.file_name().to_bytes()), Ino(entry.ino())));
                }
            }
            Ok(entries)
        });
        let mut entries = listed.as_mut().map(std::mem::take).unwrap_or_default();
        entries.sort_unstable();
        let names = entries.iter().map(|(name, _)| *name).filter(|name| *name != Name::Alien).collect();
        self.note(dir.round, times, Call::List { dir: dir.ino, entries }, listed.map(|_| names))
    }

    pub(super) fn link(&mut self, from: (&Open, Name), to: (&Open, Name), ino: Ino) -> Answer<()> {
        let call = Call::Link { from: from.0.entry(from.1), to: to.0.entry(to.1), ino };
        self.perform(to.0.round, call, || {
            fs::linkat(&from.0.fd, from.1.to_string(), &to.0.fd, to.1.to_string(), AtFlags::empty())
        })
    }

    pub(super) fn unlink(&mut self, dir: &Open, name: Name) -> Answer<()> {
        let call = Call::Unlink { at: dir.entry(name) };
        self.perform(dir.round, call, || fs::unlinkat(&dir.fd, name.to_string(), AtFlags::empty()))
    }

    pub(super) fn rmdir(&mut self, dir: &Open, name: Name, ino: Option<Ino>) -> Answer<()> {
        let call = Call::Rmdir { at: dir.entry(name), ino };
        self.perform(dir.round, call, || fs::unlinkat(&dir.fd, name.to_string(), AtFlags::REMOVEDIR))
    }

    /// Without an `ino`, the new name must be one that nobody else uses: the number is learnt from there.
    pub(super) fn rename(
        &mut self,
        from: (&Open, Name),
        to: (&Open, Name),
        (kind, ino): (Kind, Option<Ino>),
        replace: bool,
    ) -> Answer<Option<Ino>> {
        let flags = if replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        let (times, renamed) = self
            .timed(|| fs::renameat_with(&from.0.fd, from.1.to_string(), &to.0.fd, to.1.to_string(), flags));
        let ino = ino.or_else(|| renamed.ok().and_then(|()| peek(to.0, to.1)));
        let call = Call::Rename { from: from.0.entry(from.1), to: to.0.entry(to.1), ino, kind, replace };
        self.note(to.0.round, times, call, renamed.map(|()| ino))
    }

    pub(super) fn write(&mut self, file: &Open, cell: u8, replaces: Option<Cell>) -> Answer<()> {
        let stamp = self.stamp();
        self.write_stamp(file, cell, stamp, replaces)
    }

    /// No other write to this cell may have the same `stamp`.
    pub(super) fn write_stamp(
        &mut self,
        file: &Open,
        cell: u8,
        stamp: Stamp,
        replaces: Option<Cell>,
    ) -> Answer<()> {
        let size = cell_size(file.ino);
        let bytes = contents::bytes(file.ino, cell, stamp, size);
        let call = Call::Write { file: file.ino, descriptor: file.serial, cell, stamp, replaces };
        self.perform(file.round, call, || {
            let mut done = 0;
            while done < size {
                done +=
                    rustix::io::pwrite(&file.fd, &bytes[done..], (usize::from(cell) * size + done) as u64)?;
            }
            Ok(())
        })
    }

    /// Maps the first cell, if that is saved in one piece and the mount allows stores. The file must have it already.
    pub(super) fn map(&mut self, file: &Open) -> Answer<Mapping> {
        let size = cell_size(file.ino);
        let map = || Mapping::new(&file.fd, size, ProtFlags::READ | ProtFlags::WRITE);
        match self.timed(|| (size <= PAGE_BYTES).then(map)) {
            (_, None | Some(Err(Errno::NODEV))) => Ok(None),
            (times, Some(mapping)) => self.note(file.round, times, Call::Map { file: file.ino }, mapping),
        }
    }

    /// A write of that cell, as far as the judge is concerned.
    pub(super) fn store(&mut self, file: &Open, mapping: &mut Mapping) -> Answer<()> {
        let stamp = self.stamp();
        let bytes = contents::bytes(file.ino, 0, stamp, cell_size(file.ino));
        let call = Call::Write { file: file.ino, descriptor: file.serial, cell: 0, stamp, replaces: None };
        self.perform(file.round, call, || mapping.store(&bytes))
    }

    pub(super) fn truncate(&mut self, file: &Open, cells: u8) -> Answer<()> {
        let size = u64::from(cells) * cell_size(file.ino) as u64;
        self.perform(file.round, Call::Truncate { file: file.ino, cells }, || fs::ftruncate(&file.fd, size))
    }

    pub(super) fn chmod(&mut self, file: &Open, mode: u8) -> Answer<()> {
        let bits = Mode::from(FILE_MODE | u32::from(mode));
        // Half of the modes are set by way of an ACL, on mounts that have them.
        let by_acl =
            || fs::fsetxattr(&file.fd, "system.posix_acl_access", &acl_for(bits), XattrFlags::empty());
        self.perform(file.round, Call::Chmod { file: file.ino, mode }, || {
            match (mode % 2 == 1).then(by_acl) {
                None | Some(Err(Errno::OPNOTSUPP)) => fs::fchmod(&file.fd, bits),
                Some(result) => result,
            }
        })
    }

    pub(super) fn touch(&mut self, file: &Open, time: u8) -> Answer<()> {
        let times = Timestamps {
            last_access: Timespec { tv_sec: time.into(), tv_nsec: 0 },
            last_modification: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        };
        self.perform(file.round, Call::Touch { file: file.ino, time }, || fs::futimens(&file.fd, &times))
    }

    /// Returns the first cell.
    pub(super) fn read(&mut self, file: &Open) -> Answer<Cell> {
        let (size, tries_mapping) = (cell_size(file.ino), self.count.is_multiple_of(MAPPED_READS));
        let (times, (is_refused, bytes)) =
            self.timed(|| match tries_mapping.then(|| map_all(file)).flatten().map(|it| it.ok()?.load()) {
                Some(Some(bytes)) => (false, Ok(bytes)),
                loaded => (loaded.is_some(), read_all(&file.fd, CELLS * size)),
            });
        if is_refused && bytes.is_ok() {
            self.note(file.round, times, Call::RefusedLoad { file: file.ino }, Ok(()))?;
        }
        let found = bytes.as_deref().unwrap_or_default().chunks(size).zip(0..=u8::MAX);
        let cells: Vec<_> =
            found.map(|(found, cell)| contents::recognise(file.ino, cell, found, size)).collect();
        let first = cells.first().copied().unwrap_or(Cell::Empty);
        self.note(file.round, times, Call::Read { file: file.ino, cells }, bytes.map(|_| first))
    }

    pub(super) fn append(&mut self, log: &Open) -> Answer<()> {
        let stamp = self.stamp();
        let bytes = contents::bytes(log.ino, 0, stamp, append_size(log.ino));
        self.perform(log.round, Call::Append { file: log.ino, stamp }, || {
            // Half an append is never allowed, so it is recorded as an error that nothing excuses.
            let written = rustix::io::write(&log.fd, &bytes)?;
            if written == bytes.len() { Ok(()) } else { Err(Errno::MSGSIZE) }
        })
    }

    pub(super) fn read_log(&mut self, log: &Open) -> Answer<()> {
        let size = append_size(log.ino);
        let (times, bytes) = self.timed(|| read_to_short_read(&log.fd, USUAL_APPENDS * size));
        // A local file system, too, may show the first pages of an append that is under way.
        let found = bytes.as_deref().unwrap_or_default().chunks_exact(size);
        let cells = found.map(|found| contents::recognise(log.ino, 0, found, size)).collect();
        self.note(log.round, times, Call::ReadLog { file: log.ino, cells }, bytes.map(drop))
    }

    /// Waits for an exclusive lock, which lasts until `close`.
    pub(super) fn lock(&mut self, file: &Open, with_flock: bool) -> Answer<()> {
        let lock = if with_flock { fs::flock::<&OwnedFd> } else { fs::fcntl_lock::<&OwnedFd> };
        self.perform(file.round, Call::Lock { file: file.ino }, || {
            lock(&file.fd, FlockOperation::LockExclusive)
        })
    }

    pub(super) fn close(&mut self, file: Open) -> Answer<()> {
        self.perform(file.round, Call::Close { file: file.ino, descriptor: file.serial }, || {
            nix::unistd::close(file.fd).map_err(|errno| Errno::from_raw_os_error(errno as i32))
        })
    }

    pub(super) fn fsync(&mut self, open: &Open) -> Answer<()> {
        self.perform(open.round, Call::Fsync { ino: open.ino }, || fs::fsync(&open.fd))
    }

    pub(super) fn syncfs(&mut self, base: &Open, round: u32) -> Result<(), Trouble> {
        self.perform(round, Call::Syncfs, || fs::syncfs(&base.fd))?.ok_or(Trouble)
    }

    pub(super) fn accept_loss(&mut self, mountpoint: &Path, round: u32) -> Answer<()> {
        self.perform(round, Call::AcceptLoss, || {
            let mut command = Command::new(std::env::current_exe().map_err(|_| Errno::CANCELED)?);
            command.arg("loss").arg(mountpoint).arg("--accept").stdout(Stdio::null()).stderr(Stdio::null());
            // It fails if another shard's eviction is heard of just then.
            let mut statuses = std::iter::repeat_with(|| command.status()).take(2);
            statuses.any(|status| status.is_ok_and(|it| it.success())).then_some(()).ok_or(Errno::CANCELED)
        })
    }
}

/// Symbolic links are never renamed, so each one's target can follow from its place.
fn target(dir: &Open, name: Name) -> String {
    format!("nowhere/{}", dir.entry(name))
}

fn file_flags(name: Name) -> OFlags {
    OFlags::RDWR | if name == Name::Log { OFlags::APPEND } else { OFlags::empty() }
}

/// Entries for the owner, one other user, the group, the mask and all others.
fn acl_for(mode: Mode) -> Vec<u8> {
    let [owner, group, others] = [6, 3, 0].map(|shift| (mode.bits() >> shift & 7) as u8);
    let entries = [(0x01, owner), (0x02, others), (0x04, group), (0x10, group), (0x20, others)];
    [&[2, 0, 0, 0], entries.map(|(tag, perm)| [tag, 0, perm, 0, 1, 0, 0, 0]).as_flattened()].concat()
}

fn ino_of(fd: &OwnedFd) -> rustix::io::Result<Ino> {
    fs::fstat(fd).map(|stat| Ino(stat.st_ino))
}

fn peek(dir: &Open, name: Name) -> Option<Ino> {
    fs::statat(&dir.fd, name.to_string(), AtFlags::SYMLINK_NOFOLLOW).ok().map(|stat| Ino(stat.st_ino))
}

fn attributes(file: Ino, stat: Option<&fs::Stat>) -> Call {
    let Some(stat) = stat else { return Call::Stat { file, cells: None, mode: 0, links: 0, time: 0 } };
    let (size, cell) = (stat.st_size as usize, cell_size(file));
    Call::Stat {
        file,
        cells: (size % cell == 0).then(|| u8::try_from(size / cell).unwrap_or(u8::MAX)),
        mode: (stat.st_mode & 0o77) as u8,
        links: u8::try_from(stat.st_nlink).unwrap_or(u8::MAX),
        time: u8::try_from(stat.st_atime).unwrap_or(0),
    }
}

/// Takes a short read for the end, as POSIX allows. Reading on until nothing comes would chase a file that
/// grows, and the waits of all those calls would be judged as one.
fn read_to_short_read(fd: &OwnedFd, expected: usize) -> rustix::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while bytes.len() == bytes.capacity() {
        bytes.reserve(expected);
        let offset = bytes.len() as u64;
        rustix::io::pread(fd, rustix::buffer::spare_capacity(&mut bytes), offset)?;
    }
    Ok(bytes)
}

/// `None` if the file is empty or can't be opened again, or the mount has no shared mappings.
fn map_all(file: &Open) -> Option<rustix::io::Result<Mapping>> {
    let reader = match file.reader.get() {
        Some(reader) => reader,
        None => {
            let path = format!("/proc/self/fd/{}", file.fd.as_raw_fd());
            let reader = fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
            file.reader.get_or_init(|| reader)
        }
    };
    let size = fs::fstat(reader).ok()?.st_size as usize;
    (size > 0)
        .then(|| Mapping::new(reader, size, ProtFlags::READ))
        .filter(|it| !matches!(it, Err(Errno::NODEV)))
}

fn read_all(fd: &OwnedFd, expected: usize) -> rustix::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        bytes.reserve(expected);
        let offset = bytes.len() as u64;
        if rustix::io::pread(fd, rustix::buffer::spare_capacity(&mut bytes), offset)? == 0 {
            return Ok(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use std::io::Write;

    use super::*;
    use crate::record::{Actor, Record, Role, Worker};

    #[test]
    fn a_mapped_read_leaves_the_files_fcntl_lock_in_place() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(b"cells").unwrap();
        let file = Open::base(file.into()).unwrap();
        let info = format!("/proc/self/fdinfo/{}", file.fd.as_raw_fd());
        let is_locked = || std::fs::read_to_string(&info).unwrap().contains("POSIX");
        assert!(!is_locked());
        fs::fcntl_lock(&file.fd, FlockOperation::LockExclusive).unwrap();
        assert!(is_locked());

        assert_eq!(map_all(&file).unwrap().unwrap().load().unwrap(), b"cells");
        assert!(is_locked());
    }

    #[test]
    fn a_slow_probe_is_recorded_in_parts_that_each_end_with_a_slow_shard() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        let writer = Writer::create(&path, Actor { worker: Worker(0), role: Role::Prober }).unwrap();
        let mut calls = Calls::new(writer, 0, Clock::from_wall_clock());
        let ring = [0, 1].map(|shard| (Duration::from_nanos(LONGEST_PROBE as u64), Ino(shard << 48)));
        let save = |wait: &Duration| {
            std::thread::sleep(*wait);
            Ok(())
        };
        assert!(matches!(calls.probe(0, 7, &ring, save), Ok(Some(()))));
        calls.finish().unwrap();

        let recorded = Vec::from_iter(Record::read(&path).unwrap().events.into_iter().map(|it| it.call));
        let parts = ring.map(|(_, file)| Call::Probe { slot: 7, shards: Shards::default().with(file) });
        assert_eq!(recorded, parts);
    }
}
