//! A server's status as Prometheus metrics. They are read off at each scrape, so they cost nothing in between.
//!
//! Every replica reports its shard's totals. To count a shard once, take the `max by (shard)`.

use std::fmt;

use deputy_admin::{Room, ServerStatus, ShardStatus};
use deputy_replica::Role;
use deputy_shard::IndexCounts;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use self::Kind::{Counter, Gauge, Seconds};

#[derive(Clone, Copy)]
enum Kind {
    Counter,
    /// A counter that is read in milliseconds.
    Seconds,
    Gauge,
}

/// A name, what it means, and how to read it off a `T`.
type Metric<T> = (Kind, &'static str, &'static str, fn(&T) -> u64);

#[rustfmt::skip]
const OF_SERVER: &[Metric<ServerStatus>] = &[
    (Gauge, "process_resident_memory_bytes", "Resident memory", |s| s.resident_bytes),
    (Gauge, "deputy_server_uptime_seconds", "Time since this process started", |s| s.uptime.as_secs()),
    (Gauge, "deputy_server_connections", "Clients' connections", |s| s.connections),
    (Gauge, "deputy_server_max_connections", "With so many it refuses new mounts", |s| s.max_connections),
    (Gauge, "deputy_server_buffered_bytes", "Requests and replies waiting in connections", |s| s.buffered_bytes),
    (Counter, "deputy_server_refusals", "Connections ended for what came on them", |s| s.refusals),
    (Counter, "deputy_server_client_sent_bytes", "Sent to clients", |s| s.client_traffic.sent_bytes),
    (Counter, "deputy_server_client_received_bytes", "Received from clients", |s| s.client_traffic.received_bytes),
    (Counter, "deputy_server_peer_sent_bytes", "Sent to other servers", |s| s.peer_traffic.sent_bytes),
    (Counter, "deputy_server_peer_received_bytes", "Received from other servers", |s| s.peer_traffic.received_bytes),
    (Counter, "deputy_server_peer_dropped_messages", "Not sent to a server that was away", |s| s.dropped_peer_messages),
];

#[rustfmt::skip]
const OF_ROOM: &[Metric<Room>] = &[
    (Gauge, "deputy_server_tree_bytes", "About the memory that its shards' inodes, names and extents take", |r| r.tree_bytes),
    (Gauge, "deputy_server_room_bytes", "By how much they may grow; at zero, creates and writes fail", Room::bytes),
    (Gauge, "deputy_server_memory_room_bytes", "The same, if only memory counted", |r| r.memory.room_bytes),
    (Gauge, "deputy_server_disk_room_bytes", "The same, if only the disk counted", |r| r.disk.room_bytes),
    (Gauge, "deputy_server_memory_limit_bytes", "The memory that it may use", |r| r.memory.limit_bytes),
    (Gauge, "deputy_server_disk_limit_bytes", "The disk that it may use", |r| r.disk.limit_bytes),
];

