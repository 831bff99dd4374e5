//! The cache on a worker's disk, and what its troubles cost.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use deputy_packs::{DiskCacheSettings, Packs};
use deputy_proto::PackId;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use tempfile::TempDir;

use crate::site::{MIB, Site, contents, pack, read, start_upload, wait};

const AN_HOUR: Duration = Duration::from_secs(3600);

struct Worker {
    site: Site,
    disk: TempDir,
}

impl Worker {
    const LIMIT: u32 = 8 * MIB;

    /// The store has so many packs of a megabyte.
    fn beside(packs: u64) -> Worker {
        let site = Site::directory();
        (1..=packs).for_each(|batch| site.write(pack(2 * batch), MIB));
        Worker { site, disk: tempfile::tempdir().unwrap() }
    }

    fn dir(&self) -> PathBuf {
        self.disk.path().join("cache")
    }

    /// No disk is too slow for them.
    fn settings(&self) -> DiskCacheSettings {
        DiskCacheSettings { patience: AN_HOUR, ..DiskCacheSettings::new(self.dir(), Worker::LIMIT.into()) }
    }

    /// A mount's packs, whose first segment's file is a FIFO that stays silent while the file is open.
    fn with_stuck_file(&self) -> (Packs, fs::File) {
        self.fetches_to_read(1);
        let file = self.files().remove(0);
        fs::remove_file(&file).unwrap();
        mknodat(CWD, &file, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let settings = DiskCacheSettings::new(self.dir(), Worker::LIMIT.into());
        let packs = Packs::with_disk_cache(self.site.store(), 0, Some(settings));
        packs.enter_era(Some(1));
        (packs, fs::File::options().read(true).write(true).open(file).unwrap())
    }

    fn files(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.dir()).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some()).collect()
    }

    /// Gives `work` a new mount's packs, with none in memory. Returns how often they fetched.
    fn fetches(&self, work: impl FnOnce(&Packs)) -> u64 {
        let packs = Packs::with_disk_cache(self.site.store(), 0, Some(self.settings()));
        packs.enter_era(Some(1));
        work(&packs);
        packs.flush_disk_cache(Duration::from_secs(60));
        packs.counters().fetches
    }

    fn fetches_to_read(&self, nth: u64) -> u64 {
        self.fetches(|packs| read(packs, pack(2 * nth), 0, MIB).unwrap())
    }
}

#[test]
fn what_one_mount_has_fetched_or_uploaded_the_next_need_not_fetch() {
    let worker = Worker::beside(1);
    worker.fetches(|packs| wait(start_upload(packs, pack(4), MIB)));
    assert_eq!([1, 1, 2].map(|nth| worker.fetches_to_read(nth)), [1, 0, 0]);
}

#[test]
fn kept_parts_of_a_pack_are_read_at_once_and_only_the_rest_is_fetched() {
    let (worker, start) = (Worker::beside(0), MIB - 1000);
    worker.site.write(pack(1), 2 * MIB);
    let keep_and_read = |packs: &Packs| {
        packs.keep(pack(1), start, vec![contents(pack(1), start, 7), contents(pack(1), start + 7, 4993)]);
        read(packs, pack(1), start, 5000).unwrap();
    };
    assert_eq!(worker.fetches(keep_and_read), 0);
    let fetches = |len| worker.fetches(|packs| read(packs, pack(1), start + 1, len).unwrap());
    assert_eq!([4999, 5000, 9000].map(fetches), [0, 1, 0]);
}

#[test]
fn a_short_piece_from_the_disk_does_not_keep_its_segment_in_memory() {
    let worker = Worker::beside(1);
    worker.fetches_to_read(1);
    let fetches = worker.fetches(|packs| {
        let (done, piece) = channel();
        packs.read(pack(2), 100, 50, move |it| done.send(it).unwrap());
        assert!(wait(piece).unwrap().try_into_mut().is_ok_and(|own| own.capacity() < 4096));
    });
    assert_eq!(fetches, 0);
}

