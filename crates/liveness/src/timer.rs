//! The table of timers: what each is for, how long it runs, and by which clock.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::{ConnId, Instant, MountKey, ServerId, SessionId, ShardId};
use rustc_hash::FxHashMap;

use crate::config::Config;

/// How long live clients may take to find a new leader.
pub(crate) const FINDING_A_LEADER: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clock {
    /// It stands still while the shard can't serve: see [`LeaseClock`](crate::lease::LeaseClock).
    Lease,
    Real,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Timer {
    /// The session should have renewed by then. One that is quiet has none.
    Due(SessionId),
    /// Other shards are told then that its mount is silent.
    Sentry(SessionId),
    /// An overdue session may have been silent for too long by then, though nobody needs what it holds.
    Abandoned(SessionId),
    /// A session has lately become overdue, so it matters whether others can be heard.
    Witnesses,
    /// The pause before a new leader has quiet clients told of it.
    Herald(Duration),
    /// The pause before sentries are told again of another shard's election.
    NewsPause(ShardId),
    /// The session is spared, because it has had to find a new leader or make a new connection, or is on a slow route.
    Regrouping(SessionId),
    /// The same for all sessions, after this leader has stalled. Even one that was given up may have come back meanwhile.
    AllRegrouping,
    /// This leader has been found slow, and is about to hand over.
    Relieved,
    /// This leader, or an earlier one, has lately begun an era.
    ColdStart,
    /// A crowd has lately been coming back from that.
    Storm,
    /// The pause before the log is told again that holders have used no patience in it.
    StormPause,
    /// A holder has just found this leader after a long search. By then it has answered, or been evicted.
    Arriving,
    /// The holder's latest report protects it.
    Reprieve(SessionId),
    /// The holder is not blamed for a slow upload, since this leader has lately been relaying its packs.
    Relaying(SessionId),
    /// The pause before the holder of a wanted lock is inquired after again.
    InquiryPause(SessionId),
    /// Another shard has lately evicted this mount for its silence.
    GivenUp(MountKey),
    /// One client has come back from an outage, and the others may take this long.
    Returning,

    /// The pause between two pings to another shard.
    PingPause(ShardId),
    /// A shard that leaves a ping unanswered for this long is down.
    PingAnswer(ShardId),
    /// One that has answered every ping for this long is serving. Before that, it may only just have come back.
    Steadying(ShardId),
    /// After this long without a ping, nothing is known of it.
    PingMemory(ShardId),

    /// A slow leader strands clients too. It waits this long after being slow, by when those no longer count.
    Settling,
    /// A crowd of new connections explains stranded clients for at most this long. So clients that come and go hide no
    /// failure for good.
    Crowd,
    /// Nor do a leader's queues explain for longer than this why many clients stay stranded. Those that it serves hear that it is slow.
    Delay,
    /// After so long without them, they count as stranded anew.
    DelayMemory,
    /// The pause between two signs of life to clients. It is well within the time after which they give up on a silent leader.
    KeepAlivePause,
    /// How long quiet clients have to show that they reach this server.
    RollCall,
    /// How long clients have to reach a successor.
    Poll(ServerId),
    /// The pause before they are asked again.
    PollPause(ServerId),
    /// A poll is dropped when they have not been asked for this long.
    PollMemory(ServerId),
    /// For how long it counts that one of them has reached it.
    Reached(ServerId, ConnId),

    /// On a follower: a client has said that the leader does not answer it. It says so more often than this.
    Stranded(ConnId),
    /// On a follower: a holder has just been turned away.
    Seeker(SessionId),
}

impl Timer {
    /// The clock that it goes by, and how long it runs when it is [started](TimerTable::start). A reprieve is
    /// always [set](TimerTable::set) instead, to an end that depends on the holder's recalls.
    fn row(self, config: &Config) -> (Clock, Duration) {
        use Clock::{Lease, Real};
        let millis = Duration::from_millis;
        match self {
            Timer::Due(_) => (Lease, config.overdue_after()),
            Timer::Sentry(_) => (Lease, config.longest_renewal_gap()),
            Timer::Abandoned(_) => (Lease, millis(1000)),
            Timer::Witnesses => (Lease, config.recall_timeout),
            Timer::Herald(pause) => (Lease, pause),
            Timer::NewsPause(_) => (Lease, millis(100)),
            Timer::RollCall => (Real, millis(250)),
            Timer::Regrouping(_) | Timer::Reprieve(_) => (Lease, config.patience()),
            Timer::Arriving => (Lease, config.patience() * 3 / 2),
            Timer::Relaying(_) => (Lease, config.patience() / 2),
            Timer::AllRegrouping => (Lease, FINDING_A_LEADER + config.patience()),
            Timer::Relieved => (Lease, config.longest_silence()),
            Timer::ColdStart => (Lease, millis(15_000)),
            Timer::Storm => (Lease, millis(5000)),
            Timer::StormPause => (Lease, config.renewal_interval()),
            Timer::InquiryPause(_) => (Lease, millis(200)),
            Timer::GivenUp(_) => (Lease, config.recall_timeout),
            Timer::Returning => (Lease, millis(2000)),
            Timer::PingPause(_) => (Lease, millis(200)),
            Timer::PingAnswer(_) => (Lease, millis(600)),
            Timer::Steadying(_) => (Lease, millis(1500)),
            Timer::PingMemory(_) => (Lease, millis(2000)),
            Timer::Settling => (Real, millis(1400)),
            Timer::Crowd | Timer::Delay => (Real, millis(20_000)),
            Timer::DelayMemory => (Real, millis(2000)),
            Timer::KeepAlivePause => (Real, millis(400)),
            Timer::Poll(_) | Timer::PollMemory(_) | Timer::Reached(..) => (Real, millis(3000)),
            Timer::PollPause(_) => (Real, millis(1000)),
            Timer::Stranded(_) | Timer::Seeker(_) => (Real, millis(1000)),
        }
    }

    /// For how long it stays in the table after its end.
    fn kept_for(self, config: &Config) -> Duration {
        match self {
            // A verdict still needs a witness from after these.
            Timer::Regrouping(_) | Timer::Reprieve(_) | Timer::Relieved => config.recall_timeout,
            Timer::AllRegrouping | Timer::Returning | Timer::Storm | Timer::PingAnswer(_) => Duration::MAX,
            _ => Duration::ZERO,
        }
    }
}

/// Each `now` is by the clock of the timer that it comes with.
pub(crate) struct TimerTable {
    config: Config,
    ends: FxHashMap<Timer, Instant>,
    /// For each clock, by when they leave the table.
    expiries: [BTreeSet<(Instant, Timer)>; 2],
}

impl TimerTable {
    pub(crate) fn new(config: Config) -> TimerTable {
        TimerTable { config, ends: FxHashMap::default(), expiries: Default::default() }
    }

    pub(crate) fn span(&self, timer: Timer) -> Duration {
        timer.row(&self.config).1
    }

    /// It starts afresh if it was running. Returns its end.
    pub(crate) fn start(&mut self, timer: Timer, now: Instant) -> Instant {
        let end = now + self.span(timer);
        self.set(timer, end);
        end
    }

    pub(crate) fn set(&mut self, timer: Timer, end: Instant) {
        self.stop(timer);
        self.ends.insert(timer, end);
        self.expiries[timer.row(&self.config).0 as usize].insert((end + timer.kept_for(&self.config), timer));
    }

    pub(crate) fn stop(&mut self, timer: Timer) {
        if let Some(end) = self.ends.remove(&timer) {
            let expiry = (end + timer.kept_for(&self.config), timer);
            self.expiries[timer.row(&self.config).0 as usize].remove(&expiry);
        }
    }

    /// It may have passed.
    pub(crate) fn end(&self, timer: Timer) -> Option<Instant> {
        self.ends.get(&timer).copied()
    }

    pub(crate) fn is_running(&self, timer: Timer, now: Instant) -> bool {
        self.end(timer).is_some_and(|end| now < end)
    }

    /// Takes a timer out that has ended, and has been kept for as long as it should be.
    pub(crate) fn pop_expired(&mut self, clock: Clock, now: Instant) -> Option<Timer> {
        let &(_, timer) = self.expiries[clock as usize].first().filter(|&&(at, _)| at <= now)?;
        self.stop(timer);
        Some(timer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION: SessionId = SessionId(1);

    fn at(millis: u64) -> Instant {
        Instant(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_timer_that_is_started_again_expires_once_and_only_by_its_own_clock() {
        let (mut timers, timer) = (TimerTable::new(Config::FOR_TESTS), Timer::InquiryPause(SESSION));
        timers.start(timer, at(0));
        assert_eq!(timers.start(timer, at(100)), at(300));
        assert_eq!([299, 300].map(|millis| timers.is_running(timer, at(millis))), [true, false]);
        assert_eq!(timers.pop_expired(Clock::Real, at(9000)), None);
        let expired = [299, 300, 9000].map(|millis| timers.pop_expired(Clock::Lease, at(millis)));
        assert_eq!(expired, [None, Some(timer), None]);
    }

    #[test]
    fn a_reprieve_can_be_read_for_a_recall_timeout_after_its_end() {
        let (mut timers, timer) = (TimerTable::new(Config::FOR_TESTS), Timer::Reprieve(SESSION));
        timers.set(timer, at(1000));
        assert_eq!((timers.pop_expired(Clock::Lease, at(5999)), timers.end(timer)), (None, Some(at(1000))));
        assert_eq!((timers.pop_expired(Clock::Lease, at(6000)), timers.end(timer)), (Some(timer), None));
    }
}
