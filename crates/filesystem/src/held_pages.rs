//! The pages that were written back last, and which of their bytes have changed since.
//!
//! A file has one page at an offset at a time, and a new one comes only by a fill. So a write-back is of the very page that
//! is held here, unless a fill has given that a *successor*.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use deputy_proto::Ino;

use crate::errno::Result;
use crate::host::PageHold;

/// Each takes a descriptor, and a look at every sync of its file.
const MAX_BATCHES: usize = 4096;
const MAX_BYTES: usize = 32 << 20;
const MAX_BATCH_BYTES: u64 = 1 << 20;
/// So many batches with changes may be passed over to make room for one.
const MAX_SPARED: usize = 4;
/// Each fill looks at all the pages that its offset has had. One goes when so many of its successors have been written back.
const MAX_SUCCESSORS: u64 = 64;
/// A read leaves some bytes as they were. Changes that are less than a sector apart count as one.
const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct HeldPages {
    batches: BTreeMap<Key, Batch>,
    /// The first is the next to go.
    queue: BTreeMap<u64, Key>,
    bytes: usize,
    clock: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    ino: Ino,
    offset: u64,
    written_at: u64,
}

/// The pages of one write-back.
struct Batch {
    hold: Box<dyn PageHold>,
    len: usize,
    queued_at: u64,
    /// Those that still matter, by their offsets in the file.
    pages: BTreeMap<u64, Page>,
}

#[derive(Default)]
struct Page {
    /// What it had when the file last took its bytes.
    saved: Bytes,
    saved_at: u64,
    /// For each byte, whether the file has had it from elsewhere since. It is empty if none.
    outdated: Vec<bool>,
    has_successor: bool,
    /// Its latest successor has not been written back.
    has_new_successor: bool,
    written_successors: u64,
    /// A read has been saved from it, which its latest successor lacks. That is about to be dropped.
    is_ahead: bool,
}

/// A page that was seen to differ from what has been saved of it.
pub(crate) struct Change {
    key: Key,
    offset: u64,
    bytes: Bytes,
    seen_at: u64,
}

impl Page {
    /// Whether to save the bytes that it has `now` would change any of `successor` in which no store shows.
    fn would_replace(&self, now: &[u8], successor: &[u8]) -> bool {
        let mut bytes = self.saved.iter().zip(now).zip(successor).enumerate();
        self.has_successor
            && bytes.any(|(at, ((old, new), other))| {
                new != old && other == old && self.outdated.get(at) != Some(&true)
            })
    }

    /// Returns whether any byte is left that is not outdated.
    fn outdate(&mut self, is_outdated: impl Fn(usize, u8) -> bool) -> bool {
        self.outdated.resize(self.saved.len(), false);
        for (at, (flag, &byte)) in self.outdated.iter_mut().zip(&self.saved).enumerate() {
            *flag |= is_outdated(at, byte);
        }
        self.outdated.contains(&false)
    }
}

impl HeldPages {
    /// Call before [`written_back`](Self::written_back). Returns whether a read has landed in a page whose successor lacks it, and has stores.
    /// A store may have put back the very bytes that the read replaced, and nothing shows that. So such a read is given up.
    pub(crate) fn give_up_overtaken(&mut self, (ino, offset): (Ino, u64), data: &Bytes) -> bool {
        let (range, mut has_given_up) = (offset..offset + data.len() as u64, false);
        for key in self.keys(ino, &range) {
            if !self.batches[&key].pages.range(range.clone()).any(|(_, it)| it.has_successor) {
                continue;
            }
            has_given_up |= self.batches[&key].pages.range(range.clone()).any(|(_, it)| it.is_ahead);
            for change in self.look(key, &range).unwrap_or_default() {
                let newer = data.get(change.offset.wrapping_sub(offset) as usize..).unwrap_or_default();
                let pages = &mut self.batches.get_mut(&key).expect("it was just found").pages;
                if pages[&change.offset].would_replace(&change.bytes, newer) {
                    pages.remove(&change.offset);
                    has_given_up = true;
                }
            }
        }
        has_given_up
    }

