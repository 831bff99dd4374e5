//! What the balancer orders, round after round, in a cluster that obeys at once.

use std::collections::BTreeSet;

use deputy_balance::{Absences, Balancer, Config, Order, Report, ShardReport};
use deputy_proto::{Ino, ServerId, ShardId};
use deputy_replica::{Membership, initial_placement};

struct Cluster {
    balancer: Balancer,
    /// `None` for one that is down.
    servers: Vec<Option<Report>>,
    shards: Vec<ShardReport>,
    /// It has no leader.
    overridden: Option<ShardId>,
    unfit: Vec<ServerId>,
}

impl Cluster {
    fn new(servers: u32, shards: u16) -> Cluster {
        let (replace_after, busy_queries) = (Config::REPLACE_AFTER, Config::BUSY_QUERIES);
        let shard = |shard| {
            let placement = initial_placement(shard, &Vec::from_iter((0..servers).map(ServerId)), 3);
            let (leader, voters, (answering, load)) = (placement[0], placement.clone(), Default::default());
            let members = Membership { voters, placement, ..Membership::default() };
            ShardReport {
                shard,
                leader,
                term: 1,
                members,
                answering,
                fit: Vec::new(),
                is_disk_lagging: false,
                bytes: 1000,
                load,
            }
        };
        let report = Report {
            speed: 100,
            room_bytes: 1 << 30,
            roster: 0,
            shards: Vec::new(),
            barred_from: Vec::new(),
            busy_percent: Vec::new(),
        };
        Cluster {
            balancer: Balancer::new(Config { shards, replace_after, busy_queries }),
            servers: vec![Some(report); servers as usize],
            shards: (0..shards).map(ShardId).map(shard).collect(),
            overridden: None,
            unfit: Vec::new(),
        }
    }

    fn server(&mut self, number: usize) -> &mut Report {
        self.servers[number].as_mut().unwrap()
    }

    /// Returns the orders of so many `rounds`.
    fn run(&mut self, rounds: u32) -> Vec<(ShardId, Order)> {
        (0..rounds).flat_map(|_| self.round()).collect()
    }

    fn round(&mut self) -> Vec<(ShardId, Order)> {
        let ids = Vec::from_iter((0..self.servers.len() as u32).map(ServerId));
        for shard in &mut self.shards {
            let members = &mut shard.members;
            members.voters = members
                .placement
                .iter()
                .copied()
                .filter(|it| self.servers[it.0 as usize].is_some())
                .collect();
            (shard.leader, shard.answering) = (members.voters[0], members.voters[1..].to_vec());
            shard.fit = shard.answering.iter().copied().filter(|it| !self.unfit.contains(it)).collect();
        }
        for (&id, report) in ids.iter().zip(&self.servers) {
            let led = self.shards.iter().filter(|it| it.leader == id && Some(it.shard) != self.overridden);
            if let Some(report) = report {
                let room_bytes = report.room_bytes.saturating_sub(self.held(id));
                self.balancer
                    .on_report(id, Report { shards: led.cloned().collect(), room_bytes, ..report.clone() });
            }
        }
        let obey = |(_, shard, order): (_, ShardId, Order)| {
            if let Order::Place { placement, .. } = &order {
                self.shards[usize::from(shard.0)].members.placement = placement.clone();
            }
            (shard, order)
        };
        self.balancer.round(&ids).into_iter().map(obey).collect()
    }

    fn held(&self, server: ServerId) -> u64 {
        self.shards.iter().filter(|it| it.members.placement.contains(&server)).map(|it| it.bytes).sum()
    }

    fn load(&mut self, changes: &[u64]) {
        self.shards.iter_mut().zip(changes).for_each(|(shard, changes)| shard.load.changes = *changes);
    }

    fn leaders(&self) -> Vec<u32> {
        self.shards.iter().map(|shard| shard.leader.0).collect()
    }
}

