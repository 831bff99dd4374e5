//! A cluster for one test.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_admin::{Admin, Call, ServerStatus};
use deputy_cluster::{Address, Cluster, ClusterOption};
use deputy_net::{Authority, Credentials, Role};
use deputy_proto::{ServerId, ShardId};
use deputy_server::{Server, Settings};
use tempfile::TempDir;

/// Only so that a hang ends with a message.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);
pub(crate) const FIRST: ServerId = ServerId(0);
pub(crate) const ROOT_SHARD: ShardId = ShardId(0);

pub(crate) struct TestCluster {
    pub(crate) running: BTreeMap<ServerId, Server>,
    /// As it was at first. Changes of membership rewrite only the file.
    pub(crate) description: Cluster,
    pub(crate) option: ClusterOption,
    pub(crate) client: Credentials,
    adjust: fn(&mut Settings),
    dir: TempDir,
}

impl TestCluster {
    pub(crate) fn start(servers: u32, shards: u16) -> TestCluster {
        TestCluster::start_with(servers, shards, |_| ())
    }

    pub(crate) fn start_with(servers: u32, shards: u16, adjust: fn(&mut Settings)) -> TestCluster {
        let mut cluster = TestCluster::described(servers, shards, adjust);
        cluster.description.server_ids().into_iter().for_each(|id| cluster.found(id));
        cluster
    }

    /// No server is formed yet.
    pub(crate) fn described(servers: u32, shards: u16, adjust: fn(&mut Settings)) -> TestCluster {
        let dir = tempfile::tempdir().unwrap();
        let server = |k| deputy_cluster::Server::new(ServerId(k), free_address(&dir));
        let mut description = Cluster::new(dir.path().to_owned(), (0..servers).map(server).collect());
        (description.shards, description.recall_timeout) = (shards, Duration::from_secs(1));
        description.reconnect_window = 10 * PATIENCE;
        // On a slow machine, a test's outage of the store may outlast the usual lease.
        description.store_lease = Duration::from_secs(300);
        let option = ClusterOption { path: dir.path().join(deputy_cluster::FILE_NAME) };
        description.save(&option.path).unwrap();

        deputy_store::Store::open(&description).unwrap().create().unwrap();
        fs::create_dir(description.credentials_dir()).unwrap();
        let authority = Authority::generate().unwrap();
        authority.save(&description.authority_file()).unwrap();
        authority.issue(Role::Admin).unwrap().save(&description.admin_credentials()).unwrap();
        let client = authority.issue(Role::Client).unwrap().in_cluster(description.identity());
        let cluster = TestCluster { running: BTreeMap::new(), description, option, client, adjust, dir };
        for id in cluster.description.server_ids() {
            authority
                .issue(Role::Server(id))
                .unwrap()
                .save(&cluster.description.server_credentials(id))
                .unwrap();
        }
        cluster
    }

    pub(crate) fn found(&mut self, id: ServerId) {
        Server::form(&self.description, &self.settings(id)).unwrap();
        self.restart(id);
    }

    pub(crate) fn settings(&self, id: ServerId) -> Settings {
        let mut settings = Settings::new(id, self.dir.path().join(format!("server-{id}")));
        settings.io_threads = 2;
        (self.adjust)(&mut settings);
        settings
    }

    /// Starts one of the first servers from the first description, however stale, or a later one from the file.
    pub(crate) fn restart(&mut self, id: ServerId) {
        let known = self.description.server(id).is_some();
        let description = if known { self.description.clone() } else { self.option.load().unwrap() };
        self.running.insert(id, Server::start(&description, self.settings(id)).unwrap());
    }

    pub(crate) fn stop(&mut self, id: ServerId) {
        self.running.remove(&id).unwrap();
    }

    /// Copies one of the cluster's directories as it is at one moment. Even a stopped server may still be writing to the store.
    #[track_caller]
    pub(crate) fn snapshot(&self, dir: &str, copy: &str) {
        deputy_local::snapshot(&self.dir.path().join(dir), &self.dir.path().join(copy)).unwrap();
    }

    pub(crate) fn issue(&self, role: Role) -> Credentials {
        let authority = Authority::load(&self.description.authority_file()).unwrap();
        authority.issue(role).unwrap().in_cluster(self.description.identity())
    }

    pub(crate) fn address(&self, id: ServerId) -> String {
        self.description.server(id).unwrap().address.to_string()
    }

    pub(crate) fn free_address(&self) -> Address {
        free_address(&self.dir)
    }

    pub(crate) fn admin(&self) -> Admin {
        Admin::new(&self.description).unwrap()
    }

    pub(crate) fn status(&self, id: ServerId) -> ServerStatus {
        self.admin().with_timeout(PATIENCE).call(id, &Call::Status).unwrap()
    }
}

fn free_address(owner: &TempDir) -> Address {
    deputy_local::reserve_ports(owner.path(), 1).unwrap()[0].into()
}

#[track_caller]
pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(20));
    }
}
