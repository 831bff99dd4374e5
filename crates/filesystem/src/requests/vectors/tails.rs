//! Telling a later part of an append from a new append. Their requests are the same.
//!
//! A later part is refused once another mount has come between, and so the call returns a short count. A new append must not be.
//! It begins at the kernel's size, which the kernel raises to a write's end only when the call ends. So a write that begins where
//! its thread's last one ended, though the kernel has not had that size, is a later part.
//!
//! That sign is kept readable in two ways. The mount looks at the kernel's size before it gives it another. And it does not give
//! it the very size at which a write ends, until it knows whether that call goes on.
//!
//! Beside pages that can't be waited for, since the write may be waiting for one of them. Then a *witness* takes the sign's place:
//! a thread of the daemon's that queues for the inode's lock, and that no later call can pass. The call lasts while that sleeps on.
//! Without real-time priority a later call can pass it, and is then refused though it is new.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deputy_client::{CallId, Handle, Stat};
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::{Ino, Instant, Kind, probe};

use crate::errno::{Errno, NOT_AT_END};
use crate::host::{Host, Job};
use crate::requests::{Filesystem, Origin};

/// The longest append that is promised to be whole.
pub(crate) const MAX_WHOLE_APPEND: usize = 128 << 10;
const LOOK_INTERVAL: Duration = Duration::from_micros(200);
const LONGEST_INTERVAL: Duration = Duration::from_millis(5);
/// A thread that sleeps this long after its answer, and has not ended its call, waits for the bytes of its next part.
const STALL_TIME: Duration = Duration::from_millis(200);
/// A witness is taken to be in the lock's queue once it has been found in one sleep this many times in a row.
const WITNESS_LOOKS: u32 = 3;

/// A write that may be an append, and whose call may go on after it.
#[derive(Clone, Copy)]
pub(crate) struct Tail {
    request: CallId,
    pub(crate) handle: Handle,
    thread: Tid,
    /// As the kernel counts.
    end: u64,
    stage: Stage,
    /// Once the kernel's size no longer shows it.
    sequel: Option<Sequel>,
    /// That stands only while this thread is in this sleep.
    witness: Option<(Tid, u64)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Served,
    /// It waits until the kernel has another size.
    Settling,
    Answered(Instant),
    /// Its thread has sent a write that begins at its end.
    Followed,
}

/// What a write is to the one before it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sequel {
    NewCall,
    LaterPart,
    Unknown,
}

impl<H: Host> Filesystem<H> {
    fn with_tails<T>(&self, ino: Ino, change: impl FnOnce(&mut Vec<Tail>) -> T) -> T {
        self.files.with(ino, |file| change(&mut file.tails))
    }

    fn find_tail(&self, ino: Ino, is_it: impl Fn(&Tail) -> bool) -> Option<Tail> {
        self.with_tails(ino, |tails| tails.iter().copied().find(is_it))
    }

    fn update_tail(&self, ino: Ino, request: CallId, change: impl FnMut(&mut Tail)) {
        self.with_tails(ino, |tails| tails.iter_mut().filter(|it| it.request == request).for_each(change));
    }

    fn conclude(&self, ino: Ino, tail: Tail, sequel: Sequel) {
        self.update_tail(ino, tail.request, |it| _ = it.sequel.get_or_insert(sequel));
    }

    /// The write is about to wait for a round, which must not wait for it.
    pub(crate) fn settle_tail(&self, origin: Origin, ino: Ino) {
        self.update_tail(ino, origin.id, |it| it.stage = Stage::Settling);
    }

    /// The write that is being served is seen to begin its call.
    pub(crate) fn begins_call(&self, ino: Ino) {
        self.with_tails(ino, |tails| tails.retain(|it| it.stage != Stage::Followed));
    }

