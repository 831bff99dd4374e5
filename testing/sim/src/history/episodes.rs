//! What operators and their storage do to a [`Farm`]. Each episode begins and ends with a shard that serves.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use deputy_history::stamps::{OnDisk, UNSYNCED_FOR};

use super::farm::{Disk, Farm, Load, SETTLING_TIME};
use super::host::Access;
use super::store::Store;
use crate::oracle::broken;
use crate::time::{millis, secs};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Episode {
    /// Servers crash, reboot and lose the store for a while. No operator is needed.
    Restarts,
    /// Every disk is restored, and the store is not.
    OldDisks,
    /// The disks are twice restored from one backup, while the store takes no marks.
    FullStore,
    /// The store is restored, and the disks are not.
    OldStore,
    /// A power cut takes back the store's last seconds, while the servers run on.
    StoreLosesPower,
    /// One server is started on a copy of the store.
    StrayServer,
    /// The store and all disks are restored, but for one.
    MissedDisk,
    /// Clones of all servers are started beside them.
    Clones,
    /// The same, while the originals can read the store, and their writes to it hang.
    ClonesOfHungServers,
    /// As `Clones`, but the only clone whose original can answer is started last, and much later.
    LateClone,
    /// The same, and it can't ask, since it lacks the store.
    LateCloneWithoutStore,
}

impl Episode {
    /// But for those that stage one case each.
    pub const ALL: [Episode; 8] = {
        use Episode::*;
        [Restarts, OldDisks, FullStore, OldStore, StoreLosesPower, StrayServer, MissedDisk, Clones]
    };
}

/// Runs these on one farm, with all else drawn from `seed`. Panics if a promise is broken.
pub fn run_episodes(seed: u64, episodes: &[Episode]) {
    let needs_peers = episodes.iter().any(|it| {
        matches!(
            it,
            Episode::StrayServer | Episode::MissedDisk | Episode::LateClone | Episode::LateCloneWithoutStore
        )
    });
    let mut farm = Farm::new(seed, [3, 3, 5, 1][seed as usize % if needs_peers { 3 } else { 4 }]);
    for episode in episodes {
        farm.load = Load::Files;
        farm.settle();
        match episode {
            Episode::Restarts => farm.restarts(),
            Episode::OldDisks => farm.old_disks(),
            Episode::FullStore => farm.full_store(),
            Episode::OldStore => farm.old_store(),
            Episode::StoreLosesPower => farm.store_loses_power(),
            Episode::StrayServer => farm.stray_server(),
            Episode::MissedDisk => farm.missed_disk(),
            Episode::Clones => farm.clones(),
            Episode::ClonesOfHungServers => farm.clones_of_hung_servers(),
            Episode::LateClone => farm.late_clone(Access::Open),
            Episode::LateCloneWithoutStore => farm.late_clone(Access::None),
        }
    }
    farm.settle();
}

struct Backup {
    disks: Vec<Disk>,
    store: Store,
    /// It has so many confirmed entries.
    entries: usize,
}

impl Farm {
    fn any_server(&mut self) -> usize {
        self.rng.usize(self.all())
    }

    fn run_up_to(&mut self, most: Duration) {
        let span = millis(self.rng.u64(..=most.as_millis() as u64));
        self.run_for(span);
    }

    fn crash_all(&mut self) {
        self.all().for_each(|server| self.crash(server));
    }

    /// In any order, and not at once.
    fn start_all(&mut self) {
        let mut servers = Vec::from_iter(self.all());
        self.rng.shuffle(&mut servers);
        for server in servers {
            self.start(server);
            self.run_up_to(millis(300));
        }
    }

    fn restart_all(&mut self) {
        if self.rng.bool() {
            self.stop_all()
        } else {
            self.crash_all()
        }
        self.start_all();
        self.await_service();
    }

    /// Of the running servers at one moment, or of stopped ones.
    fn back_up(&mut self) -> Backup {
        let is_live = self.rng.bool();
        if !is_live {
            self.stop_all();
        }
        let backup = self.snapshot();
        if !is_live {
            self.start_all();
        }
        backup
    }

    fn snapshot(&self) -> Backup {
        let disks = self.all().map(|server| self.disk(server)).collect();
        Backup { disks, store: self.store.borrow().clone(), entries: self.oracle.confirmed() }
    }

