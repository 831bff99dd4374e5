//! Everything about a cluster that can be chosen. Each seed draws its own extremes, since a run in
//! which every limit is middling reaches none of them.

use std::time::Duration;

use deputy_proto::{Amount, ServerId};
use deputy_replica::Limits;
use deputy_shard::Policy;
use fastrand::Rng;

use crate::oracle::RECALL_TIMEOUT;
use crate::time::{any_span, millis, secs};

#[derive(Clone, Debug)]
pub struct Settings {
    pub servers: u32,
    pub shards: u16,
    /// Clients go through homes, but for the servers' own. `DEPUTY_HOME=yes` makes that the default.
    pub has_homes: bool,
    /// The oracle's limits are those for the usual one, whatever this is.
    pub recall_timeout: Duration,
    pub reconnect_window: Duration,
    pub shared_pack_grace: Duration,
    /// Scenarios write a few bytes where programs write megabytes, so those bytes are uploaded unless this is raised.
    pub max_resident_bytes: u32,
    pub shelve_after: Duration,
    /// Takes the place of every quota's margin, which a few files would never use up.
    pub quota_margin: Option<Amount>,
    // This and the other switches here gain faults or leniency for tests, and nothing to measure. They are off so that
    // a scenario meets only what it asks for, and is judged strictly. Seeds turn them on, and so does a scenario that
    // is about one. See journal/decisions/testing/simulator.md.
    /// Shards have little room for resident bytes, or close their packs soon. So batches bounce.
    pub cramps_residents: bool,
    /// Of each hundred questions to the index, how many come just after a lie about their hashes.
    pub lies: u32,
    pub limits: Limits,
    /// Without a balancer, things stay where a scenario has put them.
    pub balance: Option<deputy_balance::Config>,
    /// One way.
    pub latency: Duration,
    pub disk_sync: Duration,
    pub upload: Duration,
    /// The longest that a batch takes to hash.
    pub hashing: Duration,
    pub clocks_drift: bool,
    /// Each replica has a policy of its own, and another after each restart, as if each were a different build.
    pub varies_policy: bool,
    /// Otherwise all have this one.
    pub policy: Policy,
    /// Tell evicted clients no watermark, as a shard does that has evicted thousands since.
    pub forgets_evictions: bool,
    /// Count each [`OpenMiss`](crate::OpenMiss) and go on. Otherwise it ends the run like any other failure.
    pub counts_open_misses: bool,
}

/// A cluster as it ships, on a quiet network.
impl Default for Settings {
    fn default() -> Settings {
        Settings {
            servers: 3,
            shards: 1,
            has_homes: std::env::var_os("DEPUTY_HOME").is_some_and(|it| it == "yes"),
            recall_timeout: RECALL_TIMEOUT,
            reconnect_window: secs(45),
            shared_pack_grace: Policy::default().shared_pack_grace,
            max_resident_bytes: 0,
            shelve_after: secs(5),
            quota_margin: None,
            cramps_residents: false,
            lies: 0,
            limits: Limits::default(),
            balance: None,
            latency: Duration::from_micros(250),
            disk_sync: millis(1),
            upload: millis(5),
            hashing: millis(1),
            clocks_drift: false,
            varies_policy: false,
            policy: Policy::default(),
            forgets_evictions: false,
            counts_open_misses: false,
        }
    }
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

impl Settings {
    pub(crate) fn draw(rng: &mut Rng) -> Settings {
        let mut settings = Settings {
            servers: pick(rng, &[3, 3, 3, 4, 5]),
            shards: pick(rng, &[1, 2, 2, 3, 4]),
            has_homes: Settings::default().has_homes,
            recall_timeout: RECALL_TIMEOUT,
            reconnect_window: secs(pick(rng, &[10, 10, 10, 45])),
            limits: draw_limits(rng),
            balance: None,
            latency: any_span(rng, millis(16)),
            disk_sync: any_span(rng, millis(16)),
            upload: any_span(rng, millis(100)),
            hashing: pick(rng, &[millis(1), millis(20), millis(400)]),
            clocks_drift: rng.bool(),
            varies_policy: rng.u8(..4) > 0,
            policy: Policy::default(),
            shared_pack_grace: pick(rng, &[Duration::ZERO, Duration::ZERO, millis(300), secs(5)]),
            lies: pick(rng, &[0, 0, 0, 30]),
            max_resident_bytes: pick(rng, &[0, 0, 12, 32 << 10]),
            shelve_after: pick(rng, &[Duration::ZERO, secs(5)]),
            quota_margin: None,
            cramps_residents: false,
            forgets_evictions: false,
            counts_open_misses: true,
        };
        settings.policy.part_bytes = draw_part_bytes(rng);
        settings.policy.unread_bytes = draw_unread_bytes(rng);
        settings.policy.crowd = draw_crowd(rng);
        (settings.policy.writers_for_tickets, settings.policy.ticket_lifetime) = draw_tickets(rng);
        settings
    }

    #[must_use]
    pub fn checkpointing_constantly(self) -> Settings {
        Settings { limits: Limits { checkpoint_after_bytes: 1, ..self.limits }, ..self }
    }

    /// With a balancer to which any load is high, and five seconds are long.
    #[must_use]
    pub fn balancing_eagerly(self) -> Settings {
        let config = deputy_balance::Config { shards: self.shards, replace_after: secs(5), busy_queries: 1 };
        Settings { balance: Some(config), ..self }
    }

