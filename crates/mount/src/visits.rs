//! Changes by a process that belongs to another job than the mount's, or to none.
//!
//! A job's supervisor is an ancestor of all its processes, and is known by its [`JobName`]. Before a mount takes a change or an exclusive lock from
//! some job other than those that it runs in itself, it leaves a [note](notes), which has that job save this mount too.
//! And if `syncfs` arrives only through a job's filter, a change by a process outside that job is saved before it is answered.

mod lineage;
pub(crate) mod notes;

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

pub(crate) use self::lineage::JobName;
use self::lineage::{Job, jobs_of};
use self::notes::Notes;

/// How long an answer holds for a thread's id. No machine goes through all its ids that soon.
const MEMORY: Duration = Duration::from_millis(100);

pub(crate) struct Visits {
    pub(crate) notes: Notes,
    /// The jobs that this mount runs in, from the innermost.
    own: Vec<Job>,
    /// The one whose processes alone have the filter that `syncfs` needs.
    filtered: Option<Job>,
    /// The answers of [`Visits::look`] since some instant.
    known: Mutex<(Instant, FxHashMap<u32, bool>)>,
}

impl Visits {
    /// The mount `needs_filter` if the kernel would keep `syncfs` from it.
    pub(crate) fn new(needs_filter: bool) -> io::Result<Visits> {
        let known = Mutex::new((Instant::now(), FxHashMap::default()));
        let own = jobs_of(std::process::id())?;
        // A job inside another adds no filter if that has one.
        let outermost = own.iter().rfind(|job| job.has_all_our_filters()).or(own.first());
        Ok(Visits {
            notes: Notes::default(),
            filtered: outermost.copied().filter(|_| needs_filter),
            own,
            known,
        })
    }

    /// What a [look](Self::look) has just found, which then stands for another.
    pub(crate) fn recall(&self, thread: u32) -> Option<bool> {
        let (since, answers) = &mut *self.known.lock();
        if since.elapsed() > MEMORY {
            *since = Instant::now();
            answers.clear();
        }
        answers.get(&thread).copied()
    }

    /// Call before each change that `thread` asks for. Returns whether that must be saved before it is answered.
    /// Such a change needs neither a note nor a filter, so that is the answer to any failure.
    ///
    /// It may block: whoever looks at a process just as that ends is left to free its memory, which can wait for a mount.
    pub(crate) fn look(&self, thread: u32) -> bool {
        let must_save = jobs_of(thread).map_or(true, |jobs| {
            let mut visitors = jobs.iter().take_while(|job| !self.own.contains(job));
            let is_unfiltered = self.filtered.is_some_and(|job| !jobs.contains(&job));
            visitors.any(|&job| self.notes.leave(job).is_err()) || is_unfiltered
        });
        self.known.lock().1.insert(thread, must_save);
        must_save
    }
}
