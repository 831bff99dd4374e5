//! Which right to grant for an intent. Any choice would be safe; these keep clients out of each other's way.
//!
//! A directory is granted whole unless there are signs that it is shared. No right is ever recalled just to make a
//! directory whole again: clients return the names that they have stopped using, and that is enough.

use std::time::Duration;

use deputy_namespace::Inode;
use deputy_proto::{
    CHANGING_FOR, Ino, Instant, Intent, Kind, Mode, Name, NameRange, PART_BYTES, SessionId, Span, Target,
};
use rustc_hash::FxHashMap;

use super::neighbours::Neighbours;
use super::queues::Waiter;
use crate::config::Policy;
use crate::right::Right;
use crate::state::State;

/// Writers that a listing has stopped get this many times as long to work, within a limit. It takes them about as long
/// again to get their names back.
const WORK_PER_STOP: u32 = 5;
const LONGEST_RESPITE: Duration = Duration::from_millis(200);
/// A client that reads this far ahead is working through many files, and gets a directory whole even from many readers.
const WORKING_THROUGH: usize = 16;
/// For each so many that it reads ahead, it is sent as many entries again as any other.
const PREFETCH_PER_DOUBLE: usize = 1024;
/// The most entries in a stretch. They cost about as much as the miss did, so a client that jumps about loses little.
const LONGEST_STRETCH: usize = 512;

pub(super) struct Chooser {
    policy: Policy,
    /// Directories that one client has lately taken whole from another.
    handed_over: Marks,
    /// Those in which clients have lately wanted the same name, or names at the same time.
    fought_over: Marks,
    /// The same, so lately that a writer will be back in a moment.
    changing: Marks,
    /// Those whose writers a listing has lately stopped.
    stopped: Marks,
    /// Those whose writers have lately been asked to give up the names that they are done with.
    prompted: Marks,
}

/// Directories, and until when each counts.
#[derive(Default)]
struct Marks(FxHashMap<Ino, Instant>);

impl Marks {
    fn has(&self, dir: Ino) -> bool {
        self.0.contains_key(&dir)
    }
}

