//! The mount's side. It trusts only the socket's credentials and the descriptors, and checks what the kernel would of those.

use std::cell::Cell;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use deputy_client::{Credentials, Limits};
use deputy_cluster::ClusterId;
use deputy_filesystem::{Bulk, Commander, Errno, Item, NamedAccount};
use deputy_kernel_cache::Tid;
use deputy_packs::Packs;
use deputy_proto::{Ino, MAX_NESTED_QUOTAS, Name, Place};
use futures_executor::block_on;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::mount::MountFlags;
use rustix::net::UCred;
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Pid, geteuid};

use super::{Ids, News, Order, QuotaReport, frames};
use crate::control::{self, Request};
use crate::kernel::{DeviceNumber, MountEntry, MountTable};
use crate::loss::ledger::Ledger;
use crate::shell::{Linux, Mount, Remover, before_removal_of_tree, save_for_command};
use crate::task::Task;
use crate::visits::Visits;
use crate::visits::notes::Stake;

/// A command that has been killed is noticed when it is next sent news.
const NEWS_INTERVAL: Duration = Duration::from_millis(50);
/// For how long at most `deputy warm` waits for the disk.
const TIME_TO_FLUSH: Duration = Duration::from_secs(60);

/// The mount that takes an order.
#[derive(Clone, Copy)]
pub(crate) struct Site {
    pub(crate) mount: &'static Mount,
    pub(crate) ledger: &'static Ledger,
    pub(crate) visits: &'static Visits,
    pub(crate) device: DeviceNumber,
    pub(crate) cluster: ClusterId,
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
        let peer = socket_peercred(stream)?;
        let mut who = identify(peer, if let Order::Unpack { umask } = order { umask } else { 0 })?;
        if let Some(Ids { uid, gid, groups }) = user {
            ensure!(peer.uid.is_root(), "only root may act for another user");
            let credentials =
                Credentials { groups: Some(groups), protects_links: true, ..Credentials::default() };
            (who.uid, who.gid, who.credentials) = (uid, gid, Arc::new(credentials));
        }
        let (process, table) = (who.process, MountTable::of(peer.pid)?);
        let shown =
            descriptors.into_iter().map(|it| Shown::by(it, &table, peer.pid)).collect::<Result<Vec<_>>>()?;
        let dir = shown
            .first()
            .filter(|it| it.mount.device == self.device)
            .context("the directory is not on this mount")?;
        let only_lists = matches!(order, Order::Quota { limits, .. } if limits.get().is_none())
            || matches!(order, Order::Warm);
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

        let report = |path: &[u8], errno: Errno| {
            _ = tell(News::Failed { path: path.to_vec(), errno: errno.raw_os_error() })
        };
        let mut bulk = self.mount.bulk(who, &report);
        let walked = match order {
            Order::Clone { .. } => shown.get(1).context("the original is missing")?,
            _ => dir,
        };
        // A removal would also detach what is mounted there by way of another bind mount.
        let removes = matches!(order, Order::Remove { .. });
        let walks = !matches!(order, Order::Quota { .. } | Order::Seal);
        for path in
            mountpoints(&table, |it| walks && it.id == walked.mount.id || removes && it.device == self.device)
        {
            let found = block_on(bulk.cover(path.as_os_str().as_bytes()));
            found
                .with_context(|| format!("cannot find {}, on which something is mounted", path.display()))?;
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
            match order {
                Order::Remove { name, force } => {
                    ensure!(!force || peer.uid.is_root(), "only root may end a claim");
                    // The job whose claim is to end may be dead or paused.
                    let writer = visit.and_then(|it| it.writer).filter(|_| !force);
                    let remover = Remover { thread: process, writer, writers: &self.visits.writers };
                    block_on(before_removal_of_tree(self.mount, remover))?;
                    block_on(bulk.remove(place(&name)?, force))
                }
                Order::Clone { name } => {
                    block_on(self.mount.host().write_stores_back(process))?;
                    // No shard knows the original before its name is saved. If it has another by now, that is saved too.
                    if let Some(path) = walked.path.as_ref().filter(|_| walked.mount.device != self.device) {
                        let _ = block_on(bulk.resolve(path.as_os_str().as_bytes()));
                    }
                    block_on(bulk.clone_tree(walked.ino, place(&name)?));
                }
                Order::Seal => {
                    ensure!(
                        dir.ino != Ino::ROOT,
                        "it is the root of the file system, which could never be removed"
                    );
                    if let Some(hindrance) = block_on(bulk.seal(dir.ino, RandomState::new().hash_one(())))? {
                        bail!(hindrance);
                    }
                }
                Order::Warm => warm(bulk, dir.ino, &self.mount.host().driver.packs()),
                Order::Unpack { .. } => unpack(bulk, dir.ino, stream, peer.pid)?,
                Order::Quota { limits, lists_all } => {
                    let is_owner = peer.uid.is_root() || peer.uid == geteuid();
                    let dir = if lists_all && is_owner { Ino::ROOT } else { dir.ino };
                    tell(News::Quotas(quota(bulk, dir, limits.get(), is_owner)?));
                }
            }
            // The mount may have lost its place only since the command began.
            if !only_lists && self.ledger.is_replaced() {
                block_on(save_for_command(self.mount, process)).context("its work is not saved")?;
            }
            Ok(())
        })
    }

    fn shares_cluster_with(self, device: DeviceNumber) -> bool {
        let is_ours = |terms: String| terms.starts_with(&format!("cluster={},", self.cluster));
        device == self.device || control::ask_device(device, &Request::ShowTerms).is_ok_and(is_ours)
    }
}

fn identify(UCred { pid, uid, gid }: UCred, umask: u16) -> Result<Commander> {
    let (uid, gid, process) = (uid.as_raw(), gid.as_raw(), Tid(pid.as_raw_pid().cast_unsigned()));
    let mut credentials = Task::from(process).credentials(uid);
    ensure!(credentials.groups.is_some(), "the mount cannot see the command's process");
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
