//! Extended attributes. The kernel would cache none but ACLs.

use bytes::Bytes;
use deputy_client::{XattrChange, op};
use deputy_kernel_cache::NodeId;
use deputy_proto::{Acl, AclDigest, Xattrs};

use super::{Origin, Server};
use crate::errno::Result;
use crate::host::Host;
use crate::reply::{Cacheable, Receipt};

impl<H: Host> Server<H> {
    pub async fn getxattr(
        &self,
        origin: Origin,
        node: NodeId,
        name: Bytes,
    ) -> Result<Cacheable<Option<Bytes>>> {
        let xattrs =
            self.xattrs(Origin { reads: name.starts_with(Xattrs::OF_USERS), ..origin }, node).await?;
        if name == Xattrs::ACCESS_ACL {
            self.with(|cache| cache.acl_told(node, xattrs.acl_digest())).await;
        }
        if Xattrs::is_acl(&name) {
            // The kernel would keep an ACL, or the lack of one, for good. After an invalidation that comes between its
            // request and our reply, it uses the reply once and keeps nothing.
            self.host.invalidate_attributes(node).await;
        }
        let mut value = xattrs.get(&name).cloned();
        if name == Xattrs::ACCESS_ACL
            && value.is_none()
            && self.inspect_cache(|cache| cache.had_acl(origin.request.thread, cache.ino(node)))
        {
            value = Box::pin(self.stand_in_for_acl(origin, node)).await?;
        }
        // Whoever does not own a directory asks for this between its getattr and its lookup.
        if name == Xattrs::ACCESS_ACL
            && self.host.drops_names_at_once()
            && self.inspect_cache(|cache| cache.is_dir(node))
        {
            let admitted =
                Box::pin(self.reply_when_open(origin, node, |cache| cache.lets_search(node))).await?;
            return Ok(admitted.map(|()| value));
        }
        Ok(Cacheable { reply: value, receipt: Receipt::default() })
    }

    /// For one that has gone since the caller's getattr. Told of none, the kernel would grant the owning group its mask.
    async fn stand_in_for_acl(&self, origin: Origin, node: NodeId) -> Result<Option<Bytes>> {
        if !self.host.may_be_checking_access(origin.request.thread).await {
            return Ok(None);
        }
        loop {
            let stat = self.call(origin.about(node), op::GetAttr { ino: self.ino(node) }).await?;
            if stat.acl == AclDigest::default() {
                return Ok(Some(Acl::of_perm(stat.attr.perm).to_bytes()));
            }
            if let Some(acl) = self.xattrs(origin, node).await?.get(Xattrs::ACCESS_ACL) {
                return Ok(Some(acl.clone()));
            }
        }
    }

    /// The names, each with a zero byte after it.
    pub async fn listxattr(&self, origin: Origin, node: NodeId, only_acls: bool) -> Result<Bytes> {
        let xattrs = self.xattrs(origin, node).await?;
        let names = xattrs.iter().map(|(name, _)| name).filter(|name| !only_acls || Xattrs::is_acl(name));
        let shown = names.filter(|name| origin.uid == 0 || !name.starts_with(b"trusted."));
        Ok(shown.flat_map(|name| name.iter().copied().chain([0])).collect())
    }

    /// `setxattr` or `removexattr`.
    pub async fn change_xattr(&self, origin: Origin, node: NodeId, change: XattrChange) -> Result<()> {
        let ino = self.ino(node);
        if change.name == Xattrs::CAPABILITIES {
            Box::pin(self.follow_stores(origin, ino)).await?;
        }
        let outcome = self.call(origin.about(node), op::ChangeXattr { ino, change }).await;
        self.changed(origin, ino);
        outcome
    }

    async fn xattrs(&self, origin: Origin, node: NodeId) -> Result<Xattrs> {
        self.call(origin.about(node), op::GetXattrs { ino: self.ino(node) }).await
    }
}