    fn put_disks(&mut self, backup: &Backup) {
        self.all().for_each(|server| self.put_disk(server, backup.disks[server].clone()));
    }

    /// Returns the store that `copy` replaces.
    fn put_store(&mut self, copy: Store, flaw: Option<&'static str>) -> Store {
        let flaw = flaw.or(self.oracle.misses_contents(&copy).then_some("lacks saved contents"));
        self.store.replace(Store { flaw, ..copy })
    }

    fn restarts(&mut self) {
        for _ in 0..self.rng.u8(1..8) {
            let server = self.any_server();
            match self.rng.u8(..6) {
                0 => self.crash_all(),
                1 => self.crash(server),
                2 => {
                    self.crash(server);
                    self.machines[server].site.boot += 1;
                }
                3 => self.set_access(server, Access::None),
                4 => self.set_access(server, Access::ReadOnly),
                _ => self.start_all(),
            }
            self.run_up_to(secs(4));
        }
        self.all().for_each(|server| self.set_access(server, Access::Open));
        self.start_all();
    }

    fn old_disks(&mut self) {
        let backup = self.back_up();
        match self.rng.u8(..3) {
            0 => self.run_up_to(secs(1)),
            1 => {
                self.await_service();
                self.stop_all();
                self.oracle.settle(self.oracle.confirmed());
            }
            _ => (0..2).for_each(|_| self.settle()),
        }
        self.put_disks(&backup);
        let is_readable = self.rng.u8(..3) > 0;
        self.store.borrow_mut().marks.values_mut().for_each(|it| it.is_readable = is_readable);
        self.start_all();
        self.run_for(secs(12));
        self.store.borrow_mut().marks.values_mut().for_each(|it| it.is_readable = true);
        self.oracle.give_up_after(backup.entries);
        self.override_as_needed();
    }

    fn full_store(&mut self) {
        self.stop_all();
        let backup = self.snapshot();
        self.store.borrow_mut().is_full = true;
        for _ in 0..2 {
            self.put_disks(&backup);
            self.start_all();
            self.await_service();
            self.run_up_to(secs(3));
        }
        self.store.borrow_mut().is_full = false;
    }

    fn old_store(&mut self) {
        self.load = if self.rng.bool() { Load::Files } else { Load::Names };
        self.settle();
        let copy = self.store.borrow().clone();
        // A server that has had no reason to look at the store for this long does so.
        self.run_for(UNSYNCED_FOR + secs(3));
        self.settle();
        self.await_lull();
        if self.rng.bool() {
            self.crash_all();
        }
        let right = self.put_store(copy, Some("is an old copy"));
        self.start_all();
        self.run_for(secs(15));
        self.mend_store(right);
    }

    fn mend_store(&mut self, right: Store) {
        self.await_that("every server objected to the store", |farm| {
            farm.all().all(|server| farm.keeper(server).stamps().has_gone_back())
        });
        if self.rng.bool() {
            self.await_lull();
            self.put_store(right, None);
        } else {
            self.oracle.waive_contents(&right, &self.store.borrow());
            self.accept_store();
        }
    }

    fn store_loses_power(&mut self) {
        let loses_contents = self.rng.bool();
        self.load = Load::Names;
        self.settle();
        let copy = self.store.borrow().clone();
        if loses_contents {
            self.load = Load::Files;
            self.await_that("a file was saved", |farm| {
                farm.oracle.settle(farm.oracle.confirmed());
                farm.oracle.misses_contents(&copy)
            });
            self.load = Load::Names;
        }
        self.run_for(SETTLING_TIME);
        self.await_lull();
        let right = self.put_store(copy, None);
        self.run_for(secs(15));
        if self.store.borrow().flaw.is_some() {
            self.mend_store(right);
        } else if self.all().any(|server| self.keeper(server).stamps().has_gone_back()) {
            broken!(
                Progress,
                "a store that has lost only its last marks is not used again:{}",
                self.describe()
            );
        }
        self.settle();
        self.restart_all();
    }

    fn stray_server(&mut self) {
        let stray = self.any_server();
        self.crash(stray);
        self.load = Load::Names;
        let copy = Rc::new(RefCell::new(self.store.borrow().clone()));
        self.machines[stray].around.store.replace(copy);
        self.start(stray);
        if !self.run_until(secs(30), |farm| farm.keeper(stray).stamps().has_gone_back()) {
            broken!(Loud, "server {stray} goes on with a copy of the store");
        }
        // It disowns its marks there once two peers have objected.
        self.run_for(secs(5));
        self.crash(stray);
        self.machines[stray].around.store.replace(self.store.clone());
        self.start(stray);
    }

