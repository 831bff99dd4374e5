//! Asking at once for all the rights that a call will probably need.
//!
//! An operation stops at the first thing that it lacks. The queries for the rest leave together with that one, to whichever
//! shards, so that their recalls run side by side. Nothing waits for them: they only spare the later attempts a miss.

use deputy_proto::probe;
use deputy_proto::{Ino, Intent, Mode, Place};

use super::attempt::Attempt;
use crate::api::Call;

/// For a call that lacks a right for the first time, and again when its own first query leaves.
pub(super) fn ask_for_the_rest(at: &mut Attempt<'_>, call: &Call) {
    match call {
        Call::Unlink { place } | Call::Rmdir { place, .. } | Call::RemoveExpired { place, .. } => {
            ask_for_target(at, place)
        }
        Call::Link { ino, .. } => ask_for_inode(at, *ino),
        Call::Rename { from, to, .. } => {
            for place in [from, to] {
                ask_for_name(at, place);
                ask_for_target(at, place);
            }
        }
        _ => {}
    }
}

fn ask_for_name(at: &mut Attempt<'_>, place: &Place) {
    let is_held = at.wb.cache.get(place.dir).is_some_and(|dir| dir.covers(&place.name, Mode::Write));
    if !is_held && place.name.is_entry() {
        let range = at.prefixes.range_for_change(place, at.now());
        at.query_ahead(place.dir, Intent::Change { name: place.name.clone(), range });
    }
}

fn ask_for_target(at: &mut Attempt<'_>, place: &Place) {
    let target = match at.wb.cache.get(place.dir).filter(|dir| dir.covers(&place.name, Mode::Read)) {
        Some(dir) => dir.dir().and_then(|dir| dir.entries().get(&place.name)).map(|target| target.ino),
        None => at.findings.at(place),
    };
    target.into_iter().for_each(|ino| ask_for_inode(at, ino));
}

fn ask_for_inode(at: &mut Attempt<'_>, ino: Ino) {
    if !at.wb.cache.get(ino).is_some_and(|node| node.holds(Mode::Write)) {
        probe::reached("asked for an inode together with a name");
        at.query_ahead(ino, Intent::Whole(Mode::Write));
    }
}