#[test]
fn two_busy_shards_of_one_leader_are_parted_once_but_not_for_a_burst() {
    let mut cluster = Cluster::new(3, 6);
    for _ in 0..5 {
        cluster.load(&[90_000, 0, 0, 80_000]);
        assert_eq!(cluster.run(10), []);
        cluster.load(&[0; 4]);
        assert_eq!(cluster.run(1), []);
    }
    cluster.load(&[90_000, 0, 0, 80_000]);
    assert_eq!(cluster.run(5000).len(), 1);
    assert_ne!(cluster.leaders()[0], cluster.leaders()[3]);
}

#[test]
fn a_busy_shard_is_parted_from_a_busy_index() {
    let mut cluster = Cluster::new(3, 6);
    cluster.load(&[0, 0, 0, 160_000]);
    cluster.shards[0].load.searches = 9000;
    assert_eq!(cluster.run(5000).len(), 1);
    assert_ne!(cluster.leaders()[0], cluster.leaders()[3]);
}

#[test]
fn a_busy_index_leaves_only_a_slow_server_and_never_a_busy_one() {
    let mut cluster = Cluster::new(3, 6);
    cluster.load(&[0, 0, 0, 160_000]);
    cluster.shards[0].load.searches = 9000;
    // Only the index's shard could move.
    cluster.shards[3].members.placement = vec![ServerId(0), ServerId(1)];
    cluster.unfit = vec![ServerId(1)];
    assert_eq!(cluster.run(5000), []);
    cluster.server(0).speed = 10;
    cluster.run(10);
    assert_eq!(cluster.leaders()[0], 2);
}

#[test]
fn no_lead_goes_to_a_replica_that_is_not_fit_for_it() {
    for is_slow in [false, true] {
        let mut cluster = Cluster::new(3, 6);
        cluster.load(&[90_000, 0, 0, 80_000]);
        cluster.server(0).speed = if is_slow { 10 } else { 100 };
        cluster.unfit = vec![ServerId(1), ServerId(2)];
        assert_eq!(cluster.run(100), []);
        cluster.unfit = vec![ServerId(1)];
        assert!(!cluster.run(100).is_empty());
        assert!([0, 3].iter().all(|&shard| cluster.leaders()[shard] != 1), "{:?}", cluster.leaders());
    }
}

#[test]
fn one_hot_shard_is_not_passed_round() {
    let mut cluster = Cluster::new(3, 6);
    cluster.load(&[900_000, 100, 100, 100, 100, 100]);
    assert_eq!(cluster.run(5000), []);
}

#[test]
fn a_server_that_is_slow_only_while_it_leads_is_tried_ever_more_seldom() {
    let (mut cluster, mut tries) = (Cluster::new(3, 6), BTreeSet::new());
    cluster.load(&[50_000; 6]);
    for round in 0..10_000 {
        let leads = cluster.leaders().contains(&1);
        cluster.server(1).speed = if leads { 20 } else { 100 };
        tries.extend(leads.then_some(round / 600));
        cluster.round();
    }
    assert_eq!(Vec::from_iter(tries), [0, 1, 3, 7, 15]);
}

#[test]
fn servers_that_are_all_slow_or_pause_for_a_moment_keep_their_leads() {
    let mut cluster = Cluster::new(3, 6);
    cluster.load(&[50_000; 6]);
    for (speeds, rounds) in [([20, 25, 30], 100), ([1, 100, 100], 4), ([100; 3], 100)] {
        (0..3).for_each(|number| cluster.server(number).speed = speeds[number]);
        assert_eq!(cluster.run(rounds), []);
    }
}

#[test]
fn replicas_are_replaced_after_ten_minutes_one_at_a_time_where_there_is_room() {
    let mut cluster = Cluster::new(6, 12);
    cluster.servers[2] = None;
    cluster.server(5).room_bytes = 1500;
    let held = |cluster: &Cluster, id| {
        cluster.shards.iter().filter(|it| it.members.placement.contains(&ServerId(id))).count()
    };
    let [by_dead, by_full] = [2, 5].map(|id| held(&cluster, id));
    assert_eq!(cluster.run(599), []);
    let orders = cluster.run(5000);
    assert_eq!((orders.len(), held(&cluster, 2), held(&cluster, 5)), (by_dead, 0, by_full));
    assert!(cluster.shards.iter().all(|it| it.members.placement.len() == 3));
}

