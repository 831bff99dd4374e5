//! What all requests share, and the way from each to the client core.

mod appends;
mod attributes;
mod bulk;
mod cached_reads;
mod claimed;
mod copies;
mod edges;
mod exchanges;
mod fifos;
mod files;
mod hold;
mod kernel_cache;
mod late_reads;
mod libraries;
mod listings;
mod locks;
mod look_ahead;
mod mapped;
mod names;
mod open_files;
mod openers;
mod pieces;
mod purge;
mod read_buffers;
mod recipients;
mod revalidations;
mod seals;
mod second_passes;
mod sizes;
mod streaks;
mod vectors;
mod write_backs;
mod xattrs;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use deputy_client::{
    Call, CallId, Caller, Credentials, Done, FsError, Operation, OtherSides, Position, Standing, WriterId,
};
use deputy_kernel_cache::{CallKind, Dentry, KernelCache, NodeId, Request, Tid};
use deputy_proto::{Ino, Place};
use futures_util::FutureExt;
use futures_util::future::{Either, select};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::attributes::{SetAttrRequest, StatFs};
pub use self::bulk::{Bulk, Cloned, Commander, Inspection, Item, Member, MemberKind, NamedAccount, Removal};
pub use self::cached_reads::Unsent;
use self::claimed::Claimed;
use self::fifos::Fifos;
pub use self::files::{Opening, WriteRequest};
use self::hold::Holds;
pub use self::listings::DirEntry;
use self::listings::Listings;
pub use self::locks::{LAST_BYTE, LockRequest};
use self::look_ahead::LookedAhead;
use self::open_files::OpenFiles;
use self::seals::Seals;
use self::second_passes::SecondPasses;
use self::sizes::Sizes;
use self::streaks::Streaks;
use self::write_backs::WriteBacks;
use crate::busy_mutex::BusyMutex;
use crate::errno::{Errno, Result, errno};
use crate::held_pages::HeldPages;
use crate::host::Host;
use crate::purges::Purges;

/// A caller outside the mount's PID namespace may be dying or not when it has a signal. It is let go once its sync or
/// `close` has waited this long, as only an outage makes it.
const PATIENCE_OF_UNSEEN: Duration = Duration::from_secs(30);
/// A dying caller waits this long to hear whether its change was made.
const PATIENCE_OF_DYING: Duration = Duration::from_millis(1250);

pub struct Filesystem<H> {
    host: H,
    cache: BusyMutex<KernelCache>,
    /// Each has a thread waiting in the kernel, which bounds their number.
    calls: BusyMutex<FxHashMap<CallId, Pending>>,
    /// How many calls the bulk commands have made.
    bulk_calls: AtomicU64,
    is_leaving: AtomicBool,
    has_refused_unseen: AtomicBool,
    claimed: Claimed,
    fifos: Fifos,
    holds: Holds,
    listings: Listings,
    looked_ahead: LookedAhead,
    files: OpenFiles,
    seals: Seals,
    second_passes: SecondPasses,
    sizes: Sizes,
    streaks: Streaks,
    write_backs: WriteBacks,
    /// Counts the reads for pages that have met the end of their files.
    short_fills: AtomicU64,
    held_pages: BusyMutex<HeldPages>,
    /// The files to which reads that have landed are being written.
    saving_reads: BusyMutex<FxHashSet<Ino>>,
    /// The files that the daemon is copying to. None of their pages is filled meanwhile.
    copy_targets: BusyMutex<FxHashSet<Ino>>,
    purges: BusyMutex<Purges>,
    /// By file, since all open files may be purged at once.
    purge_waiters: BusyMutex<FxHashMap<Ino, Arc<Holds>>>,
    /// The targets of the copies whose sources are being brought up to date.
    copies: BusyMutex<FxHashMap<CallId, Ino>>,
}

/// Where a request came from. All the calls that serve it share this.
#[derive(Clone, Copy)]
pub struct Origin {
    id: CallId,
    /// These eleven are the [`Caller`]'s.
    uid: u32,
    gid: u32,
    umask: u16,
    reads: bool,
    watches: bool,
    drops_privileges: bool,
    leaves_whiteout: bool,
    may_have_mounts: bool,
    synchronous: bool,
    writer: Option<WriterId>,
    other_sides: OtherSides,
    request: Request,
    /// The node that the request is about, if that may be a directory.
    node: Option<NodeId>,
    /// An earlier call has made its change. A program that is told of a failure may well make that again.
    has_taken_effect: bool,
    /// The client core is not to check what the caller may do.
    is_exempt: bool,
    /// The caller is still following a path, whatever the mount asks on the side.
    is_walking: bool,
}

