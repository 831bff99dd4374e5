//! Gets a directory back from its holders, so that it can be repaired.

use std::collections::VecDeque;

use deputy_proto::RecallKind;

use super::Leader;
use crate::entry::{Command, Repair};
use crate::output::Output;
use crate::state::State;

impl Leader {
    pub(crate) fn repair(&mut self, repair: Repair, state: &State, out: &mut VecDeque<Output>) {
        if !self.repairs.contains(&repair) {
            self.repairs.push(repair);
        }
        self.advance_repairs(state, out);
    }

    /// A grant may yet come first in the log. Then `fsck` asks again.
    pub(super) fn advance_repairs(&mut self, state: &State, out: &mut VecDeque<Output>) {
        for repair in std::mem::take(&mut self.repairs) {
            let holders = state.holders_against(&repair);
            let Some(ino) = repair.subject().filter(|_| !holders.is_empty()) else {
                self.intake.push(Command::Repair(repair));
                continue;
            };
            self.with_arbiter(state, out, |arbiter, round| {
                holders
                    .into_iter()
                    .for_each(|holder| arbiter.recall_unasked(round, ino, holder, RecallKind::Revoke))
            });
            self.repairs.push(repair);
        }
    }
}
