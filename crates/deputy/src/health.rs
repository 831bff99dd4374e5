//! A verdict on the cluster, from what its servers say: whether it is healthy, and if not, why and what to do.
//!
//! This is also what `deputy status --json` prints, so the names of its fields are an interface.

use std::collections::BTreeSet;

use deputy_admin::{ClusterStatus, Room, ServerStatus, Twin};
use deputy_cluster::{Cluster, ClusterId};
use deputy_proto::{ServerId, ShardId};
use deputy_replica::{Role, Waiting};
use deputy_shard::Obstacle;
use serde::Serialize;

/// A replica that trails its leader by more entries than this is not merely busy.
const MAX_LAG: u64 = 10_000;

#[derive(Clone, Serialize)]
pub(crate) struct Health {
    pub(crate) cluster: ClusterId,
    /// There are no problems.
    pub(crate) healthy: bool,
    /// Every shard serves, if perhaps with fewer replicas than it should have.
    pub(crate) available: bool,
    pub(crate) problems: Vec<Problem>,
    pub(crate) servers: Vec<ServerHealth>,
    pub(crate) shards: Vec<ShardHealth>,
    /// Empty unless a server is nearly full.
    pub(crate) largest_trees: Vec<deputy_admin::TreeSize>,
}

#[derive(Clone, Serialize)]
pub(crate) struct Problem {
    pub(crate) what: String,
    pub(crate) shards: Vec<ShardId>,
    pub(crate) advice: &'static str,
}

#[derive(Clone, Serialize)]
pub(crate) struct ServerHealth {
    pub(crate) id: ServerId,
    pub(crate) address: String,
    pub(crate) up: bool,
    #[serde(flatten)]
    pub(crate) process: Option<Process>,
}

#[derive(Clone, Serialize)]
pub(crate) struct Process {
    pub(crate) version: String,
    pub(crate) uptime_seconds: u64,
    pub(crate) cpu_seconds: f64,
    pub(crate) resident_bytes: u64,
    pub(crate) room: Option<Room>,
    pub(crate) connections: u64,
    pub(crate) twin: Option<Twin>,
}

#[derive(Clone, Serialize)]
pub(crate) struct ShardHealth {
    pub(crate) id: ShardId,
    /// Only one that a majority follows.
    pub(crate) leader: Option<ServerId>,
    #[serde(flatten)]
    pub(crate) load: Option<deputy_shard::Status>,
    pub(crate) replicas: Vec<ReplicaHealth>,
}

#[derive(Clone, Serialize)]
pub(crate) struct ReplicaHealth {
    pub(crate) server: ServerId,
    /// `None` if its server does not answer.
    pub(crate) role: Option<Role>,
    pub(crate) caught_up: bool,
    pub(crate) waiting: Option<Waiting>,
    /// Entries that the shard has committed and this replica has not applied.
    pub(crate) lag: u64,
    pub(crate) log_bytes: u64,
    pub(crate) checkpoint_bytes: u64,
}

impl Health {
    fn without_problems(cluster: ClusterId) -> Health {
        Health {
            cluster,
            healthy: true,
            available: true,
            problems: Vec::new(),
            largest_trees: Vec::new(),
            servers: Vec::new(),
            shards: Vec::new(),
        }
    }

