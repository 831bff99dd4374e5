//! The requests that we take, and what we ask of the kernel at the start.
//!
//! What is not listed here gets `ENOSYS`, on which the kernel refuses it with the proper errno
//! (extended attributes, `O_TMPFILE`, `ioctl`) or does it by other means (`copy_file_range`, `lseek`).

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bytes::Bytes;
use deputy_client::{CallId, Handle, NewInode, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Ino, Kind, LockFamily, LockOwner};
use fuser::{
    Errno, FallocateFlags, FileHandle, FileType, Filesystem, INodeNo, InitFlags, KernelConfig, LockType,
    Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyLock, ReplyOpen, ReplyStatfs, ReplyWrite, Request, RequestId, SecurityContext, SetAttr,
    WriteFlags,
};

use super::Mount;
use super::files::{Opening, Write};
use super::locks::{KernelLock, LAST_BYTE};
use super::translate::dentry;

/// Without these, answers would be wrong. So they would with `FUSE_ATOMIC_O_TRUNC`: the kernel would have us
/// truncate a file first, and only then see that it is a running program.
const REQUIRED: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
/// Not `FUSE_DIRECT_IO_ALLOW_MMAP`: bypassing the page cache is our only way to refuse a shared mapping.
const WELCOME: InitFlags = InitFlags::FUSE_HAS_SYNCFS
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    // A handle for NFS would need a lookup by number.
    .union(InitFlags::FUSE_NO_EXPORT_SUPPORT);

const MAX_WRITE_BYTES: u32 = 1 << 20;
/// Read-ahead that waits for the store must not hold up other files'.
const MAX_BACKGROUND_REQUESTS: u16 = 1024;

