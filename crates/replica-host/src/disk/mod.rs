//! A server's disk.
//!
//! ```text
//! identity              whose disk this is, and the version of its formats
//! log/                  every shard's log and hard state, in one raft-engine
//! log.damaged[.N]/      logs that were found damaged, as they were; only an operator removes them
//! checkpoints/N         shard N's checkpoint; beside it N.new while it is replaced, N.incoming while fetched
//! checkpoints/N.unproven  one of format 6 or 7 that the log did not bear out; only an operator removes it, or links it as N.own
//! passed-over/N-T-I/    shard N up to entry I of term T, which an override went on without; only an operator removes it
//! ```
//!
//! Damage is reported and then treated as absence: the start-up rule covers both. A failed sync stops the
//! process, because the kernel may have dropped the data and would not say so twice.

mod checkpoints;
mod claim;
mod error;
mod files;
mod identity;
mod inspection;
mod layout;
mod log;
mod log_files;
mod passed_over;
mod patient;
mod placed;
mod salvage;
mod steps;
#[cfg(test)]
mod tests;
#[cfg(test)]
#[path = "../../tests/host/tmpfs.rs"]
mod tmpfs;

use std::path::Path;

use deputy_proto::{Format, ServerId, ShardId};
use deputy_replica::checkpoint::{Checkpoint, Owner};
use deputy_replica::{Finished, Job, LogWrite, Machine, Position, Stored, initial_placement};

pub(crate) use self::checkpoints::Checkpoints;
pub use self::claim::mark_format;
pub use self::error::DiskError;
pub use self::identity::Identity;
pub(crate) use self::log::{Group, Log, LogReader, LogWriter};
pub(crate) use self::passed_over::Copier;
pub(crate) use self::patient::FULL_DISK_PAUSE;
#[cfg(test)]
pub(crate) use self::{log::tests::entry, steps::Step, steps::WATCHER, tmpfs::Tmpfs};

/// The bytes that logs and checkpoints take on the disk in `dir`, as far as they can be read.
pub fn disk_usage(dir: &Path) -> u64 {
    [log::DIR, checkpoints::DIR].into_iter().map(|name| files::usage(&dir.join(name))).sum()
}

/// Keeps room on the disk in `dir` for the next checkpoint of `shard`, if that can be spared. Returns how much is kept.
pub fn reserve_checkpoint(dir: &Path, shard: ShardId, bytes: u64) -> Result<u64, DiskError> {
    Checkpoints::new(dir, shard).reserve(bytes)
}

/// Makes `dir` the disk of one of a new cluster's first servers, unless it has been used before.
///
/// Each of them must be given the same `servers` and `replicas`. The caller must make sure that the cluster
/// is new: a lost disk that is formatted passes for a whole one.
pub fn format(
    dir: &Path,
    identity: Identity,
    servers: &[ServerId],
    replicas: usize,
) -> Result<(), DiskError> {
    let log = open(dir, identity, Format::NEWEST)?;
    if !salvage::logs_aside(dir)?.is_empty() {
        return Ok(());
    }
    for shard in (0..identity.shards).map(ShardId) {
        let placement = initial_placement(shard, servers, replicas);
        let mut writer = log.writer(shard);
        if placement.contains(&identity.server)
            && log.is_blank(shard)
            && !Checkpoints::new(dir, shard).exists()
        {
            writer.write(vec![LogWrite::bootstrap(placement)])?;
        }
    }
    Ok(())
}

/// The format that the disk in `dir` has, or will have once it is opened. A blank one may be joining a cluster in the
/// middle of an upgrade, so it gets the oldest that will do.
pub fn disk_format(dir: &Path, identity: Identity) -> Format {
    claim::marked_format(dir, identity).unwrap_or(Format::OLDEST).max(Format::OLDEST_WRITTEN)
}

