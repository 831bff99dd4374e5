//! Decides whether some order of the calls on one key explains all their answers.
//!
//! This is a search for a linearization, with one addition. A change that may be lost can become a *ghost*:
//! its own mount sees it, no other ever does, and it is gone once another mount has touched the key, once the
//! same mount has made a change that is kept, or once the actor has been told of the loss.
//!
//! The search sweeps through time with the set of all possible states, and orders a call only when it has
//! to, at the return of some call. A read that changes nothing is ordered as soon as it fits.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::access::{Access, Effect, Found, Value};
use super::fate::{Fate, Fates};
use super::history::History;
use super::op::{Op, OpId};
use crate::record::{Call, Time, Worker};

/// A set of calls under way, or of changes in doubt.
type Bits = u128;
const MOST_STATES: usize = 200_000;

pub(super) enum SearchResult {
    /// With the changes in doubt that every explanation keeps (`true`) or loses.
    Explained(Vec<(OpId, bool)>),
    /// No order works up to the return of the access with this index.
    Unexplained(usize),
    TooTangled,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    shared: Value,
    ghost: Option<Ghost>,
    /// The calls under way that have taken effect.
    done: Bits,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Ghost {
    worker: Worker,
    value: Value,
    until: Time,
}

/// The changes in doubt that were kept, and that were lost, on any of the ways to a state.
#[derive(Clone, Copy, Default, PartialEq)]
struct Ways {
    kept: Bits,
    lost: Bits,
}

impl Ways {
    fn union(self, other: Ways) -> Ways {
        Ways { kept: self.kept | other.kept, lost: self.lost | other.lost }
    }
}

#[derive(Clone, Copy)]
struct Pending {
    access: Access,
    worker: Worker,
    start: Time,
    end: Time,
    settled: Time,
    may_keep: bool,
    may_lose: bool,
    may_skip: bool,
    /// Its bit in `Ways`, if any.
    doubt: Bits,
    /// The calls that ended before it began, by the clock of its own mount.
    after: Bits,
}

pub(super) fn explain(history: &History, ops: &[Op], fates: &Fates, accesses: &[Access]) -> SearchResult {
    let (calls, doubts) = describe(history, ops, fates, accesses);
    let mut events = Vec::with_capacity(2 * calls.len());
    for (index, call) in calls.iter().enumerate() {
        events.extend([(call.start, false, index), (call.end + history.uncertainty, true, index)]);
    }
    events.sort_unstable();

    let start = State { shared: Value::Absent, ghost: None, done: 0 };
    let mut sweep = Sweep { states: vec![(start, Ways::default())], slots: Vec::new(), live: 0 };
    let mut slot_of = vec![None; calls.len()];
    let mut returned: Bits = 0;
    for (time, is_return, index) in events {
        if time >= history.horizon && history.horizon != Time::NEVER {
            break;
        }
        if !is_return {
            if !sweep.is_crowded_with(&calls[index]) {
                let Some(slot) = sweep.begin(calls[index]) else { return SearchResult::TooTangled };
                slot_of[index] = Some(slot);
            }
        } else if slot_of[index].is_some_and(|slot| !sweep.end(slot)) {
            return SearchResult::TooTangled;
        } else if sweep.states.is_empty() {
            return SearchResult::Unexplained(index);
        } else {
            returned |= calls[index].doubt;
        }
    }
    let ways = sweep.states.iter().fold(Ways::default(), |all, (_, ways)| all.union(*ways));
    let settled = ones((ways.kept ^ ways.lost) & returned);
    SearchResult::Explained(settled.map(|bit| (doubts[bit], ways.kept >> bit & 1 == 1)).collect())
}

fn describe(history: &History, ops: &[Op], fates: &Fates, accesses: &[Access]) -> (Vec<Pending>, Vec<OpId>) {
    let mut doubts = Vec::new();
    let mut changes: SmallVec<[&Op; 8]> = SmallVec::new();
    let mut calls = Vec::with_capacity(accesses.len());
    for &access in accesses {
        let (op, fate) = (&ops[access.op], fates.of(access.op));
        let (mut start, mut end) = (op.start, op.end);
        changes.retain(|change| change.end >= op.start);
        if access.is_final {
            start = history.horizon.min(Time::NEVER - 1) - history.uncertainty - 1;
            end = start;
        } else if access.is_read() {
            // Until a change has returned, its own kernel may show the old state, though others see the new.
            let own = changes.iter().filter(|change| change.actor.worker == op.actor.worker);
            start = own.map(|change| change.start).fold(start, Time::min);
            end = end.max(end_of_own_write(ops, accesses, access).unwrap_or(end));
        } else {
            changes.push(op);
        }
        let mut doubt = 0;
        if fate == Fate::InDoubt
            && op.call.is_change()
            && !access.is_read()
            && doubts.len() < Bits::BITS as usize
        {
            doubt = 1 << doubts.len();
            doubts.push(access.op);
        }
        let may_lose = !matches!(fate, Fate::Kept(_));
        calls.push(Pending {
            access,
            worker: op.actor.worker,
            start,
            end,
            settled: op.settled.unwrap_or(Time::NEVER),
            may_keep: !matches!(fate, Fate::Lost(_)),
            may_lose,
            may_skip: !access.is_read() && may_lose && op.error.is_some(),
            doubt,
            after: 0,
        });
    }
    // A directory is removed as of the horizon only if that had happened by then.
    for call in calls.iter_mut().filter(|call| call.access.is_final && call.start < ops[call.access.op].end) {
        call.access.found = Found::Anything;
    }
    (calls, doubts)
}

/// The kernel copies a write into its cache before it tells the mount. So a read on that mount may show those
/// bytes, and only those, before the write has taken effect for others.
fn end_of_own_write(ops: &[Op], accesses: &[Access], read: Access) -> Option<Time> {
    let (op, Found::Is(found)) = (&ops[read.op], read.found) else { return None };
    let Call::Read { .. } = op.call else { return None };
    let write = &ops[accesses.iter().find(|access| access.effect == Effect::Set(Value::Is(found)))?.op];
    (write.actor.worker == op.actor.worker && write.start <= op.end).then_some(write.end)
}

struct Sweep {
    states: Vec<(State, Ways)>,
    slots: Vec<Pending>,
    live: Bits,
}

impl Sweep {
    /// With uncertain clocks, a mount can repeat a cached read hundreds of times before the first counts as
    /// over. Repeats say next to nothing, so they are left out when room runs short. Reads during one change
    /// of their own mount all start with it; whatever explains the first of those explains its repeats.
    fn is_crowded_with(&self, call: &Pending) -> bool {
        let is_repeat = |other: &Pending| {
            other.access.is_read()
                && other.worker == call.worker
                && other.access.found == call.access.found
                && (other.end < call.start || (other.start == call.start && other.end <= call.end))
        };
        call.access.is_read()
            && self.live.count_ones() > Bits::BITS / 2
            && ones(self.live).any(|slot| is_repeat(&self.slots[slot]))
    }

