//! Prints a benchmark's figures: one JSON object, or the same names and values a line each.

use std::io::{self, Write};
use std::time::Duration;

use serde::Serialize;
use serde_json::{Map, Value};

use crate::rounding::{rate, ratio, seconds};
use crate::servers::{ServerFigures, Work};
use crate::tally::{Mishaps, Tally};

/// The figures of a benchmark whose result is a rate.
#[derive(Serialize)]
pub(crate) struct Throughput {
    saved_changes_per_s: u64,
    saved_changes: u64,
    seconds: f64,
    syncs: u64,
    sync_p50_ms: Option<f64>,
    sync_p99_ms: Option<f64>,
    sync_p999_ms: Option<f64>,
    sync_max_ms: Option<f64>,
    mean_sync_ms_by_stage: serde_json::Map<String, serde_json::Value>,
    calls_per_change: f64,
    blocking_round_trips_per_change: f64,
    contents_mb_per_s: f64,
    client_cpu_us_per_change: f64,
    client_wire_bytes_per_change: f64,
    #[serde(flatten)]
    servers: Option<ServerFigures>,
    /// These three have a value for each second.
    committed_changes_by_second: Vec<u64>,
    sync_p99_ms_by_second: Vec<Option<f64>>,
    sync_max_ms_by_second: Vec<Option<f64>>,
}

impl Throughput {
    pub(crate) fn new(tally: &Tally, elapsed: Duration, work: Option<&Work>) -> Throughput {
        let syncs = tally.syncs();
        let per_change = |amount: f64| ratio(amount, tally.saved_changes as f64);
        let timeline = || tally.timeline.iter();
        Throughput {
            saved_changes_per_s: rate(tally.saved_changes, elapsed),
            saved_changes: tally.saved_changes,
            seconds: seconds(elapsed),
            syncs: syncs.count(),
            sync_p50_ms: syncs.quantile_ms(0.5),
            sync_p99_ms: syncs.quantile_ms(0.99),
            sync_p999_ms: syncs.quantile_ms(0.999),
            sync_max_ms: syncs.max_ms(),
            mean_sync_ms_by_stage: tally.sync_stages(),
            calls_per_change: per_change(tally.calls as f64),
            blocking_round_trips_per_change: per_change(tally.blocking_round_trips as f64),
            contents_mb_per_s: ratio(tally.written_bytes as f64 / 1e6, elapsed.as_secs_f64()),
            client_cpu_us_per_change: per_change(tally.cpu.as_secs_f64() * 1e6),
            client_wire_bytes_per_change: per_change(tally.wire_bytes as f64),
            servers: work.map(|work| work.figures(elapsed)),
            committed_changes_by_second: timeline().map(|second| second.committed_changes).collect(),
            sync_p99_ms_by_second: timeline().map(|second| second.syncs.quantile_ms(0.99)).collect(),
            sync_max_ms_by_second: timeline().map(|second| second.syncs.max_ms()).collect(),
        }
    }
}

/// Fails, after printing, if any answer was wrong, any call failed or any session was evicted that was not meant to be.
pub(crate) fn print(figures: impl Serialize, mishaps: &Mishaps, json: bool) -> anyhow::Result<()> {
    let mut report = Map::new();
    for part in [serde_json::to_value(figures)?, serde_json::to_value(mishaps)?] {
        report.extend(serde_json::from_value::<Map<_, _>>(part)?);
    }
    let mut out = io::stdout().lock();
    if json {
        writeln!(out, "{}", Value::Object(report))?;
    } else {
        // Series and raw counts are for plots and for `merge`.
        report.retain(|key, _| !key.ends_with("_by_second") && key != "raw");
        write_lines(&mut out, &report, 0)?;
    }
    let &Mishaps { wrong_answers, errors, evictions, .. } = mishaps;
    anyhow::ensure!(
        [wrong_answers, errors, evictions] == [0; 3],
        "{wrong_answers} answers were wrong, {errors} calls failed, and {evictions} sessions were evicted"
    );
    Ok(())
}

fn write_lines(out: &mut impl Write, figures: &Map<String, Value>, indent: usize) -> io::Result<()> {
    const NAME_COLUMNS: usize = 40;
    for (key, value) in figures {
        let name = format!("{:indent$}{}", "", key.replace('_', " "));
        match value {
            Value::Null => {}
            Value::Object(part) => {
                writeln!(out, "{name}")?;
                write_lines(out, part, indent + 2)?;
            }
            _ => writeln!(out, "{name:NAME_COLUMNS$} {value}")?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_answer_a_failed_call_or_an_eviction_fails_the_run() {
        let passes = |[wrong_answers, errors, evictions]: [u64; 3]| {
            print(Map::new(), &Mishaps { wrong_answers, errors, evictions, examples: Vec::new() }, true)
                .is_ok()
        };
        assert_eq!([[0, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]].map(passes), [true, false, false, false]);
    }
}
