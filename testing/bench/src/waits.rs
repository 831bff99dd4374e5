//! What a worker's calls wait for, told apart by the kind of call.

use std::collections::BTreeMap;
use std::time::Duration;

use deputy_client::Call;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Wait {
    /// A change in a directory that other workers use waits for its right.
    SharedName,
    /// Any other call on names or attributes waits for credit, inode numbers or its directory's move.
    OwnName,
    /// A write waits while too many bytes are on their way to the store.
    Write,
    /// A read waits for the store, or for a shard's small writes.
    Read,
    Sync,
    /// The call has ended, and the worker waits for its turn on the generator's thread. That is no wait for the file system.
    Generator,
}

/// How long a worker has waited for each cause.
pub(crate) type Waited = BTreeMap<Wait, Duration>;

pub(crate) fn total<'a>(parts: impl IntoIterator<Item = &'a Waited>) -> Waited {
    let mut total = Waited::new();
    for (&wait, &span) in parts.into_iter().flatten() {
        *total.entry(wait).or_default() += span;
    }
    total
}

impl Wait {
    pub(crate) fn of(call: &Call) -> Wait {
        match call {
            Call::Write { .. } => Wait::Write,
            Call::Read { .. } => Wait::Read,
            Call::SyncAll => Wait::Sync,
            _ => Wait::OwnName,
        }
    }
}