#[test]
fn a_first_short_read_loads_little_of_its_segment_and_the_next_miss_all() {
    let worker = Worker::beside(1);
    worker.fetches_to_read(1);
    let packs = Packs::with_disk_cache(worker.site.store(), Worker::LIMIT as usize, Some(worker.settings()));
    packs.enter_era(Some(1));
    let loaded_kib = [MIB / 2 - 25, MIB / 2 + 25, 0, MIB - 50].map(|offset| {
        read(&packs, pack(2), offset, 50).unwrap();
        packs.counters().loaded_bytes >> 10
    });
    assert_eq!((loaded_kib, packs.counters().fetches), ([64, 64, 1088, 1088], 0));
}

#[test]
fn a_short_read_of_a_damaged_record_costs_one_fetch() {
    let worker = Worker::beside(1);
    worker.fetches_to_read(1);
    let mut bytes = fs::read(&worker.files()[0]).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&worker.files()[0], bytes).unwrap();
    let fetches = |offset| worker.fetches(|packs| read(packs, pack(2), offset, 50).unwrap());
    assert_eq!([0, MIB - 50, MIB - 50].map(fetches), [0, 1, 0]);
}

#[test]
fn a_damaged_cut_or_missing_cache_costs_one_fetch() {
    let harms: [fn(&mut Vec<u8>); 4] =
        [|file| file[99] ^= 1, |file| file[5] ^= 1, |file| file.truncate(999), |file| file.fill(0)];
    let worker = Worker::beside(1);
    worker.fetches_to_read(1);
    for harm in harms {
        let mut bytes = fs::read(&worker.files()[0]).unwrap();
        harm(&mut bytes);
        fs::write(&worker.files()[0], bytes).unwrap();
        assert_eq!([1, 1].map(|nth| worker.fetches_to_read(nth)), [1, 0]);
    }
    fs::remove_dir_all(worker.dir()).unwrap();
    assert_eq!([1, 1].map(|nth| worker.fetches_to_read(nth)), [1, 0]);
}

#[test]
fn a_disk_that_does_not_answer_costs_a_fetch() {
    let worker = Worker::beside(1);
    let (packs, _fifo) = worker.with_stuck_file();
    assert_eq!((read(&packs, pack(2), 0, MIB), packs.counters().fetches), (Ok(()), 1));
}

#[test]
fn no_read_goes_to_a_disk_that_has_yet_to_answer_an_earlier_one() {
    let worker = Worker::beside(2);
    let (packs, _fifo) = worker.with_stuck_file();
    assert_eq!([2, 2].map(|nth| worker.fetches_to_read(nth)), [1, 0]);
    [2, 4].into_iter().for_each(|batch| read(&packs, pack(batch), 0, MIB).unwrap());
    assert_eq!((packs.counters().fetches, packs.counters().loaded_bytes), (2, 0));
}

#[test]
fn a_mount_does_not_wait_for_writes_that_stand_still() {
    let worker = Worker::beside(1);
    worker.fetches_to_read(1);
    let ledger = fs::File::open(worker.dir().join("ledger")).unwrap();
    ledger.lock().unwrap();
    let settings = DiskCacheSettings::new(worker.dir(), Worker::LIMIT.into());
    let (packs, (done, flushed)) =
        (Packs::with_disk_cache(worker.site.store(), 0, Some(settings)), channel());
    packs.enter_era(Some(1));
    wait(start_upload(&packs, pack(4), MIB));
    thread::spawn(move || {
        packs.flush_disk_cache(AN_HOUR);
        done.send(())
    });
    wait(flushed);
}

/// A client could have changed it before the servers endorsed it.
#[test]
fn a_shared_pack_is_kept_only_if_it_is_signed() {
    let worker = Worker::beside(0);
    let packs = [PackId::shared(1, 1), PackId::shared(1, 1).signed()];
    let files = packs.map(|pack| {
        worker.fetches(|packs| {
            packs.keep(self::pack(1), 0, vec!["private".into()]);
            packs.keep(pack, 0, vec!["shared".into()]);
        });
        worker.files().len()
    });
    assert_eq!(files, [1, 2]);
}

#[test]
fn mounts_that_fill_the_cache_together_keep_to_its_limit() {
    let worker = &Worker::beside(24);
    thread::scope(|scope| {
        for first in [1, 9, 17] {
            scope
                .spawn(move || (first..first + 8).for_each(|nth| assert_eq!(worker.fetches_to_read(nth), 1)));
        }
    });
    let used: u64 = worker.files().iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!((1..=Worker::LIMIT.into()).contains(&used), "{used}");
}

