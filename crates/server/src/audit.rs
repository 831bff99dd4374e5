//! This server's part in `deputy fsck`. Shard threads only hand over snapshots; all the work is done on others.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::mem::discriminant;
use std::thread;
use std::time::{Duration, Instant};

use deputy_admin::{
    Audit, Declined, DoubtfulPack, Examination, Focus, Harm, Lending, ReplicaReport, ServerReport,
};
use deputy_collector::{Condition, Depth, scrub};
use deputy_fsck::{Inspection, MAX_VIOLATIONS, Summary, Violation, names_of};
use deputy_proto::{Extent, PackId, ShardId};
use deputy_replica::Role;
use deputy_shard::{AuditId, Capture, Mark, Shard, Snapshot};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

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
        let examination = is_examiner.then(|| examine(&audit.focus, capture));
        ReplicaReport { digest, examination }
    };
    // Half of the processors stay for the server's work.
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    let (captures, reports) = (Mutex::new(captures), Mutex::new(ServerReport::new()));
    let next = || captures.lock().pop();
    let work = || {
        while let Some((shard, capture)) = next() {
            let report = capture.map(|it| report(shard, it));
            reports.lock().insert(shard, report);
        }
    };
    thread::scope(|scope| {
        // With fewer threads it only takes longer.
        (1..threads)
            .for_each(|_| drop(thread::Builder::new().name("audit".into()).spawn_scoped(scope, work)));
        work();
    });
    reports.into_inner()
}

fn examine(focus: &Focus, Capture { snapshot, moved }: Capture) -> Examination {
    let summary = Summary::of(&snapshot, moved);
    if let Focus::Suspects(suspects) = focus {
        return Examination {
            summary,
            inspection: Inspection::of(snapshot.namespace(), suspects),
            packs: vec![],
            lending: Lending::default(),
        };
    }
    let mut ends = FxHashMap::<PackId, u32>::default();
    for extent in snapshot.extents() {
        let end = ends.entry(extent.pack).or_default();
        *end = extent.pack_offset.saturating_add(extent.len).max(*end);
    }
    let packs = ends.into_iter().filter(|&(pack, _)| !snapshot.keeps(pack)).collect();
    let lending = Lending {
        latest_loan: snapshot.latest_loan(),
        oldest_open_loan: snapshot.oldest_open_loan(),
        held: (!snapshot.awaits_release()).then(|| snapshot.holds().keys().copied().collect()),
    };
    Examination { summary, inspection: Inspection::default(), packs, lending }
}

/// Those of `packs` whose bytes, up to the given end, can't all be read.
pub(crate) fn doubtful_packs(
    shared: &Shared,
    packs: &[(PackId, u32)],
    reads_contents: bool,
) -> Result<Vec<DoubtfulPack>, Declined> {
    let conditions = read(shared, packs.iter().map(|&(pack, _)| pack), reads_contents)?;
    let doubt = |&(pack, end): &(PackId, u32)| {
        let is_damaged = !conditions[&pack].is_undamaged();
        (is_damaged || conditions[&pack].fault(0, end).is_some()).then_some(DoubtfulPack { pack, is_damaged })
    };
    Ok(packs.iter().filter_map(doubt).collect())
}

pub(crate) fn find_harm(
    shared: &Shared,
    shard: ShardId,
    packs: &[DoubtfulPack],
    reads_contents: bool,
) -> Result<Harm, Declined> {
    shared.on_leader(shard, |_| Ok(()))?;
    let those = |is_damaged| packs.iter().filter(move |it| it.is_damaged == is_damaged).map(|it| it.pack);
    let mut conditions = read(shared, those(true), reads_contents)?;
    conditions.extend(read(shared, those(false), false)?);
    let suspects = conditions.iter().filter(|(pack, condition)| pack.is_shared() && !condition.is_sound());
    let suspects = Vec::from_iter(suspects.map(|(&pack, _)| pack));
    shared.on_replica(shard, move |replica| {
        suspects.into_iter().for_each(|pack| replica.machine_mut().suspect(pack))
    })?;

    // Files have been removed meanwhile, and their bytes collected. What counts is what is still needed.
    let later = fresh_snapshot(shared, shard, AuditId(RandomState::new().hash_one(())))?;
    // The packs of one lost node must not hide other damage.
    let mut counts = FxHashMap::<_, usize>::default();
    let faults = later.namespace().iter().filter_map(|(ino, inode)| {
        inode.extents().find_map(|extent| {
            let place = later.place_in_store(extent.source());
            let fault = conditions.get(&place.pack)?.fault(place.offset, place.len)?;
            shared.damaged_packs[usize::from(shard.0)].suspect(place.pack);
            let extent = Extent { pack: place.pack, pack_offset: place.offset, ..extent };
            let count = counts.entry((discriminant(&fault), place.pack.shard)).or_default();
            *count += 1;
            (*count <= MAX_VIOLATIONS)
                .then(|| (ino, Violation::Unreadable { ino, extent, why: fault.to_string() }))
        })
    });
    let (inos, unreadable): (BTreeSet<_>, _) = faults.unzip();
    Ok(Harm { unreadable, victims: names_of(later.namespace(), &inos) })
}

fn read(
    shared: &Shared,
    packs: impl Iterator<Item = PackId>,
    reads_contents: bool,
) -> Result<FxHashMap<PackId, Condition>, Declined> {
    let depth = if reads_contents { Depth::Confirmed } else { Depth::Headers };
    scrub(&shared.store, packs, depth).map_err(|error| Declined::Failed(error.to_string()))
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
