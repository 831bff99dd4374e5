//! The thread that sweeps one shard's packs, round after round.
//!
//! A round comes every few seconds, and its cost follows what has been removed since the last. Listing the store costs more
//! the more there is, so the rounds that do that are spaced by what it took, for a fixed share of one core.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::{DamagedPacks, Reach, Source, Sweeper};

/// The pause before any work on all packs is done again is at least this many times what it took.
const REST_FACTOR: u32 = 20;
/// More than a listing takes for each pack. Any time beyond that was a stall of the store, and no work.
const WORK_PER_PACK: Duration = Duration::from_micros(250);
/// But if so many in a row are slow, it is work. Garage walks over all that was deleted in the last day.
const LISTINGS_REMEMBERED: usize = 3;
/// Dead packs are deleted meanwhile. Packs that no file ever had, and the compaction of new ones, wait for a listing.
const LONGEST_REST: Duration = Duration::from_secs(1800);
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
            let (mut pause, mut list_at) = (SHORTEST_PAUSE, Instant::now());
            let mut listing_times = [Duration::ZERO; LISTINGS_REMEMBERED];
            while sleep(pause, &dropped, &sweeper.damaged_packs) {
                if !source.is_leading() {
                    (pause, list_at) = (SHORTEST_PAUSE, Instant::now());
                    sweeper.stand_by();
                    continue;
                }
                if let Err(error) = sweeper.review_damage(&mut source) {
                    tracing::debug!(%shard, %error, "cannot review the damaged packs");
                }
                if let Err(error) = sweeper.record_revocations(&mut source) {
                    tracing::warn!(%error, "cannot record the revoked certificates");
                }
                let slower = (2 * pause).min(IDLE_PAUSE);
                let reach = if list_at <= Instant::now() { Reach::All } else { Reach::Shrunk };
                pause = match sweeper.sweep_within(reach, &mut source) {
                    Ok(round) => {
                        if reach == Reach::All {
                            listing_times.rotate_right(1);
                            listing_times[0] = round.listing_time;
                            list_at = Instant::now() + rest_after_listings(listing_times, round.packs);
                        }
                        let is_endorsing = sweeper.endorse().unwrap_or_else(|error| {
                            tracing::warn!(%error, "cannot sign the shared packs from before format 8");
                            false
                        });
                        let is_idle = round.deleted + round.compacted + round.deferred == 0 && !is_endorsing;
                        if !is_idle {
                            tracing::debug!(%shard, ?round, "collected packs");
                        }
                        rest(round.census_time, round.packs).max(if is_idle {
                            slower
                        } else {
                            SHORTEST_PAUSE
                        })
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

/// A suspect cuts the `pause` short. Returns whether the collector is still wanted.
fn sleep(mut pause: Duration, dropped: &mpsc::Receiver<()>, damaged: &DamagedPacks) -> bool {
    while dropped.recv_timeout(pause.min(SHORTEST_PAUSE)) == Err(RecvTimeoutError::Timeout) {
        pause = pause.saturating_sub(SHORTEST_PAUSE);
        if pause.is_zero() || damaged.has_suspects() {
            return true;
        }
    }
    false
}

/// After work on so many `packs` that `took` so long.
fn rest(took: Duration, packs: u64) -> Duration {
    (REST_FACTOR * took).min(IDLE_PAUSE.max(REST_FACTOR * WORK_PER_PACK.mul_f64(packs as f64)))
}

/// The latest of the `times` is first.
fn rest_after_listings(times: [Duration; LISTINGS_REMEMBERED], packs: u64) -> Duration {
    let quickest = times.into_iter().min().unwrap_or_default();
    rest(times[0], packs).max(LONGEST_REST.min(REST_FACTOR * quickest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listings_that_are_always_slow_take_a_twentieth_of_the_time_however_few_packs_they_show() {
        let rest = |times: [u64; 3]| rest_after_listings(times.map(Duration::from_secs), 10);
        assert_eq!([rest([10, 10, 0]), rest([10, 10, 10])], [IDLE_PAUSE, Duration::from_secs(200)]);
    }

    #[test]
    fn a_stall_of_the_store_earns_no_rest_but_a_long_listing_does() {
        let took = Duration::from_secs(180);
        assert_eq!([1000, 1_000_000].map(|packs| rest(took, packs)), [IDLE_PAUSE, REST_FACTOR * took]);
    }
}