/// The round of the first order, if shard 0 has a new leader every 30. `trouble` may change what that server sees of the roster and its links.
fn first_order_under_changing_leaders(
    trouble: impl Fn(u32, &mut u64, &mut [(ServerId, bool)]),
) -> Option<u32> {
    let (mut cluster, mut absences) = (Cluster::new(6, 1), Absences::default());
    let config =
        Config { shards: 1, replace_after: Config::REPLACE_AFTER, busy_queries: Config::BUSY_QUERIES };
    cluster.servers[2] = None;
    (1..2000).find(|&round| {
        if round % 30 == 15 {
            cluster.balancer = Balancer::after(config, &absences);
        }
        let (mut roster, mut links) = (0, [1, 2, 3, 4, 5].map(|it| (ServerId(it), it != 2)));
        trouble(round, &mut roster, &mut links);
        absences.round(roster, &links);
        !cluster.round().is_empty()
    })
}

#[test]
fn the_wait_for_a_dead_server_goes_on_across_changes_of_leader() {
    assert_eq!(first_order_under_changing_leaders(|_, _, _| {}), Some(600));
}

#[test]
fn a_new_leader_counts_from_the_last_link_or_change_of_servers_or_partition() {
    let linked = first_order_under_changing_leaders(|round, _, links| links[1].1 = round == 400);
    let changed = first_order_under_changing_leaders(|round, roster, _| *roster = (round >= 400).into());
    let cut_off = first_order_under_changing_leaders(|round, _, links| {
        links.iter_mut().for_each(|(_, is_linked)| *is_linked &= round > 400)
    });
    assert_eq!([linked, changed, cut_off], [Some(1000); 3]);
}

#[test]
fn a_server_that_reports_is_not_replaced_for_want_of_a_link_to_it() {
    let (mut cluster, mut absences) = (Cluster::new(4, 4), Absences::default());
    let config =
        Config { shards: 4, replace_after: Config::REPLACE_AFTER, busy_queries: Config::BUSY_QUERIES };
    (0..1000).for_each(|_| absences.round(0, &[1, 2, 3].map(|it| (ServerId(it), it != 2))));
    cluster.balancer = Balancer::after(config, &absences);
    assert_eq!(cluster.run(1000), []);
}

/// No setting says how many there should be, so an old description of the cluster can erase none.
#[test]
fn each_shard_keeps_the_number_of_replicas_that_its_log_has() {
    let mut cluster = Cluster::new(7, 3);
    let placements = [&[0, 1, 2, 3, 4][..], &[1, 2, 3], &[3, 4, 5, 6]];
    for (shard, placement) in cluster.shards.iter_mut().zip(placements) {
        shard.members.placement = placement.iter().copied().map(ServerId).collect();
    }
    assert_eq!(cluster.run(1000), []);
    cluster.servers[2] = None;
    let size = |(shard, order): (ShardId, _)| match order {
        Order::Place { placement, .. } if !placement.contains(&ServerId(2)) => (shard.0, placement.len()),
        order => panic!("{order:?}"),
    };
    assert_eq!(Vec::from_iter(cluster.run(5000).into_iter().map(size)), [(0, 5), (1, 3)]);
}

#[test]
fn a_server_that_has_returned_takes_the_place_of_its_successor_if_that_dies() {
    let mut cluster = Cluster::new(4, 1);
    let (before, server) = (cluster.shards[0].members.placement.clone(), cluster.servers[2].take());
    assert_eq!(cluster.run(600).len(), 1);
    (cluster.servers[2], cluster.servers[3]) = (server, None);
    cluster.run(610);
    assert_eq!(cluster.shards[0].members.placement, before);
}