impl Origin {
    /// For a request that makes an inode.
    pub fn with_umask(self, umask: u16) -> Origin {
        Origin { umask, ..self }
    }

    /// For a request that changes a file.
    pub fn dropping_privileges(self, drops_privileges: bool) -> Origin {
        Origin { drops_privileges, ..self }
    }

    /// For a rename.
    pub fn leaving_whiteout(self, leaves_whiteout: bool) -> Origin {
        Origin { leaves_whiteout, ..self }
    }

    /// For a change that may have to be saved before it is answered.
    pub fn saving(self, synchronous: bool) -> Origin {
        Origin { synchronous, ..self }
    }

    /// For a change.
    pub fn by(self, writer: Option<WriterId>) -> Origin {
        Origin { writer, ..self }
    }

    pub fn writer(self) -> Option<WriterId> {
        self.writer
    }

    /// For a request that may remove, replace or shorten something.
    pub fn beside(self, other_sides: OtherSides) -> Origin {
        Origin { other_sides, ..self }
    }

    fn caller(self, standing: Standing) -> Caller {
        let Origin {
            uid,
            gid,
            umask,
            reads,
            watches,
            drops_privileges,
            leaves_whiteout,
            may_have_mounts,
            synchronous,
            writer,
            other_sides,
            ..
        } = self;
        Caller {
            uid,
            gid,
            umask,
            reads,
            watches,
            drops_privileges,
            leaves_whiteout,
            may_have_mounts,
            synchronous,
            standing,
            writer,
            other_sides,
            ..Caller::default()
        }
    }

    fn about(self, node: NodeId) -> Origin {
        Origin { node: Some(node), ..self }
    }
}

/// A call that the client core has not answered.
#[derive(Clone, Copy)]
struct Pending {
    request: Request,
    /// Programs expect `EINTR` from a lock, but not from `stat` or `mkdir`, which the kernel would not restart.
    ends_at_any_signal: bool,
    has_taken_effect: bool,
}

impl<H: Host> Filesystem<H> {
    pub fn new(host: H) -> Filesystem<H> {
        let mut cache = KernelCache::default();
        if host.drops_names_at_once() {
            cache.guard_departures();
        }
        let cache = BusyMutex::new(cache);
        let (calls, is_leaving, has_refused_unseen, holds, listings) = Default::default();
        let (copy_targets, purges, purge_waiters, copies) = Default::default();
        Filesystem {
            host,
            cache,
            calls,
            bulk_calls: AtomicU64::new(0),
            is_leaving,
            has_refused_unseen,
            claimed: Claimed::default(),
            fifos: Fifos::default(),
            holds,
            listings,
            looked_ahead: LookedAhead::default(),
            files: OpenFiles::default(),
            seals: Seals::default(),
            second_passes: SecondPasses::default(),
            sizes: Sizes::default(),
            streaks: Streaks::default(),
            write_backs: WriteBacks::default(),
            short_fills: AtomicU64::default(),
            held_pages: BusyMutex::default(),
            saving_reads: BusyMutex::default(),
            copy_targets,
            purges,
            purge_waiters,
            copies,
        }
    }

    pub fn host(&self) -> &H {
        &self.host
    }

    /// Whether programs reach only a tree that the client core has claimed.
    pub fn is_claimed(&self) -> bool {
        self.host.is_claimed()
    }

    /// For its counters.
    pub fn inspect_cache<T>(&self, look: impl FnOnce(&KernelCache) -> T) -> T {
        look(&self.cache.lock())
    }

    /// A request has been read. `id` is the kernel's number for it.
    pub fn origin(&self, id: CallId, [uid, gid]: [u32; 2], thread: Tid) -> Origin {
        let request = Request { thread, began: self.host.now() };
        let (umask, reads, watches, drops_privileges, node, has_taken_effect) = Default::default();
        // Each request takes that back for a gate that the kernel may lack: see `claimed/gates.rs`.
        let is_exempt = self.is_claimed();
        Origin {
            id,
            uid,
            gid,
            umask,
            reads,
            watches,
            drops_privileges,
            leaves_whiteout: false,
            may_have_mounts: false,
            synchronous: false,
            writer: None,
            other_sides: OtherSides::Saved,
            request,
            node,
            has_taken_effect,
            is_exempt,
            is_walking: false,
        }
    }

