//! The model kernel's system calls on names.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use deputy_client::SetAttr;
use deputy_kernel_cache::KERNEL_TTL;
use deputy_proto::{Name, Place, probe};
use deputy_serve::{AttrReply, Errno, LookupReply, Result};

use super::lock::Lock;
use super::machine::MAX_PREEMPTION;
use super::thread::Thread;
use super::vfs::{Cause, Dentry, Inode, Update};
use crate::oracle::{Gap, Sighting};
use crate::time::millis;

/// Long enough for an invalidation that is preempted at every step.
const RETRACTION_TIME: Duration = millis(400);

/// The names that lead from `start` to a directory, and one name in that.
#[derive(Clone)]
pub(super) struct Path {
    pub start: Rc<Dentry>,
    pub dirs: Vec<Name>,
    pub name: Name,
}

/// How a name is looked up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookup {
    Walking,
    /// The caller has locked the directory.
    Locked,
    /// The same, in order to make or replace the name. The kernel trusts no dentry for that.
    Target,
}

impl Thread {
    pub(super) async fn stat(&mut self, inode: &Inode) -> Result<()> {
        let is_cached = {
            let cached = inode.attributes.borrow();
            cached.until > self.now() && !cached.is_modified
        };
        let attr = if is_cached { inode.attr() } else { self.refresh(inode, None).await?.0.attr };
        let gap = inode.gap(self.now()).filter(|_| is_cached);
        self.relies_on_but_for(gap, Sighting::Stat(inode.ino, attr));
        Ok(())
    }

    pub(super) async fn check_permission(&mut self, inode: &Inode) -> Result<()> {
        let is_cached = inode.attributes.borrow().until > self.now();
        let update = if is_cached { Update::Cached } else { self.refresh(inode, None).await?.1 };
        // The kernel goes on with the attributes that it has, even if it has discarded the reply that it asked for.
        let gap = (update == Update::Discarded(Cause::Thread))
            .then_some(Gap::Permissions)
            .or(inode.gap(self.now()));
        self.relies_on_but_for(gap, Sighting::Permissions(inode.ino, inode.attr()));
        Ok(())
    }

    pub(super) async fn refresh(
        &mut self,
        inode: &Inode,
        handle: Option<deputy_client::Handle>,
    ) -> Result<(AttrReply, Update)> {
        let sent = self.machine.vfs.attr_version();
        let reply = self.fuse_getattr(inode.node, handle).await?;
        Ok((reply, self.cache_attributes(inode, &reply, sent).await))
    }

    pub(super) async fn cache_attributes(&mut self, inode: &Inode, reply: &AttrReply, sent: u64) -> Update {
        let update = self.machine.vfs.update(self.now(), inode, reply, sent);
        if !matches!(update, Update::Discarded(_)) {
            self.note_if_late(inode);
        }
        match update {
            Update::CachedOverOldPage if inode.page.borrow().is_some() || !inode.page_lock.is_free() => {
                self.drop_page(inode).await;
            }
            Update::Discarded(Cause::Purge) => probe::reached("mount: an invalidation overtook a reply"),
            _ => {}
        }
        update
    }

    /// The daemon takes a late reply back, but can't before this thread has cached it.
    fn note_if_late(&self, inode: &Inode) {
        if self.was_answered_late {
            inode.attributes.borrow_mut().gap = Some((Gap::LateReply, self.now() + RETRACTION_TIME));
        }
    }

    /// The directory that holds the last name of `path`.
    pub(super) async fn walk(&mut self, path: &Path) -> Result<Rc<Dentry>> {
        let mut dir = Rc::clone(&path.start);
        for name in &path.dirs {
            self.check_permission(dir.inode()).await?;
            dir = self.find(&dir, name, Lookup::Walking).await?;
        }
        self.check_permission(dir.inode()).await?;
        Ok(dir)
    }

    pub(super) async fn resolve(&mut self, path: &Path) -> Result<Rc<Dentry>> {
        let dir = self.walk(path).await?;
        self.find(&dir, &path.name, Lookup::Walking).await
    }

    /// A positive dentry.
    async fn find(&mut self, dir: &Rc<Dentry>, name: &Name, how: Lookup) -> Result<Rc<Dentry>> {
        Some(self.lookup(dir, name, how).await?).filter(|dentry| dentry.inode.is_some()).ok_or(Errno::NOENT)
    }

    pub(super) async fn lookup(&mut self, dir: &Rc<Dentry>, name: &Name, how: Lookup) -> Result<Rc<Dentry>> {
        if self.rng.u8(..4) == 0 {
            self.preempt().await;
        }
        let dentry = self.lookup_dentry(dir, name, how).await?;
        let place = Place { dir: dir.inode().ino, name: name.clone() };
        self.relies_on(Sighting::Entry(place, dentry.inode.as_ref().map(|inode| inode.ino)));
        Ok(dentry)
    }