impl Chooser {
    pub(super) fn new(policy: Policy) -> Chooser {
        let (handed_over, fought_over, changing, stopped, prompted) = Default::default();
        Chooser { policy, handed_over, fought_over, changing, stopped, prompted }
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    /// The last holder may have finished with `dir`. But if a writer asks for it soon, they are sharing it, and that one gets only names.
    pub(super) fn note_handover(&mut self, dir: Ino, now: Instant) {
        self.handed_over.0.insert(dir, now + self.policy.contention_period);
    }

    /// For a while, whoever asks for a name in `dir` gets that name and not the whole directory.
    pub(super) fn note_fight(&mut self, dir: Ino, now: Instant) {
        self.fought_over.0.insert(dir, now + self.policy.contention_period);
    }

    /// One writer of `dir` is making way for another. The sync of either must end this.
    pub(super) fn note_changing(&mut self, dir: Ino, now: Instant) {
        self.changing.0.insert(dir, now + CHANGING_FOR);
    }

    /// A client that takes all of `dir` may set its times, and others must then see those. So they must when its writers have finished.
    pub(super) fn end_fight(&mut self, dir: Ino) {
        self.fought_over.0.remove(&dir);
        self.changing.0.remove(&dir);
    }

    /// A listing has stopped the writers of `dir` from `since` until `now`.
    pub(super) fn note_stopped(&mut self, dir: Ino, since: Instant, now: Instant) {
        self.note_handover(dir, now);
        self.stopped.0.insert(dir, now + (now.since(since) * WORK_PER_STOP).min(LONGEST_RESPITE));
    }

    pub(super) fn may_stop_writers(&self, dir: Ino, now: Instant) -> bool {
        self.stopped.0.get(&dir).is_none_or(|&until| until <= now)
    }

    /// Whether to prompt the writers of `dir` now. It says so once in a while.
    pub(super) fn may_prompt(&mut self, dir: Ino, now: Instant) -> bool {
        let is_due = !self.prompted.has(dir);
        self.prompted.0.entry(dir).or_insert(now + self.policy.contention_period);
        is_due
    }

    /// Whether names in `dir` are held for writing, or will be again in a moment. It then shows the present as its mtime.
    pub(super) fn is_changing(&self, state: &State, dir: Ino) -> bool {
        let holders = state.holders();
        holders.may_have_name_writers(dir) || self.changing.has(dir) && holders.writer(dir).is_none()
    }

    /// An anchor to go with a right on names that may soon be recalled. The directory then stays cached, and with it the
    /// permissions that a kernel checks before each lookup.
    pub(super) fn anchor_beside(&self, state: &State, asker: SessionId, right: &Right) -> Option<Right> {
        let is_shared = self.fought_over.has(right.ino)
            || state.holders().of_names(right.ino, Mode::Write).any(|writer| writer != asker);
        let anchor = Right::anchor(right.ino);
        let is_of_use = right.name().is_some_and(|name| !name.is_empty())
            && !state.holders().holds_whole(asker, right.ino);
        (is_shared && is_of_use && state.is_grantable(asker, &anchor)).then_some(anchor)
    }

    /// The same for a `stat` of a directory that others are writing in. Its times are the present in any case.
    pub(super) fn anchor_for_stat(&self, state: &State, asker: SessionId, dir: Ino) -> Option<Right> {
        let has_some = state.holders().split(dir).is_some_and(|split| split.parts_of(asker) > 0);
        let (is_of_use, anchor) = (!has_some && self.is_changing(state, dir), Right::anchor(dir));
        (is_of_use && state.is_grantable(asker, &anchor)).then_some(anchor)
    }

    pub(super) fn tick(&mut self, now: Instant) {
        for marks in [
            &mut self.handed_over,
            &mut self.fought_over,
            &mut self.changing,
            &mut self.stopped,
            &mut self.prompted,
        ] {
            marks.0.retain(|_, until| now < *until);
        }
    }

    /// The least right that `asker` should get. `is_crowded` says that others are waiting to write here too.
    pub(super) fn choose(
        &self,
        state: &State,
        waiter: &Waiter,
        (ino, inode): (Ino, &Inode),
        is_crowded: bool,
    ) -> Right {
        let (asker, intent) = (waiter.session, &waiter.intent);
        let Some(dir) = inode.dir() else {
            let writes = matches!(intent, Intent::Change { .. } | Intent::Whole(Mode::Write));
            return Right::whole(ino, if writes { Mode::Write } else { Mode::Read });
        };
        // The first to write in an empty directory needs all of it, to move it to another shard.
        let may_move =
            state.shard_count().open > 1 && ino.origin() == state.tree().shard() && dir.entries.is_empty();
        let whole_or_name = |mode, name: &Name| {
            let is_shared =
                is_crowded && !may_move && mode == Mode::Write || !self.suits_whole(state, waiter, ino, mode);
            if is_shared { Right::on_name(ino, mode, name) } else { Right::whole(ino, mode) }
        };
        match intent {
            Intent::Stat
            | Intent::ExactStat
            | Intent::List
            | Intent::Open(_)
            | Intent::Finish
            | Intent::Flush => Right::whole(ino, Mode::Read),
            Intent::Whole(mode) => Right::whole(ino, *mode),
            Intent::Move => Right::whole(ino, Mode::Write),
            Intent::Anchor => Right::anchor(ino),
            Intent::Change { name, .. } => whole_or_name(Mode::Write, name),
            Intent::Lookup { name, taking: true, .. } if self.may_take(state, waiter, ino, name) => {
                Right::on_name(ino, Mode::Write, name)
            }
            Intent::Lookup { name, creating, .. } => {
                // It will probably create a free name, and remove or rename a file of its own. That is worth a recall
                // only where reading would take one too, and not if it would cost a writer its prefix.
                let (holders, found) = (state.holders(), dir.entries.get(name));
                let is_own = |it: Target| it.kind != Kind::Dir && holders.writes_whole(asker, it.ino);
                let is_in_prefix = || {
                    let range = holders.split(ino).and_then(|split| split.written_range(name));
                    range.is_some_and(|(range, _)| range.is_prefix())
                };
                let is_cheap = |right: &Right| {
                    let in_way = holders.conflicting(asker, right);
                    let in_way_of_reading =
                        || holders.conflicting(asker, &Right::on_name(ino, Mode::Read, name));
                    in_way.is_empty() || found.is_none() && in_way == in_way_of_reading() && !is_in_prefix()
                };
                let will_change = creating.is_some() && found.is_none_or(is_own);
                let for_change = will_change.then(|| whole_or_name(Mode::Write, name)).filter(is_cheap);
                for_change.unwrap_or_else(|| whole_or_name(Mode::Read, name))
            }
        }
    }

    /// Taking a name must trouble no reader, nor split a directory that nobody else is using, nor hide the times of a finished one.
    fn may_take(&self, state: &State, waiter: &Waiter, dir: Ino, name: &Name) -> bool {
        let in_way = |mode| state.holders().conflicting(waiter.session, &Right::on_name(dir, mode, name));
        let writers = in_way(Mode::Read);
        self.is_changing(state, dir)
            && writers == in_way(Mode::Write)
            && !(writers.is_empty() && self.suits_whole(state, waiter, dir, Mode::Write))
    }

    /// Whether a client that needs only a little of this inode should get all of it. The further it reads ahead, the more it may cost.
    pub(super) fn suits_whole(&self, state: &State, waiter: &Waiter, ino: Ino, mode: Mode) -> bool {
        let (asker, prefetch, unasked) =
            (waiter.session, waiter.prefetch as usize, self.policy.max_entries_unasked);
        let is_working_through = prefetch >= WORKING_THROUGH;
        // Whoever it was taken from has not been back for a name.
        let has_it_alone =
            || is_working_through && state.holders().of_names(ino, Mode::Write).next().is_some();
        let is_wanted_back = || {
            self.handed_over.has(ino) && !has_it_alone()
                || !is_working_through && self.is_widely_read(state, asker, ino)
        };
        let Some(dir) = state.tree().dir(ino) else { return true };
        let disturbed = if mode == Mode::Write { Mode::Read } else { Mode::Write };
        dir.entries.len() <= unasked + unasked.saturating_mul(prefetch) / PREFETCH_PER_DOUBLE
            && (is_working_through || dir.entries.wire_bytes() <= PART_BYTES)
            && !self.fought_over.has(ino)
            && !state.holders().has_unheard_tickets(ino)
            && state.holders().of_names(ino, disturbed).all(|holder| holder == asker)
            && (mode == Mode::Read || !is_wanted_back())
    }

    pub(super) fn is_widely_read(&self, state: &State, asker: SessionId, ino: Ino) -> bool {
        state.holders().readers(ino).filter(|&reader| reader != asker).nth(self.policy.few_readers).is_some()
    }

    /// Widens a right to write one name, which conflicts with none, to as much as is free of the range that the client
    /// could use. Failing that, a new name comes with those that extend it, which a temporary file often gets.
    pub(super) fn widen(
        &self,
        state: &State,
        asker: SessionId,
        right: &Right,
        intent: &Intent,
        neighbours: &Neighbours,
    ) -> Right {
        let (
            Intent::Change { range: wanted, .. } | Intent::Lookup { creating: Some(wanted), .. },
            Some(name),
            Mode::Write,
        ) = (intent, right.name(), right.mode)
        else {
            return right.clone();
        };
        let (holders, dir) = (state.holders(), right.ino);
        let room =
            || holders.split(dir).map_or_else(|| wanted.clone(), |split| split.room(asker, name, wanted));
        let predicted = (!wanted.is_single() && wanted.contains(name))
            .then(room)
            // While other writers wait, a range with their names would be recalled at once, and they would all be served in turn.
            .filter(|room| !(room.is_single() || neighbours.is_crowded() && room.start.is_empty()))
            .filter(|room| !neighbours.is_wanted_by_others(room, asker))
            .filter(|room| !has_more_entries(state, dir, room, self.policy.max_entries_unasked));
        let stem = Some(NameRange::stem(name)).filter(|stem| !has_more_entries(state, dir, stem, 0));
        let mut wider =
            predicted.into_iter().chain(stem).map(|range| Right { span: Span::Names(range), ..*right });
        wider.find(|it| holders.conflicting(asker, it).is_empty()).unwrap_or_else(|| right.clone())
    }

    /// Widens a right to write an entry to a *stretch* of those that follow it. That is for a lone writer that is working through
    /// a directory which is too large to be sent.
    pub(super) fn stretch(&self, state: &State, waiter: &Waiter, right: &Right) -> Option<Right> {
        let (name, entries) = (right.name()?, &state.tree().get(right.ino)?.dir()?.entries);
        let (holders, count) = (state.holders(), LONGEST_STRETCH.min(waiter.prefetch as usize));
        let is_of_use = right.mode == Mode::Write
            && count >= WORKING_THROUGH
            && entries.len() > self.policy.max_entries_unasked
            && entries.get(name).is_some()
            && holders.of_names(right.ino, Mode::Write).all(|writer| writer == waiter.session);
        let (last, _) = is_of_use.then(|| entries.iter_from(name).take(count).last())??;
        let range = NameRange { start: name.clone(), end: NameRange::only(&Name::new(last)?).end };
        Some(Right { span: Span::Names(range), ..*right })
            .filter(|it| holders.conflicting(waiter.session, it).is_empty())
    }
}

/// Or more than one reply should carry.
fn has_more_entries(state: &State, dir: Ino, range: &NameRange, than: usize) -> bool {
    state.tree().dir(dir).is_some_and(|it| it.entries.exceed_within(range, than, PART_BYTES))
}
