//! What the model kernel does with a file's page. The comments name functions in `fs/fuse` and `mm`.

use std::rc::Rc;

use bytes::Bytes;
use deputy_filesystem::{Errno, Opening, Result, WriteRequest};
use deputy_proto::probe;

use super::files::File;
use super::inode::Inode;
use super::thread::{Odds, Thread};
use super::walk::Path;
use crate::oracle::Sighting;

/// How often a fault has its page read before it gives `SIGBUS`.
const TRIES: u32 = 3;

impl Thread {
    /// Opens a file and loads from a mapping of it. A fault asks for no attributes.
    pub(super) async fn map(&mut self, path: &Path) -> Result<File> {
        let dentry = self.resolve(path).await?;
        let returned = dentry.inode().writes.borrow().1;
        let file = self.open_dentry(dentry, Opening(libc::O_RDONLY)).await?;
        self.mmap(&file).await;
        let _ = self.read_page(&file, returned, true).await;
        Ok(file)
    }

    /// `fuse_file_mmap`
    async fn mmap(&mut self, file: &File) {
        if !file.is_mapped.replace(true) && file.open.is_direct {
            self.drop_page(file.inode()).await;
        }
    }

    /// `filemap_splice_read`, or a load through a mapping. It asks for nothing if the page is cached.
    ///
    /// It is not judged while this mount is changing the file, or a purge is late.
    pub(super) async fn splice(&mut self, file: &File) -> Result<()> {
        let inode = file.inode();
        self.may_preempt().await;
        let Some(mut bytes) = inode.page.bytes.borrow().clone() else {
            return self.fault(file).await.map(drop);
        };
        if !inode.page.stores.borrow().is_empty() {
            // As on ext4, a store past the end stays in its page.
            bytes.truncate(inode.attr().size as usize);
        }
        let is_late =
            self.machine.purges.borrow().iter().any(|&(it, is_late)| is_late && it.ino == inode.ino);
        if inode.page.is_at_rest() && !is_late {
            self.relies_on(Sighting::Page(inode.ino, bytes.into()));
        }
        Ok(())
    }

    /// `fstat`, a store of `byte` into the file through a shared mapping, and `msync`.
    pub(super) async fn store(&mut self, file: &File, byte: u8) -> Result<()> {
        let (inode, page) = (file.inode(), &file.inode().page);
        self.mmap(file).await;
        let size = self.refresh(inode, None).await?.size;
        if size == 0 {
            return Ok(());
        }
        let at = if self.rng.bool() { size - 1 } else { self.rng.u64(..size) };
        let ((_, ended), failures) = (page.touches(at), page.failed_write_backs.get());
        page.begin_change(at..at + 1);
        let stored = self.store_at(file, at, byte).await;
        self.preempt().await;
        self.write_and_wait(inode).await;
        page.end_change(at..at + 1);
        stored?;
        if page.failed_write_backs.get() != failures {
            return Err(*self.judged_error.insert(Errno::IO));
        }
        if page.touches(at).0 == ended + 1 {
            probe::reached("mount: a store was judged");
            self.relies_on(Sighting::Stored { ino: inode.ino, at, byte });
        }
        Ok(())
    }

