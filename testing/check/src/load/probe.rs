//! Two mounts keep proving that every shard serves them, and read what the other has just saved.
//!
//! Each has a ring of empty files on every shard. Its prober changes and saves one place in the ring after
//! another, and the other mount's onlooker follows a second behind. So there is always something saved whose
//! rights are still with its writer, and a reader for it that no contents hold up.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{AtFlags, OFlags};
use rustix::io::Errno;

use super::actor::{Acting, Step};
use super::calls::Trouble;
use crate::record::{Call, Ino, MILLISECOND, Shards, Time};

const INTERVAL: i64 = 100 * MILLISECOND;
const SLOTS: i64 = 32;
const SLOTS_BEHIND: i64 = 10;
/// A directory goes to a shard by chance, when another mount than its maker puts the first entry in.
const CANDIDATES: usize = 256;
/// The search for further shards ends after this many directories for each that was found.
const TRIES_PER_SHARD: usize = 12;
/// A symbolic link, whose target lists the directories that were chosen.
const CHOSEN: &str = "chosen";

impl Acting {
    pub(super) fn probe(&mut self, base: &Path) -> Step {
        let (own, other) = self.rings(base);
        let ring = self.persist(|| {
            (0..CANDIDATES).try_for_each(|number| fs::create_dir_all(other.join(number.to_string())))?;
            open_ring(&own).or_else(|_| make_ring(&own).and_then(|()| open_ring(&own)))
        })?;
        while self.is_on() {
            let (slot, mode) = (self.next_slot(0), self.rng.u32(0o600..0o700));
            self.calls.probe(self.round(), slot, &ring, |dir| {
                let file = rustix::fs::openat(dir, slot.to_string(), OFlags::RDONLY, 0.into())?;
                rustix::fs::fchmod(&file, mode.into())?;
                rustix::fs::fsync(&file)
            })?;
        }
        Ok(())
    }

    pub(super) fn look_on(&mut self, base: &Path) -> Step {
        let (_, other) = self.rings(base);
        let ring = self.persist(|| open_ring(&other))?;
        while self.is_on() {
            let slot = self.next_slot(SLOTS_BEHIND);
            for (dir, _) in &ring {
                let stat = || rustix::fs::statat(dir, slot.to_string(), AtFlags::empty()).map(drop);
                self.calls.perform(self.round(), Call::Peek { slot }, stat)?;
            }
        }
        Ok(())
    }

    /// This mount's ring, and the other's.
    fn rings(&self, base: &Path) -> (PathBuf, PathBuf) {
        let own = self.actor.worker.0 % self.plan.workers;
        (base.join(format!("probes{own}")), base.join(format!("probes{}", 1 - own)))
    }

    /// Waits for the other mount to do its part.
    fn persist<T>(&self, attempt: impl Fn() -> io::Result<T>) -> Result<T, Trouble> {
        loop {
            match attempt() {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::NOENT) && self.is_on() => {}
                result => return result.map_err(|_| Trouble),
            }
            sleep(Duration::from_millis(50));
        }
    }

    fn next_slot(&self, behind: i64) -> u8 {
        let tick = self.calls.clock.now().0 / INTERVAL + 1;
        self.sleep_until(Time(tick * INTERVAL));
        ((tick - behind) % SLOTS) as u8
    }
}

fn make_ring(ring: &Path) -> io::Result<()> {
    fs::metadata(ring.join((CANDIDATES - 1).to_string()))?;
    let (mut chosen, mut shards) = (Vec::new(), Shards::default());
    for (number, name) in (0..CANDIDATES).map(|number| (number, number.to_string())) {
        let create = |slot: i64| File::create(ring.join(&name).join(slot.to_string()));
        let with_it = shards.with(Ino(create(0)?.metadata()?.ino()));
        if with_it != shards {
            (1..SLOTS).try_for_each(|slot| create(slot).map(drop))?;
            shards = with_it;
            chosen.push(name);
        } else if number > TRIES_PER_SHARD * (chosen.len() + 1) {
            break;
        }
    }
    rustix::fs::syncfs(File::open(ring)?)?;
    symlink(chosen.join(" "), ring.join(CHOSEN))
}

/// Each directory, and a file in it that shows its shard.
fn open_ring(ring: &Path) -> io::Result<Vec<(File, Ino)>> {
    let open = |name| Ok((File::open(ring.join(name))?, Ino(fs::metadata(ring.join(name).join("0"))?.ino())));
    fs::read_link(ring.join(CHOSEN))?.to_string_lossy().split(' ').map(open).collect()
}
