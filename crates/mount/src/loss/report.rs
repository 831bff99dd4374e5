//! A mount's open losses, as `deputy loss` shows them and the next mount inherits them.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use deputy_client::{FsError, LossCause, Losses};
use serde::{Deserialize, Serialize};

use crate::kernel::system_time;
use crate::view::View;

/// What a mount has lost, and nobody has accepted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LossReport {
    /// The number of the mount's latest loss, accepted or not.
    pub(crate) latest: u64,
    /// How many times work was lost, and how many changes that cost in all.
    pub(crate) count: u64,
    pub(crate) changes: u64,
    /// The first few of those times.
    pub(crate) losses: Vec<Loss>,
    /// Whether an earlier mount in this place has ended with something at stake.
    pub(crate) follows_crash: bool,
    /// Whose changes and syncs fail, unless everybody's do.
    pub(crate) users: Option<BTreeSet<u32>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Loss {
    /// When the mount learnt of it, as in RFC 3339.
    pub(crate) time: String,
    pub(crate) why: String,
    pub(crate) changes: u64,
    /// On how many files it lost locks.
    pub(crate) locks: u64,
    /// Some of what was changed or locked. Only root and the mount's owner are told.
    pub(crate) paths: Vec<String>,
}

impl LossReport {
    pub(crate) fn is_open(&self) -> bool {
        self.count > 0 || self.follows_crash
    }

    /// Adds what another mount has lost.
    pub(super) fn merge(&mut self, other: LossReport) {
        self.count += other.count;
        self.changes += other.changes;
        self.losses.extend(other.losses);
        self.losses.truncate(Losses::MAX_DESCRIBED);
        self.follows_crash |= other.follows_crash;
    }

    pub(super) fn followed_by(mut self, later: &Losses, view: &View) -> LossReport {
        self.latest = later.latest.0;
        self.users.clone_from(&later.users);
        self.count += later.count;
        self.changes += later.changes;
        self.losses.extend(later.described.iter().map(|loss| Loss {
            time: humantime::format_rfc3339_seconds(system_time(loss.at).max(UNIX_EPOCH)).to_string(),
            why: why(loss.cause),
            changes: loss.changes,
            locks: loss.locks,
            paths: loss.paths.iter().map(|path| view.local_path(path)).collect(),
        }));
        self.losses.truncate(Losses::MAX_DESCRIBED);
        self
    }
}

fn why(cause: LossCause) -> String {
    match cause {
        LossCause::WriteBack(FsError::Lost) => "stores through a mapping came after a loss".into(),
        LossCause::WriteBack(error) => format!("stores through a mapping were refused ({error})"),
        LossCause::LateRead => "stores overtook a direct read into a mapping".into(),
        LossCause::GivenUp { shard } => {
            format!("shard {shard} has gone back in time, and lacks changes that it had confirmed")
        }
        LossCause::Restore => {
            "the servers and the store have been restored from a backup; mount again".into()
        }
        LossCause::Eviction { shard, is_certain, was_waiting_for_store } => {
            let what = match is_certain {
                true => format!("shard {shard} evicted this mount"),
                false => format!("the session with shard {shard} ended, with no word of how much was saved"),
            };
            if was_waiting_for_store {
                format!("{what}, while contents waited for the object store")
            } else {
                what
            }
        }
    }
}