    pub(crate) fn server_ids(&self) -> Vec<ServerId> {
        (0..self.servers).map(ServerId).collect()
    }
}

fn draw_limits(rng: &mut Rng) -> Limits {
    let usual = Limits::default();
    Limits {
        tick: usual.tick,
        notice_ticks: usual.notice_ticks,
        store_lease: usual.store_lease,
        max_log_bytes: usual.max_log_bytes,
        checkpoint_after_bytes: pick(rng, &[1, 4096, usual.checkpoint_after_bytes]),
        cached_log_bytes: pick(rng, &[0, 2048, usual.cached_log_bytes]),
        backlog_bytes: pick(rng, &[16 << 10, usual.backlog_bytes, usual.backlog_bytes]),
        append_bytes: pick(rng, &[256, usual.append_bytes, usual.append_bytes]),
        chunk_bytes: pick(rng, &[512, usual.chunk_bytes]),
    }
}

/// From one entry or extent to a dozen. It takes nothing from `rng`.
fn draw_part_bytes(rng: &Rng) -> usize {
    pick(&mut Rng::with_seed(!rng.get_seed()), &[1, 40, 40, 100, 200])
}

/// The least is a few grants. It takes nothing from `rng`.
fn draw_unread_bytes(rng: &Rng) -> usize {
    pick(&mut Rng::with_seed(rng.get_seed().rotate_left(17)), &[500, 5000, Policy::default().unread_bytes])
}

/// In a third of the runs, even one or two clients make a shard take its input on a beat. It takes nothing from `rng`.
fn draw_crowd(rng: &Rng) -> usize {
    let usual = Policy::default().crowd;
    pick(&mut Rng::with_seed(rng.get_seed().rotate_left(41)), &[1, 2, usual, usual, usual, usual])
}

/// In most runs one other writer is enough for a ticket, and in some those expire soon. It takes nothing from `rng`.
fn draw_tickets(rng: &Rng) -> (usize, Duration) {
    let (rng, usual) = (&mut Rng::with_seed(rng.get_seed().rotate_left(29)), Policy::default());
    (
        pick(rng, &[1, 1, 1, usual.writers_for_tickets]),
        pick(rng, &[secs(1), usual.ticket_lifetime, usual.ticket_lifetime]),
    )
}

/// No limit is so low that a correct client would meet it.
pub(crate) fn draw_policy(rng: &mut Rng) -> Policy {
    let usual = Policy::default();
    let limits = deputy_shard::Limits {
        tombstones: pick(rng, &[1000, usual.limits.tombstones]),
        name_rights_per_session: pick(rng, &[10_000, usual.limits.name_rights_per_session]),
        returned_number_ranges: pick(rng, &[0, 1, usual.limits.returned_number_ranges]),
        orphan_lifetime: secs(pick(rng, &[10, 11, 13])),
        orphans_per_entry: pick(rng, &[64, usual.limits.orphans_per_entry]),
        ..usual.limits
    };
    let policy = Policy {
        contention_period: pick(rng, &[millis(100), usual.contention_period, secs(20)]),
        max_entries_unasked: pick(rng, &[0, 3, usual.max_entries_unasked, usual.max_entries_unasked]),
        few_readers: pick(rng, &[0, usual.few_readers, 100]),
        max_suggestions: pick(rng, &[0, 5, usual.max_suggestions]),
        spare_entries: pick(rng, &[0, 5, usual.spare_entries]),
        max_call_age: pick(rng, &[secs(1), usual.max_call_age, secs(60)]),
        max_number_ranges: pick(rng, &[1, 3, usual.max_number_ranges]),
        crowded_above_bytes: pick(rng, &[2000, usual.crowded_above_bytes, usual.crowded_above_bytes]),
        shelve_above_bytes: pick(rng, &[0, usual.shelve_above_bytes]),
        limits,
        ..usual
    };
    Policy {
        bundle_from_packs: if policy.few_readers == usual.few_readers { usual.bundle_from_packs } else { 1 },
        ..policy
    }
}

pub(crate) fn cramp_residents(rng: &mut Rng, limits: &mut deputy_shard::Limits) {
    limits.resident_bytes = pick(rng, &[2000, 2000, limits.resident_bytes]);
    limits.resident_pack_open_for = pick(rng, &[millis(300), secs(3), limits.resident_pack_open_for]);
}

/// Changes a client's defaults.
pub(crate) fn draw_client(rng: &mut Rng, config: &mut deputy_client::Config) {
    config.synchronous = rng.u8(..6) == 0;
    config.has_kernel = rng.u8(..5) >= 2;
    config.linger = pick(rng, &[Duration::ZERO, millis(5), config.linger, config.linger, secs(1)]);
    config.write_linger = pick(rng, &[Duration::ZERO, millis(100), config.write_linger]);
    config.batch_records = pick(rng, &[1, 3, 16, config.batch_records, config.batch_records]);
    config.batch_bytes = pick(rng, &[1, 64, config.batch_bytes, config.batch_bytes]);
    config.min_shared_bytes = pick(rng, &[1, 1, 1, config.min_shared_bytes]);
    config.min_backlog_records = pick(rng, &[1, 4, config.min_backlog_records]);
    config.max_backlog_bytes = pick(rng, &[16, 4096, config.max_backlog_bytes, config.max_backlog_bytes]);
    config.cache_items = pick(rng, &[4, 24, config.cache_items, config.cache_items]);
    config.quiet_after = pick(rng, &[millis(100), millis(500), config.quiet_after]);
    config.busy_entries = pick(rng, &[1, 2, 3, 6, config.busy_entries]);
}
