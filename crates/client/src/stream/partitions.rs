//! What this client knows of the index: which server has each partition, whether that answers, and how much haste it can afford.
//!
//! A partition is a shard's leader, but asking it takes no session. The client guesses the server, and is told if it is wrong.

use std::time::Duration;

use deputy_proto::{Instant, ServerId, ShardId, partition_of, partitions};

use crate::api::Config;

/// A question that has had no answer for this long goes to the next server.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A partition that has not been asked for this long is no longer known to be silent.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(30);
/// For so many new bytes, a client may upload one that others are uploading too.
const NEW_BYTES_PER_DUPLICATE: i64 = 16;
/// Neither savings nor debts grow beyond this.
const MAX_BUDGET_BYTES: i64 = 16 << 20;

pub(crate) struct Partitions {
    shards: u16,
    max_resident_bytes: u32,
    servers: Vec<ServerId>,
    all: Vec<Partition>,
    budget_bytes: i64,
}

#[derive(Default)]
struct Partition {
    server: ServerId,
    /// The last to answer, unless its connection has been lost or it has pointed elsewhere.
    leader: Option<ServerId>,
    /// It rises whenever the questions that are open are known to be lost.
    epoch: u32,
    /// Since when that server has owed an answer.
    overdue_since: Option<Instant>,
    /// Since when no server has given one that was of use.
    silent_since: Option<Instant>,
    asked_at: Instant,
}

impl Partitions {
    pub(crate) fn new(config: &Config) -> Partitions {
        // Leaders are dealt out to the servers in turn.
        let mut servers = config.servers.iter().copied().cycle();
        let partition = |_| Partition { server: servers.next().unwrap_or_default(), ..Partition::default() };
        let all = (0..partitions(config.shards)).map(partition).collect();
        Partitions {
            shards: config.shards,
            max_resident_bytes: config.max_resident_bytes,
            servers: config.servers.clone(),
            all,
            budget_bytes: 0,
        }
    }

    pub(crate) fn set_servers(&mut self, servers: Vec<ServerId>) {
        self.servers = servers;
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..partitions(self.shards)).map(ShardId)
    }

    pub(crate) fn of(&self, len: u32) -> ShardId {
        partition_of(len, self.shards)
    }

    /// `None` for a shard that has no partition.
    pub(crate) fn server(&self, partition: ShardId) -> Option<ServerId> {
        self.all.get(usize::from(partition.0)).map(|it| it.server)
    }

    pub(super) fn epoch(&self, partition: ShardId) -> u32 {
        self.all[usize::from(partition.0)].epoch
    }

    pub(super) fn silent_since(&self, partition: ShardId) -> Option<Instant> {
        self.all[usize::from(partition.0)].silent_since
    }

    /// Call before the question is sent, since it may choose another server.
    pub(super) fn on_asking(&mut self, now: Instant, partition: ShardId) {
        let it = &mut self.all[usize::from(partition.0)];
        if it.overdue_since.take_if(|since| now.since(*since) >= ANSWER_TIMEOUT).is_some() {
            it.server = next(&self.servers, it.server);
        }
        it.silent_since.take_if(|_| now.since(it.asked_at) >= SILENCE_REMEMBERED);
        it.overdue_since.get_or_insert(now);
        it.silent_since.get_or_insert(now);
        it.asked_at = now;
    }

    pub(crate) fn on_answer(&mut self, partition: ShardId, server: ServerId, is_of_use: bool) {
        if let Some(it) = self.all.get_mut(usize::from(partition.0)) {
            (it.server, it.leader, it.overdue_since) = (server, Some(server), None);
            it.silent_since.take_if(|_| is_of_use);
        }
    }

    pub(crate) fn forget_leader(&mut self, partition: ShardId, server: ServerId) {
        if let Some(it) = self.all.get_mut(usize::from(partition.0)) {
            it.leader.take_if(|known| *known == server);
        }
    }

    /// What has been sent to the partition may be lost. It is to be looked for at `leader`, or else at the next server.
    ///
    /// Returns false if that leads back to the one that last answered, which was then only slow.
    pub(crate) fn on_moved(&mut self, partition: ShardId, leader: Option<ServerId>) -> bool {
        let it = &mut self.all[usize::from(partition.0)];
        it.leader.take_if(|known| Some(*known) != leader);
        it.server = leader.unwrap_or_else(|| next(&self.servers, it.server));
        (it.epoch, it.overdue_since) = (it.epoch.wrapping_add(it.leader.is_none().into()), None);
        it.leader.is_none()
    }

    /// Whether a batch with so many bytes may be saved without the store.
    pub(super) fn may_be_resident(&self, bytes: u32) -> bool {
        bytes <= self.max_resident_bytes
    }

    /// How many bytes may be uploaded rather than waited for.
    pub(super) fn budget_bytes(&self) -> u32 {
        self.budget_bytes.max(0) as u32
    }

    pub(super) fn on_new_bytes(&mut self, bytes: u32) {
        self.budget_bytes =
            MAX_BUDGET_BYTES.min(self.budget_bytes + i64::from(bytes) / NEW_BYTES_PER_DUPLICATE);
    }

    pub(super) fn on_hasty_bytes(&mut self, bytes: u32) {
        self.budget_bytes = (self.budget_bytes - i64::from(bytes)).max(-MAX_BUDGET_BYTES);
    }
}

fn next(servers: &[ServerId], server: ServerId) -> ServerId {
    servers.iter().copied().min_by_key(|&it| (it <= server, it)).unwrap_or(server)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    #[test]
    fn being_sent_back_to_a_slow_leader_loses_no_question_unless_its_connection_was_lost() {
        for was_lost in [false, true] {
            let (first, leader) = (ShardId(0), ServerId(0));
            let mut index = Partitions::new(&Config { servers: vec![leader, ServerId(1)], ..config() });
            index.on_answer(first, leader, true);
            [0, 1000].into_iter().for_each(|millis| index.on_asking(ms(millis), first));
            assert_eq!(index.server(first), Some(ServerId(1)));
            if was_lost {
                index.forget_leader(first, leader);
            }
            assert_eq!(index.on_moved(first, Some(leader)), was_lost);
            assert_eq!((index.server(first), index.epoch(first)), (Some(leader), was_lost.into()));
        }
    }
}
