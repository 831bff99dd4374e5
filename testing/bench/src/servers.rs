//! The servers' own counters, read before and after a measurement.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use deputy_admin::{Admin, ServerStatus};
use deputy_cluster::Cluster;
use deputy_proto::{ServerId, ShardId};
use deputy_shard::{IndexCounts, IndexWork};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::fault::Fault;
use crate::rounding::ratio;
use crate::tally::Mishaps;

pub(crate) struct Servers {
    /// `None` on a machine that has only a client's credentials.
    admin: Option<RefCell<Admin>>,
}

pub(crate) struct Reading {
    servers: BTreeMap<ServerId, ServerStatus>,
    shards: Vec<ShardCounts>,
    index: IndexCounts,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ShardCounts {
    changes: u64,
    records: u64,
    queries: u64,
    recalls: u64,
    evictions: u64,
    /// At the later reading.
    resident_packs: u64,
}

/// What the servers did between two readings. That of a server which died in between is partly unknown.
#[derive(Serialize, Deserialize)]
pub(crate) struct Work {
    shards: Vec<ShardCounts>,
    cpu: Duration,
    client_bytes: u64,
    peer_bytes: u64,
    pub(crate) store_requests: u64,
    resident_bytes: Vec<u64>,
    /// Since its leader began.
    index: IndexCounts,
}

#[derive(Serialize)]
pub(crate) struct ServerFigures {
    server_changes: u64,
    changes_by_shard: Vec<u64>,
    busiest_shard_over_mean: f64,
    busiest_shard_query_percent: f64,
    records_per_change: f64,
    queries_per_change: f64,
    recalls_per_change: f64,
    /// Of all replicas together.
    server_cpu_us_per_change: f64,
    server_cores_used: f64,
    server_wire_bytes_per_change: f64,
    replication_bytes_per_change: f64,
    server_memory_mb: Vec<u64>,
    most_resident_packs: u64,
    /// Since its leader began.
    index: Value,
}

impl Servers {
    pub(crate) fn new(cluster: &Cluster) -> Servers {
        let admin = Admin::new(cluster).inspect_err(|error| tracing::warn!(%error, "cannot ask the servers"));
        Servers { admin: admin.ok().map(RefCell::new) }
    }

    /// `None` if some shard has no leader that answers.
    pub(crate) fn read(&self) -> Option<Reading> {
        let statuses = self.admin.as_ref()?.borrow_mut().cluster_status();
        let counts = |shard| {
            let Some(core) = statuses.leader(ShardId(shard)).and_then(|(_, status)| status.core) else {
                tracing::warn!(shard, "no leader told its counters, so the count is not cross-checked");
                return None;
            };
            let (changes, records, queries, recalls) =
                (core.changes, core.records, core.queries, core.recalls);
            Some(ShardCounts {
                changes,
                records,
                queries,
                recalls,
                evictions: core.evictions,
                resident_packs: core.resident_packs,
            })
        };
        let first = statuses.leader(ShardId(0)).and_then(|(_, it)| it.core);
        let (open, index) = (first.map_or(1, |it| it.shards.open), first.unwrap_or_default().index);
        let shards = (0..open).map(counts).collect::<Option<_>>()?;
        let servers = statuses.servers.into_iter().filter_map(|(id, status)| Some((id, status.ok()?)));
        Some(Reading { servers: servers.collect(), shards, index })
    }

    pub(crate) fn work_since(&self, before: Option<Reading>) -> Option<Work> {
        let (before, after) = (before?, self.read()?);
        let with_added = before.shards.iter().copied().chain(std::iter::repeat(ShardCounts::default()));
        let shards = with_added.zip(&after.shards).map(|(before, after)| ShardCounts {
            changes: after.changes.saturating_sub(before.changes),
            records: after.records.saturating_sub(before.records),
            queries: after.queries.saturating_sub(before.queries),
            recalls: after.recalls.saturating_sub(before.recalls),
            evictions: after.evictions.saturating_sub(before.evictions),
            resident_packs: after.resident_packs,
        });
        let rise = |level: fn(&ServerStatus) -> u64| -> u64 {
            let of_server = |(id, now): (_, &ServerStatus)| {
                let earlier = before.servers.get(id).map_or(0, level);
                // A counter that fell has started again from zero.
                level(now).checked_sub(earlier).unwrap_or(level(now))
            };
            after.servers.iter().map(of_server).sum()
        };
        Some(Work {
            shards: shards.collect(),
            cpu: Duration::from_micros(rise(|server| server.cpu.as_micros() as u64)),
            client_bytes: rise(|server| {
                server.client_traffic.sent_bytes + server.client_traffic.received_bytes
            }),
            store_requests: rise(|server| server.store_requests),
            peer_bytes: rise(|server| server.peer_traffic.sent_bytes),
            resident_bytes: after.servers.values().map(|server| server.resident_bytes).collect(),
            index: after.index,
        })
    }
}

impl Reading {
    pub(crate) fn shard_count(&self) -> u16 {
        self.shards.len() as u16
    }

