//! Servers come and go under a client that was told only of the first ones, and never stops writing.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{self, Duration};

use deputy_admin::commands::servers::{self, AddArgs, Consent, Newcomer, RemoveArgs, ReplaceArgs};
use deputy_admin::{AdminError, Call, Declined, LeaderCall};
use deputy_cluster::Address;
use deputy_net::{BlockingLink, ClientKey, Credentials, DialEvent, Dialer, LinkError, Purpose, Role, Roster};
use deputy_proto::{Batch, Instant, Record, Refusal, Reply, Request, Seq, ServerId, ShardId, encode};
use deputy_server::Server;

use crate::harness::{FIRST, PATIENCE, TestCluster, eventually};

const SHARDS: u16 = 4;

/// One session with each shard, each saving one batch after another. It panics if a watermark goes back.
struct Load {
    saved: Arc<[AtomicU64; SHARDS as usize]>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Load {
    fn start(cluster: &TestCluster) -> Load {
        let mut load = Load { saved: Arc::default(), stop: Arc::default(), threads: Vec::new() };
        for shard in (0..cluster.description.shards).map(ShardId) {
            let servers = cluster.description.server_ids();
            let addresses = servers.iter().map(|&id| (id, cluster.address(id))).collect();
            let dialer = Dialer::new(&cluster.client, addresses, Duration::from_millis(2)).unwrap();
            let (saved, stop) = (load.saved.clone(), load.stop.clone());
            load.threads.push(thread::spawn(move || {
                write(dialer, servers, shard, &saved[usize::from(shard.0)], &stop)
            }));
        }
        load
    }

    fn expect_progress(&self) {
        for saved in self.saved.iter() {
            let before = saved.load(Relaxed);
            eventually("more is saved", || (saved.load(Relaxed) > before + 20).then_some(()));
        }
    }

    fn finish(self) {
        self.expect_progress();
        self.stop.store(true, Relaxed);
        self.threads.into_iter().for_each(|thread| thread.join().unwrap());
    }
}

fn write(
    mut dialer: Dialer,
    mut servers: Vec<ServerId>,
    shard: ShardId,
    saved: &AtomicU64,
    stop: &AtomicBool,
) {
    let (mut resume, mut attempt, mut current) = (None, 0, None);
    let mut heard = time::Instant::now();
    while !stop.load(Relaxed) {
        let server = *current.get_or_insert_with(|| {
            attempt += 1;
            let server = servers[attempt % servers.len()];
            dialer.send(
                ClientKey(0),
                server,
                shard,
                &Request::Hello {
                    sent: Instant(0),
                    resume,
                    opening: None,
                    label: "load".into(),
                    seen: Default::default(),
                    in_touch_for: Default::default(),
                },
            );
            server
        });
        dialer.turn(None).unwrap();
        while let Some(event) = dialer.poll_event() {
            heard = time::Instant::now();
            match event {
                DialEvent::Servers(now) => servers = now,
                DialEvent::Store(_) => {}
                DialEvent::Reply { reply: Reply::Try { server: successor }, .. } => {
                    dialer.send(ClientKey(0), successor, shard, &Request::Ping)
                }
                DialEvent::Reply { server: successor, reply: Reply::Pong, .. } => {
                    dialer.send(ClientKey(0), server, shard, &Request::Reached { server: successor })
                }
                DialEvent::Reply { reply: Reply::Delayed, .. } => {}
                DialEvent::Reply { server: from, .. } | DialEvent::Disconnected { server: from, .. }
                    if from != server => {}
                DialEvent::Reply { reply: Reply::Welcome { session, saved: Seq(watermark), .. }, .. } => {
                    assert!(watermark >= saved.load(Relaxed) && resume.is_none_or(|same| same == session));
                    resume = Some(session);
                }
                DialEvent::Reply { reply: Reply::Saved { through, .. }, .. } => {
                    assert!(saved.swap(through.0, Relaxed) <= through.0);
                    let batch = Batch { seq: through.next(), records: encode::<[Record]>(&[]).into() };
                    dialer.send(ClientKey(0), server, shard, &Request::Batch(batch));
                }
                DialEvent::Reply { reply: Reply::NotLeader { .. }, .. } | DialEvent::Disconnected { .. } => {
                    current = None
                }
                DialEvent::Reply { reply, .. } => panic!("{reply:?}"),
                DialEvent::Receiving { .. } => {}
            }
        }
        if heard.elapsed() > Duration::from_secs(2) {
            (current, heard) = (None, time::Instant::now());
        }
    }
}

/// Runs `command`, and starts server `new` once the command has asked for it.
fn with_newcomer(
    cluster: &mut TestCluster,
    new: ServerId,
    command: impl FnOnce(Newcomer) -> anyhow::Result<()> + Send + 'static,
) {
    let newcomer = Newcomer { address: cluster.free_address(), listen: None, metrics: None };
    let command = thread::spawn(|| command(newcomer));
    eventually("the newcomer is described", || cluster.option.load().unwrap().server(new).map(drop));
    cluster.restart(new);
    eventually("the command ends", || command.is_finished().then_some(()));
    command.join().unwrap().unwrap();
}

fn placements(cluster: &TestCluster) -> Vec<BTreeSet<u32>> {
    eventually("every shard has a leader", || {
        let statuses = deputy_admin::Admin::new(&cluster.option.load().unwrap()).unwrap().cluster_status();
        let placement = |shard| {
            Some(statuses.leader(shard)?.1.replica.membership.placement.iter().map(|id| id.0).collect())
        };
        (0..cluster.description.shards).map(ShardId).map(placement).collect()
    })
}

#[test]
fn an_added_server_takes_its_share() {
    let mut cluster = TestCluster::start(3, SHARDS);
    let load = Load::start(&cluster);
    load.expect_progress();
    let option = cluster.option.clone();
    with_newcomer(&mut cluster, ServerId(3), |newcomer| {
        servers::add(AddArgs { consent: Consent::default(), cluster: option, newcomer })
    });
    let placements = placements(&cluster);
    for server in 0..4 {
        assert_eq!(placements.iter().filter(|each| each.contains(&server)).count(), 3, "{placements:?}");
    }
    load.expect_progress();

    // Its own description is stale, so it must remember the newcomer.
    cluster.stop(ServerId(1));
    cluster.restart(ServerId(1));
    assert_eq!(cluster.status(ServerId(1)).roster.addresses.len(), 4);

    servers::remove(RemoveArgs { consent: Consent::default(), cluster: cluster.option.clone(), old: 0 })
        .unwrap();
    cluster.stop(ServerId(0));
    let too_few =
        servers::remove(RemoveArgs { consent: Consent::default(), cluster: cluster.option.clone(), old: 1 })
            .unwrap_err();
    assert_eq!(too_few.to_string(), "2 servers cannot keep 3 replicas of a shard");
    load.finish();
}

#[test]
fn every_server_in_turn_dies_and_is_replaced() {
    let mut cluster = TestCluster::start(3, SHARDS);
    let load = Load::start(&cluster);
    for old in 0..3 {
        load.expect_progress();
        cluster.stop(ServerId(old));
        let option = cluster.option.clone();
        let replace = move |newcomer| {
            servers::replace(ReplaceArgs { consent: Consent::default(), cluster: option, old, newcomer })
        };
        with_newcomer(&mut cluster, ServerId(old + 3), replace);
        assert_eq!(placements(&cluster), vec![BTreeSet::from([old + 1, old + 2, old + 3]); SHARDS.into()]);
    }
    let description = cluster.option.load().unwrap();
    assert_eq!(description.server_ids(), [3, 4, 5].map(ServerId));

    let ghost =
        Credentials::load(&description.server_credentials(ServerId(0)), description.identity()).unwrap();
    let address = description.servers[0].address.to_string();
    let verdict = BlockingLink::dial(&ghost, ServerId(3), &address, Purpose::Peer, PATIENCE);
    assert!(matches!(verdict, Err(LinkError::Refused(Refusal::Forbidden))));
    cluster.restart(ServerId(0));
    load.finish();
}

fn replace(cluster: &mut TestCluster, old: u32, new: u32) {
    let option = cluster.option.clone();
    let replace = move |newcomer| {
        servers::replace(ReplaceArgs { consent: Consent::default(), cluster: option, old, newcomer })
    };
    with_newcomer(cluster, ServerId(new), replace);
    cluster.running.remove(&ServerId(old));
}

fn await_roster<const N: usize>(cluster: &TestCluster, servers: [u32; N]) {
    let has_it = || cluster.status(FIRST).roster.addresses.into_keys().eq(servers.map(ServerId));
    eventually("it has the roster", || has_it().then_some(()));
}

#[test]
fn a_server_whose_roster_is_old_or_gone_hears_from_peers_that_it_never_knew() {
    let mut cluster = TestCluster::start(3, 1);
    let file = cluster.settings(FIRST).data.join("roster.json");
    replace(&mut cluster, 2, 3);
    let old = fs::read(&file).unwrap();
    replace(&mut cluster, 1, 4);
    replace(&mut cluster, 3, 5);
    for contents in [old, Vec::new()] {
        cluster.stop(FIRST);
        fs::write(&file, contents).unwrap();
        cluster.restart(FIRST);
        await_roster(&cluster, [0, 4, 5]);
        eventually("it has rejoined", || {
            cluster.status(FIRST).shards[0].replica.waiting.is_none().then_some(())
        });
    }
}

/// Nothing on an old disk shows whether that server has been removed since.
#[test]
fn a_server_that_is_newer_than_the_roster_can_bring_only_one_that_an_operator_has_signed() {
    let (cluster, id) = (TestCluster::start(3, 1), ServerId(9));
    let [stranger, operator] = [Role::Server(id), Role::Admin].map(|role| cluster.issue(role));
    let is_taken = |roster: Roster| {
        let address = cluster.address(FIRST);
        let mut link =
            BlockingLink::dial(&stranger, FIRST, &address, Purpose::Introduction, PATIENCE).ok()?;
        link.send(&(roster, None::<deputy_proto::Stamp>)).unwrap();
        link.receive::<()>(0, PATIENCE).unwrap_err();
        Some(cluster.status(FIRST).roster.addresses.contains_key(&id))
    };
    let mut roster = Roster { generation: 5, last_id: id, ..cluster.status(FIRST).roster };
    roster.addresses.insert(id, cluster.free_address().to_string());
    let genuine = roster.clone().signed(&operator);
    let offers =
        [roster.clone(), roster.signed(&stranger), Roster { generation: 6, ..genuine.clone() }, genuine];
    let taken = offers.map(|roster| eventually("it listens", || is_taken(roster.clone())));
    assert_eq!(taken, [false, false, false, true]);
}

#[test]
fn an_operator_signs_an_old_roster_only_if_it_has_the_servers_of_the_description_and_all_answer() {
    let cluster = TestCluster::start(3, 1);
    let (mut admin, own) = (cluster.admin().with_timeout(PATIENCE), cluster.description.clone());
    let old = Roster { generation: 5, ..cluster.status(FIRST).roster };
    admin.call::<()>(FIRST, &Call::Adopt(old.clone())).unwrap();
    let statuses = admin.cluster_status();
    let mut other = own.clone();
    other.servers[2].id = ServerId(9);
    admin.sign_old_roster(&other, &statuses);
    assert_eq!(cluster.status(FIRST).roster, old);

    let mut some = admin.cluster_status();
    some.servers.retain(|&id, _| id != ServerId(2));
    admin.sign_old_roster(&own, &some);
    assert_eq!(cluster.status(FIRST).roster, old);

    admin.sign_old_roster(&own, &statuses);
    for id in own.server_ids() {
        eventually("it has a signed one", || {
            cluster.status(id).roster.is_an_operators(&cluster.client).then_some(())
        });
    }
}

#[test]
fn a_roster_with_a_flipped_bit_is_not_believed() {
    let mut cluster = TestCluster::start(3, 1);
    let file = cluster.settings(FIRST).data.join("roster.json");
    replace(&mut cluster, 2, 3);
    cluster.stop(FIRST);
    let text = fs::read_to_string(&file).unwrap();
    assert!(text.contains("\"3\":"));
    fs::write(&file, text.replace("\"3\":", "\"7\":")).unwrap();
    cluster.restart(FIRST);
    assert!(!cluster.status(FIRST).roster.addresses.contains_key(&ServerId(7)));
    await_roster(&cluster, [0, 1, 3]);
}

#[test]
fn a_roster_that_cannot_be_saved_is_followed_and_saved_later() {
    let mut cluster = TestCluster::start(3, 1);
    let file = cluster.settings(FIRST).data.join("roster.json");
    // No file can be renamed over a directory.
    fs::create_dir(&file).unwrap();
    replace(&mut cluster, 2, 3);
    await_roster(&cluster, [0, 1, 3]);
    fs::remove_dir(&file).unwrap();
    eventually("it is saved", || fs::read_to_string(&file).ok().filter(|text| text.contains("\"3\":")));
}

#[test]
fn the_newest_server_is_shut_out_too_once_it_has_been_removed() {
    let mut cluster = TestCluster::start(4, 1);
    servers::remove(RemoveArgs { consent: Consent::default(), cluster: cluster.option.clone(), old: 3 })
        .unwrap();
    cluster.stop(FIRST);
    cluster.restart(FIRST);
    let ghost = Credentials::load(
        &cluster.description.server_credentials(ServerId(3)),
        cluster.description.identity(),
    )
    .unwrap();
    for purpose in [Purpose::Peer, Purpose::Introduction] {
        let verdict = BlockingLink::dial(&ghost, FIRST, &cluster.address(FIRST), purpose, PATIENCE);
        assert!(matches!(verdict, Err(LinkError::Refused(Refusal::Forbidden))));
    }
}

#[test]
#[should_panic(expected = "known issue: a removed server's key is valid")]
fn a_removed_server_is_shut_out_by_one_that_has_not_heard_of_that() {
    let mut cluster = TestCluster::start(4, 1);
    let (description, file) = (cluster.description.clone(), cluster.settings(FIRST).data.join("roster.json"));
    let ghost =
        Credentials::load(&description.server_credentials(ServerId(3)), description.identity()).unwrap();
    replace(&mut cluster, 2, 4);
    await_roster(&cluster, [0, 1, 3, 4]);
    let old = eventually("it is saved", || fs::read_to_string(&file).ok().filter(|it| it.contains("\"4\":")));
    servers::remove(RemoveArgs { consent: Consent::default(), cluster: cluster.option.clone(), old: 3 })
        .unwrap();
    Vec::from_iter(cluster.running.keys().copied()).into_iter().for_each(|id| cluster.stop(id));
    fs::write(&file, old).unwrap();
    cluster.restart(FIRST);
    let is_let_in = eventually("it answers", || {
        match BlockingLink::dial(&ghost, FIRST, &cluster.address(FIRST), Purpose::Peer, PATIENCE) {
            Err(LinkError::Refused(Refusal::Forbidden)) => Some(false),
            outcome => outcome.ok().map(|_| true),
        }
    });
    assert!(!is_let_in, "known issue: a removed server's key is valid");
}

#[test]
fn two_servers_that_are_dead_at_once_are_replaced_one_after_the_other() {
    let mut cluster = TestCluster::start(6, 2);
    let before = placements(&cluster);
    let dead = [0, 1].map(|shard| *before[shard].difference(&before[1 - shard]).last().unwrap());
    eventually("every replica has joined", || {
        let has_joined =
            |&id: &ServerId| cluster.status(id).shards.iter().all(|it| it.replica.waiting.is_none());
        cluster.running.keys().all(has_joined).then_some(())
    });
    dead.into_iter().for_each(|old| cluster.stop(ServerId(old)));
    let has_demoted =
        |id, shard: usize| cluster.status(id).shards[shard].replica.membership.is_short_of_voters();
    eventually("both have lost their votes", || {
        (0..2).all(|shard| cluster.running.keys().any(|&id| has_demoted(id, shard))).then_some(())
    });
    for (old, new) in dead.into_iter().zip(6..) {
        replace(&mut cluster, old, new);
    }
    assert!(placements(&cluster).iter().all(|it| it.len() == 3 && it.is_disjoint(&dead.into())));
}

#[test]
fn a_change_that_another_has_overtaken_gives_up() {
    let mut cluster = TestCluster::start(4, 2);
    let newcomer = Newcomer { address: cluster.free_address(), listen: None, metrics: None };
    let option = cluster.option.clone();
    let first = thread::spawn(|| {
        servers::replace(ReplaceArgs { consent: Consent::default(), cluster: option, old: 1, newcomer })
    });
    eventually("all know the newcomer", || {
        cluster.running.keys().all(|&id| cluster.status(id).roster.generation > 0).then_some(())
    });
    servers::remove(RemoveArgs { consent: Consent::default(), cluster: cluster.option.clone(), old: 2 })
        .unwrap();
    cluster.restart(ServerId(4));
    eventually("the first command ends", || first.is_finished().then_some(()));
    assert!(first.join().unwrap().unwrap_err().to_string().contains("someone else has changed"));
    assert!(placements(&cluster).iter().all(|it| !it.contains(&2)));
}

#[test]
fn a_change_gives_up_for_another_that_has_announced_the_same_servers_at_the_same_moment() {
    let cluster = TestCluster::start(3, 1);
    let address = cluster.free_address();
    overtake_the_addition_of(&cluster, address.clone(), &address);
    assert_eq!(cluster.option.load().unwrap().servers.len(), 4);
}

#[test]
fn of_two_newcomers_that_are_given_one_id_the_winner_joins() {
    let mut cluster = TestCluster::start(3, SHARDS);
    let mut addresses = [cluster.free_address(), cluster.free_address()];
    addresses.sort_by_key(|address| address.to_string());
    let [losers, winners] = addresses;
    overtake_the_addition_of(&cluster, losers, &winners);
    assert_eq!(cluster.option.load().unwrap().servers.len(), 3);
    let adding = begin_to_add(&cluster, winners);
    eventually("it is described", || cluster.option.load().unwrap().server(ServerId(3)).map(drop));
    cluster.restart(ServerId(3));
    eventually("it has joined", || adding.is_finished().then_some(()));
    adding.join().unwrap().unwrap();
    assert!(placements(&cluster).iter().any(|it| it.contains(&3)));
}

fn begin_to_add(cluster: &TestCluster, address: Address) -> JoinHandle<anyhow::Result<()>> {
    let (option, newcomer) = (cluster.option.clone(), Newcomer { address, listen: None, metrics: None });
    thread::spawn(|| servers::add(AddArgs { consent: Consent::default(), cluster: option, newcomer }))
}

/// Announces what a second `add-server` would that had begun at the same moment, and sees the first give up.
fn overtake_the_addition_of(cluster: &TestCluster, first: Address, second: &Address) {
    let adding = begin_to_add(cluster, first);
    await_roster(cluster, [0, 1, 2, 3]);
    let mut roster = Roster { author: u64::MAX, ..cluster.status(FIRST).roster };
    roster.addresses.insert(ServerId(3), second.to_string());
    cluster.admin().with_timeout(PATIENCE).call::<()>(FIRST, &Call::Adopt(roster)).unwrap();
    eventually("the first command ends", || adding.is_finished().then_some(()));
    assert!(adding.join().unwrap().unwrap_err().to_string().contains("someone else has changed"));
}

#[test]
fn no_shard_is_placed_on_a_server_that_has_left() {
    let cluster = TestCluster::start(4, 1);
    servers::remove(RemoveArgs { consent: Consent::default(), cluster: cluster.option.clone(), old: 3 })
        .unwrap();
    await_roster(&cluster, [0, 1, 2]);
    let place = Call::Leader(ShardId(0), LeaderCall::Place([0, 1, 3].map(ServerId).into()));
    let answer = cluster.admin().with_timeout(PATIENCE).call::<()>(FIRST, &place);
    assert!(
        matches!(&answer, Err(AdminError::Declined { reason: Declined::Busy(why), .. }) if why.contains("has left")),
        "{answer:?}"
    );
}

#[test]
fn a_description_with_fewer_replicas_erases_none_without_consent() {
    let cluster = TestCluster::start(3, 1);
    let placed = || {
        eventually("the shard has a leader", || {
            Some(cluster.admin().cluster_status().leader(ShardId(0))?.1.replica.membership.placement.len())
        })
    };
    assert_eq!(placed(), 3);
    deputy_cluster::Cluster { replicas: 1, ..cluster.description.clone() }
        .save(&cluster.option.path)
        .unwrap();
    let remove = |drop_replicas| {
        servers::remove(RemoveArgs {
            consent: Consent { drop_replicas },
            cluster: cluster.option.clone(),
            old: 2,
        })
    };
    let complaint = remove(false).unwrap_err().to_string();
    assert!(complaint.contains("the shards have 3 replicas"), "{complaint}");
    assert_eq!(placed(), 3);
    remove(true).unwrap();
    assert_eq!(placed(), 1);
}

/// It would call the newcomer at the address on its disk, which is that of a live server.
#[test]
fn a_copy_at_other_addresses_does_not_start_unless_its_description_lists_every_server() {
    let mut cluster = TestCluster::start(3, 1);
    replace(&mut cluster, 2, 3);
    let file = cluster.settings(FIRST).data.join("roster.json");
    eventually("it is saved", || fs::read_to_string(&file).ok().filter(|text| text.contains("\"3\":")));
    cluster.stop(FIRST);
    let start_elsewhere = |mut description: deputy_cluster::Cluster| {
        description.servers.iter_mut().for_each(|server| server.address = cluster.free_address());
        Server::start(&description, cluster.settings(FIRST)).map(drop)
    };
    let complaint = start_elsewhere(cluster.description.clone()).unwrap_err().to_string();
    assert!(complaint.contains("does not list server 3"), "{complaint}");
    start_elsewhere(cluster.option.load().unwrap()).unwrap();
    cluster.restart(FIRST);
}

#[test]
fn no_server_is_let_go_that_a_new_shard_is_waiting_for() {
    let mut cluster = TestCluster::start(4, 1);
    let spare = ServerId((0..4).find(|id| !placements(&cluster)[0].contains(id)).unwrap());
    cluster.stop(spare);
    let mut admin = cluster.admin().with_timeout(PATIENCE);
    let why = eventually("a leader that has logged the new shard answers", || {
        let add = LeaderCall::AddShards { first: ShardId(1), placements: vec![vec![spare]] };
        admin.call_leader::<()>(ShardId(0), add).ok()?;
        let statuses = admin.cluster_status();
        let (leader, _) = statuses.leader(ShardId(0)).filter(|_| statuses.shards().len() == 2)?;
        let mut roster = cluster.status(leader).roster;
        roster.generation += 1;
        roster.addresses.remove(&spare);
        let refusal = admin.call::<()>(leader, &Call::Adopt(roster)).expect_err("the founder was let go");
        Some(refusal.to_string()).filter(|why| why.contains("founding"))
    });
    assert!(why.contains(&format!("server {spare} is founding")), "{why}");
}
