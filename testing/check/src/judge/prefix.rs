//! Promise 2: for each change, the earlier ones that cannot be lost without it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::births::Births;
use super::excuses::Excuses;
use super::history::History;
use super::op::{Op, OpId};
use crate::record::{Actor, Call, Ino, MILLISECOND, Name, Time, Worker};

/// A mount answers nothing between the end of its lease and its eviction, half a second later. So two calls
/// that took less than this together were made in one session.
const ONE_SESSION: i64 = 250 * MILLISECOND;

pub(super) fn dependencies(
    history: &History,
    ops: &[Op],
    births: &Births,
    excuses: Option<&Excuses>,
) -> Vec<SmallVec<[u32; 4]>> {
    let shared_since = shared_directories(ops);
    let is_one_session = |before: &Op, op: &Op| {
        op.end - before.start < ONE_SESSION
            || excuses.is_some_and(|excuses| !excuses.may_be_evicted(op.actor.worker, before.start, op.end))
    };
    let mut rests_on = vec![SmallVec::new(); ops.len()];
    // A mount's changes to a directory's names, and to the contents of the files that it made there.
    let mut in_directory: FxHashMap<(Worker, Ino), Vec<OpId>> = FxHashMap::default();
    let mut on_file: FxHashMap<(Actor, Ino), OpId> = FxHashMap::default();
    let is_change = |op: &Op| op.call.is_change() && op.error.is_none() && op.end < history.horizon;
    for (id, op) in ops.iter().enumerate().filter(|(_, op)| is_change(op)) {
        let mut add = |earlier: OpId| rests_on[id].push(earlier as u32);
        for ino in op.call.directories().chain(op.call.subject()) {
            births.get(ino).filter(|birth| birth.op != id).inspect(|birth| add(birth.op));
        }
        for dir in op.call.directories() {
            let earlier = in_directory.entry((op.actor.worker, dir)).or_default();
            // A damaged directory takes no new entries, so no DONE can follow a lost part. Once a call has failed,
            // it does let the job clean up; and in a shared directory only the lost names stay damaged.
            let is_guarded = adds_to(op, dir)
                && shared_since.get(&dir).is_none_or(|&since| op.end + history.uncertainty < since);
            // Two steps back, since the last may overlap others. Those steps rest on the rest in turn.
            let mut steps = 0;
            for &before in earlier.iter().rev().filter(|&&before| ops[before].end < op.start) {
                let holds = match ops[before].call {
                    Call::Write { file, .. } => {
                        is_guarded
                            && births
                                .get(file)
                                .is_some_and(|birth| op.end + history.uncertainty < birth.only_name_until)
                    }
                    _ => {
                        is_guarded
                            || is_one_session(&ops[before], op)
                            || !history.mount(op).may_have_reported(ops[before].start, op.end)
                    }
                };
                if holds && !history.mount(op).may_have_started_afresh(ops[before].start, op.end) {
                    add(before);
                }
                steps += u8::from(if is_guarded {
                    adds_to(&ops[before], dir)
                } else {
                    ops[before].call.directories().next().is_some()
                });
                if steps == 2 {
                    break;
                }
            }
            earlier.push(id);
        }
        // A file lives on its first directory's shard, and a session loses a suffix.
        let Some(file) = op.call.subject() else { continue };
        let birth = births.get(file);
        let (is_on_file, is_on_its_shard) = match op.call {
            Call::Rename { from, .. } => (false, birth.is_some_and(|birth| birth.at == from)),
            Call::Create { .. } | Call::Link { .. } => (false, false),
            _ => (true, true),
        };
        if let Some(&before) = on_file.get(&(op.actor, file))
            && is_on_its_shard
            && op.end - ops[before].start < ONE_SESSION
        {
            add(before);
        }
        if is_on_file {
            on_file.insert((op.actor, file), id);
        }
        if let (Call::Write { .. }, Some(birth)) = (&op.call, birth)
            && ops[birth.op].actor.worker == op.actor.worker
        {
            in_directory.entry((op.actor.worker, birth.at.dir)).or_default().push(id);
        }
    }
    rests_on
}

fn adds_to(op: &Op, dir: Ino) -> bool {
    matches!(op.call, Call::Create { at, .. } | Call::Link { to: at, .. } | Call::Rename { to: at, .. } if at.dir == dir)
}

/// When a second mount first tried to change each directory's names. Looking does not make one shared.
fn shared_directories(ops: &[Op]) -> FxHashMap<Ino, Time> {
    let (mut first_user, mut shared_since) = (FxHashMap::default(), FxHashMap::default());
    for op in ops.iter().filter(|op| !op.call.is_read()) {
        // Other rounds are made in that directory too.
        let holds_rounds = matches!(op.call, Call::Create { at, .. } if matches!(at.name, Name::Round(_)));
        for dir in op.call.directories() {
            if *first_user.entry(dir).or_insert(op.actor.worker) != op.actor.worker || holds_rounds {
                shared_since.entry(dir).or_insert(op.start);
            }
        }
    }
    shared_since
}