    pub(crate) fn begin_tail(&self, origin: Origin, (ino, handle): (Ino, Handle), offset: u64, len: usize) {
        let thread = origin.request.thread;
        let may_go_on = (self.host.pages_of_a_request()..MAX_WHOLE_APPEND).contains(&len)
            && self.inspect_cache(|cache| cache.may_have_ended_at(ino, thread, offset).is_some());
        let end = offset + len as u64;
        let (request, stage) = (origin.id, Stage::Served);
        let tail = Tail { request, handle, thread, end, stage, sequel: None, witness: None };
        self.with_tails(ino, |tails| {
            tails.retain(|it| (it.thread, it.end) == (thread, offset));
            tails.iter_mut().for_each(|it| it.stage = Stage::Followed);
            tails.extend(may_go_on.then_some(tail));
        });
    }

    /// Before a request to write is answered. A failure ends its call.
    pub(crate) fn answer_tail(&self, origin: Origin, ino: Ino, is_written: bool) {
        self.with_tails(ino, |tails| {
            tails.retain(|it| is_written && it.request == origin.id);
            tails.iter_mut().for_each(|it| it.stage = Stage::Answered(self.host.now()));
        });
    }

    /// For the write that is being served.
    pub(crate) async fn sequel(&self, origin: Origin, ino: Ino) -> Sequel {
        let last = || self.find_tail(ino, |it| it.stage == Stage::Followed);
        if last().is_none() || self.host.has_few_pieces(origin.request.thread) {
            return Sequel::NewCall;
        }
        self.before_new_size(ino).await;
        // Whoever was ahead of a witness has had the lock, and a new call may take that while the witness wakes.
        let stands =
            |it: &Tail| it.witness.is_none_or(|(thread, sleep)| self.host.lock_wait(thread) == Some(sleep));
        last().filter(stands).and_then(|it| it.sequel).unwrap_or(Sequel::NewCall)
    }

    /// Whether the append that is being served must come right behind the last one, or fail. In a doubt it must.
    pub(crate) async fn continues_append(&self, origin: Origin, ino: Ino) -> bool {
        self.sequel(origin, ino).await != Sequel::NewCall
    }

    /// Whether a later part may follow the write that is being served. Its thread is looked at only while it can't be answered:
    /// it might go on to `exec`, and the look would wait for that.
    pub(crate) fn may_go_on(&self, ino: Ino) -> bool {
        self.with_tails(ino, |tails| {
            tails.retain(|it| it.stage != Stage::Served || !self.host.has_few_pieces(it.thread));
            tails.iter().any(|it| it.stage == Stage::Served)
        })
    }

    /// Notes what the kernel's size shows of the last write's call.
    pub(crate) async fn before_new_size(&self, ino: Ino) {
        let is_open =
            |it: &Tail| it.sequel.is_none() && matches!(it.stage, Stage::Answered(_) | Stage::Followed);
        let Some(tail) = self.find_tail(ino, is_open) else { return };
        let goes_on = match tail.stage {
            Stage::Answered(at) => {
                self.host.now().since(at) >= STALL_TIME
                    && !self.inspect_cache(|cache| cache.is_answering(tail.thread))
                    && !self.host.is_awake(tail.thread)
            }
            _ => true,
        };
        match self.host.cached_size(NodeId::of(ino)).await {
            Ok(size) if size == tail.end => self.conclude(ino, tail, Sequel::NewCall),
            // A larger size stays as it is when the call ends.
            Ok(size) if size > tail.end && tail.stage != Stage::Followed => {}
            // Its thread may instead be waiting to drop one of the file's pages, at the end of its call.
            Ok(_)
                if goes_on
                    && tail.stage != Stage::Followed
                    && self.inspect_cache(|it| it.may_have_pages(ino)) =>
            {
                Box::pin(self.post_witness(ino, tail)).await;
            }
            Ok(_) if goes_on => self.conclude(ino, tail, Sequel::LaterPart),
            Ok(_) => {}
            Err(_) => self.conclude(ino, tail, Sequel::Unknown),
        }
    }

