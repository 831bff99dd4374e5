//! Which history the cached packs belong to.
//!
//! If the servers and the store are restored together, the ids of sessions and packs come again, in eras with other names.
//! Caches go by the name of the first shard's era, which all clients share. But any other shard may be the first to serve
//! again, so its news of an era suspends them until the first shard has answered a later request.

use std::collections::BTreeMap;

use deputy_proto::{Ino, Instant, ShardId};

use crate::api::Event;
use crate::runtime::Runtime;

#[derive(Default)]
pub(super) struct Eras {
    /// As each shard last gave it.
    known: BTreeMap<ShardId, u64>,
    announced: Option<u64>,
    suspended_at: Option<Instant>,
}

impl Eras {
    /// A shard that is new to this client shows no change. It is suspect only if the first one `is_away`.
    pub(super) fn on_welcome(&mut self, rt: &mut Runtime, shard: ShardId, era: u64, is_away: bool) {
        let is_away = is_away && self.known.contains_key(&Ino::ROOT.origin());
        let is_suspect = self.known.insert(shard, era).map_or(is_away, |known| known != era);
        if shard == Ino::ROOT.origin() {
            if self.announced.replace(era) != Some(era) {
                self.announce(rt);
            }
        } else if is_suspect {
            self.suspended_at = Some(rt.now());
            rt.emit(Event::Era { name: None });
        }
    }

    /// Whether the first shard has told of another era than the one that it is now in.
    pub(super) fn has_first_shard_left(&self, era: u64) -> bool {
        self.announced.is_some_and(|known| known != era)
    }

    /// The request for it was `sent` then.
    pub(super) fn on_lease(&mut self, rt: &mut Runtime, shard: ShardId, sent: Instant) {
        if shard == Ino::ROOT.origin() && self.suspended_at.is_some_and(|at| at <= sent) {
            self.announce(rt);
        }
    }

    fn announce(&mut self, rt: &mut Runtime) {
        self.suspended_at = None;
        rt.emit(Event::Era { name: self.announced });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use deputy_proto::{Progress, Reply, Request, Seq, ServerId, SessionId};

    use super::*;
    use crate::fixtures::{at, config};
    use crate::session::Sessions;

    struct Mount(Sessions, Runtime);

    impl Mount {
        fn new() -> Mount {
            let mut rt = Runtime::default();
            rt.set_now(at(0));
            Mount(Sessions::new(&config()), rt)
        }

        fn lose_leader(&mut self, shard: u16) {
            let old = self.0[ShardId(shard)].link.server();
            let redirect = Reply::NotLeader { leader: Some(ServerId((old.0 + 1) % 3)), hello: None };
            self.0.on_reply(&mut self.1, old, ShardId(shard), redirect);
        }

        /// Returns the names that the caches are given.
        fn welcome(&mut self, shard: u16, era: u64) -> Vec<Option<u64>> {
            let (Mount(sessions, rt), shard) = (self, ShardId(shard));
            let _ = sessions.ensure_attached(rt, shard);
            sessions.poll(rt, shard, Progress::Done);
            let hello = |event| match event {
                Event::Send { server, request: Request::Hello { sent, .. }, .. } => Some((server, sent)),
                _ => None,
            };
            let (server, sent) = std::iter::from_fn(|| rt.poll_event()).find_map(hello).unwrap();
            let (session, saved, lease) = (SessionId(1), Seq(0), Duration::from_secs(5));
            let welcome = Reply::Welcome { sent, session, saved, lease, term: 1, era };
            sessions.on_reply(rt, server, shard, welcome);
            let name = |event| if let Event::Era { name } = event { Some(name) } else { None };
            std::iter::from_fn(|| rt.poll_event()).filter_map(name).collect()
        }
    }

    #[test]
    fn cached_packs_are_not_used_while_only_another_shard_than_the_first_serves_after_a_restore() {
        for was_used_before in [false, true] {
            let mut mount = Mount::new();
            assert_eq!(mount.welcome(0, 10), [Some(10)]);
            if was_used_before {
                assert_eq!(mount.welcome(1, 11), []);
                mount.lose_leader(1);
            }
            mount.lose_leader(0);
            assert_eq!(mount.welcome(1, 21), [None]);
            assert_eq!(mount.welcome(0, 20), [Some(20)]);
        }
    }

    #[test]
    fn cached_packs_are_used_again_once_the_first_shard_shows_that_its_era_goes_on() {
        let mut mount = Mount::new();
        mount.welcome(0, 10);
        mount.lose_leader(0);
        assert_eq!([mount.welcome(1, 11), mount.welcome(0, 10)], [[None], [Some(10)]]);
    }

    /// Names are hashes, and so in no order.
    #[test]
    fn a_session_goes_on_through_cold_starts_whatever_their_eras_are_named() {
        let mut mount = Mount::new();
        for era in [50, 20, 70, 1 << 59, 10] {
            assert_eq!(mount.welcome(0, era), [Some(era)]);
            assert!(mount.0[ShardId(0)].link.is_attached() && mount.0.ended.is_empty());
            mount.lose_leader(0);
        }
    }
}