#[test]
fn a_full_cache_drops_what_was_used_longest_ago_whatever_its_ledger_says() {
    let worker = Worker::beside(20);
    for nth in 2..=20 {
        assert_eq!([1, nth].map(|nth| worker.fetches_to_read(nth)), [u64::from(nth == 2), 1]);
        fs::write(worker.dir().join("ledger"), [0; 16]).unwrap();
    }
    assert_eq!([20, 2].map(|nth| worker.fetches_to_read(nth)), [0, 1]);
}

#[test]
fn the_cache_is_private_and_is_not_used_once_others_can_enter() {
    let worker = Worker::beside(1);
    worker.fetches_to_read(1);
    let modes = [worker.dir(), worker.files().remove(0)].map(|path| path.metadata().unwrap().mode() & 0o777);
    assert_eq!(modes, [0o700, 0o600]);
    fs::set_permissions(worker.dir(), Permissions::from_mode(0o777)).unwrap();
    assert_eq!([1, 1].map(|nth| worker.fetches_to_read(nth)), [1, 1]);
}

/// A restore of the servers and the store together issues the same names again.
#[test]
fn a_running_mount_forgets_the_packs_in_its_memory_when_an_era_begins() {
    let worker = Worker::beside(1);
    let packs = worker.site.client();
    let counts = [1, 1, 2].map(|era| {
        packs.enter_era(Some(era));
        read(&packs, pack(2), 0, MIB).unwrap();
        packs.counters().fetches
    });
    assert_eq!(counts, [1, 1, 2]);
}

#[test]
fn the_disk_gives_a_pack_only_in_the_era_in_which_it_was_kept() {
    let worker = Worker::beside(1);
    let settings = worker.settings();
    // Names have no order.
    let counts = [Some(7), None, None, Some(3), Some(7)].map(|era| {
        let packs = Packs::with_disk_cache(worker.site.store(), 0, Some(settings.clone()));
        packs.enter_era(era);
        read(&packs, pack(2), 0, MIB).unwrap();
        packs.flush_disk_cache(Duration::from_secs(60));
        packs.counters().fetches
    });
    assert_eq!(counts, [1, 1, 1, 1, 0]);
}

#[test]
fn neither_memory_nor_disk_gives_an_earlier_pack_while_the_era_is_unknown() {
    let worker = Worker::beside(1);
    let settings = worker.settings();
    let packs = Packs::with_disk_cache(worker.site.store(), Worker::LIMIT as usize, Some(settings));
    let counts = [Some(1), None, None, Some(1)].map(|era| {
        packs.enter_era(era);
        read(&packs, pack(2), 0, MIB).unwrap();
        packs.flush_disk_cache(Duration::from_secs(60));
        packs.counters().fetches
    });
    assert_eq!(counts, [1, 2, 3, 3]);
}

/// Otherwise every worker of a farm would fetch its sources again after a cold start.
#[test]
fn memory_and_disk_give_a_lanes_pack_in_every_era() {
    let worker = Worker::beside(0);
    let (of_a_lane, older) = (PackId::in_lane(1, 1, 0), PackId::shared(1, 1).signed());
    let in_memory = Packs::keeping_all(worker.site.store(), Worker::LIMIT as usize);
    in_memory.enter_era(Some(1));
    worker.fetches(|on_disk| {
        for packs in [&in_memory, on_disk] {
            [of_a_lane, older].into_iter().for_each(|pack| packs.keep(pack, 0, vec![contents(pack, 0, 6)]));
        }
    });
    assert!(in_memory.read_cached(older, 0, 6).is_some());

    for era in [None, Some(2)] {
        in_memory.enter_era(era);
        let found = [of_a_lane, older].map(|pack| in_memory.read_cached(pack, 0, 6));
        assert_eq!(found, [Some(contents(of_a_lane, 0, 6)), None]);

        let on_disk = Packs::with_disk_cache(worker.site.store(), 0, Some(worker.settings()));
        on_disk.enter_era(era);
        // The store has neither.
        let found = [of_a_lane, older].map(|pack| read(&on_disk, pack, 0, 6).is_ok());
        assert_eq!(found, [true, false]);
    }
}
