//! Where the time of a job goes: when each worker ends each phase, and what it has waited for.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::rounding::{ratio, seconds};
use crate::waits::{self, Wait, Waited};

const PHASES: [&str; 5] = ["unpack", "first_sync", "build", "remove", "last_sync"];
/// So many of the workers that end a phase last are named.
const NAMED: usize = 8;

/// One worker's first whole job, as far as it has come.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) worker: u64,
    pub(super) phases: Vec<Phase>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Phase {
    /// Since the start of the job.
    pub(super) ended: Duration,
    pub(super) waited: Waited,
}

/// One worker's pass through one phase.
struct Pass<'a> {
    worker: u64,
    began: Duration,
    phase: &'a Phase,
}

/// For each phase, when half, nine tenths and all of the workers had ended it, and how the first nine tenths and the rest spent it.
pub(super) fn figures(jobs: &[Progress]) -> Map<String, Value> {
    let of_phase = |index: usize| {
        let mut passes: Vec<_> = jobs.iter().filter_map(|job| job.pass(index)).collect();
        passes.sort_by_key(|pass| pass.phase.ended);
        // A worker that never ended the phase is later than all who did.
        let rank = |percent: usize| (jobs.len() * percent).div_ceil(100);
        let ended = |percent| passes.get(rank(percent).checked_sub(1)?).map(|it| seconds(it.phase.ended));
        let (first, rest) = passes.split_at(rank(90).min(passes.len()));
        json!({
            "workers": passes.len(),
            "half_s": ended(50),
            "nine_tenths_s": ended(90),
            "last_s": ended(100),
            "first_nine_tenths": spent(first),
            "last_tenth": spent(rest),
            "last_workers": passes.iter().rev().take(NAMED).map(|pass| pass.worker).collect::<Vec<_>>(),
        })
    };
    PHASES.iter().enumerate().map(|(index, &name)| (name.into(), of_phase(index))).collect()
}

/// A worker that is in no wait is computing, or is waiting for a processor that it shares with others.
fn spent(passes: &[Pass]) -> Value {
    let mean = |total: Duration| ratio(total.as_secs_f64(), passes.len() as f64);
    let waited = waits::total(passes.iter().map(|pass| &pass.phase.waited));
    json!({
        "mean_s": mean(passes.iter().map(|pass| pass.phase.ended - pass.began).sum()),
        "waited_s": waited.into_iter().map(|(wait, total)| (wait, mean(total))).collect::<BTreeMap<Wait, _>>(),
    })
}

impl Progress {
    fn pass(&self, index: usize) -> Option<Pass<'_>> {
        let phase = self.phases.get(index)?;
        let began = self.phases[..index].last().map_or(Duration::ZERO, |before| before.ended);
        Some(Pass { worker: self.worker, began, phase })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_never_ends_a_phase_leaves_it_without_a_last() {
        let phase = |ended| Phase {
            ended: Duration::from_secs(ended),
            waited: [(Wait::Write, Duration::from_millis(500))].into(),
        };
        let job = |worker| Progress { worker, phases: vec![phase(worker), phase(20)] };
        let mut jobs: Vec<_> = (1..=10).map(job).collect();
        jobs[0].phases.pop();
        let figures = figures(&jobs);
        let ends = |name: &str| json!(["half_s", "nine_tenths_s", "last_s"].map(|key| &figures[name][key]));
        assert_eq!(ends("unpack"), json!([5.0, 9.0, 10.0]));
        assert_eq!(ends("first_sync"), json!([20.0, 20.0, null]));
        assert_eq!(figures["unpack"]["last_tenth"], json!({"mean_s": 10.0, "waited_s": {"write": 0.5}}));
        assert_eq!(figures["unpack"]["last_workers"][0], 10);
    }
}