    /// The kernel has sent `data` from its pages, which are in `hold` if they could be had. No more than `most_holds` can.
    pub(crate) fn written_back(
        &mut self,
        (ino, offset): (Ino, u64),
        data: &Bytes,
        page_bytes: usize,
        (hold, most_holds): (Option<Box<dyn PageHold>>, usize),
    ) {
        self.retain(ino, offset..offset + data.len() as u64, |start, page| {
            let newer = data.get(start.wrapping_sub(offset) as usize..).unwrap_or_default();
            page.written_successors += u64::from(std::mem::take(&mut page.has_new_successor));
            page.has_successor && page.outdate(|at, byte| newer.get(at).is_some_and(|&it| it != byte))
        });
        // The next ones are taken before room is made for them.
        let most = MAX_BATCHES.min(most_holds - most_holds / 8);
        let Some(hold) = hold.filter(|_| self.make_room(data.len(), most)) else { return };
        let now = self.tick();
        let page = |it| Page { saved: data.slice_ref(it), saved_at: now, ..Page::default() };
        let pages = (offset..).step_by(page_bytes).zip(data.chunks(page_bytes).map(page)).collect();
        self.insert(
            Key { ino, offset, written_at: now },
            Batch { hold, len: data.len(), queued_at: now, pages },
        );
    }

    /// The kernel has new pages for `range`.
    pub(crate) fn filled(&mut self, ino: Ino, range: Range<u64>) {
        self.retain(ino, range, |_, page| {
            (page.has_successor, page.has_new_successor) = (true, true);
            true
        });
    }

    /// Call it when the changes in `range` have just been saved, and a fill is about to read them.
    pub(crate) fn retire(&mut self, ino: Ino, range: Range<u64>) {
        self.retain(ino, range, |_, page| {
            page.is_ahead = false;
            page.written_successors < MAX_SUCCESSORS
        });
    }

    /// A call changes these bytes, and so comes after any read into them that has begun.
    pub(crate) fn overwritten(&mut self, ino: Ino, range: Range<u64>) {
        self.retain(ino, range.clone(), |start, page| {
            page.outdate(|at, _| range.contains(&(start + at as u64)))
        });
    }

    pub(crate) fn forget(&mut self, ino: Ino) {
        self.retain(ino, 0..u64::MAX, |_, _| false);
    }

    pub(crate) fn files(&self) -> Vec<Ino> {
        let mut files = Vec::from_iter(self.batches.keys().map(|it| it.ino));
        files.dedup();
        files
    }

    /// Of the pages that have any of `range`, oldest first.
    pub(crate) fn changes(&mut self, ino: Ino, range: &Range<u64>) -> Result<Vec<Change>> {
        let (mut keys, mut changes) = (self.keys(ino, range), Vec::new());
        keys.sort_by_key(|it| it.written_at);
        for key in keys {
            changes.extend(self.look(key, range)?);
        }
        Ok(changes)
    }

    /// The offsets and bytes of `change` that the file still lacks. A write-back of its page has left none.
    pub(crate) fn unsaved(&mut self, change: &Change) -> Vec<(u64, Bytes)> {
        let Some(page) = self.page_before(change) else { return Vec::new() };
        let (mut runs, mut may_join) = (Vec::<Range<usize>>::new(), false);
        for (at, (old, new)) in page.saved.iter().zip(&change.bytes).enumerate() {
            if page.outdated.get(at) == Some(&true) {
                may_join = false;
            } else if old != new {
                match runs.last_mut() {
                    Some(last) if may_join && at - last.end < SECTOR_BYTES => last.end = at + 1,
                    _ => runs.push(at..at + 1),
                }
                may_join = true;
            }
        }
        runs.into_iter().map(|it| (change.offset + it.start as u64, change.bytes.slice(it))).collect()
    }

    pub(crate) fn saved(&mut self, change: &Change) {
        let is_written = !self.unsaved(change).is_empty();
        if let Some(page) = self.page_before(change) {
            page.is_ahead |= is_written && page.has_successor;
            (page.saved, page.saved_at) = (change.bytes.clone(), change.seen_at);
        }
    }

    fn page_before(&mut self, change: &Change) -> Option<&mut Page> {
        let page = self.batches.get_mut(&change.key)?.pages.get_mut(&change.offset)?;
        (page.saved_at < change.seen_at).then_some(page)
    }

