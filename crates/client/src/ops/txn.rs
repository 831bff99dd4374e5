//! A change that spans shards: two-phase commit, through this client's own streams.
//!
//! Each step is a record behind everything that came before it on its shard, so the change cannot commit
//! without all that it depends on. The inodes involved are not used until it is decided.
//!
//! One shard's outage must not keep others from what lies on another, so a recall is held up only briefly. Before
//! the commit, the transaction is then aborted, and its call starts over. After it, the rights go back all the
//! same, and their shard learns the outcome from the coordinator.
//!
//! Nor must the object store's outage. Another thread's write can get into a stream ahead of a step. If the step is
//! stuck there, it is *withdrawn*, and the call starts over and waits for that upload with nothing locked.

use deputy_namespace::effects;
use deputy_proto::probe::{self, Bug, Witness};
use deputy_proto::{Change, Ino, Instant, Record, Seq, ShardId, TxnId, stable_hash};

use super::attempt::Attempt;
use super::sync;
use crate::api::{Done, FsError};
use crate::calls::{InTxn, Stage};
use crate::runtime::{OpResult, Wait};
use crate::session::Sessions;
use crate::stream::{Obstacle, SLOW_UPLOAD};
use crate::txn::{Outcome, Phase, Txn};
use crate::writeback::Writeback;

/// Where a directory goes if it is relocated.
pub(super) fn hashed_home(sessions: &Sessions, dir: Ino) -> ShardId {
    // A client's numbers come at regular intervals, so this takes a hash that mixes well.
    ShardId((stable_hash(&dir.0.to_le_bytes()) % sessions.shards().len() as u64) as u16)
}

/// Moves an empty directory that is held whole to its hashed home, unless it is there or that shard is full.
/// The call blocks in that transaction, and then ends with `result`, or without one starts over.
pub(super) fn relocate(at: &mut Attempt<'_>, dir: Ino, result: Option<Done>) -> OpResult<()> {
    let (origin, home) = (dir.origin(), hashed_home(at.wb.sessions, dir));
    if dir == Ino::ROOT || home == origin || at.wb.cache.home_of(dir) != origin {
        return Ok(());
    }
    at.wb.sessions.ensure_attached(at.wb.rt, home)?;
    if !at.wb.has_space(home)? {
        return Ok(());
    }
    if result.is_none() {
        ensure_can_begin(at, &[home, origin], &[dir])?;
    }
    at.wb.sessions.refill_numbers(at.wb.rt, home);
    let node = &at.wb.cache[dir];
    let change = Change::Relocate { dir, home, parent: node.parent().unwrap_or(dir), attr: *node.attr() };
    // The new home coordinates, so the directory is there before its origin redirects anybody.
    Err(begin(at, change, &[home, origin], result).into())
}

/// Blocks until the `earlier` batches are saved, but for those that a transaction on these `shards` follows anyway.
/// Its call waits in any case, and it is better for that to wait now, with nothing locked and nothing to lose.
pub(super) fn ensure_earlier_saved(
    at: &mut Attempt<'_>,
    shards: &[ShardId],
    earlier: Vec<(ShardId, Seq)>,
) -> OpResult<()> {
    // Work that is done while it waits is not earlier.
    let before_call = at.call.earlier_work(|| at.wb.unsaved_work());
    let mut outcome = Ok(());
    for (shard, seq) in earlier.into_iter().filter(|(shard, _)| !shards.contains(shard)) {
        if let Some(&(_, last)) = before_call.iter().find(|&&(of, _)| of == shard) {
            outcome = outcome.and(at.wb.ensure_saved(shard, seq.min(last)));
        }
    }
    outcome
}

/// Blocks until a transaction on these `inodes` of these `shards` would lock them only for a moment.
pub(super) fn ensure_can_begin(at: &mut Attempt<'_>, shards: &[ShardId], inodes: &[Ino]) -> OpResult<()> {
    let retries = at.call.retries();
    let flushed_at = *retries.flushed_at.get_or_insert_with(|| {
        shards.iter().for_each(|&shard| at.wb.ensure_sealed(shard, at.wb.stream(shard).open_seq()));
        at.wb.rt.now()
    });
    if !at.txns.has_room() {
        return Err(Wait::TxnEnd.into());
    }
    if shards.iter().filter_map(|&shard| at.wb.stream(shard).obstacle()).any(|it| it.since() <= flushed_at) {
        return Err(Wait::Ready.into());
    }
    // A recall that aborted the last try gets its turn first.
    let caused_abort =
        |&&ino: &&Ino| at.recalls.recalled_since(ino).is_some_and(|since| since <= retries.aborted_at);
    inodes.iter().find(caused_abort).map_or(Ok(()), |&ino| Err(Wait::Recall(ino).into()))
}

