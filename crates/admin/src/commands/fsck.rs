//! `deputy fsck`: checks a live cluster. It changes nothing unless it is asked to repair.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use deputy_cluster::ClusterOption;
use deputy_fsck::{Entry, MAX_VIOLATIONS, Violation};
use deputy_proto::Ino;
use parking_lot::Mutex;
use serde::Serialize;

use crate::setbacks::Setbacks;
use crate::{Admin, AdminError, Findings, Progress};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const INCOMPLETE: &str = "the repair could not be completed";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    // Gains time on a large store; how much was not measured. Off since a check that passes over a corrupt pack
    // surprises more than a slow one. Turn it on for frequent checks between full ones. See journal/decisions/operating/fsck.md.
    /// Read only the header of each pack. That finds missing and truncated packs, but not corrupt bytes
    #[arg(long)]
    pub quick: bool,
    // Gains a tree that is safe to use; nothing to measure. Off since an empty file then stands where a lost one gave an
    // error. Turn it on after an override. See journal/bugs/restores/dangling-names-after-an-override.md.
    /// Mend what an override has left of changes across shards, of seals and of revocations. A name whose inode is lost gets an empty one, with no permissions
    #[arg(long)]
    pub repair: bool,
    /// How long to keep trying while a shard has no leader or a replica is catching up
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object instead
    #[arg(long)]
    pub json: bool,
}

#[derive(Serialize)]
struct Report {
    inodes: u64,
    entries: u64,
    packs: u64,
    replicas: u64,
    unsettled_inodes: usize,
    absent_replicas: Vec<String>,
    violations: Vec<String>,
    repaired: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut admin = Admin::new(&args.cluster.load()?)?;
    let audit = |admin: &mut Admin| {
        let told = Mutex::new(Instant::now());
        let tell = |Progress { read, all }| {
            let mut told = told.lock();
            if told.elapsed() >= PROGRESS_INTERVAL {
                *told = Instant::now();
                eprintln!("The tree is checked, and {read} of {all} packs.");
            }
        };
        admin.audit_telling(!args.quick, args.timeout, &tell).context("the check could not be completed")
    };
    let (findings, repaired) = if args.repair {
        let setbacks = admin.all_setbacks(args.timeout).context(INCOMPLETE)?;
        let outcome = repair(&mut admin, audit, &setbacks, args.timeout)?;
        // What it can't mend must not shut them for good. The operator is told of that.
        admin.end_setbacks(&setbacks, args.timeout).context(INCOMPLETE)?;
        outcome
    } else {
        (audit(&mut admin)?, Vec::new())
    };
    let report = Report {
        repaired,
        inodes: findings.inodes,
        entries: findings.entries,
        packs: findings.packs,
        replicas: findings.replicas,
        unsettled_inodes: findings.unsettled,
        absent_replicas: findings.absent.iter().map(|(shard, why)| format!("shard {shard}: {why}")).collect(),
        violations: describe(&mut admin, findings.violations.iter(), &findings.victims),
    };
    let mut out = io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    } else {
        print(&mut out, &report)?;
    }
    let count = report.violations.len();
    let more = if count >= MAX_VIOLATIONS { " or more" } else { "" };
    let hint = if args.repair || !is_repairable(&findings) {
        ""
    } else {
        ". Run with --repair before those names are used"
    };
    ensure!(count == 0, "violations found: {count}{more}{hint}");
    Ok(())
}

/// Returns what is left, and what has been mended.
fn repair(
    admin: &mut Admin,
    audit: impl Fn(&mut Admin) -> anyhow::Result<Findings>,
    setbacks: &Setbacks,
    timeout: Duration,
) -> anyhow::Result<(Findings, Vec<String>)> {
    super::upgrade::catch_up(admin).context(INCOMPLETE)?;
    let before = audit(admin)?;
    // An earlier run may have been cut short in `lost+found`, of which no violation tells.
    if !is_repairable(&before) && setbacks.is_empty() {
        return Ok((before, Vec::new()));
    }
    let kept = mend(admin, &before, setbacks, timeout).context(INCOMPLETE)?;
    let findings = audit(admin)?;
    let left = findings.suspects();
    let is_mended = |it: &&Violation| {
        it.suspect().is_some_and(|ino| !left.contains(&ino))
            || has_repair_of_its_own(it) && !findings.violations.contains(it)
    };
    let mut mended = describe(admin, before.violations.iter().filter(is_mended), &[]);
    let why = "it was to be removed after a time, but it or a part of it may have been rescued since; it now stays until you remove it";
    mended.extend(kept.iter().map(|path| format!("{path}: {why}")));
    Ok((findings, mended))
}

