//! The log of faults: one JSON object a line, simple enough for any injector to write.
//!
//! The judge needs it only to tell which errors and waits were allowed. Answers are judged without it.

use std::path::Path;
use std::{fmt, fs};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::{Time, Worker};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Harm {
    /// One or more servers are dead, paused, cut off or slow.
    Servers,
    /// One server of a healthy cluster is dead, or no mount reaches it. The others must go on without it.
    OneServer,
    /// The object store does not answer, or is slow, away or full, for all nodes.
    Store,
    MountKilled,
    /// The mount is paused or slow, or cut off in either direction from at least one server, or from the store.
    MountSilenced,
    /// The mount's round trip is longer, by at most 1.5 s. That may cost time, but not its session.
    MountDistant,
    /// Should cost nothing: a jump of a clock, or a little delay.
    Nothing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub harm: Harm,
    /// The mount that is harmed, if one is.
    #[serde(default)]
    pub worker: Option<Worker>,
    /// Seconds since 1970.
    pub from: f64,
    /// Absent while the fault lasts.
    #[serde(default)]
    pub to: Option<f64>,
    /// How many servers start again when it ends.
    #[serde(default)]
    pub restarts: usize,
    /// The store that it harms is only full, and can be read.
    #[serde(default)]
    pub is_only_full: bool,
    #[serde(default)]
    pub what: String,
}

impl Fault {
    pub(crate) fn start(&self) -> Time {
        Time::from_seconds(self.from)
    }

    pub(crate) fn end(&self) -> Time {
        self.to.map_or(Time::NEVER, Time::from_seconds)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.to {
            Some(to) => write!(f, "FAULT for {:.1} s: {}", to - self.from, self.what),
            None => write!(f, "FAULT, not yet healed: {}", self.what),
        }
    }
}

pub(crate) fn read_faults(path: &Path) -> anyhow::Result<Vec<Fault>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
    lines
        .map(|(line, number)| {
            serde_json::from_str(line).with_context(|| format!("{}:{number}", path.display()))
        })
        .collect()
}

pub(crate) fn write_faults(path: &Path, faults: &[Fault]) -> anyhow::Result<()> {
    let mut text = String::new();
    for fault in faults {
        text += &(serde_json::to_string(fault)? + "\n");
    }
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