/// Sends the prepares, and returns what the call must wait for. The first of `shards` coordinates.
pub(super) fn begin(at: &mut Attempt<'_>, change: Change, shards: &[ShardId], result: Option<Done>) -> Wait {
    probe::reached("began a transaction");
    let (wb, coordinator) = (&mut at.wb, shards[0]);
    let session = wb.sessions[coordinator].id().expect("rights and links come with a session");
    let id = TxnId { coordinator, session, number: at.txns.next_number() };
    // Attributes from before the change must not reach the shard after it.
    effects(&change).for_each(|effect| wb.write_out(effect.subject()));
    if let Change::Rename { from, to, .. } = &change {
        // Now as well as at the end: a purge of the source that ends meanwhile may have missed the name.
        wb.cache.carry_ttl(wb.rt, from, to);
    }
    let prepare =
        |&shard| (shard, push_step(wb, shard, &change, Record::Prepare { txn: id, change: change.clone() }));
    let prepares: Vec<(ShardId, Seq)> = shards[1..].iter().map(prepare).collect();
    shards.iter().for_each(|&shard| wb.flush(shard));
    wb.rt.counters_mut().blocking_round_trips += 2;

    let work = match change {
        Change::Relocate { dir, .. } if result.is_some() => Some((dir.origin(), wb.cache[dir].created_in())),
        _ => None,
    };
    let (shard, seq) = prepares[0];
    at.txns.begin(id, change, prepares, at.call.txn_hold());
    let stage = InTxn { id, result: result.map(Done::without_ttls), work, has_lost_work: false };
    at.call.set_stage(Stage::InTxn(Box::new(stage)));
    watch_recalls(at, id);
    watch_steps(at, id);
    Wait::Saved(shard, seq)
}

/// Returns the call's result, or `None` if the call is to start over.
pub(super) fn resume(at: &mut Attempt<'_>, stage: Box<InTxn>) -> OpResult<Option<Done>> {
    let outcome = match advance(at, stage.id) {
        Ok(outcome) => outcome,
        Err(blocked) => {
            at.call.set_stage(Stage::InTxn(stage));
            return Err(blocked);
        }
    };
    if outcome == Outcome::Aborted {
        let withdraw = |shard, seq| at.wb.append(shard).withdraw_step(seq, stage.id.number);
        at.txns.get_mut(stage.id).abort(withdraw);
    }
    let txn = at.txns.end(at.wb.rt, stage.id);
    if outcome == Outcome::Unknown {
        probe::reached("lost track of a transaction");
        return Err(FsError::Lost.into());
    }
    let committed = outcome == Outcome::Committed;
    finish(at, &txn, committed);
    at.call.retries().flushed_at = None;
    if stage.has_lost_work {
        probe::reached("lost a directory while relocating it");
        return Err(FsError::Lost.into());
    }
    match (stage.result, stage.work) {
        _ if at.call.is_abandoned() => Err(FsError::Interrupted.into()),
        // The directory that it made may have been lost meanwhile, without this client having heard.
        (Some(result), Some((shard, _)))
            if !committed && at.wb.sessions[shard].ensure_lease(at.now()).is_err() =>
        {
            sync::return_when_saved(at, result).map(Some)
        }
        // A directory that could not be relocated is as good where it is.
        (result, _) => Ok(result.filter(|_| committed || matches!(txn.change(), Change::Relocate { .. }))),
    }
}

/// Takes the next step, if it can. Blocks until the outcome is settled.
fn advance(at: &mut Attempt<'_>, id: TxnId) -> OpResult<Outcome> {
    if withdraw_if_stuck(at, id) {
        return Ok(Outcome::Aborted);
    }
    let is_read_only = at.losses.any() && !probe::planted(Bug::RemoveAfterLoss);
    let txn = at.txns.get_mut(id);
    let prepares = match (txn.phase(), txn.prepares()) {
        (Phase::Ended(outcome), _) => return Ok(outcome),
        (Phase::Committing(seq), _) => {
            return at.wb.ensure_saved(id.coordinator, seq).map(|()| Outcome::Committed);
        }
        (Phase::Preparing, None) => return Ok(Outcome::Aborted),
        // A caller that has died has let go of its locks, and others may be relying on them by now.
        (Phase::Preparing, _) if is_read_only || at.call.is_abandoned() => return Ok(Outcome::Aborted),
        (Phase::Preparing, Some(prepares)) => prepares,
    };
    let now = at.wb.rt.now();
    let prepared = prepares.iter().try_for_each(|&(shard, seq)| at.wb.ensure_saved(shard, seq));
    if let Err(blocked) = prepared.and_then(|()| at.wb.sessions[id.coordinator].ensure_lease(now)) {
        if at.recalls.abort_deadline(txn).is_some_and(|deadline| deadline <= now) {
            probe::reached("aborted a transaction for a recall");
            let retries = at.call.retries();
            (retries.aborts, retries.aborted_at) = (retries.aborts.saturating_add(1), now);
            return Ok(Outcome::Aborted);
        }
        watch_recalls(at, id);
        return Err(blocked);
    }
    let participants = prepares.iter().map(|&(shard, _)| shard).collect();
    let commit = Record::Commit { number: id.number, change: txn.change().clone(), participants };
    let seq = push_step(&mut at.wb, id.coordinator, txn.change(), commit);
    txn.note_committing(seq);
    let work_count = at.wb.sessions.count_work();
    at.wb.append(id.coordinator).note_commit(work_count);
    if !matches!(txn.change(), Change::Relocate { .. }) {
        let (call, batch) = (at.call.id().0, at.wb.sessions[id.coordinator].open_pack());
        probe::witness(|| Witness::Recorded { call, made: None, batch, spans_shards: true });
    }
    at.wb.flush(id.coordinator);
    watch_steps(at, id);
    Err(Wait::Saved(id.coordinator, seq).into())
}

