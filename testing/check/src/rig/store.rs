//! An object store that can fail, for all nodes or for one mount alone.
//!
//! It is a directory on a disk of its own. Each mount reaches that disk through its own bind mount, its *view*.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyResponse, InitFlags, MarkFlags, MaskFlags, Response,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::{self, MountFlags, MountPropagationFlags, UnmountFlags};

use super::keys::Keys;
use super::shared_packs::SharedPacks;
use super::{Disk, run};

const INODES: u32 = 2 << 20;
const TAIL: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Outage {
    /// Every `open` waits for a permission that nobody gives. Unlike a frozen file system, that lets a waiting
    /// node be killed, and ends with the checker.
    Stalled,
    /// One `open` in fifty waits for that permission for 6 s.
    LongTail,
    /// The directory is not there.
    Away,
    /// Only for all nodes.
    Full,
}

pub(crate) struct Store {
    /// By the mount that is harmed, or `None` for all nodes. Closing a group allows everything that waits.
    outages: BTreeMap<Option<u16>, (Outage, Option<Arc<Fanotify>>)>,
    /// The disk's own mount point, which servers use, and then each mount's view.
    roots: Vec<(PathBuf, File)>,
    disk: Disk,
    shared_packs: SharedPacks,
    pub(crate) keys: Keys,
}

impl Store {
    /// Where a mount's view is mounted, or for `None` the disk itself.
    pub(super) fn root(dir: &Path, mount: Option<u16>) -> PathBuf {
        dir.join(mount.map_or("store-disk".into(), |number| format!("store-view-{number}")))
    }

    /// The store's directory, as that mount or else the servers name it.
    pub(super) fn path(dir: &Path, mount: Option<u16>) -> PathBuf {
        Store::root(dir, mount).join("data")
    }

    /// Moves `dir/store` to a disk of its own.
    pub(super) fn new(dir: &Path, mounts: u16) -> anyhow::Result<Store> {
        let home = Store::root(dir, None);
        let disk = Disk::new(&home, INODES)?;
        run(Command::new("mv").arg(dir.join("store")).arg(disk.data()))?;
        let roots = vec![(home.clone(), File::open(&home)?)];
        let (keys, shared_packs) = (Keys::watch(&roots[0].1)?, SharedPacks::default());
        let mut store = Store { outages: BTreeMap::new(), roots, disk, shared_packs, keys };
        for view in (0..mounts).map(|number| Store::root(dir, Some(number))) {
            fs::create_dir(&view)?;
            mount::mount_bind(&home, &view).with_context(|| format!("cannot bind {}", view.display()))?;
            store.roots.push((view.clone(), File::open(&view)?));
            mount::mount_change(&view, MountPropagationFlags::PRIVATE)?;
        }
        Ok(store)
    }

    pub(crate) fn is_out(&self, mount: Option<u16>) -> bool {
        self.outages.contains_key(&mount)
    }

    pub(crate) fn fail(&mut self, mount: Option<u16>, outage: Outage) -> anyhow::Result<()> {
        let mut stall = None;
        match (outage, mount) {
            (Outage::Stalled, _) => stall = Some(self.stall(mount)?),
            (Outage::LongTail, _) => {
                let group = Arc::downgrade(stall.insert(self.stall(mount)?));
                thread::spawn(move || allow_some_late(&group));
            }
            (Outage::Away, None) => fs::rename(self.disk.data(), self.elsewhere())?,
            (Outage::Away, Some(_)) => {
                mount::mount("empty", &self.roots_of(mount)[0].0, "tmpfs", MountFlags::empty(), None)?
            }
            (Outage::Full, _) => self.disk.fill()?,
        }
        self.outages.insert(mount, (outage, stall));
        Ok(())
    }

    pub(crate) fn mend(&mut self, mount: Option<u16>) -> anyhow::Result<()> {
        match (self.outages.remove(&mount), mount) {
            (None | Some((Outage::Stalled | Outage::LongTail, _)), _) => {}
            (Some((Outage::Away, _)), None) => {
                // What a node has put in its place meanwhile is lost, as under a mount point.
                while let Err(error) = fs::rename(self.elsewhere(), self.disk.data()) {
                    ensure!(error.kind() == ErrorKind::DirectoryNotEmpty, error);
                    let _ = fs::remove_dir_all(self.disk.data());
                }
            }
            (Some((Outage::Away, _)), Some(_)) => {
                mount::unmount(&self.roots_of(mount)[0].0, UnmountFlags::DETACH)?
            }
            (Some((Outage::Full, _)), _) => self.disk.make_room()?,
        }
        Ok(())
    }

