//! Keeping clients from opening a file in [modes that conflict](OpenMode).
//!
//! A mode that writes begins only under the right to write, and any other under the right to read. A client pins its
//! modes at the shard before it gives that right up, and each grant says what others have pinned. So an `open` that
//! meets no conflict needs no query. One that does must send one, because the file may have been closed since.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Answer, Ino, Intent, Mode, OpenMode};

use super::attempt::Attempt;
use crate::api::FsError;
use crate::cache::Node;
use crate::runtime::{OpError, OpResult, Wait};

/// A kernel tells its mount of the last close only after `close` or `exit` has returned. This much time is left for
/// that before a file is called busy.
const CLOSE_GRACE: Duration = Duration::from_millis(250);
/// An open that may map, and has waited this long for its right, asks about pins meanwhile. Then the holders of both are waited for together.
const ASKS_AHEAD_AFTER: Duration = Duration::from_millis(500);

fn right_for(mode: OpenMode) -> Mode {
    if mode.writes { Mode::Write } else { Mode::Read }
}

/// Makes sure of the right that `mode` takes.
pub(super) fn ensure_right_to_open<'a>(
    at: &'a mut Attempt<'_>,
    ino: Ino,
    mode: OpenMode,
) -> OpResult<&'a Node> {
    let needed = right_for(mode);
    let is_clear = |node: &Node| node.holds(needed) && !mode.conflicts_with(node.open_elsewhere());
    // If it took the right back meanwhile, two such calls would pass it to and fro for as long as they wait.
    if let Some(query) = at.wb.sessions.queries().find_open_modes(at.call.ticket())
        && !at.wb.cache.get(ino).is_some_and(is_clear)
    {
        at.call.also_wake_on(Wait::Inode(ino));
        at.call.note_missing(ino);
        at.call.note_lacking_an_answer();
        return Err(Wait::Answer(query).into());
    }
    match at.ensure_whole(ino, needed).map(drop) {
        Err(OpError::WouldBlock(Wait::Answer(right)))
            if mode.maps.is_some() && confirmations(at, ino) == 0 =>
        {
            let asks_at = at.call.began() + ASKS_AHEAD_AFTER;
            at.call.also_wake_on(Wait::Answer(right));
            if at.now() < asks_at {
                return Err(Wait::Time(asks_at).into());
            }
            probe::reached("asked about pins while waiting for a right");
            Err(ask_about_pins(at, ino, mode))
        }
        outcome => outcome.map(|()| &at.wb.cache[ino]),
    }
}

fn ask_about_pins(at: &mut Attempt<'_>, ino: Ino, mode: OpenMode) -> OpError {
    at.call.note_lacking_an_answer();
    if at.now() >= at.call.began() + CLOSE_GRACE {
        let so_far = confirmations(at, ino);
        at.call.answers_within_grace.get_or_insert(so_far);
    }
    at.query(ino, Intent::Open(mode))
}

fn confirmations(at: &Attempt<'_>, ino: Ino) -> usize {
    at.call.answers_about(ino).filter(|it| matches!(it, Answer::OpenElsewhere(_))).count()
}

/// Makes sure of that right too. Returns `mode`, without its mappings if it only reads what another client has reserved.
pub(super) fn ensure_open_mode(at: &mut Attempt<'_>, ino: Ino, mode: OpenMode) -> OpResult<OpenMode> {
    // To be refused takes no right. On a busy file each would be gone again by the time that the answer comes.
    let mode_in = |answer: &Answer| if let Answer::OpenElsewhere(mode) = *answer { Some(mode) } else { None };
    let confirmed = at.call.answers_about(ino).filter_map(mode_in).last();
    let confirmed =
        confirmed.filter(|_| at.wb.sessions.queries().find_open_modes(at.call.ticket()).is_none());
    let elsewhere = match confirmed.filter(|&it| {
        mode.is_text_busy(it) && at.wb.cache.get(ino).is_none_or(|it| !it.holds(right_for(mode)))
    }) {
        Some(confirmed) if !probe::planted(Bug::IgnoreOpenModes) => {
            at.call.also_wake_on(Wait::Inode(ino));
            confirmed
        }
        _ => ensure_right_to_open(at, ino, mode)?.open_elsewhere(),
    };
    if !mode.conflicts_with(elsewhere) || probe::planted(Bug::IgnoreOpenModes) {
        return Ok(mode);
    }
    let grace_ends = at.call.began() + CLOSE_GRACE;
    match (confirmations(at, ino), mode.is_text_busy(elsewhere)) {
        (1.., false) => {
            probe::reached("opened a file that another client had reserved");
            Ok(OpenMode { maps: None, ..mode })
        }
        (count, true) if at.call.answers_within_grace.is_some_and(|early| count > early) => {
            probe::reached(
                "refused to write a running program or a reserved file, or to run one being written",
            );
            Err(FsError::TextBusy.into())
        }
        (1.., true) if at.now() < grace_ends => Err(Wait::Time(grace_ends).into()),
        _ => Err(ask_about_pins(at, ino, mode)),
    }
}
