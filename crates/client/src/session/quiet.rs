//! Renewing only the leases that are of use.
//!
//! A session that holds nothing, and has not been used for a while, goes *quiet*. It lets its lease run out, and keeps its
//! connection. It wakes when a call needs its shard, or the leader speaks to it. One with a right goes on renewing, since a call under
//! that right must not wait, even at the start of an outage.
//!
//! It would not notice that its leader or the network has failed. So one session, the *sentry*, always goes on renewing. Its shard
//! passes on the news of elections, and if it loses touch all wake.
//!
//! A session that stays quiet says goodbye, so that mounts which once ran `df` don't fill every shard's table for good.

use deputy_proto::{Attendance, Ino, Instant, Request, ShardId, probe};

use super::lease::Duty;
use super::{Session, Sessions};
use crate::runtime::Runtime;

/// A session ends once it has been quiet for so many times as long as it took to go quiet.
const QUIET_SPELLS: u32 = 20;

impl Sessions {
    /// Ends the sessions that have long been quiet, unless anything is `at_stake` on their shards.
    ///
    /// One that has saved work stays, since only a session hears if its shard gives that work up. So does that with the
    /// first shard, whose era the caches go by.
    pub(crate) fn retire(&mut self, rt: &mut Runtime, at_stake: impl Fn(ShardId) -> bool) {
        let quiet_by = rt.now().before(QUIET_SPELLS * self.quiet_after);
        for shard in self.greeted_shards().filter(|&it| it != Ino::ROOT.origin()) {
            let session = &self[shard];
            if matches!(session.lease.duty(), Duty::Quiet { since } if since <= quiet_by)
                && !session.lease.is_needed_again()
                && session.lease.expires_at() <= rt.now()
                && session.link.is_attached()
                && !session.has_left()
                && (session.seen.work, session.seen.prepared) == (None, None)
                && !self.queries.has_any_to(shard)
                && !at_stake(shard)
            {
                probe::reached("ended a session that had long been quiet");
                self[shard].retire(rt);
            }
        }
    }

    /// Lets the idle sessions go quiet whose renewals are due, unless anything else is `at_stake` on their shards.
    pub(crate) fn quieten(&mut self, rt: &mut Runtime, at_stake: impl Fn(ShardId) -> bool) {
        let now = rt.now();
        for shard in self.greeted_shards() {
            if !self.is_idle(shard, now) || !self[shard].is_in_touch(now) || !self[shard].lease.is_due(now) {
                continue;
            }
            if !self[shard].is_settled() || self.queries.has_any_to(shard) || at_stake(shard) {
                self[shard].lease.note_use(now);
            } else if self.post_sentry(rt).is_some_and(|sentry| sentry != shard) {
                probe::reached("went quiet");
                self[shard].lease.set_duty(Duty::Quiet { since: now });
                self[shard].tell(rt, Request::Attend(Attendance::Quiet));
            }
        }
    }

    fn is_idle(&self, shard: ShardId, now: Instant) -> bool {
        let lease = &self[shard].lease;
        now.since(lease.used_at()) >= self.quiet_after
            && lease.was_confirmed_since(lease.used_at())
            && !self.is_closing
    }

    fn sentry(&self) -> Option<ShardId> {
        self.greeted_shards().find(|&shard| self[shard].lease.duty() == Duty::Sentry)
    }

    /// An idle sentry gives way to a session that has to renew anyway. Clients that use all shards alike choose differently.
    fn post_sentry(&mut self, rt: &mut Runtime) -> Option<ShardId> {
        let (now, old) = (rt.now(), self.sentry());
        let able =
            self.greeted_shards().filter(|&it| self[it].is_in_touch(now) && !self[it].lease.is_quiet());
        let new = able.max_by_key(|&it| {
            (!self.is_idle(it, now), Some(it) == old, self.greeting.liking_for(it.0.into()))
        })?;
        if old != Some(new) {
            old.into_iter().for_each(|old| self[old].lease.set_duty(Duty::Renewing));
            self[new].lease.set_duty(Duty::Sentry);
            // A home tells its mounts of elections, and tells the shards when a mount has gone. Notes to every shard would add nothing.
            if self.homes.is_none() {
                self[new].tell(rt, Request::Attend(Attendance::Sentry));
            }
        }
        Some(new)
    }

    pub(super) fn on_elected(&mut self, rt: &mut Runtime, shard: ShardId, term: u64) {
        if self.has_shard(shard) && self[shard].link.is_behind(term) {
            probe::reached("heard of an election through another shard");
            self.leave_server(rt, self[shard].link.server(), shard, None);
            rt.set_timer(rt.now());
        }
    }

    /// Wakes the quiet sessions that have been used, or all if the sentry has lost touch. They renew when they are next polled.
    pub(crate) fn wake_needed(&mut self, rt: &mut Runtime) {
        let (now, sentry) = (rt.now(), self.sentry());
        let is_guarded = sentry.is_some_and(|it| self[it].is_in_touch(now));
        let silent = sentry.and_then(|it| self[it].link.overdue(now));
        let is_concerned = |it: &Session| silent.is_some() || !is_guarded || it.lease.is_needed_again();
        let must_wake = |it: &Session| it.lease.is_quiet() && it.link.is_attached() && is_concerned(it);
        for shard in self.greeted_shards() {
            if !must_wake(&self[shard]) {
                continue;
            }
            let session = &mut self[shard];
            if let Some((server, since)) = silent {
                probe::reached("woke since the sentry had lost touch");
                session.tell(rt, Request::Attend(Attendance::Astray));
                if session.link.is_using(server) {
                    session.link.expect_reply(since);
                }
            }
            if !is_guarded || session.lease.is_needed_again() {
                session.lease.wake(now);
                rt.set_timer(now);
            }
        }
    }
}
