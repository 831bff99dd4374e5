//! The mount's side. It trusts only the socket's credentials and the descriptors, and checks what the kernel would of those.

use std::cell::Cell;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_client::{Credentials, Limits};
use deputy_filesystem::{Bulk, Cloned, Commander, Errno, Item, NamedAccount, Removal};
use deputy_kernel_cache::{Dentry, NodeId, Tid};
use deputy_packs::Packs;
use deputy_proto::{Ino, MAX_NESTED_QUOTAS, Name, Place};
use futures_executor::block_on;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::mount::MountFlags;
use rustix::process::{Pid, geteuid};

use super::versions::Alteration;
use super::{Ids, News, Order, Purpose, QuotaReport, frames};
use crate::control;
use crate::control::identity::Identity;
use crate::kernel::{DeviceNumber, MountEntry, MountTable, Peer};
use crate::loss::ledger::Ledger;
use crate::shell::{Linux, Mount, before_command, save_for_command};
use crate::task::Task;
use crate::visits::Visits;
use crate::visits::notes::Stake;

/// A command that has been killed is noticed when it is next sent news.
const NEWS_INTERVAL: Duration = Duration::from_millis(50);
/// For how long at most `deputy warm` waits for the disk.
const TIME_TO_FLUSH: Duration = Duration::from_secs(60);
/// A cache whose directories have been changed in place must be left alone for this long before a copy of it counts as whole.
const TIME_TO_SETTLE: Duration = Duration::from_secs(2);
const UNSEEN: &str = "the mount cannot see the command's process";

/// The mount that takes an order.
#[derive(Clone, Copy)]
pub(crate) struct Site {
    pub(crate) mount: &'static Mount,
    pub(crate) ledger: &'static Ledger,
    pub(crate) visits: &'static Visits,
    pub(crate) device: DeviceNumber,
    pub(crate) cluster: &'static Identity,
}

/// What a descriptor shows its caller.
pub(crate) struct Shown {
    pub(crate) ino: Ino,
    pub(crate) mount: MountEntry,
    /// From the root of the file system, as the kernel last knew it.
    pub(crate) path: Option<PathBuf>,
}

impl Shown {
    pub(crate) fn by(descriptor: OwnedFd, table: &MountTable, caller: Pid) -> Result<Shown> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let stat = statx(&descriptor, "", how, StatxFlags::INO | StatxFlags::MNT_ID)?;
        let mount =
            table.get(stat.stx_mnt_id).context("the path's mount is not in the caller's namespace")?.clone();
        ensure!(!mount.is_idmapped, "this does not work through an idmapped mount");
        let path = path_for(caller, &descriptor).and_then(|it| from_root(&mount, &it));
        Ok(Shown { ino: Ino(stat.stx_ino), mount, path })
    }
}

/// As the caller's table of mounts would have it.
fn path_for(caller: Pid, descriptor: &OwnedFd) -> Option<PathBuf> {
    let path = fs::read_link(format!("/proc/self/fd/{}", descriptor.as_raw_fd())).ok()?;
    let root = fs::read_link(format!("/proc/{caller}/root")).unwrap_or_default();
    Some(Path::new("/").join(path.strip_prefix(root).ok()?))
}

/// Where `path`, which leads into `mount`, is in the file system.
fn from_root(mount: &MountEntry, path: &Path) -> Option<PathBuf> {
    Some(mount.root.join(path.strip_prefix(&mount.mountpoint).ok()?))
}

/// Where in the file system something is mounted on a mount that `counts`. A job's public mount shows what lies beneath it.
pub(crate) fn mountpoints(
    table: &MountTable,
    counts: impl Fn(&MountEntry) -> bool,
) -> impl Iterator<Item = PathBuf> {
    table.iter().filter(|it| !table.is_public(it)).filter_map(move |it| {
        from_root(table.get(it.parent).filter(|parent| parent.id != it.id && counts(parent))?, &it.mountpoint)
    })
}

impl Site {
    /// `user` takes the place of the caller, who must be root.
    pub(crate) fn obey(
        self,
        order: Order,
        user: Option<Ids>,
        descriptors: Vec<OwnedFd>,
        stream: &UnixStream,
    ) -> Result<()> {
        stream.set_read_timeout(None)?;
        stream.set_write_timeout(None)?;
        let out = Mutex::new(stream);
        let tell = |news: News| {
            let line = serde_json::to_string(&news).expect("it has no map") + "\n";
            out.lock().write_all(line.as_bytes()).is_ok()
        };
        let outcome = self.work(order, user, descriptors, stream, &tell);
        tell(outcome.map_or_else(|error| News::Refused(format!("{error:#}")), |()| News::Done));
        Ok(())
    }