    async fn lookup_dentry(&mut self, dir: &Rc<Dentry>, name: &Name, how: Lookup) -> Result<Rc<Dentry>> {
        let (vfs, key) = (&Rc::clone(&self.machine).vfs, dir.child_key(name));
        let mut shared_lock = None;
        loop {
            if let Some(dentry) = vfs.dentry(&key) {
                if self.revalidate(&dentry, how).await {
                    return Ok(dentry);
                }
                vfs.unlink(&dentry);
            } else if how == Lookup::Walking && shared_lock.is_none() {
                shared_lock = Some(dir.inode().lock.shared().await);
            } else if dir.inode().is_dead.get() {
                return Err(Errno::NOENT);
            } else {
                let Some(lookup) = vfs.in_lookup.borrow().get(&key).cloned() else { break };
                lookup.shared().await;
            }
        }
        let lookup = Rc::<Lock>::default();
        vfs.in_lookup.borrow_mut().insert(key.clone(), Rc::clone(&lookup));
        let (_lookup, sent) = (lookup.exclusive().await, vfs.attr_version());
        let dentry = match self.fuse_lookup(key.clone()).await {
            Ok(reply) => self.instantiate(dir, name, &reply, sent).await,
            Err(error) => Err(error),
        };
        vfs.in_lookup.borrow_mut().remove(&key);
        dentry
    }

    /// It takes no lock.
    async fn revalidate(&mut self, dentry: &Dentry, how: Lookup) -> bool {
        if dentry.until.get() > self.now() && !self.is_retrying && how != Lookup::Target {
            probe::reached("mount: used a cached dentry");
            return true;
        }
        let (vfs, Some(inode)) = (&Rc::clone(&self.machine).vfs, &dentry.inode) else { return false };
        let sent = vfs.attr_version();
        let key = dentry.key();
        let Ok(LookupReply::Found(found)) = self.fuse_lookup(key.clone()).await else {
            return false;
        };
        if found.node != inode.node {
            vfs.forget(found.node);
            self.unplaced = Some(found.node);
            return false;
        }
        // A rename may have moved it meanwhile.
        self.unplaced = (dentry.key() != key).then_some(found.node);
        dentry.until.set(self.now() + found.timeout);
        self.cache_attributes(&vfs.get_inode(&found), &found.attributes, sent).await;
        true
    }

    /// Caches an entry. A directory that the kernel has elsewhere is moved here, if it can be.
    pub(super) async fn instantiate(
        &mut self,
        dir: &Rc<Dentry>,
        name: &Name,
        reply: &LookupReply,
        sent: u64,
    ) -> Result<Rc<Dentry>> {
        let vfs = &Rc::clone(&self.machine).vfs;
        let (found, timeout) = match *reply {
            LookupReply::Found(found) => (Some(found), found.timeout),
            LookupReply::Absent { timeout } => (None, timeout),
        };
        let inode = found.map(|found| vfs.get_inode(&found));
        let dentry = match inode.as_ref().and_then(|inode| inode.dentry.borrow().upgrade()) {
            Some(elsewhere) => self.check_move(&elsewhere, dir, sent).map(|()| elsewhere),
            None => Ok(Rc::new(Dentry {
                place: None.into(),
                inode: inode.clone(),
                until: Cell::default(),
                placed: Cell::default(),
            })),
        };
        if let Ok(dentry) = &dentry {
            inode
                .iter()
                .filter(|inode| inode.is_dir())
                .for_each(|inode| drop(inode.dentry.replace(Rc::downgrade(dentry))));
            dentry.until.set(self.now() + timeout);
            vfs.link(dentry, dir, name);
        }
        if let (Some(inode), Some(found)) = (&inode, &found) {
            self.cache_attributes(inode, &found.attributes, sent).await;
        }
        dentry
    }

    fn check_move(&mut self, moved: &Rc<Dentry>, to: &Rc<Dentry>, sent: u64) -> Result<()> {
        let from = moved.parent().expect("no lookup finds the root");
        if to.is_within(moved) {
            self.relies_on_but_for(to.has_moved_since(sent).then_some(Gap::Move), Sighting::Eloop);
            return Err(Errno::INVAL);
        }
        if Rc::ptr_eq(&from, to) {
            return Ok(());
        }
        if self.machine.vfs.rename_lock.is_free() && from.inode().lock.admits_reader() {
            // This reply may be older than the one that put it there.
            self.machine
                .misplaced
                .borrow_mut()
                .extend((moved.placed.get() > sent).then_some(moved.inode().node));
            probe::reached("mount: followed another's move of a directory");
            return Ok(());
        }
        probe::reached("mount: could not follow another's move of a directory");
        let node = moved.inode().node;
        self.unplaced = Some(node);
        let is_contended = self.machine.entries_sent.borrow().get(&node).is_some_and(|threads| {
            threads.iter().any(|(&other, &at)| other != self.id && at + MAX_PREEMPTION >= self.began)
        });
        self.has_lost_a_move |=
            is_contended || moved.placed.get() > sent || self.machine.misplaced.borrow().contains(&node);
        if self.is_retrying {
            self.relies_on_but_for(self.has_lost_a_move.then_some(Gap::Move), Sighting::SecondEstale);
        }
        Err(Errno::STALE)
    }

