//! A trial: the shard makes a change in a split directory itself, and no right on the name is granted.
//!
//! It leaves out what would only cost it more: an order may overtake the client's unsaved batches, and one that is repeated
//! after an election finds its own work done and fails.

use serde::{Deserialize, Serialize};

use crate::{Settings, Target, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Create {
        target: Target,
        time: Timestamp,
        settings: Settings,
    },
    /// Of a file that the client holds for writing.
    Unlink {
        time: Timestamp,
    },
}