#[rustfmt::skip]
const OF_REPLICA: &[Metric<ShardStatus>] = &[
    (Gauge, "deputy_shard_is_leader", "Whether this replica leads", |s| (s.replica.role == Role::Leader).into()),
    (Gauge, "deputy_shard_is_member", "Whether this server keeps the shard", |s| (s.replica.role != Role::Spare).into()),
    (Gauge, "deputy_shard_is_waiting", "Whether it waits; `deputy status` says why", |s| s.replica.waiting.is_some().into()),
    (Gauge, "deputy_shard_is_stopped", "Whether it has met an entry that it cannot apply, or differs from the other replicas", |s| (s.replica.role == Role::Stopped).into()),
    (Gauge, "deputy_shard_voters", "Replicas that have a vote", |s| s.replica.membership.voters.len() as u64),
    (Gauge, "deputy_shard_unreachable_servers", "Servers that its clients cannot reach", |s| s.replica.out_of_reach.len() as u64),
    (Gauge, "deputy_shard_is_full", "Whether it is holding clients back", |s| s.full.into()),
    (Gauge, "deputy_shard_term", "Raft's term", |s| s.replica.term),
    (Gauge, "deputy_shard_commit_index", "The last log entry known to be saved", |s| s.replica.commit_index),
    (Gauge, "deputy_shard_applied_index", "The last log entry applied", |s| s.replica.applied_index),
    (Gauge, "deputy_shard_follower_lag_entries", "On a leader, how far its slowest follower is behind", follower_lag),
    (Gauge, "deputy_shard_log_bytes", "The size of the log", |s| s.replica.log_bytes),
    (Gauge, "deputy_shard_checkpoint_bytes", "The size of the latest checkpoint", |s| s.replica.checkpoint_bytes),
    (Counter, "deputy_shard_elections_won", "Times that it became the leader", |s| s.replica.counters.elections_won),
    (Counter, "deputy_shard_log_writes", "Writes to the log", |s| s.replica.counters.log_writes),
    (Counter, "deputy_shard_logged_bytes", "Written to the log", |s| s.replica.counters.logged_bytes),
    (Counter, "deputy_shard_checkpoints_saved", "Checkpoints written", |s| s.replica.counters.checkpoints_saved),
    (Counter, "deputy_shard_checkpoints_fetched", "Checkpoints copied from others", |s| s.replica.counters.checkpoints_fetched),
];

#[rustfmt::skip]
const OF_CORE: &[Metric<deputy_shard::Status>] = &[
    (Gauge, "deputy_shard_inodes", "Files, directories and links", |s| s.inodes),
    (Gauge, "deputy_shard_file_bytes", "The sum of the sizes of files", |s| s.bytes),
    (Gauge, "deputy_shard_sessions", "Live sessions", |s| s.sessions),
    (Gauge, "deputy_shard_is_refusing_sessions", "Whether it, or a certificate, has all the sessions that it may", |s| s.is_refusing_sessions.into()),
    (Gauge, "deputy_shard_is_unrepaired", "Whether it lets no mount in until the tree is repaired after an override", |s| s.unrepaired.is_some().into()),
    (Gauge, "deputy_shard_waiting_queries", "Queries that wait for a right", |s| s.waiting),
    (Gauge, "deputy_shard_open_recalls", "Recalls not yet answered", |s| s.open_recalls),
    (Gauge, "deputy_shard_queued_bytes", "Requests not yet in the log", |s| s.queued_bytes),
    (Counter, "deputy_shard_changes", "Namespace changes saved", |s| s.changes),
    (Counter, "deputy_shard_records", "Records applied", |s| s.records),
    (Counter, "deputy_shard_queries", "Queries sent by clients", |s| s.queries),
    (Counter, "deputy_shard_early_name_grants", "Rights to change names that were given from memory", |s| s.names.early.grants),
    (Seconds, "deputy_shard_early_name_deciding_seconds", "The time until those were answered", |s| s.names.early.deciding.as_millis() as u64),
    (Seconds, "deputy_shard_early_name_outbox_seconds", "The time for which those answers then waited", |s| s.names.early.in_outbox.as_millis() as u64),
    (Counter, "deputy_shard_logged_name_grants", "Rights to change names that were logged first", |s| s.names.logged.grants),
    (Seconds, "deputy_shard_logged_name_deciding_seconds", "The time until those were answered", |s| s.names.logged.deciding.as_millis() as u64),
    (Seconds, "deputy_shard_logged_name_outbox_seconds", "The time for which those answers then waited", |s| s.names.logged.in_outbox.as_millis() as u64),
    (Counter, "deputy_shard_recalls", "Rights recalled", |s| s.recalls),
    (Counter, "deputy_shard_forfeits", "Times that a silent session lost its read rights", |s| s.forfeits),
    (Counter, "deputy_shard_evictions", "Sessions evicted", |s| s.evictions),
    (Counter, "deputy_shard_dropped_commits", "Committed batches that did not fit the tree", |s| s.dropped_commits),
    (Gauge, "deputy_shard_resident_packs", "Packs of small writes that it keeps", |s| s.resident_packs),
    (Gauge, "deputy_shard_resident_bytes", "The memory that those take", |s| s.resident_bytes),
];

