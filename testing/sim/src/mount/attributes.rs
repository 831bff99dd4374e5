//! How the model kernel uses, files and sets attributes. The comments name the functions in `fs/fuse`.

use deputy_client::{Handle, SetAttr};
use deputy_filesystem::{AttrReply, Result};
use deputy_proto::{Attr, Kind, probe};

use super::inode::{Attributes, Inode};
use super::thread::Thread;
use crate::oracle::Sighting;

impl Thread {
    pub(super) async fn stat(&mut self, inode: &Inode) -> Result<()> {
        let attr = self.refresh(inode, None).await?;
        self.relies_on(Sighting::Stat(inode.ino, attr));
        Ok(())
    }

    /// `fuse_permission`. It goes by what the inode holds, even if the reply that it asked for has been discarded.
    pub(super) async fn check_permission(&mut self, inode: &Inode) -> Result<()> {
        self.refresh(inode, None).await?;
        self.may_preempt().await;
        self.relies_on(Sighting::Permissions(inode.ino, inode.attr()));
        Ok(())
    }

    /// `fuse_update_get_attr`. It takes no lock.
    pub(super) async fn refresh(&mut self, inode: &Inode, handle: Option<Handle>) -> Result<Attr> {
        let Attributes { attr, has_timeout, is_invalid, overwritten, .. } = *inode.attributes.borrow();
        match overwritten.or((has_timeout && !is_invalid).then_some(attr)) {
            Some(kept) => Ok(kept),
            None => self.ask(inode, handle).await,
        }
    }

    /// `fuse_do_getattr`. Returns the reply, filed or not.
    pub(super) async fn ask(&mut self, inode: &Inode, handle: Option<Handle>) -> Result<Attr> {
        let sent = self.machine.vfs.attr_version();
        let reply = self.fuse_getattr(inode.node, handle).await?;
        self.file_attributes(inode, &reply, Some(sent)).await;
        Ok(reply.attr)
    }

    /// `fuse_change_attributes`, for a request that was sent at version `sent`. One that makes a name notes none.
    pub(super) async fn file_attributes(&mut self, inode: &Inode, reply: &AttrReply, sent: Option<u64>) {
        let _resizing = (reply.attr.size != inode.attr().size).then(|| inode.page.resizing());
        if reply.attr.size > inode.attr().size && self.machine.linux.drops_last_page_before_growing() {
            self.drop_page(inode).await;
        }
        // It takes the lock under which others store theirs.
        inode.attributes.borrow_mut().overwritten = None;
        if self.is_overtaken(inode, sent) || inode.attributes.borrow().is_size_unstable {
            self.trace(|| format!("discards the attributes of {:?}", inode.node));
            return probe::reached("mount: the kernel discarded a reply");
        }
        let seems_valid = reply.kept_until.is_some() || inode.attributes.borrow().has_timeout;
        let old = self.store_attributes(inode, reply);
        if seems_valid {
            inode.attributes.borrow_mut().overwritten = Some(old);
            self.may_preempt().await;
            inode.attributes.borrow_mut().overwritten = None;
        }
        if old.kind == Kind::File && old.size != reply.attr.size {
            self.cut_page(inode, reply.attr.size).await;
        }
        if self.machine.linux.caches_reads() && (old.size, old.mtime) != (reply.attr.size, reply.attr.mtime) {
            self.drop_page(inode).await;
        }
    }

    pub(super) fn is_overtaken(&self, inode: &Inode, sent: Option<u64>) -> bool {
        sent.is_some_and(|sent| inode.attributes.borrow().version > sent)
    }

    /// `fuse_change_attributes_common`. Returns the old ones.
    pub(super) fn store_attributes(&self, inode: &Inode, reply: &AttrReply) -> Attr {
        let old = inode.attr();
        self.machine.vfs.modify(inode, |cached| {
            (cached.attr, cached.has_timeout, cached.is_invalid) =
                (reply.attr, reply.kept_until.is_some(), false)
        });
        old
    }

    /// `fuse_do_setattr`, under the inode's lock. Nothing makes the kernel discard this reply, not even a newer one.
    pub(super) async fn set_attr(
        &mut self,
        inode: &Inode,
        handle: Option<Handle>,
        set: SetAttr,
    ) -> Result<()> {
        let _lock = self.lock(&inode.lock).await;
        let no_write_backs = match set.size {
            Some(_) => Some(self.lock(&inode.page.write_backs).await),
            None => None,
        };
        inode.attributes.borrow_mut().is_size_unstable = set.size.is_some();
        set.size.inspect(|_| inode.page.begin_change(0..0));
        let _resizing = set.size.map(|_| inode.page.resizing());
        let result = self.fuse_setattr(inode.node, handle, set).await;
        let sizes = result.as_ref().map(|reply| (self.store_attributes(inode, reply).size, reply.attr.size));
        drop(no_write_backs);
        match sizes {
            Ok((old, new)) if old != new => {
                let _resizing = inode.page.resizing();
                self.cut_page(inode, old.min(new)).await;
                self.drop_page(inode).await;
            }
            Err(_) if set.size.is_some() => inode.page.is_in_doubt.set(true),
            _ => {}
        }
        set.size.inspect(|_| inode.page.end_change(0..0));
        inode.attributes.borrow_mut().is_size_unstable = false;
        result.map(drop)
    }
}
