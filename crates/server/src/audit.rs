//! This server's part in `deputy fsck`. Shard threads only hand over snapshots; all the work is done on the
//! caller's thread.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use deputy_admin::{Audit, Declined, Examination, Focus, ReplicaReport, ServerReport};
use deputy_collector::{Depth, scrub};
use deputy_fsck::{Inspection, MAX_VIOLATIONS, Summary, Violation, names_of};
use deputy_proto::ShardId;
use deputy_replica::Role;
use deputy_shard::{AuditId, Capture, Mark, Shard, Snapshot};
use deputy_store::StoreError;

use crate::shared::Shared;

/// How long a replica is given to reach a mark.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// For the first mark, returns only once it has been applied.
pub(crate) fn mark(shared: &Shared, shard: ShardId, id: AuditId, mark: Mark) -> Result<(), Declined> {
    shared.on_leader(shard, move |replica| {
        replica.machine_mut().mark(id, mark);
        Ok(())
    })?;
    match mark {
        Mark::Watch => poll(shared, shard, Instant::now(), move |core| core.is_watching(id).then_some(())),
        Mark::Capture | Mark::Compare => Ok(()),
    }
}

pub(crate) fn report(shared: &Shared, audit: &Audit) -> ServerReport {
    let (id, started) = (audit.id, Instant::now());
    let held = shared.shards.iter().map(|handle| handle.status()).filter(|status| status.role != Role::Spare);
    // They expire, so all are taken before any is looked at.
    let captures: Vec<_> = held
        .map(|status| (status.shard, poll(shared, status.shard, started, move |core| core.take_capture(id))))
        .collect();
    let report = |shard: ShardId, capture: Capture| {
        let digest = capture.snapshot.digest();
        let is_examiner = audit.examiners.get(usize::from(shard.0)) == Some(&shared.id);
        let examination = is_examiner.then(|| examine(shared, audit, capture)).transpose()?;
        Ok(ReplicaReport { digest, examination })
    };
    captures.into_iter().map(|(shard, capture)| (shard, capture.and_then(|it| report(shard, it)))).collect()
}

fn examine(shared: &Shared, audit: &Audit, capture: Capture) -> Result<Examination, Declined> {
    let summary = Summary::of(&capture.snapshot, capture.moved);
    let depth = match &audit.focus {
        Focus::PackHeaders => Depth::Headers,
        Focus::PackContents => Depth::Confirmed,
        Focus::Suspects(suspects) => {
            let inspection = Inspection::of(capture.snapshot.namespace(), suspects);
            return Ok(Examination { summary, inspection, packs: 0, unreadable: vec![], victims: vec![] });
        }
    };
    let mut packs = BTreeSet::new();
    // Not `collect`, which would first gather an id for every file.
    packs.extend(capture.snapshot.extents().map(|extent| extent.pack));
    packs.retain(|&pack| !capture.snapshot.keeps(pack));
    drop(capture.snapshot);
    let failed = |error: StoreError| Declined::Failed(error.to_string());
    let conditions = scrub(&shared.store, packs, depth).map_err(failed)?;
    let suspects = conditions.iter().filter(|(pack, condition)| pack.is_shared() && !condition.is_sound());
    let suspects = Vec::from_iter(suspects.map(|(&pack, _)| pack));
    shared.on_replica(summary.shard, move |replica| {
        suspects.into_iter().for_each(|pack| replica.machine_mut().suspect(pack))
    })?;

    // Files have been removed meanwhile, and their bytes collected. What counts is what is still needed.
    let later = fresh_snapshot(shared, summary.shard, AuditId(!audit.id.0))?;
    let faults = later.namespace().iter().filter_map(|(ino, inode)| {
        inode.extents().find_map(|extent| {
            let fault = conditions.get(&extent.pack)?.fault(extent.pack_offset, extent.len)?;
            shared.damaged_packs[usize::from(summary.shard.0)].suspect(extent.pack);
            Some((ino, Violation::Unreadable { ino, extent, why: fault.to_string() }))
        })
    });
    let (inos, unreadable): (BTreeSet<_>, _) = faults.take(MAX_VIOLATIONS).unzip();
    let victims = names_of(later.namespace(), &inos);
    Ok(Examination {
        summary,
        inspection: Inspection::default(),
        packs: conditions.len() as u64,
        unreadable,
        victims,
    })
}

/// It has everything that was committed before this call, which a deposed leader's plain snapshot might not.
fn fresh_snapshot(shared: &Shared, shard: ShardId, id: AuditId) -> Result<Snapshot, Declined> {
    [Mark::Watch, Mark::Capture].into_iter().try_for_each(|step| mark(shared, shard, id, step))?;
    Ok(poll(shared, shard, Instant::now(), move |core| core.take_capture(id))?.snapshot)
}

fn poll<T: Send + 'static>(
    shared: &Shared,
    shard: ShardId,
    since: Instant,
    look: impl Fn(&mut Shard) -> Option<T> + Copy + Send + 'static,
) -> Result<T, Declined> {
    loop {
        if let Some(found) = shared.on_replica(shard, move |replica| look(replica.machine_mut()))? {
            return Ok(found);
        }
        if since.elapsed() > PATIENCE {
            return Err(Declined::Busy(format!("its replica of shard {shard} has not caught up")));
        }
        thread::sleep(POLL_INTERVAL);
    }
}
