//! Whole trees in one step: `deputy remove`, `unpack`, `clone`, `seal` and `warm`.
//!
//! Each is a loop over ordinary calls on the client core, which checks the caller's permissions and answers recalls between any
//! two. All go by inode from a directory that the caller has opened, so no symbolic link leads out of it. Each change has the [`Route`] from
//! there, so it is made only where the caller could go by name at that moment. The kernel sees none of it.

mod clone;
mod quotas;
mod remove;
mod seal;
mod telling;
mod unpack;
mod versions;
mod walk;
mod warm;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use deputy_client::{
    Call, CallId, Caller, Capability, Created, Credentials, FsError, Handle, Imprint, LookupResult, NewInode,
    Operation, Route, Standing, Stat, Victim, op,
};
use deputy_kernel_cache::{Dentry, NodeId, Tid};
use deputy_proto::{Ino, Kind, Name, OpenMode, Place, Target};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

pub use self::clone::{Cloned, Inspection};
pub use self::quotas::NamedAccount;
pub use self::remove::Removal;
pub use self::unpack::{Item, Member, MemberKind};
use super::Filesystem;
use crate::errno::{Errno, Result, errno};
use crate::host::Host;

/// For whom a command works.
pub struct Commander {
    pub uid: u32,
    pub gid: u32,
    pub umask: u16,
    pub credentials: Arc<Credentials>,
    pub process: Tid,
    /// Each change is saved before the next is made.
    pub is_synchronous: bool,
    pub writer: Option<deputy_client::WriterId>,
}

/// Is given what has gone wrong, and the path to there from the top of the command's tree.
type Report<'a> = &'a (dyn Fn(&[u8], Errno) + Sync);

/// One command, at one place in its tree. It goes on after a failure, unless the mount can make no more changes.
pub struct Bulk<'a, H> {
    fs: &'a Filesystem<H>,
    who: Arc<Commander>,
    report: Report<'a>,
    /// In a claim, changes take turns. One may block the thread for a directory's lock, whose holder may wait for another.
    turn: Arc<futures_util::lock::Mutex<()>>,
    progress: Arc<Progress>,
    /// How it has come here from the top.
    route: Route,
    only_unlinks: Option<Imprint>,
}

#[derive(Default)]
struct Progress {
    /// What the caller has something mounted on, and so can neither see nor change.
    covered: Mutex<FxHashSet<Ino>>,
    above_covered: Mutex<FxHashSet<Ino>>,
    waiting: Mutex<FxHashSet<CallId>>,
    /// Every later call fails with this.
    stop: OnceLock<Errno>,
    is_stop_reported: AtomicBool,
    entries: AtomicU64,
    /// How many lookups and listings are under way.
    looks: AtomicU64,
}

impl<H: Host> Filesystem<H> {
    pub fn bulk<'a>(&'a self, who: Commander, report: Report<'a>) -> Bulk<'a, H> {
        let (turn, progress, route) = Default::default();
        Bulk { fs: self, who: who.into(), report, turn, progress, route, only_unlinks: None }
    }
}

/// Closes its file when it is dropped.
struct OpenFile<'a, H: Host> {
    host: &'a H,
    handle: Handle,
    stat: Stat,
}

impl<H: Host> Drop for OpenFile<'_, H> {
    fn drop(&mut self) {
        self.host.close(self.handle);
    }
}

