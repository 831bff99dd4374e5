//! Checks of access whose request for the ACL can't be told from a program's `getxattr`.
//!
//! The kernel reads the mode, asks for the ACL, and reads the owners when its caller next runs. Such a caller must get the ACL
//! as it is stored, which leaves the owners to the kernel. So those are made to fit:
//!
//! 1. The reply is held until the kernel has the owners that go with that ACL.
//! 2. Its thread is a *checker* until it has filed the reply. Other owners wait for that, or come in a reply that is discarded.
//!
//! Told of no ACL, the kernel goes by the mode that it has read. If that may be from another moment, it gets the mode as an ACL.

use deputy_client::Stat;
use deputy_proto::Instant;

use crate::cache::KernelCache;
use crate::gates::Revisions;
use crate::recipients::Recipient;
use crate::reply::Reply;
use crate::request::{NodeId, Request, Tid};
use crate::settle::Ticket;

/// A request for an ACL, which is to be answered as of one moment.
#[derive(Clone, Copy, Debug)]
pub struct Check {
    /// The reply must be held with this.
    pub ticket: Option<Ticket>,
    node: NodeId,
    owners: [u32; 2],
    revisions: Revisions,
    /// Whether the mode that the kernel has read will do, should the inode have no ACL.
    pub mode_fits: bool,
}

impl KernelCache {
    /// Every check follows its thread's getattr.
    pub fn may_be_checking(&self, thread: Tid, node: NodeId) -> bool {
        self.gates.revisions(thread, self.ino(node)).is_some()
    }

    /// What `thread` was last told of `node`, unless that is known to have changed since. An overlay asks for an ACL with no getattr
    /// before it, so that may have been long ago.
    pub fn standing_gate(&self, thread: Tid, node: NodeId) -> Option<deputy_client::Gate> {
        let ino = self.ino(node);
        let is_standing = self.gates.revisions(thread, ino) == Some(self.inodes.revisions(node));
        self.gates.passed(thread, ino).filter(|_| is_standing)
    }

    pub fn begin_check(&mut self, now: Instant, request: Request, node: NodeId, stat: &Stat) -> Check {
        self.has_had_checks = true;
        self.reply(now, request).observe(node, stat);
        let (revisions, before) =
            (self.inodes.revisions(node), self.gates.revisions(request.thread, stat.ino));
        Check {
            ticket: self.unsettled.doubts_essentials(node).then_some(Ticket { node, serial: self.serial }),
            node,
            owners: [stat.attr.uid, stat.attr.gid],
            revisions,
            mode_fits: before.is_some_and(|it| {
                it.acls == revisions.acls && (it.modes == revisions.modes || it.owners == revisions.owners)
            }),
        }
    }
}

impl Reply<'_> {
    /// After the hold. Returns false if the kernel may have other owners by now, and the check must begin again.
    pub fn end_check(&mut self, Check { node, owners, revisions, .. }: Check) -> bool {
        let inodes = &self.cache.inodes;
        let fits = inodes.revisions(node).owners == revisions.owners && inodes.owners(node) == Some(owners);
        self.effects.checks = fits.then_some((node, owners));
        fits
    }

    /// Those who must file their replies before the kernel is given the owners in `stat`.
    pub fn checkers(&self, node: NodeId, stat: &Stat) -> Vec<Recipient> {
        if !self.cache.has_had_checks {
            return Vec::new();
        }
        self.cache.recipients.checking(node, [stat.attr.uid, stat.attr.gid])
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Attr, Ino, Kind, Name, Timestamp};

    use super::*;
    use crate::reply::EntryFor;
    use crate::request::Dentry;

    const NODE: NodeId = NodeId(10);
    const NOW: Instant = Instant(0);

    fn of_group(gid: u32) -> Stat {
        let time = Timestamp::default();
        let attr = Attr {
            kind: Kind::File,
            perm: 0,
            uid: 0,
            gid,
            nlink: 1,
            size: 0,
            atime: time,
            mtime: time,
            ctime: time,
        };
        Stat {
            ino: Ino(NODE.0),
            attr,
            holes: 0,
            may_be_sealed: false,
            birth: deputy_proto::Birth::UNKNOWN,
            acl: Default::default(),
            version: gid.into(),
        }
    }

    fn reply<T>(cache: &mut KernelCache, thread: u32, say: impl FnOnce(&mut Reply<'_>) -> T) -> T {
        let mut reply = cache.reply(NOW, Request { thread: Tid(thread), began: NOW });
        let (said, _sending) = (say(&mut reply), reply.finish());
        said
    }

    /// Returns whether the kernel would take the attributes.
    fn look_up(cache: &mut KernelCache, gid: u32) -> bool {
        let dentry = Dentry { parent: NodeId::of(Ino::ROOT), name: Name::new(b"f").unwrap() };
        reply(cache, 2, |it| it.entry(EntryFor::Lookup, &dentry, &of_group(gid)));
        std::iter::from_fn(|| cache.poll_stale_attributes()).count() == 0
    }

    #[test]
    fn no_other_group_reaches_the_kernel_until_a_checker_has_run() {
        let mut cache = KernelCache::default();
        assert!(look_up(&mut cache, 1));
        let check = cache.begin_check(NOW, Request { thread: Tid(1), began: NOW }, NODE, &of_group(1));
        assert!(check.ticket.is_none() && reply(&mut cache, 1, |it| it.end_check(check)));
        assert!(look_up(&mut cache, 1) && !look_up(&mut cache, 2));
        assert_eq!(reply(&mut cache, 2, |it| it.checkers(NODE, &of_group(2)).len()), 1);
        assert!(!reply(&mut cache, 1, |it| it.end_check(check)));
        assert!(look_up(&mut cache, 2));
    }
}
