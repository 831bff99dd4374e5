//! The thread that sweeps one shard's packs, round after round.
//!
//! Marking visits every file, so rounds are spaced by what they cost: a small shard is swept every few
//! seconds and a huge one every minute or so, for the same share of one core.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use crate::{Source, Sweeper};

/// The pause after a round is at least this many times what its marking took.
const REST_FACTOR: u32 = 20;
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// Rounds that find nothing slow down to this: an S3 service charges for listings.
const IDLE_PAUSE: Duration = Duration::from_secs(16);

/// Dropping this ends the thread once its round is over, without waiting for that.
pub struct Collector {
    _alive: mpsc::Sender<()>,
}

impl Collector {
    pub fn start(mut sweeper: Sweeper, mut source: impl Source + Send + 'static) -> io::Result<Collector> {
        let (alive, dropped) = mpsc::channel();
        let shard = sweeper.shard();
        std::thread::Builder::new().name(format!("collector-{shard}")).spawn(move || {
            let mut pause = SHORTEST_PAUSE;
            while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                if !source.is_leading() {
                    pause = SHORTEST_PAUSE;
                    continue;
                }
                let slower = (2 * pause).min(IDLE_PAUSE);
                pause = match sweeper.sweep(&mut source) {
                    Ok(round) => {
                        let is_idle = round.deleted + round.compacted + round.deferred == 0;
                        if !is_idle {
                            tracing::debug!(%shard, ?round, "collected packs");
                        }
                        (REST_FACTOR * round.marking_time).max(if is_idle { slower } else { SHORTEST_PAUSE })
                    }
                    Err(error) => {
                        tracing::warn!(%shard, %error, "cannot collect packs");
                        slower
                    }
                };
            }
        })?;
        Ok(Collector { _alive: alive })
    }
}