impl<'a, H: Host> Bulk<'a, H> {
    /// The same command, whose calls take that `route`.
    fn along(&self, route: Route) -> Bulk<'a, H> {
        let Bulk { fs, report, ref who, ref turn, ref progress, .. } = *self;
        let (who, turn, progress) = (Arc::clone(who), Arc::clone(turn), Arc::clone(progress));
        Bulk { fs, who, report, turn, progress, route, only_unlinks: None }
    }

    /// The same command, in the directory `dir` at `place`.
    fn down(&self, place: &Place, dir: Ino) -> Bulk<'a, H> {
        self.along(self.route.down(place.clone(), dir))
    }

    /// Notes a mount point, by the `path` from the root that the table of mounts has. Returns false if it can't be found.
    ///
    /// That path is what a kernel last knew. If it is that `of_own_kernel`, its directories are found whoever has moved them since.
    pub async fn cover(&self, path: &[u8], of_own_kernel: bool) -> Result<bool> {
        let mut node = (of_own_kernel && !self.fs.is_claimed()).then_some(NodeId::of(Ino::ROOT));
        let mut ino = Ino::ROOT;
        for name in unpack::names_of(path)? {
            self.progress.above_covered.lock().insert(ino);
            node =
                node.and_then(|parent| self.fs.cache.lock().dir_at(&Dentry { parent, name: name.clone() }));
            let known = node.map(|node| self.fs.cache.lock().ino(node));
            let Some(next) = (if known.is_some() { known } else { self.child(ino, name).await? }) else {
                return Ok(false);
            };
            ino = next;
        }
        self.progress.covered.lock().insert(ino);
        Ok(true)
    }

    /// Follows `path` from the root, whatever the caller may search. So other mounts save the names on the way.
    pub async fn resolve(&self, path: &[u8]) -> Result<Option<Ino>> {
        let mut ino = Ino::ROOT;
        for name in unpack::names_of(path)? {
            let Some(next) = self.child(ino, name).await? else { return Ok(None) };
            ino = next;
        }
        Ok(Some(ino))
    }

    /// Whether a shard or this mount knows `ino`.
    pub async fn exists(&self, ino: Ino) -> Result<bool> {
        match self.call(op::GetAttr { ino }).await {
            Err(Errno::STALE) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    async fn child(&self, dir: Ino, name: Name) -> Result<Option<Ino>> {
        match self.call_as(Caller::default(), op::Lookup { place: Place { dir, name } }).await {
            Ok(LookupResult::Found(found)) => Ok(Some(found.stat.ino)),
            Ok(LookupResult::Absent) | Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE) => Ok(None),
            Err(errno) => Err(errno),
        }
    }

    /// How many it has dealt with so far.
    pub fn entries(&self) -> u64 {
        self.progress.entries.load(Ordering::Relaxed)
    }

    /// It makes no further change.
    pub fn stop(&self) {
        self.stop_with(Errno::CANCELED);
        let waiting = self.progress.waiting.lock().clone();
        waiting.into_iter().for_each(|id| self.fs.host.interrupt(id));
    }

    /// Returns what it was first stopped with.
    fn stop_with(&self, errno: Errno) -> Errno {
        *self.progress.stop.get_or_init(|| errno)
    }

    pub fn is_stopped(&self) -> bool {
        self.progress.stop.get().is_some()
    }

    /// Each command ends with this. So one that has stopped has reported a failure, whatever became of the call that met it.
    fn report_stop(&self) {
        self.progress.stop.get().into_iter().for_each(|&errno| self.report_failure(errno, Vec::new));
    }

    /// Counts an entry, and reports its failure.
    fn conclude<T>(&self, outcome: Result<T>, path: impl FnOnce() -> Vec<u8>) -> Option<T> {
        self.progress.entries.fetch_add(1, Ordering::Relaxed);
        outcome.map_err(|errno| self.report_failure(errno, path)).ok()
    }

    /// What has stopped the command is reported once.
    fn report_failure(&self, errno: Errno, path: impl FnOnce() -> Vec<u8>) {
        let Progress { stop, is_stop_reported, .. } = &*self.progress;
        if stop.get() != Some(&errno) || !is_stop_reported.swap(true, Ordering::Relaxed) {
            (self.report)(&path(), errno);
        }
    }

    fn caller(&self) -> Caller {
        let Commander { uid, gid, umask, ref credentials, .. } = *self.who;
        let standing = Standing::Known(Arc::clone(credentials));
        let (route, only_unlinks) = (self.route.clone(), self.only_unlinks.map(Box::new));
        Caller { uid, gid, umask, reads: true, standing, route, only_unlinks, ..Caller::default() }
    }

    /// A user namespace of the caller's own does not help.
    fn has_on_machine(&self, capability: Capability) -> bool {
        self.who.credentials.has(capability) && self.who.credentials.is_of_machine()
    }

    fn can_give_away(&self) -> bool {
        [Capability::Chown, Capability::Fowner].into_iter().all(|it| self.who.credentials.has(it))
    }

    fn is_mapped(&self, uid: u32, gid: u32) -> bool {
        let Credentials { uids, gids, .. } = &*self.who.credentials;
        uids.iter().any(|ids| ids.contains(&uid)) && gids.iter().any(|ids| ids.contains(&gid))
    }

    fn require_uncovered(&self, ino: Ino) -> Result<()> {
        if self.progress.covered.lock().contains(&ino) { Err(Errno::XDEV) } else { Ok(()) }
    }

    /// For what acts on all of a tree at once, or leaves it to the cluster, which knows of no mounts.
    pub fn require_none_covered_in(&self, dir: Ino) -> Result<()> {
        if self.progress.above_covered.lock().contains(&dir) { Err(Errno::XDEV) } else { Ok(()) }
    }

    async fn call<O: Operation>(&self, operation: O) -> Result<O::Output> {
        let (call, mut caller) = (operation.into(), self.caller());
        if matches!(call, Call::Make { inode: NewInode::Symlink(_), .. }) {
            caller.umask = 0;
        }
        self.call_as(caller, call).await.map(O::output)
    }

    async fn call_as<O: Operation>(&self, caller: Caller, operation: O) -> Result<O::Output> {
        let caller = Caller { synchronous: self.who.is_synchronous, writer: self.who.writer, ..caller };
        if let Some(&errno) = self.progress.stop.get() {
            return Err(errno);
        }
        // The kernel's requests have the even numbers, the control socket has 1, and a job's claim 3 and 5.
        let id = CallId(7 + 2 * self.fs.bulk_calls.fetch_add(1, Ordering::Relaxed));
        let (origin, call) =
            (self.fs.origin(id, [caller.uid, caller.gid], self.who.process), operation.into());
        let end = |errno| self.stop_with(errno);
        self.fs.admit(origin, &call).map_err(end)?;
        self.progress.waiting.lock().insert(id);
        let looks = u64::from(matches!(call, Call::Lookup { .. } | Call::List { .. }));
        self.progress.looks.fetch_add(looks, Ordering::Relaxed);
        let outcome = self.fs.host.call(id, caller, call).await;
        self.progress.looks.fetch_sub(looks, Ordering::Relaxed);
        self.progress.waiting.lock().remove(&id);
        self.fs.calls.lock().remove(&id);
        outcome.map(O::output).map_err(|error| match error {
            FsError::Interrupted => end(Errno::NOTCONN),
            FsError::Lost | FsError::NoSpace | FsError::OverQuota => end(errno(error, false)),
            error => errno(error, false),
        })
    }

    async fn stat_at(&self, place: &Place) -> Result<Option<Stat>> {
        Ok(match self.call(op::Lookup { place: place.clone() }).await? {
            LookupResult::Found(found) => Some(found.stat),
            LookupResult::Absent => None,
        })
    }

    async fn look_up(&self, place: &Place) -> Result<Option<Target>> {
        Ok(self.stat_at(place).await?.map(|stat| Target { ino: stat.ino, kind: stat.attr.kind }))
    }

    async fn make(&self, place: &Place, perm: u16, inode: NewInode) -> Result<Stat> {
        let is_device = matches!(inode, NewInode::Special { kind: Kind::CharDevice | Kind::BlockDevice, .. });
        if is_device && !self.has_on_machine(Capability::Mknod) {
            return Err(Errno::PERM);
        }
        Ok(self.change(Some(place), None, op::Make { place: place.clone(), perm, inode }).await?.stat)
    }

    async fn create(&self, place: &Place, perm: u16) -> Result<OpenFile<'a, H>> {
        let create = op::Create {
            place: place.clone(),
            perm,
            exclusive: true,
            truncate: false,
            mode: OpenMode::WRITE,
        };
        let Created { found, handle, .. } = self.change(Some(place), None, create).await?;
        Ok(OpenFile { host: &self.fs.host, handle, stat: found.stat })
    }

    async fn link(&self, ino: Ino, place: &Place) -> Result<()> {
        self.change(Some(place), Some(ino), op::Link { ino, place: place.clone() }).await.map(drop)
    }

    /// A directory must be empty.
    async fn unname(&self, place: &Place, target: Target) -> Result<()> {
        self.require_uncovered(target.ino)?;
        let call: Call = match target.kind {
            Kind::Dir => op::Rmdir { place: place.clone(), victim: Victim::Only(target.ino) }.into(),
            _ => op::Unlink { place: place.clone() }.into(),
        };
        let ino = op::Unlink::output(self.change(Some(place), Some(target.ino), call).await?).ino;
        self.announce_removal(place, ino).await;
        Ok(())
    }
}
