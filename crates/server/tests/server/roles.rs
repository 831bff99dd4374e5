//! What each certificate may do, and that it may do nothing else.

use deputy_net::{Authority, BlockingLink, Credentials, LinkError, Purpose, Role};
use deputy_proto::{ClusterIdentity, Ino, Refusal, Request, ServerId};
use deputy_server::{Server, Settings};

use crate::harness::{FIRST, PATIENCE, ROOT_SHARD, TestCluster};
use crate::wire::{Wire, Writer};

fn dial(cluster: &TestCluster, credentials: &Credentials, purpose: Purpose) -> Result<(), LinkError> {
    BlockingLink::dial(credentials, FIRST, &cluster.address(FIRST), purpose, PATIENCE).map(drop)
}

#[test]
fn each_role_has_one_purpose() {
    let cluster = TestCluster::start(2, 1);
    for (role, allowed) in [
        (Role::Client, Some(Purpose::Sessions)),
        (Role::Admin, Some(Purpose::Admin)),
        (Role::Server(ServerId(1)), Some(Purpose::Peer)),
        (Role::Server(FIRST), None),
        (Role::Server(ServerId(2)), None),
    ] {
        for purpose in [Purpose::Sessions, Purpose::Admin, Purpose::Peer] {
            match dial(&cluster, &cluster.issue(role), purpose) {
                Ok(()) => assert_eq!(Some(purpose), allowed, "{role}"),
                Err(LinkError::Refused(Refusal::Forbidden)) => assert_ne!(Some(purpose), allowed, "{role}"),
                Err(error) => panic!("{role}, {purpose:?}: {error}"),
            }
        }
    }
}

#[test]
fn another_clusters_certificate_fails_the_handshake() {
    let cluster = TestCluster::start(1, 1);
    // It trusts our server, so that it is the server that has to object.
    let path = cluster.description.credentials_dir().join("forged.pem");
    let pem = |credentials: Credentials| {
        credentials.save(&path).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        let (own, authority) = text.split_at(text.rfind("-----BEGIN").unwrap());
        (own.to_owned(), authority.to_owned())
    };
    let (foreign, _) = pem(Authority::generate().unwrap().issue(Role::Admin).unwrap());
    let (_, our_authority) = pem(cluster.client.clone());
    std::fs::write(&path, foreign + &our_authority).unwrap();

    let outcome =
        dial(&cluster, &Credentials::load(&path, cluster.description.identity()).unwrap(), Purpose::Admin);
    assert!(matches!(outcome, Err(LinkError::Tls(_) | LinkError::Io(_))), "{outcome:?}");
    assert_eq!(cluster.status(FIRST).refusals, 1);
}

#[test]
fn a_node_whose_description_has_another_id_or_number_of_shards_is_refused() {
    let cluster = TestCluster::start(2, 2);
    let ours = cluster.description.identity();
    for (role, purpose) in [
        (Role::Admin, Purpose::Admin),
        (Role::Client, Purpose::Sessions),
        (Role::Server(ServerId(1)), Purpose::Peer),
        (Role::Server(ServerId(2)), Purpose::Introduction),
    ] {
        for theirs in [ClusterIdentity { id: [7; 16], ..ours }, ClusterIdentity { shards: 1, ..ours }] {
            match dial(&cluster, &cluster.issue(role).in_cluster(theirs), purpose) {
                Err(LinkError::Refused(refusal)) => {
                    assert_eq!(refusal, Refusal::OtherCluster { theirs, ours })
                }
                other => panic!("{role}: {other:?}"),
            }
        }
        // An operator has been told by the command itself.
        assert_eq!(cluster.status(FIRST).refused_node.is_some(), role != Role::Admin);
    }
}

#[test]
fn a_server_does_not_start_with_anothers_credentials() {
    let mut cluster = TestCluster::start(1, 1);
    cluster.stop(FIRST);
    cluster.issue(Role::Server(ServerId(1))).save(&cluster.description.server_credentials(FIRST)).unwrap();
    let settings = Settings::new(FIRST, cluster.description.base.join("unused"));
    let complaint = Server::start(&cluster.description, settings).err().unwrap().to_string();
    assert!(complaint.contains("server-0.pem") && complaint.contains("for server-1"), "{complaint}");
}

#[test]
fn a_client_can_neither_take_over_nor_end_anothers_session() {
    let cluster = TestCluster::start(1, 1);
    let mut victim = Writer::open(&cluster);
    let thief = cluster.issue(Role::Client);

    let mut wire = Wire::connect(&cluster, FIRST, &thief);
    wire.say_hello(ROOT_SHARD, Some(victim.session));
    wire.send(ROOT_SHARD, Request::Batch(victim.batch(Ino::ROOT, &["stolen".into()])));
    assert_eq!(wire.refusal(), Refusal::NotYours(victim.session));

    let mut wire = Wire::connect(&cluster, FIRST, &thief);
    wire.send(ROOT_SHARD, Request::Goodbye { session: victim.session, unused: Vec::new() });
    assert_eq!(wire.refusal(), Refusal::NotYours(victim.session));

    let mut wire = Wire::connect(&cluster, FIRST, &thief);
    wire.hello(ROOT_SHARD, None).unwrap();
    wire.send(ROOT_SHARD, Request::Batch(victim.batch(Ino::ROOT, &["stolen".into()])));
    assert!(matches!(wire.refusal(), Refusal::Overstepped(_)));

    victim.mkdir(Ino::ROOT, "mine");
    assert_eq!(cluster.status(FIRST).shards[0].core.unwrap().changes, 1);
}
