//! Promise 2: for each change, the earlier ones that cannot be lost without it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::births::Births;
use super::history::History;
use super::op::{Op, OpId};
use super::whereabouts::Whereabouts;
use crate::record::{Actor, Call, Ino, Kind, Worker};

pub(super) fn dependencies(history: &History, ops: &[Op], births: &Births) -> Vec<SmallVec<[u32; 4]>> {
    // A mount that has lost one change makes no other until that is accepted.
    let is_unbroken = |before: &Op, op: &Op| !history.mount(op).may_have_accepted(before.start, op.end);
    let whereabouts = Whereabouts::new(history, ops);
    let mut rests_on = vec![SmallVec::new(); ops.len()];
    // A mount's changes to a directory's names, and to the files that had a name there.
    let mut in_directory: FxHashMap<(Worker, Ino), Vec<OpId>> = FxHashMap::default();
    let mut on_file: FxHashMap<(Actor, Ino), OpId> = FxHashMap::default();
    let is_change = |op: &Op| op.call.is_change() && op.error.is_none() && op.end < history.horizon;
    for (id, op) in ops.iter().enumerate().filter(|(_, op)| is_change(op)) {
        let mut add = |earlier: OpId| rests_on[id].push(earlier as u32);
        for ino in op.call.directories().chain(op.call.subject()) {
            births.get(ino).filter(|birth| birth.op != id).inspect(|birth| add(birth.op));
        }
        let modified = op.call.subject().filter(|_| op.call.directories().next().is_none());
        let dirs = match modified {
            Some(file) => whereabouts.dirs_naming(file, op),
            None => op.call.directories().collect(),
        };
        let below = match op.call {
            Call::Rename { ino: Some(top), kind: Kind::Directory, .. } => whereabouts.dirs_within(top, op),
            _ => Vec::new(),
        };
        for earlier in dirs.iter().chain(&below).filter_map(|&dir| in_directory.get(&(op.actor.worker, dir)))
        {
            // Two changes of names back, since the last may overlap others. Those rest on the rest in turn.
            let mut steps = 0;
            for &before in earlier.iter().rev().filter(|&&before| ops[before].end < op.start) {
                if is_unbroken(&ops[before], op) {
                    add(before);
                }
                steps += u8::from(ops[before].call.directories().next().is_some());
                if steps == 2 {
                    break;
                }
            }
        }
        dirs.into_iter().for_each(|dir| in_directory.entry((op.actor.worker, dir)).or_default().push(id));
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
    }
    rests_on
}
