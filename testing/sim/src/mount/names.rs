//! The model kernel's system calls that list and change directories. The comments name functions in `fs/namei.c`.

use std::rc::Rc;

use deputy_client::Handle;
use deputy_filesystem::{Errno, Result};
use deputy_proto::Place;

use super::inode::Inode;
use super::lock::Guard;
use super::thread::Thread;
use super::vfs::Dentry;
use super::walk::{Lookup, Path};
use crate::oracle::Sighting;

impl Thread {
    /// From `opendir` to `closedir`.
    pub(super) async fn list(&mut self, dir: &Inode) -> Result<()> {
        self.check_permission(dir).await?;
        let opened =
            if self.machine.linux.is_claimed() { None } else { Some(self.fuse_opendir(dir.node).await?) };
        let (handle, mut entries) = (opened.unwrap_or(Handle(0)), Vec::new());
        let result: Result<()> = async {
            let mut offset = 0;
            loop {
                let _lock = self.lock_shared(&dir.lock).await;
                self.check_alive(dir)?;
                let more = self.fuse_readdir(dir.node, handle, offset).await?;
                let Some(&(.., next)) = more.last() else { return Ok(()) };
                offset = next;
                entries.extend(more.into_iter().map(|(name, target, _)| (name, target)));
            }
        }
        .await;
        if result.is_ok() {
            if opened.is_none() {
                entries[2..].sort_by(|a, b| a.0.cmp(&b.0));
            }
            self.relies_on(Sighting::Listing(dir.ino, entries.split_off(2)));
        }
        opened.into_iter().for_each(|handle| self.fuse_releasedir(handle));
        result
    }

    pub(super) async fn mkdir(&mut self, path: &Path) -> Result<()> {
        let (dir, _lock) = self.begin_create(path).await?;
        let entry = self.fuse_mkdir(dir.child_key(&path.name)).await?;
        self.file_entry(&dir, &path.name, &entry, None).await?;
        Ok(())
    }

    pub(super) async fn link(&mut self, old: &Path, new: &Path) -> Result<()> {
        let source = self.resolve(old).await?;
        let ((dir, _lock), inode) = (self.begin_create(new).await?, source.inode());
        let _inode_lock = self.lock(&inode.lock).await;
        if inode.attr().nlink == 0 {
            return Err(self.refuse(Errno::NOENT, Sighting::NoLinks(inode.ino)));
        }
        let entry = self.fuse_link(inode.ino, dir.child_key(&new.name)).await?;
        self.file_entry(&dir, &new.name, &entry, None).await?;
        Ok(())
    }

    /// `filename_create` and `may_create`. Returns the directory, locked.
    async fn begin_create(&mut self, path: &Path) -> Result<(Rc<Dentry>, Guard)> {
        let dir = self.walk(path).await?;
        let lock = self.lock(&dir.inode().lock).await;
        let found = self.lookup(&dir, &path.name, Lookup::Locked).await;
        // Its callers return this error as it is.
        self.can_start_over = found.is_ok();
        if found?.inode.is_some() {
            return Err(*self.judged_error.insert(Errno::EXIST));
        }
        self.may_change(dir.inode()).await?;
        Ok((dir, lock))
    }

    /// `may_create` and `may_delete`, which ask for the directory's attributes under its lock.
    pub(super) async fn may_change(&mut self, dir: &Inode) -> Result<()> {
        self.check_alive(dir)?;
        self.check_permission(dir).await
    }

    /// `unlink` or `rmdir`.
    pub(super) async fn remove(&mut self, path: &Path) -> Result<()> {
        let dir = self.walk(path).await?;
        let _lock = self.lock(&dir.inode().lock).await;
        let victim = self.find(&dir, &path.name, Lookup::Locked).await?;
        self.may_change(dir.inode()).await?;
        let _victim_lock = self.lock(&victim.inode().lock).await;
        let result = self.fuse_remove(dir.child_key(&path.name), victim.inode().is_dir()).await;
        self.drop_if_in_doubt(result, &[&victim])?;
        self.removed(&victim);
        Ok(())
    }

