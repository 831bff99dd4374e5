//! Promise 2: one listing shows one moment, and so a prefix of each mount's changes.
//!
//! What a listing shows for a name can have been true only during certain spans of time. The spans of all
//! names must have a moment in common.

use rustc_hash::FxHashMap;

use super::access::{Effect, Found, Key, Value, listed};
use super::op::OpId;
use super::round::Round;
use super::story::{Promise, Violation};
use crate::record::{Actor, Ino, Time};

/// A value that a name had, from the change that set it to the kept change that surely replaced it.
#[derive(Clone, Copy)]
struct Tenure {
    value: Value,
    set_by: Option<OpId>,
    ended_by: Option<OpId>,
}

struct Timeline {
    key: Key,
    tenures: Vec<Tenure>,
    /// Set if one actor made all changes. Their order is then exact, and each is a point in time.
    only_actor: Option<Actor>,
}

pub(super) fn check_listings<'a>(round: &'a Round) -> impl Iterator<Item = Violation> + 'a {
    let mut directories: FxHashMap<Ino, Vec<Timeline>> = FxHashMap::default();
    for &key in round.registers.keys.keys() {
        if let Key::Name(at) = key
            && round.registers.listings.contains_key(&at.dir)
        {
            directories.entry(at.dir).or_default().push(timeline(round, key));
        }
    }
    directories.into_iter().flat_map(move |(dir, timelines)| {
        let listings = round.registers.listings[&dir].iter();
        let complete =
            listings.filter(|&&id| round.ops[id].end + round.history.uncertainty < round.history.horizon);
        complete.filter_map(move |&id| check_listing(round, id, &timelines))
    })
}

fn timeline(round: &Round, key: Key) -> Timeline {
    let ops = round.ops;
    let changes: Vec<_> = round.registers.keys[&key].iter().filter(|access| !access.is_read()).collect();
    let first_actor = changes.first().map(|access| ops[access.op].actor);
    let only_actor = first_actor.filter(|&actor| changes.iter().all(|access| ops[access.op].actor == actor));
    let margin = if only_actor.is_some() { 0 } else { round.history.uncertainty };
    let successor = |from: usize, after: Time| {
        let later = changes[from..].iter().filter(|access| matches!(access.effect, Effect::Set(_)));
        later.map(|access| access.op).find(|&id| round.fates.is_kept(id) && ops[id].start > after + margin)
    };
    let mut tenures = vec![Tenure { value: Value::Absent, set_by: None, ended_by: successor(0, Time(0)) }];
    for (index, access) in changes.iter().enumerate() {
        if let Effect::Set(value) | Effect::Ensure(value) = access.effect {
            let ended_by = successor(index + 1, ops[access.op].end);
            tenures.push(Tenure { value, set_by: Some(access.op), ended_by });
        }
    }
    Timeline { key, tenures, only_actor }
}

fn check_listing(round: &Round, id: OpId, timelines: &[Timeline]) -> Option<Violation> {
    let (ops, uncertainty) = (round.ops, round.history.uncertainty);
    let listing = &ops[id];
    let during = |id: Option<OpId>| {
        id.is_some_and(|id| {
            ops[id].start <= listing.end + uncertainty && listing.start <= ops[id].end + uncertainty
        })
    };
    // A name that did not change during the listing has been checked by itself, and fits any moment of it.
    let mut changing: Vec<(&Timeline, Vec<Tenure>)> = Vec::new();
    for timeline in timelines.iter().filter(|timeline| timeline.tenures.iter().any(|t| during(t.set_by))) {
        let found = listed(&listing.call, timeline.key);
        let fits = |tenure: &&Tenure| {
            let is_shown = match (found, tenure.value) {
                (Found::Absent, Value::Absent) | (Found::Is(_), Value::Unknown) => true,
                (Found::Is(found), Value::Is(value)) => found == value,
                _ => false,
            };
            is_shown
                && tenure.set_by.is_none_or(|id| ops[id].start <= listing.end + uncertainty)
                && tenure.ended_by.is_none_or(|id| listing.start <= ops[id].end + uncertainty)
        };
        let tenures: Vec<_> = timeline.tenures.iter().filter(fits).copied().collect();
        if !tenures.is_empty() {
            changing.push((timeline, tenures));
        }
    }

    let mut views: Vec<Option<Actor>> = changing.iter().map(|(timeline, _)| timeline.only_actor).collect();
    views.push(None);
    views.sort_unstable();
    views.dedup();
    views.into_iter().find_map(|view| {
        let from = |tenure: &Tenure| tenure.set_by.map_or(Time(0), |id| ops[id].start);
        let to = |tenure: &Tenure| match (tenure.ended_by, view) {
            (None, _) => Time::NEVER,
            (Some(id), Some(_)) => ops[id].start - 1,
            (Some(id), None) => ops[id].end + uncertainty,
        };
        let share_a_moment = |names: &[&(&Timeline, Vec<Tenure>)]| {
            let mut moments = names.iter().flat_map(|(_, tenures)| tenures).map(from);
            let holds =
                |tenures: &[Tenure], moment| tenures.iter().any(|t| from(t) <= moment && moment <= to(t));
            names.is_empty() || moments.any(|moment| names.iter().all(|(_, tenures)| holds(tenures, moment)))
        };
        let mut names: Vec<_> =
            changing.iter().filter(|(line, _)| view.is_none() || line.only_actor == view).collect();
        if share_a_moment(&names) {
            return None;
        }
        for index in (0..names.len()).rev() {
            let name = names.remove(index);
            if share_a_moment(&names) {
                names.insert(index, name);
            }
        }
        let mut violation =
            Violation::new(Promise::Prefix, "a listing shows a state that held at no one moment");
        for tenure in names.iter().flat_map(|(_, tenures)| tenures) {
            tenure.set_by.inspect(|&id| violation.tell(&ops[id], "shown"));
            tenure.ended_by.inspect(|&id| violation.tell(&ops[id], "not shown"));
        }
        violation.tell(listing, "IMPOSSIBLE");
        Some(violation)
    })
}
