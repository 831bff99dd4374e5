//! The model kernel's system calls on open files. The comments name functions in `fs/fuse` and `mm/filemap.c`.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use deputy_client::{Handle, SetAttr};
use deputy_filesystem::{Errno, OpenReply, Opening, Result, WriteRequest};
use deputy_proto::probe;

use super::inode::Inode;
use super::thread::Thread;
use super::vfs::Dentry;
use super::walk::{Lookup, Path};
use crate::oracle::{Read, Sighting};

pub(super) struct File {
    dentry: Rc<Dentry>,
    flags: Opening,
    pub open: OpenReply,
    pub is_mapped: Cell<bool>,
}

impl File {
    pub(super) fn inode(&self) -> &Rc<Inode> {
        self.dentry.inode()
    }

    pub(super) fn handle(&self) -> Handle {
        self.open.handle
    }

    pub(super) fn can_read(&self) -> bool {
        self.flags.0 & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub(super) fn only_appends(&self) -> bool {
        !self.can_read() && self.flags.0 & libc::O_APPEND != 0
    }

    pub(super) fn can_write(&self) -> bool {
        self.flags.0 & libc::O_ACCMODE != libc::O_RDONLY
    }
}

impl Thread {
    pub(super) async fn open(&mut self, path: &Path, flags: Opening) -> Result<File> {
        let (dentry, created) = match flags.0 & libc::O_CREAT {
            0 => (self.resolve(path).await?, None),
            _ => self.find_or_create(path, flags).await?,
        };
        let Some(open) = created else { return self.open_dentry(dentry, flags).await };
        let checked = self.check_permission(dentry.inode()).await;
        self.keep_if(checked, File { dentry, flags, open, is_mapped: false.into() }).await
    }

    async fn keep_if(&mut self, result: Result<()>, file: File) -> Result<File> {
        if result.is_err() {
            self.fuse_release(file.inode().ino, file.handle(), file.flags).await;
        }
        result.map(|()| file)
    }

    pub(super) async fn open_dentry(&mut self, dentry: Rc<Dentry>, flags: Opening) -> Result<File> {
        self.check_permission(dentry.inode()).await?;
        let open =
            self.fuse_open(dentry.inode().ino, Opening(flags.0 & !(libc::O_CREAT | libc::O_TRUNC))).await?;
        let file = File { dentry, flags, open, is_mapped: false.into() };
        self.finish_open(file.inode(), open).await;
        if flags.0 & libc::O_TRUNC == 0 {
            return Ok(file);
        }
        let truncated =
            self.set_attr(file.inode(), None, SetAttr { size: Some(0), ..SetAttr::default() }).await;
        self.keep_if(truncated, file).await
    }

    /// `lookup_open` and `fuse_create_open`. A file that is created is open already.
    async fn find_or_create(
        &mut self,
        path: &Path,
        flags: Opening,
    ) -> Result<(Rc<Dentry>, Option<OpenReply>)> {
        let (dir, name) = (self.walk(path).await?, &path.name);
        if self.machine.linux.opens_cached_names_without_lock()
            && let Some(dentry) = self.lookup_cached(&dir, name).await?.filter(|it| it.inode.is_some())
        {
            self.relies_on_entry(&dir, name, &dentry);
            return Ok((dentry, None));
        }
        let _lock = self.lock(&dir.inode().lock).await;
        if self.machine.vfs.dentry(&dir.child_key(name)).is_none() {
            self.may_change(dir.inode()).await?;
        }
        let dentry = self.lookup(&dir, name, Lookup::Locked).await?;
        if dentry.inode.is_some() {
            return Ok((dentry, None));
        }
        self.may_change(dir.inode()).await?;
        let (open, entry) = self.fuse_create(dir.child_key(name), flags).await?;
        let dentry = self.file_entry(&dir, name, &entry, None).await?;
        self.finish_open(dentry.inode(), open).await;
        Ok((dentry, Some(open)))
    }

    async fn finish_open(&mut self, inode: &Inode, open: OpenReply) {
        if !open.keeps_pages {
            self.drop_page(inode).await;
        }
    }

    /// `fuse_flush` passes through the inode's lock.
    pub(super) async fn close(&mut self, file: File) {
        self.lock(&file.inode().lock).await;
        let _ = self.fuse_flush(file.inode().ino, file.handle()).await;
        self.fuse_release(file.inode().ino, file.handle(), file.flags).await;
    }

    /// `lseek` to the end, which asks for the size under the inode's lock.
    pub(super) async fn seek_end(&mut self, file: &File) -> Result<()> {
        let (inode, _lock) = (file.inode(), self.lock(&file.inode().lock).await);
        self.refresh(inode, Some(file.handle())).await?;
        self.may_preempt().await;
        self.relies_on(Sighting::Size(inode.ino, inode.attr().size));
        Ok(())
    }

    /// Of the whole file.
    pub(super) async fn read(&mut self, file: &File) -> Result<()> {
        if file.open.is_direct {
            self.write_and_wait(file.inode()).await;
            return self.fuse_read(file.inode().ino, file.handle()).await.map(drop);
        }
        let returned = file.inode().writes.borrow().1;
        self.refresh(file.inode(), Some(file.handle())).await?;
        self.read_page(file, returned, false).await
    }

