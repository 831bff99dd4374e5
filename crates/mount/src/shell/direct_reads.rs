//! Finding the threads whose direct reads have hold of a mapped file's pages.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use deputy_filesystem::DirectRead;
use deputy_proto::Ino;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::read_call::ReadCall;
use super::system_call::number;
use crate::kernel::DeviceNumber;
use crate::task::{Task, leased_inode};

/// A thread that has run for this long without a sleep is no longer about to wait for a direct read.
const STEP_TIME: Duration = Duration::from_millis(20);
/// A drop writes each page back by itself. So after a search through more descriptors than this, the next is put off.
const FEW_DESCRIPTORS: u32 = 64;
const PAUSE_FOR_EACH_FURTHER: Duration = Duration::from_micros(100);

/// Those who have used one file's pages through a descriptor that can store.
#[derive(Default)]
pub(super) struct Users(Mutex<State>);

#[derive(Default)]
struct State {
    processes: FxHashSet<i32>,
    last_filler: Option<Task>,
    /// The threads that have been seen in such a read. `/proc` shows nothing of one that is awake, so with each is how long it had
    /// run when it was first found so.
    readers: FxHashMap<Task, Option<Duration>>,
    /// One has been seen with all that an asynchronous direct read takes.
    may_submit: bool,
    has_lease: bool,
    next_search: Option<Instant>,
}

impl State {
    fn search_descriptors(&mut self, ino: Ino) {
        if self.may_submit || self.next_search.is_some_and(|it| Instant::now() < it) {
            return;
        }
        // A process's own contexts show only among its mappings, which an `mmap` that waits for the write-back has locked.
        let has_aio = || fs::read("/proc/sys/fs/aio-nr").is_ok_and(|it| it != b"0\n");
        let mut count = 0_u32;
        self.has_lease = false;
        for &process in &self.processes {
            let (process, mut has_source) = (Task(process.cast_unsigned()), false);
            for about in process.descriptors() {
                let field = |name| about.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
                let flags = field("flags:").and_then(|it| i32::from_str_radix(it, 8).ok()).unwrap_or(0);
                // A ring's registered files need no descriptors.
                has_source |= flags & libc::O_DIRECT != 0 && flags & libc::O_ACCMODE != libc::O_WRONLY
                    || field("UserFiles:").is_some_and(|it| it != "0");
                self.has_lease |= leased_inode(&about) == Some(ino.0);
                count += 1;
            }
            self.may_submit |= has_source && (has_aio() || process.has_io_uring());
        }
        self.next_search =
            Some(Instant::now() + PAUSE_FOR_EACH_FURTHER * count.saturating_sub(FEW_DESCRIPTORS));
    }
}

impl Users {
    /// It has had a page filled.
    pub(super) fn add(&self, thread: Task) {
        let is_reading = thread.is_in_direct_read();
        let mut state = self.0.lock();
        state.readers.extend(is_reading.then_some((thread, None)));
        if state.last_filler.replace(thread) != Some(thread) {
            state.processes.extend(thread.belonging().map(|it| it.process));
        }
    }

    /// Those of their threads that may be in a direct read now, into any memory.
    pub(super) fn suspects(&self, ino: Ino) -> Vec<Task> {
        let state = &mut *self.0.lock();
        state.search_descriptors(ino);
        let mut threads = Vec::new();
        state.processes.retain(|process| {
            let Ok(listing) = fs::read_dir(format!("/proc/{process}/task")) else { return false };
            threads.extend(listing.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok().map(Task)));
            true
        });
        threads.retain(|&thread| match (thread.call(), state.readers.get_mut(&thread)) {
            (Some(call), awake_since) => {
                awake_since.into_iter().for_each(|it| *it = None);
                // A stack takes longer to read, and most threads of a large program wait for a futex.
                number(&call) != Some(libc::SYS_futex) && thread.is_in_direct_read()
            }
            (None, Some(since)) => {
                thread.time_on_core().is_some_and(|time| time < *since.get_or_insert(time) + STEP_TIME)
            }
            (None, None) => false,
        });
        threads
    }

    pub(super) fn when_idle(&self) -> DirectRead {
        match &*self.0.lock() {
            State { may_submit: true, .. } => DirectRead::MayBeSubmitted,
            State { readers, .. } if !readers.is_empty() => DirectRead::Over,
            State { has_lease: true, .. } => DirectRead::NoSignButLease,
            _ => DirectRead::NoSign,
        }
    }

    /// How a suspect's read stands to the bytes `range` of `ino`. This may block.
    pub(super) fn examine(
        &self,
        thread: Task,
        mount: DeviceNumber,
        ino: Ino,
        range: &Range<u64>,
    ) -> DirectRead {
        let Some(call) = thread.call() else { return DirectRead::Unseen };
        if let Some(read) = ReadCall::of(&call) {
            // The mount writes the bytes of its own reads to the file, and waits for the pages to be dropped.
            if read.is_from(thread, mount) || read.misses(thread, mount, ino, range) {
                return self.when_idle();
            }
        }
        // It may have gone on to another call since it became a suspect.
        let is_in_it = thread.is_in_direct_read() && thread.call() == Some(call);
        if is_in_it { self.presume(thread) } else { DirectRead::Unseen }
    }

    /// For a suspect whose buffer may be in the file.
    pub(super) fn presume(&self, thread: Task) -> DirectRead {
        self.0.lock().readers.insert(thread, None);
        if thread.awaits_page() { DirectRead::AwaitsPage } else { DirectRead::UnderWay }
    }
}
