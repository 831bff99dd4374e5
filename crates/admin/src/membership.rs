//! Adding, removing and replacing servers while the cluster serves.
//!
//! A change has three steps: announce the newcomer, so that all may talk to it; move replicas; announce that
//! the leaver has left. Each step reads where things stand, so a change that was interrupted is finished by
//! running it again. Only the second bears on safety, and each shard does that through its own log.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use deputy_cluster::{Cluster, ClusterOption, Server};
use deputy_net::{Addresses, Authority, Role, Roster};
use deputy_proto::{ServerId, ShardId};
use deputy_replica::rebalance;

use crate::{Admin, AdminError, Call, ClusterStatus, Declined, LeaderCall};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a change waits for servers that it can't do without. They sync a roster before they answer.
const QUORUM_PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Change {
    path: PathBuf,
    /// The operator's description, which each step brings up to date.
    cluster: Cluster,
    admin: Admin,
    /// The one that this change began from, or has announced since. A greater one ends it.
    roster: Roster,
    has_announced: bool,
    /// Whether the servers have been seen to have no greater roster since the last announcement.
    is_confirmed: bool,
    /// The server that it has added to the description.
    newcomer: Option<Server>,
    /// The operator means shards to have fewer replicas than they do, if the description says so.
    may_drop_replicas: bool,
    /// The highest id that any server has had.
    last_id: ServerId,
    /// How many shards the latest rebalancing has placed. Any that is added later may be on the leaver.
    placed: u16,
    /// The latest line of progress.
    said: String,
}

impl Change {
    pub(crate) fn begin(option: &ClusterOption, may_drop_replicas: bool) -> anyhow::Result<Change> {
        let mut cluster = option.load()?;
        let mut admin = Admin::new(&cluster)?;
        let statuses = admin.cluster_status();
        let statuses =
            with_quorum(&mut admin, statuses, |_, statuses| statuses.answers().map(|it| it.id).collect())?;
        let roster = statuses.roster().cloned().unwrap_or_default();
        if roster.generation > 0 {
            cluster.servers.retain(|server| roster.addresses.contains_key(&server.id));
        }
        for (&id, address) in &roster.addresses {
            if cluster.server(id).is_none() {
                cluster.servers.push(Server::new(id, address.parse()?));
            }
        }
        let last_id = cluster.server_ids().into_iter().fold(roster.last_id, ServerId::max);
        let change = Change {
            path: option.path.clone(),
            cluster,
            admin,
            roster,
            has_announced: false,
            is_confirmed: true,
            newcomer: None,
            may_drop_replicas,
            last_id,
            placed: 0,
            said: String::new(),
        };
        change.check_replicas(&statuses)?;
        Ok(change)
    }