    pub(super) async fn set_attr(&mut self, inode: &Inode, set: SetAttr) -> Result<()> {
        let (vfs, _lock) = (&Rc::clone(&self.machine).vfs, inode.lock.exclusive().await);
        inode.attributes.borrow_mut().is_size_unstable = set.size.is_some();
        let sent = vfs.attr_version();
        let reply = self.fuse_setattr(inode.node, set).await;
        let (old_size, now) = (inode.attr().size, self.now());
        if let Ok(reply) = &reply {
            // Nothing makes the kernel discard this reply, not even a newer one.
            let is_overtaken = inode.attributes.borrow().thread_version > sent;
            let gap = is_overtaken.then_some((Gap::ReadAfterSetattr, now + KERNEL_TTL));
            vfs.modify(inode, |it| {
                (it.attr, it.until, it.is_modified, it.gap) = (reply.attr, now + reply.timeout, false, gap)
            });
            self.note_if_late(inode);
        }
        if inode.attr().size != old_size {
            self.drop_page(inode).await;
        }
        inode.attributes.borrow_mut().is_size_unstable = false;
        reply.map(drop)
    }

    pub(super) async fn mkdir(&mut self, path: &Path) -> Result<()> {
        let dir = self.walk(path).await?;
        let _lock = dir.inode().lock.exclusive().await;
        if self.lookup(&dir, &path.name, Lookup::Target).await?.inode.is_some() {
            return Err(Errno::EXIST);
        }
        let reply = LookupReply::Found(self.fuse_mkdir(dir.child_key(&path.name)).await?);
        self.machine.vfs.entries_changed(dir.inode());
        self.instantiate(&dir, &path.name, &reply, u64::MAX).await.map(drop)
    }

    /// `unlink` or `rmdir`.
    pub(super) async fn remove(&mut self, path: &Path) -> Result<()> {
        let dir = self.walk(path).await?;
        let _lock = dir.inode().lock.exclusive().await;
        let victim = self.find(&dir, &path.name, Lookup::Locked).await?;
        let _victim_lock = victim.inode().lock.exclusive().await;
        self.fuse_remove(dir.child_key(&path.name), victim.inode().is_dir()).await?;
        self.machine.vfs.entries_changed(dir.inode());
        self.removed(&victim);
        Ok(())
    }

    fn removed(&self, victim: &Rc<Dentry>) {
        let Some(inode) = &victim.inode else { return };
        self.machine.vfs.modify(inode, |cached| cached.is_modified = true);
        inode.is_dead.set(inode.is_dir());
        self.machine.vfs.unlink(victim);
    }

    pub(super) async fn rename_path(&mut self, from: &Path, to: &Path) -> Result<()> {
        let (vfs, old_dir, new_dir) =
            (&Rc::clone(&self.machine).vfs, self.walk(from).await?, self.walk(to).await?);
        let mut locks = Vec::new();
        if Rc::ptr_eq(&old_dir, &new_dir) {
            locks.push(old_dir.inode().lock.exclusive().await);
        } else {
            locks.push(vfs.rename_lock.exclusive().await);
            let [first, second] =
                if old_dir.is_within(&new_dir) { [&new_dir, &old_dir] } else { [&old_dir, &new_dir] };
            locks.push(first.inode().lock.exclusive().await);
            locks.push(second.inode().lock.exclusive().await);
        }
        let source = self.find(&old_dir, &from.name, Lookup::Locked).await?;
        let target = self.lookup(&new_dir, &to.name, Lookup::Target).await?;
        if new_dir.is_within(&source) || old_dir.is_within(&target) {
            return Err(Errno::INVAL);
        }
        if target.inode.as_ref().is_some_and(|inode| Rc::ptr_eq(inode, source.inode())) {
            return Ok(());
        }
        if let Some(replaced) = &target.inode {
            locks.push(replaced.lock.exclusive().await);
        }
        if source.inode().is_dir() && !Rc::ptr_eq(&old_dir, &new_dir) {
            self.check_permission(source.inode()).await?;
        }
        self.fuse_rename(old_dir.child_key(&from.name), new_dir.child_key(&to.name)).await?;
        [&old_dir, &new_dir].into_iter().for_each(|dir| vfs.entries_changed(dir.inode()));
        self.removed(&target);
        // With the time that it has left.
        vfs.link(&source, &new_dir, &to.name);
        Ok(())
    }
}
