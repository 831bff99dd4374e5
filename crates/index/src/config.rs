//! The index's times.

use std::time::Duration;

use deputy_proto::Instant;

/// The present, by two clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Times {
    /// It stands still while the index is stalled or paused. Waits go by it, so that a stall makes no client look silent.
    pub serving: Instant,
    /// The age of a read goes by this, since a pack can rot while the index is paused.
    pub real: Instant,
}

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// For how long a shared pack may be of little use before it is withdrawn.
    pub grace: Duration,
    /// For how long a dead or stalled uploader may keep others waiting.
    pub patience: Duration,
}
