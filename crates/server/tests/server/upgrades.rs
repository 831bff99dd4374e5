//! A server's part in the step to a format that this build stands before. `make test-upgrade` has two real builds.

use deputy_admin::{AdminError, Call, LeaderCall, Versions};
use deputy_net::{BlockingLink, Purpose, Role, Version};
use deputy_proto::{Format, Ino, ServerId};
use deputy_server::Server;

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster};
use crate::wire::Writer;

const NEXT: u16 = Format::Next.number();

#[test]
fn no_format_is_required_or_logged_while_a_client_that_lacks_it_is_connected() {
    let cluster = TestCluster::start(1, 1);
    let (mut writer, mut admin) = (Writer::open(&cluster), cluster.admin().with_timeout(PATIENCE));
    let refusal = admin.call::<()>(FIRST, &Call::RequireFormat(NEXT)).unwrap_err().to_string();
    assert!(refusal.contains("client tester runs"), "{refusal}");
    let outcome = admin.call_leader::<bool>(ROOT_SHARD, LeaderCall::Upgrade(NEXT));
    assert!(matches!(outcome, Err(AdminError::Declined { .. })), "{outcome:?}");
    writer.mkdir(Ino::ROOT, "still served");
    let versions: Versions = admin.call(FIRST, &Call::Versions).unwrap();
    assert_eq!(versions.required, Format::NEWEST.number());
    assert_eq!(versions.clients, [(Version::ours(), ["tester".into()].into())].into());
}

#[test]
fn a_server_that_requires_a_format_refuses_older_callers_and_so_does_its_disk() {
    let mut cluster = TestCluster::start(2, 1);
    let mut admin = cluster.admin().with_timeout(PATIENCE);
    assert!(admin.call::<()>(FIRST, &Call::RequireFormat(NEXT + 1)).is_err());
    admin.call::<()>(FIRST, &Call::RequireFormat(NEXT)).unwrap();
    for (role, purpose) in [
        (Role::Client, Purpose::Sessions),
        (Role::Admin, Purpose::Admin),
        (Role::Server(ServerId(1)), Purpose::Peer),
    ] {
        let outcome =
            BlockingLink::dial(&cluster.issue(role), FIRST, &cluster.address(FIRST), purpose, PATIENCE);
        let refusal = outcome.err().unwrap().to_string();
        assert!(refusal.contains(&format!("too old for a server with format {NEXT}")), "{role}: {refusal}");
    }
    cluster.stop(FIRST);
    let refusal = Server::start(&cluster.description, cluster.settings(FIRST)).err().unwrap().to_string();
    assert!(refusal.contains(&format!("identity is in format {NEXT}")), "{refusal}");
}
