//! Removes the trees of `deputy run --keep` whose tops are on shards that this server leads.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Weak;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use deputy_client::{FsError, LookupResult, Victim, op};
use deputy_proto::{Ino, Kind, Name, Place, Target, Timestamp};
use tracing::{info, warn};

use crate::errand::Errand;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
const TREES_PER_SHARD: usize = 1024;

/// It never jumps, and is compared only with itself.
#[derive(Clone, Copy)]
struct Clock {
    id: [u8; 8],
    began: (Timestamp, Instant),
}

impl Clock {
    fn now(&self) -> Timestamp {
        Timestamp(self.began.0.0 + self.began.1.elapsed().as_nanos() as i64)
    }
}

pub(crate) fn run(server: &Weak<Shared>) {
    let began = (deputy_driver::now().wall, Instant::now());
    let clock = Clock { id: RandomState::new().hash_one(()).to_le_bytes(), began };
    loop {
        thread::sleep(INTERVAL);
        let Some(shared) = server.upgrade().filter(|it| !it.is_stopping()) else { return };
        let now = clock.now();
        let of_shard =
            |shard| shared.on_leader(shard, move |it| Ok(it.machine().expiring(now, TREES_PER_SHARD)));
        let led =
            shared.shards.iter().map(|it| it.status()).filter(|it| it.role == deputy_replica::Role::Leader);
        let dirs = Vec::from_iter(led.map(|it| it.shard).flat_map(of_shard).flatten());
        if dirs.is_empty() {
            continue;
        }
        let remover = Errand::start(&shared, "expiry").map(Remover);
        drop(shared);
        if let Err(error) = remover.and_then(|remover| remover.expire_all(dirs, clock)) {
            warn!("cannot remove a job's tree that was to be kept for a time: {error:#}");
            thread::sleep(PAUSE_AFTER_FAILURE);
        }
    }
}

struct Remover(Errand);

impl Remover {
    /// One that fails keeps no other.
    fn expire_all(self, dirs: Vec<Ino>, clock: Clock) -> anyhow::Result<()> {
        let expire = |dir| self.expire(dir, clock).with_context(|| format!("inode {dir}"));
        let outcome = dirs.into_iter().map(expire).reduce(Result::and).unwrap_or(Ok(()));
        let saved = self.0.call(op::SyncAll {});
        outcome.and(saved.map_err(Into::into))
    }

    fn expire(&self, top: Ino, clock: Clock) -> Result<(), FsError> {
        let Some(aside) = self.0.call(op::Expire { dir: top, clock: clock.id, now: clock.now() })? else {
            return Ok(());
        };
        let Some(user) = self.0.call(op::ExpiryOf { dir: top })?.map(|it| it.user) else { return Ok(()) };
        let (mut unfinished, mut spared) = (vec![(aside.clone(), top, Vec::new())], BTreeSet::new());
        while let Some((place, dir, rest)) = unfinished.last_mut() {
            let (place, dir) = (place.clone(), *dir);
            if rest.is_empty() {
                let entry = |(name, target)| {
                    (Place { dir, name: Name::new(name).expect("it is an entry's") }, target)
                };
                rest.extend(self.0.call(op::List { dir })?.entries.iter().map(entry));
                rest.retain(|(_, target): &(_, Target)| !spared.contains(&target.ino));
                rest.reverse();
            }
            let (next, mut is_anothers) = (rest.pop(), false);
            for (place, dir, _) in &unfinished {
                match self.0.call(op::Lookup { place: place.clone() })? {
                    LookupResult::Found(it) if it.stat.ino == *dir => {
                        is_anothers = user != 0 && it.stat.attr.uid != user;
                    }
                    // Somebody has moved it to safety. If that is only a part, the next round removes the rest.
                    _ => return Ok(()),
                }
            }
            match next.filter(|_| !is_anothers) {
                Some((place, Target { ino, kind: Kind::Dir })) => unfinished.push((place, ino, Vec::new())),
                Some((place, _)) => drop(self.0.call(op::Unlink { place })?),
                None => {
                    match self.0.call(op::Rmdir { place, victim: Victim::Only(dir) }) {
                        Err(FsError::NotEmpty) if is_anothers || !spared.is_empty() => _ = spared.insert(dir),
                        outcome => drop(outcome?),
                    }
                    unfinished.pop();
                }
            }
        }
        if spared.contains(&top) {
            // A rename cancels the expiry.
            let name = Name::new(format!(".deputy-left-{top}").as_bytes()).expect("it is short");
            self.0.call(op::Rename {
                to: Place { dir: aside.dir, name },
                from: aside,
                victim: Victim::None,
            })?;
            warn!(%top, user, "a user's tree had other users' directories, which are left as .deputy-left-{top}");
            return Ok(());
        }
        info!(%top, "removed a job's tree, whose time was up");
        Ok(())
    }
}
