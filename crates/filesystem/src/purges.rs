//! Which of a file's pages can be dropped before its right goes.
//!
//! Until it has gone, a read that would fill pages is *held*, since they would outlast it. But the kernel has locked those pages,
//! and a drop that met one would wait for the read. So the drop goes around them. They hold no bytes that anybody can use.
//!
//! The drop waits for earlier requests, though not for long. It then *overtakes* them: a read is held after all, and must be made again.
//!
//! The kernel sends only so many reads ahead, and locks the pages of the next unseen. So only a few are held, and the rest refused.

use std::ops::Range;

use deputy_client::{CallId, Purge};
use deputy_kernel_cache::{NodeId, Tid};
use deputy_proto::Ino;
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

/// For one file, before those that no thread waits for are refused.
const MAX_HELD: usize = 32;

#[derive(Default)]
pub(crate) struct Purges {
    /// Those that have a purge, or a request that keeps pages locked.
    files: FxHashMap<Ino, File>,
    /// Counts the reads that have passed a purge.
    passes: u64,
    pub(crate) doubted: Doubted,
}

/// The pages that must go although the right stays. Has the files for which a task is dropping them, since each takes a thread.
#[derive(Default)]
pub(crate) struct Doubted(FxHashMap<NodeId, RangeSet<u64>>);

impl Doubted {
    /// Returns whether that task must be started.
    pub(crate) fn add(&mut self, node: NodeId, pages: Range<u64>) -> bool {
        let is_first = !self.0.contains_key(&node);
        self.0.entry(node).or_default().extend(Some(pages).filter(|it| !it.is_empty()));
        is_first
    }

    pub(crate) fn has(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// After `None` the task must end.
    pub(crate) fn take(&mut self, node: NodeId) -> Option<RangeSet<u64>> {
        let pages = self.0.remove(&node).filter(|it| !it.is_empty())?;
        self.0.insert(node, RangeSet::new());
        Some(pages)
    }
}

#[derive(Default)]
struct File {
    purge: Option<Purge>,
    requests: FxHashMap<CallId, Request>,
    /// The count of passes at its last.
    last_pass: u64,
    /// The client core has been told that the pages are gone.
    is_dropped: bool,
}

#[derive(Default)]
struct Request {
    reader: Option<Tid>,
    is_refused: bool,
    pages: Range<u64>,
    is_in_way: bool,
    /// A read that has its bytes waits only for this machine.
    has_bytes: bool,
}

impl File {
    fn overtake(&mut self, is_over: bool) {
        for request in self.requests.values_mut().filter(|it| is_over || !it.has_bytes) {
            request.is_in_way = true;
        }
    }
}

fn around<'a>(requests: impl Iterator<Item = &'a Request>, stretch: &Range<u64>) -> Vec<Range<u64>> {
    let locked = RangeSet::from_iter(requests.map(|it| it.pages.clone()).filter(|it| !it.is_empty()));
    locked.gaps(stretch).collect()
}

impl Purges {
    fn with<T>(&mut self, ino: Ino, act: impl FnOnce(&mut File) -> T) -> T {
        let file = self.files.entry(ino).or_default();
        let result = act(file);
        if file.purge.is_none() && file.requests.is_empty() {
            self.files.remove(&ino);
        }
        result
    }

    pub(crate) fn begin(&mut self, purge: Purge) {
        self.with(purge.ino, |file| (file.purge, file.is_dropped) = (Some(purge), false));
    }

    /// What has been read by now is older than the right's end.
    pub(crate) fn end(&mut self, ino: Ino) {
        self.with(ino, |file| {
            file.overtake(true);
            file.purge = None;
        });
    }