/// Returns whether a step has been stuck for so long that the transaction must abort. If so, it has no `Commit` left.
fn withdraw_if_stuck(at: &mut Attempt<'_>, id: TxnId) -> bool {
    if watch_steps(at, id).is_none_or(|deadline| at.now() < deadline) {
        return false;
    }
    probe::reached("withdrew a stuck step of a transaction");
    at.call.retries().withdrawals += 1;
    let txn = at.txns.get_mut(id);
    if let Phase::Committing(seq) = txn.phase() {
        assert!(at.wb.append(id.coordinator).withdraw_step(seq, id.number), "a stuck batch is not ready");
        if !matches!(txn.change(), Change::Relocate { .. }) {
            probe::witness(|| Witness::Withdrawn { call: at.call.id().0 });
        }
    }
    true
}

/// Has the call woken when a step counts as stuck, and returns that time. It gets twice as long at each try, so that a
/// mount that always has a slow upload still gets it through.
fn watch_steps(at: &mut Attempt<'_>, id: TxnId) -> Option<Instant> {
    let steps = at.txns.get_mut(id).pending_steps().into_iter();
    let streams = steps.map(|(shard, seq)| (at.wb.stream(shard), seq));
    let obstacles = streams.filter_map(|(stream, seq)| stream.obstacle().filter(|_| !stream.is_ready(seq)));
    let since = obstacles.map(Obstacle::since).min()?;
    let deadline = since + SLOW_UPLOAD * (1 << at.call.retries().withdrawals.min(10));
    at.call.also_wake_on(Wait::Time(deadline));
    Some(deadline)
}

/// Has the call woken by whatever could make it abort.
fn watch_recalls(at: &mut Attempt<'_>, id: TxnId) {
    let txn = at.txns.get_mut(id);
    let deadline = at.recalls.abort_deadline(txn).map(Wait::Time);
    txn.inodes()
        .map(Wait::Recall)
        .chain([Wait::Inquiry])
        .chain(deadline)
        .for_each(|wait| at.call.also_wake_on(wait));
}

/// Adds a step of `change` to the open batch, which then depends on the rights for it.
fn push_step(wb: &mut Writeback<'_>, shard: ShardId, change: &Change, step: Record) -> Seq {
    let seq = wb.append(shard).push(step);
    wb.cache.note_dependent(change, shard, seq);
    seq
}

/// Tells the participants the outcome. After a commit, brings the cache up to date wherever its session has lasted.
fn finish(at: &mut Attempt<'_>, txn: &Txn, committed: bool) {
    for shard in txn.live_participants() {
        let seq = push_step(&mut at.wb, shard, txn.change(), Record::Finish { txn: txn.id(), committed });
        if committed {
            at.wb.cache.apply(at.wb.rt, txn.change(), shard, seq, None);
        }
    }
    match *txn.change() {
        _ if !committed => probe::reached("aborted a transaction"),
        Change::Relocate { dir, home, .. } => finish_relocation(&mut at.wb, txn, dir, home),
        _ => finish_change(at, txn),
    }
    // So that no later write can join the batch, and keep it and these rights waiting for the object store.
    txn.live_participants().for_each(|shard| at.wb.flush(shard));
}

fn finish_relocation(wb: &mut Writeback<'_>, txn: &Txn, dir: Ino, home: ShardId) {
    wb.cache.note_home(wb.rt, dir, home);
    txn.live_participants().for_each(|origin| wb.append(origin).open_batch().note_release(dir));
    if wb.cache.get_from(dir.origin(), dir).is_some() {
        match txn.phase() {
            Phase::Committing(seq) => wb.cache.relocate(dir, home, seq),
            // The session that was given the directory at its new home has ended.
            _ => wb.discard(dir),
        }
    }
}

fn finish_change(at: &mut Attempt<'_>, txn: &Txn) {
    let (wb, change) = (&mut at.wb, txn.change());
    if let Phase::Committing(seq) = txn.phase() {
        wb.cache.apply(wb.rt, change, txn.id().coordinator, seq, None);
    }
    wb.note_moved(change);
    if let Some(node) = change.named().and_then(|(_, target)| wb.cache.get_mut(target.ino)) {
        node.mark_remote();
    }
    if let Change::Link { place, .. } = change {
        at.prefixes.note_created(wb.cache, place, wb.rt.now());
    }
    if let Some(ino) = change.unlinked() {
        wb.on_unlinked(ino);
    }
    let counters = wb.rt.counters_mut();
    counters.changes += 1;
    counters.saved_changes += 1;
}
