//! The job with its contents in a real S3 service.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use deputy_check::Disk;
use deputy_garage::{ACCESS_KEY_ID, BUCKET, Garage, REGION, SECRET_ACCESS_KEY};
use deputy_local::Node;
use deputy_net::{StoreNews, ToClient, ToServer};
use deputy_proto::{Request, ServerId, ShardId};
use deputy_store::Store;

use crate::harness::{DEPUTY, NO_TIMEOUTS, TestCluster, bash, eventually, fail, succeed, syncfs};
use crate::jobs::{Job, job_arguments};
use crate::syncfs::is_running;
use crate::tree::Tree;

pub(crate) fn cluster_on(garage: &Garage, options: &str) -> TestCluster {
    cluster_at(&garage.endpoint(), options)
}

fn cluster_at(endpoint: &str, options: &str) -> TestCluster {
    let cluster = TestCluster::empty();
    let mut up = cluster.up_command();
    up.args(options.split(' ')).args(["--small-write-bytes", "0"]);
    up.args(["--store", &format!("s3://{BUCKET}"), "--s3-region", REGION, "--s3-endpoint", endpoint]);
    succeed(up.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)]));
    cluster
}

#[test]
fn another_users_job_inherits_any_keys_but_those_of_its_mount() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 1 --shards 1");
    let seen = |id: &str, secret: &str| {
        let mut job = Command::new(DEPUTY);
        job.arg("run").arg(cluster.mount(0)).args(["--user", "4321", "--", "sh", "-c"]);
        job.arg("echo $AWS_ACCESS_KEY_ID,$AWS_SECRET_ACCESS_KEY,$URL,$AWS_REGION");
        job.envs([("AWS_ACCESS_KEY_ID", id), ("AWS_SECRET_ACCESS_KEY", secret), ("AWS_REGION", "near")]);
        succeed(job.env("URL", format!("{secret}@host")))
    };
    let check = || {
        assert_eq!(seen(ACCESS_KEY_ID, SECRET_ACCESS_KEY), ",,,near\n");
        assert_eq!(seen("own", "secret"), "own,secret,secret@host,near\n");
    };
    check();
    // The mount then has them from its environment alone.
    succeed(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
    fs::remove_file(cluster.description().store_keys_file()).unwrap();
    let keys = [("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)];
    succeed(cluster.up_command().envs(keys));
    check();
}

#[test]
fn a_mount_goes_by_the_clusters_files_and_needs_no_certificates_for_plain_http() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 1 --shards 1");
    succeed(Command::new(DEPUTY).arg("down").arg(cluster.layout.root()));
    let other = TcpListener::bind("127.0.0.1:0").unwrap();
    other.set_nonblocking(true).unwrap();
    let mut up = cluster.up_command();
    up.env("AWS_ENDPOINT_URL_S3", format!("http://{}", other.local_addr().unwrap()));
    succeed(up.env("SSL_CERT_FILE", "/dev/null").env_remove("SSL_CERT_DIR"));
    fs::write(cluster.mount(0).join("file"), "bytes").unwrap();
    syncfs(&cluster.mount(0)).unwrap();
    assert!(other.accept().is_err(), "a node has gone to the other service");
}

#[test]
fn temporary_keys_are_saved_with_their_token() {
    let (garage, dir) = (Garage::start(), tempfile::tempdir().unwrap());
    let mut init = Command::new(DEPUTY);
    init.arg("init").arg(dir.path()).args(["--server", "127.0.0.1:7400", "--s3-region", REGION]);
    init.args(["--store", &format!("s3://{BUCKET}"), "--s3-endpoint", &garage.endpoint()]);
    init.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)]);
    succeed(init.env("AWS_SESSION_TOKEN", "brief"));
    let saved = fs::read_to_string(dir.path().join("credentials/store.toml")).unwrap();
    assert!(saved.contains("session_token = \"brief\""));
}

#[test]
fn a_jobs_proxy_is_not_its_mounts() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 1 --shards 1");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let (url, mut command) = (format!("http://{}", proxy.local_addr().unwrap()), Command::new(DEPUTY));
    command.env("http_proxy", &url).env_remove("no_proxy").env_remove("NO_PROXY");
    let mut job = Job::start(job_arguments(&mut command, &cluster.mount(0), "echo $http_proxy >out"));
    eventually("the job has ended", || {
        assert!(proxy.accept().is_err(), "the mount uses the job's proxy");
        !is_running(job.supervisor())
    });
    assert_eq!(job.end().0, Some(0));
    assert_eq!(fs::read_to_string(cluster.mount(0).join("out")).unwrap().trim(), url);
}