/// Opens the disk, or claims a blank one.
pub(crate) fn open(dir: &Path, identity: Identity, if_blank: Format) -> Result<Log, DiskError> {
    let lock = claim::claim(dir, identity, if_blank)?;
    // They hold every name and the bytes of small writes. `dir` itself is the operator's, and may have other uses.
    for path in [dir.join(log::DIR), dir.join(checkpoints::DIR)].into_iter().chain(salvage::logs_aside(dir)?)
    {
        files::make_private(&path)?;
    }
    // An operator may just have copied them here.
    [log::DIR, checkpoints::DIR].into_iter().try_for_each(|name| files::sync_files(&dir.join(name)))?;
    checkpoints::prepare(dir)?;
    Log::open(dir, lock, log::FILE_BYTES)
}

pub(crate) fn load<M: Machine>(log: &LogReader, checkpoints: &Checkpoints, owner: Owner) -> Stored<M> {
    let mut checkpoint = checkpoints.load(owner).unwrap_or_else(|error| {
        tracing::error!(%error, "the checkpoint is damaged; the shard must be fetched from another server");
        None
    });
    let is_own = |it: &Checkpoint<M>| {
        it.owner.is_some() || is_borne_out(it.header.position, log) || checkpoints.is_vouched_for()
    };
    if let Some(unproven) = checkpoint.take_if(|it| !is_own(it)) {
        tracing::error!(
            shard = %owner.shard,
            index = unproven.header.position.index,
            "a checkpoint is ahead of the log, and may be another cluster's; the shard must be fetched from another server"
        );
        noted(checkpoints.keep_unproven());
    }
    let (state, entries) = log.load(checkpoint.as_ref().map_or(0, |found| found.header.position.index));
    Stored { state, checkpoint, entries }
}

/// A checkpoint of format 6 or 7 names no cluster. Another's would pass for the best copy if it were ahead of this disk's log.
/// One that is not ahead fails the digest in the first entry that is applied to it.
fn is_borne_out(checkpoint: Position, log: &LogReader) -> bool {
    let entry = log.read(checkpoint.index, checkpoint.index).unwrap_or_default();
    let mut reached = entry.iter().map(|entry| entry.position).chain([log.load(u64::MAX).0.commit]);
    reached.any(|it| it.term >= checkpoint.term && it.index >= checkpoint.index)
}

pub(crate) fn run<M: Machine>(
    job: Job<M>,
    log: &LogReader,
    checkpoints: &Checkpoints,
    owner: Owner,
) -> Finished<M> {
    match job {
        Job::Save { header, snapshot } => {
            let bytes = noted(checkpoints.save::<M>(owner, &header, &snapshot));
            Finished::Saved { position: header.position, bytes }
        }
        Job::Receive { offset, bytes } => {
            Finished::Received { is_written: noted(checkpoints.receive(offset, &bytes)).is_some() }
        }
        Job::Verify { position, bytes } => Finished::Verified {
            is_sound: noted(checkpoints.verify_incoming(owner, position, bytes)).is_some(),
        },
        Job::Install { position, bytes } => {
            Finished::Installed(noted(checkpoints.install(owner, position, bytes)))
        }
        Job::DiscardIncoming => {
            noted(checkpoints.discard_incoming());
            Finished::Discarded
        }
        Job::DiscardCheckpoint => {
            noted(checkpoints.discard());
            Finished::Discarded
        }
        Job::ReadChunk { to, checkpoint, offset, len } => {
            Finished::Chunk { to, checkpoint, offset, bytes: noted(checkpoints.read_chunk(offset, len)) }
        }
        Job::ReadLog { to, first, last } => {
            Finished::Entries { to, first, entries: noted(log.read(first, last)) }
        }
    }
}

/// The replica makes do when a job fails. The operator should still hear of it.
fn noted<T>(outcome: Result<T, DiskError>) -> Option<T> {
    outcome.inspect_err(|error| tracing::warn!(%error, "disk work failed")).ok()
}