    pub(crate) fn is_purged(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| file.purge.is_some())
    }

    /// Returns whether that has refused others. A thread that sends a read is not waiting for its earlier ones.
    pub(crate) fn enter_read(&mut self, ino: Ino, (id, thread): (CallId, Tid), pages: Range<u64>) -> bool {
        self.with(ino, |file| {
            let (is_in_way, reader) = (file.purge.is_some(), Some(thread));
            let refuses = is_in_way && file.requests.len() >= MAX_HELD && thread.is_visible();
            if refuses {
                for (&other, request) in &mut file.requests {
                    request.is_refused |= other < id && request.reader == reader;
                }
            }
            file.requests.insert(id, Request { reader, pages, is_in_way, ..Request::default() });
            refuses
        })
    }

    pub(crate) fn is_refused(&self, ino: Ino, id: CallId) -> bool {
        self.files[&ino].requests[&id].is_refused
    }

    /// It is never held. It may wait all the same, for the right to write.
    pub(crate) fn enter_write_back(&mut self, ino: Ino, id: CallId, pages: Range<u64>) {
        self.with(ino, |file| file.requests.insert(id, Request { pages, ..Request::default() }));
    }

    /// Whether the read may be made. A purge must then wait for it, like any that came before.
    /// One that `is_urgent` passes a purge that can still begin again.
    pub(crate) fn try_pass(&mut self, ino: Ino, id: CallId, is_urgent: bool) -> bool {
        let file = self.files.get_mut(&ino).expect("it has entered");
        let request = file.requests.get_mut(&id).expect("it has entered");
        if request.is_in_way && (file.purge.is_none() || is_urgent && !file.is_dropped) {
            (request.is_in_way, request.has_bytes) = (false, false);
            self.passes += u64::from(file.purge.is_some());
            file.last_pass = self.passes;
        }
        !request.is_in_way
    }

    pub(crate) fn note_bytes(&mut self, ino: Ino, id: CallId, has_bytes: bool) {
        self.with(ino, |file| file.requests.get_mut(&id).into_iter().for_each(|it| it.has_bytes = has_bytes));
    }

    /// Whether the drops that began at so many [`passes`](Self::passes) have missed nothing.
    pub(crate) fn try_finish(&mut self, purge: Purge, passes: Option<u64>) -> bool {
        let Some(file) = self.files.get_mut(&purge.ino).filter(|file| file.purge == Some(purge)) else {
            return passes.is_none_or(|passes| passes == self.passes);
        };
        file.is_dropped = Some(file.last_pass) <= passes;
        file.is_dropped
    }

    /// Whether the read may be answered with what it has got. It has left then.
    pub(crate) fn try_answer(&mut self, ino: Ino, id: CallId) -> bool {
        self.with(ino, |file| !file.requests[&id].is_in_way && file.requests.remove(&id).is_some())
    }

    pub(crate) fn leave(&mut self, ino: Ino, id: CallId) {
        self.with(ino, |file| file.requests.remove(&id));
    }

    pub(crate) fn overtake(&mut self, purge: Purge) {
        self.files
            .get_mut(&purge.ino)
            .filter(|file| file.purge == Some(purge))
            .into_iter()
            .for_each(|file| file.overtake(false));
    }

    /// `None` once the purge is over.
    pub(crate) fn passes(&self, purge: Purge) -> Option<u64> {
        self.during(purge).map(|_| self.passes)
    }

    /// The pages of `stretch` that no request in the way has. `None` once the purge is over.
    pub(crate) fn plan(&self, purge: Purge, stretch: &Range<u64>) -> Option<Vec<Range<u64>>> {
        let in_way = self.during(purge)?.requests.values().filter(|it| it.is_in_way);
        Some(around(in_way, stretch))
    }

    /// The pages that no request has, in the way or not.
    pub(crate) fn idle_pages(&self, ino: Ino) -> Vec<Range<u64>> {
        around(self.files.get(&ino).into_iter().flat_map(|it| it.requests.values()), &(0..u64::MAX))
    }

    pub(crate) fn oldest_write_back(&self, ino: Ino) -> Option<CallId> {
        self.files.get(&ino)?.requests.iter().filter(|(_, it)| it.reader.is_none()).map(|(&id, _)| id).min()
    }

    fn during(&self, purge: Purge) -> Option<&File> {
        self.files.get(&purge.ino).filter(|file| file.purge == Some(purge))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Ino = Ino(7);
    const PURGE: Purge = Purge { ino: FILE, number: 1, has_more: false };
    const ALL: &Range<u64> = &(0..u64::MAX);

    #[test]
    fn a_drop_goes_around_held_reads_and_then_around_all_that_it_has_overtaken() {
        let mut purges = Purges::default();
        assert!(!purges.enter_read(FILE, (CallId(1), Tid(1)), 0..1));
        purges.begin(PURGE);
        assert!(
            !purges.enter_read(FILE, (CallId(2), Tid(1)), 4..5) && !purges.try_pass(FILE, CallId(2), false)
        );
        purges.enter_write_back(FILE, CallId(3), 6..7);
        assert_eq!(purges.plan(PURGE, ALL), Some(vec![0..4, 5..u64::MAX]));
        purges.overtake(PURGE);
        assert_eq!(purges.plan(PURGE, ALL), Some(vec![1..4, 5..6, 7..u64::MAX]));
        assert!(!purges.try_answer(FILE, CallId(1)));
        purges.end(FILE);
        for id in [1, 2].map(CallId) {
            assert!(purges.try_pass(FILE, id, false) && purges.try_answer(FILE, id));
        }
        purges.leave(FILE, CallId(3));
        assert!(purges.files.is_empty());
    }

    #[test]
    fn an_urgent_read_has_a_purge_begin_again_unless_that_has_dropped_its_pages() {
        let mut purges = Purges::default();
        purges.begin(PURGE);
        [1, 2].into_iter().for_each(|id| _ = purges.enter_read(FILE, (CallId(id), Tid(1)), 0..1));
        assert!(purges.try_pass(FILE, CallId(1), true) && !purges.try_finish(PURGE, Some(0)));
        assert!(purges.try_finish(PURGE, Some(1)) && !purges.try_pass(FILE, CallId(2), true));
    }

    #[test]
    fn a_purge_that_is_no_longer_waited_for_begins_again_if_a_read_has_passed_it() {
        let mut purges = Purges::default();
        purges.begin(PURGE);
        let passes = purges.passes(PURGE);
        purges.enter_read(FILE, (CallId(1), Tid(1)), 0..1);
        assert!(purges.try_pass(FILE, CallId(1), true) && purges.try_answer(FILE, CallId(1)));
        purges.end(FILE);
        assert!(!purges.try_finish(PURGE, passes) && purges.try_finish(PURGE, purges.passes(PURGE)));
    }

    #[test]
    fn of_many_held_reads_only_the_last_of_each_thread_is_kept() {
        let (mut purges, last) = (Purges::default(), 2 * MAX_HELD as u64);
        purges.begin(PURGE);
        for id in 0..=last {
            purges.enter_read(FILE, (CallId(id), Tid(if id == 0 { 1 } else { 2 })), id..id + 1);
        }
        assert!((0..=last).filter(|&id| !purges.is_refused(FILE, CallId(id))).eq([0, last]));
    }

    #[test]
    fn a_read_is_answered_during_a_purge_that_waits_for_it_and_never_after_one() {
        let mut purges = Purges::default();
        [1, 2].into_iter().for_each(|id| _ = purges.enter_read(FILE, (CallId(id), Tid(1)), 0..1));
        purges.begin(PURGE);
        assert!(purges.try_answer(FILE, CallId(1)));
        purges.end(FILE);
        assert!(!purges.try_answer(FILE, CallId(2)));
    }
}
