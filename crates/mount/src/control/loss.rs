//! `deputy loss`: what a mount has lost, and accepting it.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};

use super::{Request, ask};
use crate::loss::report::LossReport;

const SYNC_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Where the file system is mounted
    mountpoint: PathBuf,
    // Gains a writable mount again; nothing to measure. Off since a job that still runs would then sync with success
    // over its lost work. Turn it on once those jobs have ended. See journal/decisions/rights/loss.md.
    /// Let changes and syncs succeed again, without what is shown as lost; for root
    #[arg(long)]
    accept: bool,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Fails while there is a loss that has not been accepted.
pub fn run(args: Args) -> Result<()> {
    let mut report: LossReport = ask(&args.mountpoint, &Request::ShowLoss)?;
    if args.accept && report.is_open() {
        drain_kernel(&args.mountpoint);
        report = ask(&args.mountpoint, &Request::ShowLoss)?;
    }
    let mut out = io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    } else {
        print(&report, &mut out)?;
    }
    if !report.is_open() {
        return Ok(());
    }
    if !args.accept {
        let (whose, its) = if report.users.is_some() { ("those users' ", "their") } else { ("", "its") };
        bail!(
            "{whose}changes and syncs on this mount fail until you stop {its} jobs, and run `deputy loss {} --accept`",
            args.mountpoint.display()
        );
    }
    ask::<()>(&args.mountpoint, &Request::AcceptLoss { seen: report.latest })?;
    // A `syncfs` that a job's listener fails never gets as far as the kernel's error.
    drain_kernel(&args.mountpoint);
    if !args.json {
        writeln!(out, "Accepted. Changes and syncs succeed again, and speak for none of this.")?;
    }
    Ok(())
}

/// Prints what the mount at `path` has lost, if anything.
pub(crate) fn describe(path: &Path, out: &mut impl Write) -> Result<()> {
    let report: LossReport = ask(path, &Request::ShowLoss)?;
    Ok(if report.is_open() { print(&report, out) } else { Ok(()) }?)
}

/// Leaves nothing of the loss in the kernel. That may hold stores which were made meanwhile, and it keeps the error of a
/// refused write-back for the next `syncfs`, whoever calls it. So this calls one, but does not wait long for servers.
fn drain_kernel(mountpoint: &Path) {
    let (mountpoint, (done, ended)) = (mountpoint.to_owned(), mpsc::sync_channel(1));
    thread::spawn(move || done.send(File::open(mountpoint).map(rustix::fs::syncfs)));
    let _ = ended.recv_timeout(SYNC_PATIENCE);
}

fn print(report: &LossReport, out: &mut impl Write) -> io::Result<()> {
    if !report.is_open() {
        return writeln!(out, "Nothing is lost.");
    }
    if report.follows_crash {
        writeln!(
            out,
            "An earlier mount here ended without saving. Changes that had not been synced, stores through mappings and locks may be lost."
        )?;
    }
    if report.count == 0 {
        return Ok(());
    }
    let (times, changes) = (counted(report.count, "time"), counted(report.changes, "unsaved change"));
    writeln!(out, "This mount has lost work {times}, with {changes} in all.")?;
    if let Some(users) = &report.users {
        let ids = Vec::from_iter(users.iter().map(u32::to_string)).join(", ");
        writeln!(out, "That stops only the users who had those files open: {ids}.")?;
    }
    for loss in &report.losses {
        let locks = format!("the locks on {}", counted(loss.locks, "file"));
        let what = match (loss.changes, loss.locks) {
            (0, _) => locks,
            (changes, 0) => counted(changes, "change"),
            (changes, _) => format!("{} and {locks}", counted(changes, "change")),
        };
        let among = if loss.paths.is_empty() { "" } else { ", among them:" };
        writeln!(out, "{}: {}. It lost {what}{among}", loss.time, loss.why)?;
        loss.paths.iter().try_for_each(|path| writeln!(out, "    {path}"))?;
    }
    match report.count.saturating_sub(report.losses.len() as u64) {
        0 => Ok(()),
        more => writeln!(out, "The mount's log has the other {more}."),
    }
}

fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