    fn work(
        self,
        order: Order,
        user: Option<Ids>,
        descriptors: Vec<OwnedFd>,
        stream: &UnixStream,
        tell: &(impl Fn(News) -> bool + Sync),
    ) -> Result<()> {
        let peer = Peer::of(stream)?;
        let pid = peer.pid.context(UNSEEN)?;
        let mut who = identify(peer, pid, if let Order::Unpack { umask } = order { umask } else { 0 })?;
        if let Some(Ids { uid, gid, groups }) = user {
            ensure!(peer.uid.is_root(), "only root may act for another user");
            let credentials =
                Credentials { groups: Some(groups), protects_links: true, ..Credentials::default() };
            (who.uid, who.gid, who.credentials) = (uid, gid, Arc::new(credentials));
        }
        let (process, table) = (who.process, MountTable::of(pid)?);
        let shown =
            descriptors.into_iter().map(|it| Shown::by(it, &table, pid)).collect::<Result<Vec<_>>>()?;
        let dir = shown
            .first()
            .filter(|it| it.mount.device == self.device)
            .context("the directory is not on this mount")?;
        let only_lists = matches!(order, Order::Quota { limits, .. } if limits.get().is_none())
            || matches!(order, Order::Warm | Order::Locate);
        ensure!(
            only_lists || !dir.mount.flags.contains(MountFlags::RDONLY),
            "the file system is mounted read-only"
        );
        ensure!(
            shown.iter().all(|it| self.shares_cluster_with(it.mount.device)),
            "the original is not on a mount of the same cluster"
        );
        let visit = (!only_lists).then(|| self.visits.look((process.0, Some(Stake::Changes))));
        let change = visit.map(|it| self.visits.begin_change(it));
        who.is_synchronous = change.as_ref().is_some_and(|it| it.is_err() || self.ledger.is_replaced());
        let writer = visit.and_then(|it| it.writer).map(Into::into);
        who.writer = writer;

        let report = |path: &[u8], errno: Errno| {
            _ = tell(News::Failed { path: path.to_vec(), errno: errno.raw_os_error() })
        };
        let bulk = self.mount.bulk(who, &report);
        let walked = match order {
            Order::Clone { .. } => shown.get(1).context("the original is missing")?,
            _ => dir,
        };
        // A removal would also detach what is mounted there by way of another bind mount, and a seal would freeze it.
        let removes = matches!(order, Order::Remove { .. } | Order::Seal);
        let walks = !matches!(order, Order::Quota { .. } | Order::Locate);
        for path in
            mountpoints(&table, |it| walks && it.id == walked.mount.id || removes && it.device == self.device)
        {
            let is_found =
                block_on(bulk.cover(path.as_os_str().as_bytes(), walked.mount.device == self.device))?;
            ensure!(
                is_found || walked.path.as_ref().is_some_and(|top| !path.starts_with(top)),
                "cannot find {}, on which something is mounted",
                path.display()
            );
        }
        let place = |name: &[u8]| {
            Name::new(name)
                .filter(Name::is_entry)
                .map(|name| Place { dir: dir.ino, name })
                .context("no file can have that name")
        };
        ensure!(tell(News::Working(0)), "the command has gone");
        thread::scope(|scope| {
            let (bulk, (_working, end)) = (&bulk, mpsc::channel::<()>());
            thread::Builder::new().name("progress".into()).spawn_scoped(scope, move || {
                while end.recv_timeout(NEWS_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                    if !tell(News::Working(bulk.entries())) {
                        bulk.stop();
                    }
                }
            })?;
            // The mount may have lost its place only since the command began.
            let save_if_replaced = || match !only_lists && self.ledger.is_replaced() {
                true => block_on(save_for_command(self.mount, process)).context("its work is not saved"),
                false => Ok(()),
            };
            match order {
                Order::Remove { name, force, opens_dirs } => {
                    ensure!(!force || peer.uid.is_root(), "only root may end a claim");
                    let Place { dir, name: entry } = place(&name)?;
                    let forced = force.then(|| Dentry { parent: NodeId::of(dir), name: entry });
                    block_on(before_command(self.mount, process, writer, forced.as_ref()))?;
                    block_on(bulk.remove(place(&name)?, Removal { ends_claims: force, opens_dirs }))
                }
                Order::Clone { name, purpose } => {
                    block_on(self.mount.host().write_stores_back(process))?;
                    if walked.mount.device != self.device {
                        have_saved(bulk, walked)?;
                    }
                    let quota = match purpose {
                        Purpose::Successor(old) => {
                            ensure!(peer.uid.is_root(), "only root may give a clone a quota");
                            old.map(|it| block_on(bulk.quota_of(Ino(it)))).transpose()?.flatten()
                        }
                        _ => None,
                    };
                    let cloned = block_on(bulk.clone_tree(walked.ino, place(&name)?, quota));
                    if matches!(purpose, Purpose::Successor(_)) && !bulk.is_stopped() {
                        block_on(bulk.mark_as_version(&cloned))?;
                    }
                    if purpose == Purpose::Cache
                        // If the command has stopped, it has said so already.
                        && !bulk.is_stopped()
                        && let Some(alteration) = alteration(bulk, walked.ino, &cloned)?
                    {
                        tell(News::Altered(alteration));
                    }
                    if let Purpose::Undoable | Purpose::Cache = purpose {
                        save_if_replaced()?;
                        if tell(News::Done) && { stream }.read_exact(&mut [0]).is_ok() {
                            block_on(bulk.undo(&cloned));
                        }
                    }
                }
                Order::Locate => _ = tell(News::Path(locate(bulk, dir)?)),
                Order::Seal => {
                    ensure!(
                        dir.ino != Ino::ROOT,
                        "it is the root of the file system, which could never be removed"
                    );
                    ensure!(bulk.require_none_covered_in(dir.ino).is_ok(), "something is mounted in it");
                    if let Some(hindrance) = block_on(bulk.seal(dir.ino, RandomState::new().hash_one(())))? {
                        bail!(hindrance);
                    }
                }
                Order::Warm => warm(bulk, dir.ino, &self.mount.host().driver.packs()),
                Order::Unpack { .. } => {
                    block_on(before_command(self.mount, process, writer, None))?;
                    unpack(bulk, dir.ino, stream, pid)?;
                }
                Order::Quota { limits, lists_all } => {
                    let is_owner = peer.uid.is_root() || peer.uid == geteuid();
                    let dir = if lists_all && is_owner { Ino::ROOT } else { dir.ino };
                    tell(News::Quotas(quota(bulk, dir, limits.get(), is_owner)?));
                }
            }
            save_if_replaced()
        })
    }

