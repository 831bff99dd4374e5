//! Link counts as registers. `unlink` does not say which file it removed, so only files that never had a
//! contested name can be counted.

use rustc_hash::FxHashMap;

use super::{Access, Effect, Found, Key};
use crate::judge::history::History;
use crate::judge::op::{Op, may_have_had_effect};
use crate::record::{Call, Entry, Ino, Kind};

pub(super) fn accesses(history: &History, ops: &[Op]) -> impl Iterator<Item = (Key, Vec<Access>)> {
    let mut files: FxHashMap<Ino, Vec<Access>> = FxHashMap::default();
    let mut named: FxHashMap<Entry, Ino> = FxHashMap::default();
    let mut contested = Vec::new();
    for op in ops {
        let (at, ino) = match op.call {
            Call::Create { at, kind: Kind::File, ino: Some(ino) } => {
                files.insert(ino, Vec::new());
                (at, ino)
            }
            Call::Link { to, ino, .. } | Call::Rename { to, ino: Some(ino), .. } => (to, ino),
            _ => continue,
        };
        if at.name.is_for_one_inode() {
            named.insert(at, ino);
        } else {
            contested.push(ino);
        }
    }
    contested.iter().for_each(|ino| drop(files.remove(ino)));

    for (id, op) in
        ops.iter().enumerate().filter(|(_, op)| op.start < history.horizon && may_have_had_effect(op))
    {
        let step = |step| Access { effect: Effect::Add(step), ..Access::read(id, Found::Anything) };
        let (file, access) = match op.call {
            Call::Create { ino, .. } => (ino, step(1)),
            Call::Link { ino, .. } => (Some(ino), step(1)),
            Call::Unlink { at } => (named.get(&at).copied(), step(-1)),
            Call::Stat { file, links, .. } if op.error.is_none() => (
                Some(file),
                Access::read(id, if links == 0 { Found::Absent } else { Found::Is(links.into()) }),
            ),
            _ => continue,
        };
        if let Some(accesses) = file.and_then(|file| files.get_mut(&file)) {
            accesses.push(access);
        }
    }
    files
        .into_iter()
        .filter(|(_, all)| all.iter().any(Access::is_read))
        .map(|(file, all)| (Key::Links(file), all))
}