#[test]
fn up_waits_for_a_service_that_takes_long_to_answer() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 0 --shards 1");
    cluster.kill(&cluster.servers());
    garage.pause();
    thread::scope(|scope| {
        let up = scope.spawn(|| cluster.revive());
        // Longer than it waits for what only an operator can mend.
        thread::sleep(std::time::Duration::from_secs(12));
        let has_waited = !up.is_finished();
        garage.resume();
        assert!(has_waited);
    });
}

#[test]
fn contents_outlive_the_cluster_and_the_store_and_a_stalled_store_evicts_nobody() {
    let mut garage = Garage::of_nodes(3, 3);
    let cluster = cluster_on(&garage, "--mounts 2 --shards 2 --recall-timeout 3s --reconnect-window 3s");
    let tree = Tree::new("tree", 2000);
    tree.unpack_in(&cluster.mount(0));
    syncfs(&cluster.mount(0)).unwrap();

    garage.pause();
    fs::write(cluster.mount(0).join("late"), "late").unwrap();
    thread::scope(|scope| {
        let sync = scope.spawn(|| syncfs(&cluster.mount(0)));
        let status = fail(&mut cluster.command("status --timeout 5s"));
        assert!(status.contains("the object store has not answered"), "{status}");
        assert!(!sync.is_finished(), "a sync returned while the store was stalled");
        garage.resume();
        sync.join().unwrap().unwrap();
    });

    cluster.kill(&[cluster.servers(), vec![Node::Mount(0), Node::Mount(1)]].concat());
    garage.kill();
    garage.restart();
    cluster.revive();
    tree.check_in(&cluster.mount(1));
    assert_eq!(fs::read_to_string(cluster.mount(1).join("late")).unwrap(), "late");
    assert!(!cluster.layout.root().join("store").exists());
    succeed(&mut cluster.command("fsck"));
}

/// `prepare` is given the directory for its metadata, while that is empty.
fn garage_keeps_synced_packs_at_power_cuts(prepare: impl Fn(&Path)) -> bool {
    // The kernel may write any one round's commit back just before the cut.
    (0..5).all(|_| {
        let dir = tempfile::tempdir().unwrap();
        let metadata = dir.path().join("disk");
        let disk = Disk::new(&metadata, 8192).unwrap();
        prepare(&metadata);
        let mut garage = Garage::with_plain_metadata_in(&metadata);
        let cluster = cluster_on(&garage, "--mounts 1 --shards 1");
        let has_packs = || Store::open(&cluster.description()).unwrap().has_packs().unwrap();
        assert!(!has_packs());
        syncfs(&metadata).unwrap();
        fs::write(cluster.mount(0).join("file"), "bytes").unwrap();
        syncfs(&cluster.mount(0)).unwrap();
        assert!(has_packs());

        disk.cut_power().unwrap();
        garage.kill();
        disk.restore_power().unwrap();
        garage.restart();
        has_packs()
    })
}

#[test]
fn a_garage_with_the_guides_settings_keeps_a_synced_pack_at_a_power_cut() {
    assert!(garage_keeps_synced_packs_at_power_cuts(deputy_garage::sync_every_write));
}

#[test]
#[should_panic(expected = "limit: Garage has lost a confirmed pack")]
fn a_synced_pack_outlasts_a_power_cut_of_a_garage_without_chattr() {
    assert!(garage_keeps_synced_packs_at_power_cuts(|_| {}), "limit: Garage has lost a confirmed pack");
}

#[test]
fn status_names_a_mount_that_the_store_refuses_until_its_keys_work_again() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 1 --shards 1");
    let (file, keys) = (cluster.mount(0).join("file"), cluster.layout.root().join("credentials/store.toml"));
    let valid = fs::read_to_string(&keys).unwrap();
    let status = || cluster.command("status --no-store").output().unwrap();
    fs::write(&keys, valid.replace(SECRET_ACCESS_KEY, "revoked")).unwrap();
    // Keys are read again once they are a second old.
    thread::sleep(std::time::Duration::from_secs(1));
    fs::write(file, Vec::from_iter((0..100_000).map(|_| fastrand::u8(..)))).unwrap();
    let mount = cluster.mount(0);
    let sync = thread::spawn(move || syncfs(&mount));
    eventually("status gives the mount's reason", || {
        let said = String::from_utf8(status().stdout).unwrap();
        said.lines().any(|it| it.contains("is waiting for the object store") && it.contains("403"))
    });
    fs::write(&keys, valid).unwrap();
    sync.join().unwrap().unwrap();
    eventually("status is healthy", || status().status.success());
}

