//! How long calls have waited. One that is answered at once is not counted, and pays nothing for this.

use prometheus_client::metrics::histogram::Histogram;

/// In seconds. Five is the usual recall timeout.
const BOUNDS: [f64; 16] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0];

/// A clone goes on counting with the original.
#[derive(Clone)]
pub struct Waits {
    pub calls: Histogram,
    pub syncs: Histogram,
}

impl Default for Waits {
    fn default() -> Waits {
        Waits { calls: Histogram::new(BOUNDS), syncs: Histogram::new(BOUNDS) }
    }
}
