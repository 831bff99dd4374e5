//! Which clients are told of the store's new stamp at once.
//!
//! A server has a new stamp every second. A mount checks each upload against the latest that it has heard, so one that may be
//! writing is told at once. An *onlooker* has asked for nothing on this connection that lets it write. A packet for each of those
//! would cost as much as all their leases, so an onlooker gets the latest stamp in front of whatever it is sent next.

use deputy_net::{Link, StoreNews, ToClient};
use deputy_proto::{Intent, Query, Request, Stamp};

#[derive(Default)]
pub(super) struct Stamps {
    may_write: bool,
    untold: Option<StoreNews>,
}

impl Stamps {
    /// The request is `None` if it was too long to be read.
    pub(super) fn on_request(&mut self, request: Option<&Request>) {
        use Request::{Attend, Hello, Ping, PingHome, Reached, Renew, RoutineRenew, Stranded};
        self.may_write |= !matches!(
            request,
            Some(
                Hello { resume: None, .. }
                    | Renew { .. }
                    | RoutineRenew { .. }
                    | Attend(_)
                    | Ping
                    | PingHome { .. }
                    | Reached { .. }
                    | Stranded
                    | Request::Query {
                        query: Query::Space | Query::Spaces | Query::Right { intent: Intent::Stat, .. },
                        ..
                    }
            )
        );
    }

    /// Returns whether `news` is kept for the next frame.
    pub(super) fn keep(&mut self, news: StoreNews) -> bool {
        let is_routine =
            matches!(news, StoreNews::Stamp(Stamp::Marks(_)) | StoreNews::Echoed(Stamp::Marks(_), _));
        let is_kept = is_routine && !self.may_write;
        self.untold = is_kept.then_some(news).or(self.untold);
        is_kept
    }

    /// Call before any frame is queued.
    pub(super) fn tell(&mut self, link: &mut Link) {
        if let Some(news) = self.untold.take() {
            link.send(&ToClient::Store(news));
        }
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Instant, PackId, QueryId, Seq, SessionId, ShardId};

    use super::*;

    #[test]
    fn only_a_routine_stamp_is_kept_and_only_until_the_client_asks_for_more_than_to_look() {
        let marks = Stamp::Marks(PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) });
        let query = |query| Request::Query { id: QueryId(0), query };
        let (opening, label, in_touch_for, seen) = Default::default();
        let resume = Request::Hello {
            sent: Instant(0),
            resume: Some(SessionId(1)),
            opening,
            label,
            in_touch_for,
            seen,
        };
        for request in [None, Some(resume), Some(query(Query::Numbers { ranges: 1 }))] {
            let mut stamps = Stamps::default();
            stamps.on_request(Some(&query(Query::Spaces)));
            let news = [StoreNews::Stamp(marks), StoreNews::Stamp(Stamp::Spent(1)), StoreNews::Doubted];
            assert_eq!(news.map(|it| stamps.keep(it)), [true, false, false]);
            stamps.on_request(request.as_ref());
            stamps.on_request(Some(&Request::Ping));
            assert!(!stamps.keep(StoreNews::Stamp(marks)));
        }
    }
}
