use deputy_history::Twin;
use deputy_history::twins::{INTERVAL, PATIENCE};
use deputy_proto::Site;
use deputy_store::Beacon;

use super::*;

/// What outlasts a look and the lease of a [`boot`], and the same for a longer lease that the cluster has had.
const LEASE: Duration = Duration::from_secs(49);
const LONGEST: Duration = Duration::from_secs(335);

fn boot(boot: u16) -> Site {
    Site { boot, lease_seconds: 40, machine: 0 }
}

/// Each has a clock of its own.
struct Process(Twins, Watch<Beacon>, Instant, Host);

impl Process {
    fn at(site: Site, store: &Store) -> Process {
        let twins = Twins::new(ServerId(0), vec![ServerId(1)], site);
        Process(twins, Watch::default(), Instant::default(), host(store, Path::new("/nonexistent")))
    }

    fn look_after(&mut self, time: Duration) -> (bool, Option<Twin>) {
        self.2 += time;
        NOW.set(self.2);
        let mark = Some(Mark { store_lease: Duration::from_secs(300), ..Mark::default() });
        block_on(self.0.look(&self.3, &[Status { mark, ..recovering() }], &mut self.1));
        (self.0.is_established(), self.0.twin())
    }
}

#[test]
fn a_server_at_another_site_goes_on_only_once_the_first_has_stopped_answering() {
    let (_dir, store, _) = store();
    let start = |nth| Process::at(boot(nth), &store);
    assert_eq!(start(1).0.twin(), Some(Twin::Unknown));
    assert_eq!(start(1).look_after(Duration::ZERO), (true, None));
    let (mut live, mut copy) = (start(1), start(2));
    assert_eq!(live.look_after(Duration::ZERO), (true, None), "a restart in place waits for nothing");

    assert_eq!(copy.look_after(Duration::ZERO), (false, Some(Twin::MayRun)));
    assert_eq!(live.look_after(INTERVAL), (true, None));
    assert_eq!(copy.look_after(PATIENCE), (false, Some(Twin::Runs)));
    assert_eq!(copy.look_after(10 * PATIENCE), (false, Some(Twin::Runs)));

    let mut successor = start(2);
    assert_eq!(successor.look_after(Duration::ZERO), (false, Some(Twin::MayRun)));
    assert_eq!(successor.look_after(LEASE), (true, None));
    assert_eq!(
        Vec::from_iter(store.beacons(&[ServerId(0)]).unwrap().iter().map(|it| it.site())),
        [boot(2); 2]
    );
}

/// The original can't reach the store, and so gives no answer.
fn assert_outwaits(wait: Duration, site: Site, beacons: &[(u32, Site)]) {
    let (_dir, store, _) = store();
    beacons.iter().for_each(|&(server, site)| store.add_beacon(ServerId(server), site).unwrap());
    let (mut clone, last_second) = (Process::at(site, &store), Duration::from_secs(1));
    assert_eq!(clone.look_after(Duration::ZERO), (false, Some(Twin::MayRun)));
    assert_eq!(clone.look_after(wait - last_second), (false, Some(Twin::MayRun)));
    assert_eq!(clone.look_after(last_second), (true, None));
}

#[test]
fn a_clone_that_looks_like_a_reboot_outwaits_the_store_lease_of_its_original() {
    assert_outwaits(LEASE, boot(2), &[(0, boot(1))]);
}

#[test]
fn so_does_a_server_on_another_machine_or_address() {
    assert_outwaits(LEASE, Site { machine: 1, ..boot(1) }, &[(0, boot(1))]);
}

#[test]
fn a_longer_lease_is_outwaited_until_every_server_that_is_left_has_run_with_the_shorter() {
    let old = Site { lease_seconds: 300, ..boot(1) };
    assert_outwaits(LONGEST, boot(2), &[(0, old), (1, boot(1))]);
    assert_outwaits(LONGEST, boot(2), &[(0, boot(1)), (1, old)]);
    assert_outwaits(LEASE, boot(2), &[(0, boot(1)), (1, boot(1)), (2, old)]);
}

#[test]
fn a_server_that_restarts_in_place_with_another_lease_waits_for_nothing_and_renames_its_beacons() {
    let (_dir, store, _) = store();
    store.add_beacon(ServerId(0), Site { lease_seconds: u16::MAX, ..boot(1) }).unwrap();
    assert_eq!(Process::at(boot(1), &store).look_after(Duration::ZERO), (true, None));
    assert_eq!(
        Vec::from_iter(store.beacons(&[ServerId(0)]).unwrap().iter().map(|it| it.site())),
        [boot(1); 2]
    );
}

#[test]
fn no_two_beacons_of_a_process_have_one_name() {
    let (_dir, store, _) = store();
    (0..500).for_each(|_| store.add_beacon(ServerId(0), boot(1)).unwrap());
    assert_eq!(store.beacons(&[ServerId(0)]).unwrap().len(), 500);
}

#[test]
fn a_failed_look_stops_the_wait_for_a_twin_but_does_not_start_it_again() {
    let (dir, store, _) = store();
    store.add_beacon(ServerId(0), boot(1)).unwrap();
    let mut rebooted = Process::at(boot(2), &store);
    rebooted.look_after(Duration::ZERO);
    rebooted.look_after(LEASE / 2);
    let [place, away] = ["store", "away"].map(|name| dir.path().join(name));
    fs::rename(&place, &away).unwrap();
    store.beacons(&[]).unwrap_err();
    rebooted.look_after(Duration::ZERO);
    fs::rename(away, place).unwrap();
    assert_eq!(rebooted.look_after(LEASE), (false, Some(Twin::MayRun)));
    assert_eq!(rebooted.look_after(LEASE / 2), (true, None));
}

/// The original has rebooted since, and has deleted the beacons of its last boot. The store has taken no new one.
#[test]
#[should_panic(expected = "known issue: a clone asks nobody")]
fn a_clone_outwaits_an_original_that_has_no_beacon_in_a_full_store() {
    let (_dir, store, _) = store();
    assert_eq!(Process::at(boot(1), &store).look_after(Duration::ZERO), (true, None));
    let first_look = || Process::at(boot(2), &store).look_after(Duration::ZERO);
    assert_eq!(first_look(), (false, Some(Twin::MayRun)));
    store.delete_beacons(&store.beacons(&[ServerId(0)]).unwrap()).unwrap();
    assert_eq!(first_look(), (false, Some(Twin::MayRun)), "known issue: a clone asks nobody");
}
