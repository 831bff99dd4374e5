//! Which later marks stand for a stamp whose own object has gone.

use std::process::Command;

use deputy_cluster::Cluster;
use deputy_net::Role;
use deputy_proto::{ServerId, Stamp};
use deputy_store::{MarksWriter, Store};

use crate::site::{SERVER, Site};

/// One process of a server writes so many marks.
fn run(store: &Store, writes: usize) -> Vec<Stamp> {
    let mut writer = MarksWriter::new(store.clone(), ServerId(0));
    writer.on_read(&store.marks(ServerId(0)).unwrap());
    Vec::from_iter((0..writes).map(|_| writer.write("marks".into()).unwrap()))
}

#[test]
fn a_store_that_a_restore_has_given_up_lacks_the_new_stamps_though_it_has_counted_further() {
    let (site, elsewhere) = (Site::directory(), tempfile::tempdir().unwrap());
    let restored = Cluster { base: elsewhere.path().into(), ..site.cluster.clone() };
    let [old, new] = [&site.cluster, &restored].map(|cluster| site.open(cluster, SERVER));
    let common = [1, 5].map(|writes| run(&old, writes)).concat();
    assert!(Command::new("cp").arg("-a").arg(site.root()).arg(elsewhere.path()).status().unwrap().success());
    let [lost, current] = [&old, &new].map(|store| [1, 6, 3].map(|writes| run(store, writes)).concat());

    for (cluster, own, others) in [(&site.cluster, &lost, &current), (&restored, &current, &lost)] {
        let has = |stamps: &[Stamp]| site.open(cluster, Role::Client).has_stamps(stamps).unwrap();
        assert_eq!([has(&common), has(own), has(others)], [vec![true; 6], vec![true; 10], vec![false; 10]]);
    }
}

#[test]
fn a_process_that_thaws_beside_its_successor_goes_on_finding_its_stamp() {
    let site = Site::directory();
    let store = site.store();
    let [mut frozen, mut successor] = [(); 2].map(|()| MarksWriter::new(store.clone(), ServerId(0)));
    let read_and_write = |writer: &mut MarksWriter| {
        writer.on_read(&store.marks(ServerId(0)).unwrap());
        [(); 3].map(|()| writer.write("marks".into()).unwrap())[2]
    };
    read_and_write(&mut frozen);
    read_and_write(&mut successor);
    let stamps = [frozen.write("unaware".into()).unwrap(), read_and_write(&mut successor)];
    assert_eq!(store.has_stamps(&stamps), Ok(vec![true; 2]));
    assert_eq!(store.has_stamps(&[read_and_write(&mut frozen), stamps[1]]), Ok(vec![true; 2]));
}

#[test]
fn a_store_of_format_7_that_a_restore_has_given_up_lacks_the_new_stamps_before_and_after_its_upgrade() {
    let (site, elsewhere) = (Site::directory(), tempfile::tempdir().unwrap());
    let restored = Cluster { base: elsewhere.path().into(), ..site.cluster.clone() };
    let unsigning = Store::open(&site.cluster).unwrap();
    run(&unsigning, 2);
    assert!(Command::new("cp").arg("-a").arg(site.root()).arg(elsewhere.path()).status().unwrap().success());
    run(&unsigning, 9);
    let (old, current) = (site.store(), run(&site.open(&restored, SERVER), 3));
    assert_eq!(old.has_stamps(&current), Ok(vec![false; 3]));
    let upgraded = [3, 3].map(|writes| run(&old, writes)).concat();
    assert_eq!(
        [old.has_stamps(&current), old.has_stamps(&upgraded)],
        [Ok(vec![false; 3]), Ok(vec![true; 6])]
    );
}

/// The second process is killed after one write, of which a peer has heard, but not its own disk.
#[test]
fn a_stamp_that_its_servers_disk_has_missed_stays_in_the_store() {
    let site = Site::directory();
    let store = site.store();
    let on_disk = run(&store, 3)[2];
    store.expect_stamp(Some(on_disk));
    let (lent, later) = (run(&store, 1)[0], run(&store, 3)[2]);
    assert_eq!(store.has_stamps(&[on_disk, lent, later]), Ok(vec![true; 3]));
}
