//! Calls by a process that belongs to another job than the mount's, or to none.
//!
//! A job's supervisor is an ancestor of all its processes, and is known by its [`JobName`]. Before a mount takes a change or a lock from
//! some job other than those that it runs in itself, it leaves a [note](notes), which has that job ask this mount too at its end.
//! And if `syncfs` arrives only through a job's filter, a process outside that job can open nothing, since its `syncfs` would do nothing.
//! Its other changes are saved before they are answered.

mod lineage;
pub(crate) mod links;
pub(crate) mod notes;
pub(crate) mod writers;

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::lineage::{Job, lineage_of};
pub(crate) use self::lineage::{JobName, Writer};
use self::notes::{Notes, Stake};
use self::writers::{Change, Writers};

/// How long an answer holds for a thread's id. No machine goes through all its ids that soon.
const MEMORY: Duration = Duration::from_millis(100);
/// A thread that keeps asking is still the same. So the answer that it visits from no other job is renewed by use, up to this age.
const LONGEST_MEMORY: Duration = Duration::from_secs(2);

/// A shell may change something, and then become `mv`. So its name is read again at this many uses of an answer.
/// After those it counts as one that may be `mv` by now.
const LOOKS_AT_A_NAME: u16 = 256;

pub(crate) struct Visits {
    pub(crate) notes: Notes,
    pub(crate) writers: Writers,
    /// The jobs that this mount runs in, from the innermost.
    own: Vec<Job>,
    /// The one whose processes have the filter that `syncfs` needs. Besides those, only the steps of the innermost do.
    filtered: Option<Job>,
    /// The answers of [`Visits::look`], and when the old ones were last thrown out.
    known: Mutex<(Instant, FxHashMap<Question, Answer>)>,
}

struct Answer {
    visit: Visit,
    expiry: Instant,
    /// No use puts its expiry off beyond this.
    last_expiry: Instant,
    /// How many more uses look at the thread's name.
    looks_left: u16,
}

/// A thread, and what its request puts at stake.
pub(crate) type Question = (u32, Option<Stake>);

/// Whatever can't be found out is taken to be false.
#[derive(Clone, Copy)]
pub(crate) struct Visit {
    /// Whether the thread's `syncfs` reaches the mount.
    pub(crate) is_heard: bool,
    /// Whether each of its jobs will ask what has become of the stake.
    pub(crate) is_noted: bool,
    pub(crate) writer: Option<Writer>,
    /// For a change in a session, if that may be by `mv`.
    mover: Option<Writer>,
}

/// The change must be saved before it is answered. It then needs no note, filter or link.
pub(crate) struct MustSave;

impl Visits {
    /// The mount `needs_filter` if the kernel would keep `syncfs` from it.
    pub(crate) fn new(needs_filter: bool, notes: Notes) -> io::Result<Visits> {
        let known = Mutex::new((Instant::now(), FxHashMap::default()));
        let (own, _) = lineage_of(std::process::id())?;
        // A job inside another adds no filter if that has one.
        let outermost = own.iter().rfind(|job| job.has_all_our_filters()).or(own.first());
        Ok(Visits {
            notes,
            writers: Writers::default(),
            filtered: outermost.copied().filter(|_| needs_filter),
            own,
            known,
        })
    }

    /// Whether everybody's `syncfs` reaches the mount.
    pub(crate) fn hears_all(&self) -> bool {
        self.filtered.is_none()
    }

    /// Keep what it returns until the change has been made.
    pub(crate) fn begin_change(&self, visit: Visit) -> Result<[Option<Change<'_>>; 2], MustSave> {
        let writer = visit.writer.filter(|_| visit.is_heard && visit.is_noted).ok_or(MustSave)?;
        let begin = |writer| self.writers.begin_change(writer).map_err(|_| MustSave);
        Ok([begin(writer)?, visit.mover.map_or(Ok(None), begin)?])
    }

    /// What a [look](Self::look) has just found, which then stands for another.
    pub(crate) fn recall(&self, question: Question) -> Option<Visit> {
        if question.1.is_none() && self.hears_all() {
            return Some(Visit { is_heard: true, is_noted: true, writer: None, mover: None });
        }
        let ((pruned, answers), now) = (&mut *self.known.lock(), Instant::now());
        if now - *pruned > MEMORY {
            *pruned = now;
            answers.retain(|_, answer| now < answer.expiry);
        }
        let answer = answers.get_mut(&question).filter(|it| now < it.expiry)?;
        answer.expiry = answer.last_expiry.min(now + MEMORY);
        if answer.looks_left > 0 && answer.visit.mover.is_none() {
            answer.looks_left -= 1;
            let mover = if answer.looks_left > 0 { Writer::move_by } else { Writer::possible_move_by };
            answer.visit.mover = mover(question.0);
        }
        Some(answer.visit)
    }

    /// `thread` has closed a descriptor whose locks are lost. That may have been before its jobs began. It may block, as a look does.
    pub(crate) fn report_lost_lock(&self, thread: u32) {
        lineage_of(thread)
            .into_iter()
            .flat_map(|(jobs, _)| jobs)
            .for_each(|job| self.notes.report_lost_lock(job));
    }

    /// Call before each change, lock or `open` that `thread` asks for.
    ///
    /// It may block: whoever looks at a process just as that ends is left to free its memory, which can wait for a mount.
    pub(crate) fn look(&self, (thread, stake): Question) -> Visit {
        let lineage = lineage_of(thread).ok();
        let (writer, jobs) = lineage.map(|(jobs, session)| (Writer::among(&jobs, session), jobs)).unzip();
        let is_ours = jobs.as_ref().is_some_and(|jobs| *jobs == self.own);
        let leave_notes = |jobs: &[Job], stake| {
            let mut visitors = jobs.iter().take_while(|job| !self.own.contains(job));
            visitors.all(|&job| self.notes.leave(job, stake).is_ok())
        };
        let may_move = stake == Some(Stake::Changes) && matches!(writer, Some(Writer::Session(_)));
        let visit = Visit {
            mover: may_move.then(|| Writer::move_by(thread)).flatten(),
            is_heard: self.hears_all()
                || jobs
                    .iter()
                    .flatten()
                    .any(|&it| Some(it) == self.filtered || Some(&it) == self.own.first()),
            is_noted: stake.is_none_or(|stake| jobs.is_some_and(|jobs| leave_notes(&jobs, stake))),
            writer,
        };
        let now = Instant::now();
        let last_expiry = now + if is_ours { LONGEST_MEMORY } else { MEMORY };
        let looks_left = if may_move { LOOKS_AT_A_NAME } else { 0 };
        self.known
            .lock()
            .1
            .insert((thread, stake), Answer { visit, expiry: now + MEMORY, last_expiry, looks_left });
        visit
    }
}
