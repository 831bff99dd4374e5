//! Keeping clients from opening a file in [modes that conflict](OpenMode).
//!
//! A mode that writes begins only under the right to write, and any other under the right to read. A client pins its
//! modes at the shard before it gives that right up, and each grant says what others have pinned. So an `open` that
//! meets no conflict asks nothing more. One that does must ask, because the file may have been closed since.

use std::time::Duration;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Answer, Ino, Intent, Mode, OpenMode};

use crate::waiting::{Context, Step, Stop};
use crate::{Client, FsError};

/// A kernel tells its mount of the last close only after `close` or `exit` has returned. This much time is left for
/// that before a file is called busy.
const CLOSE_GRACE: Duration = Duration::from_millis(250);

impl Client {
    /// Makes sure of the right that `mode` takes. Returns it without its mappings if those would conflict.
    pub(crate) fn need_mode(&mut self, cx: &mut Context, ino: Ino, mode: OpenMode) -> Step<OpenMode> {
        let elsewhere =
            self.need_whole(cx, ino, if mode.writes { Mode::Write } else { Mode::Read })?.open_elsewhere;
        if !mode.conflicts_with(elsewhere) || probe::planted(Bug::IgnoreOpenModes) {
            return Ok(mode);
        }
        let answers =
            cx.answers.iter().filter(|it| matches!(it, (of, Answer::OpenElsewhere(_)) if *of == ino));
        let now = self.now.instant;
        match (answers.count(), mode.is_text_busy(elsewhere)) {
            (1.., false) => {
                probe::reached("refused a mapping");
                Ok(OpenMode { maps: None, ..mode })
            }
            (2.., true) => {
                probe::reached("refused to write a running program, or to run one being written");
                Err(FsError::TextBusy.into())
            }
            (1, true) if now < cx.began + CLOSE_GRACE => {
                self.wake_at(cx.began + CLOSE_GRACE);
                Err(Stop::Waiting)
            }
            _ => Err(self.request(cx, ino, Intent::Open(mode))),
        }
    }
}
