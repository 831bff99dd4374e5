//! The sizes at which the kernel may have begun an append.
//!
//! It takes an append's offset from the size that it has, and may be told another before the request gets here. So a size counts
//! until a later write has been made while the kernel was known to be right. Writes take turns under the inode's lock.
//!
//! For one thread it ends sooner: with a getattr, which is held until the kernel is right, and which no write has in its middle.
//! For all it ends with a *fence*: the daemon takes the inode's lock itself, once the kernel is right.
//! Only a round ends with one, so the kernel is made to discard a new size that a lookup would bring.

use std::collections::BTreeMap;

use crate::recipients::Serial;
use crate::request::Tid;

const MAX_SIZES: usize = 1024;
const MAX_ASKERS: usize = 64;
/// No inode has it.
pub(crate) const NO_VERSION: u64 = u64::MAX;

/// Those besides the size that the kernel is to have now.
#[derive(Default)]
pub(crate) struct Ends {
    /// With each, what `added` was before it was last added.
    former: BTreeMap<u64, u64>,
    added: u64,
    /// The last threads to make a getattr, and what `added` was then.
    askers: Vec<(Tid, u64)>,
    /// The round whose fence is yet to be passed, and what `added` was when that began.
    fence: Option<(Serial, u64)>,
    /// The same, for the last that was passed.
    fenced: u64,
    /// There were too many, so any offset from here on may be one.
    from: Option<u64>,
    /// Where the kernel takes the last write to end. It may have yet to file the reply, and raise its size to that.
    pub(crate) last_write: u64,
    /// The inode's version when the kernel was last known to be right, unless this mount has since changed it unseen.
    pub(crate) version: u64,
}

impl Ends {
    pub(crate) fn new(version: u64) -> Ends {
        Ends { version, ..Ends::default() }
    }

    pub(crate) fn forget(&mut self, version: u64) {
        *self = Ends { last_write: self.last_write, ..Ends::new(version) };
    }

    pub(crate) fn add(&mut self, size: u64) {
        if self.from.is_none_or(|from| size < from)
            && self.former.insert(size, self.added).is_none()
            && self.former.len() > MAX_SIZES
        {
            self.from = self.former.pop_last().map(|(size, _)| size);
        }
        self.added += 1;
    }

    /// The kernel may be told this size.
    pub(crate) fn note_size(&mut self, size: u64) {
        if size < self.last_write {
            let end = std::mem::take(&mut self.last_write);
            self.add(end);
        }
    }

    pub(crate) fn unask(&mut self, thread: Tid) {
        self.askers.retain(|&(other, _)| other != thread);
    }

    pub(crate) fn asked(&mut self, thread: Tid) {
        self.unask(thread);
        if self.askers.len() == MAX_ASKERS {
            self.askers.remove(0);
        }
        self.askers.extend((self.added > 0).then_some((thread, self.added)));
    }

    pub(crate) fn awaits_fence(&self) -> bool {
        self.added > self.fenced
    }

    /// Returns whether there is any size for it to end.
    pub(crate) fn begin_fence(&mut self, round: Serial) -> bool {
        self.fence = self.awaits_fence().then_some((round, self.added));
        self.fence.is_some()
    }

    pub(crate) fn pass_fence(&mut self, round: Serial) {
        if let Some((_, added)) = self.fence.take_if(|(latest, _)| *latest == round) {
            self.fenced = added;
        }
    }

    /// Those that were added before this no longer count for `thread`.
    fn since(&self, thread: Tid) -> u64 {
        let asked = self.askers.iter().find(|&&(other, _)| other == thread).map_or(0, |&(_, added)| added);
        asked.max(self.fenced)
    }

    pub(crate) fn has_any_below(&self, thread: Tid, end: u64) -> bool {
        let since = self.since(thread);
        self.former.range(..end).any(|(_, &added)| added >= since)
            || self.from.is_some_and(|from| from < end && self.added > since)
    }

    pub(crate) fn contains(&self, thread: Tid, offset: u64) -> bool {
        let since = self.since(thread);
        self.former.get(&offset).is_some_and(|&added| added >= since)
            || self.from.is_some_and(|from| from <= offset && self.added > since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_size_is_forgotten_when_there_are_too_many() {
        let (mut ends, sizes) = (Ends::default(), (1..5000).map(|n| n * 7919 % 5000 * 2));
        sizes.clone().for_each(|size| ends.add(size));
        assert!(sizes.clone().all(|size| ends.contains(Tid(1), size)));
        assert_eq!((ends.former.len(), ends.contains(Tid(1), 3)), (MAX_SIZES, false));
    }

    #[test]
    fn a_fence_ends_only_the_sizes_from_before_its_round_and_only_once_it_is_passed() {
        let (mut ends, mut serial) = (Ends::default(), Serial::default());
        let counted = |ends: &Ends| Vec::from_iter((0..9).filter(|&size| ends.contains(Tid(1), size)));
        let [first, second] = [(); 2].map(|()| serial.advance());
        [2, 4].into_iter().for_each(|size| ends.add(size));
        assert!(ends.begin_fence(first));
        ends.add(6);
        assert!(ends.begin_fence(second));
        [4, 8].into_iter().for_each(|size| ends.add(size));
        ends.pass_fence(first);
        assert_eq!(counted(&ends), [2, 4, 6, 8]);
        ends.pass_fence(second);
        assert_eq!(counted(&ends), [4, 8]);
    }
}
