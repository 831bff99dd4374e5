//! Extended attributes. The kernel would cache none but ACLs.

use bytes::Bytes;
use deputy_client::{Gate, Sender, Stat, XattrChange, op};
use deputy_kernel_cache::{NodeId, Reply};
use deputy_proto::{Acl, Xattrs};

use super::{Filesystem, Origin};
use crate::errno::{Errno, Result};
use crate::host::Host;
use crate::reply::{Cacheable, Receipt};

impl<H: Host> Filesystem<H> {
    pub async fn getxattr(
        &self,
        origin: Origin,
        node: NodeId,
        name: Bytes,
    ) -> Result<Cacheable<Option<Bytes>>> {
        let xattrs =
            self.xattrs(Origin { reads: name.starts_with(Xattrs::OF_USERS), ..origin }, node).await?;
        // There the kernel may keep an ACL, and has the mode and owners that go with it.
        if self.is_claimed() || self.seals.is_kept(node) {
            return Ok(Cacheable::untracked(xattrs.get(&name).cloned()));
        }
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
            let thread = origin.request.thread;
            match Box::pin(self.host.is_checking_access(thread)).await {
                Some(true) => value = Some(Box::pin(self.acl_for_check(origin, node, xattrs)).await?),
                None if self.inspect_cache(|cache| cache.may_be_checking(thread, node)) => {
                    return Box::pin(self.acl_for_either(origin, node)).await;
                }
                _ => {}
            }
        }
        if name == Xattrs::ACCESS_ACL && self.must_guard_search(node) {
            let admitted =
                Box::pin(self.reply_when_open(origin, node, |cache| cache.lets_search(node))).await?;
            return Ok(admitted.map(|()| value));
        }
        Ok(Cacheable { reply: value, receipt: Receipt::default() })
    }

    /// Whoever does not own a directory asks for its ACL between its getattr and its lookup.
    fn must_guard_search(&self, node: NodeId) -> bool {
        self.host.drops_names_at_once() && self.inspect_cache(|cache| cache.is_dir(node))
    }

    /// The kernel joins an ACL with the mode from the caller's getattr, and with whatever owners it has
    /// when the caller next runs. So for a check of access it gets one that decides alone, and is of one moment.
    async fn acl_for_check(&self, origin: Origin, node: NodeId, xattrs: Xattrs) -> Result<Bytes> {
        let gate = self.inspect_cache(|it| it.standing_gate(origin.request.thread, node));
        let (Gate { perm, uid, gid, .. }, xattrs) = match gate.filter(|it| it.acl == xattrs.acl_digest()) {
            Some(gate) => (gate, xattrs),
            None => {
                let (stat, xattrs) = self.stat_with_xattrs(origin, node).await?;
                (Gate::new(&stat.attr, stat.acl), xattrs)
            }
        };
        // Linux ignores one whose mask is empty.
        let stored = xattrs.get(Xattrs::ACCESS_ACL).filter(|_| perm & 0o070 != 0);
        let acl = stored.and_then(|it| Acl::parse(it)).unwrap_or_else(|| Acl::of_perm(perm));
        Ok(acl.to_bytes_naming_owners(uid, gid))
    }

    /// For a caller that may be in a check, or be a program that reads the ACL: see `checks.rs` in `deputy_kernel_cache`.
    async fn acl_for_either(&self, mut origin: Origin, node: NodeId) -> Result<Cacheable<Option<Bytes>>> {
        let searches = self.must_guard_search(node);
        loop {
            let (stat, xattrs) = self.stat_with_xattrs(origin, node).await?;
            let check = self.with(|it| it.begin_check(self.host.now(), origin.request, node, &stat)).await;
            if let Some(ticket) = check.ticket {
                self.hold(origin.request.thread, ticket).await?;
            }
            let say = |cache: &mut Reply<'_>| {
                let fits = cache.end_check(check);
                (fits && searches).then(|| cache.lets_search(node));
                fits
            };
            let reply = self.reply_when_open(origin, node, say).await?;
            if reply.reply {
                let mode = || (!check.mode_fits).then(|| Acl::of_perm(stat.attr.perm).to_bytes());
                return Ok(reply.map(|_| xattrs.get(Xattrs::ACCESS_ACL).cloned().or_else(mode)));
            }
            origin.request.began = self.host.now();
        }
    }

    /// The attributes, and the extended ones whose ACL goes with those. One look gives both, unless a right has come during it.
    async fn stat_with_xattrs(&self, origin: Origin, node: NodeId) -> Result<(Stat, Xattrs)> {
        loop {
            let (stat, xattrs) =
                *self.call(origin.about(node), op::GetAttrAndXattrs { ino: self.ino(node) }).await?;
            if stat.acl == xattrs.acl_digest() {
                return Ok((stat, xattrs));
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
        if change.name != Xattrs::CAPABILITIES {
            return self.apply_xattr(origin, node, change).await;
        }
        Box::pin(self.follow_stores(origin, self.ino(node))).await?;
        let (removes, thread) = (change.value.is_none(), origin.request.thread);
        match Box::pin(self.apply_xattr(origin, node, change)).await {
            // The kernel removes capabilities before a write, which must not fail if another mount has just done so.
            Err(Errno::NODATA) if removes && !self.host.is_removing_xattr(thread).await => Ok(()),
            outcome => outcome,
        }
    }

    async fn apply_xattr(&self, origin: Origin, node: NodeId, change: XattrChange) -> Result<()> {
        let (ino, sets_mode) = (self.ino(node), change.name == Xattrs::ACCESS_ACL);
        if self.is_claimed() {
            return Box::pin(self.claimed_change_xattr(origin, ino, change)).await;
        }
        let outcome = self.call(origin.about(node), op::ChangeXattr { ino, change }).await;
        self.changed(origin, ino);
        if sets_mode && outcome.is_ok() {
            Box::pin(self.give_mode_to_overlay(Origin { has_taken_effect: true, ..origin }, node)).await;
        }
        outcome
    }

    /// An overlay copies the mode that the kernel has when an ACL has been set. It checks its callers by that, and never asks again.
    async fn give_mode_to_overlay(&self, origin: Origin, node: NodeId) {
        let ino = self.ino(node);
        if self.host.sender(origin.request.thread) != Sender::Caller
            && let Ok(stat) = self.call(origin, op::GetAttr { ino }).await
        {
            self.give_mode(ino, stat.attr).await;
        }
    }

    async fn xattrs(&self, origin: Origin, node: NodeId) -> Result<Xattrs> {
        let ino = self.ino(node);
        let origin = if self.is_claimed() { self.through(origin, [ino]) } else { origin };
        self.call(origin.about(node), op::GetXattrs { ino }).await
    }
}
