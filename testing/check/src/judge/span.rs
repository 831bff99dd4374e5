//! A stretch of time.

use crate::record::Time;

#[derive(Clone, Copy)]
pub(super) struct Span {
    pub from: Time,
    pub to: Time,
}

impl Span {
    pub(super) fn meets(&self, from: Time, to: Time) -> bool {
        self.from <= to && from <= self.to
    }
}
