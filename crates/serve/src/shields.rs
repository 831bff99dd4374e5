//! Keeps a mapped page, which the kernel writes back whole, from undoing this mount's own changes to that page.
//!
//! A page can lack a write's bytes. The write may bypass it. Or the kernel copies them in, and before the request gets here the
//! page is dropped and read again. So those bytes get a *shield*, and write-backs leave them out until the pages have been
//! dropped. The write returns only then, so a store to those very bytes that is left out was made while it was under way.
//! Older kernels send a copy of a page, which can arrive after the page has gone. So a shield lasts until the page is read again.
//!
//! But a write into part of a page that the kernel lacked keeps that page locked until it is answered, and its request doesn't
//! say so. A drop that is stuck is taken for that. Such a page must be read before it can be mapped, and a read lifts the shield.
//! If it is written back without one, the guess was wrong, and a write-back that would change the bytes is refused.
//!
//! A write that fails has been copied into its pages all the same, and some kernels then read those again, over any stores. So they
//! too are dropped before it returns. If one is dirty, nothing shows whether the copy covered a store, and its write-back is refused.

use std::ops::Range;

use bytes::Bytes;
use deputy_client::{CallId, Handle};
use deputy_kernel_cache::Tid;
use deputy_proto::Ino;
use rangemap::{RangeMap, RangeSet};
use rustc_hash::{FxHashMap, FxHashSet};

/// The smallest there is. A read may fill less than its page, if the file ends there.
const PAGE_BYTES: u64 = 4096;

/// Has the files that may be mapped for writing, or have a request under way.
#[derive(Default)]
pub(crate) struct Shields {
    files: FxHashMap<Ino, File>,
    last: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ShieldId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    Read,
    WriteBack,
    /// A write, or the punching of a hole.
    Change,
}

/// Where a change has landed.
#[derive(Clone, Debug)]
pub(crate) enum Landing {
    /// Here, through the page cache.
    InPages(Range<u64>),
    PastPages(Range<u64>),
    /// Somewhere from here on.
    Beyond {
        offset: u64,
        is_direct: bool,
    },
    /// Only in the page cache, since it has failed.
    Failed(Range<u64>),
    /// It is about to fail, but may stand: it has been made, or its caller is dying. So a write-back may carry it.
    Unconfirmed(Range<u64>),
}

#[derive(Default)]
struct File {
    /// The descriptors that allow stores through a mapping.
    mappers: FxHashSet<Handle>,
    under_way: Vec<(CallId, Work, Range<u64>)>,
    /// Who last had each page read, since the last change. Earlier reads came before the kernel copied the next one's bytes.
    readers: RangeMap<u64, Tid>,
    /// Those whose pages are being dropped.
    shields: Vec<Shield>,
    /// What remains of the others: whether a write-back of those bytes is refused.
    dropped: RangeMap<u64, bool>,
    /// These were read while the kernel had the wrong size, so a zero there may be its own doing.
    past_the_end: RangeSet<u64>,
}

struct Shield {
    id: ShieldId,
    bytes: RangeSet<u64>,
    rule: Rule,
}

enum Rule {
    Allow,
    LeaveOut,
    /// Unless the write-back agrees with this write.
    Refuse(Option<(u64, Bytes)>),
}

/// The pages that must be dropped before a change returns.
#[derive(Clone, Debug)]
pub struct Suspects {
    pub(crate) ino: Ino,
    pub(crate) shield: ShieldId,
    pub(crate) range: Range<u64>,
    /// Whether the change itself may hold one of them locked.
    pub(crate) may_be_locked: bool,
    /// Who had them read.
    pub(crate) readers: Vec<Tid>,
}

impl Shields {
    fn with<T>(&mut self, ino: Ino, act: impl FnOnce(&mut File) -> T) -> T {
        let file = self.files.entry(ino).or_default();
        let result = act(file);
        if file.mappers.is_empty() && file.under_way.is_empty() && file.shields.is_empty() {
            self.files.remove(&ino);
        }
        result
    }

    pub(crate) fn opened(&mut self, ino: Ino, handle: Handle) {
        self.with(ino, |file| file.mappers.insert(handle));
    }

    /// Of write-backs, until those bytes are read again or written.
    pub(crate) fn leave_out_zeros(&mut self, ino: Ino, range: Range<u64>) {
        self.with(ino, |file| file.past_the_end.insert(range));
    }

    pub(crate) fn released(&mut self, ino: Ino, handle: Handle) {
        self.with(ino, |file| {
            file.mappers.remove(&handle);
            if file.mappers.is_empty() {
                file.dropped.clear();
                file.past_the_end.clear();
            }
        });
    }

