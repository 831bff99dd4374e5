//! Promise 2: for each change, the earlier ones that cannot be lost without it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::births::Births;
use super::history::History;
use super::op::{Op, OpId};
use crate::record::{Actor, Call, Ino, Worker};

pub(super) fn dependencies(history: &History, ops: &[Op], births: &Births) -> Vec<SmallVec<[u32; 4]>> {
    // A mount that has lost one change makes no other until that is accepted.
    let is_unbroken = |before: &Op, op: &Op| !history.mount(op).may_have_accepted(before.start, op.end);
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
            // Two steps back, since the last may overlap others. Those steps rest on the rest in turn.
            let mut steps = 0;
            for &before in earlier.iter().rev().filter(|&&before| ops[before].end < op.start) {
                let holds = match ops[before].call {
                    Call::Write { file, .. } => births
                        .get(file)
                        .is_some_and(|birth| op.end + history.uncertainty < birth.only_name_until),
                    _ => true,
                };
                if holds && is_unbroken(&ops[before], op) {
                    add(before);
                }
                steps += u8::from(ops[before].call.directories().next().is_some());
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
            && is_unbroken(&ops[before], op)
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