    /// Returns once the kernel may be given any size: the call has ended, or a witness waits for its end, or none can.
    async fn post_witness(&self, ino: Ino, tail: Tail) {
        let (node, locker) = (NodeId::of(ino), Arc::<OnceLock<Tid>>::default());
        let open = || self.find_tail(ino, |it| it.request == tail.request && it.sequel.is_none());
        self.host.start(Job::Witness(node, Arc::clone(&locker)));
        let (mut witness, mut looks) = (None, 0);
        while looks < WITNESS_LOOKS {
            self.host.sleep(LOOK_INTERVAL).await;
            if open().is_none() || Arc::strong_count(&locker) == 1 {
                return self.conclude(ino, tail, Sequel::Unknown);
            }
            let seen = locker.get().and_then(|&it| Some((it, self.host.lock_wait(it)?)));
            looks = if seen.is_some() && seen == witness { looks + 1 } else { seen.is_some().into() };
            witness = seen;
        }
        probe::reached("mount: a witness waited for the end of an append");
        let is_unanswered = open().is_some_and(|it| matches!(it.stage, Stage::Served | Stage::Settling));
        // It may be the thread's next call that has the lock.
        let sequel = match self.host.cached_size(node).await {
            _ if is_unanswered => Sequel::LaterPart,
            Ok(size) if size == tail.end => Sequel::NewCall,
            Ok(_) => Sequel::LaterPart,
            Err(_) => Sequel::Unknown,
        };
        self.update_tail(ino, tail.request, |it| {
            if it.sequel.is_none() {
                (it.sequel, it.witness) = (Some(sequel), witness);
            }
        });
    }

    /// A thread that is not writing has the inode's lock, and will keep it until this has returned.
    pub fn has_lock(&self, node: NodeId) {
        self.with_tails(self.ino(node), Vec::clear);
    }

    /// Whether a call that may go on would seem to have ended, if the kernel took the size in `stat` now.
    pub(crate) async fn would_feign_end(&self, stat: &Stat) -> bool {
        let (ino, size) = (stat.ino, stat.attr.size);
        let open =
            || self.find_tail(ino, |it| it.end == size && it.sequel.is_none() && it.stage != Stage::Settling);
        match (stat.attr.kind == Kind::File).then(open).flatten() {
            Some(tail) if tail.stage != Stage::Served => Box::pin(self.before_new_size(ino)).await,
            Some(_) => _ = self.may_go_on(ino),
            None => return false,
        }
        open().is_some() && Box::pin(self.host.cached_size(NodeId::of(ino))).await.is_ok_and(|it| it < size)
    }

    /// Before a getattr is answered. Its reply must not just be discarded, since a mapping may follow. That of a dying thread is.
    pub(crate) async fn await_end_of_call(&self, origin: Origin, stat: &Stat) {
        if stat.attr.kind != Kind::File {
            return;
        }
        self.with_tails(stat.ino, |tails| tails.retain(|it| it.thread != origin.request.thread));
        let mut pause = LOOK_INTERVAL;
        while self.would_feign_end(stat).await {
            if self.host.is_dying(origin.request.thread) {
                return self.host.invalidate_attributes(NodeId::of(stat.ino)).await;
            }
            self.host.sleep(pause).await;
            pause = LONGEST_INTERVAL.min(2 * pause);
        }
    }

    /// A page that is being filled can't wait for a write, which may be waiting for that page. Nor is the kernel sure to take `size`
    /// before the next call begins.
    pub(crate) async fn before_raising_size(&self, ino: Ino, size: u64) {
        self.before_new_size(ino).await;
        self.may_go_on(ino);
        let would_lose_sign =
            |it: &Tail| it.sequel.is_none() && (it.end == size || matches!(it.stage, Stage::Answered(_)));
        while let Some(tail) = self.find_tail(ino, would_lose_sign) {
            self.post_witness(ino, tail).await;
        }
    }
}

/// The caller is told how much the earlier parts had, and not of this error.
pub(crate) fn refuse_later_part(ino: Ino, errno: Errno) -> Errno {
    if errno != NOT_AT_END {
        return errno;
    }
    probe::reached("mount: cut an append short");
    tracing::warn!(%ino, "cutting an append of many pieces short, since another mount has come between them");
    Errno::BUSY
}