    /// Brings them up to date, unless an outage is in the way.
    pub(crate) fn look_at_shared_packs(&mut self) -> &SharedPacks {
        if self.outages.is_empty() {
            self.shared_packs.look(&self.disk.data());
        }
        &self.shared_packs
    }

    pub(super) fn end_stalls(&mut self) {
        self.outages.retain(|_, (_, stall)| stall.is_none());
    }

    pub(super) fn disk(&self) -> &Disk {
        &self.disk
    }

    fn elsewhere(&self) -> PathBuf {
        self.disk.data().with_extension("away")
    }

    fn roots_of(&self, mount: Option<u16>) -> &[(PathBuf, File)] {
        mount.map_or(&self.roots, |number| std::slice::from_ref(&self.roots[usize::from(number) + 1]))
    }

    fn stall(&self, mount: Option<u16>) -> anyhow::Result<Arc<Fanotify>> {
        let flags = InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        let group = Fanotify::init(flags, EventFFlags::O_RDONLY | EventFFlags::O_CLOEXEC)
            .context("cannot stall the store with fanotify")?;
        for (_, root) in self.roots_of(mount) {
            let flags = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_MOUNT;
            group.mark(flags, MaskFlags::FAN_OPEN_PERM, root, None::<&Path>)?;
        }
        Ok(Arc::new(group))
    }
}

/// Gives each `open` its permission, now or after [`TAIL`], until the group is dropped.
fn allow_some_late(group: &Weak<Fanotify>) {
    const TICK: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
    let mut held = Vec::new();
    while let Some(group) = group.upgrade() {
        let _ = poll(&mut [PollFd::new(&*group, PollFlags::IN)], Some(&TICK));
        let (events, now) = (group.read_events().unwrap_or_default(), Instant::now());
        held.extend(events.into_iter().map(|event| (now + TAIL * u32::from(fastrand::u8(..50) == 0), event)));
        for (_, event) in held.extract_if(.., |(due, _)| *due <= now) {
            // It fails only if the node has been killed meanwhile.
            let _ = event.fd().map(|fd| group.write_response(FanotifyResponse::new(fd, Response::FAN_ALLOW)));
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        for (view, _) in &self.roots[1..] {
            while mount::unmount(view, UnmountFlags::DETACH).is_ok() {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_hits_whom_it_should_and_loses_nothing() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("store")).unwrap();
        let mut store = Store::new(dir.path(), 2).unwrap();
        let mut names = 0..;
        let mut who_can_write = || {
            [None, Some(0), Some(1)].map(|mount| {
                let name = names.next().unwrap().to_string();
                fs::write(Store::path(dir.path(), mount).join(name), [1; 8192]).is_ok()
            })
        };
        for (mount, outage, expected) in [
            (Some(0), Outage::Away, [true, false, true]),
            (None, Outage::Away, [false; 3]),
            (None, Outage::Full, [false; 3]),
        ] {
            store.fail(mount, outage).unwrap();
            assert_eq!(who_can_write(), expected, "{outage:?}");
            store.mend(mount).unwrap();
            assert_eq!(who_can_write(), [true; 3]);
        }
        assert!(Store::path(dir.path(), Some(0)).join("0").exists());
    }

    #[test]
    fn a_key_that_is_written_twice_is_noticed_even_if_it_was_deleted_between() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("store")).unwrap();
        let store = Store::new(dir.path(), 1).unwrap();
        let write = |mount, key: &str| {
            let path = Store::path(dir.path(), mount).join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path.with_extension("half"), "bytes").unwrap();
            fs::rename(path.with_extension("half"), &path).and_then(|()| fs::remove_file(path)).unwrap();
            store.keys.check().map(drop).map_err(|error| error.to_string())
        };
        assert_eq!(["0/1-1", "0/1-2", "1/1-1"].map(|key| write(None, key)), [Ok(()), Ok(()), Ok(())]);
        assert_eq!(write(Some(0), "0/1-2"), Err("keys in the store were written twice: [\"1-2\"]".into()));
    }

    #[test]
    fn a_long_tail_holds_up_some_calls_and_fails_none() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("store")).unwrap();
        let mut store = Store::new(dir.path(), 1).unwrap();
        store.fail(None, Outage::LongTail).unwrap();
        let is_late = |_| {
            let began = Instant::now();
            fs::write(Store::path(dir.path(), Some(0)).join("pack"), "bytes").unwrap();
            began.elapsed() >= TAIL
        };
        assert!((0..2000).any(is_late));
    }
}
