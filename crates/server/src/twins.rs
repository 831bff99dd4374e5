//! Finding out whether a *twin* runs: another process with this server's id and store, such as the one whose backup this is.
//!
//! Each server keeps two beacons in the store, named for its *site*. One that finds those of another site deletes one, which even a
//! full store allows, and waits to see whether it is replaced. Until then it starts no shard from the disks alone.
//!
//! A twin that is cut off from the store gives no answer, and may serve until its store lease ends. So that is outwaited too, even after
//! a reboot, which nothing tells from the start of a clone.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

use deputy_admin::Twin;
use deputy_proto::ServerId;
use deputy_replica::{Mark, Role, outlasting};
use deputy_replica_host::Handle;
use deputy_shard::Shard;
use deputy_store::{Beacon, Site, Store, StoreError};
use tracing::{debug, error};

use crate::replicas::Replicas;

const BEACONS: usize = 2;
const INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(15);
/// A twin that has answered may be only restarting.
const PATIENCE_AFTER_AN_ANSWER: Duration = Duration::from_secs(3600);
/// A listing may go on showing a beacon that has been deleted.
const REMEMBERED_BEACONS: usize = 256;

pub(crate) struct Twins {
    store: Store,
    server: ServerId,
    /// With the other servers, whose twins may lead this one's.
    servers: Vec<ServerId>,
    site: Site,
    /// This process has the right to its id.
    is_established: AtomicBool,
    twin: Mutex<Option<Twin>>,
}

/// What has been seen of other sites' beacons.
#[derive(Default)]
struct Watch {
    seen: VecDeque<Beacon>,
    /// For how long a twin could have seen that it lacks one. The time beside a failed look does not count.
    silence: Duration,
    /// Up to when that has been counted, unless the last look has failed.
    asked_at: Option<Instant>,
    has_answered: bool,
}

impl Twins {
    pub(crate) fn new(store: Store, server: ServerId, peers: Vec<ServerId>, site: Site) -> Twins {
        let servers = [peers, vec![server]].concat();
        Twins { store, server, servers, site, is_established: false.into(), twin: Some(Twin::Unknown).into() }
    }

    pub(crate) fn is_established(&self) -> bool {
        self.is_established.load(Relaxed)
    }

    pub(crate) fn twin(&self) -> Option<Twin> {
        self.twin.lock().unwrap().filter(|twin| *twin == Twin::Runs || !self.is_established())
    }

    /// Looks for twins, and answers them, until `twins` is dropped.
    pub(crate) fn watch(twins: &Weak<Twins>, replicas: &Replicas) {
        let mut watch = Watch::default();
        while let Some(twins) = twins.upgrade() {
            // Then running servers have vouched for it.
            let has_joined = |it: &Handle<Shard>| matches!(it.status().role, Role::Follower | Role::Leader);
            twins.is_established.fetch_or(replicas.iter().any(has_joined), Relaxed);
            let lease = replicas.iter().filter_map(|it| it.status().mark).map(outlasting).max();
            let outcome = twins.look(&mut watch, lease.unwrap_or(Duration::MAX), Instant::now);
            let has_looked = outcome.inspect_err(|error| debug!(%error, "cannot look for a twin")).is_ok();
            let pause = if has_looked && twins.is_established() { INTERVAL } else { RETRY_INTERVAL };
            drop(twins);
            sleep(pause);
        }
    }

    /// How long it takes to outlast any twin's store lease. The `longest` that the cluster has ever had counts until all `beacons` show this one's.
    fn lease_to_outwait(&self, beacons: &[Beacon], longest: Duration) -> Duration {
        let store_lease = Duration::from_secs(self.site.lease_seconds.into());
        match beacons.iter().all(|it| it.site().lease_seconds == self.site.lease_seconds) {
            true => outlasting(Mark { store_lease, ..Mark::default() }),
            false => longest,
        }
    }

