//! Deciding when a session's time is up.
//!
//! A holder gets the same patience whoever else has failed. It runs from the recall, or from the holder's last sign of progress.
//! Time in which the holder could not have been heard does not count: see `earshot`, and [`Timer::Regrouping`].
//!
//! It is not given again to one that has already let it pass: one that has been silent for nearly a whole recall timeout, that has
//! forfeited its read rights, or that another shard has just given up. So mounts that die together cost one timeout in all, and one mount costs one patience.

use std::time::Duration;

use deputy_proto::{EvictionReason, Instant, RecallTimer, SessionId};

use crate::config::Config;
use crate::earshot::Earshot;
use crate::lease::Lease;
use crate::timer::{FINDING_A_LEADER, Timer, TimerTable};
use crate::view::ShardView;

/// The most silence allowed to a session that has nothing to lose, or whose place may be needed.
pub(crate) const SHORT_WINDOW: Duration = Duration::from_secs(45);

/// What a finding goes by.
pub(crate) struct Watchdog<'a, S> {
    pub(crate) config: &'a Config,
    pub(crate) now: Instant,
    pub(crate) shard: &'a S,
    pub(crate) timers: &'a TimerTable,
    pub(crate) earshot: &'a Earshot,
    /// What has reached the server in this much time has yet to reach the leader.
    pub(crate) queue_wait: Duration,
}

pub(crate) enum Finding {
    /// Its time is up, and its lease has ended.
    Evict(EvictionReason),
    /// The same, but it may be enough to take its read rights.
    Forfeit,
    /// Its time would be up, if any client had been heard since.
    NeedsWitness,
}

/// Takes over at the log's time. A holder keeps the patience that it had left. One that has reached an earlier leader
/// since it was asked may be far away and still chasing, so it gets all of it.
pub(crate) fn inherit(config: &Config, timers: &mut TimerTable, shard: &impl ShardView) {
    let start = shard.time();
    // One that has let a whole patience pass, here or elsewhere, is probably not looking for a leader.
    for session in shard.sessions().filter(|&it| !shard.is_lapsed(it) && !shard.was_given_up(it)) {
        let silent = shard.recall_timer(session).filter(|it| Some(it.since) <= shard.first_asked(session));
        let left = silent.map_or(config.patience(), |timer| timer.deadline.since(start));
        timers.set(Timer::Regrouping(session), start + FINDING_A_LEADER + left);
    }
}

/// Whether it has let a patience pass already: it is lapsed, or another shard has given its mount up and it has not
/// renewed here since.
pub(crate) fn is_given_up(
    session: SessionId,
    lease: &Lease,
    timers: &TimerTable,
    shard: &impl ShardView,
) -> bool {
    let is_news = |timer| timers.end(timer).is_some_and(|end| end > lease.renewed_at() + timers.span(timer));
    shard.is_lapsed(session) || shard.mount_of(session).map(Timer::GivenUp).is_some_and(is_news)
}

impl<S: ShardView> Watchdog<'_, S> {
    /// `None` if the session may go on.
    pub(crate) fn judge(&self, session: SessionId, lease: &mut Lease) -> Option<Finding> {
        let Watchdog { config, now, shard, earshot, queue_wait, .. } = *self;
        let mut needs_witness = false;
        let reason = lease.expire(now, |lease| {
            // Its acknowledgement may be in our own queue.
            let timer = shard
                .recall_timer(session)
                .filter(|it| !shard.has_backlog(session) || now.since(it.since) >= 2 * config.recall_timeout);
            let due = timer.map(|timer| self.due(session, lease, timer) + queue_wait);
            if due.is_some_and(|due| due <= earshot.heard_at()) {
                return Some(EvictionReason::Unresponsive);
            }
            needs_witness = due.is_some_and(|due| due <= now);
            let silence = now.since(lease.heard_at());
            let is_abandoned = silence >= config.reconnect_window
                || silence >= SHORT_WINDOW && shard.is_dispensable(session);
            is_abandoned.then_some(EvictionReason::Silent)
        });
        let guilty = reason.map(|reason| match reason {
            // If that leaves a recall whose time is up too, the next finding is an eviction.
            EvictionReason::Unresponsive if shard.may_forfeit(session) => {
                lease.commute();
                Finding::Forfeit
            }
            reason => Finding::Evict(reason),
        });
        guilty.or(needs_witness.then_some(Finding::NeedsWitness))
    }

    /// When the time is up for a holder whose oldest recall has this `timer`.
    fn due(&self, session: SessionId, lease: &Lease, timer: RecallTimer) -> Instant {
        let (patience, silent_since) = (self.config.patience(), lease.renewed_at());
        let end_of = |timer| self.timers.end(timer).unwrap_or_default();
        let is_given_up = is_given_up(session, lease, self.timers, self.shard);

        let hopeless_from = match is_given_up {
            true => silent_since + patience,
            false => silent_since.max(self.earshot.working_since()) + self.config.longest_silence(),
        };
        let just_back = lease.returned_at().map(|at| at + patience).unwrap_or_default();
        let relieved = end_of(Timer::Relieved).min(timer.since + self.config.longest_silence());
        let spared = end_of(Timer::Reprieve(session)).max(relieved);
        let due = timer.deadline.max(spared).min(hopeless_from.max(just_back));

        // However many leaders and connections come and go, a recall that shows no progress lasts one recall timeout.
        let may_regroup = !is_given_up || lease.returned_at().is_some();
        let own = if may_regroup { end_of(Timer::Regrouping(session)) } else { Instant::default() };
        let regrouped = own.max(end_of(Timer::AllRegrouping)).min(timer.since + self.config.recall_timeout);
        due.max(regrouped).max(end_of(Timer::Returning).max(end_of(Timer::Storm)) + patience)
    }
}