    /// `filemap_fault` and `fuse_page_mkwrite`. Past the end it gives `SIGBUS`, which the oracle takes for a store that is lost.
    pub(super) async fn store_at(&mut self, file: &File, at: u64, byte: u8) -> Result<()> {
        let inode = file.inode();
        while inode.attr().size > 0 {
            self.fault(file).await?;
            let lock = self.lock_page(inode).await;
            if inode.page.ahead.borrow().contains(&at) {
                // The page would have the store, and the file either.
                drop(lock);
                self.preempt().await;
            } else if let Some(bytes) = &mut *inode.page.bytes.borrow_mut() {
                bytes.resize(bytes.len().max(at as usize + 1), 0);
                bytes[at as usize] = byte;
                inode.page.dirtier.set(Some(file.handle()));
                inode.page.stores.borrow_mut().insert(at, (byte, inode.writes.borrow().1));
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn fault(&mut self, file: &File) -> Result<Vec<u8>> {
        let (page, earlier) = (&file.inode().page, file.inode().page.ended_resizes());
        for _ in 1..TRIES {
            match self.fill_page(file).await {
                Err(Errno::IO) => self.preempt().await,
                outcome => return outcome,
            }
        }
        let outcome = self.fill_page(file).await;
        if outcome == Err(Errno::IO) && self.judged_error.is_none() && page.resizes.get() > earlier {
            // A loud refusal, of a fault that has raced changes of the size.
            probe::reached("mount: a fault was refused for want of the size");
            self.judged_error = Some(Errno::IO);
        }
        outcome
    }

    /// `fuse_do_readpage` and `fuse_short_read`.
    async fn fill_page(&mut self, file: &File) -> Result<Vec<u8>> {
        let (machine, inode) = (Rc::clone(&self.machine), file.inode());
        let _lock = self.lock_page(inode).await;
        if let Some(page) = &*inode.page.bytes.borrow() {
            return Ok(page.clone());
        }
        let sent = machine.vfs.attr_version();
        inode.page.is_in_doubt.set(false);
        inode.page.stores.borrow_mut().clear();
        let bytes = self.fuse_fill(inode.ino, file.handle(), file.can_write()).await?;
        let is_stable = !self.is_overtaken(inode, Some(sent)) && !inode.attributes.borrow().is_size_unstable;
        if is_stable && (bytes.len() as u64) < inode.attr().size {
            machine.vfs.modify(inode, |cached| cached.attr.size = bytes.len() as u64);
        }
        Ok(inode.page.bytes.borrow_mut().insert(bytes.to_vec()).clone())
    }

    /// `filemap_write_and_wait_range`
    pub(super) async fn write_and_wait(&mut self, inode: &Inode) {
        if inode.page.dirtier.get().is_some() {
            let _lock = self.lock_page(inode).await;
            self.write_back(inode).await;
        }
    }

    /// `fuse_launder_folio`, under the page's lock. It sends what lies within the size, and no signal ends it.
    async fn write_back(&mut self, inode: &Inode) {
        let Some(handle) = inode.page.dirtier.get() else { return };
        self.set(|status| status.awaits_page = true);
        let _turn = inode.page.write_backs.shared().await;
        let mut data = inode.page.bytes.borrow().clone().expect("it is dirty");
        data.resize(inode.attr().size as usize, 0);
        let (ino, flags, data) = (inode.ino, Opening(0), Bytes::from(data));
        let write = WriteRequest {
            ino,
            handle,
            offset: 0,
            data,
            flags,
            is_mapped_page: true,
            drops_privileges: false,
        };
        if !write.data.is_empty() {
            let outcome = Thread::new(Rc::clone(&self.machine), Odds::default()).fuse_write(write).await;
            inode.page.failed_write_backs.update(|count| count + u32::from(outcome.is_err()));
            inode.page.is_in_doubt.update(|is_in_doubt| is_in_doubt || outcome.is_err());
        }
        inode.page.dirtier.set(None);
        self.set(|status| status.awaits_page = false);
    }

    /// `invalidate_inode_pages2`. It takes its time, and waits for a page that is being read or written.
    pub(super) async fn drop_page(&mut self, inode: &Inode) {
        self.may_preempt().await;
        if inode.page.exists() {
            let _lock = self.lock_page(inode).await;
            self.write_back(inode).await;
            inode.page.bytes.take();
        }
    }

    /// `truncate_pagecache`. Stores beyond `size` go too.
    pub(super) async fn cut_page(&mut self, inode: &Inode, size: u64) {
        self.set(|status| status.is_cutting = true);
        self.may_preempt().await;
        if inode.page.exists() {
            let _lock = self.lock_page(inode).await;
            let mut page = inode.page.bytes.borrow_mut();
            page.iter_mut().for_each(|bytes| bytes.truncate(size as usize));
            if size == 0 {
                (*page, _) = (None, inode.page.dirtier.take());
            }
        }
        self.set(|status| status.is_cutting = false);
    }
}