    /// By how much the resident memory of each server has grown.
    pub(crate) fn growth_mb(&self, before: &Reading) -> Vec<u64> {
        let of_server = |(id, now): (_, &ServerStatus)| {
            Some(now.resident_bytes.saturating_sub(before.servers.get(id)?.resident_bytes) / 1_000_000)
        };
        self.servers.iter().filter_map(of_server).collect()
    }
}

impl Work {
    pub(crate) fn changes(&self) -> u64 {
        self.sum(|shard| shard.changes)
    }

    /// The servers may have counted more than the benchmark, since others may use the cluster, but never less.
    /// Evictions that no client has heard of yet count too, beyond the `intended` ones.
    pub(crate) fn cross_check(&self, saved_changes: u64, intended_evictions: u64, mishaps: &mut Mishaps) {
        let applied = self.changes();
        if applied < saved_changes {
            mishaps.record(&Fault::Wrong(format!(
                "syncs confirmed {saved_changes} changes, and servers applied {applied}"
            )));
        }
        let evictions = self.sum(|shard| shard.evictions).saturating_sub(intended_evictions);
        mishaps.evictions = mishaps.evictions.max(evictions);
    }

    pub(crate) fn figures(&self, elapsed: Duration) -> ServerFigures {
        let changes_by_shard: Vec<u64> = self.shards.iter().map(|shard| shard.changes).collect();
        let busiest = changes_by_shard.iter().max().map_or(0, |&most| most * self.shards.len() as u64);
        let most_queries = self.shards.iter().map(|shard| shard.queries).max().unwrap_or(0);
        let per_change = |amount: u64| ratio(amount as f64, self.changes() as f64);
        ServerFigures {
            server_changes: self.changes(),
            changes_by_shard,
            busiest_shard_over_mean: per_change(busiest),
            busiest_shard_query_percent: ratio(
                100.0 * most_queries as f64,
                self.sum(|shard| shard.queries) as f64,
            ),
            records_per_change: per_change(self.sum(|shard| shard.records)),
            queries_per_change: per_change(self.sum(|shard| shard.queries)),
            recalls_per_change: per_change(self.sum(|shard| shard.recalls)),
            server_cpu_us_per_change: per_change(self.cpu.as_micros() as u64),
            server_cores_used: ratio(self.cpu.as_secs_f64(), elapsed.as_secs_f64()),
            server_wire_bytes_per_change: per_change(self.client_bytes),
            replication_bytes_per_change: per_change(self.peer_bytes),
            server_memory_mb: self.resident_bytes.iter().map(|bytes| bytes / 1_000_000).collect(),
            most_resident_packs: self.shards.iter().map(|shard| shard.resident_packs).max().unwrap_or(0),
            index: index_figures(&self.index),
        }
    }

    fn sum(&self, count: fn(&ShardCounts) -> u64) -> u64 {
        self.shards.iter().map(count).sum()
    }
}

fn index_figures(counts: &IndexCounts) -> Value {
    let work = |IndexWork { count, failures, bytes, time }| {
        let mean_ms = ratio(time.as_secs_f64() * 1e3, count as f64);
        json!({"count": count, "failures": failures, "mb": bytes / 1_000_000, "mean_ms": mean_ms})
    };
    json!({
        "questions": counts.questions,
        "hashes": counts.hashes,
        "put_off": counts.put_off,
        "told_to_wait": counts.told_to_wait,
        "errands": counts.errands,
        "failed_errands": counts.failed_errands,
        "shared_packs": counts.shared_packs,
        "roll_calls": work(counts.roll_calls),
        "copies": work(counts.copies),
        "reads": work(counts.reads),
    })
}
