//! Whether the pages that the kernel has of a file can be trusted.
//!
//! They are good for one [`Stat::version`](deputy_client::Stat::version). The kernel drops them after an
//! `open` that we don't tell to keep them, but at its own pace: until a request comes through that descriptor,
//! another descriptor could still read them.

use deputy_client::Handle;
use deputy_proto::probe::Defence;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Pages {
    /// The file was never open for reading.
    #[default]
    None,
    Of(u64),
    Stale,
    /// The kernel is dropping them, and whatever it reads afterwards is of `version`.
    Dropping {
        version: u64,
        by: DroppedBy,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DroppedBy {
    Open(Handle),
    Invalidation,
    Refresh,
}

impl Pages {
    pub(crate) fn are_good(self) -> bool {
        matches!(self, Pages::None | Pages::Of(_))
    }

    /// The core has said that the file is at `current`.
    pub(crate) fn observe(&mut self, current: u64) {
        if matches!(*self, Pages::Of(version) | Pages::Dropping { version, .. } if version != current) {
            *self = Pages::Stale;
        }
    }

    /// Returns whether the kernel may keep what it has.
    pub(crate) fn open(&mut self, version: u64, handle: Handle) -> bool {
        self.observe(version);
        match self {
            Pages::None => *self = Pages::Of(version),
            Pages::Stale if !Defence::DistrustUntilOpenReturns.is_on() => {
                *self = Pages::Of(version);
                return false;
            }
            Pages::Stale => *self = Pages::Dropping { version, by: DroppedBy::Open(handle) },
            Pages::Of(_) | Pages::Dropping { .. } => {}
        }
        self.are_good()
    }

    pub(crate) fn dropped_by(&mut self, dropper: DroppedBy) {
        if let Pages::Dropping { version, by } = *self
            && by == dropper
        {
            *self = Pages::Of(version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_opener_keeps_nothing_until_the_first_has_dropped_it() {
        let mut pages = Pages::default();
        assert!(pages.open(1, Handle(1)));
        assert!(pages.open(1, Handle(2)));
        assert!(!pages.open(2, Handle(3)));
        assert!(!pages.open(2, Handle(4)));
        pages.dropped_by(DroppedBy::Open(Handle(1)));
        assert!(!pages.are_good());
        pages.dropped_by(DroppedBy::Open(Handle(3)));
        assert!(pages.open(2, Handle(5)));
    }

    #[test]
    fn a_change_during_a_drop_spoils_it() {
        let mut pages = Pages::Of(1);
        pages.open(2, Handle(1));
        pages.observe(3);
        pages.dropped_by(DroppedBy::Open(Handle(1)));
        assert_eq!(pages, Pages::Stale);
    }
}