    fn shares_cluster_with(self, device: DeviceNumber) -> bool {
        device == self.device
            || Identity::of_mount(device, control::PATIENCE).is_ok_and(|it| it.is(self.cluster))
    }
}

fn is_at_its_path(bulk: &Bulk<'_, Linux>, shown: &Shown) -> Result<bool> {
    let Some(path) = &shown.path else { return Ok(false) };
    Ok(block_on(bulk.resolve(path.as_os_str().as_bytes()))? == Some(shown.ino))
}

fn locate(bulk: &Bulk<'_, Linux>, dir: &Shown) -> Result<OsString> {
    if is_at_its_path(bulk, dir)? {
        return Ok(dir.path.clone().unwrap_or_default().into());
    }
    let names = block_on(bulk.saved_path(dir.ino))?;
    let path =
        PathBuf::from_iter(["/".as_ref()].into_iter().chain(names.iter().map(|it| OsStr::from_bytes(it))));
    let found = block_on(bulk.resolve(path.as_os_str().as_bytes()))?;
    ensure!(found == Some(dir.ino), "what it shows has been removed, or is being moved");
    Ok(path.into())
}

/// No shard knows an `original` on another mount before its name is saved. A look at its path does that, unless it has been moved.
fn have_saved(bulk: &Bulk<'_, Linux>, original: &Shown) -> Result<()> {
    if !is_at_its_path(bulk, original)? && !block_on(bulk.exists(original.ino))? {
        control::have_saved(original.mount.device).context("the original is not saved")?;
    }
    Ok(())
}

/// A removal empties a tree under its name, and may be between two steps for all of a short clone.
fn alteration(bulk: &Bulk<'_, Linux>, original: Ino, cloned: &Cloned) -> Result<Option<Alteration>> {
    let mut found = block_on(bulk.inspect_original(cloned))?;
    if !found.has_shrunk && block_on(bulk.lacks_entries(original, cloned))? {
        return Ok(Some(Alteration::Incomplete));
    }
    let age = found.changed_at.map(|at| deputy_driver::now().wall.0.saturating_sub(at.0).max(0));
    let pause = age.and_then(|age| TIME_TO_SETTLE.checked_sub(Duration::from_nanos(age.unsigned_abs())));
    if let Some(pause) = pause.filter(|_| !found.has_shrunk) {
        thread::sleep(pause);
        found = block_on(bulk.inspect_original(cloned))?;
    }
    Ok(if found.has_shrunk { Some(Alteration::Shrunk) } else { pause.map(|_| Alteration::Changed) })
}

