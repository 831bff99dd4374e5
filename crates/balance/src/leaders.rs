//! Which shards another of their servers should lead. That is a change of the order in a placement, and copies nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use deputy_proto::{INDEX_SHARD, ServerId, ShardId, probe};

use crate::report::ShardReport;
use crate::threads::Threads;
use crate::view::View;

/// A query or a search costs a leader about as much as so many changes, since it has packets of its own.
const CHANGES_PER_QUERY: u64 = 20;
/// A server with less work than so many busy shards is not worth relieving, unless it is slow.
const BUSY_SERVER_FACTOR: u64 = 2;
/// For how many rounds in a row a server must be slow, or the busiest by enough.
const SLOW_ROUNDS: u32 = 5;
/// A round counts as so many if the server's answers or its disk lag, since each has been seen several times by then.
const ROUNDS_PER_LAG: u32 = 3;
/// Lag counts only while fewer than one in so many servers are passed over. It may come of load, which would follow the leads.
const SERVERS_PER_LAGGARD: usize = 4;
const UNEVEN_ROUNDS: u32 = 15;
/// A shard that has moved moves no more for so many, unless its leader is slow. A server that was slow is given no leader
/// for as long, and twice as long each time again: with no work it may look well.
const REST_ROUNDS: u64 = 600;
const MAX_DOUBLINGS: u32 = 7;
/// A thread that is busy for this share of the time has a queue.
const FULL: f64 = 0.85;
/// A move must leave at most this share of the load that it relieves.
const GAIN: f64 = 0.8;
/// After a full leader has moved, no other does for so many rounds. By then the reports show where the workers queue.
const FULL_PAUSE_ROUNDS: u64 = 5;

#[derive(Default)]
pub(crate) struct Leaders {
    round: u64,
    pub(crate) lagging: Vec<ServerId>,
    servers: BTreeMap<ServerId, Record>,
    /// Until which round.
    resting: BTreeMap<ShardId, u64>,
    /// The server that a move would relieve, and for how many rounds that has been so.
    overworked: Option<(ServerId, u32)>,
    /// No full leader moves before this round.
    next_full_round: u64,
}

#[derive(Default)]
struct Record {
    slow_rounds: u32,
    times_slow: u32,
    passed_over_until: u64,
}

type Work = BTreeMap<ServerId, u64>;

impl Leaders {
    /// New placements.
    pub(crate) fn plan(&mut self, view: &View, threads: &Threads) -> Vec<(ShardId, Vec<ServerId>)> {
        self.round += 1;
        let mut work = Work::from_iter(view.running.keys().map(|&server| (server, 0)));
        view.shards.iter().for_each(|shard| *work.entry(shard.leader).or_default() += work_of(shard));
        self.note_speeds(view, work.values().sum());
        let mut moves = self.leave_slow_servers(view, &mut work);
        if moves.is_empty() {
            let relief = self.relieve_a_full_thread(view, threads);
            moves.extend(relief.or_else(|| self.relieve_the_busiest(view, &work, threads)));
        }
        let placed = |(shard, successor): (&ShardReport, ServerId)| {
            self.resting.insert(shard.shard, self.round + REST_ROUNDS);
            let mut placement = shard.members.placement.clone();
            placement.sort_by_key(|&server| (server != successor, server == shard.leader));
            (shard.shard, placement)
        };
        moves.into_iter().map(placed).collect()
    }

    /// A server is slow if it gets under half of what the median of the others does. All of an overloaded machine's get little.
    fn note_speeds(&mut self, view: &View, all_work: u64) {
        for (&server, report) in &view.running {
            let others = view.running.iter().filter(|(other, _)| **other != server);
            let mut speeds = Vec::from_iter(others.map(|(_, other)| other.speed));
            speeds.sort_unstable();
            let is_starved = speeds
                .get(speeds.len().saturating_sub(1) / 2)
                .is_some_and(|median| report.speed < median / 2);
            let rounds = match all_work >= view.config.busy_queries {
                true if self.lags(server, view) => ROUNDS_PER_LAG,
                is_busy => u32::from(is_busy && is_starved),
            };
            // An earlier balancer may have found it slow.
            let is_preferred = view.shards.iter().any(|it| it.members.placement.first() == Some(&server));
            let passed_over_until = if is_preferred { 0 } else { REST_ROUNDS };
            let record =
                self.servers.entry(server).or_insert(Record { passed_over_until, ..Record::default() });
            record.slow_rounds = if rounds > 0 { record.slow_rounds.saturating_add(rounds) } else { 0 };
            if record.slow_rounds >= SLOW_ROUNDS {
                record.times_slow +=
                    u32::from(record.times_slow == 0 || record.passed_over_until <= self.round);
                record.passed_over_until =
                    self.round + (REST_ROUNDS << (record.times_slow - 1).min(MAX_DOUBLINGS));
            }
        }
    }

    fn lags(&self, server: ServerId, view: &View) -> bool {
        let is_passed_over = |&(&other, it): &(&ServerId, &Record)| {
            other != server && it.times_slow > 0 && it.passed_over_until > self.round
        };
        let most = view.running.len().div_ceil(SERVERS_PER_LAGGARD);
        let has_slow_disk = view.shards.iter().any(|it| it.leader == server && it.is_disk_lagging);
        (has_slow_disk || self.lagging.contains(&server))
            && self.servers.iter().filter(is_passed_over).count() < most
    }

