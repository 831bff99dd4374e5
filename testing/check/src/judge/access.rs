//! Takes calls apart into accesses of registers: a name in a directory, a cell of a file, and so on.

mod links;

use std::fmt;

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;

use super::history::History;
use super::op::{Op, OpId, may_have_had_effect};
use crate::record::{CELLS, Call, Cell, Entry, Ino, SECOND, Stamp, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Key {
    /// Holds an inode number.
    Name(Entry),
    /// Holds a stamp.
    Cell(Ino, u8),
    Size(Ino),
    Mode(Ino),
    Time(Ino),
    Links(Ino),
    /// Holds the append's place in the file.
    Append(Ino, Stamp),
}

/// Every register begins `Absent`, which also stands for a number that is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Value {
    Absent,
    /// Present, and fixed by the first answer that shows it.
    Unknown,
    Is(u64),
}

/// What the answer says about the register just before the call took effect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Found {
    Anything,
    Absent,
    Present,
    Is(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Effect {
    None,
    Set(Value),
    /// Sets it if absent; otherwise it must hold this already.
    Ensure(Value),
    AtLeast(u64),
    Add(i64),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Access {
    pub op: OpId,
    pub found: Found,
    pub effect: Effect,
    /// The read holds from the end of the call for ever, as for the entries of a removed directory.
    pub is_final: bool,
}

impl Access {
    pub(super) fn read(op: OpId, found: Found) -> Access {
        Access { op, found, effect: Effect::None, is_final: false }
    }

    pub(super) fn is_read(&self) -> bool {
        self.effect == Effect::None
    }
}

/// One round's calls, by what they touch.
pub(super) struct Registers<'a> {
    ops: &'a [Op],
    /// Without listings, which are added key by key because each touches every name.
    pub keys: FxHashMap<Key, Vec<Access>>,
    /// Successful listings of each directory, and reads of each log.
    pub listings: FxHashMap<Ino, Vec<OpId>>,
    /// The attempts to remove each directory that were not refused.
    removals: FxHashMap<Ino, Vec<OpId>>,
}

impl<'a> Registers<'a> {
    pub(super) fn new(history: &History, ops: &'a [Op]) -> Registers<'a> {
        let (keys, listings, removals) = Default::default();
        let mut registers = Registers { ops, keys, listings, removals };
        for (id, op) in ops.iter().enumerate() {
            if let Call::Rmdir { ino: Some(dir), .. } = op.call
                && may_have_had_effect(op)
            {
                registers.removals.entry(dir).or_default().push(id);
            }
        }
        let born = |op: &Op| op.call.subject().filter(|_| matches!(op.call, Call::Create { .. }));
        let made_exclusively: FxHashSet<Ino> = ops.iter().filter_map(born).collect();
        for (id, op) in ops.iter().enumerate().filter(|(_, op)| op.start < history.horizon) {
            // If another call made the file, this one only found it.
            if let Call::OpenOrCreate { at, ino: Some(ino) } = op.call
                && made_exclusively.contains(&ino)
            {
                registers.read(Key::Name(at), id, Found::Is(ino.0));
                continue;
            }
            if op.error.is_none() {
                registers.add_answer(id, op);
            }
            if may_have_had_effect(op) {
                registers.add_change(id, op);
            } else {
                registers.add_refusal(history, id, op);
            }
        }
        registers.keys.extend(links::accesses(history, ops));
        registers
    }

    pub(super) fn may_be_removed(&self, dir: Ino, by: Time) -> bool {
        self.removals.get(&dir).is_some_and(|ids| ids.iter().any(|&id| self.ops[id].start <= by))
    }

    fn read(&mut self, key: Key, op: OpId, found: Found) {
        self.keys.entry(key).or_default().push(Access::read(op, found));
    }

    fn add_answer(&mut self, id: OpId, op: &Op) {
        let number = |number: u8| if number == 0 { Found::Absent } else { Found::Is(number.into()) };
        match op.call {
            Call::Lookup { at, ino: Some(ino) } => self.read(Key::Name(at), id, Found::Is(ino.0)),
            Call::List { dir, ref entries } => {
                self.listings.entry(dir).or_default().push(id);
                for &(name, _) in entries {
                    self.keys.entry(Key::Name(Entry { dir, name })).or_default();
                }
            }
            Call::Read { file, ref cells } => {
                for (cell, index) in
                    cells.iter().chain([&Cell::Empty; CELLS]).take(CELLS.max(cells.len())).zip(0..=u8::MAX)
                {
                    self.read(Key::Cell(file, index), id, found_in(Some(*cell)));
                }
            }
            Call::Stat { file, cells, mode, time, .. } => {
                self.read(Key::Size(file), id, cells.map_or(Found::Anything, number));
                self.read(Key::Mode(file), id, number(mode));
                self.read(Key::Time(file), id, number(time));
            }
            Call::ReadLog { file, ref cells } => {
                self.listings.entry(file).or_default().push(id);
                for cell in cells {
                    if let Cell::Holds(stamp) = *cell {
                        self.keys.entry(Key::Append(file, stamp)).or_default();
                    }
                }
            }
            _ => {}
        }
    }

    fn add_change(&mut self, id: OpId, op: &Op) {
        let mut add = |key, found, effect| {
            self.keys.entry(key).or_default().push(Access { op: id, found, effect, is_final: false });
        };
        let inode = |ino: Option<Ino>| ino.map_or(Value::Unknown, |ino| Value::Is(ino.0));
        let number = |number: u8| if number == 0 { Value::Absent } else { Value::Is(number.into()) };
        let clear = Effect::Set(Value::Absent);
        match op.call {
            Call::Create { at, ino, .. } => add(Key::Name(at), Found::Absent, Effect::Set(inode(ino))),
            Call::OpenOrCreate { at, ino } => add(Key::Name(at), Found::Anything, Effect::Ensure(inode(ino))),
            Call::Link { to, ino, .. } => add(Key::Name(to), Found::Absent, Effect::Set(Value::Is(ino.0))),
            Call::Unlink { at } | Call::Rmdir { at, .. } => add(Key::Name(at), Found::Present, clear),
            Call::Rename { from, to, ino, replace, .. } => {
                add(Key::Name(from), ino.map_or(Found::Present, |ino| Found::Is(ino.0)), clear);
                add(
                    Key::Name(to),
                    if replace { Found::Anything } else { Found::Absent },
                    Effect::Set(inode(ino)),
                );
            }
            Call::Write { file, cell, stamp, replaces, .. } => {
                add(Key::Cell(file, cell), found_in(replaces), Effect::Set(Value::Is(stamp.0)));
                add(Key::Size(file), Found::Anything, Effect::AtLeast(u64::from(cell) + 1));
            }
            Call::Truncate { file, cells } => {
                (cells..CELLS as u8).for_each(|cell| add(Key::Cell(file, cell), Found::Anything, clear));
                add(Key::Size(file), Found::Anything, Effect::Set(number(cells)));
            }
            Call::Chmod { file, mode } => add(Key::Mode(file), Found::Anything, Effect::Set(number(mode))),
            Call::Touch { file, time } => add(Key::Time(file), Found::Anything, Effect::Set(number(time))),
            Call::Append { file, stamp } => {
                add(Key::Append(file, stamp), Found::Absent, Effect::Set(Value::Unknown))
            }
            _ => {}
        }
    }

    /// A refusal is an answer too.
    fn add_refusal(&mut self, history: &History, id: OpId, op: &Op) {
        match (&op.call, op.error) {
            (Call::Lookup { at, .. } | Call::Unlink { at } | Call::Rmdir { at, .. }, Some(Errno::NOENT)) => {
                self.read(Key::Name(*at), id, Found::Absent);
            }
            // The error may instead be about the new directory, if that was removed or lost.
            (Call::Rename { from, to, .. }, Some(Errno::NOENT))
                if !self.may_be_removed(to.dir, op.end + history.uncertainty)
                    && !history.mount(op).may_have_reported(op.start - 30 * SECOND, op.end + 30 * SECOND) =>
            {
                self.read(Key::Name(*from), id, Found::Absent);
            }
            (
                Call::Create { at, .. } | Call::Link { to: at, .. } | Call::Rename { to: at, .. },
                Some(Errno::EXIST),
            )
            | (Call::Rmdir { at, .. }, Some(Errno::NOTEMPTY)) => {
                self.read(Key::Name(*at), id, Found::Present)
            }
            _ => {}
        }
    }

    /// Everything that bears on one key, in order of start.
    pub(super) fn accesses(&self, key: Key, is_kept: impl Fn(OpId) -> bool) -> Vec<Access> {
        let mut accesses = self.keys[&key].clone();
        if let Key::Name(Entry { dir: ino, .. }) | Key::Append(ino, _) = key {
            let listings = self.listings.get(&ino).into_iter().flatten();
            accesses.extend(listings.map(|&id| Access::read(id, listed(&self.ops[id].call, key))));
            let removals = self.removals.get(&ino).into_iter().flatten().filter(|&&id| is_kept(id));
            accesses.extend(removals.map(|&id| Access { is_final: true, ..Access::read(id, Found::Absent) }));
            accesses.sort_by_key(|access| access.op);
        }
        accesses
    }
}

/// What a listing, or a read of a log, shows for one key.
pub(super) fn listed(call: &Call, key: Key) -> Found {
    let value = match (call, key) {
        (Call::List { entries, .. }, Key::Name(at)) => {
            entries.binary_search_by_key(&at.name, |(name, _)| *name).ok().map(|index| entries[index].1.0)
        }
        (Call::ReadLog { cells, .. }, Key::Append(_, stamp)) => {
            cells.iter().position(|cell| *cell == Cell::Holds(stamp)).map(|index| index as u64)
        }
        _ => return Found::Anything,
    };
    value.map_or(Found::Absent, Found::Is)
}

fn found_in(cell: Option<Cell>) -> Found {
    match cell {
        Some(Cell::Empty) => Found::Absent,
        Some(Cell::Holds(stamp)) => Found::Is(stamp.0),
        Some(Cell::Torn) | None => Found::Anything,
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Key::Name(at) => at.fmt(f),
            Key::Cell(file, cell) => write!(f, "cell {cell} of {file}"),
            Key::Size(file) => write!(f, "the size of {file}"),
            Key::Mode(file) => write!(f, "the mode of {file}"),
            Key::Time(file) => write!(f, "the time of {file}"),
            Key::Links(file) => write!(f, "the link count of {file}"),
            Key::Append(file, stamp) => write!(f, "append {stamp} in {file}"),
        }
    }
}