    pub(crate) fn assess(cluster: &Cluster, statuses: &ClusterStatus) -> Health {
        let mut health = Health::without_problems(cluster.id);
        for (&id, answer) in &statuses.servers {
            // The one that was dialled: a restored roster has the addresses of the cluster that it came from.
            let described = cluster.server(id).map(|it| it.address.to_string());
            let address =
                described.or_else(|| statuses.roster()?.addresses.get(&id).cloned()).unwrap_or_default();
            let process = answer.as_ref().ok().map(Process::of);
            health.servers.push(ServerHealth { id, address, up: answer.is_ok(), process });
            if let Err(error) = answer {
                let advice = "Start it or restore its network. If it is gone for good: deputy replace-server";
                health.report(format!("no answer from {error}"), None, advice);
            }
            if let Some(room) = answer.as_ref().ok().and_then(|server| server.room) {
                health.assess_room(id, room);
            }
            answer.iter().for_each(|server| health.assess_history(server));
            if let Some(server) = answer.as_ref().ok().filter(|it| it.connections >= it.max_connections) {
                let what = format!(
                    "server {id} refuses new mounts, since it has {} connections",
                    server.connections
                );
                health.report(
                    what,
                    None,
                    "Unmount some, or raise its --max-connections and its limit on open files",
                );
            }
        }
        let shards = cluster.shards.max(statuses.shards().len() as u16);
        let open =
            statuses.leader(ShardId(0)).and_then(|(_, it)| it.core).map_or(shards, |it| it.shards.open);
        for shard in (0..shards).map(ShardId) {
            let was_available = health.available;
            health.assess_shard(shard, statuses);
            if shard.0 >= open {
                let advice = "This ends by itself once every shard has a leader and the object store takes a write. \
                              If an override came in between, run deputy add-shards again";
                health.report("it is being added".to_owned(), Some(shard), advice);
                let mut marks = statuses.answers().filter_map(|it| it.shards.get(usize::from(shard.0)));
                health.available |= was_available && marks.all(|it| !it.replica.known.has_served());
                continue;
            }
            let placed = statuses.leader(shard).map(|(_, it)| it.replica.membership.placement.len());
            if let Some(placed) = placed.filter(|placed| *placed < cluster.replicas.into()) {
                let what = format!(
                    "it has {placed} of the {} replicas that cluster.toml asks for",
                    cluster.replicas
                );
                health.report(what, Some(shard), "Run deputy add-server, with any server's address");
            }
        }
        for node in statuses.answers().filter_map(|server| server.refused_node.as_ref()) {
            let advice = "Start it again with the servers' release and this cluster's cluster.toml, or raise the servers' limit (--max-connections)";
            health.report(format!("the servers refuse {node}"), None, advice);
        }
        health
    }

    /// The same trouble on several shards is one problem.
    pub(crate) fn report(&mut self, what: String, shard: Option<ShardId>, advice: &'static str) {
        self.healthy = false;
        match self.problems.iter_mut().find(|problem| problem.what == what) {
            Some(problem) => problem.shards.extend(shard),
            None => self.problems.push(Problem { what, shards: shard.into_iter().collect(), advice }),
        }
    }

    pub(crate) fn replicas(&self) -> impl Iterator<Item = &ReplicaHealth> {
        self.shards.iter().flat_map(|shard| &shard.replicas)
    }

    fn assess_history(&mut self, &ServerStatus { id, twin, has_store_gone_back, .. }: &ServerStatus) {
        if has_store_gone_back {
            let advice = "Mount the right store, and check that server's cluster.toml. If it is from after a restore of all \
                          the others, give it an empty disk. If the newer store is lost, or that server has \
                          written to a copy, or its log says that its stamps are damaged: deputy accept-store";
            self.report(format!("the store of server {id} has gone back: it is an old copy"), None, advice);
        }
        match twin {
            Some(Twin::MayRun) => {
                let what =
                    format!("server {id} has moved or rebooted, and is making sure that it runs only once");
                self.report(
                    what,
                    None,
                    "This ends by itself in a little over store_lease, if the object store takes a deletion",
                );
            }
            Some(Twin::Runs) => {
                let advice = "Stop the copy, and restart the other if it waits. Try a backup only with a copy of the store";
                self.report(format!("server {id} also runs elsewhere, with the same store"), None, advice);
            }
            Some(Twin::Unknown) | None => {}
        }
    }

    fn assess_room(&mut self, server: ServerId, room: Room) {
        for (name, resource, advice) in [
            ("memory", room.memory, "Remove files, or give it more memory (--memory-bytes)"),
            ("disk", room.disk, "Remove files, or free some space on that disk (--disk-bytes)"),
        ] {
            if resource.room_bytes == 0 {
                let what = format!("server {server} is short of {name}, so creates and writes fail");
                self.report(what, None, advice);
            }
        }
    }

