//! Once a mount has reported a loss, no change and no sync succeeds on it until that is accepted. Its death makes no
//! difference.

use super::history::History;
use super::op::Op;
use super::story::{Promise, Violation};
use crate::record::Call;

pub(super) fn check(history: &History, op: &Op) -> Option<Violation> {
    let is_refusable = op.call.is_change() || op.call.is_sync() || matches!(op.call, Call::Probe { .. });
    if op.error.is_some() || !is_refusable {
        return None;
    }
    let mount = history.mount(op);
    let report = mount.last_refusal_before(op.start)?;
    (!mount.may_have_accepted(report.start, op.end)).then(|| {
        let mut violation =
            Violation::about(Promise::ReadOnly, "it succeeded, and nobody had accepted the loss", op);
        violation.tell(report, "reports a loss");
        violation
    })
}
