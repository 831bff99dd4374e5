//! Once a seal has been made, nothing in its tree changes but by its removal. Nobody is refused without one.

use deputy_client::{Call, Done, FsError};
use deputy_proto::Ino;

use super::claims::{contains, touches};
use super::tree::Op;
use super::{Oracle, Pending, broken};
use crate::process::FsResult;

#[derive(Default)]
pub(super) struct Seal {
    /// A call has made it, and has returned.
    is_made: bool,
    /// A call has begun that may doom it.
    is_threatened: bool,
}

impl Oracle {
    pub(super) fn follow_seals(&mut self, call: &Call) {
        match *call {
            Call::Seal { dir, .. } => drop(self.seals.entry(dir).or_default()),
            Call::Doom { dir, .. } => drop(self.seals.entry(dir).and_modify(|it| it.is_threatened = true)),
            _ => {}
        }
    }

    /// For a change that is being recorded.
    pub(super) fn hold_to_seals(&self, op: &Op) {
        let removes = matches!(op.call, Call::Unlink { .. } | Call::Rmdir { .. } | Call::Doom { .. });
        for (top, _) in self.seals.iter().filter(|(_, it)| it.is_made && !(removes && it.is_threatened)) {
            let tree = self.history.current();
            if !tree.is_removed(*top) && touches(tree, *top, op) {
                broken!(Fresh, "{op:?} changed the sealed tree {top}");
            }
        }
    }

    /// What the other judges are to see of the end of a call, if anything.
    pub(super) fn judge_seals(
        &mut self,
        pending: &mut Pending,
        result: &FsResult<Done>,
    ) -> Option<FsResult<Done>> {
        let is_within =
            |top: Ino, ino| self.history.since(pending.moment).any(|tree| contains(tree, top, ino));
        match (&pending.op.call, result) {
            (&Call::Seal { dir, .. }, Ok(Done::Claimed(None))) => {
                self.seals.entry(dir).or_default().is_made = true;
                None
            }
            (Call::Seal { .. } | Call::Doom { .. }, _) => None,
            (&Call::StatSealed { ino }, Ok(Done::Sealed(Some(sealed)))) => {
                if !self.seals.contains_key(&sealed.top) || !is_within(sealed.top, ino) {
                    broken!(Fresh, "{ino} is in no sealed tree, but was shown as {sealed:?}");
                }
                pending.op.call = Call::GetAttr { ino };
                Some(Ok(Done::Stat(sealed.stat)))
            }
            (Call::StatSealed { .. }, Ok(_)) => None,
            (&Call::StatSealed { ino }, Err(_)) => {
                pending.op.call = Call::GetAttr { ino };
                Some(result.clone())
            }
            (_, Err(FsError::Sealed)) => {
                let is_met =
                    |&top: &Ino| self.history.since(pending.moment).any(|it| touches(it, top, &pending.op));
                if !self.seals.keys().any(is_met) || pending.recorded.is_some() {
                    broken!(Fresh, "{:?} was refused for a seal", pending.op);
                }
                None
            }
            _ => Some(result.clone()),
        }
    }
}