    fn assess_shard(&mut self, id: ShardId, statuses: &ClusterStatus) {
        let of = |server: ServerId| {
            Some(&statuses.servers.get(&server)?.as_ref().ok()?.shards.get(usize::from(id.0))?.replica)
        };
        let known = || statuses.servers.keys().filter_map(|&server| of(server));
        let members = known().map(|replica| &replica.membership).max_by_key(|members| members.rank());
        let committed = known().map(|replica| replica.commit_index).max().unwrap_or(0);

        let mut replicas = Vec::new();
        for &server in statuses.servers.keys() {
            let replica = of(server);
            let is_member = members.is_some_and(|members| members.contains(server));
            // One that has no idea yet whether it is a member is worth showing too.
            if is_member || replica.is_some_and(|replica| replica.role != Role::Spare) {
                replicas.push(ReplicaHealth::of(server, replica, committed));
            }
        }
        let leader = statuses.leader(id).filter(|(_, leader)| has_majority(&leader.replica));
        if leader.is_none() {
            self.available = false;
            let placement = members.map_or(&[][..], |members| &members.placement);
            let advice = match 2 * placement.iter().filter_map(|&server| of(server)).count() > placement.len()
            {
                true => {
                    "Calls that need it wait, and lose nothing. Most of its servers are up: see what each waits for"
                }
                false => "Calls that need it wait, and lose nothing. Bring a majority of its servers back",
            };
            self.report("there is no leader".to_owned(), Some(id), advice);
        }
        self.available &= leader.is_none_or(|(_, it)| it.replica.waiting != Some(Waiting::StoreLease));
        if let Some((_, leader)) = leader {
            let voters = &leader.replica.membership.voters;
            let is_stuck =
                |server: &&ServerId| of(**server).is_some_and(|it| it.waiting == Some(Waiting::Disk));
            let is_heard = |server: &&ServerId| {
                leader.replica.followers.iter().all(|it| it.server != **server || it.is_answering)
            };
            self.available &=
                2 * voters.iter().filter(is_heard).filter(|it| !is_stuck(it)).count() > voters.len();
        }
        if leader.is_some_and(|(_, it)| it.core.is_some_and(|core| core.unrepaired.is_some())) {
            self.available = false;
            let what = "an override has given up saved changes, and the tree is not repaired yet".to_owned();
            self.report(
                what,
                Some(id),
                "Calls that need it wait. Once every shard has a leader: deputy fsck --repair",
            );
        }
        // Such a server holds back what it has read from the store, which is not at fault. That wait is reported once.
        let outwaits_a_twin = |replica: &ReplicaHealth| {
            replica.waiting == Some(Waiting::Store)
                && statuses.answers().any(|it| it.id == replica.server && it.twin == Some(Twin::MayRun))
        };
        for replica in replicas.iter().filter(|replica| !replica.caught_up && !outwaits_a_twin(replica)) {
            if let Some((what, advice)) = replica.trouble() {
                self.report(format!("server {}: {what}", replica.server), Some(id), advice);
            }
        }
        if let Some((server, leader)) = leader {
            let is_up = |follower: &&deputy_replica::FollowerStatus| {
                of(follower.server).is_some_and(|it| it.role != Role::Stopped)
            };
            for cut_off in leader.replica.followers.iter().filter(is_up).filter(|it| !it.is_answering) {
                let what = format!("server {server} leads, but does not hear from server {}", cut_off.server);
                self.report(what, Some(id), "Check the network between the two");
            }
            let members = &leader.replica.membership;
            let has_no_vote =
                |server: &&ServerId| members.is_short_of_voters() && members.placement.contains(server);
            let without_vote: Vec<_> = members.learners.iter().filter(has_no_vote).collect();
            for server in &without_vote {
                let advice = "The others may restart meanwhile, one at a time. If both do, they wait for it";
                self.report(
                    format!("server {server} has no vote until it is up and has caught up"),
                    Some(id),
                    advice,
                );
            }
            if !members.is_settled() && without_vote.is_empty() {
                let advice = "This ends by itself, once the new servers are up and have caught up";
                self.report("replicas are moving between servers".to_owned(), Some(id), advice);
            }
        }
        for server in known().flat_map(|replica| &replica.out_of_reach).collect::<BTreeSet<_>>() {
            let advice = "Check the network between them. Another server leads meanwhile, if they reach one";
            self.report(format!("clients cannot reach server {server}"), Some(id), advice);
        }
        for [one, other] in statuses.differences(id) {
            let advice =
                "Keep both disks, and run deputy fsck. See \"When replicas disagree\" in docs/RECOVERY.md";
            self.report(format!("the replicas on servers {one} and {other} differ"), Some(id), advice);
        }
        leader.iter().flat_map(|(_, it)| &it.obstacles).for_each(|it| self.assess_obstacle(id, it));
        if leader.is_some_and(|(_, it)| it.damaged_packs > 0) {
            let advice =
                "Run deputy fsck. Restore the objects that it names, or replace or remove their files";
            self.report(
                "packs are damaged or lost, so some files cannot be read".to_owned(),
                Some(id),
                advice,
            );
        }
        let load = leader.and_then(|(_, leader)| leader.core);
        load.inspect(|core| self.assess_core(id, core));
        self.shards.push(ShardHealth { id, leader: leader.map(|(server, _)| server), load, replicas });
    }