fn identify(Peer { uid, gid, .. }: Peer, pid: Pid, umask: u16) -> Result<Commander> {
    let (uid, gid, process) = (uid.as_raw(), gid.as_raw(), Tid(pid.as_raw_pid().cast_unsigned()));
    let mut credentials = Task::from(process).credentials(uid);
    ensure!(credentials.groups.is_some(), UNSEEN);
    // It may have run a program with capabilities of its own since it connected.
    if uid != 0 && credentials.is_of_machine() {
        credentials.capabilities = 0;
    }
    Ok(Commander {
        uid,
        gid,
        umask: umask & 0o777,
        credentials: Arc::new(credentials),
        process,
        is_synchronous: false,
        writer: None,
    })
}

/// Others than the mount's owner see only the quotas that limit `dir`, since the rest may lie where they can't look.
fn quota(
    bulk: &Bulk<'_, Linux>,
    dir: Ino,
    limits: Option<Limits>,
    is_owner: bool,
) -> Result<Vec<QuotaReport>> {
    if let Some(limits) = limits {
        ensure!(is_owner, "only root or the mount's owner may set a quota");
        match block_on(bulk.set_quota(dir, limits)) {
            Err(Errno::NOTEMPTY) => {
                bail!("it is not empty, and only an empty directory can be given a quota")
            }
            Err(Errno::BUSY) => bail!("a job has claimed it"),
            Err(Errno::MLINK) => bail!("it is within {MAX_NESTED_QUOTAS} quotas already"),
            outcome => outcome?,
        }
    }
    let report = |NamedAccount { path, account }| {
        let (quota, used) = (account.quota.unwrap_or_default(), account.used);
        let [files, bytes] = [used.files, used.bytes].map(|it| it.try_into().unwrap_or(u64::MAX));
        let path =
            format!("/{}", Vec::from_iter(path.iter().map(|it| String::from_utf8_lossy(it))).join("/"));
        QuotaReport { path, files, files_limit: quota.files, bytes, bytes_limit: quota.bytes }
    };
    Ok(block_on(bulk.quotas(dir, is_owner && limits.is_none()))?.into_iter().map(report).collect())
}

/// The cache drops what it can't write in time.
fn warm(bulk: &Bulk<'_, Linux>, dir: Ino, packs: &Packs) {
    let unwritten = Cell::new(0);
    let on_read = |bytes| {
        unwritten.update(|sum| sum + bytes);
        if packs.disk_queue_bytes().is_some_and(|room| unwritten.get() >= room as u64 / 4) {
            unwritten.set(0);
            packs.flush_disk_cache(TIME_TO_FLUSH);
        }
    };
    packs.fall_back_on_disk_cache();
    block_on(bulk.warm(dir, &on_read));
    packs.flush_disk_cache(TIME_TO_FLUSH);
}

fn unpack(bulk: &Bulk<'_, Linux>, dir: Ino, stream: &UnixStream, caller: Pid) -> Result<()> {
    let (users, groups, mut outcome) = (id_map(caller, "uid_map")?, id_map(caller, "gid_map")?, Ok(()));
    let frames = std::iter::from_fn(|| frames::receive(stream).map_err(|error| outcome = Err(error)).ok()?);
    let items = frames.flatten().map(|mut item| {
        if let Item::Member(member) = &mut item {
            (member.uid, member.gid) = (users(member.uid), groups(member.gid));
        }
        item
    });
    block_on(bulk.unpack(dir, items));
    outcome
}

/// From the ids of the caller's user namespace to the machine's. One that it lacks becomes one that nobody has.
fn id_map(caller: Pid, name: &str) -> Result<impl Fn(u32) -> u32> {
    let text = fs::read_to_string(format!("/proc/{caller}/{name}"))?;
    let numbers = text.split_whitespace().map(str::parse).collect::<Result<Vec<u32>, _>>()?;
    Ok(move |id: u32| {
        let within = |&[inner, outer, count]: &[u32; 3]| {
            id.checked_sub(inner).filter(|&it| it < count).map(|it| outer + it)
        };
        numbers.as_chunks().0.iter().find_map(within).unwrap_or(u32::MAX)
    })
}