    fn leave_slow_servers<'a>(&self, view: &View<'a>, work: &mut Work) -> Vec<(&'a ShardReport, ServerId)> {
        let led_slowly = view.shards.iter().filter(|it| self.servers[&it.leader].slow_rounds >= SLOW_ROUNDS);
        let mut shards = Vec::from_iter(led_slowly.copied());
        shards.sort_by_key(|shard| Reverse(work_of(shard)));
        let hand_over = |shard| {
            let successor = self.successors(view, shard).min_by_key(|it| work[it])?;
            probe::reached("balancer: took a lead from a slow server");
            *work.entry(successor).or_default() += work_of(shard).max(1);
            Some((shard, successor))
        };
        shards.into_iter().filter_map(hand_over).collect()
    }

    /// One full thread holds up the whole farm, however idle its server is. It moves only to a server that is quicker.
    fn relieve_a_full_thread<'a>(
        &mut self,
        view: &View<'a>,
        threads: &Threads,
    ) -> Option<(&'a ShardReport, ServerId)> {
        let outcome = |shard: &'a ShardReport| {
            let by_cost =
                |one: &ServerId, other: &ServerId| threads.cost_on(*one).total_cmp(&threads.cost_on(*other));
            let successor = self.successors(view, shard).min_by(by_cost)?;
            let is_quicker = threads.cost_on(successor) <= GAIN * threads.cost_on(shard.leader);
            let is_full = threads.of_leader(shard) >= FULL && work_of(shard) >= busy_work(view);
            (is_full && is_quicker).then_some((shard, successor))
        };
        let moves = self.movable(view).filter(|_| self.round >= self.next_full_round).filter_map(outcome);
        let best =
            moves.max_by(|one, other| threads.of_leader(one.0).total_cmp(&threads.of_leader(other.0)))?;
        probe::reached("balancer: moved a full leader to a quicker server");
        (self.next_full_round, self.overworked) = (self.round + FULL_PAUSE_ROUNDS, None);
        Some(best)
    }

    /// The shards that may move for the sake of speed alone.
    fn movable<'a>(&self, view: &View<'a>) -> impl Iterator<Item = &'a ShardReport> {
        let rested =
            view.shards.iter().copied().filter(|it| self.resting.get(&it.shard) <= Some(&self.round));
        // All writers would wait for a new index. The server's other shards can make room for it instead.
        rested.filter(|it| !(it.shard == INDEX_SHARD && it.load.has_many_searches()))
    }

    fn relieve_the_busiest<'a>(
        &mut self,
        view: &View<'a>,
        work: &Work,
        threads: &Threads,
    ) -> Option<(&'a ShardReport, ServerId)> {
        let earlier = self.overworked.take();
        let busy = busy_work(view) * BUSY_SERVER_FACTOR;
        // The greater of the two servers' loads afterwards.
        let outcome = |shard: &'a ShardReport| {
            let load = |server: ServerId, work: u64| (work as f64 * threads.cost_on(server)) as u64;
            let as_leader = |server: ServerId| load(server, work[&server] + work_of(shard));
            let successor = self.successors(view, shard).min_by_key(|&it| as_leader(it))?;
            let before = load(shard.leader, work[&shard.leader]);
            let after = load(shard.leader, work[&shard.leader] - work_of(shard)).max(as_leader(successor));
            (before >= busy && after as f64 <= GAIN * before as f64)
                .then_some((shard, successor, before, after))
        };
        let rounds_of = |shard: &ShardReport| earlier.filter(|it| it.0 == shard.leader).map_or(0, |it| it.1);
        let moves = self.movable(view).filter_map(outcome);
        let (shard, successor, ..) =
            moves.max_by_key(|&(shard, _, before, after)| (rounds_of(shard), before, Reverse(after)))?;
        if rounds_of(shard) + 1 < UNEVEN_ROUNDS {
            self.overworked = Some((shard.leader, rounds_of(shard) + 1));
            return None;
        }
        probe::reached("balancer: took a lead from a busy server");
        Some((shard, successor))
    }

    /// The voters that could lead `shard`. None, if the shard is on its way to a good one already.
    fn successors(&self, view: &View, shard: &ShardReport) -> impl Iterator<Item = ServerId> {
        let is_urgent = self.servers[&shard.leader].slow_rounds >= SLOW_ROUNDS;
        let is_fit = move |server: &ServerId| {
            view.running.contains_key(server)
                && shard.members.voters.contains(server)
                && shard.answering.contains(server)
                && shard.fit.contains(server)
                && (is_urgent && self.servers[server].times_slow == 0
                    || self.servers[server].passed_over_until <= self.round)
                && self.servers[server].slow_rounds == 0
        };
        let is_free = !view.is_moving(shard) && !shard.members.placement.first().is_some_and(is_fit);
        shard.members.placement.iter().copied().filter(move |it| is_free && is_fit(it))
    }
}

/// A shard with less work is never hot.
fn busy_work(view: &View) -> u64 {
    view.config.busy_queries * CHANGES_PER_QUERY
}

fn work_of(shard: &ShardReport) -> u64 {
    shard.load.changes + CHANGES_PER_QUERY * (shard.load.queries + shard.load.searches)
}