    fn look(
        &self,
        watch: &mut Watch,
        longest: Duration,
        now: impl Fn() -> Instant,
    ) -> Result<(), StoreError> {
        let (began, asked_at) = (now(), watch.asked_at.take());
        let beacons = self.store.beacons(&self.servers)?;
        // Whatever its lease was, a process that had this one's port is dead.
        let is_from_here =
            |it: &Beacon| Site { lease_seconds: self.site.lease_seconds, ..it.site() } == self.site;
        let (from_here, others): (Vec<_>, Vec<_>) =
            beacons.iter().copied().filter(|it| it.server() == self.server).partition(is_from_here);
        let (own, of_old_leases): (Vec<_>, Vec<_>) =
            from_here.into_iter().partition(|it| it.site() == self.site);
        let new = Vec::from_iter(others.iter().copied().filter(|it| !watch.seen.contains(it)));
        let asked_at = asked_at.filter(|_| new.is_empty());
        let silence = watch.silence + asked_at.map_or(Duration::ZERO, |at| began - at);
        watch.silence = if new.is_empty() { silence } else { Duration::ZERO };
        if !new.is_empty() && !watch.seen.is_empty() && !std::mem::replace(&mut watch.has_answered, true) {
            error!("another process runs as this server, with the same store; stop the one that is a copy");
        }
        watch.seen.extend(new);
        watch.seen.drain(..watch.seen.len().saturating_sub(REMEMBERED_BEACONS));

        let is_kept_out = watch.has_answered && !self.is_established();
        let patience = if is_kept_out { PATIENCE_AFTER_AN_ANSWER } else { PATIENCE };
        if watch.seen.is_empty() || watch.silence >= patience.max(self.lease_to_outwait(&beacons, longest)) {
            *self.twin.lock().unwrap() = None;
            self.is_established.store(true, Relaxed);
            self.store.delete_beacons(&others)?;
            *watch = Watch::default();
        } else {
            let twin = if watch.has_answered { Twin::Runs } else { Twin::MayRun };
            *self.twin.lock().unwrap() = Some(twin).filter(|_| watch.has_answered || !self.is_established());
            // The one that stays has this process ask again if it is restarted.
            self.store.delete_beacons(others.get(1..).unwrap_or_default())?;
            watch.asked_at = Some(asked_at.map_or_else(now, |_| began));
        }
        if self.is_established() {
            self.store.delete_beacons(own.get(BEACONS..).unwrap_or_default())?;
            (own.len()..BEACONS).try_for_each(|_| self.store.add_beacon(self.server, self.site))?;
            self.store.delete_beacons(&of_old_leases)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use deputy_cluster::Cluster;

    use super::*;

    /// What outlasts the lease of a [`boot`], and a longer one that the cluster has had.
    const LEASE: Duration = Duration::from_secs(44);
    const LONGEST: Duration = Duration::from_secs(330);

    fn store() -> (tempfile::TempDir, Store) {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(&Cluster::new(dir.path().to_owned(), Vec::new())).unwrap();
        store.create().unwrap();
        (dir, store)
    }

    fn boot(boot: u16) -> Site {
        Site { boot, lease_seconds: 40, machine: 0 }
    }

    struct Process(Twins, Watch, Instant);

    impl Process {
        fn at(site: Site, store: &Store) -> Process {
            let twins = Twins::new(store.clone(), ServerId(0), vec![ServerId(1)], site);
            Process(twins, Watch::default(), Instant::now())
        }

        fn look_after(&mut self, time: Duration) -> (bool, Option<Twin>) {
            self.2 += time;
            self.0.look(&mut self.1, LONGEST, || self.2).unwrap();
            (self.0.is_established(), self.0.twin())
        }
    }

    #[test]
    fn a_server_at_another_site_goes_on_only_once_the_first_has_stopped_answering() {
        let (_dir, store) = store();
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
        let (_dir, store) = store();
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
        let (_dir, store) = store();
        store.add_beacon(ServerId(0), Site { lease_seconds: u16::MAX, ..boot(1) }).unwrap();
        assert_eq!(Process::at(boot(1), &store).look_after(Duration::ZERO), (true, None));
        assert_eq!(
            Vec::from_iter(store.beacons(&[ServerId(0)]).unwrap().iter().map(|it| it.site())),
            [boot(1); 2]
        );
    }

    #[test]
    fn no_two_beacons_of_a_process_have_one_name() {
        let (_dir, store) = store();
        (0..500).for_each(|_| store.add_beacon(ServerId(0), boot(1)).unwrap());
        assert_eq!(store.beacons(&[ServerId(0)]).unwrap().len(), 500);
    }

    #[test]
    fn a_failed_look_stops_the_wait_for_a_twin_but_does_not_start_it_again() {
        let (dir, store) = store();
        store.add_beacon(ServerId(0), boot(1)).unwrap();
        let mut rebooted = Process::at(boot(2), &store);
        rebooted.look_after(Duration::ZERO);
        rebooted.look_after(LEASE / 2);
        let [place, away] = ["store", "away"].map(|name| dir.path().join(name));
        fs::rename(&place, &away).unwrap();
        rebooted.0.look(&mut rebooted.1, LONGEST, || rebooted.2).unwrap_err();
        fs::rename(away, place).unwrap();
        assert_eq!(rebooted.look_after(LEASE), (false, Some(Twin::MayRun)));
        assert_eq!(rebooted.look_after(LEASE / 2), (true, None));
    }
}
