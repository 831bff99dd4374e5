//! A cached directory: the entries that are known, and the rights on names that make them so.

use deputy_proto::{Entries, Instant, Mode, NameRange, Seq, Span};

pub(crate) struct Dir {
    /// All of them under a right on the whole. Otherwise exactly those within `parts`.
    pub(crate) entries: Entries,
    /// Disjoint and sorted. Empty under a right to write the whole.
    pub(crate) parts: Vec<Part>,
    /// Until then it counts as being changed, if it is held only in part, and the shard is not asked for its times.
    pub(crate) changing_until: Instant,
    /// Since when this client has had it without a recall. Zero if it made it.
    pub(crate) undisturbed_since: Instant,
    pub(crate) was_listed: bool,
}

/// A right on some names.
#[derive(Clone)]
pub(crate) struct Part {
    pub(crate) range: NameRange,
    pub(crate) mode: Mode,
    pub(crate) used_at: Instant,
    /// The last batch that relies on it.
    pub(crate) dirty: Seq,
    /// Until when the front cache may hold answers about these names.
    pub(crate) exposed_until: Instant,
}

impl Dir {
    pub(crate) fn new(undisturbed_since: Instant) -> Dir {
        Dir {
            entries: Entries::default(),
            parts: Vec::new(),
            changing_until: Instant::default(),
            undisturbed_since,
            was_listed: false,
        }
    }

    fn index_of(&self, name: &[u8]) -> Option<usize> {
        let index = self.parts.partition_point(|part| *part.range.end <= *name);
        self.parts.get(index).is_some_and(|part| part.range.contains(name)).then_some(index)
    }

    pub(crate) fn part_mut(&mut self, name: &[u8]) -> Option<&mut Part> {
        self.index_of(name).map(|index| &mut self.parts[index])
    }

    pub(crate) fn parts_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Part> {
        self.parts.iter().filter(move |part| match span {
            Span::Whole => true,
            Span::Names(range) => part.range.overlaps(range),
        })
    }

    /// Adds the entries of a newly granted range. Where a part is held already, this client knows better.
    pub(crate) fn learn(&mut self, granted: &Entries) {
        for (name, target) in granted.iter() {
            if self.index_of(name).is_none() {
                self.entries.insert(name, target);
            }
        }
    }

    /// The same for the whole directory.
    pub(crate) fn learn_all(&mut self, granted: Entries) {
        let own = std::mem::replace(&mut self.entries, granted);
        for part in &self.parts {
            self.entries.remove_within(&part.range);
            own.within(&part.range).for_each(|(name, target)| self.entries.insert(name, target));
        }
    }

    /// Cuts the part that holds `name`, so that what it has of the range `around` that is a part by itself. Returns that.
    pub(crate) fn isolate(&mut self, name: &[u8], around: &NameRange) -> Option<&mut Part> {
        let index = self.index_of(name)?;
        let old = self.parts.remove(index);
        let NameRange { start, end } = &old.range;
        let bounds = [start, start.max(&around.start), end.min(&around.end), end];
        let pieces = bounds.windows(2).filter(|pair| pair[0] < pair[1]);
        let ranges = pieces.map(|pair| NameRange { start: pair[0].clone(), end: pair[1].clone() });
        self.parts.splice(index..index, ranges.map(|range| Part { range, ..old.clone() }));
        self.part_mut(name)
    }

    /// Parts that overlap become one, since releasing either would take the overlap from the other.
    /// A part for reading is one name, so it is never the wider of two.
    pub(crate) fn add_part(&mut self, range: NameRange, mode: Mode, now: Instant) {
        let mut new = Part { range, mode, used_at: now, dirty: Seq(0), exposed_until: Instant::default() };
        let first = self.parts.partition_point(|part| part.range.end <= new.range.start);
        let end = self.parts.partition_point(|part| part.range.start < new.range.end);
        for old in self.parts.drain(first..end) {
            new.range.start = new.range.start.min(old.range.start);
            new.range.end = new.range.end.max(old.range.end);
            (new.mode, new.dirty) = (new.mode.max(old.mode), new.dirty.max(old.dirty));
            new.exposed_until = new.exposed_until.max(old.exposed_until);
        }
        self.parts.insert(first, new);
    }
}