    /// The thread behind `id` has been sent a signal.
    pub fn interrupt(&self, id: CallId) {
        let Some(Pending { request, ends_at_any_signal, has_taken_effect }) =
            self.calls.lock().get(&id).copied()
        else {
            return;
        };
        let is_dying = self.host.is_dying(request.thread);
        let may_be_dying = !request.thread.is_visible()
            && !has_taken_effect
            && self.host.now().since(request.began) >= PATIENCE_OF_UNSEEN;
        if is_dying && self.host.now().since(request.began) > PATIENCE_OF_DYING {
            // The change may yet be made without the kernel's knowing.
            self.host.abandon(id);
        } else if is_dying || may_be_dying || ends_at_any_signal {
            self.host.interrupt(id);
        }
    }

    fn is_leaving(&self) -> bool {
        self.is_leaving.load(Ordering::SeqCst)
    }

    /// Refuses further calls, and interrupts those that wait to take effect. Returns whether none is left.
    pub fn stop_calls(&self) -> bool {
        self.is_leaving.store(true, Ordering::SeqCst);
        let waiting = Vec::from_iter(self.calls.lock().iter().map(|(&id, &pending)| (id, pending)));
        waiting.iter().filter(|(_, it)| !it.has_taken_effect).for_each(|&(id, _)| self.host.interrupt(id));
        waiting.is_empty()
    }

    async fn call<O: Operation>(&self, origin: Origin, operation: O) -> Result<O::Output> {
        let (Origin { request, node, .. }, call) = (origin, operation.into());
        let is_lock = matches!(call, Call::Lock { .. } | Call::Unlock { .. });
        let kind = if origin.is_walking { CallKind::PathWalk } else { CallKind::of(&call) };
        let is_setattr = matches!(call, Call::SetAttr { .. } | Call::ChangeXattr { .. });
        if kind == CallKind::Change {
            self.follow_write_backs(origin).await?;
        }
        if self.is_claimed() && !only_finishes(&call) {
            self.ensure_term(origin).await?;
        }
        self.admit(origin, &call)?;
        if self.is_claimed() {
            // None of the rules below is needed where the kernel sees every change.
            let outcome = self.call_behind_copies(origin, call).await?;
            return self.result::<O>(outcome, is_lock);
        }
        let unreserved = self.second_passes.follow(request.began, request.thread, &call);
        let creating = if let Call::Create { place, .. } = &call { Some(place.clone()) } else { None };
        let makes_name = matches!(call, Call::Create { .. } | Call::Make { .. });
        let outcome = self.call_behind_copies(origin, call).await?;
        let error = outcome.as_ref().err().copied();
        if let Some(dir) = node.filter(|_| makes_name && error.is_none()) {
            self.streaks.extend(request, dir);
        }
        if let Some(place) = unreserved {
            Box::pin(self.end_second_pass(origin, place)).await;
        }
        if let Some(place) = creating.filter(|_| error == Some(FsError::Stale)) {
            self.second_passes.begin(self.host.now(), request.thread, place);
        }
        if let Some(dir) = node.filter(|_| kind == CallKind::Change && !is_setattr) {
            self.changed(origin, self.ino(dir));
        }
        self.with(|cache| cache.call_ended(self.host.now(), request, node, kind, error)).await;
        self.result::<O>(outcome, is_lock)
    }

    /// For a call that has been admitted.
    async fn await_core(&self, origin: Origin, call: Call) -> Result<Done, FsError> {
        let (Origin { id, request, node, .. }, is_flush) = (origin, matches!(call, Call::Flush { .. }));
        let mut answer = pin!(self.call_core(origin, call));
        let outcome = match answer.as_mut().now_or_never() {
            Some(outcome) => outcome,
            None => {
                // A process that is exiting closes its files, and no further signal would end that wait.
                if is_flush && self.host.is_exiting(request.thread) {
                    self.host.interrupt(id);
                }
                node.into_iter().for_each(|dir| self.streaks.waits(request.thread, dir));
                answer.await
            }
        };
        self.calls.lock().remove(&id);
        outcome
    }