    pub(super) async fn rename(&mut self, from: &Path, to: &Path, exchanges: bool) -> Result<()> {
        self.set(|status| status.is_exchanging = exchanges);
        let (machine, old_dir, new_dir) =
            (Rc::clone(&self.machine), self.walk(from).await?, self.walk(to).await?);
        let (is_move, mut locks) = (!Rc::ptr_eq(&old_dir, &new_dir), Vec::new());
        // `lock_rename`
        if is_move {
            locks.push(self.lock(&machine.vfs.rename_lock).await);
        }
        let dirs = if old_dir.is_within(&new_dir) { [&new_dir, &old_dir] } else { [&old_dir, &new_dir] };
        for dir in &dirs[..1 + usize::from(is_move)] {
            locks.push(self.lock(&dir.inode().lock).await);
        }
        let source = self.find(&old_dir, &from.name, Lookup::Locked).await?;
        self.may_preempt().await;
        let target = self.lookup_dentry(&new_dir, &to.name, Lookup::Locked).await?;
        // From a free name the kernel concludes nothing. It asks the daemon. For an exchange it is the other way round.
        if target.inode.is_some() && !exchanges {
            self.relies_on_entry(&new_dir, &to.name, &target);
        } else if target.inode.is_none() && exchanges {
            let places = [(&old_dir, from), (&new_dir, to)]
                .map(|(dir, path)| Place { dir: dir.inode().ino, name: path.name.clone() });
            return Err(self.refuse(Errno::NOENT, Sighting::EitherFree(places)));
        }
        for (dir, above, errno) in [(&new_dir, &source, Errno::INVAL), (&old_dir, &target, Errno::NOTEMPTY)] {
            if dir.is_within(above) {
                let steps = std::iter::successors(Some(Rc::clone(dir)), |below| below.parent());
                let steps = steps
                    .take_while(|step| !Rc::ptr_eq(step, above))
                    .filter_map(|step| Some((step.place()?, step.inode().ino)))
                    .collect();
                let sighting = Sighting::Within { dir: dir.inode().ino, above: above.inode().ino, steps };
                return Err(self.refuse(errno, sighting));
            }
        }
        // `vfs_rename`
        if let Some(victim) = &target.inode {
            let entry = |dir: &Dentry, path: &Path, inode: &Inode| {
                (Place { dir: dir.inode().ino, name: path.name.clone() }, inode.ino)
            };
            let both =
                Sighting::Together([entry(&old_dir, from, source.inode()), entry(&new_dir, to, victim)]);
            if Rc::ptr_eq(victim, source.inode()) {
                self.relies_on(both);
                return Ok(());
            }
            if victim.is_dir() != source.inode().is_dir() && !exchanges {
                return Err(self.refuse(if victim.is_dir() { Errno::ISDIR } else { Errno::NOTDIR }, both));
            }
        }
        self.may_change(old_dir.inode()).await?;
        self.may_change(new_dir.inode()).await?;
        if source.inode().is_dir() && is_move {
            self.check_permission(source.inode()).await?;
        }
        if exchanges && target.inode().is_dir() && is_move {
            self.check_permission(target.inode()).await?;
        }
        let locks_source = is_move || !source.inode().is_dir();
        let mut children = Vec::from_iter(source.inode.iter().filter(|_| locks_source).chain(&target.inode));
        children.sort_by_key(|inode| (!inode.is_dir()).then_some(inode.node));
        for inode in children {
            locks.push(self.lock(&inode.lock).await);
        }
        let (old, new) = (old_dir.child_key(&from.name), new_dir.child_key(&to.name));
        let result =
            if exchanges { self.fuse_exchange(old, new).await } else { self.fuse_rename(old, new).await };
        self.drop_if_in_doubt(result, &[&source, &target])?;
        if !exchanges {
            self.removed(&target);
        }
        self.may_preempt().await;
        machine.vfs.link(&source, &new_dir, &to.name);
        if exchanges {
            machine.vfs.link(&target, &old_dir, &from.name);
        }
        Ok(())
    }

    /// After `EINTR` the kernel does not know what has happened.
    fn drop_if_in_doubt(&self, result: Result<()>, dentries: &[&Rc<Dentry>]) -> Result<()> {
        if result == Err(Errno::INTR) {
            dentries
                .iter()
                .filter(|it| it.inode.is_some())
                .for_each(|dentry| self.machine.vfs.invalidate(dentry));
        }
        result
    }

    /// `fuse_entry_unlinked`, on the inode that the kernel has in mind. The daemon may have removed another.
    fn removed(&self, victim: &Rc<Dentry>) {
        let Some(inode) = &victim.inode else { return };
        let is_dir = inode.is_dir();
        self.machine.vfs.modify(inode, |cached| {
            cached.attr.nlink = if is_dir { 0 } else { cached.attr.nlink.saturating_sub(1) };
            cached.is_invalid = true;
        });
        inode.is_dead.set(is_dir);
        self.machine.vfs.invalidate(victim);
    }
}
