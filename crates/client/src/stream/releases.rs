//! The rights that one batch or handback gives up, kept beside it so that nothing has to decode it.

use deputy_proto::{Ino, NameRange, Record, Span};

#[derive(Default)]
pub(crate) struct Releases {
    whole: Vec<Ino>,
    names: Vec<(Ino, NameRange)>,
}

impl Releases {
    pub(super) fn add(&mut self, ino: Ino, span: &Span) {
        match span {
            Span::Whole => self.whole.push(ino),
            Span::Names(range) => self.names.push((ino, range.clone())),
        }
    }

    /// Adds the right that `record` gives up, if it names one.
    pub(super) fn add_record(&mut self, record: &Record) {
        match record {
            Record::Release { ino, span } => self.add(*ino, span),
            Record::Downgrade { ino } | Record::Share { dir: ino } | Record::Narrow { dir: ino, .. } => {
                self.add(*ino, &Span::Whole)
            }
            _ => {}
        }
    }

    pub(super) fn overlap(&self, ino: Ino, span: &Span) -> bool {
        let overlaps = |(dir, range): &(Ino, NameRange)| {
            *dir == ino && !matches!(span, Span::Names(names) if !names.overlaps(range))
        };
        self.whole.contains(&ino) || self.names.iter().any(overlaps)
    }

    pub(super) fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.whole.iter().copied().chain(self.names.iter().map(|&(dir, _)| dir))
    }
}
