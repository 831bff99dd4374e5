//! Names that this client keeps from others while its kernel starts an `open` over: see [`Unreserve`](crate::op::Unreserve).

use std::time::Duration;

use deputy_proto::{Instant, Place, Recall, Span};

use super::Cache;
use crate::runtime::Runtime;

/// The longest that a reservation lasts, or holds up a recall. A holder's patience is several times as long.
const RESERVED_FOR: Duration = Duration::from_millis(500);

impl Cache {
    pub(crate) fn reserve(&mut self, now: Instant, place: &Place) {
        if self.has_kernel {
            self.reservations.retain(|&(_, until)| now < until);
            self.reservations.push((place.clone(), now + RESERVED_FOR));
        }
    }

    pub(crate) fn unreserve(&mut self, rt: &mut Runtime, place: &Place) {
        if let Some(oldest) = self.reservations.iter().position(|(reserved, _)| reserved == place) {
            self.reservations.remove(oldest);
            rt.set_timer(rt.now());
        }
    }

    /// Until when a recall that came `since` then must wait.
    pub(crate) fn reserved_until(&self, recall: &Recall, since: Instant) -> Instant {
        let is_recalled = |place: &Place| match &recall.span {
            _ if place.dir != recall.ino => false,
            Span::Names(range) => {
                range.contains(&place.name) || self.get(place.dir).is_some_and(|dir| dir.whole.is_some())
            }
            Span::Whole => true,
        };
        let ends = self.reservations.iter().filter(|(place, _)| is_recalled(place)).map(|&(_, until)| until);
        ends.max().unwrap_or_default().min(since + RESERVED_FOR)
    }
}