    fn missed_disk(&mut self) {
        let missed = self.any_server();
        let backup = self.back_up();
        if self.rng.u8(..3) == 0 {
            let access = if self.rng.bool() { Access::None } else { Access::ReadOnly };
            self.set_access(missed, access);
        }
        for _ in 0..self.rng.u8(..3) {
            // No peer can vouch for an era until its own disk says that the era's first entry was committed.
            self.settle();
            self.restart_all();
        }
        (0..2).for_each(|_| self.settle());
        self.crash_all();
        let mut disk = self.disk(missed);
        match self.rng.u8(..6) {
            0 => disk.stamps = OnDisk::Damaged,
            1 => disk.stamps = OnDisk::Missing,
            _ => {}
        }

        self.oracle.go_back_to(backup.entries);
        self.put_disks(&backup);
        self.put_store(backup.store, None);
        self.set_access(missed, Access::Open);
        if self.rng.bool() {
            self.start_all();
            self.settle();
        }
        self.put_disk(missed, disk);
        let access = if self.rng.bool() { Access::None } else { Access::Open };
        self.set_access(missed, access);
        self.start_all();
        self.run_for(secs(12));
        self.put_disk(missed, Disk::blank());
        self.set_access(missed, Access::Open);
        self.start(missed);
    }

    /// Returns their machines, which do not run yet.
    fn clone_all(&mut self) -> Range<usize> {
        // Otherwise the marks would show that the clones' disks are old.
        self.load = Load::Nothing;
        self.run_for(SETTLING_TIME);
        let disks = self.snapshot().disks;
        let clones = self.machines.len()..2 * self.machines.len();
        self.add_machines(disks);
        clones
    }

    fn clones_of_hung_servers(&mut self) {
        let clones = self.clone_all();
        self.all().for_each(|server| self.set_access(server, Access::Hanging));
        self.run_up_to(secs(10));
        clones.clone().for_each(|clone| self.start(clone));
        // Until the originals save, no write of marks holds up their readings.
        let idle = secs(self.rng.u64(45..60));
        self.run_for(idle);
        self.load = Load::Names;
        self.run_for(secs(120) - idle);
        self.machines.drain(self.all());
    }

    fn late_clone(&mut self, access: Access) {
        let clones = self.clone_all();
        for server in self.all().skip(1) {
            self.set_access(server, Access::None);
            self.start(clones.start + server);
        }
        self.run_for(secs(70));
        self.set_access(clones.start, access);
        self.start(clones.start);
        self.run_up_to(secs(2));
        // An original that saves would show the clones that they are behind.
        self.run_for(if access == Access::Open { Duration::ZERO } else { secs(20) });
        self.load = Load::Names;
        self.run_for(secs(20));
        self.machines.drain(clones);
        self.all().for_each(|server| self.set_access(server, Access::Open));
    }

    fn clones(&mut self) {
        let clones = self.clone_all();
        // The originals may lose the store before the clones ask, or before they have answered.
        let access =
            self.rng.choice([Access::Open, Access::ReadOnly, Access::None]).expect("there are three");
        let is_cut_late = self.rng.bool();
        self.run_up_to(secs(10));
        clones.clone().for_each(|clone| self.start(clone));
        let delay = if is_cut_late { secs(5) } else { Duration::ZERO };
        self.run_up_to(delay);
        let spared = self.rng.bool().then(|| self.any_server());
        self.all().filter(|&it| Some(it) != spared).for_each(|server| self.set_access(server, access));
        // An original that saves and has the store shows at once that the clones are behind.
        let idle = secs(if self.rng.u8(..3) == 0 { self.rng.u64(..20) } else { self.rng.u64(45..65) });
        self.run_for(idle);
        self.load = Load::Names;
        self.run_for(secs(90) - idle);
        // The operator keeps the originals if any has answered.
        let has_answered = clones.clone().any(|clone| self.keeper(clone).twin().is_some());
        self.machines.drain(if has_answered { clones } else { self.all() });
        self.all().for_each(|server| self.set_access(server, Access::Open));
    }
}
