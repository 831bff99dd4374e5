//! What the cluster did between two samples.

use std::collections::{BTreeMap, HashMap};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use deputy_admin::{Admin, LeaderCall};
use deputy_cluster::Cluster;
use deputy_proto::{Ino, ServerId, SessionId, ShardId, Volume};
use deputy_shard::SessionStatus;

use crate::health::{Health, ShardHealth};

/// The length of each list of the busiest. Finding a directory's path takes two calls for each level.
const ROWS: usize = 12;

pub(super) struct Activity {
    pub(super) health: Health,
    /// For each shard that had a leader both times.
    pub(super) shards: BTreeMap<ShardId, ShardActivity>,
    /// The cores in use.
    pub(super) cpu: BTreeMap<ServerId, f64>,
    pub(super) clients: Vec<Busy>,
    /// A session's changes are all put down to the directory of its latest, so this is a sample.
    pub(super) directories: Vec<Busy>,
    /// The sessions that others have been waiting for the longest.
    pub(super) recalled: Vec<(String, Duration)>,
}

pub(super) struct ShardActivity {
    pub(super) changes_per_s: f64,
    pub(super) queries_per_s: f64,
    pub(super) recalls_per_s: f64,
}

pub(super) struct Busy {
    pub(super) name: String,
    pub(super) changes_per_s: f64,
}

impl Activity {
    pub(super) fn changes_per_s(&self) -> f64 {
        self.shards.values().fold(0.0, |sum, shard| sum + shard.changes_per_s)
    }
}

struct Sample {
    at: Instant,
    health: Health,
    sessions: BTreeMap<ShardId, HashMap<SessionId, SessionStatus>>,
}

pub(super) struct Observer {
    cluster: Cluster,
    admin: Admin,
    interval: Duration,
    last: Sample,
}

impl Observer {
    pub(super) fn new(cluster: Cluster, interval: Duration) -> Result<Observer> {
        let mut admin = Admin::new(&cluster)?.with_timeout(Duration::from_secs(1));
        let last = Sample::take(&cluster, &mut admin);
        Ok(Observer { cluster, admin, interval, last })
    }

    /// Waits until an interval has passed since the last sample.
    pub(super) fn observe(&mut self) -> Activity {
        sleep(self.interval.saturating_sub(self.last.at.elapsed()));
        let before = std::mem::replace(&mut self.last, Sample::take(&self.cluster, &mut self.admin));
        let now = &self.last;
        let seconds = (now.at - before.at).as_secs_f64();
        let rate = |now: u64, before: u64| now.saturating_sub(before) as f64 / seconds;

        let shard = |(now, before): (&ShardHealth, &ShardHealth)| {
            let (id, now, before) = (now.id, now.load?, before.load?);
            let activity = ShardActivity {
                changes_per_s: rate(now.changes, before.changes),
                queries_per_s: rate(now.queries, before.queries),
                recalls_per_s: rate(now.recalls, before.recalls),
            };
            Some((id, activity))
        };
        let shards = now.health.shards.iter().zip(&before.health.shards).filter_map(shard).collect();
        let cpu_before = before.cpu_seconds();
        let cores =
            |(id, used): (ServerId, f64)| Some((id, (used - cpu_before.get(&id)?).max(0.0) / seconds));
        let cpu = now.cpu_seconds().into_iter().filter_map(cores).collect();

        let (mut clients, mut directories) =
            (BTreeMap::<(&str, &str), f64>::new(), BTreeMap::<(ShardId, Ino), f64>::new());
        let mut recalled = Vec::new();
        for (&shard, sessions) in &now.sessions {
            let Some(earlier) = before.sessions.get(&shard) else { continue };
            for (id, session) in sessions {
                let changes = rate(session.changes, earlier.get(id).map_or(0, |earlier| earlier.changes));
                *clients.entry((&session.label, &session.certificate)).or_default() += changes;
                *directories.entry((shard, session.last_dir)).or_default() += changes;
                recalled.extend(
                    session.recalled_for.map(|wait| (format!("{shard}:{id} {}", session.label), wait)),
                );
            }
        }
        recalled.sort_by_key(|&(_, wait)| std::cmp::Reverse(wait));
        recalled.truncate(ROWS);

        // A path may lead through any shard, and we would wait for one that has no leader.
        directories.retain(|_, rate| *rate > 0.0);
        let admin = now.health.available.then_some(&mut self.admin);
        let directories = match admin {
            Some(admin) => busiest_trees(admin, directories),
            None => busiest(directories, |(_, dir)| format!("inode {dir}")),
        };
        let name = |(label, certificate): (&str, &str)| match label == certificate {
            true => label.to_owned(),
            false => format!("{label} ({certificate})"),
        };
        let clients = busiest(clients, name);
        Activity { health: now.health.clone(), shards, cpu, clients, directories, recalled }
    }
}

impl Sample {
    fn take(cluster: &Cluster, admin: &mut Admin) -> Sample {
        let at = Instant::now();
        let health = Health::assess(cluster, &admin.cluster_status());
        let led = health.shards.iter().filter(|shard| shard.leader.is_some());
        let by_id = |sessions: Vec<SessionStatus>| sessions.into_iter().map(|it| (it.id, it)).collect();
        let sessions =
            led.filter_map(|shard| Some((shard.id, by_id(admin.sessions(shard.id).ok()?)))).collect();
        Sample { at, health, sessions }
    }

    fn cpu_seconds(&self) -> BTreeMap<ServerId, f64> {
        let servers = self.health.servers.iter();
        servers.filter_map(|server| Some((server.id, server.process.as_ref()?.cpu_seconds))).collect()
    }
}

/// All that is in a job's directory counts as one.
fn busiest_trees(admin: &mut Admin, rates: BTreeMap<(ShardId, Ino), f64>) -> Vec<Busy> {
    let (rates, mut trees) = (Vec::from_iter(rates), BTreeMap::<Result<Volume, (ShardId, Ino)>, f64>::new());
    // Should a claim have ended, one of its directories stands for the rest.
    let mut samples = BTreeMap::new();
    for of_shard in rates.chunk_by(|one, next| one.0.0 == next.0.0) {
        let call = LeaderCall::Stamps(of_shard.iter().map(|((_, dir), _)| *dir).collect());
        let mut stamps =
            admin.call_leader::<Vec<Option<Volume>>>(of_shard[0].0.0, call).unwrap_or_default().into_iter();
        for &(place, rate) in of_shard {
            let tree = stamps.next().flatten().ok_or(place);
            *trees.entry(tree).or_default() += rate;
            samples.insert(tree, place);
        }
    }
    busiest(trees, |tree| {
        let job = tree
            .ok()
            .filter(|&it| admin.job_at(it.top).is_ok_and(|job| job.is_some_and(|job| job.volume == it)));
        let (shard, dir) = job.map_or(samples[&tree], |it| (it.top.origin(), it.top));
        admin.path_of(shard, dir).unwrap_or_else(|_| format!("inode {dir}"))
            + if job.is_some() { " (job)" } else { "" }
    })
}

fn busiest<K>(rates: BTreeMap<K, f64>, mut name: impl FnMut(K) -> String) -> Vec<Busy> {
    let mut rates: Vec<_> = rates.into_iter().filter(|&(_, rate)| rate > 0.0).collect();
    rates.sort_by(|a, b| b.1.total_cmp(&a.1));
    rates.into_iter().take(ROWS).map(|(key, changes_per_s)| Busy { name: name(key), changes_per_s }).collect()
}
