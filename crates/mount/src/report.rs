//! A mount's open losses, as `deputy loss` shows them and the next mount inherits them.

use std::time::UNIX_EPOCH;

use deputy_client::Losses;
use serde::{Deserialize, Serialize};

use crate::kernel::system_time;
use crate::view::View;

/// What a mount has lost, and nobody has dealt with.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LossReport {
    /// The number of the mount's latest loss, dealt with or not.
    pub(crate) latest: u64,
    pub(crate) evictions: u64,
    pub(crate) changes: u64,
    /// The first few of those evictions.
    pub(crate) losses: Vec<Loss>,
    /// Whether the crash of an earlier mount in this place counts too.
    pub(crate) follows_crash: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Loss {
    /// When the mount learnt of it, as in RFC 3339.
    pub(crate) time: String,
    pub(crate) shard: u16,
    pub(crate) why: String,
    pub(crate) changes: u64,
    /// Some of what was changed. Only root and the mount's owner are told.
    pub(crate) paths: Vec<String>,
}

impl LossReport {
    pub(crate) fn is_open(&self) -> bool {
        self.evictions > 0 || self.follows_crash
    }

    pub(crate) fn followed_by(mut self, later: &Losses, view: &View) -> LossReport {
        self.latest = later.latest.0;
        self.evictions += later.count;
        self.changes += later.records;
        self.losses.extend(later.described.iter().map(|loss| Loss {
            time: humantime::format_rfc3339_seconds(system_time(loss.at).max(UNIX_EPOCH)).to_string(),
            shard: loss.shard.0,
            why: why(loss),
            changes: loss.records,
            paths: loss.paths.iter().map(|path| view.local_path(path)).collect(),
        }));
        self.losses.truncate(Losses::MAX_DESCRIBED);
        self
    }
}

fn why(loss: &deputy_client::Loss) -> String {
    let what = match loss.is_certain {
        true => format!("shard {} evicted this mount", loss.shard),
        false => format!("the session with shard {} ended, with no word of how much was saved", loss.shard),
    };
    if loss.was_waiting_for_store {
        format!("{what}, while contents waited for the object store")
    } else {
        what
    }
}