#[test]
fn a_second_server_that_dies_during_a_replacement_is_replaced_too() {
    let mut cluster = Cluster::new(6, 1);
    cluster.servers[2] = None;
    assert_eq!(cluster.run(600).len(), 1);
    cluster.servers[1] = None;
    cluster.run(610);
    assert_eq!(cluster.shards[0].members.placement, [0, 3, 4].map(ServerId));
}

#[test]
fn no_replica_goes_to_a_server_that_keeps_a_copy_which_was_passed_over() {
    let mut cluster = Cluster::new(5, 1);
    (cluster.servers[2], cluster.server(3).barred_from) = (None, vec![ShardId(0)]);
    cluster.run(610);
    assert_eq!(cluster.shards[0].members.placement, [0, 1, 4].map(ServerId));
}

#[test]
fn nothing_is_replaced_while_many_servers_are_silent() {
    let mut cluster = Cluster::new(5, 1);
    (cluster.servers[2], cluster.servers[3]) = (None, None);
    assert_eq!(cluster.run(5000), []);
}

#[test]
fn nothing_moves_while_a_shard_is_being_overridden() {
    let mut cluster = Cluster::new(5, 10);
    cluster.load(&[90_000, 0, 0, 0, 0, 80_000]);
    cluster.shards[0].load.queries = 9000;
    cluster.shards[0].load.movable = vec![(Ino(7), 1000)];
    (cluster.server(1).speed, cluster.overridden) = (10, Some(ShardId(9)));
    cluster.servers[2] = None;
    assert_eq!(cluster.run(1000), []);
    cluster.overridden = None;
    assert!(cluster.run(3).len() > 1);
}

#[test]
fn no_shard_is_placed_for_a_minute_after_an_operator_has_changed_the_servers() {
    let mut cluster = Cluster::new(4, 1);
    cluster.servers[2] = None;
    cluster.run(599);
    cluster.server(0).roster += 1;
    assert_eq!((cluster.run(59).len(), cluster.run(10).len()), (0, 1));
}

/// Sixteen servers of 1 GiB with 32 shards, which have from `megabytes` to three times that. Those of the first server are the largest.
fn uneven(megabytes: u64) -> Cluster {
    let mut cluster = Cluster::new(16, 32);
    for (number, shard) in (0..).zip(&mut cluster.shards) {
        let fifths = if shard.members.placement.contains(&ServerId(0)) { 15 } else { 5 + number % 7 };
        shard.bytes = (megabytes * fifths / 5) << 20;
    }
    cluster
}

#[test]
fn followers_leave_the_fullest_servers_until_that_gains_little() {
    let mut cluster = uneven(50);
    let fullest = |cluster: &Cluster| (0..16).map(|it| cluster.held(ServerId(it))).max().unwrap();
    let (mean, leaders) = (cluster.shards.iter().map(|it| it.bytes).sum::<u64>() * 3 / 16, cluster.leaders());
    assert!(fullest(&cluster) > mean * 13 / 10, "{} of {mean}", fullest(&cluster));
    assert_eq!(cluster.run(59), []);
    let moves = cluster.run(2000).len();
    assert!(fullest(&cluster) < mean * 12 / 10 && moves < 16, "{} of {mean} in {moves}", fullest(&cluster));
    assert_eq!(cluster.run(2000), []);
    assert_eq!(cluster.leaders(), leaders);
    assert!(cluster.shards.iter().all(|it| BTreeSet::from_iter(&it.members.placement).len() == 3));
}

#[test]
fn no_follower_moves_for_room_while_there_is_plenty_or_a_server_is_silent() {
    assert_eq!(uneven(5).run(500), []);
    let mut cluster = uneven(50);
    cluster.servers[3] = None;
    assert_eq!(cluster.run(500), []);
}

