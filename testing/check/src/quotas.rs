//! The quotas around the [jobs](crate::jobs): an ample one over one mount's, and a tight one that they all write into.
//!
//! At the end, each quota's listed use must be what a walk finds, and within the stated bound.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;

use crate::rig::Machine;

pub(crate) const CROWDED: &str = "crowded";
const CROWDED_BYTES: &str = "64M";
/// A margin and a call, for each of two jobs at a time and for one before each, whose last batch was late.
const OVERSHOOT_BYTES: u64 = 4 * (17 << 20);

#[derive(Deserialize)]
struct List {
    quotas: Vec<Listed>,
}

#[derive(Debug, Deserialize)]
struct Listed {
    path: String,
    files: u64,
    files_limit: Option<u64>,
    bytes: u64,
    bytes_limit: Option<u64>,
}

/// `team` must be empty. Each of `writers` gets a directory in the crowded one.
pub(crate) fn prepare(machine: &Machine, team: &Path, writers: &[u16]) -> anyhow::Result<()> {
    let crowded = machine.mountpoint.join(CROWDED);
    fs::create_dir(&crowded)?;
    ask(machine, &crowded, &["--bytes", CROWDED_BYTES])?;
    ask(machine, &machine.mountpoint.join(team), &["--files", "100000000"])?;
    Ok(writers.iter().try_for_each(|it| fs::create_dir(crowded.join(it.to_string())))?)
}

/// Call when all is saved. Returns a summary, and the violations.
pub(crate) fn judge(machine: &Machine) -> anyhow::Result<(String, Vec<String>)> {
    let quotas = ask(machine, &machine.mountpoint, &[])?;
    ensure!(quotas.len() >= 2, "quotas have gone: only {quotas:?} are listed");
    let judge = |it: &Listed| {
        let found = walk(&machine.mountpoint.join(it.path.trim_start_matches('/')));
        found.and_then(|found| it.judge(found)).err().map(|error| format!("{it:?}: {error:#}"))
    };
    Ok((format!("{} quotas were recounted", quotas.len()), quotas.iter().filter_map(judge).collect()))
}

fn ask(machine: &Machine, dir: &Path, limits: &[&str]) -> anyhow::Result<Vec<Listed>> {
    let output = machine.deputy().args(["quota", "--json"]).arg(dir).args(limits).output()?;
    let list = serde_json::from_slice::<List>(&output.stdout);
    Ok(list.with_context(|| format!("deputy quota: {}", String::from_utf8_lossy(&output.stderr)))?.quotas)
}

/// The files and bytes below `dir`, where nothing has two names.
fn walk(dir: &Path) -> anyhow::Result<(u64, u64)> {
    fs::read_dir(dir)?.try_fold((0, 0), |(files, bytes), entry| {
        let path = entry?.path();
        let more = if path.is_dir() { walk(&path)? } else { (0, path.metadata()?.len()) };
        Ok((files + 1 + more.0, bytes + more.1))
    })
}

impl Listed {
    fn judge(&self, (files, bytes): (u64, u64)) -> anyhow::Result<()> {
        ensure!((files, bytes) == (self.files, self.bytes), "it has {files} files and {bytes} bytes");
        let overshoot = if self.path.ends_with(CROWDED) { OVERSHOOT_BYTES } else { 0 };
        let is_within = self.files_limit.is_none_or(|it| files <= it)
            && self.bytes_limit.is_none_or(|it| bytes <= it + overshoot);
        ensure!(is_within, "it is past its limit by more than the bound");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_use_must_be_what_is_found_and_only_a_shared_tree_may_overshoot() {
        let listed = |path: &str, bytes| Listed {
            path: path.into(),
            files: 2,
            files_limit: None,
            bytes,
            bytes_limit: Some(9),
        };
        let cases = [
            ("/job", 9, 9),
            ("/job", 9, 8),
            ("/job", 10, 10),
            ("/crowded", 10, 10),
            ("/crowded", 1 << 30, 1 << 30),
        ];
        let verdicts = cases.map(|(path, shown, found)| listed(path, shown).judge((2, found)).is_ok());
        assert_eq!(verdicts, [true, false, false, true, false]);
    }
}