    pub(crate) fn may_be_mapped(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| !file.mappers.is_empty())
    }

    pub(crate) fn is_under_way(&self, ino: Ino, work: Work, range: &Range<u64>) -> bool {
        let mut all = self.files.get(&ino).into_iter().flat_map(|file| &file.under_way);
        all.any(|(_, other, at)| *other == work && at.start < range.end && range.start < at.end)
    }

    /// The kernel reads only pages that it lacks, once their last write-back has been answered.
    pub(crate) fn begin_read(&mut self, ino: Ino, id: CallId, thread: Tid, range: Range<u64>) {
        if let Some(file) = self.files.get_mut(&ino).filter(|_| !range.is_empty()) {
            file.lift(&(range.start..range.end.next_multiple_of(PAGE_BYTES)));
            file.readers.insert(range.clone(), thread);
            file.under_way.push((id, Work::Read, range));
        }
    }

    /// A read that may yet be refused, and so lifts nothing. It has its page locked all the same.
    pub(crate) fn await_read(&mut self, ino: Ino, id: CallId, range: Range<u64>) {
        self.with(ino, |file| file.under_way.push((id, Work::Read, range)));
    }

    /// It may be made once no write-back of `range` is under way.
    pub(crate) fn begin_change(&mut self, ino: Ino, id: CallId, range: Range<u64>) {
        self.with(ino, |file| file.under_way.push((id, Work::Change, range)));
    }

    /// For when no change of those bytes is under way. Returns the parts to write, or `None` if it must be refused.
    pub(crate) fn begin_write_back(
        &mut self,
        ino: Ino,
        id: CallId,
        offset: u64,
        data: &[u8],
    ) -> Option<Vec<Range<u64>>> {
        let range = offset..offset + data.len() as u64;
        self.with(ino, |file| {
            file.under_way.push((id, Work::WriteBack, range.clone()));
            let mut left_out = RangeSet::new();
            for shield in &file.shields {
                for at in shield.bytes.overlapping(&range) {
                    let at = at.start.max(range.start)..at.end.min(range.end);
                    let within = |start: u64| (at.start - start) as usize..(at.end - start) as usize;
                    match &shield.rule {
                        Rule::Allow => {}
                        Rule::LeaveOut => left_out.insert(at),
                        Rule::Refuse(Some((start, ours))) if ours[within(*start)] == data[within(offset)] => {
                        }
                        Rule::Refuse(_) => return None,
                    }
                }
            }
            for (at, &is_refused) in file.dropped.overlapping(&range) {
                if is_refused {
                    return None;
                }
                left_out.insert(at.clone());
            }
            let doubtful = file.past_the_end.overlapping(&range).flat_map(|at| at.clone());
            let zeros = doubtful.filter(|at| range.contains(at) && data[(at - offset) as usize] == 0);
            left_out.extend(zeros.map(|at| at..at + 1));
            let parts = Vec::from_iter(left_out.gaps(&range));
            parts.iter().for_each(|part| file.past_the_end.remove(part.clone()));
            Some(parts)
        })
    }

    pub(crate) fn end(&mut self, ino: Ino, id: CallId) {
        self.with(ino, |file| file.under_way.retain(|&(other, ..)| other != id));
    }

    /// Before the [`end`](Self::end) of a change that has been made, or has reached the page cache.
    pub(crate) fn landed(&mut self, ino: Ino, landing: Landing) -> Option<Suspects> {
        self.last += 1;
        let id = ShieldId(self.last);
        self.with(ino, |file| {
            let read = std::mem::take(&mut file.readers);
            let (range, rule, may_be_locked) = match landing {
                Landing::InPages(range) if !read.overlaps(&range) => {
                    file.lift(&range);
                    return None;
                }
                Landing::InPages(range) => (range, Rule::LeaveOut, true),
                Landing::PastPages(range) => (range, Rule::LeaveOut, false),
                Landing::Beyond { offset, is_direct } => (offset..u64::MAX, Rule::Refuse(None), !is_direct),
                Landing::Failed(range) => (range, Rule::Refuse(None), true),
                Landing::Unconfirmed(range) => (range, Rule::Allow, true),
            };
            if range.is_empty() {
                return None;
            }
            file.lift(&range);
            file.shields.push(Shield { id, bytes: RangeSet::from([range.clone()]), rule });
            let readers = read.overlapping(&range).map(|(_, &thread)| thread).collect();
            Some(Suspects { ino, shield: id, range, may_be_locked, readers })
        })
    }

    pub(crate) fn stands(&self, suspects: &Suspects) -> bool {
        let mut all = self.files.get(&suspects.ino).into_iter().flat_map(|file| &file.shields);
        all.any(|shield| shield.id == suspects.shield)
    }

    /// Whether some of those pages may not have been dropped.
    pub(crate) fn may_have_left(&self, suspects: &Suspects) -> bool {
        self.stands(suspects) || !self.may_be_mapped(suspects.ino)
    }

    /// The write of `data` returns, though its pages are yet to be dropped.
    pub(crate) fn outlast(&mut self, suspects: &Suspects, data: Bytes) {
        self.with(suspects.ino, |file| {
            let is_it =
                |shield: &&mut Shield| shield.id == suspects.shield && matches!(shield.rule, Rule::LeaveOut);
            if let Some(shield) = file.shields.iter_mut().find(is_it) {
                shield.rule = Rule::Refuse(Some((suspects.range.start, data)));
            }
        });
    }

    /// No page of the file can be dirty.
    pub(crate) fn forget(&mut self, suspects: &Suspects) {
        self.with(suspects.ino, |file| file.shields.retain(|shield| shield.id != suspects.shield));
    }

    pub(crate) fn dropped(&mut self, suspects: &Suspects) {
        self.with(suspects.ino, |file| {
            for Shield { bytes, rule, .. } in
                file.shields.extract_if(.., |shield| shield.id == suspects.shield)
            {
                let is_refused = match rule {
                    Rule::Allow => continue,
                    Rule::LeaveOut => false,
                    Rule::Refuse(_) => true,
                };
                file.dropped.extend(bytes.into_iter().map(|range| (range, is_refused)));
            }
        });
    }
}

