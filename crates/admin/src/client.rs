//! A blocking client for the admin protocol, which keeps its connections and finds leaders by itself.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use deputy_cluster::Cluster;
use deputy_net::{Addresses, BlockingLink, CredentialError, Credentials, LinkError, Purpose, Roster};
use deputy_proto::{Principal, ServerId, SessionId, ShardId};
use deputy_shard::SessionStatus;
use serde::de::DeserializeOwned;

use crate::{AdminError, Call, ClusterStatus, Declined, LeaderCall, MAX_ANSWER_BYTES};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
/// A call for a leader is given this many times the timeout, so that it outlasts an election.
const LEADER_TIMEOUT_FACTOR: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Admin {
    pub(crate) revocation_list: deputy_cluster::RevocationList,
    pub(crate) credentials: Credentials,
    pub(crate) timeout: Duration,
    pub(crate) recall_timeout: Duration,
    /// The most that it has heard of.
    shards: u16,
    contacts: BTreeMap<ServerId, Contact>,
    leaders: BTreeMap<ShardId, ServerId>,
    /// One of the description's servers that counts even if it has left the cluster.
    pub(crate) readmitted: Option<ServerId>,
}

impl Admin {
    /// Connects to nobody yet.
    pub fn new(cluster: &Cluster) -> Result<Admin, CredentialError> {
        let contact = |server: &deputy_cluster::Server| {
            (server.id, Contact::new(server.id, server.address.to_string()))
        };
        Ok(Admin {
            credentials: Credentials::load(&cluster.admin_credentials(), cluster.identity())?,
            timeout: DEFAULT_TIMEOUT,
            recall_timeout: cluster.recall_timeout,
            shards: cluster.shards,
            revocation_list: cluster.revocation_list(),
            contacts: cluster.servers.iter().map(contact).collect(),
            leaders: BTreeMap::new(),
            readmitted: None,
        })
    }