#[test]
fn a_mount_that_the_store_alone_refuses_saves_through_a_server_when_another_needs_its_work() {
    saves_through_a_server(|store| store.incoming().for_each(drop));
}

#[test]
fn a_mount_whose_requests_to_the_store_hang_saves_through_a_server_when_another_needs_its_work() {
    saves_through_a_server(|store| drop(Vec::from_iter(store.incoming().map_while(Result::ok))));
}

/// The long timeout lets a starved machine do the relaying in time. Without that it only puts the eviction off.
fn saves_through_a_server(its_store: fn(TcpListener)) {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 1 --shards 1 --recall-timeout 60s");
    let (refuser, mut description) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.description());
    let deputy_cluster::Store::S3 { endpoint, .. } = &mut description.store else { unreachable!() };
    *endpoint = Some(format!("http://{}", refuser.local_addr().unwrap()));
    thread::spawn(move || its_store(refuser));
    let own = cluster.layout.root().join("refused.toml");
    description.save(&own).unwrap();
    fs::create_dir(cluster.mount(1)).unwrap();
    let mut mount = Command::new(DEPUTY);
    mount.arg("mount").arg(cluster.mount(1)).arg("--cluster").arg(own);
    cluster.start(Node::Mount(1), mount);
    eventually("it has mounted", || cluster.log(Node::Mount(1)).contains(" mounted "));

    let bytes = Vec::from_iter((0..20_000_001).map(|_| fastrand::u8(..)));
    let ([theirs, ours], written) = ([0, 1].map(|k| cluster.mount(k).join("file")), bytes.clone());
    // It may have to wait for its uploads, and those wait until the other mount looks.
    let writer = thread::spawn(move || fs::write(ours, written));
    while !writer.is_finished() {
        thread::sleep(std::time::Duration::from_millis(200));
        _ = fs::metadata(&theirs);
    }
    writer.join().unwrap().unwrap();
    assert!(fs::read(theirs).unwrap() == bytes);
    syncfs(&cluster.mount(1)).unwrap();
    succeed(&mut cluster.command("fsck"));
}

/// It takes nothing beyond that from the `stream`.
fn read_line(stream: &TcpStream) -> String {
    let mut line = String::new();
    _ = BufReader::with_capacity(1, stream).read_line(&mut line);
    line
}

/// Passes all on to `service`, but for the requests that it `misses`. Each gets a connection of its own, so that all are seen.
fn gateway(service: String, mut misses: impl FnMut(&str) -> bool + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let line = read_line(&near);
            if misses(&line) {
                while read_line(&near).len() > 2 {}
                _ = near
                    .write_all(b"HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
            } else if let Ok(mut far) = TcpStream::connect(service.trim_start_matches("http://")) {
                _ = far.write_all(format!("{line}connection: close\r\n").as_bytes());
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    thread::spawn(move || {
                        (io::copy(&mut from, &mut to).ok(), to.shutdown(Shutdown::Both).ok())
                    });
                }
            }
        }
    });
    format!("http://{address}")
}

#[test]
fn a_server_that_has_met_another_bucket_warns_a_client_ahead_of_its_first_reply() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 0 --shards 1 --servers 1 --replicas 1");
    let is_warned = || {
        let mut link = crate::servers::connect(&cluster.description(), ServerId(0));
        link.send(&ToServer { shard: ShardId(0), request: Request::Ping }).unwrap();
        let all = std::iter::repeat_with(|| link.receive(1024, Duration::from_secs(60)).unwrap());
        all.take_while(|it| !matches!(it, ToClient::Reply(..)))
            .any(|it| it == ToClient::Store(StoreNews::Doubted))
    };
    assert!(!is_warned());
    cluster.kill(&[Node::Server(0)]);
    // `status` looks for the marker too, and so must not go through the gateway.
    let mut has_missed = false;
    let gateway = gateway(garage.endpoint(), move |line| {
        line.contains("/deputy-store") && !std::mem::replace(&mut has_missed, true)
    });
    let text =
        fs::read_to_string(cluster.layout.cluster_file()).unwrap().replace(&garage.endpoint(), &gateway);
    fs::write(cluster.layout.root().join("gated.toml"), text).unwrap();
    cluster.start(Node::Server(0), crate::backups::server(&cluster, 0, "gated.toml", "server-"));
    eventually("it serves", || cluster.status()["shards"][0]["leader"] == 0);
    assert!(is_warned());
}

