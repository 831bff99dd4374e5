//! One seed's run: a cluster, its workloads and its faults, all drawn from the seed, and then the audit.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::Mutex;

use deputy_proto::probe;
use fastrand::Rng;

use crate::crew::Crew;
use crate::drill::Drill;
use crate::mount::Mix;
use crate::nemesis::Nemesis;
use crate::oracle::OpenMiss;
use crate::quotas;
use crate::settings::Settings;
use crate::time::{millis, secs};
use crate::workload::Workload;
use crate::world::World;

/// In these seeds, clients go through homes.
pub const SEEDS_WITH_HOMES: std::ops::Range<u64> = 500_000_000..SECOND_SERIES;
/// From this seed on, those with mounts have overrides too, and the others store to pages that a reader has filled.
pub const SECOND_SERIES: u64 = 1_000_000_000;
/// From this one on, the directories that programs use have quotas.
pub const FIRST_SEED_WITH_QUOTAS: u64 = 1_000_000_000_000;

/// Whether a seed's programs go through a model of the kernel, and not straight to the client core.
pub fn has_mounts(seed: u64) -> bool {
    seed % 4 == 3 && seed < FIRST_SEED_WITH_QUOTAS
}

pub struct Outcome {
    /// It depends on nothing but the seed.
    pub fingerprint: u64,
    pub open_misses: Vec<OpenMiss>,
}

/// Panics if a promise is broken, except by an [`OpenMiss`].
pub fn run_seed(seed: u64) -> Outcome {
    run_variation(seed, 0)
}

/// A variation has the seed's settings, its kinds of program and its number of clients, and other luck. Zero is the seed itself.
fn run_variation(seed: u64, variation: u64) -> Outcome {
    let salt = variation.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let varied = |rng: &mut Rng| Rng::with_seed(rng.fork().get_seed() ^ salt);
    let mut rng = Rng::with_seed(seed).fork();
    let (world_seed, mut settings) = (rng.u64(..) ^ salt, Settings::draw(&mut rng));
    settings.has_homes |= SEEDS_WITH_HOMES.contains(&seed);
    let is_second = seed >= SECOND_SERIES;
    let workloads = (0..rng.u8(1..=6)).map(|_| Workload::DRAWN[rng.usize(..Workload::DRAWN.len())]);
    let workloads = workloads.chain(is_second.then_some(Workload::Mapper)).collect();
    let (span, rest) = [(secs(3), millis(200)), (secs(15), secs(6)), (secs(30), secs(16))][rng.usize(..3)];
    let mounts = has_mounts(seed).then(|| Mix::draw(&mut rng));
    let mut crew = Crew::new(varied(&mut rng), workloads, mounts, rest);
    let clients = if rng.u8(..8) == 0 { rng.u8(1..=12) } else { rng.u8(2..=4) };
    // A client that is alone must show directories' true times, and only under the usual policy are most of them small.
    settings.varies_policy &= clients > 1;
    settings.cramps_residents = settings.max_resident_bytes > 0 && seed.is_multiple_of(3);
    settings.quota_margin = (seed >= FIRST_SEED_WITH_QUOTAS).then(|| quotas::draw_margin(&mut rng));
    let mut world =
        World::new(world_seed, if seed % 5 < 2 { settings.balancing_eagerly() } else { settings });
    world.set_speed(deputy_proto::ServerId((seed / 5 % 6) as u32), 20);
    if seed >= FIRST_SEED_WITH_QUOTAS {
        quotas::set_quotas(&mut world, rng.fork());
    }
    (0..clients).for_each(|_| crew.hire(&mut world));
    Nemesis::new(varied(&mut rng), seed % 7 == 2).harass(&mut world, &mut crew, span);
    if rng.u8(..4) == 0 {
        Drill { rng: rng.fork(), world: &mut world, crew: &mut crew }.run();
    }
    if seed % 16 == 5 || is_second && has_mounts(seed) {
        let lost = rng.choice(world.servers()).expect("there are servers");
        crew.rouse(&mut world);
        world.lose_a_server_and_override(lost);
        crew.rouse(&mut world);
        world.run_for(secs(2));
    }
    crew.stop();
    world.audit();
    Outcome { fingerprint: world.fingerprint(), open_misses: world.open_misses().cloned().collect() }
}

/// As [`run_seed`], but returns the story of a failure.
pub fn try_seed(seed: u64) -> Result<Outcome, String> {
    try_variation(seed, 0)
}

/// The same for another run of that kind. What one seed has met by luck, its variations meet often, in later builds too.
pub fn try_variation(seed: u64, variation: u64) -> Result<Outcome, String> {
    catch_unwind(|| run_variation(seed, variation)).map_err(|panic| match panic.downcast::<String>() {
        Ok(story) => *story,
        Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or_default().into(),
    })
}

#[derive(Debug, Default)]
pub struct Summary {
    /// The story of each seed that failed.
    pub failures: BTreeMap<u64, String>,
    /// The other seeds that did not pass.
    pub open_misses: BTreeMap<u64, Vec<OpenMiss>>,
    /// Of each seed that ran to its end.
    pub fingerprints: BTreeMap<u64, u64>,
    /// For each rare path, in how many seeds it was reached, and how many times in all.
    pub reached: BTreeMap<&'static str, (u64, u64)>,
}

impl Summary {
    /// A line for each, and then how many there are.
    pub fn describe_open_misses(&self) -> String {
        let each = self.open_misses.iter().flat_map(|(seed, misses)| misses.iter().map(move |it| (seed, it)));
        let lines = Vec::from_iter(each.map(|(seed, miss)| format!("open miss in seed {seed}: {miss}\n")));
        let (calls, seeds) = (lines.len(), self.open_misses.len());
        format!("{}{calls} calls in {seeds} seeds are open misses against promise 3", lines.concat())
    }
}

/// Runs every one of `seeds`.
pub fn run_seeds(seeds: impl Iterator<Item = u64> + Send, threads: usize) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let work = || {
        let next = || seeds.lock().expect("nothing panics under the lock").next();
        while let Some(seed) = next() {
            let outcome = try_seed(seed);
            let mut summary = summary.lock().expect("nothing panics under the lock");
            summary.fingerprints.extend(outcome.iter().map(|it| (seed, it.fingerprint)));
            match outcome {
                Ok(outcome) if outcome.open_misses.is_empty() => {}
                Ok(outcome) => drop(summary.open_misses.insert(seed, outcome.open_misses)),
                Err(story) => drop(summary.failures.insert(seed, story)),
            }
            for (path, count) in probe::take_reached() {
                let (seeds, times) = summary.reached.entry(path).or_default();
                (*seeds, *times) = (*seeds + 1, *times + count);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    summary.into_inner().expect("nothing panics under the lock")
}
