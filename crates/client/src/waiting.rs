//! A call in progress.

use std::time::Duration;

use deputy_proto::{Answer, Glimpse, Ino, Instant, RecallKind, Seq, ShardId};
use smallvec::SmallVec;

use crate::sync::Saving;
use crate::txn::Txn;
use crate::unlocks::Batches;
use crate::{Call, CallId, Caller, Client, Created, Done, FsError, Opened};

/// The bounds on how long a waiting call holds up a recall.
const MIN_HOLD: Duration = Duration::from_millis(250);
const MAX_HOLD: Duration = Duration::from_secs(2);

/// A wait for a right that lasts this long is for other clients, and not only for the network.
const STUCK: Duration = Duration::from_millis(100);

/// Why an attempt did not finish.
pub(crate) enum Stop {
    Failed(FsError),
    /// Something is on its way that will cause another attempt.
    Waiting,
}

impl From<FsError> for Stop {
    fn from(error: FsError) -> Stop {
        Stop::Failed(error)
    }
}

pub(crate) type Step<T> = Result<T, Stop>;

pub(crate) struct Op {
    pub(crate) id: CallId,
    call: Call,
    pub(crate) cx: Context,
    /// Its caller has been answered already.
    pub(crate) is_abandoned: bool,
}

/// What a call remembers between attempts.
pub(crate) struct Context {
    pub(crate) id: CallId,
    pub(crate) caller: Caller,
    pub(crate) began: Instant,
    pub(crate) stage: Stage,
    /// The inodes on which it has needed a right in order to change something, and the one it lacks now.
    pub(crate) claims: SmallVec<[Ino; 4]>,
    pub(crate) lacks: Option<Ino>,
    /// Whether a rename has the first of its two names, and how often it has had to give that up.
    pub(crate) has_first_name: bool,
    pub(crate) setbacks: u32,
    /// Answers that are for this call alone, with the inode that each is about.
    pub(crate) answers: Vec<(Ino, Answer)>,
    /// The earlier changes of this client that must be saved before its question is put.
    pub(crate) floor: Option<(ShardId, Seq)>,
    /// The same for a lock that may replace one for writing.
    pub(crate) written: Option<Batches>,
    /// How often it has had to start over, and when it may next.
    pub(crate) retries: u32,
    pub(crate) retry_at: Instant,
    pub(crate) is_interrupted: bool,
    /// How much of the recall timeout it has spent on holders.
    pub(crate) waited: Duration,
    /// When it closed the batches that its transaction would follow.
    pub(crate) flushed_at: Option<Instant>,
    /// How many of its transactions were aborted for a recall, and when the last one was.
    pub(crate) aborts: (u32, Instant),
}

pub(crate) enum Stage {
    /// It has had no effect, and runs from the top.
    Trying,
    InTxn(Box<Txn>),
    Saving(Box<Saving>),
}

impl Op {
    pub(crate) fn new(id: CallId, caller: Caller, call: Call, began: Instant) -> Op {
        let cx = Context {
            id,
            caller,
            began,
            stage: Stage::Trying,
            claims: SmallVec::new(),
            lacks: None,
            has_first_name: false,
            setbacks: 0,
            answers: Vec::new(),
            floor: None,
            written: None,
            retries: 0,
            retry_at: Instant::default(),
            is_interrupted: false,
            waited: Duration::ZERO,
            flushed_at: None,
            aborts: (0, Instant::default()),
        };
        Op { id, call, cx, is_abandoned: false }
    }

    /// Whether abandoning it would leave no trace.
    pub(crate) fn is_harmless(&self) -> bool {
        match &self.cx.stage {
            Stage::Trying => !self.cx.answers.iter().any(|(_, answer)| *answer == Answer::Conflict(None)),
            Stage::InTxn(_) => false,
            Stage::Saving(saving) => saving.is_sync_call(),
        }
    }

    /// For how long it holds on to its rights on `ino`, if they are recalled at `now`, while it waits for another.
    ///
    /// It does only if the other inode comes later in an order that all clients share, so that calls on different
    /// clients don't wait in a ring; and for longer as it ages, so that long queues don't starve it.
    /// A reader's time is promised, so it is held up least.
    pub(crate) fn hold_on(&self, ino: Ino, kind: RecallKind, now: Instant) -> Duration {
        let longest = match kind {
            RecallKind::Flush => Duration::ZERO,
            RecallKind::Downgrade => 2 * MIN_HOLD,
            RecallKind::Revoke => MAX_HOLD,
        };
        let holds = self.cx.claims.contains(&ino) && Some(ino) < self.cx.lacks;
        if holds { (MIN_HOLD + now.since(self.cx.began)).min(longest) } else { Duration::ZERO }
    }

    /// Its transaction, and for how long that may hold up a recall.
    pub(crate) fn txn_mut(&mut self) -> Option<(&mut Txn, Duration)> {
        let hold = self.cx.txn_hold();
        if let Stage::InTxn(txn) = &mut self.cx.stage { Some((txn, hold)) } else { None }
    }

    /// If it is stuck in a queue, the directories that a kernel has locked for it meanwhile.
    pub(crate) fn stuck_in(&self, now: Instant) -> impl Iterator<Item = Ino> + use<> {
        let dirs = match &self.call {
            _ if self.cx.lacks.is_none() || now.since(self.cx.began) < STUCK => [None, None],
            Call::Lookup { place }
            | Call::Make { place, .. }
            | Call::Create { place, .. }
            | Call::Link { place, .. }
            | Call::Unlink { place }
            | Call::Rmdir { place } => [Some(place.dir), None],
            Call::Rename { from, to, .. } => [Some(from.dir), Some(to.dir)],
            Call::List { dir: ino } | Call::SetAttr { ino, .. } => [Some(*ino), None],
            _ => [None, None],
        };
        dirs.into_iter().flatten()
    }

