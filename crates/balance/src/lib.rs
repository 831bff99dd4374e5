//! The balancer: moves directories between shards, and leaders and replicas between servers.
//!
//! Once a [`ROUND`], each server sends a [`Report`] to the one that leads shard 0, whose [`Balancer`] answers with [`Order`]s.
//! An order is only advice: a shard carries it out through its own log, as it would an operator's. So two balancers, or one
//! with wrong figures, can cost time and nothing else. None of this is stored, and a new balancer begins by waiting. It keeps only its server's [`Absences`].
//!
//! | Part | What it moves | Why that does not flap |
//! |---|---|---|
//! | `directories` | Busy shared directories, off the shard with most queries | A directory moves once |
//! | `leaders` | Leaders, off a slow server or the busiest one, or to a quicker one if their thread is full | A move must gain a fifth, and a shard then rests. A slow server is passed over for longer each time |
//! | `trees` | New trees, to other shards than those whose leaders are far the busiest | Trees that are there stay |
//! | `replicas` | The replicas of a server that has long been silent | They don't move back |
//! | `spreading` | Followers, off the fullest server | A move must gain a tenth, for a minute |

mod absences;
mod directories;
mod leaders;
mod order;
mod replicas;
mod report;
mod spreading;
mod threads;
mod trees;
mod view;

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_proto::{ServerId, ShardId};

pub use self::absences::Absences;
use self::directories::Directories;
use self::leaders::Leaders;
pub use self::order::Order;
pub use self::report::{Report, ShardReport};
use self::spreading::Spreading;
use self::threads::Threads;
use self::trees::Trees;
use self::view::{Heard, View};

/// Every other time here counts these, so a balancer's own stall makes nobody silent.
pub const ROUND: Duration = Duration::from_secs(1);
/// Nothing moves until every shard has had a leader for so many. An override takes that away, from before it begins until it ends.
const CALM_ROUNDS: u32 = 2;
/// An operator who has changed the servers has this long to begin moving shards.
const OPERATOR_ROUNDS: u32 = 60;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub shards: u16,
    /// A server that has been silent for this long loses its replicas.
    pub replace_after: Duration,
    /// A shard with fewer queries a second is never hot. The loads at which leaders move go by this too.
    pub busy_queries: u64,
}

impl Config {
    pub const REPLACE_AFTER: Duration = Duration::from_secs(600);
    pub const BUSY_QUERIES: u64 = 500;
}

pub struct Balancer {
    config: Config,
    servers: BTreeMap<ServerId, Heard>,
    calm_rounds: u32,
    /// For so many more rounds, only directories and trees move.
    yields_for: u32,
    directories: Directories,
    leaders: Leaders,
    spreading: Spreading,
    threads: Threads,
    trees: Trees,
}

impl Balancer {
    pub fn new(config: Config) -> Balancer {
        let (servers, calm_rounds, yields_for, directories, leaders, spreading, threads, trees) =
            Default::default();
        Balancer { config, servers, calm_rounds, yields_for, directories, leaders, spreading, threads, trees }
    }

    /// Counts the servers that this one has been unable to reach as silent for that long. A report from one ends that.
    pub fn after(config: Config, absences: &Absences) -> Balancer {
        let heard = |(&server, &silent_rounds)| (server, Heard { report: None, silent_rounds });
        Balancer { servers: absences.rounds.iter().map(heard).collect(), ..Balancer::new(config) }
    }

    pub fn set_shards(&mut self, shards: u16) {
        self.config.shards = shards;
    }

    /// The servers whose answers take far longer than the others', by what most homes find.
    pub fn set_lagging(&mut self, servers: Vec<ServerId>) {
        self.leaders.lagging = servers;
    }

    pub fn on_report(&mut self, from: ServerId, report: Report) {
        if let Some(heard) = self.servers.get_mut(&from) {
            if heard.report.as_ref().is_some_and(|last| last.roster != report.roster) {
                self.yields_for = OPERATOR_ROUNDS;
            }
            *heard = Heard { report: Some(report), silent_rounds: 0 };
        }
    }

    /// Call once a [`ROUND`], with all `servers` of the cluster. Each order comes with its shard, and the server that leads that.
    pub fn round(&mut self, servers: &[ServerId]) -> Vec<(ServerId, ShardId, Order)> {
        self.servers.retain(|server, _| servers.contains(server));
        servers.iter().for_each(|&server| self.servers.entry(server).or_default().silent_rounds += 1);
        self.yields_for = self.yields_for.saturating_sub(1);
        let view = View::of(&self.config, &self.servers);
        self.calm_rounds = if view.is_some() { self.calm_rounds.saturating_add(1) } else { 0 };
        let Some(view) = view.filter(|_| self.calm_rounds >= CALM_ROUNDS) else { return Vec::new() };

        self.threads.note(&view);
        let mut orders = self.directories.plan(&view);
        orders.extend(self.trees.plan(&view, &self.threads));
        if self.yields_for == 0 {
            let replacement = replicas::plan(&view).or_else(|| self.spreading.plan(&view));
            let placements =
                replacement.map_or_else(|| self.leaders.plan(&view, &self.threads), |it| vec![it]);
            orders.extend(placements.into_iter().map(|(shard, placement)| {
                (shard, Order::Place { version: view.shard(shard).members.version, placement })
            }));
        }
        orders.into_iter().map(|(shard, order)| (view.shard(shard).leader, shard, order)).collect()
    }
}