    /// What a client has said is quoted, so that it can't control a terminal.
    fn assess_obstacle(&mut self, shard: ShardId, obstacle: &Obstacle) {
        let (what, advice) = match obstacle {
            Obstacle::Store { label, why } => (
                format!("mount {label:?} is waiting for the object store: {why:?}"),
                "If the store works for others, check that machine's route to it, its store.toml, and the store's \
                 limits for its keys. Until then it may be evicted if another mount needs its unsaved work",
            ),
            Obstacle::OtherShards { label } => (
                format!("a change of mount {label:?} has long been waiting for another shard"),
                "See that every shard has a leader, and check the network between their servers",
            ),
        };
        self.report(what, Some(shard), advice);
    }

    fn assess_core(&mut self, shard: ShardId, core: &deputy_shard::Status) {
        if core.is_refusing_sessions {
            let what =
                "new mounts are refused, since a certificate, or the shard, has all the sessions that it may";
            let advice =
                "Give some clients a certificate of their own (deputy issue), or end sessions (deputy evict)";
            self.report(what.to_owned(), Some(shard), advice);
        }
        if core.dropped_since_audit > 0 {
            let what = "a change across shards did not fit this one, so its names and files were set aside";
            let advice = "Keep the servers' logs, and run deputy fsck --repair. That also ends this warning";
            self.report(what.to_owned(), Some(shard), advice);
        }
    }
}

/// A leader that has lost its followers takes a moment to find that out.
fn has_majority(leader: &deputy_replica::Status) -> bool {
    let voters = &leader.membership.voters;
    let following = leader.followers.iter().filter(|it| it.is_answering && voters.contains(&it.server));
    2 * (1 + following.count()) > voters.len()
}

impl Process {
    fn of(server: &ServerStatus) -> Process {
        Process {
            version: server.version.clone(),
            uptime_seconds: server.uptime.as_secs(),
            cpu_seconds: server.cpu.as_secs_f64(),
            resident_bytes: server.resident_bytes,
            room: server.room,
            connections: server.connections,
            twin: server.twin,
        }
    }
}

impl ReplicaHealth {
    fn of(server: ServerId, status: Option<&deputy_replica::Status>, committed: u64) -> ReplicaHealth {
        let role = status.map(|status| status.role);
        let waiting = status.and_then(|status| status.waiting.clone());
        let lag = status.map_or(0, |status| committed.saturating_sub(status.applied_index));
        let takes_part = matches!(role, Some(Role::Leader | Role::Follower | Role::Learner));
        ReplicaHealth {
            server,
            role,
            caught_up: takes_part && waiting.is_none() && lag <= MAX_LAG,
            waiting,
            lag,
            log_bytes: status.map_or(0, |status| status.log_bytes),
            checkpoint_bytes: status.map_or(0, |status| status.checkpoint_bytes),
        }
    }