pub(crate) struct Adapter(pub(crate) &'static Mount);

impl Adapter {
    fn make(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        perm: u16,
        inode: NewInode,
        reply: ReplyEntry,
    ) {
        let dentry = or_refuse!(dentry(dir, name), reply);
        self.0.make(self.0.origin(request), dentry, |place| op::Make { place, perm, inode }, reply);
    }
}

impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let unsupported =
            |what| io::Error::new(io::ErrorKind::Unsupported, format!("this kernel lacks {what}"));
        let wanted = REQUIRED | WELCOME & config.capabilities();
        config.add_capabilities(wanted).map_err(|missing| unsupported(format!("{missing:?}")))?;
        // The parts of one large write would be sent side by side, and could append out of order.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(MAX_WRITE_BYTES).map_err(|_| unsupported("large writes".into()))?;
        config.set_max_background(MAX_BACKGROUND_REQUESTS).map_err(|_| unsupported("read-ahead".into()))?;
        Ok(())
    }

    /// On `fuseblk`, `umount` waits for this. The main thread reports the outcome.
    fn destroy(&self) {
        let _ = self.0.leave();
    }

    /// The kernel tells us once. `EAGAIN` makes fuser ask again, in case a fatal signal follows.
    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        self.0.interrupt(CallId(id.0));
        Err(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let dentry = or_refuse!(dentry(dir, name), reply);
        self.0.lookup(self.0.origin(request), dentry, reply);
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.0.forget(NodeId(ino.0), lookups);
    }

    fn getattr(&self, request: &Request, ino: INodeNo, file: Option<FileHandle>, reply: ReplyAttr) {
        self.0.getattr(self.0.origin(request), NodeId(ino.0), file.map(|file| Handle(file.0)), reply);
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        changes: SetAttr,
        file: Option<FileHandle>,
        drop_privileges: bool,
        reply: ReplyAttr,
    ) {
        let handle = file.map(|file| Handle(file.0));
        self.0.setattr(self.0.origin(request), NodeId(ino.0), handle, changes, drop_privileges, reply);
    }

    fn readlink(&self, request: &Request, ino: INodeNo, reply: ReplyData) {
        self.0.call(self.0.origin(request), op::ReadLink { ino: Ino(ino.0) }, |outcome| match outcome {
            Ok(target) => reply.data(&target),
            Err(errno) => reply.error(errno),
        });
    }

    fn mknod(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _umask: Mode,
        device: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let inode = match kind {
            FileType::RegularFile => NewInode::File,
            FileType::NamedPipe => NewInode::Special { kind: Kind::Fifo, device: 0 },
            FileType::Socket => NewInode::Special { kind: Kind::Socket, device: 0 },
            FileType::CharDevice => NewInode::Special { kind: Kind::CharDevice, device: device.into() },
            FileType::BlockDevice => NewInode::Special { kind: Kind::BlockDevice, device: device.into() },
            FileType::Directory | FileType::Symlink => return reply.error(Errno::EINVAL),
        };
        self.make(request, dir, name, mode.bits(), inode, reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(request, dir, name, mode.bits(), NewInode::Dir, reply);
    }

    fn symlink(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let inode = NewInode::Symlink(Bytes::copy_from_slice(target.as_os_str().as_bytes()));
        self.make(request, dir, name, 0o777, inode, reply);
    }

    fn link(&self, request: &Request, ino: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let dentry = or_refuse!(dentry(dir, name), reply);
        self.0.make(self.0.origin(request), dentry, |place| op::Link { ino: Ino(ino.0), place }, reply);
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let dentry = or_refuse!(dentry(dir, name), reply);
        self.0.acknowledge(
            self.0.origin(request).about(NodeId(dir.0)),
            op::Unlink { place: self.0.place(&dentry) },
            reply,
        );
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let dentry = or_refuse!(dentry(dir, name), reply);
        self.0.rmdir(self.0.origin(request), dentry, reply);
    }

    fn rename(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        new_dir: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let from = or_refuse!(dentry(dir, name), reply);
        let to = or_refuse!(dentry(new_dir, new_name), reply);
        self.0.rename(self.0.origin(request), from, to, flags, reply);
    }

    fn create(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _drop_privileges: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let dentry = or_refuse!(dentry(dir, name), reply);
        self.0.create(self.0.origin(request), dentry, mode.bits(), Opening { flags }, reply);
    }

    fn open(
        &self,
        request: &Request,
        ino: INodeNo,
        flags: OpenFlags,
        _drop_privileges: bool,
        reply: ReplyOpen,
    ) {
        self.0.open(self.0.origin(request), Ino(ino.0), Opening { flags }, reply);
    }

    fn read(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        owner: Option<fuser::LockOwner>,
        reply: ReplyData,
    ) {
        // Only a read that bypasses the page cache is any one process's.
        let call = op::Read { handle: Handle(file.0), offset, len, fills_pages: owner.is_none() };
        self.0.read(self.0.origin(request), Ino(ino.0), call, reply);
    }

    fn write(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        _: Option<fuser::LockOwner>,
        reply: ReplyWrite,
    ) {
        let data = Bytes::copy_from_slice(data);
        let write = Write { ino: Ino(ino.0), handle: Handle(file.0), offset, data, how, flags };
        self.0.write(self.0.origin(request), write, reply);
    }

    fn fallocate(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.0.allocate(
            self.0.origin(request),
            Ino(ino.0),
            Handle(file.0),
            offset..offset + len,
            mode,
            reply,
        );
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        reply: ReplyEmpty,
    ) {
        self.0.flush(self.0.origin(request), Handle(file.0), owner.0, reply);
    }

    fn release(
        &self,
        request: &Request,
        ino: INodeNo,
        file: FileHandle,
        flags: OpenFlags,
        _: Option<fuser::LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        self.0.release_locks(self.0.origin(request), Handle(file.0));
        self.0.close(Ino(ino.0), Handle(file.0), flags);
        reply.ok();
    }

    /// `fdatasync` saves the name and the attributes too.
    fn fsync(&self, request: &Request, _: INodeNo, file: FileHandle, _data_only: bool, reply: ReplyEmpty) {
        self.0.acknowledge(self.0.origin(request), op::Fsync { handle: Handle(file.0) }, reply);
    }

    fn fsyncdir(
        &self,
        request: &Request,
        dir: INodeNo,
        file: FileHandle,
        data_only: bool,
        reply: ReplyEmpty,
    ) {
        self.fsync(request, dir, file, data_only, reply);
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.0.acknowledge(self.0.origin(request), op::SyncAll {}, reply);
    }

    fn opendir(&self, request: &Request, dir: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.0.opendir(self.0.origin(request), NodeId(dir.0), reply);
    }

    fn readdir(&self, request: &Request, dir: INodeNo, file: FileHandle, offset: u64, reply: ReplyDirectory) {
        self.0.readdir(
            self.0.origin(request),
            self.0.cache.ino(NodeId(dir.0)),
            Handle(file.0),
            offset,
            reply,
        );
    }

    fn releasedir(&self, _: &Request, _: INodeNo, file: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.0.closedir(Handle(file.0));
        reply.ok();
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.0.statfs(self.0.origin(request), reply);
    }

    fn getlk(
        &self,
        request: &Request,
        _: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        let owner = LockOwner { family: LockFamily::Fcntl, token: owner.0 };
        let requested = KernelLock { owner, kind, first, last, pid: 0 };
        self.0.test_lock(self.0.origin(request), Handle(file.0), requested, reply);
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        first: u64,
        last: u64,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let owner = LockOwner { family: LockFamily::Fcntl, token: owner.0 };
        let requested = KernelLock { owner, kind, first, last, pid };
        self.0.set_lock(self.0.origin(request), Handle(file.0), requested, wait, reply);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        file: FileHandle,
        owner: fuser::LockOwner,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let owner = LockOwner { family: LockFamily::Flock, token: owner.0 };
        let requested = KernelLock { owner, kind, first: 0, last: LAST_BYTE, pid };
        self.0.set_lock(self.0.origin(request), Handle(file.0), requested, wait, reply);
    }
}