    /// The description may be from before the cluster grew, and a server erases a shard that has left it.
    fn check_replicas(&self, statuses: &ClusterStatus) -> anyhow::Result<()> {
        let leaders = statuses.shards().filter_map(|shard| statuses.leader(shard));
        let placed = leaders.map(|(_, of)| of.replica.membership.placement.len()).max().unwrap_or(0);
        ensure!(
            self.may_drop_replicas || placed <= self.cluster.replicas.into(),
            "the shards have {placed} replicas, but {} says `replicas = {}`. Use the cluster's present file. \
             To erase the other replicas, add --drop-replicas",
            self.path.display(),
            self.cluster.replicas
        );
        Ok(())
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Whether an earlier change has dismissed `server`, or begun to.
    pub(crate) fn has_left(&self, server: ServerId) -> bool {
        self.roster.generation > 0 && server <= self.roster.last_id && self.cluster.server(server).is_none()
    }

    /// An id above any that a server has had, and for which no credentials lie here.
    pub(crate) fn fresh_id(&self) -> ServerId {
        let mut id = self.last_id.next();
        while self.cluster.server_credentials(id).exists() {
            id = id.next();
        }
        id
    }

    /// Makes `server` known, and waits until it runs.
    pub(crate) fn admit(&mut self, server: Server) -> anyhow::Result<()> {
        let (id, address) = (server.id, server.address.clone());
        if self.cluster.server(id).is_none() {
            self.newcomer = Some(server.clone());
            self.cluster.servers.push(server);
            self.cluster.validate()?;
        }
        self.last_id = self.last_id.max(id);
        let credentials = self.cluster.server_credentials(id);
        if !credentials.exists() {
            Authority::load(&self.cluster.authority_file())?.issue(Role::Server(id))?.save(&credentials)?;
        }
        self.announce()?;
        while !matches!(self.statuses()?.servers.get(&id), Some(Ok(_))) {
            self.say(format!(
                "Waiting for server {id} at {address}. Copy {}, {}, the client.pem beside that and any store.toml \
                 there, and run\n    \
                 deputy server --cluster {0} --id {id} --data DIR",
                self.path.display(),
                credentials.display(),
            ));
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Spreads the shards evenly over the servers but `leaver`, and waits until they have moved. Another that does not
    /// answer may be gone for good too, so it gets shards only if the rest are too few, and is not waited for.
    pub(crate) fn rebalance(&mut self, leaver: Option<ServerId>) -> anyhow::Result<()> {
        let mut servers: Vec<_> =
            self.cluster.server_ids().into_iter().filter(|&id| Some(id) != leaver).collect();
        let replicas = usize::from(self.cluster.replicas);
        ensure!(
            servers.len() >= replicas,
            "{} servers cannot keep {replicas} replicas of a shard",
            servers.len()
        );
        if !self.has_announced {
            self.announce()?;
        }
        let (current, statuses) = loop {
            let statuses = self.statuses()?;
            let placement = |shard| {
                statuses.leader(shard).map(|(_, of)| of.replica.membership.placement.clone()).ok_or(shard)
            };
            match statuses.shards().map(placement).collect::<Result<Vec<_>, _>>() {
                Ok(placements) => break (placements, statuses),
                Err(shard) => {
                    self.say(format!("Waiting for shard {shard} to have a leader; `deputy status` says why"))
                }
            }
            thread::sleep(POLL_INTERVAL);
        };
        self.check_replicas(&statuses)?;
        let is_silent = |server: &ServerId| !matches!(statuses.servers.get(server), Some(Ok(_)));
        servers.sort_by_key(is_silent);
        let passed_over = servers.split_off(servers.partition_point(|it| !is_silent(it)).max(replicas));
        for server in passed_over {
            eprintln!(
                "Server {server} does not answer, so it will keep no shard. If it returns, add-server with its address gives it its share"
            );
        }
        let silent: Vec<_> = servers.iter().copied().filter(is_silent).collect();
        let mut placements = rebalance(&current, &servers, replicas);
        avoid(&mut placements, &servers, |shard, server| {
            !current[usize::from(shard.0)].contains(&server) && statuses.stands_aside(shard, server)
        });
        let wanted: Vec<_> = statuses.shards().zip(placements).collect();
        self.placed = wanted.len() as u16;
        loop {
            let statuses = self.statuses()?;
            let mut moving = Vec::new();
            for (shard, placement) in &wanted {
                if !self.advance(&statuses, *shard, placement, &silent)? {
                    moving.push((*shard, placement));
                }
            }
            if moving.is_empty() {
                return if self.has_placed_all(&statuses) { Ok(()) } else { self.rebalance(leaver) };
            }
            let mut progress = format!("Moving {} of {} shards", moving.len(), wanted.len());
            for (server, answer) in &statuses.servers {
                if let Err(error) = answer
                    && moving.iter().any(|(_, placement)| placement.contains(server))
                {
                    progress += &format!("\n    held up by {error}");
                }
            }
            for (shard, placement) in moving {
                for server in placement.iter().filter(|&&server| statuses.stands_aside(shard, server)) {
                    progress += &format!(
                        "\n    held up by server {server}, whose copy of shard {shard} an override has passed over; it needs an empty disk"
                    );
                }
            }
            self.say(progress);
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Whether `shard` is where it should be, but for the `silent`. If it has not been told to move there, tells it.
    fn advance(
        &mut self,
        statuses: &ClusterStatus,
        shard: ShardId,
        placement: &[ServerId],
        silent: &[ServerId],
    ) -> anyhow::Result<bool> {
        let Some((leader, status)) = statuses.leader(shard) else { return Ok(false) };
        let membership = &status.replica.membership;
        if membership.placement == placement {
            let has_joined = |server| membership.voters.contains(server) || silent.contains(server);
            let mut members = membership.voters.iter().chain(&membership.learners);
            return Ok(placement.iter().all(has_joined) && members.all(|server| placement.contains(server)));
        }
        match self.admin.call::<()>(leader, &Call::Leader(shard, LeaderCall::Place(placement.to_vec()))) {
            Err(error) if !error.is_transient() => {
                Err(error).with_context(|| format!("cannot move shard {shard}"))
            }
            _ => Ok(false),
        }
    }

    /// Shuts `leaver` out. It must keep no shard any more.
    pub(crate) fn dismiss(&mut self, leaver: ServerId) -> anyhow::Result<()> {
        let roster = loop {
            let roster = self.next_roster(Some(leaver));
            // The first shard's leader knows whether one has just been added that needs the leaver.
            let leader = self.statuses()?.leader(ShardId(0)).map(|(server, _)| server);
            match leader.map(|server| self.admin.call::<()>(server, &Call::Adopt(roster.clone()))) {
                Some(Err(AdminError::Declined { reason: Declined::Busy(why), .. })) => {
                    self.say(format!("Waiting, since {why}"))
                }
                Some(_) => break roster,
                None => {}
            }
            thread::sleep(POLL_INTERVAL);
            self.rebalance(Some(leaver))?;
        };
        self.cluster.servers.retain(|server| server.id != leaver);
        self.roster = roster.clone();
        self.spread(roster)?;
        // An earlier command may have had a last word before it saw that it was overtaken. No server takes such a word now.
        let statuses = self.statuses()?;
        let mut leaders = statuses.shards().filter_map(|shard| statuses.leader(shard));
        if !self.has_placed_all(&statuses)
            || leaders.any(|(_, of)| of.replica.membership.placement.contains(&leaver))
        {
            self.rebalance(None)?;
        }
        Ok(())
    }

    /// Fails if another change has begun. Each announces before it moves a shard, so only the latest goes on.
    fn statuses(&mut self) -> anyhow::Result<ClusterStatus> {
        let statuses = self.admin.cluster_status();
        if let Some(restated) = statuses.roster().filter(|newest| newest.restates(&self.roster)) {
            self.roster = self.roster.clone().max(restated.clone());
        }
        if let Some(winner) = statuses.roster().filter(|newest| **newest > self.roster) {
            self.withdraw_newcomer(winner)?;
            bail!("someone else has changed the cluster's servers; run this again once they have finished");
        }
        // A change that began at the same moment, and has lost, may have saved the same file.
        if !std::mem::replace(&mut self.is_confirmed, true) {
            self.save()?;
        }
        Ok(statuses)
    }

    /// Changes only which servers the description lists, since the operator may have edited it meanwhile.
    fn save(&self) -> anyhow::Result<()> {
        let mut saved = Cluster::load(&self.path)?;
        let as_edited = |ours: &Server| {
            saved.server(ours.id).filter(|it| it.address == ours.address).unwrap_or(ours).clone()
        };
        let servers = Vec::from_iter(self.cluster.servers.iter().map(as_edited));
        if servers != saved.servers {
            saved.servers = servers;
            saved.save(&self.path)?;
        }
        Ok(())
    }

    /// Takes this change's newcomer out of the description, unless `winner` has it too. Its id may now be another server's.
    fn withdraw_newcomer(&self, winner: &Roster) -> anyhow::Result<()> {
        let has_lost = |it: &&Server| winner.addresses.get(&it.id) != Some(&it.address.to_string());
        let mut saved = Cluster::load(&self.path)?;
        if let Some(newcomer) =
            self.newcomer.as_ref().filter(has_lost).filter(|it| saved.servers.contains(it))
        {
            saved.servers.retain(|server| server != newcomer);
            saved.save(&self.path)?;
        }
        Ok(())
    }

    fn has_placed_all(&self, statuses: &ClusterStatus) -> bool {
        statuses.shards().len() <= self.placed.into()
    }

    fn announce(&mut self) -> anyhow::Result<()> {
        self.spread(self.next_roster(None))
    }

    fn next_roster(&self, leaver: Option<ServerId>) -> Roster {
        let servers = self.cluster.servers.iter().filter(|server| Some(server.id) != leaver);
        let addresses: Addresses = servers.map(|server| (server.id, server.address.to_string())).collect();
        Roster {
            generation: self.roster.generation + 1,
            addresses,
            last_id: self.last_id,
            author: fastrand::u64(1..),
            signature: Vec::new(),
        }
        .signed(&self.admin.credentials)
    }

    /// Saves the description, and tells the servers. They tell their clients, and those that are away.
    fn spread(&mut self, roster: Roster) -> anyhow::Result<()> {
        let statuses = self.statuses()?;
        self.save()?;
        self.roster = roster;
        (self.has_announced, self.is_confirmed) = (true, false);
        let call = Call::Adopt(self.roster.clone());
        let tell = |admin: &mut Admin, _: &ClusterStatus| {
            let answers = admin.call_each::<()>(&call, |_| true);
            answers.into_iter().filter_map(|(server, answer)| answer.ok().map(|()| server)).collect()
        };
        with_quorum(&mut self.admin, statuses, tell).map(drop)
    }

    fn say(&mut self, line: String) {
        if line != self.said {
            eprintln!("{line}");
            self.said = line;
        }
    }
}

/// Gives each place of a server that `is_barred` from that shard to the least used of the `servers` that is not, if there is one.
fn avoid(
    placements: &mut [Vec<ServerId>],
    servers: &[ServerId],
    is_barred: impl Fn(ShardId, ServerId) -> bool,
) {
    for index in 0..placements.len() {
        let is_barred = |server| is_barred(ShardId(index as u16), server);
        while let Some(place) = placements[index].iter().position(|&it| is_barred(it)) {
            let able = servers.iter().filter(|&&it| !is_barred(it) && !placements[index].contains(&it));
            match able.min_by_key(|server| placements.iter().filter(|it| it.contains(server)).count()) {
                Some(&server) => placements[index][place] = server,
                None => break,
            }
        }
    }
}

/// Rosters are read from, and written to, a majority of the first shard's voters, so each change sees the last.
/// A majority of all servers would count newcomers that have yet to start.
///
/// `ask` returns the servers that have answered it. If those are too few, the slow ones get more time.
fn with_quorum(
    admin: &mut Admin,
    statuses: ClusterStatus,
    ask: impl Fn(&mut Admin, &ClusterStatus) -> Vec<ServerId>,
) -> anyhow::Result<ClusterStatus> {
    if is_quorum(&statuses, &ask(admin, &statuses)) {
        return Ok(statuses);
    }
    let usual = std::mem::replace(&mut admin.timeout, QUORUM_PATIENCE);
    let statuses = admin.cluster_status();
    let answered = ask(admin, &statuses);
    admin.timeout = usual;
    ensure!(
        is_quorum(&statuses, &answered),
        "too few servers answer; `deputy status` says which. Then run this again"
    );
    Ok(statuses)
}

fn is_quorum(statuses: &ClusterStatus, answered: &[ServerId]) -> bool {
    let views = statuses.answers().filter_map(|server| Some(&server.shards.first()?.replica.membership));
    let voters = views.max_by_key(|view| view.rank()).map_or(&[][..], |view| &view.voters);
    2 * voters.iter().filter(|voter| answered.contains(voter)).count() > voters.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_cannot_join_a_shard_gives_its_place_to_the_least_used_one_that_can() {
        let placed = |servers: u32| {
            let mut placements = [[0, 1, 2], [2, 3, 0]].map(|it| it.map(ServerId).to_vec());
            let is_barred = |shard, server| (shard, server) == (ShardId(0), ServerId(2));
            avoid(&mut placements, &Vec::from_iter((0..servers).map(ServerId)), is_barred);
            placements.map(|it| Vec::from_iter(it.iter().map(|server| server.0)))
        };
        assert_eq!(placed(5), [[0, 1, 4], [2, 3, 0]]);
        assert_eq!(placed(3)[0], [0, 1, 2]);
    }
}
