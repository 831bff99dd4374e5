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
use crate::runtime::{OpResult, Wait};

/// A kernel tells its mount of the last close only after `close` or `exit` has returned. This much time is left for
/// that before a file is called busy.
const CLOSE_GRACE: Duration = Duration::from_millis(250);

/// Makes sure of the right that `mode` takes.
pub(super) fn ensure_right_to_open<'a>(
    at: &'a mut Attempt<'_>,
    ino: Ino,
    mode: OpenMode,
) -> OpResult<&'a Node> {
    // If it took the right back meanwhile, two such calls would pass it to and fro for as long as they wait.
    if let Some(query) = at.wb.sessions.queries().find_open_modes(at.call.ticket()) {
        at.call.note_missing(ino);
        at.call.note_lacking_an_answer();
        return Err(Wait::Answer(query).into());
    }
    at.ensure_whole(ino, if mode.writes { Mode::Write } else { Mode::Read })
}

/// Makes sure of that right too. Returns `mode`, without its mappings if those would conflict.
pub(super) fn ensure_open_mode(at: &mut Attempt<'_>, ino: Ino, mode: OpenMode) -> OpResult<OpenMode> {
    let elsewhere = ensure_right_to_open(at, ino, mode)?.open_elsewhere();
    if !mode.conflicts_with(elsewhere) || probe::planted(Bug::IgnoreOpenModes) {
        return Ok(mode);
    }
    let confirmations =
        at.call.answers_about(ino).filter(|it| matches!(it, Answer::OpenElsewhere(_))).count();
    let grace_ends = at.call.began() + CLOSE_GRACE;
    match (confirmations, mode.is_text_busy(elsewhere)) {
        (1.., false) => {
            probe::reached("refused a mapping");
            Ok(OpenMode { maps: None, ..mode })
        }
        (2.., true) => {
            probe::reached("refused to write a running program, or to run one being written");
            Err(FsError::TextBusy.into())
        }
        (1, true) if at.now() < grace_ends => Err(Wait::Time(grace_ends).into()),
        _ => {
            at.call.note_lacking_an_answer();
            Err(at.query(ino, Intent::Open(mode)))
        }
    }
}