    /// How long to wait for one server's answer.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Admin {
        Admin { timeout, ..self }
    }

    /// Asks all servers at once. If they know of a change of membership, it is about the new members.
    pub fn cluster_status(&mut self) -> ClusterStatus {
        let mut statuses = ClusterStatus { servers: self.call_each(&Call::Status, |_| true) };
        if let Some(roster) = statuses.roster().cloned() {
            let counts =
                |server: &ServerId| roster.addresses.contains_key(server) || self.readmitted == Some(*server);
            self.contacts.retain(|server, _| counts(server));
            statuses.servers.retain(|server, _| counts(server));
            for (server, address) in roster.addresses {
                self.contacts.entry(server).or_insert_with(|| Contact::new(server, address));
            }
            let newcomers = self.call_each(&Call::Status, |server| !statuses.servers.contains_key(&server));
            statuses.servers.extend(newcomers);
        }
        self.shards = self.shards.max(statuses.shards().len() as u16);
        let leader = |shard| Some((shard, statuses.leader(shard)?.0));
        self.leaders = (0..self.shards).map(ShardId).filter_map(leader).collect();
        statuses
    }

    /// Signs a roster of format 6 or 7, if it has the servers that the operator's `cluster` has. Until then, a server that knows
    /// none of them does not believe it. Any that gets this passes it on. All must have answered, or one might have a later roster.
    pub fn sign_old_roster(&mut self, cluster: &Cluster, statuses: &ClusterStatus) {
        let has_the_same = |roster: &Roster| {
            roster.addresses.len() == cluster.servers.len()
                && roster
                    .addresses
                    .keys()
                    .all(|&id| cluster.server(id).is_some() && statuses.answers().any(|it| it.id == id))
        };
        if let Some(roster) = statuses.roster().filter(|it| it.signature.is_empty() && has_the_same(it)) {
            let call = Call::Adopt(roster.clone().signed(&self.credentials));
            self.call_each::<()>(&call, |id| {
                statuses.answers().any(|it| it.id == id && it.roster == *roster)
            });
        }
    }

    /// Those of the servers that it asks.
    pub(crate) fn addresses(&self) -> Addresses {
        self.contacts.values().map(|contact| (contact.server, contact.address.clone())).collect()
    }

    /// All that there are now. The first shard adds the others, so this fails unless its leader answers.
    pub fn shards(&mut self) -> Result<impl ExactSizeIterator<Item = ShardId> + use<>, AdminError> {
        let deadline = Instant::now() + self.timeout * LEADER_TIMEOUT_FACTOR;
        while self.cluster_status().leader(ShardId(0)).is_none() {
            if Instant::now() >= deadline {
                return Err(AdminError::NoLeader(ShardId(0)));
            }
            thread::sleep(RETRY_INTERVAL);
        }
        Ok(self.shards_heard_of())
    }

    /// There may be more.
    pub(crate) fn shards_heard_of(&self) -> impl ExactSizeIterator<Item = ShardId> + use<> {
        (0..self.shards).map(ShardId)
    }

    pub fn sessions(&mut self, shard: ShardId) -> Result<Vec<SessionStatus>, AdminError> {
        self.call_leader(shard, LeaderCall::Sessions)
    }

    /// The session ends once its lease has run out, a few seconds after this returns.
    pub fn evict(&mut self, shard: ShardId, session: SessionId) -> Result<(), AdminError> {
        self.call_leader(shard, LeaderCall::Evict(session))
    }

    /// Returns whether it has taken full effect. Until then it must be repeated.
    pub fn revoke(&mut self, shard: ShardId, who: Principal) -> Result<bool, AdminError> {
        self.call_leader(shard, LeaderCall::Revoke(who))
    }

    /// `T` must be the type that `call` names.
    pub fn call<T: DeserializeOwned>(&mut self, server: ServerId, call: &Call) -> Result<T, AdminError> {
        let contact = self.contacts.get_mut(&server).ok_or(AdminError::NoSuchServer(server))?;
        contact.call(&self.credentials, self.timeout, call)
    }

    /// Makes `call` to each of the `chosen` servers at once.
    pub fn call_each<T: DeserializeOwned + Send>(
        &mut self,
        call: &Call,
        chosen: impl Fn(ServerId) -> bool,
    ) -> BTreeMap<ServerId, Result<T, AdminError>> {
        self.converse(self.timeout, chosen, |_, ask| ask(call))
    }

    /// Runs `talk` for each of the `chosen` servers at once, with a way to call that server.
    pub(crate) fn converse<T: DeserializeOwned, R: Send>(
        &mut self,
        timeout: Duration,
        chosen: impl Fn(ServerId) -> bool,
        talk: impl Fn(ServerId, &mut dyn FnMut(&Call) -> Result<T, AdminError>) -> R + Sync,
    ) -> BTreeMap<ServerId, R> {
        let (credentials, talk) = (&self.credentials, &talk);
        thread::scope(|scope| {
            let contacts = self.contacts.values_mut().filter(|contact| chosen(contact.server));
            let calls: Vec<_> = contacts
                .map(|contact| {
                    let server = contact.server;
                    scope.spawn(move || {
                        (server, talk(server, &mut |call| contact.call(credentials, timeout, call)))
                    })
                })
                .collect();
            calls.into_iter().map(|call| call.join().expect("a call does not panic")).collect()
        })
    }

    /// Sends `request` to whoever leads `shard`. `T` must be the type that `request` names.
    pub fn call_leader<T: DeserializeOwned>(
        &mut self,
        shard: ShardId,
        request: LeaderCall,
    ) -> Result<T, AdminError> {
        if shard.0 >= self.shards {
            self.cluster_status();
        }
        if shard.0 >= self.shards && !self.shards()?.any(|it| it == shard) {
            return Err(AdminError::NoSuchShard(shard));
        }
        let call = Call::Leader(shard, request);
        let deadline = Instant::now() + self.timeout * LEADER_TIMEOUT_FACTOR;
        loop {
            if !self.leaders.contains_key(&shard) {
                self.cluster_status();
            }
            let answer = match self.leaders.get(&shard) {
                Some(&leader) => self.call(leader, &call),
                None => Err(AdminError::NoLeader(shard)),
            };
            match answer {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    self.leaders.remove(&shard)
                }
                answer => return answer,
            };
            thread::sleep(RETRY_INTERVAL);
        }
    }
}

struct Contact {
    server: ServerId,
    address: String,
    link: Option<BlockingLink>,
}

impl Contact {
    fn new(server: ServerId, address: String) -> Contact {
        Contact { server, address, link: None }
    }

    fn call<T: DeserializeOwned>(
        &mut self,
        credentials: &Credentials,
        timeout: Duration,
        call: &Call,
    ) -> Result<T, AdminError> {
        let exchange = |mut link: BlockingLink| {
            link.send(call)?;
            Ok((link.receive::<Result<T, Declined>>(MAX_ANSWER_BYTES, timeout)?, link))
        };
        let dial = || BlockingLink::dial(credentials, self.server, &self.address, Purpose::Admin, timeout);
        let result = match self.link.take().map(exchange) {
            // The server has dropped a link that lay idle, or has restarted.
            None | Some(Err(LinkError::Closed | LinkError::Io(_))) => dial().and_then(exchange),
            Some(result) => result,
        };
        let (answer, link) = result.map_err(|cause| self.unreachable(cause))?;
        self.link = Some(link);
        answer.map_err(|reason| AdminError::Declined { server: self.server, reason })
    }

    fn unreachable(&self, cause: LinkError) -> AdminError {
        AdminError::Unreachable { server: self.server, address: self.address.clone(), cause }
    }
}