    /// Its numbers in that shard's stream mean nothing from now on.
    pub(crate) fn on_session_end(&mut self, shard: ShardId, saved: Option<Seq>) {
        self.cx.floor.take_if(|(floor, _)| *floor == shard);
        self.cx.written.iter_mut().for_each(|written| written.retain(|&(of, _)| of != shard));
        self.cx.answers.clear();
        match &mut self.cx.stage {
            Stage::Trying => {}
            Stage::InTxn(txn) => txn.on_session_end(shard, saved),
            Stage::Saving(saving) => saving.on_session_end(shard, saved),
        }
    }
}

impl Context {
    /// It doubles with each abort, so that a transaction on a slow network gets through in the end.
    pub(crate) fn txn_hold(&self) -> Duration {
        (MIN_HOLD * (1 << self.aborts.0.min(8))).min(MAX_HOLD)
    }

    pub(crate) fn glimpse(&self, ino: Ino) -> Option<&Glimpse> {
        self.answers.iter().find_map(|answer| match answer {
            (about, Answer::Glimpse(glimpse)) if *about == ino => Some(glimpse),
            _ => None,
        })
    }
}

impl Done {
    /// For an answer that is held back: by the time it is given, the rights behind it may be gone.
    pub(crate) fn uncached(mut self) -> Done {
        match &mut self {
            Done::Found(found) | Done::Created(Created { found, .. }) => {
                (found.ttl, found.stat.ttl) = (Duration::ZERO, Duration::ZERO);
            }
            Done::Stat(stat) | Done::Opened(Opened { stat, .. }) => stat.ttl = Duration::ZERO,
            _ => {}
        }
        self
    }
}

impl Client {
    pub(crate) fn attempt(&mut self, op: &mut Op) -> Step<Done> {
        let cx = &mut op.cx;
        let finished = match std::mem::replace(&mut cx.stage, Stage::Trying) {
            Stage::Trying => None,
            Stage::InTxn(txn) => self.resume_txn(cx, txn)?,
            Stage::Saving(saving) => return self.resume_saving(cx, saving),
        };
        let done = match finished {
            Some(done) => done,
            None => {
                cx.lacks = None;
                self.run(cx, &op.call)?
            }
        };
        if self.config.synchronous && is_change(&op.call) { self.save_then(cx, done) } else { Ok(done) }
    }

    fn run(&mut self, cx: &mut Context, call: &Call) -> Step<Done> {
        match *call {
            Call::Lookup { ref place } => self.lookup(cx, place),
            Call::GetAttr { ino } => self.stat(cx, ino).map(Done::Stat),
            Call::SetAttr { ino, handle, ref set } => self.set_attr(cx, ino, handle, set),
            Call::ReadLink { ino } => self.read_link(cx, ino),
            Call::List { dir } => self.list(cx, dir),
            Call::Make { ref place, perm, ref inode } => self.make(cx, place, perm, inode),
            Call::Create { ref place, perm, exclusive, truncate, mode } => {
                self.create(cx, place, perm, exclusive, truncate, mode)
            }
            Call::Link { ino, ref place } => self.link(cx, ino, place),
            Call::Unlink { ref place } => self.remove(cx, place, false),
            Call::Rmdir { ref place } => self.remove(cx, place, true),
            Call::Rename { ref from, ref to, replace } => self.rename(cx, from, to, replace),
            Call::Open { ino, mode } => self
                .open(cx, ino, mode, false)
                .map(|(stat, handle, mode)| Done::Opened(Opened { stat, handle, mode })),
            Call::OpenDir { dir } => Ok(Done::OpenedDir(self.handles.open_dir(dir))),
            Call::Read { handle, offset, len, fills_pages } => {
                self.read(cx, handle, offset, len, fills_pages)
            }
            Call::Write { handle, position, ref data } => self.write(cx, handle, position, data),
            Call::Allocate { handle, offset, len, how } => self.allocate(cx, handle, offset, len, how),
            Call::Flush { handle } => self.flush(handle),
            Call::Fsync { handle } => self.sync(cx, Some(handle)),
            Call::SyncAll => self.sync(cx, None),
            Call::ShowLoss => Ok(Done::Losses(self.damage.losses().clone())),
            Call::AcceptLoss { seen } => Ok(self.damage.accept(seen).map(|()| Done::Unit)?),
            Call::Lock { handle, lock, wait } => self.lock(cx, handle, lock, wait),
            Call::TestLock { handle, lock } => self.try_lock(cx, handle, lock, true).map(Done::Conflict),
            Call::Unlock { handle, owner, first, last } => self.unlock(handle, owner, first, last),
            Call::StatFs => self.stat_fs(cx),
        }
    }
}

fn is_change(call: &Call) -> bool {
    matches!(
        call,
        Call::SetAttr { .. }
            | Call::Make { .. }
            | Call::Create { .. }
            | Call::Link { .. }
            | Call::Unlink { .. }
            | Call::Rmdir { .. }
            | Call::Rename { .. }
            | Call::Write { .. }
            | Call::Allocate { .. }
    )
}