#[rustfmt::skip]
const OF_INDEX: &[Metric<IndexCounts>] = &[
    (Counter, "deputy_index_questions", "Questions about chunks or shared packs", |c| c.questions),
    (Counter, "deputy_index_put_off", "Questions that it could not answer", |c| c.put_off),
    (Counter, "deputy_index_told_to_wait", "Answers that some bytes are coming", |c| c.told_to_wait),
    (Counter, "deputy_index_roll_calls", "Times that shared packs were listed before an answer", |c| c.roll_calls.count),
    (Seconds, "deputy_index_roll_call_seconds", "The time that those took", |c| c.roll_calls.time.as_millis() as u64),
    (Counter, "deputy_index_copies", "Tries to write a shared pack", |c| c.copies.count),
    (Seconds, "deputy_index_copy_seconds", "The time that those took", |c| c.copies.time.as_millis() as u64),
    (Counter, "deputy_index_copied_bytes", "Written to shared packs", |c| c.copies.bytes),
    (Counter, "deputy_index_read_bytes", "Read from shared packs, to check them", |c| c.reads.bytes),
    (Counter, "deputy_index_errands", "Copies and reads that were left to other servers", |c| c.errands),
    (Counter, "deputy_index_failed_errands", "Those that failed or were late", |c| c.failed_errands),
    (Gauge, "deputy_index_shared_packs", "Shared packs that are not retired", |c| c.shared_packs),
    (Gauge, "deputy_index_backlog", "Uploads that wait to be copied, and shared packs that wait to be read", |c| c.backlog),
];

fn follower_lag(shard: &ShardStatus) -> u64 {
    let slowest = shard.replica.followers.iter().map(|follower| follower.matched_index).min();
    slowest.map_or(0, |matched| shard.replica.commit_index.saturating_sub(matched))
}

pub(crate) fn render(status: ServerStatus) -> String {
    let (mut registry, mut page) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Reading(status)));
    prometheus_text::encode(&mut page, &registry).expect("writing to a string cannot fail");
    page
}

#[derive(Debug)]
struct Reading(ServerStatus);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let Reading(server) = self;
        out.encode_descriptor("process_cpu_seconds", "User and system time", None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&server.cpu.as_secs_f64(), None)?;
        encode_table(&mut out, OF_SERVER, [(None, server)].into_iter())?;
        encode_table(&mut out, OF_ROOM, server.room.iter().map(|room| (None, room)))?;
        let replicas = server.shards.iter().enumerate().map(|(shard, status)| (Some(shard), status));
        encode_table(&mut out, OF_REPLICA, replicas.clone())?;
        let first = server.shards.first().and_then(|status| status.core.as_ref());
        encode_table(&mut out, OF_INDEX, first.into_iter().map(|core| (None, &core.index)))?;
        // A replica that is loading has no figures yet. Zeros would look like a counter's reset.
        encode_table(
            &mut out,
            OF_CORE,
            replicas.filter_map(|(shard, status)| Some((shard, status.core.as_ref()?))),
        )
    }
}

/// Each of `sources` comes with the shard that it is about, if any.
fn encode_table<'a, T: 'a>(
    out: &mut DescriptorEncoder,
    table: &[Metric<T>],
    sources: impl Iterator<Item = (Option<usize>, &'a T)> + Clone,
) -> fmt::Result {
    for &(kind, name, help, read) in table {
        let metric_type = match kind {
            Counter | Seconds => MetricType::Counter,
            Gauge => MetricType::Gauge,
        };
        let mut family = out.encode_descriptor(name, help, None, metric_type)?;
        for (shard, source) in sources.clone() {
            let labels = Vec::from_iter(shard.map(|shard| ("shard", shard)));
            let mut series = family.encode_family(&labels)?;
            match kind {
                Counter => series.encode_counter::<NoLabelSet, _, u64>(&read(source), None)?,
                Seconds => series.encode_counter::<NoLabelSet, _, u64>(&(read(source) as f64 / 1e3), None)?,
                Gauge => series.encode_gauge(&read(source))?,
            }
        }
    }
    Ok(())
}
