//! Whole trees in one step: `deputy remove`, `unpack`, `clone`, `seal` and `warm`.
//!
//! Each is a loop over ordinary calls on the client core, which checks the caller's permissions and answers recalls between any
//! two. All go by inode from a directory that the caller has opened, so no symbolic link leads out of it. The kernel sees none of it.

mod clone;
mod quotas;
mod remove;
mod seal;
mod telling;
mod unpack;
mod walk;
mod warm;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use deputy_client::{
    Call, CallId, Caller, Capability, Created, Credentials, FsError, Handle, LookupResult, NewInode,
    Operation, Standing, Stat, Victim, op,
};
use deputy_kernel_cache::Tid;
use deputy_proto::{Ino, Kind, OpenMode, Place, Target};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

pub use self::quotas::NamedAccount;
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
}

/// Is given what has gone wrong, and the path to there from the top of the command's tree.
type Report<'a> = &'a (dyn Fn(&[u8], Errno) + Sync);

/// One command. It goes on after a failure, unless the mount can make no more changes.
pub struct Bulk<'a, H> {
    fs: &'a Filesystem<H>,
    who: Commander,
    report: Report<'a>,
    /// What the caller has something mounted on, and so can neither see nor change.
    covered: FxHashSet<Ino>,
    waiting: Mutex<FxHashSet<CallId>>,
    /// In a claim, changes take turns. One may block the thread for a directory's lock, whose holder may wait for another.
    turn: futures_util::lock::Mutex<()>,
    is_stopped: AtomicBool,
    entries: AtomicU64,
    /// How many lookups and listings are under way.
    looks: AtomicU64,
}

impl<H: Host> Filesystem<H> {
    pub fn bulk<'a>(&'a self, who: Commander, report: Report<'a>) -> Bulk<'a, H> {
        let (covered, waiting, turn, is_stopped, entries, looks) = Default::default();
        Bulk { fs: self, who, report, covered, waiting, turn, is_stopped, entries, looks }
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

impl<H: Host> Bulk<'_, H> {
    /// Notes a mount point, by its `path` from the root.
    pub async fn cover(&mut self, path: &[u8]) -> Result<()> {
        let ino = self.resolve(path).await?;
        self.covered.insert(ino);
        Ok(())
    }

    /// Follows `path` from the root, whatever the caller may search. So other mounts save the names on the way.
    pub async fn resolve(&self, path: &[u8]) -> Result<Ino> {
        let mut ino = Ino::ROOT;
        for name in unpack::names_of(path)? {
            match self.call_as(Caller::default(), op::Lookup { place: Place { dir: ino, name } }).await? {
                LookupResult::Found(found) => ino = found.stat.ino,
                LookupResult::Absent => return Err(Errno::STALE),
            }
        }
        Ok(ino)
    }

    /// How many it has dealt with so far.
    pub fn entries(&self) -> u64 {
        self.entries.load(Ordering::Relaxed)
    }

    /// It makes no further change.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
        let waiting = self.waiting.lock().clone();
        waiting.into_iter().for_each(|id| self.fs.host.interrupt(id));
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::SeqCst)
    }

    /// Counts an entry, and reports its failure.
    fn conclude<T>(&self, outcome: Result<T>, path: impl FnOnce() -> Vec<u8>) -> Option<T> {
        self.entries.fetch_add(1, Ordering::Relaxed);
        if let Err(errno) = outcome
            && errno != Errno::CANCELED
        {
            (self.report)(&path(), errno);
        }
        outcome.ok()
    }

    fn caller(&self) -> Caller {
        let Commander { uid, gid, umask, ref credentials, .. } = self.who;
        let standing = Standing::Known(Arc::clone(credentials));
        Caller { uid, gid, umask, reads: true, standing, ..Caller::default() }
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
        if self.covered.contains(&ino) { Err(Errno::XDEV) } else { Ok(()) }
    }

    async fn call<O: Operation>(&self, operation: O) -> Result<O::Output> {
        let (call, mut caller) = (operation.into(), self.caller());
        if matches!(call, Call::Make { inode: NewInode::Symlink(_), .. }) {
            caller.umask = 0;
        }
        self.call_as(caller, call).await.map(O::output)
    }

    async fn call_as<O: Operation>(&self, caller: Caller, operation: O) -> Result<O::Output> {
        let caller = Caller { synchronous: self.who.is_synchronous, ..caller };
        if self.is_stopped() {
            return Err(Errno::CANCELED);
        }
        // The kernel's requests have the even numbers, the control socket has 1, and a job's claim 3 and 5.
        let id = CallId(7 + 2 * self.fs.bulk_calls.fetch_add(1, Ordering::Relaxed));
        let (origin, call) =
            (self.fs.origin(id, [caller.uid, caller.gid], self.who.process), operation.into());
        let end = |errno| if self.is_stopped.swap(true, Ordering::SeqCst) { Errno::CANCELED } else { errno };
        self.fs.admit(origin, &call).map_err(end)?;
        self.waiting.lock().insert(id);
        let looks = u64::from(matches!(call, Call::Lookup { .. } | Call::List { .. }));
        self.looks.fetch_add(looks, Ordering::Relaxed);
        let outcome = self.fs.host.call(id, caller, call).await;
        self.looks.fetch_sub(looks, Ordering::Relaxed);
        self.waiting.lock().remove(&id);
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

    async fn create(&self, place: &Place, perm: u16) -> Result<OpenFile<'_, H>> {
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
            Kind::Dir => op::Rmdir { place: place.clone(), victim: Victim::Any }.into(),
            _ => op::Unlink { place: place.clone() }.into(),
        };
        let ino = op::Unlink::output(self.change(Some(place), Some(target.ino), call).await?).ino;
        self.announce_removal(place, ino).await;
        Ok(())
    }
}
