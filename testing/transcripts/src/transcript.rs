//! The text that a step of a script produces.

use std::fmt::Write;
use std::time::Duration;

use deputy_proto::Instant;

use crate::network::{Node, ROUND_TRIP};

/// A wait this long is for a timer, and is shown as a time.
const LONG_WAIT: Duration = Duration::from_millis(250);

/// How much a step shows. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Results,
    Messages,
    /// Also what only keeps a session going: renewals of leases, and confirmations of handbacks.
    Renewals,
}

pub(crate) struct Transcript {
    detail: Detail,
    text: String,
    last_line_at: Instant,
}

impl Transcript {
    pub(crate) fn new(now: Instant, detail: Detail) -> Transcript {
        Transcript { detail, text: String::new(), last_line_at: now }
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    /// Adds a line, if the step shows that much.
    pub(crate) fn line(&mut self, now: Instant, detail: Detail, line: &str) {
        if detail > self.detail {
            return;
        }
        let pause = now.since(std::mem::replace(&mut self.last_line_at, now));
        if pause > ROUND_TRIP && self.detail > Detail::Results {
            writeln!(self.text, "  ... {} later", span(pause)).unwrap();
        }
        writeln!(self.text, "{line}").unwrap();
    }

    /// Further lines of `text` are indented under the first.
    pub(crate) fn message(&mut self, now: Instant, detail: Detail, from: Node, to: Node, text: &str) {
        let route = format!("{from} -> {to}");
        let text = text.replace('\n', "\n                 ");
        self.line(now, detail, &format!("  {route:11}  {text}"));
    }
}

pub(crate) fn span(span: Duration) -> String {
    match span.as_millis() {
        millis @ ..1000 => format!("{millis} ms"),
        _ => format!("{:.1} s", span.as_secs_f64()),
    }
}

/// What a call that took this long has cost.
pub(crate) fn cost(waited: Duration) -> String {
    match waited {
        _ if waited >= LONG_WAIT => span(waited),
        _ if waited == ROUND_TRIP => "1 round trip".to_owned(),
        _ => format!("{} round trips", (waited.div_duration_f64(ROUND_TRIP) * 10.0).round() / 10.0),
    }
}
