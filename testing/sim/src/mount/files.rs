//! The model kernel's system calls on open files.

use std::rc::Rc;

use bytes::Bytes;
use deputy_proto::{OpenMode, probe};
use deputy_serve::{LookupReply, OpenReply, Opening, Result, WriteRequest};

use super::paths::{Lookup, Path};
use super::thread::Thread;
use super::vfs::{Cause, Dentry, Inode, Update};
use crate::oracle::{Gap, Sighting};

pub(super) struct File {
    pub dentry: Rc<Dentry>,
    /// As the program asked for it. With [`OpenMode::WRITE`], it only appends.
    pub mode: OpenMode,
    open: OpenReply,
}

fn flags_for(mode: OpenMode) -> Opening {
    Opening(match mode {
        OpenMode::WRITE => libc::O_WRONLY | libc::O_APPEND,
        OpenMode::MAP_WRITE => libc::O_RDWR,
        _ => libc::O_RDONLY,
    })
}

impl Thread {
    /// With `O_CREAT` if `mode` writes.
    pub(super) async fn open(&mut self, path: &Path, mode: OpenMode) -> Result<File> {
        let dentry = if mode.writes {
            let dir = self.walk(path).await?;
            let _lock = dir.inode().lock.exclusive().await;
            let dentry = self.lookup(&dir, &path.name, Lookup::Locked).await?;
            if dentry.inode.is_none() {
                let (open, entry) = self.fuse_create(dir.child_key(&path.name), flags_for(mode)).await?;
                self.machine.vfs.entries_changed(dir.inode());
                let dentry = self.instantiate(&dir, &path.name, &LookupReply::Found(entry), u64::MAX).await?;
                return Ok(self.finish_open(File { dentry, mode, open }).await);
            }
            dentry
        } else {
            self.resolve(path).await?
        };
        self.check_permission(dentry.inode()).await?;
        let open = self.fuse_open(dentry.inode().ino, flags_for(mode)).await?;
        Ok(self.finish_open(File { dentry, mode, open }).await)
    }

    async fn finish_open(&mut self, file: File) -> File {
        if !file.open.keeps_pages {
            self.drop_page(file.dentry.inode()).await;
        }
        file
    }

    pub(super) async fn close(&mut self, file: File) {
        let _ = self.fuse_flush(file.open.handle).await;
        self.fuse_release(file.dentry.inode().ino, file.open.handle, flags_for(file.mode)).await;
    }

    /// It takes its time, and waits for a page that is being read.
    pub(super) async fn drop_page(&mut self, inode: &Inode) {
        self.preempt().await;
        let _lock = inode.page_lock.exclusive().await;
        inode.page.take();
    }

    /// Of the whole file.
    pub(super) async fn read(&mut self, file: &File) -> Result<()> {
        let (vfs, inode) = (&Rc::clone(&self.machine).vfs, file.dentry.inode());
        if file.open.is_direct {
            return self.fuse_read(inode.ino, file.open).await.map(drop);
        }
        let (_, writes_ended) = inode.writes.get();
        let is_cached = {
            let cached = inode.attributes.borrow();
            cached.until > self.now() && !cached.is_modified
        };
        let update =
            if is_cached { Update::Cached } else { self.refresh(inode, Some(file.open.handle)).await?.1 };
        if inode.attr().size > 0 && inode.page.borrow().is_some() {
            probe::reached("mount: read a cached page");
        } else if inode.attr().size > 0 {
            let _lock = inode.page_lock.exclusive().await;
            if inode.page.borrow().is_none() {
                let sent = vfs.attr_version();
                let bytes = self.fuse_read(inode.ino, file.open).await?;
                if (bytes.len() as u64) < inode.attr().size && vfs.is_unchanged_since(inode, sent) {
                    vfs.modify(inode, |cached| cached.attr.size = bytes.len() as u64);
                }
                inode.page.replace(Some(bytes));
            }
        }
        // A write puts its bytes into the page before it has succeeded, as the semantics document says.
        if inode.writes.get().0 == writes_ended {
            let mut bytes = inode.page.borrow().clone().unwrap_or_default().to_vec();
            bytes.resize(inode.attr().size as usize, 0);
            let gap = inode
                .gap(self.now())
                .or((update == Update::Discarded(Cause::Thread)).then_some(Gap::ReadAfterTruncation));
            self.relies_on_but_for(gap, Sighting::Read(file.open.handle, inode.ino, bytes.into()));
        }
        Ok(())
    }

    pub(super) async fn write(&mut self, file: &File, offset: u64, data: Bytes) -> Result<()> {
        let (vfs, inode) = (&Rc::clone(&self.machine).vfs, file.dentry.inode());
        let _lock = inode.lock.exclusive().await;
        inode.writes.update(|(begun, ended)| (begun + 1, ended));
        let offset = if file.mode == OpenMode::WRITE { inode.attr().size } else { offset };
        let end = offset + data.len() as u64;
        let mut page_lock = None;
        if file.open.is_direct {
            self.drop_page(inode).await;
        } else {
            let lock = inode.page_lock.exclusive().await;
            let is_extending = end > inode.attr().size;
            inode.attributes.borrow_mut().is_size_unstable = is_extending;
            page_lock = (!inode.write_page(offset, &data)).then_some(lock);
        }
        let (ino, handle, flags) = (inode.ino, file.open.handle, flags_for(file.mode));
        let result = self
            .fuse_write(WriteRequest {
                ino,
                handle,
                offset,
                data,
                flags,
                is_mapped_page: false,
                drops_privileges: false,
            })
            .await;
        drop(page_lock);
        vfs.modify(inode, |cached| {
            cached.attr.size = cached.attr.size.max(if result.is_ok() { end } else { 0 });
            (cached.is_modified, cached.is_size_unstable) = (true, false);
        });
        if file.open.is_direct {
            self.drop_page(inode).await;
        }
        inode.writes.update(|(begun, ended)| (begun, ended + 1));
        result
    }
}