    fn look(&mut self, key: Key, range: &Range<u64>) -> Result<Vec<Change>> {
        let (seen_at, batch, mut changes) = (self.tick(), &self.batches[&key], Vec::new());
        let wanted = || batch.pages.iter().filter(|(at, it)| overlaps(**at, it.saved.len(), range));
        let (Some((&first, _)), Some((&last, end))) = (wanted().next(), wanted().next_back()) else {
            return Ok(changes);
        };
        let part = (first - key.offset) as usize..(last - key.offset) as usize + end.saved.len();
        batch.hold.show(part, &mut |all| {
            for (&offset, page) in wanted() {
                let bytes = &all[(offset - first) as usize..][..page.saved.len()];
                if bytes != page.saved {
                    changes.push(Change { key, offset, bytes: Bytes::copy_from_slice(bytes), seen_at });
                }
            }
        })?;
        Ok(changes)
    }

    /// A batch with changes stays until those are saved.
    fn make_room(&mut self, len: usize, most_batches: usize) -> bool {
        let mut spared = 0;
        while self.batches.len() >= most_batches || self.bytes + len > MAX_BYTES {
            let Some(&key) = self.queue.values().next().filter(|_| spared < MAX_SPARED) else { return false };
            let is_idle = self.look(key, &(0..u64::MAX)).is_ok_and(|it| it.is_empty());
            let batch = self.remove(key);
            if !is_idle {
                let queued_at = self.tick();
                self.insert(key, Batch { queued_at, ..batch });
                spared += 1;
            }
        }
        len as u64 <= MAX_BATCH_BYTES
    }

    /// Shows `keep` each page that has any of `range`, with its offset.
    fn retain(&mut self, ino: Ino, range: Range<u64>, mut keep: impl FnMut(u64, &mut Page) -> bool) {
        for key in self.keys(ino, &range) {
            let pages = &mut self.batches.get_mut(&key).expect("it was just found").pages;
            pages.retain(|&start, page| !overlaps(start, page.saved.len(), &range) || keep(start, page));
            if pages.is_empty() {
                self.remove(key);
            }
        }
    }

    fn keys(&self, ino: Ino, range: &Range<u64>) -> Vec<Key> {
        let key = |offset| Key { ino, offset, written_at: 0 };
        let near = self.batches.range(key(range.start.saturating_sub(MAX_BATCH_BYTES))..);
        let near = near.take_while(|(it, _)| **it < key(range.end));
        near.filter(|(key, batch)| overlaps(key.offset, batch.len, range)).map(|(key, _)| *key).collect()
    }

    fn insert(&mut self, key: Key, batch: Batch) {
        self.bytes += batch.len;
        self.queue.insert(batch.queued_at, key);
        self.batches.insert(key, batch);
    }

    fn remove(&mut self, key: Key) -> Batch {
        let batch = self.batches.remove(&key).expect("it is held");
        self.bytes -= batch.len;
        self.queue.remove(&batch.queued_at);
        batch
    }

    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }
}

fn overlaps(start: u64, len: usize, range: &Range<u64>) -> bool {
    start.max(range.start) < (start + len as u64).min(range.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Ino = Ino(7);

    /// A page in which a read has landed.
    struct Landed;

    impl PageHold for Landed {
        fn show(&self, part: Range<usize>, look: &mut dyn FnMut(&[u8])) -> Result<()> {
            look(&b"read"[part]);
            Ok(())
        }
    }

    /// The write-back would leave out the bytes that the sync has written.
    #[test]
    fn a_store_that_comes_while_a_sync_saves_a_read_is_not_dropped_in_silence() {
        for is_filled_again in [false, true] {
            let mut held = HeldPages::default();
            held.written_back((FILE, 0), &"....".into(), 4, (Some(Box::new(Landed)), 8));
            held.filled(FILE, 0..4);
            held.retire(FILE, 0..4);
            let changes = held.changes(FILE, &(0..4)).unwrap();
            assert_eq!(held.unsaved(&changes[0]), [(0, "read".into())]);
            held.saved(&changes[0]);
            if is_filled_again {
                held.filled(FILE, 0..4);
                held.retire(FILE, 0..4);
            }
            assert_eq!(held.give_up_overtaken((FILE, 0), &"mine".into()), !is_filled_again);
        }
    }
}
