//! Extended attributes. The kernel would cache none but ACLs.

use bytes::Bytes;
use deputy_client::{Gate, XattrChange, op};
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
        if name == Xattrs::ACCESS_ACL {
            value = Box::pin(self.acl_for_check(origin, node, xattrs)).await?.or(value);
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

    /// The kernel joins an ACL with the mode from the caller's getattr, and with whatever owners it has
    /// when the caller next runs. So for a check of access it gets one that decides alone, and is of one moment.
    async fn acl_for_check(&self, origin: Origin, node: NodeId, mut xattrs: Xattrs) -> Result<Option<Bytes>> {
        let is_check = self.host.is_checking_access(origin.request.thread).await;
        let gate = self.inspect_cache(|it| it.gate_passed(origin.request.thread, it.ino(node)));
        if !is_check.unwrap_or(gate.is_some()) {
            return Ok(None);
        }
        let mut whole = gate.filter(|it| it.acl == xattrs.acl_digest());
        let Gate { perm, uid, gid, acl: digest } = loop {
            if let Some(whole) = whole {
                break whole;
            }
            let stat = self.call(origin.about(node), op::GetAttr { ino: self.ino(node) }).await?;
            if stat.acl != xattrs.acl_digest() {
                xattrs = self.xattrs(origin, node).await?;
            }
            whole = (stat.acl == xattrs.acl_digest()).then(|| Gate::new(&stat.attr, stat.acl));
        };
        // Linux ignores one whose mask is empty.
        let stored = xattrs.get(Xattrs::ACCESS_ACL).filter(|_| perm & 0o070 != 0);
        let acl = stored.and_then(|it| Acl::parse(it)).unwrap_or_else(|| Acl::of_perm(perm));
        if is_check == Some(true) {
            return Ok(Some(acl.to_bytes_naming_owners(uid, gid)));
        }
        // A program may be asking. But told of none, the kernel would grant the owning group the mask of one that has gone.
        let has_gone = digest == AclDigest::default() && gate.is_some_and(|it| it.acl != digest);
        Ok(has_gone.then(|| acl.to_bytes()))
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