/// A later sync would confirm it, and it would be gone once the real bucket was back.
#[test]
fn a_write_that_no_sync_awaits_is_not_saved_in_a_bucket_that_has_just_lost_its_marker_and_marks() {
    let garage = Garage::start();
    let is_replaced = Arc::new(AtomicBool::new(false));
    let lacks_those = is_replaced.clone();
    let gateway = gateway(garage.endpoint(), move |line| {
        let is_read = line.starts_with("GET") || line.starts_with("HEAD");
        is_read && lacks_those.load(SeqCst) && (line.contains("/deputy-store") || line.contains("/marks/"))
    });
    let cluster = cluster_at(&gateway, "--mounts 2");
    fs::write(cluster.mount(0).join("before"), "bytes").unwrap();
    syncfs(&cluster.mount(0)).unwrap();
    is_replaced.store(true, SeqCst);
    fs::write(cluster.mount(0).join("after"), "other bytes").unwrap();
    let path = cluster.mount(1).join("after");
    let reader = thread::spawn(|| fs::read_to_string(path).unwrap());
    thread::sleep(Duration::from_secs(2));
    let was_saved = reader.is_finished();
    is_replaced.store(false, SeqCst);
    assert_eq!((was_saved, reader.join().unwrap()), (false, "other bytes".into()));
}

/// Each cold start gives the era a name by chance, and that goes into the names of packs.
#[test]
fn a_running_mount_shares_and_adds_contents_before_and_after_each_of_two_cold_starts() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, &format!("--mounts 2 --shards 3 {NO_TIMEOUTS}"));
    let (scratch, mut copy) = (cluster.scratch(), 0);
    let metric = |name| cluster.metric(Node::Mount(0), &format!("deputy_mount_{name}_bytes_total"));
    for era in 0..3 {
        if era > 0 {
            cluster.kill(&cluster.servers());
            cluster.revive();
        }
        bash(
            &scratch,
            &format!(
                "mkdir -p tree/{era}; for n in {{1..30}}; do head -c ${{n}}7${{n}} /dev/urandom >tree/{era}/$n; done"
            ),
        );
        eventually("a copy only points into shared packs", || {
            let before = ["uploaded", "found"].map(metric);
            copy += 1;
            bash(&cluster.mount(0), &format!("cp -r {}/tree {copy}; sync -f .", scratch.display()));
            metric("uploaded") == before[0] && metric("found") > before[1]
        });
        bash(&scratch, &format!("diff -r tree {}/{copy}", cluster.mount(1).display()));
    }
    assert_eq!(cluster.metric(Node::Mount(0), "deputy_mount_lost_records"), 0.0);
    succeed(&mut cluster.command("fsck"));

    let puts = garage.requests().into_iter().filter(|(method, _)| method == "PUT");
    let names = Vec::from_iter(puts.filter_map(|(_, key)| Some(key.split_once("/shared/")?.1.to_owned())));
    let packs = Vec::from_iter(names.iter().filter(|it| !it.starts_with("0-")));
    assert!(packs.len() >= 3, "{packs:?}");
    assert!(packs.iter().all(|name| name.ends_with('s')), "not all are signed: {packs:?}");
}

#[test]
fn status_no_longer_names_a_mount_that_the_store_refuses_once_it_is_revoked() {
    let garage = Garage::start();
    let cluster = cluster_on(&garage, "--mounts 1 --shards 1");
    let (file, keys) = (cluster.mount(0).join("file"), cluster.description().store_keys_file());
    fs::write(&file, "").unwrap();
    syncfs(&cluster.mount(0)).unwrap();
    let who = succeed(&mut cluster.command("who /file"));
    let after = who.split_once("certificate ").unwrap().1;
    let certificate = after.split(|it: char| !it.is_alphanumeric() && it != '-').next().unwrap();
    fs::write(&keys, fs::read_to_string(&keys).unwrap().replace(SECRET_ACCESS_KEY, "revoked")).unwrap();
    // Keys are read again once they are a second old.
    thread::sleep(Duration::from_secs(1));
    fs::write(&file, "bytes").unwrap();
    let status = || String::from_utf8(cluster.command("status --no-store").output().unwrap().stdout).unwrap();
    eventually("status names it", || status().contains("is waiting for the object store"));

    succeed(cluster.command("revoke --force").arg(certificate));
    eventually("its report has lapsed", || !status().contains("is waiting for the object store"));
    for _ in 0..30 {
        thread::sleep(Duration::from_millis(200));
        assert!(!status().contains("is waiting for the object store"));
    }
}
