//! In which directories an inode surely had a name: from a call that gave it one, until somebody tried to take that away.

use rustc_hash::FxHashMap;

use super::history::History;
use super::op::{Op, OpId};
use crate::record::{Call, Entry, Ino, Kind, Time};

pub(super) struct Whereabouts<'a> {
    history: &'a History,
    by_inode: FxHashMap<Ino, Vec<Stay<'a>>>,
    /// Only those of directories.
    by_parent: FxHashMap<Ino, Vec<Stay<'a>>>,
}

#[derive(Clone, Copy)]
struct Stay<'a> {
    ino: Ino,
    dir: Ino,
    given_by: &'a Op,
    until: Time,
}

impl<'a> Whereabouts<'a> {
    pub(super) fn new(history: &'a History, ops: &'a [Op]) -> Whereabouts<'a> {
        let mut threats: FxHashMap<Entry, Vec<OpId>> = FxHashMap::default();
        for (id, op) in ops.iter().enumerate() {
            if matches!(op.call, Call::Unlink { .. } | Call::Rmdir { .. } | Call::Rename { .. }) {
                op.call.entries().for_each(|at| threats.entry(at).or_default().push(id));
            }
        }
        let mut all =
            Whereabouts { history, by_inode: FxHashMap::default(), by_parent: FxHashMap::default() };
        for (id, op) in ops.iter().enumerate().filter(|(_, op)| op.error.is_none()) {
            let (at, ino, kind) = match op.call {
                Call::Create { at, ino: Some(ino), kind }
                | Call::Rename { to: at, ino: Some(ino), kind, .. } => (at, ino, kind),
                Call::Link { to, ino, .. } => (to, ino, Kind::File),
                _ => continue,
            };
            let others = threats.get(&at).into_iter().flatten().filter(|&&other| other != id);
            let next = others.map(|&other| &ops[other]).find(|it| it.end + history.uncertainty >= op.start);
            let stay =
                Stay { ino, dir: at.dir, given_by: op, until: next.map_or(Time::NEVER, |it| it.start) };
            all.by_inode.entry(ino).or_default().push(stay);
            if kind == Kind::Directory {
                all.by_parent.entry(at.dir).or_default().push(stay);
            }
        }
        all
    }

    /// The directories that named `file` throughout `op`.
    pub(super) fn dirs_naming(&self, file: Ino, op: &Op) -> Vec<Ino> {
        let stays = self.by_inode.get(&file).into_iter().flatten();
        stays.filter(|stay| self.lasts_through(stay, op)).map(|stay| stay.dir).collect()
    }

    /// `top`, and the directories that were below it throughout `op`.
    pub(super) fn dirs_within(&self, top: Ino, op: &Op) -> Vec<Ino> {
        let (mut dirs, mut next) = (vec![top], 0);
        while let Some(parent) = dirs.get(next) {
            for stay in self.by_parent.get(parent).into_iter().flatten() {
                if self.lasts_through(stay, op) && !dirs.contains(&stay.ino) {
                    dirs.push(stay.ino);
                }
            }
            next += 1;
        }
        dirs
    }

    fn lasts_through(&self, Stay { given_by, until, .. }: &Stay, op: &Op) -> bool {
        // An inode that exists has had its first name. A later one may have been lost.
        let was_given = matches!(given_by.call, Call::Create { .. })
            || given_by.actor.worker == op.actor.worker
                && given_by.end < op.start
                && !self.history.mount(op).may_have_accepted(given_by.start, op.end);
        was_given && op.end + self.history.uncertainty < *until
    }
}