    /// Why it has not caught up, and what to do; unless that is said of its server or its shard already.
    fn trouble(&self) -> Option<(String, &'static str)> {
        const WAIT: &str = "This ends by itself";
        Some(match (self.role?, &self.waiting) {
            (_, Some(waiting)) => (waiting.to_string(), advice(waiting).unwrap_or(WAIT)),
            (Role::Loading, None) => ("it is reading its disk".to_owned(), WAIT),
            (Role::Follower | Role::Learner, None) => (
                format!("it is over {MAX_LAG} entries behind"),
                "Check its disk, its processors and its network",
            ),
            (role, None) => (format!("its role is still {role}"), WAIT),
        })
    }
}

/// `None` if nobody has to do anything.
pub(crate) fn advice(waiting: &Waiting) -> Option<&'static str> {
    Some(match waiting {
        Waiting::CatchingUp { .. } | Waiting::Fetching { .. } | Waiting::Majority => return None,
        Waiting::Notice => {
            "This ends by itself in 15 s and half a recall timeout, if the object store takes a small write. \
             If the servers that were named as stopped could be a majority, add store_lease and a tenth"
        }
        Waiting::StoreLease => {
            "Bring the object store back; it may be full. If the server's log names an object in marks/ that \
             can't be read, mend that, or put an empty one in its place. Calls wait meanwhile, and lose nothing"
        }
        Waiting::Election => {
            "If this lasts, bring back any of its servers that is down, and check the network between them"
        }
        Waiting::Peers { .. } | Waiting::Voter { .. } => {
            "Bring that server back with the disk that it has. If that can't be done: deputy override"
        }
        Waiting::Damaged | Waiting::Lost { .. } => {
            "Start its servers with the newest disks that there are. If none is better: deputy override"
        }
        Waiting::Store => {
            "Bring the object store back; it may be full. If only an object in its marks/ can't be read: deputy override"
        }
        Waiting::Era(_) => "Let the object store take a deletion or a small write; it may be full",
        Waiting::Unfinished => "Run deputy override again",
        Waiting::Unformed => {
            "Check that the disks are mounted, and start the other servers. Only a new cluster takes --form. \
             If all disks were restored from before the shard was added: deputy override"
        }
        Waiting::Diverged | Waiting::Differs | Waiting::Stopped { .. } => {
            "Keep its disk, which may have the only right copy. See \"When replicas disagree\" in docs/RECOVERY.md"
        }
        Waiting::Disk => "Free some space on that disk, or replace it: a server may start with an empty one",
    })
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let shards: Vec<_> = self.shards.iter().map(ShardId::to_string).collect();
        match &shards[..] {
            [] => write!(f, "{}", self.what),
            [shard] => write!(f, "shard {shard}: {}", self.what),
            _ => write!(f, "shards {}: {}", shards.join(", "), self.what),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_commit_is_unhealthy_until_fsck_has_run() {
        for (dropped_since_audit, is_healthy) in [(1, false), (0, true)] {
            let mut health = Health::without_problems(ClusterId::default());
            let core = deputy_shard::Status { dropped_commits: 1, dropped_since_audit, ..Default::default() };
            health.assess_core(ShardId(0), &core);
            assert_eq!((health.healthy, health.available), (is_healthy, true));
        }
    }

    /// Its replica of shard 0 has these digests, each with its mark, newest first.
    fn server_with(id: ServerId, digests: &[(u64, u64)]) -> deputy_admin::ServerStatus {
        let shard = deputy_admin::ShardStatus {
            damaged_packs: 0,
            replica: deputy_replica::Status { role: Role::Follower, ..Default::default() },
            core: None,
            obstacles: Vec::new(),
            full: false,
            digests: digests.iter().map(|&(mark, it)| (deputy_shard::AuditId(mark), it)).collect(),
        };
        let (version, uptime, cpu, roster, client_traffic, peer_traffic) = Default::default();
        let [resident_bytes, connections, buffered_bytes, refusals, dropped_peer_messages] = [0; 5];
        deputy_admin::ServerStatus {
            store_requests: 0,
            id,
            version,
            uptime,
            cpu,
            resident_bytes,
            room: None,
            connections,
            max_connections: 1,
            buffered_bytes,
            refusals,
            client_traffic,
            peer_traffic,
            dropped_peer_messages,
            store_failure: None,
            has_store_gone_back: false,
            twin: None,
            refused_node: None,
            roster,
            shards: vec![shard],
        }
    }

    #[test]
    fn a_shard_without_a_leader_asks_for_a_majority_only_if_that_is_down() {
        for (up, is_asked) in [(1, true), (2, false)] {
            let mut servers = Vec::from_iter((0..up).map(|id| server_with(ServerId(id), &[])));
            for server in &mut servers {
                server.shards[0].replica.membership.placement = [0, 1, 2].map(ServerId).into();
            }
            let statuses = ClusterStatus { servers: servers.into_iter().map(|it| (it.id, Ok(it))).collect() };
            let mut health = Health::without_problems(ClusterId::default());
            health.assess_shard(ShardId(0), &statuses);
            assert_eq!(health.problems[0].advice.contains("Bring a majority"), is_asked);
        }
    }

    #[test]
    fn a_shard_does_not_serve_while_most_of_its_voters_wait_for_their_disks() {
        for (stuck, is_available) in [(0, true), (1, true), (2, false), (3, false)] {
            let mut servers = Vec::from_iter((0..3).map(|id| server_with(ServerId(id), &[])));
            for server in &mut servers {
                let replica = &mut server.shards[0].replica;
                replica.membership.voters = [0, 1, 2].map(ServerId).into();
                replica.waiting = (server.id.0 >= 3 - stuck).then_some(Waiting::Disk);
            }
            let follower = |id| deputy_replica::FollowerStatus {
                server: ServerId(id),
                matched_index: 0,
                is_answering: true,
                is_fit_to_lead: true,
            };
            let leader = &mut servers[0].shards[0].replica;
            (leader.role, leader.followers) = (Role::Leader, vec![follower(1), follower(2)]);
            let statuses = ClusterStatus { servers: servers.into_iter().map(|it| (it.id, Ok(it))).collect() };
            let mut health = Health::without_problems(ClusterId::default());
            health.assess_shard(ShardId(0), &statuses);
            assert_eq!(
                (health.shards[0].leader, health.available),
                (Some(ServerId(0)), is_available),
                "{stuck}"
            );
        }
    }

    #[test]
    fn no_override_is_advised_while_a_rebooted_server_outwaits_the_store_lease() {
        for (twin, is_advised) in [(None, true), (Some(Twin::MayRun), false)] {
            let mut server = ServerStatus { twin, ..server_with(ServerId(0), &[]) };
            server.shards[0].replica.waiting = Some(Waiting::Store);
            let statuses = ClusterStatus { servers: [(server.id, Ok(server))].into() };
            let mut health = Health::without_problems(ClusterId::default());
            health.assess_shard(ShardId(0), &statuses);
            assert_eq!(health.problems.iter().any(|it| it.advice.contains("override")), is_advised);
        }
    }

    #[test]
    fn a_shard_that_refuses_sessions_is_unhealthy() {
        let mut health = Health::without_problems(ClusterId::default());
        health.assess_core(
            ShardId(0),
            &deputy_shard::Status { is_refusing_sessions: true, ..Default::default() },
        );
        assert!(!health.healthy);
    }

    #[test]
    fn replicas_differ_only_if_they_did_at_the_latest_mark_that_both_have() {
        let cases: [(&[_], _); 4] = [
            (&[(2, 21), (1, 10)], true),
            (&[(2, 20), (1, 11)], false),
            (&[(1, 10)], false),
            (&[(3, 30)], false),
        ];
        for (digests, differ) in cases {
            let servers = [server_with(ServerId(0), &[(2, 20), (1, 10)]), server_with(ServerId(1), digests)];
            let statuses = ClusterStatus { servers: servers.map(|it| (it.id, Ok(it))).into() };
            let mut health = Health::without_problems(ClusterId::default());
            health.assess_shard(ShardId(0), &statuses);
            let is_said =
                health.problems.iter().any(|it| it.what == "the replicas on servers 0 and 1 differ");
            assert_eq!(is_said, differ, "{digests:?}");
        }
    }
}
