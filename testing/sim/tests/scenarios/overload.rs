//! A farm on links that carry little more than it needs. Once a fault has ended, it must get its rate back by itself.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use deputy_proto::ServerId;
use deputy_sim::{Cap, ClientId, FsResult, Node, Settings, World, millis, secs};

use crate::{evictions, must, restart_servers};

const WORKERS: usize = 24;
const SCRATCH_DIRS: usize = 24;
/// The share of its cap that the busiest server and the busiest worker use without faults.
const USED_PERCENT: u64 = 70;
const RECOVERY: Duration = secs(5);

struct Farm {
    world: World,
    workers: Vec<ClientId>,
    /// How many files the workers have made.
    made: Rc<Cell<u64>>,
    is_over: Rc<Cell<bool>>,
    calm_rate: u64,
    /// Of a server and of a worker.
    caps: [u32; 2],
}

impl Farm {
    fn start(seed: u64, has_homes: bool) -> Farm {
        let mut world =
            World::new(seed, Settings { servers: 9, shards: 18, has_homes, ..Settings::default() });
        let founder = world.add_client();
        must(&mut world, founder, async |fs| {
            for dir in 0..SCRATCH_DIRS {
                fs.mkdir(&format!("scratch{dir}")).await?;
            }
            Ok(())
        });
        world.unmount(founder);
        let (workers, made, is_over) = Default::default();
        let mut farm = Farm { world, workers, made, is_over, calm_rate: 0, caps: [1_000_000; 2] };
        farm.hire(WORKERS);
        farm.set_caps(100, 0);
        farm.world.run_for(secs(6));

        let offered = |farm: &Farm| {
            farm.nodes().map(|all| Vec::from_iter(all.iter().map(|&it| farm.world.packets(it))))
        };
        let before = offered(&farm);
        farm.calm_rate = farm.rate_over(secs(3));
        let after = offered(&farm);
        for (cap, (before, after)) in farm.caps.iter_mut().zip(before.iter().zip(after)) {
            let most = before.iter().zip(after).map(|(before, after)| after - before).max().unwrap();
            *cap = (most / 3 * 100 / USED_PERCENT) as u32;
        }
        farm.set_caps(100, 0);
        assert!(
            farm.calm_rate >= 3 * WORKERS as u64,
            "the farm makes only {} files a second",
            farm.calm_rate
        );
        farm.expect_recovery_within(Duration::ZERO);
        farm
    }

    /// Each makes and removes files of its own in shared directories, for which it needs their shards.
    fn hire(&mut self, count: usize) {
        for _ in 0..count {
            let (worker, made, is_over) = (self.world.add_client(), self.made.clone(), self.is_over.clone());
            self.workers.push(worker);
            self.world.spawn(worker, async move |fs| {
                let mut rng = fastrand::Rng::with_seed(worker.0 as u64);
                while !is_over.get() {
                    let path = format!("scratch{}/{:016x}", rng.usize(..SCRATCH_DIRS), rng.u64(..));
                    let result: FsResult<()> = fs.touch(&path).await.and(fs.unlink(&path).await);
                    result.unwrap_or_else(|error| panic!("{worker:?} got {error:?} for {path}"));
                    made.set(made.get() + 1);
                    fs.sleep(millis(rng.u64(100..300))).await;
                }
            });
        }
    }

    fn nodes(&self) -> [Vec<Node>; 2] {
        let servers = self.world.servers().into_iter().map(Node::from).collect();
        [servers, self.workers.iter().map(|&it| it.into()).collect()]
    }

    fn set_caps(&mut self, percent: u32, lost_percent: u8) {
        for (nodes, cap) in self.nodes().into_iter().zip(self.caps) {
            let cap = Cap { packets_per_second: (cap * percent / 100).max(1), lost_percent };
            nodes.into_iter().for_each(|node| self.world.set_cap(node, Some(cap)));
        }
    }

    fn rate_over(&mut self, span: Duration) -> u64 {
        let before = self.made.get();
        self.world.run_for(span);
        (self.made.get() - before) / span.as_secs()
    }

    fn expect_recovery_within(&mut self, limit: Duration) {
        self.world.run_for(limit);
        let rate = self.rate_over(secs(3));
        assert!(
            10 * rate >= 9 * self.calm_rate,
            "{rate} files a second after {limit:?}, and {} before",
            self.calm_rate
        );
    }

    fn finish(mut self) {
        self.is_over.set(true);
        assert_eq!(evictions(&mut self.world), 0);
        self.world.audit();
    }
}

/// Whether the workers have homes.
const EITHER_WAY: &[bool] = &[false, true];
const THROUGH_HOMES: &[bool] = &[true];

fn recovers(ways: &[bool], fault: impl Fn(&mut Farm)) {
    for (seed, has_homes) in ways.iter().flat_map(|&it| [(1, it), (3, it)]) {
        let mut farm = Farm::start(seed, has_homes);
        fault(&mut farm);
        farm.set_caps(100, 0);
        farm.expect_recovery_within(RECOVERY);
        farm.finish();
    }
}

#[test]
fn a_farm_recovers_from_ten_seconds_in_which_its_links_carry_too_little() {
    recovers(EITHER_WAY, |farm| {
        farm.set_caps(40, 0);
        assert!(farm.rate_over(secs(10)) < farm.calm_rate * 9 / 10, "that was no overload");
    });
}

#[test]
fn a_farm_recovers_from_ten_seconds_of_lost_packets() {
    recovers(EITHER_WAY, |farm| {
        farm.set_caps(100, 20);
        assert!(farm.rate_over(secs(10)) < farm.calm_rate * 9 / 10, "that was no fault");
    });
}

#[test]
fn a_farm_on_capped_links_recovers_from_a_restart_of_all_servers() {
    recovers(THROUGH_HOMES, |farm| restart_servers(&mut farm.world));
}

#[test]
fn a_farm_on_capped_links_recovers_from_a_servers_loss_of_power_and_from_its_return() {
    recovers(THROUGH_HOMES, |farm| {
        farm.world.cut_power(ServerId(1));
        farm.expect_recovery_within(RECOVERY);
        farm.world.restart(ServerId(1));
    });
}

#[test]
fn a_farm_on_capped_links_recovers_from_the_addition_of_shards() {
    recovers(THROUGH_HOMES, |farm| farm.world.add_shards(4));
}

#[test]
fn a_farm_keeps_its_rate_with_three_times_the_workers_that_its_links_allow() {
    let mut farm = Farm::start(1, true);
    farm.hire(3 * WORKERS);
    farm.set_caps(100, 0);
    for _ in 0..4 {
        let rate = farm.rate_over(secs(3));
        assert!(100 * rate >= 85 * farm.calm_rate, "{rate} files a second, and {} before", farm.calm_rate);
    }
    farm.finish();
}
