//! `deputy job finish`.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use deputy_cluster::ClusterId;
use rustix::process::{Signal, Uid};
use serde_json::json;

use super::messages::Request;
use super::processes;
use super::supervisor::{FAILURE, say};
use super::whereabouts::{self, Whereabouts};
use crate::control::bulk::paths::either_form;
use crate::kernel::{DeviceNumber, Peer};
use crate::workspaces::{Record, Verdict, Worker};
use crate::{control, link};

pub(super) const KEEPER_HAS_DIED: &str = "the job's keeper has died, and its work is not known to be saved";
pub(super) const NO_JOB: &str = "no job has been started there on this mount";
const OWN_WORK_IS_LOST: &str =
    "a job has ended, and what you wrote in its directory is not known to be saved";
/// A keeper that is just ending takes a connection, and drops it.
const ATTEMPTS: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    /// The job's directory
    #[arg(value_parser = either_form::<PathBuf>())]
    dir: PathBuf,
    // Gains nothing to measure. Off since most jobs succeed. Turn it on after a step has failed. No journal entry.
    /// The job has failed, so publish none of its caches. Its work is saved all the same
    #[arg(long)]
    failed: bool,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object, with `path`, `saved`, `lost` and `error`
    #[arg(long)]
    json: bool,
}

pub(super) fn run(args: &Args) -> Result<ExitCode> {
    let verdict = finish(&args.dir, args.failed).with_context(|| args.dir.display().to_string());
    let (is_saved, is_lost, error) = match verdict {
        Ok(Verdict { loss, unpublished, log }) => {
            let _ = io::stderr().write_all(log.as_bytes());
            (loss.is_none(), loss.is_some(), loss.or(unpublished))
        }
        Err(error) => (false, false, Some(format!("{error:#}"))),
    };
    error.iter().for_each(say);
    let status = if is_lost { FAILURE } else { error.is_some().into() };
    if args.json {
        let report =
            json!({ "path": args.dir.to_string_lossy(), "saved": is_saved, "lost": is_lost, "error": error });
        // The status must not depend on it.
        let _ = writeln!(io::stdout(), "{report}");
    }
    Ok(status.into())
}

fn finish(dir: &Path, has_failed: bool) -> Result<Verdict> {
    let found = match Whereabouts::of(dir).map(|it| (it.device, it.record)) {
        Ok(found) if found.1.exists() => Ok(found),
        other => whereabouts::of_removed(dir).map_or(other, Ok),
    };
    // That lets the caller remove things again. A mount that does not answer goes on refusing it.
    let hear_of_loss = |device, dir| {
        let had_work = control::ask_device(device, &control::Request::HearOfLoss { dir }).unwrap_or(false);
        had_work.then(|| Verdict { loss: Some(OWN_WORK_IS_LOST.into()), ..Verdict::default() })
    };
    let (device, record) = match found {
        Ok(found) => found,
        Err(error) => {
            return whereabouts::mount_of_missing(dir).and_then(|it| hear_of_loss(it, None)).ok_or(error);
        }
    };
    match hear_verdict(device, &record, has_failed)? {
        Some(verdict) if verdict.loss.is_none() => Ok(verdict),
        Some(verdict) => {
            hear_of_loss(device, Some(record.dir));
            Ok(verdict)
        }
        // Another directory may have taken the name of the job's.
        None => hear_of_loss(device, None).context(NO_JOB),
    }
}

fn hear_verdict(device: DeviceNumber, record: &Record, has_failed: bool) -> Result<Option<Verdict>> {
    for _ in 0..ATTEMPTS {
        let Some(keeper) = record.connect()? else {
            return control::ask_device(device, &control::Request::FinishJob { dir: record.dir });
        };
        if let Ok(answer) = exchange(&keeper, has_failed) {
            return answer.map(Some).map_err(|refusal| anyhow!(refusal));
        }
    }
    bail!("the job's keeper takes no command, and may have too many")
}

/// Waits for as long as the servers are away.
pub(super) fn ask(keeper: &UnixStream, has_failed: bool) -> io::Result<Verdict> {
    exchange(keeper, has_failed)?.map_err(io::Error::other)
}

/// Returns once the keeper has ended.
fn exchange(mut keeper: &UnixStream, has_failed: bool) -> io::Result<Result<Verdict, String>> {
    link::send(keeper, &Request::Finish { has_failed });
    let (answer, _) = link::receive_with(keeper)?;
    let _ = keeper.read(&mut [0]);
    Ok(answer)
}

/// For a cluster that is being taken down. Finishes as failed the jobs that `deputy job start` has begun on the mount at `mountpoint`, since
/// nothing else would end them. Returns the directories of those that are not known to have saved their work within `patience`.
pub fn finish_all(cluster: ClusterId, mountpoint: &Path, patience: Duration) -> Vec<PathBuf> {
    let (deadline, mut unsaved) = (Instant::now() + patience, Vec::new());
    let Ok(records) = Record::all_of(Worker::key_of(cluster, mountpoint)) else {
        return vec![mountpoint.into()];
    };
    for record in records {
        let path = match record.start() {
            Ok(Some(start)) if start.must_be_finished => start.path.into(),
            Ok(_) => continue,
            Err(_) => mountpoint.into(),
        };
        let verdict = match record.connect() {
            Ok(Some(keeper)) => {
                let left = deadline.saturating_duration_since(Instant::now()).max(Duration::from_millis(1));
                let verdict = keeper.set_read_timeout(Some(left)).and_then(|()| ask(&keeper, true)).ok();
                // Its daemon then tries to save for a while, and ends.
                if let (None, Ok(peer)) = (&verdict, Peer::of(&keeper)) {
                    processes::signal(peer.pid.as_slice(), Signal::KILL);
                }
                verdict
            }
            _ => record.take_verdict(Uid::ROOT).ok().flatten(),
        };
        unsaved.extend(verdict.is_none_or(|it| it.loss.is_some()).then_some(path));
    }
    unsaved
}
