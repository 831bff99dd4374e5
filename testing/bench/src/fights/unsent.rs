//! How long a listing takes through a real mount, when another has made many files there and sent none of them.
//!
//! A mount left to itself sends its changes a thousand at a time, so the first must have been started with `--hold-records`.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::churn::scattered_name;
use crate::latency::Latencies;
use crate::servers::Servers;

const FILES: u64 = 50_000;

#[derive(Serialize)]
pub(super) struct Unsent {
    listings: u64,
    /// The least of all rounds, by the servers' own count just before the listing.
    unsent_at_listing: u64,
    /// From `opendir` to the last entry.
    listing_p50_ms: Option<f64>,
    listing_p99_ms: Option<f64>,
    listing_max_ms: Option<f64>,
}

pub(super) fn measure(dirs: &[PathBuf], servers: &Servers, rounds: u32) -> anyhow::Result<Unsent> {
    let (mut latencies, mut least_unsent) = (Latencies::default(), FILES);
    for round in (0..rounds).map(|round| round.to_string()) {
        let dir = dirs[0].join(&round);
        fs::create_dir(&dir)?;
        File::open(&dir)?.sync_all()?;
        let before = servers.read();
        for number in 0..FILES {
            File::create_new(dir.join(scattered_name(number).to_string()))?;
        }
        let sent = servers.work_since(before).context("the servers did not tell their counts")?.changes();
        least_unsent = least_unsent.min(FILES.saturating_sub(sent));

        let began = Instant::now();
        let listed = fs::read_dir(dirs[1].join(&round))?.count() as u64;
        latencies.record(began.elapsed());
        ensure!(listed == FILES, "a listing shows {listed} of {FILES} files");
    }
    Ok(Unsent {
        listings: latencies.count(),
        unsent_at_listing: least_unsent,
        listing_p50_ms: latencies.quantile_ms(0.5),
        listing_p99_ms: latencies.quantile_ms(0.99),
        listing_max_ms: latencies.max_ms(),
    })
}