    /// `filemap_read`. So many of the file's writes had `returned` when the read began.
    pub(super) async fn read_page(&mut self, file: &File, returned: usize, is_mapped: bool) -> Result<()> {
        let (inode, mut bytes) = (file.inode(), Vec::new());
        self.may_preempt().await;
        if inode.attr().size > 0 {
            let cached =
                inode.page.bytes.borrow().clone().inspect(|_| probe::reached("mount: read a cached page"));
            bytes = if let Some(page) = cached { page } else { self.fault(file).await? };
            if inode.page.dirtier.get().is_some()
                || !inode.page.ahead.borrow().is_empty()
                || inode.page.has_lost_stores()
            {
                // It may have stores or a write, which the oracle has yet to hear of.
                return Ok(());
            }
            let writes = inode.page.writes.get();
            self.may_preempt().await;
            if inode.page.writes.get() != writes {
                // The page that it holds has more than its copy.
                return Ok(());
            }
            bytes.resize(inode.attr().size as usize, 0);
        }
        let write_ends = inode.writes.borrow().0[returned..].to_vec();
        let stores = inode.page.stores.borrow().clone();
        let has_stores = !stores.is_empty();
        let raced = stores
            .into_iter()
            .filter(|&(at, (_, before))| before >= returned && write_ends.iter().any(|&end| at < end));
        let raced_stores = raced.map(|(at, (byte, _))| (at as usize, byte)).collect();
        let (handle, ino, bytes) = (file.handle(), inode.ino, bytes.into());
        self.relies_on(Sighting::Read(Read {
            handle,
            ino,
            bytes,
            write_ends,
            is_mapped,
            has_stores,
            raced_stores,
        }));
        Ok(())
    }

    /// `fuse_direct_write_iter` or `fuse_perform_write`
    pub(super) async fn write(&mut self, file: &File, offset: u64, data: Bytes) -> Result<()> {
        let (machine, inode) = (Rc::clone(&self.machine), file.inode());
        let _lock = self.lock(&inode.lock).await;
        let appends = file.flags.0 & libc::O_APPEND != 0;
        let size = inode.attr().size;
        let offset = if appends { size } else { offset };
        let (end, drops_page) =
            (offset + data.len() as u64, file.open.is_direct && machine.linux.drops_pages_at_direct_write());
        inode.page.begin_change(offset..end);
        inode.writes.borrow_mut().0.push(end);
        inode.attributes.borrow_mut().is_size_unstable = !file.open.is_direct && end > size;
        if drops_page {
            self.drop_page(inode).await;
        }
        if !file.open.is_direct && offset > size {
            self.cut_page(inode, size).await;
        }
        let first = if appends && self.happens(4) { 1 } else { data.len() };
        let result = self.write_part(file, offset, data.slice(..first)).await;
        assert_ne!(result, Err(Errno::BUSY), "a new append to {} was taken for a later part", inode.ino);
        let mut reached = offset + first as u64;
        if result.is_ok() && reached < end {
            self.may_preempt().await;
            reached = self.write_part(file, reached, data.slice(first..)).await.map_or(reached, |()| end);
        }
        if drops_page && result.is_ok() {
            self.drop_page(inode).await;
        }
        if result.is_ok() && reached > inode.attr().size {
            self.note_raised(inode, reached);
        }
        // `fuse_write_update_attr`
        machine.vfs.modify(inode, |cached| {
            cached.attr.size = cached.attr.size.max(if result.is_ok() { reached } else { 0 });
            cached.is_size_unstable = false;
        });
        let mut writes = inode.writes.borrow_mut();
        writes.0.last_mut().into_iter().for_each(|end| *end = reached);
        writes.1 += 1;
        inode.page.end_change(offset..end);
        result
    }

    /// One request of either. A page that has not been read stays locked meanwhile.
    async fn write_part(&mut self, file: &File, offset: u64, data: Bytes) -> Result<()> {
        let mut page_lock = if file.open.is_direct { None } else { Some(self.lock_page(file.inode()).await) };
        if let Some(bytes) = &mut *file.inode().page.bytes.borrow_mut()
            && page_lock.take().is_some()
        {
            let range = offset as usize..offset as usize + data.len();
            bytes.resize(bytes.len().max(range.end), 0);
            bytes[range].copy_from_slice(&data);
            file.inode().page.writes.update(|count| count + 1);
            file.inode().page.ahead.replace(offset..offset + data.len() as u64);
        }
        let (ino, handle, flags) = (file.inode().ino, file.handle(), file.flags);
        let write =
            WriteRequest { ino, handle, offset, data, flags, is_mapped_page: false, drops_privileges: false };
        self.set(|status| status.appends_at = (flags.0 & libc::O_APPEND != 0).then_some((ino, offset)));
        let result = self.fuse_write(write).await;
        self.set(|status| status.appends_at = None);
        if !file.inode().page.ahead.take().is_empty()
            && result.is_err()
            && file.inode().page.dirtier.get().is_none()
        {
            file.inode().page.bytes.take();
        }
        result
    }
}