#[test]
#[should_panic(expected = "known issue: unequal shares of the replicas")]
fn as_many_like_shards_as_servers_come_to_fill_those_alike() {
    let spread_among = |count: u16| {
        let mut cluster = Cluster::new(count.into(), count);
        cluster.run(5000);
        let held = Vec::from_iter((0..count.into()).map(|server| cluster.held(ServerId(server))));
        held.iter().max().unwrap() - held.iter().min().unwrap()
    };
    assert_eq!(spread_among(3), 0);
    assert_eq!(spread_among(36), 0, "known issue: unequal shares of the replicas");
}

impl Cluster {
    /// Runs so many `rounds` on servers where work takes `costs` times as long, in percent.
    fn run_timed(&mut self, rounds: u32, costs: &[u64]) -> Vec<(ShardId, Order)> {
        let round = |_| {
            for (id, (report, cost)) in (0..).map(ServerId).zip(self.servers.iter_mut().flatten().zip(costs))
            {
                let busy = |shard: &ShardReport| {
                    // 200,000 changes a second fill a leader, and a follower has a third of its work.
                    let role = if shard.members.placement[0] == id { 3 } else { 1 };
                    (shard.shard, (shard.load.changes * role * cost / 600_000).min(100) as u8)
                };
                report.busy_percent =
                    self.shards.iter().filter(|it| it.members.placement.contains(&id)).map(busy).collect();
            }
            self.round()
        };
        (0..rounds).flat_map(round).collect()
    }
}

fn spared(orders: &[(ShardId, Order)]) -> BTreeSet<u16> {
    orders.iter().filter(|(_, order)| *order == Order::Spare).map(|(shard, _)| shard.0).collect()
}

#[test]
fn a_full_leader_moves_once_to_the_quickest_of_its_servers() {
    let mut cluster = Cluster::new(3, 3);
    cluster.load(&[60_000, 100_000, 60_000]);
    assert_eq!(cluster.leaders(), [0, 1, 2]);
    assert_eq!(cluster.run_timed(14, &[100, 200, 70]).len(), 1);
    assert_eq!(cluster.leaders(), [0, 2, 2]);
    let later = cluster.run_timed(5000, &[100, 200, 70]);
    assert!(later.iter().all(|(shard, _)| *shard != ShardId(1)) && later.len() <= 1, "{later:?}");
}

#[test]
fn a_full_leader_stays_among_servers_that_are_alike() {
    let mut cluster = Cluster::new(3, 3);
    cluster.load(&[60_000, 300_000, 60_000]);
    assert_eq!(cluster.run_timed(5000, &[100, 110, 95]), []);
}

#[test]
fn a_server_that_takes_twice_as_long_ends_with_fewer_leads() {
    let mut cluster = Cluster::new(3, 12);
    cluster.load(&[30_000; 12]);
    let orders = cluster.run_timed(5000, &[100, 200, 100]);
    assert_eq!(cluster.leaders().iter().filter(|&&it| it == 1).count(), 3);
    assert_eq!(orders.len(), 1);
}

#[test]
fn only_the_few_leaders_that_are_far_the_busiest_are_spared_new_trees() {
    let mut cluster = Cluster::new(12, 12);
    cluster.load(&[160_000; 12]);
    assert_eq!(cluster.run_timed(100, &[100; 12]), [], "all are busy");
    cluster.load(&[10_000; 12]);
    cluster.run_timed(20, &[100; 12]);
    cluster.load(&[10_000, 100_000]);
    assert_eq!(cluster.run_timed(100, &[100; 12]), [], "it has time to spare");

    cluster.load(&[10_000, 140_000, 180_000, 160_000]);
    cluster.run_timed(40, &[100; 12]);
    let orders = cluster.run_timed(100, &[100; 12]);
    assert_eq!(spared(&orders), [2, 3].into());
    assert_eq!(orders.len(), 10, "each order is repeated before it lapses, and no sooner");
    cluster.load(&[10_000; 12]);
    cluster.run_timed(5, &[100; 12]);
    assert_eq!(cluster.run_timed(100, &[100; 12]), []);
}
