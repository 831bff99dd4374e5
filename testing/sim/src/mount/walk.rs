//! How the model kernel follows a path, and files the entries that it is sent. The comments name functions in `fs/namei.c`.

use std::rc::Rc;

use deputy_filesystem::{EntryReply, Errno, LookupReply, Result};
use deputy_proto::{Name, Place, probe};

use super::inode::Inode;
use super::lock::Lock;
use super::thread::Thread;
use super::vfs::Dentry;
use crate::oracle::Sighting;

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
}

impl Thread {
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
    pub(super) async fn find(&mut self, dir: &Rc<Dentry>, name: &Name, how: Lookup) -> Result<Rc<Dentry>> {
        let dentry = self.lookup(dir, name, how).await?;
        if dentry.inode.is_some() { Ok(dentry) } else { Err(*self.judged_error.insert(Errno::NOENT)) }
    }

    pub(super) async fn lookup(&mut self, dir: &Rc<Dentry>, name: &Name, how: Lookup) -> Result<Rc<Dentry>> {
        self.may_preempt().await;
        let dentry = self.lookup_dentry(dir, name, how).await?;
        self.relies_on_entry(dir, name, &dentry);
        Ok(dentry)
    }

    pub(super) fn relies_on_entry(&mut self, dir: &Dentry, name: &Name, dentry: &Dentry) {
        self.found.extend(dentry.inode.as_ref().map(|inode| inode.node));
        let place = Place { dir: dir.inode().ino, name: name.clone() };
        self.relies_on(Sighting::Entry(place, dentry.inode.as_ref().map(|inode| inode.ino)));
    }

    /// `IS_DEADDIR`
    pub(super) fn check_alive(&mut self, dir: &Inode) -> Result<()> {
        let sighting = Sighting::Removed { ino: dir.ino, is_found_by_name: self.found.contains(&dir.node) };
        if dir.is_dead.get() { Err(self.refuse(Errno::NOENT, sighting)) } else { Ok(()) }
    }

    /// `lookup_fast`. It takes no lock.
    pub(super) async fn lookup_cached(&mut self, dir: &Dentry, name: &Name) -> Result<Option<Rc<Dentry>>> {
        let Some(dentry) = self.machine.vfs.dentry(&dir.child_key(name)) else { return Ok(None) };
        self.use_cached(dir, name, dentry).await
    }

    /// The rest of that, once it has found `dentry`.
    pub(super) async fn use_cached(
        &mut self,
        dir: &Dentry,
        name: &Name,
        dentry: Rc<Dentry>,
    ) -> Result<Option<Rc<Dentry>>> {
        if self.revalidate(dir, name, &dentry).await? {
            return Ok(Some(dentry));
        }
        self.may_preempt().await;
        self.machine.vfs.invalidate(&dentry);
        Ok(None)
    }

    pub(super) async fn lookup_dentry(
        &mut self,
        dir: &Rc<Dentry>,
        name: &Name,
        how: Lookup,
    ) -> Result<Rc<Dentry>> {
        let (machine, key) = (Rc::clone(&self.machine), dir.child_key(name));
        if let Some(dentry) = self.lookup_cached(dir, name).await? {
            return Ok(dentry);
        }
        // `lookup_slow`
        let _lock =
            if how == Lookup::Walking { Some(self.lock_shared(&dir.inode().lock).await) } else { None };
        self.check_alive(dir.inode())?;
        loop {
            let in_lookup = machine.vfs.in_lookup.borrow().get(&key).cloned();
            if let Some(lookup) = in_lookup {
                self.lock_shared(&lookup).await;
            } else if machine.vfs.dentry(&key).is_none() {
                break;
            } else if let Some(dentry) = self.lookup_cached(dir, name).await? {
                return Ok(dentry);
            }
        }
        let lookup = Rc::<Lock>::default();
        machine.vfs.in_lookup.borrow_mut().insert(key.clone(), Rc::clone(&lookup));
        let (_lookup, sent) = (lookup.exclusive().await, machine.vfs.attr_version());
        let (reply, is_lasting) = plain(self.fuse_lookup(key.clone()).await);
        let dentry = match reply {
            Ok(Some(found)) => self.file_entry(dir, name, &found, Some(sent)).await,
            Ok(None) => {
                let dentry = machine.vfs.new_dentry(None);
                machine.vfs.link(&dentry, dir, name);
                Ok(dentry)
            }
            Err(errno) => Err(errno),
        };
        dentry.iter().for_each(|dentry| dentry.is_lasting.set(is_lasting));
        machine.vfs.in_lookup.borrow_mut().remove(&key);
        dentry
    }

    /// `fuse_dentry_revalidate`. Outside claims and sealed trees, it always asks.
    async fn revalidate(&mut self, dir: &Dentry, name: &Name, dentry: &Dentry) -> Result<bool> {
        if self.machine.linux.is_claimed() || dentry.is_lasting.get() {
            return Ok(true);
        }
        let (vfs, Some(inode)) = (&Rc::clone(&self.machine).vfs, &dentry.inode) else { return Ok(false) };
        let sent = vfs.attr_version();
        self.set(|status| status.is_revalidating = true);
        let (reply, is_lasting) = plain(self.fuse_lookup(dir.child_key(name)).await);
        self.set(|status| status.is_revalidating = false);
        let found = match reply {
            Ok(Some(found)) => found,
            Err(Errno::INTR) => return Err(Errno::INTR),
            _ => return Ok(false),
        };
        if found.node != inode.node {
            vfs.forget(found.node);
            return Ok(false);
        }
        self.file_attributes(&vfs.get_inode(&found), &found.attributes, Some(sent)).await;
        dentry.is_lasting.set(is_lasting);
        Ok(true)
    }

    /// `fuse_iget` and `d_splice_alias`. A directory that the kernel has elsewhere is moved here, if it can be.
    pub(super) async fn file_entry(
        &mut self,
        dir: &Rc<Dentry>,
        name: &Name,
        entry: &EntryReply,
        sent: Option<u64>,
    ) -> Result<Rc<Dentry>> {
        let vfs = &Rc::clone(&self.machine).vfs;
        let inode = vfs.get_inode(entry);
        self.file_attributes(&inode, &entry.attributes, sent).await;
        self.may_preempt().await;
        let dentry = match vfs.dentry_of_dir(inode.node) {
            Some(elsewhere) => self.check_move(&elsewhere, dir).map(|()| elsewhere)?,
            None => vfs.new_dentry(Some(inode)),
        };
        vfs.link(&dentry, dir, name);
        Ok(dentry)
    }

    /// `__d_unalias`. It only tries its locks.
    fn check_move(&self, moved: &Rc<Dentry>, to: &Rc<Dentry>) -> Result<()> {
        let from = moved.parent().expect("no lookup finds the root");
        if to.is_within(moved) {
            Err(Errno::LOOP)
        } else if Rc::ptr_eq(&from, to) {
            Ok(())
        } else if self.machine.vfs.rename_lock.is_free() && from.inode().lock.admits_reader() {
            probe::reached("mount: followed another's move of a directory");
            Ok(())
        } else {
            probe::reached("mount: could not follow another's move of a directory");
            Err(Errno::STALE)
        }
    }
}

/// What a lookup has found, and whether the name has a timeout of its own.
fn plain(reply: Result<LookupReply>) -> (Result<Option<EntryReply>>, bool) {
    let found = reply.map(|reply| match reply {
        LookupReply::Found(entry) => Some(entry),
        LookupReply::Absent => None,
        LookupReply::Sealed(entry) => entry,
    });
    (found, matches!(reply, Ok(LookupReply::Sealed(_))))
}