impl File {
    fn lift(&mut self, range: &Range<u64>) {
        if !range.is_empty() {
            self.shields.iter_mut().for_each(|shield| shield.bytes.remove(range.clone()));
            self.dropped.remove(range.clone());
            self.past_the_end.remove(range.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Ino = Ino(7);
    const CALL: CallId = CallId(2);
    const PAGE: Range<u64> = 0..8;

    fn mapped() -> Shields {
        let mut shields = Shields::default();
        shields.opened(FILE, Handle(1));
        shields
    }

    fn read(shields: &mut Shields) {
        shields.begin_read(FILE, CALL, Tid(9), PAGE);
        shields.end(FILE, CALL);
    }

    fn write_back(shields: &mut Shields, page: &[u8; 8]) -> Option<Vec<Range<u64>>> {
        let parts = shields.begin_write_back(FILE, CALL, 0, page);
        shields.end(FILE, CALL);
        parts
    }

    #[test]
    fn a_write_back_leaves_a_change_out_until_the_page_is_read_again() {
        let mut shields = mapped();
        let suspects = shields.landed(FILE, Landing::PastPages(2..4)).unwrap();
        assert_eq!(write_back(&mut shields, b"..old..."), Some(vec![0..2, 4..8]));
        shields.dropped(&suspects);
        assert_eq!(write_back(&mut shields, b"..old..."), Some(vec![0..2, 4..8]));
        read(&mut shields);
        assert_eq!(write_back(&mut shields, b"..any..."), Some(vec![PAGE]));
        shields.released(FILE, Handle(1));
        assert!(shields.files.is_empty());
    }

    #[test]
    fn a_write_through_the_cache_is_missing_only_from_a_page_that_was_read_since_the_last() {
        let mut shields = mapped();
        read(&mut shields);
        assert_eq!(shields.landed(FILE, Landing::InPages(2..4)).unwrap().readers, [Tid(9)]);
        assert!(shields.landed(FILE, Landing::InPages(2..4)).is_none());
    }

    #[test]
    fn a_page_that_holds_a_failed_write_is_refused_until_it_is_read_again() {
        let mut shields = mapped();
        let suspects = shields.landed(FILE, Landing::Failed(2..5)).unwrap();
        assert_eq!(write_back(&mut shields, b"..new..!"), None);
        shields.outlast(&suspects, "new".into());
        assert_eq!(write_back(&mut shields, b"..new..!"), None);
        shields.dropped(&suspects);
        assert_eq!(write_back(&mut shields, b"..new..!"), None);
        read(&mut shields);
        assert_eq!(write_back(&mut shields, b"..old..!"), Some(vec![PAGE]));
    }

    #[test]
    fn a_page_that_holds_an_unconfirmed_write_is_dropped_and_saved_whole() {
        let mut shields = mapped();
        let suspects = shields.landed(FILE, Landing::Unconfirmed(2..5)).unwrap();
        shields.outlast(&suspects, "new".into());
        assert_eq!(write_back(&mut shields, b"..any..!"), Some(vec![PAGE]));
        shields.dropped(&suspects);
        assert_eq!(write_back(&mut shields, b"..any..!"), Some(vec![PAGE]));
    }

    #[test]
    fn once_the_write_has_returned_only_a_page_that_has_been_read_again_may_change_its_bytes() {
        let mut shields = mapped();
        read(&mut shields);
        let suspects = shields.landed(FILE, Landing::InPages(2..5)).unwrap();
        shields.outlast(&suspects, "new".into());
        assert_eq!(write_back(&mut shields, b"..new..!"), Some(vec![PAGE]));
        assert_eq!(write_back(&mut shields, b"..old..!"), None);
        read(&mut shields);
        assert_eq!(write_back(&mut shields, b"..old..!"), Some(vec![PAGE]));
    }
}