    fn begin(&mut self, mut call: Pending) -> Option<usize> {
        let slot = ones(!self.live).next()?;
        let is_before = |other: &Pending| other.worker == call.worker && other.end < call.start;
        call.after =
            ones(self.live).filter(|&other| is_before(&self.slots[other])).map(|other| 1 << other).sum();
        if slot == self.slots.len() {
            self.slots.push(call);
        }
        self.slots[slot] = call;
        self.live |= 1 << slot;
        for index in 0..self.states.len() {
            self.states[index].0 = self.with_harmless_reads(self.states[index].0);
        }
        Some(slot)
    }

    /// Keeps the states in which the call has taken effect. Returns `false` if there are too many.
    fn end(&mut self, slot: usize) -> bool {
        let bit = 1 << slot;
        if self.states.iter().any(|(state, _)| state.done & bit == 0) {
            let mut reached: FxHashMap<State, Ways> = FxHashMap::default();
            let mut queue = std::mem::take(&mut self.states);
            while let Some((state, ways)) = queue.pop() {
                let known = reached.get(&state).copied();
                let ways = known.unwrap_or_default().union(ways);
                if known == Some(ways) {
                    continue;
                }
                reached.insert(state, ways);
                if reached.len() > MOST_STATES {
                    return false;
                }
                if state.done & bit == 0 {
                    for next in self.ready(state) {
                        self.slots[next].take_effect(state, |after, way| {
                            let after =
                                self.with_harmless_reads(State { done: state.done | 1 << next, ..after });
                            queue.push((after, ways.union(way)));
                        });
                    }
                }
            }
            self.states = reached.into_iter().filter(|(state, _)| state.done & bit != 0).collect();
        }
        self.live &= !bit;
        self.states.iter_mut().for_each(|(state, _)| state.done &= !bit);
        ones(self.live).for_each(|other| self.slots[other].after &= !bit);
        true
    }