/// Revocations come first, since nothing else keeps those certificates out. Seals go by the tree as its repair leaves it.
/// Returns the paths of the trees that no longer expire.
fn mend(
    admin: &mut Admin,
    findings: &Findings,
    setbacks: &Setbacks,
    timeout: Duration,
) -> Result<Vec<String>, AdminError> {
    let unrevoked = findings.violations.iter().filter_map(|violation| match *violation {
        Violation::Unrevoked { who, shard } => Some((shard, who)),
        _ => None,
    });
    admin.restore_revocations(&Vec::from_iter(unrevoked), timeout)?;
    if findings.violations.iter().any(|it| matches!(it, Violation::Unheld { .. })) {
        admin.restore_holds(findings, timeout)?;
    }
    admin.repair(findings, timeout)?;
    let mut kept = Vec::new();
    if admin.can_restore_all()? {
        if !setbacks.is_empty() {
            kept = admin.keep_expiring_trees(&setbacks.iter().map(|&(shard, _)| shard).collect(), timeout)?;
        }
        admin.restore_seals(timeout)?;
        admin.rescue_lost_jobs(timeout)?;
    }
    Ok(kept)
}

fn is_repairable(findings: &Findings) -> bool {
    !findings.suspects().is_empty() || findings.violations.iter().any(has_repair_of_its_own)
}

/// Whether a shard must stay shut while it is not repaired. A file with names on both sides of a quota's edge never is.
fn is_unsafe(violation: &Violation) -> bool {
    violation.suspect().is_some() && !matches!(violation, Violation::Mischarged { .. })
}

fn has_repair_of_its_own(violation: &Violation) -> bool {
    use Violation::{SealedOutside, Unheld, Unrevoked, Unsealed};
    matches!(violation, Unheld { .. } | Unsealed { .. } | SealedOutside { .. } | Unrevoked { .. })
}

/// Repairs the tree if any shard waits for that, and returns whether one did. It reads no pack.
pub(super) fn repair_setbacks(admin: &mut Admin, timeout: Duration) -> anyhow::Result<bool> {
    let setbacks = admin.setbacks(timeout)?;
    if setbacks.is_empty() {
        return Ok(false);
    }
    println!("Saved changes have been given up, so the tree is repaired before those shards are used.");
    let (findings, repaired) = repair(admin, |admin| Ok(admin.audit_tree(timeout)?), &setbacks, timeout)?;
    repaired.iter().for_each(|violation| println!("Repaired: {violation}"));
    ensure!(!findings.violations.iter().any(is_unsafe), INCOMPLETE);
    admin.end_setbacks(&setbacks, timeout)?;
    Ok(true)
}

/// Each with the path of the file or the sealed tree that is hurt, if that can be told.
fn describe<'a>(
    admin: &mut Admin,
    violations: impl Iterator<Item = &'a Violation>,
    victims: &[Entry],
) -> Vec<String> {
    let mut paths = BTreeMap::new();
    let mut path_of =
        |dir: Ino| paths.entry(dir).or_insert_with(|| admin.path_of(dir.origin(), dir).ok()).clone();
    let describe = |violation: &Violation| {
        let mut of_entry =
            |it: &Entry| Some(format!("{}/{}", path_of(it.dir)?.trim_end_matches('/'), it.name));
        let path = match violation {
            Violation::Unreadable { ino, .. } => {
                victims.iter().find(|entry| entry.ino == *ino).and_then(of_entry)
            }
            Violation::Dangling(entry) | Violation::BadName(entry) => of_entry(entry),
            Violation::WrongKind { entry, .. } | Violation::WrongParent { entry, .. } => of_entry(entry),
            Violation::Unsealed { top, .. } | Violation::SealedOutside { top, .. } => path_of(*top),
            _ => None,
        };
        path.map_or_else(|| violation.to_string(), |path| format!("{path}: {violation}"))
    };
    violations.map(describe).collect()
}

fn print(out: &mut impl Write, report: &Report) -> io::Result<()> {
    let Report { inodes, entries, packs, replicas, unsettled_inodes, absent_replicas, violations, repaired } =
        report;
    repaired.iter().try_for_each(|violation| writeln!(out, "Repaired: {violation}"))?;
    violations.iter().try_for_each(|violation| writeln!(out, "{violation}"))?;
    writeln!(out, "Checked {inodes} inodes, {entries} entries, {packs} packs and {replicas} replicas.")?;
    if *unsettled_inodes > 0 {
        writeln!(
            out,
            "{unsettled_inodes} inodes were on the move, and were checked only within each shard."
        )?;
    }
    absent_replicas.iter().try_for_each(|why| writeln!(out, "A replica was not compared: {why}"))?;
    if violations.is_empty() { writeln!(out, "No violations.") } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{Kind, Name};

    use super::*;

    #[test]
    fn a_file_that_counts_for_the_wrong_quota_keeps_no_shard_shut() {
        let entry =
            Entry { dir: Ino::ROOT, name: Name::new(b"file").unwrap(), ino: Ino(7), kind: Kind::File };
        let violations =
            [Violation::Mischarged { top: Ino(5), entry: entry.clone() }, Violation::Dangling(entry)];
        assert_eq!(violations.each_ref().map(is_unsafe), [false, true]);
    }
}
