//! Calls by a process that belongs to another job than the mount's, or to none.
//!
//! A job's supervisor is an ancestor of all its processes, and is known by its [`JobName`]. Before a mount takes a change or a lock from
//! some job other than those that it runs in itself, it leaves a [note](notes), which has that job ask this mount too at its end.
//! And if `syncfs` arrives only through a job's filter, a process outside that job can open nothing, since its `syncfs` would do nothing.
//! Its other changes are saved before they are answered.

mod lineage;
pub(crate) mod notes;

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::lineage::JobName;
use self::lineage::{Job, jobs_of};
use self::notes::{Notes, Stake};

/// How long an answer holds for a thread's id. No machine goes through all its ids that soon.
const MEMORY: Duration = Duration::from_millis(100);

pub(crate) struct Visits {
    pub(crate) notes: Notes,
    /// The jobs that this mount runs in, from the innermost.
    own: Vec<Job>,
    /// The one whose processes alone have the filter that `syncfs` needs.
    filtered: Option<Job>,
    /// The answers of [`Visits::look`] since some instant.
    known: Mutex<(Instant, FxHashMap<Question, Visit>)>,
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
}

impl Visit {
    /// Such a change needs neither a note nor a filter.
    pub(crate) fn must_save_at_once(self) -> bool {
        !(self.is_heard && self.is_noted)
    }
}

impl Visits {
    /// The mount `needs_filter` if the kernel would keep `syncfs` from it.
    pub(crate) fn new(needs_filter: bool, notes: Notes) -> io::Result<Visits> {
        let known = Mutex::new((Instant::now(), FxHashMap::default()));
        let own = jobs_of(std::process::id())?;
        // A job inside another adds no filter if that has one.
        let outermost = own.iter().rfind(|job| job.has_all_our_filters()).or(own.first());
        Ok(Visits { notes, filtered: outermost.copied().filter(|_| needs_filter), own, known })
    }

    /// Whether everybody's `syncfs` reaches the mount.
    pub(crate) fn hears_all(&self) -> bool {
        self.filtered.is_none()
    }

    /// What a [look](Self::look) has just found, which then stands for another.
    pub(crate) fn recall(&self, question: Question) -> Option<Visit> {
        if crate::trial::TRIAL.no_visits || question.1.is_none() && self.hears_all() {
            return Some(Visit { is_heard: true, is_noted: true });
        }
        let (since, answers) = &mut *self.known.lock();
        if since.elapsed() > MEMORY {
            *since = Instant::now();
            answers.clear();
        }
        answers.get(&question).copied()
    }

    /// Call before each change, lock or `open` that `thread` asks for.
    ///
    /// It may block: whoever looks at a process just as that ends is left to free its memory, which can wait for a mount.
    pub(crate) fn look(&self, (thread, stake): Question) -> Visit {
        let jobs = jobs_of(thread).ok();
        let leave_notes = |jobs: &[Job], stake| {
            let mut visitors = jobs.iter().take_while(|job| !self.own.contains(job));
            visitors.all(|&job| self.notes.leave(job, stake).is_ok())
        };
        let visit = Visit {
            is_heard: self.filtered.is_none_or(|job| jobs.as_ref().is_some_and(|it| it.contains(&job))),
            is_noted: stake.is_none_or(|stake| jobs.is_some_and(|jobs| leave_notes(&jobs, stake))),
        };
        self.known.lock().1.insert((thread, stake), visit);
        visit
    }
}