    fn ready(&self, state: State) -> impl Iterator<Item = usize> {
        ones(self.live & !state.done).filter(move |&slot| self.slots[slot].after & !state.done == 0)
    }

    fn with_harmless_reads(&self, mut state: State) -> State {
        while let Some(slot) = self.ready(state).find(|&slot| self.slots[slot].is_harmless_read_of(state)) {
            state.done |= 1 << slot;
        }
        state
    }
}

impl Pending {
    fn visible_ghost(&self, state: State) -> Option<Ghost> {
        state.ghost.filter(|ghost| ghost.worker == self.worker && self.start < ghost.until)
    }

    fn is_harmless_read_of(&self, state: State) -> bool {
        let visible = match state.ghost {
            None => Some(state.shared),
            Some(_) => self.visible_ghost(state).map(|ghost| ghost.value),
        };
        self.access.is_read()
            && (self.access.found == Found::Anything
                || visible.is_some_and(|value| self.result(value) == Some(value)))
    }

    /// Gives every state that the call can leave behind.
    fn take_effect(&self, state: State, mut give: impl FnMut(State, Ways)) {
        let (kept, lost) = (Ways { kept: self.doubt, lost: 0 }, Ways { kept: 0, lost: self.doubt });
        let haunt =
            |value, until| State { ghost: Some(Ghost { worker: self.worker, value, until }), ..state };
        if self.may_skip {
            give(state, lost);
        }
        if let Some(value) = self.result(state.shared) {
            if self.may_keep || self.access.is_read() {
                give(State { shared: value, ghost: None, ..state }, kept);
            }
            if self.may_lose && !self.access.is_read() {
                give(haunt(value, self.settled), lost);
            }
        }
        if let Some(ghost) = self.visible_ghost(state)
            && let Some(value) = self.result(ghost.value)
        {
            let only_looks = match self.access.effect {
                Effect::None => true,
                Effect::Ensure(_) => ghost.value != Value::Absent,
                _ => false,
            };
            if only_looks {
                give(haunt(value, ghost.until), Ways::default());
            } else if self.may_lose {
                give(haunt(value, self.settled), lost);
            }
        }
    }

    /// What the register holds afterwards, if the call's answer fits `before`.
    fn result(&self, before: Value) -> Option<Value> {
        let before = match (self.access.found, before) {
            (Found::Anything, _) | (Found::Absent, Value::Absent) => before,
            (Found::Present, Value::Unknown | Value::Is(_)) => before,
            (Found::Is(found), Value::Unknown) => Value::Is(found),
            (Found::Is(found), Value::Is(value)) if found == value => before,
            _ => return None,
        };
        match (self.access.effect, before) {
            (Effect::None, _) => Some(before),
            (Effect::Set(value), _) | (Effect::Ensure(value), Value::Absent | Value::Unknown) => Some(value),
            (Effect::Ensure(value), _) => (value == before || value == Value::Unknown).then_some(before),
            (Effect::AtLeast(least), Value::Is(size)) => Some(Value::Is(size.max(least))),
            (Effect::AtLeast(least), _) => Some(Value::Is(least)),
            (Effect::Add(step), _) => {
                let count = if let Value::Is(count) = before { count } else { 0 }.checked_add_signed(step)?;
                Some(if count == 0 { Value::Absent } else { Value::Is(count) })
            }
        }
    }
}

fn ones(mut bits: Bits) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