    fn result<O: Operation>(&self, outcome: Result<Done, FsError>, is_lock: bool) -> Result<O::Output> {
        outcome.map(O::output).map_err(|error| match error {
            // Its caller has had no signal.
            FsError::Interrupted if self.is_leaving() => Errno::NOTCONN,
            error => errno(error, is_lock),
        })
    }

    /// Interrupts whichever call of `work` is waiting, each time that `patience` has passed.
    async fn with_patience<T>(&self, origin: Origin, patience: Duration, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match select(work.as_mut(), pin!(self.host.sleep(patience))).await {
                Either::Left((outcome, _)) => return outcome,
                Either::Right(_) => self.host.interrupt(origin.id),
            }
        }
    }

    /// Finding out a caller's groups and capabilities takes longer than most calls, and few need them.
    async fn call_core(&self, origin: Origin, call: Call) -> Result<Done, FsError> {
        // The kernel has checked those by attributes that can't have changed, and without a getattr that would show it.
        let is_checked = match call {
            Call::Lookup { place: Place { dir: ino, .. } }
            | Call::Open { ino, .. }
            | Call::GetXattrs { ino } => self.seals.is_kept(NodeId::of(ino)),
            _ => false,
        };
        let standing = if origin.is_exempt || is_checked { Standing::Exempt } else { Standing::Unknown };
        match self.host.call(origin.id, origin.caller(standing), call.clone()).await {
            Err(FsError::Unidentified) => {
                let thread = origin.request.thread;
                let passed = match call {
                    Call::Lookup { place: Place { dir: ino, .. } }
                    | Call::Open { ino, .. }
                    | Call::GetXattrs { ino } => self.inspect_cache(|cache| cache.gate_passed(thread, ino)),
                    _ => None,
                };
                let checked = self.inspect_cache(|cache| cache.gates_checked(thread, &call));
                let known = self.host.credentials(thread, origin.uid);
                let known = Arc::new(Credentials { passed, checked, sender: None, ..known });
                let caller = |known| origin.caller(Standing::Known(known));
                match self.host.call(origin.id, caller(known.clone()), call.clone()).await {
                    // Only an inode that has privileges to lose takes that.
                    Err(FsError::Unidentified) => {
                        let sender = Some(self.host.sender(thread));
                        let known = Arc::new(Credentials { sender, ..Arc::unwrap_or_clone(known) });
                        self.host.call(origin.id, caller(known), call).await
                    }
                    outcome => outcome,
                }
            }
            outcome => outcome,
        }
    }

    /// Closing a file still works while the mount leaves, since what was written to it is being saved.
    fn admit(&self, Origin { id, request, has_taken_effect, .. }: Origin, call: &Call) -> Result<()> {
        // Without an id its requests can't be told from others', nor its groups be read. Write-backs have none either.
        if !request.thread.is_visible() && !only_finishes(call) {
            if !self.has_refused_unseen.swap(true, Ordering::Relaxed) {
                tracing::warn!(
                    "refusing callers outside this mount's PID namespace; to serve them, run it in theirs"
                );
            }
            return Err(Errno::ACCESS);
        }
        let mut calls = self.calls.lock();
        let is_closing = matches!(call, Call::Flush { .. } | Call::Unlock { .. });
        if self.is_leaving() && !is_closing && !has_taken_effect {
            return Err(Errno::NOTCONN);
        }
        calls.insert(
            id,
            Pending {
                request,
                ends_at_any_signal: matches!(call, Call::Lock { wait: true, .. }),
                has_taken_effect,
            },
        );
        Ok(())
    }

    /// The inode that a request is about.
    fn ino(&self, node: NodeId) -> Ino {
        if node.is_alias() { self.cache.lock().ino(node) } else { Ino(node.0) }
    }

    fn place(&self, dentry: &Dentry) -> Place {
        Place { dir: self.ino(dentry.parent), name: dentry.name.clone() }
    }
}

/// Whether it does no more than save or close what other calls have begun.
fn only_finishes(call: &Call) -> bool {
    matches!(
        call,
        Call::Write { position: Position::Mapped(_), .. }
            | Call::Flush { .. }
            | Call::Unlock { .. }
            | Call::Fsync { .. }
            | Call::SyncAll
    )
}
